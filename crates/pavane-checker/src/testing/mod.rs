//! Machines and harnesses that test the engines against the oracle.

pub mod campaign;
pub mod differential;
pub mod random_machine;
pub mod typed_machine;
