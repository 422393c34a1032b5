//! A replica's suspension ends once another leader has run the instance past the step that panicked.

use crate::case::*;
use crate::cluster::Cluster;
use pavane::__private::Suspensions;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;

choreography! {
    protocol Billing;

    role Log { last_index: u64 }
    role Service { divisor: u64, durable total: Cell<u64> }
    node replica { Log, replicated Service }

    durable on timer bill at service: Service every (Duration::from_secs(3)) {
        sleep service.(Duration::from_secs(2));
        service.{ *self.total += 1 / self.divisor; }
    }

    on request set_divisor() at service: Service { service.{ self.divisor = 1; } }

    on request lead(term: u64) at log: Log { log.{ context.get_port_mut().start_role(term); } }

    on request step_down() at log: Log { log.{ context.get_port_mut().stop_role(); } }

    on request commit() at log: Log {
        log.{ context.get_port_mut().take_batch(); }
        log.{ self.last_index += 1; context.get_port_mut().commit_batch(self.last_index); }
    }
}

fn start_leader() -> Cluster {
    let mut cluster = Cluster::start(describe_system(), nodes::replica(), 1);
    cluster.send_request(0, lead::Request { term: 1 });
    cluster
}

fn run_leader(cluster: &mut Cluster, second_count: usize) {
    for _ in 0..second_count {
        cluster.advance_time(Duration::from_secs(1));
        cluster.send_request(0, commit::Request {});
    }
}

/// Runs `cluster` until it panics, and returns the suspensions of its next process.
fn suspend_instance(mut cluster: Cluster, suspensions: &Rc<Suspensions>) -> Rc<Suspensions> {
    cluster.nodes[0].set_suspensions(suspensions);
    catch_unwind(AssertUnwindSafe(|| run_leader(&mut cluster, 20))).unwrap_err();
    suspensions.suspend_running_frame("").unwrap();
    Rc::new(Suspensions::restore(suspensions.list_stored()).unwrap())
}

/// Returns a replica with `suspensions` that leads term 2, after a leader without a panic has run for `second_count`.
fn take_over(second_count: usize, suspensions: &Rc<Suspensions>) -> Cluster {
    let mut cluster = start_leader();
    cluster.send_request(0, set_divisor::Request {});
    run_leader(&mut cluster, second_count);
    cluster.send_request(0, step_down::Request {});
    cluster.nodes[0].set_suspensions(suspensions);
    cluster.send_request(0, lead::Request { term: 2 });
    cluster
}

fn count_further_bills(mut cluster: Cluster) -> u64 {
    let get_total = |cluster: &mut Cluster| *cluster.nodes[0].get_role::<Service>().unwrap().total;
    let total = get_total(&mut cluster);
    cluster.send_request(0, set_divisor::Request {});
    run_leader(&mut cluster, 20);
    get_total(&mut cluster) - total
}

#[test]
fn suspension_ends_only_if_another_leader_has_run_its_step() {
    for (second_count, is_stale) in [(4, false), (5, true)] {
        let suspensions = suspend_instance(start_leader(), &Rc::default());
        let bill_count = count_further_bills(take_over(second_count, &suspensions));
        assert_eq!(bill_count > 0, is_stale, "after {second_count} s");
        assert_eq!(suspensions.list_instances().is_empty(), is_stale);
    }
}

/// Otherwise the replicas would exit in turn, if each leader ends the instance of another by a timeout.
#[test]
fn second_suspension_of_a_procedure_needs_a_resolution() {
    let suspensions = suspend_instance(start_leader(), &Rc::default());
    let suspensions = suspend_instance(take_over(5, &suspensions), &suspensions);
    assert_eq!(count_further_bills(take_over(5, &suspensions)), 0);
    assert_eq!(suspensions.list_instances().len(), 1);
}

/// `resolve` must know that only the leader can end the instance.
#[test]
fn suspension_of_an_earlier_version_is_listed_as_replicated() {
    for omitted_keys in [&[][..], &["repeats"]] {
        let stored = suspend_instance(start_leader(), &Rc::default()).list_stored();
        let mut json = serde_json::to_value(&stored[0]).unwrap();
        (json["instance"].as_object_mut().unwrap()).remove("is_replicated");
        for &key in omitted_keys {
            json.as_object_mut().unwrap().remove(key);
        }
        let stored = vec![serde_json::from_value(json).unwrap()];
        let suspensions = Rc::new(Suspensions::restore(stored).unwrap());
        let mut cluster = Cluster::start(describe_system(), nodes::replica(), 1);
        cluster.nodes[0].set_suspensions(&suspensions);
        assert!(suspensions.list_instances()[0].is_replicated);
    }
}
