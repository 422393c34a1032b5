//! Replicated registers: the smallest service on the log. The scenarios check the log through it.

use pavane::prelude::*;

choreography! {
    protocol Registers;
    use protocol crate::ReplicatedLog;
    use role crate::Leader;
    use role crate::Replica;

    /// Holds one value for each key.
    role Register {
        /// The values by key.
        durable values: Table<u32, String>,
    }

    node replica { Leader, Replica, replicated Register }

    /// Replaces the value of `key`.
    on request write(key: u32, value: String) -> () at register: Register {
        register.{ self.values.insert(key, value); }
        return register.(());
    }

    /// Returns the value of `key`.
    on request read(key: u32) -> Option<String> at register: Register {
        return register.(self.values.get(&key).cloned());
    }
}
