//! `restore` on one machine and on several, beside mistakes and interruptions.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;
use std::process::Command;
use std::sync::atomic::Ordering;

use metastore_client::StoreError;
use serde_json::Value;

use crate::backups::{get_backup_path, read_tree, read_value, run_until_call, write_value};
use crate::builds::create_earlier_release;
use crate::placement::{Machines, OPERATOR, copy_path, format_topology};
use crate::processes::{assert_failure, expect_failure};
use crate::support::{Cluster, expect_success};

const NAMES: [&str; 3] = ["m1", "m2", "m3"];

impl Machines {
    /// Runs `arguments` in the directory `name`. `ROOT` in them stands for the parent of all directories.
    #[track_caller]
    pub(crate) fn run_with_paths(&self, name: &str, arguments: &str) {
        self.run_pavane(name, &self.expand_paths(arguments));
    }

    pub(crate) fn expand_paths(&self, arguments: &str) -> String {
        arguments.replace("ROOT/", self.get_path("").to_str().unwrap())
    }
}

/// Returns a stopped cluster, and the path of a backup that lacks its last write.
fn create_stopped_cluster() -> (Cluster, String) {
    let cluster = Cluster::start("single");
    let path = get_backup_path(&cluster, "backup");
    write_value(&cluster, "saved");
    cluster.run_pavane(&["backup", &path]);
    write_value(&cluster, "discarded");
    cluster.run_pavane(&["down"]);
    (cluster, path)
}

#[test]
fn backup_has_no_private_key_and_restores_on_other_machines_beside_the_original() {
    let machines = Machines::start("tls = true\n");
    machines.run_with_paths("m2", "backup ROOT/backup");
    for (path, contents) in read_tree(&machines.get_path("backup")) {
        let is_executable = path.parent().unwrap().ends_with("bin");
        let text = String::from_utf8_lossy(
            contents
                .as_deref()
                .filter(|_| !is_executable)
                .unwrap_or_default(),
        );
        assert!(!text.contains("PRIVATE KEY"), "{}", path.display());
    }

    // The kinds have another order, and there is one more gateway.
    let groups = "tls = true\ngroup = [{ kind = 'gateway', count = 2 }, { kind = 'sequencer', replicas = 3 }, \
                  { kind = 'shard', count = 2, replicas = 3 }]\n";
    let topology = groups.to_owned() + format_topology(&[4, 5, 6]).split_once('\n').unwrap().1;
    fs::rename(machines.get_path(OPERATOR), machines.get_path("original")).unwrap();
    let arguments = machines.expand_paths("restore ROOT/backup --topology ROOT/new.toml");
    for count in ["1", "3"] {
        let topology = topology.replace("2, replicas", &format!("{count}, replicas"));
        fs::write(machines.get_path("new.toml"), topology).unwrap();
        machines.expect_refusal(OPERATOR, &arguments, "stored data depends on `count`");
    }
    fs::write(machines.get_path("new.toml"), topology).unwrap();
    machines.run_pavane(OPERATOR, &arguments);
    machines.start_machines(&["m4", "m5", "m6"]);
    machines.commit_keys(10);
    machines.verify_keys();
    machines.run_pavane("original", "status --wait");
    assert_eq!(
        fs::read_dir(machines.get_path("operator/nodes"))
            .unwrap()
            .count(),
        0
    );
}

#[test]
fn backup_ignores_the_stale_manifest_and_copied_files_of_its_machine() {
    let machines = Machines::start("");
    machines.run_pavane("m1", "down");
    copy_path(&machines.get_path("m1"), &machines.get_path("copy"));
    fs::remove_dir_all(machines.get_path("copy/markers/shard-0-0.progress")).unwrap();
    for name in ["shard-0-0", "shard-1-0"] {
        fs::remove_file(machines.get_path(&format!("copy/nodes/{name}/manifest"))).unwrap();
    }
    machines.start_machines(&["m1"]);
    expect_success(machines.run_init(&format_topology(&[1, 2, 3, 4])));
    machines.distribute_files("m4");
    machines.run_pavane("m4", "move shard-0-0 --to m4");
    machines.commit_keys(10);
    machines.run_with_paths("copy", "backup ROOT/backup --timeout 120");

    let names = ["m1", "m2", "m3", "m4"];
    machines.stop_machines(&names);
    for name in names.iter().chain(&[OPERATOR]) {
        fs::remove_dir_all(machines.get_path(name)).unwrap();
    }
    machines.run_with_paths(OPERATOR, "restore ROOT/backup");
    machines.start_machines(&names);
    assert_eq!(machines.get_fields("machine")["shard-0-0"], "m4");
    machines.verify_keys();
}

#[test]
fn restore_follows_a_replacement_that_another_directory_has_made() {
    let machines = Machines::start("");
    expect_success(machines.run_init(&format_topology(&[1, 2, 3, 4])));
    machines.distribute_files("m4");
    machines.run_pavane("m4", "replace m3 --to m4");
    machines.run_with_paths("m1", "backup ROOT/backup");
    machines.stop_machines(&["m1", "m2", "m3", "m4"]);
    for name in [OPERATOR, "empty"] {
        machines.run_with_paths(name, "restore ROOT/backup");
        let directory = pavane::runtime::config::ClusterDirectory::new(machines.get_path(name));
        let manifest = directory.load_manifest().unwrap();
        let node = &manifest.nodes[manifest.find_node("shard-0-2").unwrap()];
        assert_eq!(node.machine.as_deref(), Some("m4"), "{name}");
        assert!(
            manifest.machines.iter().any(|machine| machine.name == "m4"),
            "{name}"
        );
    }
}

#[test]
fn directories_of_the_replaced_cluster_do_not_affect_the_restored_one() {
    let machines = Machines::start("");
    machines.run_with_paths(OPERATOR, "backup ROOT/backup");
    expect_success(machines.run_init(&format_topology(&[1, 2, 3, 4])));
    machines.distribute_files("m4");
    machines.run_pavane("m4", "replace m3 --to m4");
    machines.commit_keys(20);
    machines.key_count.fetch_sub(20, Ordering::Relaxed);
    machines.stop_machines(&["m1", "m2", "m3", "m4"]);

    machines.run_with_paths(OPERATOR, "restore ROOT/backup");
    machines.distribute_files("m1");
    machines.expect_refusal("m1", "start shard-0-0", "belongs to");
    NAMES
        .iter()
        .for_each(|name| fs::remove_dir_all(machines.get_path(name)).unwrap());
    // Its manifest has the move that the restore has discarded.
    machines.run_pavane("m4", "up --machine m4");
    machines.start_machines(&NAMES);
    assert_eq!(machines.get_fields("machine")["shard-0-2"], "m3");
    machines.commit_keys(10);
    machines.verify_keys();

    machines.stop_machines(&["m4"]);
    fs::remove_dir_all(machines.get_path("m4")).unwrap();
    expect_success(machines.run_init(&format_topology(&[1, 2, 3, 4])));
    machines.distribute_files("m4");
    machines.run_pavane("m4", "replace m3 --to m4");
    machines.verify_keys();
}

#[tokio::test]
async fn client_of_the_replaced_cluster_is_refused() {
    let (cluster, path) = create_stopped_cluster();
    let client = cluster.create_client();
    cluster.run_pavane(&["restore", &path]);
    cluster.run_pavane(&["up"]);
    let result = client.get_log_bounds().await;
    assert!(
        matches!(result, Err(StoreError::OtherCluster(_))),
        "{result:?}"
    );
}

#[test]
fn restored_node_does_not_start_without_its_image() {
    let (cluster, path) = create_stopped_cluster();
    cluster.run_pavane(&["restore", &path]);
    let get_path = |index| {
        cluster
            .get_directory()
            .join(format!("nodes/shard-0-{index}/restore.image"))
    };
    let image = fs::read(get_path(0)).unwrap();
    fs::remove_file(get_path(0)).unwrap();
    (1..3).for_each(|index| fs::write(get_path(index), &image[..image.len() / 2]).unwrap());
    expect_failure(&cluster, &["up", "--timeout", "1"], "not ready");
    (0..3).for_each(|index| _ = cluster.run_pavane(&["start", &format!("shard-0-{index}")]));
    expect_failure(&cluster, &["bootstrap", "--timeout", "0"], "restore.image");
    for arguments in [&["down"][..], &["restore", &path], &["up"]] {
        cluster.run_pavane(arguments);
    }
    assert_eq!(read_value(&cluster), "saved");
}

#[test]
fn interrupted_restore_is_repeatable_and_keeps_each_node_on_its_disk() {
    let (cluster, path) = create_stopped_cluster();
    // It is another file system on almost every machine.
    let disk = tempfile::tempdir_in("/dev/shm").unwrap();
    let node_path = cluster.get_directory().join("nodes/shard-0-1");
    copy_path(&node_path, disk.path());
    fs::remove_dir_all(&node_path).unwrap();
    symlink(disk.path(), &node_path).unwrap();
    let mut restore = run_until_call(&cluster, &["restore", &path], "rename */sequencer-0-1/*");
    restore.kill().unwrap();
    restore.wait().unwrap();

    fs::write(disk.path().join("previous"), "").unwrap();
    let output = cluster.run_pavane(&["restore", &path]);
    let kept_path = output.lines().next().unwrap().split_once(" to ").unwrap().1;
    assert!(
        Path::new(kept_path)
            .join("nodes/shard-0-1/previous")
            .exists()
    );
    assert_eq!(fs::read_link(&node_path).unwrap(), disk.path());

    cluster.run_pavane(&["up"]);
    assert_eq!(read_value(&cluster), "saved");
    cluster.run_pavane(&["down"]);
}

#[test]
fn backup_without_its_file_modes_restores_to_private_and_executable_files() {
    let (cluster, path) = create_stopped_cluster();
    let mut command = Command::new("find");
    command.args([&path, "-type", "f", "-exec", "chmod", "444", "{}", "+"]);
    expect_success(command.output().unwrap());
    let copy = cluster.create_sibling();
    copy.run_pavane(&["restore", &path]);
    let image_path = copy.get_directory().join("nodes/shard-0-0/restore.image");
    assert_eq!(
        fs::metadata(&image_path).unwrap().permissions().mode() & 0o777,
        0o600
    );
    let image = fs::read(image_path).unwrap();
    copy.run_pavane(&["up"]);
    assert_eq!(read_value(&copy), "saved");

    // A second copy of the restored files replaces no log.
    write_value(&copy, "later");
    copy.run_pavane(&["down"]);
    for index in 0..3 {
        fs::write(
            copy.get_directory()
                .join(format!("nodes/shard-0-{index}/restore.image")),
            &image,
        )
        .unwrap();
    }
    copy.run_pavane(&["up"]);
    assert_eq!(read_value(&copy), "later");
}

#[test]
fn refused_restore_changes_nothing_even_without_the_manifest() {
    let machines = Machines::start("tls = true\n");
    let (root, backup_path) = (machines.get_path("m3"), machines.get_path("backup"));
    machines.run_with_paths("m3", "backup ROOT/backup");
    let expect_refusal = |expected| {
        let read_files = || ["nodes", "markers", "tls"].map(|name| read_tree(&root.join(name)));
        let expected_files = read_files();
        machines.expect_refusal(
            "m3",
            &machines.expand_paths("restore ROOT/backup"),
            expected,
        );
        assert!(read_files() == expected_files);
    };
    machines.run_pavane("m3", "down");
    machines.run_on_each(&NAMES[..2], "pause");
    expect_refusal("may be paused or cut off");
    machines.expect_refusal("m3", "accept-loss", "may be paused or cut off");

    machines.stop_machines(&NAMES[..2]);
    fs::remove_file(root.join("cluster.json")).unwrap();
    let index_path = backup_path.join("backup.json");
    let mut index: Value = serde_json::from_slice(&fs::read(&index_path).unwrap()).unwrap();
    let save_index = |mut index: Value| {
        index["index_checksum"] = "".into();
        let checksum = xxhash_rust::xxh3::xxh3_64(index.to_string().as_bytes());
        index["index_checksum"] = format!("{checksum:016x}").into();
        fs::write(&index_path, index.to_string()).unwrap();
    };
    index["time_ms"] = u64::MAX.into();
    save_index(index.clone());
    expect_refusal("correct the clock");
    index["manifest"]["cluster_id"] = "1".repeat(32).into();
    save_index(index.clone());
    expect_refusal("the backup is of cluster 1111");
    fs::write(backup_path.join("data/shard-1.entries"), "damaged").unwrap();
    expect_refusal("fails its checksum");
}

#[test]
fn no_command_changes_a_backup() {
    let (cluster, first_path) = create_stopped_cluster();
    let path = get_backup_path(&cluster, "nodes/backup");
    fs::rename(first_path, &path).unwrap();
    let expected_files = read_tree(Path::new(&path));
    expect_failure(&cluster, &["restore", &path], "which the restore changes");
    for arguments in [&["accept-loss"][..], &["restore", &path], &["up"]] {
        let mut command = Command::new(cluster.create_pavane_command(&[]).get_program());
        command
            .arg("cluster")
            .args(arguments)
            .args(["--data-dir", &path]);
        assert_failure(
            command.output().unwrap(),
            "is a backup, not a data directory",
        );
    }
    assert!(read_tree(Path::new(&path)) == expected_files);
}

#[test]
fn backup_that_is_killed_before_any_sync_is_refused() {
    let cluster = Cluster::start("single");
    for (index, name) in ["data/shard-0.entries", "data"].iter().enumerate() {
        let path = get_backup_path(&cluster, &format!("backup-{index}"));
        let pattern = format!("fsync */backup-{index}/{name}");
        let mut backup = run_until_call(&cluster, &["backup", &path], &pattern);
        backup.kill().unwrap();
        backup.wait().unwrap();
        write_value(&cluster, name);
        expect_failure(&cluster, &["restore", &path], "is not a complete backup");
    }
}

#[test]
fn backup_omits_executables_that_no_node_runs() {
    let cluster = Cluster::start("single");
    let path = get_backup_path(&cluster, "backup");
    for entry in fs::read_dir(cluster.get_directory().join("bin")).unwrap() {
        let path = entry.unwrap().path();
        if fs::remove_file(&path).is_ok() {
            fs::copy("/bin/false", &path).unwrap();
        }
    }
    cluster.run_pavane(&["backup", &path]);
    assert!(!Path::new(&path).join("bin").exists());
}

#[test]
fn restore_is_repeatable_after_it_has_set_the_certificates_aside() {
    let machines = Machines::start("tls = true\n");
    machines.run_with_paths(OPERATOR, "backup ROOT/backup");
    machines.stop_machines(&NAMES);
    for name in NAMES.into_iter().chain([&*format!("{OPERATOR}/tls")]) {
        fs::remove_dir_all(machines.get_path(name)).unwrap();
    }
    let topology = format!("tls = true\n{}", format_topology(&[1, 2, 3]));
    fs::write(machines.get_path("restored.toml"), topology).unwrap();
    machines.run_with_paths(
        OPERATOR,
        "restore ROOT/backup --topology ROOT/restored.toml",
    );
    machines.start_machines(&NAMES);
    machines.verify_keys();
}

#[tokio::test(flavor = "multi_thread")]
async fn call_across_a_restore_is_refused_once_the_last_gateway_has_started() {
    let topology = "group = [{ kind = 'shard', replicas = 1 }, { kind = 'sequencer', replicas = 1 }, { kind = 'gateway', count = 3 }]";
    let cluster = Cluster::start_topology(topology.parse().unwrap());
    let (path, client) = (get_backup_path(&cluster, "backup"), cluster.create_client());
    for arguments in [
        &["backup", &path][..],
        &["down"],
        &["restore", &path],
        &["up"],
        &["kill", "gateway-1"],
    ] {
        cluster.run_pavane(arguments);
    }
    let call = tokio::spawn(async move { client.get_log_bounds().await });
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    cluster.run_pavane(&["start", "gateway-1"]);
    let result = call.await.unwrap();
    assert!(
        matches!(result, Err(StoreError::OtherCluster(_))),
        "{result:?}"
    );
}

#[test]
fn restore_without_a_topology_takes_free_ports_and_skips_an_earlier_release() {
    let (cluster, path) = create_stopped_cluster();
    cluster.run_pavane(&["up"]);
    let copy = cluster.create_sibling();
    let old_path = copy.get_directory().join("bin");
    create_earlier_release(&old_path);
    let arguments = [
        "restore",
        &path,
        "--executables",
        old_path.to_str().unwrap(),
    ];
    expect_failure(&copy, &arguments, "of another release");
    copy.run_pavane(&["restore", &path]);
    expect_failure(&copy, &["rollback"], "has no previous build");
    copy.run_pavane(&["up"]);
    assert_eq!(read_value(&copy), "saved");
    assert_eq!(read_value(&cluster), "discarded");
}

#[test]
fn restore_keeps_supplied_certificates_and_fills_a_directory_that_it_cannot_remove() {
    let (cluster, path) = create_stopped_cluster();
    let mut topology = crate::support::load_topology("single");
    topology.insert("tls".into(), true.into());
    let topology_path = cluster.get_directory().join("tls.toml");
    fs::write(&topology_path, topology.to_string()).unwrap();
    let arguments = [
        "restore",
        &path,
        "--topology",
        topology_path.to_str().unwrap(),
    ];
    // An interrupted restore leaves these.
    for name in ["tls/replaced-1", "permits/replaced-1"] {
        fs::create_dir_all(cluster.get_directory().join(name)).unwrap();
    }
    cluster.run_pavane(&arguments);
    cluster.run_pavane(&["up"]);

    let copy = cluster.create_sibling();
    let [source, destination] =
        [&cluster, &copy].map(|cluster| cluster.get_directory().join("tls"));
    crate::placement::copy_path(&source, &destination);
    copy.run_pavane(&arguments);
    let [expected, actual] =
        [source, destination].map(|path| fs::read(path.join("ca.pem")).unwrap());
    assert_eq!(actual, expected);
}
