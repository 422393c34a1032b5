//! Finds the first timeout of each name inside a call or `par`, so that it can bound the wait for
//! the labels before that statement.

use crate::program::{
    ActionId, ActionKind, Call, Code, InnerTimeout, NameId, Procedure, Statement,
};
use crate::source_text::format_tokens;
use std::ops::ControlFlow;

/// Fills [`Procedure::inner_timeouts`]. `external_timeout` handles callees in other choreographies.
pub(crate) fn find_inner_timeouts(procedures: &mut [Procedure]) {
    // Each round reaches one further level of nested calls, and no entry is ever replaced.
    let mut has_changed = true;
    while std::mem::take(&mut has_changed) {
        for index in 0..procedures.len() {
            for action in (0..procedures[index].actions.len()).map(ActionId) {
                let procedure = &procedures[index];
                if !procedure.inner_timeouts.contains_key(&action)
                    && let Some(timeout) = search_statement(procedures, procedure, action)
                {
                    procedures[index].inner_timeouts.insert(action, timeout);
                    has_changed = true;
                }
            }
        }
    }
}

fn search_statement(
    procedures: &[Procedure],
    procedure: &Procedure,
    action: ActionId,
) -> Option<InnerTimeout> {
    match &procedure[action].kind {
        ActionKind::Par(bodies) => {
            let timeouts = bodies.iter().filter_map(|&body| {
                let block = &procedure[body].statements;
                search_block(procedure, block, procedure[action].name, false).break_value()?
            });
            timeouts.min_by_key(|timeout| timeout.duration.is_none())
        }
        ActionKind::Call(call) if call.key.is_none() => {
            let mut callees = procedures.iter();
            let callee = callees.find(|callee| call.path.is_ident(&callee.header.name))?;
            search_callee(procedure, call, callee)
        }
        _ => None,
    }
}

/// Returns the first timeout of `callee`, in terms of the names and variables of `caller`.
fn search_callee(caller: &Procedure, call: &Call, callee: &Procedure) -> Option<InnerTimeout> {
    let body = &callee[Procedure::ROOT_BODY];
    let name = body.participants[call.index];
    let timeout = search_block(callee, &body.statements, name, false).break_value()??;
    let has_same_role = format_tokens(&callee[name].role)
        == format_tokens(&caller[call.participants[call.index]].role);
    let is_evaluable = |duration: &Code| {
        duration.variables.is_empty()
            && duration.names.is_empty()
            && (has_same_role || !format_tokens(&duration.expression).contains("self"))
    };
    let mut names = body.participants.iter().zip(&call.participants);
    Some(InnerTimeout {
        duration: timeout.duration.filter(is_evaluable),
        sender: names.find_map(|(&inner, &outer)| (Some(inner) == timeout.sender).then_some(outer)),
    })
}

/// Breaks at the first action of `name` that has a timeout, or that blocks without one.
pub(super) fn search_block(
    procedure: &Procedure,
    block: &[Statement],
    name: NameId,
    mut has_acted: bool,
) -> ControlFlow<Option<InnerTimeout>> {
    for statement in block {
        let head = statement.get_action();
        if let Some(action) = head.filter(|&action| procedure[action].name == name) {
            let (kind, sender) = (&procedure[action].kind, procedure.get_timed_sender(action));
            if procedure.has_deadline(action) || sender.is_some() {
                let duration = procedure
                    .get_duration(action)
                    .filter(|_| !has_acted)
                    .cloned();
                return ControlFlow::Break(Some(InnerTimeout { duration, sender }));
            } else if kind.can_block_indefinitely() {
                return ControlFlow::Break(None);
            }
            has_acted = true;
        }
        for inner in statement.list_blocks() {
            match search_block(procedure, inner, name, has_acted) {
                // A `wait` or `within` inside an arm starts only in that arm.
                ControlFlow::Break(Some(timeout)) if timeout.sender.is_some() => {
                    return ControlFlow::Break(Some(timeout));
                }
                result if head.is_none() => result?,
                _ => {}
            }
        }
    }
    ControlFlow::Continue(())
}
