//! Rejects interior mutability in the code that a collection of members calls.
//!
//! A collection visits its entries in the order of their ids. A closure, or a method of a value, that
//! changes shared state can record that order without exposing a member, which symmetry does not allow.

use anyhow::{Result, bail};

use super::call_graph::{CallGraph, Symbol, get_crate_name, trim_to_path};
use super::libraries::is_known_library;

/// The paths of the collections in symbols.
const COLLECTION_PATHS: [&str; 2] = ["pavane_core::member_map::", "pavane_core::gather::Replies<"];
/// Pavane's own record of exposures, and the trait object in the error of every Borsh decoder.
const LEAF_PREFIXES: [&str; 2] = [
    "pavane_core::exposure::",
    "core::ptr::drop_in_place::<std::io::error::Error>",
];
/// The only indirect call of a downcast is `type_id`, which no crate can implement.
const DOWNCAST_PREFIX: &str = "<dyn core::any::Any>::";
/// The paths of the standard types that change behind a shared reference, each with its names in MIR.
const MUTABLE_TYPES: [(&str, &[&str]); 6] = [
    (
        "core::cell::",
        &[
            "cell::Cell",
            " Cell::<",
            "RefCell",
            "OnceCell",
            "LazyCell",
            "UnsafeCell",
        ],
    ),
    ("core::sync::atomic::Atomic", &["Atomic"]),
    (
        "std::sync::",
        &[
            "Mutex",
            "RwLock",
            "OnceLock",
            "LazyLock",
            "Once::",
            "Barrier",
            "mpsc::",
            "SyncSender",
        ],
    ),
    ("std::thread::local::", &["LocalKey"]),
    ("alloc::rc::Weak<", &["Weak"]),
    ("alloc::sync::Weak<", &["Weak"]),
];

/// Returns whether `mir` may use a type with interior mutability.
pub(super) fn has_interior_mutability(mir: &str) -> bool {
    let mut names = MUTABLE_TYPES.iter().flat_map(|(_, names)| *names);
    names.any(|name| mir.contains(name))
}

fn is_standard(symbol: &Symbol) -> bool {
    ["alloc", "core", "std"].contains(&get_crate_name(&symbol.name))
}

fn is_known(symbol: &Symbol) -> bool {
    let crate_name = get_crate_name(&symbol.name);
    is_known_library(crate_name) || is_known_library(&crate_name.replace('_', "-"))
}

/// Returns whether the function `name` calls other code for each entry. `from_iter` follows its argument's order.
fn is_visitor(name: &str) -> bool {
    let path = trim_to_path(name.trim_start_matches("core::ptr::drop_in_place::"));
    COLLECTION_PATHS
        .iter()
        .any(|prefix| path.starts_with(prefix))
        && !name.contains(">::from_iter::<")
}

/// Returns whether `symbol` is a method of the [`MUTABLE_TYPES`].
fn is_mutable_access(symbol: &Symbol) -> bool {
    let path = trim_to_path(&symbol.name);
    MUTABLE_TYPES
        .iter()
        .any(|(prefix, _)| path.starts_with(prefix))
        && !is_lazy_read(symbol)
}

/// Returns whether `symbol` reads a lazy value, which is the same for every reader.
fn is_lazy_read(symbol: &Symbol) -> bool {
    let name = &symbol.name;
    (name.starts_with("<std::sync::lazy_lock::") || name.starts_with("<core::cell::lazy::"))
        && (name.ends_with(">::deref") || name.ends_with(">::force"))
}

/// Returns a visitor, and a method of a mutable type that it reaches through user code.
fn find_mutable_access(graph: &CallGraph) -> Option<(&Symbol, &Symbol)> {
    let symbols = &graph.symbols;
    let find_access = |caller: &Symbol| {
        // A method that is passed as a function, like `Cell::take`, is called by an adapter with its own path.
        let is_adapter = caller.name.starts_with("<<")
            && caller.name.contains(" as core::ops::function::Fn")
            && !caller.name.contains("{closure");
        let is_function = caller.name.contains("::");
        let is_user_code = is_function && !is_known(caller) && (is_adapter || !is_standard(caller));
        let mut callees = caller.references.iter().map(|&index| &symbols[index]);
        callees.find(|callee| is_user_code && is_mutable_access(callee))
    };
    let is_leaf = |symbol: &Symbol| {
        LEAF_PREFIXES
            .iter()
            .any(|prefix| symbol.name.starts_with(prefix))
            || is_lazy_read(symbol)
    };
    let reachable = graph.find_reachable(graph.select_symbols(is_visitor), is_leaf);
    // A trait object or a function pointer may call any function.
    let any_access = symbols.iter().find_map(find_access)?;
    reachable.into_iter().find_map(|(index, root)| {
        let symbol = &symbols[index];
        let is_opaque = symbol.has_indirect_call
            && !is_known(symbol)
            && !is_mutable_access(symbol)
            && !symbol.name.starts_with(DOWNCAST_PREFIX);
        Some((
            &symbols[root],
            find_access(symbol).or(is_opaque.then_some(any_access))?,
        ))
    })
}

/// Fails if code can observe the order in which a collection visits its members.
pub(super) fn check_member_order(graph: &CallGraph) -> Result<()> {
    if let Some((visitor, access)) = find_mutable_access(graph) {
        bail!(
            "asymmetry: `{}` may call `{}` for each member; interior mutability reveals the order of \
             the members, so use it outside that call, or declare the role `[ordered]` and use `iter_ordered`",
            visitor.name,
            access.name
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::harness::call_graph::compile_crate;

    const CORE_SOURCE: &str = "pub mod member_map {
        #[derive(Clone)]
        pub struct MemberMap<V>(Vec<V>);
        impl<V> MemberMap<V> {
            pub fn map_values<W>(&self, transform: impl Fn(&V) -> W) -> MemberMap<W> {
                thread_local!(static CALL_COUNT: std::cell::Cell<u8> = Default::default());
                CALL_COUNT.set(1);
                MemberMap(self.0.iter().map(transform).collect())
            }
        }
    }";

    const LOCAL_SOURCE: &str = "
        extern crate pavane_core;
        use std::{cell::*, rc::Rc, sync::*, sync::atomic::{*, Ordering::Relaxed}};
        static COUNT: AtomicU8 = AtomicU8::new(0);
        static SQUARES: LazyLock<Vec<u8>> = LazyLock::new(|| vec![0, 1, 4]);
        thread_local!(static LAST: Cell<u8> = Cell::new(0));
        fn store_value(cell: &Cell<u8>, value: u8) { cell.set(value) }
        struct Guard<T: Fn()>(T);
        impl<T: Fn()> Drop for Guard<T> { fn drop(&mut self) { self.0() } }";

    /// Statements, and whether each can observe the order of `map`.
    const CASES: &[(&str, bool)] = &[
        ("map.map_values(|_| cell.replace(cell.get() + 1))", true),
        ("map.map_values(|value| store_value(cell, *value))", true),
        ("map.map_values(|_| Some(cell).map(Cell::take))", true),
        (
            "map.map_values(|_| cell).map_values(|cell| cell.take())",
            true,
        ),
        (
            "let list = RefCell::new(vec![]); map.map_values(|value| list.borrow_mut().push(*value))",
            true,
        ),
        (
            "let first = OnceCell::new(); map.map_values(|value| first.set(*value))",
            true,
        ),
        (
            "let last = Mutex::new(0); map.map_values(|value| *last.lock().unwrap() = *value)",
            true,
        ),
        (
            "let (sender, _) = mpsc::channel(); map.map_values(|value| sender.send(*value))",
            true,
        ),
        (
            "map.map_values(|_| COUNT.fetch_add(1, Relaxed)); COUNT.store(0, Relaxed)",
            true,
        ),
        ("map.map_values(|value| LAST.replace(*value))", true),
        (
            "let take: &dyn Fn() -> u8 = &|| cell.take(); map.map_values(|_| take())",
            true,
        ),
        (
            "let take: Box<dyn Fn(&u8) -> u8> = Box::new(|_| cell.take()); map.map_values(take)",
            true,
        ),
        (
            "let take: fn(&u8) -> u8 = |_| LAST.take(); map.map_values(take)",
            true,
        ),
        (
            "map.map_values(|&value| Guard(move || cell.set(value)))",
            true,
        ),
        (
            "let count = cell.take(); map.map_values(|value| value + count)",
            false,
        ),
        (
            "let shared = (Rc::new(cell.take()), Arc::new(0)); map.map_values(|_| shared.clone()).clone()",
            false,
        ),
        (
            "cell.set(1); map.map_values(|_| std::io::Error::other(\"\"))",
            false,
        ),
        (
            "cell.set(1); map.map_values(|value| (value as &dyn std::any::Any).downcast_ref::<u8>().copied())",
            false,
        ),
        ("map.map_values(|value| SQUARES[*value as usize])", false),
        (
            "cell.set(1); map.map_values(|value| format!(\"{value:?}\"))",
            false,
        ),
        (
            "let double: &dyn Fn(&u8) -> u8 = &|value| value * 2; map.map_values(double)",
            false,
        ),
    ];

    #[test]
    fn only_interior_mutability_that_a_collection_reaches_is_rejected() {
        let directory = tempfile::tempdir().unwrap();
        let core_module = compile_crate(&directory, "pavane_core", CORE_SOURCE);
        for (statement, expected) in CASES {
            let source = format!(
                "{LOCAL_SOURCE}
                pub fn run_step(map: &pavane_core::member_map::MemberMap<u8>, cell: &Cell<u8>) {{ {statement}; }}"
            );
            let modules = [
                core_module.clone(),
                compile_crate(&directory, "local", &source),
            ];
            let result = check_member_order(&CallGraph::parse_modules(&modules));
            assert_eq!(result.is_err(), *expected, "{statement}: {result:?}");
        }
    }
}
