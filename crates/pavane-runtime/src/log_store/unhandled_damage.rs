//! Replaces the whole log of a replica whose role cannot repair single payloads.
//!
//! Such a role stops its node at a damaged payload, and would do so again after each start.

use std::fs::{self, File};
use std::path::Path;

use pavane_wal::{Directory, Options};

use crate::replica_group::ReplicaGroup;

const MARKER_NAME: &str = "unhandled-damage";

/// Marks the log at `path`. The marker is not synced, since the next failed read creates it again.
pub(crate) fn mark_log(path: &Path) {
    _ = File::create(path.join(MARKER_NAME));
}

/// Unless `copies_metadata`, damage before the last batch is an error instead.
fn has_damaged_payloads(directory: &Directory, copies_metadata: bool) -> pavane_wal::Result<bool> {
    let mut recovery = directory.recover(Options {
        copies_metadata,
        ..Options::default()
    })?;
    while recovery.read_record()?.is_some() {}
    Ok(!recovery.take_damaged_ranges().is_empty())
}

/// Sets the log in the `directory` at `path` aside if it is marked and still damaged. A read error may be
/// transient, so it counts only if `group` can do without the log.
pub(crate) fn replace_marked_log(
    path: &Path,
    directory: &Directory,
    group: &mut ReplicaGroup,
) -> pavane_wal::Result<()> {
    let is_unreadable =
        || has_damaged_payloads(directory, false).is_err_and(|error| error.is_unreadable());
    // The replay that follows handles any error of the verification.
    if fs::remove_file(path.join(MARKER_NAME)).is_ok()
        && has_damaged_payloads(directory, true).unwrap_or(false)
        && (!is_unreadable() || group.wait_for_complete_majority())
    {
        let destination = directory.set_aside_files()?;
        tracing::error!(destination = %destination.display(), "set aside a log with damage that its role cannot repair; rejoining with an empty disk");
    }
    Ok(())
}
