//! The properties of a type's definition on which derived methods and aliases depend.
//!
//! Two builds are compared by the names that both have. Each variant, and each pair of variants or fields,
//! therefore has a hash of its own, so that adding one changes none.

use super::implicit_calls::list_idents;
use super::renamed_types::replace_names;
use super::{Prefix, Reference, TypePath};
use crate::emit::find_previous_name;
use crate::program::get_last_ident;
use crate::project::hash_tokens;
use crate::source_text::format_tokens;
use proc_macro2::{Delimiter, Group, TokenStream, TokenTree};
use quote::{ToTokens, quote};
use std::collections::{BTreeSet, HashMap};
use syn::{Attribute, Fields, Ident, ImplItem, Item};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

/// Bounds the number of pairs. In a larger type, each member also counts by its index.
const MAX_PAIRED_MEMBERS: usize = 64;

/// The derivable traits, with their methods.
pub(super) const DERIVABLE_TRAITS: [(&str, &str); 6] = [
    ("Clone", "clone"),
    ("Default", "default"),
    ("Hash", "hash"),
    ("Ord", "cmp"),
    ("PartialEq", "eq"),
    ("PartialOrd", "partial_cmp"),
];

/// The traits whose derived methods follow the order of variants and fields.
const ORDERED_TRAITS: [&str; 3] = ["Hash", "Ord", "PartialOrd"];

/// The prefixes of the methods whose results depend on the width of an integer.
const WIDTH_METHODS: [&str; 8] = [
    "checked_",
    "overflowing_",
    "parse",
    "saturating_",
    "to_be_bytes",
    "to_le_bytes",
    "try_into",
    "wrapping_",
];

type Names = BTreeSet<String>;

/// The types, by name, that decide which properties count. A crate passes them on to its dependencies.
#[derive(Default)]
pub(super) struct TypeUses {
    /// Those inside a durable field, which may be reordered or widened.
    stored: Names,
    /// Those whose order a comparison reads.
    pub compared: Names,
}

/// A variant or a named field. Its rank is the value of `base`, or 0 if that is empty, plus `offset`.
struct Member {
    name: String,
    /// The value of `renamed_from`.
    previous_name: Option<String>,
    base: String,
    offset: i128,
}

#[derive(Default)]
struct TypeDefinition {
    module: usize,
    /// The macro in whose tokens it is, and which may add attributes.
    macro_name: Option<String>,
    /// The identifiers in its attributes.
    attributes: Names,
    /// The identifiers in the target of an alias.
    alias_target: Option<Vec<String>>,
    /// The path of each field, with the primitives in its type.
    primitive_fields: Vec<(String, String)>,
    /// Its fields or variants, and the fields of each variant, under the path of their owner.
    member_lists: Vec<(String, Vec<Member>)>,
    /// The current and previous names of the variants, each with whether it has `#[default]`.
    defaults: HashMap<String, bool>,
}

struct TypeTemplate {
    /// `enum` or `struct`.
    keyword: String,
    /// `None` if the name is an argument too.
    name: Option<String>,
}

/// The invocation of a macro that may build a type from another syntax than Rust's.
struct OpaqueDefinition {
    /// Covers the arguments without the type's name, and the definition of the macro.
    hash: u64,
    /// The identifiers that occur once among the arguments.
    members: Vec<Member>,
}

#[derive(Default)]
pub(super) struct TypeDefinitions {
    by_name: HashMap<String, Vec<TypeDefinition>>,
    /// By type, the identifiers in its fields, its target and its associated types.
    contents: HashMap<String, Names>,
    /// The identifiers in the types of durable fields.
    durable_types: Names,
    /// By macro, the identifiers in its definition and its invocations, and `fn NAME` for each function.
    macro_idents: HashMap<String, Names>,
    /// By macro that the crate defines, the types whose members come from its arguments.
    templates: HashMap<String, Vec<TypeTemplate>>,
    /// By macro that the crate defines, the hash of its rules.
    macro_hashes: HashMap<String, u64>,
    /// By the first capitalized argument. One counts only if `by_name` lacks that type.
    opaque_definitions: HashMap<String, Vec<OpaqueDefinition>>,
}

/// Adds to `names` all that they reach through `edges`.
fn add_reachable_names(edges: &HashMap<String, Names>, names: &mut Names) {
    let mut pending = Vec::from_iter(names.iter().cloned());
    while let Some(name) = pending.pop() {
        let targets = edges.get(&name).into_iter().flatten();
        pending.extend((targets.filter(|&target| names.insert(target.clone()))).cloned());
    }
}

fn list_attribute_idents(attributes: &[Attribute]) -> Names {
    let mut idents = Names::from_iter(list_idents(quote!(#(#attributes)*)));
    if idents.contains("data") {
        idents.extend(["Clone", "PartialEq", "Schema"].map(str::to_owned));
    }
    idents
}

fn list_named_fields(fields: &Fields) -> Vec<Member> {
    let fields = fields.iter().filter(|field| field.ident.is_some());
    Vec::from_iter(fields.zip(0..).map(|(field, offset)| Member {
        name: format_tokens(&field.ident),
        previous_name: find_previous_name(&field.attrs),
        base: String::new(),
        offset,
    }))
}

fn list_primitive_fields(owner: &impl std::fmt::Display, fields: &Fields) -> Vec<(String, String)> {
    let fields = fields.members().zip(fields).filter_map(|(member, field)| {
        let mut names = list_idents(field.ty.to_token_stream());
        names.retain(|name| TypePath::from_name(0, name).is_primitive());
        let path = format!("{owner}.{}", member.to_token_stream());
        (!names.is_empty()).then(|| (path, names.join(" ")))
    });
    fields.collect()
}

/// A derived order compares discriminants.
fn list_variants(item: &syn::ItemEnum) -> Vec<Member> {
    let (mut base, mut offset) = (String::new(), -1_i128);
    Vec::from_iter(item.variants.iter().map(|variant| {
        offset = offset.wrapping_add(1);
        if let Some((_, value)) = &variant.discriminant {
            let literal = syn::parse2::<syn::LitInt>(value.to_token_stream());
            (base, offset) = match literal.and_then(|literal| literal.base10_parse()) {
                Ok(number) => (String::new(), number),
                Err(_) => (format_tokens(value), 0),
            };
        }
        Member {
            name: variant.ident.to_string(),
            previous_name: find_previous_name(&variant.attrs),
            base: base.clone(),
            offset,
        }
    }))
}

fn hash_member_order(owner: &str, members: &[Member]) -> Vec<(String, u64)> {
    let mut hashes = Vec::new();
    let paired = &members[..members.len().min(MAX_PAIRED_MEMBERS)];
    // A renamed member also counts under its previous name, unless another one has taken that.
    let named = Vec::from_iter(paired.iter().flat_map(|member| {
        let is_unused = |name: &&String| members.iter().all(|other| other.name != **name);
        let previous_name = member.previous_name.iter().filter(is_unused);
        (previous_name.chain([&member.name])).map(move |name| (name, member))
    }));
    for (first_name, first) in &named {
        for (second_name, second) in named.iter().filter(|second| *first_name < second.0) {
            let hash = match first.base == second.base {
                true => 1 + u64::from(first.offset > second.offset),
                false => xxh3_64(format!("{};{}", first.base, second.base).as_bytes()),
            };
            let name = format!("order of {owner}::{{{first_name}, {second_name}}}");
            hashes.push((name, hash));
        }
    }
    if members.len() > MAX_PAIRED_MEMBERS {
        let names = (members.iter()).map(|member| format!("order of {owner}::{}", member.name));
        hashes.extend(names.zip(1..));
    }
    hashes
}

fn get_type_name(token: &TokenTree) -> Option<&Ident> {
    match token {
        TokenTree::Ident(ident) if ident.to_string().starts_with(char::is_uppercase) => Some(ident),
        _ => None,
    }
}

/// Returns the fields or variants of the item with which `tokens` start.
fn find_body(tokens: &[TokenTree]) -> Option<&Group> {
    let is_end =
        |token: &TokenTree| matches!(token, TokenTree::Punct(mark) if mark.as_char() == ';');
    (tokens.iter().take_while(|token| !is_end(token))).find_map(|token| match token {
        TokenTree::Group(group) => Some(group),
        _ => None,
    })
}

impl TypeDefinitions {
    pub fn add_durable_type(&mut self, ty: &syn::Type) {
        self.durable_types.extend(list_idents(ty.to_token_stream()));
    }

    /// Records that a value of the type `name` may contain those in `types`.
    pub fn add_contents(&mut self, name: &Ident, types: TokenStream) {
        let contents = self.contents.entry(name.to_string()).or_default();
        contents.extend(list_idents(types));
    }

    /// Returns whether the crate defines `source`, and `target` with `migrate_from` that type.
    pub fn has_migration(&self, source: &str, target: &str) -> bool {
        let mut definitions = self.by_name.get(target).into_iter().flatten();
        self.by_name.contains_key(source)
            && definitions.any(|TypeDefinition { attributes, .. }| {
                attributes.contains("migrate_from") && attributes.contains(source)
            })
    }

    fn add_fields(&mut self, name: &Ident, fields: &Fields) {
        let types = fields.iter().map(|field| &field.ty);
        self.add_contents(name, quote!(#(#types)*));
    }

    /// Adds `item`, which is in the tokens of `macro_name` if there is one.
    pub fn add_item(&mut self, module: usize, macro_name: Option<&Ident>, item: &Item) {
        let mut definition = TypeDefinition {
            module,
            macro_name: macro_name.map(Ident::to_string),
            ..TypeDefinition::default()
        };
        let lists = &mut definition.member_lists;
        let (name, attributes) = match item {
            Item::Struct(item) => {
                self.add_fields(&item.ident, &item.fields);
                definition.primitive_fields = list_primitive_fields(&item.ident, &item.fields);
                lists.push((item.ident.to_string(), list_named_fields(&item.fields)));
                (&item.ident, &item.attrs)
            }
            Item::Enum(item) => {
                lists.push((item.ident.to_string(), list_variants(item)));
                for variant in &item.variants {
                    self.add_fields(&item.ident, &variant.fields);
                    let owner = format!("{}::{}", item.ident, variant.ident);
                    (definition.primitive_fields)
                        .extend(list_primitive_fields(&owner, &variant.fields));
                    lists.push((owner, list_named_fields(&variant.fields)));
                    let mut attributes = variant.attrs.iter();
                    let is_default = attributes.any(|each| each.path().is_ident("default"));
                    (definition.defaults).insert(variant.ident.to_string(), is_default);
                    if let Some(name) = find_previous_name(&variant.attrs) {
                        definition.defaults.entry(name).or_insert(is_default);
                    }
                }
                (&item.ident, &item.attrs)
            }
            Item::Type(item) => {
                self.add_contents(&item.ident, item.ty.to_token_stream());
                definition.alias_target = Some(list_idents(item.ty.to_token_stream()));
                (&item.ident, &item.attrs)
            }
            Item::Impl(block) => return self.add_change_type(block),
            Item::Macro(item) => return self.add_macro(module, item),
            _ => return,
        };
        definition.attributes = list_attribute_idents(attributes);
        let definitions = self.by_name.entry(name.to_string()).or_default();
        definitions.push(definition);
    }

    /// The `Change` of a `Logged` value is stored too.
    fn add_change_type(&mut self, block: &syn::ItemImpl) {
        for item in &block.items {
            if let (syn::Type::Path(owner), ImplItem::Type(item)) = (&*block.self_ty, item)
                && item.ident == "Change"
            {
                self.add_contents(get_last_ident(&owner.path), item.ty.to_token_stream());
            }
        }
    }

    fn add_macro(&mut self, module: usize, item: &syn::ItemMacro) {
        let name = (item.ident.as_ref()).unwrap_or(get_last_ident(&item.mac.path));
        if name == "choreography" {
            return;
        }
        let idents = list_idents(item.mac.tokens.clone());
        let functions = idents.windows(2).filter(|pair| pair[0] == "fn");
        let recorded = self.macro_idents.entry(name.to_string()).or_default();
        recorded.extend(functions.map(|pair| pair.join(" ")));
        recorded.extend(idents);
        let templates = self.add_spelled_types(module, name, item.mac.tokens.clone());
        if item.ident.is_some() {
            let mut hasher = Xxh3::new();
            hash_tokens(item.mac.tokens.clone(), &mut hasher);
            self.macro_hashes.insert(name.to_string(), hasher.digest());
            self.templates.insert(name.to_string(), templates);
        } else {
            self.instantiate_template(module, name, item.mac.tokens.clone());
            self.add_opaque_definition(&name.to_string(), item.mac.tokens.clone());
        }
    }

    fn add_opaque_definition(&mut self, macro_name: &str, arguments: TokenStream) {
        let idents = list_idents(arguments.clone());
        let takes_value =
            (idents.iter()).any(|each| ["const", "fn", "static"].contains(&each.as_str()));
        // The hash must not cover a `#[compatible_edit]`, which would then never match.
        let may_define_type = !takes_value
            && !self.templates.get(macro_name).is_some_and(Vec::is_empty)
            && !self.macro_idents[macro_name].contains("protocol");
        let mut tokens = arguments.clone().into_iter();
        let name = tokens.find_map(|token| get_type_name(&token).map(Ident::to_string));
        let Some(name) = name.filter(|_| may_define_type) else {
            return;
        };
        let is_member = |ident: &&String| {
            **ident != name
                && !TypePath::from_name(0, ident).is_primitive()
                && idents.iter().filter(|other| other == ident).count() == 1
        };
        let members = idents.iter().filter(is_member).zip(0..);
        let members = members.map(|(ident, offset)| Member {
            name: ident.clone(),
            previous_name: None,
            base: String::new(),
            offset,
        });
        let mut hasher = Xxh3::with_seed(self.macro_hashes.get(macro_name).map_or(0, |hash| *hash));
        hash_tokens(replace_names(arguments, &[&name]), &mut hasher);
        let (hash, members) = (hasher.digest(), members.collect());
        let definitions = self.opaque_definitions.entry(name).or_default();
        definitions.push(OpaqueDefinition { hash, members });
    }

    /// Adds each `enum Name { ... }` and `struct Name { ... }` in the `tokens` of a macro, at any depth, and
    /// returns those that have a parameter of the macro.
    fn add_spelled_types(
        &mut self,
        module: usize,
        macro_name: &Ident,
        tokens: TokenStream,
    ) -> Vec<TypeTemplate> {
        let (tokens, mut templates) = (Vec::from_iter(tokens), Vec::new());
        for (index, token) in tokens.iter().enumerate() {
            match token {
                TokenTree::Group(group) => {
                    templates.extend(self.add_spelled_types(module, macro_name, group.stream()));
                }
                TokenTree::Ident(keyword) if keyword == "enum" || keyword == "struct" => {
                    let Some(body) = find_body(&tokens[index..]) else {
                        continue;
                    };
                    let name = get_type_name(&tokens[index + 1]);
                    if let Some(name) = name {
                        self.add_contents(name, body.stream());
                    }
                    match syn::parse2(quote!(#keyword #name #body)) {
                        Ok(item) => self.add_item(module, Some(macro_name), &item),
                        Err(_) => templates.push(TypeTemplate {
                            keyword: keyword.to_string(),
                            name: name.map(Ident::to_string),
                        }),
                    }
                }
                _ => {}
            }
        }
        templates
    }

    /// Adds the type of a macro with one template. Its name is the first capitalized one among `arguments`
    /// unless the template has one, and its members are in the first braces or else follow the name.
    fn instantiate_template(
        &mut self,
        module: usize,
        macro_name: &Ident,
        arguments: TokenStream,
    ) -> Option<()> {
        let [template] = self.templates.get(&macro_name.to_string())?.as_slice() else {
            return None;
        };
        let keyword: TokenStream = template.keyword.parse().ok()?;
        let mut tokens = arguments.into_iter();
        let name: Ident = match &template.name {
            Some(name) => syn::parse_str(name).ok()?,
            None => tokens.find_map(|token| get_type_name(&token).cloned())?,
        };
        let is_separator =
            |token: &_| matches!(token, TokenTree::Punct(mark) if mark.as_char() != '#');
        let rest = TokenStream::from_iter(tokens.skip_while(is_separator));
        let braced = rest.clone().into_iter().find_map(|token| match token {
            TokenTree::Group(group) if group.delimiter() == Delimiter::Brace => {
                Some(group.stream())
            }
            _ => None,
        });
        let members = braced.unwrap_or(rest);
        self.add_contents(&name, members.clone());
        let item = syn::parse2(quote!(#keyword #name { #members })).ok()?;
        self.add_item(module, Some(macro_name), &item);
        Some(())
    }

    fn list_definitions(&self, module: usize, (prefix, name): &Reference) -> Vec<&TypeDefinition> {
        let is_type = matches!(prefix, Prefix::Nothing | Prefix::Path);
        let definitions = self.by_name.get(name).filter(|_| is_type);
        let mut definitions = Vec::from_iter(definitions.into_iter().flatten());
        let is_local = |definition: &&TypeDefinition| definition.module == module;
        if *prefix == Prefix::Nothing && definitions.iter().any(is_local) {
            definitions.retain(is_local);
        }
        definitions
    }

    fn may_derive_trait(&self, definition: &TypeDefinition, trait_name: &str) -> bool {
        definition.attributes.contains(trait_name)
            || (definition.macro_name.iter())
                .any(|name| self.macro_idents[name].contains(trait_name))
    }

    /// Lists the derivable methods that the type `reference` does not derive, and one of `macros` may define.
    pub fn list_macro_methods(
        &self,
        module: usize,
        reference: &Reference,
        macros: &Names,
    ) -> Vec<&'static str> {
        // One that takes a function or a value, such as `thread_local!`, only uses the type.
        let takes_value = |idents: &Names| {
            ["const", "fn", "static"]
                .iter()
                .any(|&each| idents.contains(each))
        };
        let has_foreign_macro = (macros.iter())
            .filter(|&name| !self.templates.contains_key(name))
            .filter_map(|name| self.macro_idents.get(name))
            .any(|idents| !takes_value(idents));
        let mut idents = macros.clone();
        add_reachable_names(&self.macro_idents, &mut idents);
        let definitions = self.list_definitions(module, reference);
        let is_derived = |name| (definitions.iter()).all(|each| each.attributes.contains(name));
        (DERIVABLE_TRAITS.into_iter())
            .filter(|&(name, _)| !is_derived(name))
            .map(|(_, method)| method)
            .filter(|method| has_foreign_macro || idents.contains(&format!("fn {method}")))
            .collect()
    }

    /// Omits modules and the types with a schema, since those may move or be renamed.
    fn hash_alias_target(&self, target: &[String]) -> u64 {
        let is_hashed = |name: &&String| {
            let mut definitions = self.by_name.get(*name).into_iter().flatten();
            let is_primitive = TypePath::from_name(0, name).is_primitive();
            (is_primitive || name.starts_with(char::is_uppercase))
                && !definitions.any(|definition| self.may_derive_trait(definition, "Schema"))
        };
        let names = Vec::from_iter(target.iter().filter(is_hashed).map(String::as_str));
        xxh3_64(names.join(" ").as_bytes())
    }

    /// Returns the name and the hash of each property of the types among `references`.
    pub fn hash_properties(
        &self,
        references: &BTreeSet<(usize, Reference)>,
        uses: &mut TypeUses,
    ) -> Vec<(String, u64)> {
        uses.stored.extend(self.durable_types.iter().cloned());
        add_reachable_names(&self.contents, &mut uses.stored);
        add_reachable_names(&self.contents, &mut uses.compared);
        let reads_width = references.iter().any(|(_, (prefix, name))| {
            *prefix == Prefix::Receiver && WIDTH_METHODS.iter().any(|each| name.starts_with(each))
        });
        let mut hashes = Vec::new();
        for (module, reference @ (_, name)) in references {
            let is_stored = uses.stored.contains(name);
            let opaque_definitions = self.opaque_definitions.get(name).into_iter().flatten();
            for definition in opaque_definitions.filter(|_| !self.by_name.contains_key(name)) {
                if !is_stored {
                    hashes.push((format!("definition of {name}"), definition.hash));
                } else if uses.compared.contains(name) {
                    hashes.extend(hash_member_order(name, &definition.members));
                }
            }
            for definition in self.list_definitions(*module, reference) {
                if let Some(target) = definition.alias_target.as_ref().filter(|_| !is_stored) {
                    hashes.push((format!("type {name}"), self.hash_alias_target(target)));
                }
                if reads_width && !is_stored {
                    hashes.extend(
                        definition.primitive_fields.iter().map(|(path, names)| {
                            (format!("type {path}"), xxh3_64(names.as_bytes()))
                        }),
                    );
                }
                if definition.defaults.values().any(|&is_default| is_default) {
                    hashes.extend(definition.defaults.iter().map(|(variant, &is_default)| {
                        (
                            format!("default {name}::{variant}"),
                            1 + u64::from(is_default),
                        )
                    }));
                }
                if (!is_stored || uses.compared.contains(name))
                    && (ORDERED_TRAITS.iter()).any(|each| self.may_derive_trait(definition, each))
                {
                    for (owner, members) in &definition.member_lists {
                        hashes.extend(hash_member_order(owner, members));
                    }
                }
            }
        }
        hashes
    }
}
