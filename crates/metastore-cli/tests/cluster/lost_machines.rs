//! Losses of whole machines' directories, each of which would drop acknowledged commits.

use std::fs;
use std::sync::atomic::Ordering;

use crate::placement::{Machines, OPERATOR, assert_refused, copy_path, format_topology};
use crate::rollback::roll_back_record;
use crate::support::{expect_success, wait_until};

const NAMES: [&str; 3] = ["m1", "m2", "m3"];

impl Machines {
    fn delete_directory(&self, path: &str) {
        fs::remove_dir_all(self.get_path(path)).unwrap();
    }

    fn copy_directory(&self, source: &str, destination: &str) {
        copy_path(&self.get_path(source), &self.get_path(destination));
    }

    /// Runs `accept-loss`, and expects the first `key_count` keys and new commits.
    fn accept_loss(&self, key_count: usize) {
        for name in NAMES {
            self.run_pavane(name, "accept-loss --no-permits-left");
        }
        self.start_machines(&NAMES);
        self.key_count.store(key_count, Ordering::Relaxed);
        self.commit_keys(2);
        self.verify_keys();
    }
}

#[test]
fn emptied_majority_does_not_elect_a_stale_replica() {
    let machines = Machines::start("");
    machines.stop_machines(&["m3"]);
    machines.commit_keys(10);
    machines.stop_machines(&NAMES);
    machines.delete_directory("m1/nodes");
    machines.delete_directory("m2");
    machines.expect_lost_data(NAMES);
    machines.accept_loss(0);
}

#[test]
fn stale_replica_proves_the_bootstrap_to_machines_with_the_initial_manifest() {
    let machines = Machines::start("");
    machines.stop_machines(&["m3"]);
    machines.commit_keys(10);
    machines.stop_machines(&NAMES);
    machines.delete_directory("m1");
    machines.delete_directory("m2");
    machines.expect_lost_data(NAMES);
    machines.accept_loss(0);
}

#[test]
fn copies_of_running_nodes_that_overwrite_the_originals_refuse() {
    let machines = Machines::start("");
    for name in NAMES {
        machines.copy_directory(name, &format!("old-{name}"));
    }
    machines.commit_keys(10);
    machines.stop_machines(&NAMES);
    for name in NAMES {
        machines.copy_directory(&format!("old-{name}"), name);
    }
    machines.expect_lost_data(NAMES);
}

#[test]
fn data_directories_that_are_copied_back_with_their_markers_refuse() {
    let machines = Machines::start("");
    machines.stop_machines(&NAMES);
    for name in NAMES {
        machines.copy_directory(name, &format!("old-{name}"));
    }
    machines.start_machines(&NAMES);
    machines.commit_keys(10);
    machines.stop_machines(&NAMES);
    // The first copy overwrites the files of markers/ in place.
    for deleted_path in ["nodes", ""] {
        for name in NAMES {
            machines.delete_directory(&format!("{name}/{deleted_path}"));
            machines.copy_directory(&format!("old-{name}"), name);
        }
        machines.expect_lost_data(NAMES);
    }
    machines.accept_loss(40);
}

#[test]
fn fresh_directories_do_not_bootstrap_a_cluster_again() {
    let machines = Machines::start("");
    machines.stop_machines(&NAMES);
    NAMES
        .iter()
        .for_each(|name| machines.delete_directory(name));
    machines.expect_lost_data(NAMES);
    machines.accept_loss(0);
}

/// Starts machines 1 to 3 without their permits.
fn start_with_overlooked_permits(prefix: &str) -> Machines {
    let machines = Machines::create();
    expect_success(machines.run_init(&(prefix.to_owned() + &format_topology(&[1, 2, 3]))));
    for name in NAMES {
        machines.distribute_files(name);
        machines.expect_refusal(name, "accept-loss", "may still await their permits");
        // The declaration is false, since the operator's directory has all permits.
        machines.run_pavane(name, "accept-loss --no-permits-left");
    }
    for name in NAMES {
        machines.run_pavane(name, &format!("up --machine {name}"));
    }
    machines.run_pavane("m1", "status --wait");
    machines
}

#[test]
fn accepted_loss_revokes_the_unused_permits_that_reach_its_nodes() {
    let machines = start_with_overlooked_permits("");
    machines.run_pavane(OPERATOR, "status");
    assert_eq!(machines.count_permits(), 0);
    machines.commit_keys(2);
    machines.stop_machines(&NAMES);
    for name in NAMES {
        machines.delete_directory(name);
    }
    machines.expect_lost_data(NAMES);
}

#[test]
fn status_creates_no_node_with_an_overlooked_permit() {
    let machines = start_with_overlooked_permits("");
    machines.stop_machines(&NAMES);
    for name in NAMES {
        machines.delete_directory(name);
    }
    let permit_count = machines.count_permits();
    machines.expect_lost_data(NAMES);
    assert!(permit_count > 0 && machines.count_permits() == permit_count);
}

/// Commits keys, and then starts each machine with an empty directory.
fn reimage_machines(machines: &Machines) {
    machines.commit_keys(2);
    machines.stop_machines(&NAMES);
    for name in NAMES {
        machines.delete_directory(name);
        machines.distribute_files(name);
        machines.start_machine(name);
    }
}

#[test]
fn permit_of_a_machine_that_is_provisioned_twice_needs_a_confirmation() {
    let machines = start_with_overlooked_permits("tls = true\n");
    for index in 0..2 {
        let arguments = format!("certificates issue-machine m1 ROOT/output-{index}");
        machines.run_with_paths(OPERATOR, &arguments);
    }
    reimage_machines(&machines);
    let permit_count = machines.count_permits();
    machines.expect_refusal(OPERATOR, "bootstrap", "--never-started");
    assert_eq!(machines.count_permits(), permit_count);
    machines.run_pavane(OPERATOR, "bootstrap --never-started");
}

/// An open bug: every directory has the files of a first start (journal/bugs/overlooked-permit.md).
#[test]
#[should_panic(expected = "the permits have created an empty store")]
fn overlooked_permit_creates_no_node_on_a_machine_that_returns_to_its_first_image() {
    let machines = start_with_overlooked_permits("");
    reimage_machines(&machines);
    let output = machines.create_command(OPERATOR, "bootstrap").output();
    // The directory of a test that panics is kept.
    drop(machines);
    let has_succeeded = output.unwrap().status.success();
    assert!(!has_succeeded, "the permits have created an empty store");
}

/// Runs `arguments` in `directory` as after a reboot of its machine.
fn run_after_reboot(machines: &Machines, directory: &str, arguments: &str) -> std::process::Output {
    let command = machines.create_command(directory, arguments);
    let script = r#"mount --bind /proc/version /proc/sys/kernel/random/boot_id && exec "$@""#;
    let mut wrapper = std::process::Command::new("unshare");
    wrapper.args(["--mount", "sh", "-c", script, "sh"]);
    wrapper.arg(command.get_program()).args(command.get_args());
    wrapper.output().unwrap()
}

#[test]
#[ignore = "needs root"]
fn start_after_a_change_of_address_and_a_reboot_names_the_bootstrap_as_root() {
    let machines = Machines::start("");
    machines.stop_machines(&NAMES);
    machines.change_all_hosts(1, NAMES);
    for name in NAMES {
        let output = run_after_reboot(&machines, name, &format!("up --machine {name}"));
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(stderr.contains("bootstrap --never-started"), "{stderr}");
    }
    machines.expect_refusal(OPERATOR, "bootstrap", "on their old hosts");
    for name in NAMES {
        expect_success(run_after_reboot(
            &machines,
            name,
            "bootstrap --never-started",
        ));
    }
    machines.verify_keys();
}

#[test]
#[ignore = "needs root"]
fn bootstrap_refuses_the_permits_of_another_boot_without_a_confirmation_as_root() {
    let machines = Machines::create();
    expect_success(machines.run_init(&format_topology(&[1, 2, 3])));
    for name in NAMES {
        machines.distribute_files(name);
        machines.start_machine(name);
    }
    let run_after_reboot = |arguments| run_after_reboot(&machines, OPERATOR, arguments);
    let permit_count = machines.count_permits();
    assert_refused(run_after_reboot("bootstrap"), "--never-started");
    assert_eq!(machines.count_permits(), permit_count);
    expect_success(run_after_reboot("bootstrap --never-started"));
    machines.commit_keys(2);
}

#[test]
fn copies_without_an_export_form_no_second_cluster() {
    let machines = Machines::start("");
    machines.stop_machines(&NAMES);
    let topology = format_topology(&[1, 2, 3]).replace("127.0.0.", "127.0.1.");
    expect_success(machines.run_export(OPERATOR, &topology));
    let new_names = ["m4", "m5", "m6"];
    for (old, new) in NAMES.iter().zip(new_names) {
        machines.distribute_files(new);
        machines.copy_directory(&format!("{old}/nodes"), &format!("{new}/nodes"));
    }
    machines.expect_lost_data(new_names);
    for name in NAMES {
        machines.distribute_files(name);
        expect_success(machines.run_export(name, &topology));
    }
    machines.start_exports(NAMES, new_names);
    machines.verify_keys();
}

#[test]
fn group_on_old_disks_overwrites_no_newer_replica() {
    recover_from_newer_replica(&NAMES[..2]);
}

#[test]
fn acceptance_on_every_machine_keeps_the_commits_of_a_newer_replica() {
    recover_from_newer_replica(&NAMES);
}

/// Commits keys until `shard-0-2` knows that both other replicas have stored a new commit.
/// Without that, their old disks look like those of lagging followers.
fn commit_until_announced(machines: &Machines) {
    let gauges = machines.get_fields("gauges");
    let initial_index = (0..3)
        .map(|index| gauges[format!("shard-0-{index}")]["log_last_index"].as_u64())
        .max()
        .unwrap();
    wait_until(|| {
        machines.commit_keys(10);
        let gauges = &machines.get_fields("gauges")["shard-0-2"];
        gauges["log_announced_replicas"] == 2
            && gauges["log_announced_index"].as_u64() > initial_index
    });
}

#[test]
fn dead_replica_is_not_moved_beside_one_that_has_learned_of_its_rollback() {
    let machines = Machines::start("");
    machines.add_spare_machines();
    let path = "m2/nodes/shard-0-1";
    machines.stop_machines(&["m2"]);
    machines.copy_directory(path, "old");
    machines.start_machines(&["m2"]);
    commit_until_announced(&machines);
    machines.run_pavane("m1", "kill shard-0-0");
    machines.run_pavane("m2", "kill shard-0-1");
    machines.delete_directory(path);
    machines.copy_directory("old", path);
    roll_back_record(&machines.get_path("m2"), "shard-0-1");
    wait_until(|| machines.get_fields("is_leader")["shard-0-2"] == false);
    machines.start_machine("m2");
    machines.wait_for_lost_data("shard-0-1");
    machines.expect_refusal(
        OPERATOR,
        "move shard-0-0 --to m4 --no-start",
        "only 1 of the 3 replicas in the group of `shard-0-0` run with stored data that is current",
    );
    machines.start_machines(&["m1"]);
    machines.verify_keys();
}

fn recover_from_newer_replica(accepting_names: &[&str]) {
    let machines = Machines::start("");
    let format_path = |index: usize| format!("{}/nodes/shard-0-{index}", NAMES[index]);
    let restore_copy = |label: &str, index: usize| {
        machines.delete_directory(&format_path(index));
        machines.copy_directory(&format!("{label}-{index}"), &format_path(index));
        roll_back_record(
            &machines.get_path(NAMES[index]),
            &format!("shard-0-{index}"),
        );
    };
    let wait_for_problem = |name: &str, text: &str| {
        wait_until(|| {
            machines.get_fields("problem")[name]
                .to_string()
                .contains(text)
        });
    };
    for label in ["old", "current"] {
        machines.start_machines(&NAMES);
        commit_until_announced(&machines);
        wait_until(|| {
            let gauges = machines.get_fields("gauges");
            let get_index = |name: &str| gauges[name]["log_last_index"].as_u64();
            get_index("shard-0-2") >= get_index("shard-0-0").max(get_index("shard-0-1"))
        });
        machines.stop_machines(&NAMES);
        (0..3).for_each(|index| {
            machines.copy_directory(&format_path(index), &format!("{label}-{index}"))
        });
    }
    for (index, name) in NAMES.iter().enumerate() {
        restore_copy("old", index);
        machines.run_pavane(name, &format!("up --machine {name}"));
    }
    for name in ["shard-0-0", "shard-0-1"] {
        wait_for_problem(name, "is behind the sequencer");
    }
    machines.stop_machines(&["m3"]);
    restore_copy("current", 2);
    machines.run_pavane("m3", "up --machine m3");
    wait_for_problem("shard-0-2", "would overwrite");

    // Only the replica that joined has the last commits. It knows that the others are outdated, and
    // cannot tell whether they had further commits.
    machines.stop_machines(&NAMES);
    (0..2).for_each(|index| restore_copy("old", index));
    for name in NAMES {
        machines.run_pavane(name, &format!("up --machine {name}"));
    }
    for name in ["shard-0-0", "shard-0-1"] {
        wait_for_problem(name, "its stored data is lost");
    }
    machines.stop_machines(&NAMES);
    for name in accepting_names {
        machines.run_pavane(name, "accept-loss");
    }
    machines.start_machines(&NAMES);
    machines.verify_keys();
}
