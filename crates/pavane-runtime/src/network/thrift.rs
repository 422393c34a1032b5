//! Thrifty replication: chooses the replicas that a leader can write to late. It performs no I/O.
//!
//! A round needs only a majority. If the other replicas get their messages once per interval, they
//! wake and sync once for several rounds. They are the replicas that answered last in the previous
//! interval, so a failed or slow replica takes that role, and it delays rounds by at most two
//! intervals. Only a replica's first input in an interval counts, because one that cannot receive
//! keeps sending pre-votes, and so is never silent.

use std::cmp::Reverse;
use std::ops::Range;
use std::time::Duration;

pub(crate) struct Thrift {
    interval: Duration,
    /// The other nodes of the group and the time of their first input in this interval, or
    /// `Duration::MAX` without one. The surplus ones come first.
    peers: Vec<(usize, Duration)>,
    /// The replicas beyond a majority, or 0 while this node does not lead.
    surplus_count: usize,
    next_flush: Duration,
}

impl Thrift {
    pub fn new(interval: Duration) -> Self {
        Self {
            interval,
            peers: Vec::new(),
            surplus_count: 0,
            next_flush: Duration::ZERO,
        }
    }

    pub fn start_leading(&mut self, node_index: usize, group_nodes: Range<usize>) {
        let peers = group_nodes.filter(|&index| index != node_index);
        self.peers = peers.map(|index| (index, Duration::MAX)).collect();
        self.surplus_count = self.peers.len() / 2;
    }

    pub fn stop_leading(&mut self) {
        self.surplus_count = 0;
    }

    pub fn record_input(&mut self, node_index: usize, now: Duration) {
        if let Some(peer) = self.peers.iter_mut().find(|peer| peer.0 == node_index) {
            peer.1 = peer.1.min(now);
        }
    }

    /// Returns the time until which the output to `node_index` is held, if that is after `now`.
    pub fn get_flush_time(&self, node_index: usize, now: Duration) -> Option<Duration> {
        let is_surplus = self.peers[..self.surplus_count]
            .iter()
            .any(|peer| peer.0 == node_index);
        (is_surplus && now < self.next_flush).then_some(self.next_flush)
    }

    /// Notes a flush at `now`. If it included the surplus replicas, the next interval begins.
    pub fn record_flush(&mut self, now: Duration) {
        if now >= self.next_flush {
            self.next_flush = now + self.interval;
            self.peers.sort_by_key(|peer| Reverse(peer.1));
            for peer in &mut self.peers {
                peer.1 = Duration::MAX;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs a round each 10 ms, in which the replicas other than `failed` answer what they get.
    /// Returns the number of flushes to each of the five nodes.
    fn count_flushes(thrift: &mut Thrift, rounds: Range<u64>, failed: Option<usize>) -> [usize; 5] {
        let mut counts = [0; 5];
        for now in rounds.map(|round| Duration::from_millis(10 * round)) {
            let flushed =
                Vec::from_iter((1..5).filter(|&index| thrift.get_flush_time(index, now).is_none()));
            thrift.record_flush(now);
            for index in flushed {
                counts[index] += 1;
                if Some(index) != failed {
                    thrift.record_input(index, now + Duration::from_millis(1));
                }
            }
        }
        counts
    }

    fn create_leader(interval_ms: u64) -> Thrift {
        let mut thrift = Thrift::new(Duration::from_millis(interval_ms));
        thrift.start_leading(0, 0..5);
        thrift
    }

    #[test]
    fn only_a_majority_gets_every_round() {
        assert_eq!(
            count_flushes(&mut create_leader(50), 0..100, None),
            [0, 20, 20, 100, 100]
        );
    }

    #[test]
    fn failed_replica_leaves_the_majority_within_two_intervals() {
        let mut thrift = create_leader(50);
        count_flushes(&mut thrift, 0..11, None);
        count_flushes(&mut thrift, 11..20, Some(4));
        let counts = count_flushes(&mut thrift, 20..120, Some(4));
        assert_eq!(
            (
                counts[4],
                counts.iter().filter(|&&count| count == 100).count()
            ),
            (20, 2)
        );
    }

    #[test]
    fn replica_that_sends_but_never_answers_leaves_the_majority() {
        let mut thrift = create_leader(50);
        thrift.record_flush(Duration::ZERO);
        for index in 1..4 {
            thrift.record_input(index, Duration::from_millis(1));
        }
        thrift.record_input(4, Duration::from_millis(30));
        let now = Duration::from_millis(50);
        thrift.record_flush(now);
        assert_eq!(thrift.get_flush_time(4, now), Some(2 * now));
    }

    #[test]
    fn nothing_is_held_without_an_interval_or_without_leadership() {
        assert_eq!(
            count_flushes(&mut create_leader(0), 0..10, None),
            [0, 10, 10, 10, 10]
        );
        let mut thrift = create_leader(50);
        thrift.stop_leading();
        assert_eq!(count_flushes(&mut thrift, 0..10, None), [0, 10, 10, 10, 10]);
    }
}
