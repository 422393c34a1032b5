//! The threads that expand one level of the search.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use super::expansion::Expander;
use super::frontier::{Chunk, Frontier, Link, Packing, Position};
use super::stale::Analysis;
use super::table::FingerprintTable;
use crate::quiescence;
use crate::search::{Exploration, SearchOptions};
use crate::semantics::GlobalState;
use crate::transitions::Transitions;
use crate::violation::Violation;

/// One stretch of work between two stops of all workers.
struct Round<'a> {
    transitions: &'a Transitions,
    options: &'a SearchOptions,
    table: &'a FingerprintTable,
    stale: Option<&'a Analysis<'a>>,
    chunks: &'a Mutex<Vec<Chunk>>,
    level: u32,
    chunk_length: usize,
    deadline: Option<Instant>,
    has_violation: AtomicBool,
}

/// What one worker produced in one round.
#[derive(Default)]
pub(super) struct WorkerResult {
    pub counts: Exploration,
    pub chunks: Vec<Chunk>,
    pub violation: Option<(Violation, Position)>,
    pub peak: (u64, Position),
}

/// Expands states of the current level until it is done or all workers must stop.
pub(super) fn run_round(
    transitions: &Transitions,
    options: &SearchOptions,
    table: &FingerprintTable,
    stale: Option<&Analysis<'_>>,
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
        stale,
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
            || self.table.needs_growth()
            || self.options.progress.get_stop_reason().is_some()
            || self
                .deadline
                .is_some_and(|deadline| Instant::now() >= deadline)
    }

    fn run_worker(&self) -> WorkerResult {
        let mut worker = Worker {
            round: self,
            packing: Packing::new(self.transitions.get_layout()),
            expander: Expander::new(self.transitions, self.options, self.stale),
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
