//! Keeps the requests that wait for one slow shard from filling a gateway.
//!
//! Such a request holds frames, bytes and a part of its connection's window for many seconds. Until the
//! probes show which shards are stalled, any shard may take most of the capacity; after that, a stalled
//! one gets a small share.

use crate::batch::Retry;
use crate::large_commits::MIN_LARGE_BYTES;
use crate::limits::{MAX_KEY_BYTES, validate_key};
use crate::query::{Query, ShardQuery};
use crate::{Gateway, ReadResponse, Shard};
use pavane::prelude::*;
use sequencer::Sequencer;
use two_phase_commit::{Commit, Key};

/// A shard takes requests while it has fewer than this multiple of the gateway's free capacity
/// (dynamic thresholds; Choudhury and Hahne, 1998). With `n` shards down, `1 / (1 + 8n)` of the
/// capacity stays free for the others.
const SHARE_FACTOR: usize = 8;
/// The same for the number of requests on several shards. It is lower, so that those which share a stopped
/// shard with a healthy one leave a part of the healthy one's share.
const WIDE_SHARE_FACTOR: usize = 6;
/// The node's limit on the parameters of its running requests.
const BYTE_LIMIT: usize = 256 << 20;
/// The part of it that only the requests which need no sequencer may take.
const RESERVED_BYTES: usize = 2 << 20;
/// The part that `assign_leases` may take.
pub(crate) const MAX_ASSIGNMENT_BYTES: usize = BYTE_LIMIT / 4;
/// The bytes of reads and lease requests count this many times, which gives a shard a quarter of the free ones.
const READ_BYTE_FACTOR: usize = 32;
/// A request that avoids one of the full shards is admitted while this fraction of the capacity is free. The
/// others may be full only of the requests that they share with it.
const RESERVE_DIVISOR: usize = 12;
/// Each [`LeaseKind`] may have this fraction of `instance_limit` in addition. With their 3, 2 and 3 frames,
/// they take as many as a third of `instance_limit` transactions.
const LEASE_DIVISORS: [usize; 3] = [4, 6, 12];
/// The commits, and the reads, that the stalled shards share while others serve. Both together stay below
/// the least window that a node's admission gives a connection.
const STALLED_SHARE: usize = 512;
/// The same for each shard while the sequencer is stalled. More would overload its leader with retries.
const OUTAGE_SHARE: usize = 1 << 14;
/// The same for all shards. A request that is retried has three frames, which count toward `frame_limit`.
const OUTAGE_TOTAL: usize = 1 << 17;
/// While the sequencer is stalled, this fraction of `request_limit` may be retries of reads of one key.
const OUTAGE_RETRY_DIVISOR: usize = 48;
/// A large request is refused if it needs a stalled group for which those of its kind have this size. It is half
/// of the least window of a connection.
const STALLED_BYTES: usize = 2 << 20;
/// The scans and log reads for stalled shards take at most this fraction of `page_limit`.
const STALLED_PAGE_DIVISOR: usize = 8;

/// What a request needs.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Kind {
    /// With its size.
    Commit(usize),
    /// With its size. It is served without the sequencer.
    KeyRead(usize),
    /// With its size.
    SnapshotRead(usize),
}

/// The lease requests with separate backlogs. Without the sequencer, every transfer waits, and so does every
/// read of a lease that has just expired.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum LeaseKind {
    Transfer,
    Renewal,
    Read,
}

impl LeaseKind {
    /// Returns about the size of a request for the lease `key`.
    fn count_bytes(self, key: &Key) -> usize {
        key.len()
            + if self == Self::Transfer {
                MAX_KEY_BYTES
            } else {
                12
            }
    }
}

/// Returns about the size of the request of a read of `keys`.
pub(crate) fn count_read_bytes(keys: &[Key]) -> usize {
    keys.iter().map(|key| key.len() + 4).sum()
}

/// Returns about the size of the request of `commit`.
pub(crate) fn count_request_bytes(commit: &Commit) -> usize {
    let key_count = commit.conditions.len() + commit.writes.len();
    commit.count_bytes() + commit.client_id.len() + 20 + 13 * key_count
}

#[pavane::data]
#[derive(Copy, Default)]
struct Load {
    count: usize,
    byte_count: usize,
}

/// The limits of one [`Backlog`].
#[derive(Clone, Copy)]
struct Capacity {
    count: usize,
    /// The part of `count` that the stalled shards share.
    stalled_count: usize,
    count_factor: usize,
    byte_factor: usize,
    free_bytes: usize,
}

fn refuse_as_overloaded(load: Load, shard_index: usize) -> Refusal {
    let message = format!(
        "{} requests wait for the shard at index {shard_index}",
        load.count
    );
    Refusal::new(RefusalKind::Overloaded, message)
}

/// Refuses a request of `byte_count` bytes that would take a part of [`RESERVED_BYTES`].
#[inline]
fn verify_free_bytes(byte_count: usize, free_bytes: usize) -> Result<(), Refusal> {
    if byte_count + RESERVED_BYTES <= free_bytes {
        return Ok(());
    }
    let message = format!(
        "requests of {} bytes are in progress",
        BYTE_LIMIT - free_bytes
    );
    Err(Refusal::new(RefusalKind::Overloaded, message))
}

/// The requests of one kind that are in progress.
#[pavane::data]
#[derive(Default)]
pub struct Backlog {
    total: Load,
    /// By shard index. A request counts at each of its shards.
    loads: Vec<Load>,
}

impl Backlog {
    pub(crate) fn is_empty(&self) -> bool {
        self.total.count == 0
    }

    pub(crate) fn count_requests(&self) -> usize {
        self.total.count
    }

    fn get_load(&self, shard_index: usize) -> Load {
        self.loads.get(shard_index).copied().unwrap_or_default()
    }

    #[inline]
    fn exceeds_free_capacity(&self, load: Load, capacity: Capacity) -> bool {
        let free_count = capacity.count.saturating_sub(self.total.count);
        load.count >= free_count.saturating_mul(capacity.count_factor)
            || load.byte_count * capacity.byte_factor >= capacity.free_bytes * SHARE_FACTOR
    }

    /// Whether a request to `shard_indices` may use the capacity that the full shards have left. Any of
    /// its shards may have stopped, so none gets more requests than if it were the only one.
    fn can_use_reserve(&self, shard_indices: &[usize], capacity: Capacity) -> bool {
        let max_count = capacity.count - capacity.count / (SHARE_FACTOR + 1);
        capacity.count.saturating_sub(self.total.count) > capacity.count / RESERVE_DIVISOR
            && capacity.free_bytes > BYTE_LIMIT / RESERVE_DIVISOR
            && (shard_indices.iter()).all(|&index| self.get_load(index).count < max_count)
            && self.loads.iter().enumerate().any(|(index, &load)| {
                self.exceeds_free_capacity(load, capacity) && !shard_indices.contains(&index)
            })
    }

    #[inline]
    pub(crate) fn add_request(&mut self, shard_indices: &[usize], byte_count: usize) {
        self.total.count += 1;
        self.total.byte_count += byte_count;
        for &index in shard_indices {
            if index >= self.loads.len() {
                self.loads.resize(index + 1, Load::default());
            }
            self.loads[index].count += 1;
            self.loads[index].byte_count += byte_count;
        }
    }

    #[inline]
    pub(crate) fn remove_request(&mut self, shard_indices: &[usize], byte_count: usize) {
        self.total.count -= 1;
        self.total.byte_count -= byte_count;
        for &index in shard_indices {
            self.loads[index].count -= 1;
            self.loads[index].byte_count -= byte_count;
        }
    }
}

impl Gateway {
    pub(crate) fn has_requests(&self) -> bool {
        !self.commit_backlog.is_empty()
            || !self.read_backlog.is_empty()
            || !self.lease_backlogs.iter().all(Backlog::is_empty)
            || self.other_request_count > 0
    }

    /// Whether one of the shards at `shard_indices` has missed the last two probes.
    pub(crate) fn has_stalled_shard(&self, shard_indices: &[usize], context: &Context) -> bool {
        let stalled = &self.coordinator.subscriber.contact.stalled_members;
        let is_stalled = |&index: &usize| stalled.contains(context.get_member_at::<Shard>(index));
        !stalled.is_empty() && shard_indices.iter().any(is_stalled)
    }

    /// The requests of all kinds share [`BYTE_LIMIT`].
    #[inline]
    fn count_free_bytes(&self) -> usize {
        let backlogs = [&self.commit_backlog, &self.read_backlog]
            .into_iter()
            .chain(&self.lease_backlogs);
        let byte_count: usize = backlogs.map(|backlog| backlog.total.byte_count).sum();
        BYTE_LIMIT.saturating_sub(byte_count + self.assignment_bytes)
    }

    #[inline]
    fn create_capacity(&self, count: usize, byte_factor: usize) -> Capacity {
        Capacity {
            count,
            stalled_count: STALLED_SHARE,
            count_factor: SHARE_FACTOR,
            byte_factor,
            free_bytes: self.count_free_bytes(),
        }
    }

    fn get_instance_capacity(&self) -> Capacity {
        Capacity {
            count: self.instance_limit.max(1),
            stalled_count: usize::MAX,
            count_factor: SHARE_FACTOR,
            byte_factor: 0,
            free_bytes: BYTE_LIMIT,
        }
    }

    /// Refuses a request if one of its shards has its share of `backlog`.
    #[inline]
    fn verify_shares(
        &self,
        (backlog, mut capacity): (&Backlog, Capacity),
        kind: Kind,
        shard_indices: &[usize],
        context: &Context,
    ) -> Result<(), Refusal> {
        let stalled = &self.coordinator.subscriber.contact.stalled_members;
        if shard_indices.len() > 1 && stalled.is_empty() {
            capacity.count_factor = WIDE_SHARE_FACTOR;
        }
        let is_large = matches!(
            kind,
            Kind::Commit(MIN_LARGE_BYTES..) | Kind::SnapshotRead(MIN_LARGE_BYTES..)
        );
        for &index in shard_indices {
            let load = backlog.get_load(index);
            let exceeds_capacity = backlog.exceeds_free_capacity(load, capacity);
            let is_over_share = if stalled.is_empty() {
                exceeds_capacity && !backlog.can_use_reserve(shard_indices, capacity)
            } else if stalled.contains(context.get_single_member::<Sequencer>()) {
                (self.has_stalled_shard(&[index], context) || !matches!(kind, Kind::KeyRead(_)))
                    && (exceeds_capacity
                        || load.count >= OUTAGE_SHARE
                        || backlog.total.count >= OUTAGE_TOTAL
                        || (is_large && backlog.total.byte_count >= STALLED_BYTES))
            } else {
                // The load of another shard includes the requests that wait for both.
                self.has_stalled_shard(&[index], context)
                    && (exceeds_capacity
                        || load.count >= capacity.stalled_count.div_ceil(stalled.len())
                        || (is_large && load.byte_count >= STALLED_BYTES.div_ceil(stalled.len())))
            };
            if is_over_share {
                return Err(refuse_as_overloaded(load, index));
            }
        }
        Ok(())
    }

    /// Counts a request to the distinct shards at `shard_indices`, or refuses it. A transaction and a
    /// read at a cut also count in `instance_backlog`.
    #[inline(always)]
    pub(crate) fn admit_request(
        &mut self,
        kind: Kind,
        shard_indices: &[usize],
        context: &Context,
    ) -> Result<(), Refusal> {
        let (backlog, byte_factor) = match kind {
            Kind::Commit(_) => (&self.commit_backlog, 1),
            Kind::KeyRead(_) | Kind::SnapshotRead(_) => (&self.read_backlog, READ_BYTE_FACTOR),
        };
        let capacity = self.create_capacity(self.request_limit, byte_factor);
        self.verify_shares((backlog, capacity), kind, shard_indices, context)?;
        if let Kind::Commit(byte_count) | Kind::SnapshotRead(byte_count) = kind {
            verify_free_bytes(byte_count, capacity.free_bytes)?;
        }
        if shard_indices.len() > 1 || matches!(kind, Kind::SnapshotRead(_)) {
            let instances = (&self.instance_backlog, self.get_instance_capacity());
            self.verify_shares(instances, kind, shard_indices, context)?;
            self.instance_backlog.add_request(shard_indices, 0);
        }
        match kind {
            Kind::Commit(byte_count) => self.commit_backlog.add_request(shard_indices, byte_count),
            Kind::KeyRead(byte_count) | Kind::SnapshotRead(byte_count) => {
                self.read_backlog.add_request(shard_indices, byte_count)
            }
        }
        Ok(())
    }

    /// Whether `instance_backlog` takes `retry`, which is for the shard at `shard_index`.
    pub(crate) fn can_start_retry(
        &self,
        shard_index: usize,
        retry: &Retry,
        context: &Context,
    ) -> bool {
        let (backlog, capacity) = (&self.instance_backlog, self.get_instance_capacity());
        if !backlog.exceeds_free_capacity(backlog.get_load(shard_index), capacity) {
            return true;
        }
        // The load of a shard includes the requests that wait for another group.
        let stalled = &self.coordinator.subscriber.contact.stalled_members;
        !stalled.is_empty()
            && backlog.total.count < capacity.count
            && !self.has_stalled_shard(&[shard_index], context)
            && (matches!(retry, Retry::Read(..))
                || !stalled.contains(context.get_single_member::<Sequencer>()))
    }

    /// Whether `retry` is refused. Without the sequencer the reads of one key are admitted beyond every share, so
    /// those of an unordered key must not accumulate.
    pub(crate) fn is_retry_refused(
        &self,
        shard_index: usize,
        retry: &Retry,
        context: &Context,
    ) -> bool {
        let stalled = &self.coordinator.subscriber.contact.stalled_members;
        let share = self.request_limit.div_ceil(OUTAGE_RETRY_DIVISOR);
        matches!(retry, Retry::Read(..))
            && !stalled.is_empty()
            && stalled.contains(context.get_single_member::<Sequencer>())
            && (self.retried_read_count >= share
                || (self.read_backlog.total.count >= share
                    && !self.can_start_retry(shard_index, retry, context)))
    }

    /// Ends a read of `key` for which [`Self::is_retry_refused`] holds.
    pub(crate) fn refuse_read(
        &mut self,
        shard_index: usize,
        key: &Key,
        responder: Responder<ReadResponse>,
        context: &mut Context,
    ) {
        self.read_backlog.remove_request(&[shard_index], key.len());
        responder.refuse(
            refuse_as_overloaded(self.read_backlog.get_load(shard_index), shard_index),
            context,
        );
    }

    /// Counts a request for the lease `key` in `lease_backlogs`, or refuses it. A stalled shard keeps its
    /// whole share, because a renewal takes effect there even without an answer.
    pub(crate) fn admit_lease_request(
        &mut self,
        kind: LeaseKind,
        key: &Key,
        context: &Context,
    ) -> Result<(), Refusal> {
        validate_key(key)?;
        self.verify_shards([key], context)?;
        let index = self.shard_map.find_group_index(key);
        let capacity = self.create_capacity(
            self.instance_limit
                .max(1)
                .div_ceil(LEASE_DIVISORS[kind as usize]),
            READ_BYTE_FACTOR,
        );
        let backlog = &mut self.lease_backlogs[kind as usize];
        let load = backlog.get_load(index);
        if backlog.exceeds_free_capacity(load, capacity) {
            return Err(refuse_as_overloaded(load, index));
        }
        if kind == LeaseKind::Transfer {
            verify_free_bytes(kind.count_bytes(key), capacity.free_bytes)?;
        }
        backlog.add_request(&[index], kind.count_bytes(key));
        Ok(())
    }

    pub(crate) fn end_lease_request(&mut self, kind: LeaseKind, key: &Key) {
        self.lease_backlogs[kind as usize].remove_request(
            &[self.shard_map.find_group_index(key)],
            kind.count_bytes(key),
        );
    }

    /// Counts an `assign_leases` of `byte_count` bytes in `assignment_bytes`, or refuses it.
    pub(crate) fn admit_assignment(&mut self, byte_count: usize) -> Result<(), Refusal> {
        verify_free_bytes(byte_count, self.count_free_bytes())?;
        if self.assignment_bytes + byte_count > self.max_assignment_bytes {
            let message = format!(
                "assignments of {} bytes wait for the storage nodes",
                self.assignment_bytes
            );
            return Err(Refusal::new(RefusalKind::Overloaded, message));
        }
        self.assignment_bytes += byte_count;
        Ok(())
    }

    /// Whether `query` is a scan or a log read, and one of its `parts` is for a stalled shard.
    pub(crate) fn is_stalled_page(&self, query: &Query, parts: &MemberMap<ShardQuery>) -> bool {
        let subscriber = &self.coordinator.subscriber;
        !matches!(query, Query::Keys(_))
            && !subscriber.contact.stalled_members.is_empty()
            && !subscriber.are_responsive(&parts.list_members()).is_ready()
    }

    /// Counts an attempt of a scan or a log read in `page_backlogs`, and in `stalled_page_count` if it
    /// `is_stalled`, or refuses it.
    pub(crate) fn admit_page(
        &mut self,
        query: &Query,
        parts: &MemberMap<ShardQuery>,
        is_stalled: bool,
        context: &Context,
    ) -> Result<(), Refusal> {
        let Some((index, shard_indices)) = locate_page(query, parts, context) else {
            return Ok(());
        };
        let count = self.stalled_page_count;
        if is_stalled && count >= self.page_limit.div_ceil(STALLED_PAGE_DIVISOR) {
            let message =
                format!("{count} scans or log reads wait for a shard that does not answer");
            return Err(Refusal::new(RefusalKind::Overloaded, message));
        }
        let capacity = Capacity {
            count: self.page_limit,
            ..self.get_instance_capacity()
        };
        self.verify_shares(
            (&self.page_backlogs[index], capacity),
            Kind::SnapshotRead(0),
            &shard_indices,
            context,
        )?;
        self.page_backlogs[index].add_request(&shard_indices, 0);
        self.stalled_page_count += usize::from(is_stalled);
        Ok(())
    }

    /// Ends an attempt that [`Self::admit_page`] has admitted.
    pub(crate) fn end_page(
        &mut self,
        query: &Query,
        parts: &MemberMap<ShardQuery>,
        is_stalled: bool,
        context: &Context,
    ) {
        if let Some((index, shard_indices)) = locate_page(query, parts, context) {
            self.page_backlogs[index].remove_request(&shard_indices, 0);
            self.stalled_page_count -= usize::from(is_stalled);
        }
    }
}

/// Returns the index in `page_backlogs` of a scan or a log read, and the indices of the shards of its `parts`.
fn locate_page(
    query: &Query,
    parts: &MemberMap<ShardQuery>,
    context: &Context,
) -> Option<(usize, Vec<usize>)> {
    let index = match query {
        Query::Keys(_) => return None,
        Query::Range { .. } => 0,
        Query::Log { .. } => 1,
    };
    let shard_indices = parts
        .iter_ordered::<Shard>()
        .map(|(shard, _)| context.get_index::<Shard>(shard));
    Some((index, shard_indices.collect()))
}
