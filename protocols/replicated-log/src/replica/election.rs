//! Terms, votes and the timers that start elections.

use super::{Backlog, CatchUp};
use crate::Replica;
use crate::messages::{Ballot, DiskReport, Term, VoteRequest};
use pavane::prelude::*;

const MAX_BACKOFF_EXPONENT: u64 = 3;

impl Replica {
    /// Adopts `term` if it is higher, and drops the state that belongs to the previous one.
    pub(super) fn observe_term(&mut self, term: Term) {
        if term > *self.term {
            self.term.set(term);
            self.is_elected = false;
            self.catch_up = CatchUp::Idle;
            self.backlog = Backlog::default();
        }
    }

    /// Doubles `duration` for each earlier term that has ended without an entry. If a sync takes
    /// longer than the delays, it releases the pre-votes of all candidates at once, and they split
    /// every vote.
    fn apply_backoff(&self, duration: Duration) -> Duration {
        let failed_term_count = self.term.saturating_sub(self.get_last().term + 1);
        duration * (1 << failed_term_count.min(MAX_BACKOFF_EXPONENT))
    }

    pub(crate) fn has_leader(&self) -> bool {
        self.leader_timer.is_set()
    }

    /// Presumes that the current term has a live leader for the next `election_timeout`.
    pub(super) fn trust_leader(&mut self, context: &mut Context) {
        self.set_leader_timer(self.election_timeout, context);
        self.schedule_election(self.election_timeout, context);
    }

    pub(crate) fn suspect_leader(&mut self, context: &mut Context) {
        self.leader_timer.cancel();
        self.schedule_election(Duration::ZERO, context);
        self.report_status(context);
    }

    fn set_leader_timer(&mut self, timeout: Duration, context: &mut Context) {
        let had_leader = self.has_leader();
        if !self.always_suspect_leader {
            self.leader_timer.set(timeout, context);
        }
        if !had_leader {
            self.report_status(context);
        }
    }

    fn schedule_election(&mut self, least_delay: Duration, context: &Context) {
        let delay = least_delay + self.apply_backoff(self.draw_jitter(context));
        self.election_timer.set(delay, context);
        // A voting replica tries an ordinary election first.
        let extra_delay = self.election_timeout * u32::from(self.is_voting());
        self.recovery_timer.set(delay + extra_delay, context);
    }

    pub(crate) fn draw_retry_delay(&self, context: &Context) -> Duration {
        self.heartbeat_interval + self.draw_jitter(context)
    }

    /// A recovery succeeds for the first candidate after the last replica has started, so the
    /// replica of rank 0 must try far more often than the others.
    pub(crate) fn draw_recovery_delay(&self, context: &Context) -> Duration {
        self.draw_retry_delay(context) * if self.election_rank == 0 { 1 } else { 6 }
    }

    fn draw_jitter(&self, context: &Context) -> Duration {
        let part = self.election_jitter / self.election_rank_count.max(1);
        context.draw_duration(part * self.election_rank, part * (self.election_rank + 1))
    }

    pub(crate) fn create_ballot(&self) -> Ballot {
        Ballot {
            term: *self.term + 1,
            last: self.get_last(),
            epoch: self.epoch,
        }
    }

    fn can_vote(&self, ballot: Ballot) -> bool {
        ballot.term > *self.term && ballot.last >= self.get_last()
    }

    /// Replies if this replica would grant `request`, and has no leader.
    pub(crate) fn grant_pre_vote(
        &mut self,
        request: VoteRequest,
        context: &mut Context,
    ) -> Option<()> {
        let ballot = self.accept_vote_request(request, context)?;
        // A candidate whose own term is higher ignores the present leader, so only an election
        // can bring it back.
        let candidate_term = ballot.term - 1;
        if candidate_term > *self.term {
            self.observe_term(candidate_term);
            if self.has_leader() {
                self.suspect_leader(context);
            }
        }
        (self.can_vote(ballot) && !self.has_leader()).then_some(())
    }

    /// Like [`Self::grant_pre_vote`]. A recovery needs every replica, so the one of rank 0 is running,
    /// and it yields only to a longer log. Otherwise the machines that start first would lead.
    pub(crate) fn grant_recovery(
        &mut self,
        request: VoteRequest,
        candidate: Member,
        context: &mut Context,
    ) -> Option<DiskReport> {
        let is_preferred = self.election_rank == 0
            && self.election_rank_count > 1
            && candidate != context.get_member()
            && request.ballot.last <= self.get_last();
        self.grant_pre_vote(request, context)
            .filter(|()| !is_preferred)
            .map(|()| self.create_disk_report())
    }

    /// Whether no term, leader or entry has appeared since the pre-vote for `ballot` began.
    pub(crate) fn can_campaign(&self, ballot: Ballot) -> bool {
        ballot.term > *self.term && !self.has_leader() && ballot.last == self.get_last()
    }

    /// Votes for this replica, and returns the ballot with the present end of its log.
    pub(crate) fn begin_campaign(&mut self, ballot: Ballot, context: &mut Context) -> Ballot {
        self.observe_term(ballot.term);
        // A split vote is retried early. Replicas that voted for this one refuse the retry.
        let timeout = self.apply_backoff(self.heartbeat_interval);
        self.set_leader_timer(timeout, context);
        self.schedule_election(timeout, context);
        Ballot {
            last: self.get_last(),
            ..ballot
        }
    }

    /// Replies if this replica grants `request`. The candidate has voted in `begin_campaign`.
    pub(crate) fn grant_vote(
        &mut self,
        request: VoteRequest,
        candidate: Member,
        context: &mut Context,
    ) -> Option<()> {
        let ballot = self.accept_vote_request(request, context)?;
        if candidate == context.get_member() {
            return Some(());
        }
        self.can_vote(ballot).then(|| {
            self.observe_term(ballot.term);
            self.epoch = self.epoch.max(ballot.epoch);
            let timeout = self.apply_backoff(self.election_timeout);
            self.set_leader_timer(timeout, context);
            // The vote leaves only after a sync, and the candidate needs time to use it.
            self.schedule_election(2 * timeout, context);
        })
    }

    pub(crate) fn record_election(&mut self, context: &mut Context) {
        self.is_elected = true;
        self.trust_leader(context);
    }
}
