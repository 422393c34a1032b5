//! The local code of a [`Relay`], which merges the renewals of many holders into one message for each shard.

use crate::Relay;
use pavane::prelude::*;
use two_phase_commit::Key;

const ANSWERED: Signal = Signal::new("relay.answered");

/// Renewals wait for others for at most this fraction of their time to live.
const DELAY_DIVISOR: u64 = 24;
const MAX_DELAY_MS: u64 = 1000;

/// The key and the token of a lease.
pub type Lease = (Key, u64);

/// The leases of one holder that have one time to live.
#[pavane::data]
pub struct Renewals {
    pub ttl_ms: u64,
    pub cycle_number: u64,
    /// By shard.
    pub leases: MemberMap<Vec<Lease>>,
}

/// The answer to [`Renewals`].
#[pavane::data]
pub struct Confirmation {
    pub ttl_ms: u64,
    pub cycle_number: u64,
    /// For each shard that has answered, the leases whose token is not current.
    pub stale_leases: MemberMap<Vec<Lease>>,
}

/// The renewals that are sent together.
#[pavane::data]
#[derive(Default)]
pub struct Round {
    /// The frames that have yet to call [`Relay::leave_round`].
    holder_count: usize,
    /// For each shard that has answered, in order.
    pub(crate) stale_leases: MemberMap<Vec<Lease>>,
}

/// A round that still takes renewals.
#[pavane::data]
pub struct OpenRound {
    pub number: u64,
    pub leases: MemberMap<Vec<Lease>>,
}

impl Renewals {
    /// Rounded down to `MAX_DELAY_MS` over a power of two, so that similar times to live share rounds.
    pub(crate) fn get_delay_ms(&self) -> u64 {
        let mut delays = (0..u64::BITS).map(|shift| MAX_DELAY_MS >> shift);
        delays
            .find(|&delay_ms| delay_ms <= self.ttl_ms / DELAY_DIVISOR)
            .unwrap_or(0)
    }
}

/// Increments `count`, and returns a number that no late answer has, even one to an earlier process.
pub(crate) fn allocate_number(count: &mut u64, context: &Context) -> u64 {
    *count += 1;
    context.get_boot_nonce().to_bits().wrapping_add(*count)
}

impl Relay {
    /// Adds `renewals` to the open round with their delay, and returns its number.
    pub(crate) fn join_round(&mut self, renewals: &Renewals, context: &Context) -> u64 {
        let open = self
            .open_rounds
            .entry(renewals.get_delay_ms())
            .or_insert_with(|| OpenRound {
                number: allocate_number(&mut self.round_count, context),
                leases: MemberMap::new(),
            });
        open.leases.merge(&renewals.leases, |leases, added| {
            leases.extend_from_slice(added)
        });
        self.rounds.entry(open.number).or_default().holder_count += 1;
        open.number
    }

    pub(crate) fn record_answer(
        &mut self,
        number: u64,
        shard: Member,
        stale_leases: Vec<Lease>,
        context: &mut Context,
    ) {
        if let Some(round) = self.rounds.get_mut(&number) {
            round.stale_leases.insert(shard, stale_leases);
            context.notify_level(ANSWERED.with(&number), round.stale_leases.len() as u64);
        }
    }

    /// Holds once every shard of `renewals` has answered.
    pub(crate) fn is_answered(&self, number: u64, renewals: &Renewals) -> Condition {
        let answers = &self.rounds[&number].stale_leases;
        let missing = renewals
            .leases
            .select_members(|shard, _| answers.get(shard).is_none());
        ANSWERED
            .with(&number)
            .until_level(answers.len() as u64, (answers.len() + missing.len()) as u64)
    }

    pub(crate) fn create_confirmation(&self, number: u64, renewals: &Renewals) -> Confirmation {
        let answers = &self.rounds[&number].stale_leases;
        let mut stale_leases = renewals.leases.map_values(|shard, leases| {
            let is_stale = |lease: &&Lease| {
                answers
                    .get(shard)
                    .is_some_and(|stale| stale.binary_search(lease).is_ok())
            };
            leases.iter().filter(is_stale).cloned().collect()
        });
        stale_leases.retain(|shard, _| answers.get(shard).is_some());
        Confirmation {
            ttl_ms: renewals.ttl_ms,
            cycle_number: renewals.cycle_number,
            stale_leases,
        }
    }

    pub(crate) fn leave_round(&mut self, number: u64) {
        let round = self
            .rounds
            .get_mut(&number)
            .expect("the caller has joined it");
        round.holder_count -= 1;
        if round.holder_count == 0 {
            self.rounds.remove(&number);
        }
    }
}
