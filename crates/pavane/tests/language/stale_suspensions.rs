//! A replica's suspension ends once another leader has run the instance past the step that panicked.

use crate::case::*;
use crate::cluster::Cluster;
use pavane::__private::{Setup, Suspensions};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;

choreography! {
    protocol Billing;

    role Log { last_index: u64 }
    role Service { divisor: u64, durable total: Cell<u64>, durable variant: Cell<u8> }
    node replica { Log, replicated Service }

    durable on timer bill at service: Service every (Duration::from_secs(3)) when (*self.variant == 0) {
        sleep service.(Duration::from_secs(2));
        service.{ *self.total += 1 / self.divisor; }
    }

    durable on timer audit at service: Service every (Duration::from_secs(3)) when (*self.variant == 1) {
        service.{ *self.total += 1 / self.divisor; }
        sleep service.(Duration::from_secs(2));
    }

    durable on timer count at service: Service every (Duration::from_secs(3)) when (*self.variant == 2) {
        service.{ *self.total += 1 / self.divisor; }
    }

    durable procedure add_quotient() at service: Service { service.{ *self.total += 1 / self.divisor; } }

    on timer spawn_count at service: Service every (Duration::from_secs(3)) when (*self.variant == 3) {
        spawn add_quotient() at service;
    }

    durable on request send_count() at log: Log {
        let service: Service = log.(context.get_single_member::<Service>());
        log.(()) -> service._: ();
        service.{ *self.total += 1 / self.divisor; }
        sleep service.(Duration::from_secs(10));
        service.{ *self.total += 1; }
    }

    on request select_timer(variant: u8) at service: Service { service.{ *self.variant = variant; } }

    on request clear_divisor() at service: Service { service.{ self.divisor = 0; } }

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
        cluster.run_for(Duration::from_secs(1));
        cluster.send_request(0, commit::Request {});
    }
}

/// Runs `cluster` until it panics, and returns the suspensions of its next process.
fn suspend_instance(mut cluster: Cluster, suspensions: &Rc<Suspensions>) -> Rc<Suspensions> {
    cluster.nodes[0].configure(Setup::Suspensions(suspensions));
    catch_unwind(AssertUnwindSafe(|| run_leader(&mut cluster, 20))).unwrap_err();
    suspensions.suspend_running_frame("").unwrap();
    Rc::new(Suspensions::restore(suspensions.list_stored()).unwrap())
}

/// Returns a replica with `suspensions` that leads term 2, after a leader without a panic has run for `second_count`.
fn take_over(second_count: usize, suspensions: &Rc<Suspensions>) -> Cluster {
    let mut cluster = start_leader();
    cluster.send_request(0, set_divisor::Request {});
    run_leader(&mut cluster, second_count);
    change_leader(&mut cluster, 2, suspensions);
    cluster
}

fn change_leader(cluster: &mut Cluster, term: u64, suspensions: &Rc<Suspensions>) {
    cluster.send_request(0, step_down::Request {});
    cluster.nodes[0].configure(Setup::Suspensions(suspensions));
    cluster.send_request(0, lead::Request { term });
}

/// Returns the leader of `term`, on which only the timer `variant` runs.
fn start_with_timer(variant: u8, term: u64) -> Cluster {
    let mut cluster = start_leader();
    cluster.send_request(0, select_timer::Request { variant });
    cluster.send_request(0, commit::Request {});
    change_leader(&mut cluster, term, &Rc::default());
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

#[test]
fn second_suspension_of_a_procedure_ends_if_the_replica_has_led_for_an_hour() {
    let suspensions = suspend_instance(start_leader(), &Rc::default());
    let mut cluster = take_over(5, &suspensions);
    cluster.send_request(0, set_divisor::Request {});
    run_leader(&mut cluster, 3600);
    cluster.send_request(0, clear_divisor::Request {});
    let suspensions = suspend_instance(cluster, &suspensions);
    assert!(count_further_bills(take_over(5, &suspensions)) > 0);
}

#[test]
fn suspension_of_a_timer_ends_only_if_a_later_leader_has_run_its_first_step() {
    for variant in 1..=3 {
        for (term, second_count, is_stale) in [(2, 5, false), (4, 1, false), (4, 5, true)] {
            let suspensions = suspend_instance(start_with_timer(variant, 3), &Rc::default());
            let mut cluster = start_with_timer(variant, term);
            cluster.send_request(0, set_divisor::Request {});
            run_leader(&mut cluster, second_count);
            change_leader(&mut cluster, 5, &suspensions);
            let bill_count = count_further_bills(cluster);
            assert_eq!(
                bill_count > 0,
                is_stale,
                "timer {variant}, term {term}, {second_count} s"
            );
        }
    }
}

#[test]
fn suspension_at_a_first_message_ends_only_if_another_leader_has_run_its_step() {
    let send_count = |term| {
        let mut cluster = start_with_timer(u8::MAX, term);
        cluster.send_request(0, send_count::Request {});
        cluster
    };
    for is_stale in [false, true] {
        let suspensions = suspend_instance(send_count(2), &Rc::default());
        let mut cluster = send_count(3);
        match is_stale {
            true => cluster.send_request(0, set_divisor::Request {}),
            false => cluster.nodes[0].configure(Setup::Suspensions(&suspensions)),
        }
        run_leader(&mut cluster, 2);
        change_leader(&mut cluster, 4, &suspensions);
        assert_eq!(count_further_bills(cluster) > 0, is_stale);
    }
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
        cluster.nodes[0].configure(Setup::Suspensions(&suspensions));
        assert!(suspensions.list_instances()[0].is_replicated);
    }
}
