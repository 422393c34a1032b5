//! The control-flow graph as one name sees it.
//!
//! A loop in which the name takes no part, and a region of another name, each become one choice
//! between their exits. A per-member statement of another group disappears. A loop that can skip the
//! name repeats one choice between its sections and exits.

use super::graph::{Graph, NodeKind};
use crate::program::{ActionId, ActionKind, NameId, Procedure};
use std::collections::{BTreeMap, BTreeSet, HashSet};

/// Stands for every node outside the scope of the name.
pub(super) const END: usize = usize::MAX;

#[derive(Default)]
pub(super) struct ViewNode {
    pub successors: Vec<usize>,
    /// Whether the name has acted on some path to the node.
    pub is_started: bool,
    /// Like `is_started`, but without the paths through the end of a loop that starts here.
    pub is_started_on_entry: bool,
}

pub(super) struct View<'a> {
    pub procedure: &'a Procedure,
    pub graph: &'a Graph,
    pub name: NameId,
    /// The nodes that are reachable in the view. The first is the binding, or the entry.
    pub nodes: BTreeMap<usize, ViewNode>,
}

impl<'a> View<'a> {
    pub fn new(procedure: &'a Procedure, graph: &'a Graph, name: NameId) -> Self {
        let scope = &graph.scopes[&name];
        let mut view = Self {
            procedure,
            graph,
            name,
            nodes: BTreeMap::new(),
        };
        let mut pending = BTreeMap::from([(scope.nodes.start, scope.binder.is_none())]);
        while let Some((index, is_started_on_entry)) = pending.pop_first() {
            let is_started = is_started_on_entry
                || matches!(graph.nodes[index].kind, NodeKind::LoopStart(id) if graph.is_participant(name, id));
            let mut successors = view.list_successors(index);
            for successor in &mut successors {
                *successor = view.skip_idle_nodes(index, *successor);
                if !scope.nodes.contains(successor) {
                    *successor = END;
                } else if *successor > index {
                    let has_acted = is_started || view.get_own_action(index).is_some();
                    *pending.entry(*successor).or_default() |= has_acted;
                }
            }
            let node = ViewNode {
                successors,
                is_started,
                is_started_on_entry,
            };
            view.nodes.insert(index, node);
        }
        view
    }

    pub fn get_start(&self) -> usize {
        self.graph.scopes[&self.name].nodes.start
    }

    /// Returns the action at `node` if it belongs to the name.
    pub fn get_own_action(&self, node: usize) -> Option<ActionId> {
        let action = self.graph.get_action(node)?;
        (self.procedure[action].name == self.name).then_some(action)
    }

    /// Lists the nodes up to `last` that are reachable from `start` without beginning another
    /// iteration of a loop that contains them.
    pub fn list_reachable(&self, start: usize, last: usize) -> impl Iterator<Item = usize> {
        // Nodes are visited in ascending order, so the end of a loop comes after all nodes in it.
        let (mut visited, mut frontier) = (HashSet::from([start]), BTreeSet::from([start]));
        let mut greatest = 0;
        let nodes = std::iter::from_fn(move || {
            let index = frontier.pop_first().filter(|&index| index <= last)?;
            let successors = self.nodes[&index].successors.iter().copied();
            frontier.extend(successors.filter(|&successor| visited.insert(successor)));
            greatest = index.max(greatest);
            Some((index == greatest).then_some(index))
        });
        nodes.flatten()
    }

    /// Returns the end of the loop in which the edge leaves a section, or else `target`.
    fn skip_idle_nodes(&self, source: usize, target: usize) -> usize {
        let graph = self.graph;
        if graph.sparse_loops.is_empty() {
            return target;
        }
        let mut loops = graph.list_loops(source).into_iter();
        let id = loops.find(|&id| {
            let sparse = graph.sparse_loops.get(&(id, self.name));
            target > source && sparse.is_some_and(|sparse| sparse.idle_nodes.contains(&target))
        });
        id.map_or(target, |id| graph.loops[&id].end)
    }

    fn list_successors(&self, index: usize) -> Vec<usize> {
        let (procedure, graph) = (self.procedure, self.graph);
        let node = &graph.nodes[index];
        match node.kind {
            NodeKind::PerMember { owner, .. } if procedure.is_inside(self.name, owner) => {
                vec![index + 1]
            }
            NodeKind::PerMember { end, .. } => vec![end],
            NodeKind::Action(action) => match procedure[action].kind {
                ActionKind::Enter(region) if procedure[region].owner != self.name => {
                    let exits = procedure[region].exits.iter();
                    exits.map(|exit| graph.action_nodes[exit]).collect()
                }
                _ => node.successors.clone(),
            },
            NodeKind::LoopStart(id)
                if let Some(sparse) = graph.sparse_loops.get(&(id, self.name)) =>
            {
                sparse.entries.iter().copied().collect()
            }
            NodeKind::LoopStart(id) if !graph.is_participant(self.name, id) => {
                let (mut visited, mut exits) = (HashSet::from([index]), BTreeSet::new());
                let mut pending = node.successors.clone();
                while let Some(next) = pending.pop() {
                    if !graph.loops[&id].is_on_cycle(next) {
                        exits.insert(next);
                    } else if visited.insert(next) {
                        pending.extend(self.list_successors(next));
                    }
                }
                exits.into_iter().collect()
            }
            _ => node.successors.clone(),
        }
    }
}
