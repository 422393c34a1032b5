//! Which requests a gateway admits, so that those for one slow group do not fill it.
//!
//! Such a request holds frames, bytes and a part of its connection's window for many seconds. Until the
//! probes show which groups are stalled, each has the credit of a [`CreditLimit`]; after that, a stalled
//! one gets a small share. Every permit ends with its request or its frame.

use crate::batch::Requests;
use crate::large_commits::MIN_LARGE_BYTES;
use crate::limits::{MAX_KEY_BYTES, validate_key};
use crate::query::{PageKind, ShardQuery};
use crate::responses::refuse_as_unavailable;
use crate::{Gateway, Shard};
use pavane::prelude::*;
use two_phase_commit::{Commit, Key};

pub(crate) const COMMITS: CreditPool = CreditPool::new("gateway.commits");
pub(crate) const READS: CreditPool = CreditPool::new("gateway.reads");
/// The transactions, reads at a cut and retries, which have frames of their own.
pub(crate) const INSTANCES: CreditPool = CreditPool::new("gateway.instances");
/// The reads in those retries.
const RETRIED_READS: CreditPool = CreditPool::new("gateway.retried_reads");
/// By [`LeaseKind`].
const LEASE_REQUESTS: [CreditPool; 3] = [
    CreditPool::new("gateway.lease_transfers"),
    CreditPool::new("gateway.lease_renewals"),
    CreditPool::new("gateway.lease_reads"),
];
/// The running attempts of scans and log reads, by [`PageKind`].
const PAGES: [CreditPool; 2] = [
    CreditPool::new("gateway.scans"),
    CreditPool::new("gateway.log_reads"),
];
/// Those of them that wait for a stalled shard.
pub(crate) const STALLED_PAGES: CreditPool = CreditPool::new("gateway.stalled_pages");
pub(crate) const ASSIGNMENTS: CreditPool = CreditPool::new("gateway.assignments");
/// The other requests that wait for the cluster. Only their procedures limit them.
pub(crate) const OTHER_REQUESTS: CreditPool = CreditPool::new("gateway.other_requests");

/// [`CreditLimit::count_factor`] for a request on several shards. It is below the default, so that those
/// which share a stopped shard with a healthy one leave a part of the healthy one's share.
const WIDE_SHARE_FACTOR: usize = 6;
/// The node's limit on the parameters of its running requests.
const BYTE_LIMIT: usize = 256 << 20;
/// The part of it that only the requests which need no sequencer may take.
const RESERVED_BYTES: usize = 2 << 20;
/// The part that `assign_leases` may take.
pub(crate) const MAX_ASSIGNMENT_BYTES: usize = BYTE_LIMIT / 4;
/// The bytes of reads and lease requests count this many times, which gives a shard a quarter of the free ones.
const READ_BYTE_WEIGHT: usize = 32;
/// Each [`LeaseKind`] may have this fraction of `instance_limit` in addition. With their 4, 2 and 3 frames,
/// they take as many as two fifths of `instance_limit` transactions.
const LEASE_DIVISORS: [usize; 3] = [4, 6, 12];
/// The commits, and the reads, that the stalled shards share while others serve. Both together stay below
/// the least window that a node's admission gives a connection.
const STALLED_SHARE: usize = 512;
/// The same for each shard while the sequencer is stalled. More would overload its leader with retries.
const OUTAGE_SHARE: usize = 1 << 14;
/// The same for all shards. A request that is retried alone has three frames, which count toward `frame_limit`.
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
pub(crate) enum RequestKind {
    Commit,
    /// It is served without the sequencer.
    KeyRead,
    SnapshotRead,
}

/// The lease requests with separate pools. Without the sequencer, every transfer waits, and so does every
/// read of a lease that has just expired.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum LeaseKind {
    Transfer,
    Renewal,
    Read,
}

/// Returns about the size of the request of a read of `keys`.
pub(crate) fn count_read_bytes(keys: &[Key]) -> usize {
    keys.iter().map(|key| key.len() + 4).sum()
}

/// Returns the size of the request of `commit`.
pub(crate) fn count_request_bytes(commit: &Commit) -> usize {
    pavane::borsh::object_length(commit).expect("a commit has an encoding")
}

/// Returns whether a request waits for the cluster, given the load of each pool.
pub(crate) fn has_requests(get_load: impl Fn(CreditPool) -> pavane::Load) -> bool {
    let mut pools = [COMMITS, READS, OTHER_REQUESTS]
        .into_iter()
        .chain(LEASE_REQUESTS);
    pools.any(|pool| get_load(pool).count > 0)
}

#[cold]
fn refuse_as_overloaded(pool: CreditPool, shard: Member, context: &Context) -> Refusal {
    let message = format!(
        "{} requests wait for the shard at index {}",
        context.get_member_load(pool, shard).count,
        context.get_index::<Shard>(shard)
    );
    Refusal::new(RefusalKind::Overloaded, message)
}

/// Refuses a request of `byte_count` bytes that would take a part of [`RESERVED_BYTES`].
#[inline]
fn verify_free_bytes(byte_count: usize, context: &Context) -> Result<(), Refusal> {
    let used_bytes = context.get_total_load().byte_count;
    if used_bytes + byte_count + RESERVED_BYTES <= BYTE_LIMIT {
        return Ok(());
    }
    let message = format!("requests of {used_bytes} bytes are in progress");
    Err(Refusal::new(RefusalKind::Overloaded, message))
}

/// The requests of all kinds share [`BYTE_LIMIT`].
fn create_limit(count: usize, byte_weight: usize) -> CreditLimit {
    CreditLimit {
        byte_count: BYTE_LIMIT,
        byte_weight,
        ..CreditLimit::new(count)
    }
}

impl Gateway {
    /// Returns the groups that have missed the last two probes.
    pub(crate) fn get_stalled_members(&self) -> &MemberSet {
        &self.coordinator.subscriber.contact.stalled_members
    }

    pub(crate) fn has_stalled_shard(&self, shards: &[Member]) -> bool {
        shards
            .iter()
            .any(|&shard| self.get_stalled_members().contains(shard))
    }

    pub(crate) fn is_sequencer_stalled(&self, context: &Context) -> bool {
        self.coordinator.subscriber.is_sequencer_stalled(context)
    }

    fn get_instance_limit(&self) -> CreditLimit {
        CreditLimit::new(self.instance_limit.max(1))
    }

    /// Refuses a request of `byte_count` bytes if one of its `shards` has its share of `pool`.
    #[inline(always)]
    fn verify_shares(
        &self,
        (pool, mut limit): (CreditPool, CreditLimit),
        (kind, byte_count): (RequestKind, usize),
        shards: &[Member],
        context: &Context,
    ) -> Result<(), Refusal> {
        let full_shard = if self.get_stalled_members().is_empty() {
            if shards.len() > 1 {
                limit.count_factor = WIDE_SHARE_FACTOR;
            }
            context.find_full_member(pool, limit, shards)
        } else {
            let mut shards = shards.iter().copied();
            shards.find(|&shard| {
                self.has_stalled_share((pool, limit), (kind, byte_count), shard, context)
            })
        };
        full_shard.map_or(Ok(()), |shard| {
            Err(refuse_as_overloaded(pool, shard, context))
        })
    }

    /// Whether a request at `shard` needs a stalled group, and those that do have their share of `pool`.
    #[cold]
    fn has_stalled_share(
        &self,
        (pool, limit): (CreditPool, CreditLimit),
        (kind, byte_count): (RequestKind, usize),
        shard: Member,
        context: &Context,
    ) -> bool {
        let (load, total) = (context.get_member_load(pool, shard), context.get_load(pool));
        let is_full = !context.has_credit(pool, limit, shard);
        let is_large = kind != RequestKind::KeyRead && byte_count >= MIN_LARGE_BYTES;
        let stalled = self.get_stalled_members();
        if self.is_sequencer_stalled(context) {
            return (stalled.contains(shard) || kind != RequestKind::KeyRead)
                && (is_full
                    || load.count >= OUTAGE_SHARE
                    || total.count >= OUTAGE_TOTAL
                    || (is_large && total.byte_count >= STALLED_BYTES));
        }
        // The load of another shard includes the requests that wait for both.
        stalled.contains(shard)
            && (is_full
                || ([COMMITS, READS].contains(&pool)
                    && load.count >= STALLED_SHARE.div_ceil(stalled.len()))
                || (is_large && load.byte_count >= STALLED_BYTES.div_ceil(stalled.len())))
    }

    /// Acquires the permits of a request to the distinct `shards`, or refuses it.
    #[inline(always)]
    pub(crate) fn admit_request(
        &self,
        kind: RequestKind,
        shards: &[Member],
        byte_count: usize,
        context: &mut Context,
    ) -> Result<(), Refusal> {
        let (pool, byte_weight) = match kind {
            RequestKind::Commit => (COMMITS, 1),
            RequestKind::KeyRead | RequestKind::SnapshotRead => (READS, READ_BYTE_WEIGHT),
        };
        let limit = create_limit(self.request_limit, byte_weight);
        self.verify_shares((pool, limit), (kind, byte_count), shards, context)?;
        if kind != RequestKind::KeyRead {
            verify_free_bytes(byte_count, context)?;
        }
        if shards.len() > 1 || kind == RequestKind::SnapshotRead {
            self.verify_shares(
                (INSTANCES, self.get_instance_limit()),
                (kind, byte_count),
                shards,
                context,
            )?;
            context.acquire_permit(INSTANCES, shards, 0);
        }
        context.acquire_permit(pool, shards, byte_count);
        Ok(())
    }

    /// Whether `shard` has the credit for `retry`.
    fn can_start_retry(&self, shard: Member, retry: &Requests, context: &Context) -> bool {
        let (limit, stalled) = (self.get_instance_limit(), self.get_stalled_members());
        // The load of a shard includes the requests that wait for another group.
        context.has_credit(INSTANCES, limit, shard)
            || (!stalled.is_empty()
                && context.get_load(INSTANCES).count < limit.count
                && !stalled.contains(shard)
                && (retry.commits.is_empty() || !self.is_sequencer_stalled(context)))
    }

    /// Without the sequencer the reads of one key are admitted beyond every share, so those of an
    /// unordered key must not accumulate.
    fn is_retry_refused(&self, shard: Member, retry: &Requests, context: &Context) -> bool {
        let share = self.request_limit.div_ceil(OUTAGE_RETRY_DIVISOR);
        !retry.reads.is_empty()
            && self.is_sequencer_stalled(context)
            && (context.get_load(RETRIED_READS).count >= share
                || (context.get_load(READS).count >= share
                    && !self.can_start_retry(shard, retry, context)))
    }

    /// Whether [`Self::admit_retry`] can decide on `retry`.
    pub(crate) fn is_retry_due(&self, shard: Member, retry: &Requests, context: &Context) -> bool {
        retry.batch.read_mark.is_some()
            || !self.coordinator.can_attempt(retry.failures)
            || self.can_start_retry(shard, retry, context)
            || self.is_retry_refused(shard, retry, context)
    }

    /// Acquires the permits of `retry`, or returns the refusal of its reads. Reads with a mark continue
    /// their first attempt, and need none.
    pub(crate) fn admit_retry(
        &self,
        shard: Member,
        retry: &Requests,
        context: &mut Context,
    ) -> Result<(), Refusal> {
        if retry.batch.read_mark.is_some() {
            return Ok(());
        } else if !self.coordinator.can_attempt(retry.failures) {
            return Err(refuse_as_unavailable());
        } else if self.is_retry_refused(shard, retry, context) {
            return Err(refuse_as_overloaded(READS, shard, context));
        }
        context.acquire_permit(INSTANCES, &[shard], 0);
        (retry.reads.iter()).for_each(|_| context.acquire_permit(RETRIED_READS, &[], 0));
        Ok(())
    }

    /// Acquires the permit of a request that `group` has refused because of a move. Returns false without the credit.
    pub(crate) fn admit_rerouting(&self, group: Member, context: &mut Context) -> bool {
        let has_credit = context.has_credit(INSTANCES, self.get_instance_limit(), group);
        if has_credit {
            context.acquire_permit(INSTANCES, &[group], 0);
        }
        has_credit
    }

    /// Acquires the permit of a request for the lease `key`. A stalled shard keeps its
    /// whole share, because a renewal takes effect there even without an answer.
    pub(crate) fn admit_lease_request(
        &self,
        kind: LeaseKind,
        key: &Key,
        context: &mut Context,
    ) -> Result<(), Refusal> {
        validate_key(key)?;
        self.verify_shards([&**key], context)?;
        let (shard, pool) = (self.find_group(key), LEASE_REQUESTS[kind as usize]);
        let count = (self.get_instance_limit().count).div_ceil(LEASE_DIVISORS[kind as usize]);
        if !context.has_credit(pool, create_limit(count, READ_BYTE_WEIGHT), shard) {
            return Err(refuse_as_overloaded(pool, shard, context));
        }
        let mut byte_count = key.len() + 12;
        if kind == LeaseKind::Transfer {
            byte_count = key.len() + MAX_KEY_BYTES;
            verify_free_bytes(byte_count, context)?;
        }
        context.acquire_permit(pool, &[shard], byte_count);
        Ok(())
    }

    /// Acquires the permit of an `assign_leases` of `names`, or refuses it.
    pub(crate) fn admit_assignment(
        &self,
        names: &[Key],
        context: &mut Context,
    ) -> Result<(), Refusal> {
        let (byte_count, used_bytes) = (
            count_read_bytes(names),
            context.get_load(ASSIGNMENTS).byte_count,
        );
        verify_free_bytes(byte_count, context)?;
        if used_bytes + byte_count > self.max_assignment_bytes {
            let message = format!("assignments of {used_bytes} bytes wait for the storage nodes");
            return Err(Refusal::new(RefusalKind::Overloaded, message));
        }
        context.acquire_permit(ASSIGNMENTS, &[], byte_count);
        Ok(())
    }

    /// Acquires the permits of one attempt of a scan or a log read, or refuses it.
    pub(crate) fn admit_page(
        &self,
        kind: PageKind,
        parts: &MemberMap<ShardQuery>,
        context: &mut Context,
    ) -> Result<(), Refusal> {
        let shards = Vec::from_iter(parts.iter_ordered::<Shard>().map(|(shard, _)| shard));
        let (is_stalled, count) = (
            self.has_stalled_shard(&shards),
            context.get_load(STALLED_PAGES).count,
        );
        if is_stalled && count >= self.page_limit.div_ceil(STALLED_PAGE_DIVISOR) {
            let message =
                format!("{count} scans or log reads wait for a shard that does not answer");
            return Err(Refusal::new(RefusalKind::Overloaded, message));
        }
        let (pool, limit) = (PAGES[kind as usize], CreditLimit::new(self.page_limit));
        self.verify_shares(
            (pool, limit),
            (RequestKind::SnapshotRead, 0),
            &shards,
            context,
        )?;
        context.acquire_permit(pool, &shards, 0);
        if is_stalled {
            context.acquire_permit(STALLED_PAGES, &[], 0);
        }
        Ok(())
    }
}
