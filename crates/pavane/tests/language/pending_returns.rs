//! A suspended caller keeps the result of its keyed call until an operator resolves it.

use crate::cluster::{ABANDON_TIMEOUT, Cluster};
use narrow::{Server, close_scope, describe_system, finish_load, nodes, run_job};
use pavane::__private::{Resolution, Setup, Suspensions};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;

macro_rules! define_build {
    ($name:ident, $result:ty) => {
        mod $name {
            use pavane::prelude::*;

            pub type Amount = $result;

            choreography! {
                protocol Loads;
                role Server { is_loaded: bool, durable is_closed: Cell<bool>, durable events: Cell<Vec<String>> }
                node server { Server }

                procedure load() -> Amount at server: Server {
                    wait server.(self.is_loaded);
                    return server.(7);
                }

                durable on request run_job(id: u64) at server: Server {
                    par {
                        scope server.(!*self.is_closed) {
                            let amount = call load() at server key (0_u8);
                            server.{ self.events.push(format!("{}: {}", id, amount)); }
                        } cleanup { self.events.push("cleanup".to_owned()); }
                    } and {
                        sleep server.(Duration::from_secs(1));
                        assert server.(id != 1 || !self.events.is_empty());
                    }
                }

                on request finish_load() at server: Server { server.{ self.is_loaded = true; } }
                on request close_scope() at server: Server { server.{ *self.is_closed = true; } }
            }
        }
    };
}

define_build!(narrow, u32);
define_build!(wide, u64);

fn restart_cluster(cluster: Cluster, suspensions: &Rc<Suspensions>) -> Cluster {
    let mut cluster = Cluster::recover_with_suspensions(
        describe_system(),
        nodes::server(),
        cluster.logs,
        Default::default(),
        Some(suspensions),
    )
    .unwrap();
    cluster.run_for(ABANDON_TIMEOUT * 3);
    cluster
}

fn list_events(cluster: &mut Cluster) -> Vec<String> {
    cluster.nodes[0]
        .get_role::<Server>()
        .unwrap()
        .events
        .to_vec()
}

/// Returns a node on which `load` has returned to job 2 while job 1 is suspended.
fn finish_load_during_suspension() -> (Cluster, Rc<Suspensions>) {
    let mut cluster = Cluster::start(describe_system(), nodes::server(), 1);
    let suspensions = Rc::new(Suspensions::default());
    cluster.nodes[0].configure(Setup::Suspensions(&suspensions));
    (1..=2).for_each(|id| cluster.send_request(0, run_job::Request { id }));
    catch_unwind(AssertUnwindSafe(|| cluster.run_for(ABANDON_TIMEOUT))).unwrap_err();
    suspensions.suspend_running_frame("a message").unwrap();
    let mut cluster = restart_cluster(cluster, &suspensions);
    cluster.send_request(0, finish_load::Request {});
    (cluster, suspensions)
}

/// Asserts that job 1 adds no event before `resolution`, and `expected` after it.
fn assert_events_after_resolution(resolution: Resolution, is_closed: bool, expected: &[&str]) {
    for has_restart in [false, true] {
        let (mut cluster, suspensions) = finish_load_during_suspension();
        if is_closed {
            cluster.send_request(0, close_scope::Request {});
        }
        if has_restart {
            cluster = restart_cluster(cluster, &suspensions);
        }
        assert_eq!(list_events(&mut cluster), ["2: 7"]);
        assert!(suspensions.resolve_instance(&suspensions.list_instances()[0].id, resolution));
        cluster.run_for(ABANDON_TIMEOUT);
        assert_eq!(cluster.count_frames(), [0]);
        let mut cluster = restart_cluster(cluster, &suspensions);
        assert_eq!(list_events(&mut cluster)[1..], *expected);
    }
}

#[test]
fn a_retry_delivers_the_result_once() {
    assert_events_after_resolution(Resolution::Retry, false, &["1: 7"]);
}

#[test]
fn a_retry_does_not_deliver_the_result_into_a_failed_scope() {
    assert_events_after_resolution(Resolution::Retry, true, &["cleanup"]);
}

#[test]
fn the_other_resolutions_drop_the_result() {
    assert_events_after_resolution(Resolution::Abandon, false, &["cleanup"]);
    assert_events_after_resolution(Resolution::Discard, false, &[]);
}

/// A new leader of a replicated role has the frames of its predecessor, but not its suspensions.
#[test]
fn a_node_without_the_suspension_delivers_the_result() {
    let mut cluster = restart_cluster(finish_load_during_suspension().0, &Rc::default());
    assert_eq!(list_events(&mut cluster), ["2: 7", "1: 7"]);
}

#[test]
fn a_build_with_another_result_type_refuses_the_stored_result() {
    let logs = finish_load_during_suspension().0.logs;
    let result = Cluster::recover(wide::describe_system(), wide::nodes::server(), logs);
    let error = result.err().expect("the build must refuse").to_string();
    assert!(error.contains("`run_job`: the result type"), "{error}");
}
