//! An operator's commands beside other faults, and the restore of their backups.

use std::io::Read;
use std::process::Stdio;
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tempfile::TempDir;

use super::Nemesis;
use crate::checks::RestoredBackup;
use crate::cluster::{Cluster, Node};
use crate::keys::DATA_KEY_COUNT;
use crate::settings::TIMEOUT;

/// A command that has run for this long ends the faults that delay it. The backup of a large group with slow disks
/// would take many minutes.
const MAX_FAULTY_DURATION: Duration = Duration::from_secs(20);

/// The output of a `backup` that has succeeded.
pub(super) struct Backup {
    directory: TempDir,
    call_time: i64,
    return_time: i64,
}

impl Nemesis<'_> {
    /// Runs a command, and returns whether it has succeeded. It must end, and unless `has_faults` succeed.
    pub(super) fn attempt_command(
        &self,
        action: &str,
        targets: &[Node],
        argument: Option<&str>,
        has_faults: bool,
        end_slow_disks: impl FnOnce(),
    ) -> bool {
        let mut command = self.run.cluster.create_action(action, targets);
        let timeout_seconds = if has_faults { 5 } else { TIMEOUT.as_secs() / 2 };
        command
            .args(argument)
            .arg(format!("--timeout={timeout_seconds}"));
        let mut error_file = tempfile::tempfile().unwrap();
        let mut process = (command
            .stdout(Stdio::null())
            .stderr(error_file.try_clone().unwrap()))
        .spawn()
        .unwrap();
        let (start_time, mut end_slow_disks) = (Instant::now(), Some(end_slow_disks));
        while process.try_wait().unwrap().is_none()
            && start_time.elapsed() < MAX_FAULTY_DURATION + TIMEOUT
        {
            if let Some(end_slow_disks) =
                end_slow_disks.take_if(|_| start_time.elapsed() > MAX_FAULTY_DURATION)
            {
                end_slow_disks();
            }
            std::thread::sleep(Duration::from_millis(10));
        }
        _ = process.kill();
        let (status, mut error) = (process.wait().unwrap(), String::new());
        std::io::Seek::rewind(&mut error_file).unwrap();
        error_file.read_to_string(&mut error).unwrap();
        assert!(status.code().is_some(), "{command:?} did not end: {error}");
        assert!(!error.contains("panicked"), "{command:?}: {error}");
        assert!(
            status.success() || has_faults,
            "{command:?} failed without a fault: {error}"
        );
        let result = match status.success() {
            true => "succeeded",
            false => "refused or incomplete",
        };
        error.lines().last().inspect(|line| println!("  {line}"));
        (self.run.recorder).add_count(&format!("command: {action}, {result}"), 1);
        status.success()
    }

    /// Like [`Self::attempt_command`] for `backup`.
    pub(super) fn attempt_backup(
        &self,
        has_faults: bool,
        end_slow_disks: impl FnOnce(),
    ) -> Option<Backup> {
        let directory = tempfile::tempdir_in(&self.run.settings.output_directory).unwrap();
        let call_time = self.run.recorder.get_time();
        (self.attempt_command(
            "backup",
            &[],
            directory.path().to_str(),
            has_faults,
            end_slow_disks,
        ))
        .then(|| Backup {
            directory,
            call_time,
            return_time: self.run.recorder.get_time(),
        })
    }

    /// Restores `backup` as another cluster, and records its keys for the check of the history.
    pub(super) fn restore_backup(&self, backup: Backup) {
        let (run, keys) = (self.run, &self.run.keys);
        let cluster = Cluster::restore(run.settings, run.cluster, backup.directory.path());
        let mut connection = cluster.create_connection(cluster.list_gateways()[0]);
        let read_key_set = |key_set| {
            let names =
                Vec::from_iter((0..DATA_KEY_COUNT).map(|key| keys.get_key_name(key_set, key)));
            let response: Value =
                run.retry_until_success("a read of the restored cluster", |timeout| {
                    let (code, body) = connection
                        .post_json("/v1/read", &json!({"keys": names}), timeout)
                        .ok()?;
                    (code == 200).then(|| serde_json::from_slice(&body).unwrap())
                });
            std::array::from_fn(|key| {
                let item = &response["items"][key];
                assert_eq!(item["key"], names[key]);
                item["value"]
                    .as_str()
                    .map(|value| (value.to_owned(), item["version"].as_u64().unwrap()))
            })
        };
        let restored = RestoredBackup {
            call_time: backup.call_time,
            return_time: backup.return_time,
            key_sets: Vec::from_iter((0..keys.count_key_sets()).map(read_key_set)),
        };
        run.restored_backups.lock().unwrap().push(restored);
    }
}
