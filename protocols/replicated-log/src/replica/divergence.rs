//! Stopping a group whose replicas have committed two histories (journal/bugs/group-serves-beside-diverged-replica.md).
//!
//! A diverged replica stops by itself, and reports its last commit. That alone stops no other replica: it may
//! have diverged over an uncommitted entry, or an operator may have discarded its history.

use super::VotingStatus;
use crate::Replica;
use crate::messages::EntryId;
use pavane::prelude::*;

/// The last entry that a diverged replica knows to be committed.
#[pavane::data]
#[derive(Copy)]
pub struct DivergedCommit {
    entry: EntryId,
    /// The time of the last `restore` or `accept-loss` that its history follows.
    operator_time_ms: u64,
}

impl Replica {
    /// A replica that a report has stopped passes that on, so that it outlasts the failure of its sender.
    pub(crate) fn get_diverged_commit(&self) -> DivergedCommit {
        let own_commit = || DivergedCommit {
            entry: self.find_known_commit(),
            operator_time_ms: self.operator_record.group_time_ms,
        };
        (self.lost_commit).map_or_else(own_commit, |(commit, _)| commit)
    }

    /// Once the voters have stopped, no other replica votes again, so those compare too. A disk that is being
    /// refilled may not know of the last `restore` yet.
    pub(crate) fn can_compare_diverged_commit(&self) -> bool {
        !matches!(
            self.voting_status,
            VotingStatus::Replaced | VotingStatus::Diverged
        ) && !self.is_log_lost()
    }

    /// Stops this replica, also after a restart, if its commits contradict `commit`.
    pub(crate) fn compare_diverged_commit(
        &mut self,
        commit: DivergedCommit,
        context: &mut Context,
    ) {
        let time_ms = (self.epoch.operator_time_ms).max(self.get_effective_operator_time_ms());
        let is_discarded = time_ms > commit.operator_time_ms;
        if !is_discarded && self.contradicts_commit(commit.entry) {
            let EntryId { term, index } = commit.entry;
            context.log_notice(format!(
                "stopping, because another replica has committed entry {index} of term {term}, which this log contradicts"
            ));
            self.lost_commit.set(Some((commit, self.operator_time_ms)));
            self.stop_as_diverged(context);
        }
    }

    pub(super) fn stop_as_diverged(&mut self, context: &mut Context) {
        self.voting_status = VotingStatus::Diverged;
        self.update_voter_record();
        self.report_status(context);
    }

    /// Runs at each start. A later `restore` or `accept-loss` ends the stop.
    pub(super) fn inspect_lost_commit(&mut self) {
        match *self.lost_commit {
            Some((_, time_ms)) if self.operator_time_ms > time_ms || self.accepts_loss => {
                self.lost_commit.set(None)
            }
            Some(_) => self.voting_status = VotingStatus::Diverged,
            None => {}
        }
    }
}
