//! Measures the memory that remains for a node, from Linux's counters (proc(5), cgroups(7)).

use std::path::{Path, PathBuf};

use pavane_core::ShortageLevel;
use pavane_core::proc_files::{
    CGROUP_LIMIT_FILE_NAMES, INHERITED_LIMIT_COUNTER, list_cgroup_directories,
    parse_cgroup_counter, parse_memory_bytes,
};

/// Covers the queues of a loaded leader, which do not depend on the size of its state.
const FIXED_RESERVE_BYTES: usize = 512 << 20;
/// A rebuild, and the growth of a hash table, need up to this fraction of the state beside it.
const STATE_RESERVE_DIVISOR: usize = 8;
/// A reserve takes at most this fraction of its limit.
const MAX_RESERVE_DIVISOR: usize = 4;

/// Returns an empty text if the file is missing, as outside Linux.
fn read_file(path: impl AsRef<Path>) -> String {
    std::fs::read_to_string(path).unwrap_or_default()
}

fn read_least_number(directory: &Path, names: &[&str]) -> Option<usize> {
    let texts = names.iter().map(|name| read_file(directory.join(name)));
    texts.filter_map(|text| text.trim().parse().ok()).min()
}

/// `state_bytes` is the memory of all replicas under `limit_bytes`.
fn compute_level(limit_bytes: usize, used_bytes: usize, state_bytes: usize) -> ShortageLevel {
    let reserve_bytes = (FIXED_RESERVE_BYTES + state_bytes.min(used_bytes) / STATE_RESERVE_DIVISOR)
        .min(limit_bytes / MAX_RESERVE_DIVISOR);
    match limit_bytes.saturating_sub(used_bytes) {
        free_bytes if free_bytes <= reserve_bytes / 2 => ShortageLevel::Critical,
        free_bytes if free_bytes <= reserve_bytes => ShortageLevel::Low,
        _ => ShortageLevel::None,
    }
}

/// A memory cgroup of this process, or an ancestor of one.
struct Cgroup {
    directory: PathBuf,
    /// [`INHERITED_LIMIT_COUNTER`] at the start, if it was below the cgroup's own limit.
    inherited_bytes: Option<usize>,
}

impl Cgroup {
    /// Returns `None` if `directory` has no memory controller.
    fn open(directory: PathBuf) -> Option<Self> {
        let statistics = std::fs::read_to_string(directory.join("memory.stat")).ok()?;
        let own_bytes = read_least_number(&directory, &CGROUP_LIMIT_FILE_NAMES);
        let inherited_bytes = parse_cgroup_counter(&statistics, INHERITED_LIMIT_COUNTER)
            .filter(|&byte_count| byte_count < own_bytes.unwrap_or(usize::MAX));
        Some(Self {
            directory,
            inherited_bytes,
        })
    }

    /// Returns `None` if the cgroup has no limit.
    fn measure_level(&self, state_bytes: usize) -> Option<ShortageLevel> {
        let directory = &self.directory;
        let own_bytes = read_least_number(directory, &CGROUP_LIMIT_FILE_NAMES);
        let compute_limit =
            |inherited_bytes: Option<usize>| own_bytes.into_iter().chain(inherited_bytes).min();
        let limit_bytes = compute_limit(self.inherited_bytes)?;
        let used_bytes =
            read_least_number(directory, &["memory.current", "memory.usage_in_bytes"])?;
        // The kernel computes `memory.stat` over all descendants, so it is read only near the limit.
        if compute_level(limit_bytes, used_bytes, state_bytes) == ShortageLevel::None {
            return Some(ShortageLevel::None);
        }
        let statistics = read_file(directory.join("memory.stat"));
        let find_counter = |name| parse_cgroup_counter(&statistics, name);
        let sum_counters = |names: &[&'static str]| {
            names
                .iter()
                .copied()
                .filter_map(find_counter)
                .sum::<usize>()
        };
        // Version 1 has no counter of the reclaimable slab, so all of its kernel memory counts as free.
        let kernel_bytes = read_least_number(directory, &["memory.kmem.usage_in_bytes"]);
        let cache_bytes = sum_counters(&["inactive_file", "active_file", "slab_reclaimable"])
            + kernel_bytes.unwrap_or(0);
        Some(compute_level(
            compute_limit(find_counter(INHERITED_LIMIT_COUNTER))?,
            used_bytes.saturating_sub(cache_bytes),
            state_bytes,
        ))
    }
}

/// Returns the anonymous memory of this process.
pub(crate) fn measure_resident_bytes() -> usize {
    parse_memory_bytes(&read_file("/proc/self/status"), "RssAnon:").unwrap_or(0)
}

/// The limits on the memory of this process.
pub(crate) struct MemoryLimits {
    /// The setting `memory_limit_bytes`.
    process_bytes: usize,
    /// The replicas on this host, which are presumed to have the size of this one.
    sharing_count: usize,
    cgroups: Vec<Cgroup>,
}

impl MemoryLimits {
    pub fn new(process_bytes: usize, sharing_count: usize) -> Self {
        let mut cgroup_directories = list_cgroup_directories(
            &read_file("/proc/self/cgroup"),
            &read_file("/proc/self/mountinfo"),
        );
        cgroup_directories.sort_unstable();
        cgroup_directories.dedup();
        Self {
            process_bytes,
            sharing_count,
            cgroups: Vec::from_iter(cgroup_directories.into_iter().filter_map(Cgroup::open)),
        }
    }

    /// Returns the level of the nearest limit.
    pub fn measure_shortage(&self, resident_bytes: usize) -> ShortageLevel {
        let state_bytes = resident_bytes * self.sharing_count;
        let text = read_file("/proc/meminfo");
        let [total, available] =
            ["MemTotal:", "MemAvailable:"].map(|name| parse_memory_bytes(&text, name));
        let machine_level = (total.zip(available)).map(|(total, available)| {
            compute_level(total, total.saturating_sub(available), state_bytes)
        });
        (self.cgroups.iter())
            .filter_map(|cgroup| cgroup.measure_level(state_bytes))
            .chain(machine_level)
            .fold(
                compute_level(self.process_bytes, resident_bytes, resident_bytes),
                Ord::max,
            )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn measure_cgroup(directory: &Path, state_bytes: usize) -> Option<ShortageLevel> {
        Cgroup::open(directory.to_owned())?.measure_level(state_bytes)
    }

    fn measure_files(files: &[(&str, &str)]) -> Option<ShortageLevel> {
        let directory = tempfile::tempdir().unwrap();
        for (name, text) in files {
            std::fs::write(directory.path().join(name), text).unwrap();
        }
        measure_cgroup(directory.path(), 0)
    }

    #[test]
    fn the_reclaimable_slab_of_a_cgroup_counts_as_free() {
        for (statistics, expected) in [
            ("slab_reclaimable 900", ShortageLevel::None),
            ("slab_unreclaimable 900", ShortageLevel::Critical),
        ] {
            let files = [
                ("memory.max", "1000"),
                ("memory.current", "990"),
                ("memory.stat", statistics),
            ];
            assert_eq!(measure_files(&files), Some(expected));
        }
        let files = [
            ("memory.limit_in_bytes", "1000"),
            ("memory.usage_in_bytes", "990"),
            ("memory.kmem.usage_in_bytes", "900"),
            ("memory.stat", ""),
        ];
        assert_eq!(measure_files(&files), Some(ShortageLevel::None));
    }

    #[test]
    fn the_limit_of_a_hidden_ancestor_counts() {
        let files = [
            ("memory.limit_in_bytes", "9223372036854771712"),
            ("memory.usage_in_bytes", "990"),
            ("memory.stat", "hierarchical_memory_limit 1000"),
        ];
        assert_eq!(measure_files(&files), Some(ShortageLevel::Critical));
    }

    #[test]
    fn the_page_cache_of_a_cgroup_counts_as_free() {
        for (limit_name, usage_name, prefix) in [
            ("memory.max", "memory.current", ""),
            ("memory.high", "memory.current", ""),
            ("memory.limit_in_bytes", "memory.usage_in_bytes", "total_"),
        ] {
            for (limit, file_bytes, expected) in [
                ("max", 0, None),
                ("1000", 150, Some(ShortageLevel::None)),
                ("1000", 100, Some(ShortageLevel::Low)),
                ("1000", 50, Some(ShortageLevel::Critical)),
            ] {
                let directory = tempfile::tempdir().unwrap();
                let statistics =
                    format!("{prefix}inactive_file {file_bytes}\n{prefix}active_file {file_bytes}");
                for (name, text) in [
                    (limit_name, limit),
                    (usage_name, "990"),
                    ("memory.stat", &statistics),
                ] {
                    std::fs::write(directory.path().join(name), format!("{text}\n")).unwrap();
                }
                assert_eq!(
                    measure_cgroup(directory.path(), 0),
                    expected,
                    "{limit_name} {statistics}"
                );
            }
        }
    }

    #[test]
    fn the_reserve_of_a_busy_machine_grows_with_the_state() {
        let get_level = |state_gib: usize| compute_level(128 << 30, 120 << 30, state_gib << 30);
        assert_eq!(
            [1, 100].map(get_level),
            [ShortageLevel::None, ShortageLevel::Low]
        );
    }
}
