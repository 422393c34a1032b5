//! When replicated roles take their batches. It changes only timing, so it is not part of the state.

use crate::timing::Hint;
use crate::{Condition, Context, Member, Signal};
use std::time::Duration;

const BATCH_DUE: Signal = Signal::new("pacing.batch_due");

/// The next batches of a replicated role.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BatchSchedule {
    /// The earliest time of the next batch.
    pub next_time: Duration,
    /// The expected time from that batch to the following one; zero if the role was idle.
    pub period: Duration,
}

impl BatchSchedule {
    /// No input, output or timer is held for longer.
    pub const MAX_DELAY: Duration = Duration::from_millis(50);

    /// Returns the time until which the role's inputs and timers can wait, if it is after `now`.
    pub fn find_wake_time(&self, now: Duration) -> Option<Duration> {
        (self.next_time > now).then(|| self.next_time.min(now + Self::MAX_DELAY))
    }
}

/// Running totals of a replicated role's batches on one node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BatchCounts {
    /// The batches that the log has taken.
    pub taken_count: u64,
    /// The batches that it has committed.
    pub committed_count: u64,
    /// The messages, responses and events of the taken batches.
    pub output_count: u64,
}

/// 2^32 divided by the golden ratio. Its multiples spread any number of groups evenly over a period.
const PHASE_STEP: u32 = 0x9E37_79B9;

/// Returns the delay from `time` to a multiple of `interval`, shifted by the phase of `group_index`.
fn compute_aligned_delay(time: Duration, interval: Duration, group_index: usize) -> Duration {
    let (interval_ns, least_ns) = (interval.as_nanos(), interval.as_nanos() / 4);
    let phase_ns = (interval_ns * u128::from(PHASE_STEP.wrapping_mul(group_index as u32))) >> 32;
    match (time.as_nanos() + least_ns + phase_ns).checked_rem(interval_ns) {
        Some(past_ns) => Duration::from_nanos_u128(least_ns + interval_ns - past_ns),
        None => Duration::ZERO,
    }
}

#[derive(Default)]
pub(crate) struct Pacing {
    /// The wall-clock time at which the node's time was zero.
    pub epoch: Duration,
    pub schedule: BatchSchedule,
    pub batch_interval: Duration,
    /// By group index: whether the runtime holds the messages to that group's replicated role.
    held_groups: Vec<bool>,
}

impl Pacing {
    /// Whether the runtime holds the messages to `member`.
    pub fn is_held(&self, member: Member) -> bool {
        (member.get_group_index()).is_some_and(|index| self.held_groups.get(index) == Some(&true))
    }

    /// Returns the signal to notify, if the hold ends.
    pub fn set_held(&mut self, group_index: usize, is_held: bool) -> Option<Signal> {
        if group_index >= self.held_groups.len() {
            self.held_groups.resize(group_index + 1, false);
        }
        self.held_groups[group_index] = is_held;
        (!is_held).then(|| BATCH_DUE.with(&group_index))
    }
}

impl Context<'_> {
    /// Returns the time between batches that the runtime has chosen for this node's load, for use as a
    /// delay only. It is zero on a lightly loaded node.
    pub fn get_batch_interval(&self) -> Duration {
        match self.environment.read_timing_sample(Hint::BatchInterval) {
            Some(sample) => sample.select_duration(Duration::ZERO, BatchSchedule::MAX_DELAY),
            None => self.environment.pacing.batch_interval,
        }
    }

    /// Returns the delay to this group's next turn in a period of `interval`, for use as a delay only.
    /// It is between 0.25 and 1.25 intervals.
    ///
    /// Groups that repeat after a plain interval start together, or fall into step after a stall, and
    /// then queue for a disk or a processor that they share (journal/fleet-on-one-machine.md).
    pub fn align_interval(&self, interval: Duration) -> Duration {
        let environment = &*self.environment;
        if let Some(sample) = environment.read_timing_sample(Hint::Alignment(interval)) {
            return sample.select_duration(interval / 4, interval.saturating_add(interval / 4));
        }
        let time = environment.pacing.epoch + environment.read_clock();
        compute_aligned_delay(time, interval, environment.group_index)
    }

    /// Tells the runtime that the log, which is taking a batch of the replicated role, takes the next
    /// one after `align_interval(interval)` at the earliest. Until then, loaded peers hold their messages to the role.
    pub fn announce_batch_interval(&mut self, interval: Duration) {
        let (now, delay) = (self.environment.now, self.align_interval(interval));
        let next_time = self.get_deadline(delay);
        let schedule = &mut self.environment.pacing.schedule;
        let was_idle = now > schedule.next_time.saturating_add(interval / 2);
        *schedule = BatchSchedule {
            next_time,
            period: if was_idle { Duration::ZERO } else { interval },
        };
    }

    /// Holds unless `member` is replicated and its next batch is so far away that the runtime would
    /// hold a message to it. A frame that waits for this can put more into its message at no delay.
    ///
    /// It is a hint that only delays a step. The checker runs the step with both values, and a frame
    /// that blocks on it can continue at any time.
    pub fn is_batch_due(&self, member: Member) -> Condition {
        if let Some(index) = self.environment.read_hint(Hint::BatchDue(member), 2) {
            return (index == 0).into();
        }
        let is_held = self.environment.pacing.is_held(member);
        let held_index = member.get_group_index().filter(|_| is_held);
        held_index.map_or(Condition::Ready, |index| {
            BATCH_DUE.with(&index).until(false)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn groups_that_start_together_spread_over_the_period_and_keep_it() {
        let (start, interval) = (
            Duration::from_secs(1_800_000_000),
            Duration::from_millis(16),
        );
        let mut counts = [0; 16];
        for group_index in 0..64 {
            let delay = compute_aligned_delay(start, interval, group_index);
            assert!(delay > interval / 4 && delay <= interval * 5 / 4);
            counts[delay.as_millis() as usize % 16] += 1;
            let lateness = Duration::from_millis(3);
            let next_delay = compute_aligned_delay(start + delay + lateness, interval, group_index);
            assert_eq!(next_delay, interval - lateness);
        }
        assert!(
            counts.iter().all(|count| (3..=5).contains(count)),
            "{counts:?}"
        );
    }
}
