//! The time of a start is a clock, which the variants of a search vary.

use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::support::{assert_fails, assert_passes};

choreography! {
    protocol Starts;

    role Server { durable start_time_ms: Cell<Option<u64>>, interval_ms: Option<i64> }

    node server { Server }

    on start measure_interval at server: Server {
        server.{
            let time_ms = context.get_recovery().start_time_ms;
            self.interval_ms = self.start_time_ms.replace(time_ms).map(|earlier_ms| time_ms as i64 - earlier_ms as i64);
        }
    }
}

mod late_draws {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    choreography! {
        protocol LateDraws;

        role Server { durable start_time_ms: Cell<u64> }

        node server { Server }

        /// Only a start with an earlier time draws, and the first variants have none.
        on start compare_draws at server: Server {
            server.{
                let time_ms = context.get_recovery().start_time_ms;
                if time_ms < std::mem::replace(&mut *self.start_time_ms, time_ms) {
                    let delay = context.draw_duration(SECOND, 2 * SECOND);
                    assert_eq!(delay, context.draw_duration(SECOND, 2 * SECOND));
                }
            }
        }
    }

    #[test]
    fn durations_that_only_a_later_variant_reads_are_independent() {
        let scenario = Scenario::new("late-draws")
            .add_nodes(nodes::server(), 1)
            .allow_restarts("server", 1, &[Disk::Intact]);
        for scenario in [scenario.clone(), scenario.allow_sampled_variants()] {
            assert_fails(describe_system(), scenario, ViolationKind::Panic);
        }
    }
}

fn create_scenario(is_expected: fn(i64) -> bool) -> Scenario {
    Scenario::new("starts")
        .add_nodes(nodes::server(), 1)
        .allow_restarts("server", 1, &[Disk::Intact])
        .add_node_invariant("the interval is expected", move |node| {
            (node.get_role::<Server>())
                .is_none_or(|server| server.interval_ms.is_none_or(is_expected))
        })
}

#[test]
fn a_restart_can_be_much_later_slightly_later_or_earlier() {
    let predicates: [fn(i64) -> bool; 3] = [
        |interval_ms| interval_ms < 3_600_000,
        |interval_ms| !(1..100).contains(&interval_ms),
        |interval_ms| interval_ms >= 0,
    ];
    for is_expected in predicates {
        assert_fails(
            describe_system(),
            create_scenario(is_expected),
            ViolationKind::Invariant,
        );
    }
}

#[test]
fn map_recoveries_decides_the_times_of_its_kind() {
    let scenario = create_scenario(|interval_ms| interval_ms == 7).map_recoveries(
        "server",
        |count, recovery| {
            vec![pavane::Recovery {
                start_time_ms: 7 * u64::from(count),
                ..recovery
            }]
        },
    );
    assert_passes(describe_system(), scenario);
}
