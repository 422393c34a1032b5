//! A running loop keeps alive the names that wait for its end.

use crate::case::*;
use crate::cluster::{ABANDON_TIMEOUT, Cluster, Log};
use pavane::__private::{Delivery, ParameterValue, Parameters};

const ITERATION_COUNT: u32 = 90;

choreography! {
    protocol Scans;
    use role crate::case::Peer;
    node peer { Peer }

    on request scan() at a: Peer {
        let b: Peer = a.(get_peer(context, 1));
        while b.(self.value < ITERATION_COUNT) { sleep b.(DELAY); b.{ self.value += 1; } }
        b.(()) -> a._: ();
    }

    procedure run_loop() at a: Peer {
        while a.(self.value < ITERATION_COUNT) { sleep a.(DELAY); a.{ self.value += 1; } }
    }

    procedure report() at a: Peer with b: Peer { a.(()) -> b._: (); }

    on request scan_in_calls() at a: Peer {
        let b: Peer = a.(get_peer(context, 1));
        call run_loop() at b;
        call report() at b with a;
    }

    on request scan_behind_relay(is_sent: bool) at a: Peer {
        let b: Peer = a.(get_peer(context, 1));
        a.(is_sent) -> b.is_sent: bool;
        let c: Peer = b.(get_peer(context, 2));
        b.(is_sent) -> c.is_sent: bool;
        call run_loop() at c;
        c.(is_sent.then_some(()))? -> b._: ();
        b.(()) -> c._: ();
        c.(()) -> b._: ();
        b.(()) -> a._: ();
    }

    /// The messages of `a` wait for frames that `b` starts after its loop, or after that of `c`.
    on request scan_before_calls(variant: u8) at a: Peer {
        let b: Peer = a.(get_peer(context, 1));
        a.(variant) -> b.variant: u8;
        match b.(variant) {
            0 => { while b.(self.value < ITERATION_COUNT) { sleep b.(DELAY); b.{ self.value += 1; } } }
            1 => { call run_loop() at b; }
            _ => { let c: Peer = b.(get_peer(context, 2)); call run_loop() at c; c.(()) -> b._: (); }
        }
        call report() at a with b;
        par { a.(()) -> b._: (); } and { call report() at a with b; }
        b.(()) -> a._: ();
    }

    procedure await_report() at a: Peer with b: Peer { call report() at b with a; }

    durable procedure run_job(variant: u8) at a: Peer {
        match a.(variant) {
            0 => { while a.(self.value < ITERATION_COUNT) { sleep a.(DELAY); a.{ self.value += 1; } } }
            1 => { call run_loop() at a; }
            2 => { let b: Peer = a.(get_peer(context, 2)); call run_loop() at b; call await_report() at a with b; }
            3 => {
                let b: Peer = a.(get_peer(context, 2));
                let c: Peer = b.(get_peer(context, 0));
                call run_loop() at c;
                c.(()) -> b._: ();
                b.(()) -> a._: ();
            }
            _ => { sleep a.(DELAY * ITERATION_COUNT); }
        }
    }

    on request submit_job(variant: u8) at a: Peer {
        let b: Peer = a.(get_peer(context, 1));
        a.(variant) -> b.variant: u8;
        call run_job(variant) at b key (variant);
        b.(()) -> a._: ();
    }

    /// `b` leaves the job, and then waits without a loop.
    on request leave_job() at a: Peer {
        let b: Peer = a.(get_peer(context, 1));
        within b.(DELAY) { call run_job(0) at b key (0); } else {}
        sleep b.(DELAY * ITERATION_COUNT);
        b.(()) -> a._: ();
    }

    procedure time_out() at a: Peer with b: Peer {
        sleep b.(DELAY * 2);
        b.(()) -> a._: () timeout (DELAY) else {}
    }

    /// Each iteration leaves a message for a call that has ended.
    on request leave_messages() at a: Peer {
        loop { let b: Peer = a.(get_peer(context, 1)); call time_out() at a with b; sleep a.(DELAY); }
    }

    /// The inner loop runs in a call, in a `par`, or behind another name.
    on request scan_in_outer_loop(variant: u8) at a: Peer {
        let b: Peer = a.(get_peer(context, 1));
        while a.(self.value < 1) {
            a.{ self.value += 1; }
            a.(variant) -> b.variant: u8;
            match b.(variant) {
                0 => { call run_loop() at b; }
                1 => { par { call run_loop() at b; } and { sleep b.(DELAY); } }
                _ => { let d: Peer = b.(get_peer(context, 2)); call run_loop() at d; d.(()) -> b._: (); }
            }
            b.(()) -> a._: ();
        }
    }

    /// The message of `a` waits for a frame that `b` starts after an inner loop, in the same iteration.
    on request scan_before_repeated_call() at a: Peer {
        let b: Peer = a.(get_peer(context, 1));
        while a.(self.value < 1) {
            a.{ self.value += 1; }
            par { call run_loop() at b; } and { sleep b.(DELAY); }
            call report() at a with b;
            b.(()) -> a._: ();
        }
    }

    /// `a` leaves the loop at once.
    on request produce_items() at a: Peer {
        let b: Peer = a.(get_peer(context, 1));
        while a.(self.value < ITERATION_COUNT) {
            a.{ self.value += 1; }
            a.(()) -> b._: ();
            sleep b.(DELAY);
        }
        b.(()) -> a._: ();
    }

    /// `a` leaves the loop at once. Its messages are for later calls and blocks of `b`, or bind names that await `b`.
    on request produce_ahead(variant: u8) at a: Peer {
        let b: Peer = a.(get_peer(context, 1));
        while a.(self.value < ITERATION_COUNT) {
            a.{ self.value += 1; }
            match a.(variant) {
                0 => { call report() at a with b; }
                1 => { par { a.(()) -> b._: (); } and { yield b; } }
                _ => { let c: Peer = a.(get_peer(context, 2)); a.(()) -> c._: (); b.(()) -> c._: (); c.(()) -> b._: (); }
            }
            sleep b.(DELAY);
        }
        b.(()) -> a._: ();
    }

    /// The first message that `b` can receive in the loop is the label of its exit.
    on request receive_until_break() at a: Peer {
        let b: Peer = a.(get_peer(context, 1));
        let c: Peer = b.(get_peer(context, 2));
        loop {
            if c.(self.value >= ITERATION_COUNT) { break; }
            c.{ self.value += 1; }
            c.(()) -> b._: ();
            sleep c.(DELAY);
        }
        b.(()) -> a._: ();
    }

    /// That label is on the cycle of the outer loop, in each iteration of which `a` receives a message.
    on request receive_until_inner_break() at a: Peer {
        let b: Peer = a.(get_peer(context, 1));
        let c: Peer = b.(get_peer(context, 2));
        while a.(self.value < 1) {
            a.{ self.value += 1; }
            loop {
                if c.(self.value >= ITERATION_COUNT) { break; }
                c.{ self.value += 1; }
                c.(()) -> b._: ();
                sleep c.(DELAY);
            }
            b.(()) -> a._: ();
        }
    }

    /// The message of `a` waits for a frame that `b` starts after such a loop.
    on request call_after_break() at a: Peer {
        let b: Peer = a.(get_peer(context, 1));
        let c: Peer = b.(get_peer(context, 2));
        loop {
            if c.(self.value >= ITERATION_COUNT) { break; }
            c.{ self.value += 1; }
            c.(()) -> b._: ();
            sleep c.(DELAY);
        }
        call report() at a with b;
        b.(()) -> a._: ();
    }

    on request bind_after_loop() at a: Peer {
        let b: Peer = a.(get_peer(context, 1));
        while b.(self.value < ITERATION_COUNT) { sleep b.(DELAY); b.{ self.value += 1; } }
        let c: Peer = a.(get_peer(context, 2));
        a.(()) -> c._: ();
        b.(()) -> c._: ();
        c.(()) -> a._: ();
    }

    procedure bind_helper() at a: Peer with b: Peer {
        let c: Peer = a.(get_peer(context, 2));
        a.(()) -> c._: ();
        b.(()) -> c._: ();
        c.(()) -> b._: ();
    }

    /// The binding waits for a call that `b` has not started.
    on request bind_in_later_call() at a: Peer {
        let b: Peer = a.(get_peer(context, 1));
        call run_loop() at b;
        call bind_helper() at a with b;
        b.(()) -> a._: ();
    }

    /// The binding of `d` waits for `c`, which has not started.
    on request bind_behind_idle_name() at a: Peer {
        let b: Peer = a.(get_peer(context, 1));
        call run_loop() at b;
        let c: Peer = a.(get_peer(context, 2));
        let d: Peer = a.(get_peer(context, 2));
        a.(()) -> d._: ();
        b.(()) -> c._: ();
        a.(()) -> c._: ();
        c.(()) -> d._: ();
        d.(()) -> a._: ();
    }

    procedure answer_late(delay_count: u32) at a: Peer {
        let b: Peer = a.(get_peer(context, 1));
        a.(delay_count) -> b.delay_count: u32;
        sleep b.(DELAY * delay_count);
        b.(()) -> a._: ();
    }

    on request call_within(delay_count: u32) -> bool at a: Peer {
        within a.(DELAY * ITERATION_COUNT) { call answer_late(delay_count) at a; } else { return a.(false); }
        return a.(true);
    }

    /// `a` acts in each iteration, and waits for a message that is withheld.
    on request miss_iteration() at a: Peer {
        let b: Peer = a.(get_peer(context, 1));
        loop { sleep b.(DELAY); b.(None)? -> a._: (); }
    }
}

/// Returns whether each response to `request` is a result, and the number of keepalives.
fn run_request(request: impl pavane::Call) -> (Vec<bool>, u64) {
    let mut cluster = Cluster::start(describe_system(), nodes::peer(), 3);
    cluster.send_request(0, request);
    let count = std::cell::Cell::new(0);
    for _ in 0..5 * ABANDON_TIMEOUT.as_secs() {
        cluster.deliver_messages(|message| {
            count.update(|count| count + u64::from(message.header.delivery == Delivery::Keepalive));
            true
        });
        cluster.advance_time(DELAY);
    }
    (
        cluster.responses.iter().map(Result::is_ok).collect(),
        count.get(),
    )
}

#[test]
fn a_loop_keeps_alive_a_name_that_acts_only_after_it() {
    let (responses, keepalive_count) = run_request(scan::Request {});
    assert_eq!(responses, [true]);
    assert!(keepalive_count <= 3 * 8, "{keepalive_count}");
}

#[test]
fn a_loop_whose_exit_is_its_first_arm_sends_keepalives() {
    let responses = [
        run_request(receive_until_break::Request {}).0,
        run_request(receive_until_inner_break::Request {}).0,
        run_request(call_after_break::Request {}).0,
    ];
    assert_eq!(responses, [[true]; 3]);
}

#[test]
fn a_keepalive_passes_through_calls_and_waiting_names() {
    assert_eq!(run_request(scan_in_calls::Request {}).0, [true]);
    assert_eq!(
        run_request(scan_behind_relay::Request { is_sent: true }).0,
        [true]
    );
}

#[test]
fn a_loop_in_a_keyed_instance_keeps_alive_the_names_of_its_callers() {
    for variant in 0..5 {
        assert_eq!(
            run_request(submit_job::Request { variant }).0,
            [variant < 4],
            "{variant}"
        );
    }
}

#[test]
fn a_restored_frame_passes_keepalives_on() {
    let mut cluster = Cluster::start(describe_system(), nodes::peer(), 3);
    cluster.send_request(0, submit_job::Request { variant: 3 });
    cluster.run_for(DELAY);
    let restarted = Cluster::recover(describe_system(), nodes::peer(), cluster.logs.clone());
    cluster.nodes[2] = restarted.unwrap().nodes.remove(2);
    cluster.run_for(5 * ABANDON_TIMEOUT);
    assert!(
        matches!(cluster.responses[..], [Ok(_)]),
        "{:?}",
        cluster.responses
    );
}

#[test]
fn a_keyed_instance_keeps_no_name_of_a_former_caller_alive() {
    let mut cluster = Cluster::start(describe_system(), nodes::peer(), 3);
    // With this many callers, the instance does not forget one at once.
    (0..20).for_each(|_| cluster.send_request(0, submit_job::Request { variant: 0 }));
    cluster.send_request(0, leave_job::Request {});
    cluster.run_for(5 * ABANDON_TIMEOUT);
    let results = Vec::from_iter(cluster.responses.iter().map(Result::is_ok));
    assert_eq!(results, [&[false][..], &[true; 20]].concat());
}

#[test]
fn a_name_whose_message_is_lost_is_still_abandoned() {
    assert_eq!(
        run_request(scan_behind_relay::Request { is_sent: false }).0,
        [false]
    );
    assert_eq!(run_request(miss_iteration::Request {}), (vec![false], 0));
}

#[test]
fn a_loop_keeps_the_messages_for_the_calls_that_follow_it() {
    for variant in 0..3 {
        assert_eq!(
            run_request(scan_before_calls::Request { variant }).0,
            [true],
            "{variant}"
        );
    }
}

#[test]
fn a_loop_keeps_no_late_message_of_its_own_calls() {
    let mut cluster = Cluster::start(describe_system(), nodes::peer(), 2);
    cluster.send_request(0, leave_messages::Request {});
    cluster.run_for(10 * ABANDON_TIMEOUT);
    let frame_count = cluster.count_frames()[0];
    assert!((10..20).contains(&frame_count), "{frame_count}");
}

#[test]
fn an_inner_loop_keeps_alive_the_names_and_messages_of_an_outer_one() {
    for variant in 0..3 {
        let responses = run_request(scan_in_outer_loop::Request { variant }).0;
        assert_eq!(responses, [true], "{variant}");
    }
    assert_eq!(run_request(scan_before_repeated_call::Request {}).0, [true]);
}

#[test]
fn a_loop_keeps_alive_a_name_that_has_run_ahead() {
    assert_eq!(run_request(produce_items::Request {}).0, [true]);
}

#[test]
fn a_loop_keeps_the_messages_and_names_of_its_later_iterations() {
    let responses = [0, 1, 2].map(|variant| run_request(produce_ahead::Request { variant }).0);
    assert_eq!(responses, [[true]; 3]);
}

#[test]
fn a_loop_keeps_alive_a_name_whose_binding_it_has_not_taken_yet() {
    assert_eq!(run_request(bind_after_loop::Request {}).0, [true]);
}

#[test]
fn a_loop_keeps_alive_the_names_in_messages_for_frames_that_have_not_started() {
    let responses = [
        run_request(bind_in_later_call::Request {}).0,
        run_request(bind_behind_idle_name::Request {}).0,
    ];
    assert_eq!(responses, [[true]; 2]);
}

/// An open bug: the messages of later calls look like late ones, of which an endless loop must keep few.
#[test]
#[should_panic(expected = "the request was abandoned")]
fn a_loop_keeps_the_messages_of_more_calls_than_mailbox_limit() {
    let parameters = [("Node.mailbox_limit".to_owned(), ParameterValue::Integer(8))];
    let (logs, parameters) = (vec![Log::new(); 3], Parameters(parameters.into()));
    let mut cluster =
        Cluster::recover_with_parameters(describe_system(), nodes::peer(), logs, parameters)
            .unwrap();
    cluster.send_request(0, produce_ahead::Request { variant: 0 });
    cluster.run_for(5 * ABANDON_TIMEOUT);
    assert!(
        matches!(cluster.responses[..], [Ok(_)]),
        "the request was abandoned"
    );
}

#[test]
fn a_call_lasts_as_long_as_the_within_around_it() {
    for (delay_count, expected) in [(ITERATION_COUNT - 5, true), (ITERATION_COUNT + 5, false)] {
        let mut cluster = Cluster::start(describe_system(), nodes::peer(), 2);
        cluster.send_request(0, call_within::Request { delay_count });
        cluster.run_for(5 * ABANDON_TIMEOUT);
        assert_eq!(cluster.responses, [Ok(pavane::encode(&expected).into())]);
    }
}
