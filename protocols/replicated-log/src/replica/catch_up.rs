//! Pulling missing entries.

use super::VotingStatus;
use crate::Replica;
use crate::messages::{
    Append, Chunk, Entry, Generations, Position, Pull, Term, TermEnds, get_entry_bytes,
};
use pavane::prelude::*;
use std::collections::VecDeque;

/// A pull takes about twice as long as a round of the leader, so a chunk needs more than two
/// entries to gain on it. Large entries may therefore exceed `chunk_bytes` by this factor.
const LEAST_CHUNK_ENTRY_COUNT: usize = 4;

/// Each read of an old entry may block the leader's node, so a slow disk serves few in one step.
const SLOW_DISK_ENTRY_COUNT: usize = 16;

/// The most entries that one step reads. Each takes a block of 4 KiB on disk, whatever its payload.
pub(super) const MAX_READ_ENTRY_COUNT: usize = 1024;

/// The entries of a chunk while the leader appends none.
const IDLE_CHUNK_ENTRY_COUNT: usize = 256;

/// Bounds [`PullBackoff::exponent`].
const MAX_BACKOFF_EXPONENT: u32 = 6;
/// Bounds the timeout of a pull, as a multiple of `quorum_timeout`.
const MAX_PULL_TIMEOUT_FACTOR: u32 = 16;

/// One stalled sync must not stop a catch-up for long.
const MAX_CATCH_UP_INTERVAL: Duration = Duration::from_secs(1);

/// The least time between two pulls that are smaller than `chunk_bytes`.
const PACED_CATCH_UP_INTERVAL: Duration = Duration::from_millis(50);
/// A follower copies this many bytes for each byte that its leader appends meanwhile.
const CATCH_UP_RATE_FACTOR: usize = 2;

/// Estimates the number of the cluster's logs, all of which may catch up at once.
pub(super) fn count_groups(context: &Context) -> usize {
    context.count_members::<Replica>() / context.get_group_size()
}

/// The progress of a replica's catch-up in the current term.
#[pavane::data]
#[derive(Copy, Default)]
pub enum CatchUp {
    /// No entry is known to be missing.
    #[default]
    Idle,
    /// Entries are missing.
    Needed,
    /// A pull is outstanding.
    Pulling,
}

/// A late reply is discarded, so over a slow link or from a slow disk the same pull would never succeed.
#[pavane::data]
#[derive(Copy, Default)]
pub struct PullBackoff {
    /// Each timeout halves the size of the next chunks and doubles their timeout. A fast reply undoes that.
    exponent: u32,
    /// Whether a pull has timed out since the log last reached the end of a source's.
    is_retry: bool,
    /// [`Context::get_idle_time`] at the start of the pull, if `exponent` is positive.
    start_us: u64,
}

/// The newest appends that did not match. Without them a follower would never reach a busy
/// leader, which sends further entries while each chunk is in flight.
#[pavane::data]
#[derive(Default)]
pub struct Backlog {
    appends: VecDeque<Append>,
    byte_count: usize,
    /// The bytes that the next pulls may copy beyond this group's share of `chunk_bytes`.
    credit_bytes: usize,
    /// The entries that the next pull may copy beyond [`IDLE_CHUNK_ENTRY_COUNT`].
    credit_count: usize,
}

impl Backlog {
    pub(super) fn count_bytes(append: &Append) -> usize {
        append
            .entries
            .iter()
            .map(|entry| get_entry_bytes(&entry.payload))
            .sum()
    }

    fn push_append(&mut self, append: Append, byte_limit: usize) {
        self.byte_count += Self::count_bytes(&append);
        self.appends.push_back(append);
        while self.byte_count > byte_limit {
            self.pop_append();
        }
    }

    fn pop_append(&mut self) -> Append {
        let append = self.appends.pop_front().expect("the backlog is not empty");
        self.byte_count -= Self::count_bytes(&append);
        append
    }
}

impl Replica {
    /// Returns how far the log is behind the newest append that it had to defer.
    pub(super) fn count_missing_entries(&self) -> u64 {
        let end = self.backlog.appends.back().map_or(0, |append| {
            append.previous.index + append.entries.len() as u64
        });
        end.saturating_sub(self.get_last().index)
    }

    /// Handles an append whose previous entry is missing.
    pub(super) fn defer_append(&mut self, append: Append) {
        if self.catch_up == CatchUp::Idle {
            self.catch_up = CatchUp::Needed;
        }
        // The commit index is 0 until the first entry of the term is committed, and nobody serves meanwhile.
        let is_awaited = (append.is_stalled || append.commit_index == 0)
            && self.voting_status != VotingStatus::Joining;
        let is_idle = append.entries.is_empty() && append.commit_index == append.previous.index;
        let credit_bytes = match (is_awaited, is_idle) {
            (true, _) => usize::MAX,
            (false, true) => self.chunk_bytes / 4,
            (false, false) => CATCH_UP_RATE_FACTOR * Backlog::count_bytes(&append),
        };
        self.backlog.credit_bytes = (self.catch_up_buffer_bytes)
            .min(self.backlog.credit_bytes.saturating_add(credit_bytes));
        let credit_count = self.backlog.credit_count + CATCH_UP_RATE_FACTOR * append.entries.len();
        self.backlog.credit_count = credit_count.min(self.catch_up_buffer_bytes);
        if !append.entries.is_empty() {
            self.backlog.push_append(append, self.catch_up_buffer_bytes);
        }
    }

    /// The replicas of all groups may return at once and share a disk, so together they copy one
    /// `chunk_bytes` in an interval, and each a multiple of its own group's writes.
    fn get_pull_bytes(&self, context: &Context) -> usize {
        let group_count = if self.is_elected {
            1
        } else {
            count_groups(context)
        };
        (self.chunk_bytes)
            .min((self.chunk_bytes / group_count).saturating_add(self.backlog.credit_bytes))
    }

    /// A leader's group waits for it, so it does not pause.
    pub(crate) fn get_catch_up_interval(&self, context: &Context) -> Duration {
        let factor = self.catch_up_sync_factor * u32::from(!self.is_elected);
        let is_paced = self.get_pull_bytes(context) < self.chunk_bytes;
        let least_interval = PACED_CATCH_UP_INTERVAL * u32::from(is_paced);
        (context.get_sync_delay() * factor).clamp(least_interval, MAX_CATCH_UP_INTERVAL)
    }

    pub(crate) fn begin_pull(&mut self, context: &Context) -> Pull {
        let chunk_bytes = self.get_pull_bytes(context);
        self.backlog.credit_bytes = self.backlog.credit_bytes.saturating_sub(chunk_bytes);
        self.catch_up = CatchUp::Pulling;
        let entry_limit = IDLE_CHUNK_ENTRY_COUNT + std::mem::take(&mut self.backlog.credit_count);
        let exponent = self.pull_backoff.exponent;
        if exponent > 0 {
            self.pull_backoff.start_us = context.get_idle_time().as_micros() as u64;
        }
        Pull {
            term: *self.term,
            term_ends: self.list_retained_term_ends(),
            is_elected: self.is_elected,
            is_retry: self.pull_backoff.is_retry,
            chunk_bytes: chunk_bytes.min(self.chunk_bytes >> exponent),
            entry_limit: entry_limit.min(MAX_READ_ENTRY_COUNT) >> exponent,
        }
    }

    pub(crate) fn get_pull_timeout(&self) -> Duration {
        self.quorum_timeout * MAX_PULL_TIMEOUT_FACTOR.min(1 << self.pull_backoff.exponent)
    }

    fn update_backoff(&mut self, chunk: Option<&Chunk>, context: &Context) {
        let backoff = &mut self.pull_backoff;
        let start = Duration::from_micros(std::mem::take(&mut backoff.start_us));
        match chunk {
            None => {
                backoff.exponent = MAX_BACKOFF_EXPONENT.min(backoff.exponent + 1);
                backoff.is_retry = true;
            }
            Some(chunk) => {
                let is_fast = || context.get_idle_time() < start + self.quorum_timeout / 4;
                backoff.exponent -= u32::from(backoff.exponent > 0 && is_fast());
                backoff.is_retry &= !chunk.is_last;
            }
        }
    }

    /// The replica on the leader's node serves the others, and they serve it. Its reply waits for its
    /// disk, so after a timeout any longer log serves too.
    pub(crate) fn can_serve_pull(&self, pull: &Pull) -> bool {
        let is_needed = pull.is_retry && self.get_last() > pull.term_ends[0];
        pull.term == *self.term
            && self.has_current_entry()
            && (pull.is_elected != self.is_elected || is_needed)
    }

    /// Returns the last position that this log shares with the one that `term_ends` describes.
    fn find_common_position(&self, term_ends: &[Position]) -> Option<Position> {
        term_ends.iter().find_map(|&other_end| {
            let own_end = self.find_term_end(other_end.term)?;
            let position = self.get_position(own_end.index.min(other_end.index))?;
            (position.term == other_end.term).then_some(position)
        })
    }

    pub(crate) fn read_chunk(&self, pull: &Pull, context: &Context) -> Chunk {
        let previous = self
            .find_common_position(&pull.term_ends)
            .unwrap_or(self.get_base());
        let is_disk_slow = context.get_sync_delay() > self.heartbeat_interval / 4;
        let mut entries = Vec::new();
        let mut byte_count = 0;
        while let Some(Position { term, index }) =
            self.get_position(previous.index + 1 + entries.len() as u64)
        {
            let factor = if entries.len() < LEAST_CHUNK_ENTRY_COUNT {
                LEAST_CHUNK_ENTRY_COUNT
            } else {
                1
            };
            if byte_count > pull.chunk_bytes.saturating_mul(factor)
                || entries.len() == pull.entry_limit
                || is_disk_slow && entries.len() == SLOW_DISK_ENTRY_COUNT
            {
                break;
            }
            let payload = self
                .log
                .read_payload(index, context)
                .expect("the entry is retained");
            byte_count += get_entry_bytes(&payload);
            entries.push(Entry { term, payload });
        }
        let is_first = previous == self.get_base();
        Chunk {
            is_first,
            term_ends: match is_first {
                true => self.list_term_ends(),
                false => TermEnds::default(),
            },
            is_last: previous.index + entries.len() as u64 == self.get_last().index,
            append: Append {
                term: pull.term,
                previous,
                entries,
                commit_index: self.commit_index,
                is_stalled: false,
                problem: None,
            },
        }
    }

    /// Handles the reply to a pull of `term`. After a timeout, the leader's next message starts
    /// the catch-up again.
    pub(crate) fn end_pull(
        &mut self,
        term: Term,
        reply: Option<(Max<Chunk>, Generations)>,
        context: &mut Context,
    ) {
        if term != *self.term {
            return;
        }
        self.catch_up = CatchUp::Idle;
        self.update_backoff(reply.as_ref().map(|(Max(chunk), _)| chunk), context);
        let Some((Max(chunk), _)) = reply.filter(|reply| self.learn_generations(&reply.1, context))
        else {
            return;
        };
        let Chunk {
            append,
            is_first,
            is_last,
            term_ends,
        } = chunk;
        if !self.compare_chunk(&append, &term_ends, context) {
            return;
        }
        // The source's log begins with a checkpoint, so it replaces the entries that it dropped.
        if is_first && !self.matches_leader(append.previous) {
            self.reset_log(append.previous, term_ends);
        }
        if self.matches_leader(append.previous) {
            self.store_append(append, context);
        }
        // Storing the whole backlog would be one burst of writes, so a paced follower pulls it.
        let is_unpaced = is_last || self.get_pull_bytes(context) == self.chunk_bytes;
        let end_index = if is_unpaced {
            u64::MAX
        } else {
            self.get_last().index
        };
        while self.backlog.appends.front().is_some_and(|append| {
            append.previous.index < end_index && self.matches_leader(append.previous)
        }) {
            let append = self.backlog.pop_append();
            self.store_append(append, context);
        }
        if !is_last || !self.backlog.appends.is_empty() {
            self.catch_up = CatchUp::Needed;
        }
        self.apply_entries(context);
    }
}
