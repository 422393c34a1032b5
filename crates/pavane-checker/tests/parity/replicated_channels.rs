//! Durable messages of a role that runs with its log, across a change of leader.

use pavane::checker::prelude::*;
use pavane::prelude::*;

use crate::support::assert_passes;

choreography! {
    protocol Terms;

    role Front {}
    role Counter { durable value: Cell<u8> }
    /// Stands in for a replicated log of one node.
    role ManualLog { term: u64, commit_count: u64 }

    node front { Front }
    node counter { ManualLog, replicated Counter }

    on request begin_term() at log: ManualLog {
        log.{
            self.term += 1;
            let port = context.get_port_mut();
            port.stop_role();
            port.start_role(self.term);
        }
    }

    on condition commit at log: ManualLog when (context.get_port().has_batch()) {
        log.{
            let port = context.get_port_mut();
            self.commit_count += u64::from(!port.take_batch().is_empty());
            port.commit_batch(self.commit_count);
        }
    }

    durable on request increment() at front: Front {
        let counter: Counter = front.(context.get_single_member::<Counter>());
        front.(()) -> counter._: ();
        counter.{ *self.value += 1; }
        counter.(*self.value) -> front.value: u8;
        assert front.(value == 1);
    }
}

fn create_scenario() -> Scenario {
    Scenario::new("terms")
        .add_nodes(nodes::front(), 1)
        .add_nodes(nodes::counter(), 1)
        .add_setup(Setup::request("counter", begin_term::Request {}))
        .add_request("counter", begin_term::Request {})
        .add_request("front", increment::Request {})
}

#[test]
fn a_message_whose_step_a_new_leader_lacks_is_received_again() {
    assert_passes(describe_system(), create_scenario());
    assert_passes(describe_system(), create_scenario().allow_duplicates(0));
}
