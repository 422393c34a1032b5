//! The virtual clock of a continuation: the deadline of each timer, and the cycles that it can skip.

use std::collections::HashMap;
use std::time::Duration;

use foldhash::fast::FixedState;

use crate::machine::{TimerInfo, TimerKind};

/// The resolution of the clock. No timer is shorter, so every cycle takes time.
pub(super) const TICK: Duration = Duration::from_micros(1);
/// The number of earlier visits of a state with which a visit is compared for a skip.
const COMPARED_VISIT_COUNT: usize = 64;

/// Nanoseconds since the start of the continuation. `Duration::MAX` is a valid period.
pub(super) type Time = u128;

/// A node, and a [`TimerInfo::key`].
type TimerId = (u32, u64);

#[derive(Clone, Copy)]
pub(super) struct Deadline {
    pub time: Time,
    /// The number of events before the timer was armed.
    pub event_index: usize,
    /// See [`TimerInfo::class`]. The key stands for it until the timer has been enabled.
    class: u64,
    /// The number of events before the timer was last enabled.
    enabled_index: Option<usize>,
}

/// The clock at one visit of a state.
struct Visit {
    time: Time,
    event_count: usize,
    deadlines: Vec<(TimerId, Deadline)>,
}

impl Visit {
    /// Lists the node, class and remaining time of the timers that `is_selected` accepts.
    fn list_remaining_times(&self, is_selected: impl Fn(TimerId) -> bool) -> Vec<(u32, u64, Time)> {
        let selected = self.deadlines.iter().filter(|(id, _)| is_selected(*id));
        let mut times = Vec::from_iter(selected.map(|(id, deadline)| {
            (
                id.0,
                deadline.class,
                deadline.time.saturating_sub(self.time),
            )
        }));
        times.sort_unstable();
        times
    }
}

/// A part of a run after which the state and the remaining time of every timer are as before it.
#[derive(Clone, Copy)]
pub(super) struct Cycle {
    /// The number of steps before its latest traversal.
    pub step_index: usize,
    /// The numbers of steps before and after its first traversal.
    pub first_traversal: [usize; 2],
    pub traversal_count: usize,
}

#[derive(Default)]
pub(super) struct Clock {
    pub now: Time,
    /// The number of steps and other changes of deadlines.
    event_count: usize,
    /// The time of each of those. A skip moves the events that it repeats to their last repetition.
    event_times: Vec<Time>,
    deadlines: HashMap<TimerId, Deadline, FixedState>,
    /// By the hash of the state's content.
    visits: HashMap<u128, Vec<Visit>, FixedState>,
    /// By that hash and the hash of the remaining times.
    cycles: HashMap<(u128, u128), Cycle, FixedState>,
}

fn convert_duration(duration: Duration) -> Time {
    duration.max(TICK).as_nanos()
}

impl Clock {
    /// Records an event at `node` that arms `timers`, and returns its index.
    pub fn arm_timers(&mut self, node: u32, timers: &[(u64, Duration)]) -> usize {
        self.event_count += 1;
        self.event_times.push(self.now);
        for &(key, duration) in timers {
            let deadline = Deadline {
                time: self.now + convert_duration(duration),
                event_index: self.event_count,
                class: key,
                enabled_index: None,
            };
            self.deadlines.insert((node, key), deadline);
        }
        self.event_count
    }

    /// Gives the first key of each of `moves` at `node` the deadline of the second, as part of the next event.
    pub fn move_timers(&mut self, node: u32, moves: &[[u64; 2]]) {
        let find_deadline =
            |&[key, origin]: &[u64; 2]| (key, self.deadlines.get(&(node, origin)).copied());
        for (key, deadline) in Vec::from_iter(moves.iter().map(find_deadline)) {
            // A timer without a deadline has the duration with which the run began.
            self.deadlines.remove(&(node, key));
            let moved = deadline.map(|deadline| Deadline {
                event_index: self.event_count + 1,
                class: key,
                enabled_index: None,
                ..deadline
            });
            self.deadlines
                .extend(moved.map(|moved| ((node, key), moved)));
        }
    }

    /// Returns the deadline of `timer`, which the current state of `node` enables.
    pub fn get_deadline(&mut self, node: u32, timer: &TimerInfo) -> Deadline {
        let deadline = (self.deadlines.entry((node, timer.key))).or_insert_with(|| Deadline {
            time: match timer.kind {
                TimerKind::Condition => self.now,
                TimerKind::Periodic | TimerKind::Field => convert_duration(timer.duration),
                _ => self.now + convert_duration(timer.duration),
            },
            event_index: self.event_count,
            class: timer.class,
            enabled_index: None,
        });
        (deadline.class, deadline.enabled_index) = (timer.class, Some(self.event_count));
        *deadline
    }

    /// Returns the time of the event that [`Self::arm_timers`] has given `event_index`.
    pub fn get_event_time(&self, event_index: usize) -> Time {
        self.event_times[event_index - 1]
    }

    /// Returns whether the timer `key` of `node` is armed and not yet due.
    pub fn is_pending(&self, node: u32, key: u64) -> bool {
        (self.deadlines.get(&(node, key))).is_some_and(|deadline| deadline.time > self.now)
    }

    /// Makes the next visit record the armed timer `key` of `node`, which has no action.
    pub fn enable_timer(&mut self, node: u32, key: u64, class: u64) {
        if let Some(deadline) = self.deadlines.get_mut(&(node, key)) {
            (deadline.class, deadline.enabled_index) = (class, Some(self.event_count));
        }
    }

    /// Forgets the visits, because something that they do not record has changed.
    pub fn clear_visits(&mut self) {
        self.visits.clear();
        self.cycles.clear();
    }

    /// Records a visit of the state with `content_hash`, whose deadlines were just read, and returns the
    /// cycle that it closes.
    ///
    /// If the run since an earlier visit has restored the remaining time of each timer that it has
    /// armed, it can repeat until one of the others is due. The clock skips those repetitions.
    pub fn visit_state(&mut self, content_hash: u128, step_count: usize) -> Option<Cycle> {
        let (now, event_count) = (self.now, self.event_count);
        let is_enabled = |deadline: &Deadline| deadline.enabled_index == Some(event_count);
        (self.deadlines)
            .retain(|id, deadline| id.1 & TimerInfo::FRAME_BIT == 0 || is_enabled(deadline));
        let pending = (self.deadlines.iter())
            .filter(|(_, deadline)| is_enabled(deadline) || deadline.time > now);
        let visit = Visit {
            time: now,
            event_count,
            deadlines: pending.map(|(&id, &deadline)| (id, deadline)).collect(),
        };
        let times = pavane_core::encode(&visit.list_remaining_times(|_| true));
        let key = (content_hash, xxhash_rust::xxh3::xxh3_128(&times));
        let first = Cycle {
            step_index: step_count,
            first_traversal: [step_count; 2],
            traversal_count: 0,
        };
        let entry = self.cycles.entry(key).or_insert(first);
        if entry.traversal_count == 1 {
            entry.first_traversal[1] = step_count;
        }
        let cycle = (entry.traversal_count > 0).then_some(*entry);
        (entry.step_index, entry.traversal_count) = (step_count, entry.traversal_count + 1);
        let mut visits = self.visits.remove(&content_hash).unwrap_or_default();
        let mut recent = visits.iter().rev().take(COMPARED_VISIT_COUNT);
        if let Some((event_count, time)) = recent
            .find_map(|earlier| Some((earlier.event_count, self.measure_skip(earlier, &visit)?)))
        {
            self.now += time;
            let armed = self
                .deadlines
                .values_mut()
                .filter(|deadline| deadline.event_index > event_count);
            armed.for_each(|deadline| deadline.time += time);
            (self.event_times[event_count..].iter_mut()).for_each(|event| *event += time);
        }
        visits.push(visit);
        self.visits.insert(content_hash, visits);
        cycle
    }

    /// Returns the time of the repetitions of the run from `earlier` to `current` that end before any
    /// timer that it has not armed is due, if there are any.
    fn measure_skip(&self, earlier: &Visit, current: &Visit) -> Option<Time> {
        let is_armed = |id| {
            (self.deadlines.get(&id))
                .is_none_or(|deadline| deadline.event_index > earlier.event_count)
        };
        let untouched = current
            .deadlines
            .iter()
            .filter(|(_, deadline)| deadline.event_index <= earlier.event_count);
        let next_time = untouched.map(|(_, deadline)| deadline.time).min()?;
        let period = current.time - earlier.time;
        let repetition_count = next_time
            .checked_sub(current.time + 1)?
            .checked_div(period)?;
        (repetition_count > 0
            && earlier.list_remaining_times(is_armed) == current.list_remaining_times(is_armed))
        .then_some(repetition_count * period)
    }
}
