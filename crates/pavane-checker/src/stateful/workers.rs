//! The threads that expand one level of the search.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use super::expansion::{Expander, Successor};
use super::frontier::{CHUNK_LENGTH_LIMIT, Chunk, Frontier, Link, Packing, Position};
use super::move_cache::MoveCache;
use super::parallel::map_on_threads;
use super::stale::Analysis;
use super::table::{FingerprintTable, RecentFingerprints};
use crate::quiescence;
use crate::search::{Exploration, SearchOptions};
use crate::semantics::{GlobalState, Step};
use crate::transitions::Transitions;
use crate::violation::Violation;

/// The number of states whose successors are prefetched before the first of them is inserted.
const BATCH_LENGTH: usize = 16;
/// The size of each filter of a worker, as a power of two: 256 KiB, which stays in a core's L2 cache.
const FILTER_BITS: u32 = 14;

/// One stretch of work between two stops of all workers.
pub(super) struct Round<'a> {
    pub transitions: &'a Transitions,
    pub options: &'a SearchOptions,
    pub table: &'a FingerprintTable,
    pub cache: &'a MoveCache,
    pub stale: Option<&'a Analysis<'a>>,
    pub deadline: Option<Instant>,
}

/// The states of one round.
struct Level {
    chunks: Mutex<Vec<Chunk>>,
    number: u32,
    /// The length of the chunks of the next level.
    chunk_length: usize,
    has_failure: AtomicBool,
}

/// A violation that `steps` reach from the state at `position`.
pub(super) struct Failure {
    pub violation: Violation,
    pub position: Position,
    pub steps: Vec<Step>,
}

/// What one worker produced in one round.
#[derive(Default)]
pub(super) struct WorkerResult {
    pub counts: Exploration,
    pub chunks: Vec<Chunk>,
    pub failure: Option<Failure>,
    pub peak: (u64, Position),
}

/// What one worker keeps during a pass.
pub(super) struct WorkerMemory {
    /// Keys of successors that are in the table or were before it was emptied.
    recent_states: RecentFingerprints,
    /// Hashes of the views of states, and of their silent runs, in which the view properties hold.
    passed_views: RecentFingerprints,
}

impl Round<'_> {
    /// Expands states of the current level until it is done or all workers must stop.
    pub(super) fn run_workers(
        &self,
        frontier: &mut Frontier,
        memories: &mut Vec<WorkerMemory>,
    ) -> Vec<WorkerResult> {
        let thread_count = self.options.thread_count.min(frontier.current.len());
        let recent_bits = (self.options.cache_bytes >> 10)
            .max(1)
            .ilog2()
            .min(FILTER_BITS);
        memories.resize_with(memories.len().max(thread_count), || WorkerMemory {
            recent_states: RecentFingerprints::new(recent_bits),
            passed_views: RecentFingerprints::new(recent_bits),
        });
        let chunk_length = frontier.count_level_states() / (self.options.thread_count * 16);
        let level = Level {
            chunks: Mutex::new(std::mem::take(&mut frontier.current)),
            number: frontier.tree.len() as u32 - 1,
            chunk_length: chunk_length.clamp(4, CHUNK_LENGTH_LIMIT),
            has_failure: AtomicBool::new(false),
        };
        let memories = memories.iter_mut().take(thread_count);
        let results = map_on_threads(memories, |memory| self.run_worker(&level, memory));
        frontier.current = level
            .chunks
            .into_inner()
            .expect("no thread panics under this lock");
        results
    }

    fn is_over(&self, level: &Level) -> bool {
        level.has_failure.load(Ordering::Relaxed)
            || self.table.needs_growth()
            || self.cache.needs_maintenance()
            || self.options.progress.get_stop_reason().is_some()
            || self
                .deadline
                .is_some_and(|deadline| Instant::now() >= deadline)
    }

    fn run_worker(&self, level: &Level, memory: &mut WorkerMemory) -> WorkerResult {
        let mut worker = Worker {
            round: self,
            level,
            memory,
            packing: Packing::new(self.transitions.get_layout()),
            expander: Expander::new(self.transitions, self.options, self.stale, self.cache),
            candidates: Vec::new(),
            failed_ordinals: Vec::new(),
            results: Vec::new(),
            output: Chunk::default(),
            result: WorkerResult::default(),
        };
        let mut parents = <[Parent; BATCH_LENGTH]>::default();
        let take_chunk = || {
            level
                .chunks
                .lock()
                .expect("no thread panics under this lock")
                .pop()
        };
        while let Some(chunk) = take_chunk() {
            worker.expand_chunk(&chunk, &mut parents);
            if self.is_over(level) {
                break;
            }
        }
        if !worker.output.links.is_empty() {
            worker.result.chunks.push(worker.output.take_states());
        }
        worker.result
    }
}

/// An expanded state of the current batch.
#[derive(Default)]
struct Parent {
    state: GlobalState,
    is_closing: bool,
    position: Position,
    view_hash: u128,
    /// The index after its last candidate.
    candidate_end: usize,
}

struct Worker<'a> {
    round: &'a Round<'a>,
    level: &'a Level,
    memory: &'a mut WorkerMemory,
    packing: Packing,
    expander: Expander<'a>,
    /// The successors that wait for their insertion, and the ordinals of those that fail.
    candidates: Vec<Successor<'a>>,
    failed_ordinals: Vec<u32>,
    /// The state of each candidate if its key needed that, and otherwise one buffer.
    results: Vec<GlobalState>,
    output: Chunk,
    result: WorkerResult,
}

impl Worker<'_> {
    fn expand_chunk(&mut self, chunk: &Chunk, parents: &mut [Parent]) {
        let (mut offset, mut index) = (0, chunk.first_index);
        let (mut new_count, mut transition_count) = (0, 0);
        let mut batch_length = parents.len();
        while batch_length == parents.len() {
            batch_length = 0;
            while let Some(parent) = parents.get_mut(batch_length)
                && let Some(is_closing) =
                    self.packing
                        .read_state(chunk, &mut offset, &mut parent.state)
            {
                let level = self.level.number;
                (parent.is_closing, parent.position) = (is_closing, Position { level, index });
                self.expander.expand_state(&parent.state, is_closing);
                parent.view_hash = self.expander.view_hash;
                self.check_state(parent);
                transition_count += u64::from(self.add_candidates(parent));
                parent.candidate_end = self.candidates.len();
                (index, batch_length) = (index + 1, batch_length + 1);
            }
            new_count += self.store_candidates(&parents[..batch_length]);
        }
        let state_count = u64::from(index - chunk.first_index);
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

    #[inline]
    fn check_state(&mut self, parent: &Parent) {
        let (options, state) = (self.round.options, &parent.state);
        self.result.counts.record_cutoffs(self.expander.cutoffs);
        if state.network.len() as u64 > self.result.peak.0 {
            let in_flight = self.expander.semantics.count_in_flight(state) as u64;
            if in_flight > self.result.peak.0 {
                self.result.peak = (in_flight, parent.position);
            }
        }
        if self.expander.node_expander.context.defers_views
            && !parent.is_closing
            && let Some((violation, steps)) = self
                .expander
                .find_deferred_violation(state, &mut self.memory.passed_views)
        {
            self.record_failure(violation, parent, steps);
        }
        if self.expander.is_quiescent && options.collects_outcomes {
            let outcomes = &mut self.result.counts.outcomes;
            outcomes.quiescent_states.push(state.clone());
        }
        if (self.expander.is_quiescent || options.checks_livelock)
            && let Err(violation) = quiescence::check_state(self.round.transitions, state)
        {
            self.record_failure(violation, parent, Vec::new());
        }
    }

    /// Adds the successors of the expanded state that the filter passes, and prefetches their slots.
    /// Returns the number of all successors.
    #[inline(never)]
    fn add_candidates(&mut self, parent: &Parent) -> u32 {
        let (first_index, table) = (self.candidates.len(), self.round.table);
        let recent = &mut self.memory.recent_states;
        let count = self
            .expander
            .visit_successors(&parent.state, |successor, has_failed| {
                if has_failed {
                    return self.failed_ordinals.push(successor.ordinal);
                }
                // Whether the filter passes is unpredictable, so this avoids a branch.
                let length = self.candidates.len() + usize::from(recent.insert(successor.key));
                self.candidates.push(successor);
                self.candidates.truncate(length);
            });
        if !self.expander.has_direct_keys() {
            self.compute_keys(parent, first_index);
        }
        for successor in &self.candidates[first_index..] {
            table.prefetch(successor.key);
        }
        while let Some(ordinal) = self.failed_ordinals.pop() {
            self.confirm_failure(parent, ordinal);
        }
        count
    }

    /// Builds the candidates from `first_index` on, and replaces their keys by those of the table.
    fn compute_keys(&mut self, parent: &Parent, first_index: usize) {
        let mut kept_count = first_index;
        for index in first_index..self.candidates.len() {
            let mut successor = self.candidates[index];
            if self.build_state(parent, &successor, kept_count) {
                let next = &mut self.results[kept_count];
                self.expander.consume_stale_messages(next, |_| {});
                successor.key = self.expander.compute_key(next, successor.is_closing());
                self.candidates[kept_count] = successor;
                kept_count += 1;
            } else {
                self.failed_ordinals.push(successor.ordinal);
            }
        }
        self.candidates.truncate(kept_count);
    }

    /// Sets the element `index` of `results`. Returns whether its view properties hold.
    #[inline]
    fn build_state(&mut self, parent: &Parent, successor: &Successor<'_>, index: usize) -> bool {
        if self.results.len() <= index {
            self.results.resize_with(index + 1, GlobalState::default);
        }
        let (next, passed) = (&mut self.results[index], &mut self.memory.passed_views);
        successor.apply_to(&parent.state, next);
        self.expander
            .check_views((&parent.state, parent.view_hash), successor, next, passed)
    }

    /// Inserts the candidates, and returns the number of new states.
    #[inline(never)]
    fn store_candidates(&mut self, parents: &[Parent]) -> usize {
        let (table, mut new_count, mut start) = (self.round.table, 0, 0);
        for parent in parents {
            for index in std::mem::replace(&mut start, parent.candidate_end)..parent.candidate_end {
                if table.insert(self.candidates[index].key) {
                    new_count += 1;
                    self.store_state(parent, index);
                }
            }
        }
        self.candidates.clear();
        new_count
    }

    /// Adds the result of the candidate number `index` to the next level.
    #[inline(never)]
    fn store_state(&mut self, parent: &Parent, index: usize) {
        let successor = self.candidates[index];
        let result_index = match self.expander.has_direct_keys() {
            true if !self.build_state(parent, &successor, 0) => {
                return self.confirm_failure(parent, successor.ordinal);
            }
            true => 0,
            false => index,
        };
        let next = &self.results[result_index];
        let link = Link {
            parent: parent.position.index,
            ordinal: successor.ordinal,
        };
        self.packing
            .push_state(&mut self.output, next, successor.is_closing(), link);
        if self.output.links.len() >= self.level.chunk_length {
            self.result.chunks.push(self.output.take_states());
        }
    }

    /// Records the violation on the way to the successor number `ordinal` of `parent`.
    #[cold]
    fn confirm_failure(&mut self, parent: &Parent, ordinal: u32) {
        let (_, steps) = self
            .expander
            .find_successor(&parent.state, parent.is_closing, ordinal);
        let found = self.expander.confirm_violation(&parent.state, &steps);
        let (violation, steps) = found.expect("the steps of a failing move fail");
        self.record_failure(violation, parent, steps);
    }

    #[cold]
    fn record_failure(&mut self, violation: Violation, parent: &Parent, steps: Vec<Step>) {
        if self.round.options.collects_outcomes {
            let outcomes = &mut self.result.counts.outcomes;
            outcomes.violations.push(violation.clone());
        } else {
            self.level.has_failure.store(true, Ordering::Relaxed);
        }
        let position = parent.position;
        self.result.failure.get_or_insert(Failure {
            violation,
            position,
            steps,
        });
    }
}
