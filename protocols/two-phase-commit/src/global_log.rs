//! The local code of a [`Participant`] for the global log. Its newest part is in the store's memory,
//! and the rest in the archive.

use crate::{LogFragment, Page, PageLimit, Participant};
use pavane::prelude::*;
use shard_store::{ArchiveLimits, ArchiveWriter, EarlyBlock, LogState, Payload};
use std::ops::Range;

const ENTRIES_LOADED: Signal = Signal::new("participant.entries_loaded");

impl Participant {
    fn get_log_state(&self, context: &Context) -> Option<LogState> {
        Some(LogState {
            entries: context.get_entry_range()?,
            uncovered_indices: self.source.applied.count..self.counters.progress.count,
            transaction_position: self.counters.transaction_position,
        })
    }

    pub(crate) fn open_archive(&mut self, context: &Context) {
        if let Some(state) = self.get_log_state(context)
            && self.retained_bytes > self.min_retained_bytes
        {
            let (position, runs) = (
                self.source.applied.first_position,
                self.source.iter_runs_from(0),
            );
            let writer = ArchiveWriter::new(&self.archive, position, runs.copied(), &state);
            self.archive_writer = Some(writer);
        } else {
            self.archive.clear_spans();
            self.early_blocks.drop_prefix(u64::MAX);
        }
        self.update_archive(context);
    }

    /// Follows the application of slices, and precedes the trimming that they demand.
    pub(crate) fn update_archive(&mut self, context: &Context) {
        let first_position = self.source.applied.first_position;
        if let Some((state, writer)) = self
            .get_log_state(context)
            .zip(self.archive_writer.as_mut())
        {
            writer.update_archive(&mut self.archive, &mut self.store, first_position, &state);
        }
        self.source.set_log_start(self.get_log_start());
    }

    /// Precedes the trimming of the log in memory, which has the positions from `start` on.
    pub(crate) fn copy_early_commits(&mut self, start: u64) {
        let end = self.get_archive_start();
        if start < end && self.archive_writer.is_some() && !self.archive.is_trimmed() {
            let commits = (self.store).iter_commits(self.source.iter_runs_from(start), start..end);
            for block in EarlyBlock::split_commits(start..end, commits) {
                self.early_blocks.push(block);
            }
            self.source.set_log_start(self.get_log_start());
        }
    }

    /// Returns the number of shards to which `retained_bytes` applies. The log of a shard stays at the group that it leaves.
    fn count_logged_shards(&self) -> u64 {
        let (former_count, end_position) = self.moves.former_log;
        let has_former_log = self.get_log_start() < end_position;
        (self.owned_shards.count_shards() as u64).max(former_count * u64::from(has_former_log))
    }

    /// Precedes the release of a shard, all of whose entries have positions.
    pub(crate) fn keep_log_limit(&mut self) {
        if self.archive_writer.is_some() {
            self.moves.former_log = (self.count_logged_shards(), self.find_log_end());
        }
    }

    /// Returns a position above that of each retained entry and transaction of this group.
    pub(crate) fn find_log_end(&self) -> u64 {
        let last_index = self.source.get_covered_count().saturating_sub(1);
        let last_position = self.source.find_position(last_index).unwrap_or(0);
        last_position.max(self.counters.transaction_position) + 1
    }

    pub(crate) fn age_archive(&mut self, context: &mut Context) {
        let limits = ArchiveLimits {
            retention: self.log_retention,
            byte_count: self
                .retained_bytes
                .saturating_mul(self.count_logged_shards()),
        };
        if let Some((state, writer)) = self
            .get_log_state(context)
            .zip(self.archive_writer.as_mut())
        {
            writer.advance_time(&mut self.archive, &mut self.store, limits, &state);
        }
        if self.archive.is_trimmed() {
            self.early_blocks.drop_prefix(u64::MAX);
        }
        self.archive_reader.expire_spans();
        // A reader no longer waits for a span that was dropped.
        context.notify(ENTRIES_LOADED);
        self.source.set_log_start(self.get_log_start());
    }

    /// Returns the position from which this shard can serve the log.
    fn get_log_start(&self) -> u64 {
        let first_block = self.early_blocks.get_first();
        (first_block.filter(|_| !self.archive.is_trimmed()))
            .map_or(self.get_archive_start(), |block| block.start)
    }

    /// Returns the position from which the archive and the store have the log.
    fn get_archive_start(&self) -> u64 {
        (self.archive.get_first_position().unwrap_or(u64::MAX))
            .min(self.source.applied.first_position)
    }

    /// Returns those of `positions` that must be read from the archive, if there are any.
    fn find_archived_positions(&self, positions: &Range<u64>) -> Option<Range<u64>> {
        let end = positions.end.min(self.source.applied.first_position);
        let early_end = self.early_blocks.get_last().map_or(0, |block| block.end);
        let start = positions.start.max(early_end);
        (start < end).then_some(start..end)
    }

    /// Applies the slices that have arrived, and starts to load what [`Self::read_log`] needs from the
    /// disk for a page of `byte_count` bytes.
    pub fn request_log(&mut self, positions: Range<u64>, byte_count: usize, context: &mut Context) {
        self.apply_slices(context);
        self.source.observe_reader(positions.start);
        if let Some(positions) = self.find_archived_positions(&positions) {
            let is_idle = self.archive_reader.get_next_index().is_none();
            self.archive_reader
                .request_page(&self.archive, positions, byte_count);
            if is_idle {
                self.request_entries(context);
            }
        }
    }

    /// Holds while [`Self::request_log`] can at least start to load the first of `positions`.
    pub fn can_request_log(&self, positions: Range<u64>) -> Condition {
        ENTRIES_LOADED.until(
            self.find_archived_positions(&positions).is_none()
                || (self.archive_reader).can_request(&self.archive, positions.start),
        )
    }

    /// Holds once what [`Self::request_log`] has started is finished.
    pub fn has_loaded_log(&self, positions: Range<u64>, byte_count: usize) -> Condition {
        let is_loading = |positions| {
            self.archive_reader
                .is_loading(&self.archive, positions, byte_count)
        };
        ENTRIES_LOADED.until(
            !self
                .find_archived_positions(&positions)
                .is_some_and(is_loading),
        )
    }

    fn request_entries(&self, context: &mut Context) {
        if let Some(index) = self.archive_reader.get_next_index() {
            context.request_entries(index);
        }
    }

    pub(crate) fn load_entries(&mut self, context: &mut Context) {
        let (entry_count, changes) = context.take_entry_changes("Participant.store");
        self.archive_reader
            .add_entries(&mut self.archive, entry_count, &changes);
        self.request_entries(context);
        self.source.set_log_start(self.get_log_start());
        context.notify(ENTRIES_LOADED);
    }

    /// Returns this shard's share of the global log at `positions`, by position, or `None` if it is
    /// not retained or not loaded. The slices that cover `positions` must have been applied.
    pub fn read_log(&self, positions: Range<u64>, limit: PageLimit) -> Option<Page<LogFragment>> {
        self.convert_log(positions, limit, |position, payload| {
            payload.to_fragment(position)
        })
    }

    /// Like [`Self::read_log`], with the result of `convert` for each commit.
    pub fn convert_log<T>(
        &self,
        positions: Range<u64>,
        limit: PageLimit,
        mut convert: impl FnMut(u64, Payload) -> T,
    ) -> Option<Page<T>> {
        if positions.start < self.get_log_start() {
            return None;
        }
        let mut page = Page::new();
        let mut add_commit = |position, payload: Payload| {
            page.add_element(limit, payload.count_fragment_bytes(), || {
                convert(position, payload)
            })
        };
        let start = positions.start.max(self.source.applied.first_position);
        let runs = self.source.iter_runs_from(start);
        let first_block =
            (self.early_blocks).find_partition_point(|block| block.end <= positions.start);
        let is_complete = (self.early_blocks.iter_from(first_block))
            .flat_map(EarlyBlock::iter_commits)
            .skip_while(|commit| commit.0 < positions.start)
            .take_while(|commit| commit.0 < positions.end)
            .all(|(position, payload)| add_commit(position, payload))
            && self
                .find_archived_positions(&positions)
                .is_none_or(|archived| {
                    self.archive_reader
                        .visit_commits(&self.archive, archived, &mut add_commit)
                })
            && (self.store.iter_commits(runs, start..positions.end))
                .all(|(position, payload)| add_commit(position, payload));
        page.is_truncated = !is_complete;
        (is_complete || !page.elements.is_empty()).then_some(page)
    }
}
