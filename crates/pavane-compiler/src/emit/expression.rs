//! The user's expressions, with the names and variables that they use.

use super::naming::PartEmitter;
use crate::ast::Trigger;
use crate::local_code::dereference_variables;
use crate::program::{Code, VariableId};
use crate::project::{Fact, Local};
use crate::source_text::format_tokens;
use proc_macro2::TokenStream;
use quote::ToTokens;
use std::collections::BTreeSet;
use syn::Expr;

/// Returns whether `expression` names a location that can be borrowed while `context` is used.
fn is_place(expression: &Expr) -> bool {
    match expression {
        Expr::Path(_) => true,
        Expr::Field(field) => is_place(&field.base),
        Expr::Index(index) => is_place(&index.expr),
        Expr::Group(group) => is_place(&group.expr),
        _ => false,
    }
}

/// Returns whether `expression` needs no parentheses as an operand, even after `if`.
fn is_atom(expression: &Expr) -> bool {
    match expression {
        Expr::Path(_) | Expr::Lit(_) => true,
        Expr::Call(call) => is_atom(&call.func),
        Expr::MethodCall(call) => is_atom(&call.receiver),
        Expr::Field(field) => is_atom(&field.base),
        _ => false,
    }
}

impl PartEmitter<'_> {
    /// Declares the names that `code` uses as expressions.
    pub(super) fn emit_members(&self, code: &Code) -> TokenStream {
        let declarations = code.names.iter().map(|&name| {
            let (ident, binding) = (
                &self.procedure[name].ident,
                self.emit_fact(Fact::Name(name)),
            );
            match self.procedure.is_group_for(name, self.part.name) {
                true => code!(#[allow(unused_variables)] let #ident = #binding.members.clone();),
                false => code!(#[allow(unused_variables)] let #ident = #binding.member;),
            }
        });
        declarations.collect()
    }

    /// Returns the value of `code`, as an expression that binds tighter than any operator.
    pub(super) fn emit_value(&self, code: &Code) -> TokenStream {
        self.emit_with_members(code, TokenStream::new(), &code.expression)
    }

    fn emit_with_members(
        &self,
        code: &Code,
        prefix: TokenStream,
        expression: &Expr,
    ) -> TokenStream {
        let members = self.emit_members(code);
        match members.is_empty() && prefix.is_empty() {
            true if is_atom(expression) => expression.to_token_stream(),
            true => code!(@expression => (#expression)),
            false => code!(@expression => ({ #members #prefix #expression })),
        }
    }

    /// Like [`Self::emit_value`], where the frame's values are references into the frame.
    pub(super) fn emit_borrowing_code(&self, code: &Code) -> TokenStream {
        let variables: Vec<_> = code
            .variables
            .iter()
            .map(|&id| self.procedure[id].ident.clone())
            .collect();
        let (expression, opaque) = dereference_variables(&code.expression, &variables);
        self.emit_with_members(
            code,
            code!(#(let #opaque = ::core::clone::Clone::clone(#opaque);)*),
            &expression,
        )
    }

    /// Returns a closure over a reference to `replies` that tests whether one of `predicates` holds,
    /// after the statement that must precede it if it reads this name. The closure does not borrow `context`.
    pub(super) fn emit_predicates<'a>(
        &self,
        replies: &syn::Ident,
        predicates: impl Iterator<Item = &'a Code>,
    ) -> Option<(Option<TokenStream>, TokenStream)> {
        let (own_name, mut declaration) = (self.part.name, None);
        let tests = predicates.map(|code| {
            let (expression, opaque) =
                dereference_variables(&code.expression, std::slice::from_ref(replies));
            let copies = code!(#(let #opaque = ::core::clone::Clone::clone(#opaque);)*);
            let mut code = code.clone();
            let own_member = code.names.contains(&own_name).then(|| {
                let (ident, name) = (
                    &self.procedure[own_name].ident,
                    self.emit_fact(Fact::Name(own_name)),
                );
                declaration = Some(code!(let __own_member = #name.member;));
                code!(#[allow(unused_variables)] let #ident = __own_member;)
            });
            code.names.retain(|&name| name != own_name);
            self.emit_with_members(&code, code!(#own_member #copies), &expression)
        });
        let test = tests.reduce(|first, second| code!(#first || #second))?;
        let closure = code!(|#[allow(unused_variables)] #replies| #test);
        Some((declaration, closure))
    }

    /// Returns the pattern of `state` that binds what `codes` use.
    pub(super) fn emit_borrowing_pattern<'a>(
        &self,
        state: usize,
        codes: impl IntoIterator<Item = &'a Code>,
    ) -> TokenStream {
        let mut locals = BTreeSet::new();
        for code in codes {
            locals.extend(
                code.variables
                    .iter()
                    .map(|&id| Local::Variable(self.procedure.resolve_variable(id))),
            );
            locals.extend(code.names.iter().map(|&name| Local::Fact(Fact::Name(name))));
        }
        let fields = locals
            .intersection(&self.part.vertices[state].live)
            .map(|&local| self.get_ident(local));
        let path = self.emit_variant_path(state);
        code!(#path { #(#fields,)* .. })
    }

    /// Returns whether `code` is the result of a call, and a temporary or a variable of the result's type.
    pub(super) fn can_move_result(&self, code: &Code) -> bool {
        let header = &self.procedure.header;
        let has_result_type = |&id: &VariableId| {
            format_tokens(&self.procedure[id].ty) == format_tokens(&header.result)
        };
        let is_variable =
            matches!(code.expression, Expr::Path(_)) && code.variables.iter().any(has_result_type);
        matches!(header.trigger, Trigger::Call) && (is_variable || !is_place(&code.expression))
    }

    /// Declares `value` as a reference to the value of `code`. A variable or field is not moved.
    pub(super) fn emit_reference(&self, code: &Code, ty: Option<TokenStream>) -> TokenStream {
        let (members, expression) = (self.emit_members(code), &code.expression);
        let ty = ty.unwrap_or(code!(_));
        match is_place(expression) {
            true => {
                let reference = code!(@expression => &#expression);
                code!(#members let __value: &#ty = #reference;)
            }
            false => code!(#members let __value: #ty = #expression; let __value = &__value;),
        }
    }
}
