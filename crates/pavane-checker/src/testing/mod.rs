//! Machines and harnesses that test the engines against the oracle.

pub mod campaign;
pub mod differential;
#[cfg(test)]
mod planted_faults;
pub mod quorum_machine;
pub mod random_machine;
pub mod specifications;
pub mod typed_machine;
