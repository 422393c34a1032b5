//! The Cargo features and the included files on which the code of a crate depends.

use super::{CrateIndex, Definition};
use crate::source_text::format_tokens;
use proc_macro2::{TokenStream, TokenTree};
use quote::ToTokens;
use std::collections::HashMap;
use std::path::Path;
use syn::{Attribute, Ident, ImplItem, Item, LitStr, UseTree};
use xxhash_rust::xxh3::xxh3_64;

/// Precedes a Cargo feature in the name of a hash. Only rustc knows the value of that hash.
pub(crate) const FEATURE_PREFIX: &str = "feature ";

const INCLUDE_MACROS: [&str; 3] = ["include", "include_bytes", "include_str"];

/// The texts of the `cfg` attributes that test a feature.
#[derive(Default)]
pub(super) struct FeatureConditions {
    /// Those of the modules around the item that is being added.
    pub enclosing: Vec<String>,
    /// By the identifier of an item, method or import, in the order of their first use.
    by_ident: HashMap<String, Vec<String>>,
}

fn parse_string(tokens: impl ToTokens) -> Option<String> {
    let first = tokens.into_token_stream().into_iter().next()?;
    Some(syn::parse2::<LitStr>(first.into()).ok()?.value())
}

/// Returns the name and hash of each feature that `tokens` test, and of each file that they include from `file`.
pub(super) fn hash_inputs(file: &Path, tokens: TokenStream, is_in_cfg: bool) -> Vec<(String, u64)> {
    use TokenTree::{Group, Ident, Literal, Punct};
    let (tokens, mut hashes) = (Vec::from_iter(tokens), Vec::new());
    for (index, token) in tokens.iter().enumerate() {
        let follows_name = |names: &[&str]| {
            matches!(&tokens[..index], [.., Ident(ident)] | [.., Ident(ident), Punct(_)]
                if names.iter().any(|name| ident == name))
        };
        match token {
            Literal(_) if is_in_cfg && follows_name(&["feature"]) => {
                hashes
                    .extend(parse_string(token).map(|name| (format!("{FEATURE_PREFIX}{name}"), 0)));
            }
            Group(group) => {
                // A missing file is either disabled by a `cfg`, or reported by rustc.
                if follows_name(&INCLUDE_MACROS)
                    && let Some(path) = parse_string(group.stream())
                    && let Ok(contents) = std::fs::read(file.with_file_name(&path))
                {
                    hashes.push((format!("file {path}"), xxh3_64(&contents)));
                }
                let is_in_cfg = is_in_cfg || follows_name(&["cfg", "cfg_attr"]);
                hashes.extend(hash_inputs(file, group.stream(), is_in_cfg));
            }
            _ => {}
        }
    }
    hashes
}

pub(super) fn list_feature_conditions(attributes: &[Attribute]) -> Vec<String> {
    let is_condition = |attribute: &&Attribute| attribute.path().is_ident("cfg");
    let texts = attributes.iter().filter(is_condition).map(format_tokens);
    texts.filter(|text| text.contains("feature")).collect()
}

fn list_imported_idents(tree: &UseTree) -> Vec<&Ident> {
    match tree {
        UseTree::Path(path) => list_imported_idents(&path.tree),
        UseTree::Group(group) => group.items.iter().flat_map(list_imported_idents).collect(),
        UseTree::Name(leaf) => vec![&leaf.ident],
        UseTree::Rename(leaf) if leaf.rename != "_" => vec![&leaf.rename],
        _ => Vec::new(),
    }
}

impl FeatureConditions {
    fn add_ident(&mut self, ident: &Ident, attributes: &[Attribute]) {
        for condition in [self.enclosing.clone(), list_feature_conditions(attributes)].concat() {
            let conditions = self.by_ident.entry(ident.to_string()).or_default();
            if !conditions.contains(&condition) {
                conditions.push(condition);
            }
        }
    }

    pub fn add_item(&mut self, item: &Item) {
        match item {
            Item::Fn(item) => self.add_ident(&item.sig.ident, &item.attrs),
            Item::Const(syn::ItemConst { ident, attrs, .. })
            | Item::Static(syn::ItemStatic { ident, attrs, .. })
            | Item::Type(syn::ItemType { ident, attrs, .. })
            | Item::Struct(syn::ItemStruct { ident, attrs, .. })
            | Item::Enum(syn::ItemEnum { ident, attrs, .. })
            | Item::Macro(syn::ItemMacro {
                ident: Some(ident),
                attrs,
                ..
            }) => self.add_ident(ident, attrs),
            Item::Use(item) => {
                for ident in list_imported_idents(&item.tree) {
                    self.add_ident(ident, &item.attrs);
                }
            }
            Item::Impl(block) => {
                for item in &block.items {
                    let (ident, attributes) = match item {
                        ImplItem::Fn(item) => (&item.sig.ident, &item.attrs),
                        ImplItem::Const(item) => (&item.ident, &item.attrs),
                        _ => continue,
                    };
                    self.add_ident(ident, &block.attrs);
                    self.add_ident(ident, attributes);
                }
            }
            _ => {}
        }
    }

    /// Returns the name and hash of the conditions under which `ident` is defined, and of their features.
    pub fn hash_conditions(&self, ident: &str) -> Vec<(String, u64)> {
        let Some(text) = self.by_ident.get(ident).map(|texts| texts.concat()) else {
            return Vec::new();
        };
        let tokens = text.parse().expect("the text was printed from tokens");
        let mut hashes = hash_inputs(Path::new(""), tokens, false);
        hashes.push((format!("cfg of {ident}"), xxh3_64(text.as_bytes())));
        hashes
    }
}

impl CrateIndex {
    /// Like [`hash_inputs`], for the source and the conditions of `item`.
    pub(super) fn hash_item_inputs(&self, item: &Definition) -> Vec<(String, u64)> {
        let mut hashes = (self.conditions).hash_conditions(&item.name[item.owner.len()..]);
        if item.source.contains("cfg") || item.source.contains("include") {
            let tokens = (item.source.parse()).expect("the source was printed from tokens");
            hashes.extend(hash_inputs(&self.module_files[item.module], tokens, false));
        }
        hashes
    }
}
