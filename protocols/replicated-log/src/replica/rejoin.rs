//! When a restarted replica counts in quorums again.

use crate::Replica;
use crate::messages::EntryId;
use crate::replica::RestoreStage;
use pavane::prelude::*;

/// Whether the votes and acknowledgements of a replica count.
#[pavane::data]
#[derive(Copy, Default)]
pub enum VotingStatus {
    /// They do not, because the disk may lack what the replica promised before it started.
    #[default]
    Joining,
    /// They count once the log has reached this position.
    Admitted(EntryId),
    /// They count.
    Voting,
    /// They never count again, because a later process has taken over this member.
    Replaced,
    /// They do not until the next start, because another process of this member was admitted after this one.
    Superseded,
    /// They do not, and the log is kept, because it and the log of a leader or another replica belong to different histories.
    Diverged,
}

impl Replica {
    /// Whether this replica counts in quorums.
    pub fn is_voting(&self) -> bool {
        self.voting_status == VotingStatus::Voting
    }

    /// Whether this replica counts in quorums, or only waits for the entry that admits it.
    pub(crate) fn is_admitted(&self) -> bool {
        matches!(
            self.voting_status,
            VotingStatus::Admitted(_) | VotingStatus::Voting
        )
    }

    /// Whether this replica has stopped over entries that it does not know to be committed.
    pub(super) fn has_only_unproven_divergence(&self) -> bool {
        self.voting_status == VotingStatus::Diverged
            && !self.has_diverged_commit
            && self.lost_commit.is_none()
    }

    /// Ends the votes and the resumption of this replica, until a rejoin or a recovery admits it.
    pub(super) fn require_rejoin(&mut self, context: &mut Context) {
        if self.is_admitted() {
            self.voting_status = VotingStatus::Joining;
        }
        self.resumption = None;
        self.update_voter_record();
        self.report_status(context);
    }

    /// An admission costs the leader an entry, and is of no use before the log has reached its term.
    /// It would supersede a replica that resumes meanwhile.
    pub(crate) fn can_request_admission(&self) -> bool {
        self.voting_status == VotingStatus::Joining
            && self.has_current_entry()
            && !self.is_resuming()
    }

    pub(crate) fn admit(&mut self, entry: EntryId, context: &mut Context) {
        if self.can_be_admitted(entry, context) {
            self.voting_status = VotingStatus::Admitted(entry);
            self.complete_admission(context);
        }
    }

    /// A log that ends in a later term has reached the position too: it contains the first entry
    /// of a later leader, and so everything that was committed before. Only an append shows
    /// that the log belongs to the leader's history, and supplies the epoch.
    pub(super) fn complete_admission(&mut self, context: &mut Context) {
        if matches!(self.voting_status, VotingStatus::Admitted(entry) if self.get_last() >= entry)
            && self.epoch.term > 0
        {
            self.voting_status = VotingStatus::Voting;
            self.acknowledged_end.set(None);
            self.has_lost_log.set(false);
            self.lost_log_end = None;
            self.salvaged_entries = Default::default();
            self.is_disk_unverified = false;
            self.accepts_loss = false;
            self.store_operator_times();
            self.update_voter_record();
            self.report_status(context);
        }
    }

    /// Publishes the voting status, and the reason why this replica or its group is not serving.
    pub(crate) fn report_status(&self, context: &mut Context) {
        let damage = self.describe_damage();
        let problem = match (self.has_leader(), self.is_voting()) {
            _ if self.voting_status == VotingStatus::Replaced => {
                Some("a later process has replaced it")
            }
            _ if self.voting_status == VotingStatus::Superseded => Some(
                "superseded: another process has rejoined as this replica. Stop the one that should not run. \
                 If that is the other one, restart this node",
            ),
            _ if self.lost_commit.is_some() => Some(
                "stopped: another replica has committed entries that its group's leader lacks. Stop the group. To keep \
                 those entries, move away the directories of all replicas of the group except that one. Then run \
                 `pavane cluster accept-loss` on every machine",
            ),
            _ if self.has_only_unproven_divergence() => Some(
                "it has entries that its group's leader lacks, from before a recovery without this disk. They are committed \
                 only if another replica's disk was rolled back. If none was, stop this node, move its directory away, and \
                 start it. Otherwise stop the group, and put all current data directories back",
            ),
            _ if self.voting_status == VotingStatus::Diverged => Some(
                "it has committed entries that its group's leader lacks and would overwrite. Stop the group \
                 and put all current data directories back, or run `pavane cluster restore` or \
                 `pavane cluster accept-loss`",
            ),
            _ if damage.is_some() => damage.as_deref(),
            (true, true) if self.missing_commit.is_some() => Some(
                "catching up: it votes, but acknowledges nothing until it has copied the committed entries",
            ),
            (true, true) if self.rebuild.is_some() => {
                Some("rebuilding: it votes, but cannot lead until it has applied its log")
            }
            (true, true) => self.role_problem.as_deref(),
            (true, false) => {
                Some("rejoining: copying the log, until a majority without this replica admits it")
            }
            (false, _) if self.has_orphaned_log => Some(
                "all full replicas lack committed entries that this witness has dropped. Put their current directories \
                 back, or run `pavane cluster restore` or `pavane cluster accept-loss` on every machine",
            ),
            (false, true) => Some(
                "no leader: an election needs a majority of voting replicas, or else all replicas",
            ),
            (false, false) if self.is_log_lost() && !self.accepts_loss => Some(
                "its stored data is lost: the data directory is empty, rolled back or a copy that may be outdated, and no leader \
                 has supplied the log. If that holds for a majority of the group, put the current directories \
                 back, or run `pavane cluster restore` or `pavane cluster accept-loss` on every machine",
            ),
            (false, false) if self.get_restore_stage() != RestoreStage::Ended => Some(
                "restored from a backup, and waiting until every replica of its group is restored and running. \
                 The backups of all machines must be from one pause",
            ),
            (false, false) => Some(
                "no leader, and not voting since its start: unless a majority is voting, the group needs all replicas",
            ),
        };
        context.set_voting(self.is_voting());
        context.set_problem(problem.map(String::from));
    }
}
