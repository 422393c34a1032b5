//! Projections to Rust, against the contract in `pavane-core`'s `program` module.
//!
//! The user's tokens keep their spans, so rustc reports errors in local code at the user's line.
//! Generated locals have mixed-site hygiene and cannot collide with the user's variables. Hygiene does not
//! hide constants, so those that hold the user's values also have the prefix `__`.

/// Like `quote!`, with the hygiene of `macro_rules!`. With `@location =>`, rustc reports errors in
/// the generated tokens at the user's tokens `location`.
macro_rules! code {
    (@$location:expr => $($tokens:tt)*) => {
        quote::quote_spanned!(crate::emit::locate_at(&$location)=> $($tokens)*)
    };
    ($($tokens:tt)*) => {
        quote::quote_spanned!(proc_macro2::Span::mixed_site()=> $($tokens)*)
    };
}

mod action;
mod call;
mod classify;
mod expression;
mod frame;
mod json;
mod keepalive;
mod keys;
mod naming;
mod procedure;
mod role;
mod schema;
mod splits;
mod step;
mod type_check;

pub use json::deny_unknown_fields;
pub use schema::{derive_schema, has_encoded_type};

use crate::ast::Choreography;
use crate::check::Roles;
use crate::diagnostic::{Diagnostic, Severity};
use crate::project::Projection;
use proc_macro2::{Span, TokenStream, TokenTree};
use procedure::ProcedureEmitter;
use quote::{ToTokens, quote_spanned};
use syn::spanned::Spanned;
use syn::{Attribute, Ident};

/// An attribute of version 0.5.0, whose error names its successor.
const EDIT_ATTRIBUTE: &str = "compatible_edit";

/// Returns the items of a choreography. `projections` is empty if any procedure has an error.
pub(crate) fn emit_choreography(
    choreography: &Choreography,
    roles: &Roles,
    projections: &mut [Projection],
    projection_json: &str,
    is_broadcast: bool,
) -> TokenStream {
    let name = &choreography.name;
    let mut attributes = choreography.attributes.clone();
    for own_attribute in [crate::BROADCAST_ATTRIBUTE, EDIT_ATTRIBUTE] {
        attributes.retain(|attribute| !attribute.path().is_ident(own_attribute));
    }
    let edits = (choreography.attributes.iter())
        .filter(|attribute| attribute.path().is_ident(EDIT_ATTRIBUTE));
    let attribute_errors = TokenStream::from_iter(edits.map(|attribute| {
        let message = "`#[compatible_edit]` no longer exists; delete it, and declare a pair of builds with `compatible-builds` in Cargo.toml (docs/operations/upgrade.md)";
        syn::Error::new_spanned(attribute, message).into_compile_error()
    }));
    let attributes = emit_documented(&attributes, &format!("The protocol `{name}`."));
    let type_checks = type_check::TypeChecks::new(choreography, projections);
    let (own_guards, shared_guard) = type_checks.emit_guards();
    let (role_structs, role_impls): (Vec<_>, Vec<_>) = choreography
        .roles
        .iter()
        .map(|role| role::emit_role(role, roles, &type_checks))
        .unzip();
    let interfaces = choreography
        .procedures
        .iter()
        .map(|source| procedure::emit_interface(choreography, source, &type_checks));
    let nodes = role::emit_nodes(choreography, roles);
    let imports = choreography
        .used_roles
        .iter()
        .filter(|path| path.segments.len() > 1);

    let mut item_names = naming::ItemNames::default();
    let emitters = projections.iter_mut().map(|projection| {
        ProcedureEmitter::new(
            name,
            projection,
            &type_checks,
            &mut item_names,
            is_broadcast,
        )
    });
    let emitters: Vec<_> = emitters.collect();
    let procedures = emitters.iter().map(ProcedureEmitter::emit_procedure);
    let infos = emitters.iter().map(|emitter| &emitter.info_static);
    let registrations = emitters.iter().map(ProcedureEmitter::emit_registrations);
    let role_infos = role::emit_protocol_roles(choreography, roles, &emitters);
    let (used, name_text) = (&choreography.used_protocols, name.to_string());
    code! {
        #attribute_errors
        #attributes
        #[derive(Clone, Copy, Debug)]
        pub struct #name;

        #(#role_structs)*
        #own_guards
        #(#interfaces)*
        #nodes

        const _: () = {
            use ::pavane::__private as pavane_core;
            #(#[allow(unused_imports)] use #imports;)*

            #shared_guard
            #(#role_impls)*
            #(#procedures)*

            impl pavane_core::Protocol for #name {
                const INFO: pavane_core::ProtocolInfo = pavane_core::ProtocolInfo {
                    name: #name_text,
                    declaration: pavane_core::Declaration::of::<Self>(::core::module_path!()),
                    #role_infos
                    uses: &[#(<#used as pavane_core::Protocol>::INFO),*],
                    procedures: &[#(&#infos),*],
                    projection_json: #projection_json,
                };

                fn register_parts<HostedRole: pavane_core::Role>(
                    parts: &mut ::std::vec::Vec<&'static pavane_core::PartInfo>,
                ) {
                    #(#registrations)*
                    #(<#used as pavane_core::Protocol>::register_parts::<HostedRole>(parts);)*
                }
            }
        };
    }
}

/// Returns the items of a `requests!` block.
pub(crate) fn emit_requests(block: &Choreography) -> TokenStream {
    let type_checks = type_check::TypeChecks::new(block, &[]);
    let (own_guards, _) = type_checks.emit_guards();
    let modules = (block.procedures.iter())
        .map(|source| procedure::emit_interface(block, source, &type_checks));
    code!(#own_guards #(#modules)*)
}

/// Returns tokens that make rustc report `diagnostic`.
pub(crate) fn emit_diagnostic(diagnostic: &Diagnostic) -> TokenStream {
    let text = diagnostic.to_string();
    match diagnostic.severity {
        Severity::Error => syn::Error::new(diagnostic.span, text).into_compile_error(),
        // A macro has no other way to warn on stable Rust.
        Severity::Warning => quote_spanned! {diagnostic.span=>
            const _: () = {
                #[deprecated(note = #text)]
                const CHOREOGRAPHY_WARNING: () = ();
                CHOREOGRAPHY_WARNING
            };
        },
    }
}

/// Returns a span that reports errors at `tokens`, and resolves names like generated code.
fn locate_at(tokens: &impl Spanned) -> Span {
    Span::mixed_site().located_at(tokens.span())
}

/// Returns `attributes`, with `default_text` as documentation if they have none.
fn emit_documented(attributes: &[Attribute], default_text: &str) -> TokenStream {
    let has_documentation = attributes
        .iter()
        .any(|attribute| attribute.path().is_ident("doc"));
    let default_text = (!has_documentation).then_some(default_text).into_iter();
    code!(#(#[doc = #default_text])* #(#attributes)*)
}

/// Adapts a type or path for use in a child module that glob-imports its parent and declares
/// `shadowed` itself.
fn emit_in_child_module(tokens: &impl ToTokens, shadowed: &str) -> TokenStream {
    let mut output = TokenStream::new();
    let mut is_continuation = false;
    let mut follows_colon = false;
    for token in tokens.to_token_stream() {
        let is_colon = matches!(&token, TokenTree::Punct(mark) if mark.as_char() == ':');
        output.extend(match &token {
            TokenTree::Ident(ident) if !is_continuation && ident == "self" => {
                Ident::new("super", ident.span()).into_token_stream()
            }
            TokenTree::Ident(ident)
                if !is_continuation && (ident == "super" || ident == shadowed) =>
            {
                quote_spanned!(ident.span()=> super::#ident)
            }
            TokenTree::Group(group) => {
                let contents = emit_in_child_module(&group.stream(), shadowed);
                let mut adapted = proc_macro2::Group::new(group.delimiter(), contents);
                adapted.set_span(group.span());
                adapted.into_token_stream()
            }
            _ => token.into_token_stream(),
        });
        (is_continuation, follows_colon) = (follows_colon && is_colon, is_colon);
    }
    output
}
