//! What the replicas remember of each other's disks.
//!
//! The files of an old disk are those of a lagging follower. Only another replica can know that this one
//! had stored more. Each therefore announces its last commit, and the others store that.

use super::{CatchUp, RestoreStage};
use crate::Replica;
use crate::messages::EntryId;
use pavane::prelude::*;

/// The time between the announcements of a replica that receives entries. Each costs the others a write.
const BUSY_INTERVAL: Duration = Duration::from_secs(1);
/// Any positive delay ends after the turn that acknowledges the append.
const IDLE_DELAY: Duration = Duration::from_micros(1);

impl Replica {
    /// Handles a stored append. If it `is_idle`, no further one may follow before a backup.
    pub(super) fn schedule_announcement(&mut self, is_idle: bool, context: &Context) {
        if self.commit_index > self.announced_index
            && (is_idle || !self.announcement_timer.is_set())
        {
            let delay = if is_idle { IDLE_DELAY } else { BUSY_INTERVAL };
            self.announcement_timer.set(delay, context);
        }
    }

    /// Returns the last committed entry. A message leaves only when the log is on disk.
    pub(crate) fn begin_announcement(&mut self) -> EntryId {
        self.announced_index = self.commit_index;
        (self.get_position(self.commit_index)).unwrap_or(self.get_base())
    }

    /// A write would delay the next pull of a catch-up by a sync.
    pub(crate) fn can_record_announcement(&self) -> bool {
        self.is_voting() && self.catch_up == CatchUp::Idle
    }

    /// Stores the announcement of `member`. Any recovery with this disk begins a term after that of
    /// `commit`, so the entries of a discarded history make no later log look old.
    pub(crate) fn record_announcement(&mut self, member: Member, commit: EntryId) {
        if commit.term <= *self.term && self.stored_commits.get(member) < Some(&commit) {
            self.stored_commits.insert(member, commit);
        }
    }

    /// Whether the log lacks an entry that this member has announced to the replica with `stored_commits`.
    pub(super) fn is_outdated(
        &self,
        stored_commits: &MemberMap<EntryId>,
        context: &Context,
    ) -> bool {
        stored_commits.get(context.get_member()) > Some(&self.get_last())
    }

    /// Records the log as lost if it is outdated, and no backup.
    pub(super) fn detect_outdated_disk(
        &mut self,
        stored_commits: &MemberMap<EntryId>,
        context: &mut Context,
    ) {
        if self.is_outdated(stored_commits, context)
            && self.get_restore_stage() != RestoreStage::Restored
        {
            self.record_lost_log(context);
        }
    }
}
