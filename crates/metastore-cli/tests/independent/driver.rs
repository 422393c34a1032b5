//! One run: starts a cluster and its clients, injects the faults, and checks the history.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use serde_json::json;

use crate::background::BackgroundLoad;
use crate::checks::{check_backup, check_durability, check_history};
use crate::client::{Client, Run};
use crate::cluster::Cluster;
use crate::history::Counts;
use crate::http::Connection;
use crate::nemesis::Nemesis;
use crate::settings::{Schedule, Settings, TIMEOUT};

const THINK_TIME: Duration = Duration::from_millis(15);
/// Enough concurrent log reads for a background load of several 100,000 commits per second.
const LOG_FOLLOWER_COUNT: u64 = 16;

/// A failed run. Its directory has the nodes' logs and `history.json`.
#[derive(Debug)]
pub struct Failure {
    /// Empty if a thread panicked, for example without progress, and no answer so far is wrong.
    pub violations: Vec<String>,
    /// The messages of the timeouts, and of a panic of the nemesis.
    pub panic_messages: Vec<String>,
    pub directory: PathBuf,
}

/// Calls its function on drop, and so also when the thread panics.
struct DropGuard<F: Fn()>(F);

impl<F: Fn()> Drop for DropGuard<F> {
    fn drop(&mut self) {
        self.0();
    }
}

pub fn run_check(settings: &Settings) -> Result<(), Failure> {
    println!("{settings:?}");
    let mut cluster = Cluster::start(settings);
    let run = Run::new(settings, &cluster);
    let result = catch_unwind(AssertUnwindSafe(|| record_history(&run)));
    let records = std::mem::take(&mut *run.recorder.records.lock().unwrap());
    print_counts("Recorded", &run.recorder.counts.lock().unwrap());

    let mut counts = Counts::new();
    let mut violations = Vec::new();
    let check_start_time = Instant::now();
    match &result {
        Ok((start_position, load_violation)) => {
            cluster.apply_action("kill", &cluster.nodes);
            violations.extend(check_history(&records, *start_position, &mut counts));
            violations.extend(load_violation.clone());
            for backup in run.restored_backups.lock().unwrap().iter() {
                let error = check_backup(&records, backup, &mut counts).err();
                violations.extend(error.map(|error| format!("backup: {error}")));
            }
        }
        Err(_) => {
            let error = check_durability(&records, &mut counts).err();
            violations.extend(error.map(|error| format!("durability: {error}")));
        }
    }
    print_counts(
        &format!("Checked in {:.1?}", check_start_time.elapsed()),
        &counts,
    );
    if result.is_ok() && run.failure_time.get().is_none() && violations.is_empty() {
        return Ok(());
    }
    let mut panic_messages = std::mem::take(&mut *run.timeout_messages.lock().unwrap());
    if let Err(payload) = result {
        panic_messages.extend(payload.downcast_ref::<&str>().map(|&text| text.to_owned()));
        panic_messages.extend(payload.downcast_ref::<String>().cloned());
    }
    cluster.keep_directory();
    let directory = cluster.get_directory().to_owned();
    std::fs::write(directory.join("history.json"), json!(records).to_string()).unwrap();
    Err(Failure {
        violations,
        panic_messages,
        directory,
    })
}

/// Returns the first position after the preload, and the violations that the background load found.
fn record_history(run: &Run) -> (u64, Option<String>) {
    if run.cluster.has_tls() {
        let mut connection = Connection::new(run.cluster.list_gateways()[0].http_address, None);
        let result = connection.post_json("/v1/describe_store", &json!({}), TIMEOUT);
        assert!(result.is_err(), "a gateway answered a client without TLS");
    }
    let mut nemesis = Nemesis::new(run);
    let load = (run.settings.background_load.as_ref())
        .map(|settings| BackgroundLoad::start(run, settings));
    let deadline = Instant::now() + run.settings.min_duration;
    let start_position = Client::new(run).get_log_bounds().end;

    let is_stopping = &AtomicBool::new(false);
    let record_panic = || {
        if std::thread::panicking() {
            run.failure_time.get_or_init(Instant::now);
        }
    };
    let load_violation = std::thread::scope(|scope| {
        let _stop_guard = DropGuard(|| is_stopping.store(true, Ordering::Relaxed));
        let _failure_guard = DropGuard(record_panic);
        for _ in (0..LOG_FOLLOWER_COUNT).filter(|_| run.settings.has_unrecorded_commits()) {
            let mut client = Client::new(run);
            scope.spawn(move || client.follow_log(start_position, LOG_FOLLOWER_COUNT, is_stopping));
        }
        // The first backups of the disks then hold committed entries.
        nemesis.commit_on_all_shards();
        let roles: [(usize, fn(&mut _)); 3] = [
            (2, Client::issue_random_commit),
            (3, Client::issue_random_read),
            (2, Client::issue_random_lease_request),
        ];
        for (count_per_key_set, issue_request) in roles {
            for _ in 0..count_per_key_set * run.keys.count_key_sets() {
                let mut client = Client::new(run);
                scope.spawn(move || {
                    let _failure_guard = DropGuard(record_panic);
                    while !is_stopping.load(Ordering::Relaxed) {
                        issue_request(&mut client);
                        std::thread::sleep(THINK_TIME);
                    }
                });
            }
        }
        if run.settings.has_shard_moves {
            scope.spawn(move || {
                let _failure_guard = DropGuard(record_panic);
                crate::shard_moves::move_shards(run, is_stopping);
            });
        }
        match run.settings.schedule {
            Schedule::NodeFaults => nemesis.run_faults(deadline),
            Schedule::OverlappingFaults => nemesis.run_overlapping_faults(deadline),
            Schedule::ReplicaPairs => nemesis.run_pair_faults(),
            Schedule::MachineFaults => nemesis.run_machine_faults(),
            Schedule::Shortages => nemesis.run_shortages(),
            Schedule::BrokenLinks => nemesis.run_broken_links(deadline),
        }
        load.and_then(BackgroundLoad::collect_violations)
    });
    nemesis.run_final_restart();
    println!("longest failover: {:.1?}", nemesis.max_failover_time);
    (start_position, load_violation)
}

fn print_counts(title: &str, counts: &Counts) {
    println!("{title}:");
    for (name, count) in counts {
        println!("{count:>10}  {name}");
    }
}
