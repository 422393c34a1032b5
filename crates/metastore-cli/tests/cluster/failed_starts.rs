//! Faults while a start reads and writes the markers of a node.

use std::fs;

use crate::backups::{compile_library, read_value, write_value};
use crate::placement::copy_path;
use crate::processes::{assert_failure, list_nodes_in_state};
use crate::support::{Cluster, wait_until};

#[test]
fn current_copies_serve_after_a_start_on_a_full_disk() {
    let cluster = Cluster::start("single");
    write_value(&cluster, "stored");
    cluster.run_pavane(&["down"]);
    let names = ["shard-0-0", "shard-0-1", "shard-0-2"];
    for name in names {
        let path = cluster.get_directory().join("nodes").join(name);
        let original_path = cluster.get_directory().join(name);
        fs::rename(&path, &original_path).unwrap();
        copy_path(&original_path, &path);
    }
    let mut command = cluster.create_pavane_command(&["up"]);
    command
        .env("LD_PRELOAD", compile_library(&cluster, "failing_sync"))
        .env("FAILING_SYNC", "*/nodes/shard-0-?/superblock.tmp");
    assert_failure(command.output().unwrap(), "No space left on device");
    wait_until(|| {
        let stopped_names = list_nodes_in_state(&cluster, "stopped");
        names
            .iter()
            .all(|name| stopped_names.contains(&name.to_string()))
    });
    cluster.run_pavane(&["down"]);
    cluster.run_pavane(&["up"]);
    assert_eq!(read_value(&cluster), "stored");
}

#[test]
fn progress_record_stays_empty_until_its_link_is_durable() {
    let cluster = Cluster::start("single");
    cluster.run_pavane(&["kill", "shard-0-0"]);
    let mut command = cluster.create_pavane_command(&["start", "shard-0-0"]);
    command
        .env("LD_PRELOAD", compile_library(&cluster, "stopping_call"))
        .env("STOPPING_CALL", "fsync */shard-0-0.progress");
    let mut child = command.spawn().unwrap();
    wait_until(|| list_nodes_in_state(&cluster, "paused") == ["shard-0-0"]);
    let path = cluster.get_directory().join("markers/shard-0-0.progress/3");
    let (contents, has_link) = (fs::read(&path), path.with_extension("link").is_symlink());
    cluster.run_pavane(&["resume"]);
    assert!(child.wait().unwrap().success());
    assert_eq!((contents.unwrap().len(), has_link), (0, true));
}

#[test]
fn damaged_field_name_in_a_marker_stops_no_command() {
    verify_damaged_marker("cluster_id", "cluster_if");
}

#[test]
fn damaged_version_in_a_marker_stops_no_command() {
    verify_damaged_marker("\"version\":1", "\"version\":5");
}

fn verify_damaged_marker(original: &str, damaged: &str) {
    let cluster = Cluster::start("single");
    write_value(&cluster, "stored");
    cluster.run_pavane(&["down"]);
    let path = cluster.get_directory().join("nodes/shard-0-1/superblock");
    let bytes = fs::read(&path).unwrap();
    let (checksum, text) = (&bytes[..8], str::from_utf8(&bytes[8..]).unwrap());
    assert!(text.contains(original));
    fs::write(
        path,
        [checksum, text.replace(original, damaged).as_bytes()].concat(),
    )
    .unwrap();
    cluster.run_pavane(&["up"]);
    let backup_path = cluster.get_directory().join("backup");
    cluster.run_pavane(&["backup", backup_path.to_str().unwrap()]);
    assert_eq!(read_value(&cluster), "stored");
}
