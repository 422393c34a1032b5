//! Gives the calls with `key` of one procedure one key type. Keys are compared by their encoding, so
//! equal values of different types would not join, and different values could.

use crate::diagnostic::Diagnostics;
use crate::program::{ActionKind, Code, Procedure};
use crate::source_text::format_tokens;
use std::mem::discriminant;
use syn::spanned::Spanned;
use syn::{Expr, Lit, Type};

/// Returns the type of `expression`, a part of `key`, if its source spells it.
fn find_type(procedure: &Procedure, key: &Code, expression: &Expr) -> Option<Type> {
    match expression {
        Expr::Path(path) => {
            let mut variables = key.variables.iter().map(|&id| &procedure[id]);
            variables
                .find(|variable| path.path.is_ident(&variable.ident))?
                .ty
                .clone()
        }
        Expr::Lit(syn::ExprLit {
            lit: Lit::Int(literal),
            ..
        }) => syn::parse_str(literal.suffix()).ok(),
        Expr::Cast(cast) => Some(Type::clone(&cast.ty)),
        Expr::Group(group) => find_type(procedure, key, &group.expr),
        Expr::Tuple(tuple) => {
            let types = tuple
                .elems
                .iter()
                .map(|element| find_type(procedure, key, element));
            let types = types.collect::<Option<Vec<_>>>()?;
            Some(syn::parse_quote!((#(#types,)*)))
        }
        _ => None,
    }
}

/// Returns the key type of `callee`: that of its `#[key(Type)]`, or else of a key in `procedures`.
fn select_key_type(
    procedures: &[Procedure],
    callee: &Procedure,
    diagnostics: &mut Diagnostics,
) -> Option<Type> {
    let mut attributes = callee.header.attributes.iter();
    if let Some(attribute) = attributes.find(|attribute| attribute.path().is_ident("key")) {
        let result = attribute.parse_args();
        return result
            .map_err(|error| diagnostics.add_syntax_error(error))
            .ok();
    }
    let name = &callee.header.name;
    let keys = Vec::from_iter(procedures.iter().flat_map(|caller| {
        caller
            .actions
            .iter()
            .filter_map(move |action| match &action.kind {
                ActionKind::Call(call) if call.path.is_ident(name) => {
                    Some((caller, call.key.as_ref()?))
                }
                _ => None,
            })
    }));
    let ty = keys
        .iter()
        .find_map(|(caller, key)| find_type(caller, key, &key.expression));
    // Literals of one kind and suffix have one type, unless that includes their length.
    let has_other_type = |key: &Code| match (&key.expression, &keys[0].1.expression) {
        (Expr::Lit(left), Expr::Lit(right)) => {
            discriminant(&left.lit) != discriminant(&right.lit)
                || left.lit.suffix() != right.lit.suffix()
                || matches!(left.lit, Lit::ByteStr(_))
                    && format_tokens(left) != format_tokens(right)
        }
        _ => true,
    };
    if ty.is_none()
        && let Some((_, key)) = keys.iter().skip(1).find(|(_, key)| has_other_type(key))
    {
        let message = format!("several calls of `{name}` have a `key`, and none spells its type");
        let error = diagnostics.add_error(key.expression.span(), message);
        error.set_hint(format!("put `#[key(Type)]` before `{name}`"));
    }
    ty
}

/// Fills [`Procedure::key_type`] and [`crate::program::Call::needs_key_type`].
pub(crate) fn find_key_types(procedures: &mut [Procedure], diagnostics: &mut Diagnostics) {
    let is_keyed = |kind: &ActionKind| matches!(kind, ActionKind::Call(call) if call.key.is_some());
    let has_keys = |procedure: &Procedure| {
        procedure
            .actions
            .iter()
            .any(|action| is_keyed(&action.kind))
    };
    let callers = Vec::from_iter(
        procedures
            .iter()
            .filter(|procedure| has_keys(procedure))
            .cloned(),
    );
    let names = Vec::from_iter(
        procedures
            .iter()
            .map(|procedure| procedure.header.name.clone()),
    );
    for procedure in procedures {
        procedure.key_type = select_key_type(&callers, procedure, diagnostics);
        for action in &mut procedure.actions {
            if let ActionKind::Call(call) = &mut action.kind {
                call.needs_key_type =
                    call.key.is_some() && !names.iter().any(|name| call.path.is_ident(name));
            }
        }
    }
}
