//! Refuses the deferred requests whose [`crate::Responder`] was dropped.
//!
//! A responder is data: it is cloned, and encoded into messages and stored frames, so its `Drop` says
//! nothing. A sweep instead looks for it in the encoding of the role, once its request is old.

use super::{RoleExecutor, StepContext};
use crate::durable_execution::state::SavedEntry;
use crate::responder::list_responders;
use crate::{BootNonce, Field, Output, PartId, Refusal, RefusalKind, encode};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::{collections::BTreeSet, time::Duration};

/// The part and the instance counter of each request.
type Requests = BTreeSet<(PartId, u64)>;

#[derive(Default)]
pub(crate) struct ResponderSweeps {
    next_time: Option<Duration>,
    /// The requests that were pending in the last sweep. Only these are looked for.
    pending: Requests,
    /// The requests that it did not find. Their responders may have been in a message.
    missing: Requests,
    /// Whether a record of this start held a responder. Only then are durable fields encoded.
    has_stored_responder: bool,
}

impl RoleExecutor {
    fn encode_boot_nonce(&self) -> Vec<u8> {
        encode(&BootNonce::new(self.services.member, self.services.nonce))
    }

    pub(crate) fn note_stored_responders(&mut self, record: &[u8]) {
        if !self.services.deferred.is_empty() && !self.services.sweeps.has_stored_responder {
            let origin = self.encode_boot_nonce();
            self.services.sweeps.has_stored_responder =
                list_responders(record, &origin).next().is_some();
        }
    }

    /// Refuses each request that two consecutive sweeps miss. Returns when to call again.
    #[inline]
    pub(crate) fn sweep_responders_if_due(&mut self, now: Duration) -> Duration {
        let next_time = &mut self.services.sweeps.next_time;
        if next_time.take_if(|time| *time <= now).is_some() {
            self.sweep_responders();
        }
        let services = &mut self.services;
        if services.sweeps.next_time.is_none() && !services.deferred.is_empty() {
            services.sweeps.next_time = now.checked_add(self.settings.abandon_timeout / 3);
        }
        services.sweeps.next_time.unwrap_or(Duration::MAX)
    }

    #[cold]
    fn sweep_responders(&mut self) {
        let requests = self.services.deferred.list_requests();
        let pending = Requests::from_iter(requests.iter().map(|request| (request.0, request.1)));
        let mut missing = &pending & &self.services.sweeps.pending;
        self.remove_referenced(&mut missing, self.services.sweeps.has_stored_responder);
        let services = &mut self.services;
        for &(part, counter) in missing.intersection(&services.sweeps.missing) {
            let message = "the `Responder` of this request was dropped";
            services.outputs.push(Output::Response {
                token: services
                    .deferred
                    .expire_request(part, counter, &mut services.credits),
                result: Err(Refusal::new(RefusalKind::Unknown, message)),
            });
            self.has_stepped = true;
        }
        (services.sweeps.pending, services.sweeps.missing) = (pending, missing);
    }

    /// Lists the requests that a sweep could refuse, and that have a permit or whose procedure is at its limit.
    pub(crate) fn list_expirable_requests(&mut self, step_context: &mut StepContext) -> Requests {
        let mut requests = Requests::new();
        for (part, counter, _) in self.services.deferred.list_counted_requests() {
            let index = self
                .triggers
                .iter()
                .position(|trigger| trigger.part.id.has_same_procedure(part));
            if self.services.deferred.has_permit(part, counter)
                || index.is_some_and(|index| !self.is_below_limit(step_context, index))
            {
                requests.insert((part, counter));
            }
        }
        if !requests.is_empty() {
            self.remove_referenced(&mut requests, true);
        }
        requests
    }

    /// Removes the requests whose responder is in a field, a frame or a mailbox.
    fn remove_referenced(&mut self, requests: &mut Requests, scans_durable_fields: bool) {
        let origin = self.encode_boot_nonce();
        let mut scan_value = |encode_value: &dyn Fn(&mut Vec<u8>)| {
            if !requests.is_empty() {
                let mut bytes = Vec::new();
                // A volatile value may have no encoding, such as a NaN. It may then hold any responder.
                if catch_unwind(AssertUnwindSafe(|| encode_value(&mut bytes))).is_err() {
                    requests.clear();
                }
                for request in list_responders(&bytes, &origin) {
                    requests.remove(&request);
                }
            }
        };
        for (slot, _) in self.frames.slots.iter() {
            scan_value(&|bytes| *bytes = encode(&SavedEntry::new(&self.frames, slot, false)));
        }
        self.role.state.visit_fields(&mut |_, field| {
            if scans_durable_fields || matches!(field, Field::Volatile(_)) {
                let value = field.into_value();
                scan_value(&|bytes| value.encode_value(bytes));
            }
        });
    }
}
