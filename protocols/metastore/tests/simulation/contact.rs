//! A gateway that cannot reach the cluster, and failures that only look alike.

use crate::cluster::{Cluster, GATEWAYS, SEQUENCER};
use crate::create_put;
use metastore::{
    commit, get_holder_statistics, get_lease, read_log, release_lease, renew_lease, scan,
    verify_history,
};
use pavane::{Call, RefusalKind};
use pavane_simulation::Simulation;
use std::time::Duration;

const GATEWAY: usize = GATEWAYS[0];
const STEP: Duration = Duration::from_millis(10);

/// Sends `GATEWAY` a commit in each step. Returns the time until it refuses one at once.
fn find_first_refusal(cluster: &mut Cluster, duration: Duration) -> Option<Duration> {
    let start = cluster.now;
    while cluster.now < start + duration {
        let request = create_put(cluster.allocate_number(), &[("key", "value")]);
        let token = Simulation::send_request(cluster, GATEWAY, &request);
        cluster.run_for(STEP);
        if let Some(Err(refusal)) = cluster.take_response::<commit::Request>(token) {
            assert_eq!(refusal.kind, RefusalKind::Unavailable);
            return Some(cluster.now - start);
        }
    }
    None
}

#[test]
fn a_gateway_that_is_cut_off_in_either_direction_refuses_until_it_is_reconnected() {
    for is_inbound in [false, true] {
        let mut cluster = Cluster::start_with_gateways(0, &[], 5);
        assert_eq!(find_first_refusal(&mut cluster, STEP * 30), None);
        // Two of five gateways still reach each other.
        for other in (0..cluster.machines.len()).filter(|other| !GATEWAYS.contains(other)) {
            let links = GATEWAYS.map(|gateway| {
                if is_inbound {
                    (other, gateway)
                } else {
                    (gateway, other)
                }
            });
            cluster.broken_links.extend(links);
        }
        assert!(find_first_refusal(&mut cluster, STEP * 42).is_some());
        let problem = cluster.machines[GATEWAY]
            .node
            .as_ref()
            .unwrap()
            .get_status()
            .get_problem();
        assert_eq!(problem, Some("this node cannot reach the cluster"));
        cluster.broken_links.clear();
        cluster.run_for(STEP * 12);
        assert_eq!(find_first_refusal(&mut cluster, STEP * 100), None);
    }
}

#[test]
fn failovers_cause_no_refusal() {
    for (leaders, seconds) in [(0..=0, 5), (SEQUENCER..=SEQUENCER, 5), (0..=SEQUENCER, 2)] {
        let mut cluster = Cluster::start_with_gateways(0, &[], 3);
        cluster.isolated_nodes = leaders.chain([GATEWAYS[1]]).collect();
        assert_eq!(
            find_first_refusal(&mut cluster, Duration::from_secs(seconds)),
            None
        );
    }
}

#[test]
fn gateways_that_are_all_cut_off_refuse_after_the_time_for_elections() {
    let mut cluster = Cluster::start(0, &[]);
    cluster.isolated_nodes = (0..=SEQUENCER).collect();
    assert!(find_first_refusal(&mut cluster, Duration::from_secs(4)).is_some());
}

/// Returns the time after which a gateway that runs only `request` reports a partition.
fn measure_detection_time<C: Call>(request: &C) -> Duration {
    let mut cluster = Cluster::start(0, &[]);
    cluster.isolated_nodes = vec![GATEWAY];
    let start = cluster.now;
    Simulation::send_request(&mut cluster, GATEWAY, request);
    while cluster.get_node(GATEWAY).get_status().get_problem()
        != Some("this node cannot reach the cluster")
    {
        assert!(
            cluster.now < start + 1000 * STEP,
            "`{}` causes no report",
            C::NAME
        );
        cluster.run_tick();
    }
    cluster.now - start
}

#[test]
fn every_running_request_makes_a_gateway_send_pings() {
    let name = || "lease".into();
    let durations = [
        measure_detection_time(&renew_lease::Request {
            name: name(),
            token: 1,
        }),
        measure_detection_time(&get_lease::Request { name: name() }),
        measure_detection_time(&release_lease::Request {
            client_id: "client".into(),
            request_id: 1,
            name: name(),
            token: 1,
        }),
        measure_detection_time(&scan::Request {
            prefix: name(),
            after: None,
            limit: 1,
        }),
        measure_detection_time(&read_log::Request { from: 1, limit: 1 }),
        measure_detection_time(&verify_history::Request {
            watermarks: Vec::new(),
        }),
        measure_detection_time(&get_holder_statistics::Request {}),
    ];
    assert!(
        durations.iter().all(|&duration| duration <= 42 * STEP),
        "{durations:?}"
    );
}

#[test]
fn a_renewal_that_may_have_reached_its_shard_is_refused_as_unknown() {
    let mut cluster = Cluster::start(0, &[]);
    cluster.broken_links = Vec::from_iter((0..SEQUENCER).map(|shard| (shard, GATEWAY)));
    let renewal = renew_lease::Request {
        name: "lease".into(),
        token: 1,
    };
    let token = Simulation::send_request(&mut cluster, GATEWAY, &renewal);
    let result = cluster.wait_for_response::<renew_lease::Request>(token);
    assert_eq!(result.unwrap_err().kind, RefusalKind::Unknown);
}
