//! The compiler from Pavane choreographies to role programs.
