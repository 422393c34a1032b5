//! Clients that issue random operations and record them.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use rand::prelude::*;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::history::{
    Commit, KEY_SET_COUNT, KEYS_PER_SET, LogEntry, LogPage, Operation, Outcome, Record, format_key,
    format_prefix,
};
use crate::http::Connection;
use crate::support::TIMEOUT;

/// Commits go only to the gateways below this index. An uncommitted write blocks a deposed leader,
/// which would hide stale reads from the gateway that is partitioned together with it.
pub const READ_GATEWAY_INDEX: usize = 2;
const FIRST_ATTEMPT_TIMEOUT: Duration = Duration::from_millis(200);
const MAX_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(5);

/// The history and the counters that all threads share.
pub struct Recorder {
    start_time: Instant,
    pub records: Mutex<Vec<Record>>,
    pub counts: Mutex<BTreeMap<String, u64>>,
}

impl Recorder {
    pub fn new() -> Self {
        Self {
            start_time: Instant::now(),
            records: Mutex::default(),
            counts: Mutex::default(),
        }
    }

    pub fn get_time(&self) -> i64 {
        self.start_time.elapsed().as_nanos() as i64
    }

    pub fn increment_count(&self, name: &str) {
        *self.counts.lock().unwrap().entry(name.into()).or_default() += 1;
    }

    fn record_operation(&self, name: &str, call_time: i64, operation: Operation) {
        let record = Record {
            call_time,
            return_time: self.get_time(),
            operation,
        };
        self.records.lock().unwrap().push(record);
        self.increment_count(&format!("operation: {name}"));
    }
}

#[derive(Deserialize)]
struct ResponseItem {
    key: String,
    value: Option<String>,
    version: Option<u64>,
}

#[derive(Deserialize)]
struct ItemsResponse {
    items: Vec<ResponseItem>,
    #[serde(default)]
    has_more: bool,
}

pub struct Client<'a> {
    index: usize,
    recorder: &'a Recorder,
    random: StdRng,
    gateways: Vec<Connection>,
    commit_gateway_index: usize,
    commits: Vec<Commit>,
    /// The last version that this client saw of each key, for its conditions.
    versions: [[Option<u64>; KEYS_PER_SET]; KEY_SET_COUNT],
    next_log_position: u64,
}

impl<'a> Client<'a> {
    pub fn new(index: usize, seed: u64, gateways: &[SocketAddr], recorder: &'a Recorder) -> Self {
        Self {
            index,
            recorder,
            random: StdRng::seed_from_u64(seed.wrapping_mul(1000).wrapping_add(index as u64)),
            gateways: gateways.iter().copied().map(Connection::new).collect(),
            commit_gateway_index: index % READ_GATEWAY_INDEX,
            commits: Vec::new(),
            versions: Default::default(),
            next_log_position: 1,
        }
    }

    pub fn issue_random_commit(&mut self) {
        let key_set = self.random.random_range(0..KEY_SET_COUNT);
        let keys = self.choose_keys(1..=1);
        match self.random.random_range(0..10) {
            0..3 => self.commit_keys("put", key_set, &[], &keys, 0.0),
            3 => self.commit_keys("delete", key_set, &[], &keys, 1.0),
            4..6 => {
                self.read_keys(
                    self.commit_gateway_index,
                    key_set,
                    &keys,
                    FIRST_ATTEMPT_TIMEOUT,
                );
                self.commit_keys("compare-and-set", key_set, &keys, &keys, 0.1);
            }
            6..9 => {
                let conditions = self.choose_keys(0..=2);
                let writes = self.choose_keys(2..=KEYS_PER_SET);
                if !conditions.is_empty() {
                    self.read_keys(
                        self.commit_gateway_index,
                        key_set,
                        &conditions,
                        FIRST_ATTEMPT_TIMEOUT,
                    );
                }
                self.commit_keys("transaction", key_set, &conditions, &writes, 0.1);
            }
            _ => self.retry_earlier_commit(),
        }
    }

    pub fn issue_random_read(&mut self) {
        let gateway_index = self.index % self.gateways.len();
        let key_set = self.random.random_range(0..KEY_SET_COUNT);
        // Short timeouts keep the client active during a fault; long ones observe delayed answers.
        let timeout = FIRST_ATTEMPT_TIMEOUT * if self.random.random_bool(0.1) { 10 } else { 1 };
        match self.random.random_range(0..10) {
            0 => self.scan_key_set(gateway_index, key_set, timeout),
            1 => {
                let from = self.next_log_position.saturating_sub(5).max(1);
                if let Some(page) = self.read_log_page(gateway_index, from, 50, timeout) {
                    self.next_log_position = from + page.entries.len() as u64;
                }
            }
            choice => {
                let keys = self.choose_keys(if choice < 4 { 2..=KEYS_PER_SET } else { 1..=1 });
                self.read_keys(gateway_index, key_set, &keys, timeout);
            }
        }
    }

    /// Returns once a transaction on every shard has committed.
    pub fn commit_on_all_shards(&mut self) {
        self.commit_keys(
            "progress probe",
            0,
            &[],
            &Vec::from_iter(0..KEYS_PER_SET),
            0.0,
        );
    }

    /// Returns once every gateway has answered a read of every key.
    pub fn read_at_all_gateways(&mut self) {
        let keys = Vec::from_iter(0..KEYS_PER_SET);
        for gateway_index in 0..self.gateways.len() {
            for key_set in 0..KEY_SET_COUNT {
                retry_until_answered("read", |timeout| {
                    self.read_keys(gateway_index, key_set, &keys, timeout)
                });
            }
        }
    }

    pub fn read_whole_log(&mut self) -> Vec<LogEntry> {
        let mut log = Vec::new();
        loop {
            let from = log.len() as u64 + 1;
            let page = retry_until_answered("read_log", |timeout| {
                self.read_log_page(0, from, 500, timeout)
            });
            if page.entries.is_empty() {
                return log;
            }
            log.extend(page.entries);
        }
    }

    fn choose_keys(&mut self, key_count: std::ops::RangeInclusive<usize>) -> Vec<usize> {
        let mut keys = Vec::from_iter(0..KEYS_PER_SET);
        keys.shuffle(&mut self.random);
        keys.truncate(self.random.random_range(key_count));
        keys
    }

    /// Returns `None` after a timeout, a connection failure or a refusal that permits a retry.
    fn call_gateway<T: DeserializeOwned>(
        &mut self,
        gateway_index: usize,
        procedure: &str,
        body: &Value,
        timeout: Duration,
    ) -> Option<T> {
        let path = format!("/v1/{procedure}");
        let cause = match self.gateways[gateway_index].post_json(&path, body, timeout) {
            Ok((200, response)) => return Some(serde_json::from_slice(&response).unwrap()),
            Ok((status_code @ (429 | 500 | 503 | 504), _)) => format!("status {status_code}"),
            Ok((status_code, response)) => panic!(
                "{procedure} {body} returned status {status_code}: {}",
                String::from_utf8_lossy(&response)
            ),
            Err(_) => "no response".into(),
        };
        self.recorder
            .increment_count(&format!("failed attempt: {procedure}, {cause}"));
        None
    }

    fn commit_keys(
        &mut self,
        name: &str,
        key_set: usize,
        condition_keys: &[usize],
        write_keys: &[usize],
        delete_probability: f64,
    ) {
        let client_id = format!("client-{}", self.index);
        let request_id = self.commits.len() as u64 + 1;
        let conditions = condition_keys
            .iter()
            .map(|&key| (key, self.versions[key_set][key]));
        let writes = write_keys.iter().map(|&key| {
            let is_put = !self.random.random_bool(delete_probability);
            (
                key,
                is_put.then(|| format!("{client_id}/{request_id}/{key}")),
            )
        });
        let commit = Commit {
            key_set,
            conditions: conditions.collect(),
            writes: writes.collect(),
            client_id,
            request_id,
        };
        self.commits.push(commit.clone());
        let call_time = self.recorder.get_time();
        let outcome = self.send_commit(&commit);
        let suffix = if outcome == Outcome::Conflict {
            ", conflict"
        } else {
            ""
        };
        self.recorder.record_operation(
            &format!("{name}{suffix}"),
            call_time,
            Operation::Commit(commit, outcome),
        );
    }

    fn retry_earlier_commit(&mut self) {
        let start_index = self.commits.len().saturating_sub(50);
        if let Some(commit) = self.commits[start_index..]
            .choose(&mut self.random)
            .cloned()
        {
            let call_time = self.recorder.get_time();
            let outcome = self.send_commit(&commit);
            self.recorder.record_operation(
                "retry after the outcome",
                call_time,
                Operation::Retry(commit, outcome),
            );
        }
    }

    /// Sends `commit` to alternating gateways, with the same ids, until one returns an outcome.
    fn send_commit(&mut self, commit: &Commit) -> Outcome {
        let conditions = commit.conditions.iter().map(
            |&(key, version)| json!({"key": format_key(commit.key_set, key), "version": version}),
        );
        let body = json!({
            "client_id": commit.client_id,
            "request_id": commit.request_id,
            "conditions": Vec::from_iter(conditions),
            "writes": commit.list_log_writes(),
        });
        // Abandoning the first attempt makes two gateways run the same commit concurrently.
        let mut timeout_override = self
            .random
            .random_bool(0.1)
            .then_some(Duration::from_millis(1));
        retry_until_answered("commit", |timeout| {
            self.commit_gateway_index = (self.commit_gateway_index + 1) % READ_GATEWAY_INDEX;
            let timeout = timeout_override.take().unwrap_or(timeout);
            self.call_gateway(self.commit_gateway_index, "commit", &body, timeout)
        })
    }

    fn read_keys(
        &mut self,
        gateway_index: usize,
        key_set: usize,
        keys: &[usize],
        timeout: Duration,
    ) -> Option<()> {
        let names = Vec::from_iter(keys.iter().map(|&key| format_key(key_set, key)));
        let call_time = self.recorder.get_time();
        let response: ItemsResponse =
            self.call_gateway(gateway_index, "read", &json!({"keys": names}), timeout)?;
        assert_eq!(
            Vec::from_iter(response.items.iter().map(|item| item.key.clone())),
            names
        );
        let name = if keys.len() == 1 {
            "single-key read"
        } else {
            "multi-key read"
        };
        self.record_items(name, call_time, key_set, keys, &response.items);
        Some(())
    }

    fn scan_key_set(&mut self, gateway_index: usize, key_set: usize, timeout: Duration) {
        let body = json!({"prefix": format_prefix(key_set), "limit": 100});
        let call_time = self.recorder.get_time();
        let response: Option<ItemsResponse> =
            self.call_gateway(gateway_index, "scan", &body, timeout);
        if let Some(response) = response.filter(|response| !response.has_more) {
            let mut names = (0..KEYS_PER_SET).map(|key| format_key(key_set, key));
            assert!(
                response
                    .items
                    .iter()
                    .all(|item| names.any(|name| name == item.key)),
                "scan {body} returned an unknown, repeated or unordered key"
            );
            self.record_items(
                "scan",
                call_time,
                key_set,
                &Vec::from_iter(0..KEYS_PER_SET),
                &response.items,
            );
        }
    }

    /// Records those of `keys` that `items` omits as absent.
    fn record_items(
        &mut self,
        name: &str,
        call_time: i64,
        key_set: usize,
        keys: &[usize],
        items: &[ResponseItem],
    ) {
        let items = keys.iter().map(|&key| {
            let key_name = format_key(key_set, key);
            let item = items.iter().find(|item| item.key == key_name);
            let (value, version) =
                item.map_or((None, None), |item| (item.value.clone(), item.version));
            assert_eq!(
                value.is_some(),
                version.is_some(),
                "{key_name} has value {value:?} and version {version:?}"
            );
            self.versions[key_set][key] = version;
            (key, value.zip(version))
        });
        let operation = Operation::Read {
            key_set,
            items: items.collect(),
        };
        self.recorder.record_operation(name, call_time, operation);
    }

    fn read_log_page(
        &mut self,
        gateway_index: usize,
        from: u64,
        limit: u64,
        timeout: Duration,
    ) -> Option<LogPage> {
        let call_time = self.recorder.get_time();
        let page: LogPage = self.call_gateway(
            gateway_index,
            "read_log",
            &json!({"from": from, "limit": limit}),
            timeout,
        )?;
        self.recorder.record_operation(
            "log read",
            call_time,
            Operation::ReadLog {
                from,
                page: page.clone(),
            },
        );
        Some(page)
    }
}

/// Calls `attempt` with a growing timeout until it returns a result. Panics after [`TIMEOUT`].
fn retry_until_answered<T>(procedure: &str, mut attempt: impl FnMut(Duration) -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    let mut timeout = FIRST_ATTEMPT_TIMEOUT;
    loop {
        if let Some(result) = attempt(timeout) {
            return result;
        }
        assert!(
            Instant::now() < deadline,
            "no progress: no answer to {procedure} within {TIMEOUT:?}"
        );
        timeout = timeout.mul_f64(1.2).min(MAX_ATTEMPT_TIMEOUT);
        std::thread::sleep(Duration::from_millis(5));
    }
}
