//! Tests of the checker on compiled choreographies.

mod bounded_waits;
mod deadlocks;
mod faults;
mod indexed_symmetry;
mod local_code;
mod properties;
mod responders;
mod shapes;
mod support;
mod symmetry;
mod timers;
mod traces;
mod usage;
