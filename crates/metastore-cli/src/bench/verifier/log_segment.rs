//! Log entries, reduced to their identity and their writes to the workload's keys.

use super::{RequestIdentity, ViolationKind, Violations, Write};
use crate::workload::Nonce;

#[derive(Clone, Copy, Debug)]
pub(super) struct LogEntry {
    pub position: u64,
    pub version: u64,
    /// `None` for the commit of another process.
    pub identity: Option<RequestIdentity>,
    pub write_count: u32,
}

/// Consecutive log entries.
pub struct LogSegment {
    next_position: u64,
    pub(super) entries: Vec<LogEntry>,
    pub(super) writes: Vec<Write>,
    pub(super) violations: Violations,
}

impl LogSegment {
    pub fn new(first_position: u64) -> Self {
        Self {
            next_position: first_position,
            entries: Vec::new(),
            writes: Vec::new(),
            violations: Violations::default(),
        }
    }

    pub fn get_next_position(&self) -> u64 {
        self.next_position
    }

    /// Iterates over the writes, each with its version.
    pub fn iter_writes(&self) -> impl Iterator<Item = (Write, u64)> {
        let versions = (self.entries.iter())
            .flat_map(|entry| std::iter::repeat_n(entry.version, entry.write_count as usize));
        self.writes.iter().copied().zip(versions)
    }

    /// Returns the writes of the entries below `position`.
    pub fn get_writes_below(&self, position: u64) -> &[Write] {
        let entries = (self.entries.iter()).take_while(|entry| entry.position < position);
        &self.writes[..entries.map(|entry| entry.write_count as usize).sum()]
    }

    /// Verifies a value of the log. A corrupt one is a violation, and gets an arbitrary nonce.
    pub fn verify_value(&mut self, key: u32, value: &[u8], version: u64) -> Nonce {
        self.violations
            .check_value(key, value, version)
            .unwrap_or(Nonce::MAX)
    }

    pub fn add_entry(
        &mut self,
        position: u64,
        version: u64,
        identity: Option<RequestIdentity>,
        writes: &[Write],
    ) {
        let expected = self.next_position;
        if position != expected {
            self.violations.add(ViolationKind::LogGap, || {
                format!("the log has position {position} where {expected} was expected")
            });
        }
        if position >= expected {
            self.writes.extend_from_slice(writes);
            self.entries.push(LogEntry {
                position,
                version,
                identity,
                write_count: writes.len() as u32,
            });
            self.next_position = position + 1;
        }
    }
}
