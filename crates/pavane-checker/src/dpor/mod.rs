//! Dynamic partial-order reduction with source sets and sleep sets (Abdulla et al., 2014).
//!
//! Each thread holds only its current execution; they can share a bounded cache of explored states.
//! A cache hit contributes the races of the subtree that it skips through a stored summary (Yang
//! et al., 2008), and counts only if the stored sleep set is a subset of the current one
//! (Godefroid, 1996). `journal/reduction-arguments.md` has the argument.

mod cache;
mod checkpoint;
mod races;
mod tasks;

use std::sync::atomic::Ordering;
use std::time::Instant;

use self::cache::{Cache, SharedEntries};
use self::races::{
    Access, Execution, KeyStep, NodeSet, Summary, are_dependent, is_visible, list_sent,
};
use self::tasks::{CloseOnPanic, Task, TaskQueue};
use crate::checkpoint::{remove_checkpoint, resume_checkpoint, save_checkpoint};
use crate::quiescence;
use crate::search::{Exploration, SearchOptions, describe_depth_limit};
use crate::semantics::{EnabledStep, GlobalState, Semantics, Step, StepList};
use crate::symmetry::Canonicalizer;
use crate::transitions::Transitions;

/// The stack of a thread, which recurses once for each step: a base, and a size for each step.
const STACK_BYTES: [usize; 2] = [crate::search::WORKER_STACK_BYTES, 4 << 10];
const STACK_BYTE_LIMIT: usize = 4 << 30;
/// A task copies its path, so a thread gives away no subtree below this depth.
const TASK_DEPTH_LIMIT: usize = 512;
/// The number of states between two updates of the shared progress.
const PROGRESS_INTERVAL: u64 = 64;

/// A deliberate mistake, by which the tests show that they notice an unsound reduction.
#[cfg(test)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PlantedFault {
    /// A cache hit contributes no races.
    HitsWithoutRaces,
    /// A cache hit counts whatever its sleep set was.
    AnySleepSetHits,
    /// Steps of different nodes always count as independent.
    VisibleStepsCommute,
}

/// One thread of a search.
struct Search<'q, 'a> {
    queue: &'q TaskQueue<'a>,
    /// Whether the rest of the current task goes to the queue.
    is_donating: bool,
    /// When the next checkpoint is due.
    deadline: Option<Instant>,
    semantics: Semantics<'a>,
    options: &'a SearchOptions,
    uses_source_sets: bool,
    cache: Cache<'a>,
    execution: Execution<'a>,
    path: Vec<Step>,
    result: Exploration,
    #[cfg(test)]
    fault: Option<PlantedFault>,
}

/// Explores one execution of each class of orderings within the budgets.
pub fn explore(transitions: &Transitions, options: &SearchOptions) -> Exploration {
    run_rounds(transitions, options, |_| {})
}

#[cfg(test)]
pub(crate) fn explore_with_fault(
    transitions: &Transitions,
    options: &SearchOptions,
    fault: PlantedFault,
) -> Exploration {
    run_rounds(transitions, options, |search| search.fault = Some(fault))
}

fn create_semantics<'a>(transitions: &'a Transitions, options: &SearchOptions) -> Semantics<'a> {
    Semantics {
        drops_dead_messages: options.reductions.dead_messages,
        records_coverage: true,
        ..Semantics::new(transitions)
    }
}

/// Runs the threads until they finish, and saves a checkpoint whenever they pause.
fn run_rounds(
    transitions: &Transitions,
    options: &SearchOptions,
    configure: impl Fn(&mut Search<'_, '_>) + Sync,
) -> Exploration {
    let cache_bytes = if options.reductions.hashing {
        options.cache_bytes
    } else {
        0
    };
    let node_count = transitions.get_layout().nodes.len();
    let entries = SharedEntries::new(cache_bytes, node_count, options.thread_count);
    let (semantics, mut notes) = (create_semantics(transitions, options), Vec::new());
    let resumed = resume_checkpoint(
        options.checkpoint.as_ref(),
        transitions,
        &mut notes,
        |input| {
            let (result, tasks) = checkpoint::read_search(input, &semantics, &entries)?;
            let state_count = result.state_count;
            options
                .progress
                .state_count
                .fetch_add(state_count, Ordering::Relaxed);
            Ok(((Some(result), tasks), state_count))
        },
    );
    let (mut earlier, mut tasks) = match (resumed, semantics.create_initial_state()) {
        (Some(resumed), _) => resumed,
        (None, Ok(state)) => {
            let (sleeping, path, ancestors) = Default::default();
            (
                None,
                vec![Task {
                    state,
                    sleeping,
                    path,
                    ancestors,
                }],
            )
        }
        (None, Err(violation)) => return Exploration::from_initial_violation(violation),
    };
    loop {
        let queue = TaskQueue::new(tasks, options.thread_count);
        let latest = run_threads(transitions, options, &entries, &queue, &configure);
        let mut result = earlier.into_iter().fold(latest, merge_results);
        tasks = queue.take_remaining_tasks();
        let is_paused = !queue.is_closed() && !tasks.is_empty();
        if is_paused {
            result.incomplete_reason = options.progress.get_stop_reason().cloned();
            if let Some(checkpoint) = &options.checkpoint {
                save_checkpoint(checkpoint, transitions, &mut notes, |output| {
                    checkpoint::write_search(output, &result, &tasks, &entries)
                });
            }
        } else if result.incomplete_reason.is_none() {
            remove_checkpoint(options.checkpoint.as_ref());
        }
        if !is_paused || result.incomplete_reason.is_some() {
            return Exploration { notes, ..result };
        }
        earlier = Some(result);
    }
}

fn run_threads<'a>(
    transitions: &'a Transitions,
    options: &'a SearchOptions,
    entries: &'a SharedEntries,
    queue: &TaskQueue<'a>,
    configure: &(impl Fn(&mut Search<'_, '_>) + Sync),
) -> Exploration {
    let run_thread = || {
        let mut search = Search::new(transitions, options, entries, queue);
        configure(&mut search);
        search.run_tasks()
    };
    let stack_bytes = options
        .depth_limit
        .saturating_mul(STACK_BYTES[1])
        .min(STACK_BYTE_LIMIT)
        + STACK_BYTES[0];
    std::thread::scope(|scope| {
        let _guard = CloseOnPanic(queue);
        let spawn_thread = |_| {
            let builder = std::thread::Builder::new().stack_size(stack_bytes);
            crate::search::unwrap_thread(builder.spawn_scoped(scope, run_thread))
        };
        let threads = Vec::from_iter((0..options.thread_count).map(spawn_thread));
        let results = threads.into_iter().map(|thread| {
            thread
                .join()
                .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        });
        results
            .reduce(merge_results)
            .expect("a search has a thread")
    })
}

fn merge_results(mut total: Exploration, other: Exploration) -> Exploration {
    total.merge_counts(&other);
    total.execution_count = total
        .execution_count
        .zip(other.execution_count)
        .map(|(left, right)| left + right);
    total.depth = total.depth.max(other.depth);
    total.counterexample = total.counterexample.or(other.counterexample);
    total.incomplete_reason = total.incomplete_reason.or(other.incomplete_reason);
    if other.peak_in_flight > total.peak_in_flight {
        (total.peak_in_flight, total.peak_steps) = (other.peak_in_flight, other.peak_steps);
    }
    total
}

fn merge_summary(summary: &mut Summary, other: &Summary) {
    let (Some(accesses), Some(others)) = (summary.as_mut(), other) else {
        return *summary = None;
    };
    for (access, other) in accesses.iter_mut().zip(others) {
        access.destinations |= other.destinations;
        access.is_visible |= other.is_visible;
    }
}

impl<'q, 'a> Search<'q, 'a> {
    fn new(
        transitions: &'a Transitions,
        options: &'a SearchOptions,
        entries: &'a SharedEntries,
        queue: &'q TaskQueue<'a>,
    ) -> Self {
        let (reductions, node_count) = (options.reductions, transitions.get_layout().nodes.len());
        let canonicalizer = (reductions.hashing && reductions.symmetry)
            .then(|| Canonicalizer::new(transitions))
            .flatten();
        let uses_source_sets = reductions.source_sets && node_count <= NodeSet::BITS as usize;
        let switches = [
            ("source-sets", uses_source_sets),
            ("sleep-sets", reductions.sleep_sets),
            ("hashing", reductions.hashing),
            ("symmetry", canonicalizer.is_some()),
            ("dead-messages", reductions.dead_messages),
        ];
        Self {
            queue,
            is_donating: false,
            deadline: options
                .checkpoint
                .as_ref()
                .map(|checkpoint| Instant::now() + checkpoint.interval),
            semantics: create_semantics(transitions, options),
            options,
            uses_source_sets,
            cache: Cache::new(canonicalizer, entries),
            execution: Execution::new(transitions),
            path: Vec::new(),
            result: Exploration {
                execution_count: Some(0),
                has_checked_quiescence: true,
                reductions: switches
                    .iter()
                    .filter(|switch| switch.1)
                    .map(|switch| switch.0)
                    .collect(),
                ..Exploration::default()
            },
            #[cfg(test)]
            fault: None,
        }
    }

    fn run_tasks(mut self) -> Exploration {
        let _guard = CloseOnPanic(self.queue);
        while let Some(task) = self.queue.take_task() {
            (self.path, self.cache.open, self.is_donating) = (task.path, task.ancestors, false);
            self.visit_state(&task.state, task.sleeping);
            if self.is_stopped() {
                self.queue.close_queue();
            }
        }
        self.result
    }

    /// Like [`Self::visit_state`], unless another thread needs work.
    fn visit_child(&mut self, state: GlobalState, sleeping: Vec<EnabledStep<'a>>) -> Summary {
        self.is_donating |= self.path.len() <= TASK_DEPTH_LIMIT && self.queue.take_request();
        if !self.is_donating {
            return self.visit_state(&state, sleeping);
        }
        let (path, ancestors) = (self.path.clone(), self.cache.open.clone());
        self.queue.push_task(Task {
            state,
            sleeping,
            path,
            ancestors,
        });
        self.execution.add_summary(&None);
        None
    }

    fn is_stopped(&mut self) -> bool {
        if let Some(reason) = self.options.progress.get_stop_reason() {
            self.queue.pause_queue();
            // Work below the limit cannot return to the queue, so it is abandoned.
            if self.path.len() >= TASK_DEPTH_LIMIT {
                self.result.incomplete_reason = Some(reason.clone());
            }
        }
        self.queue.is_closed()
            || self.result.incomplete_reason.is_some()
            || self.result.counterexample.is_some() && !self.options.collects_outcomes
    }

    /// Covers every execution from `state` that cannot begin with one of `sleeping`.
    fn visit_state(&mut self, state: &GlobalState, mut sleeping: Vec<EnabledStep<'a>>) -> Summary {
        if self.path.len() > self.options.depth_limit {
            self.result.incomplete_reason = Some(describe_depth_limit(self.options));
            return None;
        }
        let mut list = StepList::default();
        self.semantics.list_steps(state, &mut list);
        sleeping.retain(|asleep| list.steps.iter().any(|enabled| enabled.step == asleep.step));
        let mut key = self.cache.create_key(&self.semantics, state, &sleeping);
        if let Some((stored_sleep_set, summary)) = self.cache.find_entry(&key) {
            let is_covered = stored_sleep_set
                .iter()
                .all(|step| key.sleep_set.contains(step));
            #[cfg(test)]
            let is_covered = is_covered || self.fault == Some(PlantedFault::AnySleepSetHits);
            #[cfg(test)]
            if is_covered && self.fault == Some(PlantedFault::HitsWithoutRaces) {
                return summary;
            }
            if is_covered {
                self.execution.add_summary(&summary);
                return summary;
            }
            let mut is_kept = key
                .sleep_set
                .iter()
                .map(|step| stored_sleep_set.contains(step));
            sleeping.retain(|_| is_kept.next() == Some(true));
            key.sleep_set.retain(|step| stored_sleep_set.contains(step));
        }
        self.check_state(state, &list);
        let outer = self.cache.open_entry(&key);
        let summary = self.explore_steps(state, &list.steps, sleeping);
        self.cache.close_entry(key, outer, &summary);
        summary
    }

    fn check_state(&mut self, state: &GlobalState, list: &StepList<'a>) {
        let result = &mut self.result;
        result.state_count += 1;
        result.depth = result.depth.max(self.path.len() as u64);
        result.execution_count = result
            .execution_count
            .map(|count| count + u64::from(list.steps.is_empty()));
        result.record_cutoffs(list.cutoffs);
        if result.state_count.is_multiple_of(PROGRESS_INTERVAL) {
            let state_count = &self.options.progress.state_count;
            state_count.fetch_add(PROGRESS_INTERVAL, Ordering::Relaxed);
            if self
                .deadline
                .is_some_and(|deadline| Instant::now() >= deadline)
            {
                self.queue.pause_queue();
            }
        }
        let in_flight = self.semantics.count_in_flight(state);
        if in_flight > result.peak_in_flight {
            (result.peak_in_flight, result.peak_steps) = (in_flight, self.path.clone());
        }
        let is_quiescent = !list.steps.iter().any(|enabled| enabled.is_mandatory);
        if is_quiescent && self.options.collects_outcomes {
            result.outcomes.quiescent_states.push(state.clone());
        }
        if (is_quiescent || self.options.checks_livelock)
            && let Err(violation) = quiescence::check_state(self.semantics.transitions, state)
        {
            result.record_violation(violation, || self.path.clone());
        }
    }

    /// Picks a key step, preferring one whose node has no visible step, since that has fewer races.
    fn select_key_step(
        &self,
        state: &GlobalState,
        steps: &[EnabledStep<'a>],
        awake: &[EnabledStep<'a>],
    ) -> Option<(usize, KeyStep)> {
        let transitions = self.semantics.transitions;
        let is_unicast = |message| transitions.get_message(message).info.destinations.len() == 1;
        let candidates = awake.iter().enumerate().filter(|(_, enabled)| {
            self.uses_source_sets
                && enabled.is_mandatory
                && enabled.step.input.get_message().is_none_or(is_unicast)
        });
        let create_key = |(index, enabled): (usize, &EnabledStep<'_>)| {
            let node = enabled.step.node;
            let has_visible_step = steps
                .iter()
                .any(|other| other.step.node == node && is_visible(other));
            #[cfg(test)]
            let has_visible_step =
                has_visible_step && self.fault != Some(PlantedFault::VisibleStepsCommute);
            (
                index,
                KeyStep {
                    node_state: state.nodes[node as usize],
                    has_visible_step,
                    source_set: 1 << node,
                },
            )
        };
        candidates
            .map(create_key)
            .min_by_key(|(_, key)| key.has_visible_step)
    }

    fn explore_steps(
        &mut self,
        state: &GlobalState,
        steps: &[EnabledStep<'a>],
        mut sleeping: Vec<EnabledStep<'a>>,
    ) -> Summary {
        let is_awake =
            |enabled: &&EnabledStep<'_>| sleeping.iter().all(|asleep| asleep.step != enabled.step);
        let mut awake: Vec<EnabledStep<'a>> = steps.iter().filter(is_awake).copied().collect();
        let mut key = self
            .select_key_step(state, steps, &awake)
            .map(|(index, key)| {
                awake[..=index].rotate_right(1);
                key
            });
        let mut summary = self
            .uses_source_sets
            .then(|| vec![Access::default(); state.nodes.len()]);
        let mut source_set = NodeSet::MAX;
        for enabled in awake {
            let is_selected =
                source_set == NodeSet::MAX || source_set >> enabled.step.node & 1 == 1;
            if !is_selected || self.is_stopped() {
                continue;
            }
            let (subtree, nodes, has_failed) =
                self.explore_step(state, enabled, key.take(), &sleeping);
            merge_summary(&mut summary, &subtree);
            // A failing step has no subtree in which its races could show.
            source_set = nodes.filter(|_| !has_failed).unwrap_or(source_set);
            if self.options.reductions.sleep_sets && !has_failed && self.cache.can_sleep(&enabled) {
                sleeping.push(enabled);
            }
        }
        summary
    }

    /// Returns the summary of the step and its subtree, the source set if it is the key step, and
    /// whether it failed.
    fn explore_step(
        &mut self,
        state: &GlobalState,
        enabled: EnabledStep<'a>,
        key: Option<KeyStep>,
        sleeping: &[EnabledStep<'a>],
    ) -> (Summary, Option<NodeSet>, bool) {
        self.result.transition_count += 1;
        self.path.push(enabled.step);
        let mut summary = None;
        if self.uses_source_sets {
            self.execution.push_step(enabled, key);
            summary = self.summarize_step(state, &enabled);
            if summary.is_none() {
                self.execution.add_summary(&None);
            }
        }
        let mut next = state.clone();
        let result = self.semantics.apply_step(&mut next, &enabled);
        let has_failed = result.is_err();
        match result {
            Err(violation) => self
                .result
                .record_violation(violation, || self.path.clone()),
            Ok(_) => {
                let independent = sleeping
                    .iter()
                    .filter(|asleep| !are_dependent(asleep, &enabled));
                merge_summary(
                    &mut summary,
                    &self.visit_child(next, independent.copied().collect()),
                );
            }
        }
        self.path.pop();
        (summary, self.execution.pop_step(), has_failed)
    }

    /// Returns `None` if the step sends a copy of a message in flight: its receipt then has no
    /// unique cause, so the clocks cannot be trusted.
    fn summarize_step(&self, state: &GlobalState, enabled: &EnabledStep<'_>) -> Summary {
        let mut access = Access {
            destinations: 0,
            is_visible: is_visible(enabled),
        };
        for message in list_sent(enabled) {
            if state.network.contains(message) {
                return None;
            }
            let destinations = &self
                .semantics
                .transitions
                .get_message(*message)
                .info
                .destinations;
            access.destinations = destinations
                .iter()
                .fold(access.destinations, |set, node| set | 1 << node);
        }
        let mut accesses = vec![Access::default(); state.nodes.len()];
        accesses[enabled.step.node as usize] = access;
        Some(accesses)
    }
}
