//! Backups, restores and accepted losses, combined with the replacement of a machine.

use std::fs;

use crate::placement::{Machines, OPERATOR, copy_path, format_topology};
use crate::support::expect_success;

const NAMES: [&str; 3] = ["m1", "m2", "m3"];

impl Machines {
    /// `BACKUP` in `arguments` stands for each machine's own backup.
    fn run_on_each(&self, names: &[&str], arguments: &str) {
        for name in names {
            let path = self.get_path(&format!("backup-{name}"));
            self.run_pavane(name, &arguments.replace("BACKUP", path.to_str().unwrap()));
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
fn replicas_return_to_a_machine_that_has_missed_a_restore() {
    let machines = Machines::start("");
    for arguments in ["pause", "backup BACKUP", "resume"] {
        machines.run_on_each(&NAMES, arguments);
    }
    machines.commit_keys(40);
    machines
        .key_count
        .store(40, std::sync::atomic::Ordering::Relaxed);
    machines.run_on_each(&NAMES, "down");
    machines.run_on_each(&NAMES[..2], "restore BACKUP");
    machines.start_beside_replacement_of_m3();

    copy_path(
        &machines.get_path("m4/cluster.json"),
        &machines.get_path("m3/cluster.json"),
    );
    machines.run_pavane("m3", "replace m4 --to m3");
    machines.verify_keys();
}

#[test]
#[should_panic(expected = "has another placement")]
fn backup_of_a_machine_that_has_missed_a_move_restores() {
    let machines = Machines::start("");
    machines.run_pavane("m3", "down");
    machines.run_pavane("m2", "move gateway-0 --to m2");
    machines.run_on_each(&NAMES[..2], "pause");
    machines.run_on_each(&NAMES, "backup BACKUP");
    machines.run_on_each(&NAMES[..2], "resume");
    machines.run_pavane("m3", "up --machine m3");
    machines.run_pavane(OPERATOR, "init");
    machines.run_on_each(&NAMES, "down");
    machines.run_on_each(&NAMES, "restore BACKUP");
    machines.start_machines(&NAMES);
    machines.verify_keys();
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
        ["m1", "m4"].map(|name| machines.get_path(&format!("{name}/markers/shard-0-0.json")));
    copy_path(&source, &destination);
    link_absent_disk("shard-0-0");
    for arguments in ["backup BACKUP", "restore BACKUP", "accept-loss"] {
        machines.run_on_each(&["m4"], arguments);
    }

    fs::remove_dir_all(machines.get_path("m4/nodes/shard-1-0")).unwrap();
    link_absent_disk("shard-1-0");
    machines.expect_refusal("m4", "accept-loss", "shard-");
}
