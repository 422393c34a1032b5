//! The local code of the [`Replica`](crate::Replica) role.

mod admission;
mod adoption;
mod announcement;
mod backup;
mod catch_up;
mod checkpoint;
mod deferral;
mod divergence;
mod election;
mod gauges;
mod history;
mod log;
mod partial_recovery;
mod read_timer;
mod rebuild;
mod recovery;
mod rejoin;
mod repair;
mod replacement;
mod replication;
mod restore;
mod resumption;
mod summary;
mod witness;

pub use admission::{AdmissionRequest, Admissions, Joiner, JoinerId, RejoinHistory};
pub use adoption::{Adoption, AdoptionReply};
pub use backup::{BackupChunk, Pin};
pub use catch_up::{Backlog, CatchUp, MAX_READ_ENTRY_COUNT, PullBackoff};
pub use divergence::DivergedCommit;
pub use election::{PLACEMENT_RANK, find_rank};
pub use partial_recovery::Quorum;
pub use rebuild::Rebuild;
pub use rejoin::VotingStatus;
pub use repair::{Damage, EntryDiscarded, EntryQuery, EntryReport, RepairReply, RepairRequest};
pub use restore::{OperatorRecord, Restore, RestoreStage};
pub use resumption::{Resumption, VoterRecord};
