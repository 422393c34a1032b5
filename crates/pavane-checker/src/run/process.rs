//! What the operating system imposes on the process: limits of memory, and signals to stop.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};

use pavane_core::proc_files::{
    CGROUP_LIMIT_FILE_NAMES, INHERITED_LIMIT_COUNTER, list_cgroup_directories,
    parse_cgroup_counter, parse_memory_bytes,
};
use rustix::process::{Resource, getrlimit};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM, SIGXCPU};

/// The limits of virtual memory, each with its counter in the status of the process.
const VIRTUAL_LIMITS: [(Resource, &str); 2] =
    [(Resource::As, "VmSize:"), (Resource::Data, "VmData:")];

static HAS_STOP_SIGNAL: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// Lets a signal stop the searches, so that they save their checkpoints. A second SIGINT ends the process.
pub(super) fn catch_stop_signals() -> std::io::Result<()> {
    // `nohup` and a shell's background jobs ignore a signal, and must keep running.
    let status = read_file("/proc/self/status");
    let mask = status
        .lines()
        .find_map(|line| u64::from_str_radix(line.strip_prefix("SigIgn:")?.trim(), 16).ok());
    let signals = [SIGTERM, SIGINT, SIGHUP, SIGXCPU].into_iter();
    for signal in signals.filter(|signal| mask.unwrap_or(0) >> (signal - 1) & 1 == 0) {
        if signal == SIGINT {
            signal_hook::flag::register_conditional_default(signal, HAS_STOP_SIGNAL.clone())?;
        }
        signal_hook::flag::register(signal, HAS_STOP_SIGNAL.clone())?;
    }
    Ok(())
}

pub(super) fn has_stop_signal() -> bool {
    HAS_STOP_SIGNAL.load(Ordering::Relaxed)
}

/// Returns an empty text if the file is missing, as outside Linux.
fn read_file(path: impl AsRef<Path>) -> String {
    std::fs::read_to_string(path).unwrap_or_default()
}

/// The memory that the process uses.
#[derive(Clone, Copy)]
pub(super) struct MemoryUsage {
    pub resident_bytes: usize,
    /// What it can still map before it is at 85% of `ulimit -v` or `ulimit -d`.
    pub unmapped_bytes: usize,
}

pub(super) fn measure_memory() -> MemoryUsage {
    let status = read_file("/proc/self/status");
    let remainders = VIRTUAL_LIMITS.iter().filter_map(|&(resource, name)| {
        let limit = usize::try_from(getrlimit(resource).current?).ok()?;
        Some((limit / 100 * 85).saturating_sub(parse_memory_bytes(&status, name)?))
    });
    MemoryUsage {
        unmapped_bytes: remainders.min().unwrap_or(usize::MAX),
        resident_bytes: parse_memory_bytes(&status, "VmRSS:").unwrap_or(0),
    }
}

fn find_cgroup_limit(cgroups: &str, mounts: &str) -> Option<usize> {
    let directories = list_cgroup_directories(cgroups, mounts).into_iter();
    let inherited_limits = directories.clone().filter_map(|directory| {
        parse_cgroup_counter(
            &read_file(directory.join("memory.stat")),
            INHERITED_LIMIT_COUNTER,
        )
    });
    let paths =
        directories.flat_map(|directory| CGROUP_LIMIT_FILE_NAMES.map(|name| directory.join(name)));
    paths
        .filter_map(|path| read_file(path).trim().parse().ok())
        .chain(inherited_limits)
        .min()
}

/// Returns three quarters of the memory that is available to this process.
pub(super) fn get_default_memory_bytes() -> usize {
    let available =
        parse_memory_bytes(&read_file("/proc/meminfo"), "MemAvailable:").unwrap_or(8 << 30);
    let limit = find_cgroup_limit(
        &read_file("/proc/self/cgroup"),
        &read_file("/proc/self/mountinfo"),
    );
    available.min(limit.unwrap_or(usize::MAX)) / 4 * 3
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_least_limit_of_a_cgroup_and_its_ancestors_applies() {
        for (cgroups, root, path) in [
            ("0::/jobs/check", "/", "jobs/check/memory.max"),
            ("0::/jobs/check", "/", "jobs/memory.high"),
            (
                "5:cpu:/other\n4:memory:/jobs/check",
                "/",
                "jobs/check/memory.limit_in_bytes",
            ),
            (
                "4:cpu,memory:/container/jobs",
                "/container",
                "jobs/memory.limit_in_bytes",
            ),
        ] {
            let directory = tempfile::tempdir().unwrap();
            std::fs::create_dir_all(directory.path().join("jobs/check")).unwrap();
            for (path, text) in [
                ("memory.max", "9000\n"),
                ("jobs/memory.max", "max\n"),
                (path, "4096\n"),
            ] {
                std::fs::write(directory.path().join(path), text).unwrap();
            }
            let mounts = format!(
                "30 25 0:26 {root} {} rw - cgroup2 none rw",
                directory.path().display()
            );
            assert_eq!(find_cgroup_limit(cgroups, &mounts), Some(4096), "{path}");
        }
    }
}
