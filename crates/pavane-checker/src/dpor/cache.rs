//! The bounded cache of explored states, with their sleep sets and summaries.

use std::collections::HashMap;
use std::io::{self, Read, Write};
use std::sync::atomic::{AtomicUsize, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use dashmap::DashMap;
use foldhash::fast::FixedState;
use xxhash_rust::xxh3::xxh3_128;

use super::races::{Access, Summary};
use crate::semantics::{EnabledStep, GlobalState, Input, Semantics};
use crate::symmetry::{Canonicalizer, iterate_bits};

/// An upper estimate of the size of an entry without its summary, in a table that has just doubled.
const ENTRY_BYTES: usize = 256;

/// A state and its sleeping steps under the canonical renaming.
pub(super) struct StateKey {
    pub fingerprint: u128,
    /// One hash for each sleeping step, in their order.
    pub sleep_set: Vec<u128>,
    /// The canonical index of each node.
    node_images: Vec<usize>,
}

/// One exploration of a state.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Entry {
    pub sleep_set: Vec<u128>,
    summary: Summary,
}

/// The states of the current execution. They are never evicted, so every cycle is seen.
pub(super) type OpenEntries = HashMap<u128, Entry, FixedState>;

/// The states that any thread has explored or, without a summary, is exploring.
pub(super) struct SharedEntries {
    entries: DashMap<u128, Entry, FixedState>,
    entry_count: AtomicUsize,
    entry_limit: usize,
    has_several_threads: bool,
}

impl SharedEntries {
    pub fn new(byte_limit: usize, node_count: usize, thread_count: usize) -> Self {
        let shard_count = (thread_count * 64).next_power_of_two();
        Self {
            entries: DashMap::with_hasher_and_shard_amount(FixedState::default(), shard_count),
            entry_count: AtomicUsize::new(0),
            entry_limit: byte_limit / (ENTRY_BYTES + node_count * size_of::<Access>()),
            has_several_threads: thread_count > 1,
        }
    }

    pub fn write_entries(&self, mut output: &mut dyn Write) -> io::Result<()> {
        (self.entries.len() as u64).serialize(&mut output)?;
        self.entries
            .iter()
            .try_for_each(|entry| entry.pair().serialize(&mut output))
    }

    /// Reads what [`Self::write_entries`] wrote. A new search with some of these entries would skip
    /// states, so this must not return an error.
    pub fn read_entries(&self, mut input: &mut dyn Read) {
        let message = "the checksum was verified";
        for _ in 0..u64::deserialize_reader(&mut input).expect(message) {
            let (fingerprint, entry) =
                BorshDeserialize::deserialize_reader(&mut input).expect(message);
            self.insert_entry(fingerprint, || entry);
        }
    }

    fn insert_entry(&self, fingerprint: u128, create_entry: impl FnOnce() -> Entry) {
        if self.entry_limit > 0
            && self.entries.insert(fingerprint, create_entry()).is_none()
            && self.entry_count.fetch_add(1, Ordering::Relaxed) == self.entry_limit
        {
            self.entries.clear();
            self.entry_count.store(0, Ordering::Relaxed);
        }
    }
}

/// One thread's view of the cache.
pub(super) struct Cache<'a> {
    pub canonicalizer: Option<Canonicalizer<'a>>,
    pub open: OpenEntries,
    shared: &'a SharedEntries,
}

fn rename_summary(summary: &Summary, images: &[usize]) -> Summary {
    let accesses = summary.as_ref()?;
    let mut renamed = vec![Access::default(); accesses.len()];
    for (access, &image) in accesses.iter().zip(images) {
        let destinations =
            iterate_bits(access.destinations).fold(0, |set, node| set | 1 << images[node]);
        renamed[image] = Access {
            destinations,
            ..*access
        };
    }
    Some(renamed)
}

impl<'a> Cache<'a> {
    pub fn new(canonicalizer: Option<Canonicalizer<'a>>, shared: &'a SharedEntries) -> Self {
        Self {
            canonicalizer,
            open: OpenEntries::default(),
            shared,
        }
    }

    /// Returns whether `enabled` can be named under a renaming, which a sleeping step needs.
    pub fn can_sleep(&self, enabled: &EnabledStep<'_>) -> bool {
        self.canonicalizer.is_none() || enabled.transition.is_none_or(|next| next.events.is_empty())
    }

    pub fn create_key(
        &mut self,
        semantics: &Semantics<'_>,
        state: &GlobalState,
        sleeping: &[EnabledStep<'_>],
    ) -> StateKey {
        let nodes = 0..state.nodes.len();
        let Some(canonicalizer) = &mut self.canonicalizer else {
            let hash_step = |enabled: &EnabledStep<'_>| {
                let (kind, index) = split_input(enabled.step.input);
                let words = [enabled.step.node, kind, index, enabled.step.outcome];
                words
                    .iter()
                    .fold(0, |key, &word| key << 32 | u128::from(word))
            };
            let (fingerprint, sleep_set) = (
                semantics.compute_fingerprint(state),
                sleeping.iter().map(hash_step).collect(),
            );
            return StateKey {
                fingerprint,
                sleep_set,
                node_images: nodes.collect(),
            };
        };
        let fingerprint = canonicalizer.compute_fingerprint(state);
        // The indices of actions and outcomes change under a renaming, so a step is named by its effect.
        let hash_message = |id| canonicalizer.hash_renamed(canonicalizer.get_message_shape(id));
        let hash_step = |enabled: &EnabledStep<'_>| {
            let (step, next) = (enabled.step, enabled.transition);
            let words = [
                canonicalizer.get_canonical_node(step.node as usize) as u128,
                u128::from(split_input(step.input).0) << 64 | u128::from(enabled.budgets),
                step.input.get_message().map_or(0, hash_message),
                next.map_or(0, |next| {
                    canonicalizer.hash_renamed(canonicalizer.get_state_shape(next.state))
                }),
                super::races::list_sent(enabled)
                    .iter()
                    .map(|&id| hash_message(id))
                    .fold(0, u128::wrapping_add),
                next.map_or(0, |next| u128::from(next.goals)),
            ];
            xxh3_128(words.map(u128::to_le_bytes).as_flattened())
        };
        let node_images = nodes
            .map(|node| canonicalizer.get_canonical_node(node))
            .collect();
        StateKey {
            fingerprint,
            sleep_set: sleeping.iter().map(hash_step).collect(),
            node_images,
        }
    }

    /// Returns the sleep set and the summary, in the ids of `key`, of an earlier exploration.
    pub fn find_entry(&self, key: &StateKey) -> Option<(Vec<u128>, Summary)> {
        let rename_entry = |entry: &Entry| {
            let mut inverse = vec![0; key.node_images.len()];
            for (node, &image) in key.node_images.iter().enumerate() {
                inverse[image] = node;
            }
            (
                entry.sleep_set.clone(),
                rename_summary(&entry.summary, &inverse),
            )
        };
        match self.open.get(&key.fingerprint) {
            Some(entry) => Some(rename_entry(entry)),
            None if self.shared.entry_limit == 0 => None,
            None => Some(rename_entry(&*self.shared.entries.get(&key.fingerprint)?)),
        }
    }

    /// Marks the state as being explored. Returns the entry that [`Self::close_entry`] restores.
    pub fn open_entry(&mut self, key: &StateKey) -> Option<Entry> {
        let create_entry = || Entry {
            sleep_set: key.sleep_set.clone(),
            summary: None,
        };
        if self.shared.has_several_threads {
            self.shared.insert_entry(key.fingerprint, create_entry);
        }
        self.open.insert(key.fingerprint, create_entry())
    }

    pub fn close_entry(&mut self, key: StateKey, outer: Option<Entry>, summary: &Summary) {
        match outer {
            Some(outer) => self.open.insert(key.fingerprint, outer),
            None => self.open.remove(&key.fingerprint),
        };
        self.shared.insert_entry(key.fingerprint, || Entry {
            summary: rename_summary(summary, &key.node_images),
            sleep_set: key.sleep_set,
        });
    }
}

fn split_input(input: Input) -> (u32, u32) {
    match input {
        Input::Action(index) => (0, index),
        Input::Deliver(id) => (1, id.0),
        Input::Duplicate(id) => (2, id.0),
        Input::Lose(id) => (3, id.0),
    }
}
