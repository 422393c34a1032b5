//! Flow control and load shedding.

use pavane::checker::prelude::*;
use pavane::checker::run::Verdict;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::assert_all_engines_fail;
use crate::support::{assert_engines_agree, assert_passes, check_with};

choreography! {
    protocol Limited;

    role Producer {}
    role Consumer { is_open: bool, item_count: u32, subscriber: Option<Responder<()>> }

    node producer { Producer }
    node consumer { Consumer }

    /// The consumer takes no item until the producer has sent all of them.
    durable on request stream(count: u32) at producer: Producer {
        let consumer: Consumer = producer.(context.get_single_member::<Consumer>());
        producer.(()) -> consumer._: ();
        wait consumer.(self.is_open);
        let mut index: u32 = producer.(0);
        while producer.(index < count) {
            producer.(()) -> consumer._: ();
            producer.{ index += 1; }
            yield producer;
        }
        spawn open() at producer;
    }

    procedure open() at producer: Producer {
        let consumer: Consumer = producer.(context.get_single_member::<Consumer>());
        producer.(()) -> consumer._: ();
        consumer.{ self.is_open = true; }
    }

    on request push() at producer: Producer {
        let consumer: Consumer = producer.(context.get_single_member::<Consumer>());
        producer.(()) -> consumer._: ();
        yield consumer;
        consumer.{ self.item_count += 1; }
    }

    on request subscribe(is_retained: bool) at consumer: Consumer limit (1) {
        consumer.{ self.item_count += 1; }
        assert consumer.(self.item_count == 1);
        defer consumer.(|responder| self.subscriber = is_retained.then_some(responder));
    }

    on request wait_for_items() at consumer: Consumer {
        wait consumer.(self.item_count == 2);
    }
}

fn create_nodes() -> Scenario {
    Scenario::new("limits")
        .add_nodes(nodes::producer(), 1)
        .add_nodes(nodes::consumer(), 1)
}

fn create_stream(count: u32) -> Scenario {
    create_nodes().add_request("producer", stream::Request { count })
}

#[test]
fn a_request_whose_responder_was_dropped_stops_counting_toward_the_limit() {
    let create_scenario = |is_retained| {
        create_nodes()
            .add_request("consumer", subscribe::Request { is_retained })
            .add_request("consumer", subscribe::Request { is_retained })
            .allow_deadlock()
    };
    assert_all_engines_fail(
        describe_system(),
        &create_scenario(false),
        ViolationKind::Panic,
    );
    assert_passes(describe_system(), create_scenario(true));
}

#[test]
fn a_sender_that_exceeds_the_mailbox_limit_deadlocks() {
    let scenario = create_stream(3).set_parameter("Node.mailbox_limit", 1);
    assert_all_engines_fail(describe_system(), &scenario, ViolationKind::Deadlock);
}

#[test]
fn a_sender_within_the_mailbox_limit_finishes() {
    let scenario = create_stream(1)
        .set_parameter("Node.mailbox_limit", 2)
        .set_parameter("Node.unacknowledged_limit", 1);
    assert_passes(describe_system(), scenario.clone());
    assert_engines_agree(describe_system(), &scenario);
}

#[test]
fn a_sender_that_exceeds_the_default_mailbox_limit_does_not_pass() {
    let (report, _) = check_with(describe_system(), create_stream(1030), |_| {});
    assert_ne!(report.result, Verdict::Passed, "{report}");
}

#[test]
fn the_default_mailbox_limit_applies_to_the_setup() {
    let step = Setup::request("producer", stream::Request { count: 1030 });
    crate::assert_incomplete(
        describe_system(),
        create_nodes().add_setup(step),
        "mailbox_limit",
    );
}

#[test]
fn an_overloaded_role_sheds_a_message() {
    let scenario = create_nodes()
        .add_request("producer", push::Request {})
        .add_request("producer", push::Request {})
        .add_request("consumer", wait_for_items::Request {});
    assert_passes(describe_system(), scenario.clone());
    for name in ["Node.frame_limit", "backlog_bytes"] {
        let scenario = scenario.clone().set_parameter(name, 2);
        assert_all_engines_fail(describe_system(), &scenario, ViolationKind::Deadlock);
    }
}
