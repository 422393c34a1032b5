//! When a node accepts the request of a client, and when the client may give it up.

use pavane_core::{Output, RefusalKind, Timing, TimingReads};

use super::SystemMachine;
use super::encoding::{ClientRequest, Envelope};
use super::timing::visit_timings;
use crate::machine::NodeInput;

impl SystemMachine {
    /// Whether progress requires that `request` succeeds in a retry, after a refusal of this `kind`.
    pub(super) fn needs_retry(&self, request: &ClientRequest, kind: RefusalKind) -> bool {
        self.plan.layout.requires_progress
            && !matches!(kind, RefusalKind::Invalid | RefusalKind::Expired)
            && !self.plan.may_refuse(self.get_request(request))
    }

    /// Whether the client may give `request` up and send a further one.
    pub(super) fn can_overtake_request(&self, request: &ClientRequest) -> bool {
        let client = self.scenario.clients.get(request.client_index as usize);
        self.plan.has_losses
            && client
                .is_some_and(|client| client.requests.len() > request.request_index as usize + 1)
    }

    /// Returns the request in `input`, if connections can break and a further request, a retry or a monitor
    /// can observe that. Linearizability cannot: an unknown outcome is like a pending request.
    pub(super) fn find_losable_request(&self, input: NodeInput<'_>) -> Option<ClientRequest> {
        let (NodeInput::Message(bytes), true) = (input, self.plan.has_losses) else {
            return None;
        };
        let (Envelope::Request(request) | Envelope::RepeatedRequest(request)) =
            Envelope::decode_message(bytes)
        else {
            return None;
        };
        // The setup has no faults.
        self.scenario.clients.get(request.client_index as usize)?;
        let mut monitors = self.scenario.monitors.iter();
        let arrival = self.create_occurrence(&request, None);
        let is_monitored = monitors
            .any(|monitor| !monitor.is_linearizability && (monitor.is_interested)(&arrival));
        let is_retried = self.needs_retry(&request, RefusalKind::Unknown)
            && request.request_index & ClientRequest::RETRY_BIT == 0;
        (self.can_overtake_request(&request) || is_monitored || is_retried).then_some(request)
    }

    /// Whether the header of its procedure accepts `request` under some timing.
    pub(super) fn can_accept_request(
        &self,
        index: usize,
        state: &[u8],
        request: &ClientRequest,
    ) -> bool {
        let is_refused = |output: Output| match output {
            Output::Response {
                result: Err(refusal),
                ..
            } => refusal.kind != RefusalKind::Invalid,
            _ => false,
        };
        let mut is_accepted = false;
        visit_timings(|timing| {
            if is_accepted {
                return TimingReads::default();
            }
            self.modify_node(index, state, |_, node| {
                node.set_choices(&[]);
                node.set_timing(timing);
                self.send_request(node, request);
                let has_started = !node.take_observations().sites.is_empty();
                let output = node
                    .poll_output()
                    .inspect(|output| self.record_overload(output));
                is_accepted = has_started || !output.is_some_and(is_refused);
                let reads = node.get_timing_reads();
                self.record_reads(index, reads);
                node.set_timing(Timing::default());
                reads
            })
        });
        is_accepted
    }
}
