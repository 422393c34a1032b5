//! Decides which bindings and loop indices travel with which messages.
//!
//! A forward pass finds who could know a fact if every message carried it. A backward pass from
//! each use then marks only the messages on the way to that use.

use super::graph::Graph;
use crate::diagnostic::Diagnostics;
use crate::program::{
    ActionKind, LoopId, MAX_PART_COUNT, MessageId, MessageKind, NameId, Procedure, Quorum,
};
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

/// Something that a name must know to address a message or a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub(crate) enum Fact {
    /// The members and the frame address that a name is bound to.
    Name(NameId),
    /// The index of the current iteration.
    Iteration(LoopId),
    /// That the frame of a name has been created. It is implied by causality, and never sent.
    Started(NameId),
}

#[derive(Clone, Copy, Default)]
struct NameSet([u64; MAX_PART_COUNT / 64]);

impl NameSet {
    fn contains(self, name: NameId) -> bool {
        self.0[name.0 / 64] >> (name.0 % 64) & 1 == 1
    }

    fn insert(mut self, name: NameId) -> Self {
        self.0[name.0 / 64] |= 1 << (name.0 % 64);
        self
    }

    fn intersect(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] & other.0[index]))
    }
}

/// The names that can know one fact on every path to each node.
pub(super) struct Holders<'a> {
    procedure: &'a Procedure,
    graph: &'a Graph,
    fact: Fact,
    skipped_messages: BTreeSet<MessageId>,
    start: usize,
    /// The set before each node from `start`. The first is the set at the fact's origin.
    sets: Vec<NameSet>,
}

impl<'a> Holders<'a> {
    pub fn compute(procedure: &'a Procedure, graph: &'a Graph, fact: Fact) -> Self {
        Self::compute_without(procedure, graph, fact, BTreeSet::new())
    }

    /// Like [`Self::compute`], where a name can pass `skipped_messages` without receiving them.
    pub fn compute_without(
        procedure: &'a Procedure,
        graph: &'a Graph,
        fact: Fact,
        skipped_messages: BTreeSet<MessageId>,
    ) -> Self {
        // The nodes at which the value of the fact changes, so that copies of it become stale.
        let mut changes = None;
        let (nodes, origin) = match fact {
            Fact::Iteration(id) => {
                let entry = &graph.loops[&id];
                let mut origin = Vec::from_iter(entry.participants.iter().copied());
                origin.retain(|&name| graph.get_counter(id, name) == id);
                if let Some((name, sparse)) = graph.find_sparse_loop(id) {
                    origin = vec![name, sparse.decider];
                    changes = Some(&sparse.entries);
                }
                (entry.start..entry.end, origin)
            }
            Fact::Started(name) => (graph.scopes[&name].nodes.clone(), vec![name]),
            Fact::Name(name) => match graph
                .scopes
                .get(&name)
                .and_then(|scope| Some((scope, scope.binder?)))
            {
                Some((scope, binder)) => (scope.nodes.clone(), vec![binder, name]),
                None => {
                    let participants = graph
                        .scopes
                        .iter()
                        .filter(|(_, scope)| scope.binder.is_none());
                    (
                        0..graph.nodes.len(),
                        participants.map(|(name, _)| *name).collect(),
                    )
                }
            },
        };
        let mut holders = Self {
            procedure,
            graph,
            fact,
            skipped_messages,
            start: nodes.start,
            sets: vec![origin.into_iter().fold(NameSet::default(), NameSet::insert)],
        };
        // Knowledge only grows along a path, so the edges back to the start of a loop add nothing.
        for node in nodes.skip(1) {
            let sources = graph.nodes[node]
                .predecessors
                .iter()
                .filter(|&&source| source >= holders.start);
            let sets = sources.map(|&source| holders.get_set_on_edge(source, node));
            let set = sets.reduce(NameSet::intersect).unwrap_or_default();
            let has_changed = changes.is_some_and(|changes| changes.contains(&node));
            holders
                .sets
                .push(if has_changed { holders.sets[0] } else { set });
        }
        holders
    }

    fn get_set(&self, node: usize) -> NameSet {
        let index = node.checked_sub(self.start);
        index
            .and_then(|index| self.sets.get(index))
            .copied()
            .unwrap_or_default()
    }

    pub fn is_known_before(&self, node: usize, name: NameId) -> bool {
        self.get_set(node).contains(name)
    }

    /// Returns the message that arrives on the edge and could bring the fact.
    fn get_carrier(&self, source: usize, target: usize) -> Option<MessageId> {
        let message = match &self.procedure[self.graph.get_action(source)?].kind {
            ActionKind::Receive { message, .. } => *message,
            // Only a reply from every member proves that each has started. It proves nothing about
            // a name outside the group, because the group may be empty.
            ActionKind::Gather {
                message,
                thresholds,
                timeout: None,
                ..
            } if matches!(self.fact, Fact::Started(name) if self.procedure.is_inside(name, self.procedure[*message].sender))
                && thresholds
                    .iter()
                    .all(|threshold| matches!(threshold.quorum, Quorum::All)) =>
            {
                *message
            }
            _ => return None,
        };
        let is_arrival = self.graph.nodes[source].successors.last() == Some(&target)
            && !self.skipped_messages.contains(&message);
        let sender = self.procedure[message].sender;
        (is_arrival && self.is_known_before(self.graph.send_nodes[&message], sender))
            .then_some(message)
    }

    fn get_set_on_edge(&self, source: usize, target: usize) -> NameSet {
        match self.get_carrier(source, target) {
            Some(message) => self
                .get_set(source)
                .insert(self.procedure[message].receiver),
            None => self.get_set(source),
        }
    }
}

/// A use of a fact by the name of an action.
pub(super) struct Demand {
    pub fact: Fact,
    pub node: usize,
    pub name: NameId,
    /// Whether the message that the action receives may bring the fact.
    pub is_after_arrival: bool,
}

/// An edge of the graph, at whose end a name must know a fact.
type Requirement = (usize, usize, NameId);

fn list_requirements(
    graph: &Graph,
    node: usize,
    name: NameId,
) -> impl Iterator<Item = Requirement> {
    let sources = graph.nodes[node].predecessors.iter();
    sources.map(move |&source| (source, node, name))
}

impl Holders<'_> {
    /// Returns the requirements of `demand`, or its name if that cannot know the fact.
    fn resolve_demand(&self, demand: &Demand) -> Result<Vec<Requirement>, NameId> {
        let (node, name) = (demand.node, demand.name);
        let edges: Vec<_> = match self.graph.nodes[node].successors.last() {
            Some(&arrival) if demand.is_after_arrival => vec![(node, arrival, name)],
            _ => list_requirements(self.graph, node, name).collect(),
        };
        let is_known = |&(source, target, _): &Requirement| {
            self.get_set_on_edge(source, target).contains(name)
        };
        if edges.iter().all(is_known) {
            Ok(edges)
        } else {
            Err(name)
        }
    }
}

fn group_demands(demands: Vec<Demand>) -> BTreeMap<Fact, Vec<Demand>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for demand in demands {
        groups.entry(demand.fact).or_default().push(demand);
    }
    groups
}

/// Lists each name whose binding no message brings to a name that needs it, with that other name.
pub(super) fn list_unknown_names(
    procedure: &Procedure,
    graph: &Graph,
    demands: Vec<Demand>,
) -> BTreeSet<(NameId, NameId)> {
    let mut pairs = BTreeSet::new();
    for (fact, demands) in group_demands(demands) {
        if let Fact::Name(name) = fact {
            let holders = Holders::compute(procedure, graph, fact);
            let users = demands
                .iter()
                .filter_map(|demand| holders.resolve_demand(demand).err());
            pairs.extend(users.map(|user| (name, user)));
        }
    }
    pairs
}

/// Returns the facts that each message carries, and reports the demands that none can meet.
pub(super) fn route_facts(
    procedure: &Procedure,
    graph: &Graph,
    demands: Vec<Demand>,
    diagnostics: &mut Diagnostics,
) -> HashMap<MessageId, BTreeSet<Fact>> {
    let mut carried = HashMap::<_, BTreeSet<_>>::new();
    for (fact, demands) in group_demands(demands) {
        let holders = Holders::compute(procedure, graph, fact);
        let mut pending = Vec::new();
        for demand in demands {
            match holders.resolve_demand(&demand) {
                Ok(requirements) => pending.extend(requirements),
                Err(_) => report_unknown_fact(procedure, graph, fact, demand.node, diagnostics),
            }
        }
        let mut visited = HashSet::new();
        while let Some(edge @ (source, target, name)) = pending.pop() {
            if holders.is_known_before(holders.start, name) || !visited.insert(edge) {
                continue;
            }
            if holders.is_known_before(source, name) {
                pending.extend(list_requirements(graph, source, name));
            } else if let Some(message) = holders.get_carrier(source, target) {
                carried.entry(message).or_default().insert(fact);
                pending.extend(list_requirements(
                    graph,
                    graph.send_nodes[&message],
                    procedure[message].sender,
                ));
            }
        }
    }
    carried
}

fn report_unknown_fact(
    procedure: &Procedure,
    graph: &Graph,
    fact: Fact,
    node: usize,
    diagnostics: &mut Diagnostics,
) {
    let Some(action) = graph.get_action(node).map(|action| &procedure[action]) else {
        return;
    };
    let (user, span) = (
        procedure.describe_name(action.name),
        procedure[action.site].span,
    );
    let user_ident = &procedure[action.name].ident;
    let Fact::Name(name) = fact else {
        let message =
            format!("{user} needs the index of the enclosing loop, which no message brings it");
        let error = diagnostics.add_error(span, message);
        error.set_hint(format!(
            "send `{user_ident}` a message inside the loop first"
        ));
        return;
    };
    let (description, ident) = (procedure.describe_name(name), &procedure[name].ident);
    let message = match action.kind {
        ActionKind::Send { message, .. } if procedure[message].kind == MessageKind::Label => {
            format!(
                "{description} depends on this choice, but {user} does not know whom `{ident}` is bound to"
            )
        }
        _ => format!("{user} does not know whom {description} is bound to"),
    };
    diagnostics.add_error(span, message).set_hint(format!(
        "a binding reaches only the names that its binder can address; send `{user_ident}` the member as a value, and let it bind a name of its own"
    ));
}
