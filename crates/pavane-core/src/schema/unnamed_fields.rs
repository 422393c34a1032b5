//! Matches the unnamed fields of a tuple struct or variant that had added ones when it was stored.
//!
//! Such fields are called `0`, `1` and so on, and the added ones `added 0`, `added 1`. Inserting an
//! added field, or deleting an attribute, shifts those names, so only order and types identify a field.

use super::graph::{TypeGraph, TypeNode};

const ADDED_PREFIX: &str = "added ";

/// For each field of the current type, the position of the stored field that it continues.
pub(super) type Assignment = Vec<Option<usize>>;

fn list_fields<'a>(graph: &'a TypeGraph, node: &TypeNode) -> Vec<&'a TypeNode> {
    Vec::from_iter(node.children.iter().map(|&child| &graph.nodes[child]))
}

fn is_added(field: &TypeNode) -> bool {
    field.name.starts_with(ADDED_PREFIX)
}

/// Returns whether the names of the fields of `old` may stand for other fields in `new`.
pub(super) fn are_names_shifted(
    (stored, old): (&TypeGraph, &TypeNode),
    (current, new): (&TypeGraph, &TypeNode),
) -> bool {
    let (old, new) = (list_fields(stored, old), list_fields(current, new));
    let count_added = |fields: &[&TypeNode]| fields.iter().filter(|field| is_added(field)).count();
    let is_positional = |field: &&TypeNode| {
        (is_added(field) || field.name.parse::<usize>().is_ok())
            && field.code.previous_name.is_none()
    };
    count_added(&old) > 0
        && new.iter().all(is_positional)
        && (old.len(), count_added(&old)) != (new.len(), count_added(&new))
}

/// Lists up to two assignments that keep the order of the fields and drop none of `old`.
/// `can_convert` takes a stored and a current type.
pub(super) fn list_assignments(
    (stored, old): (&TypeGraph, &TypeNode),
    (current, new): (&TypeGraph, &TypeNode),
    mut can_convert: impl FnMut(usize, usize) -> bool,
) -> Vec<Assignment> {
    let old = list_fields(stored, old);
    // By the number of stored fields that they use, the assignments of the fields so far.
    let mut by_count = vec![Vec::<Assignment>::new(); old.len() + 1];
    by_count[0].push(Assignment::new());
    for field in list_fields(current, new) {
        let has_default = is_added(field) || current.nodes[field.children[0]].name == "Option";
        let mut next = vec![Vec::new(); old.len() + 1];
        for (count, assignments) in by_count.iter().enumerate() {
            let is_source = old.get(count).is_some_and(|source| {
                (is_added(source) || !is_added(field))
                    && can_convert(source.children[0], field.children[0])
            });
            for assignment in assignments.iter().take(2) {
                let extend = |source| [&assignment[..], &[source]].concat();
                next[count].extend(has_default.then(|| extend(None)));
                if is_source {
                    next[count + 1].push(extend(Some(count)));
                }
            }
        }
        by_count = next;
    }
    let mut assignments = by_count.swap_remove(old.len());
    assignments.truncate(2);
    assignments
}
