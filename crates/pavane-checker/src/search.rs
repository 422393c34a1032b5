//! What every engine takes and returns.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};

pub use pavane_arguments::Engine;
use serde::{Deserialize, Serialize};

use crate::machine::BudgetMask;
use crate::semantics::Step;
use crate::violation::Violation;

/// The switches of the reductions. An engine ignores those that it does not have.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    borsh::BorshSerialize,
    borsh::BorshDeserialize,
)]
pub struct Reductions {
    /// Skips states whose fingerprint was seen. Only the DPOR engine can run without it.
    pub hashing: bool,
    /// Identifies states that differ by a permutation of interchangeable nodes.
    pub symmetry: bool,
    /// Extends `symmetry` to the nodes of `ordered` families whose indices no code reads.
    pub indexed_symmetry: bool,
    /// Removes messages that no destination can ever receive.
    pub dead_messages: bool,
    /// Takes a silent step only together with the next visible step of its node.
    pub deferral: bool,
    /// Counts a step as silent even if it changes the view of a pair invariant. It needs `deferral`.
    pub deferred_views: bool,
    /// Consumes at once a message that can never have an effect again. It needs `dead_messages`.
    pub stale_messages: bool,
    /// Skips orderings of independent steps that a sibling covers.
    pub sleep_sets: bool,
    /// Explores another node first only where a race requires it.
    pub source_sets: bool,
    /// Drops a decoupled state whose sets are included in those of another.
    pub subsumption: bool,
    /// Leaves a gather reply with its sender until the gather ends, so that replying is local.
    pub held_replies: bool,
    /// Leaves a many-to-one message with its sender until its delivery. It needs `held_replies`.
    pub held_messages: bool,
    /// Counts the replies of anonymous members to a gather whose result does not identify them.
    pub pooled_replies: bool,
    /// Ends a join gather with a constraint instead of one successor for each quorum.
    pub counted_quorums: bool,
    /// Keeps an answered message while it has no effect, so that fewer configurations are maximal.
    pub answered_messages: bool,
    /// Keeps both outcomes of a silent end of a gather in one decoupled state.
    pub optional_ends: bool,
    /// Gives a decoupled configuration every earlier disk of its node, instead of a choice of one.
    pub collected_backups: bool,
    /// Treats each group of replicas as one member of a decoupled state, if there are several.
    pub merged_groups: bool,
    /// Like `counted_quorums`, for a gather without a join whose result does not depend on the senders.
    pub counted_replies: bool,
    /// Omits from decoupled search the steps that only end frames or deposed leaders.
    pub inert_steps: bool,
    /// Omits deposed leaders from decoupled search, if no order of the messages that it has seen makes one fail.
    pub separate_leaders: bool,
    /// Drops a decoupled state that one with fewer spent budgets includes. It needs `subsumption`.
    pub spent_budgets: bool,
    /// Numbers an instance by its request, and not by the order of arrival.
    pub request_ids: bool,
    /// Lets a restart keep a boot nonce that nothing has used.
    pub unused_nonces: bool,
    /// Reuses a step in each state with the same states of the roles that it accesses, and a restart for each equal disk.
    pub step_memo: bool,
    /// Skips the search for work of the collector if no durable procedure can leave a name waiting.
    pub idle_collector: bool,
}

impl Reductions {
    /// Every reduction on.
    pub const ALL: Self = Self::create_uniform(true);
    /// Every reduction off.
    pub const NONE: Self = Self::create_uniform(false);

    const fn create_uniform(is_on: bool) -> Self {
        Self {
            hashing: is_on,
            symmetry: is_on,
            dead_messages: is_on,
            deferral: is_on,
            deferred_views: is_on,
            stale_messages: is_on,
            sleep_sets: is_on,
            source_sets: is_on,
            subsumption: is_on,
            held_replies: is_on,
            held_messages: is_on,
            pooled_replies: is_on,
            counted_quorums: is_on,
            answered_messages: is_on,
            optional_ends: is_on,
            collected_backups: is_on,
            merged_groups: is_on,
            step_memo: is_on,
            indexed_symmetry: is_on,
            separate_leaders: is_on,
            counted_replies: is_on,
            inert_steps: is_on,
            spent_budgets: is_on,
            request_ids: is_on,
            unused_nonces: is_on,
            idle_collector: is_on,
        }
    }
}

/// The live state of a search, shared with the thread that supervises it.
#[derive(Debug, Default)]
pub struct Progress {
    /// The number of states so far.
    pub state_count: AtomicU64,
    /// The number of transitions so far.
    pub transition_count: AtomicU64,
    /// The number of states that wait for their expansion.
    pub frontier_count: AtomicU64,
    /// The current depth.
    pub depth: AtomicU64,
    /// The least allocation that would pass the memory limit, or 0 without a limit.
    pub unavailable_bytes: AtomicUsize,
    /// Set once the engine has returned. The time limit does not cancel the report of its result.
    pub has_search_ended: AtomicBool,
    /// Set at the time limit or a signal, which also end the minimization of a trace.
    pub is_minimization_stopped: AtomicBool,
    state_limit: Option<u64>,
    is_stopped: AtomicBool,
    stop_reason: OnceLock<String>,
}

impl Progress {
    /// Creates counters that stop the search after about `state_limit` states.
    pub fn with_state_limit(state_limit: u64) -> Self {
        Self {
            state_limit: Some(state_limit),
            ..Self::default()
        }
    }

    /// Returns whether the search has explored more states than its limit.
    #[inline]
    pub fn has_reached_state_limit(&self) -> bool {
        self.state_limit.is_some_and(|limit| {
            limit < u64::MAX && self.state_count.load(Ordering::Relaxed) > limit
        })
    }

    /// Asks the engine to return an incomplete result, because of a time or memory limit.
    pub fn request_stop(&self, reason: impl Into<String>) {
        self.stop_reason.get_or_init(|| reason.into());
        self.is_stopped.store(true, Ordering::Release);
    }

    /// Returns why the engine must stop. Engines poll this often.
    #[inline]
    pub fn get_stop_reason(&self) -> Option<&String> {
        if self.has_reached_state_limit() {
            let limit = self.state_limit.unwrap_or_default();
            self.request_stop(format!("the limit of {limit} states was reached"));
        }
        let is_stopped = self.is_stopped.load(Ordering::Acquire);
        is_stopped.then(|| self.stop_reason.get()).flatten()
    }
}

/// The settings of one search.
#[derive(Clone, Debug)]
pub struct SearchOptions {
    /// The number of worker threads.
    pub thread_count: usize,
    /// The reductions.
    pub reductions: Reductions,
    /// The largest size of the fingerprint cache. A full cache costs time, never coverage.
    pub cache_bytes: usize,
    /// The length of the longest execution. Reaching it makes the result incomplete.
    pub depth_limit: usize,
    /// The most runs of silent steps of one node that the stateful engine defers in one state.
    /// Further silent steps count as visible, which is always sound.
    pub silent_run_limit: usize,
    /// The seed of the random engine.
    pub seed: u64,
    /// The number of schedules of the random engine.
    pub schedule_count: u64,
    /// The time for which a thread of the random engine sleeps after a schedule, over that of the schedule.
    pub idle_ratio: f64,
    /// Checks in every state that the fault-free continuation answers the requests.
    pub checks_livelock: bool,
    /// Continues after a violation and fills [`Exploration::outcomes`], for differential tests.
    pub collects_outcomes: bool,
    /// The file that the search resumes from, if it exists, and saves to.
    pub checkpoint: Option<CheckpointOptions>,
    /// The counters and the stop flag.
    pub progress: Arc<Progress>,
}

/// Where and how often a search saves its state.
#[derive(Clone, Debug)]
pub struct CheckpointOptions {
    /// The file.
    pub path: PathBuf,
    /// The least time between two saves.
    pub interval: std::time::Duration,
    /// Identifies the code and the scenario. A file with another key is ignored.
    pub key: u128,
}

impl Default for SearchOptions {
    fn default() -> Self {
        Self {
            thread_count: 1,
            reductions: Reductions::ALL,
            cache_bytes: 4 << 30,
            depth_limit: 10_000,
            silent_run_limit: 128,
            seed: 0,
            schedule_count: 1_000,
            idle_ratio: 0.0,
            checks_livelock: false,
            collects_outcomes: false,
            checkpoint: None,
            progress: Arc::default(),
        }
    }
}

/// A violation with the steps that lead to it from the initial state.
#[derive(Clone, Debug)]
pub struct Counterexample {
    /// The failed property.
    pub violation: Violation,
    /// The schedule. The last step fails, or the last state fails a quiescence check.
    pub steps: Vec<Step>,
}

/// What a search saw, for comparing engines.
#[derive(Clone, Debug, Default)]
pub struct Outcomes {
    /// The quiescent states.
    pub quiescent_states: Vec<crate::semantics::GlobalState>,
    /// The violations, with repeats.
    pub violations: Vec<Violation>,
}

/// The result of one search.
#[derive(Clone, Debug, Default)]
pub struct Exploration {
    /// The first violation.
    pub counterexample: Option<Counterexample>,
    /// Why the search did not cover everything within the budgets.
    pub incomplete_reason: Option<String>,
    /// The number of expanded states.
    pub state_count: u64,
    /// The number of transitions between them.
    pub transition_count: u64,
    /// The number of maximal executions that the engine ran, if it enumerates them.
    pub execution_count: Option<u64>,
    /// The length of the longest explored path.
    pub depth: u64,
    /// The largest number of messages in flight.
    pub peak_in_flight: usize,
    /// A schedule that reaches `peak_in_flight`.
    pub peak_steps: Vec<Step>,
    /// For each budget, the number of states in which it disabled a step.
    pub cutoff_counts: Vec<u64>,
    /// Whether the engine checked deadlocks, leaked frames and progress.
    pub has_checked_quiescence: bool,
    /// The names of the reductions that were on.
    pub reductions: Vec<&'static str>,
    /// Remarks for the report.
    pub notes: Vec<String>,
    /// The likely causes of an incomplete result, each with what to change.
    pub causes: Vec<String>,
    /// See [`SearchOptions::collects_outcomes`].
    pub outcomes: Outcomes,
}

impl Exploration {
    /// Creates the result of a search whose initial state fails.
    pub fn from_initial_violation(violation: Violation) -> Self {
        let mut exploration = Self::default();
        exploration.record_violation(violation, Vec::new);
        exploration
    }

    /// Keeps `violation`, with its schedule if it is the first.
    pub fn record_violation(
        &mut self,
        violation: Violation,
        list_steps: impl FnOnce() -> Vec<Step>,
    ) {
        if !self.outcomes.violations.contains(&violation) {
            self.outcomes.violations.push(violation.clone());
        }
        self.counterexample.get_or_insert_with(|| Counterexample {
            violation,
            steps: list_steps(),
        });
    }

    /// Counts one state in which the budgets of `cutoffs` disabled a step.
    #[inline]
    pub fn record_cutoffs(&mut self, mut cutoffs: BudgetMask) {
        while cutoffs != 0 {
            let index = cutoffs.trailing_zeros() as usize;
            if self.cutoff_counts.len() <= index {
                self.cutoff_counts.resize(index + 1, 0);
            }
            self.cutoff_counts[index] += 1;
            cutoffs &= cutoffs - 1;
        }
    }

    /// Adds the counters and outcomes of a worker's partial result.
    pub fn merge_counts(&mut self, other: &Self) {
        self.state_count += other.state_count;
        self.transition_count += other.transition_count;
        let budget_count = self.cutoff_counts.len().max(other.cutoff_counts.len());
        self.cutoff_counts.resize(budget_count, 0);
        for (total, count) in self.cutoff_counts.iter_mut().zip(&other.cutoff_counts) {
            *total += count;
        }
        self.outcomes
            .quiescent_states
            .extend_from_slice(&other.outcomes.quiescent_states);
        self.outcomes
            .violations
            .extend_from_slice(&other.outcomes.violations);
    }
}

/// Explains a result that the depth limit made incomplete.
pub(crate) fn describe_depth_limit(options: &SearchOptions) -> String {
    format!(
        "an execution is longer than the depth limit of {} steps",
        options.depth_limit
    )
}

/// Returns to the operating system what mimalloc, the allocator of `pavane check`, would keep for a while.
#[allow(unsafe_code)]
pub(crate) fn release_free_memory() {
    // SAFETY: the function has no precondition, and any thread may call it at any time.
    unsafe { libmimalloc_sys::mi_collect(true) }
}

/// The stack of each thread that runs user code. The analysis of stale messages also recurses over
/// the graph of a node's states.
pub(crate) const WORKER_STACK_BYTES: usize = 256 << 20;

/// The payload of the unwinding after the system has refused a thread.
pub(crate) struct ThreadError(pub String);

/// Returns the thread or the pool that `result` holds, or unwinds with a [`ThreadError`].
pub(crate) fn unwrap_thread<T>(result: Result<T, impl std::fmt::Display>) -> T {
    result.unwrap_or_else(|error| {
        let message = format!(
            "cannot start a thread: {error}; lower `--threads`, or raise `ulimit -v` or `ulimit -u`"
        );
        std::panic::resume_unwind(Box::new(ThreadError(message)))
    })
}

pub(crate) fn spawn_worker<'scope, R: Send + 'scope>(
    scope: &'scope std::thread::Scope<'scope, '_>,
    run: impl FnOnce() -> R + Send + 'scope,
) -> std::thread::ScopedJoinHandle<'scope, R> {
    let builder = std::thread::Builder::new().stack_size(WORKER_STACK_BYTES);
    unwrap_thread(builder.spawn_scoped(scope, run))
}

/// Runs user code outside a search, where the caller's stack may be small.
pub(crate) fn run_on_worker<R: Send>(run: impl FnOnce() -> R + Send) -> R {
    std::thread::scope(|scope| join_worker(spawn_worker(scope, run)))
}

/// Returns the result of `thread`, or continues its unwinding. A cancellation unwinds without a message,
/// whereas the end of the scope would print a panic.
pub(crate) fn join_worker<R>(thread: std::thread::ScopedJoinHandle<'_, R>) -> R {
    thread
        .join()
        .unwrap_or_else(|payload| std::panic::resume_unwind(payload))
}
