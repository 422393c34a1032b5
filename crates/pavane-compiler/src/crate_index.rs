//! The functions, constants and macros in the source files of the crate around a `choreography!` block,
//! and of its dependencies.
//!
//! A macro has no types, so a reference resolves by its last identifier, and may resolve to more items
//! than rustc would select. See `journal/bug-function-outside-block.md`.

mod build_inputs;
mod declared_types;
mod dependencies;
mod implicit_calls;
mod operands;
#[cfg(test)]
mod reach_tests;
mod renamed_types;
#[cfg(test)]
mod tests;
mod type_definitions;
#[cfg(test)]
mod type_tests;

use crate::program::get_last_ident;
use crate::project::hash_tokens;
use crate::source_text::format_tokens;
pub(crate) use build_inputs::FEATURE_PREFIX;
use build_inputs::{FeatureConditions, hash_inputs, list_feature_conditions};
use declared_types::TypePath;
use dependencies::{Dependencies, Source, hash_locked_version};
use operands::{Operands, add_cast_references};
use proc_macro2::{Delimiter, TokenStream, TokenTree};
use quote::{ToTokens, quote};
use renamed_types::{list_owner_names, replace_names};
use std::cell::{OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::{Path, PathBuf};
use std::rc::Rc;
use syn::ext::IdentExt;
use syn::{Attribute, Expr, Ident, ImplItem, Item, TraitItem, Type, UseTree};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

/// The methods of the standard library that call a method of the user, with that method.
const FORWARDING_METHODS: [(&str, &str); 4] = [
    ("into", "from"),
    ("try_into", "try_from"),
    ("parse", "from_str"),
    ("to_string", "fmt"),
];

/// What precedes an identifier.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Prefix {
    Nothing,
    Path,
    /// A dot, before a method.
    Receiver,
    /// A dot, before a field.
    Field,
    /// Like `Nothing`, if `::` follows, so that it may be a crate.
    PathStart,
}

type Reference = (Prefix, String);
type References = BTreeSet<Reference>;

/// The module of the references that come from another crate.
const FOREIGN_MODULE: usize = usize::MAX;

/// The state of one search through a crate, whose name is empty here, and its dependencies.
#[derive(Default)]
struct Search {
    /// By crate, the references that were resolved, each with its module.
    references: HashMap<String, BTreeSet<(usize, Reference)>>,
    /// The name, crate, module and hash of each reached item.
    items: BTreeSet<(String, String, usize, u64)>,
    /// The reached dependencies whose sources are unknown.
    packages: BTreeSet<String>,
    /// The name and hash of each property of a reached type, and of each input of the build.
    type_properties: BTreeSet<(String, u64)>,
    /// Each identifier in a reached type or field of a role, with the name of that type or field.
    contained_types: BTreeSet<(String, String)>,
    unresolved_ranges: BTreeSet<operands::RangeUse>,
    type_uses: type_definitions::TypeUses,
}

#[derive(Default)]
struct Definition {
    /// The identifier, after the type or trait of an associated item.
    name: String,
    /// An index into [`CrateIndex::module_files`].
    module: usize,
    /// The part of `name` before the identifier.
    owner: String,
    hash: u64,
    references: References,
    source: String,
    operands: OnceCell<Operands>,
}

/// It holds no tokens, since those are valid only during one expansion of the macro.
#[derive(Default)]
pub(crate) struct CrateIndex {
    module_files: Vec<PathBuf>,
    by_ident: HashMap<String, Vec<Definition>>,
    /// The `use` items, which count only where they select one of several definitions.
    imports: HashMap<String, Vec<Definition>>,
    struct_names: BTreeSet<String>,
    types: implicit_calls::Types,
    dependencies: Dependencies,
    conditions: FeatureConditions,
}

thread_local! {
    /// By root file. One run of rustc expands all blocks of a crate.
    static INDICES: RefCell<HashMap<PathBuf, Rc<CrateIndex>>> = RefCell::default();
}

fn collect_references(tokens: TokenStream, references: &mut References) {
    let tokens = Vec::from_iter(tokens);
    let get_mark = |index: usize| match tokens.get(index) {
        Some(TokenTree::Punct(mark)) => mark.as_char(),
        Some(TokenTree::Group(group)) if group.delimiter() == Delimiter::Parenthesis => '(',
        _ => ' ',
    };
    for (index, token) in tokens.iter().enumerate() {
        match token {
            TokenTree::Group(group) => collect_references(group.stream(), references),
            // It may be a format string.
            TokenTree::Literal(literal) => {
                let text = literal.to_string();
                let names = text
                    .split('{')
                    .skip(1)
                    .filter_map(|rest| rest.split(['}', ':']).next());
                references.extend(names.map(|name| (Prefix::Nothing, name.to_owned())));
            }
            // `find_operands` adds the references of a cast.
            TokenTree::Ident(ident) if ident != "as" => {
                let prefix =
                    match [index.wrapping_sub(2), index.wrapping_sub(1), index + 1].map(get_mark) {
                        [':', ':', _] => Prefix::Path,
                        ['.', '.', _] => Prefix::Nothing,
                        [_, '.', '(' | ':'] => Prefix::Receiver,
                        [_, '.', _] => Prefix::Field,
                        _ => Prefix::Nothing,
                    };
                let has_parent = prefix == Prefix::Path
                    && matches!(tokens.get(index.wrapping_sub(3)), Some(TokenTree::Ident(parent))
                        if parent == "crate" || syn::parse2::<Ident>(parent.to_token_stream()).is_ok());
                if !has_parent && [index + 1, index + 2].map(get_mark) == [':', ':'] {
                    references.insert((Prefix::PathStart, ident.unraw().to_string()));
                }
                let forwarded = (FORWARDING_METHODS.iter())
                    .filter(|pair| ident == pair.0 && prefix != Prefix::Field);
                references.extend(forwarded.map(|pair| (Prefix::Receiver, pair.1.to_owned())));
                references.insert((prefix, ident.unraw().to_string()));
            }
            _ => {}
        }
    }
}

fn create_definition(module: usize, owner: &str, ident: &Ident, tokens: TokenStream) -> Definition {
    let (mut hasher, mut references) = (Xxh3::new(), References::new());
    let owner_names = list_owner_names(owner);
    hash_tokens(replace_names(tokens.clone(), &owner_names), &mut hasher);
    collect_references(tokens.clone(), &mut references);
    let ident = ident.unraw().to_string();
    Definition {
        name: format!("{owner}{ident}"),
        module,
        owner: owner.to_owned(),
        hash: hasher.digest(),
        references,
        source: tokens.to_string(),
        operands: OnceCell::new(),
    }
}

/// Lists each identifier that follows `fn` or `const` in `tokens`.
fn list_spelled_items(tokens: TokenStream) -> Vec<Ident> {
    let (mut idents, mut follows_keyword) = (Vec::new(), false);
    for token in tokens {
        match &token {
            TokenTree::Group(group) => idents.extend(list_spelled_items(group.stream())),
            TokenTree::Ident(ident) if follows_keyword => idents.push(ident.clone()),
            _ => {}
        }
        follows_keyword =
            matches!(token, TokenTree::Ident(ident) if ident == "fn" || ident == "const");
    }
    idents
}

fn is_test_code(attributes: &[Attribute]) -> bool {
    (attributes.iter()).any(|attribute| format_tokens(&attribute.meta) == "cfg(test)")
}

/// Returns the value of `#[path = "..."]`.
fn find_path_attribute(attributes: &[Attribute]) -> Option<String> {
    let attribute = attributes
        .iter()
        .find(|attribute| attribute.path().is_ident("path"))?;
    let value = attribute
        .meta
        .require_name_value()
        .ok()?
        .value
        .to_token_stream();
    Some(syn::parse2::<syn::LitStr>(value).ok()?.value())
}

impl CrateIndex {
    /// Returns the index of the crate that has `file` as a module: that of the nearest `lib.rs` or
    /// `main.rs` which does, or else that of `file` as a root. `file` is canonical.
    pub fn find_crate(file: &Path) -> Rc<Self> {
        let directories = file.ancestors().skip(1);
        let roots = directories
            .flat_map(|directory| ["lib.rs", "main.rs"].map(|name| directory.join(name)));
        roots
            .filter(|root| root.is_file())
            .map(Self::load_root)
            .find(|index| index.module_files.iter().any(|listed| listed == file))
            .unwrap_or_else(|| Self::load_root(file.to_owned()))
    }

    fn load_root(root: PathBuf) -> Rc<Self> {
        let create_index = |root: &PathBuf| {
            let mut index = Self {
                dependencies: Dependencies::read_manifest(root),
                ..Self::default()
            };
            index.add_file(root, None);
            Rc::new(index)
        };
        INDICES
            .with_borrow_mut(|indices| indices.entry(root).or_insert_with_key(create_index).clone())
    }

    /// Adds the module in `path`, whose submodules are in `directory` or else beside it. A file that is
    /// missing or does not parse is either disabled by a `cfg`, or reported by rustc.
    fn add_file(&mut self, path: &Path, directory: Option<&Path>) {
        if let Ok(file) = path.canonicalize()
            && !self.module_files.contains(&file)
            && let Ok(text) = std::fs::read_to_string(&file)
            && let Ok(syntax) = syn::parse_file(&text)
            && let Some(parent) = path.parent()
        {
            self.add_module(&syntax.items, &file, directory.unwrap_or(parent), parent);
        }
    }

    /// The submodules are in `directory`, and a `#[path]` is relative to `path_base`.
    fn add_module(&mut self, items: &[Item], file: &Path, directory: &Path, path_base: &Path) {
        let module = self.module_files.len();
        self.module_files.push(file.to_owned());
        for item in items {
            match item {
                Item::Mod(child) if !is_test_code(&child.attrs) => {
                    let path = find_path_attribute(&child.attrs).map(|path| path_base.join(path));
                    let directory = directory.join(child.ident.unraw().to_string());
                    let outer_count = self.conditions.enclosing.len();
                    (self.conditions.enclosing).extend(list_feature_conditions(&child.attrs));
                    match (&child.content, path) {
                        (Some((_, items)), path) => {
                            let directory = path.unwrap_or(directory);
                            self.add_module(items, file, &directory, &directory);
                        }
                        (None, Some(path)) => self.add_file(&path, None),
                        (None, None) => {
                            self.add_file(&directory.with_extension("rs"), Some(&directory));
                            self.add_file(&directory.join("mod.rs"), None);
                        }
                    }
                    self.conditions.enclosing.truncate(outer_count);
                }
                Item::Macro(item) if item.mac.path.is_ident("include") => {
                    if let Ok(path) = item.mac.parse_body::<syn::LitStr>() {
                        self.add_file(&file.with_file_name(path.value()), None);
                    }
                }
                _ => self.add_item(module, item),
            }
        }
    }

    fn add_item(&mut self, module: usize, item: &Item) {
        self.types.add_item(module, item);
        self.conditions.add_item(item);
        match item {
            Item::Fn(syn::ItemFn { sig, block, .. }) => {
                self.add_definition(module, "", &sig.ident, quote!(#sig #block))
            }
            Item::Const(syn::ItemConst {
                ident, ty, expr, ..
            })
            | Item::Static(syn::ItemStatic {
                ident, ty, expr, ..
            }) => self.add_constant(module, "", ident, ty, expr),
            Item::Macro(item) => self.add_macro(module, item),
            Item::Use(item) => {
                self.dependencies.add_imports(None, &item.tree);
                self.add_imports(module, &[], &item.tree)
            }
            Item::Enum(item) => self.add_discriminants(module, item),
            Item::Struct(item) => _ = self.struct_names.insert(item.ident.to_string()),
            Item::Impl(block) if !is_test_code(&block.attrs) => {
                let ty = format_tokens(&block.self_ty);
                let owner = match &block.trait_ {
                    Some((_, path, _)) => {
                        format!("<{ty} as {}>::", format_tokens(&path.segments.last()))
                    }
                    None => format!("{ty}::"),
                };
                for item in &block.items {
                    match item {
                        ImplItem::Fn(syn::ImplItemFn {
                            sig, block: body, ..
                        }) => {
                            self.add_definition(module, &owner, &sig.ident, quote!(#sig #body));
                            let ident = sig.ident.unraw().to_string();
                            self.types
                                .add_method(block, &ident, self.by_ident[&ident].len() - 1);
                        }
                        ImplItem::Const(item) => {
                            self.add_constant(module, &owner, &item.ident, &item.ty, &item.expr)
                        }
                        _ => {}
                    }
                }
            }
            Item::Trait(definition) => {
                let owner = format!("{}::", definition.ident);
                for item in &definition.items {
                    match item {
                        TraitItem::Fn(syn::TraitItemFn {
                            sig,
                            default: Some(block),
                            ..
                        }) => self.add_definition(module, &owner, &sig.ident, quote!(#sig #block)),
                        TraitItem::Const(syn::TraitItemConst {
                            ident,
                            ty,
                            default: Some((_, value)),
                            ..
                        }) => self.add_constant(module, &owner, ident, ty, value),
                        _ => {}
                    }
                }
            }
            _ => {}
        }
    }

    /// Adds the number that a cast gives each variant, for [`add_cast_references`].
    fn add_discriminants(&mut self, module: usize, item: &syn::ItemEnum) {
        if item
            .variants
            .iter()
            .any(|variant| !variant.fields.is_empty())
        {
            return;
        }
        let (mut base, mut offset) = (quote!(0), 0_usize);
        for variant in &item.variants {
            if let Some((_, value)) = &variant.discriminant {
                (base, offset) = (value.to_token_stream(), 0);
            }
            let previous_name = crate::emit::find_previous_name(&variant.attrs);
            let previous_ident = previous_name.and_then(|name| syn::parse_str(&name).ok());
            for key in [&item.ident, &variant.ident] {
                let definitions = self.by_ident.entry(format!("{key} as")).or_default();
                definitions.extend(previous_ident.iter().chain([&variant.ident]).map(|ident| {
                    let owner = format!("{}::", item.ident);
                    create_definition(module, &owner, ident, quote!(#base + #offset))
                }));
            }
            offset += 1;
        }
    }

    /// Adds a definition or an invocation of a macro. An item that it spells depends on all of those.
    fn add_macro(&mut self, module: usize, item: &syn::ItemMacro) {
        let ident = item
            .ident
            .as_ref()
            .unwrap_or(get_last_ident(&item.mac.path));
        if ident == "choreography" {
            return;
        }
        self.add_definition(module, "", ident, item.mac.tokens.clone());
        for spelled in list_spelled_items(item.mac.tokens.clone()) {
            for owner in ["", "_::"] {
                self.add_definition(module, owner, &spelled, quote!(::#ident));
            }
        }
    }

    fn add_imports(&mut self, module: usize, prefix: &[&Ident], tree: &UseTree) {
        match tree {
            UseTree::Path(path) => {
                self.add_imports(module, &[prefix, &[&path.ident]].concat(), &path.tree)
            }
            UseTree::Group(group) => group
                .items
                .iter()
                .for_each(|tree| self.add_imports(module, prefix, tree)),
            // It is a variant.
            _ if prefix
                .last()
                .is_some_and(|parent| parent.to_string().starts_with(char::is_uppercase)) => {}
            UseTree::Rename(syn::UseRename { ident, rename, .. }) if rename != "_" => {
                self.types.add_renamed_import(module, ident, rename);
                self.add_definition(module, "", rename, quote!(#(::#prefix)* ::#ident))
            }
            UseTree::Name(syn::UseName { ident }) => {
                let import = Definition {
                    name: format!("use {ident}"),
                    module,
                    hash: xxh3_64(format_tokens(&quote!(#(#prefix)::*)).as_bytes()),
                    ..Definition::default()
                };
                self.imports
                    .entry(ident.unraw().to_string())
                    .or_default()
                    .push(import);
            }
            _ => {}
        }
    }

    /// Returns whether `path`, which ends in capitals, names a constant. A generic variant or struct would
    /// have no type outside its statement.
    pub fn is_constant(&self, path: &str) -> bool {
        let name = path.rsplit("::").next().unwrap_or(path);
        !self.struct_names.contains(name)
            && (name != path || self.by_ident.contains_key(name) || self.imports.contains_key(name))
    }

    fn add_constant(&mut self, module: usize, owner: &str, ident: &Ident, ty: &Type, value: &Expr) {
        // A duration changes when an arm is taken, but not what a stored value means.
        if format_tokens(ty).rsplit("::").next() != Some("Duration") {
            self.add_definition(module, owner, ident, quote!(#ty = #value));
        }
    }

    fn add_definition(&mut self, module: usize, owner: &str, ident: &Ident, tokens: TokenStream) {
        let definition = create_definition(module, owner, ident, tokens);
        let ident = ident.unraw().to_string();
        self.by_ident.entry(ident).or_default().push(definition);
    }

    fn resolve_reference(&self, module: usize, (prefix, ident): &Reference) -> Vec<&Definition> {
        if matches!(prefix, Prefix::Field | Prefix::PathStart) {
            return Vec::new();
        }
        let mut definitions = Vec::from_iter(self.by_ident.get(ident).into_iter().flatten());
        if *prefix != Prefix::Path {
            definitions
                .retain(|definition| definition.owner.is_empty() != (*prefix == Prefix::Receiver));
        }
        let is_local = |definition: &&Definition| definition.module == module;
        if *prefix == Prefix::Nothing && definitions.iter().any(is_local) {
            definitions.retain(is_local);
        } else if *prefix == Prefix::Nothing && definitions.len() > 1 {
            definitions.extend(
                self.imports
                    .get(ident)
                    .into_iter()
                    .flatten()
                    .filter(is_local),
            );
        }
        definitions
    }

    fn list_file_modules(&self, file: &Path) -> impl Iterator<Item = usize> {
        (0..self.module_files.len()).filter(move |&module| self.module_files[module] == file)
    }

    /// Returns the name and the hash of each item that `tokens`, which are in `file`, can reach.
    /// `closures` has the same code, with its variables and `self` as typed parameters.
    pub fn hash_reachable_items(
        &self,
        file: &Path,
        tokens: TokenStream,
        closures: TokenStream,
    ) -> BTreeMap<String, u32> {
        let (mut references, mut roots, mut search) =
            (References::new(), Vec::new(), Search::default());
        (search.type_properties).extend(hash_inputs(file, tokens.clone(), false));
        collect_references(tokens, &mut references);
        for module in self.list_file_modules(file) {
            let operands = self.find_operands(module, "", closures.clone());
            roots.extend(search.add_operands(module, "statements", &operands));
            roots.extend(references.iter().map(|root| (module, root.clone())));
        }
        self.hash_items(file, Vec::new(), roots, search)
    }

    /// Like [`Self::hash_reachable_items`], from the `apply_change` of the type `ty`, or of every type if
    /// none has that spelling. `field_type` is the whole type of the field, which may be an alias.
    pub fn hash_replay_code(
        &self,
        file: &Path,
        ty: &str,
        field_type: &Type,
    ) -> BTreeMap<String, u32> {
        let methods = self.by_ident.get("apply_change").into_iter().flatten();
        let methods = methods.filter(|method| method.name.starts_with(['<', '_']));
        let get_rank = |method: &&Definition| {
            let has_type = method.name.starts_with(&format!("<{ty} as "));
            (
                has_type,
                has_type && self.module_files[method.module] == file,
            )
        };
        let best_rank = methods.clone().map(|method| get_rank(&method)).max();
        let methods = methods.filter(|method| Some(get_rank(method)) == best_rank);
        // The method may apply operators to the fields of `self`.
        let mut roots = References::new();
        collect_references(field_type.to_token_stream(), &mut roots);
        if !matches!(best_rank, Some((true, _))) {
            // The method may be in a dependency.
            roots.insert((Prefix::Receiver, "apply_change".to_owned()));
        }
        let modules = methods.clone().map(|method| method.module);
        let modules = modules.chain(self.list_file_modules(file));
        let roots = modules.flat_map(|module| roots.iter().map(move |root| (module, root.clone())));
        self.hash_items(file, methods.collect(), roots.collect(), Search::default())
    }

    /// Adds to `search` what `items` and `references` reach in this crate, `crate_name`, and beyond it.
    fn collect_items<'a>(
        &'a self,
        crate_name: &str,
        mut items: Vec<&'a Definition>,
        mut references: Vec<(usize, Reference)>,
        search: &mut Search,
    ) {
        let mut resolved = search.references.remove(crate_name).unwrap_or_default();
        let (previous_count, mut inputs) = (resolved.len(), Vec::new());
        loop {
            for item in items.drain(..) {
                let key = (
                    item.name.clone(),
                    crate_name.to_owned(),
                    item.module,
                    item.hash,
                );
                if search.items.insert(key) {
                    let own = item.references.iter().cloned();
                    references.extend(own.map(|reference| (item.module, reference)));
                    let operands = self.get_operands(item);
                    references.extend(search.add_operands(item.module, &item.name, operands));
                    inputs.extend(self.hash_item_inputs(item));
                }
            }
            if references.is_empty() {
                // An operand whose type is unknown may have any reached type.
                let mut casts = References::from_iter(resolved.iter().map(|pair| pair.1.clone()));
                add_cast_references("", &mut casts);
                let casts = casts
                    .into_iter()
                    .filter(|reference| reference.1.ends_with(" as"));
                let casts = casts.map(|reference| (FOREIGN_MODULE, reference));
                references.extend(casts.filter(|pair| !resolved.contains(pair)));
            }
            let Some((module, reference)) = references.pop() else {
                break;
            };
            if resolved.insert((module, reference.clone())) {
                items.extend(self.resolve_reference(module, &reference));
                items.extend(self.list_implicit_methods(module, &reference));
                items.retain(|item| !self.is_unrelated_migration(item, &reference));
                if matches!(reference.0, Prefix::Nothing | Prefix::Path) {
                    inputs.extend(self.conditions.hash_conditions(&reference.1));
                }
                let hash = self.hash_derivable_methods(module, &reference);
                let property = hash.map(|hash| (format!("traits of {}", reference.1), hash));
                search.type_properties.extend(property);
                for inner in self.types.list_inner_references(module, &reference) {
                    (search.contained_types).insert((inner.1.1.clone(), reference.1.clone()));
                    references.push(inner);
                }
            }
        }
        // The generated code can test only the features of its own crate.
        inputs.retain(|input| crate_name.is_empty() || !input.0.starts_with(FEATURE_PREFIX));
        search.type_properties.extend(inputs);
        let properties = (self.types.definitions).hash_properties(&resolved, &mut search.type_uses);
        search.type_properties.extend(properties);
        if !crate_name.is_empty() {
            let ranges = search.unresolved_ranges.iter();
            (search.type_properties)
                .extend(ranges.filter_map(|each| self.hash_exported_range(each)));
        }
        (search.references).insert(crate_name.to_owned(), resolved.clone());
        if resolved.len() == previous_count {
            return;
        }
        for (name, source) in self.dependencies.list_used_sources(&resolved) {
            match source {
                Source::Package(package) => _ = search.packages.insert(package.clone()),
                Source::Path(root) => {
                    let roots = resolved.iter().map(|pair| (FOREIGN_MODULE, pair.1.clone()));
                    let index = Self::load_root(root.clone());
                    index.collect_items(name, Vec::new(), roots.collect(), search);
                }
            }
        }
    }

    fn hash_items(
        &self,
        file: &Path,
        items: Vec<&Definition>,
        references: Vec<(usize, Reference)>,
        mut search: Search,
    ) -> BTreeMap<String, u32> {
        self.collect_items("", items, references, &mut search);
        search.type_properties.extend(search.hash_contained_types());
        let mut hashes = BTreeMap::from_iter(search.packages.iter().filter_map(|package| {
            Some((
                format!("crate {package}"),
                hash_locked_version(file, package)? as u32,
            ))
        }));
        // A name has no module or crate, so that an item can move.
        let items = search.items.iter().map(|item| (item.0.clone(), item.3));
        for (name, hash) in items.chain(search.type_properties) {
            let sum: &mut u32 = hashes.entry(name).or_default();
            *sum = sum.rotate_left(5).wrapping_add(hash as u32);
        }
        // An `impl` that overrides a default method changes what that method covers.
        for (name, ..) in search.items {
            let method = name
                .rsplit_once(" as ")
                .map(|pair| pair.1.replace(">::", "::"));
            if let Some(hash) = method.and_then(|method| hashes.get_mut(method.as_str())) {
                *hash ^= xxh3_64(name.as_bytes()) as u32;
            }
        }
        hashes
    }
}
