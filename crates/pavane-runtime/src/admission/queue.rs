//! The requests of one client that wait for admission.
//!
//! | State | Entered when | Order | Refuses |
//! |---|---|---|---|
//! | Short | | Oldest first | Requests that would miss their deadline |
//! | Standing | Its oldest request has waited for `max_delay`, or a quarter of its timeout | Newest first | The same |
//! | Shedding | It stands, is long or has expiries, and has had arrivals without shrinking for `CHECK_FACTOR` times `max_delay` | Either | Also those older than that, and arrivals that would wait for an update |
//!
//! Those times count only while requests complete, so the backlog of a stall drains without a refusal.
//! Serving the newest first is adaptive LIFO (Maurer, "Fail at Scale", 2015).

use std::collections::VecDeque;
use std::time::Duration;

use bytes::{Buf, BytesMut};

use super::{QUANTUM_COST, TIMEOUT_DIVISOR, UPDATE_INTERVAL, compute_cost};

/// The multiple of `max_delay` over which a standing queue must shrink.
const CHECK_FACTOR: u32 = 2;
/// It must lose this fraction of its cost, at which it drains within 15 s.
const MIN_SHRINK_DIVISOR: u64 = 32;
/// A shorter queue is a burst, unless its requests expire. It costs little to keep, since the newest start first.
const MIN_SHED_COST: u64 = 16 << 10;
/// A rare procedure overtakes a queue whose oldest request has waited for `max_delay` divided by this.
const DELAYED_DIVISOR: u32 = 8;

/// A request that has not started. `T` says where its response goes.
#[derive(Clone, Copy)]
pub(crate) struct Request<T> {
    pub destination: T,
    pub procedure_index: usize,
    pub arrival_time: Duration,
    /// Its client wants no result later than this after `arrival_time`.
    pub timeout: Duration,
    /// Whether its connection sends further requests before the response.
    pub is_pipelined: bool,
}

impl<T> Request<T> {
    fn limit_delay(&self, max_delay: Duration) -> Duration {
        max_delay.min(self.timeout / TIMEOUT_DIVISOR)
    }

    /// Returns whether a result at `end_time` misses the deadline. In the first half of its timeout a request
    /// is never late, since only the requests that start correct an `end_time` that is too high.
    pub(super) fn is_late(&self, now: Duration, end_time: Duration) -> bool {
        now.saturating_sub(self.arrival_time) > self.timeout / 2
            && end_time.saturating_sub(self.arrival_time) > self.timeout
    }
}

struct Entry<T> {
    request: Request<T>,
    byte_count: usize,
    progress_time: Duration,
}

pub(super) struct RequestQueue<T> {
    max_delay: Duration,
    entries: VecDeque<Entry<T>>,
    /// The parameters of `entries`.
    payloads: BytesMut,
    cost: u64,
    /// While it stands: the time and its cost at the last check.
    check: Option<(Duration, u64)>,
    /// While it sheds: the time of the last update that followed a refusal.
    refusal_time: Option<Duration>,
    has_refused: bool,
    /// The `progress_time` of the last request that was queued.
    push_time: Duration,
}

impl<T: Copy> RequestQueue<T> {
    pub fn new(max_delay: Duration) -> Self {
        Self {
            max_delay: max_delay.clamp(UPDATE_INTERVAL, Duration::from_secs(u32::MAX.into())),
            entries: VecDeque::new(),
            payloads: BytesMut::new(),
            cost: 0,
            check: None,
            refusal_time: None,
            has_refused: false,
            push_time: Duration::ZERO,
        }
    }

    /// Returns whether the client's requests wait noticeably.
    pub fn is_delayed(&self, now: Duration) -> bool {
        self.is_shedding() || self.has_waited(now, self.max_delay / DELAYED_DIVISOR)
    }

    fn has_waited(&self, now: Duration, delay: Duration) -> bool {
        (self.entries.front()).is_some_and(|entry| entry.request.arrival_time + delay < now)
    }

    fn is_standing(&self, progress_time: Duration) -> bool {
        (self.entries.front()).is_some_and(|entry| {
            entry.progress_time + entry.request.limit_delay(self.max_delay) < progress_time
        })
    }

    /// Returns whether an arrival is refused, given the cost that the client starts between two updates.
    /// A longer queue would be copied, wait, and then be refused.
    #[inline]
    pub fn refuse_excess(&mut self, started_cost: f32) -> bool {
        let is_refused = self.is_shedding() && self.cost >= started_cost as u64 + QUANTUM_COST;
        self.has_refused |= is_refused;
        is_refused
    }

    /// Returns the increase of [`Self::count_bytes`].
    pub fn push_request(
        &mut self,
        request: Request<T>,
        payload: &[u8],
        progress_time: Duration,
    ) -> usize {
        self.entries.push_back(Entry {
            request,
            byte_count: payload.len(),
            progress_time,
        });
        self.push_time = progress_time;
        self.payloads.extend_from_slice(payload);
        self.cost += compute_cost(payload.len());
        payload.len() + size_of::<Entry<T>>()
    }

    /// Removes the oldest request if it must be refused.
    pub fn pop_late_request(&mut self, now: Duration, end_time: Duration) -> Option<Request<T>> {
        let max_delay = self.entries.front()?.request.limit_delay(self.max_delay);
        let is_excess = self.is_shedding() && self.has_waited(now, max_delay);
        let is_late = |entry: &mut Entry<T>| is_excess || entry.request.is_late(now, end_time);
        let entry = self.entries.pop_front_if(is_late)?;
        self.has_refused = true;
        self.payloads.advance(entry.byte_count);
        self.cost -= compute_cost(entry.byte_count);
        Some(entry.request)
    }

    /// Removes the next request of a queue that is not empty. Its parameters replace the contents of `payload`.
    pub fn pop_request(&mut self, progress_time: Duration, payload: &mut Vec<u8>) -> Request<T> {
        let is_standing = self.is_standing(progress_time);
        let entry = match is_standing {
            true => self.entries.pop_back(),
            false => self.entries.pop_front(),
        };
        let entry = entry.expect("the queue is not empty");
        payload.clear();
        if is_standing {
            let start = self.payloads.len() - entry.byte_count;
            payload.extend_from_slice(&self.payloads[start..]);
            self.payloads.truncate(start);
        } else {
            payload.extend_from_slice(&self.payloads[..entry.byte_count]);
            self.payloads.advance(entry.byte_count);
        }
        self.cost -= compute_cost(entry.byte_count);
        entry.request
    }

    pub fn update_state(&mut self, progress_time: Duration) {
        if self.entries.is_empty() {
            (self.entries, self.payloads) = Default::default();
        }
        let has_refused = std::mem::take(&mut self.has_refused);
        if let Some(time) = self.refusal_time {
            self.refusal_time = match has_refused {
                true => Some(progress_time),
                false => Some(time).filter(|&time| progress_time < time + self.max_delay),
            };
        }
        // A queue whose oldest requests have just expired stands too.
        let is_standing = self.is_standing(progress_time) || has_refused;
        let is_excessive = (self.cost >= MIN_SHED_COST || has_refused)
            && progress_time < self.push_time + self.max_delay;
        self.check = match self.check {
            _ if !is_standing || self.is_shedding() => None,
            Some((time, _)) if progress_time < time + self.max_delay * CHECK_FACTOR => self.check,
            Some((_, cost)) if is_excessive && self.cost >= cost - cost / MIN_SHRINK_DIVISOR => {
                self.refusal_time = Some(progress_time);
                None
            }
            _ => Some((progress_time, self.cost)),
        };
    }
}

impl<T> RequestQueue<T> {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn is_shedding(&self) -> bool {
        self.refusal_time.is_some()
    }

    pub fn get_cost(&self) -> u64 {
        self.cost
    }

    pub fn count_bytes(&self) -> usize {
        self.payloads.len() + self.entries.len() * size_of::<Entry<T>>()
    }
}
