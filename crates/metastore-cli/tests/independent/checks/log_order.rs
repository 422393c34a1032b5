//! Checks that the global log explains every answer, across key sets and in real-time order.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result, ensure};

use super::leases::check_expiry_times;
use super::observed_log::merge_log_reads;
use super::replay::{Replay, replay_log};
use crate::history::{Counts, Operation, Outcome, Record, add_count};

/// Returns the indices of `records` in the order in which the log explains them.
pub fn check_log_order(
    records: &[Record],
    start_position: u64,
    counts: &mut Counts,
) -> Result<Vec<usize>> {
    check_retries(records, counts)?;
    let log = merge_log_reads(records, start_position, counts)?;
    let replay = replay_log(records, &log, counts)?;
    let (observations, order) = check_real_time_order(records, &replay, counts)?;
    check_expiry_times(records, &replay.expiries, &observations, counts)?;
    Ok(order)
}

fn check_retries(records: &[Record], counts: &mut Counts) -> Result<()> {
    let mut outcomes = HashMap::new();
    for record in records {
        if let Operation::Commit(commit, outcome) | Operation::Retry(commit, outcome) =
            &record.operation
            && let Some(first_outcome) =
                outcomes.insert((&commit.client_id, commit.request_id), outcome)
        {
            ensure!(
                first_outcome == outcome,
                "a retry changed the outcome {first_outcome:?}: {record:?}"
            );
            add_count(counts, "retries: repeated outcomes", 1);
        }
    }
    Ok(())
}

/// Assigns each operation, in order of call time, the lowest position that explains its answer and
/// is not below that of any operation that returned before its call. The lowest choice constrains
/// later operations least, so this fails only if no assignment exists.
///
/// Returns each new highest position with the first time at which an answer implied it, and the
/// indices of `records` by their assigned positions.
fn check_real_time_order(
    records: &[Record],
    replay: &Replay,
    counts: &mut Counts,
) -> Result<(BTreeMap<u64, i64>, Vec<usize>)> {
    let mut records = Vec::from_iter(records.iter().enumerate());
    records.sort_by_key(|(_, record)| record.call_time);
    let mut order = Vec::new();
    let mut positions_by_return_time = BTreeMap::new();
    let mut observations = BTreeMap::from([(0, 0)]);
    let mut advance_time = |time, positions: &mut BTreeMap<(i64, usize), u64>| {
        let pending = positions.split_off(&(time, 0));
        for ((return_time, _), position) in std::mem::replace(positions, pending) {
            if observations.range(position..).next().is_none() {
                observations.insert(position, return_time);
            }
        }
        *observations.last_key_value().unwrap().0
    };
    for (index, record) in records {
        let min_position = advance_time(record.call_time, &mut positions_by_return_time);
        let operation = &record.operation;
        let find_position = |key_set: usize| {
            let timeline = &replay.timelines[key_set];
            let (start_position, _) = timeline.range(..=min_position).next_back()?;
            let (position, _) = timeline.range(start_position..).find(|(_, snapshot)| {
                operation.is_legal_in(&snapshot.state)
                    || snapshot.is_lease_unknown && operation.depends_on_lease()
            })?;
            Some(min_position.max(*position))
        };
        let (name, position) = match operation {
            Operation::Retry(..) | Operation::Commit(_, Outcome::Refused) => continue,
            Operation::Commit(commit, Outcome::Conflict) => {
                let name = match commit.has_lease_condition() {
                    true => "fencing: conflicts with a token that is not current",
                    false => "real conflicts: conflicts with a false condition",
                };
                (name, find_position(commit.key_set))
            }
            Operation::Commit(commit, _) => {
                let id = (commit.client_id.as_str(), commit.request_id);
                // The replay has counted a lease transfer at an unread position.
                let Some(&position) = replay.positions.get(&id) else {
                    continue;
                };
                let position = (position > min_position).then_some(position);
                ("one order: commits in real-time order", position)
            }
            Operation::Read { key_set, .. } => {
                ("no stale reads: reads and scans", find_position(*key_set))
            }
            Operation::Renew { key_set, .. } => ("leases: renewals", find_position(*key_set)),
            Operation::ReadLog(page) => {
                let position = Some(page.next_position - 1).filter(|end| *end >= min_position);
                ("no stale reads: log reads", position)
            }
        };
        let position = position.with_context(|| {
            format!(
                "an answer is stale or invalid: position {min_position} was observed before the \
                 call of {record:?}"
            )
        })?;
        positions_by_return_time.insert((record.return_time, index), position);
        let is_write = matches!(operation, Operation::Commit(_, outcome) if outcome.is_success());
        order.push((position, !is_write, record.call_time, index));
        add_count(counts, name, 1);
    }
    advance_time(i64::MAX, &mut positions_by_return_time);
    order.sort();
    Ok((
        observations,
        Vec::from_iter(order.into_iter().map(|(.., index)| index)),
    ))
}
