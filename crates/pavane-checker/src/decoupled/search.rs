//! One pass: a parallel breadth-first search over global steps.
//!
//! When the sets outgrow the cache, the search drops all but those of the states that wait for
//! their expansion. An expanded state then subsumes only its exact repeats, through a fingerprint.
//! If the waiting states are too large themselves, it continues with a batch of them, and returns
//! to the others when all that follows from the batch is explored.

use super::checkpoint::Position;
use super::deferred::{DeferredState, DeferredStates};
use super::frontier::{Frontier, InclusionCache, StateId};
use super::groups::Groups;
use super::initial::ConcreteState;
use super::model::Model;
use super::paths::{Edge, PathId, Paths};
use super::report::{Branching, PEAK_CANDIDATE_COUNT};
use super::settings::Settings;
use super::state::State;
use super::successors::Engine;
use super::witness::Ending;
use crate::checkpoint::{remove_checkpoint, save_checkpoint};
use crate::search::{Exploration, SearchOptions, describe_depth_limit, release_free_memory};
use crate::semantics::GlobalState;
use crate::transitions::Transitions;
use dashmap::DashSet;
use foldhash::{HashMap, fast::RandomState};
use std::cmp::Reverse;
use std::mem::replace;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Instant;

/// Is called with each expanded state.
pub type Inspector<'i> = &'i (dyn Fn(&Search, &State, PathId) + Sync);

/// What one thread has found.
#[derive(Default)]
pub struct Worker {
    pub cache: InclusionCache,
    pub counts: Exploration,
    /// The states of the current layer that were restored.
    restored_states: Vec<StateId>,
    deferred_states: Vec<DeferredState>,
    /// The state whose expansion a stop has cut short.
    interrupted_state: Option<StateId>,
    pub next_states: Vec<StateId>,
    pub violations: Vec<(PathId, Ending)>,
    /// States with an upper bound of their messages in flight; the largest first.
    pub peak_candidates: Vec<(Reverse<usize>, PathId)>,
    pub steps_by_site: HashMap<(u64, Branching), u64>,
}

pub struct Search<'a> {
    pub engine: Engine<'a>,
    pub paths: Paths,
    pub options: &'a SearchOptions,
    pub global_initial: &'a GlobalState,
    pub initial: ConcreteState,
    pub dropped_set_count: usize,
    pub collection_count: usize,
    pub frontier: Frontier,
    /// The fingerprints of the states that were stored before the last collection.
    pub dropped_states: DashSet<[u64; 2], RandomState>,
    pub deferred: DeferredStates,
    /// The size of the tables at which the next collection starts.
    byte_limit: usize,
    has_violation: AtomicBool,
    last_save: Instant,
}

/// Calls `run` once for each worker, in parallel.
fn run_workers(workers: &mut [Worker], run: impl Fn(&mut Worker) + Sync) {
    let (first, others) = workers.split_first_mut().expect("there is a worker");
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(
            others
                .iter_mut()
                .map(|worker| crate::search::spawn_worker(scope, || run(worker))),
        );
        run(first);
        threads.into_iter().for_each(crate::search::join_worker);
    });
}

impl<'a> Search<'a> {
    pub fn new(
        transitions: &'a Transitions,
        options: &'a SearchOptions,
        settings: Settings,
        global_initial: &'a GlobalState,
    ) -> Self {
        let frontier = Frontier::new(&settings);
        let mut engine = Engine::new(Arc::new(Model::new(
            transitions,
            settings,
            &options.progress,
        )));
        if let Some(members) = engine.sets.model.members.merge_groups() {
            let initial = engine.convert_state(global_initial);
            engine = Engine::new(Arc::new(Model::from_groups(
                Groups::new(engine, initial),
                members,
            )));
        }
        Self {
            initial: engine.convert_state(global_initial),
            engine,
            paths: Paths::default(),
            options,
            global_initial,
            dropped_set_count: 0,
            collection_count: 0,
            frontier,
            dropped_states: DashSet::default(),
            deferred: DeferredStates::default(),
            byte_limit: options.cache_bytes,
            has_violation: AtomicBool::new(false),
            last_save: Instant::now(),
        }
    }

    pub(super) fn insert_initial_state(&self) -> Position {
        let mut position = Position::default();
        let (initial, cache) = (
            self.engine.create_initial_draft(&self.initial).state,
            &mut position.worker.cache,
        );
        position.layer.extend(
            self.frontier
                .insert_state(&self.engine, cache, initial, || Paths::EMPTY),
        );
        position
    }

    pub(super) fn run_pass(&mut self, position: Position, inspect: Inspector) -> Exploration {
        let progress = &self.options.progress;
        let Position {
            mut layer,
            mut depth,
            worker,
        } = position;
        let mut workers = vec![worker];
        workers.resize_with(self.options.thread_count.max(1), Worker::default);
        let mut result = Exploration::default();
        // A stop can have cut a large closure of the initial state short.
        let has_started = !self.engine.sets.model.has_partial_results();
        while !layer.is_empty() && !self.is_finished() {
            result.depth = result.depth.max(depth);
            if depth > self.options.depth_limit as u64 {
                result.incomplete_reason = Some(describe_depth_limit(self.options));
                break;
            }
            progress.depth.store(depth, Ordering::Relaxed);
            let waiting_count = layer.len() + self.deferred.count_states();
            progress
                .frontier_count
                .store(waiting_count as u64, Ordering::Relaxed);
            let expanded_count = self.expand_layer(&layer, &mut workers, inspect);
            layer.drain(..expanded_count);
            layer.extend(
                workers
                    .iter_mut()
                    .filter_map(|worker| worker.interrupted_state.take()),
            );
            if self.are_groups_over_limit() && !self.is_finished() {
                self.clear_group_tables();
            }
            if self.is_over_limit() && !self.is_finished() {
                self.collect_garbage(&std::mem::take(&mut layer), depth, &mut workers);
            }
            while layer.is_empty() {
                layer.extend(
                    workers
                        .iter_mut()
                        .flat_map(|worker| worker.next_states.drain(..)),
                );
                layer.retain(|&id| !self.frontier.is_subsumed(id));
                depth += 1;
                if layer.is_empty() {
                    let Some(batch) = self.deferred.pop_batch() else {
                        break;
                    };
                    (layer, depth) = self.restore_states(&batch, &mut workers);
                }
            }
            if self.is_save_due() && !layer.is_empty() && !self.is_finished() {
                self.save_pass(&layer, depth, &workers, &mut result.notes);
            }
        }
        if layer.is_empty() && !self.is_finished() {
            self.verify_deposed_leaders(
                workers
                    .iter()
                    .map(|worker| worker.counts.transition_count)
                    .sum(),
            );
        }
        self.engine.sets.model.verify_features();
        result.incomplete_reason = result
            .incomplete_reason
            .or_else(|| progress.get_stop_reason().cloned());
        if result.incomplete_reason.is_none() {
            remove_checkpoint(self.options.checkpoint.as_ref());
        } else if has_started {
            self.save_pass(&layer, depth, &workers, &mut result.notes);
        }
        workers
            .iter()
            .for_each(|worker| result.merge_counts(&worker.counts));
        if self.engine.sets.model.get_fallback().is_none() {
            self.report_violations(&workers, &mut result);
            self.report_peak(&workers, &mut result);
            self.report_branching(&workers, &mut result);
            if result.incomplete_reason.is_some() {
                self.export_state_sample();
            }
        }
        result
    }

    fn is_save_due(&self) -> bool {
        (self.options.checkpoint.as_ref())
            .is_some_and(|checkpoint| self.last_save.elapsed() >= checkpoint.interval)
    }

    fn save_pass(
        &mut self,
        layer: &[StateId],
        depth: u64,
        workers: &[Worker],
        notes: &mut Vec<String>,
    ) {
        let model = &self.engine.sets.model;
        // A resumed pass would not find the violation or the refuted assumption again.
        if let Some(checkpoint) = &self.options.checkpoint
            && model.get_fallback().is_none()
            && !self.has_violation.load(Ordering::Relaxed)
        {
            save_checkpoint(checkpoint, model.transitions, notes, |mut output| {
                self.write_pass(layer, depth, workers, &mut output)
            });
        }
        self.last_save = Instant::now();
    }

    fn is_finished(&self) -> bool {
        self.engine.sets.model.is_stopped()
            || !self.options.collects_outcomes && self.has_violation.load(Ordering::Relaxed)
    }

    fn estimate_bytes(&self) -> usize {
        self.engine.sets.estimate_bytes() + self.frontier.estimate_bytes()
    }

    fn is_over_limit(&self) -> bool {
        self.estimate_bytes() > self.byte_limit
    }

    fn are_groups_over_limit(&self) -> bool {
        let groups = self.engine.sets.model.groups.as_ref();
        groups.is_some_and(|groups| groups.estimate_table_bytes() > self.options.cache_bytes)
    }

    fn clear_group_tables(&mut self) {
        let model = Arc::get_mut(&mut self.engine.sets.model).expect("one engine remains");
        if let Some(groups) = &mut model.groups {
            groups.clear_tables();
            release_free_memory();
        }
    }

    /// Expands a prefix of `layer`, and returns its length.
    fn expand_layer(&self, layer: &[StateId], workers: &mut [Worker], inspect: Inspector) -> usize {
        let next_index = AtomicUsize::new(0);
        let worker_count = workers.len().min(layer.len());
        run_workers(&mut workers[..worker_count], |worker| {
            while let Some(&id) = layer.get(next_index.fetch_add(1, Ordering::Relaxed)) {
                if !self.frontier.is_subsumed(id) {
                    self.expand_state(worker, id, inspect);
                }
                if self.is_finished()
                    || self.is_save_due()
                    || self.is_over_limit()
                    || self.are_groups_over_limit()
                {
                    break;
                }
            }
        });
        next_index.into_inner().min(layer.len())
    }

    fn expand_state(&self, worker: &mut Worker, id: StateId, inspect: Inspector) {
        let (engine, progress) = (&self.engine, &self.options.progress);
        let (state, path) = self.frontier.get_state(id);
        let message_count: usize = state
            .members
            .iter()
            .map(|&set| engine.sets.get_summary(set).max_message_count)
            .sum();
        worker.peak_candidates.push((Reverse(message_count), path));
        worker.peak_candidates.sort_unstable();
        worker.peak_candidates.truncate(PEAK_CANDIDATE_COUNT);
        worker.violations.extend(
            engine
                .check_views(&state)
                .into_iter()
                .map(|target| (path, Ending::Views(target))),
        );
        let expansion = engine.expand_scope(&state, None);
        engine.sets.model.verify_features();
        inspect(self, &state, path);
        let is_violation = expansion
            .successors
            .iter()
            .any(|successor| successor.draft.is_none());
        if engine.sets.model.is_stopped() && !is_violation && worker.violations.is_empty() {
            worker.interrupted_state = Some(id);
            return;
        }
        worker.counts.state_count += 1;
        worker.counts.transition_count += expansion.successors.len() as u64;
        worker.counts.record_cutoffs(expansion.cutoffs);
        progress.state_count.fetch_add(1, Ordering::Relaxed);
        progress
            .transition_count
            .fetch_add(expansion.successors.len() as u64, Ordering::Relaxed);
        for successor in expansion.successors {
            if let Some(key) = self.classify_step(&successor.transition) {
                *worker.steps_by_site.entry(key).or_default() += 1;
            }
            let Some(draft) = successor.draft else {
                worker
                    .violations
                    .push((path, Ending::Step(successor.transition)));
                continue;
            };
            if self.collection_count == 0
                || !self
                    .dropped_states
                    .contains(&draft.state.compute_fingerprint(&engine.sets))
            {
                let edge = Edge::new(successor.transition, &draft);
                let extend_path = || self.paths.extend_path(path, edge);
                worker.next_states.extend(self.frontier.insert_state(
                    engine,
                    &mut worker.cache,
                    draft.state,
                    extend_path,
                ));
            }
        }
        if !worker.violations.is_empty() {
            self.has_violation.store(true, Ordering::Relaxed);
        }
    }

    /// Defers the states of `layer` and of the next layer, and replaces the tables by empty ones.
    fn collect_garbage(&mut self, layer: &[StateId], depth: u64, workers: &mut [Worker]) {
        let mut waiting_depths = vec![None; self.frontier.count_states()];
        layer
            .iter()
            .for_each(|&id| waiting_depths[id as usize] = Some(depth));
        for id in workers
            .iter_mut()
            .flat_map(|worker| worker.next_states.drain(..))
        {
            waiting_depths[id as usize] = Some(depth + 1);
        }
        let (sets, next_id) = (&self.engine.sets, AtomicUsize::new(0));
        run_workers(workers, |worker| {
            worker.cache = InclusionCache::default();
            let ids = std::iter::repeat_with(|| next_id.fetch_add(1, Ordering::Relaxed));
            for id in ids.take_while(|&id| id < waiting_depths.len()) {
                let (state, path) = self.frontier.get_state(id as StateId);
                self.dropped_states.insert(state.compute_fingerprint(sets));
                if let Some(depth) =
                    waiting_depths[id].filter(|_| !self.frontier.is_subsumed(id as StateId))
                {
                    worker
                        .deferred_states
                        .push(DeferredState::new(sets, state, path, depth));
                }
            }
        });
        self.dropped_set_count += sets.count_sets();
        self.collection_count += 1;
        let engine = Engine::new(Arc::clone(&sets.model));
        let frontier = Frontier::new(&sets.model.settings);
        let old_engine = replace(&mut self.engine, engine);
        let old_frontier = replace(&mut self.frontier, frontier);
        std::thread::scope(|scope| {
            scope.spawn(|| drop(old_frontier));
            let Engine {
                sets,
                solver,
                views,
                ends,
                symmetry,
            } = old_engine;
            scope.spawn(|| drop((solver, views, ends, symmetry)));
            sets.drop_tables(scope);
        });
        let states = workers
            .iter_mut()
            .flat_map(|worker| std::mem::take(&mut worker.deferred_states));
        self.deferred
            .push_states(states.collect(), self.options.cache_bytes);
        let model = &mut self.engine.sets.model;
        // For each byte, moves take far longer to compute again than sets.
        if model.estimate_move_bytes() > self.options.cache_bytes {
            Arc::get_mut(model)
                .expect("only the new tables remain")
                .clear_moves();
        }
        release_free_memory();
    }

    /// Stores `batch` in the tables. Returns its first layer, and the depth of that.
    fn restore_states(
        &mut self,
        batch: &[DeferredState],
        workers: &mut [Worker],
    ) -> (Vec<StateId>, u64) {
        let depth = batch
            .iter()
            .map(|state| state.depth)
            .min()
            .expect("a batch has a state");
        let (size_before, next_index) = (self.estimate_bytes(), AtomicUsize::new(0));
        run_workers(workers, |worker| {
            while let Some(deferred) = batch.get(next_index.fetch_add(1, Ordering::Relaxed)) {
                let state = deferred.restore_state(&self.engine);
                let id = self
                    .frontier
                    .insert_state(&self.engine, &mut worker.cache, state, || deferred.path);
                match deferred.depth == depth {
                    true => worker.restored_states.extend(id),
                    false => worker.next_states.extend(id),
                }
            }
        });
        let cache_bytes = self.options.cache_bytes;
        self.byte_limit = cache_bytes
            .saturating_sub(
                self.deferred.estimate_bytes() + self.engine.sets.model.estimate_move_bytes(),
            )
            .max(cache_bytes / 3)
            .max(2 * (self.estimate_bytes() - size_before));
        let layer = workers
            .iter_mut()
            .flat_map(|worker| worker.restored_states.drain(..));
        (layer.collect(), depth)
    }
}
