//! The requests that wait for a stopped group leave capacity at their gateway for all others.

use crate::cluster::{Cluster, GATEWAYS, SEQUENCER, SHARD_COUNT};
use crate::{create_put, find_key};
use metastore::{LeaseResponse, acquire_lease, get_lease, read, read_log, renew_lease, scan};
use pavane::{Call, RefusalKind, encode};
use std::time::Duration;

const SECOND: Duration = Duration::from_secs(1);

/// Sends `request_count` requests, and returns how many of them wait. The others must be refused as overloaded.
fn count_waiting<C: Call>(
    cluster: &mut Cluster,
    request_count: usize,
    create_request: impl Fn(u64) -> C,
) -> usize {
    let tokens = Vec::from_iter((0..request_count).map(|_| {
        let request = create_request(cluster.allocate_number());
        let payload = encode(&request);
        if payload.len() > 1 << 20 {
            cluster.run_tick();
        }
        cluster.send_payload(GATEWAYS[0], C::NAME, &payload)
    }));
    cluster.run_for(SECOND / 50);
    let results = (tokens.iter()).filter_map(|token| cluster.responses.get(token));
    let kinds = Vec::from_iter(results.map(|result| result.as_ref().unwrap_err().kind));
    assert!(kinds.iter().all(|&kind| kind == RefusalKind::Overloaded));
    request_count - kinds.len()
}

fn create_read(shard_indices: &[usize]) -> read::Request {
    let keys = (shard_indices.iter()).map(|&index| find_key("key", index).into());
    read::Request {
        keys: keys.collect(),
    }
}

/// The lease is on shard 0.
fn create_acquisition(request_id: u64) -> acquire_lease::Request {
    acquire_lease::Request {
        client_id: "client".into(),
        request_id,
        name: format!("{{{}}}{request_id}", find_key("tag", 0)).into(),
        holder: "holder".into(),
        ttl_ms: 60_000,
    }
}

/// Returns a cluster with one gateway and no sequencer, and the renewal of a lease on shard 0.
fn start_outage(parameters: &[(&str, u64)]) -> (Cluster, renew_lease::Request) {
    let (mut cluster, acquisition) = (Cluster::start(0, parameters), create_acquisition(0));
    let Ok(LeaseResponse::Granted { token }) = cluster.call(&acquisition) else {
        panic!("the lease was not granted");
    };
    cluster.run_for(SECOND / 10);
    cluster.isolated_nodes = vec![SEQUENCER, GATEWAYS[1]];
    let name = acquisition.name;
    (cluster, renew_lease::Request { name, token })
}

#[track_caller]
fn assert_renews(cluster: &mut Cluster, renewal: &renew_lease::Request) {
    let token = renewal.token;
    assert_eq!(cluster.call(renewal), Ok(LeaseResponse::Granted { token }));
}

#[test]
fn lease_requests_that_wait_for_the_sequencer_take_no_share_of_the_renewals() {
    let (mut cluster, renewal) = start_outage(&[("instance_limit", 900)]);
    let unordered = create_acquisition(1);
    cluster.send_request(&unordered);
    assert!(count_waiting(&mut cluster, 400, create_acquisition) < 400);
    assert_renews(&mut cluster, &renewal);
    let name = renewal.name.clone();
    assert!(cluster.call(&get_lease::Request { name }).is_ok());

    let create_read = |_| get_lease::Request {
        name: unordered.name.clone(),
    };
    assert!(count_waiting(&mut cluster, 400, create_read) < 400);
    assert_renews(&mut cluster, &renewal);
}

#[test]
fn large_commits_that_wait_for_the_sequencer_leave_bytes_for_renewals_and_reads() {
    let (mut cluster, renewal) = start_outage(&[]);
    cluster.allows_shedding = true;
    let value = "x".repeat(1_000_000);
    for shard_index in 0..SHARD_COUNT {
        let key = find_key("large", shard_index);
        let pairs = [(key.as_str(), value.as_str()); 4];
        let request_count = if shard_index == 0 { 64 } else { 8 };
        count_waiting(&mut cluster, request_count, |id| create_put(id, &pairs));
    }
    for _ in 0..8 {
        let start_time = cluster.now;
        assert_renews(&mut cluster, &renewal);
        cluster.call(&create_read(&[0])).unwrap();
        assert!(cluster.now - start_time < SECOND / 10);
        cluster.run_for(SECOND / 2);
    }
    assert_eq!(cluster.shed_count, 0);
}

#[test]
fn requests_that_wait_for_a_stalled_group_delay_no_retry_at_another_shard() {
    for node_index in [0, SEQUENCER] {
        let mut cluster = Cluster::start(0, &[("instance_limit", 90)]);
        let put = create_put(1, &[(&find_key("key", 1), &"x".repeat(600_000))]);
        cluster.call(&put).unwrap();
        cluster.run_for(SECOND / 10);
        cluster.isolated_nodes = vec![node_index, GATEWAYS[1]];
        for shard_indices in [&[0, 1, 2][..], &[0, 1]] {
            assert!(count_waiting(&mut cluster, 100, |_| create_read(shard_indices)) < 100);
        }
        cluster.run_for(3 * SECOND);

        // A batch has the values of two of these reads, and the others are retried.
        let tokens = [(); 20].map(|()| cluster.send_request(&create_read(&[1])));
        cluster.run_for(SECOND / 2);
        let results = (tokens.iter()).filter_map(|token| cluster.responses.get(token));
        assert_eq!(results.flatten().count(), 20, "without node {node_index}");
    }
}

#[test]
fn a_stopped_shard_takes_at_most_eight_ninths_of_the_request_limit() {
    let mut cluster = Cluster::start(0, &[("request_limit", 360)]);
    cluster.isolated_nodes = vec![0, GATEWAYS[1]];
    let mut waiting_count = 0;
    for shard_indices in [&[0, 1][..], &[0, 2], &[0]] {
        waiting_count += count_waiting(&mut cluster, 400, |_| create_read(shard_indices));
        assert!(waiting_count <= 320, "{waiting_count} requests wait");
        for other_indices in [&[1][..], &[1, 2], &[3]] {
            assert_eq!(cluster.call(&create_read(other_indices)).err(), None);
        }
    }
    assert_eq!(waiting_count, 320);
}

#[test]
fn reads_of_an_unordered_key_do_not_fill_the_request_limit() {
    let (mut cluster, _) = start_outage(&[("request_limit", 1000), ("instance_limit", 250)]);
    cluster.send_request(&create_put(1, &[(&find_key("key", 0), "1")]));
    for _ in 0..100 {
        cluster.run_for(SECOND / 10);
        for _ in 0..20 {
            cluster.send_request(&create_read(&[0]));
        }
        assert_eq!(cluster.call(&create_read(&[1])).err(), None);
    }
}

#[test]
fn pages_for_a_stopped_shard_leave_a_share_before_the_probes_know() {
    let mut cluster = Cluster::start(0, &[("page_limit", 90)]);
    for shard_index in [0, 1] {
        let put = create_put(shard_index as u64, &[(&find_key("key", shard_index), "1")]);
        cluster.call(&put).unwrap();
    }
    cluster.isolated_nodes = vec![0, GATEWAYS[1]];
    let create_scan = |prefix: &str| scan::Request {
        prefix: prefix.into(),
        after: None,
        limit: 1,
    };
    let [stopped_tag, healthy_tag] = [0, 1].map(|index| format!("{{{}}}", find_key("tag", index)));
    for prefix in ["", &stopped_tag] {
        count_waiting(&mut cluster, 100, |_| create_scan(prefix));
        assert_eq!(cluster.call(&create_scan(&healthy_tag)).err(), None);
    }
    count_waiting(&mut cluster, 100, |_| read_log::Request {
        from: 1,
        limit: 2,
    });
    assert_eq!(
        cluster.call(&read_log::Request { from: 2, limit: 1 }).err(),
        None
    );
}

/// Otherwise they would fill the window of their connection, which holds 4 MiB.
#[test]
fn a_stalled_group_gets_few_large_commits() {
    for node_index in [0, SEQUENCER] {
        let mut cluster = Cluster::start(0, &[]);
        cluster.isolated_nodes = vec![node_index, GATEWAYS[1]];
        cluster.run_for(3 * SECOND);
        let (key, value) = (find_key("key", 0), "x".repeat(1 << 20));
        assert_eq!(
            count_waiting(&mut cluster, 10, |id| create_put(id, &[(&key, &value)])),
            2
        );
        assert_eq!(
            count_waiting(&mut cluster, 10, |id| create_put(id, &[(&key, "1")])),
            10
        );
    }
}
