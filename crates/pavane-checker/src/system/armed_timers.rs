//! The durations of the armed timers of a node, as a part of its state.
//!
//! A continuation restarts each of them, so it depends only on the state in which it begins. It has no
//! faults or load, and each node keeps its rank. The runs of a step under all timings therefore share one
//! outcome, with the durations of an idle node at each rank. A drawn duration is its minimum.
//!
//! The timeouts of durable frames also travel on disks and in logs, so the frames hold those durations.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use pavane_core::{CheckedNode, Observations, Timing, TimingReads, encode};
use xxhash_rust::xxh3::xxh3_128;

use super::SystemMachine;
use super::durations::{TimerKey, convert_to_nanoseconds, list_moved_timers, list_started_timers};
use super::encoding::StateHeader;
use super::outcomes::hash_effect;
use super::timing::enumerate_outcomes;
use crate::machine::{Outcome, TimerInfo};

/// Maps the encoding of a [`TimerKey`] to nanoseconds: for each rank and then for none, or once for all.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct ArmedDurations(Vec<(Vec<u8>, Vec<u64>)>);

fn select_rank(values: &[u64], rank: Option<u32>) -> u64 {
    let value = rank.and_then(|rank| values.get(rank as usize));
    *value.or(values.last()).expect("a timer has a duration")
}

impl ArmedDurations {
    /// Adds the timers that the step of `node` has armed or moved, and removes those that it has fired or cancelled.
    pub fn record_step(&mut self, node: &mut CheckedNode) {
        let unknown = [convert_to_nanoseconds(TimerInfo::UNKNOWN_DURATION)];
        let moved = list_moved_timers(node.get_observations()).map(|(key, origin)| {
            let values = origin.and_then(|origin| self.find_values(&encode(&origin)));
            (encode(&key), values.unwrap_or(&unknown).to_vec())
        });
        for (key, values) in Vec::from_iter(moved) {
            self.0.retain(|entry| entry.0 != key);
            self.0.push((key, values));
        }
        for (_, key, duration) in list_started_timers(node.get_observations()) {
            if !matches!(key, TimerKey::Timeout(frame, _) if frame.is_durable()) {
                let key = encode(&key);
                self.0.retain(|entry| entry.0 != key);
                self.0.push((key, vec![convert_to_nanoseconds(duration)]));
            }
        }
        if self.0.is_empty() {
            return;
        }
        let timers = node.list_armed_timers();
        let fields = timers.iter().map(|(part, key)| TimerKey::Field(*part, key));
        let timeouts =
            (node.list_armed_timeouts()).map(|(frame, slot, _)| TimerKey::Timeout(frame, slot));
        let keys = Vec::from_iter(fields.chain(timeouts).map(|key| encode(&key)));
        self.0.retain(|entry| keys.contains(&entry.0));
        self.sort_keys();
    }

    /// Restores the canonical order after a renaming of members.
    pub fn sort_keys(&mut self) {
        self.0.sort_unstable();
    }

    /// Returns the duration of the timer `key` of `node` at `rank`.
    pub fn get_duration(
        &self,
        node: &CheckedNode,
        key: &TimerKey<'_>,
        rank: Option<u32>,
    ) -> Duration {
        match *key {
            TimerKey::Timeout(frame, slot) if frame.is_durable() => (node.list_armed_timeouts())
                .find(|timeout| (timeout.0, timeout.1) == (frame, slot))
                .map_or(Duration::ZERO, |timeout| timeout.2),
            _ => (self.find_values(&encode(key))).map_or(Duration::ZERO, |values| {
                Duration::from_nanos(select_rank(values, rank))
            }),
        }
    }

    fn find_values(&self, key: &[u8]) -> Option<&[u64]> {
        let entry = self.0.iter().find(|entry| entry.0 == key)?;
        Some(&entry.1)
    }
}

/// Removes the durations from `outcome`, and returns them.
pub(super) fn take_durations(outcome: &mut Outcome) -> ArmedDurations {
    if outcome.violation.is_some() {
        return ArmedDurations::default();
    }
    let (mut header, body) = StateHeader::split_state(&outcome.state);
    let durations = std::mem::take(&mut header.durations);
    outcome.state = [&encode(&header), body].concat();
    durations
}

/// The runs of a step that have the same choices, and differ only in their durations.
struct EqualRuns {
    /// The state after them, without durations.
    state: Vec<u8>,
    /// For each result of [`TimingReads::rank`], the first run with the least [`rank_reads`].
    best_runs: BTreeMap<Option<Option<u32>>, (RunRank, ArmedDurations)>,
}

/// Whether a run has seen a fault, whether it has seen load, and its index.
type RunRank = (bool, bool, usize);

fn rank_reads(reads: TimingReads, run_index: usize) -> RunRank {
    (reads.has_fault_flag, reads.has_load, run_index)
}

impl EqualRuns {
    /// Returns the durations of the best run that a node with `rank` has, or else of the best of all.
    fn select_run(&self, rank: Option<u32>) -> &ArmedDurations {
        let best = (self.best_runs.iter())
            .min_by_key(|(read, run)| (read.is_some_and(|read| read != rank), run.0));
        &best.expect("a group has a run").1.1
    }

    /// Returns the state with the durations of each rank in a group of `group_size` nodes.
    fn encode_state(&self, group_size: usize) -> Vec<u8> {
        let ranks = (0..group_size as u32).map(Some).chain([None]);
        let runs = Vec::from_iter(ranks.map(|rank| (rank, self.select_run(rank))));
        let (mut header, body) = StateHeader::split_state(&self.state);
        header.durations = self.select_run(None).clone();
        for (key, values) in &mut header.durations.0 {
            let get_value = |&(rank, run): &(_, &ArmedDurations)| {
                select_rank(run.find_values(key).unwrap_or(values), rank)
            };
            *values = runs.iter().map(get_value).collect();
            if values.iter().all(|&value| value == values[0]) {
                values.truncate(1);
            }
        }
        [&encode(&header), body].concat()
    }
}

impl SystemMachine {
    /// Makes the search incomplete if a step has armed a timer with [`TimerInfo::UNKNOWN_DURATION`].
    pub(super) fn record_unknown_durations(&self, observations: &Observations) {
        let mut moved = observations.moved_timers.iter().flatten();
        if let Some((id, ..)) = moved.find(|(_, _, origin)| origin.is_none()) {
            self.applied_bounds.record_omission(|| {
                let part = self.list_parts().find(|part| part.id == *id);
                let name = part.map_or("", |part| part.procedure.name);
                format!(
                    "the timer of `{name}` gets the deadline of a field that no `on timer` procedure has, \
                     whose duration the checker does not know; arm it with `set`, or call `allow_deadlock()`"
                )
            });
        }
    }

    /// Like [`enumerate_outcomes`] for a step of node `index`, but timings that change only durations add no outcome.
    pub(super) fn enumerate_timed_outcomes(
        &self,
        index: usize,
        mut run: impl FnMut(&[usize], Timing) -> (Option<Outcome>, Vec<usize>, TimingReads),
    ) -> Vec<Outcome> {
        if !self.plan.has_durations {
            return enumerate_outcomes(run);
        }
        let (mut groups, mut run_index) = (BTreeMap::new(), 0);
        let mut outcomes = enumerate_outcomes(|choices, timing| {
            let (mut outcome, option_counts, reads) = run(choices, timing);
            if let Some(outcome) = &mut outcome
                && outcome.violation.is_none()
                && (reads.has_sample || reads.combination_count > 0)
            {
                let durations = take_durations(outcome);
                // This key stands for the state until all runs are known.
                let key = encode(&xxh3_128(&encode(&(choices, hash_effect(outcome)))));
                let state = std::mem::replace(&mut outcome.state, key.clone());
                let best_runs = BTreeMap::new();
                let group = groups.entry(key).or_insert(EqualRuns { state, best_runs });
                let rank = rank_reads(reads, run_index);
                if (group.best_runs.get(&reads.rank)).is_none_or(|best| rank < best.0) {
                    group.best_runs.insert(reads.rank, (rank, durations));
                }
                run_index += 1;
            }
            (outcome, option_counts, reads)
        });
        let group_size = (self
            .plan
            .get_group_nodes(self.plan.layout.nodes[index].group))
        .len();
        for outcome in &mut outcomes {
            if let Some(group) = groups.get(&outcome.state) {
                outcome.state = group.encode_state(group_size);
            }
        }
        outcomes
    }
}
