//! Chooses the followers that a loaded leader writes to late. It performs no I/O.
//!
//! A round commits without some followers, the *surplus*. If they get their messages once for several
//! rounds, they wake and sync once for them. The surplus is whoever had not answered when the last
//! round committed, so the transport needs no knowledge of quorums. When a round is late, the surplus
//! gets it at once, and the late follower takes its place.

use std::ops::Range;
use std::time::Duration;

/// The output to the surplus is held for this many batch intervals.
const HOLD_INTERVAL_COUNT: u32 = 8;
/// Well below any election timeout.
const MAX_HOLD: Duration = Duration::from_millis(100);
/// A round is late after this multiple of the typical duration.
const LATE_ROUND_FACTOR: u32 = 2;
/// One in this many rounds may be bypassed in vain, so that a slowdown of all replicas adds few syncs.
const BYPASS_COST: u32 = 50;
const MAX_BYPASS_CREDIT: u32 = 2 * BYPASS_COST;

struct Follower {
    node_index: usize,
    /// When its latest input was read.
    input_time: Option<Duration>,
    is_surplus: bool,
}

#[derive(Default)]
pub(crate) struct SurplusReplicas {
    /// Empty while this node does not lead.
    followers: Vec<Follower>,
    /// The fewest answers with which a round has committed in this term.
    needed_count: Option<usize>,
    hold_end: Duration,
    /// When the round in progress becomes late.
    bypass_time: Option<Duration>,
    bypass_credit: u32,
    pub bypass_count: u64,
}

impl SurplusReplicas {
    pub fn start_leading(&mut self, node_index: usize, group_nodes: Range<usize>) {
        let indices = group_nodes.filter(|&index| index != node_index);
        self.followers = indices
            .map(|node_index| Follower {
                node_index,
                input_time: None,
                is_surplus: false,
            })
            .collect();
        self.needed_count = None;
        self.bypass_credit = MAX_BYPASS_CREDIT;
    }

    pub fn stop_leading(&mut self) {
        self.followers.clear();
    }

    /// Notes that the oldest uncommitted round is one that began at `start_time`.
    pub fn begin_round(&mut self, start_time: Duration, typical_duration: Duration) {
        self.bypass_credit = MAX_BYPASS_CREDIT.min(self.bypass_credit + 1);
        self.bypass_time = (self.bypass_credit >= BYPASS_COST)
            .then(|| start_time + typical_duration * LATE_ROUND_FACTOR);
    }

    pub fn record_input(&mut self, node_index: usize, now: Duration) {
        if let Some(follower) =
            (self.followers.iter_mut()).find(|follower| follower.node_index == node_index)
        {
            follower.input_time = Some(now);
        }
    }

    /// Keeps as few of the followers that answered since `start_time` as have ever sufficed, the present ones first.
    pub fn commit_round(&mut self, start_time: Duration) {
        let has_answered = |follower: &Follower| follower.input_time >= Some(start_time);
        self.bypass_time = None;
        let answer_count = self
            .followers
            .iter()
            .filter(|follower| has_answered(follower))
            .count();
        if self
            .followers
            .iter()
            .any(|follower| !follower.is_surplus && !has_answered(follower))
        {
            self.bypass_credit = self.bypass_credit.max(BYPASS_COST);
        }
        let needed_count = answer_count.min(self.needed_count.unwrap_or(usize::MAX));
        self.needed_count = Some(needed_count);
        self.followers
            .sort_by_key(|follower| !has_answered(follower));
        for (rank, follower) in self.followers.iter_mut().enumerate() {
            follower.is_surplus = rank >= needed_count;
        }
    }

    fn get_release_time(&self) -> Duration {
        self.hold_end.min(self.bypass_time.unwrap_or(Duration::MAX))
    }

    /// Returns the time until which the output to `node_index` is held, if that is after `now`.
    pub fn get_flush_time(&self, node_index: usize, now: Duration) -> Option<Duration> {
        let is_held =
            |follower: &Follower| follower.node_index == node_index && follower.is_surplus;
        Some(self.get_release_time())
            .filter(|&time| now < time && self.followers.iter().any(is_held))
    }

    /// Notes a flush at `now`. If it included the surplus, the next hold begins.
    pub fn record_flush(&mut self, now: Duration, batch_interval: Duration) {
        if now < self.get_release_time() {
            return;
        }
        if now < self.hold_end {
            self.bypass_credit -= BYPASS_COST;
            self.bypass_count += 1;
        }
        self.bypass_time = None;
        self.hold_end = now + MAX_HOLD.min(batch_interval * HOLD_INTERVAL_COUNT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND: Duration = Duration::from_millis(2);

    /// Runs a round each 10 ms that needs two answers, which the `silent` followers never give.
    /// Returns the number of flushes to each follower, and the longest wait for a flush that commits.
    fn run_rounds(
        surplus: &mut SurplusReplicas,
        rounds: Range<u64>,
        interval_ms: u64,
        silent: &[usize],
    ) -> ([usize; 4], Duration) {
        let (mut counts, mut longest_wait) = ([0; 4], Duration::ZERO);
        for start in rounds.map(|round| Duration::from_millis(10 * round)) {
            surplus.begin_round(start, ROUND);
            let (mut now, mut unsent, mut answer_count) = (start, vec![1, 2, 3, 4], 0);
            while answer_count < 2 {
                longest_wait = longest_wait.max(now - start);
                let sent: Vec<_> = unsent
                    .extract_if(.., |index| surplus.get_flush_time(*index, now).is_none())
                    .collect();
                surplus.record_flush(now, Duration::from_millis(interval_ms));
                for index in sent {
                    counts[index - 1] += 1;
                    if !silent.contains(&index) && answer_count < 2 {
                        answer_count += 1;
                        surplus.record_input(index, now);
                    }
                }
                now = surplus.get_release_time();
            }
            surplus.commit_round(start);
        }
        (counts, longest_wait)
    }

    fn create_leader() -> SurplusReplicas {
        let mut surplus = SurplusReplicas::default();
        surplus.start_leading(0, 0..5);
        surplus
    }

    #[test]
    fn only_the_needed_followers_get_every_round() {
        assert_eq!(
            run_rounds(&mut create_leader(), 0..60, 10, &[]),
            ([60, 60, 8, 8], Duration::ZERO)
        );
    }

    #[test]
    fn late_follower_is_bypassed_within_its_round_and_joins_the_surplus() {
        let mut surplus = create_leader();
        run_rounds(&mut surplus, 0..7, 10, &[]);
        assert_eq!(
            run_rounds(&mut surplus, 7..8, 10, &[1]),
            ([1; 4], 2 * ROUND)
        );
        assert_eq!(
            run_rounds(&mut surplus, 8..68, 10, &[1]),
            ([7, 60, 60, 7], Duration::ZERO)
        );
    }

    #[test]
    fn slowdown_of_all_followers_bypasses_few_rounds() {
        let mut surplus = create_leader();
        for start in (0..100).map(|round| Duration::from_millis(10 * round)) {
            surplus.begin_round(start, ROUND);
            surplus.record_flush(start + 3 * ROUND, Duration::from_millis(10));
        }
        assert_eq!(surplus.bypass_count, 3);
    }

    #[test]
    fn nothing_is_held_without_an_interval_or_without_leadership() {
        assert_eq!(run_rounds(&mut create_leader(), 0..10, 0, &[]).0, [10; 4]);
        let mut surplus = create_leader();
        surplus.stop_leading();
        assert_eq!(run_rounds(&mut surplus, 0..10, 10, &[]).0, [10; 4]);
    }
}
