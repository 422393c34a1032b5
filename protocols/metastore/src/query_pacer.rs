//! Spreads expensive queries over time, so that they take a bounded share of a gateway's thread and
//! of each leader's, however many clients send them. That share is for the benefit of commits and reads
//! of keys, so it grows to the whole thread as those become few.
//!
//! It limits the rate and not the concurrency: a query that waits for a stopped shard holds nothing.

use crate::admission::{COMMITS, READS};
use pavane::prelude::*;

const TURN: Signal = Signal::new("query_pacer.turn");
/// A cheaper query is not paced.
const MIN_PACED_COST_NS: u64 = 250_000;
/// A lane starts queries at once until they have earned a pause of this length.
const MIN_PAUSE_NS: u64 = 2_000_000;
/// After this fraction of the longest wait a query takes a newer cut, for which shards restore fewer
/// replaced values.
const SNAPSHOT_AGE_DIVISOR: u32 = 100;

/// With this many commits and reads of keys in progress, the lanes have their least shares.
const FULL_LOAD_COUNT: u64 = 16;

/// A class of queries. Those of different classes do not wait for each other.
#[pavane::data]
#[derive(Copy)]
pub enum Lane {
    Short,
    Long,
    Log,
}

/// The estimated processor time of a query.
#[pavane::data]
#[derive(Copy)]
pub struct Cost {
    pub(crate) lane: Lane,
    pub(crate) duration_ns: u64,
}

impl Cost {
    pub(crate) fn is_paced(self) -> bool {
        self.duration_ns >= MIN_PACED_COST_NS
    }

    /// Returns the duration divided by the lane's share of the time, beside `load_count` other requests.
    fn compute_pause_ns(self, load_count: u64) -> u64 {
        let max_factor = match self.lane {
            Lane::Short | Lane::Log => 2,
            Lane::Long => 8,
        };
        match load_count.min(FULL_LOAD_COUNT) {
            // The estimate is high, and the pause overlaps the work.
            0 => self.duration_ns / 2,
            count => self.duration_ns * (2 + (max_factor - 2) * count / FULL_LOAD_COUNT),
        }
    }
}

fn count_load(context: &Context) -> u64 {
    (context.get_load(COMMITS).count + context.get_load(READS).count) as u64
}

/// A query's position in its lane.
#[pavane::data]
#[derive(Copy)]
pub struct Ticket {
    cost: Cost,
    number: u64,
    /// Its part of [`Queue::queued_pause_ns`].
    expected_pause_ns: u64,
    pub(crate) needs_new_snapshot: bool,
}

#[pavane::data]
#[derive(Default)]
struct Queue {
    issued_count: u64,
    /// The number of the ticket that may start.
    turn: u64,
    /// The pauses that the waiting queries will earn.
    queued_pause_ns: u64,
    /// The pause that the started queries have earned.
    earned_pause_ns: u64,
}

/// The queries that wait at one gateway.
#[pavane::data]
#[derive(Default)]
pub struct QueryPacer {
    /// By lane.
    queues: [Queue; 3],
}

impl QueryPacer {
    /// Refuses a query that would wait longer than `max_wait`.
    pub(crate) fn take_ticket(
        &mut self,
        cost: Cost,
        max_wait: Duration,
        context: &Context,
    ) -> Result<Ticket, Refusal> {
        let queue = &mut self.queues[cost.lane as usize];
        let (number, wait) = (
            queue.issued_count,
            Duration::from_nanos(queue.queued_pause_ns + queue.earned_pause_ns),
        );
        if wait > max_wait && number > queue.turn {
            let message = format!(
                "{} scans or large reads wait at this gateway",
                number - queue.turn
            );
            return Err(Refusal::new(RefusalKind::Overloaded, message));
        }
        queue.issued_count += 1;
        let expected_pause_ns = cost.compute_pause_ns(count_load(context));
        queue.queued_pause_ns += expected_pause_ns;
        Ok(Ticket {
            cost,
            number,
            expected_pause_ns,
            needs_new_snapshot: wait > max_wait / SNAPSHOT_AGE_DIVISOR && cost.lane != Lane::Log,
        })
    }

    pub(crate) fn has_turn(&self, ticket: Ticket) -> Condition {
        let lane = ticket.cost.lane;
        TURN.with(&lane)
            .until_level(self.queues[lane as usize].turn, ticket.number)
    }

    /// Returns the pause after which [`Self::end_turn`] must be called, or ends the turn itself.
    pub(crate) fn start_query(&mut self, ticket: Ticket, context: &mut Context) -> Option<u64> {
        let queue = &mut self.queues[ticket.cost.lane as usize];
        queue.queued_pause_ns -= ticket.expected_pause_ns;
        queue.earned_pause_ns += ticket.cost.compute_pause_ns(count_load(context));
        if queue.earned_pause_ns >= MIN_PAUSE_NS {
            return Some(std::mem::take(&mut queue.earned_pause_ns));
        }
        self.end_turn(ticket, context);
        None
    }

    pub(crate) fn end_turn(&mut self, ticket: Ticket, context: &mut Context) {
        let lane = ticket.cost.lane;
        self.queues[lane as usize].turn = ticket.number + 1;
        context.notify_level(TURN.with(&lane), ticket.number + 1);
    }

    /// Charges the waiting queries for a cost that was not known in advance.
    pub(crate) fn add_cost(&mut self, cost: Cost, context: &Context) {
        let queue = &mut self.queues[cost.lane as usize];
        if cost.is_paced() && queue.issued_count > queue.turn {
            queue.earned_pause_ns += cost.compute_pause_ns(count_load(context));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_queries_pause_only_beside_other_requests() {
        let cost = Cost {
            lane: Lane::Long,
            duration_ns: 1000,
        };
        let pauses_ns = [0, 1, 8, 16, 1000].map(|load_count| cost.compute_pause_ns(load_count));
        assert_eq!(pauses_ns, [500, 2000, 5000, 8000, 8000]);
    }
}
