//! Seeded random schedules, for systems that are too large to search.
//!
//! A uniformly random scheduler spends its faults at once and delays nothing for long. So each
//! schedule draws its own rates (swarm testing, Groce et al., 2012), and passes through epochs in
//! which some nodes are slow and messages have fixed priorities (as in PCT, Burckhardt et al., 2010).

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::machine::ActionKind;
use crate::quiescence::{self, rank_step};
use crate::search::{Exploration, SearchOptions};
use crate::semantics::{EnabledStep, GlobalState, Input, Semantics, Step};
use crate::transitions::Transitions;
use crate::violation::Violation;

/// The interned bytes at which a worker starts a new transition layer.
const LAYER_BYTE_LIMIT: usize = 64 << 20;
const SLEEP_INTERVAL: Duration = Duration::from_millis(10);
/// Mandatory steps, then starts, timeouts, abandonments, restarts, and other faults.
const CLASS_COUNT: usize = 6;
const RESTART_CLASS: usize = 4;

/// The result of one schedule.
#[derive(Default)]
struct Schedule {
    steps: Vec<Step>,
    violation: Option<Violation>,
    /// The largest number of messages in flight, and the number of steps before it.
    peak: (usize, usize),
    /// The counts of states in which a budget disabled a step.
    counts: Exploration,
}

/// The scheduler's preferences for a while.
struct Epoch {
    seed: u64,
    /// Of every 16 nodes, the number that step only when no other can.
    slow_share: u64,
    has_fixed_priorities: bool,
}

impl Epoch {
    fn new(random: &mut ChaCha8Rng) -> Self {
        Self {
            seed: random.random(),
            slow_share: [0, 0, 2, 5, 8][random.random_range(0..5u32) as usize],
            has_fixed_priorities: random.random_ratio(1, 3),
        }
    }

    fn is_slow(&self, node: usize) -> bool {
        xxh3_64_with_seed(&(node as u64).to_le_bytes(), self.seed) % 16 < self.slow_share
    }
}

/// Orders the steps of one class.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Priority {
    High,
    Normal,
    Low,
}

/// When and where one schedule restarts nodes. Most bugs of recovery need a restart of a certain node soon after
/// it has stored or promised something, while the other nodes keep running.
struct RestartBias {
    /// Only the nodes of this group restart early. The others restart when nothing else is left.
    group: usize,
    /// One in this many of those nodes' steps is followed by a restart.
    period: u32,
}

impl RestartBias {
    /// Returns a bias for half of the schedules, if `state` allows a restart.
    fn draw_bias(
        random: &mut ChaCha8Rng,
        transitions: &Transitions,
        state: &GlobalState,
    ) -> Option<Self> {
        let can_restart = |&node: &usize| {
            let mut actions = transitions.get_details(state.nodes[node]).actions.iter();
            actions.any(|action| action.kind == ActionKind::Restart)
        };
        let nodes = Vec::from_iter((0..state.nodes.len()).filter(can_restart));
        let &node = nodes.choose(random)?;
        random.random_ratio(1, 2).then(|| Self {
            group: transitions.get_layout().nodes[node].group,
            period: draw_period(random, 32),
        })
    }
}

/// Draws a number from `1..=maximum` whose logarithm is about uniform.
fn draw_period(random: &mut ChaCha8Rng, maximum: usize) -> u32 {
    let bound = 2u32 << random.random_range(0..maximum.clamp(2, 1 << 20).ilog2());
    random.random_range(bound / 2..=bound)
}

fn get_class(transitions: &Transitions, state: &GlobalState, enabled: &EnabledStep<'_>) -> usize {
    let Input::Action(index) = enabled.step.input else {
        return if enabled.is_mandatory { 0 } else { 5 };
    };
    match transitions
        .get_details(state.nodes[enabled.step.node as usize])
        .actions[index as usize]
        .kind
    {
        ActionKind::Internal => 0,
        ActionKind::Start { .. } | ActionKind::Hinted => 1,
        ActionKind::Timeout => 2,
        ActionKind::Abandon | ActionKind::Collect => 3,
        ActionKind::Restart | ActionKind::Backup => RESTART_CLASS,
    }
}

/// Runs the schedule number `index`, which is the same on every transition layer.
fn run_schedule(transitions: &Transitions, options: &SearchOptions, index: u64) -> Schedule {
    let semantics = Semantics {
        records_coverage: true,
        ..Semantics::new(transitions)
    };
    let mut schedule = Schedule::default();
    schedule.violation = run_steps(&semantics, options, index, &mut schedule)
        .and_then(|state| quiescence::check_state(transitions, &state))
        .err();
    schedule
}

/// Like [`list_schedule_steps`], without the continuation of the last state, which adds no step to the
/// schedule.
pub(crate) fn list_steps_without_continuation(
    transitions: &Transitions,
    options: &SearchOptions,
    index: u64,
) -> Result<Vec<Step>, Violation> {
    let mut schedule = Schedule::default();
    run_steps(&Semantics::new(transitions), options, index, &mut schedule)?;
    Ok(schedule.steps)
}

/// Returns the steps of the schedule number `index`, or its violation.
pub(crate) fn list_schedule_steps(
    transitions: &Transitions,
    options: &SearchOptions,
    index: u64,
) -> Result<Vec<Step>, Violation> {
    let schedule = run_schedule(transitions, options, index);
    schedule.violation.map_or(Ok(schedule.steps), Err)
}

fn run_steps(
    semantics: &Semantics<'_>,
    options: &SearchOptions,
    index: u64,
    schedule: &mut Schedule,
) -> Result<GlobalState, Violation> {
    let transitions = semantics.transitions;
    let mut state = semantics.create_initial_state()?;
    let mut random = ChaCha8Rng::seed_from_u64(options.seed);
    random.set_stream(index);
    let periods = [(); CLASS_COUNT].map(|()| 4 * draw_period(&mut random, options.depth_limit / 8));
    let epoch_length = 4 * draw_period(&mut random, options.depth_limit / 8);
    let (mut epoch, nodes) = (Epoch::new(&mut random), &transitions.get_layout().nodes);
    let bias = RestartBias::draw_bias(&mut random, transitions, &state);
    while schedule.steps.len() < options.depth_limit && options.progress.get_stop_reason().is_none()
    {
        if random.random_ratio(1, epoch_length) {
            epoch = Epoch::new(&mut random);
        }
        let step_seed: u64 = random.random();
        let last_node = schedule.steps.last().map(|step| step.node);
        let restart_node = bias.as_ref().and_then(|bias| {
            last_node.filter(|&node| {
                nodes[node as usize].group == bias.group && random.random_ratio(1, bias.period)
            })
        });
        let mut best = [None::<((Priority, u64), EnabledStep<'_>)>; CLASS_COUNT];
        let cutoffs = semantics.visit_inputs(
            &state,
            |_| true,
            |enabled| {
                let class = get_class(transitions, &state, &enabled);
                let seed = if class == 0 && epoch.has_fixed_priorities {
                    epoch.seed
                } else {
                    step_seed
                };
                let node = enabled.step.node;
                let priority = match (class, &bias) {
                    (0, _) if epoch.is_slow(node as usize) => Priority::Low,
                    (RESTART_CLASS, _) if restart_node == Some(node) => Priority::High,
                    (RESTART_CLASS, Some(bias)) if nodes[node as usize].group != bias.group => {
                        Priority::Low
                    }
                    _ => Priority::Normal,
                };
                let rank = (priority, rank_step(transitions, enabled.step, seed));
                if best[class].is_none_or(|(best_rank, _)| rank < best_rank) {
                    best[class] = Some((rank, enabled));
                }
            },
        );
        schedule.counts.record_cutoffs(cutoffs);
        // While only slow nodes can step, time passes, so the optional steps get a fair chance.
        let is_idle = best[0].is_none_or(|((priority, _), _)| priority == Priority::Low);
        let draw_delay = |class: usize| match (class, best[class].map(|best| best.0.0)) {
            (0, _) if is_idle => random.random_range(0..4 * u64::from(periods[1]) * 1024),
            (0, _) => 1024,
            (_, Some(Priority::High)) => 0,
            (_, Some(Priority::Low)) => u64::MAX,
            _ => random.random_range(0..u64::from(periods[class]) * 1024),
        };
        let delays = std::array::from_fn::<_, CLASS_COUNT, _>(draw_delay);
        let classes = (0..CLASS_COUNT).filter(|&class| best[class].is_some());
        let Some((_, mut next)) = classes
            .min_by_key(|&class| delays[class])
            .and_then(|class| best[class])
        else {
            break;
        };
        if let Some(cause) = next.step.input.get_cause() {
            let outcomes =
                transitions.list_transitions(state.nodes[next.step.node as usize], cause);
            next.step.outcome = random.random_range(0..outcomes.len() as u32);
            next.transition = Some(&outcomes[next.step.outcome as usize]);
        }
        schedule.steps.push(next.step);
        semantics.apply_step(&mut state, &next)?;
        if state.network.len() > schedule.peak.0
            && semantics.count_in_flight(&state) > schedule.peak.0
        {
            schedule.peak = (semantics.count_in_flight(&state), schedule.steps.len());
        }
    }
    Ok(state)
}

/// Runs `options.schedule_count` schedules of at most `options.depth_limit` steps.
pub fn explore(transitions: &Transitions, options: &SearchOptions) -> Exploration {
    let (next_index, failed_index) = (AtomicU64::new(0), AtomicU64::new(u64::MAX));
    let (totals, peak) = (Mutex::new(Exploration::default()), Mutex::new((0, 0)));
    let run_worker = || {
        let (mut layer, mut idle_time) = (transitions.create_empty_copy(), Duration::ZERO);
        loop {
            let index = next_index.fetch_add(1, Ordering::Relaxed);
            let end = options
                .schedule_count
                .min(failed_index.load(Ordering::Relaxed));
            if index >= end || options.progress.get_stop_reason().is_some() {
                return transitions.import_coverage(&layer);
            }
            let start = Instant::now();
            let schedule = run_schedule(&layer, options, index);
            if schedule.violation.is_some() {
                failed_index.fetch_min(index, Ordering::Relaxed);
            }
            let step_count = schedule.steps.len() as u64;
            options
                .progress
                .state_count
                .fetch_add(step_count, Ordering::Relaxed);
            let mut totals = totals.lock().expect("no thread panics under this lock");
            totals.merge_counts(&schedule.counts);
            totals.transition_count += step_count;
            totals.depth = totals.depth.max(step_count);
            *totals.execution_count.get_or_insert(0) += 1;
            let mut peak = peak.lock().expect("no thread panics under this lock");
            *peak = (*peak).max((schedule.peak.0, u64::MAX - index));
            drop((totals, peak));
            if layer.count_state_bytes() > LAYER_BYTE_LIMIT {
                transitions.import_coverage(&layer);
                layer = transitions.create_empty_copy();
            }
            idle_time += start.elapsed().mul_f64(options.idle_ratio);
            while idle_time >= SLEEP_INTERVAL
                && failed_index.load(Ordering::Relaxed) == u64::MAX
                && options.progress.get_stop_reason().is_none()
            {
                std::thread::sleep(SLEEP_INTERVAL);
                idle_time -= SLEEP_INTERVAL;
            }
        }
    };
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(
            (0..options.thread_count).map(|_| crate::search::spawn_worker(scope, run_worker)),
        );
        threads.into_iter().for_each(crate::search::join_worker);
    });
    let mut result = totals
        .into_inner()
        .expect("no thread panics under this lock");
    (result.state_count, result.has_checked_quiescence) = (result.transition_count, true);
    let stop_reason = options.progress.get_stop_reason().cloned();
    result.incomplete_reason =
        stop_reason.or_else(|| Some("random schedules only sample the orderings".to_owned()));
    // The ids of a worker's layer mean nothing to the caller, so these schedules run again.
    let options = SearchOptions {
        progress: Default::default(),
        ..options.clone()
    };
    let (peak_in_flight, peak_index) = peak.into_inner().expect("no thread panics under this lock");
    if peak_in_flight > 0 {
        let mut schedule = run_schedule(transitions, &options, u64::MAX - peak_index);
        schedule.steps.truncate(schedule.peak.1);
        (result.peak_in_flight, result.peak_steps) = (schedule.peak.0, schedule.steps);
    }
    let index = failed_index.into_inner();
    if index != u64::MAX {
        let schedule = run_schedule(transitions, &options, index);
        result
            .notes
            .push(format!("schedule {index} of seed {} failed", options.seed));
        let violation = schedule.violation.unwrap_or_else(|| {
            let message = "a schedule failed, and passed when it ran again";
            Violation::new(crate::violation::ViolationKind::Nondeterminism, message)
        });
        result.record_violation(violation, || schedule.steps);
    }
    result
}

/// Estimates the base-10 logarithm of the number of maximal executions, by Knuth's method (1975):
/// the product of the branching factors along a uniformly random walk is an unbiased estimate.
pub fn estimate_ordering_count(transitions: &Transitions) -> Option<f64> {
    const WALK_COUNT: u64 = 24;
    const STEP_LIMIT: u64 = 400;
    let semantics = Semantics::new(transitions);
    let initial = semantics.create_initial_state().ok()?;
    let mut list = crate::semantics::StepList::default();
    let mut run_walk = |walk: u64| {
        let (mut state, mut logarithm) = (initial.clone(), 0.0);
        for index in 0..STEP_LIMIT {
            semantics.list_steps(&state, &mut list);
            let Some(next) = quiescence::select_step(&semantics, &list, walk * STEP_LIMIT + index)
            else {
                return Some(logarithm);
            };
            logarithm += (list.steps.len() as f64).log10();
            semantics.apply_step(&mut state, &next).ok()?;
        }
        None
    };
    let logarithms = (0..WALK_COUNT)
        .map(&mut run_walk)
        .collect::<Option<Vec<f64>>>()?;
    let largest = logarithms.iter().copied().fold(0.0, f64::max);
    let mean = logarithms
        .iter()
        .map(|value| 10f64.powf(value - largest))
        .sum::<f64>()
        / WALK_COUNT as f64;
    Some(largest + mean.log10())
}
