//! The local code of the [`Replica`](crate::Replica) role.

mod catch_up;
mod election;
mod gauges;
mod log;
mod recovery;
mod rejoin;
mod replacement;
mod replication;

pub use catch_up::{Backlog, CatchUp};
pub use election::{PLACEMENT_RANK, find_rank};
pub use rejoin::VotingStatus;
