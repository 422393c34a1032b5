//! What a name can do next without learning a choice of another name.

use super::graph::NodeKind;
use super::signature::Signature;
use super::steps::{accesses_state, ends_step};
use super::view::{END, View};
use crate::program::{ActionId, ActionKind, Procedure};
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
        for (&node, entry) in view.nodes.iter().rev() {
            let continuation = if view.get_own_action(node).is_some()
                || matches!(view.graph.nodes[node].kind, NodeKind::LoopEnd(_))
            {
                create_continuation(node)
            } else {
                this.merge_arms(view, &entry.successors)
            };
            this.0.insert(node, continuation);
        }
        this
    }

    pub fn list_nodes(&self, node: usize) -> impl Iterator<Item = usize> + use<'_> {
        let Continuation { next, joins } = &self.0[&node];
        next.iter().chain(joins).copied()
    }

    fn merge_arms(&self, view: &View, arms: &[usize]) -> Continuation {
        let first_arm = arms.first().copied().unwrap_or(END);
        let differences =
            (arms.iter().skip(1)).filter_map(|&arm| self.compare_arms(view, [first_arm, arm]));
        match differences.reduce(|joins, others| &joins & &others) {
            Some(joins) => Continuation { next: None, joins },
            None => self.0[&first_arm].clone(),
        }
    }

    /// Returns `None` if identical actions lead the name from both `arms` to an identical access on some
    /// path, or to one node on all paths. Otherwise returns the nodes at which such paths meet.
    fn compare_arms(&self, view: &View, arms: [usize; 2]) -> Option<BTreeSet<usize>> {
        let procedure = view.procedure;
        let (mut joins, mut visited, mut are_identical) = (BTreeSet::new(), HashSet::new(), true);
        let mut pending = vec![(arms, arms.map(|_| Signature::new(procedure)))];
        while let Some((starts, mut signatures)) = pending.pop() {
            let left_nodes = BTreeSet::from_iter(self.list_nodes(starts[0]));
            joins.extend(
                self.list_nodes(starts[1])
                    .filter(|node| left_nodes.contains(node)),
            );
            let [Some(left), Some(right)] = starts.map(|node| self.0[&node].next) else {
                are_identical = false;
                continue;
            };
            if left == right || !visited.insert([left, right]) {
                continue;
            }
            let actions =
                [left, right].map(|node| (node != END).then(|| view.get_own_action(node))?);
            let action = match actions {
                [Some(first), Some(second)]
                    if are_copies(procedure, [first, second], &mut signatures) =>
                {
                    first
                }
                _ => {
                    are_identical = false;
                    continue;
                }
            };
            if accesses_state(procedure, action) {
                return None;
            }
            let [left_nodes, right_nodes] = [left, right].map(|node| &view.nodes[&node].successors);
            // An interruption starts a step of its own.
            let count = match procedure[action].kind {
                ActionKind::Enter(_) => 1,
                _ => left_nodes.len(),
            };
            let pairs = left_nodes.iter().zip(right_nodes).take(count);
            pending.extend(pairs.map(|(&left, &right)| ([left, right], signatures.clone())));
        }
        (!are_identical).then_some(joins)
    }
}

/// Returns whether both `actions` do the same and continue the step, after those in `signatures`.
fn are_copies(
    procedure: &Procedure,
    actions: [ActionId; 2],
    signatures: &mut [Signature; 2],
) -> bool {
    for (action, signature) in actions.into_iter().zip(&mut *signatures) {
        signature.parts.clear();
        signature.actions.clear();
        // A `par` never merges, so its signature ends before its blocks.
        _ = signature.add_action(action);
        if let ActionKind::Par(bodies) = &procedure[action].kind {
            for statement in bodies.iter().flat_map(|&body| &procedure[body].statements) {
                _ = signature.add_statement(statement);
            }
        }
    }
    signatures[0].parts == signatures[1].parts && !ends_step(&procedure[actions[0]].kind)
}
