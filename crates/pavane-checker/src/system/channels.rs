//! Tests of whether a search may omit the channels of durable messages.
//!
//! Without channels, the simulated network delivers each durable message once, which takes far fewer
//! states. A node behaves the same as long as its flow control and its collector have no effect.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use pavane_core::{DEFAULT_MAILBOX_LIMIT, FrameId, FrameStatus, Member, encode};

use super::SystemMachine;
use super::encoding::Envelope;
use crate::random::list_schedule_steps;
use crate::scenario::Scenario;
use crate::search::SearchOptions;
use crate::semantics::{GlobalState, Semantics};
use crate::trace::TraceStep;
use crate::transitions::Transitions;

/// The description of the start of a sweep in a trace.
pub(super) const COLLECTION_TEXT: &str = "starts a sweep of the collector";

/// The number and the length of the schedules that are tested for an unreachable instance.
const SCHEDULE_COUNT: u64 = 256;
const SCHEDULE_STEP_LIMIT: usize = 400;

pub(super) fn get_instance_id(frame: FrameId) -> FrameId {
    FrameId { path: 0, ..frame }
}

/// Returns the scenario under which the search of `scenario` has recorded `steps`.
pub(crate) fn adapt_scenario_to_trace(scenario: &Scenario, steps: &[TraceStep]) -> Scenario {
    let has_collection = steps.iter().any(|step| step.description == COLLECTION_TEXT);
    match has_collection && scenario.limits.collections.is_none() {
        true => scenario.clone().limit_collections(1),
        false => scenario.clone(),
    }
}

impl SystemMachine {
    /// Returns whether a collector could run, but the scenario has no limit for it.
    pub(crate) fn can_add_collection(&self) -> bool {
        self.scenario.limits.collections.is_none() && self.plan.collection_budgets != 0
    }

    /// Returns whether the compiler has shown that some running frame or message can always reach each durable frame.
    /// That needs every durable message to arrive, and no cycle of calls with keys.
    pub fn is_collector_idle(&self) -> bool {
        let can_wait_for_ever = |part: &pavane_core::PartInfo| {
            let rule = &self.plan.procedures[&super::plan::get_procedure_key(part)];
            rule.can_be_durable && (rule.is_keyed || part.procedure.can_leave_names_waiting)
        };
        !self.list_parts().any(can_wait_for_ever)
            && !(self.plan.groups.iter()).any(|(_, rule)| rule.can_lose_disk())
    }

    /// Returns whether the collection of any frame can make room for another one.
    pub(crate) fn has_frame_limit(&self) -> bool {
        super::faults::has_node_parameter(&self.scenario, "frame_limit")
    }

    /// Returns a scenario that passes only if no execution leaves the collector an initiator to end.
    /// Returns `None` if a pass of this scenario shows that already, since such a frame is leaked.
    pub(crate) fn create_collector_probe(&self, has_checked_leaks: bool) -> Option<Scenario> {
        let mut rules = self.plan.procedures.values();
        let has_exempt_initiator = rules.any(|rule| rule.can_be_durable && rule.may_wait);
        let has_exempt_frame =
            has_exempt_initiator || self.has_exempt_permit.load(Ordering::Relaxed);
        (has_exempt_frame || !(has_checked_leaks && self.plan.layout.checks_quiescence)).then(
            || Scenario {
                is_collector_probe: true,
                allows_deadlock: false,
                ..self.scenario.clone()
            },
        )
    }

    /// Returns whether a random schedule ends with an initiator that only the collector can end.
    pub(crate) fn sample_unreachable_initiators(self: &Arc<Self>) -> bool {
        let transitions = Transitions::new(self.clone());
        let semantics = Semantics::new(&transitions);
        let options = SearchOptions {
            depth_limit: SCHEDULE_STEP_LIMIT,
            ..SearchOptions::default()
        };
        let run_schedule = |index| {
            let mut state = semantics.create_initial_state().ok()?;
            for step in list_schedule_steps(&transitions, &options, index).ok()? {
                let enabled = semantics.find_step(&state, step)?;
                semantics.apply_step(&mut state, &enabled).ok()?;
            }
            Some(state)
        };
        let mut states = (0..SCHEDULE_COUNT).filter_map(run_schedule);
        states.any(|state| self.has_unreachable_initiator(&transitions, &state))
    }

    /// Whether code could observe the collection of `status`. Only an initiator holds a request, a key or a
    /// slot in a `limit`. A frame with a permit counts as one, because that ends with it too.
    pub(super) fn is_passive_initiator(&self, index: usize, status: &FrameStatus<'_>) -> bool {
        let members = [
            Member::from_node(index),
            Member::from_group(self.plan.layout.nodes[index].group),
        ];
        status.is_passive
            && status.frame.is_some()
            && (members.contains(&status.id.origin) || status.has_permit)
    }

    fn has_unreachable_initiator(&self, transitions: &Transitions, state: &GlobalState) -> bool {
        let (mut initiated, mut running) = (BTreeSet::new(), BTreeSet::new());
        for (index, &id) in state.nodes.iter().enumerate() {
            self.read_node(index, &transitions.get_state(id).bytes, |_, node| {
                for status in node.list_frames().filter(|status| status.frame.is_some()) {
                    if !status.is_passive {
                        running.insert(get_instance_id(status.id));
                    } else if self.is_passive_initiator(index, &status) {
                        initiated.insert(get_instance_id(status.id));
                    }
                }
            });
        }
        !initiated.is_subset(&running)
    }

    /// Describes why flow control may have paused a sender in a search that saw `messages`.
    pub(super) fn find_mailbox_excess(
        &self,
        peak_in_flight: usize,
        messages: &mut dyn Iterator<Item = &[u8]>,
    ) -> Option<String> {
        if self.plan.duplicate_budgets.is_some() {
            return None;
        }
        let mut addresses = BTreeMap::<_, BTreeSet<_>>::new();
        for message in messages.filter_map(|bytes| Envelope::decode_message(bytes).into_message()) {
            let header = message.header;
            // The peak omits the messages of a member to itself.
            let can_accumulate =
                peak_in_flight > DEFAULT_MAILBOX_LIMIT || header.sender == header.receiver;
            if header.frame.is_durable() && can_accumulate {
                let key = (get_instance_id(header.frame), header.receiver.to_bits());
                addresses.entry(key).or_default().insert(encode(&header));
            }
        }
        let count = addresses.values().map(BTreeSet::len).max()?;
        (count > DEFAULT_MAILBOX_LIMIT).then(|| {
            format!(
                "a durable instance sends {count} messages to one member, so flow control \
                 (mailbox_limit = {DEFAULT_MAILBOX_LIMIT}) may pause it for ever; explore that with fewer \
                 messages and `set_parameter(\"Node.mailbox_limit\", 2)`"
            )
        })
    }
}
