//! Gives each field of a `#[pavane::data]` type that has `#[since(N)]` or `#[until(N)]` its encoding.

use crate::versions::Versions;
use proc_macro2::TokenStream;
use quote::ToTokens;
use syn::{Data, DeriveInput, Field, parse_quote};

/// The type whose functions encode a marked field.
pub(super) const MARKED_FIELD_PATH: &str = "::pavane::__private::MarkedField";

/// Returns whether `field` has marks, and replaces them by the attributes of the derives.
fn expand_field(field: &mut Field, has_schema: bool) -> syn::Result<bool> {
    let versions = Versions::take_marks(&mut field.attrs)?;
    let Some(span) = versions.mark_span else {
        return Ok(false);
    };
    if field.ident.is_none() || !has_schema {
        let message = "only a named field of a type that is sent or stored can have a mark";
        return Err(syn::Error::new(span, message));
    }
    let bits = versions.to_bits();
    let [serialize, deserialize] =
        ["serialize", "deserialize"].map(|name| format!("{MARKED_FIELD_PATH}::<{bits}>::{name}"));
    field.attrs.extend([
        parse_quote!(#[pavane(versions = #bits)]),
        parse_quote!(#[borsh(serialize_with = #serialize, deserialize_with = #deserialize)]),
    ]);
    Ok(true)
}

/// Returns the struct or enum `item` without its marks, and the errors of those. `has_schema` is false
/// for a type whose fields are never sent or stored.
pub fn expand_marks(item: TokenStream, has_schema: bool) -> (TokenStream, TokenStream) {
    let Ok(mut input) = syn::parse2::<DeriveInput>(item.clone()) else {
        return (item, TokenStream::new());
    };
    let mut results = Vec::new();
    let mut expand_fields = |fields: &mut syn::Fields| {
        results.extend(
            fields
                .iter_mut()
                .map(|field| expand_field(field, has_schema)),
        );
    };
    let mut other_attributes = vec![&mut input.attrs];
    match &mut input.data {
        Data::Struct(data) => expand_fields(&mut data.fields),
        Data::Enum(data) => {
            for variant in &mut data.variants {
                expand_fields(&mut variant.fields);
                other_attributes.push(&mut variant.attrs);
            }
        }
        Data::Union(_) => {}
    }
    results.extend(other_attributes.into_iter().map(|attributes| {
        let message = "a type or variant takes no mark; mark its fields, or define a second type and send it in statements with that mark";
        let span = Versions::take_marks(attributes)?.mark_span;
        span.map_or(Ok(false), |span| Err(syn::Error::new(span, message)))
    }));
    if results.iter().all(|result| matches!(result, Ok(false))) {
        return (item, TokenStream::new());
    }
    let errors = results.into_iter().filter_map(Result::err);
    (
        input.into_token_stream(),
        errors.map(syn::Error::into_compile_error).collect(),
    )
}
