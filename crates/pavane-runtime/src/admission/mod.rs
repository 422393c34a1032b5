//! Decides when each client request starts, or that it is refused. It performs no I/O and reads no clock.
//!
//! The running requests share one [`Window`]. A client starts requests at once while the window has
//! room, or while it runs less than an equal share of it. Its other requests wait in its
//! [`RequestQueue`], and the queues are served in rotation. Only a request that has not started is
//! refused. See "Admission" in docs/internals/runtime.md, and journal/admission.md.
//!
//! The caller accounts for batches: it asks for [`Admission::get_credit`] once for each read of a connection,
//! and passes requests one by one only beyond that credit.

mod delay_search;
mod queue;
#[cfg(test)]
mod tests;
mod window;

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use slab::Slab;

pub(crate) use self::queue::Request;
use self::queue::RequestQueue;
use self::window::{Sample, Window};

/// A request costs 1, and 1 more for this many bytes of parameters.
const BYTES_PER_COST: usize = 2 << 10;
/// The cost that one queue starts before the next has its turn.
const QUANTUM_COST: u64 = 32;
/// The credit of one read. It bounds the time for which one connection holds the event loop.
const MAX_READ_COST: u64 = 1024;
/// A request waits in its queue, and again behind it, for at most its timeout divided by this.
const TIMEOUT_DIVISOR: u32 = 4;
const UPDATE_INTERVAL: Duration = Duration::from_millis(20);
/// A longer time between two updates is idleness or a pause of the process, and counts as this long.
const MAX_UPDATE_INTERVAL: Duration = Duration::from_millis(100);
/// A client has a share for this long after its last request.
const ACTIVITY_TIMEOUT: Duration = Duration::from_millis(500);
/// A client is light while it has no queue, and starts less than this fraction of the busiest one's cost.
const LIGHT_FRACTION: f32 = 0.5;
/// The weight of the latest update in a client's mean cost.
const COST_GAIN: f32 = 0.2;
/// A procedure overtakes a standing queue while it has less than this fraction of the queued cost.
const PRIORITY_FRACTION: f32 = 1.0 / 32.0;
/// The connections of a client with a queue are not read while it, or all queues, hold this much.
const MAX_QUEUE_BYTES: usize = 64 << 20;
const MAX_TOTAL_QUEUE_BYTES: usize = 96 << 20;
/// A client with a queue is refused while all queues hold this much, and any client at twice as much.
const REFUSAL_QUEUE_BYTES: usize = 128 << 20;

pub(crate) fn compute_cost(byte_count: usize) -> u64 {
    (1 + byte_count / BYTES_PER_COST) as u64
}

/// What the connections of one client have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum ClientIdentity {
    /// The hash of the name that the client sends.
    Name(u64),
    /// The host of a client that sends no name. `None` is this machine.
    Host(Option<std::net::IpAddr>),
}

/// Identifies running requests to [`Admission::complete_requests`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Ticket {
    client_index: u32,
    update_count: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Decision {
    /// The caller starts the request, and later calls [`Admission::complete_requests`].
    Start(Ticket),
    /// The request has had no effect.
    Refuse,
}

/// The running requests of one client that started between the same two updates.
struct RequestGroup {
    update_count: u32,
    start_time: Duration,
    cost: u64,
}

struct Client<T> {
    identity: ClientIdentity,
    connection_count: usize,
    queue: RequestQueue<T>,
    /// The running requests in the window, from the oldest, and their cost.
    groups: VecDeque<RequestGroup>,
    running_cost: u64,
    /// The cost of its other running requests.
    overtaken_cost: u64,
    /// The cost that it has started since the last update, and the mean of that.
    started_cost: u64,
    mean_started_cost: f32,
    /// The time of its last request, while it is in `Admission::active_indices`.
    request_time: Option<Duration>,
}

impl<T> Client<T> {
    fn is_idle(&self) -> bool {
        self.running_cost + self.overtaken_cost == 0 && self.queue.is_empty()
    }
}

/// `T` says where the response to a request goes.
pub(crate) struct Admission<T> {
    max_queue_delay: Duration,
    clients: Slab<Client<T>>,
    indices_by_identity: HashMap<ClientIdentity, usize>,
    /// The clients with a recent or an unfinished request. An update examines only those.
    active_indices: Vec<usize>,
    /// The clients whose queues are not empty. The first has its turn, and has started `quantum_cost` in it.
    rotation: VecDeque<usize>,
    quantum_cost: u64,
    /// Whether [`Self::take_request`] may return a request.
    is_runnable: bool,
    queued_count: usize,
    queued_bytes: usize,
    /// For each procedure, and for all, the decayed cost of the requests that got no credit.
    procedure_costs: Vec<f32>,
    total_procedure_cost: f32,
    window: Window,
    running_cost: u64,
    /// What has happened since the last update.
    sample: Sample,
    shedding_count: usize,
    /// The mean cost below which a client is light, or 0 unless the light ones have under half of the total.
    max_light_cost: f32,
    now: Duration,
    /// Advances only while requests complete, so that a stall makes no queue stand.
    progress_time: Duration,
    update_time: Duration,
    update_count: u32,
}

impl<T: Copy> Admission<T> {
    pub fn new(procedure_count: usize, max_queue_delay: Duration) -> Self {
        Self {
            max_queue_delay,
            clients: Slab::new(),
            indices_by_identity: HashMap::new(),
            active_indices: Vec::new(),
            rotation: VecDeque::new(),
            quantum_cost: 0,
            is_runnable: false,
            queued_count: 0,
            queued_bytes: 0,
            procedure_costs: vec![0.0; procedure_count],
            total_procedure_cost: 0.0,
            window: Window::new(max_queue_delay),
            running_cost: 0,
            sample: Sample::default(),
            shedding_count: 0,
            max_light_cost: 0.0,
            now: Duration::ZERO,
            progress_time: Duration::ZERO,
            update_time: Duration::ZERO,
            update_count: 0,
        }
    }

    /// Returns the index of the client, which is valid until [`Self::remove_connection`].
    pub fn add_connection(&mut self, identity: ClientIdentity) -> usize {
        let add_client = || {
            self.clients.insert(Client {
                identity,
                connection_count: 0,
                queue: RequestQueue::new(self.max_queue_delay),
                groups: VecDeque::new(),
                running_cost: 0,
                overtaken_cost: 0,
                started_cost: 0,
                mean_started_cost: 0.0,
                request_time: None,
            })
        };
        let index = *(self.indices_by_identity.entry(identity)).or_insert_with(add_client);
        self.clients[index].connection_count += 1;
        index
    }

    /// The requests of the connection stay queued or running.
    pub fn remove_connection(&mut self, client_index: usize) {
        self.clients[client_index].connection_count -= 1;
        self.remove_unused_client(client_index);
    }

    fn remove_unused_client(&mut self, client_index: usize) {
        let client = &self.clients[client_index];
        if client.connection_count == 0 && client.request_time.is_none() {
            self.indices_by_identity.remove(&client.identity);
            self.clients.remove(client_index);
        }
    }

    pub fn get_identity(&self, client_index: usize) -> ClientIdentity {
        self.clients[client_index].identity
    }

    pub fn get_queued_count(&self) -> usize {
        self.queued_count
    }

    /// Returns the number of clients whose requests are refused because they exceed their share.
    pub fn get_shedding_count(&self) -> usize {
        self.shedding_count
    }

    /// Returns whether the client's connections should be read before those of the others.
    pub fn is_light(&self, client_index: usize) -> bool {
        let client = &self.clients[client_index];
        client.mean_started_cost < self.max_light_cost && !client.queue.is_delayed(self.now)
    }

    /// Returns the limit on the cost of the running requests.
    pub fn get_window(&self) -> u64 {
        self.window.limit
    }

    /// Returns whether the client's connections with an unanswered request must not be read.
    pub fn is_queue_full(&self, client_index: usize) -> bool {
        let byte_count = self.clients[client_index].queue.count_bytes();
        byte_count > MAX_QUEUE_BYTES
            || (self.queued_bytes > MAX_TOTAL_QUEUE_BYTES
                && byte_count * self.rotation.len() >= self.queued_bytes)
    }

    pub fn get_next_deadline(&self) -> Option<Duration> {
        (self.queued_count > 0).then(|| match self.is_runnable {
            true => Duration::ZERO,
            false => self.update_time + UPDATE_INTERVAL,
        })
    }

    /// Returns the cost that `client` may start from its equal share, whatever the others run.
    fn get_share_credit(&self, client: &Client<T>) -> u64 {
        let client_count = self.active_indices.len() + usize::from(client.request_time.is_none());
        (self.window.limit.div_ceil(client_count as u64)).saturating_sub(client.running_cost)
    }

    fn get_window_credit(&self) -> u64 {
        self.window.limit.saturating_sub(self.running_cost)
    }

    /// Returns the cost that one read of a connection may start. Its last request may exceed that.
    pub fn get_credit(&self, client_index: usize) -> u64 {
        let client = &self.clients[client_index];
        match self.rotation.is_empty() {
            _ if !client.queue.is_empty() => 0,
            true => self.get_share_credit(client).max(self.get_window_credit()),
            false => self.get_share_credit(client),
        }
        .min(MAX_READ_COST)
    }

    /// Returns the ticket of the requests that the client starts before the next [`Self::update_limits`].
    #[inline]
    pub fn get_ticket(&self, client_index: usize) -> Ticket {
        Ticket {
            client_index: client_index as u32,
            update_count: self.update_count,
        }
    }

    /// Records requests with `timeout` that start on [`Self::get_credit`], before any of them completes.
    pub fn start_requests(&mut self, client_index: usize, cost: u64, timeout: Duration) {
        self.record_arrival(client_index, cost, timeout);
        self.record_start(client_index, cost);
    }

    fn record_arrival(&mut self, client_index: usize, cost: u64, timeout: Duration) {
        self.sample.record_arrival(cost, timeout);
        let client = &mut self.clients[client_index];
        if client.request_time.replace(self.now).is_none() {
            self.active_indices.push(client_index);
        }
    }

    fn record_start(&mut self, client_index: usize, cost: u64) -> Decision {
        let client = &mut self.clients[client_index];
        match client.groups.back_mut() {
            Some(group) if group.update_count == self.update_count => group.cost += cost,
            _ => client.groups.push_back(RequestGroup {
                update_count: self.update_count,
                start_time: self.now,
                cost,
            }),
        }
        client.started_cost += cost;
        client.running_cost += cost;
        self.running_cost += cost;
        Decision::Start(self.get_ticket(client_index))
    }

    /// Takes a request beyond the credit. Returns `None` if it was queued for [`Self::take_request`].
    #[inline]
    pub fn queue_request(
        &mut self,
        client_index: usize,
        request: Request<T>,
        payload: &[u8],
    ) -> Option<Decision> {
        let cost = compute_cost(payload.len());
        self.record_arrival(client_index, cost, request.timeout);
        let procedure_cost = &mut self.procedure_costs[request.procedure_index];
        *procedure_cost += cost as f32;
        self.total_procedure_cost += cost as f32;
        let is_rare = *procedure_cost < self.total_procedure_cost * PRIORITY_FRACTION;
        let client = &mut self.clients[client_index];
        if is_rare && cost == 1 && client.queue.is_delayed(self.now) {
            return Some(self.record_start(client_index, cost));
        }
        // A client that sends its next request only after the answer is cheaper to delay than to refuse.
        if request.is_pipelined && client.queue.refuse_excess(client.mean_started_cost) {
            self.sample.has_excess = true;
            return Some(Decision::Refuse);
        }
        if self.queued_bytes > REFUSAL_QUEUE_BYTES << usize::from(client.queue.is_empty()) {
            return Some(Decision::Refuse);
        }
        if client.queue.is_empty() {
            self.rotation.push_back(client_index);
            self.is_runnable = true;
        }
        self.queued_count += 1;
        self.queued_bytes += (client.queue).push_request(request, payload, self.progress_time);
        None
    }

    /// Returns the next queued request that starts or is refused. If it starts, its parameters replace
    /// the contents of `payload`.
    pub fn take_request(&mut self, payload: &mut Vec<u8>) -> Option<(Request<T>, Decision)> {
        if !self.is_runnable {
            return None;
        }
        // A request that starts with less time than this would end after its deadline.
        let end_time = self.now + self.window.get_latency();
        for _ in 0..=self.rotation.len() {
            let Some(&index) = self.rotation.front() else {
                break;
            };
            let credit =
                (self.get_share_credit(&self.clients[index])).max(self.get_window_credit());
            let queue = &mut self.clients[index].queue;
            let byte_count = queue.count_bytes();
            let (request, is_late) = match queue.pop_late_request(self.now, end_time) {
                Some(request) => (request, true),
                None if self.quantum_cost < QUANTUM_COST && credit > 0 => {
                    let request = queue.pop_request(self.progress_time, payload);
                    (request, request.is_late(self.now, end_time))
                }
                None => {
                    self.rotation.rotate_left(1);
                    self.quantum_cost = 0;
                    continue;
                }
            };
            self.queued_count -= 1;
            self.queued_bytes -= byte_count - queue.count_bytes();
            let cost = if is_late {
                0
            } else {
                compute_cost(payload.len())
            };
            self.quantum_cost += cost;
            if queue.is_empty() {
                self.rotation.pop_front();
                self.quantum_cost = 0;
            }
            return Some(match is_late {
                true => (request, Decision::Refuse),
                false => (request, self.record_start(index, cost)),
            });
        }
        self.is_runnable = false;
        None
    }

    /// Ends running requests. `latency` is their mean time since their start, or `None` for refusals: those
    /// are immediate, or wait for a group that is down, and say nothing about queues.
    #[inline]
    pub fn complete_requests(&mut self, ticket: Ticket, cost: u64, latency: Option<Duration>) {
        let client = &mut self.clients[ticket.client_index as usize];
        let has_ticket = |group: &RequestGroup| group.update_count == ticket.update_count;
        let index = client.groups.iter().rposition(has_ticket);
        if let Some(index) = index {
            client.groups[index].cost -= cost;
            if client.groups[index].cost == 0 {
                client.groups.remove(index);
            }
            client.running_cost -= cost;
            self.running_cost -= cost;
            self.is_runnable |= self.queued_count > 0;
        } else {
            client.overtaken_cost -= cost;
        }
        if let Some(latency) = latency {
            self.sample.record_success(cost, latency);
            self.sample.departed_cost += if index.is_some() { cost } else { 0 };
        }
    }

    /// Begins a turn, and adapts to what has happened if `UPDATE_INTERVAL` has passed.
    pub fn update_limits(&mut self, now: Duration) {
        self.now = now;
        if now < self.update_time + UPDATE_INTERVAL {
            return;
        }
        let elapsed = (now - self.update_time).min(MAX_UPDATE_INTERVAL);
        self.update_time = now;
        self.update_count = self.update_count.wrapping_add(1);
        self.is_runnable |= self.queued_count > 0;
        self.exempt_overtaken_requests();
        self.sample.running_cost = self.running_cost;
        if self.window.record_progress(elapsed, &self.sample) {
            self.progress_time += elapsed;
            self.update_clients(elapsed);
            self.window.update_limit(elapsed, &self.sample);
        }
        self.sample = Sample::default();
        // The costs then amount to those of half a second.
        let decay = 1.0 - elapsed.as_secs_f32() / 0.5;
        self.total_procedure_cost *= decay;
        (self.procedure_costs.iter_mut()).for_each(|cost| *cost *= decay);
    }

    /// Removes the requests from the window that are far older than those that now succeed. They wait for
    /// something that is down, and load nothing.
    fn exempt_overtaken_requests(&mut self) {
        let Some(max_age) = self.window.get_overtaken_age(&self.sample) else {
            return;
        };
        let is_overtaken =
            |group: &mut RequestGroup| self.now - group.start_time > max_age + UPDATE_INTERVAL;
        for &index in &self.active_indices {
            let client = &mut self.clients[index];
            while let Some(group) = client.groups.pop_front_if(is_overtaken) {
                client.running_cost -= group.cost;
                client.overtaken_cost += group.cost;
                self.running_cost -= group.cost;
                self.sample.departed_cost += group.cost;
            }
        }
    }

    /// Updates the clients' queues and mean costs, and adds the light clients' cost to the sample.
    fn update_clients(&mut self, elapsed: Duration) {
        let mut indices = std::mem::take(&mut self.active_indices);
        let (mut max_cost, mut total_cost) = (0.0_f32, 0.0);
        self.shedding_count = 0;
        indices.retain(|&index| {
            let client = &mut self.clients[index];
            let cost = std::mem::take(&mut client.started_cost) as f32
                * UPDATE_INTERVAL.div_duration_f32(elapsed);
            client.mean_started_cost += COST_GAIN * (cost - client.mean_started_cost);
            max_cost = max_cost.max(client.mean_started_cost);
            total_cost += client.mean_started_cost;
            client.queue.update_state(self.progress_time);
            self.shedding_count += usize::from(client.queue.is_shedding());
            self.sample.queued_cost += client.queue.get_cost();
            let is_recent = client.request_time > self.now.checked_sub(ACTIVITY_TIMEOUT);
            if is_recent || !client.is_idle() {
                return true;
            }
            (client.request_time, client.mean_started_cost) = (None, 0.0);
            client.queue = RequestQueue::new(self.max_queue_delay);
            self.remove_unused_client(index);
            false
        });
        let light_costs = (indices.iter().map(|&index| &self.clients[index]))
            .filter(|client| client.queue.is_empty() && !client.queue.is_shedding())
            .map(|client| client.mean_started_cost)
            .filter(|&cost| cost < max_cost * LIGHT_FRACTION);
        let light_cost: f32 = light_costs.sum();
        self.sample.light_rate = f64::from(light_cost / UPDATE_INTERVAL.as_secs_f32());
        self.max_light_cost = max_cost * LIGHT_FRACTION * f32::from(2.0 * light_cost < total_cost);
        self.sample.is_shedding = self.shedding_count > 0;
        self.active_indices = indices;
    }
}
