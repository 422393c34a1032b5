//! A node whose disk completes no sync.

use std::fs;

use crate::backups::{compile_library, write_value};
use crate::support::{Cluster, expect_success, wait_until};

#[test]
fn follower_runs_its_event_loop_during_a_hung_sync() {
    let cluster = Cluster::start("single");
    let leader = cluster.wait_for_leader("shard-0");
    let follower = if leader == "shard-0-2" {
        "shard-0-1"
    } else {
        "shard-0-2"
    };
    let marker_path = cluster.get_directory().join("hanging-sync");
    cluster.run_pavane(&["kill", follower]);
    let mut command = cluster.create_pavane_command(&["start", follower]);
    command
        .env("LD_PRELOAD", compile_library(&cluster, "hanging_sync"))
        .env("HANGING_SYNC", &marker_path);
    expect_success(command.output().unwrap());
    write_value(&cluster, "synced");

    fs::create_dir(&marker_path).unwrap();
    write_value(&cluster, "hung");
    wait_until(|| marker_path.join("waiting").exists());
    // Only the node's event loop reports its build.
    let has_answered =
        |node: &serde_json::Value| node["name"] == follower && node["build_id"].is_string();
    wait_until(|| !cluster.list_nodes("name", has_answered).is_empty());
    fs::rename(&marker_path, marker_path.with_extension("ended")).unwrap();
}
