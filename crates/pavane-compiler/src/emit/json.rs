//! Makes the JSON form of a `#[pavane::data(json)]` type refuse unknown fields.
//!
//! A node notices the fields that serde ignores while it parses, but not those in the contents that
//! serde buffers for `tag`, `untagged` and `flatten`.

use super::schema::get_type_name;
use proc_macro2::{TokenStream, TokenTree};
use quote::ToTokens;
use syn::{Attribute, Data, DeriveInput, Fields, parse_quote};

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

/// Returns `item` with the `serde` attributes that refuse unknown fields in it.
pub fn deny_unknown_fields(item: TokenStream) -> TokenStream {
    let Ok(mut input) = syn::parse2::<DeriveInput>(item.clone()) else {
        return item;
    };
    let attributes = input.attrs.clone();
    let has_tag = has_option(&attributes, &["tag"]) && !has_option(&attributes, &["content"]);
    let mut flattened = Vec::new();
    let mut add_flattened = |fields: &Fields| {
        let fields = fields
            .iter()
            .filter(|field| has_option(&field.attrs, &["flatten"]));
        flattened.extend(fields.map(|field| field.ty.clone()));
    };
    match &mut input.data {
        Data::Struct(data) if !has_tag => add_flattened(&data.fields),
        // Serde writes the tag of a struct, and would refuse it as unknown.
        Data::Struct(_) | Data::Union(_) => return item,
        Data::Enum(data) => {
            for variant in &mut data.variants {
                add_flattened(&variant.fields);
                let own_options = ["with", "deserialize_with", "other", "untagged"];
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
    // A flattened map takes all other fields.
    if has_option(&attributes, &["deny_unknown_fields"])
        || flattened
            .iter()
            .any(|ty| get_type_name(ty).ends_with("Map"))
    {
        return input.into_token_stream();
    }
    let mut error = TokenStream::new();
    if let Some(ty) = flattened.first() {
        let message = "serde ignores unknown fields beside a flattened one; remove `flatten` or, if this is a struct, put `#[serde(deny_unknown_fields)]` before the enclosing type";
        error = syn::Error::new_spanned(ty, message).into_compile_error();
    } else {
        input
            .attrs
            .push(parse_quote!(#[serde(deny_unknown_fields)]));
    }
    [input.into_token_stream(), error].into_iter().collect()
}
