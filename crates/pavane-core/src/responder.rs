//! Requests that outlive their frames, so that one step can answer many of them.

use crate::credits::{Credits, Permits};
use crate::response_batch::append_response;
use crate::{BootNonce, Context, Data, Output, PartId, PrefetchBatch, Refusal, encode_into};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use std::{collections::BTreeMap, fmt, io, marker::PhantomData};

/// Answers one request, whose result has the type `T`. The statement `defer` creates it.
///
/// Exactly one of its methods must be called, by the role that received the request. It has no
/// effect once that role has restarted or lost its leadership, which ends the request. If the role
/// no longer holds it, the node refuses the request within `Node.abandon_timeout`.
#[must_use = "the client waits until `respond` or `refuse` is called"]
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Responder<T> {
    origin: BootNonce,
    part: PartId,
    /// [`crate::FrameId::counter`] of the request.
    counter: u64,
    /// Whether the token has [`crate::TRACED_TOKEN_BIT`]. A decoded responder reports no stages.
    #[borsh(skip)]
    is_traced: bool,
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
        self.send_value(result, context);
    }

    /// Like [`Self::respond`], for a `view` that borrows its parts and has the encoding of a `T`. The
    /// checker verifies that.
    #[inline]
    pub fn respond_with_view(self, view: &(impl BorshSerialize + ?Sized), context: &mut Context) {
        if context.environment.is_checked() {
            Self::verify_encoding(&crate::encode(view));
        }
        self.send_value(view, context);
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

    /// Starts to load the requests of `responders` into the cache, which speeds up answering many.
    #[inline]
    pub fn prefetch_requests<'a>(
        responders: impl IntoIterator<Item = &'a Self>,
        context: &Context,
    ) {
        let mut responders = responders.into_iter().peekable();
        let deferred = &context.services.deferred;
        let Some(index) = (responders.peek()).and_then(|first| deferred.find_index(first.part))
        else {
            return;
        };
        let (recent, mut batch) = (&deferred.by_part[index].1.recent, PrefetchBatch::default());
        for responder in responders {
            batch.add_range(&recent[responder.counter as usize & (recent.len() - 1)], 1);
        }
        batch.start_loads();
    }

    /// Like [`Context::begin_stage`], for this request.
    #[inline]
    pub fn begin_stage(&self, name: &'static str, context: &mut Context) {
        if self.is_traced {
            let token = (context.services.deferred).find_token(self.part, self.counter);
            context.record_stage(token, name);
        }
    }

    /// Calls the closure of a `defer` statement, whose parameter thereby needs no type.
    #[doc(hidden)]
    #[inline]
    pub fn pass_to(self, closure: impl FnOnce(Self)) {
        closure(self);
    }

    #[inline]
    fn send_value(self, value: &(impl BorshSerialize + ?Sized), context: &mut Context) {
        if let Some(token) = self.take_token(context)
            && (context.environment.is_checked()
                || !append_response(&mut context.services.outputs, token, value))
        {
            let result = Ok(context.environment.encode_payload(value));
            (context.services.outputs).push(Output::Response { token, result });
        }
    }

    fn send_result(self, result: Result<Bytes, Refusal>, context: &mut Context) {
        if let Some(token) = self.take_token(context) {
            (context.services.outputs).push(Output::Response { token, result });
        }
    }

    /// Ends the request, and returns its token unless it had ended before.
    #[inline]
    fn take_token(self, context: &mut Context) -> Option<u64> {
        let services = &mut *context.services;
        let is_current = self.origin == BootNonce::new(services.member, services.nonce);
        let token = is_current.then(|| {
            (services.deferred).take_token(self.part, self.counter, &mut services.credits)
        });
        token
            .flatten()
            .or_else(|| self.take_uncounted_token(is_current, context))
    }

    #[cold]
    fn take_uncounted_token(self, is_current: bool, context: &mut Context) -> Option<u64> {
        let name = context.part.procedure.name;
        if !is_current {
            assert!(
                self.origin.get_member() == context.get_member(),
                "`{name}` answers a request that another member received"
            );
            return None;
        }
        let deferred = &mut context.services.deferred;
        let token = deferred.uncounted.remove(&(self.part, self.counter));
        assert!(
            token.is_some() || deferred.may_have_expired(self.part, self.counter),
            "`{name}` answers a request a second time, or one that another role received"
        );
        token
    }
}

/// Lists the part and the counter of each responder in `bytes` whose encoded origin is `origin`.
pub(crate) fn list_responders(bytes: &[u8], origin: &[u8]) -> impl Iterator<Item = (PartId, u64)> {
    memchr::memmem::find_iter(bytes, origin).filter_map(|offset| {
        BorshDeserialize::deserialize(&mut &bytes[offset + origin.len()..]).ok()
    })
}

impl<T> PartialEq for Responder<T> {
    fn eq(&self, other: &Self) -> bool {
        (self.origin, self.part, self.counter) == (other.origin, other.part, other.counter)
    }
}

impl<T> Eq for Responder<T> {}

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
        let is_traced = self.services.token.unwrap_or(0) & crate::TRACED_TOKEN_BIT != 0;
        // A durable frame that has resumed after a restart has no client.
        if let Some(token) = self.services.token.take() {
            let permits = std::mem::take(&mut self.services.permits);
            self.services.deferred.add_request(
                part,
                Request {
                    counter,
                    token,
                    permits,
                },
            );
        }
        Responder {
            origin: BootNonce::new(self.frame.origin, self.frame.nonce),
            part,
            counter,
            is_traced,
            result_type: PhantomData,
        }
    }
}

/// A table of tokens up to this length never shrinks.
const MIN_SHRINK_LENGTH: usize = 1024;

/// One deferred request. It lies within one cache line.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
#[repr(align(32))]
struct Request {
    counter: u64,
    token: u64,
    permits: Permits,
}

/// The requests of one procedure, by instance counter.
#[derive(Default)]
struct RequestTable {
    /// By counter modulo the length, which is a power of two. The requests in progress have nearly
    /// consecutive counters, so they rarely collide and share cache lines.
    recent: Vec<Option<Request>>,
    /// The requests that a later one has displaced from `recent`.
    displaced: BTreeMap<u64, Request>,
    count: usize,
}

impl RequestTable {
    #[inline]
    fn add_request(&mut self, request: Request) {
        let length = self.recent.len();
        if self.count >= length / 2 {
            self.resize_table((2 * length).max(8));
        } else if request.counter as usize & (length - 1) == 0
            && length > MIN_SHRINK_LENGTH.max(8 * self.count)
        {
            // The table would otherwise stay larger than the cache after one stall.
            self.resize_table(length / 2);
        }
        self.insert_request(request);
    }

    #[inline]
    fn insert_request(&mut self, request: Request) {
        self.count += 1;
        let index = request.counter as usize & (self.recent.len() - 1);
        if let Some(request) = self.recent[index].replace(request) {
            self.displaced.insert(request.counter, request);
        }
    }

    #[cold]
    fn resize_table(&mut self, length: usize) {
        let previous = std::mem::take(self);
        self.recent = vec![None; length];
        for request in
            (previous.displaced.into_values()).chain(previous.recent.into_iter().flatten())
        {
            self.insert_request(request);
        }
    }

    #[inline]
    fn take_request(&mut self, counter: u64) -> Option<Request> {
        let index = counter as usize & (self.recent.len() - 1);
        let request = match self.recent[index].take_if(|request| request.counter == counter) {
            Some(request) => request,
            None => self.displaced.remove(&counter)?,
        };
        self.count -= 1;
        Some(request)
    }

    fn iter_requests(&self) -> impl Iterator<Item = &Request> {
        self.displaced.values().chain(self.recent.iter().flatten())
    }
}

/// The unanswered requests of one role whose frames have ended.
#[derive(Default)]
pub(crate) struct DeferredRequests {
    by_part: Vec<(PartId, RequestTable)>,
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
    fn add_request(&mut self, part: PartId, request: Request) {
        let index = self.find_index(part).unwrap_or_else(|| {
            self.by_part.push((part, RequestTable::default()));
            self.by_part.len() - 1
        });
        self.by_part[index].1.add_request(request);
    }

    /// Ends a request and its permits.
    #[inline]
    fn take_token(&mut self, part: PartId, counter: u64, credits: &mut Credits) -> Option<u64> {
        let index = self.find_index(part)?;
        let mut request = self.by_part[index].1.take_request(counter)?;
        credits.release_permits(&mut request.permits);
        Some(request.token)
    }

    fn find_request(&self, part: PartId, counter: u64) -> Option<&Request> {
        let table = &self.by_part[self.find_index(part)?].1;
        let recent = table.recent[counter as usize & (table.recent.len() - 1)].as_ref();
        (recent.filter(|request| request.counter == counter))
            .or_else(|| table.displaced.get(&counter))
    }

    fn find_token(&self, part: PartId, counter: u64) -> Option<u64> {
        Some(self.find_request(part, counter)?.token)
    }

    pub fn has_permit(&self, part: PartId, counter: u64) -> bool {
        (self.find_request(part, counter))
            .is_some_and(|request| !matches!(request.permits, Permits::Empty))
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
    pub fn expire_request(&mut self, part: PartId, counter: u64, credits: &mut Credits) -> u64 {
        let greatest = self.expired_counters.entry(part).or_default();
        *greatest = counter.max(*greatest);
        self.take_token(part, counter, credits)
            .expect("the request is pending")
    }

    /// The checker's form of [`Self::expire_request`]: the request stops counting toward the limit. It
    /// stays pending, so that a dropped responder is a deadlock. The refusal equals a lost response.
    pub fn uncount_request(&mut self, part: PartId, counter: u64, credits: &mut Credits) {
        let token = self
            .take_token(part, counter, credits)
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
        let requests = self.sort_requests().into_iter();
        Vec::from_iter(requests.map(|(part, request)| (part, request.counter, request.token)))
    }

    fn sort_requests(&self) -> Vec<(PartId, &Request)> {
        let mut requests = Vec::new();
        for (part, table) in &self.by_part {
            requests.extend(table.iter_requests().map(|request| (*part, request)));
        }
        requests.sort_unstable_by_key(|(part, request)| (*part, request.counter));
        requests
    }

    pub fn encode_state(&self, output: &mut Vec<u8>) {
        encode_into(&(self.sort_requests(), &self.uncounted), output);
    }

    /// Adds the permits of the requests to `credits`.
    pub fn decode_state(input: &mut &[u8], credits: &mut Credits) -> io::Result<Self> {
        let mut requests = Self::default();
        for (part, request) in Vec::<(PartId, Request)>::deserialize(input)? {
            credits.restore_permits(&request.permits);
            requests.add_request(part, request);
        }
        requests.uncounted = BTreeMap::deserialize(input)?;
        Ok(requests)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    fn create_request(counter: u64, token: u64) -> Request {
        Request {
            counter,
            token,
            permits: Permits::Empty,
        }
    }

    #[test]
    fn table_shrinks_after_a_burst_and_keeps_an_old_token() {
        let mut tokens = RequestTable::default();
        (0..5_000).for_each(|counter| tokens.add_request(create_request(counter, counter)));
        for counter in 1..50_000 {
            if counter >= 5_000 {
                tokens.add_request(create_request(counter, counter));
            }
            assert_eq!(
                tokens.take_request(counter).map(|request| request.token),
                Some(counter)
            );
        }
        assert_eq!(
            (
                tokens.recent.len(),
                tokens.take_request(0).map(|request| request.token)
            ),
            (MIN_SHRINK_LENGTH, Some(0))
        );
    }

    proptest! {
        #[test]
        fn tokens_behave_like_a_map(operations in prop::collection::vec((0..200_u64, any::<bool>()), 0..500)) {
            let (mut requests, mut model) = (DeferredRequests::default(), BTreeMap::new());
            for (token, (counter, is_added)) in (0..).zip(operations) {
                prop_assert_eq!(requests.take_token(PartId(1), counter, &mut Credits::default()), model.remove(&counter));
                if is_added {
                    requests.add_request(PartId(1), create_request(counter, token));
                    model.insert(counter, token);
                }
                prop_assert_eq!(requests.count_requests(PartId(1)), model.len());
            }
            let expected = model.into_iter().map(|(counter, token)| (PartId(1), counter, token));
            prop_assert_eq!(requests.list_requests(), Vec::from_iter(expected));
        }
    }
}
