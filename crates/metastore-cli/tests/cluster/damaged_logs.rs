//! Replicas whose logs are damaged, or cannot be read.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use metastore_api::{Write, read_log};
use metastore_client::StoreClient;

use crate::backups::{compile_library, get_backup_path};
use crate::disk_evidence::change_boot_id;
use crate::processes::assert_failure;
use crate::support::{Cluster, SHARD_COUNT, expect_success, list_keys_by_shard, wait_until};

const COMMIT_COUNT: u64 = 400;
const VALUE_BYTES: usize = 256 << 10;
/// Exceeds the 5 s for which a stop waits for a forced checkpoint to begin.
const SLOW_WRITE_DURATION: Duration = Duration::from_secs(6);

fn start_cluster() -> Cluster {
    let topology = "group = [{ kind = 'shard', replicas = 3 }, { kind = 'sequencer', replicas = 3 }, { kind = 'gateway' }]\n\
                    parameters = { min_retained_bytes = 1048576 }";
    Cluster::start_topology(topology.parse().unwrap())
}

fn get_node_path(cluster: &Cluster, name: &str) -> PathBuf {
    cluster.get_directory().join("nodes").join(name)
}

fn list_segments(cluster: &Cluster, name: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(get_node_path(cluster, name)).unwrap();
    let mut paths = Vec::from_iter(entries.map(|entry| entry.unwrap().path()));
    paths.retain(|path| path.extension() == Some("wal".as_ref()));
    paths.sort();
    paths
}

/// Returns the path, position and value of a byte of commit `number`, in the log of the node called `name`.
fn find_value(cluster: &Cluster, name: &str, number: u64) -> Option<(PathBuf, usize, u8)> {
    let pattern = &create_value(number)[..256];
    let search_segment = |path: PathBuf| {
        let bytes = fs::read(&path).ok()?;
        let index = bytes
            .chunks(512)
            .position(|sector| sector.windows(256).take(8).any(|window| window == pattern))?;
        Some((path, index * 512 + 100, bytes[index * 512 + 100]))
    };
    list_segments(cluster, name)
        .into_iter()
        .find_map(search_segment)
}

/// A read at offset 0 of the link's target fails with EIO, since no process maps that address.
fn make_manifest_unreadable(node_path: &Path) {
    for path in ["manifest", "manifest.copy"].map(|name| node_path.join(name)) {
        fs::remove_file(&path).unwrap();
        std::os::unix::fs::symlink("/proc/self/mem", path).unwrap();
    }
}

/// Flips a bit at the result of [`find_value`].
fn damage_value(cluster: &Cluster, name: &str, number: u64) {
    let (path, position, byte) = find_value(cluster, name, number).unwrap();
    let file = File::options().write(true).open(path).unwrap();
    file.write_all_at(&[byte ^ 1], position as u64).unwrap();
    file.sync_all().unwrap();
}

fn create_value(number: u64) -> Vec<u8> {
    format!("{number:07},").repeat(VALUE_BYTES / 8).into_bytes()
}

async fn commit_value(client: &StoreClient, number: u64) {
    let (key, value) = ("key".into(), Some(create_value(number).into()));
    client
        .commit_writes(Vec::new(), vec![Write { key, value }])
        .await
        .unwrap();
}

async fn verify_log_entry(client: &StoreClient, number: u64) {
    let request = read_log::Request {
        from: number,
        limit: 1,
    };
    let entries = client.call(&request).await.unwrap().entries;
    assert!(entries[0].writes[0].value.as_deref() == Some(&create_value(number)[..]));
}

/// Starts a shard with 20 MiB of keys, and damages an applied entry on all its replicas, which it returns.
async fn damage_all_copies(replica_count: usize) -> (Cluster, Vec<String>) {
    let topology = format!(
        "group = [{{ kind = 'shard', replicas = {replica_count} }}, {{ kind = 'sequencer', replicas = 1 }}, {{ kind = 'gateway' }}]"
    );
    let cluster = Cluster::start_topology(topology.parse().unwrap());
    let client = cluster.create_client();
    for number in 0..80 {
        let (key, value) = (number.to_string().into(), Some(create_value(number).into()));
        (client.commit_writes(Vec::new(), vec![Write { key, value }]))
            .await
            .unwrap();
    }
    // These entries evict the last value from the cache of payloads, and begin no checkpoint pass.
    commit_value(&client, 80).await;
    for index in 0..25 {
        let (key, value) = (
            "filler".into(),
            Some(create_value(100 + index)[..50 << 10].to_vec().into()),
        );
        (client.commit_writes(Vec::new(), vec![Write { key, value }]))
            .await
            .unwrap();
    }
    let names = cluster.list_nodes("name", |node| node["kind"] == "shard");
    for name in &names {
        wait_until(|| find_value(&cluster, name, 80).is_some());
        damage_value(&cluster, name, 80);
    }
    (cluster, names)
}

async fn verify_damaged_value(cluster: &Cluster) {
    let response = cluster.create_client().read_keys(vec!["key".into()]).await;
    assert!(response.unwrap()[0].value.as_deref() == Some(&create_value(80)[..]));
}

#[tokio::test]
async fn only_copy_is_rewritten_from_memory_before_a_stop() {
    let (cluster, names) = damage_all_copies(1).await;
    let log_path = (cluster.get_directory().join("logs")).join(format!("{}.log", names[0]));
    wait_until(|| (fs::read_to_string(&log_path).unwrap()).contains("has damaged blocks"));
    cluster.apply_action("restart", &names);
    verify_damaged_value(&cluster).await;
}

#[tokio::test]
async fn stop_finds_damage_to_the_only_copy_before_the_background_verification() {
    let (cluster, names) = damage_all_copies(1).await;
    cluster.apply_action("restart", &names);
    // The background verification begins 10 s after a start.
    commit_value(&cluster.create_client(), 81).await;
    damage_value(&cluster, &names[0], 81);
    cluster.apply_action("restart", &names);
    let response = cluster.create_client().read_keys(vec!["key".into()]).await;
    assert!(response.unwrap()[0].value.as_deref() == Some(&create_value(81)[..]));
}

#[tokio::test]
async fn restart_waits_for_a_rewrite_of_the_only_copy_that_outlasts_its_timeout() {
    let topology = "group = [{ kind = 'shard', replicas = 1 }, { kind = 'sequencer', replicas = 1 }, { kind = 'gateway' }]";
    let cluster = Cluster::start_topology(topology.parse().unwrap());
    let (name, stall_path) = ("shard-0-0", cluster.get_directory().join("stall"));
    cluster.run_pavane(&["kill", name]);
    let mut command = cluster.create_pavane_command(&["start", name]);
    command
        .env("LD_PRELOAD", compile_library(&cluster, "hanging_sync"))
        .env("HANGING_SYNC", &stall_path);
    expect_success(command.output().unwrap());
    for number in [80, 81] {
        commit_value(&cluster.create_client(), number).await;
    }
    fs::create_dir(&stall_path).unwrap();
    damage_value(&cluster, name, 81);

    let mut command = cluster.create_pavane_command(&["restart", name]);
    let mut restart = (command.stderr(Stdio::piped()).spawn()).unwrap();
    let mut stderr = BufReader::new(restart.stderr.take().unwrap());
    let mut line = String::new();
    stderr.read_line(&mut line).unwrap();
    fs::rename(&stall_path, stall_path.with_extension("ended")).unwrap();
    assert!(line.contains("replaces damaged records"), "{line}");
    let errors = std::io::read_to_string(stderr).unwrap();
    assert!(restart.wait().unwrap().success(), "{errors}");
    let response = cluster.create_client().read_keys(vec!["key".into()]).await;
    assert!(response.unwrap()[0].value.as_deref() == Some(&create_value(81)[..]));
}

/// Starts `shard_count` shards of one replica, and stores value `index` under `keys[index]`. The shards' syncs hang
/// while the returned path exists.
async fn start_only_copies(shard_count: usize, keys: &[String]) -> (Cluster, PathBuf) {
    let topology = format!(
        "group = [{{ kind = 'shard', count = {shard_count}, replicas = 1 }}, {{ kind = 'sequencer', replicas = 1 }}, {{ kind = 'gateway' }}]"
    );
    let cluster = Cluster::start_topology(topology.parse().unwrap());
    let stall_path = cluster.get_directory().join("stall");
    cluster.apply_action(
        "kill",
        &cluster.list_nodes("name", |node| node["kind"] == "shard"),
    );
    let mut command = cluster.create_pavane_command(&["up"]);
    command
        .env("LD_PRELOAD", compile_library(&cluster, "hanging_sync"))
        .env("HANGING_SYNC", &stall_path);
    expect_success(command.output().unwrap());
    let client = cluster.create_client();
    for (key, number) in keys.iter().zip(0..) {
        let (key, value) = (key.clone().into(), Some(create_value(number).into()));
        (client.commit_writes(Vec::new(), vec![Write { key, value }]))
            .await
            .unwrap();
    }
    (cluster, stall_path)
}

/// Runs `down`, and stalls until it has reported `rewrite_count` rewrites. Then blocks the syncs `slow_write_count`
/// times for `SLOW_WRITE_DURATION`, ends the stall, and verifies the values of [`start_only_copies`].
async fn verify_stalled_stop(
    cluster: &Cluster,
    stall_path: &Path,
    rewrite_count: usize,
    slow_write_count: usize,
    keys: &[String],
) {
    let mut command = cluster.create_pavane_command(&["down"]);
    let mut down = command.stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = (BufReader::new(down.stderr.take().unwrap()).lines()).map(Result::unwrap);
    // A loaded machine may add a warning about a node of another kind.
    let reports = Vec::from_iter(
        (lines.by_ref().filter(|line| line.contains("`shard-"))).take(rewrite_count),
    );
    let waiting_path = stall_path.join("waiting");
    for _ in 0..slow_write_count {
        std::thread::sleep(SLOW_WRITE_DURATION);
        // A write syncs the log and the progress record, and the preparation of segments adds syncs.
        for _ in 0..4 {
            _ = fs::remove_dir(&waiting_path);
            wait_until(|| waiting_path.exists() || down.try_wait().unwrap().is_some());
        }
    }
    fs::rename(stall_path, stall_path.with_extension("ended")).unwrap();
    let errors = Vec::from_iter(lines);
    assert!(down.wait().unwrap().success(), "{errors:?}");
    let is_rewrite = |line: &&String| line.contains("replaces damaged records");
    assert_eq!(
        reports.iter().filter(is_rewrite).count(),
        rewrite_count,
        "{reports:?}"
    );
    let log = fs::read_to_string(cluster.get_directory().join("logs/shard-0-0.log")).unwrap();
    assert!(!log.contains("stopped with damaged records"), "{log}");
    cluster.run_pavane(&["up"]);
    let client = cluster.create_client();
    for (key, number) in keys.iter().zip(0..) {
        let response = client.read_keys(vec![key.clone().into()]).await;
        assert!(response.unwrap()[0].value.as_deref() == Some(&create_value(number)[..]));
    }
}

#[tokio::test]
async fn stop_completes_the_rewrite_of_the_only_copy_with_slow_syncs() {
    // The checkpoint needs several records.
    let keys = Vec::from_iter((0..16).map(|index| format!("key{index}")));
    let (cluster, stall_path) = start_only_copies(1, &keys).await;
    fs::create_dir(&stall_path).unwrap();
    damage_value(&cluster, "shard-0-0", 15);
    // The report follows SIGTERM by 10 s. So the first write exceeds the 10 s after which a leader steps down.
    verify_stalled_stop(&cluster, &stall_path, 1, 3, &keys).await;
}

#[tokio::test]
async fn down_fails_and_leaves_a_stalled_rewrite_of_the_only_copy_running() {
    let keys = ["key".to_owned()];
    let (cluster, stall_path) = start_only_copies(1, &keys).await;
    fs::create_dir(&stall_path).unwrap();
    damage_value(&cluster, "shard-0-0", 0);
    let output = (cluster.create_pavane_command(&["down", "--timeout", "1"])).output();
    crate::processes::assert_failure(output.unwrap(), "node `shard-0-0` is left running");
    assert_eq!(
        cluster.list_nodes("name", |node| node["state"] != "stopped"),
        ["shard-0-0"]
    );
    verify_stalled_stop(&cluster, &stall_path, 0, 0, &keys).await;
}

#[tokio::test]
async fn down_fails_if_a_sync_of_the_rewrite_fails_at_any_log_level() {
    let (cluster, stall_path) = start_only_copies(1, &[]).await;
    cluster.run_pavane(&["kill", "shard-0-0"]);
    let mut command = cluster.create_pavane_command(&["start", "shard-0-0"]);
    command
        .env(
            "LD_PRELOAD",
            cluster.get_directory().join("hanging_sync.so"),
        )
        .env("HANGING_SYNC", &stall_path)
        .env("PAVANE_LOG", "error");
    expect_success(command.output().unwrap());
    commit_value(&cluster.create_client(), 0).await;
    fs::create_dir(&stall_path).unwrap();
    damage_value(&cluster, "shard-0-0", 0);

    let mut command = cluster.create_pavane_command(&["down"]);
    let mut down = command.stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = (BufReader::new(down.stderr.take().unwrap()).lines()).map(Result::unwrap);
    assert!(lines.any(|line| line.contains("replaces damaged records")));
    fs::create_dir(stall_path.join("failing")).unwrap();
    wait_until(|| {
        _ = fs::remove_dir(stall_path.join("waiting"));
        down.try_wait().unwrap().is_some()
    });
    let errors = Vec::from_iter(lines).join("\n");
    assert!(errors.contains("`shard-0-0` has lost data"), "{errors}");
    assert!(!down.wait().unwrap().success());
}

/// A tmpfs, which is detached on drop.
struct TemporaryMount(PathBuf);

impl TemporaryMount {
    fn create(path: PathBuf) -> Self {
        fs::create_dir(&path).unwrap();
        let mut command = Command::new("mount");
        command.args(["-t", "tmpfs", "-o", "size=512m,mode=700", "tmpfs"]);
        expect_success(command.arg(&path).output().unwrap());
        Self(path)
    }
}

impl Drop for TemporaryMount {
    fn drop(&mut self) {
        _ = Command::new("umount").arg("--lazy").arg(&self.0).output();
    }
}

#[tokio::test]
#[ignore = "needs root"]
async fn stop_waits_for_the_disk_space_that_a_rewrite_needs_as_root() {
    let topology = "group = [{ kind = 'shard', replicas = 1 }, { kind = 'sequencer', replicas = 1 }, { kind = 'gateway' }]";
    let cluster = Cluster::create_empty();
    let mount = TemporaryMount::create(cluster.get_directory().join("nodes"));
    cluster.apply_topology(topology.parse().unwrap());
    let client = cluster.create_client();
    for number in 0..48 {
        let (key, value) = (number.to_string().into(), Some(create_value(number).into()));
        (client.commit_writes(Vec::new(), vec![Write { key, value }]))
            .await
            .unwrap();
    }
    commit_value(&client, 80).await;
    let mut filler = File::create(mount.0.join("filler")).unwrap();
    std::io::copy(&mut std::io::repeat(0), &mut filler).unwrap_err();
    // Small writes fit in the free 8 MiB, and the checkpoint of 12 MiB does not.
    (filler.set_len(filler.metadata().unwrap().len() - (8 << 20))).unwrap();
    // A node measures its disk only while it writes.
    let log_path = cluster.get_directory().join("logs/shard-0-0.log");
    wait_until(|| {
        _ = (cluster.create_metastore_command(&["put", "small", "1"])).output();
        (fs::read_to_string(&log_path).unwrap()).contains("that of disk Critical")
    });
    damage_value(&cluster, "shard-0-0", 80);

    let output = (cluster.create_pavane_command(&["down", "--timeout", "1"])).output();
    assert_failure(output.unwrap(), "node `shard-0-0` is left running");
    filler.set_len(0).unwrap();
    cluster.run_pavane(&["down"]);
    cluster.run_pavane(&["up"]);
    verify_damaged_value(&cluster).await;
    cluster.run_pavane(&["down"]);
}

#[tokio::test]
async fn down_waits_for_all_late_nodes_concurrently() {
    let keys = list_keys_by_shard("key");
    let (cluster, stall_path) = start_only_copies(SHARD_COUNT, &keys).await;
    fs::create_dir(&stall_path).unwrap();
    for index in 0..SHARD_COUNT {
        damage_value(&cluster, &format!("shard-{index}-0"), index as u64);
    }
    verify_stalled_stop(&cluster, &stall_path, SHARD_COUNT, 0, &keys).await;
}

#[tokio::test]
async fn emptied_replica_rejoins_an_idle_group_whose_entry_has_no_intact_copy() {
    let (cluster, mut names) = damage_all_copies(3).await;
    let leader = cluster.wait_for_leader("shard-0");
    names.retain(|name| *name != leader);
    cluster.apply_action("kill", &names[..1]);
    fs::remove_dir_all(get_node_path(&cluster, &names[0])).unwrap();
    cluster.apply_action("restart", &names[..1]);
    cluster.wait_for_leader("shard-0");
    cluster.apply_action("kill", &[leader]);
    verify_damaged_value(&cluster).await;
}

/// Waits until the node called `name` has repaired `entry_count` entries or more, and knows of no other damage.
pub fn wait_for_repair(cluster: &Cluster, name: &str, entry_count: u64) {
    wait_until(|| {
        let output = cluster
            .create_pavane_command(&["status", "--json"])
            .output();
        let status: serde_json::Value = serde_json::from_slice(&output.unwrap().stdout).unwrap();
        status["nodes"].as_array().unwrap().iter().any(|node| {
            node["name"] == name
                && node["gauges"]["log_repaired_entries"].as_u64() >= Some(entry_count)
                && node["gauges"]["log_damaged_entries"] == 0
        })
    });
    assert!(!get_node_path(cluster, name).join("corrupt-1").exists());
}

#[tokio::test]
async fn replicas_repair_old_damage_more_than_once() {
    let cluster = start_cluster();
    let client = cluster.create_client();
    for number in 1..=COMMIT_COUNT {
        commit_value(&client, number).await;
    }
    let [first, second] = ["shard-0-0", "shard-0-1"];
    wait_until(|| cluster.wait_for_leader("shard-0") == first);
    damage_value(&cluster, first, 20);
    damage_value(&cluster, second, 20);
    verify_log_entry(&client, 20).await;
    wait_for_repair(&cluster, first, 1);
    cluster.run_pavane(&["status", "--wait"]);

    // The next start skips the damaged segments.
    cluster.run_pavane(&["restart", first]);
    wait_until(|| cluster.wait_for_leader("shard-0") == first);
    verify_log_entry(&client, 20).await;
    damage_value(&cluster, first, 40);
    verify_log_entry(&client, 40).await;
    wait_for_repair(&cluster, first, 2);
    cluster.run_pavane(&["status", "--wait"]);
    verify_log_entry(&client, COMMIT_COUNT).await;
}

#[tokio::test]
async fn unreadable_log_is_set_aside_only_while_the_other_replicas_run() {
    let cluster = start_cluster();
    let client = cluster.create_client();
    commit_value(&client, 1).await;
    let names = ["shard-0-0", "shard-0-1"].map(str::to_owned);
    cluster.apply_action("kill", &names);
    let path = get_node_path(&cluster, &names[0]);
    make_manifest_unreadable(&path);

    let output = cluster
        .create_pavane_command(&["start", &names[0]])
        .output()
        .unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(stderr.contains("the log is kept"), "{stderr}");
    assert!(!path.join("corrupt-1").exists());
    cluster.run_pavane(&["up"]);
    assert!(path.join("corrupt-1").exists());
    verify_log_entry(&client, 1).await;
}

#[tokio::test]
async fn corrupt_files_are_deleted_only_if_space_is_short_and_the_other_replicas_vote() {
    let cluster = start_cluster();
    let (client, names) = (cluster.create_client(), SHARD_REPLICAS.map(str::to_owned));
    commit_value(&client, 1).await;
    cluster.apply_action("kill", &names[..2]);
    // A sparse file of 4 TiB makes any disk short of space.
    let paths = [(0, 1 << 42), (1, 1)].map(|(index, length)| {
        let path = get_node_path(&cluster, &names[index]).join("corrupt-1");
        fs::create_dir(&path).unwrap();
        let file = File::create(path.join("000000000000.wal")).unwrap();
        file.set_len(length).unwrap();
        path
    });
    cluster.run_pavane(&["start", &names[0]]);
    assert!(paths[0].exists());
    cluster.run_pavane(&["up"]);
    wait_until(|| !paths[0].exists());
    assert!(paths[1].exists());
}

#[tokio::test]
async fn bad_sector_stops_a_replica_only_if_it_could_hold_an_acknowledged_batch() {
    let cluster = start_cluster();
    let (client, names) = (cluster.create_client(), SHARD_REPLICAS.map(str::to_owned));
    let library_path = compile_library(&cluster, "failing_read");
    cluster.apply_action("kill", &names[2..]);
    // The first unused block could hold a further batch, and a later one could not.
    // After a power loss, the node does not know what it has acknowledged.
    let cases = [
        (2, false, true),
        (0, false, true),
        (0, true, true),
        (0, false, false),
    ];
    for (block_distance, is_batch_acknowledged, is_same_boot) in cases {
        let (key, value) = ("key".into(), Some("value".into()));
        (client
            .commit_writes(Vec::new(), vec![Write { key, value }])
            .await)
            .unwrap();
        // The follower answers this round only once its last batch is synced.
        client.read_keys(vec!["key".into()]).await.unwrap();
        cluster.apply_action("kill", &names[1..2]);
        let find_unused_block = |path: PathBuf| {
            let bytes = fs::read(&path).unwrap();
            let block_count = 1 + bytes.iter().rposition(|&byte| byte != 0)? / 4096;
            let offset = (block_count + block_distance) * 4096;
            (block_count > 1 && offset < bytes.len()).then_some((path, offset))
        };
        let segments = list_segments(&cluster, &names[1]).into_iter();
        let (path, offset) = segments.rev().find_map(find_unused_block).unwrap();
        let (inode, length) = fs::metadata(&path)
            .map(|file| (file.ino(), file.len()))
            .unwrap();
        // Without its metadata, the last batch is then an unreadable one after the end of the log.
        let offset = offset - 4096 * usize::from(is_batch_acknowledged);
        if is_batch_acknowledged {
            fs::remove_file(path.with_extension("meta")).unwrap();
        }
        if !is_same_boot {
            let markers = cluster.get_directory().join("markers");
            change_boot_id(&markers.join(format!("{}.progress", names[1])));
        }
        let mut command = cluster.create_pavane_command(&["start", &names[1]]);
        command
            .env("LD_PRELOAD", &library_path)
            .env("BAD_INODE", inode.to_string())
            .env("BAD_OFFSET", offset.to_string());
        if is_batch_acknowledged || !is_same_boot {
            assert_failure(command.output().unwrap(), "the log is kept");
            assert_eq!(fs::metadata(path).unwrap().len(), length);
            cluster.run_pavane(&["start", &names[1]]);
            continue;
        }
        expect_success(command.output().unwrap());
        // Otherwise a batch there would overlap the next segment once it is readable again.
        assert!(block_distance > 0 || fs::metadata(path).unwrap().len() == offset as u64);
    }
    cluster.run_pavane(&["up"]);
    commit_value(&client, 1).await;
}

const SHARD_REPLICAS: [&str; 3] = ["shard-0-0", "shard-0-1", "shard-0-2"];

/// Commits four values, each of which is in a record of its own on the replicas called `names`.
async fn replicate_values(cluster: &Cluster, client: &StoreClient, names: &[String]) {
    for number in 1..=4 {
        commit_value(client, number).await;
        for name in names {
            wait_until(|| find_value(cluster, name, number).is_some());
        }
    }
}

#[tokio::test]
async fn majority_with_damaged_logs_recovers_from_a_current_replica() {
    let cluster = start_cluster();
    let (client, names) = (cluster.create_client(), SHARD_REPLICAS.map(str::to_owned));
    wait_until(|| cluster.wait_for_leader("shard-0") == names[0]);
    replicate_values(&cluster, &client, &names).await;
    // The leader's log ends last.
    cluster.apply_action("kill", &names[1..]);
    damage_value(&cluster, &names[1], 3);
    damage_value(&cluster, &names[2], 2);
    cluster.run_pavane(&["up"]);
    for name in &names[1..] {
        wait_for_repair(&cluster, name, 1);
    }
    for number in 1..=4 {
        verify_log_entry(&client, number).await;
    }
}

#[tokio::test]
async fn majority_with_damaged_logs_recovers_after_a_further_restart() {
    let cluster = start_cluster();
    let (client, names) = (cluster.create_client(), SHARD_REPLICAS.map(str::to_owned));
    wait_until(|| cluster.wait_for_leader("shard-0") == names[0]);
    replicate_values(&cluster, &client, &names).await;
    cluster.apply_action("kill", &names);
    for (name, number) in names[1..].iter().zip([3, 2]) {
        damage_value(&cluster, name, number);
        cluster.run_pavane(&["start", name]);
    }
    cluster.apply_action("kill", &names[1..]);
    cluster.run_pavane(&["up"]);
    for name in &names[1..] {
        wait_for_repair(&cluster, name, 1);
    }
    for number in 1..=4 {
        verify_log_entry(&client, number).await;
    }
}

/// Damages commit `number` in a log without metadata files, such as one of release 0.5.0.
fn corrupt_log(cluster: &Cluster, name: &str, number: u64) {
    damage_value(cluster, name, number);
    for path in list_segments(cluster, name) {
        _ = fs::remove_file(path.with_extension("meta"));
    }
}

#[tokio::test]
async fn majority_with_corrupt_logs_recovers_from_a_current_replica() {
    for has_further_restart in [false, true] {
        let cluster = start_cluster();
        let (client, names) = (cluster.create_client(), SHARD_REPLICAS.map(str::to_owned));
        wait_until(|| cluster.wait_for_leader("shard-0") == names[0]);
        replicate_values(&cluster, &client, &names).await;
        // The leader's log ends last.
        cluster.apply_action("kill", &names[usize::from(!has_further_restart)..]);
        corrupt_log(&cluster, &names[1], 3);
        corrupt_log(&cluster, &names[2], 2);
        if has_further_restart {
            cluster.run_pavane(&["start", &names[1], &names[2]]);
            cluster.apply_action("kill", &names[1..]);
        }
        cluster.run_pavane(&["up"]);
        for name in &names[1..] {
            assert!(get_node_path(&cluster, name).join("corrupt-1").exists());
        }
        for number in 1..=4 {
            verify_log_entry(&client, number).await;
        }
    }
}

#[tokio::test]
async fn majority_with_corrupt_logs_refuses_a_replica_that_missed_a_commit() {
    let cluster = start_cluster();
    let (client, names) = (cluster.create_client(), SHARD_REPLICAS.map(str::to_owned));
    cluster.apply_action("kill", &names[2..]);
    replicate_values(&cluster, &client, &names[..2]).await;
    cluster.apply_action("kill", &names[..2]);
    corrupt_log(&cluster, &names[0], 2);
    corrupt_log(&cluster, &names[1], 2);
    let output = cluster
        .create_pavane_command(&["up", "--timeout", "8"])
        .output();
    assert_failure(output.unwrap(), "its stored data is lost");
}

/// Commits five values, of which the last replica misses one, and kills all replicas.
async fn stop_with_lagging_replica() -> (Cluster, StoreClient) {
    let cluster = start_cluster();
    let (client, names) = (cluster.create_client(), SHARD_REPLICAS.map(str::to_owned));
    replicate_values(&cluster, &client, &names).await;
    cluster.apply_action("kill", &names[2..]);
    commit_value(&client, 5).await;
    cluster.apply_action("kill", &names[..2]);
    (cluster, client)
}

#[tokio::test]
async fn majority_with_corrupt_logs_supplies_the_commit_that_the_intact_replica_missed() {
    for has_further_restart in [false, true] {
        let (cluster, client) = stop_with_lagging_replica().await;
        let names = SHARD_REPLICAS.map(str::to_owned);
        corrupt_log(&cluster, &names[0], 3);
        corrupt_log(&cluster, &names[1], 2);
        if has_further_restart {
            cluster.apply_action("start", &names[..2]);
            cluster.apply_action("kill", &names[..2]);
        }
        cluster.run_pavane(&["up"]);
        for number in 1..=5 {
            verify_log_entry(&client, number).await;
        }
    }
}

#[tokio::test]
async fn corrupt_log_supplies_the_payload_that_the_only_other_holder_has_damaged() {
    let (cluster, client) = stop_with_lagging_replica().await;
    corrupt_log(&cluster, SHARD_REPLICAS[0], 2);
    damage_value(&cluster, SHARD_REPLICAS[1], 5);
    cluster.run_pavane(&["up"]);
    verify_log_entry(&client, 5).await;
}

#[tokio::test]
async fn majority_with_corrupt_logs_supplies_a_commit_from_before_its_damage() {
    let cluster = start_cluster();
    let (client, names) = (cluster.create_client(), SHARD_REPLICAS.map(str::to_owned));
    cluster.apply_action("kill", &names[2..]);
    replicate_values(&cluster, &client, &names[..2]).await;
    cluster.apply_action("kill", &names[..2]);
    corrupt_log(&cluster, &names[0], 3);
    corrupt_log(&cluster, &names[1], 2);
    cluster.run_pavane(&["up", "--timeout", "30"]);
    for number in 1..=4 {
        verify_log_entry(&client, number).await;
    }
}

#[tokio::test]
async fn corrupt_logs_of_all_replicas_supply_each_other() {
    let cluster = start_cluster();
    let (client, names) = (cluster.create_client(), SHARD_REPLICAS.map(str::to_owned));
    replicate_values(&cluster, &client, &names).await;
    cluster.apply_action("kill", &names);
    for (name, numbers) in names.iter().zip([[1, 3], [1, 2], [2, 3]]) {
        (numbers.into_iter()).for_each(|number| corrupt_log(&cluster, name, number));
    }
    cluster.run_pavane(&["up", "--timeout", "30"]);
    for number in 1..=4 {
        verify_log_entry(&client, number).await;
    }
}

#[tokio::test]
async fn majority_with_damaged_logs_supplies_the_commit_that_the_intact_replica_missed() {
    let (cluster, client) = stop_with_lagging_replica().await;
    damage_value(&cluster, SHARD_REPLICAS[0], 3);
    damage_value(&cluster, SHARD_REPLICAS[1], 2);
    cluster.run_pavane(&["up"]);
    for number in 1..=5 {
        verify_log_entry(&client, number).await;
    }
}

#[tokio::test]
async fn majority_with_deleted_segments_supplies_the_commit_that_the_intact_replica_missed() {
    let (cluster, client) = stop_with_lagging_replica().await;
    // The second segment is the last one with a record.
    for (name, number) in SHARD_REPLICAS.into_iter().zip([1, 5]) {
        fs::remove_file(find_value(&cluster, name, number).unwrap().0).unwrap();
    }
    cluster.run_pavane(&["up", "--timeout", "30"]);
    for number in 1..=5 {
        verify_log_entry(&client, number).await;
    }
}

#[tokio::test]
async fn majority_without_its_first_segments_and_their_metadata_recovers() {
    let (cluster, client) = stop_with_lagging_replica().await;
    for name in &SHARD_REPLICAS[..2] {
        let path = list_segments(&cluster, name).remove(0);
        fs::remove_file(path.with_extension("meta")).unwrap();
        fs::remove_file(path).unwrap();
    }
    cluster.run_pavane(&["up", "--timeout", "30"]);
    for number in 1..=5 {
        verify_log_entry(&client, number).await;
    }
}

/// Kills all nodes while only the leader has commit 2. Returns that leader and its followers.
async fn stop_with_uncommitted_entry() -> (Cluster, String, Vec<String>) {
    let cluster = start_cluster();
    let (client, mut followers) = (
        cluster.create_client(),
        Vec::from(SHARD_REPLICAS.map(str::to_owned)),
    );
    commit_value(&client, 1).await;
    let leader = cluster.wait_for_leader("shard-0");
    followers.retain(|name| *name != leader);
    // A paused follower closes no connection, so the leader stores the next entry.
    let commit = async {
        cluster.apply_action("pause", &followers);
        commit_value(&client, 2).await
    };
    let storage = async {
        while find_value(&cluster, &leader, 2).is_none() {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        biased;
        () = commit => panic!("a leader without followers has committed"),
        () = storage => {}
    }
    cluster.apply_action("kill", &cluster.list_nodes("name", |_| true));
    (cluster, leader, followers)
}

/// An open bug. Only a run of the last term may replace the uncommitted entry, and none of those reaches back to it.
#[tokio::test]
#[should_panic(expected = "its stored data is lost")]
async fn corrupt_logs_of_two_later_terms_replace_the_uncommitted_entry_of_the_intact_replica() {
    let (cluster, leader, followers) = stop_with_uncommitted_entry().await;
    cluster.apply_action(
        "start",
        &cluster.list_nodes("name", |node| node["name"] != *leader),
    );
    let client = cluster.create_client();
    for numbers in [3..7, 7..8] {
        for number in numbers {
            commit_value(&client, number).await;
        }
        cluster.apply_action("kill", &followers);
        cluster.apply_action("start", &followers);
    }
    cluster.apply_action("kill", &followers);
    corrupt_log(&cluster, &followers[0], 4);
    corrupt_log(&cluster, &followers[1], 5);
    let output = cluster
        .create_pavane_command(&["up", "--timeout", "5"])
        .output();
    // A panic would keep its directory.
    drop(cluster);
    expect_success(output.unwrap());
}

/// Like [`stop_with_uncommitted_entry`]. The group then recovers without the leader's disk, which is put back.
async fn return_absent_disk() -> (Cluster, String, Vec<String>) {
    let (cluster, leader, followers) = stop_with_uncommitted_entry().await;
    cluster.run_pavane(&["down"]);
    let (path, unmounted_path) = (
        get_node_path(&cluster, &leader),
        cluster.get_directory().join("unmounted"),
    );
    fs::rename(&path, &unmounted_path).unwrap();
    cluster.run_pavane(&["up"]);
    cluster.run_pavane(&["kill", &leader]);
    fs::remove_dir_all(&path).unwrap();
    fs::rename(&unmounted_path, &path).unwrap();
    (cluster, leader, followers)
}

fn has_report(cluster: &Cluster, expected: &str) -> bool {
    let mut command = cluster.create_pavane_command(&["status", "--wait", "--timeout", "1"]);
    let output = command.output().unwrap();
    !output.status.success()
        && String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).contains(expected)
}

#[tokio::test]
async fn absent_disk_keeps_its_log_until_the_group_serves_and_can_then_be_selected() {
    let (cluster, leader, followers) = return_absent_disk().await;
    let path = get_node_path(&cluster, &leader);
    // The group's leader then reports that it cannot reach the sequencer.
    let sequencers = cluster.list_nodes("name", |node| node["kind"] == "sequencer");
    cluster.apply_action("kill", &[&sequencers[..], &followers].concat());
    cluster.apply_action("start", &followers);
    cluster.run_pavane(&["start", &leader]);
    // Each of these takes a second.
    for _ in 0..4 {
        wait_until(|| has_report(&cluster, "it has entries that its group's leader lacks"));
        assert!(!path.join("diverged-1").exists());
    }
    cluster.apply_action("start", &sequencers);
    wait_until(|| has_report(&cluster, "it votes again, but"));
    cluster.apply_action("kill", &followers);
    wait_until(|| has_report(&cluster, ". Also, "));

    cluster.run_pavane(&["down"]);
    for entry in fs::read_dir(path.join("diverged-1"))
        .unwrap()
        .map(Result::unwrap)
    {
        fs::rename(entry.path(), path.join(entry.file_name())).unwrap();
    }
    (followers.iter()).for_each(|name| fs::remove_dir_all(get_node_path(&cluster, name)).unwrap());
    cluster.run_pavane(&["accept-loss"]);
    cluster.run_pavane(&["up"]);
    let response = cluster.create_client().read_keys(vec!["key".into()]).await;
    assert!(response.unwrap()[0].value.as_deref() == Some(&create_value(2)[..]));
}

/// An open bug. No disk was rolled back, which the replica cannot tell.
#[tokio::test]
#[should_panic(expected = "reports a possible divergence")]
async fn disk_with_an_uncommitted_entry_rejoins_without_a_report() {
    let (cluster, leader, _) = return_absent_disk().await;
    cluster.run_pavane(&["start", &leader]);
    let mut is_reported = false;
    wait_until(|| {
        is_reported = has_report(&cluster, "it votes again, but");
        is_reported || !has_report(&cluster, "")
    });
    // A panic would keep its directory.
    drop(cluster);
    assert!(!is_reported, "{leader} reports a possible divergence");
}

/// An open bug. Nothing shows that the corrupt logs end where the intact one does.
#[tokio::test]
#[should_panic(expected = "its stored data is lost")]
async fn majority_that_has_lost_its_last_record_recovers_from_a_current_replica() {
    let cluster = start_cluster();
    let (client, names) = (cluster.create_client(), SHARD_REPLICAS.map(str::to_owned));
    replicate_values(&cluster, &client, &names).await;
    cluster.apply_action("kill", &names);
    for name in &names[..2] {
        corrupt_log(&cluster, name, 4);
        let (first_path, position, _) = find_value(&cluster, name, 4).unwrap();
        for path in list_segments(&cluster, name)
            .into_iter()
            .filter(|path| *path >= first_path)
        {
            let length = if path == first_path {
                position + 8192
            } else {
                4096
            };
            File::options()
                .write(true)
                .open(path)
                .unwrap()
                .set_len(length as u64)
                .unwrap();
        }
    }
    let output = cluster
        .create_pavane_command(&["up", "--timeout", "5"])
        .output();
    // A panic would keep its directory.
    drop(cluster);
    expect_success(output.unwrap());
}

#[tokio::test]
async fn witness_names_no_base_among_its_salvaged_entries() {
    let topology = "group = [{ kind = 'shard', replicas = 3, witnesses = 1 }, { kind = 'sequencer', replicas = 1 }, { kind = 'gateway' }]";
    let cluster = Cluster::start_topology(topology.parse().unwrap());
    let client = cluster.create_client();
    let is_witness = |node: &serde_json::Value| node["gauges"].get("log_witness_entries").is_some();
    let witness = cluster.list_nodes("name", is_witness).remove(0);
    let full_replicas =
        cluster.list_nodes("name", |node| node["kind"] == "shard" && !is_witness(node));
    replicate_values(&cluster, &client, &full_replicas).await;
    wait_until(|| {
        !cluster
            .list_nodes("name", |node| {
                is_witness(node) && node["gauges"]["log_first_index"].as_u64() > Some(5)
            })
            .is_empty()
    });
    cluster.apply_action("kill", &full_replicas[1..]);
    for number in 5..=8 {
        commit_value(&client, number).await;
    }
    cluster.apply_action("kill", &[full_replicas[0].clone(), witness.clone()]);
    // No log has value 1, so no candidate may begin after it.
    (full_replicas.iter()).for_each(|name| corrupt_log(&cluster, name, 1));
    corrupt_log(&cluster, &witness, 7);
    let output = cluster
        .create_pavane_command(&["up", "--timeout", "6"])
        .output();
    assert_failure(output.unwrap(), "its stored data is lost");
    assert!(
        cluster
            .list_nodes("name", |node| node["state"] == "stopped")
            .is_empty()
    );
}

#[tokio::test]
async fn disk_with_an_uncommitted_entry_votes_again_after_a_recovery_without_it() {
    let (cluster, leader, followers) = return_absent_disk().await;
    let path = get_node_path(&cluster, &leader);
    cluster.run_pavane(&["start", &leader]);
    let has_report = || has_report(&cluster, "it votes again, but");
    wait_until(has_report);
    cluster.apply_action("kill", &followers[..1]);
    commit_value(&cluster.create_client(), 3).await;
    cluster.run_pavane(&["kill", &leader]);
    cluster.run_pavane(&["start", &leader, &followers[0]]);
    wait_until(has_report);
    assert!(path.join("diverged-1/manifest").exists());
    fs::remove_dir_all(path.join("diverged-1")).unwrap();
    cluster.run_pavane(&["status", "--wait"]);
}

#[tokio::test]
async fn catch_up_and_backup_begin_after_a_retained_entry_without_an_intact_copy() {
    let cluster = start_cluster();
    let (client, names) = (cluster.create_client(), SHARD_REPLICAS.map(str::to_owned));
    replicate_values(&cluster, &client, &names).await;
    for number in 5..=24 {
        commit_value(&client, number).await;
    }
    // After a restart, no replica has the payload in memory.
    cluster.apply_action("kill", &names);
    cluster.run_pavane(&["up"]);
    wait_until(|| cluster.wait_for_leader("shard-0") == names[0]);
    cluster.apply_action("kill", &names[2..]);
    fs::remove_dir_all(get_node_path(&cluster, &names[2])).unwrap();
    (names[..2].iter()).for_each(|name| damage_value(&cluster, name, 2));
    cluster.run_pavane(&["start", &names[2]]);
    wait_until(|| find_value(&cluster, &names[2], 3).is_some());
    cluster.run_pavane(&["status", "--wait"]);
    assert!(find_value(&cluster, &names[2], 2).is_none());
    cluster.run_pavane(&["backup", &get_backup_path(&cluster, "backup")]);
    verify_log_entry(&client, 24).await;
}

#[tokio::test]
async fn all_replicas_recover_from_the_only_intact_copy_of_each_entry() {
    let cluster = start_cluster();
    let (client, names) = (cluster.create_client(), SHARD_REPLICAS.map(str::to_owned));
    replicate_values(&cluster, &client, &names).await;
    cluster.apply_action("kill", &names);
    for (name, numbers) in names.iter().zip([[1, 2], [3, 4]]) {
        numbers
            .into_iter()
            .for_each(|number| damage_value(&cluster, name, number));
    }
    for name in &names {
        fs::write(get_node_path(&cluster, name).join("manifest"), "damaged").unwrap();
    }
    // This includes the headers of the segments, and the last batch.
    for path in list_segments(&cluster, &names[2]) {
        let file = File::options().write(true).open(path).unwrap();
        let zeros = vec![0; file.metadata().unwrap().len() as usize];
        file.write_all_at(&zeros, 0).unwrap();
    }
    cluster.run_pavane(&["up"]);
    for name in &names {
        wait_for_repair(&cluster, name, 2);
    }
    cluster.apply_action("kill", &names);
    cluster.run_pavane(&["up"]);
    for number in 1..=4 {
        verify_log_entry(&client, number).await;
    }
}

#[tokio::test]
async fn running_replicas_repair_damage_that_no_request_reads() {
    let cluster = start_cluster();
    let (client, names) = (cluster.create_client(), SHARD_REPLICAS.map(str::to_owned));
    replicate_values(&cluster, &client, &names).await;
    for (name, number) in names.iter().zip(1..) {
        damage_value(&cluster, name, number);
    }
    for name in &names {
        wait_for_repair(&cluster, name, 1);
    }
}

#[tokio::test]
async fn majority_with_one_damaged_commit_refuses_the_replica_that_missed_it() {
    let cluster = start_cluster();
    let (client, names) = (cluster.create_client(), SHARD_REPLICAS.map(str::to_owned));
    cluster.apply_action("kill", &names[2..]);
    replicate_values(&cluster, &client, &names[..2]).await;
    cluster.apply_action("kill", &names[..2]);
    damage_value(&cluster, &names[0], 4);
    damage_value(&cluster, &names[1], 4);
    let output = cluster
        .create_pavane_command(&["up", "--timeout", "8"])
        .output()
        .unwrap();
    assert_failure(output, "no other replica has supplied");
}

#[tokio::test]
async fn replica_of_a_group_of_two_replaces_an_unreadable_log() {
    let topology = "group = [{ kind = 'shard', replicas = 2 }, { kind = 'sequencer', replicas = 1 }, { kind = 'gateway' }]";
    let cluster = Cluster::start_topology(topology.parse().unwrap());
    let client = cluster.create_client();
    commit_value(&client, 1).await;
    cluster.apply_action("kill", &[SHARD_REPLICAS[0].to_owned()]);
    make_manifest_unreadable(&get_node_path(&cluster, SHARD_REPLICAS[0]));
    cluster.run_pavane(&["up"]);
    verify_log_entry(&client, 1).await;
}

#[tokio::test]
async fn only_replica_reports_a_synced_tail_that_a_power_loss_has_destroyed() {
    let topology = "group = [{ kind = 'shard', replicas = 1 }, { kind = 'sequencer', replicas = 1 }, { kind = 'gateway' }]";
    let cluster = Cluster::start_topology(topology.parse().unwrap());
    let (name, copy_path) = (
        SHARD_REPLICAS[0],
        cluster.get_directory().join("synced-record"),
    );
    cluster.run_pavane(&["kill", name]);
    let mut command = cluster.create_pavane_command(&["up"]);
    command
        .env("LD_PRELOAD", compile_library(&cluster, "copying_sync"))
        .env("SYNCED_PATTERN", "*/shard-0-0.progress/*")
        .env("SYNCED_COPY_PATH", &copy_path);
    assert!(command.output().unwrap().status.success());
    commit_value(&cluster.create_client(), 1).await;
    cluster.run_pavane(&["kill", name]);

    // The power loss discards the restart proof, and the unsynced writes of the progress record.
    cluster.run_pavane(&["down"]);
    for entry in fs::read_dir(cluster.get_directory().join("markers/shard-0-0.progress")).unwrap() {
        let path = entry.unwrap().path();
        if !path.is_symlink() {
            fs::write(path, fs::read(&copy_path).unwrap()).unwrap();
        }
    }
    let (first_path, position, _) = find_value(&cluster, name, 1).unwrap();
    for path in list_segments(&cluster, name)
        .into_iter()
        .filter(|path| *path >= first_path)
    {
        let length = if path == first_path { position } else { 4096 };
        File::options()
            .write(true)
            .open(path)
            .unwrap()
            .set_len(length as u64)
            .unwrap();
    }
    let output = cluster
        .create_pavane_command(&["up", "--timeout", "5"])
        .output();
    assert_failure(output.unwrap(), "its stored data is lost");
}

#[test]
fn idle_replica_exits_when_its_segments_are_deleted() {
    let cluster = start_cluster();
    let name = SHARD_REPLICAS[2];
    for path in list_segments(&cluster, name) {
        fs::remove_file(path).unwrap();
    }
    let directory = File::open(get_node_path(&cluster, name)).unwrap();
    wait_until(|| directory.try_lock().is_ok());
}
