//! A call that does not block is a part of its caller's atomic step.

use crate::case::*;
use crate::cluster::Cluster;

choreography! {
    protocol AtomicCalls;

    role Venue { is_loaded: bool, sold_count: u32, events: Vec<u32> }
    node venue { Venue }

    durable procedure load() at venue: Venue { wait venue.(self.is_loaded); }

    on request finish_load() at venue: Venue { venue.{ self.is_loaded = true; } }

    procedure sell_seat() at venue: Venue { venue.{ self.sold_count += 1; } }

    durable procedure sell_seat_durably() at venue: Venue { venue.{ self.sold_count += 1; } }

    procedure has_seat() -> bool at venue: Venue { return venue.(self.sold_count < 1); }

    durable procedure has_seat_durably() -> bool at venue: Venue { return venue.(self.sold_count < 1); }

    procedure sell_last_seat() at venue: Venue {
        if venue.(self.sold_count < 1) { call sell_seat() at venue; }
    }

    on request check_before_call() at venue: Venue {
        call load() at venue key (0_u8);
        call sell_last_seat() at venue;
    }

    on request check_in_call() at venue: Venue {
        call load() at venue key (0_u8);
        let is_free: bool = call has_seat() at venue;
        venue.{ self.sold_count += u32::from(is_free); }
    }

    on request use_keyed_calls(id: u8) at venue: Venue {
        call load() at venue key (0_u8);
        let is_free: bool = call has_seat_durably() at venue key (id);
        if venue.(is_free) { call sell_seat_durably() at venue key (id); }
    }

    on request check_in_scope() at venue: Venue {
        call load() at venue key (0_u8);
        scope venue.(self.sold_count < 1) { call sell_seat() at venue; }
    }

    on request check_in_blocks() at venue: Venue {
        par { call sell_last_seat() at venue; } and { call sell_last_seat() at venue; }
    }

    on request check_in_instances() at venue: Venue {
        spawn sell_last_seat() at venue;
        spawn sell_last_seat() at venue;
    }

    durable procedure sell_in_blocks(is_blocking: bool) at venue: Venue {
        par {
            venue.{ self.sold_count += 1; }
            wait venue.(!is_blocking);
        } and {
            venue.{ self.sold_count += 1; }
        }
    }

    durable procedure sell_in_scope(is_blocking: bool) at venue: Venue {
        scope venue.(self.sold_count < 1) {
            call sell_in_blocks(is_blocking) at venue;
        } cleanup {
            self.events.push(0);
        }
    }

    on request start_blocks_in_scope(is_blocking: bool) at venue: Venue {
        spawn sell_in_scope(is_blocking) at venue;
    }

    on request cancel_block_with_variable() at venue: Venue {
        let mut events: Vec<u32> = venue.(vec![1]);
        scope venue.(self.sold_count < 1) {
            par { venue.{ self.sold_count += 1; } } and { venue.{ events.push(2); } }
        }
        venue.{ self.events = events; }
    }

    procedure add_event(number: u32) at venue: Venue { venue.{ self.events.push(number); } }

    on request add_events() at venue: Venue {
        spawn add_event(5) at venue;
        par {
            call add_event(0) at venue;
            call add_event(1) at venue;
        } and {
            spawn add_event(6) at venue;
            call add_event(2) at venue;
        } and {
            call add_event(3) at venue;
        }
        call add_event(4) at venue;
    }
}

/// Returns the fields `sold_count` and `events` after `requests` and the end of `load`.
fn run_requests(requests: impl IntoIterator<Item = impl pavane::Call>) -> (u32, Vec<u32>) {
    let mut cluster = Cluster::start(describe_system(), nodes::venue(), 1);
    let mut request_count = 1;
    for request in requests {
        cluster.send_request(0, request);
        request_count += 1;
    }
    cluster.send_request(0, finish_load::Request {});
    assert_eq!(cluster.responses.len(), request_count);
    let venue = cluster.nodes[0].get_role::<Venue>().unwrap();
    (venue.sold_count, venue.events.clone())
}

#[test]
fn callers_of_one_keyed_instance_do_not_interleave_at_their_calls() {
    let ids = || 0..3;
    let sold_counts = [
        run_requests(ids().map(|_| check_before_call::Request {})).0,
        run_requests(ids().map(|_| check_in_call::Request {})).0,
        run_requests(ids().map(|id| use_keyed_calls::Request { id })).0,
        run_requests(ids().map(|_| check_in_scope::Request {})).0,
    ];
    assert_eq!(sold_counts, [1; 4]);
}

#[test]
fn blocks_and_spawned_instances_do_not_interleave_at_their_calls() {
    assert_eq!(run_requests([check_in_blocks::Request {}]).0, 1);
    assert_eq!(run_requests([check_in_instances::Request {}]).0, 1);
}

#[test]
fn blocks_run_in_order_before_the_spawned_instances() {
    assert_eq!(
        run_requests([add_events::Request {}]).1,
        Vec::from_iter(0..7)
    );
}

#[test]
fn a_later_block_does_not_start_in_a_failed_scope() {
    for is_blocking in [false, true] {
        let request = start_blocks_in_scope::Request { is_blocking };
        assert_eq!(run_requests([request]), (1, vec![0]));
    }
}

#[test]
fn a_block_that_never_starts_returns_its_variables() {
    let request = cancel_block_with_variable::Request {};
    assert_eq!(run_requests([request]), (1, vec![1]));
}
