//! Open-loop load on hot keys, in simulated time. `--nocapture` prints the latencies, and
//! `PAVANE_LOAD_FACTOR` multiplies the rates.

use crate::cluster::{Cluster, SEQUENCER, SHARD_COUNT};
use crate::{add_condition, create_put, find_key};
use metastore::{
    CommitResponse, Condition, Key, LeaseResponse, Write, acquire_lease, commit,
    compute_shard_index, get_lease, get_lease_key, hand_off_lease, read,
};
use pavane::Call;
use rand::Rng;
use std::collections::BTreeMap;
use std::time::Duration;

const ROUND: Duration = Duration::from_millis(18);
const LEASE: &str = "disk";

#[derive(Clone, Copy, Debug)]
enum Kind {
    Read,
    /// Writes keys on this many shards.
    Put(usize),
    /// The same, if they have the last versions that any commit returned.
    CompareAndSet(usize),
    /// Deletes keys on two shards.
    Delete,
    /// Writes one key under this token of [`LEASE`].
    Fenced(u64),
}

/// Requests of one kind.
struct Stream {
    kind: Kind,
    rate_per_second: u64,
    sent_count: u64,
    conflict_count: usize,
    refusal_count: usize,
    latencies: Vec<Duration>,
}

struct PendingRequest {
    stream_index: usize,
    keys: Vec<Key>,
    start_time: Duration,
}

struct Load {
    cluster: Cluster,
    shard_count: usize,
    /// The first key of each request. Other keys follow a Zipf distribution with exponent 1.
    hot_key: Option<Key>,
    streams: Vec<Stream>,
    tick_count: u64,
    request_count: u64,
    pending: BTreeMap<u64, PendingRequest>,
    versions: BTreeMap<Key, u64>,
}

/// Returns a key that is not on the shard of [`LEASE`].
fn find_hot_key() -> String {
    let lease_shard = compute_shard_index(&get_lease_key(LEASE.as_bytes()), SHARD_COUNT);
    find_key("hot", (lease_shard + 1) % SHARD_COUNT)
}

impl Load {
    fn new(shard_count: usize, hot_key: Option<Key>) -> Self {
        let mut cluster = Cluster::start_with_shards(0, &[], shard_count);
        cluster.set_shard_rounds(ROUND, ROUND / 3);
        Self {
            cluster,
            shard_count,
            hot_key,
            streams: Vec::new(),
            tick_count: 0,
            request_count: 0,
            pending: BTreeMap::new(),
            versions: BTreeMap::new(),
        }
    }

    fn with_hot_key() -> Self {
        Self::new(SHARD_COUNT, Some(find_hot_key().into()))
    }

    fn set_streams(&mut self, rates: &[(Kind, u64)]) {
        let factor = std::env::var("PAVANE_LOAD_FACTOR").map_or(1, |text| text.parse().unwrap());
        self.tick_count = 0;
        self.pending.clear();
        self.streams = Vec::from_iter(rates.iter().map(|&(kind, rate)| Stream {
            kind,
            rate_per_second: rate * factor,
            sent_count: 0,
            conflict_count: 0,
            refusal_count: 0,
            latencies: Vec::new(),
        }));
    }

    fn acquire_lease(&mut self, ttl_ms: u64) -> u64 {
        let (client_id, name, holder) = ("holder".into(), LEASE.into(), "a".into());
        let request = acquire_lease::Request {
            client_id,
            request_id: 1,
            name,
            holder,
            ttl_ms,
        };
        match self.cluster.call(&request) {
            Ok(LeaseResponse::Granted { token }) => token,
            response => panic!("acquire_lease has the response {response:?}"),
        }
    }

    /// Returns keys on `key_count` distinct shards.
    fn draw_keys(&mut self, key_count: usize) -> Vec<Key> {
        let (mut keys, mut first_key) = (BTreeMap::new(), self.hot_key.clone());
        while keys.len() < key_count {
            let rank = 1e7_f64.powf(self.cluster.random.random()) as u64;
            let key = first_key.take().unwrap_or(format!("key{rank}").into());
            keys.entry(compute_shard_index(&key, self.shard_count))
                .or_insert(key);
        }
        keys.into_values().collect()
    }

    fn send_request(&mut self, stream_index: usize) {
        let kind = self.streams[stream_index].kind;
        let keys = self.draw_keys(match kind {
            Kind::Put(key_count) | Kind::CompareAndSet(key_count) => key_count,
            Kind::Delete => 2,
            Kind::Read | Kind::Fenced(_) => 1,
        });
        let create_condition = |key: &Key| Condition {
            key: key.clone(),
            version: self.versions.get(key).copied(),
        };
        let conditions = match kind {
            Kind::CompareAndSet(_) => keys.iter().map(create_condition).collect(),
            Kind::Fenced(token) => vec![Condition {
                key: get_lease_key(LEASE.as_bytes()),
                version: Some(token),
            }],
            _ => Vec::new(),
        };
        let create_write = |key: &Key| Write {
            key: key.clone(),
            value: (!matches!(kind, Kind::Delete)).then(|| "value".into()),
        };
        self.request_count += 1;
        let token = match kind {
            Kind::Read => self
                .cluster
                .send_request(&read::Request { keys: keys.clone() }),
            _ => self.cluster.send_request(&commit::Request {
                client_id: "load".into(),
                request_id: self.request_count,
                conditions,
                writes: keys.iter().map(create_write).collect(),
            }),
        };
        let start_time = self.cluster.now;
        self.pending.insert(
            token,
            PendingRequest {
                stream_index,
                keys,
                start_time,
            },
        );
    }

    fn handle_response(&mut self, token: u64) -> Option<()> {
        let request = self.pending.remove(&token)?;
        let stream = &mut self.streams[request.stream_index];
        stream.latencies.push(self.cluster.now - request.start_time);
        let response = match stream.kind {
            Kind::Read => self
                .cluster
                .take_response::<read::Request>(token)?
                .map(|_| None),
            _ => self
                .cluster
                .take_response::<commit::Request>(token)?
                .map(Some),
        };
        match response {
            Ok(Some(CommitResponse::Committed { version, .. })) => {
                for key in request.keys {
                    let last_version = self.versions.entry(key).or_default();
                    *last_version = version.max(*last_version);
                }
            }
            Ok(Some(CommitResponse::Conflict)) => stream.conflict_count += 1,
            Ok(None) => {}
            Err(_) => stream.refusal_count += 1,
        }
        Some(())
    }

    fn run_tick(&mut self, is_sending: bool) {
        self.tick_count += u64::from(is_sending);
        for index in 0..self.streams.len() {
            while self.streams[index].sent_count * 1000
                < self.streams[index].rate_per_second * self.tick_count
            {
                self.streams[index].sent_count += 1;
                self.send_request(index);
            }
        }
        self.cluster.run_tick();
        for token in Vec::from_iter(self.cluster.responses.keys().copied()) {
            self.handle_response(token);
        }
    }

    fn run_for(&mut self, duration: Duration) {
        (0..duration.as_millis()).for_each(|_| self.run_tick(true));
    }

    /// Sends `request` beside the load. It must be answered within `max_round_count` rounds.
    fn call<C: Call>(&mut self, request: &C, max_round_count: u32) -> C::Response {
        let token = self.cluster.send_request(request);
        self.run_for(ROUND * max_round_count);
        let response = self.cluster.take_response::<C>(token);
        response
            .unwrap_or_else(|| panic!("{request:?} has no response"))
            .unwrap()
    }

    /// Waits for all responses. None may be a refusal, and the p99 of each stream is at most its
    /// element of `max_round_counts`.
    fn verify_streams(&mut self, max_round_counts: &[u32]) {
        while !self.pending.is_empty() {
            assert!(
                self.cluster.now < Duration::from_secs(120),
                "requests have no response"
            );
            self.run_tick(false);
        }
        let mut is_met = true;
        for (stream, &max_round_count) in self.streams.iter_mut().zip(max_round_counts) {
            stream.latencies.sort();
            let [p50, p99, max] = [50, 99, 100]
                .map(|percent| stream.latencies[(stream.latencies.len() - 1) * percent / 100]);
            println!(
                "{:?} at {}/s: {} sent, {} conflicts, {} refusals; p50 {p50:?}, p99 {p99:?}, max {max:?}",
                stream.kind,
                stream.rate_per_second,
                stream.sent_count,
                stream.conflict_count,
                stream.refusal_count
            );
            is_met &= stream.refusal_count == 0 && p99 <= ROUND * max_round_count;
        }
        assert!(
            is_met,
            "a request was refused, or a p99 exceeds {max_round_counts:?} rounds of {ROUND:?}"
        );
    }
}

#[test]
fn writers_of_one_key_delay_neither_each_other_nor_puts() {
    let mut load = Load::with_hot_key();
    let token = load.acquire_lease(600_000);
    load.set_streams(&[
        (Kind::Fenced(token), 2000),
        (Kind::Put(2), 2000),
        (Kind::Put(1), 1000),
        (Kind::Read, 3000),
        (Kind::CompareAndSet(1), 200),
        (Kind::CompareAndSet(2), 200),
    ]);
    load.run_for(Duration::from_secs(2));
    load.verify_streams(&[3, 3, 3, 5, 5, 8]);
}

#[test]
fn wide_transactions_on_skewed_keys_commit() {
    let mut load = Load::new(64, None);
    load.set_streams(&[
        (Kind::Put(64), 20),
        (Kind::CompareAndSet(1), 3000),
        (Kind::CompareAndSet(2), 1800),
        (Kind::CompareAndSet(4), 200),
        (Kind::Read, 1000),
    ]);
    load.run_for(Duration::from_secs(3));
    load.verify_streams(&[14, 6, 10, 14, 5]);
}

#[test]
fn wide_transactions_do_not_die_at_the_waiters_of_a_hot_key() {
    let mut load = Load::new(64, Some("hot".into()));
    load.set_streams(&[
        (Kind::Put(64), 20),
        (Kind::CompareAndSet(1), 1000),
        (Kind::CompareAndSet(2), 1000),
    ]);
    load.run_for(Duration::from_secs(2));
    load.verify_streams(&[5, 14, 20]);
}

#[test]
fn fenced_writes_on_skewed_keys_do_not_delay_other_requests() {
    let mut load = Load::new(16, None);
    let token = load.acquire_lease(600_000);
    load.set_streams(&[
        (Kind::Fenced(token), 3000),
        (Kind::Put(1), 1000),
        (Kind::Read, 10_000),
        (Kind::CompareAndSet(1), 500),
        (Kind::CompareAndSet(2), 300),
    ]);
    load.run_for(Duration::from_secs(2));
    load.verify_streams(&[4, 4, 4, 5, 8]);
}

#[test]
fn overlapping_fenced_writes_starve_neither_a_handoff_nor_an_expiry() {
    let mut load = Load::with_hot_key();
    let token = load.acquire_lease(600_000);
    load.set_streams(&[(Kind::Fenced(token), 1000)]);
    load.run_for(ROUND * 5);
    let (client_id, name, holder) = ("holder".into(), LEASE.into(), "b".into());
    let handoff = hand_off_lease::Request {
        client_id,
        request_id: 2,
        name,
        token,
        holder,
        ttl_ms: 500,
    };
    let LeaseResponse::Granted { token } = load.call(&handoff, 5) else {
        panic!("the handoff has a conflict");
    };
    load.verify_streams(&[10]);

    load.set_streams(&[(Kind::Fenced(token), 1000)]);
    load.run_for(Duration::from_millis(500));
    assert_eq!(
        load.call(&get_lease::Request { name: LEASE.into() }, 3),
        None
    );
    load.verify_streams(&[10]);
    assert!((1..400).contains(&load.streams[0].conflict_count));
}

/// Deletions keep the condition true, so no conflict ends the wait.
#[test]
fn overlapping_writers_do_not_starve_a_condition() {
    let (hot_key, lease_key) = (find_hot_key(), get_lease_key(LEASE.as_bytes()));
    let remote_key = find_key("remote", compute_shard_index(&lease_key, SHARD_COUNT));
    for written_key in [&hot_key, &remote_key] {
        let mut load = Load::with_hot_key();
        load.set_streams(&[(Kind::Delete, 1000)]);
        load.run_for(ROUND * 5);
        let put = create_put(1, &[(written_key, "value")]);
        let response = load.call(&add_condition(put, hot_key.as_str().into(), None), 14);
        assert_ne!(response, CommitResponse::Conflict);
        load.verify_streams(&[10]);
    }
}

#[test]
fn a_hot_key_recovers_from_the_restart_of_each_shard_and_the_sequencer() {
    let mut load = Load::with_hot_key();
    let streams = [
        (Kind::Put(2), 1000),
        (Kind::Put(1), 300),
        (Kind::Read, 1000),
    ];
    load.set_streams(&streams);
    for node_index in 0..=SEQUENCER {
        load.run_for(ROUND * 10);
        load.cluster.restart_node(node_index);
    }
    load.run_for(Duration::from_secs(3));
    // Without a router, a request to a restarted node waits for `reply_timeout`.
    load.verify_streams(&[170; 3]);
    load.set_streams(&streams);
    load.run_for(ROUND * 10);
    load.verify_streams(&[3, 4, 5]);
}
