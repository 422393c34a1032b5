//! The code that hashes the structure of types, against `pavane-core`'s `schema` module.

use crate::source_text::format_tokens;
use proc_macro2::TokenStream;
use syn::{Attribute, Data, DeriveInput, Fields, GenericArgument, PathArguments, Type};

/// Lists the types that `ty` is spelled with.
fn list_arguments(ty: &Type) -> Vec<&Type> {
    match ty {
        Type::Array(array) => vec![&array.elem],
        Type::Slice(slice) => vec![&slice.elem],
        Type::Group(group) => vec![&group.elem],
        Type::Paren(parenthesized) => vec![&parenthesized.elem],
        Type::Tuple(tuple) => tuple.elems.iter().collect(),
        Type::Path(path) => {
            let mut types = Vec::new();
            for segment in &path.path.segments {
                if let PathArguments::AngleBracketed(arguments) = &segment.arguments {
                    types.extend(arguments.args.iter().filter_map(|argument| match argument {
                        GenericArgument::Type(ty) => Some(ty),
                        _ => None,
                    }));
                }
            }
            types
        }
        _ => Vec::new(),
    }
}

/// Adds `ty` to `hasher`: its schema or, if it has none, its spelling and its arguments.
fn emit_type(ty: &Type) -> TokenStream {
    let spelling = format_tokens(ty);
    // An argument that is one identifier may be a constant, which is no type. Those are uppercase.
    let arguments = list_arguments(ty).into_iter().filter(|argument| {
        let text = format_tokens(argument);
        !text.rsplit("::").next().is_some_and(is_constant_name)
    });
    let arguments = arguments.map(emit_type);
    code! {
        if !<::pavane::__private::TypeProbe<#ty>>::add_type(hasher) {
            hasher.add_text(#spelling);
            #(#arguments)*
        }
    }
}

fn is_constant_name(name: &str) -> bool {
    let is_allowed = |character: char| character.is_alphanumeric() || character == '_';
    name.chars().all(is_allowed) && !name.chars().any(char::is_lowercase)
}

/// Returns a closure that runs `statements` on a `hasher`.
fn emit_closure(statements: TokenStream) -> TokenStream {
    code! {
        |#[allow(unused_variables)] hasher| {
            #[allow(unused_imports)]
            use ::pavane::__private::OpaqueType as _;
            #statements
        }
    }
}

/// Returns a constant expression of the type `SchemaHash`.
pub(super) fn emit_schema_hash<'a>(types: impl Iterator<Item = &'a Type>) -> TokenStream {
    let closure = emit_closure(types.map(emit_type).collect());
    code!(::pavane::__private::SchemaHash::new(#closure))
}

/// Lists the options of the `borsh` attributes that change the encoding.
fn list_borsh_options(attributes: &[Attribute]) -> Vec<String> {
    let attributes = attributes.iter();
    let lists = attributes
        .filter(|attribute| attribute.path().is_ident("borsh"))
        .filter_map(|attribute| attribute.meta.require_list().ok());
    let options = lists.map(|list| format_tokens(&list.tokens));
    options.filter(|text| !text.starts_with("crate")).collect()
}

fn emit_fields(fields: &Fields) -> TokenStream {
    let emit_field = |field: &syn::Field| {
        let options = list_borsh_options(&field.attrs).join(",");
        let text = format!("field {} {options}", format_tokens(&field.ident));
        let ty = emit_type(&field.ty);
        (options != "skip").then(|| code!(hasher.add_text(#text); #ty))
    };
    fields.iter().filter_map(emit_field).collect()
}

/// Returns the implementation of `Schema` for a struct or an enum. The names of fields and variants
/// count, so that a swap of two with the same type is a change. The name of the type does not.
pub fn derive_schema(item: TokenStream) -> TokenStream {
    let mut input: DeriveInput = match syn::parse2(item) {
        Ok(input) => input,
        Err(error) => return error.into_compile_error(),
    };
    let options = list_borsh_options(&input.attrs).join(",");
    let contents = match &input.data {
        Data::Struct(data) => emit_fields(&data.fields),
        Data::Enum(data) => {
            let emit_variant = |variant: &syn::Variant| {
                let discriminant = variant.discriminant.as_ref().map(|pair| &pair.1);
                let text = format!("variant {} {}", variant.ident, format_tokens(&discriminant));
                let fields = emit_fields(&variant.fields);
                code!(hasher.add_text(#text); #fields)
            };
            data.variants.iter().map(emit_variant).collect()
        }
        Data::Union(data) => {
            let error = syn::Error::new(data.union_token.span, "a union has no schema");
            return error.into_compile_error();
        }
    };
    // A parameter that only types without a schema use counts too.
    let parameters = input
        .generics
        .type_params()
        .map(|parameter| &parameter.ident);
    let contents = code!(#(<#parameters as ::pavane::Schema>::describe_schema(hasher);)* #contents);
    for parameter in input.generics.type_params_mut() {
        parameter.bounds.push(syn::parse_quote!(::pavane::Schema));
    }
    let (parameters, arguments, where_clause) = input.generics.split_for_impl();
    let (name, closure) = (
        &input.ident,
        emit_closure(code!(hasher.add_text(#options); #contents)),
    );
    code! {
        #[automatically_derived]
        impl #parameters ::pavane::Schema for #name #arguments #where_clause {
            fn describe_schema(hasher: &mut ::pavane::SchemaHasher) {
                hasher.add_definition::<Self>(#closure);
            }
        }
    }
}
