//! Carries the operator's requests to agents, which have no port. A failover loses them, and the operator repeats them.

use crate::{AgentMessage, Controller};

/// The state of a request to one agent.
#[pavane::data]
pub enum Exchange {
    Requested(AgentMessage),
    Answered(AgentMessage),
}

impl Controller {
    pub(crate) fn relay_requests(
        &mut self,
        requests: Vec<(String, AgentMessage)>,
    ) -> Vec<(String, AgentMessage)> {
        let mut responses = Vec::new();
        for (machine, request) in requests {
            match self.exchanges.get(&machine) {
                Some(Exchange::Answered(response)) if response.id == request.id => {
                    responses.push((machine, response.clone()))
                }
                _ => _ = self.exchanges.insert(machine, Exchange::Requested(request)),
            }
        }
        responses
    }

    /// Stores the `response` of the agent of `machine`, and returns the request that it has yet to answer.
    pub(crate) fn poll_exchange(
        &mut self,
        machine: &String,
        response: Option<AgentMessage>,
    ) -> Option<AgentMessage> {
        let exchange = self.exchanges.get_mut(machine)?;
        let Exchange::Requested(request) = exchange else {
            return None;
        };
        let Some(response) = response.filter(|response| response.id == request.id) else {
            return Some(request.clone());
        };
        *exchange = Exchange::Answered(response);
        None
    }
}
