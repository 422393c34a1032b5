//! One pass: a parallel breadth-first search over global steps.

use super::frontier::{Frontier, InclusionCache, StateId};
use super::initial::ConcreteState;
use super::model::Model;
use super::settings::Settings;
use super::state::State;
use super::successors::Engine;
use super::witness::Ending;
use crate::search::{Exploration, SearchOptions, describe_depth_limit};
use crate::semantics::{GlobalState, Semantics, Step};
use crate::transitions::Transitions;
use crate::violation::Violation;
use foldhash::HashMap;
use std::cmp::Reverse;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

/// The number of states with the most messages from which a concrete peak is derived.
const PEAK_CANDIDATE_COUNT: usize = 8;
/// The most violations that are expanded into schedules.
const REPLAYED_VIOLATION_COUNT: usize = 16;
/// The number of statements that the report names as causes of branching.
const REPORTED_SITE_COUNT: usize = 5;

/// What one thread has found.
struct Worker {
    cache: InclusionCache,
    counts: Exploration,
    next_states: Vec<StateId>,
    violations: Vec<(StateId, Ending)>,
    /// States with an upper bound of their messages in flight; the largest first.
    peak_candidates: Vec<(Reverse<usize>, StateId)>,
    steps_by_site: HashMap<u64, u64>,
}

pub struct Search<'a> {
    pub engine: Engine<'a>,
    pub frontier: Frontier,
    options: &'a SearchOptions,
    global_initial: &'a GlobalState,
    initial: ConcreteState,
    has_violation: AtomicBool,
}

impl<'a> Search<'a> {
    pub fn new(
        transitions: &'a Transitions,
        options: &'a SearchOptions,
        settings: Settings,
        global_initial: &'a GlobalState,
    ) -> Self {
        let frontier = Frontier::new(settings.subsumption);
        let engine = Engine::new(Model::new(transitions, settings, &options.progress));
        let initial = engine.convert_state(global_initial);
        Self {
            engine,
            frontier,
            options,
            global_initial,
            initial,
            has_violation: AtomicBool::new(false),
        }
    }

    pub fn run_pass(&self) -> Exploration {
        let (engine, progress) = (&self.engine, &self.options.progress);
        let create_worker = |_| Worker {
            cache: InclusionCache::new(),
            counts: Exploration::default(),
            next_states: Vec::new(),
            violations: Vec::new(),
            peak_candidates: Vec::new(),
            steps_by_site: HashMap::default(),
        };
        let mut workers: Vec<_> = (0..self.options.thread_count.max(1))
            .map(create_worker)
            .collect();
        self.insert_state(
            &mut workers[0],
            engine.create_initial_draft(&self.initial).state,
            None,
        );
        let mut result = Exploration::default();
        for depth in 0.. {
            let mut layer: Vec<_> = workers
                .iter_mut()
                .flat_map(|worker| worker.next_states.drain(..))
                .collect();
            layer.retain(|&id| !self.frontier.is_subsumed(id));
            if layer.is_empty() || self.is_finished() {
                break;
            }
            if depth > self.options.depth_limit {
                result.incomplete_reason = Some(describe_depth_limit(self.options));
                break;
            }
            result.depth = depth as u64;
            progress.depth.store(result.depth, Ordering::Relaxed);
            progress
                .frontier_count
                .store(layer.len() as u64, Ordering::Relaxed);
            self.expand_layer(&layer, &mut workers);
        }
        result.incomplete_reason = result
            .incomplete_reason
            .or_else(|| progress.get_stop_reason().cloned());
        workers
            .iter()
            .for_each(|worker| result.merge_counts(&worker.counts));
        if engine.sets.model.get_fallback().is_none() {
            self.report_violations(&workers, &mut result);
            self.report_peak(&workers, &mut result);
            self.report_branching(&workers, &mut result);
        }
        result
    }

    fn is_finished(&self) -> bool {
        self.engine.sets.model.is_stopped()
            || !self.options.collects_outcomes && self.has_violation.load(Ordering::Relaxed)
    }

    fn expand_layer(&self, layer: &[StateId], workers: &mut [Worker]) {
        let next_index = AtomicUsize::new(0);
        let run_worker = |worker: &mut Worker| {
            while let Some(&id) = layer
                .get(next_index.fetch_add(1, Ordering::Relaxed))
                .filter(|_| !self.is_finished())
            {
                if !self.frontier.is_subsumed(id) {
                    self.expand_state(worker, id);
                }
            }
        };
        let (first, others) = workers.split_first_mut().expect("there is a worker");
        std::thread::scope(|scope| {
            for worker in others.iter_mut().take(layer.len() - 1) {
                scope.spawn(|| run_worker(worker));
            }
            run_worker(first);
        });
    }

    fn expand_state(&self, worker: &mut Worker, id: StateId) {
        let (engine, progress) = (&self.engine, &self.options.progress);
        let state = self.frontier.get_state(id);
        let message_count: usize = state
            .members
            .iter()
            .map(|&set| engine.sets.get_summary(set).max_message_count)
            .sum();
        worker.peak_candidates.push((Reverse(message_count), id));
        worker.peak_candidates.sort_unstable();
        worker.peak_candidates.truncate(PEAK_CANDIDATE_COUNT);
        worker.violations.extend(
            engine
                .check_views(&state)
                .into_iter()
                .map(|target| (id, Ending::Views(target))),
        );
        let expansion = engine.expand_state(&state);
        worker.counts.state_count += 1;
        worker.counts.transition_count += expansion.successors.len() as u64;
        worker.counts.record_cutoffs(expansion.cutoffs);
        progress.state_count.fetch_add(1, Ordering::Relaxed);
        progress
            .transition_count
            .fetch_add(expansion.successors.len() as u64, Ordering::Relaxed);
        for successor in expansion.successors {
            if let Some(site) = successor.transition.site {
                *worker.steps_by_site.entry(site).or_default() += 1;
            }
            match successor.draft {
                Some(draft) => self.insert_state(worker, draft.state, Some(id)),
                None => worker
                    .violations
                    .push((id, Ending::Step(successor.transition))),
            }
        }
        if !worker.violations.is_empty() {
            self.has_violation.store(true, Ordering::Relaxed);
        }
    }

    fn insert_state(&self, worker: &mut Worker, state: State, parent: Option<StateId>) {
        let Engine { sets, symmetry, .. } = &self.engine;
        worker.next_states.extend(self.frontier.insert_state(
            sets,
            symmetry,
            &mut worker.cache,
            state,
            parent,
        ));
    }

    /// Runs a schedule for the path to `id` on the concrete semantics.
    pub fn replay_path(&self, id: StateId, ending: &Ending) -> Option<Replay> {
        let steps =
            self.engine
                .build_schedule(&self.initial, &self.frontier.list_path(id), ending)?;
        let semantics = Semantics::new(self.engine.sets.model.transitions);
        let mut state = self.global_initial.clone();
        let mut replay = Replay {
            steps,
            violation: None,
            peak: (semantics.count_in_flight(&state), Reverse(0)),
        };
        for (index, &step) in replay.steps.iter().enumerate() {
            let enabled = semantics.find_step(&state, step)?;
            if let Err(violation) = semantics.apply_step(&mut state, &enabled) {
                replay.violation = Some(violation);
                replay.steps.truncate(index + 1);
                break;
            }
            replay.peak = replay
                .peak
                .max((semantics.count_in_flight(&state), Reverse(index + 1)));
        }
        Some(replay)
    }

    fn report_violations(&self, workers: &[Worker], result: &mut Exploration) {
        for (id, ending) in workers
            .iter()
            .flat_map(|worker| &worker.violations)
            .take(REPLAYED_VIOLATION_COUNT)
        {
            match self.replay_path(*id, ending) {
                Some(Replay { steps, violation: Some(violation), .. }) => result.record_violation(violation, || steps),
                _ => drop(result.incomplete_reason.get_or_insert_with(|| {
                    "decoupled search found a violation that has no concrete schedule; a step may depend on the order of member ids or of replies".into()
                })),
            }
            if result.counterexample.is_some() && !self.options.collects_outcomes {
                return;
            }
        }
    }

    fn report_peak(&self, workers: &[Worker], result: &mut Exploration) {
        let mut candidates: Vec<_> = workers
            .iter()
            .flat_map(|worker| &worker.peak_candidates)
            .collect();
        candidates.sort_unstable();
        let replays = candidates
            .iter()
            .take(PEAK_CANDIDATE_COUNT)
            .filter_map(|&&(_, id)| self.replay_path(id, &Ending::Traffic));
        if let Some(Replay {
            mut steps,
            peak: (peak_in_flight, Reverse(length)),
            ..
        }) = replays.max_by_key(|replay| replay.peak)
        {
            steps.truncate(length);
            (result.peak_in_flight, result.peak_steps) = (peak_in_flight, steps);
        }
    }

    fn report_branching(&self, workers: &[Worker], result: &mut Exploration) {
        let sets = &self.engine.sets;
        result.notes.push(format!(
            "each state stands for a product of sets: {} sets of at most {} configurations, over {} member states",
            sets.count_sets(),
            sets.get_max_set_size(),
            sets.model.count_locals()
        ));
        let count_steps = |site| {
            workers
                .iter()
                .filter_map(|worker| worker.steps_by_site.get(&site))
                .sum::<u64>()
        };
        let sites = sets
            .model
            .transitions
            .get_machine()
            .list_sites()
            .into_iter();
        let mut sites: Vec<_> = sites
            .map(|site| (count_steps(site.id), site))
            .filter(|pair| pair.0 > 0)
            .collect();
        sites.sort_by_key(|pair| Reverse(pair.0));
        for (count, site) in sites.into_iter().take(REPORTED_SITE_COUNT) {
            result.notes.push(format!(
                "{count} global steps end at {} ({})",
                site.location, site.description
            ));
        }
    }
}

pub struct Replay {
    steps: Vec<Step>,
    violation: Option<Violation>,
    /// The most messages in flight, and the number of steps that lead there.
    peak: (usize, Reverse<usize>),
}
