//! Accepted losses, combined with the replacement of a machine.

use std::fs;

use crate::placement::{Machines, copy_path, format_topology};
use crate::support::expect_success;

const NAMES: [&str; 3] = ["m1", "m2", "m3"];

impl Machines {
    pub(crate) fn run_on_each(&self, names: &[&str], arguments: &str) {
        for name in names {
            self.run_pavane(name, arguments);
        }
    }

    fn start_beside_replacement_of_m3(&self) {
        for name in &NAMES[..2] {
            self.run_pavane(name, &format!("up --machine {name}"));
        }
        expect_success(self.run_init(&format_topology(&[1, 2, 3, 4])));
        self.distribute_files("m4");
        self.run_pavane("m4", "replace m3 --to m4");
    }
}

#[test]
fn dead_machine_is_replaced_after_an_accepted_loss() {
    let machines = Machines::start("");
    machines.run_on_each(&NAMES, "down");
    fs::remove_dir_all(machines.get_path("m2/nodes/shard-0-1")).unwrap();
    machines.run_on_each(&NAMES[..2], "accept-loss");
    machines.start_beside_replacement_of_m3();
    machines.commit_keys(10);
}

#[test]
fn two_dead_machines_of_three_are_replaced_only_with_an_extended_acceptance() {
    let machines = Machines::start("");
    machines.add_spare_machines();
    machines.run_on_each(&NAMES, "down");
    machines.start_machine("m1");
    let replacement = "replace m2 --to m4 --accept-loss";
    machines.expect_refusal("m4", replacement, "only 1 of the 3 replicas");
    machines.run_on_each(&["m1"], "down");
    machines.run_on_each(&["m1"], "accept-loss");
    machines.start_machine("m1");
    machines.expect_refusal("m4", "replace m2 --to m4", "pass --accept-loss");
    machines.run_pavane("m4", replacement);
    machines.run_pavane("m5", "replace m3 --to m5");
    machines.run_pavane("m1", "status --wait");
    copy_path(
        &machines.get_path("m5/cluster.json"),
        &machines.get_path("operator/cluster.json"),
    );
    machines.commit_keys(10);
    machines.verify_keys();
}

#[test]
fn witness_of_two_dead_full_replicas_serves_after_one_acceptance() {
    let machines = Machines::create();
    let format_witnesses =
        |numbers| format_topology(numbers).replace("replicas = 3", "replicas = 3, witnesses = 1");
    expect_success(machines.run_init(&format_witnesses(&[1, 2, 3])));
    machines.start_machines(&NAMES);
    machines.commit_keys(10);
    expect_success(machines.run_init(&format_witnesses(&[1, 2, 3, 4, 5])));
    machines.run_on_each(&NAMES, "down");
    for name in ["m3", "m4", "m5"] {
        machines.distribute_files(name);
    }
    machines.run_on_each(&["m3"], "accept-loss");
    machines.start_machine("m3");
    machines.run_pavane("m4", "replace m1 --to m4 --accept-loss");
    machines.run_pavane("m5", "replace m2 --to m5 --accept-loss");
    machines.run_pavane("m5", "status --wait");
    copy_path(
        &machines.get_path("m5/cluster.json"),
        &machines.get_path("operator/cluster.json"),
    );
    machines.commit_keys(10);
}

#[test]
fn copied_links_to_the_disks_of_another_machine_are_ignored() {
    let machines = Machines::start("");
    expect_success(machines.run_init(&format_topology(&[1, 2, 3, 4])));
    machines.distribute_files("m4");
    machines.run_pavane("m4", "move shard-1-0 --to m4");
    machines.run_on_each(&["m1", "m2", "m3", "m4"], "down");
    let link_absent_disk = |name: &str| {
        std::os::unix::fs::symlink("absent", machines.get_path(&format!("m4/nodes/{name}")))
            .unwrap();
    };
    let [source, destination] =
        ["m1", "m4"].map(|name| machines.get_path(&format!("{name}/markers/shard-0-0.progress")));
    copy_path(&source, &destination);
    link_absent_disk("shard-0-0");
    machines.run_pavane("m4", "accept-loss");

    fs::remove_dir_all(machines.get_path("m4/nodes/shard-1-0")).unwrap();
    link_absent_disk("shard-1-0");
    machines.expect_refusal("m4", "accept-loss", "shard-");
}
