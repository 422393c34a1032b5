//! Runs `metastore bench` on the same cluster, on other keys.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command};
use std::time::Duration;

use serde_json::Value;

use crate::client::{Client, Run};
use crate::cluster::run_command;
use crate::settings::LoadSettings;

/// A running load generator, which is killed on drop.
pub struct BackgroundLoad {
    process: Child,
    report_path: PathBuf,
}

impl BackgroundLoad {
    /// Preloads the workload's keys, and returns once its load has begun.
    pub fn start(run: &Run, settings: &LoadSettings) -> Self {
        let create_command = |rate: u64, duration: Duration| {
            let mut command = Command::new(run.settings.get_metastore_path());
            command
                .args(["bench", "--json", "--data-dir"])
                .arg(run.cluster.get_directory())
                .arg("--workload")
                .arg(&settings.workload_path)
                .arg(format!("--rate={rate}"))
                .arg(format!("--duration={}", duration.as_secs()))
                .arg(format!("--seed={}", run.settings.seed))
                .args(
                    settings
                        .key_count
                        .map(|count| format!("--key-count={count}")),
                );
            command
        };
        run_command(create_command(100, Duration::from_secs(1)).arg("--without-leases"));

        let mut client = Client::new(run);
        let mut position = client.get_log_bounds().end;
        let report_path = run.cluster.get_directory().join("bench.json");
        let process = create_command(settings.rate, run.settings.min_duration)
            .args(["--reuse-keys", "--read-back"])
            .stdout(File::create(&report_path).unwrap())
            .spawn();
        let mut load = Self {
            process: process.unwrap(),
            report_path,
        };
        while !client.find_data_write(&mut position) {
            let exit_status = load.process.try_wait().unwrap();
            assert_eq!(exit_status, None, "metastore bench ended before its load");
            std::thread::sleep(Duration::from_millis(100));
        }
        load
    }

    /// Waits for the end of the load, and returns the violations that the generator itself found.
    pub fn collect_violations(mut self) -> Option<String> {
        let exit_status = self.process.wait().unwrap();
        let report: Value = serde_json::from_slice(&fs::read(&self.report_path).unwrap())
            .unwrap_or_else(|_| panic!("metastore bench ended with {exit_status} and no report"));
        for field in [
            "commits_per_second",
            "commits",
            "violation_count",
            "unverified_count",
            "log_error",
        ] {
            println!("metastore bench: {field} = {}", report[field]);
        }
        (report["violation_count"] != 0)
            .then(|| format!("metastore bench: {}", report["violations"]))
    }
}

impl Drop for BackgroundLoad {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}
