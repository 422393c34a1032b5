//! Tests of the checker on compiled choreographies.

mod faults;
mod local_code;
mod properties;
mod support;
mod timers;
mod traces;
mod usage;
