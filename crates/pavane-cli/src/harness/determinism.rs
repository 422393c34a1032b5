//! Rejects the sources of nondeterminism that the checker cannot observe while a step runs.
//!
//! It reads rustc's MIR of each local crate, in which macros, aliases and types are resolved.

use anyhow::{Result, bail};

/// What a function must not do, with the fragments of MIR that show it.
const DEFECTS: [(&str, &[&str]); 4] = [
    (
        "reads a memory address",
        &[
            "(PointerExposeProvenance)",
            ">::addr(",
            ">::expose_provenance(",
            "::new_pointer::<",
            "::new_debug::<*",
            "ptr::hash::<",
        ],
    ),
    (
        "reads the identity of its thread",
        &[": std::thread::Thread;", ": std::thread::ThreadId;"],
    ),
    (
        "reads the environment or the arguments of the process",
        &[": std::env::Vars", ": std::env::Args"],
    ),
    (
        "reads the processor's clock or randomness",
        &["_rdtsc(", "_rdtscp(", "_rdrand", "_rdseed"],
    ),
];

/// The checker decodes these before each step, which resets their capacity and their layout.
const COLLECTION_TYPES: [&str; 9] = [
    "BinaryHeap",
    "BytesMut",
    "HashMap",
    "HashSet",
    "HashTable",
    "SmallVec",
    "String",
    "Vec",
    "VecDeque",
];
/// The methods of those types whose results depend on earlier allocations.
const ALLOCATION_METHODS: [&str; 8] = [
    "capacity",
    "allocation_size",
    "num_buckets",
    "spilled",
    "try_reclaim",
    "spare_capacity_mut",
    "as_slices",
    "as_mut_slices",
];
/// The methods of `VecDeque` that search its two slices separately. Among equal keys, or if the deque is
/// not sorted, their results depend on where its buffer wraps.
const DEQUE_SEARCH_METHODS: [&str; 4] = [
    "binary_search",
    "binary_search_by",
    "binary_search_by_key",
    "partition_point",
];
/// Decoding also gives each clone of these a buffer of its own.
const SHARED_TYPES: [&str; 3] = ["Arc", "Bytes", "Rc"];
/// The methods of those types whose results depend on other clones.
const SHARING_METHODS: [&str; 8] = [
    "get_mut",
    "into_inner",
    "is_unique",
    "ptr_eq",
    "strong_count",
    "try_into_mut",
    "try_unwrap",
    "weak_count",
];

/// The checker cannot see a change of these behind a pointer, or in the step that initializes them.
const MUTABLE_TYPES: [&str; 5] = ["Mutex<", "RwLock<", "Atomic", "OnceLock<", "DashMap<"];
/// Types that are constant behind a shared reference if their parameters are.
const IMMUTABLE_TYPES: [&str; 12] = [
    "Arc", "BTreeMap", "BTreeSet", "Box", "Bytes", "Duration", "Lazy", "LazyLock", "Option",
    "String", "Vec", "VecDeque",
];

fn has_mutable_type(code: &str) -> bool {
    MUTABLE_TYPES.iter().any(|name| code.contains(name))
}

fn list_identifiers(code: &str) -> impl Iterator<Item = &str> {
    code.split(|character: char| !character.is_alphanumeric() && character != '_')
}

/// Returns whether `function` uses a field of the struct `type_name` that is a lock or an atomic. MIR
/// has no type definitions, but prints each use of a field like `((*_1).0: Mutex<u64>)`.
fn uses_mutable_field(function: &str, type_name: &str) -> bool {
    let (declarations, body) = function.split_once("bb0").unwrap_or_default();
    let has_type = |variable: &str| {
        let declaration = declarations.split_once(&format!("{variable}: "));
        let type_text = declaration.and_then(|(_, rest)| rest.split([';', ',', ')']).next());
        list_identifiers(type_text.unwrap_or_default()).any(|name| name == type_name)
    };
    let lines = body.lines().filter(|line| has_mutable_type(line));
    lines
        .filter_map(|line| Some(line.split_once("(*")?.1.split_once(").")?.0))
        .any(has_type)
}

/// Returns the name of a lazy static that holds a lock or an atomic.
fn find_mutable_lazy_static(mir: &str) -> Option<&str> {
    let has_mutable_field = |type_name: &str| {
        mir.split("\nfn ")
            .any(|function| uses_mutable_field(function, type_name))
    };
    let mut statics = mir
        .lines()
        .filter_map(|line| line.strip_prefix("static ")?.rsplit_once(": "));
    let found = statics.find(|(_, type_text)| {
        let mut structs = list_identifiers(type_text)
            .filter(|name| name.starts_with(char::is_uppercase) && !IMMUTABLE_TYPES.contains(name));
        type_text.contains("Lazy")
            && (has_mutable_type(type_text) || structs.any(has_mutable_field))
    });
    found.map(|(name, _)| name)
}

/// Returns the last name of the path at the end of `code`, such as `Vec` for `Vec::<Option<u8>>`.
fn find_last_name(code: &str) -> Option<&str> {
    let mut depth = 0;
    let path = code.trim_end_matches(|character| {
        depth += i32::from(character == '>') - i32::from(character == '<');
        depth > 0 || matches!(character, '<' | ':')
    });
    list_identifiers(path).last()
}

/// Describes how the result of `method` of the type `type_name` can change when its value is decoded.
pub(super) fn find_method_defect(type_name: &str, method: &str) -> Option<&'static str> {
    if SHARED_TYPES.contains(&type_name) && SHARING_METHODS.contains(&method) {
        return Some("depends on whether an `Arc`, `Rc` or `Bytes` is shared");
    }
    if type_name == "VecDeque" && DEQUE_SEARCH_METHODS.contains(&method) {
        return Some(
            "searches a `VecDeque` by the layout of its buffer, unlike `pavane::find_partition_point`",
        );
    }
    (COLLECTION_TYPES.contains(&type_name) && ALLOCATION_METHODS.contains(&method))
        .then_some("reads the capacity or the layout of a collection")
}

fn find_defect(line: &str) -> Option<&'static str> {
    // The rest of the line is in a string literal.
    let code = line.split('"').next()?;
    let method_defect = code.match_indices("::").find_map(|(offset, _)| {
        let method = list_identifiers(&code[offset + 2..]).next()?;
        let is_listed = SHARING_METHODS.contains(&method)
            || ALLOCATION_METHODS.contains(&method)
            || DEQUE_SEARCH_METHODS.contains(&method);
        find_method_defect(is_listed.then(|| find_last_name(&code[..offset]))??, method)
    });
    if method_defect.is_some() {
        return method_defect;
    }
    // A method of the user may be named `addr` too.
    let is_match = |fragment: &&str| {
        code.contains(fragment)
            && (*fragment != ">::addr(" || code.contains("<impl *") || code.contains("NonNull"))
    };
    let defect = DEFECTS
        .iter()
        .find(|(_, fragments)| fragments.iter().any(is_match));
    defect.map(|defect| defect.0)
}

/// Fails at the first defect in `mir`, which is that of the crate `crate_name`.
pub fn check_determinism(crate_name: &str, mir: &str) -> Result<()> {
    let in_function = mir.split("\nfn ").find_map(|function| {
        Some((
            function.split('(').next()?,
            function.lines().find_map(find_defect)?,
        ))
    });
    let in_static = || {
        Some((
            find_mutable_lazy_static(mir)?,
            "is mutable state outside the roles",
        ))
    };
    if let Some((item, defect)) = in_function.or_else(in_static) {
        bail!(
            "nondeterminism: `{item}` in crate `{crate_name}` {defect}; local code must depend only on its role, its variables and `context`"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_binary_search_of_a_deque_is_rejected() {
        for (line, is_defect) in [
            ("_0 = VecDeque::<u8>::binary_search(copy _1, copy _2)", true),
            ("_0 = VecDeque::<u8>::binary_search_by::<F>(copy _1)", true),
            ("_0 = VecDeque::<T>::binary_search_by_key::<u8, F>()", true),
            ("_0 = VecDeque::<u8>::partition_point::<F>(copy _1)", true),
            ("_0 = core::slice::<impl [u8]>::binary_search(_1)", false),
        ] {
            assert_eq!(find_defect(line).is_some(), is_defect, "{line}");
        }
    }

    #[test]
    fn only_the_capacity_and_the_sharing_of_a_buffer_are_defects() {
        for (line, is_defect) in [
            ("_0 = Vec::<Option<u8>>::capacity(copy _1)", true),
            ("_0 = std::string::String::capacity(copy _1)", true),
            ("_0 = VecDeque::<u8>::as_slices(copy _1)", true),
            ("_0 = map(move _2, Vec::<u8>::capacity)", true),
            ("_0 = pavane::bytes::Bytes::try_into_mut(move _1)", true),
            ("_0 = Arc::<Vec<u8>>::get_mut(copy _1)", true),
            ("_0 = Arc::<Vec<u8>>::make_mut(copy _1)", false),
            (
                "_0 = BTreeMap::<u8, Arc<u8>>::get_mut::<u8>(copy _1)",
                false,
            ),
            ("_0 = Vec::<u8>::with_capacity(copy _1)", false),
            ("_0 = Pool::<Vec<u8>>::capacity(copy _1)", false),
        ] {
            assert_eq!(find_defect(line).is_some(), is_defect, "{line}");
        }
    }
}
