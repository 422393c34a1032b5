//! One-line texts of statements, for traces and coverage reports.

use crate::ast::{Call, Declaration, Located, StatementKind};
use crate::program::{ActionId, ActionKind, Procedure};
use crate::source_text::{abbreviate_tokens, format_tokens};
use syn::{Expr, Pat};

/// Separates the text of a choice from that of its arm, in the text of a site.
const ARM_SEPARATOR: &str = " => ";

fn format_located(located: &Located) -> String {
    let (name, text) = (&located.name, abbreviate_tokens(&located.expression));
    match located.expression {
        Expr::Block(_) => format!("{name}.{text}"),
        _ => format!("{name}.({text})"),
    }
}

fn format_variable(variable: &Declaration) -> String {
    variable
        .name
        .as_ref()
        .map_or("_".into(), ToString::to_string)
}

fn format_condition(pattern: Option<&Pat>, condition: &Located) -> String {
    let prefix = pattern.map(|pattern| format!("let {} = ", abbreviate_tokens(pattern)));
    prefix.unwrap_or_default() + &format_located(condition)
}

fn format_call(call: &Call) -> String {
    format!(
        "{} at {}",
        format_tokens(&call.path),
        call.participants[0].name
    )
}

/// Returns the start of a statement, without its blocks.
pub(crate) fn format_statement(statement: &StatementKind) -> String {
    let format_message = |value, is_optional: bool, receiver, variable| {
        let mark = if is_optional { "?" } else { "" };
        format!(
            "{}{mark} -> {receiver}.{}",
            format_located(value),
            format_variable(variable)
        )
    };
    match statement {
        StatementKind::Local(code) => format_located(code),
        StatementKind::Let { variable, value } => format!(
            "let {} = {}",
            format_variable(variable),
            format_located(value)
        ),
        StatementKind::Choose { variable, options } => {
            format!(
                "let {} = choose {}",
                format_variable(variable),
                format_located(options)
            )
        }
        StatementKind::Send(send) => format_message(
            &send.value,
            send.is_optional,
            &send.receiver,
            &send.variable,
        ),
        StatementKind::Gather(gather) => format_message(
            &gather.value,
            gather.is_optional,
            &gather.receiver,
            &gather.variable,
        ),
        StatementKind::If {
            pattern, condition, ..
        } => format!("if {}", format_condition(pattern.as_ref(), condition)),
        StatementKind::Match { value, .. } => format!("match {}", format_located(value)),
        StatementKind::While {
            pattern, condition, ..
        } => format!("while {}", format_condition(pattern.as_ref(), condition)),
        StatementKind::Loop { .. } => "loop".into(),
        StatementKind::Break(_) => "break".into(),
        StatementKind::Continue(_) => "continue".into(),
        StatementKind::Wait { condition, .. } => format!("wait {}", format_located(condition)),
        StatementKind::Sleep(duration) => format!("sleep {}", format_located(duration)),
        StatementKind::Yield(name) => format!("yield {name}"),
        StatementKind::Within { duration, .. } => format!("within {}", format_located(duration)),
        StatementKind::Scope { condition, .. } => format!("scope {}", format_located(condition)),
        StatementKind::Par(_) => "par".into(),
        StatementKind::Call { call, .. } => format!("call {}", format_call(call)),
        StatementKind::Spawn(call) => format!("spawn {}", format_call(call)),
        StatementKind::Emit(event) => format!("emit {}", format_located(event)),
        StatementKind::Assert { condition, .. } => format!("assert {}", format_located(condition)),
        StatementKind::Return(None) => "return".into(),
        StatementKind::Return(Some(value)) => format!("return {}", format_located(value)),
        StatementKind::Defer(closure) => format!("defer {}", format_located(closure)),
        StatementKind::Refuse(refusal) => format!("refuse {}", format_located(refusal)),
    }
}

/// Returns the text of an arm without that of its choice.
pub(super) fn format_arm(procedure: &Procedure, arm: ActionId) -> &str {
    let text = &procedure[procedure[arm].site].text;
    match procedure[arm].kind {
        ActionKind::Arm { is_choice: true } => text.rsplit(ARM_SEPARATOR).next().unwrap_or(text),
        _ => "left",
    }
}
