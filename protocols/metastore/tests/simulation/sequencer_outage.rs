//! Without the sequencer, a write that has no position blocks only the reads of its own keys.

use crate::cluster::{Cluster, SEQUENCER};
use crate::{create_put, find_key};
use metastore::{LeaseResponse, acquire_lease, read, renew_lease};
use pavane::{RecoveryId, RefusalKind};
use std::time::Duration;

fn verify_reads(has_failover: bool) {
    // A new leader then rebuilds its state in several steps.
    let mut cluster = Cluster::start(0, &[("step_weight_limit", 1)]);
    // A failover keeps the id of the recovery.
    cluster.machines[0].recovery.id = RecoveryId::hash_parts(&0);
    cluster.restart_node(0);
    let tag = find_key("tag", 0);
    let format_key = |name: &str| format!("{{{tag}}}{name}");
    let put = create_put(
        1,
        &[(&format_key("ordered"), "1"), (&format_key("deleted"), "1")],
    );
    cluster.call(&put).unwrap();
    let acquisition = acquire_lease::Request {
        client_id: "client".into(),
        request_id: 2,
        name: format_key("lease").into(),
        holder: "holder".into(),
        ttl_ms: 600_000,
    };
    let Ok(LeaseResponse::Granted { token }) = cluster.call(&acquisition) else {
        panic!("the lease was not granted");
    };
    cluster.run_for(Duration::from_millis(100));

    cluster.isolated_nodes = vec![SEQUENCER];
    let mut deletion = create_put(4, &[(&format_key("deleted"), "")]);
    deletion.writes[0].value = None;
    for request in [create_put(3, &[(&format_key("written"), "1")]), deletion] {
        cluster.send_request(&request);
        cluster.run_for(Duration::from_millis(100));
    }
    if has_failover {
        cluster.restart_node(0);
    }
    for (name, expected) in [
        ("deleted", Err(RefusalKind::Unavailable)),
        ("written", Err(RefusalKind::Unavailable)),
        ("ordered", Ok(Some("1".into()))),
        ("absent", Ok(None)),
    ] {
        let keys = vec![format_key(name).into()];
        let result = cluster.call(&read::Request { keys });
        let value = result.map(|mut response| response.items.remove(0).value);
        assert_eq!(value.map_err(|refusal| refusal.kind), expected, "{name}");
    }
    let renewal = renew_lease::Request {
        name: acquisition.name,
        token,
    };
    assert_eq!(cluster.call(&renewal), Ok(LeaseResponse::Granted { token }));
}

#[test]
fn an_unordered_deletion_blocks_no_read_of_another_absent_key() {
    verify_reads(false);
}

#[test]
fn a_new_leader_serves_the_keys_without_unordered_writes() {
    verify_reads(true);
}
