//! Requests that outlive their frames, so that one step can answer many of them.

use crate::{BootNonce, Context, Data, Output, PartId, Refusal, encode_into};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use std::{collections::BTreeMap, fmt, io, marker::PhantomData};

/// Answers one request, whose result has the type `T`. The statement `defer` creates it.
///
/// Exactly one of its methods must be called, by the role that received the request. It has no
/// effect once that role has restarted or lost its leadership, which ends the request. If the role
/// no longer holds it, the node refuses the request within `Node.abandon_timeout`.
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

    /// Like [`Self::respond`], for a `view` that borrows its parts and has the encoding of a `T`. The
    /// checker verifies that.
    #[inline]
    pub fn respond_with_view(self, view: &(impl BorshSerialize + ?Sized), context: &mut Context) {
        if context.environment.is_checked() {
            Self::verify_encoding(&crate::encode(view));
        }
        let payload = context.environment.encode_response(view);
        self.send_result(Ok(payload), context);
    }

    /// Like [`Self::respond_with_view`], for the `encoding` of a `T`, which is not copied.
    pub fn respond_with_encoding(self, encoding: Vec<u8>, context: &mut Context) {
        if context.environment.is_checked() {
            Self::verify_encoding(&encoding);
        }
        self.send_result(Ok(encoding.into()), context);
    }

    fn verify_encoding(encoding: &[u8]) {
        if let Err(error) = crate::decode::<T>(encoding) {
            panic!(
                "the view does not have the encoding of `{}`: {error}",
                std::any::type_name::<T>()
            );
        }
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
        if self.origin != BootNonce::new(context.services.member, context.services.nonce) {
            return assert!(
                self.origin.get_member() == context.get_member(),
                "`{name}` answers a request that another member received"
            );
        }
        let services = &mut *context.services;
        let token = (services.deferred.take_token(self.part, self.counter)).or_else(|| {
            services
                .deferred
                .uncounted
                .remove(&(self.part, self.counter))
        });
        let Some(token) = token else {
            return assert!(
                services.deferred.may_have_expired(self.part, self.counter),
                "`{name}` answers a request a second time, or one that another role received"
            );
        };
        services.outputs.push(Output::Response { token, result });
    }
}

/// Lists the part and the counter of each responder in `bytes` whose encoded origin is `origin`.
pub(crate) fn list_responders(bytes: &[u8], origin: &[u8]) -> impl Iterator<Item = (PartId, u64)> {
    memchr::memmem::find_iter(bytes, origin).filter_map(|offset| {
        BorshDeserialize::deserialize(&mut &bytes[offset + origin.len()..]).ok()
    })
}

impl<T> fmt::Debug for Responder<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "Responder({})", self.counter)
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

/// A table of tokens up to this length never shrinks.
const MIN_SHRINK_LENGTH: usize = 1024;

/// The tokens of one procedure's requests, by instance counter.
#[derive(Default)]
struct Tokens {
    /// Counters and tokens, by counter modulo the length, which is a power of two. The requests in
    /// progress have nearly consecutive counters, so they rarely collide and share cache lines.
    recent: Vec<Option<(u64, u64)>>,
    /// The requests that a later one has displaced from `recent`.
    displaced: BTreeMap<u64, u64>,
    count: usize,
}

impl Tokens {
    #[inline]
    fn add_token(&mut self, counter: u64, token: u64) {
        let length = self.recent.len();
        if self.count >= length / 2 {
            self.resize_table((2 * length).max(8));
        } else if counter as usize & (length - 1) == 0
            && length > MIN_SHRINK_LENGTH.max(8 * self.count)
        {
            // The table would otherwise stay larger than the cache after one stall.
            self.resize_table(length / 2);
        }
        self.insert_token(counter, token);
    }

    #[inline]
    fn insert_token(&mut self, counter: u64, token: u64) {
        self.count += 1;
        let index = counter as usize & (self.recent.len() - 1);
        if let Some((counter, token)) = self.recent[index].replace((counter, token)) {
            self.displaced.insert(counter, token);
        }
    }

    #[cold]
    fn resize_table(&mut self, length: usize) {
        let previous = std::mem::take(self);
        self.recent = vec![None; length];
        for (counter, token) in previous.iter_tokens() {
            self.insert_token(counter, token);
        }
    }

    #[inline]
    fn take_token(&mut self, counter: u64) -> Option<u64> {
        let index = counter as usize & (self.recent.len() - 1);
        let token = match self.recent[index].take_if(|entry| entry.0 == counter) {
            Some((_, token)) => token,
            None => self.displaced.remove(&counter)?,
        };
        self.count -= 1;
        Some(token)
    }

    fn iter_tokens(&self) -> impl Iterator<Item = (u64, u64)> {
        let displaced = self
            .displaced
            .iter()
            .map(|(&counter, &token)| (counter, token));
        displaced.chain(self.recent.iter().flatten().copied())
    }
}

/// The unanswered requests of one role whose frames have ended.
#[derive(Default)]
pub(crate) struct DeferredRequests {
    by_part: Vec<(PartId, Tokens)>,
    /// The greatest counter of each part whose request a sweep has refused.
    expired_counters: BTreeMap<PartId, u64>,
    /// The tokens of [`Self::uncount_request`], by part and counter.
    uncounted: BTreeMap<(PartId, u64), u64>,
}

impl DeferredRequests {
    #[inline]
    fn find_index(&self, part: PartId) -> Option<usize> {
        self.by_part.iter().position(|entry| entry.0 == part)
    }

    #[inline]
    fn add_token(&mut self, part: PartId, counter: u64, token: u64) {
        let index = self.find_index(part).unwrap_or_else(|| {
            self.by_part.push((part, Tokens::default()));
            self.by_part.len() - 1
        });
        self.by_part[index].1.add_token(counter, token);
    }

    #[inline]
    fn take_token(&mut self, part: PartId, counter: u64) -> Option<u64> {
        let index = self.find_index(part)?;
        self.by_part[index].1.take_token(counter)
    }

    #[inline]
    pub fn count_requests(&self, part: PartId) -> usize {
        self.find_index(part)
            .map_or(0, |index| self.by_part[index].1.count)
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.by_part.iter().all(|entry| entry.1.count == 0)
    }

    /// Ends a pending request whose responder the role does not hold, and returns its token.
    pub fn expire_request(&mut self, part: PartId, counter: u64) -> u64 {
        let greatest = self.expired_counters.entry(part).or_default();
        *greatest = counter.max(*greatest);
        self.take_token(part, counter)
            .expect("the request is pending")
    }

    /// The checker's form of [`Self::expire_request`]: the request stops counting toward the limit. It
    /// stays pending, so that a dropped responder is a deadlock. The refusal equals a lost response.
    pub fn uncount_request(&mut self, part: PartId, counter: u64) {
        let token = self
            .take_token(part, counter)
            .expect("the request is pending");
        self.uncounted.insert((part, counter), token);
    }

    /// The responder of an expired request can still return in a message.
    fn may_have_expired(&self, part: PartId, counter: u64) -> bool {
        Some(&counter) <= self.expired_counters.get(&part)
    }

    /// Lists the part, counter and token of each request.
    pub fn list_requests(&self) -> Vec<(PartId, u64, u64)> {
        let mut requests = self.list_counted_requests();
        requests.extend(
            self.uncounted
                .iter()
                .map(|(&(part, counter), &token)| (part, counter, token)),
        );
        requests
    }

    /// Lists the requests that count toward a limit, in ascending order.
    pub fn list_counted_requests(&self) -> Vec<(PartId, u64, u64)> {
        let mut requests = Vec::new();
        for (part, tokens) in &self.by_part {
            requests.extend(
                tokens
                    .iter_tokens()
                    .map(|(counter, token)| (*part, counter, token)),
            );
        }
        requests.sort_unstable();
        requests
    }

    pub fn encode_state(&self, output: &mut Vec<u8>) {
        encode_into(&(self.list_counted_requests(), &self.uncounted), output);
    }

    pub fn decode_state(input: &mut &[u8]) -> io::Result<Self> {
        let mut requests = Self::default();
        for (part, counter, token) in Vec::deserialize(input)? {
            requests.add_token(part, counter, token);
        }
        requests.uncounted = BTreeMap::deserialize(input)?;
        Ok(requests)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    #[test]
    fn table_shrinks_after_a_burst_and_keeps_an_old_token() {
        let mut tokens = Tokens::default();
        (0..5_000).for_each(|counter| tokens.add_token(counter, counter));
        for counter in 1..50_000 {
            if counter >= 5_000 {
                tokens.add_token(counter, counter);
            }
            assert_eq!(tokens.take_token(counter), Some(counter));
        }
        assert_eq!(
            (tokens.recent.len(), tokens.take_token(0)),
            (MIN_SHRINK_LENGTH, Some(0))
        );
    }

    proptest! {
        #[test]
        fn tokens_behave_like_a_map(operations in prop::collection::vec((0..200_u64, any::<bool>()), 0..500)) {
            let (mut requests, mut model) = (DeferredRequests::default(), BTreeMap::new());
            for (token, (counter, is_added)) in (0..).zip(operations) {
                prop_assert_eq!(requests.take_token(PartId(1), counter), model.remove(&counter));
                if is_added {
                    requests.add_token(PartId(1), counter, token);
                    model.insert(counter, token);
                }
                prop_assert_eq!(requests.count_requests(PartId(1)), model.len());
            }
            let expected = model.into_iter().map(|(counter, token)| (PartId(1), counter, token));
            prop_assert_eq!(requests.list_requests(), Vec::from_iter(expected));
        }
    }
}
