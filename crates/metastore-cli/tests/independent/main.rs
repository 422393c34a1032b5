//! Records client histories on a real cluster under faults, and checks them against
//! `docs/guarantees.md`. It shares no checking code with `metastore bench`; see `docs/testing.md`.

mod checker_tests;
mod client;
mod history;
mod http;
mod linearizability;
mod log_order;
mod nemesis;
#[allow(dead_code, reason = "the `cluster` tests use the other helpers")]
#[path = "../cluster/support.rs"]
mod support;

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use rand::prelude::*;

use client::{Client, Recorder};
use nemesis::{Fault, Nemesis};
use support::Cluster;

const WRITER_COUNT: usize = 6;
const READER_COUNT: usize = 9;
const THINK_TIME: Duration = Duration::from_millis(15);

/// Stops the clients when the nemesis returns or panics.
struct StopGuard<'a>(&'a AtomicBool);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

fn read_integer_variable(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |value| {
        value
            .parse()
            .unwrap_or_else(|_| panic!("{name} must be a non-negative integer, but is {value:?}"))
    })
}

#[test]
fn histories_under_faults_satisfy_the_guarantees() {
    let seed = read_integer_variable("PAVANE_FAULT_SEED", 1);
    let min_duration = Duration::from_secs(read_integer_variable("PAVANE_FAULT_SECONDS", 0));
    let topology = if min_duration.is_zero() {
        include_str!("short.toml")
    } else {
        include_str!("long.toml")
    };
    let cluster = Cluster::start_topology(topology.parse().unwrap());
    let gateways = nemesis::list_gateway_addresses(&cluster);
    let recorder = Recorder::new();
    let create_client = |index| Client::new(index, seed, &gateways, &recorder);
    let mut nemesis = Nemesis {
        cluster: &cluster,
        recorder: &recorder,
        probe: create_client(WRITER_COUNT + READER_COUNT),
        random: StdRng::seed_from_u64(seed),
        max_failover_time: Duration::ZERO,
    };
    // The first backups of the disks then hold committed entries.
    nemesis.probe.commit_on_all_shards();

    let is_stopping = &AtomicBool::new(false);
    std::thread::scope(|scope| {
        let _stop_guard = StopGuard(is_stopping);
        for index in 0..WRITER_COUNT + READER_COUNT {
            let mut client = create_client(index);
            scope.spawn(move || {
                while !is_stopping.load(Ordering::Relaxed) {
                    if index < WRITER_COUNT {
                        client.issue_random_commit();
                    } else {
                        client.issue_random_read();
                    }
                    std::thread::sleep(THINK_TIME);
                }
            });
        }
        let deadline = Instant::now() + min_duration;
        nemesis.run_cycle();
        while Instant::now() < deadline {
            nemesis.run_cycle();
        }
    });
    // The final reads must come from the disks.
    nemesis.run_fault(Fault::ColdRestart);
    let log = nemesis.probe.read_whole_log();

    let records = recorder.records.lock().unwrap();
    println!(
        "seed {seed}: {} operations, {} log entries, longest failover {:?}\n{:#?}",
        records.len(),
        log.len(),
        nemesis.max_failover_time,
        recorder.counts.lock().unwrap()
    );
    let results = [
        log_order::check_log_order(&records, &log),
        linearizability::check_linearizability(&records),
    ];
    let violations = Vec::from_iter(
        results
            .into_iter()
            .filter_map(|result| Some(result.err()?.to_string())),
    );
    if !violations.is_empty() {
        let path = cluster.get_directory().join("history.json");
        let history = serde_json::json!({"records": *records, "log": log});
        std::fs::write(&path, history.to_string()).unwrap();
        panic!(
            "{}\nthe history is in {}",
            violations.join("\n"),
            path.display()
        );
    }
}
