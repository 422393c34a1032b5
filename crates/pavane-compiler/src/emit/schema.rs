//! The code that describes the structure of types, against `pavane-core`'s `schema` module.

use super::type_check::TypeChecks;
use crate::ast::{FieldKind, Role};
use crate::source_text::format_tokens;
use proc_macro2::TokenStream;
use quote::ToTokens;
use std::collections::BTreeMap;
use syn::ext::IdentExt;
use syn::parse::Parse;
use syn::spanned::Spanned;
use syn::{
    Attribute, Data, DeriveInput, Expr, Fields, GenericArgument, Ident, LitInt, LitStr,
    PathArguments, Token, Type,
};

/// Lists the types that `ty` is spelled with.
pub(super) fn list_arguments(ty: &Type) -> Vec<&Type> {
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

/// Like [`list_arguments`]. An argument that is one identifier may be a constant, which is no type.
/// Those are uppercase.
fn list_type_arguments(ty: &Type) -> impl Iterator<Item = &Type> {
    list_arguments(ty).into_iter().filter(|argument| {
        let text = format_tokens(argument);
        !text.rsplit("::").next().is_some_and(is_constant_name)
    })
}

/// Returns the name of `ty` without its path and arguments.
pub(super) fn get_type_name(ty: &Type) -> String {
    match ty {
        Type::Path(path) => format_tokens(&path.path.segments.last().map(|segment| &segment.ident)),
        Type::Group(group) => get_type_name(&group.elem),
        Type::Tuple(_) => "tuple".to_owned(),
        ty => format_tokens(ty),
    }
}

/// Gives `hasher` the decoders of `ty` and of the types in its spelling.
fn emit_decoders(ty: &Type) -> TokenStream {
    let arguments = list_type_arguments(ty).map(emit_decoders);
    code!(<::pavane::__private::TypeProbe<#ty>>::add_decoder(hasher); #(#arguments)*)
}

/// Adds `ty` to `hasher`, with the decoders that conversions need.
fn emit_stored_type(ty: &Type) -> TokenStream {
    let decoders = emit_decoders(ty);
    code!(#decoders hasher.add_type::<#ty>();)
}

/// Rejects a `SpillSequence` in the spelling of `ty`. Only a durable field retains its payloads.
fn reject_spill_sequences(ty: &Type) -> TokenStream {
    if get_type_name(ty) == "SpillSequence" {
        let message = "a `SpillSequence` keeps its payloads in the node's log, so it must be a `durable` field itself; use `Sequence`";
        return syn::Error::new_spanned(ty, message).into_compile_error();
    }
    list_type_arguments(ty)
        .map(reject_spill_sequences)
        .collect()
}

fn reject_interior_mutability(ty: &Type) -> TokenStream {
    code!(@ty => <::pavane::__private::TypeProbe<#ty>>::reject_interior_mutability();)
}

/// Rejects a timer in `ty`, which is stored or sent. The test does not see through a `BTreeMap`, so it
/// is repeated for each argument.
fn reject_timers(ty: &Type) -> TokenStream {
    let arguments = list_type_arguments(ty).map(reject_timers);
    code!(@ty => <::pavane::__private::TypeProbe<#ty>>::reject_timers(); #(#arguments)*)
}

/// Rejects what the encoding of a volatile field, a variable or a message does not preserve.
fn emit_assertions(ty: &Type) -> TokenStream {
    [reject_interior_mutability(ty), reject_spill_sequences(ty)]
        .into_iter()
        .collect()
}

/// Returns a closure that adds the types that a durable field of the type `ty` stores.
fn emit_durable_type(ty: &Type, checked: &Type) -> TokenStream {
    let assertion = code!(@ty => <::pavane::__private::TypeProbe<#ty>>::verify_durable_type(););
    let arguments = list_arguments(strip_group(ty));
    let errors = (arguments.into_iter().map(reject_spill_sequences)).chain([reject_timers(ty)]);
    let decoders = list_type_arguments(strip_group(ty)).map(emit_decoders);
    emit_closure(code! {
        #assertion #(#errors)* #(#decoders)*
        <#checked as ::pavane::DurableSchema>::describe_records(hasher);
    })
}

/// Removes the invisible delimiters around a type that is the argument of a macro.
fn strip_group(ty: &Type) -> &Type {
    match ty {
        Type::Group(group) => strip_group(&group.elem),
        ty => ty,
    }
}

/// The options of the `pavane` attributes of one item.
#[derive(Default)]
struct Options {
    /// The value of an added field in older data.
    added: Option<TokenStream>,
    /// The `VersionRange` of a field with marks, which `#[pavane::data]` has replaced.
    version_bits: Option<LitInt>,
    renamed_from: Option<LitStr>,
    migrate_from: Option<Type>,
    encode_as: Option<Type>,
    legacy_ids: Vec<u32>,
    legacy_enums: Vec<String>,
    /// The name and type of each retired field, and the function that takes its value.
    migrations: Vec<(Ident, Type, Expr)>,
}

impl Options {
    /// Parses `attributes`, which may hold the options whose syntax is in `allowed`.
    fn parse(attributes: &[Attribute], allowed: &[&str]) -> syn::Result<Self> {
        let mut options = Self::default();
        for attribute in attributes
            .iter()
            .filter(|attribute| is_pavane_attribute(attribute))
        {
            attribute.parse_nested_meta(|meta| {
                let name = format_tokens(&meta.path);
                if name == "versions" && allowed.contains(&"added") {
                    options.version_bits = Some(meta.value()?.parse()?);
                    return Ok(());
                }
                if !allowed
                    .iter()
                    .any(|syntax| syntax.split([' ', '(']).next() == Some(&name))
                {
                    return Err(meta.error(match allowed {
                        [] => "only a `durable` field takes a `pavane` attribute".to_owned(),
                        _ => format!("expected `{}`", allowed.join("` or `")),
                    }));
                }
                match name.as_str() {
                    "added" if meta.input.peek(Token![=]) => {
                        options.added = Some(meta.value()?.parse::<Expr>()?.into_token_stream());
                    }
                    "added" => {
                        options.added =
                            Some(code!(@meta.path => ::core::default::Default::default()))
                    }
                    "renamed_from" => options.renamed_from = Some(meta.value()?.parse()?),
                    "migrate_from" => options.migrate_from = Some(meta.value()?.parse()?),
                    "encode_as" => options.encode_as = Some(meta.value()?.parse()?),
                    "legacy_types" => {
                        let content;
                        syn::parenthesized!(content in meta.input);
                        for id in content.parse_terminated(LitInt::parse, Token![,])? {
                            options.legacy_ids.push(id.base10_parse()?);
                        }
                    }
                    "legacy_enums" => {
                        let content;
                        syn::parenthesized!(content in meta.input);
                        let names = content.parse_terminated(Ident::parse, Token![,])?;
                        (options.legacy_enums).extend(names.iter().map(Ident::to_string));
                    }
                    _ => {
                        let content;
                        syn::parenthesized!(content in meta.input);
                        let (name, _, ty) = (
                            content.parse()?,
                            content.parse::<Token![:]>()?,
                            content.parse()?,
                        );
                        content.parse::<Token![=>]>()?;
                        options.migrations.push((name, ty, content.parse()?));
                    }
                }
                Ok(())
            })?;
        }
        Ok(options)
    }

    fn emit_previous_name(&self) -> Option<TokenStream> {
        self.renamed_from
            .as_ref()
            .map(|name| code!(hasher.set_previous_name(#name);))
    }
}

const RENAMED_SYNTAX: &str = "renamed_from = \"NAME\"";
const LEGACY_SYNTAX: &str = "legacy_types(ID, ...)";
const TYPE_SYNTAX: [&str; 2] = ["migrate_from = OLD_TYPE", "encode_as = TYPE"];

fn is_pavane_attribute(attribute: &Attribute) -> bool {
    attribute.path().is_ident("pavane")
}

/// Rejects a cycle of `renamed_from` among `items`, which are names with their attributes. Data from
/// before and after such a change has the same names.
fn reject_renaming_cycle<'a>(
    items: impl Iterator<Item = (&'a Ident, &'a Vec<Attribute>)>,
) -> syn::Result<()> {
    let previous_names = BTreeMap::from_iter(items.filter_map(|(name, attributes)| {
        let options = Options::parse(attributes, &["added", RENAMED_SYNTAX]).ok()?;
        let name = name.unraw().to_string();
        let previous = options
            .renamed_from
            .filter(|previous| previous.value() != name)?;
        Some((name, previous))
    }));
    for (name, previous) in &previous_names {
        let chain = std::iter::successors(Some(previous), |name| previous_names.get(&name.value()));
        if chain
            .take(previous_names.len())
            .any(|previous| previous.value() == *name)
        {
            let message = "these `renamed_from` attributes form a cycle, so stored data does not show whether it precedes them; deploy a temporary name first";
            return Err(syn::Error::new_spanned(previous, message));
        }
    }
    Ok(())
}

/// Lists the attributes of a role or of its field that rustc is to see.
pub(super) fn list_rust_attributes(attributes: &[Attribute]) -> Vec<Attribute> {
    attributes
        .iter()
        .filter(|attribute| !is_pavane_attribute(attribute))
        .cloned()
        .collect()
}

/// Returns the method `RoleState::describe_fields` of `role`.
pub(super) fn emit_describe_fields(role: &Role, type_checks: &TypeChecks) -> TokenStream {
    let qualify = |name: String| {
        if name.contains('.') {
            name
        } else {
            format!("{}.{name}", role.name)
        }
    };
    let emit_field = |field: &crate::ast::Field| {
        let allowed = (field.kind == FieldKind::Durable).then_some(RENAMED_SYNTAX);
        let (options, name) = (
            Options::parse(&field.attributes, allowed.as_slice())?,
            &field.name,
        );
        Ok(match field.kind {
            FieldKind::Parameter => TokenStream::new(),
            FieldKind::Volatile => emit_assertions(&field.ty),
            FieldKind::Include => {
                code!(::pavane::__private::RoleState::describe_fields(&self.#name, schema);)
            }
            FieldKind::Durable => {
                let (name, describe) = (
                    qualify(name.unraw().to_string()),
                    emit_durable_type(&field.ty, &type_checks.wrap_type(&field.ty)),
                );
                let previous_name = match options.renamed_from.map(|name| qualify(name.value())) {
                    Some(name) => code!(::core::option::Option::Some(#name)),
                    None => code!(::core::option::Option::None),
                };
                let (versions, line) = (
                    field.versions.emit_range(),
                    field.name.span().start().line as u32,
                );
                code!(schema.add_field(#name, #previous_name, #versions, (::core::file!(), #line), #describe);)
            }
        })
    };
    let emit_migration = |(name, ty, function): (Ident, Type, Expr)| {
        let (name, describe) = (
            qualify(name.unraw().to_string()),
            emit_durable_type(&ty, &ty),
        );
        code!(schema.add_migration::<Self, #ty>(#name, #describe, #function);)
    };
    let syntax = [
        "migrate(FIELD: OLD_TYPE => FUNCTION)",
        LEGACY_SYNTAX,
        "legacy_enums(NAME, ...)",
    ];
    let migrations = Options::parse(&role.attributes, &syntax).map(|options| {
        let (ids, migrations) = (options.legacy_ids, options.migrations.into_iter());
        let declaration =
            (!ids.is_empty()).then(|| code!(schema.declare_legacy_types(&[#(#ids),*]);));
        let names = options.legacy_enums;
        let enums =
            (!names.is_empty()).then(|| code!(schema.declare_legacy_enums(&[#(#names),*]);));
        migrations
            .map(emit_migration)
            .chain(declaration)
            .chain(enums)
            .collect()
    });
    let items = role
        .fields
        .iter()
        .map(|field| (&field.name, &field.attributes));
    let migrations = reject_renaming_cycle(items).and(migrations);
    let statements = role.fields.iter().map(emit_field).chain([migrations]);
    let statements = statements.map(|result| result.unwrap_or_else(syn::Error::into_compile_error));
    code! {
        #[allow(unused_variables)]
        fn describe_fields(&self, schema: &mut ::pavane::__private::RoleSchema) { #(#statements)* }
    }
}

pub(super) fn is_constant_name(name: &str) -> bool {
    let is_allowed = |character: char| character.is_alphanumeric() || character == '_';
    name.chars().all(is_allowed) && !name.chars().any(char::is_lowercase)
}

/// Returns a closure that runs `statements` on a `hasher`.
fn emit_closure(statements: TokenStream) -> TokenStream {
    code! {
        |#[allow(unused_variables)] hasher| {
            #[allow(unused_imports)]
            use ::pavane::__private::{DurableType as _, MissingDecoder as _};
            #statements
        }
    }
}

/// Returns a constant expression of the type `SchemaHash`, for `types` of a procedure with `attributes`.
/// Each has the user's spelling, and that of [`TypeChecks::wrap_type`].
pub(super) fn emit_schema_hash<'a>(
    types: impl Iterator<Item = (&'a Type, Type)>,
    attributes: &[Attribute],
) -> TokenStream {
    let declaration = match Options::parse(attributes, &[LEGACY_SYNTAX]) {
        Ok(Options { legacy_ids, .. }) => (!legacy_ids.is_empty())
            .then(|| code!(hasher.declare_legacy_types(&[#(#legacy_ids),*]);)),
        Err(error) => Some(error.into_compile_error()),
    };
    let statements = types.flat_map(|(ty, checked)| {
        [
            emit_assertions(ty),
            reject_timers(ty),
            code!(<#checked as ::pavane::Schema>::describe_schema(hasher);),
        ]
    });
    let closure = emit_closure(statements.chain(declaration).collect());
    code!(::pavane::__private::SchemaHash::new(#closure))
}

/// Like [`emit_schema_hash`], for the result type of a call.
pub(super) fn emit_result_schema_hash(ty: Option<&Type>, type_checks: &TypeChecks) -> TokenStream {
    let checked = ty.map(|ty| type_checks.wrap_type(ty)).into_iter();
    let closure = emit_closure(code!(#(<#checked as ::pavane::Schema>::describe_schema(hasher);)*));
    code!(::pavane::__private::SchemaHash::new(#closure))
}

/// Lists the options of each `borsh` attribute.
fn list_borsh_options(attributes: &[Attribute]) -> Vec<String> {
    let attributes = attributes.iter();
    let lists = attributes
        .filter(|attribute| attribute.path().is_ident("borsh"))
        .filter_map(|attribute| attribute.meta.require_list().ok());
    let options = lists.map(|list| format_tokens(&list.tokens));
    (options.filter(|text| !text.contains(super::marks::MARKED_FIELD_PATH))).collect()
}

fn has_discriminant_tags(borsh_options: &str) -> bool {
    borsh_options
        .replace(' ', "")
        .contains("use_discriminant=true")
}

/// Rejects `serialize_with` and `deserialize_with` among the `attributes` of the field or parameter `item`.
pub(super) fn reject_custom_encoding(
    attributes: &[Attribute],
    item: impl ToTokens,
) -> syn::Result<()> {
    let message = "a hand-written encoding has no schema; wrap the type in a struct with `#[pavane(encode_as = TYPE)]`";
    match list_borsh_options(attributes)
        .concat()
        .contains("serialize_with")
    {
        true => Err(syn::Error::new_spanned(item, message)),
        false => Ok(()),
    }
}

/// With `has_initializer`, a method of the type computes its skipped fields after decoding.
fn emit_fields(fields: &Fields, has_initializer: bool) -> syn::Result<TokenStream> {
    let (mut output, mut position, mut added_count) = (TokenStream::new(), 0, 0);
    reject_renaming_cycle(
        fields
            .iter()
            .filter_map(|field| Some((field.ident.as_ref()?, &field.attrs))),
    )?;
    for field in fields {
        let (ty, borsh_options) = (&field.ty, list_borsh_options(&field.attrs).join(","));
        if borsh_options
            .split(',')
            .any(|option| option.trim() == "skip")
        {
            if has_initializer || get_type_name(ty) == "PhantomData" {
                continue;
            }
            let message = "a field with `#[borsh(skip)]` is lost in messages, at restarts and between the checker's steps; remove the attribute, or derive the field with `#[borsh(init = METHOD)]`";
            return Err(syn::Error::new_spanned(field, message));
        }
        let mut options =
            Options::parse(&field.attrs, &["added", "added = VALUE", RENAMED_SYNTAX])?;
        let default = code!(@ty => ::core::default::Default::default());
        if options.version_bits.is_some() && options.added.replace(default).is_some() {
            let message =
                "a field with a mark has its `Default` in the other versions, and takes no `added`";
            return Err(syn::Error::new_spanned(field, message));
        }
        // An added field does not shift the names of the unnamed ones after it.
        let (prefix, count) = if options.added.is_some() {
            ("added ", &mut added_count)
        } else {
            ("", &mut position)
        };
        let name = field
            .ident
            .as_ref()
            .map_or(format!("{prefix}{count}"), |name| name.unraw().to_string());
        *count += 1;
        let text = format!("field {} {borsh_options}", format_tokens(&field.ident));
        reject_custom_encoding(&field.attrs, field)?;
        let describe = emit_stored_type(ty);
        let (previous_name, default) = (options.emit_previous_name(), options.added.iter());
        let errors = reject_spill_sequences(ty);
        let line = field
            .ident
            .as_ref()
            .map_or(ty.span(), Ident::span)
            .start()
            .line as u32;
        let statements = code! {
            #errors
            hasher.hash_text(#text);
            hasher.add_field(#name, #line, |hasher| { #describe });
            #previous_name
            #(hasher.set_default(|output| ::pavane::encode_into::<#ty>(&{ #default }, output));)*
        };
        output.extend(match &options.version_bits {
            Some(bits) => code!(if hasher.has_marked_field(#bits) { #statements }),
            None => statements,
        });
    }
    Ok(output)
}

fn emit_variants(
    data: &syn::DataEnum,
    borsh_options: &str,
    has_initializer: bool,
) -> syn::Result<TokenStream> {
    let uses_discriminants = has_discriminant_tags(borsh_options);
    let (mut output, mut base_tag, mut base_index) = (TokenStream::new(), code!(0), 0);
    reject_renaming_cycle(
        data.variants
            .iter()
            .map(|variant| (&variant.ident, &variant.attrs)),
    )?;
    for (index, variant) in data.variants.iter().enumerate() {
        let discriminant = variant.discriminant.as_ref().map(|pair| &pair.1);
        if let Some(discriminant) = discriminant.filter(|_| uses_discriminants) {
            (base_tag, base_index) = (discriminant.to_token_stream(), index);
        }
        let text = format!("variant {} {}", variant.ident, format_tokens(&discriminant));
        let (name, distance) = (
            variant.ident.unraw().to_string(),
            (index - base_index) as u8,
        );
        let fields = emit_fields(&variant.fields, has_initializer)?;
        let previous_name = Options::parse(&variant.attrs, &[RENAMED_SYNTAX])?.emit_previous_name();
        output.extend(code! {
            hasher.hash_text(#text);
            hasher.add_variant(#name, u8::wrapping_add(#base_tag, #distance), |#[allow(unused_variables)] hasher| { #fields });
            #previous_name
        });
    }
    Ok(output)
}

/// Returns the body of `Schema::describe_schema`.
fn emit_definition(input: &DeriveInput) -> syn::Result<TokenStream> {
    let options = Options::parse(&input.attrs, &TYPE_SYNTAX)?;
    if let Some(ty) = &options.encode_as {
        if let Some(source) = options.migrate_from {
            let message = "put `migrate_from` on the type that `encode_as` names";
            return Err(syn::Error::new_spanned(source, message));
        }
        let statements = emit_stored_type(ty);
        return Ok(
            code!(#[allow(unused_imports)] use ::pavane::__private::MissingDecoder as _; #statements),
        );
    }
    // Only a derive of Borsh declares this attribute, so it proves that the encoding follows the definition.
    if !(input.attrs.iter()).any(|attribute| attribute.path().is_ident("borsh")) {
        let message = "`Schema` describes a derived encoding: derive the traits of Borsh and add `#[borsh(crate = \"pavane::borsh\")]`, or replace a hand-written encoding by `#[pavane(encode_as = TYPE)]`";
        return Err(syn::Error::new_spanned(&input.ident, message));
    }
    let mut option_lists = list_borsh_options(&input.attrs);
    let borsh_options = option_lists.join(",");
    // Stored frames have hashes without the attributes that start with `crate`.
    option_lists.retain(|text| !text.starts_with("crate"));
    let hashed_options = option_lists.join(",");
    let discriminant_tags =
        has_discriminant_tags(&borsh_options).then(|| code!(hasher.set_discriminant_tags();));
    let has_initializer = borsh_options
        .split(',')
        .any(|option| option.trim().starts_with("init"));
    let contents = match &input.data {
        Data::Struct(data) => emit_fields(&data.fields, has_initializer)?,
        Data::Enum(data) => emit_variants(data, &borsh_options, has_initializer)?,
        Data::Union(data) => {
            return Err(syn::Error::new(
                data.union_token.span,
                "a union has no schema",
            ));
        }
    };
    let parameters = input
        .generics
        .type_params()
        .map(|parameter| &parameter.ident);
    let closure = emit_closure(code! {
        hasher.hash_text(#hashed_options);
        #(hasher.add_parameter::<#parameters>();)*
        #contents
    });
    let migration = options.migrate_from.map(|ty| {
        let describe = emit_closure(emit_stored_type(&ty));
        code!(hasher.set_migration::<#ty, Self>(#describe);)
    });
    let (name, is_enum) = (input.ident.to_string(), matches!(input.data, Data::Enum(_)));
    Ok(code! {
        hasher.add_definition::<Self>(#closure);
        hasher.set_definition(#name, #is_enum, ::core::file!());
        #discriminant_tags
        #migration
    })
}

fn find_encoded_type(input: &DeriveInput) -> Option<Type> {
    Options::parse(&input.attrs, &TYPE_SYNTAX).ok()?.encode_as
}

/// Returns whether the struct or enum `item` has `#[pavane(encode_as = TYPE)]`.
pub fn has_encoded_type(item: TokenStream) -> bool {
    syn::parse2(item).is_ok_and(|input| find_encoded_type(&input).is_some())
}

/// Implements the traits of Borsh for `input` by its conversions to and from `ty`.
fn emit_encoding(input: &DeriveInput, ty: &Type) -> TokenStream {
    let mut generics = input.generics.clone();
    if generics.type_params().next().is_some() {
        let bound = syn::parse_quote!(Self: ::pavane::EncodeAs<#ty>);
        generics.make_where_clause().predicates.push(bound);
    }
    for parameter in generics.type_params_mut() {
        parameter.bounds.push(syn::parse_quote!(::pavane::Data));
    }
    let (name, (parameters, arguments, where_clause)) = (&input.ident, generics.split_for_impl());
    let conversions = code!(@ty => <Self as ::pavane::EncodeAs<#ty>>);
    code! {
        #[automatically_derived]
        impl #parameters ::pavane::borsh::BorshSerialize for #name #arguments #where_clause {
            #[inline]
            fn serialize<__W: ::std::io::Write>(&self, writer: &mut __W) -> ::std::io::Result<()> {
                let value = #conversions::to_encoded(self);
                <#ty as ::pavane::borsh::BorshSerialize>::serialize(::core::borrow::Borrow::borrow(&value), writer)
            }
        }

        #[automatically_derived]
        impl #parameters ::pavane::borsh::BorshDeserialize for #name #arguments #where_clause {
            #[inline]
            fn deserialize_reader<__R: ::std::io::Read>(reader: &mut __R) -> ::std::io::Result<Self> {
                #conversions::from_encoded(::pavane::borsh::BorshDeserialize::deserialize_reader(reader)?)
            }
        }
    }
}

/// Returns the implementation of `Schema` for a struct or an enum. The names of fields and variants
/// count, so that a swap of two with the same type is a change. The name of the type does not.
pub fn derive_schema(item: TokenStream) -> TokenStream {
    let mut input: DeriveInput = match syn::parse2(item) {
        Ok(input) => input,
        Err(error) => return error.into_compile_error(),
    };
    let body = emit_definition(&input).unwrap_or_else(syn::Error::into_compile_error);
    let encoding = find_encoded_type(&input).map(|ty| emit_encoding(&input, &ty));
    let fields: Vec<_> = match &input.data {
        Data::Struct(data) => data.fields.iter().collect(),
        Data::Enum(data) => data
            .variants
            .iter()
            .flat_map(|variant| &variant.fields)
            .collect(),
        Data::Union(_) => Vec::new(),
    };
    // Added fields and migrations encode values.
    let needs_encoding = fields
        .iter()
        .flat_map(|field| &field.attrs)
        .chain(&input.attrs)
        .any(is_pavane_attribute);
    for parameter in input.generics.type_params_mut() {
        parameter.bounds.push(syn::parse_quote!(::pavane::Schema));
        if needs_encoding {
            parameter.bounds.push(syn::parse_quote!(::pavane::Data));
        }
    }
    let (name, (parameters, arguments, where_clause)) =
        (&input.ident, input.generics.split_for_impl());
    code! {
        #[automatically_derived]
        #[allow(unused_variables, unused_braces)]
        impl #parameters ::pavane::Schema for #name #arguments #where_clause {
            fn describe_schema(hasher: &mut ::pavane::__private::SchemaHasher) { #body }
        }
        #encoding
    }
}
