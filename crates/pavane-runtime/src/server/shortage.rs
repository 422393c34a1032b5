//! Tells every replica of a group how much disk the others have, and when one runs short of memory or disk.
//!
//! The replicated role decides what to refuse. See journal/full-groups.md.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use pavane_core::{Input, Shortage, ShortageLevel, StorageReport};

use super::Server;
use crate::memory_limits::{MemoryLimits, measure_resident_bytes};
use crate::wire::Packet;

/// The state grows only with the log, so an idle replica without a shortage measures nothing.
const MEASUREMENT_LOG_BYTES: u64 = 1 << 20;
/// The longest time between two measurements while the log grows, or a shortage lasts.
const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(1);
const MIN_MEASUREMENT_INTERVAL: Duration = Duration::from_millis(50);
/// The time for which the report of a replica counts, so that a stopped one does not block its group.
const REPORT_LIFETIME: Duration = Duration::from_secs(5);
/// The time between two purges of the allocator in a shortage of memory, unless the level or the state changes.
const PURGE_INTERVAL: Duration = Duration::from_secs(10);
/// The decrease of the state that brings a purge forward.
const PURGED_STATE_BYTES: u64 = 1 << 20;

/// The last purge of the allocator.
#[derive(Default)]
struct Purge {
    time: Duration,
    /// The level after it.
    level: ShortageLevel,
    /// The largest size of the state since.
    max_state_bytes: u64,
}

pub(super) struct ShortageMonitor {
    memory_limits: MemoryLimits,
    /// The result of the last measurement.
    own_shortage: Shortage,
    measurement_time: Duration,
    measured_log_bytes: u64,
    /// Whether the last measurement has found a shortage, little disk space or damage.
    is_urgent: bool,
    report_time: Duration,
    purge: Purge,
    /// The latest report of each replica, with its expiry, by node index.
    reports: BTreeMap<usize, (Shortage, StorageReport, Duration)>,
}

impl ShortageMonitor {
    pub fn new(memory_limits: MemoryLimits) -> Self {
        Self {
            memory_limits,
            own_shortage: Shortage::default(),
            measurement_time: Duration::ZERO,
            measured_log_bytes: 0,
            is_urgent: false,
            report_time: Duration::ZERO,
            purge: Purge::default(),
            reports: BTreeMap::new(),
        }
    }

    fn is_measurement_due(&self, now: Duration, log_bytes: u64) -> bool {
        let interval = match log_bytes - self.measured_log_bytes {
            0 if !self.is_urgent => return false,
            _ if self.measured_log_bytes == 0 => Duration::ZERO,
            ..MEASUREMENT_LOG_BYTES => MEASUREMENT_INTERVAL,
            _ => MIN_MEASUREMENT_INTERVAL,
        };
        now >= self.measurement_time + interval
    }

    /// The allocator returns freed pages only during later allocations, which a full group may never make.
    fn measure_memory(
        &mut self,
        resident_bytes: usize,
        state_bytes: u64,
        now: Duration,
    ) -> ShortageLevel {
        let (level, purge) = (
            self.memory_limits.measure_shortage(resident_bytes),
            &mut self.purge,
        );
        purge.max_state_bytes = purge.max_state_bytes.max(state_bytes);
        let has_changed =
            level > purge.level || state_bytes + PURGED_STATE_BYTES <= purge.max_state_bytes;
        let interval = if has_changed {
            MEASUREMENT_INTERVAL
        } else {
            PURGE_INTERVAL
        };
        if level == ShortageLevel::None || now < purge.time + interval {
            purge.level = purge.level.min(level);
            return level;
        }
        crate::Allocator::purge_free_pages();
        *purge = Purge {
            time: now,
            level: self
                .memory_limits
                .measure_shortage(measure_resident_bytes()),
            max_state_bytes: state_bytes,
        };
        purge.level
    }

    pub fn add_report(
        &mut self,
        node_index: usize,
        shortage: Shortage,
        storage: StorageReport,
        now: Duration,
    ) {
        self.reports
            .insert(node_index, (shortage, storage, now + REPORT_LIFETIME));
    }

    /// Lists the levels of this node other than [`ShortageLevel::None`].
    pub fn list_gauges(&self) -> impl Iterator<Item = (&'static str, u64)> {
        let Shortage { memory, disk } = self.own_shortage;
        let levels = [("memory_shortage", memory), ("disk_shortage", disk)].into_iter();
        (levels.filter(|pair| pair.1 != ShortageLevel::None))
            .map(|(name, level)| (name, level as u64))
    }
}

impl Server {
    pub(super) fn has_disk_shortage(&self) -> bool {
        (self.shortage_monitor.as_ref())
            .is_some_and(|monitor| monitor.own_shortage.disk != ShortageLevel::None)
    }

    /// Measures this node if that is due, and passes the shortage of its group to its roles.
    pub(super) fn update_shortage(&mut self) {
        let Some(monitor) = &mut self.shortage_monitor else {
            return;
        };
        let (previous, was_urgent) = (monitor.own_shortage, monitor.is_urgent);
        monitor.is_urgent |= self.storage.has_damage(&self.node);
        let is_due = monitor.is_measurement_due(self.now, self.metrics.log_bytes);
        if is_due {
            (monitor.measurement_time, monitor.measured_log_bytes) =
                (self.now, self.metrics.log_bytes);
            let resident_bytes = measure_resident_bytes();
            #[cfg(target_os = "linux")]
            if self.control.owns_process {
                crate::address_space_holder::hold_address_space(resident_bytes);
            }
            monitor.own_shortage = Shortage {
                memory: monitor.measure_memory(
                    resident_bytes,
                    self.node.get_status().estimate_state_bytes(),
                    self.now,
                ),
                disk: self.node.maintain_log().measure_disk_shortage(),
            };
            monitor.is_urgent = monitor.own_shortage != Shortage::default()
                || self.node.get_status().is_space_low();
        }
        let shortage = monitor.own_shortage;
        monitor.reports.retain(|_, report| report.2 > self.now);
        let reports = monitor.reports.values().map(|report| report.0);
        self.node
            .handle_input(Input::Shortage(reports.fold(shortage, Shortage::join)));
        let reports = monitor.reports.values().map(|report| report.1);
        (self.node).handle_input(Input::PeerReport(
            reports.fold(StorageReport::default(), StorageReport::join),
        ));
        let is_reported = is_due
            && (was_urgent
                || monitor.is_urgent
                || self.now >= monitor.report_time + MEASUREMENT_INTERVAL);
        if is_reported {
            monitor.report_time = self.now;
        }

        if shortage != previous {
            self.log_warning(format_args!(
                "the shortage of memory is now {:?}, and that of disk {:?}",
                shortage.memory, shortage.disk
            ));
        }
        if is_reported {
            let storage = self.node.get_status().get_storage_report();
            for node_index in self.membership.list_groups()[self.group_index]
                .nodes
                .clone()
            {
                if node_index != self.node_index {
                    self.send_packet(
                        node_index,
                        Packet::Shortage(shortage, storage),
                        Bytes::new(),
                    );
                }
            }
        }
    }
}
