//! A failed member of a group stops a durable frame only once its messages fill `straggler_bytes`.

use crate::case::Peer;
use crate::cluster::{Cluster, Log, get_receiver};
use pavane::__private::{ParameterValue, Parameters};
use std::time::Duration;

mod quorum {
    use crate::case::*;

    choreography! {
        protocol Quorum;
        use role crate::case::Peer;
        node peer { Peer }

        durable on request run() at a: Peer {
            while a.(self.value < 20) {
                let voters: [Peer] = a.(list_peers(context, &[1, 2, 3]));
                voters.(()) -> a._: join () until majority;
                a.{ self.value += 1; }
            }
        }

        procedure vote() at a: Peer with voters: [Peer] {
            sleep voters.(Duration::from_secs(1));
            voters.(()) -> a._: join () until majority;
        }

        procedure report() at a: Peer with b: Peer {
            sleep b.(Duration::from_secs(1));
            b.(()) -> a._: () timeout (Duration::from_secs(2)) else {}
        }

        durable on request run_calls(has_timeout: bool) at a: Peer {
            let voters: [Peer] = a.(list_peers(context, &[1, 2, 3]));
            let b: Peer = a.(get_peer(context, 3));
            if a.(has_timeout) {
                while a.(self.value < 20) { call report() at a with b; a.{ self.value += 1; } }
                b.{ *self.stored += 1; }
            } else {
                while a.(self.value < 20) { call vote() at a with voters; a.{ self.value += 1; } }
                voters.{ *self.stored += 1; }
            }
        }

        procedure vote_recursively(round_count: u64) at a: Peer with voters: [Peer] {
            if a.(round_count > 1) {
                call vote_recursively(round_count / 2) at a with voters;
                call vote_recursively(round_count / 2) at a with voters;
            } else {
                call vote() at a with voters;
            }
        }

        durable on request run_recursion() at a: Peer {
            let voters: [Peer] = a.(list_peers(context, &[1, 2, 3]));
            call vote_recursively(32) at a with voters;
            voters.{ *self.stored += 1; }
        }

        durable on request count_vote() at a: Peer {
            let voters: [Peer] = a.(list_peers(context, &[1, 2, 3]));
            voters.{ *self.stored += 1; }
            voters.(()) -> a._: join () until majority;
        }
    }
}

fn start_cluster(logs: Vec<Log>, settings: &[(&str, u64)]) -> Cluster {
    let parameters = (settings.iter())
        .map(|&(name, value)| (format!("Node.{name}"), ParameterValue::Integer(value)));
    let (system, kind) = (quorum::describe_system(), quorum::nodes::peer());
    Cluster::recover_with_parameters(system, kind, logs, Parameters(parameters.collect())).unwrap()
}

fn run_without_last_member(cluster: &mut Cluster) {
    cluster.deliver_messages(|message| get_receiver(message) != 3);
    cluster.in_flight.clear();
}

fn is_paused(cluster: &Cluster) -> bool {
    cluster.nodes[0].list_frames().any(|frame| frame.is_paused)
}

#[test]
fn a_durable_quorum_loop_continues_without_one_member() {
    let mut cluster = start_cluster(vec![Log::new(); 4], &[("unacknowledged_limit", 8)]);
    cluster.send_request(0, quorum::run::Request {});
    run_without_last_member(&mut cluster);
    assert!(!is_paused(&cluster));
    assert_eq!(cluster.responses.len(), 1, "the loop has stopped");
}

#[test]
fn the_loop_pauses_beyond_straggler_bytes_and_continues_with_the_member() {
    let settings = [("unacknowledged_limit", 4), ("straggler_bytes", 6 << 10)];
    let mut cluster = start_cluster(vec![Log::new(); 4], &settings);
    cluster.send_request(0, quorum::run::Request {});
    run_without_last_member(&mut cluster);
    assert!(is_paused(&cluster) && cluster.responses.is_empty());
    cluster.run_for(Duration::from_secs(5));
    assert_eq!(cluster.responses.len(), 1);
}

#[test]
fn stragglers_shed_no_request_and_reach_the_member_after_a_restart() {
    let mut logs = vec![Log::new(); 4];
    for _ in 0..2 {
        let mut cluster = start_cluster(logs, &[("frame_limit", 16)]);
        for _ in 0..20 {
            cluster.send_request(0, quorum::count_vote::Request {});
            run_without_last_member(&mut cluster);
        }
        assert!(cluster.responses.len() == 20 && cluster.responses.iter().all(Result::is_ok));
        logs = cluster.logs;
    }
    let mut cluster = start_cluster(logs, &[]);
    cluster.run_for(Duration::from_secs(5));
    assert_eq!(*cluster.nodes[3].get_role::<Peer>().unwrap().stored, 40);
    assert!(!cluster.nodes[0].get_status().has_durable_work());
}

fn assert_returning_member_runs_all_rounds(request: impl pavane::Call) {
    let mut cluster = start_cluster(vec![Log::new(); 4], &[("mailbox_limit", 4)]);
    cluster.send_request(0, request);
    for _ in 0..100 {
        run_without_last_member(&mut cluster);
        cluster.advance_time(Duration::from_secs(1));
    }
    assert_eq!(cluster.responses.len(), 1);
    cluster.run_for(Duration::from_secs(300));
    let stored = *cluster.nodes[3].get_role::<Peer>().unwrap().stored;
    assert_eq!(stored, 1, "the member has not run its last statement");
    assert_eq!(cluster.count_frames(), [0; 4]);
}

#[test]
fn a_member_that_returns_after_the_loop_runs_all_of_its_rounds() {
    for has_timeout in [false, true] {
        assert_returning_member_runs_all_rounds(quorum::run_calls::Request { has_timeout });
    }
}

#[test]
fn a_member_that_returns_after_a_recursion_runs_all_of_its_rounds() {
    assert_returning_member_runs_all_rounds(quorum::run_recursion::Request {});
}

/// An open bug: the failed member is owed every round, and the sender's memory is bounded.
#[test]
#[should_panic(expected = "the loop has stopped")]
fn a_durable_quorum_loop_outlasts_straggler_bytes() {
    let settings = [("unacknowledged_limit", 4), ("straggler_bytes", 6 << 10)];
    let mut cluster = start_cluster(vec![Log::new(); 4], &settings);
    cluster.send_request(0, quorum::run::Request {});
    run_without_last_member(&mut cluster);
    assert_eq!(cluster.responses.len(), 1, "the loop has stopped");
}
