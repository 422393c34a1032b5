//! Records client histories on a real cluster under faults, and checks them against
//! `docs/store/guarantees.md`. It shares no checking code with `metastore bench`; see `docs/internals/testing.md`.
#![cfg(target_os = "linux")]

mod background;
mod checks;
mod client;
mod cluster;
mod driver;
mod eviction;
#[path = "../executables/mod.rs"]
mod executables;
mod history;
mod http;
mod keys;
mod mistakes;
mod mutations;
mod nemesis;
mod settings;
mod shard_moves;

use settings::{Schedule, Settings};

#[test]
fn histories_under_faults_satisfy_the_guarantees() {
    require_guarantees(&Settings::read_environment());
}

#[test]
fn relayed_messages_preserve_the_guarantees() {
    require_guarantees(&Settings {
        schedule: Schedule::BrokenLinks,
        ..Settings::read_environment()
    });
}

#[test]
fn witnesses_preserve_the_guarantees() {
    require_guarantees(&Settings {
        topology_path: settings::get_test_directory().join("topologies/witnesses.toml"),
        ..Settings::read_environment()
    });
}

#[test]
fn overlapping_faults_preserve_the_guarantees() {
    require_guarantees(&Settings::read_environment().with_schedule(Schedule::OverlappingFaults));
}

#[test]
#[ignore = "takes several minutes"]
fn failures_of_any_two_replicas_preserve_the_guarantees() {
    require_guarantees(&Settings::read_environment().with_schedule(Schedule::ReplicaPairs));
}

#[test]
fn machine_faults_preserve_the_guarantees() {
    require_guarantees(&Settings::read_environment().with_schedule(Schedule::MachineFaults));
}

#[test]
fn shortages_preserve_the_guarantees() {
    require_guarantees(&Settings::read_environment().with_schedule(Schedule::Shortages));
}

#[test]
fn shard_moves_preserve_the_guarantees() {
    require_guarantees(&Settings {
        has_shard_moves: true,
        ..Settings::read_environment()
    });
}

fn require_guarantees(settings: &Settings) {
    if let Err(failure) = driver::run_check(settings) {
        panic!(
            "the run failed with {} violations; its history and logs are in {}\n{}",
            failure.violations.len(),
            failure.directory.display(),
            failure.violations.join("\n")
        );
    }
}
