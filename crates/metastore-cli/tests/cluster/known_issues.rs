//! Open bugs. Each test asserts the documented behaviour, and is expected to fail.
//!
//! A test drops its cluster before the last assertion, since a panic would keep the directory.

use std::fs;

use crate::placement::{Machines, copy_path, format_topology};
use crate::support::expect_success;

#[test]
#[should_panic(expected = "the stored data of node `shard-0-0` is missing")]
fn backup_of_a_gateway_machine_ignores_copied_directories() {
    let machines = Machines::start("");
    let topology = format_topology(&[1, 2, 3, 4]).replace("count = 1", "count = 2");
    expect_success(machines.run_init(&topology));
    machines.distribute_files("m4");
    machines.run_pavane("m1", "down");
    for name in ["nodes", "markers"] {
        copy_path(
            &machines.get_path("m1").join(name),
            &machines.get_path("m4").join(name),
        );
    }
    // In a copy of a running machine, a progress record can refer to entries that the log lacks.
    fs::remove_file(machines.get_path("m4/nodes/shard-0-0/000000000000.wal")).unwrap();
    machines.start_machines(&["m1", "m4"]);
    assert_eq!(machines.get_fields("machine")["gateway-1"], "m4");
    machines.run_on_each(&["m1", "m2", "m3", "m4"], "down");
    let mut command = machines.create_command("m4", "backup");
    let output = command
        .arg(machines.get_path("backup-m4"))
        .output()
        .unwrap();
    drop(machines);
    expect_success(output);
}
