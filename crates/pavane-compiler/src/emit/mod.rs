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
mod callee;
mod classify;
mod expression;
mod frame;
mod json;
mod keepalive;
mod keys;
mod marks;
mod naming;
mod procedure;
mod role;
mod schema;
mod splits;
mod step;
mod type_check;

pub use json::deny_unknown_fields;
pub use marks::expand_marks;
pub use schema::{derive_schema, has_encoded_type};

use crate::ast::{Choreography, Trigger, Versions};
use crate::check::Roles;
use crate::diagnostic::{Diagnostic, Severity};
use crate::project::Projection;
use proc_macro2::{Span, TokenStream, TokenTree};
use procedure::ProcedureEmitter;
use quote::{ToTokens, quote_spanned};
use syn::spanned::Spanned;
use syn::{Attribute, Ident};

/// Returns the variants of each procedure, in source order. Consecutive versions with equal code share a variant.
fn merge_variants<'a>(
    choreography: &Choreography,
    emitters: Vec<ProcedureEmitter<'a>>,
) -> Vec<Vec<ProcedureEmitter<'a>>> {
    let mut procedures = Vec::from_iter(choreography.procedures.iter().map(|_| Vec::new()));
    let describe_code = |emitter: &ProcedureEmitter| {
        let (code, callee) = (
            emitter.emit_code(),
            emit_callee(std::slice::from_ref(emitter)),
        );
        code!(#code #callee).to_string()
    };
    for emitter in emitters {
        let name = &emitter.projection.procedure.header.name;
        let index = (choreography.procedures.iter()).position(|source| source.name == *name);
        let variants: &mut Vec<ProcedureEmitter> =
            &mut procedures[index.expect("a projection has a source")];
        match variants.last_mut() {
            Some(last) if describe_code(last) == describe_code(&emitter) => {
                last.versions.last = emitter.versions.last;
            }
            _ => variants.push(emitter),
        }
    }
    procedures.retain(|variants| !variants.is_empty());
    procedures
}

fn emit_callee(variants: &[ProcedureEmitter]) -> Option<TokenStream> {
    let header = &variants[0].projection.procedure.header;
    matches!(header.trigger, Trigger::Call).then(|| callee::emit_callee(variants))
}

/// Returns the items of a choreography. `projections` has those of each range of versions, in ascending
/// order, or none if any procedure has an error.
pub(crate) fn emit_choreography(
    choreography: &Choreography,
    roles: &Roles,
    projections: &mut [(Versions, Projection)],
    projection_json: &str,
    is_broadcast: bool,
) -> TokenStream {
    let name = &choreography.name;
    let mut attributes = choreography.attributes.clone();
    attributes.retain(|attribute| !attribute.path().is_ident(crate::BROADCAST_ATTRIBUTE));
    let attributes = emit_documented(&attributes, &format!("The protocol `{name}`."));
    let type_checks =
        type_check::TypeChecks::new(choreography, projections.iter().map(|pair| &pair.1));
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

    let emitters = projections.iter_mut().map(|(versions, projection)| {
        ProcedureEmitter::new(name, projection, *versions, &type_checks, is_broadcast)
    });
    let mut procedures = merge_variants(choreography, emitters.collect());
    let mut item_names = naming::ItemNames::default();
    for emitter in procedures.iter_mut().flatten() {
        emitter.name_items(&mut item_names);
    }
    let callees = Vec::from_iter(
        procedures
            .iter()
            .filter_map(|variants| emit_callee(variants)),
    );
    let emitters = Vec::from_iter(procedures.into_iter().flatten());
    let procedures = emitters
        .iter()
        .map(ProcedureEmitter::emit_procedure)
        .chain(callees);
    let [earlier_infos, latest_infos] = [false, true].map(|is_latest| {
        let emitters = emitters.iter();
        let selected =
            emitters.filter(move |emitter| emitter.versions.contains(u16::MAX) == is_latest);
        selected.map(|emitter| &emitter.info_static)
    });
    let registrations = emitters.iter().map(ProcedureEmitter::emit_registrations);
    let role_infos = role::emit_protocol_roles(choreography, roles, &emitters);
    let version = choreography.version;
    let (used, name_text) = (&choreography.used_protocols, name.to_string());
    code! {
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
                    version: #version,
                    procedures: &[#(&#latest_infos),*],
                    earlier_procedures: &[#(&#earlier_infos),*],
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
    let type_checks = type_check::TypeChecks::new(block, std::iter::empty());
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
