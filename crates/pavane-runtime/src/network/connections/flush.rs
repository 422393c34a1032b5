//! Writes the output of connections: urgent ones at once, and paced ones once per interval.

use super::{ConnectionId, Connections, Protocol, find_slot};
use smallvec::SmallVec;
use std::net::Shutdown;

/// Holding more output than this saves nothing: copying it dominates the cost of the write.
const UNPACED_OUTPUT_BYTES: usize = 128 << 10;
/// The same for a replica beyond the majority, where holding also saves syncs.
const MAX_HELD_OUTPUT_BYTES: usize = 1 << 20;

impl Connections {
    /// Flushes the urgent connections, and the paced ones if their interval has passed.
    pub fn flush_connections(&mut self, ignore_pacing: bool) {
        let is_due = ignore_pacing || self.is_leader || self.now >= self.next_paced_flush;
        let mut ids = std::mem::take(&mut self.unflushed);
        self.flush_urgent_connections(ignore_pacing);
        self.is_flush_pending = false;
        ids.retain(|&id| {
            let Some(connection) = find_slot(&mut self.slots, id)
                .filter(|connection| connection.is_flush_queued && !connection.is_urgent)
            else {
                return false;
            };
            let (is_held, is_batch_due) = match connection.protocol {
                Protocol::Peer(index) if !ignore_pacing => {
                    (self.schedules.is_held(index), self.schedules.is_due(index))
                }
                _ => (false, false),
            };
            if (is_held || !(is_due || is_batch_due))
                && connection.channel.get_queued_bytes() < UNPACED_OUTPUT_BYTES
            {
                self.is_flush_pending |= !is_held;
                return true;
            }
            self.pacer.record_call();
            if is_due {
                self.next_paced_flush = self.now + self.pacer.get_interval();
            }
            self.flush_connection(id);
            false
        });
        self.unflushed = ids;
        self.shed_output();
    }

    fn flush_urgent_connections(&mut self, ignore_pacing: bool) {
        self.next_held_flush = None;
        let mut has_flushed = false;
        for id in SmallVec::<[_; 16]>::from_slice(&self.urgent) {
            let connection = &self.slots[id.key as usize];
            let can_hold =
                !ignore_pacing && connection.channel.get_queued_bytes() < MAX_HELD_OUTPUT_BYTES;
            let flush_time = match connection.protocol {
                _ if !connection.is_flush_queued => continue,
                Protocol::Peer(node_index) if can_hold => {
                    self.surplus.get_flush_time(node_index, self.now)
                }
                _ => None,
            };
            self.next_held_flush = self.next_held_flush.or(flush_time);
            if flush_time.is_none() {
                self.flush_connection(id);
                has_flushed = true;
            }
        }
        if has_flushed {
            self.surplus
                .record_flush(self.now, self.pacer.get_round_period());
        }
    }

    fn flush_connection(&mut self, id: ConnectionId) {
        let Some(connection) =
            find_slot(&mut self.slots, id).filter(|connection| connection.is_flush_queued)
        else {
            return;
        };
        connection.is_flush_queued = false;
        self.call_counts.writes += 1;
        let result = connection.channel.flush_output();
        self.record_output(id, true);
        let connection = &mut self.slots[id.key as usize];
        match result {
            Ok(false) => connection.is_write_blocked = true,
            Ok(true) if connection.is_finished => self.close_connection(id, None),
            Ok(true) if connection.protocol == Protocol::Closing => {
                _ = connection.channel.get_socket().shutdown(Shutdown::Write);
                if connection.is_paused {
                    self.queue_read(id);
                }
            }
            Ok(true) if connection.is_paused => self.queue_read(id),
            Ok(true) => {}
            Err(error) => self.close_connection(id, Some(error)),
        }
    }
}
