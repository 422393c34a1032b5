//! Extends a timeout over the labels and bindings that its name waits for first.
//!
//! Their sender may be the failed node that the timeout is written for. An *early timeout* fires in
//! that wait, and continues with the timeout's block although the name has not learnt the arm, so
//! `timeout_paths` must prove that the arm makes no difference. A `wait`, call or `par` is entered
//! instead, and its timeout starts again.

use super::Points;
use super::graph::Graph;
use super::knowledge::Fact;
use super::machine::{Alternative, Builder, Local, Vertex, VertexKind, Wake};
use super::signature::Signature;
use super::view::END;
use crate::diagnostic::Diagnostics;
use crate::program::{ActionId, ActionKind, MessageId, Procedure, timeout_flags};
use std::collections::{BTreeSet, HashSet, VecDeque};
use std::ops::Range;

/// The attribute of a procedure whose timeouts start only after the labels before them.
const AWAIT_LABELS_ATTRIBUTE: &str = "await_labels";

/// Returns whether the timeouts of `procedure` also bound the waits for labels.
pub(super) fn allows_early_timeouts(procedure: &Procedure) -> bool {
    !procedure.has_attribute(AWAIT_LABELS_ATTRIBUTE)
}

/// Returns whether a stored frame of `procedure` can hold an early timeout that its state no longer
/// has. Adding the attribute can keep the fingerprint, and so does removing the timeout of a callee.
pub(crate) fn can_hold_removed_timeout(procedure: &Procedure) -> bool {
    let mut kinds = procedure.actions.iter().map(|action| &action.kind);
    procedure.can_be_durable()
        && (!allows_early_timeouts(procedure)
            || kinds.any(|kind| matches!(kind, ActionKind::Call(_))))
}

/// A timeout that also runs in an earlier state.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct EarlyTimeout {
    /// The action that has the timeout, with the updates on the way from the state.
    pub target: Alternative,
    /// The projection's messages on that way.
    pub skipped_messages: Vec<MessageId>,
    /// The timeout that the name would take instead on each other path, or `None` for a path without one.
    pub equivalents: BTreeSet<Option<ActionId>>,
}

/// A timeout that cannot fire early, and the reason.
pub(super) type Conflict = (ActionId, &'static str);

impl Builder<'_> {
    /// Returns the timeout that bounds the wait for `alternatives`, unless they have their own.
    pub(super) fn find_early_timeout(
        &self,
        alternatives: &[Alternative],
    ) -> Result<Option<EarlyTimeout>, Conflict> {
        let (procedure, graph) = (self.view.procedure, self.view.graph);
        let (timeouts, indirect_actions, _) = self.list_later_timeouts(alternatives);
        let mut conditional = Vec::new();
        for timeout in timeouts {
            let action = timeout.target.action;
            match self.find_unknown_arm(alternatives, action) {
                None => return self.check_paths(alternatives, timeout).map(Some),
                Some(_)
                    if procedure
                        .inner_timeouts
                        .get(&action)
                        .is_some_and(|inner| inner.sender.is_some()) =>
                {
                    return Err((action, "it is inside a call or `par` of one arm"));
                }
                // A `wait` or `within` in an arm bounds work that only the label asks for.
                Some(_) if procedure[action].kind.get_received_message().is_none() => {}
                Some(arm) => conditional.push((timeout, arm)),
            }
        }
        let mut signatures = BTreeSet::new();
        for (timeout, arm) in &conditional {
            let action = timeout.target.action;
            let signature = describe_handler(procedure, graph, action, arm);
            signatures
                .insert(signature.ok_or((action, "further statements of its arm follow it"))?);
            if signatures.len() > 1 {
                return Err((action, "another arm has a different timeout"));
            }
        }
        if let Some((timeout, _)) = conditional.into_iter().next() {
            return self.check_paths(alternatives, timeout).map(Some);
        }
        let mut indirect_actions = indirect_actions.into_iter();
        match indirect_actions.find(|&action| self.find_unknown_arm(alternatives, action).is_none())
        {
            Some(action) if procedure.inner_timeouts.contains_key(&action) => Err((
                action,
                "its name acts or computes the duration inside this call or `par`, before the receive",
            )),
            Some(action) => Err((action, "its name acts between that message and the receive")),
            None => Ok(None),
        }
    }

    /// Lists the statements with external callees behind the wait for `alternatives`, each with the
    /// flags for which [`Self::find_early_timeout`] would cover or refuse a callee that it can see.
    pub(super) fn list_uncovered_calls(&self, alternatives: &[Alternative]) -> Vec<(ActionId, u8)> {
        if self.view.procedure.external_callees.is_empty() {
            return Vec::new();
        }
        let mut calls = self.list_later_timeouts(alternatives).2;
        for (action, flags) in &mut calls {
            if self.find_unknown_arm(alternatives, *action).is_some() {
                *flags &= timeout_flags::IMMEDIATE_RECEIVE;
            }
        }
        calls
    }

    /// Lists the timeouts that only the projection's messages precede. Also lists the receives with
    /// a timeout from a sender of those messages, which actions that do not block precede as well.
    /// The third list has the statements whose external callees may belong to either.
    fn list_later_timeouts(
        &self,
        alternatives: &[Alternative],
    ) -> (Vec<EarlyTimeout>, Vec<ActionId>, Vec<(ActionId, u8)>) {
        let procedure = self.view.procedure;
        let (mut timeouts, mut indirect_actions) = (Vec::new(), Vec::new());
        let (mut visited, mut external_calls) = (HashSet::new(), Vec::new());
        let starts = alternatives.iter().cloned();
        let mut pending = VecDeque::from_iter(starts.map(|target| (target, Vec::new(), false)));
        while let Some((target, mut skipped_messages, mut has_acted)) = pending.pop_front() {
            let kind = &procedure[target.action].kind;
            if !visited.insert((target.action, has_acted)) {
                continue;
            } else if !has_acted && procedure.is_inserted(target.action) {
                skipped_messages.extend(kind.get_received_message());
            } else if !has_acted && procedure.has_deadline(target.action) {
                timeouts.push(EarlyTimeout {
                    target,
                    skipped_messages,
                    equivalents: BTreeSet::new(),
                });
                continue;
            } else if kind.can_block_indefinitely() {
                let first_sender = skipped_messages
                    .first()
                    .map(|&message| procedure[message].sender);
                if first_sender.is_some()
                    && first_sender == procedure.get_timed_sender(target.action)
                {
                    indirect_actions.push(target.action);
                }
                if let Some(sender) = first_sender
                    && procedure.external_callees.contains_key(&target.action)
                {
                    let flags = match kind {
                        _ if !has_acted => timeout_flags::ALL,
                        ActionKind::Call(call) if call.participants.contains(&sender) => {
                            timeout_flags::RECEIVE
                        }
                        ActionKind::Par(bodies)
                            if bodies
                                .iter()
                                .any(|&body| procedure[body].participants.contains(&sender)) =>
                        {
                            timeout_flags::RECEIVE
                        }
                        _ => 0,
                    };
                    external_calls.push((target.action, flags));
                }
                continue;
            } else {
                has_acted = true;
            }
            let (node, successors) = self.list_successors(target.action);
            for successor in successors {
                for mut next in self.list_alternatives(node, successor) {
                    next.updates.splice(..0, target.updates.iter().copied());
                    pending.push_back((next, skipped_messages.clone(), has_acted));
                }
            }
        }
        (timeouts, indirect_actions, external_calls)
    }

    /// Returns the nodes of the outermost arm that contains `action` but not all `alternatives`.
    pub(super) fn find_unknown_arm(
        &self,
        alternatives: &[Alternative],
        action: ActionId,
    ) -> Option<Range<usize>> {
        let graph = self.view.graph;
        let node = graph.action_nodes[&action];
        let choices = graph.nodes[..node]
            .iter()
            .filter(|choice| choice.end > node);
        let mut arms = choices.map(|choice| {
            let index = choice.successors.partition_point(|&start| start <= node);
            choice.successors[index - 1]
                ..choice.successors.get(index).map_or(choice.end, |&end| end)
        });
        arms.find(|arm| {
            (alternatives.iter()).any(|other| !arm.contains(&graph.action_nodes[&other.action]))
        })
    }
}

/// Returns whether an early timeout starts the statement `kind`, instead of taking its timeout. The
/// condition of a `wait` may hold, and the timeout of a call or `par` belongs to a child frame.
pub(super) fn is_entered_early(kind: &ActionKind) -> bool {
    matches!(
        kind,
        ActionKind::Wait { .. } | ActionKind::Call(_) | ActionKind::Par(_)
    )
}

/// Describes the entries of a trace that `timeout` records and may stand for, for the outline.
pub(super) fn describe_traced_sites(
    procedure: &Procedure,
    graph: &Graph,
    timeout: &EarlyTimeout,
) -> Option<serde_json::Value> {
    let list_sites = |action: ActionId| {
        let arm = graph.get_action(find_handler(procedure, graph, action));
        let actions = match procedure[action].kind {
            ActionKind::Receive { .. } => [None, arm],
            ActionKind::Enter(_) => [Some(action), arm],
            _ => [Some(action), None],
        };
        Vec::from_iter(
            actions
                .into_iter()
                .flatten()
                .map(|action| procedure[action].site.0),
        )
    };
    let equivalents = timeout.equivalents.iter();
    let equivalents =
        Vec::from_iter(equivalents.map(|action| action.map_or(Vec::new(), list_sites)));
    let sites = list_sites(timeout.target.action);
    (!equivalents.is_empty())
        .then(|| serde_json::json!({ "sites": sites, "equivalents": equivalents }))
}

/// Returns the node at which control continues when `action` times out.
pub(super) fn find_handler(procedure: &Procedure, graph: &Graph, action: ActionId) -> usize {
    let index = usize::from(matches!(procedure[action].kind, ActionKind::Enter(_)));
    let successors = &graph.nodes[graph.action_nodes[&action]].successors;
    successors.get(index).map_or(END, |&node| node)
}

/// Returns a text that is equal for identical timeouts, or `None` if the timeout of `action` leads
/// to other statements of `arm`.
pub(super) fn describe_handler(
    procedure: &Procedure,
    graph: &Graph,
    action: ActionId,
    arm: &Range<usize>,
) -> Option<Vec<String>> {
    let statement_end = graph.nodes[graph.action_nodes[&action]].end;
    let mut signature = Signature::new(procedure);
    signature.add_code(procedure.get_duration(action)?);
    let get_action = |node| {
        graph
            .get_action(node)
            .filter(|&action| !procedure.is_inserted(action))
    };
    let (mut pending, mut nodes) = (
        BTreeSet::from([find_handler(procedure, graph, action)]),
        Vec::new(),
    );
    while let Some(node) = pending.pop_first() {
        if !arm.contains(&node) {
            signature.add_text(node.to_string());
            continue;
        }
        if let Some(action) = get_action(node) {
            if node >= statement_end {
                return None;
            }
            signature
                .add_action(action)
                .unwrap_or_else(|| signature.add_text(node.to_string()));
            nodes.push(node);
        }
        pending.extend(
            graph.nodes[node]
                .successors
                .iter()
                .filter(|&&next| next > node),
        );
    }
    // An edge leads to an index in `nodes`, or else to a node outside the block.
    let find_target = |&start: &usize| {
        let way = std::iter::successors(Some(start), |&node| {
            graph.nodes[node].successors.first().copied()
        });
        let target = way
            .take(graph.nodes.len())
            .find(|&node| !arm.contains(&node) || get_action(node).is_some())?;
        Some(nodes.binary_search(&target).or(Err(target)))
    };
    for &node in &nodes {
        let targets = Vec::from_iter(graph.nodes[node].successors.iter().map(find_target));
        signature.add_text(format!("{targets:?}"));
    }
    Some(signature.parts)
}

/// Lists the early timeouts of a machine, each with its step.
pub(super) fn list_early_timeouts(
    vertices: &[Vertex],
) -> impl Iterator<Item = (&Vertex, &EarlyTimeout)> {
    vertices.iter().filter_map(|vertex| match &vertex.kind {
        VertexKind::Step {
            wake: Wake::EarlyTimeout(timeout),
            ..
        } => Some((vertex, timeout)),
        _ => None,
    })
}

/// Reports each early timeout after which its name needs a fact that a skipped message brings.
pub(super) fn check_skipped_facts(
    procedure: &Procedure,
    vertices: &[Vertex],
    points: &Points,
    diagnostics: &mut Diagnostics,
) {
    for (step, timeout) in list_early_timeouts(vertices) {
        let action = timeout.target.action;
        let duration_names = procedure
            .get_duration(action)
            .map_or(&[][..], |code| &code.names);
        let mut facts = timeout
            .skipped_messages
            .iter()
            .flat_map(|message| &points[message].facts);
        if facts.any(|&fact| {
            step.live.contains(&Local::Fact(fact))
                || matches!(fact, Fact::Name(name) if duration_names.contains(&name))
        }) {
            let reason = "the statements after it use a name that this message brings";
            report_conflict(procedure, (action, reason), diagnostics);
        }
    }
}

pub(super) fn report_conflict(
    procedure: &Procedure,
    (action, reason): Conflict,
    diagnostics: &mut Diagnostics,
) {
    let [message, hint] = describe_conflict(procedure, (action, reason));
    diagnostics
        .add_error(procedure[procedure[action].site].span, message)
        .set_hint(hint);
}

/// Returns the message and the hint of the error.
pub(crate) fn describe_conflict(procedure: &Procedure, (action, reason): Conflict) -> [String; 2] {
    let name = procedure.describe_name(procedure[action].name);
    let message = format!(
        "{name} first waits for a label or binding, and this timeout cannot cover that wait, because {reason}"
    );
    let hint = format!(
        "send the decision as a message with a timeout, and branch at the receiver; or begin each arm with a receive that has the same timeout; or put `#[{AWAIT_LABELS_ATTRIBUTE}]` before the procedure, to wait for labels without a timeout"
    );
    [message, hint]
}
