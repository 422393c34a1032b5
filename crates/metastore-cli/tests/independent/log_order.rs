//! Checks that the final global log explains every answer, across key sets and in real-time order.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result, ensure};
use porcupine_rs::Model;

use crate::history::{KEY_SET_COUNT, KeySetState, LogEntry, Operation, Outcome, Record};
use crate::linearizability::KeySetModel;

/// The states of one key set, by the position from which each holds.
type Timeline = BTreeMap<u64, KeySetState>;

/// Every commit in `records` must have an outcome, and `log` must have been read after all of them.
pub fn check_log_order(records: &[Record], log: &[LogEntry]) -> Result<()> {
    check_retries(records)?;
    let timelines = replay_log(records, log)?;
    check_real_time_order(records, log, &timelines)
}

fn check_retries(records: &[Record]) -> Result<()> {
    let mut outcomes = HashMap::new();
    for record in records {
        if let Operation::Commit(commit, outcome) | Operation::Retry(commit, outcome) =
            &record.operation
        {
            let first_outcome = *outcomes
                .entry((&commit.client_id, commit.request_id))
                .or_insert(outcome);
            ensure!(
                first_outcome == outcome,
                "a retry changed the outcome {first_outcome:?}: {record:?}"
            );
        }
    }
    Ok(())
}

/// Requires that `log` holds exactly the acknowledged commits, once each, at positions 1, 2, 3, ...
fn replay_log(records: &[Record], log: &[LogEntry]) -> Result<Vec<Timeline>> {
    let mut commits = Vec::from_iter(records.iter().filter_map(|record| match &record.operation {
        Operation::Commit(commit, Outcome::Committed { position, version }) => {
            Some((*position, *version, commit))
        }
        _ => None,
    }));
    commits.sort_by_key(|(position, ..)| *position);
    let mut timelines = vec![Timeline::from([(0, KeySetState::default())]); KEY_SET_COUNT];
    let mut last_versions = HashMap::new();
    for (index, &(position, version, commit)) in commits.iter().enumerate() {
        let expected_entry = LogEntry {
            position,
            client_id: commit.client_id.clone(),
            request_id: commit.request_id,
            version,
            writes: commit.list_log_writes(),
        };
        ensure!(
            position == index as u64 + 1 && log.get(index) == Some(&expected_entry),
            "log entry {} is {:?}, but the next acknowledged commit is {expected_entry:?}",
            index + 1,
            log.get(index)
        );
        let timeline = &mut timelines[commit.key_set];
        let mut state = timeline.last_key_value().unwrap().1.clone();
        ensure!(
            commit.are_conditions_met(&state),
            "a condition is false at position {position}: {commit:?} in {state:?}"
        );
        for (key, _) in &commit.writes {
            let last_version = last_versions.insert((commit.key_set, key), version);
            ensure!(
                last_version < Some(version),
                "version {version} at position {position} follows version {last_version:?}"
            );
        }
        commit.apply_writes(&mut state, version);
        timeline.insert(position, state);
    }
    ensure!(
        log.len() == commits.len(),
        "no acknowledgement matches log entry {:?}",
        log[commits.len()]
    );
    Ok(timelines)
}

/// Assigns each operation, in order of call time, the lowest position that explains its answer and
/// is not below that of any operation that returned before its call. The lowest choice constrains
/// later operations least, so this fails only if no assignment exists.
fn check_real_time_order(
    records: &[Record],
    log: &[LogEntry],
    timelines: &[Timeline],
) -> Result<()> {
    let mut records = Vec::from_iter(records);
    records.sort_by_key(|record| record.call_time);
    let mut positions_by_return_time = BTreeMap::new();
    let mut min_position = 0;
    for (index, record) in records.into_iter().enumerate() {
        let pending = positions_by_return_time.split_off(&(record.call_time, 0));
        let returned = std::mem::replace(&mut positions_by_return_time, pending);
        min_position = returned.into_values().fold(min_position, u64::max);

        let find_position = |key_set: usize| {
            let timeline = &timelines[key_set];
            let (start_position, _) = timeline.range(..=min_position).next_back()?;
            let (position, _) = timeline
                .range(start_position..)
                .find(|(_, state)| KeySetModel::step(state, &record.operation).0)?;
            Some(min_position.max(*position))
        };
        let position = match &record.operation {
            Operation::Commit(_, Outcome::Committed { position, .. }) => {
                Some(*position).filter(|position| *position > min_position)
            }
            Operation::Commit(commit, Outcome::Conflict) => find_position(commit.key_set),
            Operation::Read { key_set, .. } => find_position(*key_set),
            Operation::ReadLog { from, page } => {
                let end_position = page.next_position - 1;
                let visible_entries = log.get(*from as usize - 1..end_position as usize);
                ensure!(
                    visible_entries.is_some_and(|entries| entries.starts_with(&page.entries)),
                    "a log read differs from the final log: {record:?}"
                );
                Some(end_position).filter(|position| *position >= min_position)
            }
            Operation::Retry(..) => continue,
        };
        let position = position.with_context(|| {
            format!("an answer is stale or invalid: position {min_position} was observed before the call of {record:?}")
        })?;
        positions_by_return_time.insert((record.return_time, index), position);
    }
    Ok(())
}
