//! Backups of a user's protocol.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use serde_json::json;

use crate::cluster::create_project;
use crate::resumption::wait_until;
use crate::*;

impl Project {
    /// Returns a project with only the restored cluster of the backup `name`, which runs on other ports.
    fn restore_copy(&self, name: &str) -> Self {
        let parent = tempfile::tempdir_in(&self.directory).unwrap();
        let directory = parent.path().to_owned();
        let copy = Self {
            package_name: None,
            directory,
            parent,
        };
        let arguments = format!("restore ../{name} --topology ../topologies/local.toml");
        copy.run_cluster_commands(&[&arguments, "up"]);
        copy
    }
}

#[test]
fn new_crate_is_saved_with_a_node_down_and_restored_beside_the_original() {
    let project = create_project("saved_template");
    let write_value = |project: &Project, value| {
        project.call_node("primary-0", "write", &json!({ "value": value }))
    };
    project.run_cluster_commands(&["up --topology topologies/local.toml"]);
    assert_eq!(write_value(&project, 7), 1);
    project.run_cluster_commands(&["kill backup-1", "backup saved"]);
    let copy = project.restore_copy("saved");
    assert_eq!(copy.call_node("primary-0", "read", &json!({}))["value"], 7);
    assert_eq!(write_value(&copy, 8), 2);
    assert_eq!(
        project.call_node("primary-0", "read", &json!({}))["value"],
        7
    );

    for name in ["backup-0", "primary-0"] {
        project.run_cluster_commands(&[&format!("kill {name}")]);
        let output = project.run_pavane("cluster backup refused --timeout 0 --data-dir data", 2);
        assert_contains(&output.stderr, "no node can supply the data");
        project.run_cluster_commands(&[&format!("start {name}")]);
    }
}

#[test]
fn backups_during_durable_transfers_restore_each_transfer_exactly_once() {
    let project = Project::create_replicated_pairs("saved_transfers");
    let topology = "group = [{ kind = 'bank' }, { kind = 'vault', replicas = 3 }]\nparameters = { checkpoint_bytes = 4096 }";
    fs::write(project.directory.join("topologies/local.toml"), topology).unwrap();
    fs::write(
        project.directory.join("src/lib.rs"),
        include_str!("../fixtures/transfers.rs"),
    )
    .unwrap();
    project.run_cluster_commands(&["up --topology topologies/local.toml"]);

    let (address, is_stopped, transfer_count) = (
        project.get_address("bank-0"),
        AtomicBool::new(false),
        AtomicU64::new(0),
    );
    let backups = std::thread::scope(|scope| {
        for _ in 0..8 {
            scope.spawn(|| {
                while !is_stopped.load(Ordering::Relaxed) {
                    read_response(send_request(&address, "transfer", &json!({})));
                    transfer_count.fetch_add(1, Ordering::Relaxed);
                }
            });
        }
        wait_until("300 transfers", || {
            transfer_count.load(Ordering::Relaxed) >= 300
        });
        let backups = ["first", "second", "third"].map(|name| {
            let mut command = create_command(
                &project.directory,
                &format!("cluster backup {name} --data-dir data"),
            );
            (
                name,
                transfer_count.load(Ordering::Relaxed),
                command.output(),
            )
        });
        is_stopped.store(true, Ordering::Relaxed);
        backups
    });

    for (name, acknowledged_count, output) in backups {
        assert!(output.as_ref().unwrap().status.success(), "{output:?}");
        let copy = project.restore_copy(name);
        wait_until("the end of the saved transfers", || {
            copy.get_node("bank-0")["has_durable_work"] == false
        });
        let receipts = copy.call_node("bank-0", "list_receipts", &json!({}));
        let count = receipts[99].as_u64().unwrap();
        assert!(count >= acknowledged_count);
        assert_eq!(receipts, json!(Vec::from_iter(count - 99..=count)));
        assert_eq!(
            copy.call_node("bank-0", "list_counts", &json!({})),
            json!([count, count, count])
        );
    }
}

const REGISTER_SOURCE: &str = "use pavane::prelude::*;
choreography! {
    protocol Registers;
    role Register[] { has_lost_disk: bool, value: Cell<u64> }
    node register { Register }
    on start inspect_disk at register: Register {
        register.{ self.has_lost_disk = context.get_recovery().has_lost_disk; }
    }
    on request get_value() -> (bool, u64) at register: Register {
        return register.((self.has_lost_disk, *self.value));
    }
    on request set_value(value: u64) -> bool at register: Register {
        register.{ self.value.set(value); }
        return register.(true);
    }
}";

#[test]
fn nodes_with_the_only_copy_lose_nothing_unnoticed_in_a_backup_or_restore() {
    let project = Project::create("saved_registers");
    let topology =
        "group = [{ kind = 'register', count = 3, runtime = { allow_lost_disk = true } }]
        machine = [{ name = 'a', host = '127.0.0.1' }]";
    fs::write(project.directory.join("topologies/local.toml"), topology).unwrap();
    fs::write(project.directory.join("src/lib.rs"), REGISTER_SOURCE).unwrap();
    let get_value = |project: &Project, name| project.call_node(name, "get_value", &json!({}));
    project.run_cluster_commands(&["up --topology topologies/local.toml"]);
    project.run_shell("cp -aL data/bin stateless");

    // Only one node runs the build that makes the field durable.
    project.replace_text("src/lib.rs", "bool, value:", "bool, durable value:");
    project.declare_compatibility("topologies/local.toml");
    project.run_cluster_commands(&[
        "init --topology topologies/local.toml",
        "restart register-0",
    ]);
    project.call_node("register-0", "set_value", &json!({ "value": 42 }));
    project.run_cluster_commands(&["backup rollout"]);
    let copy = project.restore_copy("rollout");
    assert_eq!(get_value(&copy, "register-0"), json!([false, 42]));
    drop(copy);
    let output = project.run_pavane(
        "cluster restore rollout --executables stateless --data-dir refused",
        2,
    );
    assert_contains(
        &output.stderr,
        "data of node `register-0`, whose kind has no durable state",
    );

    project.run_cluster_commands(&["restart", "kill register-1"]);
    project.run_shell("rm -r data/nodes/register-1");
    project.run_cluster_commands(&["up", "backup lost", "down"]);

    // The machine starts before `bootstrap` has sent the images.
    project.run_pavane("cluster restore lost --data-dir operator", 0);
    let provision_machine = || {
        project.run_shell("rm -r data; mkdir data; cp -aL operator/bin operator/cluster.json data");
        project.run_cluster_commands(&["up --machine a"]);
    };
    provision_machine();
    assert_contains(
        &project.get_node("register-0")["problem"].to_string(),
        "bootstrap",
    );
    project.run_pavane("cluster bootstrap --data-dir operator", 0);
    project.run_cluster_commands(&["status --wait"]);
    assert_eq!(get_value(&project, "register-0"), json!([false, 42]));
    assert_eq!(get_value(&project, "register-1"), json!([true, 0]));

    project.run_cluster_commands(&["down"]);
    project.run_shell("rm data/nodes/register-0/manifest");
    let output = project.run_pavane("cluster accept-loss --no-permits-left --data-dir data", 2);
    assert_contains(&output.stderr, "its log is corrupt");

    // After the restore, a reimaged machine waits for no image.
    provision_machine();
    project.run_cluster_commands(&["status --wait"]);
    assert_eq!(get_value(&project, "register-0"), json!([true, 0]));
}

/// An open bug: the node has the files of one that was reimaged (journal/bugs/new-node-reports-lost-disk.md).
#[test]
#[should_panic(expected = "the new node has served with a lost disk")]
fn new_node_that_allows_a_lost_disk_waits_for_its_permit() {
    let project = Project::create("new_registers");
    let topology = "group = [{ kind = 'register', runtime = { allow_lost_disk = true } }]
        machine = [{ name = 'a', host = '127.0.0.1' }]";
    fs::write(project.directory.join("topologies/local.toml"), topology).unwrap();
    let source = REGISTER_SOURCE.replace("bool, value:", "bool, durable value:");
    fs::write(project.directory.join("src/lib.rs"), source).unwrap();
    project.run_pavane(
        "cluster init --topology topologies/local.toml --data-dir operator",
        0,
    );
    project.run_shell("mkdir data; cp -aL operator/bin operator/cluster.json data");
    project.run_cluster_commands(&["up --machine a"]);
    let is_serving = project.get_node("register-0")["state"] == "serving";
    let has_lost_disk =
        is_serving && project.call_node("register-0", "get_value", &json!({}))[0] == true;
    // The directory of a test that panics is kept.
    drop(project);
    assert!(!has_lost_disk, "the new node has served with a lost disk");
}
