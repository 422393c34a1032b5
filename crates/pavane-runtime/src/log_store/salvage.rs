//! Finds where the log of a replica ended, from the records after damage that no metadata file covers.
//!
//! A replica that has set its files aside cannot vouch for another's log. With that end it can, and the entries after
//! the damage can complete that log.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use bytes::Bytes;
use pavane_core::{BackupProcedure, Disk, Node, decode, encode};
use pavane_wal::{Directory, Options};

use crate::config::DiskHistory;

/// Bounds the records whose entries a replica keeps in memory.
const MAX_SALVAGED_BYTES: u64 = 256 << 20;

/// The token of the requests of [`supply_salvaged_entries`], whose responses nobody awaits.
pub(crate) const SALVAGE_TOKEN: u64 = u64::MAX;

/// Consecutive records, by offset.
struct RecordCache(BTreeMap<u64, Bytes>);

impl Disk for RecordCache {
    fn read(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        let read_bytes = || {
            let (start, record) = self.0.range(..=offset).next_back()?;
            let bytes = record.get((offset - start) as usize..)?.get(..length)?;
            Some(Bytes::copy_from_slice(bytes))
        };
        read_bytes().ok_or_else(|| io::Error::other(format!("offset {offset} is not salvaged")))
    }
}

fn read_log_end(node: &Node) -> Option<(u64, u64)> {
    let gauges = node.list_stored_gauges();
    let find_value = |name| Some(gauges.iter().find(|gauge| gauge.0 == name)?.1);
    find_value("log_end_term").zip(find_value("log_end_index"))
}

/// Returns [`pavane_core::Recovery::lost_log_end`] for the corrupt log in `directory`, which it replays into `node`.
pub(crate) fn find_log_end(
    directory: &Directory,
    history: &DiskHistory,
    mut node: Node,
) -> Option<(u64, u64)> {
    let (mut end_offset, mut end_before_damage) = (0, None);
    for result in directory
        .recover(Options {
            copies_metadata: true,
            ..Options::default()
        })
        .ok()?
        .iter_intact_records()
    {
        let (offset, record) = result.ok()?;
        if offset != end_offset {
            end_before_damage = read_log_end(&node);
        }
        node.recover(offset, &record).ok()?;
        end_offset = offset + record.len() as u64;
    }
    // A role that has skipped any record does not start. Nothing stores the changes of this node.
    node.start_after_recovery(0, Default::default()).ok()?;
    // A value from before the last damage may have been overwritten in the damaged record.
    read_log_end(&node)
        .filter(|&end| Some(end) != end_before_damage && history.is_current(end_offset))
}

/// Returns the exported chunks between the last damage of the corrupt log at `path` and its `end`.
fn export_intact_suffix(path: &Path, end: (u64, u64), mut node: Node) -> Option<Vec<Vec<u8>>> {
    // The last index of the log after each record, unless an element from before the damage may have it.
    let (mut records, mut last_indices) = (BTreeMap::new(), BTreeMap::new());
    let (mut end_offset, mut outdated_index) = (0, 0);
    for result in Directory::open_copy(path).ok()?.iter_intact_records() {
        let (offset, record) = result.ok()?;
        if offset != end_offset {
            outdated_index = read_log_end(&node)
                .map_or(0, |end| end.1)
                .max(outdated_index);
            records.clear();
        }
        node.recover(offset, &record).ok()?;
        end_offset = offset + record.len() as u64;
        records.insert(offset, record);
        while *records.first_key_value()?.0 + MAX_SALVAGED_BYTES < offset {
            records.pop_first();
        }
        let last_index = read_log_end(&node).map(|end| end.1);
        last_indices.extend(
            last_index
                .filter(|&index| index > outdated_index)
                .map(|index| (offset, index)),
        );
    }
    let mut previous_index = *last_indices.range(records.first_key_value()?.0..).next()?.1;
    node.set_disk(Box::new(RecordCache(records)));
    node.start_after_recovery(0, Default::default()).ok()?;
    let mut chunks = Vec::new();
    while previous_index < end.1 {
        let request = encode(&(0_u64, end, Some(previous_index)));
        let response = node.call_backup_procedure(BackupProcedure::Export, &request, |_, _| Ok(()));
        let (index, chunk): (u64, Vec<u8>) = decode(&response.ok()?).ok()?;
        previous_index = (index > previous_index).then_some(index)?;
        chunks.push(chunk);
    }
    Some(chunks)
}

/// Passes the entries that its last corrupt log has after the damage to the started `node`, whose directory is at `path`.
/// `unused_node` replays that log, which ends at `end`.
pub(crate) fn supply_salvaged_entries(
    path: &Path,
    end: (u64, u64),
    node: &mut Node,
    unused_node: Node,
) {
    let export_chunks = || {
        let paths = Directory::list_corrupt_directories(path).ok()?;
        let request_index = node.find_backup_request(BackupProcedure::Import).ok()?;
        Some((
            request_index,
            export_intact_suffix(paths.last()?, end, unused_node)?,
        ))
    };
    if let Some((request_index, chunks)) = export_chunks() {
        for chunk in chunks {
            node.handle_request(SALVAGE_TOKEN, request_index, &encode(&chunk));
        }
    }
}
