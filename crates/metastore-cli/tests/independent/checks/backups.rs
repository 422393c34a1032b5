//! Checks that a restored backup has the state of one instant during its command (`docs/operations/backup.md`).
//!
//! The restored cluster decides the commits that were running at that instant by itself, so it need not agree with the log on those.

use anyhow::{Result, ensure};

use crate::history::{Commit, Counts, Item, Operation, Outcome, Record, add_count};
use crate::keys::DATA_KEY_COUNT;

#[derive(Debug)]
pub struct RestoredBackup {
    /// The start and the end of the command `backup`.
    pub call_time: i64,
    pub return_time: i64,
    pub key_sets: Vec<[Item; DATA_KEY_COUNT]>,
}

/// A commit that writes one key, with the value that it writes.
struct KeyWrite<'a> {
    record: &'a Record,
    commit: &'a Commit,
    outcome: Outcome,
    value: Option<&'a str>,
}

fn list_writes(records: &[Record], key_set: usize, key: usize) -> Vec<KeyWrite<'_>> {
    Vec::from_iter(records.iter().filter_map(|record| {
        let Operation::Commit(commit, outcome) = &record.operation else {
            return None;
        };
        let (_, value) =
            (commit.writes.iter()).find(|write| (commit.key_set, write.0) == (key_set, key))?;
        Some(KeyWrite {
            record,
            commit,
            outcome: *outcome,
            value: value.as_deref(),
        })
    }))
}

pub fn check_backup(
    records: &[Record],
    backup: &RestoredBackup,
    counts: &mut Counts,
) -> Result<()> {
    for (key_set, items) in backup.key_sets.iter().enumerate() {
        for (key, item) in items.iter().enumerate() {
            let writes = list_writes(records, key_set, key);
            let has_ended = |write: &KeyWrite| write.record.return_time < backup.call_time;
            let last_version = (writes.iter().filter(|write| has_ended(write)))
                .filter_map(|write| write.outcome.get_version())
                .max();
            let (value, version) = (item.as_ref())
                .map(|(value, version)| (value.as_str(), *version))
                .unzip();
            let is_source = |write: &&KeyWrite| {
                write.value == value
                    && match has_ended(write) {
                        true => write.outcome.get_version().is_some_and(|own| {
                            Some(own) == last_version
                                && version.is_none_or(|version| version == own)
                        }),
                        // It may precede a commit that has ended, which has then overwritten it.
                        false => {
                            write.record.call_time < backup.return_time
                                && write.outcome != Outcome::Refused
                                && (version.is_none() || version > last_version)
                        }
                    }
            };
            let source = writes.iter().find(is_source);
            ensure!(
                source.is_some() || item.is_none() && last_version.is_none(),
                "key {key} of set {key_set} is {item:?}, but version {last_version:?} was acknowledged before the backup at {} ns",
                backup.call_time
            );
            // An absent key has no version, and many possible sources.
            for (other_key, _) in source
                .iter()
                .filter(|_| item.is_some())
                .flat_map(|write| &write.commit.writes)
            {
                ensure!(
                    (items[*other_key].as_ref())
                        .is_none_or(|(_, other_version)| Some(*other_version) >= version),
                    "the backup at {} ns has only a part of a transaction: set {key_set} is {items:?}",
                    backup.call_time
                );
            }
            add_count(counts, "backups: restored keys", 1);
        }
    }
    Ok(())
}

#[test]
fn backup_needs_each_acknowledged_commit_and_whole_transactions() {
    let create_record = |number: u64| {
        let writes = Vec::from_iter((0..2).map(|key| (key, Some(format!("{number}/{key}")))));
        let commit = Commit {
            key_set: 0,
            client_id: String::new(),
            request_id: number,
            conditions: Vec::new(),
            writes,
        };
        let (call_time, outcome) = (
            10 * number as i64,
            Outcome::Committed {
                position: number,
                version: number,
            },
        );
        Record {
            call_time,
            return_time: call_time + 8,
            operation: Operation::Commit(commit, outcome),
        }
    };
    let records = [1, 2, 3, 4].map(create_record);
    for (numbers, expected) in [
        ([2, 2], true),
        ([3, 3], true),
        ([1, 1], false),
        ([4, 4], false),
        ([3, 2], false),
        ([0, 0], false),
    ] {
        let create_item = |key: usize| {
            numbers
                .get(key)
                .filter(|&&number| number > 0)
                .map(|&number| (format!("{number}/{key}"), number))
        };
        let backup = RestoredBackup {
            call_time: 32,
            return_time: 35,
            key_sets: vec![std::array::from_fn(create_item)],
        };
        assert_eq!(
            check_backup(&records, &backup, &mut Counts::new()).is_ok(),
            expected,
            "{numbers:?}"
        );
    }
}
