//! The event loop of one load thread.

use std::sync::mpsc::Sender;
use std::time::Duration;

use anyhow::Result;

use super::connections::Connections;
use super::generator::Generator;
use super::recorder::{Recorder, Request};
use super::request_table::RequestTable;
use super::run::Run;
use super::statistics::{Outcome, Statistics};
use super::verification::Input;
use super::verifier::SendPoint;
use super::wire::encode_request;

/// Bounds the memory of an overloaded run. Further arrivals are dropped.
const MAX_OUTSTANDING_COUNT: usize = 1_000_000;
/// Bounds the time for which a thread that is behind its schedule reads no response.
const MAX_ARRIVALS_PER_ITERATION: usize = 4096;
/// The interval of timeouts, reconnections and handovers to the verifier.
const MAINTENANCE_INTERVAL_US: u64 = 5_000;

pub struct Worker<'a> {
    run: &'a Run,
    index: usize,
    generator: Generator<'a>,
    connections: Connections,
    recorder: Recorder<'a>,
    verifier: Sender<Input>,
    requests: RequestTable,
}

impl<'a> Worker<'a> {
    pub fn new(
        run: &'a Run,
        index: usize,
        generator: Generator<'a>,
        connections: Connections,
        recorder: Recorder<'a>,
        verifier: Sender<Input>,
    ) -> Self {
        Self {
            run,
            index,
            generator,
            connections,
            recorder,
            verifier,
            requests: RequestTable::default(),
        }
    }

    /// Sends the schedule, which begins at `start_us`, and waits for the outstanding requests.
    pub fn run_load(mut self, start_us: u64) -> Result<Statistics> {
        let duration_us = (self.run.workload.duration_seconds * 1e6) as u64;
        let get_arrival_time_us = |generator: &Generator| {
            Some(generator.get_next_time_us())
                .filter(|&time_us| time_us < duration_us)
                .map(|time_us| start_us + time_us)
        };
        let mut maintenance_time_us = 0;
        while get_arrival_time_us(&self.generator).is_some() || self.requests.get_count() > 0 {
            let sent = self.run.get_send_point();
            for _ in 0..MAX_ARRIVALS_PER_ITERATION {
                match get_arrival_time_us(&self.generator) {
                    Some(time_us) if time_us <= sent.time_us => {
                        self.send_arrival(sent, sent.time_us - time_us)
                    }
                    _ => break,
                }
            }
            if sent.time_us >= maintenance_time_us {
                maintenance_time_us = sent.time_us + MAINTENANCE_INTERVAL_US;
                self.resend_requests(sent.time_us)?;
                self.expire_requests(sent.time_us, start_us);
                self.hand_over_answers()?;
            }
            self.connections.flush_due_connections(sent.time_us);
            let wake_time_us =
                maintenance_time_us.min(get_arrival_time_us(&self.generator).unwrap_or(u64::MAX));
            self.connections.wait_for_events(Duration::from_micros(
                wake_time_us.saturating_sub(self.run.get_time_us()),
            ))?;
            self.read_responses();
        }
        self.hand_over_answers()?;
        let mut statistics = self.recorder.statistics;
        statistics.write_count = self.connections.write_count;
        statistics.reconnect_count = self.connections.reconnect_count;
        Ok(statistics)
    }

    fn send_arrival(&mut self, sent: SendPoint, lag_us: u64) {
        let arrival = self.generator.generate_arrival();
        let connection_index = arrival.client_offset as usize % self.connections.get_count();
        let statistics = &mut self.recorder.statistics;
        statistics.max_schedule_lag_us = statistics.max_schedule_lag_us.max(lag_us);
        let request = Request {
            arrival,
            sent,
            is_resent: false,
        };
        if lag_us > self.get_timeout_us()
            || self.requests.get_count() >= MAX_OUTSTANDING_COUNT
            || self.connections.is_full(connection_index)
        {
            return self
                .recorder
                .record_failure(&request, Outcome::Dropped, false, sent.time_us);
        }
        let (id, request) = self.requests.insert_request(request);
        self.connections
            .queue_request(connection_index, sent.time_us, |output| {
                encode_request(output, self.run, id, &request.arrival.body)
            });
    }

    fn get_timeout_us(&self) -> u64 {
        u64::from(self.run.workload.clients.request_timeout_ms) * 1_000
    }

    fn read_responses(&mut self) {
        let get_time_us = || self.run.get_time_us();
        self.connections
            .read_responses(get_time_us, |responses, now_us| {
                responses
                    .iter()
                    .for_each(|response| self.requests.prefetch_request(response.id));
                for response in responses {
                    // A request that has timed out is no longer in the table.
                    if let Some(request) = self.requests.remove_request(response.id) {
                        self.recorder
                            .record_response(&request, response.result, now_us);
                    }
                }
            });
        self.recorder.publish_observations(&mut self.generator);
    }

    /// Repeats the requests of the connections that have moved to another gateway.
    fn resend_requests(&mut self, now_us: u64) -> Result<()> {
        let indices = self.connections.repair_connections(now_us)?;
        if indices.is_empty() {
            return Ok(());
        }
        let mut is_reopened = vec![false; self.connections.get_count()];
        indices
            .into_iter()
            .for_each(|index| is_reopened[index] = true);
        self.requests.visit_requests(|id, request| {
            let connection_index = request.arrival.client_offset as usize % is_reopened.len();
            if is_reopened[connection_index] {
                request.is_resent = true;
                self.recorder.statistics.retry_count += 1;
                self.connections
                    .queue_request(connection_index, now_us, |output| {
                        encode_request(output, self.run, id, &request.arrival.body)
                    });
            }
        });
        Ok(())
    }

    fn expire_requests(&mut self, now_us: u64, start_us: u64) {
        let timeout_us = self.get_timeout_us();
        while let Some((id, request)) = self.requests.find_oldest()
            && now_us >= start_us + request.arrival.scheduled_us + timeout_us
        {
            self.recorder
                .record_failure(request, Outcome::TimedOut, true, now_us);
            self.requests.remove_request(id);
        }
    }

    fn hand_over_answers(&mut self) -> Result<()> {
        let min_floor = self
            .requests
            .find_oldest()
            .map_or_else(|| self.run.get_send_point(), |(_, request)| request.sent)
            .floor;
        let answers = self.recorder.take_answers()?;
        Ok(self.verifier.send(Input::Answers {
            worker_index: self.index,
            min_floor,
            answers,
        })?)
    }
}
