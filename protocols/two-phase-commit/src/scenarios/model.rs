//! The sequential specification of the store: one map, and one log without gaps.

use crate::{Commit, Item, Key, LogEntry, Outcome, Value};
use std::collections::{BTreeMap, BTreeSet};

/// A store that runs one request at a time. Each method tells whether a response is possible.
///
/// Versions are not specified beyond increasing, so the model takes them from the responses. The
/// version of a commit whose response was lost matches anything.
#[pavane::data]
#[derive(Default)]
pub struct Model {
    /// The value of each key, and the index in `log` of the commit that wrote it.
    values: BTreeMap<Key, (Value, usize)>,
    log: Vec<(Commit, Option<u64>)>,
    conflicts: Vec<Commit>,
}

/// Whether two commits differ at most in the order of their conditions and of writes to different keys.
fn is_retry(left: &Commit, right: &Commit) -> bool {
    let [left, right] = [left, right].map(|commit| {
        let conditions =
            (commit.conditions.iter()).map(|condition| (&condition.key, condition.version));
        let writes = commit.writes.iter().map(|write| (&write.key, &write.value));
        (
            commit.clone_ids(),
            BTreeSet::from_iter(conditions),
            BTreeMap::from_iter(writes),
        )
    });
    left == right
}

impl Model {
    /// Runs `commit`. `outcome` is `None` if the client does not know it.
    pub fn apply_commit(&mut self, commit: &Commit, outcome: Option<Outcome>) -> bool {
        if self.conflicts.iter().any(|other| is_retry(commit, other)) {
            return outcome.is_none_or(|outcome| outcome == Outcome::Conflict);
        }
        if let Some(index) = self.log.iter().position(|entry| is_retry(commit, &entry.0)) {
            return self.confirm_entry(index, outcome);
        }
        let results: Vec<_> = commit
            .conditions
            .iter()
            .map(|condition| self.compare_version(&condition.key, condition.version))
            .collect();
        let is_open = results.contains(&None);
        if results.contains(&Some(false)) || (is_open && outcome == Some(Outcome::Conflict)) {
            self.conflicts.push(commit.clone());
            return outcome.is_none_or(|outcome| outcome == Outcome::Conflict);
        }

        let index = self.log.len();
        let previous_version = commit
            .writes
            .iter()
            .filter_map(|write| self.log[self.values.get(&write.key)?.1].1)
            .max();
        for write in &commit.writes {
            match &write.value {
                Some(value) => self
                    .values
                    .insert(write.key.clone(), (value.clone(), index)),
                None => self.values.remove(&write.key),
            };
        }
        self.log.push((commit.clone(), None));
        self.confirm_entry(index, outcome)
            && self.log[index]
                .1
                .is_none_or(|version| Some(version) > previous_version)
    }

    fn confirm_entry(&mut self, index: usize, outcome: Option<Outcome>) -> bool {
        match outcome {
            None => true,
            Some(Outcome::Committed { position, version }) => {
                position == index as u64 + 1 && *self.log[index].1.get_or_insert(version) == version
            }
            Some(_) => false,
        }
    }

    /// Returns whether `key` has `version`, or `None` if its version is not known.
    fn compare_version(&self, key: &Key, version: Option<u64>) -> Option<bool> {
        match (self.values.get(key), version) {
            (Some(&(_, index)), Some(version)) => Some(self.log[index].1? == version),
            (value, version) => Some(value.is_none() && version.is_none()),
        }
    }

    /// Whether `item` is current.
    pub fn has_item(&self, item: &Item) -> bool {
        self.values.get(&item.key).map(|pair| &pair.0) == item.value.as_ref()
            && self.compare_version(&item.key, item.version) != Some(false)
    }

    /// Whether `items` are all current items.
    pub fn has_exactly(&self, items: &[Item]) -> bool {
        items.iter().map(|item| &item.key).eq(self.values.keys())
            && items.iter().all(|item| self.has_item(item))
    }

    /// Whether `entries` are the whole log from position `from`.
    pub fn has_log(&self, from: u64, entries: &[LogEntry]) -> bool {
        entries.len() == self.log.len().saturating_sub(from as usize - 1)
            && self.has_log_page(from, entries, self.log.len() as u64 + 1)
    }

    /// Whether the log ends before `next_position`, and begins with `entries` at position `from`.
    pub fn has_log_page(&self, from: u64, entries: &[LogEntry], next_position: u64) -> bool {
        let expected = self.log.iter().zip(1..).skip(from as usize - 1);
        next_position == self.log.len() as u64 + 1
            && entries.len() <= expected.clone().count()
            && entries
                .iter()
                .zip(expected)
                .all(|(entry, ((commit, version), position))| {
                    (
                        entry.position,
                        &entry.client_id,
                        entry.request_id,
                        &entry.writes,
                    ) == (
                        position,
                        &commit.client_id,
                        commit.request_id,
                        &commit.writes,
                    ) && version.is_none_or(|version| version == entry.version)
                })
    }
}
