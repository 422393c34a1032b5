//! Makes large commits wait at their gateway, because a shard drops the messages beyond its `backlog_bytes`.
//!
//! A gateway runs up to `large_commit_bytes` at each shard. A commit holds its bytes from its first attempt to its
//! outcome, so its retries count too, and no timeout runs while it waits. A part beyond the gateway's even share
//! also needs a [reservation](crate::reservations). Transactions are counted separately, because they hold their
//! bytes while they wait for another shard.

use crate::admission::count_request_bytes;
use crate::reservations;
use crate::responses::refuse_as_unavailable;
use crate::routing::Route;
use crate::{Gateway, Shard};
use pavane::prelude::*;
use std::collections::BTreeMap;

/// The default of `large_commit_bytes`. The shares and reservations of both kinds of commit add up to `backlog_bytes`.
pub(crate) const LARGE_COMMIT_BYTES: usize = 6 << 20;
/// The keys and values of a commit on one shard are a *large part* from this size on.
pub(crate) const MIN_LARGE_BYTES: usize = 8 << 10;
/// The shares of all gateways are this fraction of `large_commit_bytes`.
const SHARE_DIVISOR: usize = 3;
/// Beyond the share, a part counts as at least this size, which bounds the queue of reservations.
pub(crate) const MIN_RESERVED_BYTES: usize = 32 << 10;
/// A commit waits for at most this multiple of `reply_timeout`, as long as the attempts on a silent shard take.
const WAIT_FACTOR: u32 = 7;

/// For a ticket.
const DEQUEUED: Signal = Signal::new("large_commits.dequeued");

#[pavane::data]
#[derive(Copy, PartialOrd, Ord)]
enum Phase {
    /// No call of `dequeue_commits` has seen it.
    New,
    Queued,
    Reserving,
    Running,
}

#[pavane::data]
struct LargeCommit {
    phase: Phase,
    shards: Vec<Member>,
    byte_count: usize,
    /// The shard index and the size of each large part, by index.
    parts: Vec<(usize, usize)>,
    /// The same for the reservations that it needs, once it is dequeued.
    reserved_parts: Vec<(usize, usize)>,
    /// The indices of the shards that it has asked for reservations.
    asked_indices: Vec<usize>,
}

/// The commits with a large part that one gateway has admitted.
#[pavane::data]
#[derive(Default)]
pub struct LargeCommits {
    by_ticket: BTreeMap<u64, LargeCommit>,
    ticket_count: u64,
    /// Whether one has arrived or ended since the last `dequeue_commits`.
    has_changed: bool,
    /// The stalled members at that time.
    stalled_members: MemberSet,
    /// The shard index and the ticket of each reservation that must be released.
    pub(crate) ended_reservations: Vec<(usize, u64)>,
}

choreography! {
    protocol LargeCommitAdmission;
    use protocol reservations::Reserving;
    use role crate::Gateway;

    /// Waits until the commit with `ticket` may be sent.
    procedure await_bytes(ticket: u64) -> Result<(), Refusal> at gateway: Gateway {
        within gateway.(self.coordinator.reply_timeout * WAIT_FACTOR) {
            let mut reserved_count: usize = gateway.(0);
            loop {
                wait gateway.(self.large_commits.is_dequeued(ticket));
                // All gateways reserve in the order of the shards, so their waits form no cycle.
                if let Some(part) = gateway.(self.begin_reservation(ticket, reserved_count)) {
                    let is_reserved: bool = call reservations::reserve_bytes(part.0, ticket, part.1) at gateway;
                    gateway.{
                        if is_reserved {
                            reserved_count += 1;
                        } else if self.requeue_if_stalled(ticket, context) {
                            reserved_count = 0;
                        }
                    }
                } else {
                    return gateway.(Ok(()));
                }
            }
        }
        return gateway.(Err(self.refuse_large_commit(ticket, context)));
    }

    /// Until the probes find a stopped shard, its transactions hold the shares at their other shards.
    on timer advance_probe at gateway: Gateway every (self.coordinator.subscriber.probe_interval)
        when (!self.large_commits.by_ticket.is_empty() && self.coordinator.subscriber.probe_timer.is_set())
    {
        gateway.{ self.coordinator.subscriber.probe_all_sources(context); }
    }

    on condition dequeue_commits at gateway: Gateway when (self.is_dequeue_due()) {
        gateway.{ self.dequeue_commits(context); }
    }
}

/// The large parts of one kind of commit at one shard.
#[derive(Clone, Copy, Default)]
struct Load {
    part_count: usize,
    byte_count: usize,
    /// With at least [`MIN_RESERVED_BYTES`] for each part.
    padded_byte_count: usize,
}

impl LargeCommit {
    /// Adds its parts to the `loads` of its kind, which are by shard index, and returns those.
    fn add_loads<'a>(&self, loads: &'a mut [Vec<Load>; 2]) -> &'a [Load] {
        let loads = &mut loads[usize::from(self.shards.len() > 1)];
        for &(index, byte_count) in &self.parts {
            loads[index].part_count += 1;
            loads[index].byte_count += byte_count;
            loads[index].padded_byte_count += byte_count.max(MIN_RESERVED_BYTES);
        }
        loads
    }

    /// Removes its reservations, and returns them as elements of [`LargeCommits::ended_reservations`].
    fn take_reservations(&mut self, ticket: u64) -> impl Iterator<Item = (usize, u64)> {
        self.asked_indices
            .drain(..)
            .map(move |index| (index, ticket))
    }
}

impl LargeCommits {
    /// Queues the commit of `route` if it has a large part, and returns its ticket.
    #[inline]
    pub(crate) fn add_commit(
        &mut self,
        map: &two_phase_commit::ShardMap,
        route: &Route,
    ) -> Option<u64> {
        let (shards, commit) = match route {
            Route::OneShard(shard, commit) => (std::slice::from_ref(shard), commit.as_deref()?),
            Route::SeveralShards(shards, commit) => (&shards[..], commit),
        };
        if commit.count_bytes() < MIN_LARGE_BYTES {
            return None;
        }
        let conditions =
            (commit.conditions.iter()).map(|condition| (&condition.key, condition.key.len()));
        let writes = commit
            .writes
            .iter()
            .map(|write| (&write.key, write.count_bytes()));
        let mut parts = BTreeMap::new();
        for (key, byte_count) in conditions.chain(writes) {
            *parts.entry(map.find_group_index(key)).or_default() += byte_count;
        }
        parts.retain(|_, byte_count| *byte_count >= MIN_LARGE_BYTES);
        if parts.is_empty() {
            return None;
        }
        let large_commit = LargeCommit {
            phase: Phase::New,
            shards: shards.to_vec(),
            byte_count: count_request_bytes(commit),
            parts: Vec::from_iter(parts),
            reserved_parts: Vec::new(),
            asked_indices: Vec::new(),
        };
        self.ticket_count += 1;
        self.has_changed = true;
        self.by_ticket.insert(self.ticket_count, large_commit);
        Some(self.ticket_count)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.by_ticket.is_empty()
    }

    pub(crate) fn is_transaction(&self, ticket: u64) -> bool {
        self.by_ticket[&ticket].shards.len() > 1
    }

    fn is_dequeued(&self, ticket: u64) -> Condition {
        (DEQUEUED.with(&ticket)).until(self.by_ticket[&ticket].phase == Phase::Reserving)
    }

    fn remove_commit(&mut self, ticket: u64) -> LargeCommit {
        let mut commit = self
            .by_ticket
            .remove(&ticket)
            .expect("the ticket is in use");
        self.ended_reservations
            .extend(commit.take_reservations(ticket));
        self.has_changed = true;
        commit
    }

    /// Ends a commit that was admitted with `byte_count`, if it is large. Those of equal size on the
    /// same shards are interchangeable.
    #[inline]
    pub(crate) fn end_commit(&mut self, shards: &[Member], byte_count: usize) {
        if byte_count >= MIN_LARGE_BYTES
            && let Some((&ticket, _)) = self.by_ticket.iter().find(|(_, commit)| {
                (commit.phase, commit.byte_count) == (Phase::Running, byte_count)
                    && commit.shards == shards
            })
        {
            self.remove_commit(ticket);
        }
    }
}

impl Gateway {
    /// Whether the sequencer or a shard of `commit` is stalled.
    fn is_stalled(&self, commit: &LargeCommit, context: &Context) -> bool {
        self.is_sequencer_stalled(context) || self.has_stalled_shard(&commit.shards)
    }

    fn is_dequeue_due(&self) -> bool {
        let commits = &self.large_commits;
        !commits.by_ticket.is_empty()
            && (commits.has_changed
                || commits.stalled_members != self.coordinator.subscriber.contact.stalled_members)
    }

    /// Dequeues the commits that fit `large_commit_bytes` together with all earlier ones.
    fn dequeue_commits(&mut self, context: &mut Context) {
        let share = self.large_commit_bytes / SHARE_DIVISOR / context.count_members::<Self>();
        let mut commits = std::mem::take(&mut self.large_commits.by_ticket);
        let mut loads = [(); 2].map(|()| vec![Load::default(); context.count_indices::<Shard>()]);
        // A transaction sends nothing while one of its shards is stalled.
        let is_suspended = |commit: &LargeCommit| {
            commit.shards.len() > 1 && self.has_stalled_shard(&commit.shards)
        };
        for commit in commits.values() {
            if commit.phase >= Phase::Reserving && !is_suspended(commit) {
                commit.add_loads(&mut loads);
            }
        }
        for (ticket, commit) in commits
            .iter_mut()
            .filter(|(_, commit)| commit.phase < Phase::Reserving)
        {
            // A stalled group may be only slow, so it gets the commits that have the time for all attempts.
            let is_blocked = match std::mem::replace(&mut commit.phase, Phase::Queued) {
                Phase::New => is_suspended(commit),
                _ => self.is_stalled(commit, context),
            };
            if is_blocked {
                continue;
            }
            let loads = commit.add_loads(&mut loads);
            let excess_parts = commit
                .parts
                .iter()
                .filter(|part| loads[part.0].byte_count > share);
            if excess_parts.clone().all(|&(index, _)| {
                loads[index].part_count == 1
                    || loads[index].padded_byte_count <= self.large_commit_bytes
            }) {
                commit.reserved_parts = Vec::from_iter(
                    excess_parts.map(|part| (part.0, part.1.max(MIN_RESERVED_BYTES))),
                );
                commit.phase = Phase::Reserving;
                context.notify(DEQUEUED.with(ticket));
            }
        }
        self.large_commits.by_ticket = commits;
        self.large_commits.has_changed = false;
        self.large_commits.stalled_members =
            self.coordinator.subscriber.contact.stalled_members.clone();
    }

    /// Returns the next part that needs a reservation after `reserved_count` others. Without one, the commit runs.
    fn begin_reservation(&mut self, ticket: u64, reserved_count: usize) -> Option<(usize, usize)> {
        let commit = self.large_commits.by_ticket.get_mut(&ticket)?;
        let part = commit.reserved_parts.get(reserved_count);
        match part {
            None => commit.phase = Phase::Running,
            Some(&(index, _)) if commit.asked_indices.len() == reserved_count => {
                commit.asked_indices.push(index)
            }
            Some(_) => {}
        }
        part.copied()
    }

    /// Returns whether the commit with `ticket` has given up its reservations, and is queued again.
    fn requeue_if_stalled(&mut self, ticket: u64, context: &Context) -> bool {
        let is_stalled = self.is_stalled(&self.large_commits.by_ticket[&ticket], context);
        if is_stalled {
            let commit = LargeCommit {
                phase: Phase::Queued,
                ..self.large_commits.remove_commit(ticket)
            };
            self.large_commits.by_ticket.insert(ticket, commit);
        }
        is_stalled
    }

    /// Ends the commit with `ticket`, of which nothing was sent.
    fn refuse_large_commit(&mut self, ticket: u64, context: &Context) -> Refusal {
        let commit = self.large_commits.remove_commit(ticket);
        if self.is_stalled(&commit, context) {
            return refuse_as_unavailable();
        }
        Refusal::new(
            RefusalKind::Overloaded,
            "too many large commits wait for a shard",
        )
    }
}
