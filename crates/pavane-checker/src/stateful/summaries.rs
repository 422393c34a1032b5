//! One worker's copies of the facts that it reads for every state.
//!
//! The shared transition layer reaches them through several pointers. These direct-mapped tables
//! need one load, and stay in the core's own cache.

use super::stale::is_without_effect;
use crate::machine::Readiness;
use crate::transitions::{MessageId, StateId, Transitions};

const SLOT_COUNT: usize = 1024;
/// No id has this value.
const NO_ID: u32 = u32::MAX;

/// What every expansion reads of a node's state.
#[derive(Clone, Copy, Default)]
pub(super) struct StateSummary {
    pub fingerprint: u128,
    /// A hash of the node's group and views. The sum over all nodes decides the view properties.
    pub view_hash: u128,
}

/// What every expansion reads of a message.
#[derive(Clone, Copy, Default)]
pub(super) struct MessageSummary {
    pub fingerprint: u128,
    /// The destination, or `u32::MAX` if there is not exactly one.
    pub destination: u32,
}

struct Table<K, V> {
    keys: [K; SLOT_COUNT],
    values: [V; SLOT_COUNT],
}

impl<K: Copy + Eq, V: Copy + Default> Table<K, V> {
    fn new(absent_key: K) -> Self {
        Self {
            keys: [absent_key; SLOT_COUNT],
            values: [V::default(); SLOT_COUNT],
        }
    }

    #[inline(always)]
    fn get_or_insert(&mut self, key: K, hash: u32, compute: impl FnOnce() -> V) -> V {
        let index = hash as usize % SLOT_COUNT;
        if self.keys[index] != key {
            self.replace_slot(index, key, compute);
        }
        self.values[index]
    }

    #[cold]
    #[inline(never)]
    fn replace_slot(&mut self, index: usize, key: K, compute: impl FnOnce() -> V) {
        (self.keys[index], self.values[index]) = (key, compute());
    }
}

/// Returns the key of a state and a message, with its hash.
#[inline(always)]
fn pack_delivery(state: StateId, message: MessageId) -> (u64, u32) {
    let key = u64::from(state.0) << 32 | u64::from(message.0);
    (key, (key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 48) as u32)
}

pub(super) struct Summaries<'a> {
    pub transitions: &'a Transitions,
    states: Table<u32, StateSummary>,
    messages: Table<u32, MessageSummary>,
    dead_messages: Table<u64, bool>,
    ineffective_messages: Table<u64, bool>,
}

impl<'a> Summaries<'a> {
    pub fn new(transitions: &'a Transitions) -> Box<Self> {
        Box::new(Self {
            transitions,
            states: Table::new(NO_ID),
            messages: Table::new(NO_ID),
            dead_messages: Table::new(u64::MAX),
            ineffective_messages: Table::new(u64::MAX),
        })
    }

    #[inline(always)]
    pub fn get_state(&mut self, id: StateId) -> StateSummary {
        let transitions = self.transitions;
        self.states.get_or_insert(id.0, id.0, move || StateSummary {
            fingerprint: transitions.get_state(id).fingerprint,
            view_hash: transitions.get_details(id).view_hash,
        })
    }

    #[inline(always)]
    pub fn get_message(&mut self, id: MessageId) -> MessageSummary {
        let transitions = self.transitions;
        self.messages.get_or_insert(id.0, id.0, move || {
            let record = transitions.get_message(id);
            let destination = match record.info.destinations[..] {
                [node] => node as u32,
                _ => u32::MAX,
            };
            MessageSummary {
                fingerprint: record.fingerprint,
                destination,
            }
        })
    }

    /// Returns whether the node of `state` can never receive `message`.
    #[inline(always)]
    pub fn is_dead(&mut self, state: StateId, message: MessageId) -> bool {
        let (transitions, (key, hash)) = (self.transitions, pack_delivery(state, message));
        self.dead_messages.get_or_insert(key, hash, move || {
            transitions.classify_message(state, message) == Readiness::Never
        })
    }

    /// Returns whether `message` is ready in `state`, and its first outcome at most sends messages.
    #[inline(always)]
    pub fn is_without_effect(&mut self, state: StateId, message: MessageId) -> bool {
        let (transitions, (key, hash)) = (self.transitions, pack_delivery(state, message));
        self.ineffective_messages.get_or_insert(key, hash, move || {
            let outcomes = transitions.list_deliveries(state, message);
            outcomes
                .first()
                .is_some_and(|next| is_without_effect(transitions, state, next))
        })
    }
}
