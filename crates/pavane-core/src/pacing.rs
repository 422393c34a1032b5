//! When replicated roles take their batches. It changes only timing, so it is not part of the state.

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

#[derive(Default)]
pub(crate) struct Pacing {
    pub schedule: BatchSchedule,
    /// By group index: whether the runtime holds the messages to that group's replicated role.
    held_groups: Vec<bool>,
}

impl Pacing {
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
    /// Tells the runtime that the log, which is taking a batch of the replicated role, takes the next
    /// one after `interval` at the earliest. Until then, loaded peers hold their messages to the role.
    pub fn announce_batch_interval(&mut self, interval: Duration) {
        let now = self.environment.now;
        let schedule = &mut self.environment.pacing.schedule;
        let was_idle = now > schedule.next_time.saturating_add(interval / 2);
        *schedule = BatchSchedule {
            next_time: now.saturating_add(interval),
            period: if was_idle { Duration::ZERO } else { interval },
        };
    }

    /// Holds unless `member` is replicated and its next batch is so far away that the runtime would
    /// hold a message to it. A frame that waits for this can put more into its message at no delay.
    ///
    /// In the checker it always holds. Put a `yield` directly before the `wait`, so that the checker
    /// explores the other steps that can run during it.
    pub fn is_batch_due(&self, member: Member) -> Condition {
        let held_groups = &self.environment.pacing.held_groups;
        let is_held = |&index: &usize| held_groups.get(index) == Some(&true);
        let held_index = member.get_group_index().filter(is_held);
        held_index.map_or(Condition::Ready, |index| {
            BATCH_DUE.with(&index).until(false)
        })
    }
}
