//! The changes of a [`crate::Logged`] value in the records of version 0.6.0 and earlier ones.
//!
//! They are applied only when the role starts, so no code runs for those that a later value supersedes.

use super::{Changeable, Conversion};
use crate::codec::create_error;
use crate::{BuildIdentity, encode, encode_into};
use borsh::BorshDeserialize;
use std::io;
use xxhash_rust::xxh3::xxh3_64;

/// The changes after the last whole value.
#[derive(Clone, Default)]
pub(super) struct LegacyChanges {
    /// Their encodings, in the types of this build.
    changes: Vec<u8>,
    /// A length of `changes`, and the checksum of the writer's value at that point.
    checksum: Option<(usize, u64)>,
    /// Whether the writer had another type, so that no checksum applies.
    is_converted: bool,
    /// Whether version 0.6.0 logged them under [`Changeable::HAS_STABLE_CHANGES`].
    is_stable: bool,
    /// Whether the conversion of one has dropped an entry of a map or set.
    has_merged_keys: bool,
}

fn apply_changes<T: Changeable>(value: &mut T, mut changes: &[u8]) -> io::Result<()> {
    while !changes.is_empty() {
        let (_, change) = <(u8, T::Change)>::deserialize(&mut changes)?;
        value.apply_change(change);
    }
    Ok(())
}

impl LegacyChanges {
    /// Creates the empty list that follows a value which was read with `conversion`.
    pub fn new(conversion: &Conversion) -> Self {
        Self {
            is_converted: !conversion.is_type_unchanged(0),
            ..Self::default()
        }
    }

    pub fn is_empty(&self) -> bool {
        self.changes.is_empty()
    }

    pub fn read_change<T: Changeable>(
        &mut self,
        input: &mut &[u8],
        conversion: &Conversion,
    ) -> io::Result<()> {
        self.is_converted |= !conversion.is_type_unchanged(0);
        let (change, has_merged_keys): (T::Change, _) = conversion.read_value(1, input)?;
        self.has_merged_keys |= has_merged_keys;
        // The byte counts a change whose encoding is empty.
        encode_into(&(0_u8, change), &mut self.changes);
        Ok(())
    }

    pub fn read_stable_change<T: Changeable>(
        &mut self,
        input: &mut &[u8],
        conversion: &Conversion,
    ) -> io::Result<()> {
        self.is_stable = true;
        self.is_converted |= !conversion.is_type_unchanged(1);
        self.read_change::<T>(input, conversion)
    }

    pub fn set_checksum(&mut self, checksum: u64) {
        self.checksum = (!self.is_converted).then_some((self.changes.len(), checksum));
    }

    /// Applies the changes to `value`. Either a checksum must confirm the result, or a declaration.
    pub fn replay_changes<T: Changeable>(
        &self,
        value: &mut T,
        build: &BuildIdentity,
    ) -> io::Result<()> {
        let (type_name, writer) = (std::any::type_name::<T>(), BuildIdentity::default());
        super::refuse_merged_keys(self.has_merged_keys)?;
        let edit_error = format!(
            "`apply_change` of `{type_name}` gives another value than in the build that logged the changes; restore its behaviour, and edit it in a later deployment"
        );
        if !T::has_legacy_behaviour() {
            return Err(create_error(edit_error));
        }
        if self.is_stable {
            // Derived code, such as `Ord`, makes the result depend on the types too.
            if self.is_converted || !T::HAS_STABLE_CHANGES {
                return Err(create_error(format!(
                    "Pavane 0.6.0 has logged changes of `{type_name}`, which need the stored types and `HAS_STABLE_CHANGES`; start a build that has both once, and edit them in a later deployment"
                )));
            }
            return apply_changes(value, &self.changes);
        }
        let checked_length = self.checksum.map_or(0, |(length, _)| length);
        let (checked, unchecked) = self.changes.split_at(checked_length);
        let is_declared = T::IS_COMPATIBLE_WITH_UNKNOWN_BUILD || build.is_compatible(&writer);
        if !unchecked.is_empty() && !is_declared {
            return Err(create_error(format!(
                "Pavane 0.5.0 or earlier has logged changes whose result no checksum confirms; if `{type_name}` and its `apply_change` are as in the build that logged them, {}",
                build.describe_declaration(&writer)
            )));
        }
        apply_changes(value, checked)?;
        if (self.checksum).is_some_and(|(_, checksum)| checksum != xxh3_64(&encode(value))) {
            return Err(create_error(edit_error));
        }
        apply_changes(value, unchecked)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Durable, Logged};

    /// The build that wrote the records had no fee.
    #[derive(Debug, Default, borsh::BorshSerialize, BorshDeserialize)]
    struct Balance<const FEE: u64>(u64);

    impl<const FEE: u64> Changeable for Balance<FEE> {
        type Change = u64;

        const HAS_STABLE_CHANGES: bool = FEE == 0;

        fn apply_change(&mut self, deposit: u64) {
            self.0 += deposit
                .checked_sub(FEE)
                .expect("the deposit covers the fee");
        }
    }

    fn open_balance<const FEE: u64>(record: &[u8], compatible_id: &str) -> Result<u64, String> {
        let mut logged = Logged::<Balance<FEE>>::default();
        logged
            .convert_changes(record, None, &Conversion::default())
            .unwrap();
        let build = BuildIdentity::new("current", [compatible_id]);
        logged
            .open_value(&build)
            .map_err(|error| error.to_string())?;
        // The next record supersedes the changes, so a build that would panic on them starts.
        let (mut records, mut successor) = (record.to_vec(), Logged::<Balance<1000>>::default());
        logged.take_changes(&mut records, None);
        successor.apply_changes(&records, None).unwrap();
        Ok(successor.0)
    }

    #[test]
    fn changes_without_a_checksum_need_a_declaration() {
        let record = encode(&(0_u8, 100_u64));
        assert!(
            open_balance::<0>(&record, "other")
                .unwrap_err()
                .contains(r#"["unknown", "current"]"#)
        );
        assert_eq!(open_balance::<0>(&record, "unknown"), Ok(100));
    }

    #[test]
    fn stable_changes_need_their_declaration_until_a_value_supersedes_them() {
        let mut record = encode(&(1_u8, 5_u64, 4_u8, 100_u64));
        let error = open_balance::<10>(&record, "unknown").unwrap_err();
        assert!(error.contains("`HAS_STABLE_CHANGES`"), "{error}");
        assert_eq!(open_balance::<0>(&record, "other"), Ok(105));
        encode_into(&(1_u8, 105_u64), &mut record);
        assert_eq!(open_balance::<10>(&record, "other"), Ok(105));
    }

    #[test]
    fn a_checksum_decides_whatever_is_declared() {
        let record = encode(&(0_u8, 100_u64, 2_u8, xxh3_64(&encode(&100_u64))));
        assert_eq!(open_balance::<0>(&record, "other"), Ok(100));
        assert!(
            open_balance::<10>(&record, "unknown")
                .unwrap_err()
                .contains("gives another value")
        );
    }
}
