//! Requests that outlive their frames, so that one step can answer many of them.

use crate::{BootNonce, Context, Data, Output, PartId, Refusal, Schema, SchemaHasher, encode_into};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use std::{collections::HashMap, fmt, io, marker::PhantomData};

/// Answers one request, whose result has the type `T`. The statement `defer` creates it.
///
/// Exactly one of its methods must be called, by the role that received the request. It has no
/// effect once that role has restarted or lost its leadership, which ends the request.
#[must_use = "the client waits until `respond` or `refuse` is called"]
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Responder<T> {
    origin: BootNonce,
    part: PartId,
    /// [`crate::FrameId::counter`] of the request.
    counter: u64,
    #[borsh(skip, bound(serialize = "", deserialize = ""))]
    result_type: PhantomData<fn(T)>,
}

impl<T: Data> Responder<T> {
    /// Sends `result` to the client, like `return`.
    ///
    /// # Panics
    /// If the request was answered before, or another role received it.
    pub fn respond(self, result: &T, context: &mut Context) {
        context.verify_value(result);
        let payload = context.environment.encode_payload(result);
        self.send_result(Ok(payload), context);
    }

    /// Sends `refusal` to the client, like `refuse`. It panics where [`Self::respond`] does.
    pub fn refuse(self, refusal: Refusal, context: &mut Context) {
        self.send_result(Err(refusal), context);
    }

    /// Calls the closure of a `defer` statement, whose parameter thereby needs no type.
    #[doc(hidden)]
    #[inline]
    pub fn pass_to(self, closure: impl FnOnce(Self)) {
        closure(self);
    }

    #[inline]
    fn send_result(self, result: Result<Bytes, Refusal>, context: &mut Context) {
        let name = context.part.procedure.name;
        if self.origin != context.get_boot_nonce() {
            return assert!(
                self.origin.get_member() == context.get_member(),
                "`{name}` answers a request that another member received"
            );
        }
        let services = &mut *context.services;
        let Some(token) = services.deferred.take_token(self.part, self.counter) else {
            panic!("`{name}` answers a request a second time, or one that another role received");
        };
        services.outputs.push(Output::Response { token, result });
    }
}

impl<T> fmt::Debug for Responder<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "Responder({})", self.counter)
    }
}

impl<T> Schema for Responder<T> {
    fn describe_schema(hasher: &mut SchemaHasher) {
        hasher.add_text("Responder");
    }
}

impl Context<'_> {
    /// Detaches the request from the running frame, in the step that returns `Wait::Done`.
    #[doc(hidden)]
    #[inline]
    pub fn defer_response<T>(&mut self) -> Responder<T> {
        let (part, counter) = (self.part.id, self.frame.counter);
        // A durable frame that has resumed after a restart has no client.
        if let Some(token) = self.services.token.take() {
            self.services.deferred.add_token(part, counter, token);
        }
        Responder {
            origin: BootNonce::new(self.frame.origin, self.frame.nonce),
            part,
            counter,
            result_type: PhantomData,
        }
    }
}

/// The tokens of one procedure's requests, by instance counter.
type Tokens = HashMap<u64, u64, foldhash::fast::FixedState>;

/// The unanswered requests of one role whose frames have ended.
#[derive(Default)]
pub(crate) struct DeferredRequests {
    by_part: Vec<(PartId, Tokens)>,
}

impl DeferredRequests {
    #[inline]
    fn find_index(&self, part: PartId) -> Option<usize> {
        self.by_part.iter().position(|entry| entry.0 == part)
    }

    fn add_token(&mut self, part: PartId, counter: u64, token: u64) {
        let index = self.find_index(part).unwrap_or_else(|| {
            self.by_part.push((part, Tokens::default()));
            self.by_part.len() - 1
        });
        self.by_part[index].1.insert(counter, token);
    }

    fn take_token(&mut self, part: PartId, counter: u64) -> Option<u64> {
        let index = self.find_index(part)?;
        self.by_part[index].1.remove(&counter)
    }

    #[inline]
    pub fn count_requests(&self, part: PartId) -> usize {
        self.find_index(part)
            .map_or(0, |index| self.by_part[index].1.len())
    }

    /// Lists the part, counter and token of each request, in ascending order.
    pub fn list_requests(&self) -> Vec<(PartId, u64, u64)> {
        let mut requests = Vec::new();
        for (part, tokens) in &self.by_part {
            requests.extend(
                tokens
                    .iter()
                    .map(|(&counter, &token)| (*part, counter, token)),
            );
        }
        requests.sort_unstable();
        requests
    }

    pub fn encode_state(&self, output: &mut Vec<u8>) {
        encode_into(&self.list_requests(), output);
    }

    pub fn decode_state(input: &mut &[u8]) -> io::Result<Self> {
        let mut requests = Self::default();
        for (part, counter, token) in Vec::deserialize(input)? {
            requests.add_token(part, counter, token);
        }
        Ok(requests)
    }
}
