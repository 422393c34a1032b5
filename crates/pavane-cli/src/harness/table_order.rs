//! Rejects code that depends on the order of a hash table with a custom hasher.
//!
//! The order depends on the table's capacity and history, which the checker resets before each step.
//! A table with the default hasher is detected when a step creates it.

use std::collections::BTreeSet;

use anyhow::{Result, bail};

use super::call_graph::{CallGraph, Symbol, get_crate_name, split_type_arguments, trim_to_path};

/// The methods of a table that visit its entries in order.
const ITERATING_METHODS: [&str; 15] = [
    "difference",
    "drain",
    "extract_if",
    "intersection",
    "into_iter",
    "into_keys",
    "into_values",
    "iter",
    "iter_mut",
    "keys",
    "retain",
    "symmetric_difference",
    "union",
    "values",
    "values_mut",
];
/// The methods that iterate, but sort the entries or have a result without an order. `fmt` is tested separately.
const UNORDERED_METHODS: [&str; 11] = [
    "bitand",
    "bitor",
    "bitxor",
    "eq",
    "fmt",
    "is_disjoint",
    "is_subset",
    "is_superset",
    "ne",
    "serialize",
    "sub",
];
/// The paths of the tables in symbols, with the number of type arguments up to the hasher.
const TABLE_TYPES: [(&str, usize); 4] = [
    ("std::collections::hash::map::HashMap", 3),
    ("std::collections::hash::set::HashSet", 2),
    ("hashbrown::map::HashMap", 3),
    ("hashbrown::set::HashSet", 2),
];
const DEFAULT_HASHER: &str = "std::hash::random::RandomState";

/// Returns whether `mir`, which omits default type arguments, has a table with a custom hasher.
pub(super) fn has_custom_table(mir: &str) -> bool {
    [("HashMap", 3), ("HashSet", 2)]
        .into_iter()
        .any(|(name, count_with_hasher)| {
            mir.match_indices(name).any(|(offset, _)| {
                split_type_arguments(&mir[offset + name.len()..]).is_some_and(|(arguments, _)| {
                    arguments.len() >= count_with_hasher || mir[..offset].ends_with("hashbrown::")
                })
            })
        })
}

/// Returns the table with a custom hasher at the start of `text`, and the text after it.
fn split_table(text: &str) -> Option<(&str, &str)> {
    TABLE_TYPES
        .into_iter()
        .find_map(|(path, count_with_hasher)| {
            let (arguments, suffix) = split_type_arguments(text.strip_prefix(path)?)?;
            let is_custom = *arguments.get(count_with_hasher - 1)? != DEFAULT_HASHER;
            is_custom.then(|| text.split_at(text.len() - suffix.len()))
        })
}

/// Lists the tables with a custom hasher in the name of `symbol`.
fn list_tables(symbol: &Symbol) -> impl Iterator<Item = &str> {
    let paths = TABLE_TYPES.into_iter();
    let matches = paths.flat_map(|(path, _)| symbol.name.match_indices(path));
    matches.filter_map(|(offset, _)| Some(split_table(&symbol.name[offset..])?.0))
}

/// Returns the table with a custom hasher of which `symbol` is a method, and the method's name.
fn parse_table_method(symbol: &Symbol) -> Option<(&str, &str)> {
    let (table, _) = split_table(trim_to_path(&symbol.name))?;
    let (_, suffix) = split_type_arguments(&symbol.name)?;
    Some((table, suffix.split("::").nth(1)?))
}

/// Returns whether `symbol` is one of the [`UNORDERED_METHODS`]. Unlike Borsh, serde does not sort.
fn hides_order(symbol: &Symbol) -> bool {
    parse_table_method(symbol).is_some_and(|(_, method)| {
        UNORDERED_METHODS.contains(&method)
            && (method != "serialize" || symbol.name.contains("::BorshSerialize>::serialize"))
    })
}

/// Lists the functions through which the symbol at `index` obtains a `Debug` text. Pavane formats every
/// field, so neither its functions nor the implementations of `Debug` have any.
fn list_formatters(graph: &CallGraph, index: usize) -> Vec<usize> {
    let Symbol {
        name, references, ..
    } = &graph.symbols[index];
    let is_pavane = ["pavane_core", "pavane_checker"].contains(&get_crate_name(name));
    if is_pavane || name.contains(" as core::fmt::Debug>::fmt") {
        return Vec::new();
    }
    if name.ends_with(" as core::fmt::Display>::fmt") {
        return vec![index];
    }
    let is_argument = |&callee: &usize| {
        let split_name = graph.symbols[callee]
            .name
            .split_once("::Argument>::new_debug::<");
        // Generated code formats a frame, whose type is in an anonymous constant, only to panic.
        split_name.is_some_and(|(_, type_name)| !type_name.contains("::_::"))
    };
    references.iter().copied().filter(is_argument).collect()
}

/// Returns the function of `local_crates` that is nearest to a use of the order of a table.
fn find_order_dependence<'a>(graph: &'a CallGraph, local_crates: &[String]) -> Option<&'a str> {
    let symbols = &graph.symbols;
    let local_symbols = graph.select_crate_symbols(local_crates);
    // A library's table that no decoding creates has the same history as in a node.
    let decoders = graph.select_symbols(|name| name.contains(" as borsh::de::BorshDeserialize>::"));
    let decoding = graph.find_reachable(decoders, |_| false).into_keys();
    let local_references = local_symbols
        .iter()
        .flat_map(|&index| &symbols[index].references);
    let users = decoding.chain(local_references.copied());
    let tables = BTreeSet::from_iter(users.flat_map(|index| list_tables(&symbols[index])));
    let is_method = |index: usize, methods: &[&str]| {
        parse_table_method(&symbols[index])
            .is_some_and(|(table, method)| tables.contains(table) && methods.contains(&method))
    };
    let reachable = graph.find_reachable(local_symbols, hides_order);
    let find_call = |methods| reachable.iter().find(|pair| is_method(*pair.0, methods));
    let formats_table = |index| {
        let mut formatted = graph
            .find_reachable(list_formatters(graph, index), hides_order)
            .into_keys();
        // A trait object may be the table.
        formatted.any(|index| {
            is_method(index, &["fmt"]) || symbols[index].name.contains("dyn core::fmt::Debug")
        })
    };
    let (_, &root) = find_call(&ITERATING_METHODS).or_else(|| {
        find_call(&["fmt"])?;
        reachable.iter().find(|pair| formats_table(*pair.0))
    })?;
    Some(&symbols[root].name)
}

/// Fails if a function of `local_crates` depends on the order of a table.
pub(super) fn check_table_order(graph: &CallGraph, local_crates: &[String]) -> Result<()> {
    if let Some(name) = find_order_dependence(graph, local_crates) {
        let crate_name = get_crate_name(name);
        let function = name.replace(&format!("{crate_name}::"), "");
        bail!(
            "nondeterminism: `{function}` in crate `{crate_name}` iterates over a `HashMap` or `HashSet`, \
             or formats one, possibly in a function that it calls; the order depends on the capacity even \
             with a fixed seed, so use `BTreeMap` or `BTreeSet`"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::harness::call_graph::compile_crate;
    use crate::harness::deque_layout::{check_deque_layout, may_read_deque_layout};
    use crate::harness::libraries::{Library, list_reached_symbols, list_uninspected_code};

    const PRELUDE: &str = "use std::collections::{HashMap, HashSet};
        type Hasher = std::hash::BuildHasherDefault<std::hash::DefaultHasher>;
        type Set = HashSet<(u8, u8), Hasher>;";

    /// It stands for Borsh, and for any other crate of a registry.
    const LIBRARY_SOURCE: &str = "
        pub mod de { pub trait BorshDeserialize { fn deserialize_reader() -> Self; } }
        pub trait BorshSerialize { fn serialize(&self) -> usize; }
        impl<T, S> BorshSerialize for HashSet<T, S> { fn serialize(&self) -> usize { self.iter().count() } }
        pub fn get_first<T: IntoIterator>(items: T) -> Option<T::Item> { items.into_iter().next() }
        pub fn find_pair(set: &Set) -> Option<&(u8, u8)> { set.iter().next() }
        pub fn format_value(value: impl std::fmt::Debug) -> String { format!(\"{value:?}\") }
        pub fn remove_duplicates(ids: Vec<u32>) -> Vec<u32> {
            HashSet::<u32, Hasher>::from_iter(ids).into_iter().collect()
        }
        pub struct Pool(HashSet<u16, Hasher>);
        impl de::BorshDeserialize for Pool { fn deserialize_reader() -> Self { Self(HashSet::from_iter([1])) } }
        impl Pool {
            pub fn has_id(&self, id: u16) -> bool { self.0.contains(&id) }
            pub fn find_id(&self) -> Option<&u16> { self.0.iter().next() }
        }
        pub fn is_full(ids: &Vec<u8>) -> bool { ids.len() == ids.capacity() }
        pub fn get_capacity(ids: Option<&Vec<u8>>) -> Option<usize> { ids.map(Vec::capacity) }
        pub fn format_address(ids: &[u8]) -> String { format!(\"{:p}\", ids.as_ptr()) }
        pub fn get_address(ids: &[u8]) -> usize { ids.as_ptr().addr() }
        pub fn cast_address(ids: &[u8]) -> usize { ids.as_ptr() as usize % 7 }
        pub fn allocate_byte() -> *mut u8 { unsafe { std::alloc::alloc(std::alloc::Layout::new::<u8>()) } }
        pub fn sum_ids(ids: &[u8]) -> Box<String> {
            let mut sums = vec![0, 1];
            for id in ids { sums.push(sums.last().unwrap() + id); }
            Box::new(format!(\"{sums:?}\"))
        }
        pub struct Buckets(Vec<usize>);
        impl de::BorshDeserialize for Buckets { fn deserialize_reader() -> Self { Self(vec![1, 2]) } }
        impl Buckets {
            pub fn find_id(&self) -> Option<&usize> { self.0.iter().min_by_key(|id| *id % self.0.capacity()) }
        }";

    const LOCAL_SOURCE: &str = "
        use std::fmt::{Debug, Display, Formatter, Result};
        fn count_items<I: IntoIterator>(items: I) -> usize { list_items(items).len() }
        fn list_items<T>(items: impl IntoIterator<Item = T>) -> Vec<T> { Vec::from_iter(items) }
        fn keep_value<T>(value: T) -> T { count_items([0]); value }
        #[derive(Debug)]
        struct Wrapper<T>(T);
        impl<T: IntoIterator> Wrapper<T> { fn get_first(self) -> Option<T::Item> { self.0.into_iter().next() } }
        impl<T: Debug> Display for Wrapper<T> {
            fn fmt(&self, formatter: &mut Formatter) -> Result { write_value(&self.0, formatter) }
        }
        fn write_value(value: &impl Debug, formatter: &mut Formatter) -> Result { value.fmt(formatter) }
        trait Source { fn has_item(&self) -> bool; }
        impl<T, S> Source for HashSet<T, S> { fn has_item(&self) -> bool { self.iter().next().is_some() } }
        #[derive(Clone, Debug, PartialEq)]
        pub struct State(Set);
        impl borsh::de::BorshDeserialize for State { fn deserialize_reader() -> Self { Self(Set::default()) } }";

    /// Statements, and whether each depends on the order of a table that the checker rebuilds.
    const CASES: &[(&str, bool)] = &[
        ("map.keys().next()", true),
        ("map.retain(|_, _| true)", true),
        ("for _ in map {}", true),
        ("Vec::from_iter(set)", true),
        ("Vec::<(u8, u8)>::new().extend(set)", true),
        ("(0..2).zip(set)", true),
        ("[set].into_iter().flatten().next()", true),
        ("[set].into_iter().flat_map(|set| set).next()", true),
        ("Some(set).map(HashSet::iter)", true),
        ("HashMap::<u8, u8, Hasher>::from_iter(set.clone())", true),
        ("list_items(set)", true),
        ("count_items(set)", true),
        ("Wrapper(set).get_first()", true),
        ("(set as &dyn Source).has_item()", true),
        ("borsh::get_first(set)", true),
        ("borsh::find_pair(set)", true),
        ("pool.find_id()", true),
        ("format!(\"{set:?}\")", true),
        ("format!(\"{:#?}\", Some(state))", true),
        ("format!(\"{:?}\", state as &dyn Debug)", true),
        ("Wrapper(state).to_string()", true),
        ("borsh::format_value(state)", true),
        ("keep_value(set)", false),
        ("map.get(&1)", false),
        ("map.entry(1).or_default().iter()", false),
        ("map.extend([(1, vec![1])])", false),
        ("*set == [(1, 1)].into_iter().collect()", false),
        ("set.is_subset(&state.clone().0)", false),
        ("for _ in [set] {}", false),
        ("for _ in default_map {}", false),
        ("assert_eq!(state, state)", false),
        ("format!(\"{:?}\", map.get(&1))", false),
        ("borsh::BorshSerialize::serialize(set)", false),
        ("borsh::remove_duplicates(vec![1])", false),
        ("pool.has_id(1)", false),
    ];

    /// Returns a function that builds the call graph of a statement of a local crate.
    fn create_graph_builder() -> impl Fn(&str) -> CallGraph {
        let directory = tempfile::tempdir().unwrap();
        let library = compile_crate(&directory, "borsh", &format!("{PRELUDE}{LIBRARY_SOURCE}"));
        move |statement| {
            let source = format!(
                "extern crate borsh; {PRELUDE}{LOCAL_SOURCE}
                pub fn run_step(map: &mut HashMap<u8, Vec<u8>, Hasher>, set: &Set, state: &State,
                    pool: &borsh::Pool, buckets: &borsh::Buckets, default_map: &HashMap<u8, (u8, u8)>) {{ {statement}; }}"
            );
            let modules = [library.clone(), compile_crate(&directory, "local", &source)];
            CallGraph::parse_modules(&modules)
        }
    }

    #[test]
    fn only_a_use_of_the_order_of_a_table_with_a_custom_hasher_is_rejected() {
        let build_graph = create_graph_builder();
        let is_rejected = |statement: &str| {
            check_table_order(&build_graph(statement), &["local".to_owned()]).is_err()
        };
        let is_wrong = |(statement, expected): &&(&str, bool)| is_rejected(statement) != *expected;
        let wrong_cases = Vec::from_iter(CASES.iter().filter(is_wrong));
        assert!(wrong_cases.is_empty(), "{wrong_cases:#?}");
    }

    #[test]
    fn only_a_use_of_the_layout_of_a_deque_is_rejected() {
        let directory = tempfile::tempdir().unwrap();
        for (element_type, statement, expected) in [
            ("u8", "deque.read(&mut [0; 4])", true),
            ("u8", "deque.fill_buf()", true),
            ("u8", "deque.take(2).read(&mut [0; 4])", true),
            ("u8", "BufReader::new(deque).fill_buf()", true),
            ("u8", "(deque as &mut dyn Read).read(&mut [0; 4])", true),
            ("u32", "format!(\"{:?}\", deque.iter())", true),
            ("u32", "format_value(deque.range_mut(1..).rev())", true),
            ("u8", "deque.read_exact(&mut [0; 4])", false),
            ("u8", "(&*deque.make_contiguous()).read(&mut [0; 4])", false),
            ("u8", "format_value(deque)", false),
        ] {
            let source = format!(
                "use std::io::*;
                fn format_value(value: impl std::fmt::Debug) -> String {{ format!(\"{{value:?}}\") }}
                pub fn run_step(deque: &mut std::collections::VecDeque<{element_type}>) {{ {statement}; }}"
            );
            let graph = CallGraph::parse_modules(&[compile_crate(&directory, "local", &source)]);
            let mir = std::fs::read_to_string(directory.path().join("local.mir")).unwrap();
            let is_rejected = may_read_deque_layout(&mir)
                && check_deque_layout(&graph, &["local".to_owned()]).is_err();
            assert_eq!(is_rejected, expected, "{statement}");
        }
    }

    #[test]
    fn the_order_of_a_table_that_a_library_implements_is_rejected() {
        let build_graph = create_graph_builder();
        let libraries = [Library {
            package_name: "buckets".to_owned(),
            crate_name: "borsh".to_owned(),
            types: Default::default(),
        }];
        for (statement, expected) in [
            ("buckets.find_id()", Some("reads the capacity")),
            ("borsh::is_full(&vec![1])", Some("reads the capacity")),
            ("borsh::get_address(&[1])", Some("reads a memory address")),
            ("borsh::cast_address(&[1])", Some("reads a memory address")),
            ("borsh::get_capacity(None)", Some("reads the capacity")),
            (
                "borsh::format_address(&[1])",
                Some("reads a memory address"),
            ),
            ("borsh::allocate_byte()", Some("manages its own memory")),
            (
                "<borsh::Buckets as borsh::de::BorshDeserialize>::deserialize_reader()",
                Some("may omit state"),
            ),
            ("borsh::sum_ids(&[1])", None),
            ("borsh::get_first([1])", None),
        ] {
            let graph = build_graph(statement);
            let [local, library] = ["local", "borsh"].map(|name| [name.to_owned()]);
            let symbols = list_reached_symbols(&graph, &local, &library, &Default::default());
            let text = list_uninspected_code(&graph, &symbols, &libraries).concat();
            assert!(
                expected.map_or(text.is_empty(), |cause| text.contains(cause)),
                "{statement}: {text}"
            );
        }
    }
}
