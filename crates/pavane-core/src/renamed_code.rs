//! Matches the hashes of items whose names only one of two builds has, such as the methods of a renamed type.

use crate::CodeHashes;
use std::collections::BTreeMap;

/// Separates the previous name from the current one in a `#[compatible_edit]`.
pub(crate) const RENAMING_SEPARATOR: &str = " => ";

/// Marks a stored name that the latest build did not reach. No later item is a renaming of it.
const UNUSED_PREFIX: &str = "unused ";

/// The kinds of hashes that combine other hashes. They count only if their name changes.
const AGGREGATE_KINDS: [&str; 2] = ["callee ", "methods of "];

/// The name, the previous hash and the current hash of an item.
pub(crate) type Edit = (String, u32, u32);

/// Returns the parts of `name` that the renaming of an item or its owner keeps: the kind, such as
/// `order of `, and the member. Both are empty for a function, constant or macro of a module.
fn split_stable_parts(name: &str) -> (&str, &str) {
    let is_kind = |character: char| character.is_ascii_lowercase() || character == ' ';
    let words = &name[..name.len() - name.trim_start_matches(is_kind).len()];
    let (kind, path) = name.split_at(words.rfind(' ').map_or(0, |index| index + 1));
    let mut separators = [" in ", "::", "."].into_iter();
    let member = separators.find_map(|separator| Some(path.rsplit_once(separator)?.1));
    (kind, member.unwrap_or_default())
}

/// Groups the entries of `hashes` that `other` lacks by their stable parts.
fn group_exclusive_entries<'a>(
    hashes: &'a CodeHashes,
    other: &CodeHashes,
) -> BTreeMap<(&'a str, &'a str), Vec<(&'a str, u32)>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (name, &hash) in hashes.iter().filter(|entry| !other.contains_key(entry.0)) {
        let group = groups.entry(split_stable_parts(name)).or_default();
        group.push((name.as_str(), hash));
    }
    groups
}

/// Lists the items whose hash has changed, under the same name or under another one.
pub(crate) fn list_edits(previous: &CodeHashes, current: &CodeHashes) -> Vec<Edit> {
    let mut edits = Vec::from_iter(current.iter().filter_map(|(name, &hash)| {
        let find_unused = || previous.get(&format!("{UNUSED_PREFIX}{name}"));
        let &previous_hash = previous.get(name).or_else(find_unused)?;
        (previous_hash != hash && !AGGREGATE_KINDS.contains(&split_stable_parts(name).0))
            .then(|| (name.clone(), previous_hash, hash))
    }));
    let mut added_groups = group_exclusive_entries(current, previous);
    for (parts, mut removed) in group_exclusive_entries(previous, current) {
        let mut added = added_groups.remove(&parts).unwrap_or_default();
        // An item with an equal hash was only renamed.
        removed.retain(|&(_, hash)| {
            let index = added.iter().position(|entry| entry.1 == hash);
            index.map(|index| added.remove(index)).is_none()
        });
        let pairs = removed.iter().zip(added.iter().cycle());
        edits.extend(pairs.map(|(&(previous_name, from), &(name, to))| {
            ([previous_name, name].join(RENAMING_SEPARATOR), from, to)
        }));
    }
    edits
}

/// Returns `current` with the other hashes of `previous`, since a later build may reach those items again.
pub(crate) fn merge_hashes(previous: &CodeHashes, mut current: CodeHashes) -> CodeHashes {
    for (name, &hash) in previous {
        let name = name.strip_prefix(UNUSED_PREFIX).unwrap_or(name);
        if !current.contains_key(name) {
            current.insert(format!("{UNUSED_PREFIX}{name}"), hash);
        }
    }
    current
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::OutsideCode;

    fn create_hashes(entries: &[(&str, u32)]) -> CodeHashes {
        CodeHashes::from_iter(entries.iter().map(|&(name, hash)| (name.to_owned(), hash)))
    }

    #[test]
    fn a_renamed_item_is_an_edit_only_with_another_hash() {
        for (previous_name, name) in [
            ("decode", "read_code"),
            ("Policy::check", "Rule::check"),
            ("Policy::check", "<Rule as Checker>::check"),
            ("<a::Vote as From<u8>>::from", "<Ballot as From<u8>>::from"),
            ("traits of Policy", "traits of Rule"),
            ("default Policy::Strict", "default Rule::Strict"),
            ("order of Policy::{a, b}", "order of Rule::{a, b}"),
            ("type Policy.limit", "type Rule.limit"),
            ("value of CODE", "value of COMMIT"),
            ("crate codes", "crate vote-codes"),
            ("methods of Policy in policy", "methods of Rule in policy"),
        ] {
            let previous = create_hashes(&[(previous_name, 1)]);
            assert_eq!(list_edits(&previous, &create_hashes(&[(name, 1)])), []);
            assert_eq!(
                list_edits(&previous, &create_hashes(&[(name, 2)])),
                [(format!("{previous_name} => {name}"), 1, 2)]
            );
        }
    }

    #[test]
    fn added_and_removed_items_are_no_edits() {
        let previous = create_hashes(&[("Policy::check", 1), ("Policy::len", 2)]);
        let current = create_hashes(&[("Quota::check", 3), ("Rule::check", 1), ("Rule::get", 4)]);
        assert_eq!(list_edits(&previous, &current), []);
    }

    #[test]
    fn an_unused_item_is_compared_only_under_its_own_name() {
        let mut stored = create_hashes(&[("Policy::check", 1)]);
        for _ in 0..2 {
            stored = merge_hashes(&stored, CodeHashes::new());
            let count_edits = |name| list_edits(&stored, &create_hashes(&[(name, 2)])).len();
            assert_eq!(["Quota::check", "Policy::check"].map(count_edits), [0, 1]);
        }
    }

    #[test]
    fn a_declared_renaming_keeps_the_hash_that_other_procedures_have_stored() {
        let code = OutsideCode {
            items: &[("Rule::check", 3)],
            compatible_edits: &[
                ("Policy::check => Rule::check", 1, 2),
                ("Rule::check", 2, 3),
            ],
            ..OutsideCode::default()
        };
        for entry in [("Policy::check", 1), ("Rule::check", 2)] {
            assert_eq!(
                list_edits(&create_hashes(&[entry]), &code.compute_hashes()),
                []
            );
        }
        let undeclared = OutsideCode {
            items: &[("Rule::check", 4)],
            ..code
        };
        let stored = create_hashes(&[("Policy::check", 1)]);
        assert_eq!(list_edits(&stored, &undeclared.compute_hashes()).len(), 1);
    }
}
