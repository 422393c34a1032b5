//! Finds the timeouts of other choreographies that a wait for a label would disable.
//!
//! A macro cannot see such a callee. Each procedure therefore exports [`timeout_flags`] as a
//! constant, and a call behind a label asserts at compile time that they are clear.

use super::inner_timeout::search_block;
use crate::program::{
    ActionId, ActionKind, ExternalCallees, NameId, Procedure, Statement, timeout_flags,
};
use crate::source_text::format_tokens;
use std::ops::ControlFlow;

/// Fills [`Procedure::external_callees`].
pub(crate) fn find_external_callees(procedures: &mut [Procedure]) {
    let count_flags = |callees: &ExternalCallees| -> u32 {
        callees.values().map(|callee| callee.1.count_ones()).sum()
    };
    // Each round reaches one further level of nested calls, and only adds flags.
    let mut has_changed = true;
    while std::mem::take(&mut has_changed) {
        for index in 0..procedures.len() {
            for action in (0..procedures[index].actions.len()).map(ActionId) {
                let callees = list_statement_callees(procedures, &procedures[index], action);
                let known = &mut procedures[index].external_callees;
                if count_flags(&callees) > known.get(&action).map_or(0, count_flags) {
                    known.insert(action, callees);
                    has_changed = true;
                }
            }
        }
    }
}

/// Returns the flags of the participant `name`, and the callees whose flags it inherits.
pub(crate) fn describe_first_timeout(procedure: &Procedure, name: NameId) -> (u8, ExternalCallees) {
    let body = &procedure[Procedure::ROOT_BODY];
    let timeout = search_block(procedure, &body.statements, name, false).break_value();
    let flags = timeout.flatten().map_or(0, |timeout| {
        let is_receive = (timeout.sender).is_some_and(|sender| body.participants.contains(&sender));
        match (timeout.duration.is_some(), is_receive) {
            (true, true) => timeout_flags::ALL,
            (true, false) => timeout_flags::IMMEDIATE,
            (false, true) => timeout_flags::RECEIVE,
            (false, false) => 0,
        }
    });
    let mut callees = ExternalCallees::new();
    _ = add_block_callees(
        procedure,
        &body.statements,
        name,
        timeout_flags::ALL,
        &mut callees,
    );
    (flags, callees)
}

fn list_statement_callees(
    procedures: &[Procedure],
    procedure: &Procedure,
    action: ActionId,
) -> ExternalCallees {
    let (mut callees, flags) = (ExternalCallees::new(), timeout_flags::ALL);
    match &procedure[action].kind {
        ActionKind::Par(bodies) => {
            for &body in bodies {
                let (block, name) = (&procedure[body].statements, procedure[action].name);
                _ = add_block_callees(procedure, block, name, flags, &mut callees);
            }
        }
        ActionKind::Call(call) if call.key.is_none() => {
            match procedures
                .iter()
                .find(|callee| call.path.is_ident(&callee.header.name))
            {
                Some(callee) => {
                    let body = &callee[Procedure::ROOT_BODY];
                    let name = body.participants[call.index];
                    _ = add_block_callees(callee, &body.statements, name, flags, &mut callees);
                }
                None => {
                    let key = (format_tokens(&call.path), call.index);
                    callees.insert(key, (call.path.clone(), flags));
                }
            }
        }
        _ => {}
    }
    callees
}

/// Adds the callees of the first blocking action of `name`, and breaks if every path has one.
fn add_block_callees(
    procedure: &Procedure,
    block: &[Statement],
    name: NameId,
    mut flags: u8,
    callees: &mut ExternalCallees,
) -> ControlFlow<()> {
    for statement in block {
        let head = statement.get_action();
        if let Some(action) = head.filter(|&action| procedure[action].name == name) {
            for (key, (path, inner_flags)) in procedure
                .external_callees
                .get(&action)
                .into_iter()
                .flatten()
            {
                callees.entry(key.clone()).or_insert((path.clone(), 0)).1 |= flags & inner_flags;
            }
            if procedure[action].kind.can_block_indefinitely() {
                return ControlFlow::Break(());
            }
            flags &= timeout_flags::RECEIVE;
        }
        for inner in statement.list_blocks() {
            let result = add_block_callees(procedure, inner, name, flags, callees);
            if head.is_none() {
                result?;
            }
        }
    }
    ControlFlow::Continue(())
}
