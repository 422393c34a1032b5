use super::*;
use crate::{Append, Commit, RetryLimits, Store, Write};
use global_order::Run;
use pavane::bytes::Bytes;
use std::{ops::Range, time::Duration};

/// The only shard of a cluster. The request id of each commit is its position.
struct Shard {
    store: Store,
    archive: Archive,
    writer: ArchiveWriter,
    reader: ArchiveReader,
    /// The changes of the store in each entry of the log.
    entries: Vec<Bytes>,
    runs: Vec<Run>,
    commit_count: u64,
}

impl Shard {
    fn start() -> Self {
        let state = LogState {
            entries: 0..0,
            uncovered_indices: 0..0,
            transaction_position: 0,
        };
        let mut shard = Self {
            store: Store::default(),
            archive: Archive::default(),
            writer: ArchiveWriter::new(&Archive::default(), 1, std::iter::empty(), &state),
            reader: ArchiveReader::default(),
            entries: Vec::new(),
            runs: Vec::new(),
            commit_count: 0,
        };
        shard.update_archive();
        shard
    }

    fn get_state(&self) -> LogState {
        LogState {
            entries: 0..self.entries.len() as u64,
            uncovered_indices: self.runs.len() as u64..self.commit_count,
            transaction_position: 0,
        }
    }

    fn append_entry(&mut self) {
        let mut changes = Vec::new();
        if self.store.has_changes() {
            self.store.take_changes(&mut changes, None);
        }
        self.entries.push(changes.into());
    }

    fn update_archive(&mut self) {
        let state = self.get_state();
        self.writer
            .update_archive(&mut self.archive, &mut self.store, 1, &state);
        self.append_entry();
    }

    fn append_commit(&mut self, value_length: usize) {
        let (index, version) = (self.commit_count, self.commit_count + 1);
        let write = Write {
            key: "key".into(),
            value: Some(vec![version as u8; value_length].into()),
        };
        let commit = &Commit {
            request_id: version,
            writes: vec![write],
            ..Commit::default()
        };
        let limits = RetryLimits {
            outcome_window: 1,
            min_outcome_count: 0,
            expired_end: 0,
            idle_client_limit: 1,
        };
        self.store.append_commit(
            Append::Single {
                commit,
                index,
                version,
                content_hash: None,
            },
            limits,
            |_| {},
        );
        self.commit_count += 1;
        self.append_entry();
    }

    fn cover_commit(&mut self) {
        let first_index = self.runs.len() as u64;
        let run = Run {
            first_index,
            first_position: first_index + 1,
            length: 1,
        };
        self.runs.push(run);
        self.writer.add_run(run);
        self.update_archive();
    }

    fn run_commit(&mut self, value_length: usize) {
        self.append_commit(value_length);
        self.cover_commit();
    }

    fn advance_time(&mut self) {
        let (state, limits) = (
            self.get_state(),
            ArchiveLimits {
                retention: Duration::from_secs(10),
                byte_count: u64::MAX,
            },
        );
        self.writer
            .advance_time(&mut self.archive, &mut self.store, limits, &state);
        self.append_entry();
    }

    fn list_loaded_ids(&self, positions: Range<u64>) -> Vec<u64> {
        let mut ids = Vec::new();
        self.reader
            .visit_commits(&self.archive, positions, |position, payload| {
                ids.push(payload.to_fragment(position).entry.request_id);
                true
            });
        ids
    }

    fn read_ids(&mut self, positions: Range<u64>) -> Vec<u64> {
        self.reader
            .request_page(&self.archive, positions.clone(), usize::MAX);
        while let Some(index) = self.reader.get_next_index() {
            let changes = &self.entries[index as usize..];
            self.reader
                .add_entries(&mut self.archive, changes.len() as u64, changes);
        }
        self.list_loaded_ids(positions)
    }
}

#[test]
fn a_new_leader_continues_the_open_span() {
    let mut shard = Shard::start();
    shard.run_commit(1);
    shard.advance_time();
    shard.run_commit(1);
    shard.writer = ArchiveWriter::new(
        &shard.archive,
        1,
        shard.runs.iter().copied(),
        &shard.get_state(),
    );
    shard.run_commit(1);
    shard.advance_time();
    assert_eq!(shard.read_ids(1..4), [1, 2, 3]);
}

#[test]
fn a_span_ends_at_its_size() {
    let mut shard = Shard::start();
    (0..4).for_each(|_| shard.run_commit(150 << 10));
    let spans = shard.archive.iter_spans(1).map(|span| span.start..span.end);
    assert_eq!(Vec::from_iter(spans), [1..3, 3..5]);
}

#[test]
fn spans_and_their_entries_expire_although_some_commit_always_lacks_a_position() {
    let mut shard = Shard::start();
    shard.append_commit(1);
    for _ in 0..40 {
        shard.run_commit(1);
        shard.advance_time();
    }
    assert_eq!(shard.archive.get_first_position(), Some(31));
    assert!(shard.archive.get_retained_index() > Some(shard.entries.len() as u64 / 2));
    assert_eq!(shard.read_ids(31..41), Vec::from_iter(31..41));
}

#[test]
fn a_shard_without_commits_releases_its_entries() {
    let mut shard = Shard::start();
    (0..400).for_each(|_| shard.advance_time());
    assert!(shard.archive.get_retained_index() > Some(250));
}

#[test]
fn the_archive_begins_after_a_span_that_lacks_its_commits() {
    let mut shard = Shard::start();
    shard.append_commit(1);
    shard.entries.fill(Bytes::new());
    shard.cover_commit();
    shard.advance_time();
    assert!(shard.read_ids(1..2).is_empty());
    assert_eq!(shard.archive.get_first_position(), Some(2));
}

#[test]
fn a_full_cache_drops_only_its_oldest_spans() {
    let mut shard = Shard::start();
    for _ in 0..4 {
        // They count as 10 MiB.
        (0..5 << 10).for_each(|_| shard.append_entry());
        shard.run_commit(1);
    }
    assert_eq!(shard.read_ids(1..2), [1]);
    assert_eq!(shard.read_ids(3..4), [3]);
    assert!(shard.list_loaded_ids(1..5).is_empty());
    assert_eq!(shard.list_loaded_ids(2..5), [2, 3, 4]);
}

#[test]
fn a_page_keeps_its_spans_although_one_exceeds_the_cache() {
    let mut shard = Shard::start();
    for entry_count in [15 << 10, 200, 200] {
        // Each counts as 2 KiB.
        (0..entry_count).for_each(|_| shard.append_entry());
        shard.run_commit(1);
    }
    assert_eq!(shard.read_ids(2..3), [2]);
    for _ in 0..3 {
        assert_eq!(shard.read_ids(1..4), [1, 2, 3]);
    }
}

#[test]
fn archived_commit_has_its_new_version() {
    let mut shard = Shard::start();
    shard.append_commit(10);
    shard.store.renumber_commit(0, 1 << 50, |_| true);
    shard.cover_commit();
    shard.advance_time();
    assert_eq!(shard.read_ids(1..2), [1]);
    assert!(
        (shard.reader).visit_commits(&shard.archive, 1..2, |_, payload| payload.version
            == 1 << 50)
    );
}

/// Each commit gets its position after `lag_count` later commits, and has a span of its own.
fn start_lagging_shard(commit_count: u64, lag_count: u64) -> Shard {
    let mut shard = Shard::start();
    (0..lag_count).for_each(|_| shard.append_commit(1));
    for _ in 0..commit_count {
        shard.append_commit(1);
        shard.cover_commit();
        let state = shard.get_state();
        (shard.writer).update_archive(&mut shard.archive, &mut shard.store, u64::MAX, &state);
        shard.append_entry();
    }
    shard
}

/// Reads `position` in batches of `batch_length` entries, and returns the number of entries that it took.
fn count_loaded_entries(shard: &mut Shard, position: u64, batch_length: usize) -> usize {
    let (positions, mut entry_count) = (position..position + 1, 0);
    (shard.reader).request_page(&shard.archive, positions.clone(), usize::MAX);
    while let Some(index) = shard.reader.get_next_index() {
        let changes = &shard.entries[index as usize..];
        let changes = &changes[..batch_length.min(changes.len())];
        (shard.reader).add_entries(&mut shard.archive, changes.len() as u64, changes);
        entry_count += changes.len();
    }
    assert_eq!(shard.list_loaded_ids(positions), [position]);
    entry_count
}

#[test]
fn a_sequential_reader_decodes_each_entry_once() {
    for batch_length in [1, 2, 7, 50] {
        let mut shard = start_lagging_shard(100, 20);
        let entry_count: usize = (1..=100)
            .map(|position| count_loaded_entries(&mut shard, position, batch_length))
            .sum();
        assert!(entry_count <= shard.entries.len(), "{entry_count}");
    }
}

#[test]
fn spans_load_in_any_order() {
    for batch_length in [1, 2, 7, 50] {
        let mut shard = start_lagging_shard(100, 20);
        for index in 0..100 {
            count_loaded_entries(&mut shard, index * 37 % 100 + 1, batch_length);
            if index % 3 == 0 {
                shard.reader.expire_spans();
            }
        }
    }
}

#[test]
fn a_span_that_lacks_its_commits_does_not_fail_the_span_before_it() {
    let mut shard = Shard::start();
    shard.run_commit(1);
    shard.advance_time();
    shard.append_commit(1);
    *shard.entries.last_mut().unwrap() = Bytes::new();
    shard.cover_commit();
    shard.advance_time();
    shard.reader.request_page(&shard.archive, 1..3, usize::MAX);
    let entry_count = shard.entries.len() as u64;
    (shard.reader).add_entries(&mut shard.archive, entry_count, &shard.entries);
    assert_eq!(shard.list_loaded_ids(1..2), [1]);
    assert!(shard.read_ids(2..3).is_empty());
    assert_eq!(shard.archive.get_first_position(), Some(3));
}

#[test]
fn the_copy_of_a_shard_does_not_count_toward_the_size_limit() {
    let mut shard = Shard::start();
    shard.run_commit(100);
    shard.advance_time();
    let mut delta = crate::Delta::default();
    delta.items.push(crate::Item {
        key: "moved".into(),
        value: Some(vec![1; 1 << 20].into()),
        version: Some(1),
    });
    shard.store.import_delta(delta);
    let limits = ArchiveLimits {
        retention: Duration::MAX,
        byte_count: 1 << 19,
    };
    let mut find_first_position = |value_length| {
        shard.run_commit(value_length);
        let state = shard.get_state();
        (shard.writer).advance_time(&mut shard.archive, &mut shard.store, limits, &state);
        shard.archive.get_first_position()
    };
    assert_eq!(find_first_position(100), Some(1));
    assert!(find_first_position(1 << 20) > Some(2));
}
