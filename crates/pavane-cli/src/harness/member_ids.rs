//! Finds the calls of local crates and of libraries that read the id of a member without recording an exposure.
//!
//! These hidden methods serve the runtime and the checker. Only a sample of the steps would reveal that
//! protocol code uses them to tell members apart, so the checker applies no symmetry to such a crate.

use super::call_graph::{CallGraph, Symbol};
use super::libraries::list_owner_crates;

/// The key in `[package.metadata.pavane]` that lists the functions whose results depend on no id and no order.
pub(super) const METADATA_KEY: &str = "symmetric-functions";

const HIDDEN_METHODS: [&str; 5] = [
    "Member::from_bits",
    "Member::from_node",
    "Member::get_node_index",
    "Member::to_bits",
    "MemberSet::iter_by_id",
];

/// Returns whether `item` calls `method` or passes it as a value. Generated code has iterators whose
/// types name a closure inside such a method.
fn has_use(item: &str, method: &str) -> bool {
    let mut suffixes = item.split(method).skip(1);
    suffixes.any(|suffix| !suffix.starts_with("::{"))
}

/// Returns the name of the function at `path`, or of the one that contains that closure.
fn get_function_name(path: &str) -> &str {
    let path = path.split("::{").next().unwrap_or(path);
    let type_arguments = path.find("::<").filter(|_| path.ends_with('>'));
    let path = &path[..type_arguments.unwrap_or(path.len())];
    path.rsplit("::").next().unwrap_or(path)
}

/// Describes the first use of a hidden method in `mir`, outside the functions that `is_declared` accepts.
pub(super) fn find_id_access(
    crate_name: &str,
    mir: &str,
    is_declared: impl Fn(&str) -> bool,
) -> Option<String> {
    // Items are separated by a closing brace at the start of a line.
    mir.split("\n}\n").find_map(|item| {
        let method = HIDDEN_METHODS.iter().find(|method| has_use(item, method))?;
        let header = item.lines().find(|line| line.ends_with('{'))?;
        let path = header
            .split_once(' ')?
            .1
            .split(['(', '='])
            .next()?
            .trim_end();
        let is_declared = is_declared(get_function_name(path));
        (!is_declared).then(|| format!("`{path}` in crate `{crate_name}` calls `{method}`"))
    })
}

/// Like [`find_id_access`], for the functions of the libraries `crate_names` among `symbols`.
pub(super) fn find_library_id_access(
    graph: &CallGraph,
    symbols: &[&Symbol],
    crate_names: &[String],
    is_declared: impl Fn(&str) -> bool,
) -> Option<String> {
    symbols.iter().find_map(|symbol| {
        let crate_name =
            list_owner_crates(symbol).find(|name| crate_names.iter().any(|other| other == name))?;
        let method = symbol.references.iter().find_map(|&index| {
            let callee = graph.symbols[index].name.replace(">::", "::");
            HIDDEN_METHODS
                .iter()
                .find(|method| has_use(&callee, method))
        })?;
        let path = &symbol.name;
        (!is_declared(get_function_name(path)))
            .then(|| format!("`{path}` in crate `{crate_name}` calls `{method}`"))
    })
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_declaration_exempts_a_function_and_its_closures_but_no_module() {
        for (path, is_exempt) in [
            ("jobs::rank", true),
            (
                "jobs::<impl at src/lib.rs:1:1: 1:9>::rank::{closure#0}",
                true,
            ),
            ("rank::compare", false),
            ("jobs::rank::compare", false),
        ] {
            let mir =
                format!("fn {path}(_1: Member) -> u32 {{\n    _0 = Member::to_bits(_1);\n}}\n");
            let access = super::find_id_access("jobs", &mir, |name| name == "rank");
            assert_eq!(access.is_none(), is_exempt, "{path}");
        }
    }
}
