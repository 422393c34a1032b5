//! A group in the rollout of a build that adds a durable procedure.

use std::time::Duration;

use pavane_core::Membership;
use pavane_simulation::Simulation;

macro_rules! define_build {
    ($name:ident, $($items:tt)*) => {
        mod $name {
            use pavane::prelude::*;

            choreography! {
                protocol Jobs;
                use protocol replicated_log::ReplicatedLog;
                use role replicated_log::Leader;
                use role replicated_log::Replica;

                role Store[] { durable is_open: Cell<bool>, durable job_count: Cell<u64> }
                node store { Leader, Replica, replicated Store }

                $($items)*
            }
        }
    };
}

define_build!(old,
    on request count_jobs() -> u64 at store: Store { return store.(*self.job_count); }
);
define_build!(new,
    on request count_jobs() -> u64 at store: Store { return store.(*self.job_count); }
    on request open_gate() at store: Store { store.{ *self.is_open = true; } }
    durable on request run_job() at store: Store {
        wait store.(*self.is_open);
        store.{ *self.job_count += 1; }
    }
);

/// The only replica with the new build.
const NEW_INDEX: usize = 2;

fn run_until(simulation: &mut Simulation, mut is_done: impl FnMut(&mut Simulation) -> bool) {
    let deadline = simulation.now + Duration::from_secs(120);
    while !is_done(simulation) {
        assert!(simulation.now < deadline, "the condition never held");
        simulation.advance_clock();
        for (_, message) in simulation.run_machines() {
            let index = message.header.receiver.get_node_index().unwrap();
            if let Some(node) = &mut simulation.machines[index].node {
                _ = node.handle_message(message);
            }
        }
    }
}

fn find_leader(simulation: &Simulation) -> Option<usize> {
    let mut nodes = simulation
        .machines
        .iter()
        .map(|machine| machine.node.as_ref());
    nodes.position(|node| node.is_some_and(|node| node.get_leadership().is_some()))
}

/// Repeats `request` at the new replica until it succeeds.
fn call_new_replica<C: pavane::Call>(simulation: &mut Simulation, request: &C) -> C::Response {
    loop {
        run_until(simulation, |simulation| {
            find_leader(simulation) == Some(NEW_INDEX)
        });
        let token = simulation.send_request(NEW_INDEX, request);
        run_until(simulation, |simulation| {
            simulation.responses.contains_key(&token)
        });
        if let Some(Ok(response)) = simulation.take_response::<C>(token) {
            return response;
        }
    }
}

#[test]
fn old_replica_leaves_the_leadership_to_a_build_that_has_the_stored_procedure() {
    for seed in 0..4 {
        let membership = Membership::new(&new::describe_system(), &[("store", 3)]).unwrap();
        let get_kind = |index| match index {
            NEW_INDEX => new::nodes::store(),
            _ => old::nodes::store(),
        };
        let simulation = &mut Simulation::start(membership, get_kind, [], seed);
        for index in 0..3 {
            simulation.machines[index].rank = Some((NEW_INDEX - index) as u32);
            simulation.restart_node(index);
        }
        call_new_replica(simulation, &new::count_jobs::Request {});
        simulation.send_request(NEW_INDEX, &new::run_job::Request {});
        call_new_replica(simulation, &new::count_jobs::Request {});

        simulation.kill_node(NEW_INDEX);
        run_until(simulation, |simulation| {
            (0..NEW_INDEX).any(|index| {
                let problem = simulation.get_node(index).get_status().get_problem();
                problem.is_some_and(|text| text.contains("`run_job`"))
            })
        });
        assert_eq!(find_leader(simulation), None);

        simulation.machines[NEW_INDEX].rank = Some(3);
        simulation.start_node(NEW_INDEX);
        let start_time = simulation.now;
        assert_eq!(
            call_new_replica(simulation, &new::count_jobs::Request {}),
            0
        );
        assert!(simulation.now < start_time + Duration::from_secs(5));

        // The better ranks of the old replicas do not keep taking the leadership away.
        let (end_time, mut counts) = (simulation.now + Duration::from_secs(20), [0, 0]);
        run_until(simulation, |simulation| {
            counts[usize::from(find_leader(simulation).is_some())] += 1;
            simulation.now > end_time
        });
        assert!(
            counts[0] * 20 < counts[1],
            "ticks without and with a leader: {counts:?}"
        );

        call_new_replica(simulation, &new::open_gate::Request {});
        assert_eq!(
            call_new_replica(simulation, &new::count_jobs::Request {}),
            1
        );
        simulation.kill_node(NEW_INDEX);
        run_until(simulation, |simulation| find_leader(simulation).is_some());
    }
}
