//! The deterministic node that runs Pavane role programs.
