//! Chooses when a node writes to the leaders of other groups. It performs no I/O.
//!
//! A leader that takes one batch in each interval answers nothing before its next batch, so what
//! reaches it earlier only costs both sides a socket call. It announces that time, and its peers
//! write once, shortly before it (journal/batch-schedule.md).

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use pavane_core::BatchSchedule;

/// The estimate of a clock offset moves toward a higher sample by the inverse of this.
const OFFSET_SMOOTHING: i64 = 128;
/// An announcement comes with the answers to the last batch, and so may be too late for the next one.
const PREDICTED_BATCH_COUNT: u32 = 3;
/// The deadlines within this time share a turn.
const MIN_TURN_INTERVAL: Duration = Duration::from_micros(500);

/// A leader's [`BatchSchedule`], in microseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Announcement {
    /// The leader's clock.
    time_us: u64,
    /// From `time_us` to the next batch.
    delay_us: u16,
    /// From that batch to the following one, or 0 if none is expected.
    period_us: u16,
    /// How long before a batch a peer must write for its output to be in time.
    lead_time_us: u16,
}

impl Announcement {
    /// Returns `None` unless the next batch is between `now` and [`BatchSchedule::MAX_DELAY`] later.
    pub fn new(schedule: BatchSchedule, lead_time: Duration, now: Duration) -> Option<Self> {
        let convert = |duration: Duration| {
            (duration <= BatchSchedule::MAX_DELAY).then_some(duration.as_micros() as u16)
        };
        Some(Self {
            time_us: now.as_micros() as u64,
            delay_us: convert(schedule.next_time.saturating_sub(now)).filter(|&delay| delay > 0)?,
            period_us: convert(schedule.period)?,
            lead_time_us: convert(lead_time)?,
        })
    }
}

struct Leader {
    group_index: usize,
    /// This node's clock minus the leader's, plus the least delay of a packet. A paced node reads a
    /// packet up to milliseconds after its arrival, so only the lowest samples are exact.
    offset_us: i64,
    /// On this node's clock.
    schedule: BatchSchedule,
    lead_time: Duration,
    /// The deadline for which the output was last released.
    served_deadline: Duration,
    is_held: bool,
    is_due: bool,
}

impl Leader {
    /// Returns the latest time for a write that reaches the next batch that has had none.
    fn find_deadline(&self) -> Option<Duration> {
        let BatchSchedule { next_time, period } = self.schedule;
        (0..PREDICTED_BATCH_COUNT)
            .map(|index| (next_time + period * index).saturating_sub(self.lead_time))
            .find(|&deadline| deadline > self.served_deadline + period / 2)
    }
}

#[derive(Default)]
pub(crate) struct Schedules {
    /// By node index, and at most one for each group.
    leaders: HashMap<usize, Leader>,
    next_deadline: Option<Duration>,
    last_update: Duration,
    /// The longest recent time between two updates. A busy node's turns exceed its pacing interval.
    longest_gap: Duration,
}

impl Schedules {
    pub fn handle_announcement(
        &mut self,
        node_index: usize,
        group_index: usize,
        announcement: Announcement,
        now: Duration,
    ) {
        let sample_us = (now.as_micros() as i64).saturating_sub_unsigned(announcement.time_us);
        if !self.leaders.contains_key(&node_index) {
            let mut previous = self
                .leaders
                .extract_if(|_, leader| leader.group_index == group_index);
            let leader = Leader {
                group_index,
                offset_us: sample_us,
                schedule: BatchSchedule::default(),
                lead_time: Duration::ZERO,
                served_deadline: Duration::ZERO,
                is_due: false,
                is_held: previous.any(|(_, leader)| leader.is_held),
            };
            self.leaders.insert(node_index, leader);
        }
        let leader = self.leaders.get_mut(&node_index).expect("it was inserted");
        let excess_us = sample_us.saturating_sub(leader.offset_us).max(0);
        let age_us = excess_us - excess_us / OFFSET_SMOOTHING;
        leader.offset_us = sample_us - age_us;
        leader.lead_time = Duration::from_micros(announcement.lead_time_us.into());
        leader.schedule = BatchSchedule {
            next_time: (now + Duration::from_micros(announcement.delay_us.into()))
                .saturating_sub(Duration::from_micros(age_us as u64)),
            period: Duration::from_micros(announcement.period_us.into()),
        };
    }

    /// Holds the output to each leader that has announced a batch, except in the last turn that is in
    /// time for that batch. Calls `report(group_index, is_held)` for each change.
    pub fn update_holds(
        &mut self,
        now: Duration,
        turn_interval: Duration,
        mut report: impl FnMut(usize, bool),
    ) {
        let turn_interval = turn_interval.max(MIN_TURN_INTERVAL);
        let gap = now - std::mem::replace(&mut self.last_update, now);
        self.longest_gap = gap.min(3 * turn_interval).max(self.longest_gap * 7 / 8);
        let next_turn = now + turn_interval.max(self.longest_gap);
        self.next_deadline = None;
        for leader in self.leaders.values_mut() {
            let deadline = leader.find_deadline();
            let held_until = deadline.filter(|&deadline| next_turn < deadline);
            leader.is_due = deadline != held_until;
            if let Some(deadline) = held_until {
                self.next_deadline = Some(self.next_deadline.unwrap_or(deadline).min(deadline));
            } else if let Some(deadline) = deadline {
                leader.served_deadline = deadline.max(now);
            }
            if std::mem::replace(&mut leader.is_held, held_until.is_some()) != leader.is_held {
                report(leader.group_index, leader.is_held);
            }
        }
    }

    pub fn is_held(&self, node_index: usize) -> bool {
        let leader = self.leaders.get(&node_index);
        leader.is_some_and(|leader| leader.is_held)
    }

    /// Whether this turn is the last one before a batch of the leader at `node_index`.
    pub fn is_due(&self, node_index: usize) -> bool {
        let leader = self.leaders.get(&node_index);
        leader.is_some_and(|leader| leader.is_due)
    }

    /// Returns the latest time for the next [`Self::update_holds`].
    pub fn get_next_deadline(&self) -> Option<Duration> {
        self.next_deadline
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GROUP: usize = 7;

    fn from_ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    /// Announces a batch in 20 ms, from a leader whose clock is an hour ahead.
    fn announce(schedules: &mut Schedules, node: usize, sent_ms: u64, read_ms: u64, period: u64) {
        let now = from_ms(3_600_000 + sent_ms);
        let schedule = BatchSchedule {
            next_time: now + from_ms(20),
            period: from_ms(period),
        };
        let announcement = Announcement::new(schedule, from_ms(3), now).unwrap();
        schedules.handle_announcement(node, GROUP, announcement, from_ms(read_ms));
    }

    /// Runs a turn each millisecond, and lists the times at which the hold changes.
    fn list_changes(schedules: &mut Schedules, start_ms: u64) -> Vec<(u64, bool)> {
        let mut changes = Vec::new();
        schedules.last_update = from_ms(start_ms);
        for time_ms in start_ms..start_ms + 100 {
            schedules.update_holds(from_ms(time_ms), from_ms(1), |group_index, is_held| {
                assert_eq!(group_index, GROUP);
                changes.push((time_ms, is_held));
            });
        }
        changes
    }

    #[test]
    fn hold_ends_for_one_turn_before_each_predicted_batch() {
        let mut schedules = Schedules::default();
        announce(&mut schedules, 1, 0, 0, 0);
        assert_eq!(list_changes(&mut schedules, 0), [(0, true), (16, false)]);
        announce(&mut schedules, 1, 100, 100, 20);
        let expected = [
            (100, true),
            (116, false),
            (117, true),
            (136, false),
            (137, true),
            (156, false),
        ];
        assert_eq!(list_changes(&mut schedules, 100), expected);
    }

    #[test]
    fn late_read_does_not_extend_the_hold() {
        let mut schedules = Schedules::default();
        announce(&mut schedules, 1, 0, 0, 0);
        announce(&mut schedules, 1, 100, 108, 0);
        let expected = [(108, true), (117, false)];
        assert_eq!(list_changes(&mut schedules, 108), expected);
    }

    #[test]
    fn new_leader_takes_over_the_hold_of_its_group() {
        let mut schedules = Schedules::default();
        announce(&mut schedules, 1, 0, 0, 0);
        schedules.update_holds(from_ms(0), from_ms(1), |_, _| {});
        assert_eq!(schedules.get_next_deadline(), Some(from_ms(17)));
        announce(&mut schedules, 2, 5, 5, 0);
        assert!(!schedules.is_held(1));
        assert_eq!(list_changes(&mut schedules, 5), [(21, false)]);
    }

    #[test]
    fn slow_turns_end_the_hold_earlier() {
        let mut schedules = Schedules::default();
        announce(&mut schedules, 1, 0, 0, 0);
        for (time_ms, expected) in [(6, true), (12, false)] {
            schedules.update_holds(from_ms(time_ms), from_ms(2), |_, _| {});
            assert_eq!(schedules.is_held(1), expected, "at {time_ms} ms");
        }
    }

    #[test]
    fn announcement_of_a_served_batch_causes_no_second_write() {
        let mut schedules = Schedules::default();
        announce(&mut schedules, 1, 0, 0, 20);
        schedules.update_holds(from_ms(16), from_ms(1), |_, _| {});
        assert!(schedules.is_due(1));
        announce(&mut schedules, 1, 1, 17, 20);
        schedules.update_holds(from_ms(17), from_ms(1), |_, _| {});
        assert!(schedules.is_held(1));
    }
}
