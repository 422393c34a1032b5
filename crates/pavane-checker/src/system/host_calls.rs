//! The simulated host application, which answers each call with each result that the scenario lists.

use pavane_core::host_call::{COMPLETION_REQUEST_NAME, HostCallEvent};
use pavane_core::{CheckedNode, encode};

use super::SystemMachine;

/// No client has this token, so the response to a completion is dropped.
const COMPLETION_TOKEN: u64 = u64::MAX;

impl SystemMachine {
    /// Completes `call` at `node`, and describes the result. That is a choice of the step.
    pub(super) fn complete_host_call(
        &self,
        node: &mut CheckedNode,
        call: &HostCallEvent,
    ) -> String {
        let list_results = self.scenario.host_results.get(call.name.as_str());
        let mut results = list_results.map_or_else(Vec::new, |list_results| list_results(call));
        assert!(
            !results.is_empty(),
            "the host call `{}` has no result; list at least one with `set_host_results`",
            call.name
        );
        let (payload, text) = results.swap_remove(node.take_choice(results.len()));
        let requests = node.list_requests();
        let request_index = requests
            .iter()
            .position(|info| info.name == COMPLETION_REQUEST_NAME);
        let request_index = request_index.expect("only `call_host` emits a `HostCallEvent`");
        node.handle_request(
            COMPLETION_TOKEN,
            request_index,
            &encode(&(&call.id, &payload)),
        );
        text
    }
}
