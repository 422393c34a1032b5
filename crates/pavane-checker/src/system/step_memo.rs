//! Reuses a step in each state of a node with the same states of the roles that it accesses, and a restart in
//! each state with the same disk.
//!
//! A node with a replicated role combines the states of three roles, and most steps run in one. The node reports
//! which ones a step has accessed. An entry serves only after a second execution has confirmed it, which is how the
//! transition layer detects nondeterminism, and a sample of its later uses runs again too.

mod table;
#[cfg(test)]
mod tests;

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use pavane_core::exposure::{get_exposed_ids, get_tracked_ids};
use pavane_core::{Action, CheckedNode, SegmentLengths, SegmentMask, encode};
use smallvec::SmallVec;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use self::table::Table;
use super::SystemMachine;
use super::defects::has_defect;
use super::encoding::{Envelope, StateHeader, Transmission};
use super::old_disks::encode_disk;
use super::steps::{NodeAction, list_crash_points};
use crate::machine::{NodeInput, Outcome, Readiness};
use crate::scenario::Disk;

/// The size at which the tables are emptied.
const BYTE_LIMIT: usize = 1 << 30;
/// The size of an entry beside the encodings in it.
const ENTRY_BYTES: usize = 256;
/// One in this many uses of an entry runs again.
const VERIFICATION_INTERVAL: u128 = if cfg!(any(test, debug_assertions)) {
    1
} else {
    64
};
/// The segment that every step can read.
const SHARED_SEGMENT: SegmentMask = 0b1;
const REPLICATED_SEGMENT: SegmentMask = 0b10;

/// What an input does, in every state that has it.
#[derive(Clone, Copy)]
enum InputKey {
    Step(u128),
    Restart(u128),
}

/// What the inspection of a state records.
struct StateKeys {
    /// The node, its header, the view of its port, and whether its nonce is in the id of an instance.
    shared_hash: u128,
    /// The same, with only the count of restarts from the header.
    view_hash: u128,
    /// What a restart keeps beside the disk.
    restart_hash: u128,
    segment_lengths: SegmentLengths,
    segment_hashes: SmallVec<[u128; 5]>,
    port_readers: SegmentMask,
    action_keys: Box<[Option<InputKey>]>,
    crash_points: Box<[u64]>,
}

struct Entry {
    /// Their states lack the segments outside the key, and their sites the crash points.
    outcomes: Vec<Outcome>,
    is_confirmed: AtomicBool,
}

#[derive(Default)]
pub(super) struct StepMemo {
    states: Table<Arc<StateKeys>>,
    /// The sets of segments that the executions of one input have accessed.
    masks: Table<SmallVec<[SegmentMask; 4]>>,
    steps: Table<Arc<Entry>>,
    classifications: Table<Readiness>,
    byte_count: AtomicUsize,
}

fn combine_hashes(hashes: impl IntoIterator<Item = u128>) -> u128 {
    xxh3_128(&SmallVec::<[u8; 128]>::from_iter(
        hashes.into_iter().flat_map(u128::to_le_bytes),
    ))
}

/// Returns the header of `state`, and its segments.
fn split_segments<'a>(
    state: &'a [u8],
    lengths: &[u32],
) -> (&'a [u8], impl Iterator<Item = &'a [u8]>) {
    let (header, mut body) = state.split_at(state.len() - lengths.iter().sum::<u32>() as usize);
    let take_segment = move |&length: &u32| {
        body.split_off(..length as usize)
            .expect("the lengths are those of the state")
    };
    (header, lengths.iter().map(take_segment))
}

/// Returns `outcome` with each segment outside `mask` replaced by that of `others`.
fn replace_segments<'a>(
    outcome: &'a Outcome,
    mask: SegmentMask,
    others: impl Iterator<Item = &'a [u8]>,
) -> Outcome {
    let (header, segments) = split_segments(&outcome.state, &outcome.segment_lengths);
    let mut result = outcome.clone();
    result.state.truncate(header.len());
    for (index, (own, other)) in segments.zip(others).enumerate() {
        let segment = if mask >> index & 1 == 1 { own } else { other };
        result.state.extend_from_slice(segment);
        result.segment_lengths[index] = segment.len() as u32;
    }
    result
}

impl StateKeys {
    fn compute_key(&self, input_hash: u128, mask: SegmentMask) -> u128 {
        let segments = self.segment_hashes.iter().enumerate();
        let hashes = segments.filter_map(|(index, &hash)| (mask >> index & 1 == 1).then_some(hash));
        combine_hashes([input_hash, mask.into()].into_iter().chain(hashes))
    }

    fn has_several_roles(&self) -> bool {
        let role_count = self.segment_lengths[1..]
            .iter()
            .filter(|&&length| length > 0)
            .count();
        role_count > 1 && self.segment_lengths.len() <= SegmentMask::BITS as usize
    }
}

impl StepMemo {
    fn add_bytes(&self, byte_count: usize) {
        if self.byte_count.fetch_add(byte_count, Ordering::Relaxed) > BYTE_LIMIT {
            self.byte_count.store(0, Ordering::Relaxed);
            self.states.clear();
            self.steps.clear();
            self.classifications.clear();
        }
    }

    fn list_masks(&self, input_hash: u128) -> SmallVec<[SegmentMask; 4]> {
        self.masks.get(input_hash).unwrap_or_default()
    }

    /// A mask that a racing thread overwrites is added again at its next execution.
    fn add_mask(&self, input_hash: u128, mask: SegmentMask) {
        let mut masks = self.list_masks(input_hash);
        if !masks.contains(&mask) {
            masks.push(mask);
            self.masks.insert(input_hash, masks);
        }
    }

    fn insert_entry(&self, key: u128, mut outcomes: Vec<Outcome>) {
        outcomes
            .iter_mut()
            .for_each(|outcome| outcome.state.shrink_to_fit());
        let encodings = outcomes
            .iter()
            .flat_map(|outcome| outcome.messages.iter().chain([&outcome.state]));
        self.add_bytes(ENTRY_BYTES * outcomes.len() + encodings.map(Vec::len).sum::<usize>());
        let is_confirmed = AtomicBool::new(false);
        self.steps.insert(
            key,
            Arc::new(Entry {
                outcomes,
                is_confirmed,
            }),
        );
    }
}

/// Identifies `action` among those of each state with the same state of its role, up to the order of equal ones.
fn identify_action(action: &Action) -> Option<Vec<u8>> {
    let target = (
        action.frame,
        action.get_timeout_slot(),
        action.get_timer_key(),
    );
    Some(encode(&(
        action.kind as u8,
        action.part?.get_wire_id(),
        target,
    )))
}

fn hash_state(index: usize, state: &[u8]) -> u128 {
    xxhash_rust::xxh3::xxh3_128_with_seed(state, index as u64)
}

/// Whether `outcomes` are the same in every state with their key. The symmetry verifier must see each exposure.
fn is_reusable(outcomes: &[Outcome]) -> bool {
    get_exposed_ids() == 0 && outcomes.iter().all(|outcome| outcome.violation.is_none())
}

impl SystemMachine {
    fn has_step_memo(&self, index: usize) -> bool {
        let (plan, (kind, rule)) = (&self.plan, self.plan.get_group(index));
        let has_several_roles = kind.programs.len() > 1 && !self.is_unreplicated(index);
        // These features make the checker read every role after a step.
        self.scenario.has_step_memo
            && (has_several_roles || !rule.disks.is_empty() && !rule.has_failovers)
            && !(self.is_tracing || plan.layout.has_clock || plan.layout.tracks_interruptions)
            && plan.unlimited_timers.is_empty()
    }

    /// `node` is in `state`, and has just listed `actions`.
    pub(super) fn record_state_keys(
        &self,
        index: usize,
        state: &[u8],
        lengths: &SegmentLengths,
        actions: &[NodeAction],
        node: &mut CheckedNode,
    ) {
        if !self.has_step_memo(index) {
            return;
        }
        let (header, segments) = split_segments(state, lengths);
        let (mut view, port_readers) = (Vec::new(), node.list_port_readers());
        if !has_defect!(self, IgnoredPortView) {
            node.encode_port_view(&mut view);
        }
        let restart_count = StateHeader::split_state(state).0.restart_count;
        let view_hash = hash_state(index, &encode(&(view, port_readers, restart_count)));
        // A step records the use of the nonce in the header only if no role has started an instance.
        let has_instance = self.can_keep_nonce(index) && node.has_started_instance();
        let can_restart = !self.plan.get_group(index).1.has_failovers;
        let (mut disk_hash, mut identities) = (None, Vec::new());
        let compute_key = |action: &NodeAction| match action {
            NodeAction::Core(action) => {
                let identity = xxh3_64(&identify_action(action)?);
                identities.push(identity);
                let ordinal = identities
                    .iter()
                    .filter(|&&other| other == identity)
                    .count();
                Some(InputKey::Step(u128::from(identity) << 64 | ordinal as u128))
            }
            NodeAction::Restart(Disk::Empty) if can_restart => Some(InputKey::Restart(0)),
            &NodeAction::Restart(kind @ (Disk::Intact | Disk::Proven)) if can_restart => {
                let disk_hash = *disk_hash.get_or_insert_with(|| xxh3_128(&encode_disk(node)));
                let disk_hash = if has_defect!(self, IgnoredDisk) {
                    0
                } else {
                    disk_hash
                };
                Some(InputKey::Restart(combine_hashes([kind as u128, disk_hash])))
            }
            _ => None,
        };
        let header_hash = hash_state(index, header);
        let keys = StateKeys {
            action_keys: actions.iter().map(compute_key).collect(),
            shared_hash: combine_hashes([header_hash, view_hash, has_instance.into()]),
            view_hash,
            restart_hash: combine_hashes([header_hash, node.has_started_instance().into()]),
            segment_lengths: lengths.clone(),
            segment_hashes: segments.map(xxh3_128).collect(),
            port_readers,
            crash_points: list_crash_points(node).collect(),
        };
        (self.step_memo).add_bytes(ENTRY_BYTES + size_of_val(&*keys.action_keys));
        (self.step_memo.states).insert(hash_state(index, state), Arc::new(keys));
    }

    fn find_state_keys(&self, index: usize, state: &[u8]) -> Option<Arc<StateKeys>> {
        self.has_step_memo(index).then_some(())?;
        self.step_memo.states.get(hash_state(index, state))
    }

    fn identify_message(&self, index: usize, bytes: &[u8]) -> Option<InputKey> {
        match Envelope::decode_message(bytes) {
            Envelope::Message { .. } => Some(InputKey::Step(xxh3_128(bytes))),
            Envelope::Restore { .. } if !self.plan.get_group(index).1.has_failovers => {
                Some(InputKey::Restart(xxh3_128(bytes)))
            }
            _ => None,
        }
    }

    /// Lists the outcomes of `input` at one process of a node.
    pub(super) fn run_step(
        &self,
        index: usize,
        state: &[u8],
        input: NodeInput<'_>,
    ) -> Vec<Outcome> {
        let accessed_mask = Cell::new(0);
        let execute_step = || {
            self.execute_step(index, state, input, |step, node| {
                step.run_input(node, input);
                accessed_mask.update(|mask| mask | node.list_accessed_segments());
            })
        };
        let Some(keys) = self.find_state_keys(index, state) else {
            return execute_step();
        };
        let input_key = match input {
            NodeInput::Action(action) => keys.action_keys[action],
            NodeInput::Message(bytes) => self.identify_message(index, bytes),
        };
        let (memo, tracked_ids) = (&self.step_memo, get_tracked_ids());
        let list_segments = || split_segments(state, &keys.segment_lengths).1;
        let confirm_entry = |entry: &Entry, key: u128, outcomes| {
            self.confirm_outcomes(
                entry,
                key ^ hash_state(index, state),
                outcomes,
                execute_step,
            )
        };
        match input_key {
            Some(InputKey::Restart(input_hash)) => {
                let key = combine_hashes([input_hash, keys.restart_hash, tracked_ids]);
                if let Some(entry) = memo.steps.get(key) {
                    let mut outcomes = entry.outcomes.clone();
                    for outcome in &mut outcomes {
                        outcome.sites.splice(..0, keys.crash_points.iter().copied());
                    }
                    return confirm_entry(&entry, key, outcomes);
                }
                let outcomes = execute_step();
                if is_reusable(&outcomes) {
                    let mut stored = outcomes.clone();
                    (stored.iter_mut())
                        .for_each(|outcome| _ = outcome.sites.drain(..keys.crash_points.len()));
                    memo.insert_entry(key, stored);
                }
                outcomes
            }
            Some(InputKey::Step(input_hash)) if keys.has_several_roles() => {
                let shared_hash = combine_hashes([input_hash, keys.shared_hash, tracked_ids]);
                for mask in memo.list_masks(input_hash) {
                    let key = keys.compute_key(shared_hash, mask);
                    if let Some(entry) = memo.steps.get(key) {
                        let outcomes = entry
                            .outcomes
                            .iter()
                            .map(|outcome| replace_segments(outcome, mask, list_segments()));
                        return confirm_entry(&entry, key, outcomes.collect());
                    }
                }
                let outcomes = execute_step();
                let mut mask = accessed_mask.get();
                if mask != 0 && is_reusable(&outcomes) {
                    for outcome in &outcomes {
                        let pairs = split_segments(&outcome.state, &outcome.segment_lengths)
                            .1
                            .zip(list_segments());
                        mask = (pairs.enumerate()).fold(mask, |mask, (index, (new, old))| {
                            mask | SegmentMask::from(new != old) << index
                        });
                    }
                    mask |= SHARED_SEGMENT
                        | if mask & REPLICATED_SEGMENT != 0 {
                            keys.port_readers
                        } else {
                            0
                        };
                    let stored = outcomes
                        .iter()
                        .map(|outcome| replace_segments(outcome, mask, std::iter::repeat(&[][..])));
                    memo.insert_entry(keys.compute_key(shared_hash, mask), stored.collect());
                    memo.add_mask(input_hash, mask);
                }
                outcomes
            }
            _ => execute_step(),
        }
    }

    /// Returns the `outcomes` that `entry` gives, or executes the step if it is unconfirmed or `sample` selects it.
    fn confirm_outcomes(
        &self,
        entry: &Entry,
        sample: u128,
        outcomes: Vec<Outcome>,
        execute_step: impl Fn() -> Vec<Outcome>,
    ) -> Vec<Outcome> {
        if entry.is_confirmed.load(Ordering::Relaxed)
            && !sample.is_multiple_of(VERIFICATION_INTERVAL)
        {
            return outcomes;
        }
        let executed = execute_step();
        entry
            .is_confirmed
            .store(executed == outcomes, Ordering::Relaxed);
        if executed != outcomes {
            self.report_memo_difference();
        }
        executed
    }

    fn report_memo_difference(&self) {
        self.applied_bounds.record_omission(|| {
            "a step has different results in two states that agree on the roles which it accesses; run with \
             `--disable step-memo`, and report this as a bug of the checker"
                .to_owned()
        });
    }

    /// Classifies the message `bytes` at one process of a node.
    pub(super) fn classify_envelope(&self, index: usize, state: &[u8], bytes: &[u8]) -> Readiness {
        let execute_classification = || self.execute_classification(index, state, bytes);
        let Some(keys) = self
            .find_state_keys(index, state)
            .filter(|keys| keys.has_several_roles())
        else {
            return execute_classification();
        };
        let Envelope::Message {
            message,
            transmission: Transmission::First | Transmission::Repeated,
            ..
        } = Envelope::decode_message(bytes)
        else {
            return execute_classification();
        };
        let (memo, input_hash) = (&self.step_memo, !xxh3_128(bytes));
        let shared_hash = combine_hashes([input_hash, keys.view_hash]);
        for mask in memo.list_masks(input_hash) {
            let key = keys.compute_key(shared_hash, mask);
            if let Some(readiness) = memo.classifications.get(key) {
                if (key ^ hash_state(index, state)).is_multiple_of(VERIFICATION_INTERVAL)
                    && execute_classification() != readiness
                {
                    self.report_memo_difference();
                }
                return readiness;
            }
        }
        let readiness = execute_classification();
        // The view of the port says whether the replicated role runs.
        let mask = self.read_node(index, state, |_, node| node.find_target_segment(&message));
        let is_replicated = message.header.receiver.get_group_index().is_some();
        if let Some(mask) = mask.or(is_replicated.then_some(SHARED_SEGMENT)) {
            memo.add_bytes(size_of::<(u128, Readiness)>());
            memo.classifications
                .insert(keys.compute_key(shared_hash, mask), readiness);
            memo.add_mask(input_hash, mask);
        }
        readiness
    }
}
