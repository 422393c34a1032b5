//! Which timeouts a change of a group's leader expires, and the backlog of a replicated role.

use pavane::prelude::*;
use pavane_core::{Input, Membership, ParameterValue};
use pavane_simulation::Simulation;

const TIMEOUT: Duration = Duration::from_secs(60);
const STORE_COUNT: usize = 65;

fn get_store(context: &Context, index: usize) -> Member {
    context.get_member_at::<Store>(index)
}

choreography! {
    protocol Callers;
    use protocol replicated_log::ReplicatedLog;
    use role replicated_log::Leader;
    use role replicated_log::Replica;

    role Caller {}
    role Store[ordered] { report_count: usize }
    node caller { Caller }
    node store { Leader, Replica, replicated Store }

    /// Store 0 has answered, and store 1 never does.
    on request ask_in_turn() at caller: Caller {
        let first: Store = caller.(get_store(context, 0));
        let second: Store = caller.(get_store(context, 1));
        caller.(()) -> second._: ();
        first.(()) -> caller._: ();
        second.(None)? -> caller._: () timeout (TIMEOUT) else {}
    }

    on request ask_within() at caller: Caller {
        within caller.(TIMEOUT) {
            let store: Store = caller.(get_store(context, 0));
            store.(None)? -> caller._: ();
        }
    }

    /// Only store 2 answers.
    on request gather() at caller: Caller {
        let stores: [Store] = caller.([0, 1, 2].iter().map(|&index| get_store(context, index)).collect());
        stores.((stores == get_store(context, 2)).then_some(()))? -> caller._: join () until all or timeout (TIMEOUT);
    }

    on request watch() at caller: Caller {
        caller.{ [0, 1].map(|index| get_store(context, index)).into_iter().for_each(|store| context.watch_leader(store)); }
        let store: Store = caller.(get_store(context, 2));
        caller.(()) -> store._: ();
        wait caller.(false) timeout (TIMEOUT) else {}
    }

    on request report() at caller: Caller {
        let store: Store = caller.(get_store(context, 0));
        caller.(vec![0; 400]) -> store._: Vec<u8>;
        store.{ self.report_count += 1; }
    }

    on request count_reports() -> usize at store: Store { return store.(self.report_count); }
}

fn run_ticks(simulation: &mut Simulation, tick_count: usize) {
    for _ in 0..tick_count {
        simulation.advance_clock();
        for (_, message) in simulation.run_machines() {
            let receiver = message.header.receiver;
            let node_index = receiver.get_group_index().or(receiver.get_node_index());
            _ = simulation
                .get_node(node_index.unwrap())
                .handle_message(message);
        }
    }
}

/// Starts the caller, and the first three stores. Each group has one node.
fn start_simulation() -> Simulation {
    let groups = [&[("caller", 1)][..], &[("store", 1); STORE_COUNT]].concat();
    let membership = Membership::new(&describe_system(), &groups).unwrap();
    let get_kind = |index| {
        if index == 0 {
            nodes::caller()
        } else {
            nodes::store()
        }
    };
    let parameters = [("Node.backlog_bytes", ParameterValue::Integer(1_000))];
    let mut simulation = Simulation::start(membership, get_kind, parameters, 0);
    (4..=STORE_COUNT).for_each(|index| simulation.kill_node(index));
    while (1..4).any(|index| simulation.get_node(index).get_leadership().is_none()) {
        run_ticks(&mut simulation, 1);
    }
    simulation
}

/// Lists the stores whose change of leader ends `request`.
fn list_expiring_stores<C: pavane::Call>(request: C) -> Vec<usize> {
    let mut simulation = start_simulation();
    let mut indices = vec![0, 1, 2, 3, 64];
    indices.retain(|&index| {
        let token = simulation.send_request(0, &request);
        run_ticks(&mut simulation, 50);
        assert!(simulation.take_response::<C>(token).is_none());
        let store = Member::from_group(1 + index);
        simulation.get_node(0).handle_input(Input::LeaderChange {
            group: store,
            delivered_headers: &[],
        });
        run_ticks(&mut simulation, 2);
        simulation.take_response::<C>(token).is_some()
    });
    indices
}

#[test]
fn only_the_sender_of_a_receive_expires_its_timeout() {
    assert_eq!(list_expiring_stores(ask_in_turn::Request {}), [1]);
}

#[test]
fn no_change_of_leader_interrupts_a_within() {
    assert_eq!(list_expiring_stores(ask_within::Request {}), [0; 0]);
}

#[test]
fn only_a_member_that_has_not_replied_expires_the_timeout_of_a_gather() {
    assert_eq!(list_expiring_stores(gather::Request {}), [0, 1]);
}

#[test]
fn each_watched_group_expires_the_timeout_of_a_wait_after_a_send() {
    assert_eq!(list_expiring_stores(watch::Request {}), [0, 1]);
}

#[test]
fn messages_without_a_write_or_an_output_leave_no_backlog() {
    let mut simulation = start_simulation();
    for _ in 0..10 {
        simulation.send_request(0, &report::Request {});
        run_ticks(&mut simulation, 5);
    }
    let token = simulation.send_request(1, &count_reports::Request {});
    run_ticks(&mut simulation, 50);
    assert_eq!(
        simulation.take_response::<count_reports::Request>(token),
        Some(Ok(10))
    );
}
