//! The control-flow graph of one body, over all names.
//!
//! Nodes are numbered in program order. Every edge leads to a greater index, except the one from
//! the end of a loop to its start.

use super::sparse_loop::SparseLoop;
use crate::program::{
    ActionId, ActionKind, BodyId, Jump, LoopId, MessageId, NameId, Procedure, Statement,
};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;

/// A position at which the projection adds messages of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Anchor {
    BeforeAction(ActionId),
    BeforeLoop(LoopId),
    AfterAction(ActionId),
}

/// The sends and receives of the labels and activations.
pub(super) type Insertions = HashMap<Anchor, Vec<ActionId>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum NodeKind {
    /// The entry of the body, or the end of a per-member statement.
    Empty,
    Action(ActionId),
    LoopStart(LoopId),
    LoopEnd(LoopId),
    /// Names that are not inside `owner` continue at `end`.
    PerMember {
        owner: NameId,
        end: usize,
    },
    End,
}

pub(crate) struct Node {
    pub kind: NodeKind,
    /// For a choice, its arms in order. For a region, its body and its interruption.
    pub successors: Vec<usize>,
    /// The sources of the edges from lesser indices.
    pub predecessors: Vec<usize>,
    pub innermost_loop: Option<LoopId>,
    /// The index after the last node of the statement.
    pub end: usize,
}

#[derive(Clone)]
pub(crate) struct Loop {
    pub start: usize,
    pub end: usize,
    pub parent: Option<LoopId>,
    /// The nodes from which the next iteration is reachable.
    cycle: BTreeSet<usize>,
    /// The names that are bound outside and act on the cycle. Each counts the iterations.
    pub participants: BTreeSet<NameId>,
}

impl Loop {
    pub fn is_on_cycle(&self, node: usize) -> bool {
        self.cycle.contains(&node)
    }

    pub fn contains_node(&self, node: usize) -> bool {
        (self.start..=self.end).contains(&node)
    }
}

pub(crate) struct Scope {
    /// From the binding, or the entry, to the end of its block.
    pub nodes: Range<usize>,
    /// `None` for a participant of the body.
    pub binder: Option<NameId>,
}

#[derive(Default)]
pub(crate) struct Graph {
    pub nodes: Vec<Node>,
    /// Each loop by its id, and again by each [`SparseLoop::counter`].
    pub loops: BTreeMap<LoopId, Loop>,
    pub sparse_loops: BTreeMap<(LoopId, NameId), SparseLoop>,
    pub scopes: BTreeMap<NameId, Scope>,
    pub action_nodes: HashMap<ActionId, usize>,
    pub send_nodes: HashMap<MessageId, usize>,
    /// A message has several receives if its sends were merged and they were not.
    pub receive_nodes: BTreeMap<MessageId, Vec<usize>>,
}

impl Graph {
    pub(super) fn build(procedure: &Procedure, body: BodyId, insertions: &Insertions) -> Self {
        let mut builder = Builder {
            procedure,
            insertions,
            graph: Self::default(),
            sources: Vec::new(),
            jumps: HashMap::new(),
            innermost_loop: None,
        };
        builder.add_node(NodeKind::Empty);
        builder.add_block(&procedure[body].statements);
        builder.take_jumps(Jump::Return);
        let end = builder.add_node(NodeKind::End);
        let mut graph = builder.graph;
        for &name in &procedure[body].participants {
            let (nodes, binder) = (0..end, None);
            graph.scopes.insert(name, Scope { nodes, binder });
        }
        for id in Vec::from_iter(graph.loops.keys().copied()) {
            graph.find_cycle(procedure, id);
        }
        graph
    }

    fn find_cycle(&mut self, procedure: &Procedure, id: LoopId) {
        let (start, end) = (self.loops[&id].start, self.loops[&id].end);
        let (mut cycle, mut participants) = (BTreeSet::new(), BTreeSet::new());
        let mut pending = vec![end];
        while let Some(index) = pending.pop() {
            if !cycle.insert(index) || index == start {
                continue;
            }
            pending.extend(&self.nodes[index].predecessors);
            match self.nodes[index].kind {
                NodeKind::LoopStart(inner) => pending.push(self.loops[&inner].end),
                NodeKind::Action(action) => {
                    let name = procedure[action].name;
                    participants.extend((self.scopes[&name].nodes.start < start).then_some(name));
                }
                _ => {}
            }
        }
        self.loops.entry(id).and_modify(|entry| {
            (entry.cycle, entry.participants) = (cycle, participants);
        });
    }

    pub fn get_action(&self, node: usize) -> Option<ActionId> {
        match self.nodes[node].kind {
            NodeKind::Action(action) => Some(action),
            _ => None,
        }
    }

    /// Lists the loops that enclose `node`, outermost first.
    pub fn list_loops(&self, node: usize) -> Vec<LoopId> {
        let innermost = self.nodes[node].innermost_loop;
        let mut loops: Vec<_> =
            std::iter::successors(innermost, |id| self.loops[id].parent).collect();
        loops.reverse();
        loops
    }

    pub fn is_participant(&self, name: NameId, id: LoopId) -> bool {
        self.loops[&id].participants.contains(&name)
    }

    /// Lists the loops that enclose `node` and whose iterations `name` counts.
    pub fn list_counted_loops(&self, node: usize, name: NameId) -> Vec<LoopId> {
        let mut loops = self.list_loops(node);
        loops.retain(|&id| self.is_participant(name, id));
        loops
            .into_iter()
            .map(|id| self.get_counter(id, name))
            .collect()
    }

    /// Returns the id of the index by which `name` counts the loop `id`.
    pub fn get_counter(&self, id: LoopId, name: NameId) -> LoopId {
        self.sparse_loops
            .get(&(id, name))
            .map_or(id, |sparse| sparse.counter)
    }

    /// Lists the sparse loops around `node` whose sections `decider` numbers.
    pub fn list_numbered_loops(
        &self,
        node: usize,
        decider: NameId,
    ) -> impl Iterator<Item = &SparseLoop> {
        let loops = self.list_loops(node).into_iter();
        let entries = loops.flat_map(|id| {
            self.sparse_loops
                .range((id, NameId(0))..(id, NameId(usize::MAX)))
        });
        entries
            .map(|(_, sparse)| sparse)
            .filter(move |sparse| sparse.decider == decider)
    }

    /// Lists the counters of the sections that `action` starts.
    pub fn list_advanced_counters(&self, procedure: &Procedure, action: ActionId) -> Vec<LoopId> {
        let node = self.action_nodes[&action];
        let loops = self.list_numbered_loops(node, procedure[action].name);
        loops
            .filter(|sparse| sparse.entries.contains(&node))
            .map(|sparse| sparse.counter)
            .collect()
    }

    /// Lists the names that the arm `action` may skip, whose bindings its name keeps for their keepalives.
    pub fn list_skipped_names(&self, procedure: &Procedure, action: ActionId) -> Vec<NameId> {
        let (node, decider) = (self.action_nodes[&action], procedure[action].name);
        let loops = self.list_numbered_loops(node, decider);
        loops
            .filter(|sparse| procedure.can_be_volatile() && sparse.idle_nodes.contains(&node))
            .map(|sparse| sparse.name)
            .filter(|&name| procedure.get_fanout(decider, name).is_some())
            .collect()
    }

    /// Returns the name and the sparse loop that have `counter`.
    pub fn find_sparse_loop(&self, counter: LoopId) -> Option<(NameId, &SparseLoop)> {
        let mut loops = self.sparse_loops.iter();
        loops.find_map(|(&(_, name), sparse)| (sparse.counter == counter).then_some((name, sparse)))
    }

    /// Returns whether `name` counts the iterations of a loop, or descends by bindings inside the
    /// loop from a name that does. Any other name acts at most once each time the loop runs.
    pub fn can_know_iteration(&self, mut name: NameId, id: LoopId) -> bool {
        while !self.is_participant(name, id) {
            let scope = &self.scopes[&name];
            match scope
                .binder
                .filter(|_| self.loops[&id].contains_node(scope.nodes.start))
            {
                Some(binder) => name = binder,
                None => return false,
            }
        }
        true
    }

    /// Lists the loops whose indices are part of the address of `message`.
    pub fn list_message_loops(&self, procedure: &Procedure, message: MessageId) -> Vec<LoopId> {
        let (sender, receiver) = (procedure[message].sender, procedure[message].receiver);
        let mut loops = self.list_counted_loops(self.send_nodes[&message], receiver);
        loops.retain(|&id| self.can_know_iteration(sender, id));
        loops
    }

    /// Lists the loops whose indices are part of the addresses that `names` derive at `node`.
    pub fn list_frame_loops(&self, node: usize, names: &[NameId]) -> Vec<LoopId> {
        let mut loops = self.list_loops(node);
        loops.retain(|&id| {
            names.iter().any(|&name| self.is_participant(name, id))
                && names.iter().all(|&name| self.can_know_iteration(name, id))
        });
        loops
    }
}

struct Builder<'a> {
    procedure: &'a Procedure,
    insertions: &'a Insertions,
    graph: Graph,
    /// The nodes that continue at the next node.
    sources: Vec<usize>,
    /// The nodes that continue at the target of each jump.
    jumps: HashMap<Jump, Vec<usize>>,
    innermost_loop: Option<LoopId>,
}

impl Builder<'_> {
    fn add_node(&mut self, kind: NodeKind) -> usize {
        let index = self.graph.nodes.len();
        let predecessors = std::mem::replace(&mut self.sources, vec![index]);
        for &source in &predecessors {
            self.graph.nodes[source].successors.push(index);
        }
        self.graph.nodes.push(Node {
            kind,
            successors: Vec::new(),
            predecessors,
            innermost_loop: self.innermost_loop,
            end: index + 1,
        });
        index
    }

    fn take_jumps(&mut self, jump: Jump) {
        self.sources
            .extend(self.jumps.remove(&jump).unwrap_or_default());
    }

    fn add_insertions(&mut self, anchor: Anchor) {
        for &action in self.insertions.get(&anchor).into_iter().flatten() {
            self.add_action(action);
        }
    }

    fn add_action(&mut self, action: ActionId) -> usize {
        let node = self.add_node(NodeKind::Action(action));
        self.graph.action_nodes.insert(action, node);
        let kind = &self.procedure[action].kind;
        if let Some(message) = kind.get_received_message() {
            self.graph
                .receive_nodes
                .entry(message)
                .or_default()
                .push(node);
        } else if let ActionKind::Send { message, .. } = kind {
            self.graph.send_nodes.insert(*message, node);
        }
        self.add_insertions(Anchor::AfterAction(action));
        node
    }

    fn add_block(&mut self, statements: &[Statement]) {
        let mut bindings = Vec::new();
        for statement in statements {
            if let Some(anchor) = get_anchor(statement) {
                self.add_insertions(anchor);
            }
            if let &Statement::Action(action) = statement
                && let ActionKind::Bind { name, .. } = self.procedure[action].kind
            {
                bindings.push((name, self.procedure[action].name, self.graph.nodes.len()));
            }
            self.add_statement(statement);
        }
        for (name, binder, start) in bindings {
            let (nodes, binder) = (start..self.graph.nodes.len(), Some(binder));
            self.graph.scopes.insert(name, Scope { nodes, binder });
        }
    }

    fn add_arms<'a>(
        &mut self,
        action: ActionId,
        arms: impl IntoIterator<Item = &'a Vec<Statement>>,
    ) {
        let node = self.add_action(action);
        let mut ends = Vec::new();
        for arm in arms {
            self.sources = vec![node];
            self.add_block(arm);
            ends.append(&mut self.sources);
        }
        self.sources = ends;
        self.graph.nodes[node].end = self.graph.nodes.len();
    }

    fn add_statement(&mut self, statement: &Statement) {
        match statement {
            Statement::Action(action) => {
                self.add_action(*action);
            }
            Statement::Choice { action, arms } => self.add_arms(*action, arms),
            Statement::Region {
                action,
                body,
                interruption,
            } => self.add_arms(*action, [body, interruption]),
            Statement::Jump(jump) => self
                .jumps
                .entry(*jump)
                .or_default()
                .append(&mut self.sources),
            &Statement::Loop { id, ref body } => {
                let parent = self.innermost_loop.replace(id);
                let start = self.add_node(NodeKind::LoopStart(id));
                self.add_block(body);
                self.take_jumps(Jump::Continue(id));
                let end = self.add_node(NodeKind::LoopEnd(id));
                self.graph.nodes[end].successors.push(start);
                self.innermost_loop = parent;
                self.sources.clear();
                self.take_jumps(Jump::Break(id));
                let entry = Loop {
                    start,
                    end,
                    parent,
                    cycle: BTreeSet::new(),
                    participants: BTreeSet::new(),
                };
                self.graph.loops.insert(id, entry);
            }
            &Statement::PerMember {
                owner,
                ref statement,
            } => {
                let start = self.add_node(NodeKind::Empty);
                self.add_statement(statement);
                if self.sources.is_empty() {
                    // No member continues, but the other names do.
                    self.sources.push(start);
                }
                let end = self.add_node(NodeKind::Empty);
                self.graph.nodes[start].kind = NodeKind::PerMember { owner, end };
            }
        }
    }
}

fn get_anchor(statement: &Statement) -> Option<Anchor> {
    match statement {
        Statement::Action(action)
        | Statement::Choice { action, .. }
        | Statement::Region { action, .. } => Some(Anchor::BeforeAction(*action)),
        Statement::Loop { id, .. } => Some(Anchor::BeforeLoop(*id)),
        Statement::PerMember { statement, .. } => get_anchor(statement),
        Statement::Jump(_) => None,
    }
}
