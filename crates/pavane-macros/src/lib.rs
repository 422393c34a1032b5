//! The `choreography!` macro of Pavane, and the `data` attribute. Use them through `pavane`.

#![warn(missing_docs)]

use pavane_compiler::{Options, compile_choreography};
use proc_macro::TokenStream;
use quote::{quote, quote_spanned};

/// Declares a protocol: its roles, node kinds and procedures. `docs/reference/language.md` is the reference.
#[proc_macro]
pub fn choreography(input: TokenStream) -> TokenStream {
    let options = Options {
        broadcast_labels: cfg!(feature = "broadcast-projection"),
    };
    compile_choreography(input.into(), options)
        .into_tokens()
        .into()
}

/// Defines the requests of a protocol apart from its roles, so that a client need not compile those. The
/// protocol's `choreography!` names the enclosing module with `use requests path;`.
#[proc_macro]
pub fn requests(input: TokenStream) -> TokenStream {
    pavane_compiler::compile_requests(input.into()).into()
}

/// Derives what a field, variable or message needs: `Clone`, `Debug`, `PartialEq`, `Eq`, `Schema` and
/// the traits of Borsh. `#[pavane::data(json)]` adds those of serde, for requests and their results,
/// with which the type refuses unknown fields. `#[pavane::data(volatile)]` omits `Schema`, for a type
/// that is never stored or sent.
///
/// A field with `#[since(N)]` or `#[until(N)]` is encoded only in those versions of the cluster.
/// The attributes `#[pavane(added)]`, `#[pavane(renamed_from = "NAME")]` and
/// `#[pavane(migrate_from = OLD_TYPE)]` open stored data of an earlier definition.
/// `#[pavane(encode_as = TYPE)]` encodes the type through another one. See `docs/reference/library.md`.
#[proc_macro_attribute]
pub fn data(arguments: TokenStream, item: TokenStream) -> TokenStream {
    let arguments = proc_macro2::TokenStream::from(arguments);
    let item = proc_macro2::TokenStream::from(item);
    let has_schema =
        arguments.to_string() != "volatile" && !pavane_compiler::has_encoded_type(item.clone());
    let (mut item, mark_errors) = pavane_compiler::expand_marks(item, has_schema);
    let (mut error, mut serde) = (None, None);
    let mut schema = Some(quote!(::pavane::Schema));
    if arguments.to_string() == "json" {
        item = pavane_compiler::deny_unknown_fields(item);
        serde = Some(quote! {
            #[derive(::pavane::serde::Serialize, ::pavane::serde::Deserialize)]
            #[serde(crate = "::pavane::serde")]
        });
    } else if arguments.to_string() == "volatile" {
        schema = None;
    } else if let Some(argument) = arguments.into_iter().next() {
        error = Some(quote_spanned! {argument.span()=>
            ::core::compile_error!("expected `#[pavane::data]`, `#[pavane::data(json)]` or `#[pavane::data(volatile)]`");
        });
    }
    let borsh = (!pavane_compiler::has_encoded_type(item.clone())).then(|| {
        quote! {
            #[derive(::pavane::borsh::BorshSerialize, ::pavane::borsh::BorshDeserialize)]
            #[borsh(crate = "::pavane::borsh")]
        }
    });
    quote! {
        #error
        #mark_errors
        #[derive(Clone, Debug, PartialEq, Eq, #schema)]
        #borsh
        #serde
        #item
    }
    .into()
}

/// Derives `pavane::Schema`, for a type that derives the traits of Borsh without `#[pavane::data]`,
/// with `#[borsh(crate = "pavane::borsh")]`. With `#[pavane(encode_as = TYPE)]` it implements those traits too.
#[proc_macro_derive(Schema, attributes(pavane))]
pub fn derive_schema(item: TokenStream) -> TokenStream {
    pavane_compiler::derive_schema(item.into()).into()
}
