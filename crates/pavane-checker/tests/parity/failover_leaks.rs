//! A leader that has loaded a frame from the log interrupts only that frame's current iteration.

use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::support::{assert_fails, assert_passes};

choreography! {
    protocol Iterations;

    role Source {}
    role Sink {}
    /// Stands in for a replicated log of one node.
    role ManualLog { term: u64, commit_count: u64, is_stopped: bool }

    node source { ManualLog, replicated Source }
    node sink { Sink }

    on request begin_term() at log: ManualLog {
        log.{ self.term = 1; context.get_port_mut().start_role(1); }
    }

    /// The role's stop directly follows the commit of the last iteration's entry.
    on condition commit at log: ManualLog when (context.get_port().has_batch()) {
        log.{
            let port = context.get_port_mut();
            self.commit_count += u64::from(!port.take_batch().is_empty());
            port.commit_batch(self.commit_count);
            if self.term == 1 && !port.get_summary().is_empty() {
                (self.term, self.is_stopped) = (2, true);
                port.stop_role();
            }
        }
    }

    /// Between the two steps the node has no frame of `Source`, like a follower.
    on condition elect at log: ManualLog when (self.is_stopped) {
        log.{ self.is_stopped = false; context.get_port_mut().start_role(2); }
    }

    /// Only the sink waits for ever, so no region around it expires.
    procedure withhold_message() at source: Source {
        let sink: Sink = source.(context.get_single_member::<Sink>());
        source.(()) -> sink._: ();
        source.(None)? -> sink._: ();
    }

    /// No iteration can follow the second, so the frame has no loop index in its `scope`.
    durable on request withhold(leaking_index: u8) at source: Source {
        let mut index: u8 = source.(0);
        loop {
            source.{ index += 1; }
            scope source.(context.get_term() == Some(1)) {
                if source.(index == leaking_index) {
                    call withhold_message() at source;
                }
                if source.(index == 1) {
                    continue;
                }
                source.{ context.set_summary(&true); }
                wait source.(false);
            }
            break;
        }
    }
}

fn create_scenario(leaking_index: u8) -> Scenario {
    Scenario::new("iterations")
        .add_nodes(nodes::source(), 1)
        .add_nodes(nodes::sink(), 1)
        .add_setup(Setup::request("source", begin_term::Request {}))
        .add_request("source", withhold::Request { leaking_index })
}

#[test]
fn an_interruption_after_a_failover_does_not_hide_the_leak_of_an_earlier_iteration() {
    assert_fails(
        describe_system(),
        create_scenario(1),
        ViolationKind::LeakedFrame,
    );
}

#[test]
fn an_interruption_after_a_failover_may_leave_the_names_of_its_iteration() {
    assert_passes(describe_system(), create_scenario(2));
}
