//! Limits a client process whose load has surged, while that delays the processes with a
//! steady load. It performs no I/O.
//!
//! Load has two dimensions: requests, which cost this node's time, and their bytes, which the
//! replicas copy and sync. The one in which a process is further above the others limits it
//! (dominant resource fairness; Ghodsi et al., 2011). A limited process starts requests at its
//! guaranteed rate, and beyond that within a window, which a queue anywhere behind this node fills.

use std::array::from_fn;
use std::collections::HashMap;
use std::time::Duration;

use slab::Slab;

/// Requests and parameter bytes.
type Load = [f64; 2];

/// The time constants of a process's recent and established rates.
const RECENT_SECONDS: f64 = 0.25;
const ESTABLISHED_SECONDS: f64 = 2.0;
/// A process surges above this multiple of its established rate, and is steady below the second.
const SURGE_FACTOR: f64 = 3.0;
const STEADY_FACTOR: f64 = 1.5;
/// A process that sends this much of its guaranteed rate between two updates is limited at once.
const SURGE_SECONDS: f64 = 0.1;
/// No process is held below this rate.
const MIN_RATE: Load = [8e3, 4e6];
/// No process is limited unless the steady ones send this many requests per second.
const MIN_STEADY_RATE: f64 = 100.0;
/// A surge may raise the others' mean count of running requests by this factor, and then by this
/// count. Without the count, a few requests on an idle cluster would keep it from batching.
const LATENCY_FACTOR: f64 = 1.08;
const SLACK_REQUEST_COUNT: f64 = 24.0;
/// A limit ends when it has delayed no request for this long.
const RELEASE_SECONDS: f64 = 1.0;
/// A limited process may start the requests of this period at once.
const BURST_SECONDS: f64 = 0.008;
const MIN_WINDOW_FACTOR: f64 = 0.75;
const MAX_WINDOW_FACTOR: f64 = 4096.0;

fn add_requests(load: &mut Load, count: f64, byte_count: usize) {
    *load = [
        load[0] + count,
        load[1] + count * f64::from(byte_count as u32),
    ];
}

#[derive(Default)]
struct Process {
    id: Option<u64>,
    connection_count: usize,
    /// What has arrived since the last update.
    arrived_load: Load,
    recent_rate: Load,
    established_rate: Load,
    /// The rate below which it is never limited.
    guaranteed_rate: Load,
    is_limited: bool,
    running_load: Load,
    /// When `guaranteed_rate` allows its next request, in seconds.
    start_times: Load,
    release_time: f64,
}

impl Process {
    fn is_due(&self, now: f64) -> bool {
        self.start_times.iter().all(|&time| time <= now)
    }

    fn exceeds_guarantee(&self, load: Load, seconds: f64) -> bool {
        load[0] > self.guaranteed_rate[0] * seconds || load[1] > self.guaranteed_rate[1] * seconds
    }

    fn is_steady(&self) -> bool {
        !self.is_limited && self.recent_rate[0] < self.established_rate[0] * STEADY_FACTOR
    }
}

#[derive(Default)]
pub(super) struct SurgeLimiter {
    processes: Slab<Process>,
    indices_by_id: HashMap<u64, usize>,
    /// The rate of the busiest steady process, or `MIN_RATE`. `None` without load to protect.
    fair_rate: Option<Load>,
    has_limits: bool,
    /// A limited process's window is this multiple of its guaranteed rate times `baseline_seconds`.
    window_factor: f64,
    baseline_seconds: f64,
    now: f64,
}

impl SurgeLimiter {
    /// Returns the index of the connection's process. Without a `process_id`, it has its own.
    pub fn add_connection(&mut self, process_id: Option<u64>) -> usize {
        let mut add_process = || {
            self.processes.insert(Process {
                id: process_id,
                guaranteed_rate: self.fair_rate.unwrap_or(MIN_RATE),
                ..Process::default()
            })
        };
        let index = match process_id {
            Some(id) => *self.indices_by_id.entry(id).or_insert_with(add_process),
            None => add_process(),
        };
        self.processes[index].connection_count += 1;
        index
    }

    pub fn remove_connection(&mut self, index: usize) {
        self.processes[index].connection_count -= 1;
        if self.processes[index].connection_count == 0
            && let Some(id) = self.processes.remove(index).id
        {
            self.indices_by_id.remove(&id);
        }
    }

    pub fn set_time(&mut self, now: Duration) {
        self.now = now.as_secs_f64();
    }

    pub fn has_limits(&self) -> bool {
        self.has_limits
    }

    pub fn is_limited(&self, index: usize) -> bool {
        self.processes[index].is_limited
    }

    /// Returns whether the process is limited.
    #[inline]
    pub fn record_arrival(&mut self, index: usize, byte_count: usize) -> bool {
        let process = &mut self.processes[index];
        add_requests(&mut process.arrived_load, 1.0, byte_count);
        if process.exceeds_guarantee(process.arrived_load, SURGE_SECONDS)
            && self.fair_rate.is_some()
        {
            (process.is_limited, self.has_limits) = (true, true);
        }
        process.is_limited
    }

    /// Returns whether a limited process may start a request.
    pub fn can_start(&self, index: usize) -> bool {
        let process = &self.processes[index];
        let window_seconds = self.window_factor * self.baseline_seconds;
        process.is_due(self.now) || !process.exceeds_guarantee(process.running_load, window_seconds)
    }

    #[inline]
    pub fn record_end(&mut self, index: usize, count: u64, total_bytes: usize) {
        let load = &mut self.processes[index].running_load;
        *load = [load[0] - count as f64, load[1] - total_bytes as f64];
    }

    #[inline]
    pub fn record_start(&mut self, index: usize, byte_count: usize) {
        let process = &mut self.processes[index];
        add_requests(&mut process.running_load, 1.0, byte_count);
        if !process.is_limited {
            return;
        }
        if process.is_due(self.now) {
            let load = [1.0, byte_count as f64];
            process.start_times = from_fn(|dimension| {
                process.start_times[dimension].max(self.now - BURST_SECONDS)
                    + load[dimension] / process.guaranteed_rate[dimension]
            });
        }
        if !self.can_start(index) {
            self.processes[index].release_time = self.now + RELEASE_SECONDS;
        }
    }

    /// `latency` is the mean of the processes without a limit during `elapsed`, and `baseline` its
    /// long-term mean.
    pub fn update_limits(
        &mut self,
        elapsed: Duration,
        latency: Option<Duration>,
        baseline: Duration,
    ) {
        self.update_rates(elapsed.as_secs_f64());
        let had_limits = self.has_limits;
        let steady_rate = self.classify_processes().max(MIN_STEADY_RATE);
        let target = baseline.as_secs_f64() * LATENCY_FACTOR + SLACK_REQUEST_COUNT / steady_rate;
        let get_headroom = |latency: Duration| target / latency.as_secs_f64();
        let factor = match latency.map(get_headroom) {
            _ if !had_limits => get_headroom(baseline).powi(3),
            None => self.window_factor,
            Some(headroom @ 1.0..) => self.window_factor * headroom.sqrt().min(1.5),
            Some(headroom) => self.window_factor * headroom.powi(2).clamp(0.25, 0.9),
        };
        self.window_factor = factor.clamp(MIN_WINDOW_FACTOR, MAX_WINDOW_FACTOR);
        self.baseline_seconds = baseline.as_secs_f64();
    }

    fn update_rates(&mut self, elapsed_seconds: f64) {
        let recent_gain = 1.0 - (-elapsed_seconds / RECENT_SECONDS).exp();
        // A pause of this node must not make the backlog that follows it look like a surge.
        let established_gain = elapsed_seconds.min(RECENT_SECONDS) / ESTABLISHED_SECONDS;
        for (_, process) in &mut self.processes {
            let loads = std::mem::take(&mut process.arrived_load);
            let rates = (process.recent_rate.iter_mut()).zip(&mut process.established_rate);
            for ((recent, established), load) in rates.zip(loads) {
                *recent += recent_gain * (load / elapsed_seconds - *recent);
                if self.now >= process.release_time {
                    *established += established_gain * (*recent - *established);
                }
            }
        }
    }

    /// Decides which processes are limited. Returns the steady ones' requests per second.
    fn classify_processes(&mut self) -> f64 {
        let (mut steady_rate, mut fair_rate) = (0.0, MIN_RATE);
        for (_, process) in self.processes.iter().filter(|(_, one)| one.is_steady()) {
            steady_rate += process.recent_rate[0];
            fair_rate =
                from_fn(|dimension| fair_rate[dimension].max(process.established_rate[dimension]));
        }
        self.fair_rate = (steady_rate >= MIN_STEADY_RATE).then_some(fair_rate);
        self.has_limits = false;
        for (_, process) in &mut self.processes {
            process.guaranteed_rate = from_fn(|dimension| {
                fair_rate[dimension].max(process.established_rate[dimension] * SURGE_FACTOR)
            });
            process.is_limited = self.fair_rate.is_some()
                && (process.exceeds_guarantee(process.recent_rate, 1.0)
                    || self.now < process.release_time);
            self.has_limits |= process.is_limited;
        }
        steady_rate
    }
}
