//! Only the interruption of a region around it excuses a durable frame that waits for ever.

use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::support::{assert_fails, assert_passes};

const TIMEOUT: Duration = Duration::from_secs(1);

choreography! {
    protocol Transfers;

    role Source { is_ready: bool }
    role Sink {}

    node source { Source }
    node sink { Sink }

    /// Both names wait for ever.
    durable procedure transfer() at source: Source {
        let sink: Sink = source.(context.get_single_member::<Sink>());
        source.(()) -> sink._: ();
        sink.(None)? -> source._: ();
        source.(()) -> sink._: ();
    }

    durable procedure transfer_indirectly() at source: Source {
        call transfer() at source;
    }

    durable on request call_transfer() at source: Source {
        within source.(TIMEOUT) { call withhold_message() at source; }
    }

    /// Only the sink waits for ever, so no region around it expires.
    procedure withhold_message() at source: Source {
        let sink: Sink = source.(context.get_single_member::<Sink>());
        source.(()) -> sink._: ();
        source.(None)? -> sink._: ();
    }

    on request spawn_transfer() at source: Source {
        spawn transfer() at source;
    }

    durable on request interrupt_transfer() at source: Source {
        within source.(TIMEOUT) {
            par { call transfer_indirectly() at source; } and { yield source; }
        }
    }

    durable on request interrupt_name() at source: Source {
        within source.(TIMEOUT) {
            let sink: Sink = source.(context.get_single_member::<Sink>());
            source.(()) -> sink._: ();
            wait source.(self.is_ready);
            source.(()) -> sink._: ();
        }
    }

    durable on request withhold_in_second_region() at source: Source {
        within source.(TIMEOUT) { wait source.(self.is_ready); }
        within source.(TIMEOUT) { call withhold_message() at source; }
    }

    durable on request withhold_in_inner_region() at source: Source {
        within source.(2 * TIMEOUT) {
            within source.(TIMEOUT) { wait source.(self.is_ready); }
            let sink: Sink = source.(context.get_single_member::<Sink>());
            source.(()) -> sink._: ();
            source.(None)? -> sink._: ();
        }
    }

    durable on request withhold_in_second_iteration() at source: Source {
        let mut index: u8 = source.(0);
        while source.(index < 2) {
            source.{ index += 1; }
            within source.(TIMEOUT) {
                wait source.(index == 2);
                call withhold_message() at source;
            }
        }
    }

    durable on request withhold_in_first_iteration() at source: Source {
        let mut index: u8 = source.(0);
        while source.(index < 2) {
            source.{ index += 1; }
            within source.(TIMEOUT) {
                wait source.(index == 1);
                call withhold_message() at source;
            }
        }
    }

    /// No iteration can follow the `wait`, so the frame has no loop index there.
    durable on request withhold_before_last_iteration() at source: Source {
        let mut index: u8 = source.(0);
        loop {
            source.{ index += 1; }
            within source.(TIMEOUT) {
                if source.(index == 1) {
                    call withhold_message() at source;
                    continue;
                }
                wait source.(self.is_ready);
            }
            break;
        }
    }

    procedure withhold_unless_blocked(is_blocked: bool) at source: Source {
        within source.(TIMEOUT) {
            wait source.(!is_blocked);
            call withhold_message() at source;
        }
    }

    durable on request withhold_in_second_call() at source: Source {
        call withhold_unless_blocked(true) at source;
        call withhold_unless_blocked(false) at source;
    }

    durable on request interrupt_each_iteration() at source: Source {
        let mut index: u8 = source.(0);
        while source.(index < 2) {
            source.{ index += 1; }
            within source.(TIMEOUT) {
                let sink: Sink = source.(context.get_single_member::<Sink>());
                source.(()) -> sink._: ();
                call transfer_indirectly() at source;
                source.(()) -> sink._: ();
            }
        }
    }

    durable on request interrupt_group() at source: Source {
        within source.(TIMEOUT) {
            let sinks: [Sink] = source.(context.list_members::<Sink>());
            source.(()) -> sinks._: ();
            let helper: Source = sinks.(context.get_single_member::<Source>());
            sinks.(()) -> helper._: ();
            wait source.(self.is_ready);
            source.(()) -> sinks._: ();
            sinks.(()) -> helper._: ();
        }
    }

    durable on request interrupt_at_member() at source: Source {
        let sinks: [Sink] = source.(context.list_members::<Sink>());
        source.(()) -> sinks._: ();
        within sinks.(TIMEOUT) {
            let helper: Source = sinks.(context.get_single_member::<Source>());
            sinks.(()) -> helper._: ();
            wait sinks.(false);
            sinks.(()) -> helper._: ();
        }
    }

    durable on request withhold_after_region() at source: Source {
        within source.(TIMEOUT) { wait source.(self.is_ready); }
        let sink: Sink = source.(context.get_single_member::<Sink>());
        source.(()) -> sink._: ();
        source.(None)? -> sink._: ();
    }
}

fn create_scenario(request: impl pavane::Call) -> Scenario {
    Scenario::new("transfer")
        .add_nodes(nodes::source(), 1)
        .add_nodes(nodes::sink(), 1)
        .add_request("source", request)
}

#[test]
fn a_region_elsewhere_does_not_hide_a_spawned_instance() {
    let scenario = create_scenario(spawn_transfer::Request {});
    assert_fails(describe_system(), scenario, ViolationKind::LeakedFrame);
}

#[test]
fn a_region_does_not_hide_a_name_that_is_bound_after_it() {
    let scenario = create_scenario(withhold_after_region::Request {});
    assert_fails(describe_system(), scenario, ViolationKind::LeakedFrame);
}

#[test]
fn a_region_that_was_not_interrupted_hides_nothing() {
    let scenario = create_scenario(call_transfer::Request {});
    assert_fails(describe_system(), scenario, ViolationKind::LeakedFrame);
}

#[test]
fn an_interruption_may_leave_the_names_of_its_region_and_callees() {
    assert_passes(
        describe_system(),
        create_scenario(interrupt_name::Request {}),
    );
    assert_passes(
        describe_system(),
        create_scenario(interrupt_transfer::Request {}),
    );
}

#[test]
fn an_interruption_does_not_hide_the_leak_of_another_region() {
    for scenario in [
        create_scenario(withhold_in_second_region::Request {}),
        create_scenario(withhold_in_inner_region::Request {}),
    ] {
        assert_fails(describe_system(), scenario, ViolationKind::LeakedFrame);
    }
}

#[test]
fn an_interruption_does_not_hide_the_leak_of_another_iteration() {
    for scenario in [
        create_scenario(withhold_in_second_iteration::Request {}),
        create_scenario(withhold_in_first_iteration::Request {}),
        create_scenario(withhold_before_last_iteration::Request {}),
    ] {
        assert_fails(describe_system(), scenario, ViolationKind::LeakedFrame);
    }
}

#[test]
fn an_interruption_does_not_hide_the_leak_of_another_call() {
    let scenario = create_scenario(withhold_in_second_call::Request {});
    assert_fails(describe_system(), scenario, ViolationKind::LeakedFrame);
}

#[test]
fn each_iteration_may_leave_its_own_names() {
    let scenario = create_scenario(interrupt_each_iteration::Request {});
    assert_passes(describe_system(), scenario);
}

#[test]
fn an_interruption_may_leave_the_names_that_a_group_member_has_bound() {
    for scenario in [
        create_scenario(interrupt_group::Request {}),
        create_scenario(interrupt_at_member::Request {}),
    ] {
        assert_passes(describe_system(), scenario);
    }
}

/// Each member of a group has its own execution of a region.
mod members {
    use super::*;

    choreography! {
        protocol Members;

        role Worker[ordered] {}
        role Helper {}

        node worker { Worker }
        node helper { Helper }

        procedure block_helper() at worker: Worker {
            let helper: Helper = worker.(context.get_single_member::<Helper>());
            worker.(()) -> helper._: ();
            wait worker.(false);
            worker.(()) -> helper._: ();
        }

        /// Worker 0 is interrupted. Worker 1 ends its region normally, and leaks its helper.
        durable on request withhold_at_second_member() at initiator: Helper {
            let workers: [Worker] = initiator.(context.list_members::<Worker>());
            initiator.(()) -> workers._: ();
            let is_first: bool = workers.(context.get_index::<Worker>(workers) == 0);
            within workers.(TIMEOUT) {
                let helper: Helper = workers.(context.get_single_member::<Helper>());
                workers.(()) -> helper._: ();
                wait workers.(!is_first);
                workers.(None)? -> helper._: ();
            }
        }

        durable on request interrupt_members() at initiator: Worker {
            let workers: [Worker] = initiator.(context.list_members::<Worker>());
            initiator.(()) -> workers._: ();
            within workers.(TIMEOUT) {
                let helper: Helper = workers.(context.get_single_member::<Helper>());
                workers.(()) -> helper._: ();
                wait workers.(false);
                workers.(()) -> helper._: ();
            }
        }

        durable on request interrupt_calls() at initiator: Worker {
            let workers: [Worker] = initiator.(context.list_members::<Worker>());
            initiator.(()) -> workers._: ();
            within workers.(TIMEOUT) { call block_helper() at workers; }
        }

        durable on request interrupt_initiator() at initiator: Worker {
            within initiator.(TIMEOUT) {
                let workers: [Worker] = initiator.(context.list_members::<Worker>());
                initiator.(()) -> workers._: ();
                let helper: Helper = workers.(context.get_single_member::<Helper>());
                workers.(()) -> helper._: ();
                wait initiator.(false);
                initiator.(()) -> workers._: ();
                workers.(()) -> helper._: ();
            }
        }

        durable on request interrupt_nested_groups() at initiator: Helper {
            let workers: [Worker] = initiator.(context.list_members::<Worker>());
            initiator.(()) -> workers._: ();
            within workers.(TIMEOUT) {
                let peers: [Worker] = workers.(context.list_members::<Worker>().select_members(|peer| context.get_index::<Worker>(peer) == 0));
                workers.(()) -> peers._: ();
                let helper: Helper = peers.(context.get_single_member::<Helper>());
                peers.(()) -> helper._: ();
                wait workers.(false);
                workers.(()) -> peers._: ();
                peers.(()) -> helper._: ();
            }
        }
    }

    fn create_scenario(target: &str, request: impl pavane::Call) -> Scenario {
        Scenario::new("members")
            .add_nodes(nodes::worker(), 2)
            .add_nodes(nodes::helper(), 1)
            .limit_timeouts(2)
            .add_request(target, request)
    }

    #[test]
    fn the_interruption_of_one_member_does_not_hide_the_leak_of_another() {
        let scenario = create_scenario("helper", withhold_at_second_member::Request {});
        assert_fails(describe_system(), scenario, ViolationKind::LeakedFrame);
    }

    #[test]
    fn an_interruption_may_leave_the_names_of_a_group_that_includes_its_binder() {
        for scenario in [
            create_scenario("worker", interrupt_members::Request {}),
            create_scenario("worker", interrupt_calls::Request {}),
            create_scenario("worker", interrupt_initiator::Request {}),
            create_scenario("helper", interrupt_nested_groups::Request {}),
        ] {
            assert_passes(describe_system(), scenario);
        }
    }
}

/// Each node of a replicated group is a member of its unreplicated roles.
mod replicas {
    use super::*;

    choreography! {
        protocol Replicas;

        role Worker[ordered] {}
        role Shard[] {}
        role Helper {}

        node worker { Worker, replicated Shard }
        node helper { Helper }

        /// Worker 0 is interrupted. If `has_leak`, worker 1 ends its region normally, and leaks its helper.
        durable on request withhold(has_leak: bool) at initiator: Helper {
            let workers: [Worker] = initiator.(context.list_members::<Worker>());
            initiator.(has_leak) -> workers.has_leak: bool;
            let is_first: bool = workers.(context.get_index::<Worker>(workers) == 0);
            within workers.(TIMEOUT) {
                let helper: Helper = workers.(context.get_single_member::<Helper>());
                workers.(()) -> helper._: ();
                wait workers.(has_leak && !is_first);
                workers.(None)? -> helper._: ();
            }
        }
    }

    fn create_scenario(has_leak: bool) -> Scenario {
        Scenario::new("replicas")
            .add_nodes(nodes::worker(), 2)
            .add_nodes(nodes::helper(), 1)
            .limit_timeouts(2)
            .add_request("helper", withhold::Request { has_leak })
    }

    #[test]
    fn the_interruption_on_one_replica_does_not_hide_the_leak_of_another() {
        assert_fails(
            describe_system(),
            create_scenario(true),
            ViolationKind::LeakedFrame,
        );
    }

    #[test]
    fn an_interruption_may_leave_the_names_that_its_replica_has_bound() {
        assert_passes(describe_system(), create_scenario(false));
    }
}
