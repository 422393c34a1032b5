//! Checks each key set with porcupine, which uses neither positions nor the global log.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail};
use porcupine_rs::{CheckResult, Model};

use crate::history::{Counts, KeySetState, Operation, Record, add_count};
use crate::keys::LEASE_KEY;

/// The search is exponential in the number of concurrent operations.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(600);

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

pub fn check_linearizability(records: &[Record], counts: &mut Counts) -> Result<()> {
    let mut histories = BTreeMap::<_, Vec<_>>::new();
    for record in records {
        if let Some(key_set) = record.operation.get_key_set() {
            let history = histories.entry(key_set).or_default();
            history.push(porcupine_rs::Operation::<KeySetModel> {
                client_id: None,
                call_time: record.call_time,
                return_time: record.return_time,
                op: record.operation.clone(),
                metadata: None,
            });
        }
    }
    for (key_set, history) in histories {
        match porcupine_rs::check_operations_timeout(&history, SEARCH_TIMEOUT) {
            CheckResult::Ok => add_count(counts, "linearizability: operations", history.len()),
            CheckResult::Illegal => bail!("the history of key set {key_set} is not linearizable"),
            CheckResult::Unknown => {
                panic!("porcupine has no verdict on key set {key_set} after {SEARCH_TIMEOUT:?}")
            }
        }
    }
    Ok(())
}
