//! The state machine of one name: its blocking states, and the operations between them.

use super::UncoveredCalls;
use super::budget::{Budget, VERTEX_STEP_COUNT};
use super::choice::Inference;
use super::early_timeout::{
    Conflict, EarlyTimeout, allows_early_timeouts, is_entered_early, report_conflict,
};
use super::graph::NodeKind;
use super::knowledge::Fact;
use super::view::{END, View};
use crate::diagnostic::Diagnostics;
use crate::program::{ActionId, ActionKind, BodyId, LoopId, RegionId, RegionKind, VariableId};
use std::collections::{BTreeSet, HashMap};

/// A value that a frame can hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub(crate) enum Local {
    Variable(VariableId),
    Fact(Fact),
    /// The results of a `par` block, once it has returned.
    BlockResult(BodyId),
    /// The `k` of each `count(k)` of a gather without a join.
    Counts(ActionId),
}

/// A change to the index of a loop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Update {
    Reset(LoopId),
    Increment(LoopId),
}

impl Update {
    pub fn get_loop(self) -> LoopId {
        let (Self::Reset(id) | Self::Increment(id)) = self;
        id
    }
}

/// One of the receives that a state waits at, with the updates on the way to it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Alternative {
    pub action: ActionId,
    pub updates: Vec<Update>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum State {
    /// Before the first step of a participant.
    Start,
    Receive(Vec<Alternative>),
    /// In a gather, wait, sleep, yield, call or `par`.
    Blocked(ActionId),
}

/// The cause of a step.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Wake {
    Continue,
    Message(Alternative),
    Reply(ActionId),
    Timeout(ActionId),
    EarlyTimeout(EarlyTimeout),
    Condition,
    Returned(ActionId),
    Interrupted(RegionId),
    Abandon,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum VertexKind {
    End,
    /// Its edges lead to its steps.
    State(State),
    /// The start of a step from `state`. With two edges, the first returns to that state.
    Step {
        state: usize,
        wake: Wake,
    },
    /// A branch has an edge for each arm. A wait, a gather and the entry of a scope have two: the
    /// first is taken if control cannot continue.
    Operation(ActionId),
}

#[derive(Clone)]
pub(crate) struct Edge {
    pub updates: Vec<Update>,
    /// The action whose timeout starts on this edge.
    pub timeout: Option<ActionId>,
    pub target: usize,
}

pub(crate) struct Vertex {
    pub kind: VertexKind,
    pub edges: Vec<Edge>,
    /// The regions of the name that enclose the vertex, outermost first.
    pub regions: Vec<RegionId>,
    /// The values that are live before the vertex.
    pub live: BTreeSet<Local>,
}

/// Returns the vertices of the name of `view`. The first is the initial state, or the end.
pub(super) fn build_machine(
    view: &View,
    inference: &Inference,
    budget: &mut Budget,
    diagnostics: &mut Diagnostics,
) -> Option<(Vec<Vertex>, UncoveredCalls)> {
    let mut actions = view
        .nodes
        .keys()
        .filter_map(|&node| view.get_own_action(node));
    let mut builder = Builder {
        view,
        inference,
        vertices: Vec::new(),
        indices: HashMap::new(),
        can_time_out_early: allows_early_timeouts(view.procedure)
            && actions.any(|action| {
                view.procedure.has_deadline(action)
                    || view.procedure.get_timed_sender(action).is_some()
                    || view.procedure.external_callees.contains_key(&action)
            }),
        early_timeouts: HashMap::new(),
        conflicts: BTreeSet::new(),
        uncovered_calls: UncoveredCalls::new(),
    };
    if view.graph.scopes[&view.name].binder.is_none() {
        builder.get_vertex(VertexKind::State(State::Start), &[]);
    } else {
        builder.create_edge(view.get_start(), view.get_start(), &[]);
    }
    let mut index = 0;
    while index < builder.vertices.len() {
        let vertex = &builder.vertices[index];
        let alternative_count = match &vertex.kind {
            VertexKind::State(State::Receive(alternatives)) => alternatives.len(),
            _ => 0,
        };
        budget.charge_steps(VERTEX_STEP_COUNT * (1 + alternative_count) + vertex.regions.len())?;
        builder.vertices[index].edges = builder.list_edges(index);
        index += 1;
    }
    for conflict in builder.conflicts {
        report_conflict(view.procedure, conflict, diagnostics);
    }
    Some((builder.vertices, builder.uncovered_calls))
}

pub(super) struct Builder<'a> {
    pub view: &'a View<'a>,
    can_time_out_early: bool,
    /// The early timeout of each state that has one.
    early_timeouts: HashMap<usize, EarlyTimeout>,
    conflicts: BTreeSet<Conflict>,
    uncovered_calls: UncoveredCalls,
    inference: &'a Inference,
    vertices: Vec<Vertex>,
    indices: HashMap<VertexKind, usize>,
}

fn create_plain_edge(target: usize) -> Edge {
    Edge {
        updates: Vec::new(),
        timeout: None,
        target,
    }
}

impl Builder<'_> {
    fn get_vertex(&mut self, kind: VertexKind, regions: &[RegionId]) -> usize {
        *self.indices.entry(kind).or_insert_with_key(|kind| {
            self.vertices.push(Vertex {
                kind: kind.clone(),
                edges: Vec::new(),
                regions: regions.to_vec(),
                live: BTreeSet::new(),
            });
            self.vertices.len() - 1
        })
    }

    /// Lists the actions that can come next at `target`, for a name that comes from `source`.
    pub fn list_alternatives(&self, source: usize, target: usize) -> Vec<Alternative> {
        let graph = self.view.graph;
        let mut alternatives = Vec::new();
        let mut add_alternative = |node: usize, origin: usize, mut updates: Vec<Update>| {
            if let Some(action) = (node != END)
                .then(|| self.view.get_own_action(node))
                .flatten()
            {
                let loops = graph.list_counted_loops(node, self.view.name).into_iter();
                let numbered = graph.list_numbered_loops(node, self.view.name);
                let loops = loops.chain(numbered.map(|sparse| sparse.counter));
                updates.extend(
                    loops
                        .filter(|id| !graph.loops[id].contains_node(origin))
                        .map(Update::Reset),
                );
                alternatives.push(Alternative { action, updates });
            }
        };
        for &option in self.inference.get_options(target).nodes.iter() {
            match graph.nodes.get(option).map(|node| node.kind) {
                Some(NodeKind::LoopEnd(id)) => {
                    let start = graph.loops[&id].start;
                    for &first in self.inference.get_options(start).nodes.iter() {
                        add_alternative(
                            first,
                            start,
                            vec![Update::Increment(graph.get_counter(id, self.view.name))],
                        );
                    }
                }
                _ => add_alternative(option, source, Vec::new()),
            }
        }
        alternatives
    }

    fn create_edge(&mut self, source: usize, target: usize, regions: &[RegionId]) -> Edge {
        let mut alternatives = self.list_alternatives(source, target);
        let Some(first) = alternatives.first().cloned() else {
            return create_plain_edge(self.get_vertex(VertexKind::End, &[]));
        };
        let kind = &self.view.procedure[first.action].kind;
        if !matches!(kind, ActionKind::Receive { .. }) {
            return Edge {
                updates: first.updates,
                timeout: None,
                target: self.get_vertex(VertexKind::Operation(first.action), regions),
            };
        }
        // Updates that all alternatives share happen before blocking, so that states coincide.
        let mut updates = first.updates;
        updates.retain(|update| {
            alternatives
                .iter()
                .all(|other| other.updates.contains(update))
        });
        for alternative in &mut alternatives {
            alternative
                .updates
                .retain(|update| !updates.contains(update));
        }
        let vertex_count = self.vertices.len();
        let target = self.get_vertex(
            VertexKind::State(State::Receive(alternatives.clone())),
            regions,
        );
        let timeout = kind.get_timeout().map(|_| first.action);
        // A bound name has no frame in its initial state.
        if self.can_time_out_early && timeout.is_none() && target == vertex_count && target > 0 {
            match self.find_early_timeout(&alternatives) {
                Ok(Some(timeout)) => self.early_timeouts.extend([(target, timeout)]),
                Ok(None) => {
                    for (action, flags) in self.list_uncovered_calls(&alternatives) {
                        *self.uncovered_calls.entry(action).or_default() |= flags;
                    }
                }
                Err(conflict) => self.conflicts.extend([conflict]),
            }
        }
        let early_timeout = self.early_timeouts.get(&target);
        Edge {
            updates,
            timeout: timeout.or(early_timeout.map(|timeout| timeout.target.action)),
            target,
        }
    }

    pub fn list_successors(&self, action: ActionId) -> (usize, Vec<usize>) {
        let node = self.view.graph.action_nodes[&action];
        (node, self.view.nodes[&node].successors.clone())
    }

    /// Creates the edge to what follows `action` when it completes, or else when it times out.
    fn create_next_edge(
        &mut self,
        action: ActionId,
        is_timeout: bool,
        regions: &[RegionId],
    ) -> Edge {
        let (node, successors) = self.list_successors(action);
        let successor = if is_timeout {
            successors.first()
        } else {
            successors.last()
        };
        self.create_edge(node, successor.copied().unwrap_or(END), regions)
    }

    fn create_interruption_edge(&mut self, region: RegionId) -> Edge {
        let entry = &self.view.procedure[region];
        create_plain_edge(self.get_vertex(
            VertexKind::Operation(entry.exits[0]),
            &entry.enclosing_regions,
        ))
    }

    fn list_edges(&mut self, index: usize) -> Vec<Edge> {
        let regions = self.vertices[index].regions.clone();
        match self.vertices[index].kind.clone() {
            VertexKind::End => Vec::new(),
            VertexKind::Operation(action) => self.list_operation_edges(action, &regions),
            VertexKind::Step { state, wake } => self.list_step_edges(state, &wake, &regions),
            VertexKind::State(state) => {
                let early_timeout = self.early_timeouts.get(&index).cloned();
                let wakes = self.list_wakes(state, &regions).into_iter();
                let wakes = wakes.chain(early_timeout.map(Wake::EarlyTimeout));
                let steps = wakes.map(|wake| VertexKind::Step { state: index, wake });
                steps
                    .map(|step| create_plain_edge(self.get_vertex(step, &regions)))
                    .collect()
            }
        }
    }

    fn list_operation_edges(&mut self, action: ActionId, regions: &[RegionId]) -> Vec<Edge> {
        let procedure = self.view.procedure;
        let kind = &procedure[action].kind;
        let (node, successors) = self.list_successors(action);
        let mut create_blocking_edge = || Edge {
            updates: Vec::new(),
            timeout: kind.get_timeout().map(|_| action),
            target: self.get_vertex(VertexKind::State(State::Blocked(action)), regions),
        };
        match *kind {
            ActionKind::Sleep(_) | ActionKind::Yield | ActionKind::Call(_) | ActionKind::Par(_) => {
                vec![create_blocking_edge()]
            }
            ActionKind::Wait { .. } | ActionKind::Gather { .. } => {
                vec![
                    create_blocking_edge(),
                    self.create_next_edge(action, false, regions),
                ]
            }
            ActionKind::Branch { .. } => successors
                .into_iter()
                .map(|arm| self.create_edge(node, arm, regions))
                .collect(),
            ActionKind::Enter(region) => {
                let body = self.create_edge(node, successors[0], &[regions, &[region]].concat());
                match procedure[region].kind {
                    RegionKind::Within { .. } => vec![body],
                    RegionKind::Scope { .. } => vec![self.create_interruption_edge(region), body],
                }
            }
            ActionKind::Leave(_) => {
                vec![self.create_next_edge(action, false, &regions[..regions.len() - 1])]
            }
            _ => vec![self.create_next_edge(action, false, regions)],
        }
    }

    /// Lists the wakes of `state` in order of priority.
    fn list_wakes(&self, state: State, regions: &[RegionId]) -> Vec<Wake> {
        let procedure = self.view.procedure;
        let is_scope =
            |&region: &RegionId| matches!(procedure[region].kind, RegionKind::Scope { .. });
        let mut wakes = Vec::from_iter(regions.iter().any(is_scope).then_some(Wake::Abandon));
        wakes.extend(regions.iter().copied().map(Wake::Interrupted));
        let action = match state {
            State::Start => return vec![Wake::Continue],
            State::Receive(alternatives) => {
                let action = alternatives[0].action;
                wakes.extend(alternatives.into_iter().map(Wake::Message));
                action
            }
            State::Blocked(action) => {
                wakes.extend(match procedure[action].kind {
                    ActionKind::Gather { .. } => Some(Wake::Reply(action)),
                    ActionKind::Wait { .. } => Some(Wake::Condition),
                    ActionKind::Call(_) | ActionKind::Par(_) => Some(Wake::Returned(action)),
                    ActionKind::Yield => Some(Wake::Continue),
                    _ => None,
                });
                action
            }
        };
        wakes.extend(
            procedure[action]
                .kind
                .get_timeout()
                .map(|_| Wake::Timeout(action)),
        );
        wakes
    }

    fn list_step_edges(&mut self, state: usize, wake: &Wake, regions: &[RegionId]) -> Vec<Edge> {
        let VertexKind::State(kind) = &self.vertices[state].kind else {
            unreachable!("a step starts from a state");
        };
        let (action, updates) = match (wake, kind) {
            // The frame ends without the results that the end of a `par` block needs.
            (Wake::Abandon, _) => return Vec::new(),
            (Wake::Interrupted(region), _) => return vec![self.create_interruption_edge(*region)],
            (Wake::EarlyTimeout(EarlyTimeout { target, .. }), _) => {
                let mut next = match self.view.procedure[target.action].kind {
                    ActionKind::Enter(region) => self.create_interruption_edge(region),
                    ref kind if is_entered_early(kind) => create_plain_edge(
                        self.get_vertex(VertexKind::Operation(target.action), regions),
                    ),
                    _ => self.create_next_edge(target.action, true, regions),
                };
                next.updates.splice(..0, target.updates.iter().copied());
                return vec![next];
            }
            (_, State::Start) => return vec![self.create_edge(0, 0, regions)],
            (Wake::Message(alternative), _) => (alternative.action, alternative.updates.clone()),
            (_, State::Receive(alternatives)) => {
                (alternatives[0].action, alternatives[0].updates.clone())
            }
            (_, State::Blocked(action)) => (*action, Vec::new()),
        };
        let mut next = self.create_next_edge(action, matches!(wake, Wake::Timeout(_)), regions);
        next.updates.splice(..0, updates);
        match (wake, &self.view.procedure[action].kind) {
            (Wake::Message(_), ActionKind::Receive { guard: Some(_), .. }) if state == 0 => {
                // The message that would have started the part is discarded, and the frame with it.
                vec![
                    create_plain_edge(self.get_vertex(VertexKind::End, &[])),
                    next,
                ]
            }
            (Wake::Message(_), ActionKind::Receive { guard: Some(_), .. })
            | (Wake::Reply(_), _)
            | (Wake::Returned(_), ActionKind::Par(_)) => vec![create_plain_edge(state), next],
            _ => vec![next],
        }
    }
}
