//! The two protocols as choreographies, which the checker runs on the real node code.
//!
//! Each reaches every combination of decisions that its specification does, and has more steps: the
//! request that starts a round, and in Paxos the replies of phase 2b.

pub mod paxos;
pub mod two_phase;
