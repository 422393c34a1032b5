//! Warns of programs that are valid but probably wrong.

use super::graph::Graph;
use crate::diagnostic::Diagnostics;
use crate::program::{ActionKind, MessageKind, Procedure, Quorum};
use std::collections::{BTreeSet, HashSet};

/// Warns when a group is sent more after a gather that did not wait for all of its members.
pub(super) fn check_partial_gathers(
    procedure: &Procedure,
    graph: &Graph,
    diagnostics: &mut Diagnostics,
) {
    if procedure.header.is_durable || procedure.is_allowed("partial_gather") {
        return;
    }
    // The searches for one group share their nodes, so that many gathers take linear time.
    let mut visited = HashSet::new();
    for node in graph.receive_nodes.values().flatten().copied() {
        let Some(ActionKind::Gather {
            message,
            thresholds,
            timeout,
            ..
        }) = graph.get_action(node).map(|action| &procedure[action].kind)
        else {
            continue;
        };
        if timeout.is_none()
            && thresholds
                .iter()
                .all(|threshold| matches!(threshold.quorum, Quorum::All))
        {
            continue;
        }
        let group = procedure[*message].sender;
        let scope = &graph.scopes[&group].nodes;
        let mut pending = BTreeSet::from_iter(graph.nodes[node].successors.clone());
        while let Some(next) = pending.pop_first() {
            if !scope.contains(&next) || !visited.insert((group, next)) {
                continue;
            }
            if let Some(ActionKind::Send { message, .. }) =
                graph.get_action(next).map(|action| &procedure[action].kind)
                && let message = &procedure[*message]
                && message.receiver == group
                && !procedure.is_inside(message.sender, group)
            {
                let what = if message.kind == MessageKind::Label {
                    "a label"
                } else {
                    "a message"
                };
                let text = format!(
                    "{} is sent {what} after a gather that does not wait for all of its members; \
                     a member that missed an earlier message of this volatile instance cannot take it",
                    procedure.describe_name(group),
                );
                diagnostics
                    .add_warning(procedure[message.site].span, text)
                    .set_hint(
                        "bind a new name for the next round, make the procedure `durable`, \
                     or put `#[allow(partial_gather)]` before it",
                    );
                break;
            }
            pending.extend(&graph.nodes[next].successors);
        }
    }
}
