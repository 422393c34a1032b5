//! Lets a name count only the parts of a loop in which it acts, so that an iteration that skips it
//! costs no label.
//!
//! A node is *idle* for a name if it is on a path through the loop on which the name does not act.
//! An arm that leaves the idle nodes starts a *section*, or leaves the loop. If one name decides all
//! those arms, it numbers them as it takes them, and that number replaces the iteration in addresses.

use super::graph::{Graph, Loop, NodeKind};
use super::view::View;
use crate::program::{ActionKind, LoopId, NameId, Procedure};
use std::collections::{BTreeMap, BTreeSet};

/// How one name sees a loop that can skip it.
pub(crate) struct SparseLoop {
    /// The id of the number of the section.
    pub counter: LoopId,
    pub name: NameId,
    pub decider: NameId,
    /// The arms that leave the idle nodes.
    pub entries: BTreeSet<usize>,
    pub idle_nodes: BTreeSet<usize>,
}

/// Fills [`Graph::sparse_loops`].
pub(super) fn find_sparse_loops(procedure: &Procedure, graph: &mut Graph) {
    let names = BTreeSet::from_iter(graph.loops.values().flat_map(|entry| &entry.participants));
    let mut candidates = BTreeMap::new();
    for &name in names {
        let view = View::new(procedure, graph, name);
        let ids = graph
            .loops
            .keys()
            .filter(|&&id| graph.is_participant(name, id));
        candidates.extend(ids.filter_map(|&id| Some(((id, name), analyze_loop(&view, id)?))));
    }
    let keys = BTreeSet::from_iter(candidates.keys().copied());
    candidates.retain(|&(id, _), sparse| !keys.contains(&(id, sparse.decider)));
    for (&(id, _), sparse) in &candidates {
        graph
            .loops
            .insert(sparse.counter, Loop::clone(&graph.loops[&id]));
    }
    graph.sparse_loops = candidates;
}

fn analyze_loop(view: &View, id: LoopId) -> Option<SparseLoop> {
    let (procedure, graph) = (view.procedure, view.graph);
    let entry = &graph.loops[&id];
    // The labels of the skipped iterations restart a timeout, which would otherwise span them all.
    let mut own_actions = (entry.start..entry.end).filter_map(|node| view.get_own_action(node));
    if own_actions.any(|action| {
        procedure.has_deadline(action) && procedure[action].kind.get_received_message().is_some()
    }) {
        return None;
    }
    let mut sources = BTreeMap::from([(entry.start, Vec::new())]);
    let mut pending = vec![entry.start];
    while let Some(node) = pending.pop() {
        if node != entry.end && entry.is_on_cycle(node) && view.get_own_action(node).is_none() {
            for &next in &view.nodes.get(&node)?.successors {
                pending.extend((!sources.contains_key(&next)).then_some(next));
                sources.entry(next).or_default().push(node);
            }
        }
    }
    let (mut idle_nodes, mut pending) = (BTreeSet::new(), vec![entry.end]);
    while let Some(node) = pending.pop() {
        if idle_nodes.insert(node) {
            pending.extend(sources.get(&node)?);
        }
    }
    let mut entries = BTreeSet::new();
    for &node in idle_nodes.range(..entry.end) {
        if matches!(graph.nodes[node].kind, NodeKind::LoopStart(inner) if inner != id && graph.is_participant(view.name, inner))
        {
            return None;
        }
        entries.extend(
            view.nodes[&node]
                .successors
                .iter()
                .filter(|next| !idle_nodes.contains(next)),
        );
    }
    let get_decider = |&node: &usize| {
        let action = &procedure[entry
            .contains_node(node)
            .then(|| graph.get_action(node))??];
        matches!(action.kind, ActionKind::Arm { .. }).then_some(action.name)
    };
    let decider = get_decider(entries.first()?)?;
    // An exit gives the name different options, so that it waits for a message before each section.
    let is_sparse = entries
        .iter()
        .all(|node| get_decider(node) == Some(decider))
        && entries.iter().any(|&node| !entry.is_on_cycle(node))
        && graph.is_participant(decider, id);
    is_sparse.then(|| SparseLoop {
        counter: LoopId(id.0 + (view.name.0 + 1) * super::MAX_POINT_COUNT),
        name: view.name,
        decider,
        entries,
        idle_nodes,
    })
}
