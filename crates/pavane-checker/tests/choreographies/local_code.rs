//! Local code that fails, hangs or is not deterministic.

use std::collections::HashSet;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::SystemTime;

use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::support::{assert_fails, assert_passes, check_with};

static COUNTER: AtomicU64 = AtomicU64::new(0);

/// Keeps the left operand, which is not commutative.
#[pavane::data]
pub struct First(u8);

impl Join for First {
    fn join(self, _: Self) -> Self {
        self
    }
}

choreography! {
    protocol LocalCode;

    role Front { parameter credit: u64 = 1 }
    role Worker[] { value: u64 }

    node front { Front }
    node worker { Worker }

    on request compute(behaviour: String) at front: Front {
        let workers: [Worker] = front.(context.list_members::<Worker>());
        front.(behaviour) -> workers.behaviour: String;
        workers.{ self.value = compute_value(&behaviour); }
    }

    on request draw() -> u8 at front: Front {
        let first: u8 = choose front.(vec![0, 1]);
        let second: u8 = choose front.(vec![0, 2, 4]);
        assert front.(first + second != 5, "both choices took their last option");
        return front.(first + second);
    }

    on request spend_credit() at front: Front {
        front.{ self.credit -= 1; }
    }

    on request poll() at front: Front {
        let workers: [Worker] = front.(context.list_members::<Worker>());
        front.(()) -> workers._: ();
        workers.(First(context.choose(2) as u8)) -> front._: join First until all;
    }
}

fn compute_value(behaviour: &str) -> u64 {
    match behaviour {
        "counter" => COUNTER.fetch_add(1, Ordering::Relaxed),
        "clock" => {
            // Two readings differ even where the clock is coarse.
            let start = SystemTime::now();
            let later = std::iter::repeat_with(SystemTime::now)
                .find(|now| *now != start)
                .unwrap_or(start);
            later
                .duration_since(SystemTime::UNIX_EPOCH)
                .map_or(0, |time| time.as_nanos() as u64)
        }
        "hash table" => HashSet::<u64>::from_iter(0..64)
            .iter()
            .fold(0, |hash, value| hash.wrapping_mul(31).wrapping_add(*value)),
        "panic" => panic!("the value is out of range"),
        "hang" => loop {
            std::thread::park();
        },
        _ => 1,
    }
}

fn create_nodes() -> Scenario {
    Scenario::new("local-code")
        .add_nodes(nodes::front(), 1)
        .add_nodes(nodes::worker(), 2)
}

fn create_scenario(behaviour: &str) -> Scenario {
    create_nodes().add_request(
        "front",
        compute::Request {
            behaviour: behaviour.to_owned(),
        },
    )
}

#[test]
fn c9_nondeterminism_is_reported_with_its_step() {
    assert_passes(describe_system(), create_scenario("constant"));
    for behaviour in ["counter", "clock", "hash table"] {
        let text = assert_fails(
            describe_system(),
            create_scenario(behaviour),
            ViolationKind::Nondeterminism,
        );
        assert!(
            text.contains("2. worker#1 receives front#0 -> worker#1 compute"),
            "{text}"
        );
    }
}

#[test]
fn c12_a_panic_is_a_violation_with_a_trace() {
    let text = assert_fails(
        describe_system(),
        create_scenario("panic"),
        ViolationKind::Panic,
    );
    assert!(
        text.contains(
            "the value is out of range at pavane-checker/tests/choreographies/local_code.rs:"
        ),
        "{text}"
    );
}

#[test]
fn c12_a_step_that_never_returns_is_a_violation_with_a_trace() {
    let scenario = Scenario::new("hang")
        .add_nodes(nodes::front(), 1)
        .add_nodes(nodes::worker(), 1)
        .add_request(
            "front",
            compute::Request {
                behaviour: "hang".to_owned(),
            },
        );
    let (report, text) = check_with(describe_system(), scenario, |arguments| {
        arguments.step_timeout = Some(Duration::from_secs(2))
    });
    assert_eq!(
        report.violation.map(|violation| violation.kind),
        Some(ViolationKind::NonTermination)
    );
    assert!(text.contains("2. worker#1 receives"), "{text}");
}

#[test]
fn every_sequence_of_choices_is_explored() {
    let text = assert_fails(
        describe_system(),
        create_nodes().add_request("front", draw::Request {}),
        ViolationKind::Panic,
    );
    assert!(text.contains("chooses [1, 2] of [2, 3] options"), "{text}");
}

#[test]
fn a_join_that_depends_on_the_order_of_replies_is_a_violation() {
    assert_fails(
        describe_system(),
        create_nodes().add_request("front", poll::Request {}),
        ViolationKind::JoinLaw,
    );
}

#[test]
fn a_changed_parameter_is_a_violation() {
    let scenario = Scenario::new("parameter")
        .add_nodes(nodes::front(), 1)
        .add_nodes(nodes::worker(), 1)
        .add_request("front", spend_credit::Request {});
    let text = assert_fails(describe_system(), scenario, ViolationKind::Panic);
    assert!(text.contains("the parameter `Front.credit`"), "{text}");
}

mod late_steps {
    use std::sync::atomic::{AtomicU64, Ordering};

    use super::*;

    const WIDTH: usize = 330;

    static CALL_COUNT: AtomicU64 = AtomicU64::new(0);

    choreography! {
        protocol LateSteps;

        role Server { value: u64 }

        node server { Server }

        on request descend() at server: Server {
            let high: usize = server.(context.choose(WIDTH));
            yield server;
            let branch: usize = server.(high * WIDTH + context.choose(WIDTH));
            yield server;
            yield server;
            if server.(branch == WIDTH * WIDTH - 2) {
                server.{ self.value = CALL_COUNT.fetch_add(1, Ordering::Relaxed); }
            }
        }
    }

    #[test]
    fn decoupled_search_repeats_the_steps_of_over_200_000_node_states() {
        let scenario = Scenario::new("late")
            .set_engine(Engine::Decoupled)
            .add_nodes(nodes::server(), 1)
            .add_request("server", descend::Request {})
            .allow_deadlock();
        assert_fails(describe_system(), scenario, ViolationKind::Nondeterminism);
    }
}
