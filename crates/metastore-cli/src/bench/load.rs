//! Divides the clients and connections among the load threads, and runs them.

use std::num::NonZeroU32;
use std::ops::Range;
use std::sync::mpsc::Sender;
use std::time::{Duration, SystemTime};

use anyhow::{Result, anyhow};
use rustix::time::{ClockId, clock_gettime};

use super::Options;
use super::connections::Connections;
use super::faults::FaultSchedule;
use super::generator::{Generator, Samplers};
use super::group::Group;
use super::history::History;
use super::recorder::Recorder;
use super::report::Environment;
use super::run::Run;
use super::statistics::Statistics;
use super::verification::Input;
use super::worker::Worker;
use crate::workload::Workload;
use metastore_client::Gateways;
use metastore_client::balancer::Balancer;

/// The threads run for this long before the load starts, so that their handshakes are complete.
const HANDSHAKE_DELAY: Duration = Duration::from_millis(250);
/// With TLS, each connection adds this, which covers the CPU time of its handshake.
const TLS_DELAY_PER_CONNECTION: Duration = Duration::from_millis(3);

/// Chooses enough threads to keep each at most half busy.
pub fn compute_thread_count(workload: &Workload, options: &Options) -> u32 {
    const SECONDS_PER_REQUEST: f64 = 0.5e-6;
    /// For one socket write and the read of its responses.
    const SECONDS_PER_WRITE: f64 = 15e-6;
    /// With TLS and 10 million keys, a slow core reaches about twice this.
    const MAX_THREAD_REQUEST_RATE: f64 = 150_000.0;
    let clients = &workload.clients;
    let burst_factor = workload
        .bursts
        .map_or(1.0, |bursts| bursts.rate_factor.max(1.0));
    let request_rate = workload.rate * workload.compute_requests_per_commit() * burst_factor;
    let coalesced_write_rate =
        f64::from(clients.connection_count) * 1e6 / f64::from(clients.max_coalescing_delay_us);
    let write_rate =
        request_rate.min(coalesced_write_rate.max(clients.coalescing_threshold.into()));
    let busy_core_count = request_rate * SECONDS_PER_REQUEST + write_rate * SECONDS_PER_WRITE;
    let core_count = std::thread::available_parallelism().map_or(1, |count| count.get() as u32);
    let thread_count = (busy_core_count * 2.0).max(request_rate / MAX_THREAD_REQUEST_RATE);
    let estimate = (thread_count.ceil() as u32).min(core_count / 2);
    options
        .threads
        .map_or(estimate, NonZeroU32::get)
        .clamp(1, clients.connection_count)
}

/// The measured part of a run.
pub struct Load<'a> {
    pub run: &'a Run,
    pub gateways: &'a Gateways,
    pub near_gateways: &'a [usize],
    pub options: &'a Options,
    pub history: Option<&'a History>,
    pub faults: &'a FaultSchedule,
    pub inputs: &'a Sender<Input>,
}

impl Load<'_> {
    /// Runs the load threads and the fault schedule to their end.
    pub fn run_threads(
        &self,
        environment: &mut Environment,
        group: &mut Group,
    ) -> Result<Statistics> {
        let (run, clients, thread_count) = (
            self.run,
            &self.run.workload.clients,
            environment.thread_count,
        );
        let samplers = Samplers::new(run);
        let connections = (0..thread_count).map(|index| {
            let balancer = Balancer::new(
                self.gateways.addresses.len(),
                self.near_gateways,
                rand::random(),
            );
            let numbers = split_range(clients.connection_count, index, thread_count);
            // Each process continues the numbers of the one before, so that gateways get equal shares.
            let offset =
                self.options.process_index % self.options.process_count * clients.connection_count;
            let numbers = numbers.start + offset..numbers.end + offset;
            Ok((
                Connections::open(self.gateways, clients, numbers, &balancer)?,
                balancer,
            ))
        });
        let runtime = tokio::runtime::Handle::current();
        // A gateway closes a connection whose handshake is late, so none is opened until all can start.
        runtime.block_on(group.wait_for_all())?;
        let connections = connections.collect::<Result<Vec<_>>>()?;
        runtime.block_on(group.wait_for_all())?;
        let start_us = run.get_time_us() + self.compute_start_delay()?.as_micros() as u64;
        let start_cpu_seconds = get_cpu_seconds();
        let mut statistics =
            Statistics::new(run, u64::from(self.options.timeline_interval.get()) * 1_000);
        let has_load = !self.options.dedicated_coordinator || self.options.process_index > 0;
        if !has_load {
            statistics.rate = 0.0;
        }
        std::thread::scope(|scope| {
            let mut threads = Vec::new();
            for (index, connections) in (0..).zip(connections) {
                let stream = u64::from(self.options.process_index) << 32 | u64::from(index);
                let mut generator = Generator::new(
                    run,
                    &samplers,
                    split_range(clients.count, index, thread_count),
                    stream,
                );
                if !has_load {
                    generator.end_arrivals();
                }
                let recorder = Recorder::new(
                    run,
                    start_us,
                    statistics.clone(),
                    self.history.map(|history| history.create_buffer(run)),
                );
                let worker = Worker::new(
                    run,
                    index as usize,
                    generator,
                    connections,
                    recorder,
                    self.inputs.clone(),
                );
                threads.push(scope.spawn(move || worker.run_load(start_us)));
            }
            environment.faults = runtime.block_on(self.faults.apply_faults(run, start_us))?;
            for thread in threads {
                statistics.merge(thread.join().expect("a load thread does not panic")?);
            }
            environment.bench_core_count =
                (get_cpu_seconds() - start_cpu_seconds) / run.workload.duration_seconds;
            Ok(statistics)
        })
    }

    fn compute_start_delay(&self) -> Result<Duration> {
        let Some(seconds) = self.options.start_at else {
            let tls_connection_count = match self.gateways.config.tls {
                Some(_) => self.run.workload.clients.connection_count,
                None => 0,
            };
            return Ok(HANDSHAKE_DELAY + TLS_DELAY_PER_CONNECTION * tls_connection_count);
        };
        let start = SystemTime::UNIX_EPOCH + Duration::from_secs(seconds.into());
        start
            .duration_since(SystemTime::now())
            .map_err(|error| anyhow!("the preload ended {:?} after --start-at", error.duration()))
    }
}

/// Returns part `index` of `0..count`, split into `part_count` nearly equal parts.
pub fn split_range(count: u32, index: u32, part_count: u32) -> Range<u32> {
    let get_boundary =
        |index: u32| (u64::from(count) * u64::from(index) / u64::from(part_count)) as u32;
    get_boundary(index)..get_boundary(index + 1)
}

fn get_cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}
