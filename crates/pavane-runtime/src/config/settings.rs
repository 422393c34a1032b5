//! The `[runtime]` table of a topology.

use std::time::Duration;

use serde::de::IgnoredAny;
use serde::{Deserialize, Deserializer, Serialize};

/// Declares each setting once, for both its resolved and its optional form.
macro_rules! declare_settings {
    (removed: [$($removed:ident),*] $($(#[doc = $doc:literal])* $(#[serde($option:meta)])? $name:ident: $type:ty = $default:expr,)*) => {
        /// The runtime settings of one node.
        #[derive(Clone, Debug, PartialEq, Eq)]
        pub struct Settings {
            $($(#[doc = $doc])* pub $name: $type,)*
        }

        /// The settings that a topology names. The others keep their defaults.
        #[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
        #[serde(default, deny_unknown_fields)]
        pub struct SettingsOverrides {
            $(
                $(#[doc = $doc])*
                $(#[serde($option)])?
                #[serde(skip_serializing_if = "Option::is_none")]
                pub $name: Option<$type>,
            )*
            $(
                #[serde(skip_serializing)]
                $removed: RemovedSetting,
            )*
        }

        impl Default for Settings {
            fn default() -> Self {
                Self { $($name: $default,)* }
            }
        }

        impl Settings {
            /// Replaces the settings that `overrides` names.
            pub fn apply_overrides(&mut self, overrides: &SettingsOverrides) {
                $(self.$name = overrides.$name.unwrap_or(self.$name);)*
            }
        }
    };
}

/// An empty replica is short of memory or disk below these limits.
const MIN_MEMORY_LIMIT_BYTES: u64 = 16 << 20;
const MIN_DISK_LIMIT_BYTES: u64 = 4 << 20;

impl SettingsOverrides {
    /// Fails with the name of a limit under which an empty replica refuses growth, and the cause.
    pub(super) fn validate_limits(&self) -> Result<(), (&'static str, String)> {
        let memory_bytes = self.memory_limit_bytes.map(|byte_count| byte_count as u64);
        for (name, byte_count, min_bytes) in [
            ("memory_limit_bytes", memory_bytes, MIN_MEMORY_LIMIT_BYTES),
            (
                "disk_limit_bytes",
                self.disk_limit_bytes,
                MIN_DISK_LIMIT_BYTES,
            ),
        ] {
            if let Some(byte_count) = byte_count.filter(|&byte_count| byte_count < min_bytes) {
                let message = format!(
                    "`{name}` is {byte_count}, but must be at least {min_bytes}; omit it for no limit"
                );
                return Err((name, message));
            }
        }
        Ok(())
    }
}

/// The value of a setting that the pacer now derives. Manifests of version 1 contain such values.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct RemovedSetting;

impl<'de> Deserialize<'de> for RemovedSetting {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        IgnoredAny::deserialize(deserializer).map(|_| Self)
    }
}

declare_settings! {
    removed: [max_inline_sync_bytes, target_socket_call_rate, batch_lead_time, max_read_interval, surplus_replica_interval, wake_paced_peers]
    /// The longest time for which a loaded node holds output to batch it. A leader's batches are at
    /// most seven times as far apart. Zero disables pacing.
    #[serde(with = "super::duration")]
    max_flush_interval: Duration = Duration::from_millis(3),
    /// The bytes queued for one connection, past which messages to a peer are dropped and a
    /// client's requests are no longer read.
    max_queue_bytes: usize = 64 << 20,
    /// The client requests in progress at one node, past which requests are refused.
    max_pending_requests: usize = 1 << 21,
    /// The delay that an overloaded node allows its running requests, and its queues before it serves the
    /// newest requests first.
    #[serde(with = "super::duration")]
    max_queue_delay: Duration = Duration::from_millis(200),
    /// The busy percentage of the event loop from which other threads do its socket I/O and TLS; half
    /// of it on a machine with two cores for each node. With 0 they always do, and above 100 never
    /// (journal/io-threads.md).
    writer_thread_load_percent: u32 = 85,
    /// The memory of a replica, if it may not use all that its machine and cgroups have free.
    memory_limit_bytes: usize = usize::MAX,
    /// The records in a replica's log, if it may not use all that its file system has free.
    disk_limit_bytes: u64 = u64::MAX,
    /// The accepted connections of one node, past which a new one displaces an idle client, or is refused.
    max_connections: usize = 16_384,
    /// The time without an answer from a group's leader after which the group is probed.
    #[serde(with = "super::duration")]
    probe_timeout: Duration = Duration::from_millis(100),
    /// The longest time for which SIGTERM waits for durable instances to end.
    #[serde(with = "super::duration")]
    drain_timeout: Duration = Duration::from_secs(5),
    /// Whether nodes with the same IP address connect through Unix domain sockets, on Linux. Turn it
    /// off where packet filters or captures must see that traffic.
    use_unix_sockets: bool = true,
    /// Whether an unreplicated node serves after its disk was emptied. Off by default, because it would
    /// answer as if it had never stored anything. Turn it on for a kind that the protocol's scenarios
    /// restart with `Disk::Empty` (journal/lost-history.md).
    allow_lost_disk: bool = false,
    /// Whether a node without TLS accepts every local user, instead of its own and root. Off by default,
    /// because they could read and write all data. Turn it on where all users of the network namespace
    /// are trusted, as are the containers of one pod (journal/local-users.md).
    allow_other_users: bool = false,
    /// Whether clients may cut the node off from its peers. Off by default, because any client
    /// could stop the cluster; turn it on for fault tests only (journal/transport.md).
    allow_fault_injection: bool = false,
}
