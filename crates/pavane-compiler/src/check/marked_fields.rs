//! Refuses a use of a durable field in a version that does not store it.
//!
//! A field with `#[until]` has another Rust name, so rustc refuses its uses outside the block.

use crate::ast::{Choreography, Field};
use crate::diagnostic::Diagnostics;
use crate::program::Procedure;
use proc_macro2::{Ident, TokenStream, TokenTree};
use quote::ToTokens;

/// Appends the identifier of each `self.field` in `tokens`.
fn collect_fields(tokens: TokenStream, idents: &mut Vec<Ident>) {
    let tokens = Vec::from_iter(tokens);
    for (index, token) in tokens.iter().enumerate() {
        match (token, &tokens[index + 1..]) {
            (TokenTree::Group(group), _) => collect_fields(group.stream(), idents),
            // A method may have the name of a field.
            (_, [_, _, TokenTree::Group(group), ..])
                if group.delimiter() == proc_macro2::Delimiter::Parenthesis => {}
            (TokenTree::Ident(owner), [TokenTree::Punct(dot), TokenTree::Ident(field), ..])
                if owner == "self" && dot.as_char() == '.' =>
            {
                idents.push(field.clone());
            }
            _ => {}
        }
    }
}

fn check_use(field: &Field, ident: &Ident, version: u16, diagnostics: &mut Diagnostics) {
    let (first, end) = (field.versions.first, field.versions.last.checked_add(1));
    if version < first {
        let message = format!("the field `{ident}` exists since version {first}");
        (diagnostics.add_error(ident.span(), message))
            .set_hint(format!("put `#[since({first})]` before this statement"));
    } else if let Some(end) = end {
        let message = format!(
            "version {end} discards the field `{ident}`, and an instance of an earlier version can still run this statement then"
        );
        diagnostics.add_error(ident.span(), message).set_hint(
            "remove the uses of the field in one version, and the field in a later deployment",
        );
    }
}

/// Checks the code of `procedure`, as it is in `version`. Methods outside the block are not visible.
pub(crate) fn check_marked_fields(
    procedure: &Procedure,
    choreography: &Choreography,
    version: u16,
    diagnostics: &mut Diagnostics,
) {
    for role in &choreography.roles {
        let fields = role.fields.iter();
        let marked = Vec::from_iter(fields.filter(|field| field.versions.mark_span.is_some()));
        if marked.is_empty() {
            continue;
        }
        let mut idents = Vec::new();
        for action in &procedure.actions {
            if *procedure[action.name].get_role_name() == role.name {
                for code in action.kind.list_code() {
                    collect_fields(code.expression.to_token_stream(), &mut idents);
                }
            }
        }
        for ident in &idents {
            if let Some(field) = marked.iter().find(|field| field.name == *ident) {
                check_use(field, ident, version, diagnostics);
            }
        }
    }
}
