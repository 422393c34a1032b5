//! Sockets, disks and timers for Pavane role programs.
