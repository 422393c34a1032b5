//! The periods and the durations of timers, which only the continuation compares.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::sync::RwLock;
use std::time::Duration;

use pavane_core::{
    Action, ActionKind, CheckedNode, FrameId, FrameStatus, Observations, PartId, Timing,
    TimingReads, TimingSample, TriggerKind, Wait, encode,
};
use xxhash_rust::xxh3::xxh3_64;

use super::armed_timers::take_durations;
use super::encoding::StateHeader;
use super::failover::Leadership;
use super::inspection::describe_frame;
use super::plan::get_procedure_key;
use super::steps::NodeAction;
use super::timing::{StepResult, enumerate_choices, enumerate_outcomes, visit_timings};
use super::waits::encode_frame_content;
use super::{SystemMachine, get_gather_key};
use crate::machine::{
    ArmedTimers, InterruptibleFrame, NodeInput, NodeTimers, Outcome, PlacementMask, TimerInfo,
    TimerKind,
};

/// The shortest and the longest duration of each statement or field that has armed a timer.
pub(crate) type DurationRanges = BTreeMap<u64, [u64; 2]>;

/// The durations that the steps of a replay have armed, in nanoseconds. If the states of a trace store none,
/// as up to version 0.6.0, the continuation gives each timer that is already armed the longest one of its site.
#[derive(Default)]
pub(crate) struct DurationTable(RwLock<DurationRanges>);

impl DurationTable {
    fn get_range(&self, site: u64) -> Option<[u64; 2]> {
        let ranges = self.0.read().expect("no thread panics under this lock");
        ranges.get(&site).copied()
    }

    fn get_longest(&self, site: u64) -> Duration {
        Duration::from_nanos(self.get_range(site).map_or(0, |range| range[1]))
    }

    fn add_duration(&self, site: u64, nanoseconds: u64) {
        let is_covered =
            |[shortest, longest]: [u64; 2]| (shortest..=longest).contains(&nanoseconds);
        if !self.get_range(site).is_some_and(is_covered) {
            let mut ranges = self.0.write().expect("no thread panics under this lock");
            let range = ranges.entry(site).or_insert([nanoseconds; 2]);
            *range = [range[0].min(nanoseconds), range[1].max(nanoseconds)];
        }
    }

    pub fn import_ranges(&self, ranges: &DurationRanges) {
        for (&site, range) in ranges {
            range.iter().for_each(|&end| self.add_duration(site, end));
        }
    }
}

/// Identifies a timer in all states of one process.
#[derive(borsh::BorshSerialize)]
pub(super) enum TimerKey<'a> {
    Start(Option<PartId>),
    Field(PartId, &'a [u8]),
    Timeout(FrameId, u8),
    Abandonment(FrameId),
}

impl TimerKey<'_> {
    pub fn compute_hash(&self, process_index: usize) -> u64 {
        let hash = xxh3_64(&encode(&(self, process_index)));
        match self {
            Self::Timeout(..) | Self::Abandonment(_) => hash | TimerInfo::FRAME_BIT,
            Self::Start(_) | Self::Field(..) => hash & !TimerInfo::FRAME_BIT,
        }
    }
}

pub(super) fn convert_to_nanoseconds(duration: Duration) -> u64 {
    duration.as_nanos().try_into().unwrap_or(u64::MAX)
}

fn compute_site(part: PartId, timeout_slot: Option<u8>) -> u64 {
    part.0.wrapping_add(timeout_slot.map_or(256, u64::from))
}

/// Lists the site, the key and the duration of each timeout and `Timer` that a step has armed.
pub(super) fn list_started_timers(
    observations: &Observations,
) -> impl Iterator<Item = (u64, TimerKey<'_>, Duration)> {
    let timeouts = (observations.started_timeouts.iter()).map(|&(part, frame, slot, duration)| {
        (
            compute_site(part, Some(slot)),
            TimerKey::Timeout(frame, slot),
            duration,
        )
    });
    let fields = (observations.started_timers.iter()).map(|(part, key, duration)| {
        (
            compute_site(*part, None),
            TimerKey::Field(*part, key),
            *duration,
        )
    });
    timeouts.chain(fields)
}

/// Lists the key of each `Timer` to which a step has moved another one, and the key of that if it has any.
pub(super) fn list_moved_timers(
    observations: &Observations,
) -> impl Iterator<Item = (TimerKey<'_>, Option<TimerKey<'_>>)> {
    (observations.moved_timers.iter().flatten()).map(|(part, key, origin)| {
        let origin = origin.map(|origin| TimerKey::Field(origin, key));
        (TimerKey::Field(*part, key), origin)
    })
}

/// Returns the longest period or interval of the procedure that `start` starts, without slow disks.
fn measure_period(node: &mut CheckedNode, start: &Action) -> Duration {
    let mut period = None;
    visit_timings(|timing| {
        node.set_timing(Timing {
            sample: TimingSample::Minimum,
            ..timing
        });
        period = period.max(node.get_start_interval(start));
        node.get_timing_reads()
    });
    node.set_timing(Timing::default());
    period.unwrap_or_default()
}

/// Lists the states of the current process of a node and of those that it has replaced.
pub(super) fn list_processes(state: &[u8]) -> Vec<Vec<u8>> {
    [
        vec![state.to_vec()],
        StateHeader::split_state(state).0.old_processes,
    ]
    .concat()
}

impl SystemMachine {
    /// Adds the durations that a step has armed under `timing` to the table of the scenario.
    pub(super) fn record_durations(&self, observations: &Observations, timing: Timing) {
        if !self.scenario.omits_durations {
            return;
        }
        // In the first variant, the combination also selects samples.
        let has_other_samples = self.scenario.has_independent_samples() && timing.combination > 0;
        if timing.sample == TimingSample::Minimum && !has_other_samples && !timing.has_longest_draws
        {
            for (site, _, duration) in list_started_timers(observations) {
                (self.scenario.durations).add_duration(site, convert_to_nanoseconds(duration));
            }
        }
    }

    fn is_omitted_start(&self, action: &Action) -> bool {
        matches!(
            action.kind,
            ActionKind::StartOnTimer | ActionKind::StartOnCondition
        ) && (action.part)
            .is_some_and(|part| self.plan.procedures[&get_procedure_key(part)].is_omitted)
    }

    /// Returns the kind and the key of the timer of `action`, and its duration at the rank of node `index` and at none.
    fn inspect_timer<'a>(
        &self,
        index: usize,
        header: &StateHeader,
        node: &mut CheckedNode,
        action: &'a Action,
    ) -> Option<(TimerKind, TimerKey<'a>, [Duration; 2])> {
        let (part, slot) = (action.part.map(|part| part.id), action.get_timeout_slot());
        let armed = match (action.get_timer_key(), slot) {
            (Some(key), _) => Some((TimerKind::Field, TimerKey::Field(part?, key))),
            (_, Some(slot)) if action.kind == ActionKind::Sleep => {
                Some((TimerKind::Sleep, TimerKey::Timeout(action.frame?, slot)))
            }
            (_, Some(slot)) => Some((TimerKind::Timeout, TimerKey::Timeout(action.frame?, slot))),
            _ => None,
        };
        if let Some((kind, key)) = armed {
            let durations = match self.plan.has_durations {
                true => [Some(self.get_own_rank(index)), None]
                    .map(|rank| header.durations.get_duration(node, &key, rank)),
                false => {
                    [self.scenario
                        .durations
                        .get_longest(compute_site(part?, slot)); 2]
                }
            };
            return Some((kind, key, durations));
        }
        let (kind, duration) = match action.kind {
            ActionKind::StartOnTimer => (TimerKind::Periodic, measure_period(node, action)),
            ActionKind::StartOnCondition => (TimerKind::Condition, measure_period(node, action)),
            ActionKind::Retransmit => (TimerKind::Retransmission, node.get_retransmit_interval()),
            ActionKind::Abandon => (
                TimerKind::Abandonment,
                node.get_reclamation_settings().abandon_timeout,
            ),
            _ => return None,
        };
        Some((
            kind,
            action
                .frame
                .map_or(TimerKey::Start(part), TimerKey::Abandonment),
            [duration; 2],
        ))
    }

    /// See [`Machine::list_timers`](crate::machine::Machine::list_timers).
    pub(super) fn inspect_timers(&self, index: usize, state: &[u8]) -> NodeTimers {
        let (mut result, mut action_offset) = (NodeTimers::default(), 0);
        let member_indices = self.plan.list_member_indices(index);
        for (process_index, process) in list_processes(state).iter().enumerate() {
            let history = StateHeader::split_state(process).0.history;
            self.ancestry
                .add_history(&history.regions, member_indices, &mut result);
            if super::failures::has_failed(process) {
                continue;
            } else if process_index == 1 {
                action_offset = self.inspect_leaders(index, state).actions.len();
            }
            self.read_node(index, process, |header, node| {
                self.add_frame_timers(node, &mut result.reclamation);
                let mut contents = BTreeMap::new();
                for status in node.list_frames() {
                    result.has_loop |= status.frame.is_some_and(|frame| frame.is_in_loop());
                    (result.frames).extend(
                        self.must_end(index, &status)
                            .then(|| get_gather_key(status.id)),
                    );
                    if self.plan.layout.tracks_interruptions && self.plan.is_inside_region(&status)
                    {
                        result.interruptible_frames.push(InterruptibleFrame {
                            id: get_gather_key(status.id),
                            interruptions: self.ancestry.list_excuses(status.id, member_indices),
                            description: describe_frame(&status),
                        });
                    }
                    contents.insert(status.id, encode_frame_content(&status));
                }
                let actions = self.list_actions(index, &header, node);
                result.has_unbounded_wait |=
                    has_unbounded_wait(node, &actions, header.pending_requests.len(), |status| {
                        self.must_end(index, status)
                    });
                for (action, action_index) in actions.iter().zip(action_offset..) {
                    if matches!(action, NodeAction::Core(action) if self.is_omitted_start(action)) {
                        result.omitted_actions.push(action_index);
                    } else if let NodeAction::Core(action) = action
                        && let Some((kind, key, [duration, unranked_duration])) =
                            self.inspect_timer(index, &header, node, action)
                    {
                        let key = key.compute_hash(process_index);
                        let hash_class = |frame| {
                            xxh3_64(&encode(&(contents.get(&frame), action.get_timeout_slot())))
                        };
                        let class = action.frame.map_or(key, hash_class);
                        result.timers.push(TimerInfo {
                            action: action_index,
                            key,
                            class,
                            kind,
                            duration,
                            unranked_duration,
                        });
                    }
                }
                action_offset += actions.len();
            });
        }
        result
    }

    /// Runs `input` once, in one process of node `index`.
    fn run_timed_step(
        &self,
        index: usize,
        (process_index, state): (usize, &[u8]),
        input: NodeInput<'_>,
        choices: &[usize],
        timing: Timing,
    ) -> (StepResult, StepTimers) {
        self.modify_node(index, state, |header, node| {
            node.set_choices(choices);
            node.set_timing(timing);
            let mut armed = StepTimers::default();
            let result = self.finish_step(index, header, node, |step, node| {
                node.set_tracing(true);
                step.run_input(node, input);
                step.handle_outputs(node);
                armed = collect_armed_timers(node, process_index);
            });
            (result, armed)
        })
    }

    /// See [`Machine::run_idle_input`](crate::machine::Machine::run_idle_input).
    pub(super) fn run_idle_step(
        &self,
        index: usize,
        state: &[u8],
        input: NodeInput<'_>,
        placement: PlacementMask,
    ) -> Option<Vec<(Outcome, ArmedTimers)>> {
        let header = StateHeader::split_state(state).0;
        if header.leadership != Leadership::Exclusive
            || self.plan.layout.has_clock
            || !header.old_processes.is_empty()
            || self.find_losable_request(input).is_some()
        {
            return None;
        }
        let (timing, mut results) = (self.create_idle_timing(index, placement), Vec::new());
        enumerate_choices(|choices| {
            let run_step = |has_longest_draws| {
                self.run_timed_step(
                    index,
                    (0, state),
                    input,
                    choices,
                    Timing {
                        has_longest_draws,
                        ..timing
                    },
                )
            };
            let combine_timers = |shortest: &StepTimers, longest: &StepTimers| {
                let get_longest =
                    |key| (longest.started.get(key)).map_or(Duration::ZERO, |entry| entry.0);
                let started = (shortest.started.iter())
                    .map(|(key, entry)| (*key, [entry.0, entry.0.max(get_longest(key))]));
                ArmedTimers {
                    started: started.collect(),
                    moved: shortest.moved.clone(),
                }
            };
            let ((outcome, option_counts, reads, _), armed) = run_step(false);
            let may_draw =
                reads.has_sample || armed.started.values().any(|&(_, is_constant)| !is_constant);
            match may_draw.then(|| run_step(true)) {
                Some(((other, ..), longest)) if differ_only_in_durations(&other, &outcome) => {
                    results.push((outcome, combine_timers(&armed, &longest)))
                }
                other => {
                    results.push((outcome, combine_timers(&armed, &armed)));
                    results.extend(
                        other.map(|(result, armed)| (result.0, combine_timers(&armed, &armed))),
                    );
                }
            }
            (None, option_counts)
        });
        Some(results)
    }

    /// See [`Machine::list_armed_timers`](crate::machine::Machine::list_armed_timers).
    pub(super) fn measure_armed_timers(
        &self,
        index: usize,
        state: &[u8],
        mut input: NodeInput<'_>,
        next_state: &[u8],
        placement: PlacementMask,
    ) -> ArmedTimers {
        let [sources, targets] = [state, next_state].map(list_processes);
        let mut process_index = (1..sources.len())
            .find(|&i| sources[i] != targets[i])
            .unwrap_or(0);
        if let NodeInput::Action(action) = input {
            if let Some((old_index, action)) = self.find_old_action(index, state, action) {
                (process_index, input) = (old_index + 1, NodeInput::Action(action));
            } else if self.find_deposed_action(index, state, action).is_some() {
                return ArmedTimers::default();
            }
        }
        let (source, target) = (&sources[process_index], &targets[process_index]);
        if let NodeInput::Message(bytes) = input
            && !super::failover::list_deposed_leaders(source).is_empty()
            && self.classify_envelope(index, source, bytes) != crate::machine::Readiness::Ready
        {
            return ArmedTimers::default();
        }
        let run_step = |choices: &[usize], timing| {
            let ((outcome, option_counts, reads, _), armed) =
                self.run_timed_step(index, (process_index, source), input, choices, timing);
            let is_match = outcome.violation.is_none()
                && outcome.excluded_placements & placement == 0
                && StateHeader::split_state(&outcome.state).1 == StateHeader::split_state(target).1;
            (is_match.then_some(armed), option_counts, reads)
        };
        let (mut ranges, mut matching_sample) = (BTreeMap::<_, [Duration; 2]>::new(), None);
        let mut moved = None;
        enumerate_outcomes(|choices, timing| {
            if matching_sample.is_some_and(|sample| sample != timing.sample) {
                return (None, Vec::new(), TimingReads::default());
            }
            let (armed, option_counts, reads) = run_step(choices, timing);
            matching_sample = matching_sample.or(armed.as_ref().map(|_| timing.sample));
            let longest = LazyCell::new(|| {
                run_step(
                    choices,
                    Timing {
                        has_longest_draws: true,
                        ..timing
                    },
                )
                .0
            });
            moved = moved
                .take()
                .or(armed.as_ref().map(|armed| armed.moved.clone()));
            for (key, (duration, is_constant)) in armed.into_iter().flat_map(|armed| armed.started)
            {
                if ranges
                    .get(&key)
                    .is_none_or(|&[shortest, _]| duration < shortest)
                {
                    let other =
                        (!is_constant).then(|| Some(longest.as_ref()?.started.get(&key)?.0));
                    ranges.insert(
                        key,
                        [duration, duration.max(other.flatten().unwrap_or_default())],
                    );
                }
            }
            (None, option_counts, reads)
        });
        ArmedTimers {
            started: ranges.into_iter().collect(),
            moved: moved.unwrap_or_default(),
        }
    }
}

fn differ_only_in_durations(left: &Outcome, right: &Outcome) -> bool {
    left == right || {
        let mut outcomes = [left.clone(), right.clone()];
        outcomes
            .iter_mut()
            .for_each(|next| _ = take_durations(next));
        outcomes[0] == outcomes[1]
    }
}

/// The [`ArmedTimers`] of one run of a step.
#[derive(Default)]
struct StepTimers {
    /// Maps each key to its duration, and whether that is a constant.
    started: BTreeMap<u64, (Duration, bool)>,
    moved: Vec<[u64; 2]>,
}

fn collect_armed_timers(node: &CheckedNode, process_index: usize) -> StepTimers {
    let (timeout, observations) = (
        node.get_reclamation_settings().abandon_timeout,
        node.get_observations(),
    );
    let timers =
        list_started_timers(observations).map(|(_, key, duration)| (key, (duration, false)));
    let abandonments = (observations.activities.iter())
        .map(|activity| (TimerKey::Abandonment(activity.name.frame), (timeout, true)));
    let hash_key = |key: TimerKey<'_>| key.compute_hash(process_index);
    let started = timers.chain(abandonments);
    StepTimers {
        started: started.map(|(key, value)| (hash_key(key), value)).collect(),
        moved: (list_moved_timers(observations))
            .filter_map(|(key, origin)| Some([key, origin?].map(hash_key)))
            .collect(),
    }
}

/// See [`NodeTimers::has_unbounded_wait`]. `node` has `actions` and `request_count` unanswered requests.
fn has_unbounded_wait(
    node: &CheckedNode,
    actions: &[NodeAction],
    request_count: usize,
    must_end: impl Fn(&FrameStatus<'_>) -> bool,
) -> bool {
    let has_deadline = |frame| {
        actions.iter().any(|action| {
            matches!(action, NodeAction::Core(action) if action.frame == Some(frame)
            && (action.kind == ActionKind::Abandon || action.get_timeout_slot().is_some()))
        })
    };
    let is_request = |status: &FrameStatus<'_>| {
        status
            .part
            .trigger
            .is_some_and(|trigger| matches!(trigger.kind, TriggerKind::Request(_)))
    };
    let is_unbounded = |status: FrameStatus<'_>| {
        (request_count > 0 || must_end(&status))
            && (status.frame.is_some_and(|frame| frame.is_in_loop())
                || status.wait != Wait::Children && !has_deadline(status.id))
    };
    node.list_frames().filter(is_request).count() < request_count
        || node.list_frames().any(is_unbounded)
}
