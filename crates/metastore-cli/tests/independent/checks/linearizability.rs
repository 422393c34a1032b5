//! Checks each key set with porcupine. Its verdict depends on neither positions nor the global log.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail};
use porcupine_rs::{CheckResult, Model};

use crate::history::{Counts, KeySetState, Operation, Record, add_count};
use crate::keys::LEASE_KEY;

/// The search is exponential in the number of concurrent operations.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(600);
/// For a history that has already failed the check of the log's order.
const UNGUIDED_SEARCH_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Debug)]
struct KeySetModel;

impl Model for KeySetModel {
    type State = KeySetState;
    type Op = Operation;
    type Metadata = ();

    fn init() -> KeySetState {
        KeySetState::default()
    }

    fn step(state: &KeySetState, operation: &Operation) -> (bool, KeySetState) {
        let mut state = state.clone();
        // A lease may expire at any time. The latest possible time excludes no later operation.
        if !operation.is_legal_in(&state) {
            state[LEASE_KEY] = None;
        }
        let is_legal = operation.is_legal_in(&state);
        if let Operation::Commit(commit, outcome) = operation
            && outcome.is_success()
        {
            // A release has no version, and stores none.
            commit.apply_writes(&mut state, outcome.get_version().unwrap_or_default());
        }
        (is_legal, state)
    }
}

/// Returns the call and return time of each record, narrowed so that it takes effect after the calls
/// of those before it in `order`, and before the returns of those after it. Otherwise the search
/// tries every order of the operations that are pending throughout a fault.
fn narrow_intervals(records: &[Record], order: &[usize]) -> Vec<(i64, i64)> {
    let mut intervals = Vec::from_iter(
        records
            .iter()
            .map(|record| (record.call_time, record.return_time)),
    );
    let (mut max_call_time, mut min_return_time) = (i64::MIN, i64::MAX);
    for &index in order {
        let (call_time, return_time) = &mut intervals[index];
        max_call_time = max_call_time.max(*call_time);
        *call_time = max_call_time.min(*return_time);
    }
    for &index in order.iter().rev() {
        let (call_time, return_time) = &mut intervals[index];
        min_return_time = min_return_time.min(*return_time);
        *return_time = min_return_time.max(*call_time);
    }
    intervals
}

/// `order` is a hint: indices of `records` in a probable linearization. It is `None` if the log
/// explains no order. That is a violation already, so this check then needs no verdict.
pub fn check_linearizability(
    records: &[Record],
    order: Option<&[usize]>,
    counts: &mut Counts,
) -> Result<()> {
    let mut indices_by_key_set = BTreeMap::<_, Vec<_>>::new();
    for (index, record) in records.iter().enumerate() {
        if let Some(key_set) = record.operation.get_key_set() {
            indices_by_key_set.entry(key_set).or_default().push(index);
        }
    }
    let narrow_intervals = narrow_intervals(records, order.unwrap_or_default());
    let timeout = order.map_or(UNGUIDED_SEARCH_TIMEOUT, |_| SEARCH_TIMEOUT);
    for (key_set, indices) in indices_by_key_set {
        let search_history = |get_interval: &dyn Fn(usize) -> (i64, i64)| {
            let history = indices
                .iter()
                .map(|&index| porcupine_rs::Operation::<KeySetModel> {
                    client_id: None,
                    call_time: get_interval(index).0,
                    return_time: get_interval(index).1,
                    op: records[index].operation.clone(),
                    metadata: None,
                });
            porcupine_rs::check_operations_timeout(&Vec::from_iter(history), timeout)
        };
        // A linearization within the narrowed intervals is one of the history, whatever `order` is.
        let result = match search_history(&|index| narrow_intervals[index]) {
            CheckResult::Illegal => {
                search_history(&|index| (records[index].call_time, records[index].return_time))
            }
            result => result,
        };
        match result {
            CheckResult::Ok => add_count(counts, "linearizability: operations", indices.len()),
            CheckResult::Illegal => bail!("the history of key set {key_set} is not linearizable"),
            CheckResult::Unknown if order.is_none() => break,
            CheckResult::Unknown => {
                panic!("porcupine has no verdict on key set {key_set} after {SEARCH_TIMEOUT:?}")
            }
        }
    }
    Ok(())
}
