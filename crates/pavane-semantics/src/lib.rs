//! The global reference semantics of choreographies. It shares no code with the compiler.
//!
//! It interprets a [`program::Program`] from top to bottom, as one sequential program, and knows
//! nothing of labels, activations or state machines. [`trace`] applies the same rules to any
//! protocol, without its data. `docs/internals/projection.md` states the rules.

#![warn(missing_docs)]

pub mod behaviour;
mod gather;
mod interpreter;
pub mod program;
mod search;
mod steps;
pub mod trace;

pub use search::{Behaviours, Completion, SearchLimit, allows_execution, list_behaviours};
pub use steps::list_step_predecessors;
