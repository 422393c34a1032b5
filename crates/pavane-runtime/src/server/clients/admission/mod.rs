//! Decides when each client request starts, or that it is refused. It performs no I/O.
//!
//! A request starts at once unless the node's turn is spent or its connection's window is full. It
//! then waits in the connection's queue, and the queues are served in rotation, by cost. A queue
//! that stands for long is overload, and its old requests are shed; the queue after a stall or a
//! burst drains without a refusal. See "Admission" in docs/internals/runtime.md, and journal/admission.md.

mod surge;
#[cfg(test)]
mod tests;
mod window;

use std::collections::VecDeque;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use slab::Slab;

use self::surge::SurgeLimiter;
use self::window::{MeanLatency, Window};

/// A request costs 1, and 1 more for this many bytes of parameters.
const BYTES_PER_COST: usize = 2 << 10;
/// The cost that one connection starts before the next has its turn.
const QUANTUM_COST: u64 = 32;
/// The cost that one read of a connection starts without queueing.
const BURST_COST: u64 = 256;
const UPDATE_INTERVAL: Duration = Duration::from_millis(50);
/// How often the queues of a limited process are served.
const RATE_LIMIT_INTERVAL: Duration = Duration::from_millis(2);
/// The windows of all active connections hold at least this cost.
const MIN_TOTAL_WINDOW: u64 = 1024;
/// A running request leaves the windows at this multiple of the mean latency, or at `max_queue_delay` if that is later.
const OVERTAKEN_FACTOR: u32 = 4;
/// A queue is overload once it has stood for this multiple of `max_queue_delay`.
const GRACE_FACTOR: u32 = 15;
/// Queues below this fraction of their recent mean are draining within 10 s, which spends no grace.
const DRAINING_FRACTION: f32 = 0.95;
/// Overload ends after this multiple of `max_queue_delay` without a standing queue.
const RECOVERY_FACTOR: u32 = 15;
/// A stall extends the grace by this multiple of itself, in which its backlog drains at a
/// utilization of 80%.
const STALL_FACTOR: u32 = 4;
const MAX_STALL_CREDIT: Duration = Duration::from_secs(10);
/// A connection is not read while its queue, or those of all, hold this much.
const MAX_QUEUE_BYTES: usize = 16 << 20;
const MAX_GREEDY_QUEUE_BYTES: usize = 256 << 10;
const MAX_TOTAL_QUEUE_BYTES: usize = 96 << 20;
/// Requests that cannot start are refused while the queues hold this much.
const REFUSAL_QUEUE_BYTES: usize = 128 << 20;
/// Scales the recent costs in each update, so that they amount to those of half a second.
const DECAY_FACTOR: f32 = 0.9;
/// A procedure has priority while it has less than this share of the recent cost.
const PRIORITY_SHARE: f32 = 1.0 / 32.0;
/// A connection is greedy if its recent cost exceeds this multiple of the median connection's, half
/// of the total, and `MIN_GREEDY_COST`; or if its mean request has `LARGE_REQUEST_COST`.
const GREEDY_FACTOR: f32 = 8.0;
const MIN_GREEDY_COST: f32 = 4096.0;
const LARGE_REQUEST_COST: f32 = 128.0;
/// No connection is greedy unless the others have this recent cost.
const MIN_PROTECTED_COST: f32 = 48.0;
/// A single busy client beside the probes of others counts as greedy too, and must keep its rate.
const MIN_GREEDY_WINDOW: u64 = 2048;
/// Greedy connections may raise the others' latency to this multiple of its baseline. The window
/// overshoots by a further eighth before the latency shows it.
const GREEDY_LATENCY_FACTOR: f64 = 1.1;

/// A request that has not started. `T` says where its response goes.
#[derive(Clone, Copy)]
pub(in crate::server) struct Request<T> {
    pub destination: T,
    pub procedure_index: usize,
    pub byte_count: usize,
    pub arrival_time: Duration,
    /// [`Admission::get_update_count`] when it started.
    pub update_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::server) enum Decision {
    /// The caller starts the request, and later calls [`Admission::complete_request`].
    Start,
    Shed,
}

/// The running requests of one client that started between the same two updates.
#[derive(Default)]
struct RequestGroup {
    update_count: u64,
    start_time: Duration,
    count: u64,
    cost: u64,
    byte_count: usize,
}

struct Client<T> {
    queue: VecDeque<Request<T>>,
    /// The parameters of the requests in `queue`.
    payloads: BytesMut,
    /// The running requests that count toward the windows, from the oldest, and their cost.
    groups: VecDeque<RequestGroup>,
    running_cost: u64,
    /// The other running requests.
    overtaken_count: u64,
    /// The decayed cost and number of its requests.
    recent_cost: f32,
    recent_count: f32,
    is_greedy: bool,
    /// Its process in the [`SurgeLimiter`], and whether that is limited.
    process_index: usize,
    is_limited: bool,
    /// Whether a request was shed since its queue was last empty.
    is_shedding: bool,
    is_closed: bool,
}

impl<T> Client<T> {
    fn is_protected(&self) -> bool {
        !self.is_greedy && !self.is_limited
    }

    fn is_active(&self) -> bool {
        self.recent_count >= 0.25
    }
}

#[derive(Clone)]
struct ProcedureLoad {
    recent_cost: f32,
    has_priority: bool,
    min_latency_micros: u64,
}

pub(in crate::server) struct Admission<T> {
    max_queue_delay: Duration,
    clients: Slab<Client<T>>,
    procedures: Vec<ProcedureLoad>,
    /// The clients whose queues are not empty. The first has its turn.
    rotation: VecDeque<usize>,
    /// The cost that has started in that turn, and in the current read.
    quantum_cost: u64,
    burst_cost: u64,
    /// Whether [`Self::take_request`] may return a request.
    is_runnable: bool,
    queued_count: usize,
    mean_queued_count: f32,
    queued_bytes: usize,
    running_cost: u64,
    /// Applies to each connection.
    window: Window,
    /// How much longer than their procedures' fastest the requests took.
    excess_latency: MeanLatency,
    /// Applies to all greedy connections together.
    greedy_window: Window,
    greedy_running_cost: u64,
    surge_limiter: SurgeLimiter,
    /// The latency of the connections that are neither greedy nor limited, and its long-term mean.
    protected_latency: MeanLatency,
    baseline_latency: Option<Duration>,
    turn_time: Duration,
    update_time: Duration,
    update_count: u64,
    /// The latency of all requests.
    latency: MeanLatency,
    /// When a request last succeeded, or none was running.
    progress_time: Duration,
    /// When a request was last seen to have waited for `max_queue_delay`, and for how long that has held.
    congestion_time: Duration,
    congestion_duration: Duration,
    stall_credit: Duration,
}

fn compute_cost(byte_count: usize) -> u64 {
    (1 + byte_count / BYTES_PER_COST) as u64
}

impl<T: Copy> Admission<T> {
    pub fn new(procedure_count: usize, max_queue_delay: Duration) -> Self {
        let load = ProcedureLoad {
            recent_cost: 0.0,
            has_priority: false,
            min_latency_micros: u64::MAX,
        };
        Self {
            max_queue_delay,
            clients: Slab::new(),
            procedures: vec![load; procedure_count],
            rotation: VecDeque::new(),
            quantum_cost: 0,
            burst_cost: 0,
            is_runnable: false,
            queued_count: 0,
            mean_queued_count: 0.0,
            queued_bytes: 0,
            running_cost: 0,
            window: Window::new(u64::MAX),
            excess_latency: MeanLatency::default(),
            greedy_window: Window::new(MIN_GREEDY_WINDOW),
            greedy_running_cost: 0,
            surge_limiter: SurgeLimiter::default(),
            protected_latency: MeanLatency::default(),
            baseline_latency: None,
            turn_time: Duration::ZERO,
            update_time: Duration::ZERO,
            update_count: 0,
            latency: MeanLatency::default(),
            progress_time: Duration::ZERO,
            congestion_time: Duration::ZERO,
            congestion_duration: Duration::ZERO,
            stall_credit: Duration::ZERO,
        }
    }

    /// Returns the index of a new client, which is valid until [`Self::close_client`].
    pub fn add_client(&mut self) -> usize {
        self.add_process_client(None)
    }

    /// Like [`Self::add_client`]. The clients with one `process_id` are limited together.
    pub fn add_process_client(&mut self, process_id: Option<u64>) -> usize {
        self.clients.insert(Client {
            queue: VecDeque::new(),
            payloads: BytesMut::new(),
            groups: VecDeque::new(),
            running_cost: 0,
            overtaken_count: 0,
            recent_cost: 0.0,
            recent_count: 0.0,
            is_greedy: false,
            process_index: self.surge_limiter.add_connection(process_id),
            is_limited: false,
            is_shedding: false,
            is_closed: false,
        })
    }

    /// Sheds the client's queue. Its running requests must still be completed.
    pub fn close_client(&mut self, client_index: usize) {
        self.clients[client_index].is_closed = true;
        self.is_runnable |= !self.rotation.is_empty();
    }

    pub fn get_update_count(&self) -> u64 {
        self.update_count
    }

    pub fn get_queued_count(&self) -> usize {
        self.queued_count
    }

    pub fn count_greedy_clients(&self) -> usize {
        self.clients
            .iter()
            .filter(|(_, client)| !client.is_protected())
            .count()
    }

    pub fn is_overloaded(&self) -> bool {
        self.congestion_duration >= self.max_queue_delay.saturating_mul(GRACE_FACTOR)
    }

    /// Returns whether the client's connection must not be read.
    pub fn is_queue_full(&self, client_index: usize) -> bool {
        let client = &self.clients[client_index];
        let limit = match client.is_protected() {
            _ if self.queued_bytes > MAX_TOTAL_QUEUE_BYTES => 0,
            true => MAX_QUEUE_BYTES,
            false => MAX_GREEDY_QUEUE_BYTES,
        };
        client.payloads.len() + client.queue.len() * size_of::<Request<T>>() > limit
    }

    pub fn get_next_deadline(&self) -> Option<Duration> {
        if self.is_runnable && self.queued_count > 0 {
            return Some(Duration::ZERO);
        }
        (self.queued_count > 0).then(|| match self.surge_limiter.has_limits() {
            true => self.turn_time + RATE_LIMIT_INTERVAL,
            false => self.update_time + UPDATE_INTERVAL,
        })
    }

    /// Begins the requests of one read. They all queue unless the turn `has_time`.
    pub fn begin_read(&mut self, has_time: bool) {
        self.burst_cost = if has_time { 0 } else { BURST_COST };
    }

    fn has_window(&self, client: &Client<T>) -> bool {
        client.running_cost < self.window.limit
            && (!client.is_greedy || self.greedy_running_cost < self.greedy_window.limit)
            && (!client.is_limited || self.surge_limiter.can_start(client.process_index))
    }

    fn has_priority(&self, request: &Request<T>) -> bool {
        self.procedures[request.procedure_index].has_priority && request.byte_count < BYTES_PER_COST
    }

    fn start_request(&mut self, client_index: usize, byte_count: usize) -> Decision {
        let (cost, client) = (compute_cost(byte_count), &mut self.clients[client_index]);
        self.surge_limiter
            .record_start(client.process_index, byte_count);
        if (client.groups.back()).is_none_or(|group| group.update_count < self.update_count) {
            client.groups.push_back(RequestGroup {
                update_count: self.update_count,
                start_time: self.turn_time,
                ..RequestGroup::default()
            });
        }
        let group = client.groups.back_mut().expect("a group was added");
        group.count += 1;
        group.cost += cost;
        group.byte_count += byte_count;
        client.running_cost += cost;
        self.running_cost += cost;
        self.greedy_running_cost += if client.is_greedy { cost } else { 0 };
        Decision::Start
    }

    /// Returns `None` if the request was queued for [`Self::take_request`].
    #[inline]
    pub fn add_request(
        &mut self,
        client_index: usize,
        request: Request<T>,
        payload: &[u8],
    ) -> Option<Decision> {
        let (cost, client) = (compute_cost(payload.len()), &mut self.clients[client_index]);
        client.recent_cost += cost as f32;
        client.recent_count += 1.0;
        client.is_limited = self
            .surge_limiter
            .record_arrival(client.process_index, payload.len());
        self.procedures[request.procedure_index].recent_cost += cost as f32;
        let client = &self.clients[client_index];
        if client.queue.is_empty() && self.burst_cost < BURST_COST && self.has_window(client) {
            self.burst_cost += cost;
            return Some(self.start_request(client_index, payload.len()));
        }
        self.queue_request(client_index, request, payload)
    }

    fn queue_request(
        &mut self,
        client_index: usize,
        request: Request<T>,
        payload: &[u8],
    ) -> Option<Decision> {
        // The requests of a connection start in their order unless its queue stands.
        let is_late = |first: &Request<T>| {
            first.arrival_time + self.max_queue_delay / 2 < request.arrival_time
        };
        let (client, has_priority) = (&self.clients[client_index], self.has_priority(&request));
        if has_priority && client.queue.front().is_some_and(is_late) {
            return Some(self.start_request(client_index, payload.len()));
        }
        // This queue refills the window. A longer one would be copied, wait, and then be shed.
        if client.is_shedding
            && !has_priority
            && client.queue.len() as u64 >= client.running_cost / 2 + QUANTUM_COST
            && self.is_overloaded()
        {
            if client.is_protected() {
                self.congestion_time = self.turn_time;
            }
            return Some(Decision::Shed);
        }
        if self.queued_bytes > REFUSAL_QUEUE_BYTES {
            return Some(Decision::Shed);
        }
        let client = &mut self.clients[client_index];
        if client.queue.is_empty() {
            self.rotation.push_back(client_index);
            self.is_runnable = true;
        }
        client.queue.push_back(request);
        client.payloads.extend_from_slice(payload);
        self.queued_count += 1;
        self.queued_bytes += payload.len() + size_of::<Request<T>>();
        None
    }

    /// Returns the next queued request that starts or is shed, with its client's index. If it starts,
    /// its parameters replace the contents of `payload`.
    pub fn take_request(
        &mut self,
        now: Duration,
        payload: &mut Vec<u8>,
    ) -> Option<(usize, Request<T>, Decision)> {
        if !self.is_runnable {
            return None;
        }
        for _ in 0..=self.rotation.len() {
            let Some(&index) = self.rotation.front() else {
                break;
            };
            let client = &self.clients[index];
            let request = client.queue[0];
            let is_late = now - request.arrival_time > self.max_queue_delay;
            if is_late && client.is_protected() {
                self.congestion_time = now;
            }
            let has_priority = is_late && self.has_priority(&request);
            let decision = if client.is_closed || (is_late && !has_priority && self.is_overloaded())
            {
                self.clients[index].is_shedding = true;
                Decision::Shed
            } else if self.quantum_cost < QUANTUM_COST && (has_priority || self.has_window(client))
            {
                payload.clear();
                payload.extend_from_slice(&client.payloads[..request.byte_count]);
                self.quantum_cost += compute_cost(request.byte_count);
                self.start_request(index, request.byte_count)
            } else {
                self.rotation.rotate_left(1);
                self.quantum_cost = 0;
                continue;
            };
            self.remove_first_request(index, request.byte_count);
            return Some((index, request, decision));
        }
        self.is_runnable = false;
        None
    }

    fn remove_first_request(&mut self, client_index: usize, byte_count: usize) {
        let client = &mut self.clients[client_index];
        client.queue.pop_front();
        client.payloads.advance(byte_count);
        self.queued_count -= 1;
        self.queued_bytes -= byte_count + size_of::<Request<T>>();
        if client.queue.is_empty() {
            (client.queue, client.payloads, client.is_shedding) = Default::default();
            self.rotation.pop_front();
            self.quantum_cost = 0;
        }
    }

    /// Ends a request that has started. `success` holds its latency and the length of its result.
    #[inline]
    pub fn complete_request(
        &mut self,
        client_index: usize,
        Request {
            procedure_index,
            byte_count,
            update_count,
            ..
        }: Request<T>,
        success: Option<(Duration, usize)>,
    ) {
        let (cost, client) = (compute_cost(byte_count), &mut self.clients[client_index]);
        self.window.peak_cost = self.window.peak_cost.max(client.running_cost);
        self.running_cost -= cost;
        self.is_runnable |= self.queued_count > 0;
        match client
            .groups
            .iter()
            .rposition(|group| group.update_count == update_count)
        {
            None => client.overtaken_count -= 1,
            Some(index) => {
                let group = &mut client.groups[index];
                group.count -= 1;
                group.cost -= cost;
                group.byte_count -= byte_count;
                if group.count == 0 {
                    client.groups.remove(index);
                }
                self.surge_limiter
                    .record_end(client.process_index, 1, byte_count);
                client.running_cost -= cost;
                if client.is_greedy {
                    let window = &mut self.greedy_window;
                    window.peak_cost = window.peak_cost.max(self.greedy_running_cost);
                    self.greedy_running_cost -= cost;
                }
            }
        }
        // Refusals say nothing about queues: they are immediate, or wait for a group that is down.
        let Some((latency, result_bytes)) = success else {
            return;
        };
        let (micros, procedure) = (
            latency.as_micros() as u64,
            &mut self.procedures[procedure_index],
        );
        procedure.recent_cost += (result_bytes / BYTES_PER_COST) as f32;
        procedure.min_latency_micros = procedure.min_latency_micros.min(micros);
        self.excess_latency
            .record_latency(micros - procedure.min_latency_micros);
        self.latency.record_latency(micros);
        if client.is_protected() {
            self.protected_latency.record_latency(micros);
        }
    }

    /// Adapts to what has happened since the last update, if `UPDATE_INTERVAL` has passed.
    pub fn update_limits(&mut self, now: Duration) {
        self.turn_time = now;
        self.surge_limiter.set_time(now);
        self.is_runnable |= self.surge_limiter.has_limits() && self.queued_count > 0;
        let elapsed = now - self.update_time;
        if elapsed < UPDATE_INTERVAL {
            return;
        }
        self.update_time = now;
        self.update_count += 1;
        self.exempt_overtaken_requests(now);
        self.is_runnable |= self.queued_count > 0;
        let excess_latency = self.excess_latency.take_mean();
        self.update_congestion(now, elapsed, excess_latency.is_some());
        self.clients.retain(|_, client| {
            let is_used = !client.is_closed
                || client.running_cost + client.overtaken_count > 0
                || !client.queue.is_empty();
            if !is_used {
                self.surge_limiter.remove_connection(client.process_index);
            }
            is_used
        });
        let latency = self.protected_latency.take_mean();
        let baseline = self.update_baseline(latency);
        self.surge_limiter.update_limits(elapsed, latency, baseline);
        let active_count = self.classify_clients();
        let min_limit = MIN_TOTAL_WINDOW.div_ceil(active_count.max(1));
        self.window
            .update_limit(now, excess_latency, self.max_queue_delay, min_limit);
        self.update_greedy_window(now, latency, baseline);

        let decay = DECAY_FACTOR.powi(elapsed.div_duration_f32(UPDATE_INTERVAL) as i32);
        self.mean_queued_count +=
            (1.0 - decay) * (self.queued_count as f32 - self.mean_queued_count);
        let total_cost: f32 = self.procedures.iter().map(|load| load.recent_cost).sum();
        for procedure in &mut self.procedures {
            procedure.has_priority = procedure.recent_cost < total_cost * PRIORITY_SHARE;
            procedure.recent_cost *= decay;
        }
        for (_, client) in &mut self.clients {
            let decay = if client.is_active() { decay } else { 0.0 };
            client.recent_cost *= decay;
            client.recent_count *= decay;
        }
    }

    /// Removes the requests from the windows that are far older than those that now succeed. They wait for
    /// something that is down, and load nothing.
    fn exempt_overtaken_requests(&mut self, now: Duration) {
        let Some(latency) = self.latency.take_mean() else {
            return;
        };
        let max_age = (latency * OVERTAKEN_FACTOR)
            .max(self.max_queue_delay)
            .saturating_add(UPDATE_INTERVAL);
        for (_, client) in &mut self.clients {
            let is_overtaken = |group: &mut RequestGroup| now - group.start_time > max_age;
            while let Some(group) = client.groups.pop_front_if(is_overtaken) {
                client.running_cost -= group.cost;
                client.overtaken_count += group.count;
                self.surge_limiter
                    .record_end(client.process_index, group.count, group.byte_count);
            }
        }
    }

    fn update_congestion(&mut self, now: Duration, elapsed: Duration, has_progress: bool) {
        let delay = self.max_queue_delay.max(2 * UPDATE_INTERVAL);
        let calm_factor = if self.is_overloaded() {
            RECOVERY_FACTOR
        } else {
            1
        };
        let is_congested = now - self.congestion_time <= delay.saturating_mul(calm_factor);
        if self.running_cost > 0 && now - self.progress_time > delay {
            self.stall_credit = MAX_STALL_CREDIT.min(self.stall_credit + elapsed * STALL_FACTOR);
        } else {
            if self.queued_count as f32 >= self.mean_queued_count * DRAINING_FRACTION {
                self.congestion_duration += elapsed.saturating_sub(self.stall_credit);
            }
            self.stall_credit = self.stall_credit.saturating_sub(elapsed);
        }
        if !is_congested {
            self.congestion_duration = Duration::ZERO;
        }
        if has_progress || self.running_cost == 0 {
            self.progress_time = now;
        }
    }

    /// Decides which clients are greedy. Returns the number of active clients.
    fn classify_clients(&mut self) -> u64 {
        let active = self.clients.iter().filter(|(_, client)| client.is_active());
        let mut costs = Vec::from_iter(active.map(|(_, client)| client.recent_cost));
        let mut threshold = MIN_GREEDY_COST.max(costs.iter().sum::<f32>() / 2.0);
        if let Some(last_index) = costs.len().checked_sub(1) {
            let median = *costs
                .select_nth_unstable_by(last_index / 2, f32::total_cmp)
                .1;
            threshold = threshold.max(median * GREEDY_FACTOR);
        }
        let mut protected_cost = 0.0;
        for (_, client) in &mut self.clients {
            client.is_limited = self.surge_limiter.is_limited(client.process_index);
            // A greedy client with a queue is not read, so its recent cost understates its demand.
            client.is_greedy = (client.is_greedy && !client.queue.is_empty())
                || client.recent_cost > threshold.min(client.recent_count * LARGE_REQUEST_COST);
            protected_cost += if client.is_greedy {
                0.0
            } else {
                client.recent_cost
            };
        }
        self.greedy_running_cost = 0;
        for (_, client) in &mut self.clients {
            client.is_greedy &= protected_cost >= MIN_PROTECTED_COST;
            self.greedy_running_cost += if client.is_greedy {
                client.running_cost
            } else {
                0
            };
        }
        costs.len() as u64
    }

    /// Returns the long-term mean of the protected clients' `latency`.
    fn update_baseline(&mut self, latency: Option<Duration>) -> Duration {
        if let Some(latency) = latency {
            // A lasting load becomes the baseline, so a heavy client gets its rate in the end.
            let weight = match self.greedy_window.peak_cost.max(self.greedy_running_cost) {
                _ if self.surge_limiter.has_limits() => 2048,
                0 => 32,
                _ => 512,
            };
            let baseline = self.baseline_latency.unwrap_or(latency);
            self.baseline_latency = Some(
                (baseline * (weight - 1) + latency.min(2 * baseline + Duration::from_micros(100)))
                    / weight,
            );
        }
        self.baseline_latency.unwrap_or_default()
    }

    fn update_greedy_window(
        &mut self,
        now: Duration,
        latency: Option<Duration>,
        baseline: Duration,
    ) {
        let window = &mut self.greedy_window;
        let used_cost = window.peak_cost.max(self.greedy_running_cost);
        let target = baseline.mul_f64(GREEDY_LATENCY_FACTOR);
        window.update_limit(now, latency, target, MIN_GREEDY_WINDOW);
        window.limit = window.limit.min(MIN_GREEDY_WINDOW + 2 * used_cost);
    }
}
