//! Connects the node's batches to the pacer, and the pacer's interval to the node.

use std::collections::VecDeque;
use std::time::Duration;

use pavane_core::{BatchCounts, BatchSchedule, Input};

use super::Server;
use crate::network::{Announcement, LoadSampler, Traffic};

/// A leader whose event loop has this load reads before its batch is due, once the input that has arrived
/// should take `MAX_HELD_WORK`. A wakeup costs about a twentieth of that.
const MIN_EARLY_READ_LOAD: f64 = 0.25;
const MAX_HELD_WORK: Duration = Duration::from_micros(400);

/// The replicated role's batches, as the server last saw them.
#[derive(Default)]
pub(super) struct Rounds {
    counts: BatchCounts,
    /// When the replication of each uncommitted batch began, oldest first.
    start_times: VecDeque<Duration>,
    /// The start of the turn that took the latest batch.
    pub batch_time: Duration,
    load_sampler: LoadSampler,
    pub traffic: Traffic,
}

impl Server {
    /// Starts a turn with a new interval, and with the holds that follow from it.
    pub(super) fn update_pacing(&mut self) {
        let connections = &mut self.connections;
        connections.is_leader = self.leadership.is_some();
        connections
            .pacer
            .update_interval(self.now, connections.is_leader, || {
                self.rounds.load_sampler.poll_load(self.now)
            });
        let interval = connections.pacer.get_interval();
        self.node.handle_input(Input::BatchInterval(interval));
        connections
            .schedules
            .update_holds(self.start_time.elapsed(), |group_index, is_held| {
                self.node.handle_input(Input::GroupHold {
                    group_index,
                    is_held,
                })
            });
    }

    /// Reports the rounds that have ended in this turn, and those that have begun.
    pub(super) fn record_rounds(&mut self) {
        let counts = self.node.get_status().get_batch_counts();
        let previous = std::mem::replace(&mut self.rounds.counts, counts);
        let start_times = &mut self.rounds.start_times;
        if !self.node.get_port().is_some_and(|port| port.is_running()) {
            return start_times.clear();
        }
        let (pacer, surplus) = (&mut self.connections.pacer, &mut self.connections.surplus);
        let taken_count = (counts.taken_count - previous.taken_count) as usize;
        let committed_count = (counts.committed_count - previous.committed_count) as usize;
        let is_overlapping = start_times.len() > committed_count;
        if taken_count > 0 {
            self.rounds.batch_time = self.now;
            start_times.extend(std::iter::repeat_n(self.start_time.elapsed(), taken_count));
            pacer.record_batch(
                (counts.output_count - previous.output_count) as u32,
                is_overlapping,
            );
        }
        for start_time in start_times.drain(..committed_count.min(start_times.len())) {
            let duration = self.now.saturating_sub(start_time);
            pacer.record_round(duration);
            surplus.commit_round(start_time);
            self.metrics.round_durations.record_duration(duration);
        }
        if let Some(&start_time) = start_times.front()
            && (committed_count > 0 || !is_overlapping)
        {
            surplus.begin_round(start_time, pacer.get_typical_round());
        }
    }

    /// Until the log takes the replicated role's next batch, whatever a message causes waits for
    /// that batch. The turn that takes it reads first, so waking earlier gains nothing,
    /// unless the input's steps take long enough to delay that batch.
    pub(super) fn get_read_time(&self) -> Option<Duration> {
        let port = self.node.get_port().filter(|port| port.is_running())?;
        let wake_time = self
            .node
            .get_status()
            .get_batch_schedule()
            .find_wake_time(self.now);
        // During a round, a few turns overlap the next batch's steps with the replication.
        let pacer = &self.connections.pacer;
        let wait = match port.has_batch() {
            true => pacer.get_interval().max(pacer.get_typical_round() / 2),
            false => Duration::ZERO,
        };
        let read_time = wake_time.unwrap_or(self.now + wait);
        let load = self.connections.io_threads.get_loop_load();
        if load < MIN_EARLY_READ_LOAD {
            return Some(read_time);
        }
        Some(read_time.min(self.connections.last_paced_read + MAX_HELD_WORK.div_f64(load)))
    }

    /// Returns the future batches. A late round does not end the peers' holds, since a loaded machine needs them most.
    pub(super) fn predict_schedule(&self) -> BatchSchedule {
        let schedule = self.node.get_status().get_batch_schedule();
        let period = schedule.period.max(self.connections.pacer.get_interval());
        let delay = self.now.checked_sub(schedule.next_time);
        let past_count =
            delay.and_then(|delay| (delay + period).as_nanos().checked_div(period.as_nanos()));
        BatchSchedule {
            next_time: schedule.next_time + period * past_count.unwrap_or(0) as u32,
            period,
        }
    }

    /// A leader writes once in each of its own rounds, so it holds nothing for a faster one.
    pub(super) fn handle_announcement(&mut self, source: usize, announcement: Announcement) {
        let connections = &mut self.connections;
        if self.leadership.is_none()
            || connections.pacer.get_interval() <= announcement.get_period()
        {
            let (group_index, now) = (
                self.membership.get_group_index(source),
                self.start_time.elapsed(),
            );
            (connections.schedules).handle_announcement(source, group_index, announcement, now);
        }
    }
}
