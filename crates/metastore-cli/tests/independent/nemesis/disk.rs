//! Disk faults: the control file of `disk_shim.c`, the rollback of unsynced writes, and damage to
//! the directory of a stopped node.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rand::prelude::*;

use crate::cluster::{Cluster, Node};

const SECTOR_BYTES: usize = 512;
const WAL_BLOCK_BYTES: u64 = 4096;

/// With any of these but `None`, the shim keeps an undo record for each unsynced write.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum DiskFault {
    None,
    /// Each sync takes this many milliseconds longer.
    SyncDelay(u32),
    /// Writes fail with ENOSPC.
    Full,
    /// Syncs fail with EIO.
    SyncError,
    /// The background syncs of the metadata files have no effect yet, as on a host with many replicas.
    DeferredMetadataSync,
    /// Reads of segments fail with EIO.
    SegmentReadError,
    /// So do those of their metadata files.
    ReadError,
}

impl Cluster {
    fn get_shim_directory(&self, node: &Node) -> PathBuf {
        self.get_directory().join("disks").join(&node.name)
    }

    pub fn set_disk_fault(&self, node: &Node, fault: DiskFault) {
        let undo_directory = self.get_shim_directory(node).join("undo");
        if fault != DiskFault::None {
            // The shim does not see the syncs that follow an earlier fault, so its records are stale.
            _ = fs::remove_dir_all(&undo_directory);
        }
        fs::create_dir_all(undo_directory).unwrap();
        self.write_control_file(node, fault);
    }

    /// Changes the active fault of `node`, and keeps its undo records.
    pub(super) fn write_control_file(&self, node: &Node, fault: DiskFault) {
        // The fields of `struct control`.
        let fields: [u32; 7] = match fault {
            DiskFault::None => [0, 0, 0, 0, 0, 0, 0],
            DiskFault::SyncDelay(delay_ms) => [1, delay_ms, 0, 0, 0, 0, 0],
            DiskFault::Full => [1, 0, 1, 0, 0, 0, 0],
            DiskFault::SyncError => [1, 0, 0, 1, 0, 0, 0],
            DiskFault::DeferredMetadataSync => [1, 0, 0, 0, 1, 0, 0],
            DiskFault::SegmentReadError => [1, 0, 0, 0, 0, 1, 0],
            DiskFault::ReadError => [1, 0, 0, 0, 0, 1, 1],
        };
        let directory = self.get_shim_directory(node);
        // The node maps this file, so it must never be truncated.
        let mut options = File::options();
        let control = options.write(true).create(true).truncate(false);
        let control = control.open(directory.join("control")).unwrap();
        let bytes = fields.map(u32::to_ne_bytes);
        control.write_all_at(bytes.as_flattened(), 0).unwrap();
    }

    /// Returns whether the shim has failed a read of `node` since the start of its last fault.
    pub(super) fn has_failed_read(&self, node: &Node) -> bool {
        self.get_shim_directory(node)
            .join("undo/failed-read")
            .exists()
    }

    /// Undoes the unsynced writes of the stopped `node`, entirely or, if `is_torn`, in a random half
    /// of their sectors, and ends its disk fault. Returns their count, or `None` if the shim saw
    /// no write.
    pub(super) fn roll_back_writes(
        &self,
        node: &Node,
        is_torn: bool,
        random: &mut StdRng,
    ) -> Option<usize> {
        let undo_directory = self.get_shim_directory(node).join("undo");
        let paths = Vec::from_iter(list_files(&undo_directory));
        let mut records = Vec::from_iter(paths.iter().filter_map(|path| {
            let fields = path.file_name()?.to_str()?.split('_');
            let fields = Vec::from_iter(fields.map(|field| field.parse::<u64>().unwrap()));
            Some((<[u64; 4]>::try_from(fields).ok()?, path))
        }));
        records.sort();
        for ([_, inode, offset, file_length], path) in records.iter().rev() {
            let file_path = undo_directory.join(inode.to_string());
            let file = File::options().write(true).open(file_path).unwrap();
            let replaced_bytes = fs::read(path).unwrap();
            let offsets = (*offset..).step_by(SECTOR_BYTES);
            for (sector, offset) in replaced_bytes.chunks(SECTOR_BYTES).zip(offsets) {
                if !is_torn || random.random_bool(0.5) {
                    file.write_all_at(sector, offset).unwrap();
                }
            }
            if !is_torn && offset + replaced_bytes.len() as u64 > *file_length {
                file.set_len(*file_length).unwrap();
            }
        }
        fs::remove_dir_all(undo_directory).unwrap();
        self.set_disk_fault(node, DiskFault::None);
        (!paths.is_empty()).then_some(records.len())
    }
}

/// Flips one bit in each segment of the stopped `node`.
pub fn corrupt_segments(node: &Node, random: &mut StdRng) {
    let is_segment = |path: &PathBuf| path.extension() == Some("wal".as_ref());
    for path in list_files(&node.data_directory).filter(is_segment) {
        let file = File::options().read(true).write(true).open(path).unwrap();
        // The first blocks of a segment are the most likely to hold live data.
        let offset = random.random_range(0..8 * WAL_BLOCK_BYTES);
        let mut byte = [0];
        if file.read_at(&mut byte, offset).unwrap() == 1 {
            file.write_all_at(&[byte[0] ^ 0x10], offset).unwrap();
        }
    }
}

pub fn replace_directory(source: &Path, destination: &Path) {
    if destination.exists() {
        fs::remove_dir_all(destination).unwrap();
    }
    fs::create_dir_all(destination).unwrap();
    for path in list_files(source) {
        fs::copy(&path, destination.join(path.file_name().unwrap())).unwrap();
    }
}

fn list_files(directory: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    let paths = fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    paths.filter(|path| path.is_file())
}
