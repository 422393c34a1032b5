//! Wrong or missing verdicts that the known issues list.

use pavane::checker::prelude::*;
use pavane::checker::run::Verdict;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::support::{assert_fails, check_with};

const SECOND: Duration = Duration::from_secs(1);

choreography! {
    protocol OpenBugs;

    role Server { round_count: u64 }

    node server { Server }

    /// One of the choices fails if two durations of one step differ.
    on request compare_draws() at server: Server {
        let choice: usize = server.(context.choose(2_000));
        yield server;
        assert server.(choice != 1_234 || draw_delay(context) == draw_delay(context));
    }

    on request wait_for_ever() at server: Server {
        wait server.(false);
    }

    on timer start_round at server: Server every (Duration::from_millis(1)) {
        server.{ self.round_count += 1; }
    }
}

fn draw_delay(context: &mut Context) -> Duration {
    context.draw_duration(SECOND, 2 * SECOND)
}

fn create_scenario(request: impl pavane::Call) -> Scenario {
    Scenario::new("open-bugs")
        .add_nodes(nodes::server(), 1)
        .add_request("server", request)
}

#[test]
fn a_required_variant_finds_what_the_samples_miss() {
    let scenario = create_scenario(compare_draws::Request {}).require_variants(1);
    assert_fails(describe_system(), scenario, ViolationKind::Panic);
}

/// The variant exceeds its budget of transitions, so it gets one random schedule.
#[test]
#[should_panic(expected = "sampled: durations")]
fn a_sampled_variant_is_no_pass() {
    let (report, _) = check_with(
        describe_system(),
        create_scenario(compare_draws::Request {}),
        |_| {},
    );
    assert_ne!(report.result, Verdict::Passed, "{report}");
}

/// The step limit of the continuation precedes the progress deadline, and no state repeats.
#[test]
#[should_panic(expected = "INCOMPLETE")]
fn endless_rounds_without_progress_are_a_violation() {
    let scenario =
        create_scenario(wait_for_ever::Request {}).require_progress_with_all_procedures();
    assert_fails(describe_system(), scenario, ViolationKind::Progress);
}
