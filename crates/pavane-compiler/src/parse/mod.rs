//! Tokens to [`ast`](crate::ast). After a syntax error the parser continues at the next statement
//! or item, so that one run reports them all.

mod item;
mod nesting;
mod statement;

pub use nesting::{MAX_EXPRESSION_DEPTH, MAX_NESTING_DEPTH};

use crate::ast::{Choreography, Declaration, Located};
use crate::diagnostic::Diagnostics;
use proc_macro2::{Delimiter, TokenStream, TokenTree};
use syn::parse::{Parse, ParseStream, Parser as _};
use syn::{Expr, Ident, Token, Type};

/// Parses the contents of a `choreography!` block.
///
/// Statements and items with syntax errors are reported to `diagnostics` and left out. Returns
/// `None` if nothing could be parsed.
pub fn parse_choreography(
    tokens: TokenStream,
    diagnostics: &mut Diagnostics,
) -> Option<Choreography> {
    parse_macro_input(tokens, BlockKind::Choreography, diagnostics)
}

/// The macro whose contents are parsed.
#[derive(Clone, Copy)]
pub(crate) enum BlockKind {
    Choreography,
    Requests,
}

pub(crate) fn parse_macro_input(
    tokens: TokenStream,
    block: BlockKind,
    diagnostics: &mut Diagnostics,
) -> Option<Choreography> {
    if !nesting::check_nesting(&tokens, diagnostics) {
        return None;
    }
    let mut parser = Parser {
        diagnostics,
        else_if_depth: 0,
    };
    let result = (|input: ParseStream| parser.parse_items(input, block)).parse2(tokens);
    result
        .map_err(|error| diagnostics.add_syntax_error(error))
        .ok()
}

struct Parser<'a> {
    diagnostics: &'a mut Diagnostics,
    /// `else if` nests without adding a delimiter, so the token scan does not bound it.
    else_if_depth: usize,
}

fn peek_keyword(input: ParseStream, keyword: &str) -> bool {
    input
        .cursor()
        .ident()
        .is_some_and(|(ident, rest)| ident == keyword && !starts_with_punctuation(rest, '.'))
}

fn starts_with_punctuation(cursor: syn::buffer::Cursor, character: char) -> bool {
    cursor
        .punct()
        .is_some_and(|(punctuation, _)| punctuation.as_char() == character)
}

/// Consumes `keyword` if it comes next. A word before `.` is a name, not a keyword.
fn take_keyword(input: ParseStream, keyword: &str) -> bool {
    peek_keyword(input, keyword) && input.parse::<TokenTree>().is_ok()
}

fn expect_keyword(input: ParseStream, keyword: &str) -> syn::Result<()> {
    if take_keyword(input, keyword) {
        Ok(())
    } else {
        Err(input.error(format!("expected `{keyword}`")))
    }
}

/// Parses the contents of a delimited group in a buffer of their own, so that leftover tokens are
/// reported here and not after the whole block.
fn parse_group<T>(
    input: ParseStream,
    delimiter: Delimiter,
    parse_contents: impl FnOnce(ParseStream) -> syn::Result<T>,
) -> syn::Result<T> {
    let content;
    match delimiter {
        Delimiter::Brace => drop(syn::braced!(content in input)),
        Delimiter::Bracket => drop(syn::bracketed!(content in input)),
        _ => drop(syn::parenthesized!(content in input)),
    }
    let result = parse_contents(&content).and_then(|value| match content.is_empty() {
        true => Ok(value),
        false => Err(content.error("unexpected token")),
    });
    content.parse::<TokenStream>()?;
    result
}

fn parse_list<T>(
    input: ParseStream,
    mut parse_element: impl FnMut(ParseStream) -> syn::Result<T>,
) -> syn::Result<Vec<T>> {
    let mut elements = Vec::new();
    while !input.is_empty() {
        elements.push(parse_element(input)?);
        if !input.is_empty() {
            input.parse::<Token![,]>()?;
        }
    }
    Ok(elements)
}

/// Parses `keyword (expression)` if `keyword` comes next.
fn parse_clause(input: ParseStream, keyword: &str) -> syn::Result<Option<Expr>> {
    if !take_keyword(input, keyword) {
        return Ok(None);
    }
    if !input.peek(syn::token::Paren) {
        return Err(input.error(format!(
            "expected an expression in parentheses after `{keyword}`"
        )));
    }
    parse_group(input, Delimiter::Parenthesis, Expr::parse).map(Some)
}

fn parse_block_expression(input: ParseStream) -> syn::Result<Expr> {
    Ok(Expr::Block(syn::ExprBlock {
        attrs: Vec::new(),
        label: None,
        block: input.parse()?,
    }))
}

/// Parses `name.`, the start of located code.
fn parse_location(input: ParseStream) -> syn::Result<Ident> {
    if !(input.peek(Ident) && input.peek2(Token![.])) {
        return Err(input.error("expected located code: `name.(expression)` or `name.{ ... }`"));
    }
    let name = input.parse()?;
    input.parse::<Token![.]>()?;
    Ok(name)
}

fn parse_located(input: ParseStream) -> syn::Result<Located> {
    let name = parse_location(input)?;
    let expression = if input.peek(syn::token::Brace) {
        parse_block_expression(input)?
    } else if input.peek(syn::token::Paren) {
        parse_group(input, Delimiter::Parenthesis, |content| {
            match content.is_empty() {
                true => Ok(syn::parse_quote_spanned!(name.span()=> ())),
                false => content.parse(),
            }
        })?
    } else {
        return Err(input.error(format!(
            "expected `(` or `{{`: local code is written `{name}.(expression)` or `{name}.{{ ... }}`"
        )));
    };
    Ok(Located { name, expression })
}

/// Parses `[mut] name` or `_`, without a type.
fn parse_variable(input: ParseStream) -> syn::Result<Declaration> {
    if input.peek(syn::token::Paren) {
        return Err(input.error(
            "expected one variable, not a pattern: name the whole tuple, and use its fields, as in `pair.0`",
        ));
    }
    let is_mutable = input.parse::<Option<Token![mut]>>()?.is_some();
    let name = match input.parse::<Option<Token![_]>>()? {
        Some(_) => None,
        None => Some(input.parse()?),
    };
    Ok(Declaration {
        name,
        is_mutable,
        ty: None,
    })
}

fn parse_annotation(input: ParseStream) -> syn::Result<Option<Type>> {
    match input.parse::<Option<Token![:]>>()? {
        Some(_) => input.parse().map(Some),
        None => Ok(None),
    }
}

/// Skips to the end of the statement or item in which a syntax error occurred.
fn skip_to_boundary(input: ParseStream) {
    while let Ok(token) = input.parse::<TokenTree>() {
        let is_boundary = match token {
            TokenTree::Punct(punctuation) => punctuation.as_char() == ';',
            TokenTree::Group(group) if group.delimiter() == Delimiter::Brace => {
                let is_continued = ["else", "cleanup", "and"]
                    .iter()
                    .any(|keyword| peek_keyword(input, keyword));
                !is_continued && (input.peek(Ident) || !starts_with_operator(input))
            }
            _ => false,
        };
        if is_boundary {
            return;
        }
    }
}

fn starts_with_operator(input: ParseStream) -> bool {
    let punctuation = input.cursor().punct();
    punctuation.is_some_and(|(punctuation, _)| punctuation.as_char() != '#')
}
