//! Only equal states of a continuation form a cycle.

use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::support::{assert_fails, assert_passes};

const DELAY: Duration = Duration::from_millis(100);

/// Its `Debug` text is the same for each value.
#[derive(
    Clone, Default, pavane::borsh::BorshSerialize, pavane::borsh::BorshDeserialize, pavane::Schema,
)]
#[borsh(crate = "pavane::borsh")]
pub struct Redacted(u32);

impl std::fmt::Debug for Redacted {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("redacted")
    }
}

choreography! {
    protocol Waits;

    role Producer { is_ready: bool, count: Redacted }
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

    on request count_in_variable() at producer: Producer {
        let mut count: Redacted = producer.(Redacted(0));
        while producer.(count.0 < 10) {
            wait producer.(self.is_ready) timeout (DELAY) else {}
            producer.{ count.0 += 1; }
        }
    }

    on request count_in_field() at producer: Producer {
        while producer.(self.count.0 < 10) {
            wait producer.(self.is_ready) timeout (DELAY) else {}
            producer.{ self.count.0 += 1; }
        }
    }

    /// Each iteration has a call with new addresses.
    on request exchange_for_ever() at producer: Producer {
        let worker: Worker = producer.(context.get_single_member::<Worker>());
        while producer.(!self.is_ready) {
            call exchange_once() at producer with worker;
        }
    }

    procedure exchange_once() at producer: Producer with worker: Worker {
        producer.(()) -> worker._: ();
        producer.(()) -> worker._: ();
        wait worker.(false) timeout (DELAY) else {}
        worker.(()) -> producer._: ();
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
fn a_queue_of_equal_messages_that_drains_is_no_cycle() {
    assert_passes(
        describe_system(),
        create_scenario(submit_equal_jobs::Request {}),
    );
}

#[test]
fn a_cycle_does_not_depend_on_the_names_of_variables() {
    assert_passes(
        describe_system(),
        create_scenario(poll_ten_times::Request {}),
    );
}

#[test]
fn a_cycle_does_not_depend_on_debug_texts() {
    assert_passes(
        describe_system(),
        create_scenario(count_in_variable::Request {}),
    );
    assert_passes(
        describe_system(),
        create_scenario(count_in_field::Request {}),
    );
}

#[test]
fn new_iterations_and_calls_do_not_hide_a_cycle() {
    let scenario = create_scenario(exchange_for_ever::Request {});
    let text = assert_fails(describe_system(), scenario, ViolationKind::Progress);
    assert!(!text.contains("set_progress_deadline"), "{text}");
}
