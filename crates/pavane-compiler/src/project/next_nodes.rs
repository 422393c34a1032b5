//! What a name can do next without learning a choice of another name.

use super::graph::NodeKind;
use super::signature::Signature;
use super::steps::{accesses_state, ends_step};
use super::view::{END, View};
use crate::program::{ActionId, ActionKind, BodyId, Statement};
use std::collections::{BTreeSet, HashMap, HashSet};

/// The actions, ends of loops or `END` that follow a node in all arms of the choices on the way.
#[derive(Clone, Default)]
struct Continuation {
    /// The one that comes next. An action stands for its copies in other arms, whether they are merged or not.
    next: Option<usize>,
    /// Without `next`, those at which the arms meet on some path of identical actions.
    joins: BTreeSet<usize>,
}

/// The [`Continuation`] of each node of a view.
pub(super) struct NextNodes(HashMap<usize, Continuation>);

impl NextNodes {
    pub fn new(view: &View) -> Self {
        let create_continuation = |node| Continuation {
            next: Some(node),
            joins: BTreeSet::new(),
        };
        let mut this = Self(HashMap::from([(END, create_continuation(END))]));
        // The first pass stops at the end of each loop. The second continues at its start.
        for is_first_pass in [true, false] {
            for (&node, entry) in view.nodes.iter().rev() {
                let continuation = match view.graph.nodes[node].kind {
                    NodeKind::LoopEnd(id) => {
                        let start = this.0.get(&view.graph.loops[&id].start);
                        let start = start.filter(|start| !is_first_pass && start.next.is_some());
                        start.cloned().unwrap_or(create_continuation(node))
                    }
                    _ if view.get_own_action(node).is_some() => create_continuation(node),
                    _ => this.merge_arms(view, &entry.successors),
                };
                this.0.insert(node, continuation);
            }
        }
        this
    }

    pub fn list_nodes(&self, node: usize) -> impl Iterator<Item = usize> + use<'_> {
        let Continuation { next, joins } = &self.0[&node];
        next.iter().chain(joins).copied()
    }

    /// The arms count as one if identical actions lead the name from all of them to an identical access on
    /// some path, or to one node on all paths. Otherwise only the nodes at which such paths meet follow.
    fn merge_arms(&self, view: &View, arms: &[usize]) -> Continuation {
        if arms.len() <= 1 {
            return self.0[arms.first().unwrap_or(&END)].clone();
        }
        let procedure = view.procedure;
        let (mut joins, mut visited, mut are_identical) = (BTreeSet::new(), HashSet::new(), true);
        let mut pending =
            vec![Vec::from_iter(arms.iter().map(|&arm| {
                (arm, Signature::new(procedure).compare_bindings())
            }))];
        let mut next = None;
        while let Some(paths) = pending.pop() {
            let Some(mut paths) = self.advance_paths(view, paths) else {
                are_identical = false;
                continue;
            };
            let node = paths[0].0;
            next.get_or_insert(node);
            if paths.len() == 1 {
                joins.insert(node);
                continue;
            } else if !visited.insert(Vec::from_iter(paths.iter().map(|path| path.0))) {
                continue;
            }
            let Some(action) = find_common_action(view, &mut paths) else {
                are_identical = false;
                continue;
            };
            if accesses_state(procedure, action) {
                are_identical = true;
                break;
            }
            // An interruption starts a step of its own.
            let count = match procedure[action].kind {
                ActionKind::Enter(_) => 1,
                _ => view.nodes[&node].successors.len(),
            };
            pending.extend((0..count).map(|index| {
                let paths = paths.iter().cloned();
                Vec::from_iter(
                    paths.map(|(node, signature)| (view.nodes[&node].successors[index], signature)),
                )
            }));
        }
        match are_identical {
            true => Continuation {
                next,
                joins: BTreeSet::new(),
            },
            false => Continuation { next: None, joins },
        }
    }

    /// Moves `paths` to their distinct next nodes, through all arms of a choice whose arms meet again.
    /// Returns `None` if a choice decides everything that follows one.
    fn advance_paths<'a>(&self, view: &View, mut paths: Vec<Path<'a>>) -> Option<Vec<Path<'a>>> {
        let (mut result, mut visited) = (Vec::new(), HashSet::new());
        paths.reverse();
        while let Some((node, signature)) = paths.pop() {
            let Continuation { next, joins } = &self.0[&node];
            if !visited.insert(next.unwrap_or(node)) {
                continue;
            }
            match *next {
                Some(next) => result.push((next, signature)),
                None if joins.is_empty() => return None,
                None => {
                    let arms = view.nodes[&node].successors.iter().rev();
                    paths.extend(arms.map(|&arm| (arm, signature.clone())));
                }
            }
        }
        Some(result)
    }
}

/// A node, and the declarations on the way to it.
type Path<'a> = (usize, Signature<'a>);

/// Returns the action of one of `paths` if all have a copy of it, and it continues the step. A `par` stands for
/// the first actions of the name in it, and is the result.
fn find_common_action(view: &View, paths: &mut [Path]) -> Option<ActionId> {
    let procedure = view.procedure;
    let (mut result, mut common_texts) = (None, None::<Vec<Vec<String>>>);
    for (node, signature) in paths {
        let action = (*node != END).then(|| view.get_own_action(*node))??;
        signature.parts.clear();
        signature.actions.clear();
        let mut texts = Vec::new();
        if let ActionKind::Par(bodies) = &procedure[action].kind {
            result = Some(action);
            for first in list_first_actions(view, bodies) {
                let mut signature = signature.clone();
                _ = signature.add_action(first);
                texts.push(signature.parts);
            }
        } else if !ends_step(&procedure[action].kind) {
            result.get_or_insert(action);
            _ = signature.add_action(action);
            texts.push(std::mem::take(&mut signature.parts));
        }
        texts.retain(|text| {
            common_texts
                .as_ref()
                .is_none_or(|common| common.contains(text))
        });
        common_texts = Some(texts);
    }
    result.filter(|_| common_texts.is_some_and(|texts| !texts.is_empty()))
}

/// Lists the actions of the name that can come first in the step that starts the `par` of `bodies`.
fn list_first_actions(view: &View, bodies: &[BodyId]) -> Vec<ActionId> {
    let (procedure, mut result) = (view.procedure, Vec::new());
    for &body in bodies {
        let mut actions = Vec::new();
        let mut has_action = collect_first_actions(view, &procedure[body].statements, &mut actions);
        for action in actions {
            let count = result.len();
            match &procedure[action].kind {
                ActionKind::Par(inner) => result.extend(list_first_actions(view, inner)),
                kind => result.extend((!ends_step(kind)).then_some(action)),
            }
            // The next block starts once this one has blocked.
            has_action &= result.len() > count;
        }
        if has_action {
            break;
        }
    }
    result
}

/// Adds the first action of the name on each path through `block`. Returns whether every path has one.
fn collect_first_actions(view: &View, block: &[Statement], actions: &mut Vec<ActionId>) -> bool {
    block.iter().any(|statement| {
        let action = statement.get_action();
        if let Some(action) = action.filter(|&action| view.procedure[action].name == view.name) {
            actions.push(action);
            return true;
        }
        let blocks = statement.list_blocks();
        let is_complete = |inner: &&&[Statement]| collect_first_actions(view, inner, actions);
        !blocks.is_empty() && blocks.iter().filter(is_complete).count() == blocks.len()
    })
}
