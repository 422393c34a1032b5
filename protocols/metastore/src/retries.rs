//! How the requests to which a batch gave no result form further batches.
//!
//! Requests that have lost a message stay together, so a failover costs a message for each batch. Those
//! that a shard has blocked continue alone, so that none waits for another's lock. A retry has either reads
//! or commits.

use crate::batch::Requests;
use crate::rerouting::MisroutedRequest;
use pavane::Member;
use std::collections::VecDeque;
use std::mem::take;
use two_phase_commit::{Batch, BatchReply, Coordinator, Failures, Outcome, Reply};

impl Requests {
    /// Returns a retry without requests, which follows `failures`.
    fn create_retry(&self, failures: Failures) -> Self {
        Self {
            batch: Batch::create_waiting(failures),
            failures,
            may_have_committed: self.may_have_committed,
            ..Self::default()
        }
    }

    /// Moves the reads whose indices are selected into a retry.
    fn extract_reads(&mut self, failures: Failures, is_selected: impl Fn(usize) -> bool) -> Self {
        let mut retry = self.create_retry(failures);
        for (index, responder) in take(&mut self.reads) {
            match is_selected(index) {
                true => retry.add_read(take(&mut self.batch.keys[index]), responder),
                false => self.reads.push_back((index, responder)),
            }
        }
        retry
    }

    /// The same for commits.
    fn extract_commits(&mut self, failures: Failures, is_selected: impl Fn(usize) -> bool) -> Self {
        let mut retry = self.create_retry(failures);
        for (index, responder) in take(&mut self.commits) {
            match is_selected(index) {
                true => retry.add_commit(take(&mut self.batch.commits[index]), responder),
                false => self.commits.push_back((index, responder)),
            }
        }
        retry
    }

    /// Returns the failures with this attempt. One without an effect counts only if it could wait for everything.
    fn count_attempt(&self, is_answered: bool, may_have_effect: bool) -> Failures {
        let mut failures = self.failures;
        match may_have_effect || (self.batch.may_wait && self.batch.read_mark.is_none()) {
            true if is_answered => failures.count_failure(),
            true => failures.count_missing_reply(),
            false => {}
        }
        failures
    }

    /// Removes the requests that `group` has refused because of a move, and those without a result whose keys are known
    /// to have left it. With a refused read go those that are blocked. `reply` is `None` if it was lost.
    pub(crate) fn take_misrouted_requests(
        &mut self,
        (group, reply): (Member, Option<&BatchReply>),
        coordinator: &Coordinator,
    ) -> Vec<MisroutedRequest> {
        let has_foreign_key = reply.is_some_and(|reply| reply.has_foreign_key);
        let is_read_misrouted = |&index: &usize| {
            reply.is_none_or(|reply| reply.reads[index].is_none())
                && (has_foreign_key || coordinator.has_key_moved(group, &self.batch.keys[index]))
        };
        let is_commit_misrouted = |&index: &usize| match reply
            .and_then(|reply| reply.commits[index])
            .map(|answer| answer.reply)
        {
            None | Some(Reply::TimedOut) => {
                coordinator.has_commit_moved(group, &self.batch.commits[index])
            }
            Some(reply) => reply == Reply::Finished(Outcome::WRONG_GROUP),
        };
        let read_indices = self.reads.iter().map(|request| request.0);
        let read_indices = Vec::from_iter(read_indices.filter(is_read_misrouted));
        let commit_indices = self.commits.iter().map(|request| request.0);
        let commit_indices = Vec::from_iter(commit_indices.filter(is_commit_misrouted));
        if read_indices.is_empty() && commit_indices.is_empty() {
            return Vec::new();
        }
        let reads = self.extract_reads(self.failures, |index| read_indices.contains(&index));
        let commits = self.extract_commits(self.failures, |index| commit_indices.contains(&index));
        let reads = reads
            .batch
            .keys
            .into_iter()
            .zip(reads.reads)
            .map(|(key, request)| MisroutedRequest::Read(key, request.1));
        let commits = commits
            .batch
            .commits
            .into_iter()
            .zip(commits.commits)
            .map(|(commit, request)| MisroutedRequest::Commit(commit, request.1));
        reads.chain(commits).collect()
    }

    /// Removes the requests that would have had to wait, according to `reply`.
    pub(crate) fn take_blocked_requests(&mut self, reply: &BatchReply) -> VecDeque<Self> {
        self.may_have_committed |= reply.is_admitted;
        let mut retries = VecDeque::new();
        if reply.has_foreign_key {
            // `take_misrouted_requests` has removed the reads.
        } else if reply.read_mark.is_some() {
            // They wait for the same transactions, so a hot key costs no frame or message for each read.
            retries
                .push_back(self.extract_reads(self.failures, |index| reply.reads[index].is_none()));
            retries[0].batch.read_mark = reply.read_mark;
        } else {
            let failures = if reply.reads.len() == 1 {
                self.count_attempt(true, false)
            } else {
                self.failures
            };
            retries.extend(
                list_blocked_indices(&reply.reads)
                    .map(|blocked| self.extract_reads(failures, |index| index == blocked)),
            );
        }
        retries.extend(
            list_blocked_indices(&reply.commits)
                .map(|blocked| self.extract_commits(self.failures, |index| index == blocked)),
        );
        retries.retain(|retry| !retry.is_answered());
        retries
    }

    /// Removes the commits of [`BatchReply::prepared`], in its order.
    pub(crate) fn take_prepared_commits(&mut self, reply: &BatchReply) -> Self {
        self.extract_commits(self.failures, |index| {
            reply.commits[index].is_some_and(|answer| answer.reply == Reply::Prepared)
        })
    }

    /// Removes all requests. `reply` is `None` if it was lost.
    pub(crate) fn take_unanswered_requests(
        &mut self,
        reply: Option<&BatchReply>,
    ) -> VecDeque<Self> {
        let is_rejected = |index: usize| {
            let answer = reply.and_then(|reply| *reply.commits.get(index)?);
            answer.is_some_and(|answer| matches!(answer.reply, Reply::TimedOut | Reply::Busy))
        };
        let may_have_effect = !self.commits.iter().all(|request| is_rejected(request.0));
        let reads = self.extract_reads(self.count_attempt(reply.is_some(), false), |_| true);
        self.may_have_committed |= may_have_effect;
        let commits = self
            .extract_commits(self.count_attempt(reply.is_some(), may_have_effect), |_| {
                true
            });
        VecDeque::from_iter(
            [reads, commits]
                .into_iter()
                .filter(|retry| !retry.is_answered()),
        )
    }
}

fn list_blocked_indices<T>(answers: &[Option<T>]) -> impl Iterator<Item = usize> {
    (0..answers.len()).filter(|&index| answers[index].is_none())
}
