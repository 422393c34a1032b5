//! Chooses when a node writes to the leaders of other groups. It performs no I/O.
//!
//! A leader that takes one batch in each interval answers nothing before its next batch, so what
//! reaches it earlier only costs both sides a socket call. It announces that time, and its peers
//! write once, shortly before it. Each write names the batch that it is meant for, and the leader
//! reports a miss, from which the peer learns how early it must write (journal/batch-schedule.md).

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
/// The share of writes that may miss their batch. A miss costs a whole period, so it must be rarer than a p99.
const TARGET_MISS_RATE: f64 = 0.005;
/// A miss raises the lead time by this fraction. The other writes lower it, so that both balance at the target.
const LEAD_TIME_STEP: f64 = 0.05;
const MIN_LEAD_TIME: Duration = Duration::from_micros(100);

/// A leader's [`BatchSchedule`], in microseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Announcement {
    /// The leader's clock.
    time_us: u64,
    /// From `time_us` to the next batch.
    delay_us: u16,
    /// From that batch to the following one, or 0 if none is expected.
    period_us: u16,
    /// Whether the peer's last write missed its batch. `None` if it has named no batch since the last announcement.
    is_missed: Option<bool>,
}

impl Announcement {
    pub fn get_period(&self) -> Duration {
        Duration::from_micros(self.period_us.into())
    }

    /// Returns `None` unless the next batch is between `now` and [`BatchSchedule::MAX_DELAY`] later.
    pub fn new(schedule: BatchSchedule, is_missed: Option<bool>, now: Duration) -> Option<Self> {
        let convert = |duration: Duration| {
            (duration <= BatchSchedule::MAX_DELAY).then_some(duration.as_micros() as u16)
        };
        Some(Self {
            time_us: now.as_micros() as u64,
            delay_us: convert(schedule.next_time.saturating_sub(now)).filter(|&delay| delay > 0)?,
            period_us: convert(schedule.period)?,
            is_missed,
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
    /// The batch for which the output was last released.
    served_time: Duration,
    /// The batch that the present output is meant for, and the last one that was named to the leader.
    target_time: Option<Duration>,
    named_time: Duration,
    is_held: bool,
    is_due: bool,
}

impl Leader {
    /// Returns the time of the next batch that has had no write.
    fn find_unserved_batch(&self) -> Option<Duration> {
        let BatchSchedule { next_time, period } = self.schedule;
        (0..PREDICTED_BATCH_COUNT)
            .map(|index| next_time + period * index)
            .find(|&time| time > self.served_time + period / 2)
    }
}

#[derive(Default)]
pub(crate) struct Schedules {
    /// By node index, and at most one for each group.
    leaders: HashMap<usize, Leader>,
    next_deadline: Option<Duration>,
    /// How long before a batch this node writes. It covers the node's own delays and the network's jitter.
    lead_time: Duration,
    pub miss_count: u64,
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
                served_time: Duration::ZERO,
                target_time: None,
                named_time: Duration::ZERO,
                is_due: false,
                is_held: previous.any(|(_, leader)| leader.is_held),
            };
            self.leaders.insert(node_index, leader);
        }
        let leader = self.leaders.get_mut(&node_index).expect("it was inserted");
        let excess_us = sample_us.saturating_sub(leader.offset_us).max(0);
        let age_us = excess_us - excess_us / OFFSET_SMOOTHING;
        leader.offset_us = sample_us - age_us;
        leader.schedule = BatchSchedule {
            next_time: (now + Duration::from_micros(announcement.delay_us.into()))
                .saturating_sub(Duration::from_micros(age_us as u64)),
            period: announcement.get_period(),
        };
        let period = leader.schedule.period;
        if self.lead_time.is_zero() {
            self.lead_time = period / 8;
        }
        if let Some(is_missed) = announcement.is_missed {
            self.update_lead_time(is_missed, period);
        }
    }

    /// A lead time above half the period would cost more than the misses that it prevents.
    fn update_lead_time(&mut self, is_missed: bool, period: Duration) {
        self.miss_count += u64::from(is_missed);
        let factor = match is_missed {
            true if self.lead_time < period / 2 => 1.0 + LEAD_TIME_STEP,
            true => 1.0,
            false => 1.0 - LEAD_TIME_STEP * TARGET_MISS_RATE,
        };
        self.lead_time = self.lead_time.mul_f64(factor).max(MIN_LEAD_TIME);
    }

    pub fn get_lead_time(&self) -> Duration {
        self.lead_time
    }

    /// Holds the output to each leader that has announced a batch, except in the last turn that is in
    /// time for that batch. Calls `report(group_index, is_held)` for each change.
    pub fn update_holds(&mut self, now: Duration, mut report: impl FnMut(usize, bool)) {
        self.next_deadline = None;
        for leader in self.leaders.values_mut() {
            let lead_time = match leader.schedule.period {
                Duration::ZERO => self.lead_time,
                period => self.lead_time.min(period / 2),
            };
            leader.target_time = leader.find_unserved_batch();
            let deadline = (leader.target_time).map(|time| time.saturating_sub(lead_time));
            let held_until = deadline.filter(|&deadline| now + MIN_TURN_INTERVAL < deadline);
            leader.is_due = deadline != held_until;
            if let Some(deadline) = held_until {
                self.next_deadline = Some(self.next_deadline.unwrap_or(deadline).min(deadline));
            } else if let Some(time) = leader.target_time {
                leader.served_time = time.max(now);
            }
            if std::mem::replace(&mut leader.is_held, held_until.is_some()) != leader.is_held {
                report(leader.group_index, leader.is_held);
            }
        }
    }

    /// Returns the time of the batch that the output to `node_index` is meant for, in microseconds of
    /// that node's clock, once for each batch.
    pub fn take_target_time(&mut self, node_index: usize) -> Option<u64> {
        let leader = self.leaders.get_mut(&node_index)?;
        let earliest_time = leader.named_time + leader.schedule.period / 2;
        leader.named_time = leader.target_time.filter(|&time| time > earliest_time)?;
        (leader.named_time.as_micros() as u64).checked_sub_signed(leader.offset_us)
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
    const CLOCK_OFFSET_MS: u64 = 3_600_000;

    fn from_ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    fn create_schedules() -> Schedules {
        Schedules {
            lead_time: from_ms(3),
            ..Schedules::default()
        }
    }

    /// Announces a batch in 20 ms, from a leader whose clock is an hour ahead.
    fn announce(schedules: &mut Schedules, node: usize, sent_ms: u64, read_ms: u64, period: u64) {
        let now = from_ms(CLOCK_OFFSET_MS + sent_ms);
        let schedule = BatchSchedule {
            next_time: now + from_ms(20),
            period: from_ms(period),
        };
        let announcement = Announcement::new(schedule, None, now).unwrap();
        schedules.handle_announcement(node, GROUP, announcement, from_ms(read_ms));
    }

    /// Runs a turn each millisecond, and lists the times at which the hold changes.
    fn list_changes(schedules: &mut Schedules, start_ms: u64) -> Vec<(u64, bool)> {
        let mut changes = Vec::new();
        for time_ms in start_ms..start_ms + 100 {
            schedules.update_holds(from_ms(time_ms), |group_index, is_held| {
                assert_eq!(group_index, GROUP);
                changes.push((time_ms, is_held));
            });
        }
        changes
    }

    #[test]
    fn hold_ends_for_one_turn_before_each_predicted_batch() {
        let mut schedules = create_schedules();
        announce(&mut schedules, 1, 0, 0, 0);
        assert_eq!(list_changes(&mut schedules, 0), [(0, true), (17, false)]);
        announce(&mut schedules, 1, 100, 100, 20);
        let expected = [
            (100, true),
            (117, false),
            (118, true),
            (137, false),
            (138, true),
            (157, false),
        ];
        assert_eq!(list_changes(&mut schedules, 100), expected);
    }

    #[test]
    fn late_read_does_not_extend_the_hold() {
        let mut schedules = create_schedules();
        announce(&mut schedules, 1, 0, 0, 0);
        announce(&mut schedules, 1, 100, 108, 0);
        let expected = [(108, true), (117, false)];
        assert_eq!(list_changes(&mut schedules, 108), expected);
    }

    #[test]
    fn new_leader_takes_over_the_hold_of_its_group() {
        let mut schedules = create_schedules();
        announce(&mut schedules, 1, 0, 0, 0);
        schedules.update_holds(from_ms(0), |_, _| {});
        assert_eq!(schedules.get_next_deadline(), Some(from_ms(17)));
        announce(&mut schedules, 2, 5, 5, 0);
        assert!(!schedules.is_held(1));
        assert_eq!(list_changes(&mut schedules, 5), [(22, false)]);
    }

    #[test]
    fn announcement_of_a_served_batch_causes_no_second_write() {
        let mut schedules = create_schedules();
        announce(&mut schedules, 1, 0, 0, 20);
        schedules.update_holds(from_ms(17), |_, _| {});
        assert!(schedules.is_due(1));
        announce(&mut schedules, 1, 1, 18, 20);
        schedules.update_holds(from_ms(18), |_, _| {});
        assert!(schedules.is_held(1));
    }

    #[test]
    fn each_batch_is_named_once_on_the_clock_of_its_leader() {
        let mut schedules = create_schedules();
        announce(&mut schedules, 1, 0, 0, 20);
        let times = (0..100).filter_map(|time_ms| {
            schedules.update_holds(from_ms(time_ms), |_, _| {});
            Some(schedules.take_target_time(1)? / 1000 - CLOCK_OFFSET_MS)
        });
        assert_eq!(Vec::from_iter(times), [20, 40, 60]);
    }

    #[test]
    fn lead_time_converges_to_the_tail_of_the_delays() {
        for (max_delay_us, expected_us) in [
            (1_000, 900..1_200),
            (6_000, 5_400..7_200),
            (50_000, 9_000..10_600),
        ] {
            let mut schedules = create_schedules();
            for index in 0..20_000 {
                let delay = Duration::from_micros(index * 7_919 % max_delay_us);
                schedules.update_lead_time(delay > schedules.lead_time, from_ms(20));
            }
            let lead_time_us = schedules.get_lead_time().as_micros();
            assert!(expected_us.contains(&lead_time_us), "{lead_time_us}");
        }
    }
}
