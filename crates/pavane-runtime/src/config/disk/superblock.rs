//! The file `nodes/NAME/superblock`, which states what a node's directory is.

use serde::{Deserialize, Serialize};

use crate::config::ClusterId;

pub(super) const SUPERBLOCK_NAME: &str = "superblock";
pub(super) const SUPERBLOCK_VERSION: u32 = 1;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Superblock {
    pub cluster_id: ClusterId,
    pub node: String,
    /// Names one sequence of appends. It is drawn again whenever another directory or a copy takes over.
    pub lineage_id: u64,
    pub state: DirectoryState,
    /// See [`pavane_core::Recovery::operator_time_ms`].
    pub operator_time_ms: u64,
    pub acceptance: Option<Acceptance>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum DirectoryState {
    /// A start has found the directory empty. A replica may have appended to it since, without voting.
    Empty,
    /// The directory, or the one of which it is a copy, has been the current one.
    Active,
    /// A start has refused the directory. It keeps the facts of that start, since the log of a replica grows
    /// while it rejoins, and this state replaces the file.
    Refused { end_offset: u64, file_ids: [u64; 2] },
    /// `pavane cluster export` has disabled the directory, for a process of at least `generation`.
    Exported { end_offset: u64, generation: u64 },
}

/// The effect of `pavane cluster accept-loss`, until the next start.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Acceptance {
    pub time_ms: u64,
    /// Identifies the directory, the progress record and the node's last move, so that a change of any ends it.
    pub scope_id: u64,
    /// The end of the accepted log. The acceptance does not cover damage that shortens it later.
    #[serde(default)]
    pub end_offset: u64,
}

/// Never returns 0, which is the lineage of each directory of release 0.3.0 or earlier.
pub(super) fn draw_lineage_id() -> u64 {
    rand::random_range(1..u64::MAX)
}

impl Superblock {
    /// Returns a superblock that matches no progress record.
    pub fn new(cluster_id: ClusterId, node: &str, state: DirectoryState) -> Self {
        Self {
            cluster_id,
            node: node.to_owned(),
            lineage_id: draw_lineage_id(),
            state,
            operator_time_ms: 0,
            acceptance: None,
        }
    }
}
