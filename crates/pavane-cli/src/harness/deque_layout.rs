//! Rejects trait methods whose results depend on the index at which the buffer of a `VecDeque` wraps.
//!
//! The checker decodes each deque before a step, which makes it contiguous. Generic code and adapters
//! such as `Read::take` can call these methods, so only the call graph shows them.

use anyhow::{Result, bail};

use super::call_graph::{CallGraph, get_crate_name, split_type_arguments};

/// The path of each type below `vec_deque`, with its methods that see the two slices separately.
const LAYOUT_METHODS: [(&str, &[&str]); 3] = [
    (
        "VecDeque<",
        &[
            "read",
            "read_buf",
            "read_vectored",
            "fill_buf",
            "chunk",
            "chunks_vectored",
        ],
    ),
    ("iter::Iter<", &["fmt"]),
    ("iter_mut::IterMut<", &["fmt"]),
];

/// Returns whether `mir` has a deque of bytes, formats an iterator of a deque, or passes one to its own generic code.
pub(super) fn may_read_deque_layout(mir: &str) -> bool {
    let calls_local_function = |line: &str| {
        line.match_indices("::<").any(|(offset, _)| {
            let name = line[..offset].rsplit([' ', ':']).next().unwrap_or_default();
            let is_definition = |signature: &str| {
                let path = signature.split('(').next().unwrap_or_default();
                path.rsplit(':').next() == Some(name)
            };
            mir.split("\nfn ").any(is_definition)
        })
    };
    let is_iterator_use =
        |line: &&str| line.contains("vec_deque::Iter") && !line.contains(" as Iterator>::");
    mir.contains("VecDeque<u8>")
        || mir.lines().filter(is_iterator_use).any(|line| {
            line.contains("new_debug") || line.contains("Debug") || calls_local_function(line)
        })
}

fn is_layout_method(name: &str) -> bool {
    let Some(type_path) = name.strip_prefix("<alloc::collections::vec_deque::") else {
        return false;
    };
    let method = split_type_arguments(name).and_then(|(_, suffix)| suffix.split("::").nth(1));
    LAYOUT_METHODS.iter().any(|(prefix, methods)| {
        type_path.starts_with(prefix) && method.is_some_and(|method| methods.contains(&method))
    })
}

/// Fails if a function of `local_crates` reaches one of the [`LAYOUT_METHODS`].
pub(super) fn check_deque_layout(graph: &CallGraph, local_crates: &[String]) -> Result<()> {
    let reachable = graph.find_reachable(graph.select_crate_symbols(local_crates), |_| false);
    for (index, root) in reachable {
        let (method, function) = (&graph.symbols[index].name, &graph.symbols[root].name);
        if is_layout_method(method) {
            bail!(
                "nondeterminism: `{function}` in crate `{}` reads the layout of a `VecDeque` through \
                 `{method}`; use the slice that `make_contiguous` returns",
                get_crate_name(function)
            );
        }
    }
    Ok(())
}
