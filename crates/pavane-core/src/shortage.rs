//! How close the replicas of a group are to the end of their memory and disk. See journal/full-groups.md.

use borsh::{BorshDeserialize, BorshSerialize};

/// How much of one resource remains.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub enum ShortageLevel {
    /// The state may grow.
    #[default]
    None,
    /// The rest is needed to operate the state at its current size.
    Low,
    /// That reserve is running out too.
    Critical,
}

/// The result of `Context::get_shortage`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Shortage {
    /// Of the machine, the cgroups of the process, and the setting `memory_limit_bytes`.
    pub memory: ShortageLevel,
    /// Of the log's file system, and the setting `disk_limit_bytes`.
    pub disk: ShortageLevel,
}

impl Shortage {
    /// The values that the checker tries.
    pub(crate) const SAMPLES: [Self; 4] = {
        use ShortageLevel::{Critical, Low, None};
        [
            Self {
                memory: None,
                disk: None,
            },
            Self {
                memory: Low,
                disk: Low,
            },
            Self {
                memory: Critical,
                disk: None,
            },
            Self {
                memory: None,
                disk: Critical,
            },
        ]
    };

    /// Returns the higher level of each resource.
    pub fn join(self, other: Self) -> Self {
        Self {
            memory: self.memory.max(other.memory),
            disk: self.disk.max(other.disk),
        }
    }
}

/// The disk space that remains for the log of a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DiskSpace {
    /// The growth at which the shortage becomes [`ShortageLevel::Critical`].
    pub free_bytes: u64,
    /// The growth at which a write fails. It includes the reserves, and ignores `disk_limit_bytes`.
    pub available_bytes: u64,
}

/// What a replica tells the others of its group, so that their leader can free its log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StorageReport {
    /// `None` if it is unknown.
    pub space: Option<DiskSpace>,
    /// The entry from which a checkpoint would let the replica drop a damaged record, or 0.
    pub required_index: u64,
}

impl StorageReport {
    /// Returns the lower space and the higher index.
    pub fn join(self, other: Self) -> Self {
        let spaces = self.space.into_iter().chain(other.space);
        Self {
            space: spaces.reduce(|first, second| DiskSpace {
                free_bytes: first.free_bytes.min(second.free_bytes),
                available_bytes: first.available_bytes.min(second.available_bytes),
            }),
            required_index: self.required_index.max(other.required_index),
        }
    }
}
