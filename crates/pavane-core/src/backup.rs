//! The requests through which the runtime backs up and restores a replicated log.

/// An `on request` procedure of a role that implements a log. The runtime offers none of them to clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BackupProcedure {
    /// `(backup_id: u64)`, on a replica: suspends compaction. The retained entries up to any entry
    /// that is held later restore the role.
    Pin,
    /// `(hold_id: u64, timeout_ms: u64) -> (u64, u64)`, on the leader: releases no further output of the
    /// role, and returns the term and index of the last committed entry.
    Hold,
    /// `(hold_id: u64) -> bool`, on the same node: ends the hold, and returns whether the whole group
    /// had released no later output when this request arrived.
    Confirm,
    /// `(backup_id: u64, last: (u64, u64), previous_index: Option<u64>) -> (u64, Vec<u8>)`, on a replica: returns the
    /// index at which the next chunk of the entries up to `last` ends, and that chunk.
    Export,
    /// `(chunk: Vec<u8>)`, on a node that does not run: stores the next exported chunk. A running replica with a
    /// [`crate::Recovery::lost_log_end`] receives the intact chunks of its corrupt log instead.
    Import,
    /// `(backup_id: u64, is_released: bool)`, on a replica: extends or ends a [`Self::Pin`], and never creates one.
    /// Without it, a pin lasts for the log's own timeout.
    Renew,
}

impl BackupProcedure {
    /// The `backup_id` with which [`Self::Export`] skips the unreadable entries of a corrupt log, and is refused after the
    /// last one. The index in `last` is then the first one whose element no damaged record can have replaced.
    pub const SALVAGE_ID: u64 = u64::MAX;

    const NAMES: [&str; 6] = [
        "pin_backup_entries",
        "hold_for_backup",
        "confirm_backup_hold",
        "export_backup_entries",
        "import_backup_entries",
        "renew_backup_pin",
    ];

    /// Returns the name of the procedure.
    pub fn get_name(self) -> &'static str {
        Self::NAMES[self as usize]
    }

    /// Whether `name` is that of one of these procedures.
    pub fn is_reserved_name(name: &str) -> bool {
        Self::NAMES.contains(&name)
    }
}
