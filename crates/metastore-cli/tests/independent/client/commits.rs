//! Commits and their retries.

use std::sync::atomic::Ordering;
use std::time::Duration;

use rand::prelude::*;
use serde_json::{Value, json};

use super::{CLIENT_ID_PREFIX, Client, FIRST_ATTEMPT_TIMEOUT, Failure};
use crate::history::{Commit, Operation, Outcome};
use crate::keys::DATA_KEY_COUNT;

const MAX_FINISHED_COMMIT_COUNT: usize = 50;

impl Client<'_> {
    pub fn issue_random_commit(&mut self) {
        let _commit_guard = self.run.commit_lock.read();
        let key_set = self.choose_key_set();
        let keys = self.choose_keys(1..=1);
        let (name, condition_keys, write_keys, delete_probability) =
            match self.random.random_range(0..10) {
                0..3 => ("put", Vec::new(), keys, 0.0),
                3 => ("delete", Vec::new(), keys, 1.0),
                4..6 => ("compare-and-set", keys.clone(), keys, 0.1),
                6..9 => {
                    let condition_keys = self.choose_keys(0..=2);
                    let write_keys = self.choose_keys(2..=DATA_KEY_COUNT);
                    ("transaction", condition_keys, write_keys, 0.1)
                }
                _ => return self.retry_finished_commit(),
            };
        if !condition_keys.is_empty() {
            let gateway_index = self.commit_gateway_index;
            self.read_keys(
                gateway_index,
                key_set,
                &condition_keys,
                FIRST_ATTEMPT_TIMEOUT,
            );
        }
        let commit = self.create_commit(key_set, &condition_keys, &write_keys, delete_probability);
        self.run_commit(name, commit);
    }

    /// Returns once a write of `keys` has committed.
    pub fn require_commit(&mut self, key_set: usize, keys: &[usize]) {
        self.run.retry_until_success("a commit", |_| {
            let commit = self.create_commit(key_set, &[], keys, 0.0);
            let outcome = self.run_commit("progress probe", commit);
            outcome.is_success().then_some(())
        });
    }

    /// The conditions are the versions that this client saw last. Each value is unique.
    pub(super) fn create_commit(
        &mut self,
        key_set: usize,
        condition_keys: &[usize],
        write_keys: &[usize],
        delete_probability: f64,
    ) -> Commit {
        self.request_count += 1;
        let client_id = format!("{CLIENT_ID_PREFIX}{}", self.index);
        let request_id = self.request_count;
        let conditions = condition_keys
            .iter()
            .map(|&key| (key, self.versions[key_set][key]));
        let writes = write_keys.iter().map(|&key| {
            let is_put = !self.random.random_bool(delete_probability);
            let value = format!("{}/{request_id}/{key}", self.index);
            (key, is_put.then_some(value))
        });
        Commit {
            key_set,
            conditions: conditions.collect(),
            writes: writes.collect(),
            client_id,
            request_id,
        }
    }

    pub(super) fn run_commit(&mut self, name: &str, commit: Commit) -> Outcome {
        let recorder = &self.run.recorder;
        let call_time = recorder.get_time();
        let should_accept_refusal = self.random.random_bool(0.5);
        let outcome = self
            .send_commit(&commit, should_accept_refusal)
            .unwrap_or_else(|| panic!("{commit:?} expired before it had an outcome"));
        let name = match outcome {
            Outcome::Conflict => format!("{name}, conflict"),
            Outcome::Refused => format!("{name}, refused"),
            _ => name.to_owned(),
        };
        recorder.record_operation(&name, call_time, Operation::Commit(commit.clone(), outcome));
        if outcome != Outcome::Refused {
            if self.finished_commits.len() == MAX_FINISHED_COMMIT_COUNT {
                self.finished_commits.remove(0);
            }
            self.finished_commits.push(commit);
        }
        outcome
    }

    pub(super) fn retry_finished_commit(&mut self) {
        let Some(commit) = self.finished_commits.choose(&mut self.random).cloned() else {
            return;
        };
        let recorder = &self.run.recorder;
        let call_time = recorder.get_time();
        let Some(outcome) = self.send_commit(&commit, false) else {
            return;
        };
        let operation = Operation::Retry(commit, outcome);
        recorder.record_operation("retry after the outcome", call_time, operation);
    }

    /// Sends `commit` to one gateway after another, with the same ids, until one returns an outcome.
    /// With `should_accept_refusal`, a refusal of the first attempt is final. Returns `None` if the
    /// background load has displaced the outcome from `outcome_window`.
    fn send_commit(&mut self, commit: &Commit, should_accept_refusal: bool) -> Option<Outcome> {
        let (procedure, mut body) = match commit.is_lease_transfer() {
            true => self.encode_lease_transfer(commit),
            false => ("commit", self.encode_commit(commit)),
        };
        body["client_id"] = json!(commit.client_id);
        body["request_id"] = json!(commit.request_id);
        // Abandoning the first attempt makes two gateways run the same commit concurrently.
        let should_abandon = self.random.random_bool(0.1);
        let mut attempt_count = 0;
        let outcome = self.run.retry_until_success(procedure, |mut timeout| {
            attempt_count += 1;
            if attempt_count == 1 && should_abandon {
                timeout = Duration::from_millis(1);
            }
            self.commit_gateway_index = (self.commit_gateway_index + 1) % self.commit_gateway_count;
            match self.call_gateway(self.commit_gateway_index, procedure, &body, timeout) {
                Err(Failure::Refused) if attempt_count == 1 && should_accept_refusal => {
                    Some(Some(Outcome::Refused))
                }
                Err(Failure::Expired) => Some(None),
                result => result.ok().map(Some),
            }
        });
        if attempt_count > 1 {
            let name = "commit with attempts at several gateways";
            self.run.recorder.add_count(name, 1);
        }
        if let Some(Outcome::Committed { position, .. }) = outcome {
            self.run.max_position.fetch_max(position, Ordering::Relaxed);
        }
        outcome
    }

    fn encode_commit(&self, commit: &Commit) -> Value {
        let get_name = |key: &usize| self.run.keys.get_key_name(commit.key_set, *key);
        let conditions = (commit.conditions.iter())
            .map(|(key, version)| json!({"key": get_name(key), "version": version}));
        let writes = (commit.writes.iter())
            .map(|(key, value)| json!({"key": get_name(key), "value": value}));
        json!({"conditions": Vec::from_iter(conditions), "writes": Vec::from_iter(writes)})
    }
}
