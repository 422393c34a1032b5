//! Finds the log lines in local code, which give no message or frame a meaning.

use crate::local_code::analyze_code;
use crate::program::{Code, Procedure};
use syn::visit_mut::{self, VisitMut};
use syn::{Block, Expr, Macro, Stmt};

/// The macros of `tracing`, `log` and the standard library that only write text.
const MACRO_NAMES: [&str; 9] = [
    "trace", "debug", "info", "warn", "error", "print", "println", "eprint", "eprintln",
];

fn is_log_macro(invocation: &Macro) -> bool {
    let name = crate::program::get_last_ident(&invocation.path);
    MACRO_NAMES.iter().any(|listed| name == listed)
}

/// Returns whether `expression` is a log line, or a block without statements.
pub(super) fn is_empty_code(expression: &Expr) -> bool {
    match expression {
        Expr::Macro(expression) => is_log_macro(&expression.mac),
        Expr::Block(expression) => expression.block.stmts.is_empty(),
        _ => false,
    }
}

#[derive(Default)]
struct LogRemover {
    has_removed: bool,
}

impl VisitMut for LogRemover {
    fn visit_block_mut(&mut self, block: &mut Block) {
        let statement_count = block.stmts.len();
        block.stmts.retain(|statement| match statement {
            Stmt::Macro(statement) => !is_log_macro(&statement.mac),
            Stmt::Expr(Expr::Macro(expression), _) => !is_log_macro(&expression.mac),
            _ => true,
        });
        self.has_removed |= block.stmts.len() < statement_count;
        visit_mut::visit_block_mut(self, block);
    }
}

/// Returns `code` without its log lines and the variables that only they use, if it has any.
pub(super) fn remove_log_lines(procedure: &Procedure, code: &Code) -> Option<Code> {
    let (mut code, mut remover) = (code.clone(), LogRemover::default());
    remover.visit_expr_mut(&mut code.expression);
    if matches!(&code.expression, Expr::Macro(expression) if is_log_macro(&expression.mac)) {
        return Some(code);
    }
    remover.has_removed.then(|| {
        let identifiers = analyze_code(&code.expression, None).identifiers;
        let is_used = |name: &syn::Ident| identifiers.iter().any(|(ident, _)| ident == name);
        code.variables.retain(|&id| is_used(&procedure[id].ident));
        code
    })
}
