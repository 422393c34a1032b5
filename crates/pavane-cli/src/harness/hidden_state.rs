//! Rejects state that the checker's comparison of `Debug` texts may not see: a field that the
//! encoding skips, in a type whose `Debug` is hand-written.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::{Result, bail};
use syn::{Attribute, Field, Item, Type};

use crate::files::read_text;

/// Returns whether `attributes` has `#[name(..)]` with the identifier `argument`.
fn has_argument(attributes: &[Attribute], name: &str, argument: &str) -> bool {
    let lists = attributes
        .iter()
        .filter_map(|attribute| attribute.meta.require_list().ok());
    lists
        .filter(|list| list.path.is_ident(name))
        .any(|list| (list.tokens.clone().into_iter()).any(|token| token.to_string() == argument))
}

/// Returns the name of the type that `item` defines, if it skips a field and does not derive `Debug`.
fn find_skipping_type(item: &Item) -> Option<String> {
    let (name, attributes, fields): (_, _, Vec<&Field>) = match item {
        Item::Struct(item) => (&item.ident, &item.attrs, item.fields.iter().collect()),
        Item::Enum(item) => {
            let fields = item.variants.iter().flat_map(|variant| &variant.fields);
            (&item.ident, &item.attrs, fields.collect())
        }
        _ => return None,
    };
    let is_hidden = fields
        .iter()
        .any(|field| has_argument(&field.attrs, "borsh", "skip"))
        && !has_argument(attributes, "borsh", "init")
        && !has_argument(attributes, "derive", "Debug");
    is_hidden.then(|| name.to_string())
}

/// Returns the name of the type for which `item` implements `Debug`.
fn find_debug_implementer(item: &Item) -> Option<String> {
    let Item::Impl(item) = item else { return None };
    let (Type::Path(implementer), (_, trait_path, _)) = (&*item.self_ty, item.trait_.as_ref()?)
    else {
        return None;
    };
    let name = &implementer.path.segments.last()?.ident;
    (trait_path.segments.last()?.ident == "Debug").then(|| name.to_string())
}

/// Fails at the first such type in `source_paths`, which are the files of one crate.
pub fn check_hidden_state(source_paths: &[PathBuf]) -> Result<()> {
    let (mut skipping_types, mut implementers) = (BTreeMap::new(), BTreeSet::new());
    for path in source_paths {
        // rustc has accepted every module, so a file that does not parse is not one.
        let mut items = syn::parse_file(&read_text(path)?).map_or(Vec::new(), |file| file.items);
        while let Some(item) = items.pop() {
            skipping_types.extend(find_skipping_type(&item).map(|name| (name, path)));
            implementers.extend(find_debug_implementer(&item));
            if let Item::Mod(module) = item {
                items.extend(module.content.into_iter().flat_map(|(_, items)| items));
            }
        }
    }
    if let Some((name, path)) = skipping_types
        .iter()
        .find(|(name, _)| implementers.contains(*name))
    {
        bail!(
            "`{name}` in {} has a field with `#[borsh(skip)]` and a hand-written `Debug`, so the checker would lose that field between steps; encode the field, compute it with `#[borsh(init = METHOD)]`, or derive `Debug`",
            path.display()
        );
    }
    Ok(())
}
