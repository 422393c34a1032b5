//! A role's changes as the records of a log, and the outputs that wait for each record.
//!
//! The log is the node's write-ahead log, or that of its group behind [`ReplicatedStateMachine`].

pub(crate) mod outputs;
mod port;

pub use port::{DroppedEvents, ReplicatedStateMachine};

use crate::{Output, storage::Storage};
use std::collections::VecDeque;

/// The records of one role, and its outputs from the end of their step until the node returns them.
#[derive(Default)]
pub(crate) struct RoleLog {
    pub storage: Storage,
    /// Whether a [`ReplicatedStateMachine`] takes the records.
    pub is_replicated: bool,
    /// Whether the fields had unlogged changes at the last `note_changes`.
    pub has_changes: bool,
    pub held: outputs::HeldOutputs,
    pub released: VecDeque<Output>,
}
