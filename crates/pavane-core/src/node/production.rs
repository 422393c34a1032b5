//! The half of the node that the runtime drives: time, the write-ahead log and status.

use super::Node;
use crate::codec::{read_slice, write_slice};
use crate::executor::RoleExecutor;
use crate::storage::refuse_unknown_name;
use crate::{
    BatchCounts, BatchSchedule, Disk, FrameStatus, Header, Member, Suspensions, encode_into,
};
use std::{io, rc::Rc, time::Duration};

/// The rounds of one `run_ready`. The bound returns control to the runtime while work remains.
const ROUND_COUNT: usize = 4;

/// One atomic record for the write-ahead log.
#[derive(Debug)]
pub struct Write {
    /// The logical offset of the first byte: the end of the previous record.
    pub offset: u64,
    /// The contents: for each role with changes, its name and a record of its storage.
    pub bytes: Vec<u8>,
}

#[derive(Default)]
pub(super) struct ProductionState {
    pub next_deadline: Duration,
    pub end_offset: u64,
    last_write_length: usize,
}

impl Node {
    /// Gives the node read access to its write-ahead log, before [`Node::start`].
    pub fn set_disk(&mut self, disk: Box<dyn Disk>) {
        self.environment.disk = Some(disk);
    }

    /// Gives the node the instances that have panicked, before [`Node::start`].
    pub fn set_suspensions(&mut self, suspensions: &Rc<Suspensions>) {
        for host_index in 0..self.count_hosts() {
            self.get_host(host_index).0.set_suspensions(suspensions);
        }
    }

    /// Replays one retained record of the write-ahead log, before [`Node::start`].
    ///
    /// # Errors
    /// If the record does not fit the roles of this build.
    pub fn recover(&mut self, offset: u64, record: &[u8]) -> io::Result<()> {
        let mut input = record;
        while !input.is_empty() {
            let (name, section) = (read_slice(&mut input)?, read_slice(&mut input)?);
            let section_offset = offset + (record.len() - input.len() - section.len()) as u64;
            match self
                .hosts
                .iter_mut()
                .find(|host| host.get_program().role.info.name.as_bytes() == name)
            {
                Some(host) => host.apply_record(section, offset, Some(section_offset))?,
                None => refuse_unknown_name(name, &self.environment.settings)?,
            }
        }
        self.production.end_offset = offset + record.len() as u64;
        Ok(())
    }

    /// Advances the node's monotonic time, before inputs and before [`Node::run_ready`].
    pub fn set_time(&mut self, now: Duration) {
        self.environment.now = self.environment.now.max(now);
    }

    /// Gives the clock of [`Node::set_time`]. Every timeout and timer counts from its value when it is
    /// armed, and none expires before the next [`Node::set_time`]. Without one, time stands still in a turn.
    pub fn set_clock(&mut self, clock: impl Fn() -> Duration + 'static) {
        self.environment.clock = Some(Box::new(clock));
    }

    /// Gives the wall-clock time at which the node's time was zero, which `Context::align_interval`
    /// uses to keep the groups of a machine apart. A wrong value costs only latency.
    pub fn set_epoch(&mut self, epoch: Duration) {
        self.environment.pacing.epoch = epoch;
    }

    /// Sets the result of `Context::get_sync_delay`.
    pub fn set_sync_delay(&mut self, delay: Duration) {
        self.environment.sync_delay = delay;
    }

    /// Runs the conditions, timers and timeouts that are due. Call it after each batch of inputs.
    pub fn run_ready(&mut self) {
        for _ in 0..ROUND_COUNT {
            // The replicated role goes first. Otherwise its log would take a batch without the steps
            // that its last input enabled, and their outputs would wait for one more round.
            let host_count = self.hosts.len();
            let deadlines = (host_count..self.count_active_hosts())
                .chain(0..host_count)
                .map(|host_index| {
                    let deadline = self.run_input(host_index, RoleExecutor::run_round);
                    let (now, schedule) = (self.environment.now, self.get_batch_schedule());
                    // What a timer of the replicated role causes waits for the next batch anyway.
                    match schedule.find_wake_time(now) {
                        Some(time) if host_index == host_count && deadline > now => {
                            deadline.max(time)
                        }
                        _ => deadline,
                    }
                });
            self.production.next_deadline = deadlines.fold(Duration::MAX, Duration::min);
            if self.production.next_deadline > self.environment.now {
                return;
            }
        }
    }

    /// Returns the time at which [`Node::run_ready`] has work. It is in the past after any input.
    pub fn get_next_deadline(&self) -> Option<Duration> {
        Some(self.production.next_deadline).filter(|&deadline| deadline != Duration::MAX)
    }

    /// Returns the durable changes since the last write. Outputs that depend on them are held until
    /// [`Node::handle_synced`]. Changes accumulate while the runtime does not call this.
    pub fn take_write(&mut self) -> Option<Write> {
        self.hosts.iter_mut().for_each(RoleExecutor::note_changes);
        let has_write = |host: &RoleExecutor| host.log.has_changes || host.has_fragments();
        if !self.hosts.iter().any(has_write) {
            return None;
        }
        let (offset, settings) = (self.production.end_offset, &self.environment.settings);
        let last_length = self.production.last_write_length;
        let mut bytes = Vec::with_capacity(last_length + last_length / 4);
        for host in self
            .hosts
            .iter_mut()
            .filter(|host| host.log.has_changes || host.is_running && !host.log.storage.is_empty())
        {
            // An idle role also needs passes, or its old records would keep the log for ever.
            let foreign_bytes = if has_write(host) { 0 } else { last_length };
            host.log.storage.count_logged_bytes(foreign_bytes, settings);
            if has_write(host) || host.is_pass_due() {
                encode_into(host.get_program().role.info.name, &mut bytes);
                write_slice(&mut bytes, |bytes| {
                    host.write_local_record(bytes, offset, foreign_bytes)
                });
            } else {
                host.log.storage.count_padding(foreign_bytes, settings);
            }
        }
        self.production.end_offset += bytes.len() as u64;
        self.production.last_write_length = bytes.len();
        self.environment.hints.write_time = self.environment.now;
        Some(Write { offset, bytes })
    }

    /// Returns the ascending offsets of the spilled payloads in the record at `offset`, which must be the
    /// last one that was taken or recovered. [`Node::recover`] ignores their bytes.
    pub fn list_payload_ranges(&mut self, offset: u64) -> Vec<std::ops::Range<u64>> {
        let mut ranges = Vec::new();
        for host in &mut self.hosts {
            (host.role.state)
                .visit_durable(&mut |_, field| field.collect_payload_ranges(offset, &mut ranges));
        }
        ranges.sort_unstable_by_key(|range| range.start);
        ranges
    }

    /// Announces that every record that ends at or before `end_offset` is synced.
    pub fn handle_synced(&mut self, end_offset: u64) {
        self.hosts
            .iter_mut()
            .for_each(|host| host.handle_synced(end_offset));
        self.update_free_bytes();
        if let Some(port) = &mut self.port {
            port.host.log.storage.retention.sync_delay = self.environment.sync_delay;
        }
    }

    /// Returns the offset before which the write-ahead log may be deleted. It never decreases, and
    /// may lie inside a record, which must then be kept.
    pub fn get_retained_offset(&self) -> u64 {
        self.hosts
            .iter()
            .filter_map(RoleExecutor::get_retained_offset)
            .min()
            .unwrap_or(0)
    }

    /// Returns the offset from which the synced records restore the node. Between the retained offset
    /// and this one, only spilled payloads are needed.
    pub fn get_checkpoint_offset(&self) -> u64 {
        let storages = self.hosts.iter().map(|host| &host.log.storage);
        (storages.filter(|storage| !storage.is_empty()))
            .map(|storage| storage.get_checkpoint_position().unwrap_or(0))
            .min()
            .unwrap_or(0)
    }

    /// Announces that `group` has a new leader. Messages to the old one may be lost, so the frames
    /// that wait for an answer from it time out at once, unless their request is among
    /// `delivered_headers`, the messages that went to the new one.
    pub fn handle_leader_change(&mut self, group: Member, delivered_headers: &[Header]) {
        for host_index in 0..self.count_active_hosts() {
            self.run_input(host_index, |host, step_context| {
                host.handle_leader_change(group, delivered_headers, step_context.environment.now)
            });
        }
    }

    /// Sets the result of `Context::get_batch_interval`.
    pub fn set_batch_interval(&mut self, interval: Duration) {
        self.environment.pacing.batch_interval = interval;
    }

    /// Returns the totals of the replicated role's batches, or zeros without such a role.
    pub fn get_batch_counts(&self) -> BatchCounts {
        self.get_port()
            .map(|port| port.batch_counts)
            .unwrap_or_default()
    }

    /// Returns what the log last passed to `Context::announce_batch_interval`, in the node's time.
    pub fn get_batch_schedule(&self) -> BatchSchedule {
        self.environment.pacing.schedule
    }

    /// Announces whether the runtime holds messages to the replicated role of the group at
    /// `group_index`, for `Context::is_batch_due`. Call [`Node::run_ready`] afterwards.
    pub fn set_group_held(&mut self, group_index: usize, is_held: bool) {
        if let Some(signal) = self.environment.pacing.set_held(group_index, is_held) {
            for host_index in 0..self.count_hosts() {
                let waiters = &mut self.get_host(host_index).0.services.waiters;
                waiters.notify_level(signal, u64::MAX);
            }
        }
    }

    /// Whether a durable instance runs here or awaits an acknowledgement. A graceful stop waits for none.
    pub fn has_durable_work(&self) -> bool {
        self.list_hosts().any(RoleExecutor::has_durable_work)
    }

    /// Whether [`Node::start`] was called.
    pub fn is_started(&self) -> bool {
        self.hosts.iter().all(|host| host.is_running)
    }

    /// Returns the number of frames in all roles.
    pub fn count_frames(&self) -> usize {
        self.list_hosts().map(RoleExecutor::count_frames).sum()
    }

    /// Lists the frames that have taken no step for more than `seconds`, in no particular order.
    pub fn list_blocked_frames(&self, seconds: u64) -> impl Iterator<Item = FrameStatus<'_>> {
        let time_seconds = self.environment.now.as_secs().saturating_sub(seconds);
        self.list_hosts()
            .flat_map(move |host| host.list_frames_before(time_seconds))
    }

    /// Returns the [`crate::Gauges`] of the running roles, and of a replicated role that is not being rebuilt.
    pub fn list_gauges(&self) -> std::collections::BTreeMap<&'static str, u64> {
        let (mut gauges, mut totals) = (Vec::new(), std::collections::BTreeMap::new());
        let is_follower = |host: &RoleExecutor| {
            host.get_program().role.is_replicated && host.log.storage.is_whole()
        };
        for host in self
            .list_hosts()
            .filter(|host| host.is_running || is_follower(host))
        {
            host.role.state.collect_gauges(&mut gauges);
        }
        for (name, value) in gauges {
            let total = totals.entry(name).or_default();
            *total = value.saturating_add(*total);
        }
        totals
    }

    /// Lists the gauges of the roles on the node's own disk, which need not have started.
    pub fn list_stored_gauges(&self) -> Vec<crate::Gauge> {
        let mut gauges = Vec::new();
        for host in &self.hosts {
            host.role.state.collect_gauges(&mut gauges);
        }
        gauges
    }

    /// Returns what the roles last passed to `Context::set_voting`.
    pub fn get_voting(&self) -> Option<bool> {
        self.environment.is_voting
    }

    /// Returns what a role has passed to `Context::interrupt_requests` since the last call.
    pub fn take_interruption(&mut self) -> Option<&'static str> {
        self.environment.interruption.take()
    }

    /// Returns why this build cannot read its group's entries, or the first problem that a role has
    /// passed to `Context::set_problem`.
    pub fn get_problem(&self) -> Option<&str> {
        self.list_hosts().find_map(|host| {
            host.log
                .storage
                .get_schema_error()
                .or(host.services.problem.as_deref())
        })
    }
}
