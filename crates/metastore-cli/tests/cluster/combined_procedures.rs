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
