//! Values of the context that depend on the clock, the disk or the load.

use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::assert_all_engines_fail;
use crate::support::assert_passes;

const SECOND: Duration = Duration::from_secs(1);

choreography! {
    protocol Timing;

    role Peer { value: u8, durable last_token: Cell<Vec<u8>> }

    node peer { Peer }

    on request compare(source_index: u8) at peer: Peer {
        peer.{
            assert!(match source_index {
                0 => context.draw_duration(SECOND, SECOND * 3) < SECOND * 2,
                1 => context.get_sync_delay().is_zero(),
                _ => context.align_interval(SECOND) >= SECOND,
            });
        }
    }

    on request pause(is_random: bool) at peer: Peer {
        sleep peer.(if is_random { context.draw_duration(SECOND, SECOND * 3) } else { SECOND });
    }

    on request write_when_due(value: u8) at peer: Peer {
        peer.{ self.value = value; }
        wait peer.(context.is_batch_due(context.get_member()));
        peer.{ assert_eq!(self.value, value); }
    }

    on request wait_for_slow_disk() at peer: Peer {
        wait peer.(context.get_sync_delay() > SECOND);
    }

    on request issue_token() at peer: Peer {
        peer.{
            let token = pavane::encode(&context.get_boot_nonce());
            assert!(token >= *self.last_token);
            self.last_token.set(token);
        }
    }
}

fn create_nodes() -> Scenario {
    Scenario::new("timing").add_nodes(nodes::peer(), 1)
}

#[test]
fn a_step_that_compares_a_duration_runs_with_several_values() {
    for source_index in 0..3 {
        let scenario = create_nodes().add_request("peer", compare::Request { source_index });
        assert_all_engines_fail(describe_system(), &scenario, ViolationKind::Panic);
    }
}

#[test]
fn a_duration_that_only_delays_adds_no_transition() {
    let [fixed, random] = [false, true].map(|is_random| {
        let scenario = create_nodes().add_request("peer", pause::Request { is_random });
        assert_passes(describe_system(), scenario.set_engine(Engine::Oracle)).transition_count
    });
    assert_eq!(fixed, random);
}

#[test]
fn other_steps_run_while_a_batch_is_not_due() {
    let scenario = create_nodes()
        .add_request("peer", write_when_due::Request { value: 1 })
        .add_request("peer", write_when_due::Request { value: 2 });
    assert_all_engines_fail(describe_system(), &scenario, ViolationKind::Panic);
}

#[test]
fn a_condition_that_a_duration_enables_is_a_violation() {
    let scenario = create_nodes()
        .add_request("peer", wait_for_slow_disk::Request {})
        .allow_deadlock();
    assert_all_engines_fail(describe_system(), &scenario, ViolationKind::Nondeterminism);
}

#[test]
fn the_encoding_of_the_boot_nonce_does_not_grow() {
    let scenario = create_nodes()
        .add_request("peer", issue_token::Request {})
        .add_request("peer", issue_token::Request {})
        .allow_restarts("peer", 1, &[Disk::Intact]);
    assert_all_engines_fail(describe_system(), &scenario, ViolationKind::Panic);
}
