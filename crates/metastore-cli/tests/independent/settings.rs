//! The parameters of one run. `docs/internals/testing.md` lists their environment variables.

use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use serde::Deserialize;

use crate::executables::{METASTORE_PATH, PAVANE_PATH};

/// Bounds every wait for progress. It is long, since it only delays a failing run.
pub const TIMEOUT: Duration = Duration::from_secs(120);

/// The faults of a run.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Schedule {
    /// Every kind of `Fault`. Their partitions also drop relayed messages.
    NodeFaults,
    /// One broken link at a time, whose messages a third node relays.
    BrokenLinks,
    /// Faults that begin and end independently, on a minority or on any number of replicas.
    OverlappingFaults,
    /// Each pair of replicas fails in each way, in all groups at once. The groups need five replicas.
    ReplicaPairs,
    /// A former process that keeps running, the second start after a power loss, and failing reads.
    MachineFaults,
    /// A shard reaches its disk limit.
    Shortages,
}

#[derive(Clone, Debug)]
pub struct Settings {
    pub schedule: Schedule,
    /// Whether shards move between the groups throughout the faults.
    pub has_shard_moves: bool,
    pub seed: u64,
    /// Faults continue for this long, and at least until each kind was injected once.
    pub min_duration: Duration,
    pub topology_path: PathBuf,
    /// The output of `pavane build`. By default the workspace's nodes are built.
    pub executable_directory: Option<PathBuf>,
    /// A directory with `pavane` and `metastore`. By default those of the workspace are built.
    pub command_directory: Option<PathBuf>,
    /// A built checkout of an earlier release. With `OverlappingFaults`, the cluster runs that
    /// release for the first half of `min_duration`.
    pub previous_release_directory: Option<PathBuf>,
    /// The parent of the cluster's data directory.
    pub output_directory: PathBuf,
    pub background_load: Option<LoadSettings>,
}

/// The arguments of `metastore bench`.
#[derive(Clone, Debug)]
pub struct LoadSettings {
    pub workload_path: PathBuf,
    pub rate: u64,
    pub key_count: Option<u64>,
}

impl Settings {
    pub fn read_environment() -> Self {
        let seconds = read_variable("PAVANE_FAULT_SECONDS").unwrap_or(0);
        let default_topology = if seconds == 0 { "short" } else { "long" };
        let background_load = read_variable("PAVANE_FAULT_RATE").map(|rate| LoadSettings {
            workload_path: read_path_variable("PAVANE_FAULT_WORKLOAD").unwrap_or_else(|| {
                get_workspace_directory().join("protocols/metastore/workloads/reference.toml")
            }),
            rate,
            key_count: read_variable("PAVANE_FAULT_KEY_COUNT"),
        });
        assert!(
            background_load.is_none() || seconds > 0,
            "PAVANE_FAULT_RATE needs a positive PAVANE_FAULT_SECONDS"
        );
        Self {
            schedule: Schedule::NodeFaults,
            has_shard_moves: read_variable("PAVANE_FAULT_MOVES").unwrap_or(false),
            seed: read_variable("PAVANE_FAULT_SEED").unwrap_or(1),
            min_duration: Duration::from_secs(seconds),
            topology_path: read_path_variable("PAVANE_FAULT_TOPOLOGY").unwrap_or_else(|| {
                get_test_directory().join(format!("topologies/{default_topology}.toml"))
            }),
            executable_directory: read_path_variable("PAVANE_FAULT_EXECUTABLES"),
            command_directory: read_path_variable("PAVANE_FAULT_COMMANDS"),
            previous_release_directory: read_path_variable("PAVANE_FAULT_PREVIOUS_RELEASE"),
            output_directory: read_path_variable("PAVANE_FAULT_DIRECTORY")
                .unwrap_or_else(|| env!("CARGO_TARGET_TMPDIR").into()),
            background_load,
        }
    }

    /// Selects `schedule`, and the topology that it needs, if any.
    pub fn with_schedule(self, schedule: Schedule) -> Self {
        let get_path = |name| get_test_directory().join(format!("topologies/{name}.toml"));
        let topology_path = match schedule {
            Schedule::ReplicaPairs => get_path("packed"),
            Schedule::MachineFaults => get_path("compaction"),
            Schedule::Shortages => get_path("shortage"),
            _ => self.topology_path,
        };
        Self {
            schedule,
            topology_path,
            ..self
        }
    }

    /// Whether a load other than the recording clients commits, and can displace their entries from the log.
    pub fn has_unrecorded_commits(&self) -> bool {
        self.background_load.is_some() || self.schedule == Schedule::Shortages
    }

    pub fn get_pavane_path(&self) -> PathBuf {
        (self.command_directory.as_ref())
            .map_or_else(|| PAVANE_PATH.clone(), |directory| directory.join("pavane"))
    }

    pub fn get_metastore_path(&self) -> PathBuf {
        (self.command_directory.as_ref()).map_or(METASTORE_PATH.into(), |directory| {
            directory.join("metastore")
        })
    }
}

pub fn get_workspace_directory() -> &'static Path {
    Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../.."))
}

pub fn get_test_directory() -> &'static Path {
    Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/independent"))
}

pub fn read_variable<T: FromStr<Err: std::fmt::Display>>(name: &str) -> Option<T> {
    let value = std::env::var(name).ok()?;
    Some(
        value
            .parse()
            .unwrap_or_else(|error| panic!("{name} has the invalid value {value:?}: {error}")),
    )
}

/// Cargo runs a test in its package's directory, so a relative path is resolved in the workspace.
fn read_path_variable(name: &str) -> Option<PathBuf> {
    read_variable::<PathBuf>(name).map(|path| get_workspace_directory().join(path))
}
