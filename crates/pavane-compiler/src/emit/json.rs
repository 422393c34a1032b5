//! Makes the JSON form of a `#[pavane::data(json)]` type refuse unknown fields.
//!
//! A node notices the fields that serde ignores while it parses, but not those in the contents that
//! serde buffers for `tag`, `untagged` and `flatten`.

use super::schema::get_type_name;
use proc_macro2::{TokenStream, TokenTree};
use quote::ToTokens;
use syn::{Attribute, Data, DeriveInput, Field, Fields, parse_quote};

/// Returns whether a `serde` attribute among `attributes` has one of the options `names`.
fn has_option(attributes: &[Attribute], names: &[&str]) -> bool {
    let lists = (attributes.iter())
        .filter(|attribute| attribute.path().is_ident("serde"))
        .filter_map(|attribute| attribute.meta.require_list().ok());
    let mut tokens = lists.flat_map(|list| list.tokens.clone());
    tokens.any(
        |token| matches!(token, TokenTree::Ident(ident) if names.iter().any(|name| ident == name)),
    )
}

/// Lets `field` be `Some` of a `null`, if its `None` is omitted.
fn allow_present_null(field: &mut Field) {
    let omits_none = |attribute: &Attribute| {
        attribute
            .to_token_stream()
            .to_string()
            .contains("Option::is_none\"")
    };
    if field.attrs.iter().any(omits_none)
        && !has_option(
            &field.attrs,
            &["with", "serialize_with", "bound", "flatten"],
        )
    {
        let function = "::pavane::__private::serialize_present_value";
        (field.attrs).push(parse_quote!(#[serde(serialize_with = #function)]));
    }
}

/// Returns `item` with the `serde` attributes that refuse unknown fields in it.
pub fn deny_unknown_fields(item: TokenStream) -> TokenStream {
    let Ok(mut input) = syn::parse2::<DeriveInput>(item.clone()) else {
        return item;
    };
    let attributes = input.attrs.clone();
    let has_tag = has_option(&attributes, &["tag"]) && !has_option(&attributes, &["content"]);
    let is_denied = has_option(&attributes, &["deny_unknown_fields"]);
    let (mut has_flattened, mut errors) = (false, TokenStream::new());
    let is_generic = input.generics.type_params().next().is_some();
    let mut add_flattened = |fields: &mut Fields| {
        // Serde infers no bound for a field with `serialize_with`.
        if !is_generic {
            fields.iter_mut().for_each(allow_present_null);
        }
        let is_flattened = |field: &&mut Field| has_option(&field.attrs, &["flatten"]);
        let mut flattened = Vec::from_iter(fields.iter_mut().filter(is_flattened));
        has_flattened |= !flattened.is_empty();
        match &mut flattened[..] {
            _ if is_denied => {}
            [] => {}
            // A map takes all other fields.
            [field] if get_type_name(&field.ty).ends_with("Map") => {}
            [field] if !is_generic && !has_option(&field.attrs, &["with", "deserialize_with"]) => {
                let function = "::pavane::__private::deserialize_other_fields";
                (field.attrs).push(parse_quote!(#[serde(deserialize_with = #function)]));
            }
            [field, ..] => {
                let message = "serde ignores unknown fields beside this flattened one; remove `flatten`, or put `#[serde(deny_unknown_fields)]` before the enclosing type if it flattens only structs, or use `#[pavane::data]` and derive serde's traits for it and for each flattened enum";
                errors.extend(syn::Error::new_spanned(&field.ty, message).into_compile_error());
            }
        }
    };
    match &mut input.data {
        Data::Struct(data) if !has_tag => add_flattened(&mut data.fields),
        // Serde writes the tag of a struct, and would refuse it as unknown.
        Data::Struct(_) | Data::Union(_) => return item,
        Data::Enum(data) => {
            for variant in &mut data.variants {
                add_flattened(&mut variant.fields);
                let own_options = [
                    "with",
                    "deserialize_with",
                    "other",
                    "untagged",
                    "skip",
                    "skip_deserializing",
                ];
                // Serde ignores every field beside the tag of a unit variant, whatever the attributes.
                if has_tag
                    && variant.fields == Fields::Unit
                    && !has_option(&variant.attrs, &own_options)
                {
                    let function = "::pavane::__private::deserialize_no_fields";
                    variant
                        .attrs
                        .push(parse_quote!(#[serde(deserialize_with = #function)]));
                }
            }
        }
    }
    if !is_denied && !has_flattened {
        (input.attrs).push(parse_quote!(#[serde(deny_unknown_fields)]));
    }
    [input.into_token_stream(), errors].into_iter().collect()
}
