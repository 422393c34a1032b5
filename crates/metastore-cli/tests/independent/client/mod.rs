//! Clients that issue random operations and record them.

mod commits;
mod leases;
mod log;
mod reads;

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, OnceLock, RwLock};
use std::time::{Duration, Instant};

use rand::prelude::*;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::checks::RestoredBackup;
use crate::cluster::Cluster;
use crate::history::{Commit, Recorder};
use crate::http::Connection;
use crate::keys::{DATA_KEY_COUNT, KeyNames};
use crate::settings::{Schedule, Settings, TIMEOUT};

const CLIENT_ID_PREFIX: &str = "independent-";
const FIRST_ATTEMPT_TIMEOUT: Duration = Duration::from_millis(200);
const MAX_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(5);
/// After a failure the other clients go on for this long, since their answers may show its cause.
const FAILURE_DELAY: Duration = Duration::from_secs(5);

/// What the threads of one run share.
pub struct Run<'a> {
    pub settings: &'a Settings,
    pub cluster: &'a Cluster,
    pub keys: KeyNames,
    pub recorder: Recorder,
    /// A client holds it for reading during a commit, so that the nemesis can suspend all commits.
    pub commit_lock: RwLock<()>,
    /// Set when the run fails, so that other threads do not wait for [`TIMEOUT`].
    pub failure_time: OnceLock<Instant>,
    /// The waits that have reached that timeout.
    pub timeout_messages: Mutex<Vec<String>>,
    pub restored_backups: Mutex<Vec<RestoredBackup>>,
    client_count: AtomicU64,
    /// The highest position that a client has seen.
    max_position: AtomicU64,
}

impl<'a> Run<'a> {
    pub fn new(settings: &'a Settings, cluster: &'a Cluster) -> Self {
        Self {
            settings,
            cluster,
            keys: KeyNames::new(cluster.count_shards()),
            recorder: Recorder::new(),
            commit_lock: RwLock::default(),
            failure_time: OnceLock::new(),
            timeout_messages: Mutex::default(),
            restored_backups: Mutex::default(),
            client_count: AtomicU64::default(),
            max_position: AtomicU64::default(),
        }
    }

    /// Commits go to every gateway but the last, unless there is only one. An uncommitted write
    /// blocks a deposed leader, which would hide stale reads from the gateway that is partitioned
    /// together with it.
    pub fn count_commit_gateways(&self) -> usize {
        (self.cluster.list_gateways().len() - 1).max(1)
    }

    /// Calls `attempt` with a growing timeout until it returns a result. Panics after [`TIMEOUT`].
    pub fn retry_until_success<T>(
        &self,
        description: &str,
        mut attempt: impl FnMut(Duration) -> Option<T>,
    ) -> T {
        let deadline = Instant::now() + TIMEOUT;
        let mut timeout = FIRST_ATTEMPT_TIMEOUT;
        loop {
            if let Some(result) = attempt(timeout) {
                return result;
            }
            self.propagate_failure();
            if Instant::now() >= deadline {
                let message =
                    format!("no progress: {description} did not succeed within {TIMEOUT:?}");
                self.timeout_messages.lock().unwrap().push(message.clone());
                panic!("{message}");
            }
            timeout = timeout.mul_f64(1.2).min(MAX_ATTEMPT_TIMEOUT);
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    /// Unwinds without a message once [`FAILURE_DELAY`] has passed since `failure_time`.
    pub fn propagate_failure(&self) {
        if self
            .failure_time
            .get()
            .is_some_and(|time| time.elapsed() > FAILURE_DELAY)
        {
            std::panic::resume_unwind(Box::new(()));
        }
    }
}

/// Why an attempt has no result.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Failure {
    /// `overloaded`, `unavailable` or `full`: the attempt had no effect.
    Refused,
    /// A log position or an outcome that the background load has displaced.
    Expired,
    /// `unknown`, a timeout or a broken connection.
    Unknown,
}

pub struct Client<'a> {
    index: usize,
    run: &'a Run<'a>,
    random: StdRng,
    gateways: Vec<Connection>,
    commit_gateway_count: usize,
    commit_gateway_index: usize,
    request_count: u64,
    /// The latest commits that have an outcome.
    finished_commits: Vec<Commit>,
    /// The last version that this client saw of each key, for its conditions.
    versions: Vec<[Option<u64>; DATA_KEY_COUNT + 1]>,
    next_log_position: u64,
}

impl<'a> Client<'a> {
    pub fn new(run: &'a Run<'a>) -> Self {
        let index = run.client_count.fetch_add(1, Ordering::Relaxed);
        let gateways = run.cluster.list_gateways().into_iter();
        let commit_gateway_count = run.count_commit_gateways();
        Self {
            index: index as usize,
            run,
            random: StdRng::seed_from_u64(run.settings.seed.wrapping_mul(1000).wrapping_add(index)),
            gateways: Vec::from_iter(gateways.map(|node| run.cluster.create_connection(node))),
            commit_gateway_count,
            commit_gateway_index: index as usize % commit_gateway_count,
            request_count: 0,
            finished_commits: Vec::new(),
            versions: vec![Default::default(); run.keys.count_key_sets()],
            next_log_position: 1,
        }
    }

    fn choose_key_set(&mut self) -> usize {
        self.random.random_range(0..self.versions.len())
    }

    fn choose_keys(&mut self, key_count: RangeInclusive<usize>) -> Vec<usize> {
        let mut keys = Vec::from_iter(0..DATA_KEY_COUNT);
        keys.shuffle(&mut self.random);
        keys.truncate(self.random.random_range(key_count));
        keys
    }

    fn call_gateway<T: DeserializeOwned>(
        &mut self,
        gateway_index: usize,
        procedure: &str,
        body: &Value,
        timeout: Duration,
    ) -> Result<T, Failure> {
        let path = format!("/v1/{procedure}");
        let can_expire = self.run.settings.has_unrecorded_commits();
        let result = self.gateways[gateway_index].post_json(&path, body, timeout);
        let failure = match &result {
            Ok((200, response)) => return Ok(serde_json::from_slice(response).unwrap()),
            Ok((429 | 503, _)) => Failure::Refused,
            Ok((507, _)) if self.run.settings.schedule == Schedule::Shortages => Failure::Refused,
            Ok((410, _)) if can_expire => Failure::Expired,
            Ok((500 | 504, _)) | Err(_) => Failure::Unknown,
            Ok((status_code, response)) => panic!(
                "{procedure} {body} returned status {status_code}: {}",
                String::from_utf8_lossy(response)
            ),
        };
        let cause = result.map_or("no response".into(), |(code, _)| format!("status {code}"));
        let name = format!("failed attempt: {procedure}, {cause}");
        self.run.recorder.add_count(&name, 1);
        Err(failure)
    }
}
