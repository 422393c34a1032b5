//! The local code of the [`Replica`](crate::Replica) role.

mod catch_up;
mod checkpoint;
mod election;
mod gauges;
mod history;
mod log;
mod recovery;
mod rejoin;
mod replacement;
mod replication;
mod restore;

pub use catch_up::{Backlog, CatchUp, PullBackoff};
pub use election::{PLACEMENT_RANK, find_rank};
pub use rejoin::VotingStatus;
pub use restore::{Restore, RestoreStage};
