//! With one shard stopped under each kind of request at the documented limits, the other shards fail no
//! commit and lose no lease.
//!
//! Sizes are the documented ones. The limits on counts are the defaults divided by [`COUNT_DIVISOR`].

use crate::cluster::{Cluster, GATEWAYS};
use crate::{create_put, find_key};
use metastore::limits::{MAX_KEY_BYTES, MAX_KEY_COUNT, MAX_VALUE_BYTES};
use metastore::{
    Key, LEASE_PREFIX, LeaseResponse, acquire_lease, assign_leases, get_holder_statistics,
    get_lease, hand_off_lease, read, read_log, release_lease, renew_lease, scan,
};
use pavane::{Call, RefusalKind, encode};
use std::time::Duration;

const COUNT_DIVISOR: u64 = 256;
const REQUEST_LIMIT: u64 = (3 << 18) / COUNT_DIVISOR;
/// A node refuses every request while the parameters of its running ones have this size.
const MAX_PENDING_BYTES: usize = 256 << 20;
const TTL_MS: u64 = 2000;
const STEP: Duration = Duration::from_millis(250);

fn format_key(shard_index: usize, name: impl std::fmt::Display) -> String {
    format!("{{{}}}{name}", find_key("tag", shard_index))
}

fn create_long_key(shard_index: usize, length: usize) -> Key {
    format!("{:length$}", format_key(shard_index, "")).into()
}

struct Flood {
    cluster: Cluster,
    renewal: renew_lease::Request,
    /// The token and the size of each request for the stopped shard.
    requests: Vec<(u64, usize)>,
}

impl Flood {
    /// Stops shard 0, while the storage nodes and a client hold leases on the others.
    fn start() -> Self {
        let parameters = [
            ("request_limit", REQUEST_LIMIT),
            ("instance_limit", (3 << 16) / COUNT_DIVISOR),
            ("Node.frame_limit", (1 << 20) / COUNT_DIVISOR),
            ("page_limit", 1024 / COUNT_DIVISOR),
        ];
        let mut cluster = Cluster::start(0, &parameters);
        cluster.allows_shedding = true;
        cluster
            .call(&create_put(1, &[(&format_key(0, ""), "1")]))
            .unwrap();
        let assignment = assign_leases::Request {
            names: Vec::from_iter((0..9).map(|number| format_key(1 + number % 3, number).into())),
            ttl_ms: TTL_MS,
            handoff_interval_ms: Some(1000),
            generation: None,
        };
        cluster.call(&assignment).unwrap();
        cluster.run_for(STEP);
        cluster.isolated_nodes = vec![0, GATEWAYS[1]];
        let acquisition = create_acquisition(2, format_key(1, "lease").into());
        let Ok(LeaseResponse::Granted { token }) = cluster.call(&acquisition) else {
            panic!("the lease was not granted");
        };
        let renewal = renew_lease::Request {
            name: acquisition.name,
            token,
        };
        Self {
            cluster,
            renewal,
            requests: Vec::new(),
        }
    }

    /// Sends requests for the stopped shard until the gateway refuses one.
    fn fill_gateway<C: Call>(&mut self, create_request: impl Fn(u64) -> C) {
        let mut total_bytes = 0;
        while total_bytes < MAX_PENDING_BYTES {
            let (mut byte_count, mut token) = (0, 0);
            while byte_count < 1 << 20 {
                let payload = encode(&create_request(self.cluster.allocate_number()));
                token = self.cluster.send_payload(GATEWAYS[0], C::NAME, &payload);
                self.requests.push((token, payload.len()));
                byte_count += payload.len().max(4096);
            }
            self.cluster.run_tick();
            if let Some(result) = self.cluster.responses.get(&token) {
                return assert_eq!(result.as_ref().unwrap_err().kind, RefusalKind::Overloaded);
            }
            total_bytes += byte_count;
        }
        panic!(
            "the gateway has admitted {total_bytes} bytes of `{}`",
            C::NAME
        );
    }

    fn verify_other_shards(&mut self, name: &str) {
        let cluster = &mut self.cluster;
        self.requests
            .retain(|request| !cluster.responses.contains_key(&request.0));
        let pending_bytes: usize = self.requests.iter().map(|request| request.1).sum();
        assert!(
            pending_bytes < MAX_PENDING_BYTES,
            "{name}: {pending_bytes} bytes are pending"
        );
        let keys = [1, 2].map(|shard_index| format_key(shard_index, "healthy"));
        let pairs = [(keys[0].as_str(), "1"), (keys[1].as_str(), "1")];
        for pairs in [&pairs[..1], &pairs] {
            let put = create_put(cluster.allocate_number(), pairs);
            assert_eq!(cluster.call(&put).err(), None, "{name}");
        }
        let expected = LeaseResponse::Granted {
            token: self.renewal.token,
        };
        assert_eq!(cluster.call(&self.renewal), Ok(expected), "{name}");
        let statistics = cluster.call(&get_holder_statistics::Request {}).unwrap();
        assert_eq!(
            (statistics.loss_count, cluster.shed_count),
            (0, 0),
            "{name}"
        );
    }
}

/// Runs `send_requests` before the probes have found the stopped shard, and again after that.
fn verify_flood(name: &str, send_requests: impl Fn(&mut Flood)) {
    let mut flood = Flood::start();
    for _ in 0..2 {
        send_requests(&mut flood);
        for _ in 0..14 {
            flood.verify_other_shards(name);
            flood.cluster.run_for(STEP);
        }
    }
}

fn verify_requests<C: Call>(create_request: impl Fn(u64) -> C) {
    verify_flood(C::NAME, |flood| flood.fill_gateway(&create_request));
}

fn create_acquisition(request_id: u64, name: Key) -> acquire_lease::Request {
    acquire_lease::Request {
        client_id: "client".into(),
        request_id,
        name,
        holder: create_long_key(0, MAX_KEY_BYTES),
        ttl_ms: TTL_MS,
    }
}

fn create_read(shard_indices: &[usize]) -> read::Request {
    let keys = shard_indices
        .iter()
        .map(|&index| format_key(index, "").into());
    read::Request {
        keys: keys.collect(),
    }
}

#[test]
fn small_commits() {
    let keys = [0, 1].map(|shard_index| format_key(shard_index, ""));
    verify_requests(|request_id| create_put(request_id, &[(&keys[0], "1")]));
    verify_requests(|request_id| create_put(request_id, &[(&keys[0], "1"), (&keys[1], "1")]));
}

#[test]
fn small_reads() {
    verify_requests(|_| create_read(&[0]));
    verify_requests(|_| create_read(&[0, 1, 2, 3]));
}

#[test]
fn the_largest_commits_and_reads() {
    let (key, value) = (format_key(0, ""), "x".repeat(MAX_VALUE_BYTES - 16));
    let put = create_put(3, &[(key.as_str(), value.as_str()); 4]);
    let read = read::Request {
        keys: vec![create_long_key(0, MAX_KEY_BYTES); MAX_KEY_COUNT],
    };
    verify_flood("commits and reads", |flood| {
        flood.fill_gateway(|_| put.clone());
        flood.fill_gateway(|_| read.clone());
    });
    verify_requests(|_| read.clone());
}

#[test]
fn scans_and_log_reads() {
    verify_requests(|_| scan::Request {
        prefix: "".into(),
        after: None,
        limit: u32::MAX,
    });
    verify_requests(|_| read_log::Request {
        from: 1,
        limit: u32::MAX,
    });
}

#[test]
fn lease_requests() {
    let name = || create_long_key(0, MAX_KEY_BYTES - LEASE_PREFIX.len());
    verify_requests(|request_id| create_acquisition(request_id, name()));
    verify_requests(|_| renew_lease::Request {
        name: name(),
        token: 1,
    });
    verify_requests(|_| get_lease::Request { name: name() });
    verify_requests(|request_id| release_lease::Request {
        client_id: "client".into(),
        request_id,
        name: name(),
        token: 1,
    });
    verify_requests(|request_id| hand_off_lease::Request {
        client_id: "client".into(),
        request_id,
        name: name(),
        token: 1,
        holder: name(),
        ttl_ms: TTL_MS,
    });
}

#[test]
fn acquisitions_of_storage_nodes() {
    let assignment = assign_leases::Request {
        names: Vec::from_iter((0..1000).map(|number| format_key(0, number).into())),
        ttl_ms: TTL_MS,
        handoff_interval_ms: None,
        generation: None,
    };
    verify_flood("assign_leases", |flood| {
        flood.cluster.call(&assignment).unwrap();
        for _ in 0..40 {
            flood.verify_other_shards("assign_leases");
            flood.cluster.run_for(STEP);
        }
    });
}
