//! The sequencer's durable state: the sum of all cuts.

use crate::{Decision, Frontier, Progress, Run, Slice, Snapshot};
use pavane::prelude::*;
use std::collections::VecDeque;

/// The global log is trimmed in steps of this fraction of the retained size, since each step costs
/// a write at every source.
const RETENTION_STEP_COUNT: u64 = 8;

/// A list of slices for a source ends once it has this many slices and decisions. It pulls the rest.
const MAX_LISTED_COUNT: usize = 1 << 14;

/// The boundary after a cut.
#[pavane::data]
#[derive(Copy)]
pub struct Boundary {
    pub(crate) position: u64,
    /// The size of the global log before `position`.
    pub(crate) byte_count: u64,
}

/// One change of the [`SequencerState`].
#[pavane::data]
pub struct Cut {
    pub(crate) number: u64,
    pub(crate) end: Boundary,
    /// Whether the log may later be trimmed at `end`.
    pub(crate) is_trim_point: bool,
    pub(crate) first_position: u64,
    pub(crate) slices: MemberMap<Slice>,
    pub(crate) applied_cuts: MemberMap<u64>,
}

#[pavane::data]
#[derive(Default)]
pub(crate) struct SourceRecord {
    pub frontier: Frontier,
    pub byte_count: u64,
    pub abort_floor: u64,
    pub last_cut: u64,
    /// The slices that the source has not yet reported as applied. A source that is down reports
    /// and prepares nothing, so they stay few.
    pub slices: VecDeque<Slice>,
}

impl SourceRecord {
    pub fn get_progress(&self) -> Progress {
        Progress {
            count: self.frontier.count,
            byte_count: self.byte_count,
        }
    }

    fn add_slice(&mut self, slice: &Slice) {
        self.frontier.count = slice.run.get_end_index();
        if slice.run.length > 0 {
            self.frontier.end_position = slice.run.get_end_position();
        }
        if let Some(decision) = slice.decisions.last() {
            self.frontier.transaction_position = decision.position;
            self.frontier.end_position = decision.position.saturating_add(1);
        }
        self.byte_count = slice.byte_count;
        self.abort_floor = slice.abort_floor;
        self.last_cut = slice.cut;
        self.slices.push_back(slice.clone());
    }

    fn count_slices_through(&self, cut: u64) -> usize {
        pavane::find_partition_point(&self.slices, |slice| slice.cut <= cut)
    }
}

/// The sum of all cuts. Its size depends on the number of sources, not on the length of the log.
#[pavane::data]
pub struct SequencerState {
    pub(crate) cut_number: u64,
    pub(crate) end: Boundary,
    /// Never empty. The first is the start of the retained log.
    trim_points: VecDeque<Boundary>,
    pub(crate) sources: MemberMap<SourceRecord>,
}

impl Default for SequencerState {
    fn default() -> Self {
        let start = Boundary {
            position: 1,
            byte_count: 0,
        };
        Self {
            cut_number: 0,
            end: start,
            trim_points: [start].into(),
            sources: MemberMap::new(),
        }
    }
}

impl SequencerState {
    /// Returns the current end of the global log, without a watermark.
    pub fn get_snapshot(&self) -> Snapshot {
        Snapshot {
            first_position: self.get_first_position(),
            next_position: self.end.position,
            frontiers: self.sources.map_values(|_, record| record.frontier),
            watermark: Default::default(),
        }
    }

    pub(crate) fn get_first_position(&self) -> u64 {
        self.trim_points[0].position
    }

    /// Lists the first slices of `source` after `received_cut`, if it has any.
    pub(crate) fn list_slices(&self, source: Member, received_cut: u64) -> Option<Vec<Slice>> {
        let record = self
            .sources
            .get(source)
            .filter(|record| record.last_cut > received_cut)?;
        let mut listed_count = 0;
        let slices = (record.slices)
            .range(record.count_slices_through(received_cut)..)
            .take_while(|slice| {
                let is_listed = listed_count < MAX_LISTED_COUNT;
                listed_count += 1 + slice.decisions.len();
                is_listed
            });
        Some(slices.cloned().collect())
    }

    /// Returns the last trim point that leaves `retained_bytes` before `end`.
    pub(crate) fn find_first_position(&self, end: Boundary, retained_bytes: u64) -> u64 {
        let mut points = self.trim_points.iter().rev();
        let point = points.find(|point| end.byte_count - point.byte_count >= retained_bytes);
        point.map_or(self.get_first_position(), |point| point.position)
    }

    pub(crate) fn is_trim_point_due(&self, end: Boundary, retained_bytes: u64) -> bool {
        let last = self.trim_points[self.trim_points.len() - 1];
        end.byte_count - last.byte_count > retained_bytes / RETENTION_STEP_COUNT
    }
}

impl Changeable for SequencerState {
    type Change = Cut;

    /// The store's tests open the data of its releases.
    const IS_COMPATIBLE_WITH_UNKNOWN_BUILD: bool = true;

    /// The logs of version 0.6.0 hold cuts. `follower_rebuilds_the_ledger_from_its_records` pins the results.
    const HAS_STABLE_CHANGES: bool = true;

    fn has_legacy_behaviour() -> bool {
        let mut ledger = Self::default();
        for _ in 0..70 {
            ledger.apply_change(create_cut(&ledger, 3, 70, 3));
        }
        pavane::Recovery::derive_id(&ledger) == 13_808_465_183_228_777_735
            && global_order::hash_sources(&[include_str!("ledger.rs")])
                == crate::COMPATIBLE_LEDGER_HASH
    }

    fn apply_change(&mut self, cut: Cut) {
        self.cut_number = cut.number;
        self.end = cut.end;
        self.trim_points
            .retain(|point| point.position >= cut.first_position);
        if cut.is_trim_point {
            self.trim_points.push_back(cut.end);
        }
        self.sources
            .merge(&cut.applied_cuts, |record, &applied_cut| {
                record
                    .slices
                    .drain(..record.count_slices_through(applied_cut));
            });
        self.sources.merge(&cut.slices, SourceRecord::add_slice);
    }
}

/// Returns a cut with a slice for a pseudorandom `active_percent` of the sources, which apply it `lag` cuts later.
fn create_cut(ledger: &SequencerState, source_count: usize, active_percent: u64, lag: u64) -> Cut {
    let mut cut = Cut {
        number: ledger.cut_number + 1,
        end: ledger.end,
        is_trim_point: ledger.cut_number.is_multiple_of(16),
        first_position: ledger.trim_points[ledger.trim_points.len() / 4].position,
        slices: MemberMap::new(),
        applied_cuts: MemberMap::new(),
    };
    let initial_record = SourceRecord::default();
    for index in 0..source_count {
        let hash = (cut.number << 16 | index as u64)
            .wrapping_mul(0x9e37_79b9_7f4a_7c15)
            .wrapping_pow(2)
            >> 32;
        if hash % 100 >= active_percent {
            continue;
        }
        let source = Member::from_group(index);
        let record = ledger.sources.get(source).unwrap_or(&initial_record);
        let run = Run {
            first_index: record.frontier.count,
            first_position: cut.end.position,
            length: 1 + hash % 61,
        };
        let slice = Slice {
            cut: cut.number,
            previous_cut: record.last_cut,
            run,
            byte_count: record.byte_count + 150 * run.length,
            decisions: Vec::from_iter(hash.is_multiple_of(4).then_some(Decision {
                id: Default::default(),
                position: run.get_end_position(),
                version: hash,
            })),
            abort_floor: 0,
            first_position: 1,
        };
        cut.end.position += run.length;
        cut.slices.insert(source, slice);
        cut.applied_cuts
            .insert(source, cut.number.saturating_sub(lag));
    }
    cut
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Instant;

    #[test]
    fn cuts_have_the_effect_that_they_had_in_version_0_6_0() {
        assert_eq!(
            global_order::hash_sources(&[include_str!("ledger.rs")]),
            crate::COMPATIBLE_LEDGER_HASH,
            "if `apply_change` gives every cut the same effect as before, update COMPATIBLE_LEDGER_HASH"
        );
        assert!(SequencerState::has_legacy_behaviour());
    }

    /// With `--release -- --nocapture`, it also measures a record of one cut.
    #[test]
    fn follower_rebuilds_the_ledger_from_its_records() {
        const CUT_COUNT: u32 = 600;

        let mut ledgers = Vec::new();
        for (source_count, active_percent, lag) in [
            (4, 100, 3),
            (32, 100, 3),
            (200, 100, 3),
            (200, 20, 3),
            (200, 100, 50),
        ] {
            let (mut leader, mut follower) =
                <(Logged<SequencerState>, Logged<SequencerState>)>::default();
            let (mut leader_time, mut follower_time, mut byte_count) =
                (Duration::ZERO, Duration::ZERO, 0);
            for _ in 0..CUT_COUNT {
                let (cut, mut record) = (
                    create_cut(&leader, source_count, active_percent, lag),
                    Vec::new(),
                );
                let start_time = Instant::now();
                leader.apply_change(cut);
                leader.take_changes(&mut record, None);
                let logged_time = Instant::now();
                follower.apply_changes(&record, None).unwrap();
                follower_time += logged_time.elapsed();
                leader_time += logged_time - start_time;
                byte_count += record.len();
            }
            assert_eq!(*follower, *leader);
            println!(
                "{source_count} sources, {active_percent}% active, lag {lag}: ledger {} B, record {} B, leader {:?}, follower {:?}",
                pavane::encode(&*leader).len(),
                byte_count / CUT_COUNT as usize,
                leader_time / CUT_COUNT,
                follower_time / CUT_COUNT
            );
            ledgers.push((*leader).clone());
        }
        assert_eq!(
            pavane::Recovery::derive_id(&ledgers),
            6_643_320_929_025_000_821,
            "stored cuts need the earlier `apply_change`"
        );
    }
}
