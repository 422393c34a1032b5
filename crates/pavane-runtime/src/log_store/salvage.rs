//! Finds where the log of a replica ended, from the records after damage that no metadata file covers.
//!
//! A replica that has set its files aside cannot vouch for another's log. With that end it can, and its intact
//! entries can complete that log.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::Path;

use bytes::Bytes;
use pavane_core::{BackupProcedure, Disk, Node, Setup, decode, encode};
use pavane_wal::{Directory, Options};

use crate::config::DiskHistory;

/// Bounds the records whose entries a replica keeps in memory.
const MAX_SALVAGED_BYTES: u64 = 256 << 20;
/// Bounds the runs of intact records that supply entries. Each takes one replay of the log.
const MAX_RUN_COUNT: usize = 16;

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

fn read_gauge(node: &Node, name: &str) -> Option<u64> {
    let mut gauges = node.get_status().list_stored_gauges().into_iter();
    Some(gauges.find(|gauge| gauge.0 == name)?.1)
}

fn read_log_end(node: &Node) -> Option<(u64, u64)> {
    read_gauge(node, "log_end_term").zip(read_gauge(node, "log_end_index"))
}

/// Returns [`pavane_core::Recovery::lost_log_end`] for the corrupt log in `directory`.
pub(crate) fn find_log_end(
    directory: &Directory,
    history: &DiskHistory,
    create_node: impl Fn() -> Node,
) -> Option<(u64, u64)> {
    iter_replay_nodes(create_node).find_map(|(node, _)| replay_log_end(directory, history, node))
}

/// Returns a node that needs a whole checkpoint, and then one that does not, each with the latter as a flag.
fn iter_replay_nodes(create_node: impl Fn() -> Node) -> impl Iterator<Item = (Node, bool)> {
    [false, true].into_iter().map(move |assumes_genesis| {
        let mut node = create_node();
        if assumes_genesis {
            node.maintain_log().assume_genesis();
        }
        (node, assumes_genesis)
    })
}

fn replay_log_end(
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

fn iter_intact_records(path: &Path) -> impl Iterator<Item = (u64, Bytes)> + use<> {
    (Directory::open_copy(path).into_iter())
        .flat_map(|recovery| recovery.iter_intact_records())
        .map_while(Result::ok)
}

/// Returns the offsets of the last runs of intact records in the corrupt log at `path`.
fn list_last_runs(path: &Path) -> Vec<Range<u64>> {
    let mut runs: Vec<Range<u64>> = Vec::new();
    for (offset, record) in iter_intact_records(path) {
        let start = (runs.pop_if(|run| run.end == offset)).map_or(offset, |run| run.start);
        runs.push(start..offset + record.len() as u64);
    }
    let min_offset = (runs.last()).map_or(0, |run| run.end.saturating_sub(MAX_SALVAGED_BYTES));
    runs.drain(..runs.len().saturating_sub(MAX_RUN_COUNT));
    runs.retain(|run| run.end > min_offset);
    Vec::from_iter((runs.into_iter()).map(|run| run.start.max(min_offset)..run.end))
}

/// Replays the corrupt log at `path` into `node` up to the end of `run`, and exports the entries of those records.
fn export_run(
    path: &Path,
    run: &Range<u64>,
    (mut node, assumes_genesis): (Node, bool),
    is_witness: bool,
) -> Option<Vec<Vec<u8>>> {
    let (mut records, mut end_offset) = (BTreeMap::new(), 0);
    // Index 0 would make the first element a base that a checkpoint follows.
    let mut first_index = u64::from(assumes_genesis || is_witness);
    for (offset, record) in iter_intact_records(path).take_while(|pair| pair.0 < run.end) {
        if offset != end_offset && end_offset > 0 {
            first_index = first_index.max(read_gauge(&node, "log_last_index")? + 1);
        }
        node.recover(offset, &record).ok()?;
        end_offset = offset + record.len() as u64;
        records.extend((end_offset > run.start).then_some((offset, record)));
    }
    node.configure(Setup::Disk(Box::new(RecordCache(records))));
    node.start_after_recovery(0, Default::default()).ok()?;
    let mut previous_index = 0;
    let export_chunk = || {
        let request = encode(&(
            BackupProcedure::SALVAGE_ID,
            (0_u64, first_index),
            Some(previous_index),
        ));
        let response =
            node.maintain_log()
                .call_backup_procedure(BackupProcedure::Export, &request, |_, _| Ok(()));
        let (index, chunk): (u64, Vec<u8>) = decode(&response.ok()?).ok()?;
        previous_index = (index > previous_index).then_some(index)?;
        Some(chunk)
    };
    Some(std::iter::from_fn(export_chunk).collect())
}

/// Passes the intact entries of its last corrupt log to the started `node`, whose directory is at `path`.
pub(crate) fn supply_salvaged_entries(
    path: &Path,
    is_witness: bool,
    node: &mut Node,
    create_node: impl Fn() -> Node,
) {
    let paths = Directory::list_corrupt_directories(path).unwrap_or_default();
    if let Some(path) = paths.last()
        && let Ok(request_index) = node
            .get_status()
            .find_backup_request(BackupProcedure::Import)
    {
        let runs = list_last_runs(path).into_iter();
        for chunk in runs
            .filter_map(|run| {
                iter_replay_nodes(&create_node)
                    .find_map(|node| export_run(path, &run, node, is_witness))
            })
            .flatten()
        {
            node.handle_request(SALVAGE_TOKEN, request_index, &encode(&chunk));
        }
    }
}
