//! The methods that code runs without naming them, such as `eq` for `==` and for `contains`.
//!
//! Only another crate can call a method in that way, so each belongs to a trait of another crate. Code
//! reaches them through the types that it can have values of.

use super::declared_types::{DeclaredTypes, TypePath};
use super::type_definitions::{DERIVABLE_TRAITS, TypeDefinitions};
use super::{CrateIndex, Prefix, Reference, References, collect_references};
use crate::program::get_last_ident;
use proc_macro2::{Delimiter, Spacing, TokenStream, TokenTree};
use quote::{ToTokens, quote};
use std::collections::{BTreeSet, HashMap};
use syn::{Field, Ident, Item};

/// The traits that print or store a value. Its schema covers those that store it.
const EXEMPT_TRAITS: [&str; 9] = [
    "BorshDeserialize",
    "BorshSerialize",
    "Changeable",
    "Debug",
    "Deserialize",
    "Durable",
    "Gauges",
    "Schema",
    "Serialize",
];

/// A type, or a field of a role.
struct Container {
    module: usize,
    /// The types that it contains.
    references: References,
}

struct TraitMethod {
    trait_name: String,
    /// The key and the index in [`CrateIndex::by_ident`].
    ident: String,
    index: usize,
}

#[derive(Default)]
pub(super) struct Types {
    by_name: HashMap<String, Vec<Container>>,
    role_fields: HashMap<String, Vec<Container>>,
    trait_names: BTreeSet<String>,
    /// By each identifier in the header of their `impl`.
    methods: HashMap<String, Vec<TraitMethod>>,
    /// By each capitalized identifier among their arguments, the names of the invoked macros.
    invocations: HashMap<String, BTreeSet<String>>,
    /// The macros whose definition has an `impl`.
    implementing_macros: BTreeSet<String>,
    pub declarations: DeclaredTypes,
    pub definitions: TypeDefinitions,
}

fn create_container(module: usize, types: TokenStream) -> Container {
    let mut references = References::new();
    collect_references(types, &mut references);
    Container { module, references }
}

fn list_field_types<'a>(fields: impl IntoIterator<Item = &'a Field>) -> TokenStream {
    let types = fields.into_iter().map(|field| &field.ty);
    quote!(#(#types;)*)
}

pub(super) fn list_idents(tokens: TokenStream) -> Vec<String> {
    Vec::from_iter(tokens.into_iter().flat_map(|token| match token {
        TokenTree::Group(group) => list_idents(group.stream()),
        TokenTree::Ident(ident) => vec![ident.to_string()],
        _ => Vec::new(),
    }))
}

impl Types {
    /// Adds the types, traits and roles that `item` defines.
    pub fn add_item(&mut self, module: usize, item: &Item) {
        self.declarations.add_item(module, item);
        self.definitions.add_item(module, None, item);
        let (ident, types) = match item {
            Item::Struct(item) => (&item.ident, list_field_types(&item.fields)),
            Item::Union(item) => (&item.ident, list_field_types(&item.fields.named)),
            Item::Enum(item) => {
                let fields = item.variants.iter().flat_map(|variant| &variant.fields);
                (&item.ident, list_field_types(fields))
            }
            Item::Type(item) => (&item.ident, item.ty.to_token_stream()),
            Item::Trait(item) => {
                self.trait_names.insert(item.ident.to_string());
                return;
            }
            Item::Macro(item) => return self.add_macro(module, item),
            _ => return,
        };
        let containers = self.by_name.entry(ident.to_string()).or_default();
        containers.push(create_container(module, types));
    }

    /// Adds `use original as name`.
    pub fn add_renamed_import(&mut self, module: usize, original: &Ident, name: &Ident) {
        self.definitions.add_contents(name, quote!(#original));
        for key in [
            format!("type {name}"),
            format!("{name}()"),
            name.to_string(),
        ] {
            self.declarations.add_declaration(module, key, None);
        }
    }

    fn add_macro(&mut self, module: usize, item: &syn::ItemMacro) {
        self.add_roles(module, item.mac.tokens.clone());
        let name = (item.ident.as_ref()).unwrap_or(get_last_ident(&item.mac.path));
        let mut idents = list_idents(item.mac.tokens.clone());
        if item.ident.is_some() {
            let has_impl = idents.iter().any(|ident| ident == "impl");
            (self.implementing_macros).extend(has_impl.then(|| name.to_string()));
            let pairs = idents.windows(2).filter(|pair| pair[0] == "for");
            idents = pairs.map(|pair| pair[1].clone()).collect();
        }
        idents.retain(|ident| ident.starts_with(char::is_uppercase));
        for ident in idents {
            let names = self.invocations.entry(ident).or_default();
            names.insert(name.to_string());
        }
    }

    /// Adds the fields of each `role` item among `tokens`, at any depth.
    fn add_roles(&mut self, module: usize, tokens: TokenStream) {
        let (mut follows_keyword, mut name) = (false, String::new());
        for token in tokens {
            match token {
                TokenTree::Ident(ident) => {
                    name = ident.to_string();
                    follows_keyword |= name == "role";
                }
                TokenTree::Group(group) if group.delimiter() == Delimiter::Bracket => {}
                TokenTree::Group(group) if std::mem::take(&mut follows_keyword) => {
                    self.add_role_fields(module, &name, group.stream())
                }
                TokenTree::Group(group) => self.add_roles(module, group.stream()),
                _ => follows_keyword = false,
            }
        }
    }

    fn add_role_fields(&mut self, module: usize, role_name: &str, tokens: TokenStream) {
        let tokens = Vec::from_iter(tokens);
        for (index, pair) in tokens.windows(2).enumerate() {
            let parse_type = |input: syn::parse::ParseStream| {
                Ok((input.parse::<syn::Type>()?, input.parse::<TokenStream>()?).0)
            };
            if let [TokenTree::Ident(name), TokenTree::Punct(mark)] = pair
                && (mark.as_char(), mark.spacing()) == (':', Spacing::Alone)
                && let rest = tokens[index + 2..].iter().cloned().collect()
                && let Ok(ty) = syn::parse::Parser::parse2(parse_type, rest)
            {
                let containers = self.role_fields.entry(name.to_string()).or_default();
                containers.push(create_container(module, ty.to_token_stream()));
                let key = format!("{role_name}.{name}");
                (self.declarations).add_declaration(module, key, TypePath::from_type(module, &ty));
                if matches!(&tokens[..index], [.., TokenTree::Ident(kind)] if kind == "durable") {
                    self.definitions.add_durable_type(&ty);
                }
            }
        }
    }

    /// Adds the method of `block` that has `index` among the definitions of `ident`.
    pub fn add_method(&mut self, block: &syn::ItemImpl, ident: &str, index: usize) {
        let Some((_, path, _)) = &block.trait_ else {
            return;
        };
        let (trait_name, ty) = (get_last_ident(path).to_string(), &block.self_ty);
        for name in BTreeSet::from_iter(list_idents(quote!(#path #ty))) {
            self.methods.entry(name).or_default().push(TraitMethod {
                trait_name: trait_name.clone(),
                ident: ident.to_owned(),
                index,
            });
        }
    }

    /// Lists the types or the fields of roles that `reference` may name in `module`.
    fn list_containers(&self, module: usize, (prefix, name): &Reference) -> Vec<&Container> {
        let containers = match prefix {
            Prefix::Field => self.role_fields.get(name),
            Prefix::Nothing | Prefix::Path => self.by_name.get(name),
            Prefix::Receiver | Prefix::PathStart => None,
        };
        let mut containers = Vec::from_iter(containers.into_iter().flatten());
        let is_local = |container: &&Container| container.module == module;
        if *prefix == Prefix::Nothing && containers.iter().any(is_local) {
            containers.retain(is_local);
        }
        containers
    }

    /// Lists the types inside the type or field `reference`, and the macros that implement traits for it,
    /// each with the module in which it resolves.
    pub fn list_inner_references(
        &self,
        module: usize,
        reference: &Reference,
    ) -> Vec<(usize, Reference)> {
        let mut references = Vec::new();
        for container in self.list_containers(module, reference) {
            let inner = container.references.iter().cloned();
            references.extend(inner.map(|reference| (container.module, reference)));
        }
        let macros = self.invocations.get(&reference.1).into_iter().flatten();
        let macros = macros.filter(|&name| self.implementing_macros.contains(name));
        references.extend(macros.map(|name| (module, (Prefix::Path, name.clone()))));
        references
    }
}

impl CrateIndex {
    /// If `reference` is a type, hashes which of its derivable methods are written by hand or by a macro.
    /// A derived one has no definition with which another build could compare its own.
    pub(super) fn hash_derivable_methods(
        &self,
        module: usize,
        reference: &Reference,
    ) -> Option<u64> {
        self.types
            .list_containers(module, reference)
            .first()
            .filter(|_| reference.0 != Prefix::Field)?;
        let names = self
            .list_implicit_methods(module, reference)
            .into_iter()
            .filter_map(|method| method.name.rsplit("::").next());
        let names = names.filter(|name| DERIVABLE_TRAITS.iter().any(|pair| pair.1 == *name));
        let macros = self.types.invocations.get(&reference.1).into_iter();
        let definitions = &self.types.definitions;
        Some(
            names
                .chain(
                    macros
                        .flat_map(|names| definitions.list_macro_methods(module, reference, names))
                        .map(|name| -> &str { name }),
                )
                .map(|name| xxhash_rust::xxh3::xxh3_64(name.as_bytes()))
                .fold(0, u64::wrapping_add),
        )
    }

    /// Lists the methods that another crate can call for a value of the type `reference`.
    pub(super) fn list_implicit_methods(
        &self,
        module: usize,
        reference: &Reference,
    ) -> Vec<&super::Definition> {
        let (types, name) = (&self.types, &reference.1);
        let selected = types.list_containers(module, reference);
        let Some(homonyms) = types.by_name.get(name).filter(|_| !selected.is_empty()) else {
            return Vec::new();
        };
        (types.methods.get(name).into_iter().flatten())
            .filter(|method| !types.trait_names.contains(&method.trait_name))
            .filter(|method| !EXEMPT_TRAITS.contains(&method.trait_name.as_str()))
            .map(|method| &self.by_ident[&method.ident][method.index])
            // An `impl` beside a type of that name belongs to that type.
            .filter(|method| {
                selected.iter().any(|ty| ty.module == method.module)
                    || homonyms.iter().all(|ty| ty.module != method.module)
            })
            .collect()
    }
}
