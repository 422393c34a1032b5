//! Which callers of a replicated role a change of its leader interrupts.

use pavane::prelude::*;
use pavane_core::{Input, Membership};
use pavane_simulation::Simulation;

choreography! {
    protocol Calls;
    use protocol replicated_log::ReplicatedLog;
    use role replicated_log::Leader;
    use role replicated_log::Replica;

    role Caller {}
    role Callee {}
    node caller { Caller }
    node callee { Leader, Replica, replicated Callee }

    on request ping() -> bool at caller: Caller {
        let callee: Callee = caller.(context.get_single_member::<Callee>());
        caller.(true) -> callee.value: bool;
        callee.(value) -> caller.reply: bool timeout (Duration::from_secs(60)) else { return caller.(false); }
        return caller.(reply);
    }
}

#[test]
fn only_requests_that_missed_the_new_leader_time_out() {
    let membership = Membership::new(&describe_system(), &[("caller", 1), ("callee", 3)]).unwrap();
    let get_kind = |index| {
        if index == 0 {
            nodes::caller()
        } else {
            nodes::callee()
        }
    };
    let mut simulation = Simulation::start(membership, get_kind, [], 0);
    (1..4).for_each(|index| simulation.kill_node(index));
    let tokens = [(); 2].map(|()| simulation.send_request(0, &ping::Request {}));
    let headers = Vec::from_iter(
        simulation
            .run_machines()
            .into_iter()
            .map(|(_, message)| message.header),
    );
    let changes = [
        (&headers[1..], [Some(Ok(false)), None]),
        (&[], [None, Some(Ok(false))]),
    ];
    for (delivered_headers, expected) in changes {
        simulation.get_node(0).handle_input(Input::LeaderChange {
            group: headers[0].receiver,
            delivered_headers,
        });
        simulation.advance_clock();
        simulation.run_machines();
        assert_eq!(
            tokens.map(|token| simulation.take_response::<ping::Request>(token)),
            expected
        );
    }
}
