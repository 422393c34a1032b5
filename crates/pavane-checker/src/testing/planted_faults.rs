//! Shows that the differential campaign notices unsound reductions.

use std::sync::Arc;

use super::campaign::Subject;
use super::differential::Explore;
use super::random_machine::create_random_machine;
use super::typed_machine::{Encoded, TypedMachine, TypedOutcome};
use crate::dpor::{self, PlantedFault};
use crate::machine::{Layout, MessageInfo, Readiness, StateInfo};
use crate::search::{Reductions, SearchOptions};
use crate::stateful;
use crate::violation::Violation;

const SEED_LIMIT: u64 = 2_000;

fn assert_caught(compare: impl Fn(u64, &Subject) -> Result<bool, String>) {
    let is_caught =
        |seed| Subject::new(seed).is_some_and(|subject| compare(seed, &subject).is_err());
    assert!(
        (0..SEED_LIMIT).any(is_caught),
        "the fault survived {SEED_LIMIT} seeds"
    );
}

fn assert_dpor_fault_caught(fault: PlantedFault) {
    let explore: Explore<'_> =
        &|transitions, options| dpor::explore_with_fault(transitions, options, fault);
    let options = SearchOptions {
        depth_limit: 200,
        ..SearchOptions::default()
    };
    assert_caught(|_, subject| subject.compare_engine(explore, &options));
}

#[test]
fn a_cache_hit_without_races_is_caught() {
    assert_dpor_fault_caught(PlantedFault::HitsWithoutRaces);
}

#[test]
fn a_cache_hit_that_ignores_the_sleep_set_is_caught() {
    assert_dpor_fault_caught(PlantedFault::AnySleepSetHits);
}

#[test]
fn independence_of_visible_steps_is_caught() {
    assert_dpor_fault_caught(PlantedFault::VisibleStepsCommute);
}

fn assert_stateful_fault_caught(fault: stateful::PlantedFault) {
    stateful::PLANTED_FAULT.set(Some(fault));
    // The engine may also notice the fault itself, when it rebuilds a trace.
    assert_caught(|_, subject| {
        let compare = || subject.compare_engine(&stateful::explore, &SearchOptions::default());
        crate::transitions::catch_panic(compare).map_err(|violation| violation.message)?
    });
    stateful::PLANTED_FAULT.set(None);
}

#[test]
fn trusting_that_a_no_op_stays_one_is_caught() {
    assert_stateful_fault_caught(stateful::PlantedFault::UnconfirmedStaleMessages);
}

#[test]
fn reusing_moves_whose_guards_fail_is_caught() {
    assert_stateful_fault_caught(stateful::PlantedFault::IgnoredGuards);
}

#[test]
fn deferring_views_without_checking_them_is_caught() {
    assert_stateful_fault_caught(stateful::PlantedFault::UncheckedDeferredViews);
}

#[test]
fn checking_the_views_of_only_one_twin_is_caught() {
    assert_stateful_fault_caught(stateful::PlantedFault::UnpairedTwins);
}

/// A false claim of a machine, which makes a reduction that trusts it unsound.
#[derive(Clone, Copy, PartialEq)]
enum FalseClaim {
    /// A message that cannot be received now is dead.
    LaterIsNever,
    /// A timeout does not read the replies of its gather.
    TimeoutsIgnoreReplies,
    /// All nodes are interchangeable.
    AllNodesAreSymmetric,
}

struct Misreported<M>(M, FalseClaim, Layout);

impl<M: TypedMachine> Misreported<M> {
    fn convert_outcomes(outcomes: Vec<TypedOutcome<M>>) -> Vec<TypedOutcome<Self>> {
        let convert = |TypedOutcome {
                           state,
                           messages,
                           events,
                           violation,
                           is_partial,
                       }: TypedOutcome<M>| {
            TypedOutcome {
                state,
                messages,
                events,
                violation,
                is_partial,
            }
        };
        outcomes.into_iter().map(convert).collect()
    }
}

impl<M: TypedMachine> TypedMachine for Misreported<M> {
    type State = M::State;
    type Message = M::Message;

    fn get_layout(&self) -> &Layout {
        &self.2
    }

    fn create_initial_state(&self) -> (Vec<M::State>, Vec<M::Message>) {
        self.0.create_initial_state()
    }

    fn inspect_state(&self, node: u8, state: &M::State) -> StateInfo {
        let mut info = self.0.inspect_state(node, state);
        if self.1 == FalseClaim::TimeoutsIgnoreReplies {
            info.actions
                .iter_mut()
                .for_each(|action| action.gather = None);
        }
        info
    }

    fn inspect_message(&self, message: &M::Message) -> MessageInfo {
        self.0.inspect_message(message)
    }

    fn classify_message(&self, node: u8, state: &M::State, message: &M::Message) -> Readiness {
        match self.0.classify_message(node, state, message) {
            Readiness::Later if self.1 == FalseClaim::LaterIsNever => Readiness::Never,
            readiness => readiness,
        }
    }

    fn run_action(&self, node: u8, state: M::State, action: usize) -> Vec<TypedOutcome<Self>> {
        Self::convert_outcomes(self.0.run_action(node, state, action))
    }

    fn deliver_message(
        &self,
        node: u8,
        state: M::State,
        message: M::Message,
    ) -> Vec<TypedOutcome<Self>> {
        Self::convert_outcomes(self.0.deliver_message(node, state, message))
    }

    fn observe_event(&self, observer: u8, event: u8) -> Result<u8, Violation> {
        self.0.observe_event(observer, event)
    }

    fn evaluate_views(&self, property: usize, views: &[u8]) -> bool {
        self.0.evaluate_views(property, views)
    }
}

/// The oracle trusts no claim, so it differs from the reduced search on the same machine.
fn assert_false_claim_caught(claim: FalseClaim) {
    let options = SearchOptions {
        reductions: Reductions::ALL,
        ..SearchOptions::default()
    };
    assert_caught(|seed, _| {
        let protocol = create_random_machine(seed).0;
        let mut layout = protocol.get_layout().clone();
        if claim == FalseClaim::AllNodesAreSymmetric {
            layout
                .nodes
                .iter_mut()
                .for_each(|node| node.symmetry_class = Some(0));
        }
        let subject =
            Subject::from_machine(Arc::new(Encoded(Misreported(protocol, claim, layout))));
        subject.map_or(Ok(false), |subject| {
            subject.compare_engine(&stateful::explore, &options)
        })
    });
}

#[test]
fn dropping_a_message_that_is_only_early_is_caught() {
    assert_false_claim_caught(FalseClaim::LaterIsNever);
}

#[test]
fn deferring_replies_past_a_timeout_is_caught() {
    assert_false_claim_caught(FalseClaim::TimeoutsIgnoreReplies);
}

#[test]
fn symmetry_between_different_roles_is_caught() {
    assert_false_claim_caught(FalseClaim::AllNodesAreSymmetric);
}
