//! The default engine: a parallel breadth-first search over fingerprints of canonical states.

mod deferral;
mod expansion;
mod frontier;
mod gathers;
mod move_cache;
mod moves;
mod pairs;
mod parallel;
mod runs;
mod slots;
mod stale;
mod summaries;
mod table;
mod workers;

use std::sync::atomic::Ordering;
use std::time::Instant;

use borsh::{BorshDeserialize, BorshSerialize};

use self::expansion::Expander;
use self::frontier::{Chunk, Frontier, Link, Packing, Position};
use self::move_cache::MoveCache;
use self::stale::{Analysis, Assumptions};
use self::table::FingerprintTable;
use self::workers::{Failure, Round, WorkerMemory};
use crate::checkpoint::{remove_checkpoint, resume_checkpoint, save_checkpoint};
use crate::search::{Exploration, SearchOptions, describe_depth_limit};
use crate::semantics::{GlobalState, Semantics, Step};
use crate::transitions::Transitions;

/// The number of refuted passes after which stale messages are kept.
const PASS_LIMIT: u32 = 12;

/// The memoised moves take at most this fraction of `SearchOptions::cache_bytes`, besides it.
const MOVE_CACHE_DIVISOR: usize = 8;

/// A deliberate mistake, by which the tests show that they notice an unsound reduction.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum PlantedFault {
    /// The first pass counts, whatever it assumed about stale messages.
    UnconfirmedStaleMessages,
    /// Memoised moves apply whatever the other nodes' states are.
    IgnoredGuards,
    /// Pair invariants are checked only in explored states.
    UncheckedDeferredViews,
    /// The silent runs of two interchangeable nodes are never paired.
    UnpairedTwins,
}

#[cfg(test)]
thread_local! {
    pub(crate) static PLANTED_FAULT: std::cell::Cell<Option<PlantedFault>> = const { std::cell::Cell::new(None) };
}

impl PlantedFault {
    #[cfg(test)]
    fn is_planted(self) -> bool {
        PLANTED_FAULT.get() == Some(self)
    }

    #[cfg(not(test))]
    fn is_planted(self) -> bool {
        false
    }
}

/// Everything that a checkpoint holds besides the fingerprints and the transition layer.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Snapshot {
    frontier: Frontier,
    state_count: u64,
    transition_count: u64,
    cutoff_counts: Vec<u64>,
    peak: (u64, Position),
    cache_reset_count: u64,
    refuted_pass_count: u32,
    assumptions: Assumptions,
}

/// One search from the initial state, under one set of assumptions about stale messages.
struct Pass<'a> {
    /// It outlives a pass, since moves do not depend on the assumptions.
    cache: &'a mut MoveCache,
    transitions: &'a Transitions,
    options: &'a SearchOptions,
    stale: Option<&'a Analysis<'a>>,
    table: FingerprintTable,
    snapshot: Snapshot,
    result: Exploration,
}

/// Explores every state within the budgets, up to the reductions of `options`.
pub fn explore(transitions: &Transitions, options: &SearchOptions) -> Exploration {
    parallel::run_in_pool(options.thread_count, || run_passes(transitions, options))
}

/// Searches until a pass confirms its assumptions about stale messages.
fn run_passes(transitions: &Transitions, options: &SearchOptions) -> Exploration {
    let (reductions, mut notes) = (options.reductions, Vec::new());
    let mut table = FingerprintTable::new(options.cache_bytes);
    let mut cache = MoveCache::new(
        options.cache_bytes / MOVE_CACHE_DIVISOR,
        options.thread_count,
    );
    let resumed = resume_checkpoint(
        options.checkpoint.as_ref(),
        transitions,
        &mut notes,
        |mut input| {
            let snapshot = Snapshot::deserialize_reader(&mut input)?;
            table.read_entries(input)?;
            let state_count = snapshot.state_count;
            Ok((snapshot, state_count))
        },
    );
    let mut snapshot = resumed.unwrap_or_else(|| Snapshot {
        assumptions: Assumptions::from_recorded(transitions),
        ..Snapshot::default()
    });
    let mut analysis = Analysis::new(
        transitions,
        reductions.symmetry,
        std::mem::take(&mut snapshot.assumptions),
    );
    loop {
        let refuted_count = snapshot.refuted_pass_count;
        let stale =
            (reductions.stale_messages && reductions.dead_messages && refuted_count < PASS_LIMIT)
                .then_some(&analysis);
        let mut result = Pass {
            cache: &mut cache,
            transitions,
            options,
            stale,
            table,
            snapshot,
            result: Exploration::default(),
        }
        .run();
        let is_final = result.incomplete_reason.is_some()
            || result.counterexample.is_some() && !options.collects_outcomes;
        if !is_final && analysis.has_consumed_messages() {
            let later = Analysis::new(
                transitions,
                reductions.symmetry,
                Assumptions::from_recorded(transitions),
            );
            if !analysis.is_confirmed_by(&later, options.thread_count)
                && !PlantedFault::UnconfirmedStaleMessages.is_planted()
            {
                (analysis, table) = (later, FingerprintTable::new(options.cache_bytes));
                snapshot = Snapshot {
                    refuted_pass_count: refuted_count + 1,
                    ..Snapshot::default()
                };
                continue;
            }
        }
        if refuted_count > 0 {
            notes.push(format!(
                "the counts are those of pass {}, which confirmed the stale messages",
                refuted_count + 1
            ));
        }
        result.notes.splice(0..0, notes);
        return result;
    }
}

impl Pass<'_> {
    fn run(mut self) -> Exploration {
        let mut expander = Expander::new(self.transitions, self.options, self.stale, self.cache);
        let initial = match expander.semantics.create_initial_state() {
            Ok(state) => state,
            Err(violation) => return Exploration::from_initial_violation(violation),
        };
        let frontier = &mut self.snapshot.frontier;
        if frontier.tree.is_empty() && frontier.next.is_empty() {
            let mut chunk = Chunk::default();
            Packing::new(self.transitions.get_layout()).push_state(
                &mut chunk,
                &initial,
                false,
                Link::default(),
            );
            self.table.insert(expander.compute_key(&initial, false));
            frontier.next.push(chunk);
        }
        let failure = self.run_rounds();
        let mut expander = Expander::new(self.transitions, self.options, self.stale, self.cache);
        let Self {
            snapshot,
            mut result,
            ..
        } = self;
        (result.has_checked_quiescence, result.reductions) = (true, expander.list_reductions());
        if let count @ 1.. = snapshot.cache_reset_count {
            result.notes.push(format!(
                "the state cache was full {count} times, so some states were explored again"
            ));
        }
        let mut list_steps =
            |position| rebuild_steps(&mut expander, &initial, &snapshot.frontier, position);
        if let Some(failure) = failure {
            let steps = [list_steps(failure.position), failure.steps].concat();
            result.record_violation(failure.violation, || steps);
        }
        result.depth = snapshot.frontier.tree.len().saturating_sub(1) as u64;
        // Early deliveries of stale messages hide peaks, most of all in long executions.
        let deepest = Position {
            level: result.depth as u32,
            ..Position::default()
        };
        for position in [snapshot.peak.1, deepest]
            .into_iter()
            .filter(|_| result.state_count > 0)
        {
            let (peak, steps) = measure_peak(self.transitions, &initial, &list_steps(position));
            if peak > result.peak_in_flight {
                (result.peak_in_flight, result.peak_steps) = (peak, steps);
            }
        }
        snapshot.frontier.free_tree(self.options.thread_count);
        result
    }

    /// Returns the first violation.
    fn run_rounds(&mut self) -> Option<Failure> {
        let options = self.options;
        (self.result.state_count, self.result.transition_count) =
            (self.snapshot.state_count, self.snapshot.transition_count);
        self.result
            .cutoff_counts
            .clone_from(&self.snapshot.cutoff_counts);
        options
            .progress
            .state_count
            .fetch_add(self.result.state_count, Ordering::Relaxed);
        let get_deadline = || {
            options
                .checkpoint
                .as_ref()
                .map(|checkpoint| Instant::now() + checkpoint.interval)
        };
        let (mut violation, mut deadline) = (None, get_deadline());
        let mut memories: Vec<WorkerMemory> = Vec::new();
        while !self.snapshot.frontier.is_empty()
            && (violation.is_none() || options.collects_outcomes)
        {
            self.result.incomplete_reason = begin_round(&mut self.snapshot.frontier, options);
            if self.result.incomplete_reason.is_some() {
                self.save_search();
                return violation;
            }
            if deadline.is_some_and(|deadline| Instant::now() >= deadline) {
                self.save_search();
                deadline = get_deadline();
            }
            if let byte_count @ 1.. = options.progress.unavailable_bytes.load(Ordering::Relaxed)
                && self.table.needs_growth()
            {
                self.table.limit_growth(byte_count);
            }
            let snapshot = &mut self.snapshot;
            snapshot.cache_reset_count += u64::from(self.table.grow_or_clear(options.thread_count));
            self.cache.grow_or_clear();
            let round = Round {
                transitions: self.transitions,
                options,
                table: &self.table,
                cache: self.cache,
                stale: self.stale,
                deadline,
            };
            for worker in round.run_workers(&mut snapshot.frontier, &mut memories) {
                self.result.merge_counts(&worker.counts);
                snapshot.frontier.next.extend(worker.chunks);
                snapshot.peak = std::cmp::max_by_key(worker.peak, snapshot.peak, |peak| peak.0);
                violation = violation.or(worker.failure);
            }
        }
        remove_checkpoint(options.checkpoint.as_ref());
        violation
    }

    fn save_search(&mut self) {
        let Some(checkpoint) = &self.options.checkpoint else {
            return;
        };
        let (snapshot, result) = (&mut self.snapshot, &mut self.result);
        (snapshot.state_count, snapshot.transition_count) =
            (result.state_count, result.transition_count);
        snapshot.cutoff_counts.clone_from(&result.cutoff_counts);
        snapshot.assumptions = self
            .stale
            .map(Analysis::save_assumptions)
            .unwrap_or_default();
        save_checkpoint(
            checkpoint,
            self.transitions,
            &mut result.notes,
            |mut output| {
                snapshot.serialize(&mut output)?;
                self.table.write_entries(output)
            },
        );
    }
}

/// Moves to the next level if the current one is done. Returns why the search must stop, if so.
fn begin_round(frontier: &mut Frontier, options: &SearchOptions) -> Option<String> {
    if let Some(reason) = options.progress.get_stop_reason() {
        return Some(reason.clone());
    }
    if frontier.current.is_empty() {
        if frontier.tree.len() > options.depth_limit {
            return Some(describe_depth_limit(options));
        }
        if !frontier.advance_level() {
            return Some("one level of the search has more than 2^32 states".to_owned());
        }
    }
    let level_length = frontier.count_level_states();
    options
        .progress
        .frontier_count
        .store(level_length as u64, Ordering::Relaxed);
    options
        .progress
        .depth
        .store(frontier.tree.len() as u64 - 1, Ordering::Relaxed);
    None
}

/// Expands the states on the path to `position` again, which is cheaper than storing every step.
fn rebuild_steps(
    expander: &mut Expander<'_>,
    initial: &GlobalState,
    frontier: &Frontier,
    position: Position,
) -> Vec<Step> {
    let (mut state, mut is_closing, mut steps) = (initial.clone(), false, Vec::new());
    for ordinal in frontier.list_ordinals(position) {
        let (successor, run_steps) = expander.find_successor(&state, is_closing, ordinal);
        let mut next = GlobalState::default();
        steps.extend(run_steps);
        successor.apply_to(&state, &mut next);
        expander.consume_stale_messages(&mut next, |step| steps.push(step));
        (state, is_closing) = (next, successor.is_closing());
    }
    steps
}

/// Runs `steps` without the deliveries that have no effect. Returns the largest number of messages
/// in flight, and the steps up to it.
fn measure_peak(
    transitions: &Transitions,
    initial: &GlobalState,
    steps: &[Step],
) -> (usize, Vec<Step>) {
    let (semantics, mut state) = (Semantics::new(transitions), initial.clone());
    let (mut taken, mut peak) = (Vec::new(), (semantics.count_in_flight(initial), 0));
    for &step in steps {
        let mut next = state.clone();
        let result = semantics
            .find_step(&state, step)
            .map(|enabled| semantics.apply_step(&mut next, &enabled));
        let Some(Ok(is_silent)) = result else { break };
        if !is_silent || next.nodes != state.nodes {
            state = next;
            taken.push(step);
            peak = std::cmp::max_by_key(
                (semantics.count_in_flight(&state), taken.len()),
                peak,
                |peak| peak.0,
            );
        }
    }
    taken.truncate(peak.1);
    (peak.0, taken)
}
