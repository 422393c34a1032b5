//! A value that Borsh refuses is a violation only where it also stops a node.

use pavane::checker::prelude::*;
use pavane::checker::run::Verdict;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::assert_all_engines_fail;
use crate::support::check_with;

choreography! {
    protocol Encodings;

    role Queue { commands: Vec<()> }
    role Meter { mean: f64, durable stored_mean: Cell<f64> }

    #[optional]
    node queue { Queue }
    node meter { Meter }

    on request set_field() at meter: Meter {
        meter.{ self.mean = f64::NAN; }
    }

    on request keep_variable() -> bool at meter: Meter {
        let mean: f64 = meter.(f64::NAN);
        yield meter;
        return meter.(mean.is_nan());
    }

    on request store_field() at meter: Meter {
        meter.{ self.stored_mean.set(f64::NAN); }
    }

    durable on request store_variable() -> bool at meter: Meter {
        let mean: f64 = meter.(f64::NAN);
        yield meter;
        return meter.(mean.is_nan());
    }
}

fn create_scenario() -> Scenario {
    Scenario::new("encodings").add_nodes(nodes::meter(), 1)
}

#[test]
fn a_volatile_value_without_an_encoding_leaves_the_search_incomplete() {
    let base = create_scenario;
    for (scenario, subject, cause) in [
        (
            base().add_nodes(nodes::queue(), 1),
            "`Queue.commands`",
            "zero-sized",
        ),
        (
            base().add_request("meter", set_field::Request {}),
            "`Meter.mean`",
            "NaN",
        ),
        (
            base().add_setup(Setup::request("meter", set_field::Request {})),
            "`Meter.mean`",
            "NaN",
        ),
        (
            base().add_request("meter", keep_variable::Request {}),
            "`keep_variable`",
            "NaN",
        ),
    ] {
        for engine in [
            Engine::Stateful,
            Engine::Dpor,
            Engine::Decoupled,
            Engine::Random,
        ] {
            let scenario = scenario.clone().set_engine(engine);
            let report = check_with(describe_system(), scenario, |_| {}).0;
            assert_eq!(report.result, Verdict::Incomplete, "{engine:?}: {report}");
            let reason = report.incomplete_reason.unwrap();
            assert!(
                reason.contains(subject) && reason.contains(cause),
                "{reason}"
            );
        }
    }
}

#[test]
fn a_durable_value_without_an_encoding_is_a_violation() {
    for scenario in [
        create_scenario().add_request("meter", store_field::Request {}),
        create_scenario().add_request("meter", store_variable::Request {}),
    ] {
        assert_all_engines_fail(describe_system(), &scenario, ViolationKind::Panic);
    }
}
