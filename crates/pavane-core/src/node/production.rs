//! The half of the node that the runtime drives: time and the write-ahead log.

use super::Node;
use crate::codec::{read_slice, write_slice};
use crate::encode_into;
use crate::executor::RoleExecutor;
use crate::storage::refuse_unknown_name;
use std::{io, time::Duration};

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

    /// Removes the tokens and names of the stages that traced requests have begun, in their order.
    #[inline]
    pub fn drain_stages(&mut self) -> std::vec::Drain<'_, (u64, &'static str)> {
        self.environment.stages.drain(..)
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
                    let (now, schedule) =
                        (self.environment.now, self.get_status().get_batch_schedule());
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

    /// Takes the last argument of `Context::log_notice`.
    pub fn take_notice(&mut self) -> Option<String> {
        self.environment.hints.notice.take()
    }

    /// Returns what a role has passed to `Context::interrupt_requests` since the last call.
    pub fn take_interruption(&mut self) -> Option<&'static str> {
        self.environment.interruption.take()
    }
}
