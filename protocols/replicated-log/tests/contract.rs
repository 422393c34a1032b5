//! The log must do nothing that `run_unreplicated` omits, since scenarios check replicated roles without it.
//!
//! The role records each of its steps, so its history determines the state of any other role. An unreduced
//! search without the log lists every history, and every order of requests and responses. The log must add none.

use pavane::checker::prelude::*;
use pavane::checker::run::{CheckArguments, ScenarioReport, Verdict};
use pavane::prelude::*;
use replicated_log::{bootstrap_log, configure_log};
use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

/// A step that has changed the role.
#[pavane::data(json)]
#[derive(PartialOrd, Ord)]
pub struct Step {
    value: u8,
    /// Whether the role had lost its volatile fields before it.
    is_first_of_leader: bool,
}

choreography! {
    protocol Histories;
    use protocol replicated_log::ReplicatedLog;
    use role replicated_log::Leader;
    use role replicated_log::Replica;

    role Gateway {}
    role Recorder {
        durable history: Cell<Vec<Step>>,
        durable last_term: Cell<u64>,
        has_appended: bool,
    }
    node gateway { Gateway }
    node recorder { Leader, Replica, replicated Recorder }

    /// Appends `value`, if there is one, and returns the history.
    on request exchange(value: Option<u8>) -> Vec<Step> at gateway: Gateway {
        let recorder: Recorder = gateway.(context.get_single_member::<Recorder>());
        gateway.(value) -> recorder.value: Option<u8>;
        recorder.(self.record_step(value, context)) -> gateway.history: Vec<Step>;
        return gateway.(history);
    }
}

impl Recorder {
    fn record_step(&mut self, value: Option<u8>, context: &Context) -> Vec<Step> {
        let (term, last_term) = (context.get_term().expect("a role leads"), *self.last_term);
        let is_first_of_leader = !self.has_appended;
        assert!(
            term >= last_term && (term > last_term) == is_first_of_leader,
            "term {term} follows {last_term}, and is_first_of_leader is {is_first_of_leader}"
        );
        if let Some(value) = value {
            self.has_appended = true;
            self.last_term.set(term);
            self.history.push(Step {
                value,
                is_first_of_leader,
            });
        }
        self.history.to_vec()
    }
}

/// The arrivals of requests, which have no history, and their responses, in real-time order.
type Exchanges = Vec<(Option<u8>, Option<Vec<Step>>)>;

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Outcome {
    /// A state of the role, which need not be committed.
    History(Vec<Step>),
    Exchanges(Exchanges),
}

/// Checks `scenario` with one concurrent request for each of `values`. Each outcome must satisfy `accept_outcome`.
fn check_outcomes(
    scenario: Scenario,
    values: &[Option<u8>],
    accept_outcome: impl Fn(Outcome) -> bool + Clone + Send + Sync + 'static,
) -> ScenarioReport {
    let accept_history = accept_outcome.clone();
    let requests = values.iter().map(|&value| exchange::Request { value });
    let scenario = requests
        .fold(scenario, |scenario, request| {
            scenario.add_request("gateway", request)
        })
        .add_nodes(nodes::gateway(), 1)
        .allow_deadlock()
        .allow_sampled_variants()
        .add_node_invariant("the history is allowed", move |node| {
            (node.get_role::<Recorder>())
                .is_none_or(|recorder| accept_history(Outcome::History(recorder.history.to_vec())))
        })
        .add_monitor(
            "the responses are allowed",
            move |exchanges: &mut Exchanges, observation| {
                let request = observation.get_request::<exchange::Request>();
                exchanges.extend(request.map(|request| (request.value, None)));
                let response = observation.get_response::<exchange::Request>();
                exchanges.extend(response.map(|(request, steps)| (request.value, Some(steps))));
                (accept_outcome(Outcome::Exchanges(exchanges.clone())).then_some(()))
                    .ok_or_else(|| format!("the contract has no execution with {exchanges:?}"))
            },
        );
    let arguments = CheckArguments {
        threads: Some(2),
        quiet: true,
        trace_directory: Some(env!("CARGO_TARGET_TMPDIR").into()),
        ..CheckArguments::default()
    };
    let checker = Checker::new("contract", describe_system(), &[scenario]);
    let reports = checker.check_scenarios(&arguments, |_| {});
    reports.expect("the scenario is valid").remove(0)
}

/// Checks `log_scenario` against the outcomes that the contract has with `failover_count` failovers.
fn check_contract(
    log_scenario: Scenario,
    values: &[Option<u8>],
    failover_count: usize,
) -> ScenarioReport {
    let scenario = Scenario::new("without-the-log")
        .set_engine(Engine::Oracle)
        .add_groups(nodes::recorder(), 1, 1)
        .run_unreplicated("recorder")
        .allow_restarts("recorder", failover_count, &[Disk::Intact]);
    let outcomes = Arc::new(Mutex::new(BTreeSet::new()));
    let recorded_outcomes = Arc::clone(&outcomes);
    let report = check_outcomes(scenario, values, move |outcome| {
        recorded_outcomes.lock().unwrap().insert(outcome);
        true
    });
    assert_eq!(report.result, Verdict::Passed, "{report}");
    let outcomes = Arc::new(std::mem::take(&mut *outcomes.lock().unwrap()));
    check_outcomes(log_scenario, values, move |outcome| {
        outcomes.contains(&outcome)
    })
}

fn create_log_scenario(name: &str, election_count: usize) -> Scenario {
    configure_log(Scenario::new(name))
        .set_engine(Engine::Decoupled)
        .set_parameter("use_pre_vote", false)
        .add_groups(nodes::recorder(), 1, 3)
        .add_setup(bootstrap_log(Target::group("recorder", 0)))
        .limit_starts("elect", election_count)
        .limit_starts("catch_up", 0)
        .limit_starts("rejoin", 0)
}

fn assert_contract_holds(scenario: Scenario, values: &[Option<u8>], failover_count: usize) {
    let report = check_contract(scenario, values, failover_count);
    assert_eq!(report.result, Verdict::Passed, "{report}");
}

#[test]
fn an_election_during_two_writes_is_a_failover() {
    assert_contract_holds(create_log_scenario("writes", 1), &[Some(1), Some(2)], 1);
}

#[test]
fn an_election_during_a_write_and_a_read_is_a_failover() {
    assert_contract_holds(create_log_scenario("read", 1), &[Some(1), None], 1);
}

#[test]
fn two_elections_are_two_failovers() {
    assert_contract_holds(create_log_scenario("elections", 2), &[Some(1), None], 2);
}

#[test]
fn a_recovery_after_restarts_is_a_failover() {
    let scenario = create_log_scenario("recovery", 0)
        .allow_restarts_per_node("recorder", 1, &[Disk::Intact])
        .limit_starts("recover", 1);
    assert_contract_holds(scenario, &[Some(1), Some(2)], 1);
}

#[test]
fn an_election_is_outside_a_contract_without_failovers() {
    let report = check_contract(create_log_scenario("control", 1), &[Some(1), Some(2)], 0);
    assert_eq!(report.result, Verdict::Violation, "{report}");
    assert!(report.to_string().contains("allowed"), "{report}");
}
