//! The clients of a run. Each sends `run`, and then reports its result.

use super::{Cluster, Mechanism, Plan};
use crate::peer::DELAY;
use crate::services::report;
use pavane_core::RefusalKind;
use std::time::Duration;

/// The number of refusals by a header after which a client stops.
const REFUSAL_LIMIT: u32 = 8;

/// The request that a client sends next, or whose response it awaits.
#[derive(Clone, Default)]
pub(super) struct Client {
    /// The result of `run`, once that request has ended.
    pub result: Option<Option<u32>>,
    /// The node index and the token of the request in progress.
    pub pending: Option<(usize, u64)>,
    pub is_finished: bool,
    /// The time of its next attempt, or of the tick after its last.
    pub wake_time: Duration,
    refusal_count: u32,
}

impl Client {
    pub(super) fn end_request(&mut self, response: Option<u32>, plan: &Plan) {
        self.is_finished = self.result.is_some() || !plan.has_reports;
        self.result.get_or_insert(response);
        self.pending = None;
    }

    /// A client of the checker also retries after a refusal by a header.
    fn schedule_retry(&mut self, now: Duration) {
        self.refusal_count += 1;
        self.is_finished = self.refusal_count == REFUSAL_LIMIT;
        self.wake_time = now + DELAY / 100 * (1 << self.refusal_count);
        self.pending = None;
    }
}

impl Cluster {
    /// Ends the requests to the node at `node_index` with an unknown result, and counts them.
    pub(super) fn interrupt_requests(&mut self, node_index: usize) -> usize {
        let mut request_count = 0;
        for client in &mut self.clients {
            if client
                .pending
                .is_some_and(|pending| pending.0 == node_index)
            {
                client.end_request(None, &self.plan);
                request_count += 1;
            }
        }
        request_count
    }

    pub(super) fn run_clients(&mut self) {
        let (leader, is_serving) = (self.leaders[0], self.is_serving(self.leaders[0]));
        let now = self.simulation.now;
        for client in &mut self.clients {
            let token = client.pending.map(|pending| pending.1);
            let result = token.and_then(|token| self.simulation.responses.remove(&token));
            match result.map(|result| result.map_err(|refusal| refusal.kind)) {
                None => {}
                Some(Ok(payload)) => {
                    let response = pavane::decode(&payload).ok();
                    assert_eq!(
                        response.is_some(),
                        client.result.is_none(),
                        "{payload:?} is not the result of the client's own request"
                    );
                    client.end_request(response, &self.plan);
                }
                Some(Err(RefusalKind::Overloaded | RefusalKind::Unavailable)) => {
                    self.counts.add(Mechanism::HeaderRefusal, 1);
                    client.schedule_retry(now);
                }
                Some(Err(_)) => {
                    let is_deferred = self.plan.has_responders;
                    self.counts
                        .add(Mechanism::DeferredRefusal, is_deferred.into());
                    client.end_request(None, &self.plan);
                }
            }
            if is_serving
                && client.pending.is_none()
                && !client.is_finished
                && client.wake_time <= now
            {
                let token = match client.result {
                    None => self.simulation.send_payload(leader, "run", &[]),
                    Some(response) => self
                        .simulation
                        .send_request(leader, &report::Request { response }),
                };
                client.pending = Some((leader, token));
                client.wake_time = now + pavane_simulation::TICK;
            }
        }
    }
}
