//! Recovered frames continue in the order in which they blocked, whatever their addresses.

use crate::case::*;
use crate::cluster::{Cluster, Log};
use pavane::__private::{Membership, Mode, Node, NodeConfig};

choreography! {
    protocol Jobs;
    role Server { is_ready: bool, released_id: u64, retried_id: u64, finished_ids: Vec<u64> }
    node server { Server }

    procedure await_ready() at server: Server { wait server.(self.is_ready); }

    durable procedure run_job(id: u64, is_keyed: bool) at server: Server {
        wait server.(self.released_id == id);
        if server.(is_keyed) {
            call await_ready() at server key (0_u8);
        } else {
            wait server.(self.is_ready);
        }
        server.{ self.finished_ids.push(id); }
    }

    on request submit_job(id: u64, is_keyed: bool) at server: Server { spawn run_job(id, is_keyed) at server; }
    on request release_job(id: u64) at server: Server { server.{ self.released_id = id; } }
    on request set_ready() at server: Server { server.{ self.is_ready = true; } }

    durable on request run_retrying_job(id: u64) at server: Server {
        loop {
            scope server.(self.retried_id != id) {
                call await_ready() at server key (0_u8);
                server.{ self.finished_ids.push(id); }
                return;
            } cleanup { self.retried_id = 0; }
        }
    }

    on request retry_job(id: u64) at server: Server { server.{ self.retried_id = id; } }

    durable procedure emit_after_call(id: u64) at server: Server {
        if server.(id == 2) { yield server; }
        call await_ready() at server key (0_u8);
        emit server.(id);
    }

    durable procedure set_ready_later() at server: Server {
        yield server;
        server.{ self.is_ready = true; }
    }

    on request submit_reversed_jobs() at server: Server {
        spawn emit_after_call(2) at server;
        spawn emit_after_call(1) at server;
        spawn set_ready_later() at server;
    }
}

fn start_cluster() -> Cluster {
    Cluster::start(describe_system(), nodes::server(), 1)
}

/// Restarts the only node of `cluster` from its log, with `boot_nonce`.
fn restart_node(cluster: &mut Cluster, boot_nonce: u64) {
    let kind = nodes::server();
    let membership = Membership::new(&describe_system(), &[(kind.name, 1)]).unwrap();
    let config = NodeConfig {
        membership: membership.into(),
        node_index: 0,
        parameters: Default::default(),
        seed: 0,
        mode: Mode::Production,
        volatile_fields: Vec::new(),
    };
    let mut node = Node::new(&kind, config);
    for (offset, record) in &cluster.logs[0] {
        node.recover(*offset, record).unwrap();
    }
    node.start(boot_nonce).unwrap();
    cluster.nodes[0] = node;
    cluster.advance_time(Duration::ZERO);
}

/// Lets all jobs finish, and returns their ids in that order.
fn finish_jobs(cluster: &mut Cluster) -> Vec<u64> {
    cluster.send_request(0, set_ready::Request {});
    let server = cluster.nodes[0].get_role::<Server>().unwrap();
    server.finished_ids.clone()
}

fn assert_order_is_independent_of_boot_nonces(is_keyed: bool) {
    for boot_nonces in [[100, 200, 300], [300, 200, 100], [200, 300, 100]] {
        let mut cluster = start_cluster();
        for (id, boot_nonce) in (1..).zip(boot_nonces) {
            restart_node(&mut cluster, boot_nonce);
            cluster.send_request(0, submit_job::Request { id, is_keyed });
            cluster.send_request(0, release_job::Request { id });
        }
        restart_node(&mut cluster, 400);
        assert_eq!(finish_jobs(&mut cluster), [1, 2, 3], "{boot_nonces:?}");
    }
}

#[test]
fn the_order_of_recovered_keyed_callers_is_independent_of_boot_nonces() {
    assert_order_is_independent_of_boot_nonces(true);
}

#[test]
fn the_oldest_recovered_wait_continues_first() {
    assert_order_is_independent_of_boot_nonces(false);
}

/// An instance with many callers does not drop an interrupted one at once.
#[test]
fn a_caller_that_joins_again_continues_last() {
    for (job_count, has_restart) in [(3, false), (3, true), (40, false), (40, true)] {
        let mut cluster = start_cluster();
        (1..=job_count).for_each(|id| cluster.send_request(0, run_retrying_job::Request { id }));
        cluster.send_request(0, retry_job::Request { id: 1 });
        if has_restart {
            restart_node(&mut cluster, 100);
        }
        let expected = Vec::from_iter((2..=job_count).chain([1]));
        assert_eq!(finish_jobs(&mut cluster), expected, "{has_restart}");
    }
}

#[test]
fn a_crash_in_the_checker_keeps_the_order_of_keyed_callers() {
    let faults = Faults {
        crash_count: 2,
        ..Faults::default()
    };
    let outcomes = Explorer::new(describe_system(), nodes::server(), 1)
        .add_request(submit_reversed_jobs::Request {})
        .allow_faults(faults)
        .list_outcomes();
    let has_events = |events| outcomes.iter().any(|outcome| outcome.contains(events));
    assert!(
        has_events("a:1 a:2") && !has_events("a:2 a:1"),
        "{outcomes:?}"
    );
}

/// Version 0.4.0 wrote the log for the submission of the keyed jobs 1 to 3, and the release of 3, 1 and 2.
#[test]
fn keyed_callers_that_0_4_0_stored_keep_their_order() {
    let log: Log = pavane::decode(include_bytes!("keyed_callers_0.4.0.bin")).unwrap();
    let mut cluster = Cluster::recover(describe_system(), nodes::server(), vec![log]).unwrap();
    let (id, is_keyed) = (4, true);
    cluster.send_request(0, submit_job::Request { id, is_keyed });
    cluster.send_request(0, release_job::Request { id });
    restart_node(&mut cluster, 100);
    assert_eq!(finish_jobs(&mut cluster), [3, 1, 2, 4]);
}
