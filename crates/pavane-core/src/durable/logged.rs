//! A durable value of the user's own type, whose records hold the difference between its encodings.

use super::delta::{apply_delta, write_delta};
use super::legacy_changes::LegacyChanges;
use super::{Binding, Conversion};
use crate::codec::create_error;
use crate::{BuildIdentity, Data, Durable, decode, encode, encode_into, read_slice, write_slice};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{fmt, io, ops::Deref, sync::OnceLock};
use xxhash_rust::xxh3::xxh3_64;

/// A value up to this size is logged whole.
const MAX_WHOLE_BYTES: usize = 4 << 10;

/// Applying a delta copies the value. A whole value after this many bounds that work for each logged byte.
const MAX_DELTA_COUNT: usize = 256;

/// A delta at most doubles its base, which bounds what a damaged one allocates.
const MAX_GROWTH_FACTOR: usize = 2;

/// The byte before each item of a record. Only version 0.5.0 and earlier ones wrote `CHANGE_TAG` and checksums,
/// and only version 0.6.0 wrote `STABLE_CHANGE_TAG`.
const CHANGE_TAG: u8 = 0;
const VALUE_TAG: u8 = 1;
const CHECKSUM_TAG: u8 = 2;
const DELTA_TAG: u8 = 3;
const STABLE_CHANGE_TAG: u8 = 4;

thread_local! {
    /// The number of roles that have started on this thread, which a node never leaves. It is not passed
    /// to each value, because a `Durable` type that wraps a [`Logged`] one forwards no such call.
    static START_COUNT: std::cell::Cell<u64> = const { std::cell::Cell::new(0) };
}

/// Makes the next record of each [`Logged`] value hold the whole value. A role calls it when it starts: since
/// this replica last led, another build may have written a checkpoint with another encoding of the value.
pub(crate) fn invalidate_delta_bases() {
    START_COUNT.set(START_COUNT.get() + 1);
}

/// A value with deterministic changes.
pub trait Changeable: Data {
    /// One change.
    type Change: Data;

    /// Declares that `apply_change` computes what it did in every build with Pavane 0.5.0 or earlier,
    /// whose records hold changes. It is for a library that tests this on stored data.
    const IS_COMPATIBLE_WITH_UNKNOWN_BUILD: bool = false;

    /// Declares that `apply_change` computes what it did in every build with Pavane 0.6.0 that had this declaration,
    /// whose records hold changes. It has no effect on the records that this version writes.
    const HAS_STABLE_CHANGES: bool = false;

    /// Tests those declarations on fixed changes. Without success, a build refuses the changes in earlier records.
    #[doc(hidden)]
    fn has_legacy_behaviour() -> bool {
        true
    }

    /// Applies `change`. Only the resulting value is stored, so a later build may compute another.
    fn apply_change(&mut self, change: Self::Change);
}

/// Logs the bytes of `T` that have changed. Each such record encodes `T`, so it should stay below 1 MiB.
#[derive(Clone)]
pub struct Logged<T> {
    /// Empty while `encoding` awaits decoding, which a replica and a replay need not do for each delta.
    value: OnceLock<T>,
    /// Changes are ignored until the checkpoint, which contains them, has been applied.
    is_rebuilding: bool,
    is_changed: bool,
    /// Whether it was created by `Default`, and not decoded.
    is_default: bool,
    /// Whether the conversion of `value` has dropped an entry of a map or set.
    has_merged_keys: bool,
    /// The last logged encoding, in the types of the build that wrote it.
    encoding: Vec<u8>,
    /// The deltas that may precede the next whole value. It is 0 unless this value has logged `encoding`.
    remaining_delta_count: usize,
    /// The value of `START_COUNT` when `encoding` was logged.
    start_count: u64,
    legacy_changes: LegacyChanges,
    binding: Binding,
}

impl<T> Logged<T> {
    fn from_value(value: T, is_rebuilding: bool) -> Self {
        Self {
            value: value.into(),
            is_rebuilding,
            is_changed: false,
            is_default: false,
            has_merged_keys: false,
            encoding: Vec::new(),
            remaining_delta_count: 0,
            start_count: 0,
            legacy_changes: LegacyChanges::default(),
            binding: Binding::default(),
        }
    }
}

impl<T: Changeable> Logged<T> {
    /// Applies `change`, and logs the result.
    pub fn apply_change(&mut self, change: T::Change) {
        self.decode_pending_value().expect(DECODING_MESSAGE);
        (self.value.get_mut().expect("the value is decoded")).apply_change(change);
        self.is_changed = true;
    }

    fn decode_pending_value(&mut self) -> io::Result<()> {
        if self.value.get().is_none() {
            self.value = decode::<T>(&self.encoding)?.into();
        }
        Ok(())
    }

    fn replay_legacy_changes(&mut self, build: &BuildIdentity) -> io::Result<()> {
        if !self.legacy_changes.is_empty() {
            // The copy keeps a refused value unchanged.
            let mut value = decode(&encode::<T>(self))?;
            self.legacy_changes.replay_changes::<T>(&mut value, build)?;
            (self.value, self.legacy_changes) = (value.into(), LegacyChanges::default());
        }
        Ok(())
    }

    fn restore_value(
        &mut self,
        value: Option<(T, bool)>,
        encoding: Vec<u8>,
        conversion: &Conversion,
    ) {
        (self.value, self.has_merged_keys) = value
            .map_or_else(Default::default, |(value, has_merged_keys)| {
                (value.into(), has_merged_keys)
            });
        (self.encoding, self.remaining_delta_count) = (encoding, 0);
        self.legacy_changes = LegacyChanges::new(conversion);
    }

    fn read_delta(&mut self, input: &mut &[u8], conversion: &Conversion) -> io::Result<()> {
        let (checksum, delta) = (u64::deserialize(input)?, read_slice(input)?);
        if self.encoding.is_empty() {
            // The checker applies changes to a value that it has decoded.
            self.encoding = encode::<T>(self);
        }
        let max_length = MAX_GROWTH_FACTOR * self.encoding.len();
        let encoding = apply_delta(&self.encoding, delta, max_length)?;
        if xxh3_64(&encoding) != checksum {
            return Err(create_error("a delta does not fit the value before it"));
        }
        let value = (!conversion.is_type_unchanged(0)).then(|| conversion.decode_value(&encoding));
        self.restore_value(value.transpose()?, encoding, conversion);
        Ok(())
    }

    /// Appends the delta to `encoding` to `output`, unless the whole value is due or shorter.
    fn try_write_delta(&self, encoding: &[u8], output: &mut Vec<u8>) -> bool {
        let lengths = MAX_WHOLE_BYTES + 1..=MAX_GROWTH_FACTOR * self.encoding.len();
        let has_base = self.remaining_delta_count > 0 && self.start_count == START_COUNT.get();
        if !has_base || !lengths.contains(&encoding.len()) {
            return false;
        }
        let start_length = output.len();
        encode_into(&(DELTA_TAG, xxh3_64(encoding)), output);
        write_slice(output, |output| {
            write_delta(&self.encoding, encoding, output)
        });
        let is_shorter = output.len() - start_length < encoding.len();
        if !is_shorter {
            output.truncate(start_length);
        }
        is_shorter
    }
}

const DECODING_MESSAGE: &str = "a `Logged` value decodes the encoding of its own type";

impl<T: Default> Default for Logged<T> {
    fn default() -> Self {
        Self {
            is_default: true,
            ..Self::from_value(T::default(), false)
        }
    }
}

impl<T: BorshDeserialize> Deref for Logged<T> {
    type Target = T;

    fn deref(&self) -> &T {
        (self.value).get_or_init(|| decode(&self.encoding).expect(DECODING_MESSAGE))
    }
}

impl<T: fmt::Debug + BorshDeserialize> fmt::Debug for Logged<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        T::fmt(self, formatter)
    }
}

impl<T: BorshSerialize + BorshDeserialize> BorshSerialize for Logged<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (&**self, self.is_rebuilding).serialize(writer)
    }
}

impl<T: BorshDeserialize> BorshDeserialize for Logged<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (value, is_rebuilding) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self::from_value(value, is_rebuilding))
    }
}

impl<T: Changeable> Durable for Logged<T> {
    /// A `Durable` type that wraps this one does not forward `open_value`, so it applies legacy changes here.
    fn apply_changes(&mut self, changes: &[u8], offset: Option<u64>) -> io::Result<()> {
        self.convert_changes(changes, offset, &Conversion::default())?;
        self.replay_legacy_changes(&BuildIdentity::default())
    }

    fn apply_chunk(&mut self, chunk: &[u8]) -> io::Result<()> {
        self.convert_chunk(chunk, &Conversion::default())
    }

    fn has_changes(&self) -> bool {
        self.is_changed || self.binding.is_replaced
    }

    fn take_changes(&mut self, output: &mut Vec<u8>, _: Option<u64>) {
        if !self.has_changes() {
            return;
        }
        let mut encoding = Vec::with_capacity(self.encoding.len());
        encode_into::<T>(self, &mut encoding);
        if self.try_write_delta(&encoding, output) {
            self.remaining_delta_count -= 1;
        } else {
            output.push(VALUE_TAG);
            output.extend_from_slice(&encoding);
            (self.remaining_delta_count, self.start_count) = (MAX_DELTA_COUNT, START_COUNT.get());
        }
        (self.encoding, self.is_changed) = (encoding, false);
    }

    fn convert_changes(
        &mut self,
        mut changes: &[u8],
        _: Option<u64>,
        conversion: &Conversion,
    ) -> io::Result<()> {
        let input = &mut changes;
        while !self.is_rebuilding && !input.is_empty() {
            match u8::deserialize(input)? {
                VALUE_TAG => {
                    let (start, value) = (*input, conversion.read_value(0, input)?);
                    let encoding = start[..start.len() - input.len()].to_vec();
                    self.restore_value(Some(value), encoding, conversion);
                }
                // Only a rebuild begins with a delta of another value. A `Durable` type that wraps this one need not announce it.
                DELTA_TAG if self.is_default && self.encoding.is_empty() => {
                    self.is_rebuilding = self.read_delta(input, conversion).is_err();
                }
                DELTA_TAG => self.read_delta(input, conversion)?,
                STABLE_CHANGE_TAG => {
                    (self.legacy_changes).read_stable_change::<T>(input, conversion)?
                }
                CHANGE_TAG => self.legacy_changes.read_change::<T>(input, conversion)?,
                CHECKSUM_TAG => self.legacy_changes.set_checksum(u64::deserialize(input)?),
                tag => {
                    return Err(create_error(format!(
                        "a logged change has the unknown tag {tag}"
                    )));
                }
            }
        }
        Ok(())
    }

    fn write_chunk(&self, _: &mut Vec<u8>, _: usize, output: &mut Vec<u8>) -> bool {
        encode_into::<T>(self, output);
        true
    }

    fn convert_chunk(&mut self, chunk: &[u8], conversion: &Conversion) -> io::Result<()> {
        self.restore_value(
            Some(conversion.decode_value(chunk)?),
            chunk.to_vec(),
            conversion,
        );
        self.is_rebuilding = false;
        Ok(())
    }

    fn begin_rebuild(&mut self) {
        self.is_rebuilding = true;
    }

    fn can_replay_legacy_changes(&self) -> bool {
        T::has_legacy_behaviour()
    }

    fn log_default(&mut self) {
        self.binding.is_replaced = true;
    }

    fn open_value(&mut self, build: &BuildIdentity) -> io::Result<()> {
        super::refuse_merged_keys(self.has_merged_keys)?;
        self.decode_pending_value()?;
        self.is_changed |= !self.legacy_changes.is_empty();
        self.replay_legacy_changes(build)
    }

    fn get_undo_method(&self) -> super::UndoMethod {
        super::UndoMethod::Snapshot
    }

    fn get_identity(&mut self) -> &mut super::ValueIdentity {
        &mut self.binding.identity
    }

    fn get_binding(&mut self) -> Option<&mut Binding> {
        Some(&mut self.binding)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    #[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
    struct Jobs(BTreeSet<u64>);

    impl Changeable for Jobs {
        type Change = u64;

        const HAS_STABLE_CHANGES: bool = true;

        fn apply_change(&mut self, job: u64) {
            self.0.insert(job);
        }
    }

    fn add_job(jobs: &mut Logged<Jobs>, job: u64) -> Vec<u8> {
        let mut record = Vec::new();
        jobs.apply_change(job);
        jobs.take_changes(&mut record, None);
        record
    }

    #[test]
    fn records_hold_only_values_and_deltas() {
        let mut jobs = Logged::default();
        let tags = BTreeSet::from_iter((0..1000).map(|job| add_job(&mut jobs, job)[0]));
        assert_eq!(tags, [VALUE_TAG, DELTA_TAG].into());
    }

    #[test]
    fn delta_before_the_chunk_is_skipped_without_begin_rebuild() {
        let (mut leader, mut rebuilt) = (Logged::default(), Logged::<Jobs>::default());
        (0..1000).for_each(|job| _ = add_job(&mut leader, job));
        let record = add_job(&mut leader, 1000);
        assert_eq!(record[0], DELTA_TAG);
        rebuilt.apply_changes(&record, None).unwrap();
        rebuilt.apply_chunk(&encode::<Jobs>(&leader)).unwrap();
        let record = add_job(&mut leader, 1001);
        rebuilt.apply_changes(&record, None).unwrap();
        assert_eq!(rebuilt.0, leader.0);
    }

    /// The checkpoint of a type that wraps the value may omit it while it equals its default.
    #[test]
    fn delta_of_the_default_value_needs_no_chunk() {
        #[derive(Debug, BorshSerialize, BorshDeserialize)]
        struct Counters(Vec<u8>);

        impl Default for Counters {
            fn default() -> Self {
                Self(vec![0; 2 * MAX_WHOLE_BYTES])
            }
        }

        impl Changeable for Counters {
            type Change = u8;

            fn apply_change(&mut self, addend: u8) {
                self.0[0] += addend;
            }
        }

        let (mut leader, mut rebuilt) = <(Logged<Counters>, Logged<Counters>)>::default();
        let [_, record] = [0, 1].map(|addend| {
            let mut record = Vec::new();
            leader.apply_change(addend);
            leader.take_changes(&mut record, None);
            record
        });
        assert_eq!(record[0], DELTA_TAG);
        rebuilt.apply_changes(&record, None).unwrap();
        assert_eq!(rebuilt.0[0], 1, "the delta is ignored");
    }

    #[test]
    fn record_of_a_returning_leader_follows_the_checkpoint_of_another_build() {
        let mut leader = Logged::default();
        (0..1000).for_each(|job| _ = add_job(&mut leader, job));
        // That build has the opposite order, and a complete replica skips its chunk.
        let chunk = encode(&Vec::from_iter((0..1000_u64).rev()));
        invalidate_delta_bases();
        let record = add_job(&mut leader, 1000);

        let mut rebuilt = Logged::<Jobs>::default();
        rebuilt.apply_chunk(&chunk).unwrap();
        rebuilt.apply_changes(&record, None).unwrap();
        assert_eq!(rebuilt.0, leader.0);
    }
}
