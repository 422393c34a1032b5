//! Reports a type that lacks `#[pavane::data]` once, instead of at each use of each missing trait.
//!
//! A *guard* is an array type whose length asserts the traits. Generated code spells a type as
//! `Checked<T, Guard>`, which is `T`, or after a failed assertion a type about which rustc is silent.

use super::locate_at;
use crate::ast::{Choreography, FieldKind, Parameter, Trigger};
use crate::program::{ActionKind, Effect};
use crate::project::Projection;
use crate::source_text::format_tokens;
use proc_macro2::TokenStream;
use quote::{ToTokens, format_ident};
use std::collections::BTreeMap;
use syn::{Ident, Type};

const BUILT_IN_TYPES: [&str; 8] = ["()", "bool", "u8", "u32", "u64", "usize", "i64", "String"];

/// Each includes the earlier ones.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Requirement {
    Debug,
    Data,
    Result,
    Parameter,
}

struct CheckedType {
    ty: Type,
    requirement: Requirement,
    /// A type in a public struct has its own guard, because it may contain another such struct.
    own_guard: Option<Ident>,
}

/// The encoded types of one choreography, by their spelling.
pub(super) struct TypeChecks {
    types: BTreeMap<String, CheckedType>,
    /// The module that [`emit_probes`] defines.
    module: Ident,
}

fn get_shared_guard() -> Ident {
    format_ident!("__DataGuard")
}

impl TypeChecks {
    pub fn new<'a>(
        choreography: &Choreography,
        projections: impl Iterator<Item = &'a Projection>,
    ) -> Self {
        let mut checks = Self {
            types: BTreeMap::new(),
            module: format_ident!("__{}Probes", choreography.name),
        };
        for field in choreography.roles.iter().flat_map(|role| &role.fields) {
            match field.kind {
                FieldKind::Volatile => checks.add_types([&field.ty], Requirement::Data),
                FieldKind::Durable => checks.add_types([&field.ty], Requirement::Debug),
                FieldKind::Include | FieldKind::Parameter => {}
            }
        }
        for source in &choreography.procedures {
            if matches!(source.trigger, Trigger::Request) {
                let parameters = source.participants[0].parameters.iter();
                let parameters = parameters.filter(|parameter| has_derived_encoding(parameter));
                checks.add_types(
                    parameters.flat_map(|parameter| &parameter.variable.ty),
                    Requirement::Parameter,
                );
                checks.add_types(&source.result, Requirement::Result);
            }
        }
        for (index, entry) in checks.types.values_mut().enumerate() {
            entry.own_guard = Some(format_ident!("__{}Guard{index}", choreography.name));
        }
        for projection in projections {
            checks.add_types(
                super::procedure::list_encoded_types(projection),
                Requirement::Data,
            );
            checks.add_types(&projection.procedure.header.result, Requirement::Data);
        }
        checks
    }

    fn add_types<'a>(
        &mut self,
        types: impl IntoIterator<Item = &'a Type>,
        requirement: Requirement,
    ) {
        for ty in types {
            let spelling = format_tokens(ty);
            if !BUILT_IN_TYPES.contains(&spelling.as_str()) {
                let entry = self.types.entry(spelling).or_insert_with(|| CheckedType {
                    ty: ty.clone(),
                    requirement,
                    own_guard: None,
                });
                entry.requirement = requirement.max(entry.requirement);
            }
        }
    }

    /// Returns the spelling of `ty` in generated code.
    pub fn wrap_type(&self, ty: &Type) -> Type {
        let Some(entry) = self.types.get(&format_tokens(ty)) else {
            return ty.clone();
        };
        let guard = entry.own_guard.clone().unwrap_or_else(get_shared_guard);
        let module = &self.module;
        Type::Verbatim(code!(@ty => #module::Checked<#ty, #guard>))
    }

    pub fn wrap_types(&self, projection: &mut Projection) {
        let procedure = &mut projection.procedure;
        let annotations =
            procedure
                .actions
                .iter_mut()
                .filter_map(|action| match &mut action.kind {
                    ActionKind::Local(Effect::Let(_, ty) | Effect::Choose(_, ty), _) => ty.as_mut(),
                    _ => None,
                });
        let types = annotations
            .chain(
                procedure
                    .variables
                    .iter_mut()
                    .flat_map(|variable| &mut variable.ty),
            )
            .chain(procedure.messages.iter_mut().map(|message| &mut message.ty))
            .chain(&mut procedure.header.result);
        types.for_each(|ty| *ty = self.wrap_type(ty));
    }

    /// Returns the guards of the types in public structs, and the one that all other types share.
    pub fn emit_guards(&self) -> (TokenStream, TokenStream) {
        let (mut own_guards, mut dependencies, mut assertions) =
            (Vec::new(), Vec::new(), Vec::new());
        let mut types = Vec::from_iter(&self.types);
        // The first failed assertion is the one that is reported, so a type precedes its containers.
        types.sort_by_key(|(spelling, _)| spelling.len());
        for (spelling, entry) in types {
            let assertion = emit_assertion(&self.module, &entry.ty, spelling, entry.requirement);
            if let Some(guard) = &entry.own_guard {
                own_guards.push(emit_guard(&self.module, guard, &assertion));
                dependencies.push(code!(let _: #guard = [];));
            } else {
                assertions.push(assertion);
            }
        }
        let shared_guard = emit_guard(
            &self.module,
            &get_shared_guard(),
            &code!(#(#dependencies)* #(#assertions)*),
        );
        let probes = emit_probes(&self.module);
        (code!(#probes #(#own_guards)*), shared_guard)
    }
}

/// Returns a public field of the type `checked`, which rustdoc shows as `plain`.
pub(super) fn emit_public_field(
    attributes: &TokenStream,
    name: &impl ToTokens,
    plain: &impl ToTokens,
    checked: &impl ToTokens,
) -> TokenStream {
    code!(@name => #[cfg(doc)] #attributes pub #name: #plain, #[cfg(not(doc))] #attributes pub #name: #checked)
}

/// Returns false if an attribute such as `#[serde(with)]` may replace the traits of the type.
pub(super) fn has_derived_encoding(parameter: &Parameter) -> bool {
    (parameter.attributes.iter()).all(|attribute| attribute.path().is_ident("doc"))
}

/// A constant of `Probe<T>` is the inherent one if `T` has its traits, and otherwise the fallback.
fn emit_probes(module: &Ident) -> TokenStream {
    code! {
        #[allow(dead_code, missing_debug_implementations, non_snake_case, unreachable_pub)]
        mod #module {
            use ::pavane::__private::Data;
            use ::pavane::serde::{Serialize, de::DeserializeOwned};

            pub type Checked<T, Guard> = <Guard as Identity<T>>::Type;
            pub trait Identity<T> { type Type; }
            impl<T> Identity<T> for [(); 0] { type Type = T; }

            pub struct Probe<T>(T);
            impl<T: ::core::fmt::Debug> Probe<T> { pub const IS_DEBUG: bool = true; }
            impl<T: Data> Probe<T> { pub const IS_DATA: bool = true; }
            impl<T: Data + Serialize> Probe<T> { pub const IS_RESULT: bool = true; }
            impl<T: Data + Clone + Serialize + DeserializeOwned> Probe<T> { pub const IS_PARAMETER: bool = true; }

            pub trait Fallback {
                const IS_DEBUG: bool = false;
                const IS_DATA: bool = false;
                const IS_RESULT: bool = false;
                const IS_PARAMETER: bool = false;
            }
            impl<T> Fallback for Probe<T> {}
        }
    }
}

fn emit_guard(module: &Ident, guard: &Ident, assertions: &TokenStream) -> TokenStream {
    code! {
        #[allow(dead_code, unused_imports, non_camel_case_types, clippy::assertions_on_constants)]
        type #guard = [(); { use #module::Fallback as _; #assertions 0 }];
    }
}

fn emit_assertion(
    module: &Ident,
    ty: &Type,
    spelling: &str,
    requirement: Requirement,
) -> TokenStream {
    let (constant, usage, attribute) = match requirement {
        Requirement::Debug => ("IS_DEBUG", "is stored", "data"),
        Requirement::Data => ("IS_DATA", "is sent or stored", "data"),
        Requirement::Result => ("IS_RESULT", "is the result of a request", "data(json)"),
        Requirement::Parameter => ("IS_PARAMETER", "is a parameter of a request", "data(json)"),
    };
    let constant = Ident::new(constant, locate_at(ty));
    let mut message = format!(
        "`{spelling}` {usage}: put `#[pavane::{attribute}]` before the definition of each of your types in it"
    );
    let mut words = spelling.split(|character: char| !character.is_alphanumeric());
    if words.any(|word| word == "Duration") {
        message += "; `Duration` has no encoding, so use an integer, or a struct with `#[pavane(encode_as = u64)]`";
    }
    quote::quote_spanned!(syn::spanned::Spanned::span(ty)=> ::core::assert!(<#module::Probe<#ty>>::#constant, "{}", #message);)
}
