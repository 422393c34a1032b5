//! Bounds the depth of the input before any recursive pass sees it, so that no input overflows
//! the stack.

use crate::diagnostic::Diagnostics;
use proc_macro2::{Delimiter, TokenStream, TokenTree};

/// The greatest number of nested brackets of any kind, and of consecutive `else if` arms.
pub const MAX_NESTING_DEPTH: usize = 64;

/// The greatest number of operators, calls and keywords that may enclose or precede a token in
/// one expression or type. Each can add a level to the syntax tree without adding a bracket.
pub const MAX_EXPRESSION_DEPTH: usize = 256;

/// The keywords that can start an expression or type with an operand.
const PREFIX_KEYWORDS: [&str; 10] = [
    "as", "become", "break", "else", "if", "let", "match", "return", "while", "yield",
];

/// The scan's position in one bracket.
struct Level {
    tokens: proc_macro2::token_stream::IntoIter,
    /// The depth at the opening bracket.
    base_depth: usize,
    /// The depth at the last `<` or `|`. A comma can stay inside those, so it resets only to here.
    comma_depth: usize,
    depth: usize,
    open_angle_count: usize,
    follows_brace: bool,
    previous_mark: Option<char>,
}

impl Level {
    fn new(tokens: TokenStream, depth: usize) -> Self {
        Self {
            tokens: tokens.into_iter(),
            base_depth: depth,
            comma_depth: depth,
            depth,
            open_angle_count: 0,
            follows_brace: false,
            previous_mark: None,
        }
    }

    fn end_statement(&mut self) {
        self.depth = self.base_depth;
        self.comma_depth = self.base_depth;
        self.open_angle_count = 0;
    }

    fn count_token(&mut self, token: &TokenTree) {
        let follows_brace = std::mem::take(&mut self.follows_brace);
        let previous_mark = self.previous_mark.take();
        match token {
            TokenTree::Punct(mark) => match *self.previous_mark.insert(mark.as_char()) {
                '>' if previous_mark == Some('=') => self.end_statement(),
                '>' if previous_mark != Some('-') && self.open_angle_count > 0 => {
                    self.open_angle_count -= 1;
                    self.comma_depth -= 1;
                }
                ';' => self.end_statement(),
                '#' if follows_brace => self.end_statement(),
                ',' => self.depth = self.comma_depth,
                mark @ ('<' | '|') => {
                    self.open_angle_count += usize::from(mark == '<');
                    self.comma_depth += 1;
                    self.depth += 1;
                }
                ':' | '#' | '\'' => {}
                _ => self.depth += 1,
            },
            TokenTree::Ident(ident) => {
                if follows_brace && ident != "else" && ident != "as" {
                    self.end_statement();
                }
                self.depth += usize::from(PREFIX_KEYWORDS.iter().any(|keyword| ident == keyword));
            }
            TokenTree::Group(group) => {
                self.follows_brace = group.delimiter() == Delimiter::Brace;
                // The line of a doc comment is `#[doc = "..."]`, and comments can be long.
                let is_doc_comment = group.delimiter() == Delimiter::Bracket
                    && matches!(group.stream().into_iter().next(), Some(TokenTree::Ident(ident)) if ident == "doc");
                self.depth += usize::from(!is_doc_comment);
            }
            TokenTree::Literal(_) if follows_brace => self.end_statement(),
            TokenTree::Literal(_) => {}
        }
    }
}

/// Returns whether `tokens` is within both limits, and reports the first token that is not.
pub(super) fn check_nesting(tokens: &TokenStream, diagnostics: &mut Diagnostics) -> bool {
    let mut levels = vec![Level::new(tokens.clone(), 0)];
    while let Some(level) = levels.last_mut() {
        let Some(token) = level.tokens.next() else {
            levels.pop();
            continue;
        };
        level.count_token(&token);
        let depth = level.depth;
        if depth > MAX_EXPRESSION_DEPTH {
            let message =
                format!("this expression has more than {MAX_EXPRESSION_DEPTH} chained operations");
            diagnostics
                .add_error(token.span(), message)
                .set_hint("move a part of it into a function");
            return false;
        }
        if let TokenTree::Group(group) = token {
            if levels.len() > MAX_NESTING_DEPTH {
                let message = format!("brackets are nested more than {MAX_NESTING_DEPTH} deep");
                diagnostics
                    .add_error(group.span(), message)
                    .set_hint("move the inner statements into a procedure or a function");
                return false;
            }
            levels.push(Level::new(group.stream(), depth));
        }
    }
    true
}
