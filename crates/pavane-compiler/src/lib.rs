//! The compiler from Pavane choreographies to role programs.
pub mod ast;
pub mod diagnostic;
pub mod parse;
