//! Backups, restores and accepted losses, combined with the replacement of a machine.

use std::fs;

use crate::placement::{Machines, OPERATOR, copy_path, format_topology};
use crate::support::{call_gateway, expect_success, wait_until};

const NAMES: [&str; 3] = ["m1", "m2", "m3"];

impl Machines {
    /// `BACKUP` in `arguments` stands for each machine's own backup.
    pub(crate) fn run_on_each(&self, names: &[&str], arguments: &str) {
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
fn backup_of_a_machine_that_has_missed_the_move_of_its_replica_restores() {
    let all_names = ["m1", "m2", "m3", "m4"];
    let machines = Machines::start("");
    expect_success(machines.run_init(&format_topology(&[1, 2, 3, 4])));
    machines.distribute_files("m4");
    machines.run_pavane("m3", "down");
    machines.run_pavane("m4", "move shard-0-2 --to m4");
    machines.run_on_each(&["m1", "m2", "m4"], "pause");
    machines.run_on_each(&all_names, "backup BACKUP");
    machines.run_on_each(&["m1", "m2", "m4"], "resume");
    machines.run_pavane("m3", "up --machine m3");
    machines.run_pavane(OPERATOR, "init");
    machines.run_on_each(&all_names, "down");
    machines.run_on_each(&all_names, "restore BACKUP");
    machines.start_machines(&all_names);
    machines.verify_keys();
}

#[test]
fn backup_of_a_stopped_cluster_is_refused_after_a_majority_has_moved() {
    let machines = Machines::start("");
    machines.run_on_each(&NAMES, "down");
    machines.run_on_each(&NAMES, "backup BACKUP");
    machines.start_machines(&NAMES);
    expect_success(machines.run_init(&format_topology(&[1, 2, 3, 4, 5])));
    for (node, name) in [("shard-0-1", "m4"), ("shard-0-2", "m5")] {
        machines.distribute_files(name);
        machines.run_pavane(name, &format!("move {node} --to {name}"));
    }
    machines.run_on_each(&["m1", "m2", "m3", "m4", "m5"], "down");
    let arguments = format!("restore {}", machines.get_path("backup-m1").display());
    machines.expect_refusal("m1", &arguments, "has another placement");
}

#[test]
fn replica_that_moved_after_the_backup_of_a_stopped_cluster_does_not_undo_the_restore() {
    let all_names = ["m1", "m2", "m3", "m4"];
    let machines = Machines::start("");
    machines.run_on_each(&NAMES, "down");
    machines.run_on_each(&NAMES, "backup BACKUP");
    machines.start_machines(&NAMES);
    expect_success(machines.run_init(&format_topology(&[1, 2, 3, 4])));
    machines.distribute_files("m4");
    machines.run_pavane("m4", "move shard-0-2 --to m4");
    machines.run_pavane(OPERATOR, "init");
    machines.commit_keys(10);
    machines.run_on_each(&all_names, "down");
    for name in NAMES {
        machines.distribute_files(name);
    }
    machines.run_on_each(&NAMES, "restore BACKUP");
    for name in all_names {
        machines.run_pavane(name, &format!("up --machine {name}"));
    }
    let get_problem = || machines.get_fields("problem")["shard-0-0"].to_string();
    wait_until(|| get_problem().contains("restored from a backup, and waiting"));

    machines.run_on_each(&all_names, "down");
    fs::remove_dir_all(machines.get_path("m4/nodes/shard-0-2")).unwrap();
    machines.run_pavane("m4", "accept-loss");
    machines.start_machines(&all_names);
    let addresses = machines.get_fields("http_address");
    for key in 0..50 {
        let request = serde_json::json!({"keys": [key.to_string()]});
        let response = call_gateway(addresses["gateway-0"].as_str().unwrap(), "read", &request);
        assert_eq!(response["items"][0]["value"].is_string(), key < 40, "{key}");
    }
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

#[test]
fn backup_fails_without_the_disk_of_a_moved_replica() {
    let machines = Machines::start("");
    expect_success(machines.run_init(&format_topology(&[1, 2, 3, 4])));
    machines.distribute_files("m4");
    machines.run_pavane("m4", "move shard-1-0 --to m4");
    machines.run_on_each(&["m1", "m2", "m3", "m4"], "down");
    for name in ["m1", "m2", "m3", "m4"] {
        _ = fs::remove_dir_all(machines.get_path(&format!("{name}/nodes/shard-1-0")));
    }
    fs::create_dir(machines.get_path("m4/nodes/shard-1-0")).unwrap();
    machines.run_on_each(&NAMES, "backup BACKUP");
    let arguments = format!("backup {}", machines.get_path("backup-m4").display());
    machines.expect_refusal("m4", &arguments, "`shard-1-0` is missing");
}

#[test]
fn backup_fails_on_an_outdated_directory_unless_its_loss_is_accepted() {
    let machines = Machines::start("");
    let [path, copy] = ["m1/nodes/shard-0-0", "copy"].map(|path| machines.get_path(path));
    machines.run_on_each(&NAMES, "down");
    copy_path(&path, &copy);
    machines.start_machines(&NAMES);
    machines.commit_keys(10);
    machines.run_on_each(&NAMES, "down");
    fs::remove_dir_all(&path).unwrap();
    fs::rename(copy, path).unwrap();
    let arguments = format!("backup {}", machines.get_path("outdated").display());
    machines.expect_refusal("m1", &arguments, "`shard-0-0` is missing");
    machines.run_pavane("m1", "accept-loss");
    machines.run_on_each(&NAMES, "backup BACKUP");
}

#[test]
fn copied_directories_of_another_machine_are_ignored() {
    verify_copied_directories(true);
}

#[test]
#[should_panic(expected = "the stored data of node `shard-0-0` is missing")]
fn copied_directories_without_a_progress_record_are_ignored() {
    verify_copied_directories(false);
}

fn verify_copied_directories(is_copy_complete: bool) {
    let machines = Machines::start("");
    expect_success(machines.run_init(&format_topology(&[1, 2, 3, 4])));
    machines.distribute_files("m4");
    // In a copy of a running machine, the progress records can be later than the logs.
    for name in ["nodes", "markers"] {
        machines.run_pavane("m1", "down");
        copy_path(
            &machines.get_path("m1").join(name),
            &machines.get_path("m4").join(name),
        );
        machines.run_pavane("m1", "up --machine m1");
        machines.commit_keys(10);
    }
    // `rsync` skips a file that is renamed during the copy.
    if !is_copy_complete {
        fs::remove_dir_all(machines.get_path("m4/markers/shard-0-0.progress")).unwrap();
        fs::remove_file(machines.get_path("m4/nodes/shard-0-0/000000000000.wal")).unwrap();
    }
    machines.run_pavane("m4", "move shard-1-0 --to m4");
    machines.run_on_each(&["m1", "m2", "m3", "m4"], "down");
    for arguments in ["backup BACKUP", "restore BACKUP"] {
        machines.run_on_each(&["m1", "m2", "m3", "m4"], arguments);
    }
    for name in ["m1", "m2", "m3", "m4"] {
        machines.run_pavane(name, &format!("up --machine {name}"));
    }
    machines.verify_keys();
}

#[test]
fn backup_of_a_shared_directory_fails_without_the_logs_of_readdressed_machines() {
    let machines = Machines::create();
    let run_init = |shard_setting: &str| {
        let mut topology =
            "group = [{ kind = 'shard', replicas = 3 }, { kind = 'sequencer', replicas = 3 }, \
                            { kind = 'gateway' }]\n"
                .to_owned();
        for number in 1..=6 {
            let (kinds, setting) = match number {
                ..=3 => ("'shard'", shard_setting),
                _ => ("'sequencer', 'gateway'", ""),
            };
            topology += &format!(
                "[[machine]]\nname = 'm{number}'\nhost = '127.0.0.{number}'\nkinds = [{kinds}]\n{setting}\n"
            );
        }
        expect_success(machines.run_init(&topology));
    };
    let expect_refused_backup = |name| {
        let arguments = format!("backup {}", machines.get_path(name).display());
        machines.expect_refusal(OPERATOR, &arguments, "`shard-0-0` is missing");
    };
    run_init("");
    machines.run_pavane(OPERATOR, "up");
    machines.commit_keys(10);
    let addresses = machines.get_fields("http_address");
    machines.run_pavane(OPERATOR, "down");
    // The gateway's port is reserved for this cluster, and is free on the hosts of the shard.
    let gateway_address = addresses["gateway-0"].as_str().unwrap();
    let (_, port) = gateway_address.rsplit_once(':').unwrap();
    run_init(&format!("first_port = {port}"));
    for index in 0..3 {
        fs::remove_dir_all(machines.get_path(&format!("{OPERATOR}/nodes/shard-0-{index}")))
            .unwrap();
    }
    expect_refused_backup("backup-before-start");
    // The start creates directories without a log, and writes no progress record.
    for number in 1..=6 {
        machines.run_pavane(OPERATOR, &format!("up --machine m{number}"));
    }
    machines.run_pavane(OPERATOR, "down");
    expect_refused_backup("backup-after-start");
}

#[test]
fn backup_after_a_data_move_fails_without_a_moved_directory() {
    let machines = Machines::start("");
    machines.run_on_each(&NAMES, "down");
    let topology_path = machines.get_path("moved.toml");
    let topology = format_topology(&[1, 2, 3]).replace("127.0.0.1", "127.0.0.7");
    fs::write(&topology_path, topology).unwrap();
    machines.distribute_files("m1");
    let mut command = machines.create_command("m1", "export");
    command.arg("--topology");
    expect_success(command.arg(topology_path).output().unwrap());
    let [path, unmounted_path] =
        ["m1/nodes/shard-0-0", "unmounted"].map(|path| machines.get_path(path));
    fs::rename(&path, &unmounted_path).unwrap();
    fs::create_dir(&path).unwrap();
    let expect_refused_backup = |name| {
        let arguments = format!("backup {}", machines.get_path(name).display());
        machines.expect_refusal("m1", &arguments, "`shard-0-0` is missing");
    };
    expect_refused_backup("with-markers");
    // A new host receives `nodes/` without `markers/`.
    fs::remove_dir_all(machines.get_path("m1/markers")).unwrap();
    expect_refused_backup("without-markers");
    fs::rename(unmounted_path, path).unwrap();
    machines.run_on_each(&["m1"], "backup BACKUP");
}
