//! Tests of the engines on machines that are written by hand or generated at random.

mod cases;
mod counts;
mod differential;
mod small_machine;
