//! Checks that no acknowledged commit is undone. Unlike the other checks, it needs neither the log
//! nor the outcome of every commit, so it also applies to a run in which the store stopped serving.

use std::collections::HashMap;

use anyhow::{Result, ensure};

use crate::history::{Counts, Operation, Outcome, Record, add_count, get_version};

pub fn check_durability(records: &[Record], counts: &mut Counts) -> Result<()> {
    let mut calls = Vec::from_iter(records);
    calls.sort_by_key(|record| record.call_time);
    let mut returns = Vec::from_iter(records);
    returns.sort_by_key(|record| record.return_time);
    let mut returns = returns.into_iter().peekable();
    // The highest acknowledged position, and the highest acknowledged version of each key.
    let mut max_position = 0;
    let mut max_versions = HashMap::new();
    for record in calls {
        while let Some(earlier) = returns.next_if(|other| other.return_time < record.call_time) {
            if let Operation::Commit(commit, outcome) = &earlier.operation {
                for (key, _) in &commit.writes {
                    let max_version = max_versions.entry((commit.key_set, *key)).or_default();
                    *max_version = outcome.get_version().max(*max_version);
                }
                if let Outcome::Committed { position, .. } = outcome {
                    max_position = max_position.max(*position);
                }
            }
        }
        match &record.operation {
            Operation::Commit(_, Outcome::Committed { position, .. }) => {
                add_count(counts, "durability: acknowledged commits", 1);
                ensure!(
                    *position > max_position,
                    "position {max_position} was acknowledged before the call of {record:?}"
                );
            }
            Operation::ReadLog(page) => ensure!(
                page.next_position > max_position,
                "position {max_position} was acknowledged before a log read at {} ns that has \
                 next_position {}",
                record.call_time,
                page.next_position
            ),
            Operation::Read { key_set, items } => {
                for (key, item) in items.iter().filter(|(_, item)| item.is_some()) {
                    let max_version = max_versions.get(&(*key_set, *key)).copied().flatten();
                    ensure!(
                        get_version(item) >= max_version,
                        "version {max_version:?} of key {key} was acknowledged before the call of \
                         {record:?}"
                    );
                }
            }
            _ => {}
        }
    }
    Ok(())
}
