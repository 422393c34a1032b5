//! Recovery from the write-ahead log.

use std::path::Path;
use std::time::Duration;

use pavane_core::{Node, Setup};
use pavane_wal::{Directory, Options, Writer};

use super::log_disk::LogDisk;
use super::salvage::{find_log_end, supply_salvaged_entries};
use super::unhandled_damage;
use crate::NodeError;
use crate::config::DiskHistory;
use crate::replica_group::ReplicaGroup;

/// The least mean time between two syncs of metadata files on one host. Each commits the file system's journal.
const METADATA_SYNC_INTERVAL: Duration = Duration::from_millis(32);

/// Replays the `directory` at `path` into a node from `create_node`, and starts that
/// node. `group` is given if it can supply all its data. Otherwise corruption is an error.
/// A node with the only copy of some data is not started if that is lost, unless `allow_lost_disk`.
pub(crate) fn recover_node(
    path: &Path,
    directory: Directory,
    group: Option<ReplicaGroup>,
    allow_lost_disk: bool,
    sharing_count: usize,
    history: &mut DiskHistory,
    create_node: impl Fn() -> Node,
) -> Result<(Node, Writer), NodeError> {
    let is_replica = group.is_some();
    // Its log may belong to a history that a restore has discarded since, and would then never be replaced.
    if is_replica && history.is_left_behind() {
        let destination = directory.set_aside_outdated_files()?;
        tracing::warn!(destination = %destination.display(), "set aside the log from before a move; rejoining with an empty disk");
    }
    let create_error = |error| NodeError::Recovery {
        path: path.to_owned(),
        error,
    };
    let replay_log = |starts_at_checkpoint, history: &mut DiskHistory| -> Result<_, NodeError> {
        let mut node = create_node();
        let mut recovery = directory.recover(Options {
            starts_at_checkpoint: starts_at_checkpoint && is_replica,
            skips_damaged_prefix: starts_at_checkpoint && !is_replica,
            copies_metadata: is_replica,
            metadata_sync_interval: METADATA_SYNC_INTERVAL * sharing_count.max(8) as u32,
            acknowledged_offset: history.get_acknowledged_offset(),
            ..Options::default()
        })?;
        while let Some((offset, record)) = recovery.read_record()? {
            node.recover(offset, &record).map_err(create_error)?;
            recovery.copy_missing_metadata(|| node.maintain_log().list_payload_ranges(offset))?;
        }
        let damaged_ranges = recovery.take_damaged_ranges();
        let writer = recovery.finish()?;
        let disk = LogDisk::new(
            writer.create_reader(),
            path.to_owned(),
            sharing_count,
            is_replica,
            damaged_ranges,
        )?;
        node.configure(Setup::Disk(Box::new(disk)));
        let recovery = history.record_start(writer.get_end_offset())?;
        // A log decides itself whether its other replicas still have the data.
        let has_lost_data = recovery.has_lost_disk
            && !recovery.accepts_loss
            && (!allow_lost_disk || history.is_awaiting_import()?)
            && (node.get_port().is_none() || history.has_unreplicated_data());
        if !has_lost_data && !history.is_exported() {
            node.start_after_recovery(rand::random(), recovery)
                .map_err(create_error)?;
            if recovery.lost_log_end.is_some() {
                supply_salvaged_entries(path, recovery.is_witness, &mut node, &create_node);
            }
        }
        Ok((node, writer))
    };
    let Some(mut group) = group else {
        let mut result = replay_log(false, history);
        // Before the checkpoint, only spilled payloads are needed, and each fails only its own read.
        if matches!(&result, Err(NodeError::Storage(error)) if error.is_corruption() || error.is_unreadable())
        {
            result = match replay_log(true, history) {
                Err(NodeError::Storage(_)) => result,
                retry_result => retry_result,
            };
        }
        // Such a log is only a manifest, which a power loss empties in an unsynced copy.
        if matches!(&result, Err(NodeError::Storage(error)) if error.is_corruption())
            && !history.has_durable_state()
            && !directory.has_segments()?
        {
            directory.set_aside_files()?;
            result = replay_log(false, history);
        }
        return result.map_err(|error| match error {
            NodeError::Storage(error) if error.is_corruption() => NodeError::Corrupt(error),
            error => error,
        });
    };
    unhandled_damage::replace_marked_log(path, &directory, &mut group)?;
    // After a failed write of a marker, `history` no longer describes the disk. After any other error, the
    // replay of the whole log decides.
    if let result @ (Ok(_) | Err(NodeError::Config(_))) = replay_log(true, history) {
        return result;
    }
    let error = match replay_log(false, history) {
        Err(NodeError::Storage(error)) if error.is_corruption() => error,
        // A transient failure, which several machines may share, must not cost their logs.
        Err(NodeError::Storage(first)) if first.is_unreadable() => {
            match replay_log(false, history) {
                Err(NodeError::Storage(error)) if error.to_string() == first.to_string() => {
                    if !group.wait_for_complete_majority() {
                        return Err(NodeError::Unreadable(error));
                    }
                    error
                }
                result => return result,
            }
        }
        result => return result,
    };
    if let Some(end) = find_log_end(&directory, history, &create_node) {
        history.save_lost_log_end(end)?;
    }
    let destination = directory.set_aside_files()?;
    tracing::error!(%error, destination = %destination.display(), "set corrupt files aside; rejoining with an empty disk");
    replay_log(false, history)
}
