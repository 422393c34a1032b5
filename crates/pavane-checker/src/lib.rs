//! The model checker for Pavane role programs.
//!
//! A [`machine::Machine`] is the system under test. [`transitions`] memoises its steps,
//! [`semantics`] composes them into global steps, and the engines search the result.

#![warn(missing_docs)]
#![deny(unsafe_code)]

mod checkpoint;
pub mod conformance;
pub mod cycles;
pub mod decoupled;
pub mod dpor;
#[doc(hidden)]
pub mod instrumentation;
mod lookups;
pub mod machine;
pub mod oracle;
pub mod quiescence;
pub mod random;
pub mod run;
pub mod scenario;
pub mod search;
pub mod semantics;
pub mod stateful;
pub mod symmetry;
pub mod system;
pub mod testing;
pub mod trace;
pub mod transitions;
pub mod violation;

pub use run::{CheckArguments, Checker, ReplayArguments, run_main};
pub use scenario::Scenario;
pub use trace::Trace;

/// The items that scenarios use.
pub mod prelude {
    pub use crate::run::Checker;
    pub use crate::scenario::{
        Client, Disk, NodeView, Observation, Scenario, SequentialModel, Setup, Suite, Target,
        UNLIMITED,
    };
    pub use crate::search::Engine;
    pub use pavane_core::{GroupChange, Presence};
}
