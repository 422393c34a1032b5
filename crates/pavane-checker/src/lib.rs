//! The model checker for Pavane role programs.
//!
//! A [`machine::Machine`] is the system under test. [`transitions`] memoises its steps,
//! [`semantics`] composes them into global steps, and the engines search the result.

pub mod decoupled;
pub mod machine;
pub mod oracle;
pub mod quiescence;
pub mod search;
pub mod semantics;
pub mod symmetry;
pub mod testing;
pub mod transitions;
pub mod violation;
