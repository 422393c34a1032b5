//! The model checker for Pavane role programs.
