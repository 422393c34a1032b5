//! A replicated role sends to itself through the router, so a failover can lose the message.

use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::support::{assert_fails, assert_passes};

choreography! {
    protocol Jobs;

    role Queue { durable open_count: Cell<u8> }
    role Log {}

    node queue { Log, replicated Queue }

    on start lead at log: Log {
        log.{ context.get_port_mut().start_role(1); }
    }

    on condition commit at log: Log when (context.get_port().is_running() && context.get_port().has_batch()) {
        log.{
            let port = context.get_port_mut();
            let index = port.get_applied_index() + u64::from(!port.take_batch().is_empty());
            port.commit_batch(index);
        }
    }

    on request submit() at queue: Queue {
        queue.{ *self.open_count += 1; }
        let worker: Queue = queue.(context.get_member());
        queue.(()) -> worker._: ();
        worker.{ *self.open_count -= 1; }
    }
}

#[test]
fn a_volatile_message_of_a_replicated_role_to_itself_can_be_lost() {
    let scenario = Scenario::new("jobs")
        .add_nodes(nodes::queue(), 1)
        .add_request("queue", submit::Request {})
        .require_progress(&[])
        .add_progress_goal(
            "no job is open",
            |node| Some(*node.get_role::<Queue>()?.open_count),
            |counts: &[u8]| counts == [0],
        );
    assert_passes(describe_system(), scenario.clone());
    assert_fails(
        describe_system(),
        scenario.allow_losses(1),
        ViolationKind::Progress,
    );
}
