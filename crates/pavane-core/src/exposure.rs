//! Records the members whose id or position local code has seen.
//!
//! Code that only compares members for equality commutes with every renaming of them. The checker's
//! symmetry relies on that, and must verify any call that has *exposed* a member in another way.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::{PoisonError, RwLock};
use std::{fmt, io};

use borsh::BorshSerialize;

use crate::{Codec, Data, Join, Member};

/// The most subsets of a map's values whose joins are compared.
const SUBSET_LIMIT: usize = 1 << 14;

/// Masks of node indices, modulo 128.
#[derive(Clone, Copy, Default)]
struct Exposure {
    tracked_ids: u128,
    exposed_ids: u128,
    /// Whether code has read the senders of [`crate::Replies`], if the checker tracks that.
    has_read_senders: Option<bool>,
}

thread_local! {
    static EXPOSURE: Cell<Exposure> = const { Cell::new(Exposure { tracked_ids: 0, exposed_ids: 0, has_read_senders: None }) };
    static HAS_ENCODED_SENDERS: Cell<bool> = const { Cell::new(false) };
}

/// The codec of each type of event that a checked node has emitted, by the name of the type.
static EVENT_CODECS: RwLock<BTreeMap<&str, Codec>> = RwLock::new(BTreeMap::new());

/// Returns the codec of the events of `type_name`, with which the checker compares renamed events.
pub fn find_event_codec(type_name: &str) -> Option<Codec> {
    let codecs = EVENT_CODECS.read().unwrap_or_else(PoisonError::into_inner);
    codecs.get(type_name).copied()
}

/// Makes [`find_event_codec`] find the codec of `T`. No protocol declares the types of its events.
pub(crate) fn register_event_type<T: Data>() {
    let type_name = std::any::type_name::<T>();
    if find_event_codec(type_name).is_none() {
        let mut codecs = EVENT_CODECS.write().unwrap_or_else(PoisonError::into_inner);
        codecs.insert(type_name, Codec::of::<T>());
    }
}

/// Returns the mask of the node indices, modulo 128, that code on this thread has exposed since the last
/// call. From now on it records those in `tracked_ids`.
pub fn track_exposure(tracked_ids: u128) -> u128 {
    let exposure = Exposure {
        tracked_ids,
        ..Exposure::default()
    };
    EXPOSURE.replace(exposure).exposed_ids
}

/// How a step has used the senders of [`crate::Replies`]. If it has not, other senders of the same values
/// have the same effect.
#[derive(Clone, Copy, Debug, Default)]
pub struct SenderUses {
    /// Whether local code has read a sender, or a result that depends on the order of the senders.
    pub is_read: bool,
    /// Whether a sender is in an encoding, such as that of a frame.
    pub is_encoded: bool,
}

/// Returns the uses on this thread since the last call, and records further ones if `is_tracking`.
pub fn track_senders(is_tracking: bool) -> SenderUses {
    let previous = EXPOSURE.replace(Exposure {
        has_read_senders: is_tracking.then_some(false),
        ..EXPOSURE.get()
    });
    SenderUses {
        is_read: previous.has_read_senders == Some(true),
        is_encoded: HAS_ENCODED_SENDERS.take(),
    }
}

/// Records that the caller's result can depend on the senders of replies, unless `is_independent`.
#[inline]
pub(crate) fn expose_senders(is_independent: impl FnOnce() -> bool) {
    if EXPOSURE.get().has_read_senders == Some(false) && !hide_exposure(is_independent) {
        EXPOSURE.set(Exposure {
            has_read_senders: Some(true),
            ..EXPOSURE.get()
        });
    }
}

#[inline]
pub(crate) fn record_encoded_senders() {
    HAS_ENCODED_SENDERS.set(true);
}

/// Returns what the next call of [`track_exposure`] would.
pub fn get_exposed_ids() -> u128 {
    EXPOSURE.get().exposed_ids
}

/// Returns the argument of the last call of [`track_exposure`].
pub fn get_tracked_ids() -> u128 {
    EXPOSURE.get().tracked_ids
}

/// Runs `function`, whose result no protocol code reads, without recording an exposure.
#[inline]
pub fn hide_exposure<R>(function: impl FnOnce() -> R) -> R {
    struct Guard(Exposure);

    impl Drop for Guard {
        #[inline]
        fn drop(&mut self) {
            EXPOSURE.set(self.0);
        }
    }

    // In a debug build, `take` has an adapter that the symmetry analysis takes for user code.
    let _guard = Guard(EXPOSURE.replace(Exposure::default()));
    function()
}

#[inline]
fn get_id_bit(member: Member) -> u128 {
    member
        .get_node_index()
        .map_or(0, |index| 1 << (index % 128))
}

/// Records that the caller's result can depend on the id of `member`.
#[inline]
pub(crate) fn expose_id(member: Member) {
    let mut exposure = EXPOSURE.get();
    if exposure.tracked_ids != 0 {
        exposure.exposed_ids |= get_id_bit(member) & exposure.tracked_ids;
        EXPOSURE.set(exposure);
    }
}

/// Records that the caller's result can depend on the order of `members`, unless `is_independent`.
#[inline]
pub(crate) fn expose_order(
    members: impl ExactSizeIterator<Item = Member> + Clone,
    is_independent: impl FnOnce() -> bool,
) {
    let tracked_ids = EXPOSURE.get().tracked_ids;
    if tracked_ids != 0
        && members.len() > 1
        && members
            .clone()
            .any(|member| get_id_bit(member) & tracked_ids != 0)
        && !is_independent()
    {
        members.for_each(expose_id);
    }
}

/// Appends the `Debug` text of `value` to `text`, which no protocol code reads. It exposes no member.
pub(crate) fn format_privately(value: &dyn fmt::Debug, mut text: String) -> String {
    hide_exposure(|| fmt::write(&mut text, format_args!("{value:?}")))
        .expect("a `Debug` implementation does not fail");
    text
}

/// Returns the text and the encoding of `value`, without exposing its members. Each may omit a field.
fn describe_value(value: &(impl fmt::Debug + BorshSerialize)) -> (String, Option<Vec<u8>>) {
    let encoding = hide_exposure(|| borsh::to_vec(value).ok());
    (format_privately(value, String::new()), encoding)
}

/// Returns whether the elements of `sorted_values` that compare as equal have one text and one encoding.
pub(crate) fn are_ties_identical<V: Ord + fmt::Debug + BorshSerialize>(
    sorted_values: &[V],
) -> bool {
    (sorted_values.chunk_by(|left, right| left.cmp(right).is_eq()))
        .filter(|ties| ties.len() > 1)
        .all(|ties| {
            let mut texts = ties.iter().map(describe_value);
            let first_text = texts.next();
            texts.all(|text| Some(text) == first_text)
        })
}

/// Returns whether every order of the operands `0..operand_count` has the same join. By induction that
/// holds if, for each subset, the choice of its last operand does not matter.
pub(crate) fn is_join_unordered<J: Join + fmt::Debug + BorshSerialize>(
    operand_count: usize,
    create_operand: impl Fn(usize) -> J,
) -> bool {
    let mut operands = Vec::from_iter(
        (0..operand_count).map(|index| (describe_value(&create_operand(index)), index)),
    );
    operands.sort_unstable();
    let classes = Vec::from_iter(operands.chunk_by(|left, right| left.0 == right.0));
    let subset_count = (classes.iter()).fold(1_usize, |count, class| {
        count.saturating_mul(class.len() + 1)
    });
    // A subset is a number whose digits count the operands that it takes from each class of equal ones.
    let has_one_join = |mut subset: usize| {
        let mut indices = Vec::new();
        for class in &classes {
            indices.extend(std::iter::repeat_n(class[0].1, subset % (class.len() + 1)));
            subset /= class.len() + 1;
        }
        let join_with_last = |last: usize| {
            let order = indices[..last]
                .iter()
                .chain(&indices[last + 1..])
                .chain([&indices[last]]);
            describe_value(&order.map(|&index| create_operand(index)).reduce(J::join))
        };
        let positions =
            (0..indices.len()).filter(|&last| indices.get(last + 1) != Some(&indices[last]));
        indices.first() == indices.last() || {
            let mut texts = positions.map(join_with_last);
            let first_text = texts.next();
            texts.all(|text| Some(text) == first_text)
        }
    };
    subset_count <= SUBSET_LIMIT && (0..subset_count).all(has_one_join)
}

/// Appends the encoding of `value` to `output`.
///
/// # Panics
/// If `value` has no encoding, such as a NaN.
#[inline]
pub fn encode_into<T: BorshSerialize + ?Sized>(value: &T, output: &mut impl io::Write) {
    value
        .serialize(output)
        .expect("the value has a Borsh encoding");
}

/// Returns the encoding of `value`.
pub fn encode<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut output = Vec::new();
    encode_into(value, &mut output);
    output
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MemberMap, Min};

    /// All of them compare as equal, and have one text.
    #[derive(BorshSerialize)]
    struct Secret(u8);

    impl fmt::Debug for Secret {
        fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
            formatter.write_str("redacted")
        }
    }

    impl PartialEq for Secret {
        fn eq(&self, _: &Self) -> bool {
            true
        }
    }

    impl Eq for Secret {}

    impl PartialOrd for Secret {
        fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
            Some(self.cmp(other))
        }
    }

    impl Ord for Secret {
        fn cmp(&self, _: &Self) -> std::cmp::Ordering {
            std::cmp::Ordering::Equal
        }
    }

    #[test]
    fn ties_with_one_text_expose_their_members_if_their_encodings_differ() {
        for (values, expected_ids) in [([7, 7], 0), ([7, 8], 0b11)] {
            let entries = [0, 1].map(|index| (Member::from_node(index), Secret(values[index])));
            let map = MemberMap::from_iter(entries);
            track_exposure(u128::MAX);
            map.list_sorted_values();
            assert_eq!(
                track_exposure(u128::MAX),
                expected_ids,
                "sorting {values:?}"
            );
            map.join_values(|secret| Min(Secret(secret.0)));
            assert_eq!(track_exposure(0), expected_ids, "joining {values:?}");
        }
    }
}
