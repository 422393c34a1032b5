//! Calls with `key`: which of them join, and what their return may run.

use crate::case::*;
use crate::cluster::Cluster;
use pavane::__private::{Setup, Suspensions};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;

choreography! {
    protocol Keys;

    role Server { is_owner: bool = true, is_loaded: bool, load_count: u32, write_count: u32 }
    node server { Server }

    durable procedure load() at server: Server {
        server.{ self.load_count += 1; }
        wait server.(self.is_loaded);
    }

    procedure write() at server: Server {
        call load() at server key (1_u64);
        server.{ self.write_count += 1; }
    }

    on request write_as_owner() at server: Server {
        scope server.(self.is_owner) { call write() at server; }
    }

    on request load_by_id(id: u64) at server: Server {
        call load() at server key (id);
        assert server.(id != 13);
    }

    on request load_by_literal() at server: Server { call load() at server key (1); }

    on request finish_load(is_owner: bool) at server: Server {
        server.{ (self.is_owner, self.is_loaded) = (is_owner, true); }
    }

    durable procedure fail_after_load() at server: Server {
        call load() at server key (2);
        assert server.(false);
    }

    on request spawn_failure() at server: Server { spawn fail_after_load() at server; }
}

fn start_cluster() -> Cluster {
    Cluster::start(describe_system(), nodes::server(), 1)
}

#[test]
fn a_literal_key_joins_the_instance_of_an_equal_variable() {
    let mut cluster = start_cluster();
    cluster.send_request(0, load_by_id::Request { id: 1 });
    cluster.send_request(0, load_by_literal::Request {});
    assert_eq!(cluster.nodes[0].get_role::<Server>().unwrap().load_count, 1);
}

#[test]
fn a_keyed_instance_does_not_return_into_a_failed_scope() {
    for is_owner in [true, false] {
        let mut cluster = start_cluster();
        // The instance then precedes the scope among the conditions that the node evaluates.
        cluster.send_request(0, load_by_id::Request { id: 1 });
        cluster.send_request(0, write_as_owner::Request {});
        cluster.send_request(0, finish_load::Request { is_owner });
        let write_count = cluster.nodes[0].get_role::<Server>().unwrap().write_count;
        assert_eq!(
            (write_count, cluster.responses.len()),
            (u32::from(is_owner), 3)
        );
    }
}

/// Returns whether the panic of `request` after its call suspends an instance.
fn is_panic_attributed(request: impl pavane::Call) -> bool {
    let (mut cluster, suspensions) = (start_cluster(), Rc::new(Suspensions::default()));
    cluster.nodes[0].configure(Setup::Suspensions(&suspensions));
    cluster.send_request(0, request);
    let finish = || cluster.send_request(0, finish_load::Request { is_owner: true });
    catch_unwind(AssertUnwindSafe(finish)).unwrap_err();
    suspensions.suspend_running_frame("a message").is_some()
}

#[test]
fn only_a_panic_that_would_repeat_suspends_a_keyed_instance() {
    assert!(!is_panic_attributed(load_by_id::Request { id: 13 }));
    assert!(is_panic_attributed(spawn_failure::Request {}));
}
