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
            package_name: self.package_name.clone(),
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
