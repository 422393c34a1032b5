//! The functions and constants outside a `choreography!` block that give stored values their meaning.

use crate::ProcedureInfo;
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
        let constants = self.constants.iter();
        let values = constants.filter_map(|&(name, hash_value)| Some((name, hash_value()?)));
        let undo_edits = |(name, hash): (&str, u32)| {
            let find_previous = |&hash: &u32| {
                let mut edits = self.compatible_edits.iter();
                Some(edits.find(|edit| (edit.0, edit.2) == (name, hash))?.1)
            };
            let history = std::iter::successors(Some(hash), find_previous);
            let oldest = history.take(self.compatible_edits.len() + 1).last();
            (name.to_owned(), oldest.unwrap_or(hash))
        };
        self.items
            .iter()
            .copied()
            .chain(values)
            .map(undo_edits)
            .collect()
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
    let attributes = Vec::from_iter(current.iter().filter_map(|(name, hash)| {
        let previous_hash = previous.get(name).filter(|&previous| previous != hash)?;
        Some(format!(
            "#[compatible_edit({name:?}, from = {previous_hash:#010x}, to = {hash:#010x})]"
        ))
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
