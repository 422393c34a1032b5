//! Parses the texts in which Linux reports memory, for the checker and the runtime.

use std::path::{Path, PathBuf};

/// The files of cgroup v2, then that of v1. Past `memory.high` a process almost stops.
pub const CGROUP_LIMIT_FILE_NAMES: [&str; 3] =
    ["memory.max", "memory.high", "memory.limit_in_bytes"];

/// Parses a line of `text` such as `VmRSS: 4 kB`.
pub fn parse_memory_bytes(text: &str, name: &str) -> Option<usize> {
    let value = text.lines().find_map(|line| line.strip_prefix(name))?;
    Some(value.split_whitespace().next()?.parse::<usize>().ok()? << 10)
}

/// Parses the counter `name` in the text of a cgroup's `memory.stat`. In version 1, the counter with the
/// prefix `total_` includes the descendants.
pub fn parse_cgroup_counter(text: &str, name: &str) -> Option<usize> {
    let values = text.lines().filter_map(|line| {
        let (key, value) = line.trim_start_matches("total_").split_once(' ')?;
        value.parse::<usize>().ok().filter(|_| key == name)
    });
    values.max()
}

/// The counter of cgroup v1 with the least limit among the ancestors, which a container does not mount.
pub const INHERITED_LIMIT_COUNTER: &str = "hierarchical_memory_limit";

/// Lists the directories of the memory cgroups of a process and of their ancestors, given the texts of
/// its files `cgroup` and `mountinfo`.
pub fn list_cgroup_directories(cgroups: &str, mounts: &str) -> Vec<PathBuf> {
    let paths = cgroups.lines().filter_map(|line| {
        let (controllers, path) = line.split_once(':')?.1.split_once(':')?;
        (controllers
            .split(',')
            .any(|name| matches!(name, "" | "memory")))
        .then_some(Path::new(path))
    });
    // A container may mount only its own part of a hierarchy.
    let mounts = mounts
        .lines()
        .filter(|line| line.contains(" - cgroup"))
        .filter_map(|line| {
            let mut fields = line.split(' ').skip(3);
            fields.next().zip(fields.next())
        });
    let mounts = mounts.chain([("/", "/sys/fs/cgroup"), ("/", "/sys/fs/cgroup/memory")]);
    let list_directories = |path: &Path| {
        let mounts = mounts.clone();
        Vec::from_iter(mounts.filter_map(|(root, mount_point)| {
            Some(Path::new(mount_point).join(path.strip_prefix(root).ok()?))
        }))
    };
    paths
        .flat_map(Path::ancestors)
        .chain([Path::new("/")])
        .flat_map(list_directories)
        .collect()
}
