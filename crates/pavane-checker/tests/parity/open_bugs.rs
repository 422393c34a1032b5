//! Verdicts of a continuation that differ from what a cluster does. KNOWN_ISSUES.md lists them.

use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::support::{assert_fails, assert_passes};

const DELAY: Duration = Duration::from_millis(100);
/// Longer than `abandon_timeout`.
const LONG_DELAY: Duration = Duration::from_secs(35);

choreography! {
    protocol Waits;

    role Producer { is_ready: bool }
    role Worker { has_token: bool }

    node producer { Producer }
    node worker { Worker }

    on request submit_equal_jobs() at producer: Producer {
        let worker: Worker = producer.(context.get_single_member::<Worker>());
        let mut jobs: Vec<u8> = producer.(vec![7; 10]);
        while let Some(job) = producer.(jobs.pop()) {
            producer.(job) -> worker._: u8;
            wait worker.(self.has_token);
            worker.{ self.has_token = false; }
        }
        worker.(()) -> producer._: () timeout (100 * DELAY) else {
            refuse producer.(Refusal::new(RefusalKind::Unknown, "no answer"));
        }
    }

    on timer refill at worker: Worker every (DELAY) when (!self.has_token) {
        worker.{ self.has_token = true; }
    }

    on request poll_ten_times() at producer: Producer {
        let mut loop_index: u32 = producer.(0);
        while producer.(loop_index < 10) {
            wait producer.(self.is_ready) timeout (DELAY) else {}
            producer.{ loop_index += 1; }
        }
    }

    /// A node abandons the producer, because a blocked iteration sends no keepalive.
    on request await_sleeping_loop() at producer: Producer {
        let worker: Worker = producer.(context.get_single_member::<Worker>());
        let mut index: u32 = worker.(0);
        while worker.(index < 2) {
            sleep worker.(LONG_DELAY);
            worker.{ index += 1; }
        }
        worker.(()) -> producer._: ();
    }

    /// A node reclaims the message before the worker enters the call.
    on request send_early() at producer: Producer {
        let worker: Worker = producer.(context.get_single_member::<Worker>());
        producer.(()) -> worker._: ();
        sleep worker.(LONG_DELAY);
        call transfer() at producer with worker;
        worker.(()) -> producer._: () timeout (2 * LONG_DELAY) else {
            refuse producer.(Refusal::new(RefusalKind::Unknown, "no answer"));
        }
    }

    procedure transfer() at producer: Producer with worker: Worker {
        producer.(()) -> worker._: ();
    }
}

fn create_scenario(request: impl pavane::Call) -> Scenario {
    Scenario::new("waits")
        .add_nodes(nodes::producer(), 1)
        .add_nodes(nodes::worker(), 1)
        .add_request("producer", request)
        .limit_abandonments(0)
        .require_progress_with_all_procedures()
}

#[test]
#[should_panic(expected = "VIOLATION")]
fn a_queue_of_equal_messages_that_drains_is_no_cycle() {
    assert_passes(
        describe_system(),
        create_scenario(submit_equal_jobs::Request {}),
    );
}

#[test]
#[should_panic(expected = "VIOLATION")]
fn a_cycle_does_not_depend_on_the_names_of_variables() {
    assert_passes(
        describe_system(),
        create_scenario(poll_ten_times::Request {}),
    );
}

#[test]
#[should_panic(expected = "passed")]
fn a_sleeping_loop_sends_no_keepalive() {
    let scenario = create_scenario(await_sleeping_loop::Request {});
    assert_fails(describe_system(), scenario, ViolationKind::Progress);
}

#[test]
#[should_panic(expected = "passed")]
fn a_message_that_precedes_its_frame_for_long_is_reclaimed() {
    assert_fails(
        describe_system(),
        create_scenario(send_early::Request {}),
        ViolationKind::Progress,
    );
}
