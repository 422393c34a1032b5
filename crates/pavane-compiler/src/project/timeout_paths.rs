//! Proves that an early timeout is allowed on every path that its name has not ruled out.
//!
//! A name cannot tell a dead decider from a slow one. So after the timeout it must do what it would do
//! after each of the labels that it skips, and no other name may take its messages for another arm.

use super::early_timeout::{
    Conflict, EarlyTimeout, describe_handler, find_handler, is_entered_early,
};
use super::machine::{Alternative, Builder, Update};
use super::signature::Signature;
use crate::program::{ActionId, ActionKind, NameId};
use std::collections::{BTreeSet, HashMap};

/// The actions of which a name performs one next. It is empty at the end of the frame.
type Position = Vec<Alternative>;

const DIFFERENT_PATH: &str =
    "the decider may have taken an arm in which the name does something else";

impl Builder<'_> {
    /// Follows each way from `alternatives` through the projection's messages. Returns `timeout` with
    /// its equivalents if every way leads to it, to an interchangeable timeout, or to what follows it.
    pub(super) fn check_paths(
        &self,
        alternatives: &[Alternative],
        mut timeout: EarlyTimeout,
    ) -> Result<EarlyTimeout, Conflict> {
        let procedure = self.view.procedure;
        let target = self.retain_enclosing_updates(timeout.target.clone());
        let can_replace = |action: ActionId| !is_entered_early(&procedure[action].kind);
        let continuation = can_replace(target.action)
            .then(|| self.skip_unread_labels(&target))
            .flatten();
        let is_continuation = |position: &Position| {
            (continuation.as_ref()).is_some_and(|expected| self.is_same_code(expected, position))
        };
        let (mut visited, mut pending) = (HashMap::new(), alternatives.to_vec());
        while let Some(next) = pending.pop() {
            let next = self.retain_enclosing_updates(next);
            let (action, kind) = (next.action, &procedure[next.action].kind);
            if let Some(updates) = visited.insert(action, next.updates.clone()) {
                if updates == next.updates {
                    continue;
                }
                return Err((
                    target.action,
                    "its name cannot tell which iteration it would skip",
                ));
            } else if next == target {
                continue;
            } else if procedure.is_inserted(action) && kind.get_received_message().is_some() {
                let position = self.get_next_position(&next);
                if is_continuation(&position) {
                    timeout.equivalents.insert(None);
                } else if position.is_empty() {
                    return Err((target.action, DIFFERENT_PATH));
                } else {
                    pending.extend(position);
                }
            } else if procedure.is_inserted(action) {
                return Err((
                    target.action,
                    "its name must first send a label or binding to another name",
                ));
            } else if procedure.has_deadline(action)
                && can_replace(action)
                && (is_continuation(&self.get_handler_position(&next))
                    || self.has_same_handler(alternatives, &target, &next))
            {
                timeout.equivalents.insert(Some(action));
            } else {
                return Err((target.action, DIFFERENT_PATH));
            }
        }
        Ok(timeout)
    }

    /// Drops the updates of the loops that the name has left.
    fn retain_enclosing_updates(&self, mut alternative: Alternative) -> Alternative {
        let graph = self.view.graph;
        let node = graph.action_nodes[&alternative.action];
        (alternative.updates).retain(|update| graph.loops[&update.get_loop()].contains_node(node));
        alternative
    }

    /// Returns the position at `target`, for a name that comes from `source`.
    fn get_position(&self, source: &Alternative, target: usize) -> Position {
        let node = self.view.graph.action_nodes[&source.action];
        let alternatives = self.list_alternatives(node, target).into_iter();
        Vec::from_iter(alternatives.map(|Alternative { action, updates }| {
            let updates: Vec<Update> = [&source.updates[..], &updates].concat();
            self.retain_enclosing_updates(Alternative { action, updates })
        }))
    }

    /// Returns the position after `source`, which selects no arm.
    fn get_next_position(&self, source: &Alternative) -> Position {
        let successors = self.list_successors(source.action).1;
        successors
            .first()
            .map_or(Vec::new(), |&next| self.get_position(source, next))
    }

    /// Returns the position after the timeout of `source` has expired.
    fn get_handler_position(&self, source: &Alternative) -> Position {
        let (procedure, graph) = (self.view.procedure, self.view.graph);
        if matches!(procedure[source.action].kind, ActionKind::Gather { .. }) {
            return self.get_next_position(source);
        }
        let arm = graph.get_action(find_handler(procedure, graph, source.action));
        self.get_next_position(&Alternative {
            action: arm.expect("a timeout has an arm"),
            updates: source.updates.clone(),
        })
    }

    /// Returns the position after the timeout of `target` and after its labels, unless one of those goes
    /// to a name that could take it on a path without `target`.
    fn skip_unread_labels(&self, target: &Alternative) -> Option<Position> {
        let (procedure, graph) = (self.view.procedure, self.view.graph);
        let node = graph.action_nodes[&target.action];
        let arm = graph.get_action(find_handler(procedure, graph, target.action));
        let mut position = self.get_handler_position(target);
        while let [next] = &position[..]
            && let ActionKind::Send { message, .. } = procedure[next.action].kind
            && procedure.is_inserted(next.action)
            && arm.is_some_and(|arm| procedure[arm].site == procedure[message].site)
            && !matches!(procedure[target.action].kind, ActionKind::Gather { .. })
        {
            // A name that acts on the only way to `target` waits for the label only if that is reached.
            let mut way =
                std::iter::successors(
                    Some(node),
                    |&node| match graph.nodes[node].predecessors[..] {
                        [previous] if graph.nodes[previous].successors.len() == 1 => Some(previous),
                        _ => None,
                    },
                );
            way.find(|&node| self.get_actor(node) == Some(procedure[message].receiver))?;
            position = self.get_next_position(next);
        }
        Some(position)
    }

    fn get_actor(&self, node: usize) -> Option<NameId> {
        let action = self.view.graph.get_action(node)?;
        Some(self.view.procedure[action].name)
    }

    /// Returns whether identical local code leads from both positions to one position.
    fn is_same_code(&self, left: &Position, right: &Position) -> bool {
        let procedure = self.view.procedure;
        let mut sides = [left, right].map(|position| (position.clone(), Signature::new(procedure)));
        let mut visited = BTreeSet::new();
        while sides[0].0 != sides[1].0 {
            for (position, signature) in &mut sides {
                let [next] = &position[..] else {
                    return false;
                };
                use ActionKind::{Arm, Leave, Local, Spawn};
                // Local code can repeat only in a loop without an exit.
                if !matches!(
                    procedure[next.action].kind,
                    Arm { .. } | Leave(_) | Local(..) | Spawn { .. }
                ) || !visited.insert(next.action)
                {
                    return false;
                }
                signature.parts.clear();
                signature.add_action(next.action);
                *position = self.get_next_position(next);
            }
            if sides[0].1.parts != sides[1].1.parts {
                return false;
            }
        }
        true
    }

    /// Returns whether two arms have identical timeout blocks, whose other names do not learn the arm
    /// before them. Those names then follow the block of `target`, and the remaining ones need neither.
    fn has_same_handler(
        &self,
        alternatives: &[Alternative],
        target: &Alternative,
        other: &Alternative,
    ) -> bool {
        let (procedure, graph) = (self.view.procedure, self.view.graph);
        let [first, second] = [target, other].map(|timed| {
            let arm = self.find_unknown_arm(alternatives, timed.action)?;
            matches!(procedure[timed.action].kind, ActionKind::Receive { .. })
                .then(|| describe_handler(procedure, graph, timed.action, &arm))?
        });
        if first.is_none() || first != second || target.updates != other.updates {
            return false;
        }
        let nodes = [target, other].map(|timed| graph.action_nodes[&timed.action]);
        // The search ends at the last node that is on every way to both timeouts.
        let (mut informed_names, mut frontier) = (BTreeSet::new(), BTreeSet::from(nodes));
        while frontier.len() > 1
            && let Some(node) = frontier.pop_last()
        {
            informed_names.extend(self.get_actor(node).filter(|&name| name != self.view.name));
            frontier.extend(&graph.nodes[node].predecessors);
        }
        let mut handlers = nodes.into_iter().flat_map(|node| {
            let arms = &graph.nodes[node].successors;
            arms[0]..arms[1]
        });
        !handlers.any(|node| {
            self.get_actor(node)
                .is_some_and(|name| informed_names.contains(&name))
        })
    }
}
