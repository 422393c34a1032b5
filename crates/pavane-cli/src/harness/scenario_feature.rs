//! The Cargo feature that holds a protocol's scenarios, and that its nodes omit.
//!
//! The checker must explore the code that ships, so the feature may only add modules and imports.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use proc_macro2::{Delimiter, TokenStream, TokenTree};
use toml::Table;

use super::manifest::{get_dependency_path, load_manifest, load_standalone_manifest};
use crate::files::read_text;
use crate::workspace::list_library_sources;

/// The key of `[package.metadata.pavane]` that names the feature.
const METADATA_KEY: &str = "scenario-feature";
/// The feature of a harness that enables the checker.
pub(super) const CHECKER_FEATURE: &str = "checker";
/// The feature of a harness that enables the checker and the protocol's scenarios.
pub(super) const SCENARIO_FEATURE: &str = "scenarios";
/// The feature of Pavane that [`CHECKER_FEATURE`] enables.
const PAVANE_FEATURE: &str = "pavane/checker";

/// Returns the name of the feature, if `manifest` declares one.
pub(super) fn find_scenario_feature(manifest: &Table) -> Result<Option<&str>> {
    let keys = ["metadata", "pavane", METADATA_KEY].into_iter();
    let Some(value) = keys.fold(manifest.get("package"), |value, key| value?.get(key)) else {
        return Ok(None);
    };
    let is_defined =
        |name: &&str| (manifest.get("features")).is_some_and(|all| all.get(name).is_some());
    let name = value.as_str().filter(is_defined).with_context(|| {
        format!(
            "`package.metadata.pavane.{METADATA_KEY}` is {value}, which is not a key of [features]"
        )
    })?;
    Ok(Some(name))
}

/// Lists what the feature `name` of `manifest` enables.
fn list_entries<'a>(manifest: &'a Table, name: &str) -> impl Iterator<Item = &'a str> + use<'a> {
    let entries = (manifest.get("features")).and_then(|features| features.get(name)?.as_array());
    entries
        .into_iter()
        .flatten()
        .filter_map(toml::Value::as_str)
}

/// Defines the features of the manifest `harness`, and removes the scenario feature `name` of the
/// manifest `protocol` from the default build.
pub(super) fn add_features(harness: &mut Table, protocol: &Table, name: Option<&str>) {
    let mut scenario_entries = vec![CHECKER_FEATURE.to_owned()];
    if let Some(name) = name {
        let others = list_entries(protocol, "default").filter(|entry| *entry != name);
        // Only `default` itself can enable an entry such as `dep:NAME`, so the nodes then keep the scenarios.
        let (indirect, features): (Vec<_>, Vec<_>) =
            others.partition(|entry| entry.contains([':', '/']));
        let dependency = (harness["dependencies"]["protocol"].as_table_mut())
            .expect("the dependency is a table");
        dependency.insert("default-features".to_owned(), (!indirect.is_empty()).into());
        dependency.insert("features".to_owned(), features.into());
        scenario_entries.push(format!("protocol/{name}"));
    }
    let features = [
        (CHECKER_FEATURE.to_owned(), vec![PAVANE_FEATURE].into()),
        (SCENARIO_FEATURE.to_owned(), scenario_entries.into()),
    ];
    harness.insert("features".to_owned(), Table::from_iter(features).into());
}

/// Returns whether `tokens` are, after further attributes and a visibility, a `mod` or `use` item.
fn is_module_or_import(tokens: &[TokenTree]) -> bool {
    let mut words = tokens.iter().filter_map(|token| match token {
        TokenTree::Ident(word) => Some(word.to_string()),
        TokenTree::Group(group) if group.delimiter() == Delimiter::Brace => Some(String::new()),
        TokenTree::Punct(punctuation) if punctuation.as_char() != '#' => Some(String::new()),
        _ => None,
    });
    (words.find(|word| word != "pub")).is_some_and(|word| word == "mod" || word == "use")
}

/// Returns the line of a `condition` in `stream` that does more than add a module or an import, or allow a lint.
fn find_other_use(stream: TokenStream, condition: &str) -> Option<usize> {
    let tokens = Vec::from_iter(stream);
    let format_tokens = |tokens: &[TokenTree]| {
        String::from_iter(
            tokens
                .iter()
                .map(|token| token.to_string().replace(' ', "")),
        )
    };
    tokens
        .iter()
        .enumerate()
        .find_map(|(index, token)| match token {
            TokenTree::Group(group) => {
                let is_permitted = group.delimiter() == Delimiter::Bracket && {
                    let text = format_tokens(&tokens[index..=index]);
                    let lints = text.strip_prefix(&format!("[cfg_attr(not({condition}),allow("));
                    lints.is_some_and(|lints| lints.find(')') == Some(lints.len() - 3))
                        || text == format!("[cfg({condition})]")
                            && is_module_or_import(&tokens[index + 1..])
                };
                (!is_permitted).then(|| find_other_use(group.stream(), condition))?
            }
            TokenTree::Ident(word) if word == "feature" => {
                (format_tokens(tokens.get(index..index + 3)?) == condition)
                    .then(|| word.span().start().line)
            }
            _ => None,
        })
}

/// Fails if the scenario feature `name` could change the role code of the package in `directory`.
pub(super) fn verify_scenario_feature(directory: &Path, name: &str) -> Result<()> {
    let manifest = load_standalone_manifest(directory)?;
    let is_default_alias = |dependency: &str| {
        let path = (manifest.get("dependencies"))
            .and_then(|entries| get_dependency_path(entries.get(dependency)?));
        path.and_then(|path| load_manifest(path).ok())
            .is_some_and(|other| list_entries(&other, "default").eq([name]))
    };
    for entry in list_entries(&manifest, name) {
        let is_forwarded = |(dependency, feature)| {
            feature == name || feature == "default" && is_default_alias(dependency)
        };
        ensure!(
            entry == PAVANE_FEATURE || entry.split_once('/').is_some_and(is_forwarded),
            "{}/Cargo.toml: the scenario feature `{name}` enables `{entry}`, so the checker could run other code than the nodes; it may enable only `{PAVANE_FEATURE}` and `DEPENDENCY/{name}`",
            directory.display()
        );
    }
    let literal = format!("{name:?}");
    for path in list_library_sources(directory)? {
        // rustc reports a file that it reads and that is not valid.
        let text = read_text(&path).ok().filter(|text| text.contains(&literal));
        let tokens = text.and_then(|text| text.parse().ok());
        if let Some(line) =
            tokens.and_then(|tokens| find_other_use(tokens, &format!("feature={literal}")))
        {
            bail!(
                "{}:{line}: nodes are built without the feature `{name}`, so the checker could run other code than they do; put `#[cfg(feature = {literal})]` only on `mod` and `use` items",
                path.display()
            );
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn feature_may_only_add_modules_and_imports() {
        let find_line = |text: &str| find_other_use(text.parse().unwrap(), "feature=\"s\"");
        for text in [
            "#[cfg(feature = \"s\")] mod a;",
            "#[cfg(feature = \"s\")] /** Text. */ pub(crate) use a::{b, c};",
            "#![cfg_attr(not(feature = \"s\"), allow(dead_code, unused_imports))]",
            "#[cfg(feature = \"other\")] fn a() { let feature = 1; }",
        ] {
            assert_eq!(find_line(text), None, "{text}");
        }
        for text in [
            "\n#[cfg(feature = \"s\")] fn a() {} mod b;",
            "fn a() {\n#[cfg(feature = \"s\")] { b() } use c; }",
            "fn a() {\nif cfg!(feature = \"s\") {} }",
            "\n#[cfg(not(feature = \"s\"))] mod a;",
            "\n#[cfg_attr(feature = \"s\", path = \"b.rs\")] mod a;",
            "\n#[cfg_attr(not(feature = \"s\"), allow(dead_code), derive(Copy))] struct A;",
        ] {
            assert_eq!(find_line(text), Some(2), "{text}");
        }
    }
}
