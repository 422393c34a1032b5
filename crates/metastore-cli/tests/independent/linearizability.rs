//! Checks commits and reads with porcupine, which uses neither positions nor the global log.

use anyhow::{Result, ensure};
use porcupine_rs::Model;

use crate::history::{KEY_SET_COUNT, KeySetState, Operation, Outcome, Record};

/// The sequential specification of one key set.
#[derive(Clone, Debug)]
pub struct KeySetModel;

impl Model for KeySetModel {
    type State = KeySetState;
    type Op = Operation;
    type Metadata = ();

    fn init() -> KeySetState {
        KeySetState::default()
    }

    fn step(state: &KeySetState, operation: &Operation) -> (bool, KeySetState) {
        let mut next_state = state.clone();
        let is_legal = match operation {
            Operation::Commit(commit, Outcome::Committed { version, .. }) => {
                commit.apply_writes(&mut next_state, *version);
                commit.are_conditions_met(state)
            }
            Operation::Commit(commit, Outcome::Conflict) => !commit.are_conditions_met(state),
            Operation::Read { items, .. } => items.iter().all(|(key, item)| state[*key] == *item),
            Operation::Retry(..) | Operation::ReadLog { .. } => true,
        };
        (is_legal, next_state)
    }
}

pub fn check_linearizability(records: &[Record]) -> Result<()> {
    for checked_key_set in 0..KEY_SET_COUNT {
        let operations = records
            .iter()
            .filter(|record| match &record.operation {
                Operation::Commit(commit, _) => commit.key_set == checked_key_set,
                Operation::Read { key_set, .. } => *key_set == checked_key_set,
                Operation::Retry(..) | Operation::ReadLog { .. } => false,
            })
            .map(|record| porcupine_rs::Operation::<KeySetModel> {
                client_id: None,
                call_time: record.call_time,
                return_time: record.return_time,
                op: record.operation.clone(),
                metadata: None,
            });
        ensure!(
            porcupine_rs::check_operations(&Vec::from_iter(operations)),
            "the history of key set {checked_key_set} is not linearizable"
        );
    }
    Ok(())
}
