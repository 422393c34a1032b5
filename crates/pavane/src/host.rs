//! Calls from a role to its host application, for real I/O. `docs/guide/time-and-io.md` is the manual.

use std::collections::BTreeMap;

pub use pavane_core::host_call::{HostCall, HostCallEvent};
use pavane_core::{Event, decode};

use crate::prelude::*;

/// The argument of [`call_host`].
#[pavane::data]
pub struct HostRequest {
    name: String,
    payload: Vec<u8>,
}

impl HostRequest {
    /// Encodes `arguments`.
    pub fn new<C: HostCall>(arguments: &C) -> Self {
        Self {
            name: C::NAME.to_owned(),
            payload: crate::encode(arguments),
        }
    }
}

/// The result of [`call_host`].
#[pavane::data]
pub struct HostReply {
    name: String,
    payload: Vec<u8>,
}

impl HostReply {
    /// Returns the result of a call of `C`.
    ///
    /// # Panics
    /// If the call had another type.
    pub fn decode_output<C: HostCall>(&self) -> C::Output {
        assert_eq!(self.name, C::NAME, "the reply belongs to another host call");
        decode(&self.payload).unwrap_or_else(|error| {
            panic!(
                "the result of the host call `{}` has another type: {error}",
                C::NAME
            )
        })
    }
}

/// A call that the host application has received.
#[derive(Debug)]
pub struct PendingCall<C> {
    /// Is equal in all attempts of a call, so it can serve as an idempotency key.
    pub id: Vec<u8>,
    /// What the role has passed to [`HostRequest::new`].
    pub arguments: C,
}

impl<C: HostCall> PendingCall<C> {
    /// Returns the call if `event` is a call of `C`.
    pub fn from_event(event: &Event) -> Option<Self> {
        let call = event.decode_as::<HostCallEvent>()?;
        Some(Self {
            arguments: call.decode_as()?,
            id: call.id,
        })
    }

    /// Returns the request that passes `output` to the caller. Send it to the node of the event.
    pub fn create_completion(&self, output: &C::Output) -> complete_host_call::Request {
        complete_host_call::Request {
            id: self.id.clone(),
            payload: crate::encode(output),
        }
    }
}

/// Notified with the id of a call that gets its result.
const RESULT: Signal = Signal::new("host call result");

/// A call from before the role's start enters `calls` only with its caller's next step.
fn may_await_resumption(id: &[u8], context: &Context) -> bool {
    context.has_paused_frames() && !id.starts_with(&crate::encode(&context.get_boot_nonce()))
}

choreography! {
    /// Calls of the host application.
    protocol HostCalls;

    /// A role includes this one to call its host.
    role HostCaller[] {
        /// The calls that wait, by id, each with its result once that has arrived.
        calls: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
        /// The number of calls since the role started.
        call_count: u64,
        /// The time without a result after which a call is repeated.
        parameter host_call_timeout: Duration = Duration::from_secs(30),
    }

    /// Sends `request` to the host until a result arrives. A restart or a change of leader empties
    /// `calls`, so a durable caller then repeats its call at once.
    #[__fingerprint_mask(0x422f12d2daac7bbc)]
    procedure call_host(request: HostRequest) -> HostReply at caller: HostCaller {
        let id: Vec<u8> = caller.(self.allocate_id(context));
        scope caller.(true) {
            while caller.(!matches!(self.calls.get(&id), Some(Some(_)))) {
                caller.{ self.calls.insert(id.clone(), None); }
                emit caller.(HostCallEvent { id: id.clone(), name: request.name.clone(), payload: request.payload.clone() });
                wait caller.(RESULT.with(&id).until(self.calls.get(&id) != Some(&None))) timeout (self.host_call_timeout) else {}
            }
        } cleanup { self.calls.remove(&id); }
        let payload = caller.(self.calls.remove(&id).flatten().expect("the loop ends with a result"));
        return caller.(HostReply { name: request.name, payload });
    }

    /// Passes the result `payload` to the call `id`, unless that has a result or has ended. The response
    /// follows the step in which the caller takes the result, and so the record of that step.
    on request complete_host_call(
        /// The id of the call.
        id: Vec<u8>,
        /// The encoded result.
        payload: Vec<u8>,
    ) at caller: HostCaller {
        wait caller.(self.calls.contains_key(&id) || !context.is_resuming_frames());
        if caller.(!self.calls.contains_key(&id) && may_await_resumption(&id, context)) {
            refuse caller.(Refusal::new(RefusalKind::Unknown, "the caller may be paused, so its result is not stored"));
        }
        caller.{
            if let Some(result) = self.calls.get_mut(&id) {
                result.get_or_insert(payload);
                context.notify(RESULT.with(&id));
            }
        }
        wait caller.(!matches!(self.calls.get(&id), Some(Some(_)))) timeout (self.host_call_timeout) else {
            refuse caller.(Refusal::new(RefusalKind::Unknown, "the caller is paused, so its result is not stored yet"));
        }
    }
}

impl HostCaller {
    fn allocate_id(&mut self, context: &Context) -> Vec<u8> {
        self.call_count += 1;
        let mut id = crate::encode(&(context.get_boot_nonce(), self.call_count));
        // The nonce of a replicated role is its term, which each new cluster repeats.
        id.extend(
            context
                .get_process_nonce()
                .into_iter()
                .flat_map(u64::to_le_bytes),
        );
        id
    }
}
