//! How the requests to which a batch gave no result form further batches.
//!
//! Requests that have lost a message stay together, so a failover costs a message for each batch. Those
//! that a shard has blocked continue alone, so that none waits for another's lock. A retry has either reads
//! or commits, and merges no reads.

use crate::batch::Requests;
use crate::rerouting::MisroutedRequest;
use crate::{CommitResponse, ReadResponse};
use pavane::{Member, Responder};
use std::{collections::VecDeque, mem::take};
use two_phase_commit::{
    Batch, BatchReply, Coordinator, Failures, MIN_LARGE_VALUE_BYTES, Outcome, Reply,
};

/// The large values that a reply gives to the merged reads of a batch, beyond the first read of each key.
const MAX_COPIED_BYTES: usize = 64 << 10;

impl Requests {
    /// Returns a retry of `reads` and `commits`, which were removed from `self`, that follows `failures`.
    fn create_retry(
        &self,
        failures: Failures,
        reads: impl IntoIterator<Item = (usize, Responder<ReadResponse>)>,
        commits: impl IntoIterator<Item = (usize, Responder<CommitResponse>)>,
    ) -> Self {
        let mut retry = Self {
            batch: Batch::create_waiting(failures),
            failures,
            may_have_committed: self.may_have_committed,
            ..Self::default()
        };
        for (index, responder) in reads {
            retry.add_read(self.batch.keys.get_encoding(index), responder);
        }
        for (index, responder) in commits {
            retry.add_commit(self.batch.commits.get_encoding(index), responder);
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
        let (keys, commits) = (&self.batch.keys, &self.batch.commits);
        let has_foreign_key = reply.is_some_and(|reply| reply.has_foreign_key);
        let is_read_misrouted = |index: usize| {
            reply.is_none_or(|reply| reply.reads[index].is_none())
                && (has_foreign_key || coordinator.has_key_moved(group, keys.get_view(index)))
        };
        let is_commit_misrouted = |index: usize| match reply
            .and_then(|reply| reply.commits[index])
            .map(|answer| answer.reply)
        {
            None | Some(Reply::TimedOut) => {
                !coordinator.moved_shards.is_empty()
                    && coordinator.has_commit_moved(group, &commits.decode_item(index))
            }
            Some(reply) => reply == Reply::Finished(Outcome::WRONG_GROUP),
        };
        let reads = take_selected(&mut self.reads, is_read_misrouted).into_iter();
        let reads = reads
            .map(|(index, responder)| MisroutedRequest::Read(keys.decode_item(index), responder));
        let commits = (take_selected(&mut self.commits, is_commit_misrouted).into_iter()).map(
            |(index, responder)| MisroutedRequest::Commit(commits.decode_item(index), responder),
        );
        reads.chain(commits).collect()
    }

    /// Removes the requests that would have had to wait, according to `reply`.
    pub(crate) fn take_blocked_requests(&mut self, reply: &BatchReply) -> VecDeque<Self> {
        self.may_have_committed |= reply.is_admitted;
        let mut retries = VecDeque::new();
        let reads = take_selected(&mut self.reads, |index| reply.reads[index].is_none());
        if reply.read_mark.is_some() && !reads.is_empty() {
            // They wait for the same transactions, so a hot key costs no frame or message for each read.
            retries.push_back(self.create_retry(self.failures, reads, []));
            retries[0].batch.read_mark = reply.read_mark;
        } else {
            let failures = match reply.reads.len() {
                1 => self.count_attempt(true, false),
                _ => self.failures,
            };
            retries.extend(
                reads
                    .into_iter()
                    .map(|read| self.create_retry(failures, [read], [])),
            );
        }
        let commits = take_selected(&mut self.commits, |index| reply.commits[index].is_none());
        retries.extend(
            commits
                .into_iter()
                .map(|commit| self.create_retry(self.failures, [], [commit])),
        );
        retries.extend(self.take_excess_reads(reply));
        retries
    }

    /// Removes the merged reads beyond [`MAX_COPIED_BYTES`], so that the shard's limits on large values apply to them.
    fn take_excess_reads(&mut self, reply: &BatchReply) -> Option<Self> {
        if self.reads.len() <= 1 || reply.values.len() < MIN_LARGE_VALUE_BYTES {
            return None;
        }
        let (mut next_index, mut copied_bytes) = (0, 0);
        let reads = take_selected(&mut self.reads, |index| {
            // The first reads of the keys are in the order of the keys.
            if index >= next_index {
                next_index = index + 1;
                return false;
            }
            let value = (reply.reads[index].as_ref()).and_then(|result| reply.get_value(result));
            let large_value = value.filter(|value| value.len() >= MIN_LARGE_VALUE_BYTES);
            copied_bytes += large_value.map_or(0, <[u8]>::len);
            large_value.is_some() && copied_bytes > MAX_COPIED_BYTES
        });
        (!reads.is_empty()).then(|| self.create_retry(self.failures, reads, []))
    }

    /// Removes the commits of [`BatchReply::prepared`], in its order.
    pub(crate) fn take_prepared_commits(&mut self, reply: &BatchReply) -> Self {
        let commits = take_selected(&mut self.commits, |index| {
            reply.commits[index].is_some_and(|answer| answer.reply == Reply::Prepared)
        });
        self.create_retry(self.failures, [], commits)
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
        let (reads, commits) = (take(&mut self.reads), take(&mut self.commits));
        let reads = self.create_retry(self.count_attempt(reply.is_some(), false), reads, []);
        self.may_have_committed |= may_have_effect;
        let commits = self.create_retry(
            self.count_attempt(reply.is_some(), may_have_effect),
            [],
            commits,
        );
        VecDeque::from_iter(
            [reads, commits]
                .into_iter()
                .filter(|retry| !retry.is_answered()),
        )
    }
}

/// Removes the `requests` whose indices are selected.
#[inline]
fn take_selected<T>(
    requests: &mut Vec<(usize, T)>,
    mut is_selected: impl FnMut(usize) -> bool,
) -> Vec<(usize, T)> {
    Vec::from_iter(requests.extract_if(.., |request| is_selected(request.0)))
}
