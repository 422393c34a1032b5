//! Finds the code of libraries, the dependencies that are not local, on which a pass cannot rely.
//!
//! The checker decodes every value before each step. That is faithful for a library whose reachable
//! functions read no address, capacity or layout, and whose encodings are derived. Any other library
//! may be correct too, but only a declaration can say so.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::Result;

use super::call_graph::{CallGraph, Symbol, get_crate_name, split_type_arguments, trim_to_path};
use super::determinism::find_method_defect;
use super::hidden_state::Types;
use super::manifest::{list_declared_names, load_manifest};

/// The key in `[package.metadata.pavane]` that lists the libraries whose results depend only on encoded values.
const METADATA_KEY: &str = "deterministic-crates";
/// Dependencies of Pavane whose hidden state only the methods reveal that the checks of local code reject.
const KNOWN_LIBRARIES: [&str; 12] = [
    "borsh",
    "bytes",
    "foldhash",
    "hashbrown",
    "memchr",
    "serde",
    "serde_core",
    "serde_json",
    "smallvec",
    "thiserror",
    "tracing",
    "xxhash-rust",
];
/// The prefixes of symbols that a library must not call, and what a call shows.
const DEFECTS: [(&str, &[&str]); 4] = [
    (
        "manages its own memory",
        &[
            "alloc::alloc::alloc",
            "alloc::alloc::realloc",
            "__rustc::__rust_alloc",
            "__rustc::__rust_realloc",
        ],
    ),
    (
        "uses a `HashTable`",
        &["<hashbrown::table::", "<hashbrown::raw::"],
    ),
    (
        "reads the identity of its thread",
        &["std::thread::current::"],
    ),
    (
        "reads the environment or the arguments of the process",
        &["std::env::args", "std::env::vars"],
    ),
];

pub(super) struct Library {
    pub package_name: String,
    pub crate_name: String,
    pub types: Types,
}

/// Returns whether the package `name` needs no inspection, if it is the one that Pavane links.
pub(super) fn is_known_library(name: &str) -> bool {
    KNOWN_LIBRARIES.contains(&name) || name.split('-').next() == Some("pavane")
}

/// Lists the package names that the manifests in `directories` declare under [`METADATA_KEY`].
pub(super) fn list_declared_libraries<'a>(
    directories: impl Iterator<Item = &'a PathBuf>,
) -> Result<BTreeSet<String>> {
    let mut names = BTreeSet::new();
    for directory in directories {
        names.extend(list_declared_names(
            &load_manifest(directory)?,
            METADATA_KEY,
        )?);
    }
    Ok(names)
}

/// Returns the name of the type, without its path, and that of the method with which `name` starts.
fn parse_method(name: &str) -> Option<(&str, &str)> {
    let (_, suffix) = split_type_arguments(name)?;
    let type_path = trim_to_path(name).split(['<', '>', ' ']).next()?;
    let method = suffix
        .strip_prefix("::")?
        .split([':', ',', '>', ' '])
        .next()?;
    Some((type_path.rsplit("::").next()?, method))
}

/// Finds a defect in the symbol `name`, or in a function that is one of its type arguments.
fn find_callee_defect(name: &str) -> Option<&'static str> {
    if name.contains("::Argument>::new_pointer::<") || name.contains("::Argument>::new_debug::<*") {
        return Some("reads a memory address");
    }
    let methods = name
        .match_indices('<')
        .filter_map(|(offset, _)| parse_method(&name[offset..]));
    methods
        .into_iter()
        .find_map(|(type_name, method)| find_method_defect(type_name, method))
}

/// Returns the crate of the type or function of `symbol`, then that of its trait.
pub(super) fn list_owner_crates(symbol: &Symbol) -> impl Iterator<Item = &str> {
    let qualified_type = split_type_arguments(&symbol.name).map(|(arguments, _)| arguments[0]);
    let trait_path = qualified_type.and_then(|text| Some(text.rsplit_once(" as ")?.1));
    [&*symbol.name]
        .into_iter()
        .chain(trait_path)
        .map(get_crate_name)
}

fn find_defect(graph: &CallGraph, symbol: &Symbol, library: &Library) -> Option<&'static str> {
    if !symbol.is_defined {
        return Some("is compiled with Pavane, without a call graph");
    }
    if symbol.reads_address {
        return Some("reads a memory address");
    }
    if let Some((type_name, "deserialize_reader")) = parse_method(&symbol.name)
        && get_crate_name(&symbol.name) == library.crate_name
        && !library.types.has_derived_encoding(type_name)
    {
        return Some("decodes a type whose encoding may omit state");
    }
    let mut callees = symbol.references.iter().map(|&index| &graph.symbols[index]);
    callees.find_map(|callee| {
        let is_match = |prefix: &&str| callee.name.starts_with(prefix);
        match DEFECTS
            .iter()
            .find(|(_, prefixes)| prefixes.iter().any(is_match))
        {
            Some((defect, _)) => Some(*defect),
            None => find_callee_defect(&callee.name),
        }
    })
}

/// Lists the functions through which the checker reaches all steps and scenarios. Code that only a host
/// program calls is then not reachable.
fn list_roots(graph: &CallGraph, local_crates: &[String]) -> Vec<usize> {
    let local_symbols = graph.select_crate_symbols(local_crates);
    let entry_points = ["::describe_system", "::list_scenarios"].map(|suffix| {
        let indices = local_symbols.iter().copied();
        Vec::from_iter(indices.filter(|&index| graph.symbols[index].name.ends_with(suffix)))
    });
    match entry_points.iter().any(Vec::is_empty) {
        true => local_symbols,
        false => entry_points.concat(),
    }
}

/// Lists the symbols that `local_crates` reach, without those that a known library reaches only as its own
/// dependency, as `serde_json` does `itoa`. Its generic code also calls the libraries of the user's types.
pub(super) fn list_reached_symbols<'a>(
    graph: &'a CallGraph,
    local_crates: &[String],
    library_crates: &[String],
    pavane_dependencies: &BTreeMap<String, BTreeSet<String>>,
) -> Vec<&'a Symbol> {
    // A crate of the user can have the name of a known library.
    let is_known = |name: &str| {
        (is_known_library(name) || is_known_library(&name.replace('_', "-")))
            && !local_crates
                .iter()
                .chain(library_crates)
                .any(|other| other == name)
    };
    let is_standard = |name: &&str| ["core", "alloc", "std"].contains(name);
    // Each symbol, with the crate of Pavane whose own code calls it.
    let roots = list_roots(graph, local_crates).into_iter();
    let mut pending = Vec::from_iter(roots.map(|index| (index, None::<&str>)));
    let (mut visited, mut indices) = (BTreeSet::new(), BTreeSet::new());
    while let Some((index, caller)) = pending.pop() {
        if !visited.insert((index, caller)) {
            continue;
        }
        let symbol = &graph.symbols[index];
        // The name of a primitive type or of a constant has no path.
        let has_path = |name: &&str| {
            name.chars().all(|c| c.is_alphanumeric() || c == '_') && symbol.name.contains("::")
        };
        let owners = Vec::from_iter(
            list_owner_crates(symbol)
                .filter(has_path)
                .filter(|name| !is_standard(name)),
        );
        let is_dependency = |name: &&str| {
            caller.is_some_and(|caller| {
                *name == caller
                    || pavane_dependencies
                        .get(caller)
                        .is_some_and(|names| names.contains(*name))
            })
        };
        let owner = match owners[..] {
            [] => caller,
            [name, ..] if owners.iter().all(|name| is_known(name)) => Some(name),
            [name, ..]
                if owners
                    .iter()
                    .all(|name| is_dependency(name) && !is_known(name)) =>
            {
                Some(name)
            }
            _ => None,
        };
        indices.extend(owner.is_none().then_some(index));
        pending.extend(symbol.references.iter().map(|&next| (next, owner)));
    }
    indices
        .into_iter()
        .map(|index| &graph.symbols[index])
        .collect()
}

/// Describes one defect of each of `libraries` among `symbols`.
pub(super) fn list_uninspected_code(
    graph: &CallGraph,
    symbols: &[&Symbol],
    libraries: &[Library],
) -> Vec<String> {
    let mut descriptions = BTreeMap::new();
    for symbol in symbols {
        let find_library = |name| libraries.iter().find(|library| library.crate_name == name);
        if let Some(library) = list_owner_crates(symbol).find_map(find_library)
            && let Some(defect) = find_defect(graph, symbol, library)
        {
            let (function, name) = (&symbol.name, &library.package_name);
            descriptions.entry(name).or_insert_with(|| format!(
                "the protocol reaches `{function}` of the package `{name}`, which {defect}; if the results \
                 of that package depend only on encoded values, add `{METADATA_KEY} = [\"{name}\"]` under \
                 `[package.metadata.pavane]` in Cargo.toml"
            ));
        }
    }
    descriptions.into_values().collect()
}
