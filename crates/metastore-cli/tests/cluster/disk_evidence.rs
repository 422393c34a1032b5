//! The evidence by which a node tells its current directory from others.

use std::fs;
use std::path::Path;

use crate::placement::{Machines, OPERATOR, copy_path, format_topology};
use crate::rollback::edit_record;
use crate::support::{expect_success, wait_until};

const NAMES: [&str; 3] = ["m1", "m2", "m3"];

/// Like `rsync --recursive --inplace --delete`, which keeps the inode of each file that both directories have.
fn overwrite_in_place(source: &Path, destination: &Path) {
    for entry in fs::read_dir(destination).unwrap().map(Result::unwrap) {
        if fs::symlink_metadata(source.join(entry.file_name())).is_err() {
            fs::remove_file(entry.path()).unwrap();
        }
    }
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        let (file_type, path) = (
            entry.file_type().unwrap(),
            destination.join(entry.file_name()),
        );
        if file_type.is_dir() {
            overwrite_in_place(&entry.path(), &path);
        } else if file_type.is_file() {
            fs::write(path, fs::read(entry.path()).unwrap()).unwrap();
        }
    }
}

impl Machines {
    /// Runs `action` for the replicas of each machine.
    fn signal_replicas(&self, action: &str) {
        for (index, name) in NAMES.iter().enumerate() {
            self.run_pavane(
                name,
                &format!("{action} shard-0-{index} shard-1-{index} sequencer-0-{index}"),
            );
        }
    }

    fn list_record_names(&self, path: &str) -> Vec<std::ffi::OsString> {
        let entries = fs::read_dir(self.get_path(path)).unwrap();
        let mut names = Vec::from_iter(entries.map(|entry| entry.unwrap().file_name()));
        names.sort();
        names
    }

    /// Moves the nodes from `sources` to `destinations`, with the hosts `127.0.SUBNET.N`.
    fn move_data(&self, subnet: u8, sources: [&str; 3], destinations: [&str; 3]) {
        self.stop_machines(&sources);
        self.change_all_hosts(subnet, sources);
        self.start_exports(sources, destinations);
    }
}

#[test]
fn rollback_that_keeps_the_inodes_and_includes_the_markers_is_refused() {
    for is_killed in [false, true] {
        let machines = Machines::start("");
        machines.signal_replicas("pause");
        for name in NAMES {
            copy_path(
                &machines.get_path(name),
                &machines.get_path(&format!("old-{name}")),
            );
        }
        machines.signal_replicas("resume");
        machines.commit_keys(10);
        if is_killed {
            for (index, name) in NAMES.iter().enumerate() {
                let path = format!("{name}/markers/shard-0-{index}.progress");
                wait_until(|| {
                    machines.list_record_names(&path)
                        != machines.list_record_names(&format!("old-{path}"))
                });
            }
            machines.signal_replicas("kill");
        }
        machines.stop_machines(&NAMES);
        for path in NAMES
            .iter()
            .flat_map(|name| [format!("{name}/nodes"), format!("{name}/markers")])
        {
            overwrite_in_place(
                &machines.get_path(&format!("old-{path}")),
                &machines.get_path(&path),
            );
        }
        machines.expect_lost_data(NAMES);
    }
}

/// Makes the progress record in `directory`, if that is one, a record of an earlier boot.
pub fn change_boot_id(directory: &Path) {
    const BOOT_ID_OFFSET: usize = 60;

    for entry in fs::read_dir(directory).into_iter().flatten() {
        let path = entry.unwrap().path();
        if !path.is_symlink() {
            edit_record(&path, |record| record[BOOT_ID_OFFSET] ^= 1);
        }
    }
}

#[test]
fn graceful_stop_makes_the_recorded_offset_exact_after_a_reboot() {
    let machines = Machines::start("");
    machines.stop_machines(&NAMES);
    for name in NAMES {
        let root = machines.get_path(name);
        fs::rename(root.join("nodes"), root.join("original")).unwrap();
        copy_path(&root.join("original"), &root.join("nodes"));
        for entry in fs::read_dir(root.join("markers")).unwrap() {
            change_boot_id(&entry.unwrap().path());
        }
    }
    for name in NAMES {
        machines.start_machine(name);
    }
    machines.run_pavane(OPERATOR, "status --wait --timeout 60");
    machines.verify_keys();
}

#[test]
fn damaged_superblocks_stop_no_replica_and_hide_no_loss() {
    let machines = Machines::start("");
    let damage_superblocks = |count| {
        machines.stop_machines(&NAMES);
        for (index, name) in NAMES.iter().enumerate().take(count) {
            let path = machines.get_path(&format!("{name}/nodes/shard-0-{index}/superblock"));
            fs::write(path, "").unwrap();
        }
    };
    damage_superblocks(1);
    machines.start_machines(&NAMES);
    machines.verify_keys();
    damage_superblocks(2);
    assert!(!machines.is_serving_after_start());
}

#[test]
fn data_move_is_recorded_in_the_directories_beside_the_command() {
    let machines = Machines::start("");
    machines.stop_machines(&NAMES);
    let topology = format_topology(&[1, 2, 3]).replace("127.0.0.", "127.0.1.");
    expect_success(machines.run_export("m1", &topology));
    fs::remove_file(machines.get_path("m1/cluster.json")).unwrap();
    assert!(
        machines
            .run_pavane("m1", "address shard-0-0")
            .starts_with("127.0.1.1:")
    );
}

#[test]
fn machines_that_all_start_from_the_initial_manifest_bootstrap_no_second_store() {
    let machines = Machines::create();
    expect_success(machines.run_init(&format_topology(&[1, 2, 3])));
    copy_path(&machines.get_path(OPERATOR), &machines.get_path("image"));
    let reimage_machines = || {
        for name in NAMES {
            _ = fs::remove_dir_all(machines.get_path(name));
            copy_path(&machines.get_path("image"), &machines.get_path(name));
        }
        assert!(!machines.is_serving_after_start());
        machines.expect_refusal("m1", "bootstrap", "has no permit for these nodes");
    };
    machines.expect_refusal(OPERATOR, "bootstrap --timeout 0", "are not bootstrapped");
    reimage_machines();
    assert_eq!(
        machines.run_pavane(OPERATOR, "bootstrap").trim(),
        "Bootstrapped 9 nodes"
    );
    machines.commit_keys(10);
    machines.run_pavane(OPERATOR, "bootstrap");
    machines.verify_keys();

    machines.stop_machines(&NAMES);
    reimage_machines();
    machines.expect_refusal(OPERATOR, "bootstrap", "has no permit for these nodes");
    machines.expect_lost_data(NAMES);
}

#[test]
fn only_machine_of_a_cluster_starts_before_its_bootstrap() {
    let machines = Machines::create();
    let topology = format_topology(&[1]).replace("replicas = 3", "replicas = 1");
    expect_success(machines.run_init(&topology));
    machines.distribute_files("m1");
    machines.expect_refusal("m1", "accept-loss", "may still await their permits");
    machines.start_machines(&["m1"]);
    machines.commit_keys(10);
    machines.stop_machines(&["m1"]);
    for name in [OPERATOR, "m1"].repeat(2) {
        expect_success(machines.run_export(name, &topology.replace("127.0.0.", "127.0.1.")));
    }
    machines.distribute_files("m2");
    copy_path(
        &machines.get_path("m1/nodes"),
        &machines.get_path("m2/nodes"),
    );
    machines.expect_refusal("m2", "accept-loss", "may still await their permits");
    machines.run_pavane("m2", "up");
    machines.run_pavane("m1", "bootstrap");
    machines.verify_keys();
}

#[test]
fn nodes_beside_the_permits_bootstrap_the_other_machines() {
    let machines = Machines::create();
    expect_success(machines.run_init_in("m1", &format_topology(&[1, 2, 3]), &[]));
    copy_path(&machines.get_path("m1"), &machines.get_path(OPERATOR));
    machines.start_machines(&NAMES);
    machines.commit_keys(1);
}

#[test]
fn old_hosts_that_no_moved_node_reaches_do_not_serve() {
    let machines = Machines::start("tls = true\n");
    let initial_manifest = fs::read(machines.get_path("m1/cluster.json")).unwrap();
    let (second, third) = (["m4", "m5", "m6"], ["m7", "m8", "m9"]);
    machines.move_data(1, NAMES, second);
    machines.commit_keys(10);
    machines.move_data(2, second, third);
    machines.verify_keys();
    machines.stop_machines(&third);
    for (index, name) in NAMES.iter().enumerate() {
        fs::write(
            machines.get_path(name).join("cluster.json"),
            &initial_manifest,
        )
        .unwrap();
        for directory in [name, second[index]] {
            // All hosts of this test are local, so the process listens at the node's later address.
            machines.run_pavane(directory, &format!("start shard-0-{index}"));
            let status = machines.run_pavane(directory, "status");
            assert!(status.contains("its directory is an export"), "{status}");
            machines.expect_refusal(directory, "bootstrap", "has no permit");
            machines.stop_machines(&[directory]);
        }
    }
}

impl Machines {
    /// Renames the entry `source` of each machine's data directory.
    fn rename_entries(&self, source: &str, destination: &str) {
        for root in NAMES.map(|name| self.get_path(name)) {
            fs::rename(root.join(source), root.join(destination)).unwrap();
        }
    }

    /// Starts all machines, and returns whether the first shard serves. Otherwise it reports lost data.
    fn is_serving_after_start(&self) -> bool {
        for name in NAMES {
            self.start_machine(name);
        }
        let mut is_serving = false;
        wait_until(|| {
            is_serving = self.get_fields("state")["shard-0-0"] == "serving";
            let problem = self.get_fields("problem")["shard-0-0"].to_string();
            is_serving || problem.contains("its stored data is lost")
        });
        is_serving
    }
}

#[test]
fn acceptance_on_unmounted_disks_ends_with_a_start_on_the_real_ones() {
    let machines = Machines::start("");
    machines.stop_machines(&NAMES);
    machines.rename_entries("nodes", "disk");
    for name in NAMES {
        machines.run_pavane(name, "accept-loss");
    }
    machines.rename_entries("nodes", "mount-point");
    machines.rename_entries("disk", "nodes");
    machines.start_machines(&NAMES);
    machines.stop_machines(&NAMES);

    machines.rename_entries("nodes", "disk");
    machines.rename_entries("mount-point", "nodes");
    assert!(!machines.is_serving_after_start());
    machines.stop_machines(&NAMES);
    machines.rename_entries("nodes", "mount-point");
    machines.rename_entries("disk", "nodes");
    machines.start_machines(&NAMES);
    machines.verify_keys();
}

#[test]
fn original_directories_serve_after_a_start_without_their_markers() {
    let machines = Machines::start("");
    machines.stop_machines(&NAMES);
    machines.rename_entries("markers", "original");
    assert!(!machines.is_serving_after_start());
    machines.stop_machines(&NAMES);
    // The gateway has written new ones.
    fs::remove_dir_all(machines.get_path("m1/markers")).unwrap();
    machines.rename_entries("original", "markers");
    machines.start_machines(&NAMES);
    machines.verify_keys();
}
