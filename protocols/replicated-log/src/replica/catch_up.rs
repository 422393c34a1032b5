//! Pulling missing entries.

use super::VotingStatus;
use super::read_timer::ReadTimer;
use crate::Replica;
use crate::messages::{
    Append, Chunk, ENTRY_OVERHEAD_BYTES, Entry, EntryId, KnownProcesses, Pull, Term, TermEnds,
    get_entry_bytes,
};
use pavane::prelude::*;
use std::collections::VecDeque;

/// A pull takes about twice as long as a round of the leader, so a chunk needs more than two
/// entries to gain on it. Large entries may therefore exceed `chunk_bytes` by this factor.
const LEAST_CHUNK_ENTRY_COUNT: usize = 4;

/// Each read of an old entry may block the leader's node, so a slow disk serves few in one step.
const SLOW_DISK_ENTRY_COUNT: usize = 16;

/// The most entries that one step reads. Each takes a block of 4 KiB on disk, whatever its payload.
pub const MAX_READ_ENTRY_COUNT: usize = 1024;

/// The entries of a series of pulls while the leader appends none.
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

/// The most entries whose lengths estimate the size of a catch-up.
const MAX_SAMPLE_COUNT: u64 = 4096;
/// A follower without which its group cannot commit pulls until only this much space is left.
const MIN_SPACE_BYTES: u64 = 32 << 20;

/// The progress of a replica's catch-up in the current term.
#[pavane::data]
#[derive(Copy, Default)]
pub enum CatchUp {
    /// No entry is known to be missing.
    #[default]
    Idle,
    /// Entries are missing.
    Needed,
    /// A series of pulls is in progress.
    Pulling,
}

/// A late reply is discarded, so over a slow link or from a slow disk the same pull would never succeed.
#[pavane::data]
#[derive(Copy, Default)]
pub struct PullBackoff {
    /// Each timeout halves the size of the next chunks and doubles their timeout. A fast reply undoes that.
    exponent: u32,
    /// Whether a pull has timed out since the log last reached the end of a source's.
    pub(crate) is_retry: bool,
    /// [`Context::get_idle_time`] at the start of the pull, if `exponent` is positive.
    start_us: u64,
}

impl PullBackoff {
    /// Whether chunks are smaller than without a timeout.
    pub fn is_active(&self) -> bool {
        self.exponent > 0
    }
}

/// The newest appends that did not match. Without them a follower would never reach a busy
/// leader, which sends further entries while each chunk is in flight.
#[pavane::data]
#[derive(Default)]
pub struct Backlog {
    /// Ascending by `previous`.
    appends: VecDeque<Append>,
    byte_count: usize,
    /// The bytes that the next pulls may copy beyond this group's share of `chunk_bytes`.
    credit_bytes: usize,
    /// The entries that the next series of pulls may copy beyond [`IDLE_CHUNK_ENTRY_COUNT`].
    credit_count: usize,
    /// Whether the disk is nearly full, and the group cannot commit a checkpoint without this replica.
    is_short_and_awaited: bool,
    series: PullSeries,
}

/// The pulls between two writes of a follower. A chunk is limited by one step of its source, and a
/// leader may append more than that during one sync of the follower.
#[pavane::data]
#[derive(Default)]
struct PullSeries {
    chunks: Vec<Chunk>,
    remaining_bytes: usize,
    remaining_count: usize,
    /// [`Context::get_idle_time`] at the arrival of the first chunk.
    start_us: Option<u64>,
}

impl PullSeries {
    /// Returns whether the series continues. A new term discards it, so it lasts only about as long as a sync.
    fn add_chunk(&mut self, chunk: Chunk, context: &Context) -> bool {
        let (is_last, append) = (chunk.is_last, &chunk.append);
        self.remaining_bytes = self
            .remaining_bytes
            .saturating_sub(Backlog::count_bytes(append));
        self.remaining_count = self.remaining_count.saturating_sub(append.entries.len());
        self.chunks.push(chunk);
        if is_last || self.remaining_bytes == 0 || self.remaining_count == 0 {
            return false;
        }
        let now_us = context.get_idle_time().as_micros() as u64;
        let elapsed_us = now_us.saturating_sub(*self.start_us.get_or_insert(now_us));
        Duration::from_micros(elapsed_us)
            < (context.get_sync_delay()).clamp(PACED_CATCH_UP_INTERVAL, MAX_CATCH_UP_INTERVAL)
    }
}

impl Backlog {
    /// Returns the number of chunks that wait for the end of their series.
    pub fn count_chunks(&self) -> usize {
        self.series.chunks.len()
    }

    /// Returns the number of buffered appends.
    pub fn count_appends(&self) -> usize {
        self.appends.len()
    }

    pub(super) fn count_bytes(append: &Append) -> usize {
        append
            .entries
            .iter()
            .map(|entry| get_entry_bytes(&entry.payload))
            .sum()
    }

    fn push_append(&mut self, append: Append, byte_limit: usize) {
        self.byte_count += Self::count_bytes(&append);
        let index =
            pavane::find_partition_point(&self.appends, |other| other.previous < append.previous);
        self.appends.insert(index, append);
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
        let end = (self.backlog.appends.back()).map_or(0, |append| append.get_last().index);
        let commit_index = self.missing_commit.map_or(0, |commit| commit.index);
        end.max(commit_index).saturating_sub(self.get_last().index)
    }

    /// Ends the report of a lag, if the append of the current term that was just stored has reached it.
    pub(super) fn clear_missing_commit(&mut self, context: &mut Context) {
        let (term, index) = (*self.term, self.commit_index);
        let is_reached = |commit: &mut EntryId| *commit <= EntryId { term, index };
        if self.missing_commit.take_if(is_reached).is_some() {
            self.report_status(context);
        }
    }

    /// Handles an append whose previous entry is missing.
    pub(super) fn defer_append(&mut self, append: Append, context: &mut Context) {
        // Without a leader, the status already has a problem.
        if self.has_leader() && append.commit_index > self.commit_index {
            let (term, index) = (append.term, append.commit_index);
            self.missing_commit = self.missing_commit.max(Some(EntryId { term, index }));
            self.report_status(context);
        }
        if self.catch_up == CatchUp::Idle {
            self.catch_up = CatchUp::Needed;
        }
        // The commit index is 0 until the first entry of the term is committed, and nobody serves meanwhile.
        let is_awaited = (append.is_stalled || append.commit_index == 0)
            && self.voting_status != VotingStatus::Joining;
        self.backlog.is_short_and_awaited =
            is_awaited && context.get_port().get_catch_up_limit().is_some();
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

    /// Stores the appends that have overtaken the one just stored. If no gap remains, no pull is needed.
    pub(super) fn store_reordered_appends(&mut self, context: &mut Context) {
        if self.backlog.appends.is_empty() {
            return;
        }
        self.store_backlog(u64::MAX, context);
        if self.backlog.appends.is_empty() && self.catch_up == CatchUp::Needed {
            self.catch_up = CatchUp::Idle;
        }
    }

    /// Stores the buffered appends that continue the log and begin before `end_index`.
    fn store_backlog(&mut self, end_index: u64, context: &mut Context) {
        while self.backlog.appends.front().is_some_and(|append| {
            append.previous.index < end_index && self.matches_leader(append.previous)
        }) {
            let append = self.backlog.pop_append();
            self.store_append(append, context);
        }
    }

    /// The replicas of a machine may return at once and share a disk, so together they copy one
    /// `chunk_bytes` in an interval, and each a multiple of its own group's writes.
    fn get_pull_bytes(&self, context: &Context) -> usize {
        let group_count = if self.is_elected {
            1
        } else {
            context.get_port().count_local_groups()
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

    pub(super) fn pull_from_any_replica(&mut self) {
        self.catch_up = CatchUp::Needed;
        self.pull_backoff.is_retry = true;
    }

    /// Begins a series of pulls, and returns its term.
    pub(crate) fn begin_catch_up(&mut self, context: &Context) -> Term {
        let pull_bytes = self.get_pull_bytes(context);
        self.backlog.series = PullSeries {
            start_us: None,
            chunks: Vec::new(),
            remaining_bytes: pull_bytes.max(std::mem::take(&mut self.backlog.credit_bytes)),
            remaining_count: IDLE_CHUNK_ENTRY_COUNT
                + std::mem::take(&mut self.backlog.credit_count),
        };
        self.catch_up = CatchUp::Pulling;
        *self.term
    }

    /// Whether the series that began in `term` needs a further pull.
    pub(crate) fn is_pulling(&self, term: Term) -> bool {
        term == *self.term && self.catch_up == CatchUp::Pulling
    }

    pub(crate) fn begin_pull(&mut self, context: &Context) -> Pull {
        let series = &self.backlog.series;
        let exponent = self.pull_backoff.exponent;
        if exponent > 0 {
            self.pull_backoff.start_us = context.get_idle_time().as_micros() as u64;
        }
        let term_ends = match series.chunks.last() {
            Some(chunk) => vec![chunk.append.get_last()],
            None => self.list_retained_term_ends(),
        };
        let is_awaited = self.backlog.is_short_and_awaited || self.is_elected;
        Pull {
            space_bytes: (context.get_port().get_catch_up_limit())
                .filter(|&bytes| !is_awaited || bytes < MIN_SPACE_BYTES),
            ..self.create_pull(term_ends, series.remaining_bytes, series.remaining_count)
        }
    }

    pub(super) fn create_pull(
        &self,
        term_ends: Vec<EntryId>,
        remaining_bytes: usize,
        remaining_count: usize,
    ) -> Pull {
        let exponent = self.pull_backoff.exponent;
        Pull {
            term: *self.term,
            term_ends,
            is_elected: self.is_elected,
            is_retry: self.pull_backoff.is_retry,
            chunk_bytes: remaining_bytes.min(self.chunk_bytes >> exponent),
            entry_limit: (remaining_count.min(self.chunk_entry_count) >> exponent).max(1),
            space_bytes: None,
        }
    }

    /// A pull leaves after the sync in progress and the next one.
    pub(crate) fn get_pull_timeout(&self, context: &Context) -> Duration {
        (self.quorum_timeout * (1 << self.pull_backoff.exponent) + 2 * context.get_sync_delay())
            .min(self.quorum_timeout * MAX_PULL_TIMEOUT_FACTOR)
    }

    pub(super) fn update_backoff(&mut self, chunk: Option<&Chunk>, context: &Context) {
        let backoff = &mut self.pull_backoff;
        let start = Duration::from_micros(std::mem::take(&mut backoff.start_us));
        match chunk {
            None => {
                backoff.exponent = MAX_BACKOFF_EXPONENT.min(backoff.exponent + 1);
                backoff.is_retry = true;
            }
            Some(chunk) => {
                let is_fast = || {
                    context.get_idle_time()
                        < start + self.quorum_timeout / 4 + 2 * context.get_sync_delay()
                };
                backoff.exponent -= u32::from(backoff.is_active() && is_fast());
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
            && !self.is_repair_stalled(self.find_chunk_start(pull).index + 1)
            && self.can_continue_log(pull)
            && self.can_reduce_lag(pull)
    }

    /// Whether the entries after `previous` fit on the disk of the sender of `pull`.
    fn has_space_after(&self, previous: EntryId, pull: &Pull) -> bool {
        pull.space_bytes.is_none_or(|space_bytes| {
            let indices = previous.index + 1..self.get_last().index + 1;
            let step = (indices.end - indices.start)
                .div_ceil(MAX_SAMPLE_COUNT)
                .max(1);
            let lengths = (indices.step_by(step as usize))
                .filter_map(|index| self.log.get_payload_length(index));
            lengths
                .map(|length| (length + ENTRY_OVERHEAD_BYTES) as u64)
                .sum::<u64>()
                * step
                <= space_bytes
        })
    }

    /// Otherwise the sender of `pull` waits for the checkpoint that its report of the shortage forces.
    fn can_reduce_lag(&self, pull: &Pull) -> bool {
        pull.space_bytes.is_none() || {
            let start = self.find_chunk_start(pull);
            self.find_common_position(&pull.term_ends) != Some(start)
                || self.has_space_after(start, pull)
        }
    }

    /// Whether this log has all that the sender of `pull` needs before its entries.
    pub(super) fn can_continue_log(&self, pull: &Pull) -> bool {
        !*self.lacks_checkpoint || self.find_common_position(&pull.term_ends).is_some()
    }

    /// Returns the last position that this log shares with the one that `term_ends` describes.
    pub(super) fn find_common_position(&self, term_ends: &[EntryId]) -> Option<EntryId> {
        term_ends.iter().find_map(|&other_end| {
            let own_end = self.find_term_end(other_end.term)?;
            let position = self.get_position(own_end.index.min(other_end.index))?;
            (position.term == other_end.term).then_some(position)
        })
    }

    /// Returns the entry before those that answer `pull`. A replica without the space for all later ones skips to the
    /// last checkpoint, which frees its own log.
    fn find_chunk_start(&self, pull: &Pull) -> EntryId {
        let common = self.find_common_position(&pull.term_ends);
        let start = common.unwrap_or_default().max(self.find_readable_base());
        (self.get_position(*self.rebuild_base))
            .filter(|&base| base > start && !self.has_space_after(start, pull))
            .unwrap_or(start)
    }

    pub(crate) fn read_chunk(&self, pull: &Pull, context: &Context) -> Chunk {
        let previous = self.find_chunk_start(pull);
        let entry_limit = pull.entry_limit * usize::from(self.has_space_after(previous, pull));
        let is_disk_slow = context.get_sync_delay() > self.heartbeat_interval / 4;
        let mut entries = Vec::new();
        let (mut byte_count, mut timer) = (0, ReadTimer::default());
        while let Some(EntryId { term, index }) =
            self.get_position(previous.index + 1 + entries.len() as u64)
        {
            let factor = if entries.len() < LEAST_CHUNK_ENTRY_COUNT {
                LEAST_CHUNK_ENTRY_COUNT
            } else {
                1
            };
            if byte_count > pull.chunk_bytes.saturating_mul(factor)
                || entries.len() == entry_limit
                || is_disk_slow && entries.len() == SLOW_DISK_ENTRY_COUNT
                || timer.is_expired(entries.len(), byte_count, context)
            {
                break;
            }
            let Some(payload) = self.read_entry(index, context) else {
                break;
            };
            byte_count += get_entry_bytes(&payload);
            entries.push(Entry { term, payload });
        }
        let is_skipped = self.find_common_position(&pull.term_ends) != Some(previous);
        let is_first =
            (previous == self.find_readable_base() || is_skipped) && !*self.lacks_checkpoint;
        let first_term = if is_first { 0 } else { previous.term + 1 };
        Chunk {
            is_first,
            epoch_starts: (self.epoch_starts.range(first_term..))
                .map(|(&term, &previous)| (term, previous))
                .collect(),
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
                is_heartbeat: false,
                is_stalled: false,
                problem: None,
                summary: Vec::new(),
            },
        }
    }

    /// Handles the reply to a pull of `term`. If a series gets no chunk, the leader's next message
    /// starts the catch-up again.
    pub(crate) fn end_pull(
        &mut self,
        term: Term,
        reply: Option<(Max<Chunk>, KnownProcesses)>,
        context: &mut Context,
    ) {
        if term != *self.term {
            return;
        }
        self.update_backoff(reply.as_ref().map(|(Max(chunk), _)| chunk), context);
        let is_awaiting = reply.is_none() && context.get_port().get_catch_up_limit().is_some();
        context.get_port_mut().set_awaiting_checkpoint(is_awaiting);
        let (chunk, processes) = reply.unzip();
        let is_current = self.learn_processes(&processes.unwrap_or_default(), context);
        let series = &mut self.backlog.series;
        if is_current && chunk.is_some_and(|Max(chunk)| series.add_chunk(chunk, context)) {
            return;
        }
        self.catch_up = CatchUp::Idle;
        let chunks = std::mem::take(series).chunks;
        if is_current {
            self.store_chunks(chunks, context);
        }
    }

    /// Returns false if `chunk` belongs to another history.
    pub(super) fn store_chunk(&mut self, chunk: Chunk, context: &mut Context) -> bool {
        if !self.compare_chunk(&chunk, context) {
            return false;
        }
        // The source's log begins with a checkpoint, so it replaces the entries that it dropped.
        if chunk.is_first && !self.matches_leader(chunk.append.previous) {
            self.reset_log(chunk.append.previous, chunk.term_ends);
        }
        if self.matches_leader(chunk.append.previous) {
            for (term, previous) in chunk.epoch_starts {
                self.record_epoch_start(term, previous);
            }
            self.store_append(chunk.append, context);
        }
        true
    }

    fn store_chunks(&mut self, chunks: Vec<Chunk>, context: &mut Context) {
        let Some(is_last) = chunks.last().map(|chunk| chunk.is_last) else {
            return;
        };
        if !chunks
            .into_iter()
            .all(|chunk| self.store_chunk(chunk, context))
        {
            return;
        }
        // Storing the whole backlog would be one burst of writes, so a paced follower pulls it.
        let is_unpaced = is_last || self.get_pull_bytes(context) == self.chunk_bytes;
        let end_index = if is_unpaced {
            u64::MAX
        } else {
            self.get_last().index
        };
        self.store_backlog(end_index, context);
        if !is_last || !self.backlog.appends.is_empty() {
            self.catch_up = CatchUp::Needed;
        }
        self.apply_entries(context);
    }
}
