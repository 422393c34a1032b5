//! Follows the hints of the compiler's errors, so that few random programs are refused.

use crate::source::{compile_source, print::find_statement, print_program};
use pavane_compiler::diagnostic::Diagnostic;
use pavane_semantics::program::{Block, Name, Program, Statement};

/// The greatest number of errors of one program that are resolved.
const MAX_ERROR_COUNT: usize = 16;

/// Ends each step that an inserted receive would split with a `yield`. Adds `#[await_labels]` after
/// any other error: the compiler refuses a timeout that cannot cover the label before it.
pub(super) fn resolve_errors(program: &mut Program) {
    for _ in 0..MAX_ERROR_COUNT {
        let Err(error) = compile_source(&print_program(program)) else {
            return;
        };
        if let Some(name) = parse_yielding_name(&error) {
            let target = find_statement(program, error.get_line());
            for procedure in &mut program.procedures {
                insert_yield(&mut procedure.body, target, name);
            }
        } else if std::mem::replace(&mut program.awaits_labels, true) {
            return;
        }
    }
}

/// Like `resolve_errors`, for the splits in the text of a program.
pub fn resolve_splits(mut source: String) -> String {
    for _ in 0..MAX_ERROR_COUNT {
        let error = compile_source(&source).err();
        let split = error.and_then(|error| Some((parse_yielding_name(&error)?, error.get_line())));
        let Some((name, line)) = split else {
            break;
        };
        let lines = source.split_inclusive('\n').take(line - 1);
        source.insert_str(lines.map(str::len).sum(), &format!("yield n{name};\n"));
    }
    source
}

fn parse_yielding_name(error: &Diagnostic) -> Option<Name> {
    let (_, suffix) = error.hint.as_ref()?.split_once("`yield n")?;
    suffix.split_once(';')?.0.parse().ok()
}

/// Inserts a `yield` before the statement with the address `target`. Returns whether it did.
fn insert_yield(block: &mut Block, target: *const Statement, name: Name) -> bool {
    let mut statements = block.iter();
    if let Some(index) = statements.position(|statement| std::ptr::eq(statement, target)) {
        let is_sleep = false;
        block.insert(index, Statement::Pause { name, is_sleep });
        return true;
    }
    let mut inner_blocks = block.iter_mut().flat_map(|statement| match statement {
        Statement::Send { timeout, .. } => Vec::from_iter(timeout),
        Statement::Branch { arms: blocks, .. } | Statement::Par(blocks) => Vec::from_iter(blocks),
        Statement::Loop { body, .. } | Statement::Wait { timeout: body, .. } => vec![body],
        Statement::Region { body, handler, .. } => vec![body, handler],
        _ => Vec::new(),
    });
    inner_blocks.any(|inner| insert_yield(inner, target, name))
}
