//! The default engine: a parallel breadth-first search over fingerprints of canonical states.

mod checkpoint;
mod deferral;
mod expansion;
mod frontier;
mod gathers;
mod table;

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use borsh::{BorshDeserialize, BorshSerialize};

use self::expansion::Expander;
use self::frontier::{Chunk, Frontier, Link, Packing, Position};
use self::table::FingerprintTable;
use crate::quiescence;
use crate::search::{Exploration, SearchOptions, describe_depth_limit};
use crate::semantics::{GlobalState, Step};
use crate::transitions::Transitions;
use crate::violation::Violation;

/// Everything that a checkpoint holds besides the fingerprints and the transition layer.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Snapshot {
    frontier: Frontier,
    state_count: u64,
    transition_count: u64,
    cutoff_counts: Vec<u64>,
    peak: (u64, Position),
    cache_reset_count: u64,
}

/// One stretch of work between two stops of all workers.
struct Round<'a> {
    transitions: &'a Transitions,
    options: &'a SearchOptions,
    table: &'a FingerprintTable,
    chunks: &'a Mutex<Vec<Chunk>>,
    level: u32,
    chunk_length: usize,
    deadline: Option<Instant>,
    has_violation: AtomicBool,
}

/// What one worker produced in one round.
#[derive(Default)]
struct WorkerResult {
    counts: Exploration,
    chunks: Vec<Chunk>,
    violation: Option<(Violation, Position)>,
    peak: (u64, Position),
}

/// Explores every state within the budgets, up to the reductions of `options`.
pub fn explore(transitions: &Transitions, options: &SearchOptions) -> Exploration {
    let mut result = Exploration {
        has_checked_quiescence: true,
        ..Exploration::default()
    };
    let mut table = FingerprintTable::new(options.cache_bytes);
    let resumed = resume_search(transitions, options, &mut table, &mut result.notes);
    let mut expander = Expander::new(transitions, options);
    let initial = match expander.semantics.create_initial_state() {
        Ok(state) => state,
        Err(violation) => return Exploration::from_initial_violation(violation),
    };
    result.reductions = expander.list_reductions();
    let mut snapshot = resumed.unwrap_or_else(|| {
        let (mut snapshot, mut chunk) = (Snapshot::default(), Chunk::default());
        Packing::new(transitions.get_layout()).push_state(
            &mut chunk,
            &initial,
            false,
            Link::default(),
        );
        table.insert(expander.compute_fingerprint(&initial));
        snapshot.frontier.next.push(chunk);
        snapshot
    });
    (result.state_count, result.transition_count) =
        (snapshot.state_count, snapshot.transition_count);
    result.cutoff_counts.clone_from(&snapshot.cutoff_counts);
    options
        .progress
        .state_count
        .store(result.state_count, Ordering::Relaxed);
    let get_deadline = || {
        options
            .checkpoint
            .as_ref()
            .map(|checkpoint| Instant::now() + checkpoint.interval)
    };
    let (mut violation, mut deadline) = (None, get_deadline());
    while violation.is_none() || options.collects_outcomes {
        if snapshot.frontier.current.is_empty() && snapshot.frontier.next.is_empty() {
            break;
        }
        result.incomplete_reason = begin_round(&mut snapshot.frontier, options);
        let is_due = deadline.is_some_and(|deadline| Instant::now() >= deadline);
        if is_due || result.incomplete_reason.is_some() {
            save_search(transitions, options, &mut snapshot, &table, &mut result);
            deadline = get_deadline();
        }
        if result.incomplete_reason.is_some() {
            break;
        }
        snapshot.cache_reset_count += u64::from(table.make_room(options.thread_count));
        for worker in run_round(
            transitions,
            options,
            &table,
            &mut snapshot.frontier,
            deadline,
        ) {
            result.merge_counts(&worker.counts);
            snapshot.frontier.next.extend(worker.chunks);
            snapshot.peak = std::cmp::max_by_key(worker.peak, snapshot.peak, |peak| peak.0);
            violation = violation.or(worker.violation);
        }
    }
    if let Some(checkpoint) = options
        .checkpoint
        .as_ref()
        .filter(|_| result.incomplete_reason.is_none())
    {
        // A stale file is harmless, since it resumes to the same verdict.
        let _ = std::fs::remove_file(&checkpoint.path);
    }
    if snapshot.cache_reset_count > 0 {
        let count = snapshot.cache_reset_count;
        result.notes.push(format!(
            "the state cache was full {count} times, so some states were explored again"
        ));
    }
    let mut list_steps =
        |position| rebuild_steps(&mut expander, &initial, &snapshot.frontier, position);
    if let Some((violation, position)) = violation {
        result.record_violation(violation, || list_steps(position));
    }
    if snapshot.peak.0 > 0 {
        (result.peak_in_flight, result.peak_steps) =
            (snapshot.peak.0 as usize, list_steps(snapshot.peak.1));
    }
    result.depth = snapshot.frontier.tree.len().saturating_sub(1) as u64;
    result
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
    let level_length = frontier.tree.last().map_or(0, Vec::len);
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

fn resume_search(
    transitions: &Transitions,
    options: &SearchOptions,
    table: &mut FingerprintTable,
    notes: &mut Vec<String>,
) -> Option<Snapshot> {
    let checkpoint = options
        .checkpoint
        .as_ref()
        .filter(|checkpoint| checkpoint.path.exists())?;
    let result = checkpoint::load_checkpoint(checkpoint, transitions, table);
    let path = checkpoint.path.display();
    notes.push(match &result {
        Ok(snapshot) => format!("resumed from {path} after {} states", snapshot.state_count),
        Err(error) => format!("did not resume from {path}: {error}"),
    });
    result.ok()
}

fn save_search(
    transitions: &Transitions,
    options: &SearchOptions,
    snapshot: &mut Snapshot,
    table: &FingerprintTable,
    result: &mut Exploration,
) {
    let Some(checkpoint) = &options.checkpoint else {
        return;
    };
    (snapshot.state_count, snapshot.transition_count) =
        (result.state_count, result.transition_count);
    snapshot.cutoff_counts.clone_from(&result.cutoff_counts);
    if let Err(error) = checkpoint::save_checkpoint(checkpoint, transitions, snapshot, table) {
        result.notes.push(format!(
            "cannot save {}: {error}",
            checkpoint.path.display()
        ));
    }
}

fn run_round(
    transitions: &Transitions,
    options: &SearchOptions,
    table: &FingerprintTable,
    frontier: &mut Frontier,
    deadline: Option<Instant>,
) -> Vec<WorkerResult> {
    let level_length = frontier.tree.last().map_or(0, Vec::len);
    let thread_count = options.thread_count.min(frontier.current.len());
    let chunks = Mutex::new(std::mem::take(&mut frontier.current));
    let round = Round {
        transitions,
        options,
        table,
        level: frontier.tree.len() as u32 - 1,
        chunks: &chunks,
        chunk_length: (level_length / (options.thread_count * 16)).clamp(4, 512),
        deadline,
        has_violation: AtomicBool::new(false),
    };
    let results = std::thread::scope(|scope| {
        let helpers: Vec<_> = (1..thread_count)
            .map(|_| scope.spawn(|| round.run_worker()))
            .collect();
        let own_result = round.run_worker();
        let join = |helper: std::thread::ScopedJoinHandle<'_, _>| {
            helper
                .join()
                .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        };
        helpers.into_iter().map(join).chain([own_result]).collect()
    });
    frontier.current = chunks
        .into_inner()
        .expect("no thread panics under this lock");
    results
}

impl Round<'_> {
    fn is_over(&self) -> bool {
        self.has_violation.load(Ordering::Relaxed)
            || self.table.is_crowded()
            || self.options.progress.get_stop_reason().is_some()
            || self
                .deadline
                .is_some_and(|deadline| Instant::now() >= deadline)
    }

    fn run_worker(&self) -> WorkerResult {
        let mut worker = Worker {
            round: self,
            packing: Packing::new(self.transitions.get_layout()),
            expander: Expander::new(self.transitions, self.options),
            fingerprints: Vec::new(),
            output: Chunk::default(),
            result: WorkerResult::default(),
        };
        let take_chunk = || {
            self.chunks
                .lock()
                .expect("no thread panics under this lock")
                .pop()
        };
        while let Some(chunk) = take_chunk() {
            worker.expand_chunk(&chunk);
            if self.is_over() {
                break;
            }
        }
        worker
            .result
            .chunks
            .extend(Some(worker.output).filter(|chunk| !chunk.links.is_empty()));
        worker.result
    }
}

struct Worker<'a> {
    round: &'a Round<'a>,
    packing: Packing,
    expander: Expander<'a>,
    fingerprints: Vec<u128>,
    output: Chunk,
    result: WorkerResult,
}

impl Worker<'_> {
    fn expand_chunk(&mut self, chunk: &Chunk) {
        let (mut state, mut offset) = (GlobalState::default(), 0);
        let mut position = Position {
            level: self.round.level,
            index: chunk.first_index,
            ordinal: None,
        };
        let (mut new_count, mut transition_count) = (0, 0);
        while let Some(is_closing) = self.packing.read_state(chunk, &mut offset, &mut state) {
            self.expander.expand_state(&state, is_closing);
            self.check_state(&state, position);
            new_count += self.store_successors(position);
            transition_count += self.expander.successors.len() as u64;
            position.index += 1;
        }
        let state_count = u64::from(position.index - chunk.first_index);
        self.result.counts.state_count += state_count;
        self.result.counts.transition_count += transition_count;
        self.round.table.add_count(new_count);
        let progress = &self.round.options.progress;
        progress
            .state_count
            .fetch_add(state_count, Ordering::Relaxed);
        progress
            .transition_count
            .fetch_add(transition_count, Ordering::Relaxed);
    }

    fn check_state(&mut self, state: &GlobalState, position: Position) {
        let options = self.round.options;
        self.result.counts.record_cutoffs(self.expander.cutoffs);
        if state.network.len() as u64 > self.result.peak.0 {
            let in_flight = self.expander.semantics.count_in_flight(state) as u64;
            if in_flight > self.result.peak.0 {
                self.result.peak = (in_flight, position);
            }
        }
        if self.expander.is_quiescent && options.collects_outcomes {
            self.result
                .counts
                .outcomes
                .quiescent_states
                .push(state.clone());
        }
        if (self.expander.is_quiescent || options.checks_livelock)
            && let Err(violation) = quiescence::check_state(self.round.transitions, state)
        {
            self.record_violation(violation, position);
        }
    }

    /// Returns the number of new states.
    fn store_successors(&mut self, position: Position) -> usize {
        let table = self.round.table;
        self.expander.list_fingerprints(&mut self.fingerprints);
        std::hint::black_box(
            self.fingerprints
                .iter()
                .fold(0, |sum, &next| sum ^ table.touch_slot(next)),
        );
        let mut new_count = 0;
        for ordinal in 0..self.fingerprints.len() {
            let successor = &self.expander.successors[ordinal];
            if let Some(violation) = successor.violation.clone() {
                self.record_violation(
                    *violation,
                    Position {
                        ordinal: Some(ordinal as u32),
                        ..position
                    },
                );
            } else if table.insert(self.fingerprints[ordinal]) {
                new_count += 1;
                let link = Link {
                    parent: position.index,
                    ordinal: ordinal as u32,
                };
                self.packing.push_state(
                    &mut self.output,
                    &successor.state,
                    successor.is_closing,
                    link,
                );
                if self.output.links.len() >= self.round.chunk_length {
                    self.result.chunks.push(self.output.take_states());
                }
            }
        }
        new_count
    }

    fn record_violation(&mut self, violation: Violation, position: Position) {
        if self.round.options.collects_outcomes {
            self.result
                .counts
                .outcomes
                .violations
                .push(violation.clone());
        } else {
            self.round.has_violation.store(true, Ordering::Relaxed);
        }
        self.result.violation.get_or_insert((violation, position));
    }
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
        expander.expand_state(&state, is_closing);
        let successor = &expander.successors[ordinal as usize];
        steps.extend_from_slice(&successor.steps);
        (state, is_closing) = (successor.state.clone(), successor.is_closing);
    }
    steps
}
