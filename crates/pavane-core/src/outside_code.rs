//! The functions and constants outside a `choreography!` block that give stored values their meaning.

use crate::ProcedureInfo;
use crate::renamed_code::{RENAMING_SEPARATOR, list_edits};
use borsh::BorshSerialize;
use std::collections::BTreeMap;
use xxhash_rust::xxh3::xxh3_64;

/// The hash of each function and constant, by its name.
pub type CodeHashes = BTreeMap<String, u32>;

/// Returns the hash of the value of a constant, if its type has an encoding.
type ConstantHasher = fn() -> Option<u32>;

/// The code that reads the variables of a procedure, or the changes of a [`crate::Logged`] field.
#[derive(Clone, Copy, Debug, Default)]
pub struct OutsideCode {
    /// The name and the hash of the source of each item of the crate that the code can reach.
    pub items: &'static [(&'static str, u32)],
    /// The constants of any crate that the block names, each as `value of PATH`.
    pub constants: &'static [(&'static str, ConstantHasher)],
    /// The procedures that the code calls or spawns, and so can pass a stored value to.
    pub callees: &'static [fn() -> &'static ProcedureInfo],
    /// The name, `from` and `to` of each `#[compatible_edit]`.
    pub compatible_edits: &'static [(&'static str, u32, u32)],
}

impl OutsideCode {
    /// Returns the hashes. An item keeps the one from before its compatible edits, so that the earlier
    /// build also accepts what this one stores.
    pub fn compute_hashes(&self) -> CodeHashes {
        self.extend_hashes(CodeHashes::new())
    }

    fn extend_hashes(&self, mut hashes: CodeHashes) -> CodeHashes {
        let undo_edits = |(name, hash): (&str, u32)| {
            let find_previous = |&hash: &u32| {
                let mut edits = self.compatible_edits.iter();
                Some(edits.find(|edit| (edit.0, edit.2) == (name, hash))?.1)
            };
            let history = std::iter::successors(Some(hash), find_previous);
            let oldest = history.take(self.compatible_edits.len() + 1).last();
            (name.to_owned(), oldest.unwrap_or(hash))
        };
        hashes.extend(self.list_hashes().map(undo_edits));
        // A renamed item also keeps its previous name. Each pass follows one renaming of a chain.
        let renamings = Vec::from_iter(
            self.compatible_edits
                .iter()
                .filter_map(|edit| Some((edit.0.split_once(RENAMING_SEPARATOR)?, edit.1, edit.2))),
        );
        for _ in 0..renamings.len() {
            for &((previous_name, name), from, to) in &renamings {
                if hashes.get(name) == Some(&to) {
                    hashes.entry(previous_name.to_owned()).or_insert(from);
                }
            }
        }
        hashes
    }

    fn list_hashes(&self) -> impl Iterator<Item = (&'static str, u32)> {
        let constants = self.constants.iter();
        let values = constants.filter_map(|&(name, hash_value)| Some((name, hash_value()?)));
        self.items.iter().copied().chain(values)
    }

    /// Like [`describe_edits`], for a new order of the fields or variants in `field_name`.
    /// A derived `Ord` follows that order. It also covers migrations, and widened integers, which wrap at other values.
    pub(crate) fn describe_reordering(
        &self,
        field_name: &str,
        (from, to): (u32, u32),
    ) -> Option<String> {
        let name = format!("types of {field_name}");
        let is_declared = self.compatible_edits.contains(&(name.as_str(), from, to));
        describe_edits(&[(name.clone(), from)].into(), &[(name, to)].into())
            .filter(|_| !is_declared)
    }
}

impl ProcedureInfo {
    /// Returns the hashes of its `outside_code`, and one for each callee. The callee's own hashes are
    /// stored under the name of its protocol, which a build may change.
    pub fn compute_code_hashes(&self) -> CodeHashes {
        let callees = self.outside_code.callees.iter().map(|get_info| {
            let readers = get_info().list_readers().into_iter();
            let hashes = readers.flat_map(|reader| reader.outside_code.list_hashes());
            let sum = hashes.fold(0, |sum: u32, entry| sum.wrapping_add(entry.1));
            (format!("callee {}", get_info().format_name()), sum)
        });
        self.outside_code.extend_hashes(callees.collect())
    }

    /// Lists the procedure, and those that it calls or spawns at any depth.
    pub fn list_readers(&'static self) -> Vec<&'static Self> {
        let (mut procedures, mut pending) = (Vec::<&Self>::new(), vec![self]);
        while let Some(procedure) = pending.pop() {
            if !procedures
                .iter()
                .any(|&listed| std::ptr::eq(listed, procedure))
            {
                procedures.push(procedure);
                pending.extend(
                    procedure
                        .outside_code
                        .callees
                        .iter()
                        .map(|get_info| get_info()),
                );
            }
        }
        procedures
    }
}

/// Names the items whose hashes differ, with the attributes that accept them. Returns `None` if there are none.
pub fn describe_edits(previous: &CodeHashes, current: &CodeHashes) -> Option<String> {
    let edits = list_edits(previous, current).into_iter();
    let attributes = Vec::from_iter(edits.map(|(name, from, to)| {
        format!("#[compatible_edit({name:?}, from = {from:#010x}, to = {to:#010x})]")
    }));
    (!attributes.is_empty()).then(|| {
        format!(
            "code that reads its stored values has changed; if they keep their meaning, put `{}` before the `protocol` item",
            attributes.join(" ")
        )
    })
}

/// `ConstantProbe(&CONSTANT).hash_value()` resolves to [`OpaqueConstant`] unless the type has an encoding.
#[doc(hidden)]
pub struct ConstantProbe<'a, T>(pub &'a T);

impl<T: BorshSerialize> ConstantProbe<'_, T> {
    pub fn hash_value(self) -> Option<u32> {
        // A NaN has no encoding.
        Some(xxh3_64(&borsh::to_vec(self.0).ok()?) as u32)
    }
}

#[doc(hidden)]
pub trait OpaqueConstant: Sized {
    fn hash_value(self) -> Option<u32> {
        None
    }
}

impl<T> OpaqueConstant for ConstantProbe<'_, T> {}
