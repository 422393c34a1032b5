//! The exact responses that a store owes to one client, whose requests do not overlap.

use crate::{
    ByteString, ClientId, CommitResponse, Condition, Item, Key, LeaseDescription, LeaseResponse,
    LogEntry, LogResponse, ScanResponse, Write, acquire_lease, commit, get_lease, hand_off_lease,
    read, read_log, release_lease, renew_lease, scan,
};
use pavane::checker::prelude::*;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;

/// The documented limit on the keys and values in a page of a scan.
const SCAN_PAGE_BYTES: usize = 1 << 20;

#[pavane::data]
#[derive(Default)]
pub struct ScriptModel {
    log: Vec<LogEntry>,
    conflicts: BTreeSet<(ClientId, u64)>,
}

pub fn compare_values<T: PartialEq + Debug>(
    name: &str,
    actual: T,
    expected: T,
) -> Result<(), String> {
    if actual == expected {
        return Ok(());
    }
    let [actual, expected] = [actual, expected].map(|value| format!("{value:?}"));
    Err(format!("{name} is {actual:.400}, expected {expected:.400}"))
}

fn format_lease_key(name: &Key) -> Key {
    format!("!lease/{name}").into()
}

fn format_lease_value((holder, ttl_ms): (ByteString, u64)) -> ByteString {
    format!("{ttl_ms} {holder}").into()
}

fn create_transfer(
    (client_id, request_id): (ClientId, u64),
    name: &Key,
    token: Option<u64>,
    terms: Option<(ByteString, u64)>,
) -> commit::Request {
    let (key, value) = (format_lease_key(name), terms.map(format_lease_value));
    let conditions = vec![Condition {
        key: key.clone(),
        version: token,
    }];
    commit::Request {
        client_id,
        request_id,
        conditions,
        writes: vec![Write { key, value }],
    }
}

impl ScriptModel {
    /// Returns the last write of each key, with its version even if it is a deletion.
    fn list_writes(&self) -> BTreeMap<&Key, (&Write, u64)> {
        let entries = self.log.iter();
        entries
            .flat_map(|entry| {
                entry
                    .writes
                    .iter()
                    .map(|write| (&write.key, (write, entry.version)))
            })
            .collect()
    }

    fn list_items(&self) -> impl Iterator<Item = Item> {
        let writes = self.list_writes().into_values();
        writes
            .filter(|(write, _)| write.value.is_some())
            .map(|(write, version)| Item {
                key: write.key.clone(),
                value: write.value.clone(),
                version: Some(version),
            })
    }

    fn get_item(&self, key: &Key) -> Item {
        let absent_item = Item {
            key: key.clone(),
            value: None,
            version: None,
        };
        self.list_items()
            .find(|item| item.key == *key)
            .unwrap_or(absent_item)
    }

    /// Returns the expected response. Versions need only increase, so a new one is taken from `version`.
    fn apply_commit(&mut self, request: commit::Request, version: u64) -> CommitResponse {
        let commit::Request {
            client_id,
            request_id,
            conditions,
            writes,
        } = request;
        let is_first_attempt =
            |entry: &&LogEntry| entry.client_id == client_id && entry.request_id == request_id;
        if let Some(&LogEntry {
            position, version, ..
        }) = self.log.iter().find(is_first_attempt)
        {
            return CommitResponse::Committed { position, version };
        }
        let ids = (client_id.clone(), request_id);
        let is_false =
            |condition: &Condition| self.get_item(&condition.key).version != condition.version;
        if self.conflicts.contains(&ids) || conditions.iter().any(is_false) {
            self.conflicts.insert(ids);
            return CommitResponse::Conflict;
        }
        let last_writes = self.list_writes();
        let least_versions = writes
            .iter()
            .filter_map(|write| Some(last_writes.get(&write.key)?.1 + 1));
        let (position, version) = (
            self.log.len() as u64 + 1,
            least_versions.fold(version.max(1), u64::max),
        );
        self.log.push(LogEntry {
            position,
            client_id,
            request_id,
            version,
            writes,
        });
        CommitResponse::Committed { position, version }
    }

    pub fn expire_lease(&mut self, name: &Key) {
        let token = self.get_item(&format_lease_key(name)).version;
        let ids = ("!expiry".into(), token.unwrap_or(0));
        self.apply_commit(create_transfer(ids, name, token, None), 0);
    }

    fn check_transfer(
        &mut self,
        request: commit::Request,
        response: LeaseResponse,
    ) -> Result<(), String> {
        let is_release = request.writes[0].value.is_none();
        let token = match response {
            LeaseResponse::Granted { token } => token,
            _ => 0,
        };
        let expected = match self.apply_commit(request, token) {
            CommitResponse::Committed { .. } if is_release => LeaseResponse::Released,
            CommitResponse::Committed { version, .. } => LeaseResponse::Granted { token: version },
            CommitResponse::Conflict => LeaseResponse::Conflict,
        };
        compare_values("the result of a transfer", response, expected)
    }

    fn check_scan(&self, request: scan::Request, response: ScanResponse) -> Result<(), String> {
        let is_in_range = |item: &Item| {
            item.key.starts_with(&request.prefix) && Some(&item.key) > request.after.as_ref()
        };
        let mut expected = Vec::from_iter(self.list_items().filter(is_in_range));
        let length = response.items.len().max(1).min(request.limit as usize);
        compare_values("has_more", response.has_more, length < expected.len())?;
        expected.truncate(length);
        let byte_count: usize = (expected.iter().flat_map(|item| &item.value))
            .map(|value| value.len())
            .sum();
        compare_values(
            "the size of a page",
            byte_count,
            byte_count.min(SCAN_PAGE_BYTES),
        )?;
        compare_values("the page of a scan", response.items, expected)
    }

    fn check_log(&self, request: read_log::Request, response: LogResponse) -> Result<(), String> {
        compare_values(
            "next_position",
            response.next_position,
            self.log.len() as u64 + 1,
        )?;
        compare_values(
            "first_position",
            response.first_position,
            response.first_position.clamp(1, request.from),
        )?;
        let length = response.entries.len().max(1).min(request.limit as usize);
        let expected = self.log.iter().skip(request.from as usize - 1).take(length);
        compare_values(
            "the page of the log",
            Vec::from_iter(&response.entries),
            expected.collect(),
        )
    }

    /// Applies the response in `observation`, and compares it. Returns `None` if there is none.
    pub fn check_response(&mut self, observation: &Observation) -> Option<Result<(), String>> {
        Some(
            if let Some((request, response)) = observation.get_response::<commit::Request>() {
                let version = match response {
                    CommitResponse::Committed { version, .. } => version,
                    CommitResponse::Conflict => 0,
                };
                compare_values(
                    "the result of a commit",
                    response,
                    self.apply_commit(request, version),
                )
            } else if let Some((request, response)) = observation.get_response::<read::Request>() {
                let expected = request.keys.iter().map(|key| self.get_item(key));
                compare_values("the result of a read", response.items, expected.collect())
            } else if let Some((request, response)) = observation.get_response::<scan::Request>() {
                self.check_scan(request, response)
            } else if let Some((request, response)) =
                observation.get_response::<read_log::Request>()
            {
                self.check_log(request, response)
            } else if let Some((request, response)) =
                observation.get_response::<acquire_lease::Request>()
            {
                let (ids, terms) = (
                    (request.client_id, request.request_id),
                    (request.holder, request.ttl_ms),
                );
                self.check_transfer(
                    create_transfer(ids, &request.name, None, Some(terms)),
                    response,
                )
            } else if let Some((request, response)) =
                observation.get_response::<hand_off_lease::Request>()
            {
                let (ids, terms) = (
                    (request.client_id, request.request_id),
                    (request.holder, request.ttl_ms),
                );
                self.check_transfer(
                    create_transfer(ids, &request.name, Some(request.token), Some(terms)),
                    response,
                )
            } else if let Some((request, response)) =
                observation.get_response::<release_lease::Request>()
            {
                let ids = (request.client_id, request.request_id);
                self.check_transfer(
                    create_transfer(ids, &request.name, Some(request.token), None),
                    response,
                )
            } else if let Some((renew_lease::Request { name, token }, response)) =
                observation.get_response()
            {
                let expected = match self.get_item(&format_lease_key(&name)).version == Some(token)
                {
                    true => LeaseResponse::Granted { token },
                    false => LeaseResponse::Conflict,
                };
                compare_values("the result of a renewal", response, expected)
            } else {
                let (request, lease) = observation.get_response::<get_lease::Request>()?;
                let item = self.get_item(&format_lease_key(&request.name));
                let actual = lease.map(
                    |LeaseDescription {
                         holder,
                         ttl_ms,
                         token,
                     }| (format_lease_value((holder, ttl_ms)), token),
                );
                compare_values("the lease", actual, item.value.zip(item.version))
            },
        )
    }
}
