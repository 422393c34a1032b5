//! Whether a subscriber is cut off from the cluster, in either direction. Time is counted in pings.

use crate::Subscriber;
use crate::health::CONTACT_PROBLEM;
use pavane::prelude::*;

/// While a majority of subscribers answers, the groups get this many more pings to elect leaders.
const ELECTION_PING_COUNT: u64 = 30;
/// Bounds the allowance for a long round trip.
const MAX_ROUND_TRIP_COUNT: u64 = 10;

/// The pings of one subscriber.
#[pavane::data]
#[derive(Default)]
pub struct FailureDetector {
    pub(crate) ping_count: u64,
    /// The `ping_count` when a source or the sequencer last answered.
    pub(crate) answered_count: u64,
    /// The pings that were sent while that answer was under way.
    round_trip_count: u64,
    /// For each subscriber, the last ping that it has answered since then.
    witnesses: MemberMap<u64>,
    /// Whether a probe had no answer at all.
    pub(crate) is_due: bool,
    pub(crate) is_lost: bool,
    /// The sources, and the sequencer, that did not answer the last probe or were waiting for others.
    pub(crate) absent_members: MemberSet,
    /// Those of which that also held at the probe before. A failover loses only one.
    pub stalled_members: MemberSet,
    /// The calls of `ping_absent_members` that had a receiver.
    pub(crate) absence_ping_count: u64,
    /// The last of them that each of `absent_members` has answered, unless that is outdated.
    pub(crate) slow_members: MemberMap<u64>,
}

impl FailureDetector {
    /// Returns whether a ping before the current one is unanswered.
    pub(crate) fn is_in_doubt(&self) -> bool {
        self.ping_count > self.answered_count + 1
    }
}

impl Subscriber {
    /// Returns whether `check_contact` must be called even without requests.
    pub fn is_contact_due(&self) -> bool {
        self.contact.is_due || self.contact.ping_count > self.contact.answered_count
    }

    /// Judges the earlier pings, and returns the number of the next.
    pub(crate) fn begin_ping(&mut self, context: &mut Context) -> u64 {
        let contact = &self.contact;
        let limit = self.contact_limit + 2 * contact.round_trip_count;
        let witness_count = contact
            .witnesses
            .count_values(|&number| number + limit > contact.ping_count);
        let has_majority = 2 * witness_count > context.count_members::<Subscriber>();
        let limit = limit + u64::from(has_majority) * ELECTION_PING_COUNT;
        self.set_lost(
            contact.ping_count - contact.answered_count >= limit,
            context,
        );
        self.contact.is_due = false;
        self.contact.ping_count += 1;
        self.contact.ping_count
    }

    /// Records that a source or the sequencer answered the ping `number`.
    pub(crate) fn confirm_contact(&mut self, number: u64, context: &mut Context) {
        let contact = &mut self.contact;
        contact.round_trip_count = contact
            .ping_count
            .saturating_sub(number)
            .min(MAX_ROUND_TRIP_COUNT);
        contact.answered_count = contact.ping_count;
        contact.witnesses = MemberMap::new();
        self.set_lost(false, context);
    }

    pub(crate) fn add_witness(&mut self, peer: Member, number: u64) {
        if number > self.contact.answered_count {
            let last_number = self.contact.witnesses.get_or_default(peer);
            *last_number = number.max(*last_number);
        }
    }

    fn set_lost(&mut self, is_lost: bool, context: &mut Context) {
        if std::mem::replace(&mut self.contact.is_lost, is_lost) != is_lost {
            self.report_problem(context);
            if is_lost {
                context.interrupt_requests(CONTACT_PROBLEM);
            }
        }
    }
}
