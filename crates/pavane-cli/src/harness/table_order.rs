//! Finds the iteration of a hash table with a custom hasher in MIR.
//!
//! The order depends on the table's capacity and history, which the checker resets before each step.
//! A table with the default hasher is detected when a step creates it.

/// The methods of a table that visit its entries in order.
const ITERATING_METHODS: [&str; 14] = [
    "difference",
    "drain",
    "extract_if",
    "intersection",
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
/// The functions of the standard library that iterate over their first type argument.
const CONSUMING_FUNCTIONS: [&str; 9] = [
    "chain",
    "cmp",
    "eq",
    "extend",
    "flat_map",
    "from_iter",
    "ne",
    "partial_cmp",
    "zip",
];

fn is_identifier_character(character: char) -> bool {
    character.is_alphanumeric() || character == '_'
}

/// Returns the number of type arguments at the start of `code`, and the code after them.
fn split_type_arguments(code: &str) -> Option<(usize, &str)> {
    let code = code.trim_start_matches(':').strip_prefix('<')?;
    let (mut depth, mut argument_count) = (0, 1);
    for (offset, character) in code.char_indices() {
        match character {
            '>' if code[..offset].ends_with('-') => {}
            '>' if depth == 0 => return Some((argument_count, &code[offset + 1..])),
            '<' | '(' | '[' => depth += 1,
            '>' | ')' | ']' => depth -= 1,
            ',' if depth == 0 => argument_count += 1,
            _ => {}
        }
    }
    None
}

/// Lists the code before and after each type in `code` that is a table with a custom hasher.
fn split_at_tables(code: &str) -> impl Iterator<Item = (&str, &str)> {
    let types = [("HashMap", 3), ("HashSet", 2)].into_iter();
    types.flat_map(move |(name, count_with_hasher)| {
        code.match_indices(name).filter_map(move |(offset, _)| {
            let (argument_count, suffix) = split_type_arguments(&code[offset + name.len()..])?;
            let prefix = &code[..offset];
            let has_hasher = argument_count >= count_with_hasher || prefix.ends_with("hashbrown::");
            (has_hasher && !prefix.ends_with(is_identifier_character)).then_some((prefix, suffix))
        })
    })
}

/// Lists the generic functions of `mir` that iterate over a value of a type parameter, themselves or
/// through each other, if it has such a table.
pub(super) fn list_generic_consumers(mir: &str) -> Vec<&str> {
    if split_at_tables(mir).next().is_none() {
        return Vec::new();
    }
    let is_parameter = |text: &str| {
        let text = text.trim_start_matches('&').trim_start_matches("mut ");
        text.starts_with("impl IntoIterator") || text.chars().all(is_identifier_character)
    };
    let iterates_parameter = |line: &str| {
        let receiver = line
            .split_once(" = <")
            .and_then(|(_, call)| call.split_once(" as IntoIterator>"));
        let arguments = ["::from_iter::<", "::extend::<", "::chain::<", "::zip::<"].iter();
        let mut types = arguments
            .filter_map(|name| line.split_once(name)?.1.split_once(">("))
            .chain(receiver);
        types.any(|(text, _)| is_parameter(text))
    };
    let mut consumers = Vec::new();
    loop {
        let passes_parameter = |line: &str| {
            let calls = line
                .match_indices("::<")
                .map(|(offset, _)| line.split_at(offset));
            calls
                .filter(|(path, _)| {
                    consumers.contains(&path.rsplit([':', ' ']).next().unwrap_or_default())
                })
                .filter_map(|(_, rest)| rest.strip_suffix(split_type_arguments(rest)?.1))
                .flat_map(|arguments| arguments["::<".len()..arguments.len() - 1].split(", "))
                .any(is_parameter)
        };
        let further = Vec::from_iter(mir.split("\nfn ").filter_map(|function| {
            let name = function.split('(').next()?.rsplit("::").next()?;
            let mut lines = function.lines();
            (!consumers.contains(&name)
                && lines.any(|line| iterates_parameter(line) || passes_parameter(line)))
            .then_some(name)
        }));
        if further.is_empty() {
            return consumers;
        }
        consumers.extend(further);
    }
}

/// Returns whether the line `code` iterates over such a table, or passes it to one of `generic_consumers`.
pub(super) fn reads_table_order(code: &str, generic_consumers: &[&str]) -> bool {
    split_at_tables(code).any(|(prefix, suffix)| {
        let method = suffix.strip_prefix("::").and_then(|rest| {
            rest.split(|character| !is_identifier_character(character))
                .next()
        });
        let call = prefix.trim_end_matches(|character| {
            is_identifier_character(character) || "&: ".contains(character)
        });
        let function = call
            .strip_suffix("::<")
            .and_then(|path| path.rsplit([':', ' ']).next());
        method.is_some_and(|name| ITERATING_METHODS.contains(&name))
            || suffix.starts_with(" as IntoIterator>")
            || suffix.contains("Iterator>::flatten(")
            || function.is_some_and(|name| CONSUMING_FUNCTIONS.contains(&name))
            || (prefix.rsplit("::<").skip(1))
                .filter_map(|path| path.rsplit([':', ' ']).next())
                .any(|name| generic_consumers.contains(&name))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Statements, and whether each depends on the order of a table with a custom hasher.
    const CASES: [(&str, bool); 19] = [
        ("map.keys().next()", true),
        ("map.retain(|_, _| true)", true),
        ("for _ in map {}", true),
        ("Vec::from_iter(set)", true),
        ("Vec::<(u8, u8)>::new().extend(set)", true),
        ("(0..2).zip(set)", true),
        ("[set].into_iter().flatten()", true),
        ("[set].into_iter().flat_map(|set| set)", true),
        ("Some(set).map(HashSet::iter)", true),
        ("get_first(0, set)", true),
        ("list_items(set)", true),
        ("count_items(set)", true),
        ("keep_value(set)", false),
        ("map.get(&1)", false),
        ("map.entry(1).or_default().iter()", false),
        ("map.extend([(1, vec![1])])", false),
        ("*set == [(1, 1)].into_iter().collect()", false),
        ("for _ in [set] {}", false),
        ("for _ in default_map {}", false),
    ];

    #[test]
    fn only_the_iteration_of_a_table_with_a_custom_hasher_is_found() {
        let mut source = "use std::collections::{HashMap, HashSet};
            type Hasher = std::hash::BuildHasherDefault<std::hash::DefaultHasher>;
            fn get_first<U, T: IntoIterator>(_: U, items: T) -> Option<T::Item> { items.into_iter().next() }
            fn count_items<I: IntoIterator>(items: I) -> usize { select_item(items).iter().count() }
            fn select_item<I: IntoIterator>(items: I) -> Option<I::Item> { get_first((), items) }
            fn keep_value<T>(value: T) -> T { get_first((), [0]); value }
            fn list_items<T>(items: impl IntoIterator<Item = T>) -> Vec<T> { Vec::from_iter(items) }"
            .to_owned();
        for (index, (statement, _)) in CASES.iter().enumerate() {
            source += &format!(
                "pub fn case_{index}(map: &mut HashMap<u8, Vec<u8>, Hasher>, set: &HashSet<(u8, u8), Hasher>,
                    default_map: &HashMap<u8, (u8, u8)>) {{ {statement}; }}"
            );
        }
        let directory = tempfile::tempdir().unwrap();
        std::fs::write(directory.path().join("cases.rs"), source).unwrap();
        let status = std::process::Command::new("rustc")
            .args(
                "--edition=2024 --crate-type=lib --emit=mir --cap-lints=allow cases.rs".split(' '),
            )
            .current_dir(&directory)
            .status();
        assert!(status.unwrap().success());
        let mir = std::fs::read_to_string(directory.path().join("cases.mir")).unwrap();
        let consumers = list_generic_consumers(&mir);
        for (index, (statement, expected)) in CASES.into_iter().enumerate() {
            let name = format!("case_{index}(");
            let function = mir
                .split("\nfn ")
                .find(|text| text.starts_with(&name))
                .unwrap();
            let is_found = function
                .lines()
                .any(|line| reads_table_order(line, &consumers));
            assert_eq!(is_found, expected, "{statement}\n{function}");
        }
    }
}
