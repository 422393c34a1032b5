//! Lease requests and fenced writes.

use std::time::Duration;

use rand::prelude::*;
use serde::Deserialize;
use serde_json::{Value, json};

use super::{Client, FIRST_ATTEMPT_TIMEOUT};
use crate::history::{
    Commit, Item, Operation, Outcome, format_lease_terms, get_version, parse_lease_terms,
};
use crate::keys::LEASE_KEY;

#[derive(Deserialize)]
struct LeaseResponse {
    holder: String,
    ttl_ms: u64,
    token: u64,
}

impl Client<'_> {
    /// Clients learn each other's tokens from `get_lease` and keep them after a conflict, so
    /// handoffs, renewals and fenced writes race with each other and with the expiry.
    pub fn issue_random_lease_request(&mut self) {
        let _commit_guard = self.run.commit_lock.read();
        let key_set = self.index % self.versions.len();
        let ttl_ms = self.random.random_range(20..300);
        let choice = self.random.random_range(0..20);
        match (self.versions[key_set][LEASE_KEY], choice) {
            (_, 0..6) => {
                self.read_lease(key_set, FIRST_ATTEMPT_TIMEOUT);
            }
            (_, 6) => self.retry_finished_commit(),
            (None, _) => {
                self.transfer_lease("lease acquisition", key_set, Some(ttl_ms));
            }
            (Some(token), 7..11) => self.renew_lease(key_set, token),
            (Some(_), 11..13) => {
                self.transfer_lease("lease handoff", key_set, Some(ttl_ms));
            }
            (Some(_), 13) => {
                self.transfer_lease("lease release", key_set, None);
            }
            (Some(_), _) => {
                let keys = self.choose_keys(1..=2);
                let commit = self.create_commit(key_set, &[LEASE_KEY], &keys, 0.1);
                self.run_commit("fenced write", commit);
            }
        }
    }

    /// Returns once this client has acquired the lease of `key_set`, or taken it by a handoff.
    pub fn require_lease(&mut self, key_set: usize, ttl_ms: u64) {
        self.run.retry_until_success("a lease grant", |timeout| {
            self.read_lease(key_set, timeout)?;
            let outcome = self.transfer_lease("lease probe", key_set, Some(ttl_ms));
            outcome.is_success().then_some(())
        });
    }

    pub fn wait_for_lease_expiry(&mut self, key_set: usize) {
        self.run.retry_until_success("a lease's expiry", |timeout| {
            self.read_lease(key_set, timeout)?.is_none().then_some(())
        });
    }

    /// Without `ttl_ms` it releases the lease.
    fn transfer_lease(&mut self, name: &str, key_set: usize, ttl_ms: Option<u64>) -> Outcome {
        let mut commit = self.create_commit(key_set, &[LEASE_KEY], &[LEASE_KEY], 0.0);
        let value = &mut commit.writes[0].1;
        *value = Option::zip(value.take(), ttl_ms)
            .map(|(holder, ttl_ms)| format_lease_terms(&holder, ttl_ms));
        let outcome = self.run_commit(name, commit);
        if outcome.is_success() {
            self.versions[key_set][LEASE_KEY] = outcome.get_version();
        }
        outcome
    }

    /// Returns the procedure and its parameters, except for the ids.
    pub(super) fn encode_lease_transfer(&self, commit: &Commit) -> (&'static str, Value) {
        let name = self.run.keys.get_lease_name(commit.key_set);
        let terms = commit.writes[0].1.as_deref().map(parse_lease_terms);
        match (commit.conditions[0].1, terms) {
            (None, Some((holder, ttl_ms))) => (
                "acquire_lease",
                json!({"name": name, "holder": holder, "ttl_ms": ttl_ms}),
            ),
            (Some(token), Some((holder, ttl_ms))) => (
                "hand_off_lease",
                json!({"name": name, "token": token, "holder": holder, "ttl_ms": ttl_ms}),
            ),
            (token, None) => ("release_lease", json!({"name": name, "token": token})),
        }
    }

    fn renew_lease(&mut self, key_set: usize, token: u64) {
        let body = json!({"name": self.run.keys.get_lease_name(key_set), "token": token});
        let gateway_index = self.random.random_range(0..self.gateways.len());
        let call_time = self.run.recorder.get_time();
        let result = self.call_gateway(gateway_index, "renew_lease", &body, FIRST_ATTEMPT_TIMEOUT);
        let (name, is_granted) = match result {
            Ok(Outcome::Conflict) => ("lease renewal, conflict", false),
            Ok(outcome) => {
                assert_eq!(outcome, Outcome::Granted { token }, "renew_lease {body}");
                ("lease renewal", true)
            }
            Err(_) => return,
        };
        let operation = Operation::Renew {
            key_set,
            token,
            is_granted,
        };
        (self.run.recorder).record_operation(name, call_time, operation);
    }

    fn read_lease(&mut self, key_set: usize, timeout: Duration) -> Option<Item> {
        let body = json!({"name": self.run.keys.get_lease_name(key_set)});
        let gateway_index = self.random.random_range(0..self.gateways.len());
        let call_time = self.run.recorder.get_time();
        let response: Option<LeaseResponse> =
            (self.call_gateway(gateway_index, "get_lease", &body, timeout)).ok()?;
        let item =
            response.map(|lease| (format_lease_terms(&lease.holder, lease.ttl_ms), lease.token));
        self.versions[key_set][LEASE_KEY] = get_version(&item);
        let items = vec![(LEASE_KEY, item.clone())];
        let operation = Operation::Read { key_set, items };
        (self.run.recorder).record_operation("lease read", call_time, operation);
        Some(item)
    }
}
