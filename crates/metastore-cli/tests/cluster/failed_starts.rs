//! Starts that fail while a node writes its markers.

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
        .env("FAILING_SYNC", "*/nodes/shard-0-?/lineage.json.tmp");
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
