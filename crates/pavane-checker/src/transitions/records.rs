//! The ids and records of the transition layer.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use xxhash_rust::xxh3::xxh3_128;

use crate::machine::{ActionInfo, GoalMask, MessageInfo, Readiness};
use crate::symmetry::Shape;
use crate::violation::Violation;

macro_rules! define_id {
    ($(#[$attribute:meta] $name:ident),*) => {$(
        #[$attribute]
        ///
        /// The number depends on the order of discovery, so no output may depend on it.
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
        pub struct $name(pub u32);
    )*};
}

define_id! {
    /// An interned state of one particular node.
    StateId,
    /// An interned message.
    MessageId,
    /// An interned event.
    EventId,
    /// An interned state of the observer.
    ObserverId,
    /// An interned view.
    ViewId
}

/// An interned state of one node.
pub struct StateRecord {
    /// The index of the node.
    pub node: usize,
    /// A hash of `node` and `bytes`.
    pub fingerprint: u128,
    /// The encoding.
    pub bytes: Box<[u8]>,
    pub(super) details: OnceLock<StateDetails>,
    pub(crate) shape: OnceLock<Shape>,
}

/// A state of one node, interned or not.
#[derive(Clone, Copy)]
pub(crate) struct EncodedState<'a> {
    pub node: usize,
    /// A hash of `node` and `bytes`.
    pub fingerprint: u128,
    pub bytes: &'a [u8],
}

/// Hashes `bytes` so that different tags give unrelated results. XXH3's own seed does not: it is
/// XORed into an input of at most 16 bytes, so a change of the input can cancel one of the seed.
pub(crate) fn hash_with_tag(bytes: &[u8], tag: u64) -> u128 {
    let words = [xxh3_128(bytes), tag.into()];
    xxh3_128(words.map(u128::to_le_bytes).as_flattened())
}

impl<'a> EncodedState<'a> {
    pub fn new(node: usize, bytes: &'a [u8]) -> Self {
        Self {
            node,
            fingerprint: hash_with_tag(bytes, node as u64),
            bytes,
        }
    }
}

impl<'a> From<&'a StateRecord> for EncodedState<'a> {
    fn from(record: &'a StateRecord) -> Self {
        Self {
            node: record.node,
            fingerprint: record.fingerprint,
            bytes: &record.bytes,
        }
    }
}

/// The interned form of [`crate::machine::StateInfo`].
pub struct StateDetails {
    /// The actions of the state.
    pub actions: Box<[ActionInfo]>,
    /// The view for each view property.
    pub views: Box<[Option<ViewId>]>,
    /// A hash of `views` and of the node's group.
    pub view_hash: u128,
    /// The `sometimes` properties that the state satisfies.
    pub goals: GoalMask,
    /// The property that the state violates by itself.
    pub violation: Option<Box<Violation>>,
    /// The number of unanswered requests.
    pub pending_request_count: usize,
    /// Descriptions of the frames that must not remain at quiescence.
    pub frames: Box<[String]>,
    pub(super) action_transitions: Box<[OnceLock<Box<[Transition]>>]>,
}

/// An interned message.
pub struct MessageRecord {
    /// A hash of `bytes`.
    pub fingerprint: u128,
    /// The encoding.
    pub bytes: Box<[u8]>,
    /// The destinations and budgets.
    pub info: MessageInfo,
    /// The destinations modulo 64, which rejects most nodes without following a pointer.
    pub(super) destination_bits: u64,
    pub(crate) shape: OnceLock<Shape>,
}

impl MessageRecord {
    /// Returns whether `node` can be the receiver.
    #[inline]
    pub fn has_destination(&self, node: usize) -> bool {
        self.destination_bits >> (node % 64) & 1 == 1 && self.info.destinations.contains(&node)
    }
}

/// An interned event, view or state of the observer.
pub struct ValueRecord {
    /// A hash of `bytes`.
    pub fingerprint: u128,
    /// The encoding.
    pub bytes: Box<[u8]>,
    pub(crate) shape: OnceLock<Shape>,
}

/// What one message does in one state.
pub(super) struct Delivery {
    pub(super) readiness: Readiness,
    pub(super) transitions: OnceLock<Box<[Transition]>>,
}

/// The interned form of [`crate::machine::Outcome`].
#[derive(Debug)]
pub struct Transition {
    /// The next state of the node.
    pub state: StateId,
    /// The messages that the step sent.
    pub messages: Box<[MessageId]>,
    /// The events for the observer, in order.
    pub events: Box<[EventId]>,
    /// The `sometimes` properties that the step or the next state satisfies.
    pub goals: GoalMask,
    /// The failure of the step, or the property that the next state violates by itself.
    pub violation: Option<Box<Violation>>,
    /// See [`crate::machine::Outcome::is_partial`].
    pub is_partial: bool,
    /// See [`crate::machine::Outcome::excluded_placements`].
    pub excluded_placements: crate::machine::PlacementMask,
    /// Whether the step changes a view that an invariant or a `sometimes` property reads.
    pub changes_views: bool,
    /// Whether one of those properties reads the views of all nodes, not of a pair.
    pub changes_global_views: bool,
    /// The coverage sites that the step reached.
    pub sites: Box<[u64]>,
    /// The fingerprint of `state` minus that of the source.
    pub fingerprint_change: u128,
    pub(super) is_taken: AtomicBool,
}

impl Transition {
    /// Returns whether an engine took this transition in a reachable state.
    pub fn is_taken(&self) -> bool {
        self.is_taken.load(Ordering::Relaxed)
    }
}

/// The interned form of [`crate::machine::ObserverOutcome`].
pub struct ObserverTransition {
    /// The next state of the observer.
    pub observer: ObserverId,
    /// The property that the event violates.
    pub violation: Option<Violation>,
}

/// The cause of a transition of one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Cause {
    /// An index into [`StateDetails::actions`].
    Action(usize),
    /// A delivered message.
    Message(MessageId),
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::hash_with_tag;

    #[test]
    fn short_inputs_with_adjacent_tags_have_distinct_hashes() {
        let mut hashes = HashSet::new();
        for length in 1..=17 {
            for (first_byte, tag) in (0..16).flat_map(|byte| (0..16).map(move |tag| (byte, tag))) {
                let mut bytes = vec![0; length];
                bytes[0] = first_byte;
                assert!(
                    hashes.insert(hash_with_tag(&bytes, tag)),
                    "{bytes:?} with tag {tag}"
                );
            }
        }
    }
}
