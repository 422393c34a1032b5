//! What decoupled search needs to check deposed leaders apart from the other nodes.

use pavane_core::{Member, TriggerKind, encode};
use xxhash_rust::xxh3::xxh3_128;

use super::SystemMachine;
use super::encoding::{ClientRequest, Envelope, StateHeader};
use super::failover::Leadership;
use super::plan::{ProcedureKey, get_procedure_key};

impl SystemMachine {
    /// Whether a deposed leader of node `index` takes each message at most once, and affects nothing else. It ends
    /// a request as unknown, which is unobservable or else equals a broken connection.
    fn are_leaders_separable(&self, index: usize) -> bool {
        let (plan, scenario) = (&self.plan, &self.scenario);
        let is_end_observed = |request: &ClientRequest| {
            let occurrence = self.create_occurrence(request, None);
            let mut monitors = scenario
                .monitors
                .iter()
                .filter(|monitor| !monitor.is_linearizability);
            let has_successor = scenario.clients[request.client_index as usize]
                .requests
                .len()
                > request.request_index as usize + 1;
            (has_successor || monitors.any(|monitor| (monitor.is_interested)(&occurrence)))
                && !self.can_overtake_request(request)
        };
        let mut requests = scenario
            .clients
            .iter()
            .zip(0..)
            .flat_map(|(client, client_index)| {
                (0..client.requests.len() as u32).map(move |request_index| ClientRequest {
                    client_index,
                    request_index,
                    payload: Vec::new(),
                })
            });
        let has_target = |request: &ClientRequest| {
            let nodes = plan.list_target_nodes(&self.get_request(request).target);
            nodes.is_ok_and(|nodes| nodes.contains(&index))
        };
        plan.duplicate_budgets.is_none()
            && plan.unlimited_timers.is_empty()
            && !plan.has_disk_faults
            && !requests.any(|request| has_target(&request) && is_end_observed(&request))
    }

    /// See [`Machine::split_deposed_leaders`](crate::machine::Machine::split_deposed_leaders).
    pub(super) fn remove_deposed_leaders(
        &self,
        index: usize,
        state: &[u8],
    ) -> Option<(Vec<u8>, Vec<Vec<u8>>)> {
        self.plan.get_group(index).1.has_failovers.then_some(())?;
        let (mut header, body) = StateHeader::split_state(state);
        let Leadership::Successor(leaders) = std::mem::take(&mut header.leadership) else {
            return None;
        };
        let states = leaders.into_iter().map(|deposed| deposed.state);
        (self.are_leaders_separable(index))
            .then(|| ([&encode(&header), body].concat(), states.collect()))
    }

    /// Whether only requests start the instances in which the procedure `key` runs. `callees` are those being visited.
    fn has_request_roots(&self, key: ProcedureKey, callees: &[ProcedureKey]) -> bool {
        let name = format!("{}::{}", key.0, key.1);
        !self.plan.spawned_names.contains(key.1)
            && self.list_parts().all(|part| {
                let (own_key, kind) = (
                    get_procedure_key(part),
                    part.trigger.map(|trigger| trigger.kind),
                );
                if own_key == key {
                    return matches!(kind, None | Some(TriggerKind::Request(_)));
                }
                part.procedure.callees.iter().all(|callee| callee.0 != name)
                    || callees.contains(&own_key)
                    || self.has_request_roots(own_key, &[callees, &[key]].concat())
            })
    }

    /// Whether `origin` can run a name that another one has bound. As the member of a group, it gives each name that
    /// it binds an id from its own counter, so only the origin distinguishes those of two members.
    fn can_be_group_member(&self, origin: Member) -> bool {
        origin.get_node_index().is_none_or(|index| {
            let programs = self.plan.get_group(index).0.programs.iter();
            let mut parts = programs.flat_map(|program| program.list_all_parts());
            parts.any(|part| part.create.is_some())
        })
    }

    /// See [`Machine::identify_delivery`](crate::machine::Machine::identify_delivery).
    pub(super) fn compute_delivery_key(&self, bytes: &[u8]) -> Option<u128> {
        let key = match Envelope::decode_message(bytes) {
            Envelope::Message { message, .. } => {
                let ((part, point), header) = (self.find_point(&message)?, &message.header);
                // The number of a request identifies its instance, at whichever node it starts.
                let is_numbered = self.has_request_ids()
                    && !self.can_be_group_member(header.frame.origin)
                    && self.has_request_roots(get_procedure_key(part), &[]);
                let origin = (!is_numbered).then_some((header.frame.origin, header.frame.nonce));
                let sender = point.is_gather.then_some(header.sender);
                let receive = (header.part, header.point, &header.iteration, sender);
                encode(&(
                    0_u8,
                    origin,
                    header.frame.counter,
                    header.frame.path,
                    receive,
                ))
            }
            Envelope::Request(request)
            | Envelope::LateRequest(request)
            | Envelope::RepeatedRequest(request) => encode(&(1_u8, request.get_token())),
            _ => return None,
        };
        Some(xxh3_128(&key))
    }
}
