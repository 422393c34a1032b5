//! The table of a role's frames, and the indices of what can wake each.
//!
//! It runs no code of a frame, and knows nothing of records or logs.

pub(crate) mod awaited_groups;
mod children;
pub(crate) mod deadlines;
pub(crate) mod entry;
mod keepalive;
mod later_calls;
mod leader_change;
pub(crate) mod mailbox;
pub(crate) mod region_entries;
mod table;
mod verification;
pub(crate) mod waiters;

pub use entry::STATEMENT_SLOT;
pub(crate) use keepalive::KeepaliveSender;
pub use keepalive::{KeepaliveEffect, MAX_HOP_COUNT as MAX_KEEPALIVE_HOP_COUNT};
pub(crate) use table::Frames;
pub(crate) use verification::verify_decoded;
