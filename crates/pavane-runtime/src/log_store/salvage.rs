//! Finds where the log of a replica ended, from the records after damage that no metadata file covers.
//!
//! A replica that has set its files aside cannot vouch for another's log. With that end it can.

use pavane_core::Node;
use pavane_wal::{Directory, Options};

use crate::config::DiskHistory;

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
