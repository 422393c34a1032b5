//! Tests of the checker on compiled choreographies.

mod deadlocks;
mod faults;
mod indexed_symmetry;
mod local_code;
mod properties;
mod responders;
mod scoped_gathers;
mod shapes;
mod support;
mod symmetry;
mod timers;
mod traces;
mod usage;
