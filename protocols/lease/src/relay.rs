//! The local code of a [`Relay`], which merges the renewals of many holders into one message for each shard.

use crate::Relay;
use pavane::prelude::*;
use std::collections::BTreeSet;
use two_phase_commit::{Key, RequestError};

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
    /// `leases` as the holder has sent them, if [`Relay::route_renewals`] has changed them.
    pub original_leases: Option<MemberMap<Vec<Lease>>>,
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

/// Leases by their current group.
#[pavane::data]
struct Routes(MemberMap<Vec<Lease>>);

impl Join for Routes {
    fn join(mut self, other: Self) -> Self {
        self.0.merge(&other.0, |leases, added| {
            leases.extend_from_slice(added);
            leases.sort_unstable();
        });
        self
    }
}

impl Renewals {
    /// Converts `stale_leases` from the current groups to those that the holder has named. One of those counts as answered once
    /// the groups of all its leases have answered.
    fn restore_groups(&self, stale_leases: MemberMap<Vec<Lease>>) -> MemberMap<Vec<Lease>> {
        let Some(original) = &self.original_leases else {
            return stale_leases;
        };
        let mut unanswered_leases = self.leases.clone();
        unanswered_leases.retain(|shard, _| stale_leases.get(shard).is_none());
        let [stale, unanswered] = [&stale_leases, &unanswered_leases]
            .map(|leases| BTreeSet::from_iter(leases.list_sorted_values().into_iter().flatten()));
        let mut result = original.map_values(|_, leases| {
            Vec::from_iter(leases.iter().filter(|lease| stale.contains(lease)).cloned())
        });
        result.retain(|shard, _| {
            !original[shard]
                .iter()
                .any(|lease| unanswered.contains(lease))
        });
        result
    }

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
    /// Assigns each lease of `renewals` to its current group.
    pub(crate) fn route_renewals(&self, renewals: &mut Renewals) {
        if self.moved_shards.is_empty() {
            return;
        }
        let split_leases = |shard, leases: &Vec<Lease>| {
            let mut routes = MemberMap::<Vec<Lease>>::new();
            for lease in leases {
                routes
                    .get_or_default(self.moved_shards.find_group(&lease.0, shard))
                    .push(lease.clone());
            }
            Routes(routes)
        };
        let routes = renewals
            .leases
            .map_values(split_leases)
            .join_values(Routes::clone)
            .map(|routes| routes.0)
            .unwrap_or_default();
        renewals.original_leases = Some(std::mem::replace(&mut renewals.leases, routes));
    }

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
        answer: Result<Vec<Lease>, RequestError>,
        context: &mut Context,
    ) {
        let Ok(stale_leases) = answer else {
            self.refusing_groups.insert(shard);
            return;
        };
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
        let stale_leases = renewals.restore_groups(stale_leases);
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
