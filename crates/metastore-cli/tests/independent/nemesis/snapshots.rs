//! File system snapshots of a stopped node. A hard link keeps each inode, so the node cannot
//! distinguish a restored snapshot from its original files.

use std::fs;
use std::path::{Path, PathBuf};

use pavane::runtime::config::{ClusterDirectory, erase_restart_proof};

use super::disk::replace_directory;
use crate::cluster::{Cluster, Node};

impl Cluster {
    fn get_snapshot_directory(&self, node: &Node) -> PathBuf {
        self.get_directory().join("snapshots").join(&node.name)
    }

    /// Returns the name in a snapshot, and the path, of each directory with state of `node`.
    fn list_state_directories(&self, node: &Node) -> [(&str, PathBuf); 2] {
        let progress_path = format!("markers/{}.progress", node.name);
        [
            ("data", node.data_directory.clone()),
            ("progress", self.get_directory().join(progress_path)),
        ]
    }

    pub(super) fn has_snapshot(&self, node: &Node) -> bool {
        self.get_snapshot_directory(node).exists()
    }

    pub(super) fn delete_snapshot(&self, node: &Node) {
        _ = fs::remove_dir_all(self.get_snapshot_directory(node));
    }

    pub(super) fn create_snapshot(&self, node: &Node) {
        self.delete_snapshot(node);
        for (name, directory) in self.list_state_directories(node) {
            let snapshot = self.get_snapshot_directory(node).join(name);
            replace_directory(&directory, &snapshot.join("contents"));
            link_files(&directory, &snapshot.join("inodes"));
        }
    }

    /// Exchanges the disk and the restart proof of `node` with those of a second machine, which
    /// starts empty. This stands for an address that is reassigned without `move`.
    pub(super) fn exchange_machine(&self, node: &Node) {
        let machine_directory = self.get_directory().join("machines").join(&node.name);
        fs::create_dir_all(&machine_directory).unwrap();
        let temporary_path = machine_directory.join("temporary");
        for (name, directory) in self.list_state_directories(node) {
            let other_directory = machine_directory.join(name);
            // Either directory may be absent.
            _ = fs::rename(&directory, &temporary_path);
            _ = fs::rename(&other_directory, &directory);
            _ = fs::rename(&temporary_path, &other_directory);
        }
        let manifest = ClusterDirectory::new(self.get_directory()).load_manifest();
        let cluster_id = manifest.unwrap().cluster_id;
        let proof_path = PathBuf::from(format!("/dev/shm/pavane-{cluster_id}-{}", node.name));
        let paths = [proof_path, machine_directory.join("proof")];
        let proofs = paths
            .each_ref()
            .map(|path| fs::read(path).unwrap_or_default());
        for (path, proof) in paths.iter().zip(proofs.iter().rev()) {
            fs::write(path, proof).unwrap();
        }
    }

    /// Replaces the data directory with a copy of the snapshot, which the node can detect.
    pub(super) fn restore_copy(&self, node: &Node) {
        let contents = self.get_snapshot_directory(node).join("data/contents");
        replace_directory(&contents, &node.data_directory);
    }

    /// Returns the data directory and the progress record to the snapshot, with their inodes. The machine reboots,
    /// since the restart proof would expose the rollback.
    pub(super) fn restore_snapshot(&self, node: &Node) {
        let manifest = ClusterDirectory::new(self.get_directory()).load_manifest();
        erase_restart_proof(manifest.unwrap().cluster_id, &node.name).unwrap();
        for (name, directory) in self.list_state_directories(node) {
            let snapshot = self.get_snapshot_directory(node).join(name);
            link_files(&snapshot.join("inodes"), &directory);
            for entry in fs::read_dir(snapshot.join("contents")).unwrap() {
                let entry = entry.unwrap();
                fs::copy(entry.path(), directory.join(entry.file_name())).unwrap();
            }
        }
    }
}

/// Replaces the files of `destination` with hard links to those of `source`.
fn link_files(source: &Path, destination: &Path) {
    let list_entries = |directory| {
        let entries = fs::read_dir(directory).unwrap().map(Result::unwrap);
        entries.filter(|entry| !entry.file_type().unwrap().is_dir())
    };
    fs::create_dir_all(destination).unwrap();
    for entry in list_entries(destination) {
        fs::remove_file(entry.path()).unwrap();
    }
    for entry in list_entries(source) {
        fs::hard_link(entry.path(), destination.join(entry.file_name())).unwrap();
    }
}
