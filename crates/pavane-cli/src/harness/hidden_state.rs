//! Rejects state that the checker's comparison of `Debug` texts may not see: a field that the
//! encoding may omit, and that a hand-written `Debug` may omit too.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use syn::visit::{self, Visit};
use syn::{Attribute, Field, Item, Type};

use super::manifest::{list_declared_names, load_manifest};
use crate::files::read_text;
use crate::workspace::list_library_sources;

/// The key in `[package.metadata.pavane]` that lists the types whose encoding determines their behaviour.
const METADATA_KEY: &str = "complete-encodings";

/// Returns whether `attributes` has `#[name(..)]` with the identifier `argument`.
fn has_argument(attributes: &[Attribute], name: &str, argument: &str) -> bool {
    let lists = attributes
        .iter()
        .filter_map(|attribute| attribute.meta.require_list().ok());
    lists
        .filter(|list| list.path.is_ident(name))
        .any(|list| (list.tokens.clone().into_iter()).any(|token| token.to_string() == argument))
}

fn is_data_attribute(attribute: &Attribute) -> bool {
    (attribute.path().segments.last()).is_some_and(|segment| segment.ident == "data")
}

/// Returns whether the type of `field` has one of `type_names`.
fn mentions_type(field: &Field, type_names: &BTreeSet<String>) -> bool {
    struct Identifiers(Vec<String>);

    impl Visit<'_> for Identifiers {
        fn visit_ident(&mut self, identifier: &syn::Ident) {
            self.0.push(identifier.to_string());
        }
    }

    let mut identifiers = Identifiers(Vec::new());
    identifiers.visit_type(&field.ty);
    identifiers.0.iter().any(|name| type_names.contains(name))
}

/// A struct or enum.
struct Definition {
    name: String,
    path: PathBuf,
    attributes: Vec<Attribute>,
    fields: Vec<Field>,
}

/// The types of one crate.
#[derive(Default)]
pub(super) struct Types {
    /// The file that is being visited.
    path: PathBuf,
    definitions: Vec<Definition>,
    /// The names of those with a hand-written `Debug`.
    debug_implementers: BTreeSet<String>,
    /// The names of those with a hand-written encoding or decoding.
    codec_implementers: BTreeSet<String>,
    /// The identifiers at the top level of each `choreography!`, in lower case and without underscores.
    choreography_words: BTreeSet<String>,
}

impl Visit<'_> for Types {
    fn visit_item(&mut self, item: &Item) {
        let (name, attributes, fields) = match item {
            Item::Struct(item) => (
                &item.ident,
                &item.attrs,
                item.fields.iter().cloned().collect(),
            ),
            Item::Enum(item) => {
                let fields = item.variants.iter().flat_map(|variant| &variant.fields);
                (&item.ident, &item.attrs, fields.cloned().collect())
            }
            Item::Macro(item)
                if (item.mac.path.segments.last())
                    .is_some_and(|last| last.ident == "choreography") =>
            {
                let words = item
                    .mac
                    .tokens
                    .clone()
                    .into_iter()
                    .map(|token| token.to_string());
                let words =
                    words.filter(|word| word.chars().all(|c| c.is_alphanumeric() || c == '_'));
                return (self.choreography_words)
                    .extend(words.map(|word| word.replace('_', "").to_lowercase()));
            }
            Item::Mod(module) if has_argument(&module.attrs, "cfg", "test") => return,
            _ => return visit::visit_item(self, item),
        };
        self.definitions.push(Definition {
            name: name.to_string(),
            path: self.path.clone(),
            attributes: attributes.clone(),
            fields,
        });
    }

    fn visit_item_impl(&mut self, item: &syn::ItemImpl) {
        let (Type::Path(implementer), Some((_, trait_path, _))) = (&*item.self_ty, &item.trait_)
        else {
            return;
        };
        let get_name = |path: &syn::Path| Some(path.segments.last()?.ident.to_string());
        let implementers = match get_name(trait_path).as_deref() {
            Some("Debug") => &mut self.debug_implementers,
            Some("BorshSerialize" | "BorshDeserialize" | "EncodeAs") => {
                &mut self.codec_implementers
            }
            _ => return,
        };
        implementers.extend(get_name(&implementer.path));
    }
}

impl Types {
    pub fn load_crate(directory: &Path) -> Result<Self> {
        let mut types = Self::default();
        for path in list_library_sources(directory)? {
            // rustc has accepted every module, so a file that does not parse is not one.
            if let Ok(file) = syn::parse_file(&read_text(&path)?) {
                types.path = path;
                types.visit_file(&file);
            }
        }
        Ok(types)
    }

    /// Returns whether a `choreography!` of the crate may generate the type `name`: the `Request` of a
    /// procedure, or the frame `PROCEDUREAtNAME`.
    fn is_generated(&self, name: &str) -> bool {
        let is_procedure = |(offset, _)| {
            self.choreography_words
                .contains(&name[..offset].to_lowercase())
        };
        name == "Request" && !self.choreography_words.is_empty()
            || name.match_indices("At").any(is_procedure)
    }

    /// Returns whether the source derives the decoding of every field of the type `name`.
    pub fn has_derived_encoding(&self, name: &str) -> bool {
        // An attribute of a library is often inside `cfg_attr`.
        let has_word = |attributes: &[Attribute], word: &str| {
            let mut lists = attributes
                .iter()
                .filter_map(|attribute| attribute.meta.require_list().ok());
            lists.any(|list| list.path.is_ident(word) || list.tokens.to_string().contains(word))
        };
        let is_derived = |definition: &Definition| {
            (has_word(&definition.attributes, "BorshDeserialize")
                || definition.attributes.iter().any(is_data_attribute))
                && !(definition.fields.iter()).any(|field| has_word(&field.attrs, "borsh"))
        };
        let mut definitions = self
            .definitions
            .iter()
            .filter(|definition| definition.name == name);
        !self.codec_implementers.contains(name)
            && match self.is_generated(name) {
                true => definitions.all(is_derived),
                false => definitions.any(is_derived),
            }
    }

    /// Lists the types whose `Debug` text is hand-written, wholly or for a field at any depth.
    fn list_opaque_types(&self) -> BTreeSet<String> {
        let mut names = self.debug_implementers.clone();
        while let Some(definition) = self.definitions.iter().find(|definition| {
            !names.contains(&definition.name)
                && (definition.fields.iter()).any(|field| mentions_type(field, &names))
        }) {
            names.insert(definition.name.clone());
        }
        names
    }
}

/// Fails at the first such type of the crate in `directory`, whose fields may have types of `libraries`.
pub(super) fn check_hidden_state<'a>(
    directory: &Path,
    libraries: impl IntoIterator<Item = &'a Types>,
) -> Result<()> {
    let mut types = Types::load_crate(directory)?;
    // The comparison of `Debug` texts ignores the order of a `HashTable`.
    let foreign_names = libraries
        .into_iter()
        .flat_map(Types::list_opaque_types)
        .chain(["HashTable".to_owned()]);
    let is_foreign = |name: &String| {
        types
            .definitions
            .iter()
            .all(|definition| definition.name != *name)
    };
    types
        .debug_implementers
        .extend(foreign_names.filter(is_foreign));
    let opaque_types = types.list_opaque_types();
    let declared_names = list_declared_names(&load_manifest(directory)?, METADATA_KEY)?;
    for definition in &types.definitions {
        let (name, path) = (&definition.name, definition.path.display());
        let is_opaque = |field: &&Field| {
            types.debug_implementers.contains(name) || mentions_type(field, &opaque_types)
        };
        for field in definition.fields.iter().filter(is_opaque) {
            let has_option = |option| has_argument(&field.attrs, "borsh", option);
            if has_option("skip") && !has_argument(&definition.attributes, "borsh", "init") {
                bail!(
                    "`{name}` in {path} has a field with `#[borsh(skip)]` and a hand-written `Debug`, so the checker would lose that field between steps; encode the field, compute it with `#[borsh(init = METHOD)]`, or derive `Debug`"
                );
            }
            let has_own_codec = types.codec_implementers.contains(name)
                || has_option("serialize_with")
                || has_option("deserialize_with");
            if has_own_codec && !declared_names.contains(name) {
                bail!(
                    "`{name}` in {path} has a hand-written encoding, and it or a field has a hand-written `Debug`, so the checker would lose state that both omit; derive one of them, or, if a decoded value always behaves like the original, add `{METADATA_KEY} = [\"{name}\"]` under `[package.metadata.pavane]` in its Cargo.toml"
                );
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn state_that_both_the_encoding_and_debug_may_omit_is_rejected() {
        let opaque = "struct Inner(u8); impl Debug for Inner {} struct Middle(Option<Inner>);";
        for (source, is_accepted) in [
            ("struct Outer(u8); impl BorshSerialize for Outer {}", true),
            ("struct Outer(Middle);", true),
            (
                "struct Declared(Middle); impl BorshSerialize for Declared {}",
                true,
            ),
            (
                "#[cfg(test)] mod tests { impl BorshSerialize for Inner {} }",
                true,
            ),
            ("impl EncodeAs<u8> for Inner {}", false),
            ("impl borsh::BorshSerialize for Inner {}", false),
            (
                "const _: () = { impl BorshDeserialize for Inner {} };",
                false,
            ),
            (
                "struct Outer(Middle); impl BorshSerialize for Outer {}",
                false,
            ),
            ("struct Outer(#[borsh(skip)] Middle);", false),
            (
                "enum Outer { Variant(#[borsh(serialize_with = \"omit\")] Inner) }",
                false,
            ),
        ] {
            let directory = tempfile::tempdir().unwrap();
            let manifest = format!("package.metadata.pavane.{METADATA_KEY} = ['Declared']");
            for (path, text) in [
                ("Cargo.toml", manifest),
                ("src/lib.rs", format!("{opaque} {source}")),
            ] {
                crate::files::update_file(&directory.path().join(path), text).unwrap();
            }
            let result = check_hidden_state(directory.path(), []);
            assert_eq!(result.is_ok(), is_accepted, "{source}: {result:?}");
        }
    }
}
