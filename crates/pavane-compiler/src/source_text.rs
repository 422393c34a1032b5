//! Prints tokens on one line, spaced as a programmer would write them.

use proc_macro2::{Delimiter, Spacing, TokenStream, TokenTree};
use quote::ToTokens;

/// The length past which [`abbreviate_tokens`] cuts the text.
const MAX_TEXT_LENGTH: usize = 72;

/// Returns the text of `tokens`. It depends on the tokens only, not on their layout in the source.
pub(crate) fn format_tokens(tokens: &impl ToTokens) -> String {
    let mut output = String::new();
    write_tokens(tokens.to_token_stream(), &mut output);
    output
}

/// Like [`format_tokens`], but shortened to fit a line of a trace.
pub(crate) fn abbreviate_tokens(tokens: &impl ToTokens) -> String {
    let mut text = format_tokens(tokens);
    if let Some((index, _)) = text.char_indices().nth(MAX_TEXT_LENGTH) {
        text.replace_range(index.., "...");
    }
    text
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Previous {
    /// No space follows.
    Prefix,
    /// A space follows, and the next operator is unary.
    Operator,
    Operand,
    /// An operand after which `<` opens generic arguments.
    TypeName,
}

fn write_tokens(tokens: TokenStream, output: &mut String) {
    const KEYWORDS: [&str; 8] = ["if", "in", "let", "match", "mut", "return", "while", "else"];
    let mut previous = Previous::Prefix;
    let mut generic_depth = 0;
    let mut is_in_closure_header = false;
    let mut tokens = tokens.into_iter().peekable();
    while let Some(token) = tokens.next() {
        let follows_operand = matches!(previous, Previous::Operand | Previous::TypeName);
        let mut text = String::new();
        let (is_attached, next) = match token {
            TokenTree::Group(group) => {
                let (open, close) = match group.delimiter() {
                    Delimiter::Parenthesis => ("(", ")"),
                    Delimiter::Bracket => ("[", "]"),
                    Delimiter::Brace if group.stream().is_empty() => ("{", "}"),
                    Delimiter::Brace => ("{ ", " }"),
                    Delimiter::None => ("", ""),
                };
                text.push_str(open);
                write_tokens(group.stream(), &mut text);
                text.push_str(close);
                (
                    follows_operand && matches!(open, "(" | "["),
                    Previous::Operand,
                )
            }
            TokenTree::Punct(mut mark) => {
                text.push(mark.as_char());
                while mark.spacing() == Spacing::Joint
                    && let Some(TokenTree::Punct(next)) = tokens.peek()
                    && is_operator(&format!("{text}{}", next.as_char()), generic_depth)
                {
                    mark = next.clone();
                    text.push(mark.as_char());
                    tokens.next();
                }
                match text.as_str() {
                    "." | ".." | "..=" => (follows_operand, Previous::Prefix),
                    "::" if matches!(tokens.peek(), Some(TokenTree::Punct(_))) => {
                        (true, Previous::TypeName)
                    }
                    "::" => (follows_operand, Previous::Prefix),
                    "," | ";" | ":" => (true, Previous::Operator),
                    "?" => (true, Previous::Operand),
                    "!" if follows_operand => (true, Previous::Prefix),
                    "<" if previous == Previous::TypeName => {
                        generic_depth += 1;
                        (true, Previous::Prefix)
                    }
                    ">" if generic_depth > 0 => {
                        generic_depth -= 1;
                        (true, Previous::Operand)
                    }
                    "|" if is_in_closure_header => {
                        is_in_closure_header = false;
                        (true, Previous::Operator)
                    }
                    "|" if !follows_operand => {
                        is_in_closure_header = true;
                        (false, Previous::Prefix)
                    }
                    "'" | "#" => (false, Previous::Prefix),
                    "&" | "*" | "-" | "!" if !follows_operand => (false, Previous::Prefix),
                    _ => (false, Previous::Operator),
                }
            }
            word => {
                text = word.to_string();
                let is_type =
                    text.starts_with(char::is_uppercase) && text.contains(char::is_lowercase);
                match KEYWORDS.contains(&text.as_str()) {
                    true => (false, Previous::Operator),
                    false if is_type => (false, Previous::TypeName),
                    false => (false, Previous::Operand),
                }
            }
        };
        if !is_attached && previous != Previous::Prefix {
            output.push(' ');
        }
        output.push_str(&text);
        previous = next;
    }
}

fn is_operator(text: &str, generic_depth: usize) -> bool {
    const OPERATORS: [&str; 23] = [
        "::", "..", "..=", "->", "=>", "==", "!=", "<=", ">=", "&&", "||", "<<", ">>", "+=", "-=",
        "*=", "/=", "%=", "^=", "&=", "|=", "<<=", ">>=",
    ];
    OPERATORS.contains(&text) && !(generic_depth > 0 && text.starts_with('>'))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn formats_tokens_as_rustfmt_does() {
        for text in [
            "self.locks.try_lock(part.id, &part.keys) && !is_done",
            "context.list_members::<Shard>().select_members(|member| *member != own)",
            "Vec<Option<(u64, [u8; 4])>>",
            "if a < b { matches!(x, Some(1..=3)) } else { -x > LIMIT }",
        ] {
            assert_eq!(format_tokens(&text.parse::<TokenStream>().unwrap()), text);
        }
    }
}
