//! The verification of symmetry on a step with many outcomes, and across a checkpoint.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use pavane::borsh::{BorshDeserialize, BorshSerialize};
use pavane::checker::prelude::*;
use pavane::checker::run::check_machine;
use pavane::checker::search::{CheckpointOptions, Progress, SearchOptions};
use pavane::checker::system::SystemMachine;
use pavane::checker::transitions::Transitions;
use pavane::prelude::*;

static DECODING_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Counts how often the state of its node is decoded.
#[derive(Debug, Default, BorshSerialize)]
#[borsh(crate = "pavane::borsh")]
pub struct DecodingCounter;

impl BorshDeserialize for DecodingCounter {
    fn deserialize_reader<R: std::io::Read>(_: &mut R) -> std::io::Result<Self> {
        DECODING_COUNT.fetch_add(1, Ordering::Relaxed);
        Ok(Self)
    }
}

choreography! {
    protocol Renamings;

    role Chooser[] { choice: Option<(Member, usize)>, counter: DecodingCounter }
    role Reporter[] { count: u32 }

    node chooser { Chooser }
    node reporter { Reporter }

    on request choose_option(option_count: usize) at chooser: Chooser {
        chooser.{
            let member = context.choose_member(&context.list_members::<Chooser>());
            self.choice = Some((member, context.choose(option_count)));
        }
    }

    on request report_member() at reporter: Reporter {
        while reporter.(self.count < 40) {
            reporter.{ self.count += 1; }
            emit reporter.((self.count, context.get_member()));
            yield reporter;
        }
    }
}

/// Returns whether the search is complete, whether it has refuted symmetry, and whether it has resumed.
fn run_search(scenario: &Scenario, options: &SearchOptions) -> [bool; 3] {
    let machine = SystemMachine::new(&describe_system(), scenario, &[]).unwrap();
    let transitions = Transitions::new(Arc::new(machine));
    transitions.enable_symmetry_verification(Engine::Stateful, options);
    let exploration = check_machine(&transitions, Engine::Stateful, options);
    assert!(exploration.counterexample.is_none());
    [
        exploration.incomplete_reason.is_none(),
        transitions.get_asymmetry().is_some(),
        exploration.notes.concat().contains("resumed from"),
    ]
}

#[test]
fn the_verification_is_linear_in_the_outcomes_of_a_step() {
    let option_count = 1_000;
    let scenario = Scenario::new("choices")
        .add_nodes(nodes::chooser(), 2)
        .add_request("chooser", choose_option::Request { option_count });
    assert_eq!(
        run_search(&scenario, &SearchOptions::default()),
        [true, false, false]
    );
    let decoding_count = DECODING_COUNT.load(Ordering::Relaxed);
    assert!(
        decoding_count < 100 * option_count,
        "{decoding_count} decodings"
    );
}

#[test]
fn a_resumed_search_refutes_the_symmetry_of_a_monitor() {
    let scenario = Scenario::new("reports")
        .add_nodes(nodes::reporter(), 2)
        .add_request("reporter", report_member::Request {})
        .add_event_monitor(
            "text",
            |text: &mut String, &(count, member): &(u32, Member)| {
                *text = if count == 20 {
                    format!("{member:?}")
                } else {
                    String::new()
                };
                Ok(())
            },
        );
    let mut resumption_count = 0;
    for state_limit in 1..45 {
        let directory = tempfile::tempdir().unwrap();
        let create_options = |state_limit| SearchOptions {
            progress: Arc::new(Progress::with_state_limit(state_limit)),
            checkpoint: Some(CheckpointOptions {
                path: directory.path().join("checkpoint"),
                interval: Duration::from_secs(600),
                key: 0,
            }),
            ..SearchOptions::default()
        };
        run_search(&scenario, &create_options(state_limit));
        let [is_complete, is_refuted, has_resumed] =
            run_search(&scenario, &create_options(u64::MAX));
        assert!(is_refuted && !is_complete, "state_limit = {state_limit}");
        resumption_count += usize::from(has_resumed);
    }
    assert!(resumption_count > 0);
}
