//! Keeps the requests that wait for one slow shard from filling a gateway.
//!
//! Such a request holds frames, bytes and a part of its connection's window for many seconds. Until the
//! probes show which shards are stalled, any shard may take most of the capacity; after that, a stalled
//! one gets a small share.

use crate::query::{Query, ShardQuery};
use crate::{Gateway, Shard};
use pavane::prelude::*;
use sequencer::Sequencer;
use two_phase_commit::Commit;

/// A shard takes requests while it has fewer than this multiple of the gateway's free capacity
/// (dynamic thresholds; Choudhury and Hahne, 1998). With `n` shards down, `1 / (1 + 8n)` of the
/// capacity stays free for the others.
const SHARE_FACTOR: usize = 8;
/// The node's limit on the parameters of its running requests.
const BYTE_LIMIT: usize = 256 << 20;
/// The commits, and the reads, that the stalled shards share while others serve. Both together stay below
/// the least window that a node's admission gives a connection.
const STALLED_SHARE: usize = 512;
/// The same for each shard while the sequencer is stalled. More would overload its leader with retries.
const OUTAGE_SHARE: usize = 1 << 14;
/// The same for all shards. A request that is retried has three frames, which count toward `frame_limit`.
const OUTAGE_TOTAL: usize = 1 << 17;
/// The scans and log reads for stalled shards take at most this fraction of `page_limit`.
const STALLED_PAGE_DIVISOR: usize = 8;

/// What a request needs.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Kind {
    /// With its size.
    Commit(usize),
    /// It is served without the sequencer.
    KeyRead,
    SnapshotRead,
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

    fn get_load(&self, shard_index: usize) -> Load {
        self.loads.get(shard_index).copied().unwrap_or_default()
    }

    #[inline]
    fn exceeds_free_capacity(&self, load: Load, request_limit: usize) -> bool {
        let free_count = request_limit.saturating_sub(self.total.count);
        load.count >= free_count.saturating_mul(SHARE_FACTOR)
            || load.byte_count >= BYTE_LIMIT.saturating_sub(self.total.byte_count) * SHARE_FACTOR
    }

    #[inline]
    fn add_request(&mut self, shard_indices: &[usize], byte_count: usize) {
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
            || self.other_request_count > 0
    }

    /// Whether one of the shards at `shard_indices` has missed the last two probes.
    pub(crate) fn has_stalled_shard(&self, shard_indices: &[usize], context: &Context) -> bool {
        let stalled = &self.coordinator.subscriber.contact.stalled_members;
        let is_stalled = |&index: &usize| stalled.contains(context.get_member_at::<Shard>(index));
        !stalled.is_empty() && shard_indices.iter().any(is_stalled)
    }

    #[inline]
    fn is_over_share(
        &self,
        backlog: &Backlog,
        kind: Kind,
        index: usize,
        context: &Context,
    ) -> bool {
        let (stalled, load) = (
            &self.coordinator.subscriber.contact.stalled_members,
            backlog.get_load(index),
        );
        let exceeds_capacity = backlog.exceeds_free_capacity(load, self.request_limit);
        if stalled.is_empty() {
            return exceeds_capacity;
        }
        let is_shard_stalled = self.has_stalled_shard(&[index], context);
        if stalled.contains(context.get_single_member::<Sequencer>()) {
            (is_shard_stalled || kind != Kind::KeyRead)
                && (exceeds_capacity
                    || load.count >= OUTAGE_SHARE
                    || backlog.total.count >= OUTAGE_TOTAL)
        } else {
            // The load of another shard includes the requests that wait for both.
            is_shard_stalled
                && (exceeds_capacity || load.count >= STALLED_SHARE.div_ceil(stalled.len()))
        }
    }

    /// Counts a request to the distinct shards at `shard_indices`, or refuses it.
    #[inline(always)]
    pub(crate) fn admit_request(
        &mut self,
        kind: Kind,
        shard_indices: &[usize],
        context: &Context,
    ) -> Result<(), Refusal> {
        let backlog = match kind {
            Kind::Commit(_) => &self.commit_backlog,
            Kind::KeyRead | Kind::SnapshotRead => &self.read_backlog,
        };
        for &index in shard_indices {
            if self.is_over_share(backlog, kind, index, context) {
                let count = backlog.get_load(index).count;
                let message = format!("{count} requests wait for the shard at index {index}");
                return Err(Refusal::new(RefusalKind::Overloaded, message));
            }
        }
        match kind {
            Kind::Commit(byte_count) => self.commit_backlog.add_request(shard_indices, byte_count),
            Kind::KeyRead | Kind::SnapshotRead => self.read_backlog.add_request(shard_indices, 0),
        }
        Ok(())
    }

    /// Whether `query` is a scan or a log read, and one of its `parts` is for a stalled shard.
    pub(crate) fn is_stalled_page(&self, query: &Query, parts: &MemberMap<ShardQuery>) -> bool {
        let subscriber = &self.coordinator.subscriber;
        !matches!(query, Query::Keys(_))
            && !subscriber.contact.stalled_members.is_empty()
            && !subscriber.are_responsive(&parts.list_members()).is_ready()
    }

    /// Counts an attempt that `is_stalled` in `stalled_page_count`, or refuses it.
    pub(crate) fn admit_page(&mut self, is_stalled: bool) -> Result<(), Refusal> {
        let count = self.stalled_page_count;
        if is_stalled && count >= self.page_limit.div_ceil(STALLED_PAGE_DIVISOR) {
            let message =
                format!("{count} scans or log reads wait for a shard that does not answer");
            return Err(Refusal::new(RefusalKind::Overloaded, message));
        }
        self.stalled_page_count += usize::from(is_stalled);
        Ok(())
    }
}
