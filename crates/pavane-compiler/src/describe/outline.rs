//! The control flow of a procedure before projection, as `pavane_semantics::trace::Outline` reads it.

use crate::program::{ActionId, ActionKind, Jump, Procedure, RegionKind, Statement};
use serde_json::{Value, json};
use std::collections::BTreeSet;

/// Describes `procedure`, which must not have been projected yet.
pub(crate) fn describe_outline(procedure: &Procedure) -> Value {
    let names = procedure.names.iter();
    json!({
        "names": Vec::from_iter(names.map(|name| json!({ "is_group": name.is_group }))),
        "body": describe_block(procedure, &procedure[Procedure::ROOT_BODY].statements),
        "early_timeouts": [],
    })
}

fn describe_action(procedure: &Procedure, action: ActionId) -> Value {
    json!({ "name": procedure[action].name.0, "site": procedure[action].site.0 })
}

fn describe_block(procedure: &Procedure, block: &[Statement]) -> Vec<Value> {
    // A `call` or `par` is one action for each of its names, all with one site.
    let get_shared_site = |statement: &Statement| {
        let action = &procedure[statement.get_action()?];
        matches!(action.kind, ActionKind::Call(_) | ActionKind::Par(_)).then_some(action.site)
    };
    let mut values = Vec::new();
    for statements in block.chunk_by(|left, right| {
        get_shared_site(left).is_some() && get_shared_site(left) == get_shared_site(right)
    }) {
        match &statements[0] {
            Statement::Action(_) => {
                let actions = Vec::from_iter(statements.iter().filter_map(Statement::get_action));
                values.extend(describe_actions(procedure, &actions));
            }
            Statement::Choice { action, arms } => {
                let mut arms = Vec::from_iter(arms.iter().map(|arm| describe_arm(procedure, arm)));
                let head = describe_actions(procedure, &[*action]);
                match procedure[*action].kind {
                    // Only the second arm receives the message; the first is the timeout.
                    ActionKind::Receive { .. } => arms[1].1.extend(head),
                    _ => values.extend(head),
                }
                values.push(json!({ "choice": arms }));
            }
            Statement::Region {
                action,
                body,
                interruption,
            } => {
                let cleanup = match procedure[*action].kind {
                    ActionKind::Enter(region) => match procedure[region].kind {
                        RegionKind::Scope { cleanup, .. } => cleanup,
                        RegionKind::Within { .. } => None,
                    },
                    _ => unreachable!("a region starts with its entry"),
                };
                let (interruption, handler) = describe_arm(procedure, interruption);
                values.extend(describe_actions(procedure, &[*action]));
                values.push(json!({ "region": {
                    "body": describe_block(procedure, body),
                    "interruption": interruption,
                    "handler": handler,
                    "has_cleanup": cleanup.is_some(),
                }}));
            }
            Statement::Loop { id, body } => {
                values.push(
                    json!({ "loop": { "label": id.0, "body": describe_block(procedure, body) } }),
                );
            }
            Statement::PerMember { owner, statement } => {
                let body = describe_block(procedure, std::slice::from_ref(statement));
                values.push(json!({ "per_member": { "owner": owner.0, "body": body } }));
            }
            Statement::Jump(Jump::Break(id)) => values.push(json!({ "break": id.0 })),
            Statement::Jump(Jump::Continue(id)) => values.push(json!({ "continue": id.0 })),
            Statement::Jump(Jump::Return) => values.push(json!("return")),
        }
    }
    values
}

/// Returns the first action of `arm`, and the statements after it.
fn describe_arm(procedure: &Procedure, arm: &[Statement]) -> (Value, Vec<Value>) {
    let start = arm[0].get_action().expect("an arm starts with an action");
    (
        describe_action(procedure, start),
        describe_block(procedure, &arm[1..]),
    )
}

/// Describes the actions of one statement, unless they leave no trace.
fn describe_actions(procedure: &Procedure, ids: &[ActionId]) -> Option<Value> {
    let action = describe_action(procedure, ids[0]);
    Some(match &procedure[ids[0]].kind {
        ActionKind::Leave(_) | ActionKind::Arm { is_choice: false } => return None,
        ActionKind::Bind { name, .. } => json!({ "bind": { "action": action, "name": name.0 } }),
        ActionKind::Send { message, .. } => {
            json!({ "send": { "action": action, "message": message.0 } })
        }
        ActionKind::Receive { message, .. } => {
            json!({ "receive": { "name": procedure[ids[0]].name.0, "message": message.0 } })
        }
        ActionKind::Gather { message, .. } => {
            json!({ "gather": { "action": action, "message": message.0 } })
        }
        ActionKind::Call(_) => {
            json!({ "call": Vec::from_iter(ids.iter().map(|&id| describe_action(procedure, id))) })
        }
        ActionKind::Par(_) => {
            let (mut actions, mut bodies) = (Vec::new(), BTreeSet::new());
            for &id in ids {
                if let ActionKind::Par(own) = &procedure[id].kind {
                    actions.push((
                        describe_action(procedure, id),
                        Vec::from_iter(own.iter().map(|body| body.0)),
                    ));
                    bodies.extend(own.iter().copied());
                }
            }
            let blocks = bodies.into_iter().map(|body| {
                (
                    body.0,
                    describe_block(procedure, &procedure[body].statements),
                )
            });
            json!({ "par": { "actions": actions, "blocks": Vec::from_iter(blocks) } })
        }
        _ => json!({ "local": action }),
    })
}
