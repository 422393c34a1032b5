//! The time of a start is a clock, which the variants of a search vary.

use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::support::{assert_fails, assert_passes, check_with};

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

mod repeated_draws {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    choreography! {
        protocol RepeatedDraws;

        role Server { durable start_time_ms: Cell<u64>, outcome: (usize, i8), parameter choice_count: usize = 1 }

        node server { Server }

        /// Each start draws, but only one with an earlier time compares the durations.
        on start compare_draws at server: Server {
            let time_ms: u64 = server.(context.get_recovery().start_time_ms);
            let is_earlier: bool = server.(time_ms < std::mem::replace(&mut *self.start_time_ms, time_ms));
            yield server;
            server.{
                let delay = context.draw_duration(SECOND, 2 * SECOND);
                let ordering = delay.cmp(&context.draw_duration(SECOND, 2 * SECOND));
                self.outcome = (context.choose(self.choice_count), ordering as i8);
                assert!(ordering.is_eq() || !is_earlier);
            }
        }
    }

    fn create_scenario(choice_count: i64) -> Scenario {
        Scenario::new("repeated-draws")
            .add_nodes(nodes::server(), 1)
            .set_parameter("choice_count", choice_count)
            .allow_restarts("server", 1, &[Disk::Intact])
    }

    #[test]
    fn each_required_variant_has_independent_durations() {
        for choice_count in [1, 200] {
            let scenario = create_scenario(choice_count).require_variants(15);
            assert_fails(describe_system(), scenario, ViolationKind::Panic);
        }
    }

    #[test]
    fn optional_variants_have_independent_durations_within_their_budget() {
        let scenario = create_scenario(1).allow_sampled_variants();
        assert_fails(describe_system(), scenario, ViolationKind::Panic);
    }

    /// At some sizes, all 15 variants fit into the budget only if those after the first have coupled durations.
    #[test]
    fn a_variant_with_coupled_durations_is_reported_as_a_sample() {
        let mut has_all_variants = false;
        for exponent in 0..9 {
            let scenario = create_scenario(1 << exponent).allow_sampled_variants();
            let (report, _) = check_with(describe_system(), scenario, |_| {});
            let has_limit = |name: &str, limit| {
                (report.bounds.iter()).any(|bound| bound.name == name && bound.limit == limit)
            };
            if report.violation.is_none() && has_limit("nonce assignments", 16) {
                assert!(report.to_string().contains("passed, sampled ("), "{report}");
                assert!(has_limit("independent timing values", 1), "{report}");
                has_all_variants = true;
            }
        }
        assert!(
            has_all_variants,
            "no `choice_count` passed with 15 variants"
        );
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
