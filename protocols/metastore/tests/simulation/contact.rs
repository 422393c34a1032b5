//! A gateway that cannot reach the cluster, and failures that only look alike.

use crate::cluster::{Cluster, GATEWAYS, SEQUENCER};
use crate::create_put;
use metastore::commit;
use pavane::RefusalKind;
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
