//! Values of the context that depend on the clock, the disk or the load.

mod variants;

use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::assert_all_engines_fail;
use crate::support::assert_passes;

const SECOND: Duration = Duration::from_secs(1);

choreography! {
    protocol Timing;

    role Peer[] { value: u8, durable last_token: Cell<Vec<u8>>, durable log: SpillSequence<()> }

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

    on request arm_timer(has_hint: bool) at peer: Peer {
        peer.{
            Timer::create_timers(self, context, move |_, context| {
                let is_skipped = has_hint && context.is_stopping();
                [SECOND * 2 - context.draw_duration(SECOND, SECOND * 3) * u32::from(!is_skipped)]
            });
        }
    }

    on request write_when_due(value: u8) at peer: Peer {
        peer.{ self.value = value; }
        wait peer.(context.is_batch_due(context.get_member()));
        peer.{ assert_eq!(self.value, value); }
    }

    on request wait_for_slow_disk() at peer: Peer {
        wait peer.(context.get_sync_delay() > SECOND);
    }

    on request compare_hints(hint_index: u8) at peer: Peer {
        peer.{
            let peers = context.list_group();
            assert!(match hint_index {
                0 => context.get_rank() != Some(1),
                1 => context.is_stopping() == context.is_disconnected(peer),
                2 => context.is_stopping() == context.get_sync_delay().is_zero(),
                3 => {
                    let index = self.log.push((), vec![1].into());
                    self.log.poll_payload(index, context).is_ready()
                }
                _ => peers.map_members(|member| context.is_disconnected(member)).count_values(|&flag| flag) != 1,
            });
        }
    }

    on request wait_for_mixed_hints() at peer: Peer {
        wait peer.(context.is_stopping() && !context.is_disconnected(peer));
    }

    on request issue_token() at peer: Peer {
        peer.{
            let token = pavane::encode(&context.get_boot_nonce());
            assert!(token >= *self.last_token);
            self.last_token.set(token);
        }
    }
}

impl pavane::Gauges for Peer {
    fn list_gauges(&self) -> Vec<pavane::Gauge> {
        vec![("ratio", 1000 / u64::from(u8::MAX - self.value))]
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
fn the_durations_of_timers_are_computed_with_every_sample_and_hint() {
    for has_hint in [false, true] {
        let scenario = create_nodes().add_request("peer", arm_timer::Request { has_hint });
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

#[test]
fn flags_and_ranks_vary_independently() {
    for hint_index in 0..5 {
        let scenario = Scenario::new("hints")
            .add_groups(nodes::peer(), 1, 3)
            .add_request("peer", compare_hints::Request { hint_index });
        assert_all_engines_fail(describe_system(), &scenario, ViolationKind::Panic);
    }
    let scenario = create_nodes()
        .add_request("peer", wait_for_mixed_hints::Request {})
        .allow_deadlock();
    assert_all_engines_fail(describe_system(), &scenario, ViolationKind::Nondeterminism);
}

#[test]
fn gauges_are_evaluated_between_the_steps_of_the_setup() {
    let scenario = [u8::MAX, 0]
        .into_iter()
        .fold(create_nodes(), |scenario, value| {
            scenario.add_setup(Setup::request("peer", write_when_due::Request { value }))
        });
    assert_all_engines_fail(describe_system(), &scenario, ViolationKind::Panic);
}

#[test]
fn a_panic_of_a_gauge_is_a_violation() {
    let scenario = create_nodes().add_request("peer", write_when_due::Request { value: u8::MAX });
    assert_all_engines_fail(describe_system(), &scenario, ViolationKind::Panic);
}

#[test]
fn the_report_prints_the_bounds_on_what_a_step_read() {
    let scenario = create_nodes().add_request("peer", pause::Request { is_random: true });
    let text = format!("{:#}", assert_passes(describe_system(), scenario));
    assert!(text.contains("timing samples <= 3"), "{text}");
}
