//! What a `durable` procedure adds to a frame: its stored form, exactly-once messages with flow
//! control, suspension after a panic, and garbage collection.
//!
//! A role without such a procedure leaves this state empty.

pub(crate) mod channels;
pub(crate) mod collector;
mod flow;
pub(crate) mod pending_returns;
mod retransmission;
pub(crate) mod state;
pub(crate) mod step_history;
mod stored_build;
pub(crate) mod stored_frames;
mod stored_keys;
pub(crate) mod suspension;
mod tombstones;
mod unknown_procedures;
mod uptime;

pub(crate) use collector::read_receiving_role;
pub use suspension::{Resolution, SuspendedInstance, Suspension, Suspensions};

use crate::{Durable, Table};
use stored_build::StoredBuild;
use stored_frames::StoredFrames;
use stored_keys::StoredKeys;
use uptime::Uptime;

/// The state of one role's durable instances. Their messages are in [`channels::Channels`], which steps write to.
#[derive(Default)]
pub(crate) struct DurableExecution {
    /// The encoded durable frames, which the start of the role loads.
    pub stored_frames: StoredFrames,
    stored_build: StoredBuild,
    stored_keys: StoredKeys,
    pub uptime: Uptime,
    /// In a replicated role, the last term in which each timer or condition has caused the first step of each part.
    first_step_terms: Table<u64, u64>,
    pub collector: collector::Collector,
    pub suspended: suspension::SuspendedFrames,
    /// An upper bound on the `wait_sequence` of all entries.
    last_wait_sequence: u64,
}

impl DurableExecution {
    /// Visits the stored fields that describe the build and the clock of `stored_frames`.
    #[inline(always)]
    pub fn visit_metadata(&mut self, visit: &mut impl FnMut(&'static str, &mut dyn Durable)) {
        visit("Node.frames.build", &mut self.stored_build.writer);
        visit("Node.frames.code", &mut self.stored_keys.rows);
        visit("Node.frames.uptime", &mut self.uptime.stored_us);
        visit("Node.frames.terms", &mut self.first_step_terms);
    }

    /// Returns the stored fields to their state on an empty disk.
    pub fn reset_fields(&mut self) {
        self.stored_frames = StoredFrames::default();
        self.stored_build = StoredBuild::default();
        self.stored_keys = StoredKeys::default();
        self.uptime = Uptime::default();
        self.first_step_terms = Table::default();
    }
}
