//! Roles and node kinds.

use super::procedure::ProcedureEmitter;
use super::schema::{emit_describe_fields, list_rust_attributes};
use super::type_check::{TypeChecks, emit_public_field};
use super::{emit_documented, emit_in_child_module};
use crate::ast::{Cardinality, Choreography, Field, FieldKind, Role, Trigger};
use crate::check::Roles;
use crate::program::Procedure;
use crate::source_text::format_tokens;
use proc_macro2::TokenStream;
use quote::ToTokens;
use std::collections::BTreeMap;
use syn::Type;
use syn::ext::IdentExt;

fn emit_field_type(field: &Field, roles: &Roles) -> TokenStream {
    match &field.ty {
        Type::Path(ty) if field.kind == FieldKind::Include => {
            roles.get_path(&ty.path).into_token_stream()
        }
        ty => ty.to_token_stream(),
    }
}

/// Returns the name of `field` in the role's struct. No code can use a field that a version discards.
fn get_rust_name(field: &Field) -> syn::Ident {
    match field.versions.contains(u16::MAX) {
        true => field.name.clone(),
        false => quote::format_ident!("__discarded_{}", field.name),
    }
}

/// Returns the struct of `role`, and its trait implementations.
pub(super) fn emit_role(
    role: &Role,
    roles: &Roles,
    type_checks: &TypeChecks,
) -> (TokenStream, TokenStream) {
    let (name, name_text) = (&role.name, role.name.to_string());
    let attributes = emit_documented(
        &list_rust_attributes(&role.attributes),
        &format!("The state of one member of the role `{name}`."),
    );
    let fields = role.fields.iter().map(|field| {
        let (name, ty) = (&get_rust_name(field), emit_field_type(field, roles));
        let attributes = emit_documented(
            &list_rust_attributes(&field.attributes),
            &format!("The field `{name}`."),
        );
        match field.kind {
            FieldKind::Include | FieldKind::Parameter => code!(@name => #attributes pub #name: #ty),
            _ => emit_public_field(&attributes, name, &ty, &type_checks.wrap_type(&field.ty)),
        }
    });
    let definition = code! {
        #attributes
        #[derive(Debug)]
        pub struct #name { #(#fields),* }
    };

    let list_fields = |kind| role.fields.iter().filter(move |field| field.kind == kind);
    let included_names: Vec<_> = list_fields(FieldKind::Include)
        .map(|field| &field.name)
        .collect();
    let included_types: Vec<_> = list_fields(FieldKind::Include)
        .map(|field| &field.ty)
        .collect();
    let parameters = list_fields(FieldKind::Parameter).map(|field| {
        let (ty, name) = (&field.ty, field.name.unraw().to_string());
        code!(pavane_core::ParameterInfo::of::<#ty>(#name))
    });
    let parameter_visits = list_fields(FieldKind::Parameter).map(|field| {
        let (name, ty) = (&field.name, &field.ty);
        let text = format!("{name_text}.{}", name.unraw());
        code!(visit(#text, <#ty as pavane_core::Parameter>::get_bits(&self.#name));)
    });
    let initializers = role
        .fields
        .iter()
        .map(|field| emit_initializer(&name_text, field));
    let visits = role
        .fields
        .iter()
        .map(|field| emit_visit(&name_text, field));
    let durable_visits = role.fields.iter().map(|field| {
        let name = &field.name;
        match field.kind {
            FieldKind::Durable => emit_visit(&name_text, field),
            FieldKind::Include => {
                code!(pavane_core::RoleState::visit_durable_fields(&mut self.#name, visit);)
            }
            _ => TokenStream::new(),
        }
    });
    let durable_scans = role.fields.iter().map(|field| {
        let name = &get_rust_name(field);
        match field.kind {
            FieldKind::Durable => {
                let value = code!(@field.ty => &mut self.#name);
                code!(scan.add_field(pavane_core::Field::Durable(#value));)
            }
            FieldKind::Include => {
                code!(pavane_core::RoleState::scan_durable_fields(&mut self.#name, scan);)
            }
            _ => TokenStream::new(),
        }
    });
    let (family, ordered_impl) = match role.cardinality {
        Cardinality::Single => (code!(Single), None),
        Cardinality::Family => (code!(Unordered), None),
        Cardinality::Ordered => (
            code!(Ordered),
            Some(code!(impl pavane_core::Ordered for #name {})),
        ),
    };
    let describe_fields = emit_describe_fields(role, type_checks);
    let implementations = code! {
        impl pavane_core::Role for #name {
            const INFO: pavane_core::RoleInfo = pavane_core::RoleInfo {
                name: #name_text,
                id: pavane_core::RoleId::new(#name_text),
                declaration: pavane_core::Declaration::of::<Self>(::core::module_path!()),
                family: pavane_core::Family::#family,
                includes: &[#(<#included_types as pavane_core::Role>::INFO),*],
                parameters: &[#(#parameters),*],
            };

            fn create(parameters: &pavane_core::Parameters) -> Self {
                Self { #(#initializers),* }
            }

            fn register_parts<RootProtocol: pavane_core::Protocol>(
                parts: &mut ::std::vec::Vec<&'static pavane_core::PartInfo>,
            ) {
                RootProtocol::register_parts::<Self>(parts);
                #(<#included_types as pavane_core::Role>::register_parts::<RootProtocol>(parts);)*
            }
        }

        impl pavane_core::RoleState for #name {
            fn find_role(&mut self, id: pavane_core::RoleId) -> ::core::option::Option<&mut dyn ::core::any::Any> {
                if id == <Self as pavane_core::Role>::INFO.id {
                    return ::core::option::Option::Some(self);
                }
                ::core::option::Option::None
                    #(.or_else(|| pavane_core::RoleState::find_role(&mut self.#included_names, id)))*
            }

            fn collect_gauges(&self, gauges: &mut ::std::vec::Vec<pavane_core::Gauge>) {
                #[allow(unused_imports)]
                use pavane_core::{DefaultGauges as _, Gauges as _};
                gauges.extend(self.list_gauges());
                #(pavane_core::RoleState::collect_gauges(&self.#included_names, gauges);)*
            }

            fn list_roles<'a>(&'a self, roles: &mut ::std::vec::Vec<&'a dyn ::core::any::Any>) {
                roles.push(self);
                #(pavane_core::RoleState::list_roles(&self.#included_names, roles);)*
            }

            fn visit_fields(&mut self, visit: &mut dyn FnMut(&'static str, pavane_core::Field)) {
                #(#visits)*
            }

            fn visit_parameters(&self, visit: &mut dyn FnMut(&'static str, u128)) {
                #(#parameter_visits)*
                #(pavane_core::RoleState::visit_parameters(&self.#included_names, visit);)*
            }

            #[allow(unused_variables)]
            fn visit_durable_fields(&mut self, visit: &mut dyn FnMut(&'static str, pavane_core::Field)) {
                #(#durable_visits)*
            }

            #[inline]
            fn scan_durable_fields(&mut self, scan: &mut pavane_core::FieldScan) {
                #(#durable_scans)*
            }

            #describe_fields
        }

        #ordered_impl
    };
    (definition, implementations)
}

fn emit_initializer(role_name: &str, field: &Field) -> TokenStream {
    let (name, ty) = (&get_rust_name(field), &field.ty);
    let value = match (field.kind, &field.initializer) {
        (FieldKind::Include, _) => code!(<#ty as pavane_core::Role>::create(parameters)),
        (FieldKind::Parameter, Some(default)) => {
            let field_name = name.unraw().to_string();
            code!(parameters.get_or(#role_name, #field_name, #default))
        }
        (_, Some(value)) => value.to_token_stream(),
        (_, None) => code!(<#ty as ::core::default::Default>::default()),
    };
    code!(#name: #value)
}

fn emit_visit(role_name: &str, field: &Field) -> TokenStream {
    let name = &get_rust_name(field);
    let text = format!("{role_name}.{}", field.name.unraw());
    // A missing trait is reported at the type of the field.
    let value = code!(@field.ty => &mut self.#name);
    match field.kind {
        FieldKind::Volatile => code!(visit(#text, pavane_core::Field::Volatile(#value));),
        FieldKind::Durable => code!(visit(#text, pavane_core::Field::Durable(#value));),
        FieldKind::Include => code!(pavane_core::RoleState::visit_fields(#value, visit);),
        FieldKind::Parameter => TokenStream::new(),
    }
}

/// Returns the fields `roles` and `requests` of the `ProtocolInfo`.
pub(super) fn emit_protocol_roles(
    choreography: &Choreography,
    roles: &Roles,
    emitters: &[ProcedureEmitter],
) -> TokenStream {
    let procedures = emitters.iter().map(|emitter| &emitter.projection.procedure);
    let bound = procedures.clone().flat_map(|procedure| &procedure.names);
    let declared = choreography
        .roles
        .iter()
        .map(|role| role.name.clone().into());
    let paths = (bound.map(|name| name.role.clone()))
        .chain(
            choreography
                .used_roles
                .iter()
                .map(|path| roles.get_path(path)),
        )
        .chain(declared);
    let paths = BTreeMap::from_iter(paths.map(|path| (format_tokens(&path), path))).into_values();
    let mut requests = Vec::from_iter(
        procedures.filter(|procedure| matches!(procedure.header.trigger, Trigger::Request)),
    );
    // The variants of a procedure are adjacent.
    requests.dedup_by_key(|procedure| procedure.header.name.clone());
    let requests = requests.into_iter().map(|procedure| {
        let name = procedure.header.name.unraw().to_string();
        let role = &procedure[Procedure::INITIATOR].role;
        code!((#name, <#role as pavane_core::Role>::INFO.id))
    });
    code! {
        roles: &[#(<#paths as pavane_core::Role>::INFO),*],
        requests: &[#(#requests),*],
    }
}

/// Returns the module `nodes` and the function `describe_system`, if there are `node` items.
pub(super) fn emit_nodes(choreography: &Choreography, roles: &Roles) -> TokenStream {
    if choreography.nodes.is_empty() {
        return TokenStream::new();
    }
    let protocol = &choreography.name;
    let (mut functions, mut kinds) = (Vec::new(), Vec::new());
    for node in &choreography.nodes {
        let (name, name_text) = (&node.name, node.name.unraw().to_string());
        let mut attributes = node.attributes.clone();
        let [is_optional, is_scalable, is_removable] = ["optional", "scalable", "removable"].map(|flag| {
            let is_flag = |attribute: &mut syn::Attribute| {
                matches!(&attribute.meta, syn::Meta::Path(path) if path.is_ident(flag))
            };
            attributes.extract_if(.., is_flag).count() > 0
        });
        let attributes = emit_documented(&attributes, &format!("Returns the node kind `{name}`."));
        let paths: Vec<_> = node
            .roles
            .iter()
            .map(|hosted| roles.get_path(&hosted.role))
            .collect();
        let inner_paths = paths.iter().map(|path| emit_in_child_module(path, ""));
        let flags: Vec<_> = node
            .roles
            .iter()
            .map(|hosted| hosted.is_replicated)
            .collect();
        functions.push(code! {
            #attributes
            pub fn #name() -> ::pavane::NodeKind {
                ::pavane::NodeKind::new(#name_text) #(.add_role::<#protocol, #inner_paths>(#flags))*
            }
        });
        kinds.push(code! {
            pavane_core::KindInfo {
                name: #name_text,
                roles: &[#(pavane_core::HostedRole { info: <#paths as pavane_core::Role>::INFO, is_replicated: #flags }),*],
                is_optional: #is_optional,
                is_scalable: #is_scalable,
                is_removable: #is_removable,
            }
        });
    }
    code! {
        /// The node kinds, each with the code of its own roles only.
        pub mod nodes {
            use super::*;

            #(#functions)*
        }

        /// Returns the protocol and its node kinds, without their code.
        pub fn describe_system() -> ::pavane::System {
            use ::pavane::__private as pavane_core;
            const {
                ::pavane::System {
                    protocol: <#protocol as pavane_core::Protocol>::INFO,
                    kinds: &[#(#kinds),*],
                    build: ::core::option::Option::None,
                }
            }
        }
    }
}
