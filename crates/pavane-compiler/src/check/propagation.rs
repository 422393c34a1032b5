//! The `?` after a statement, which stands for a branch with `refuse` or `return`.

use crate::ast::{Block, Declaration, Located, Statement, StatementKind};
use proc_macro2::Span;
use syn::{Ident, parse_quote_spanned};

/// Returns the statements for `statement` with a `?` at `span`. The error ends a request if
/// `is_request`, and otherwise a procedure whose result is a `Result`.
pub(super) fn expand_propagation(
    statement: &Statement,
    span: Span,
    is_request: bool,
) -> [Statement; 3] {
    let ident = Ident::new("__result", span);
    let declare = |name| Declaration {
        name,
        is_mutable: false,
        ty: None,
    };
    let result = declare(Some(ident.clone()));
    let (name, variable, evaluation) = match statement.kind.clone() {
        StatementKind::Local(value) => (
            value.name.clone(),
            None,
            StatementKind::Let {
                variable: result,
                value,
            },
        ),
        StatementKind::Let { variable, value } => (
            value.name.clone(),
            Some(variable),
            StatementKind::Let {
                variable: result,
                value,
            },
        ),
        StatementKind::Call {
            result: variable,
            call,
        } => (
            call.participants[0].name.clone(),
            variable,
            StatementKind::Call {
                result: Some(result),
                call,
            },
        ),
        _ => unreachable!("the parser accepts `?` only after these statements"),
    };
    let locate = |expression| Located {
        name: name.clone(),
        expression,
    };
    let create_statement = |kind| Statement {
        versions: Default::default(),
        span: statement.span,
        kind,
        propagation: None,
    };
    let exit = match is_request {
        true => StatementKind::Refuse(locate(
            parse_quote_spanned!(span=> pavane_core::take_error(#ident)),
        )),
        false => StatementKind::Return(Some(locate(
            parse_quote_spanned!(span=> pavane_core::forward_error(#ident)),
        ))),
    };
    let branch = StatementKind::If {
        pattern: None,
        condition: locate(parse_quote_spanned!(span=> #ident.is_err())),
        then_block: Block {
            statements: vec![create_statement(exit)],
        },
        else_block: Block::default(),
    };
    let declaration = StatementKind::Let {
        variable: variable.unwrap_or(declare(None)),
        value: locate(parse_quote_spanned!(span=> pavane_core::take_value(#ident))),
    };
    [evaluation, branch, declaration].map(create_statement)
}
