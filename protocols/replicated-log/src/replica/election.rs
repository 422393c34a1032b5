//! Terms, votes and the timers that start elections.

use super::{Backlog, CatchUp};
use crate::Replica;
use crate::messages::{Ballot, Term};
use pavane::prelude::*;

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

    pub(crate) fn has_leader(&self) -> bool {
        self.leader_timer.is_set()
    }

    /// Presumes that the current term has a live leader for the next `election_timeout`.
    pub(super) fn trust_leader(&mut self, context: &mut Context) {
        self.set_leader_timer(self.election_timeout, context);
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

    pub(crate) fn suspect_leader(&mut self, context: &mut Context) {
        self.leader_timer.cancel();
        let delay = context.draw_duration(Duration::ZERO, self.election_jitter);
        self.election_timer.set(delay, context);
        // A voting replica tries an ordinary election first.
        let extra_delay = self.election_timeout * u32::from(self.is_voting());
        self.recovery_timer.set(delay + extra_delay, context);
        self.report_status(context);
    }

    pub(crate) fn draw_retry_delay(&self, context: &Context) -> Duration {
        context.draw_duration(
            self.heartbeat_interval,
            self.heartbeat_interval + self.election_jitter,
        )
    }

    pub(crate) fn create_ballot(&self) -> Ballot {
        Ballot {
            term: *self.term + 1,
            last: self.get_last(),
        }
    }

    fn can_vote(&self, ballot: Ballot) -> bool {
        ballot.term > *self.term && ballot.last >= self.get_last()
    }

    /// Replies if this replica would vote for `ballot`, and has no leader.
    pub(crate) fn grant_pre_vote(&mut self, ballot: Ballot, context: &mut Context) -> Option<()> {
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

    /// Whether no term and no leader has appeared since the pre-vote for `ballot` began.
    pub(crate) fn can_campaign(&self, ballot: Ballot) -> bool {
        ballot.term > *self.term && !self.has_leader()
    }

    /// Votes for this replica, and returns the ballot with the present end of its log.
    pub(crate) fn begin_campaign(&mut self, ballot: Ballot, context: &mut Context) -> Ballot {
        self.observe_term(ballot.term);
        // A split vote is retried early. Replicas that voted for this one refuse the retry.
        self.set_leader_timer(self.heartbeat_interval, context);
        Ballot {
            last: self.get_last(),
            ..ballot
        }
    }

    /// Replies if this replica votes for `ballot`. The candidate has voted in `begin_campaign`.
    pub(crate) fn grant_vote(
        &mut self,
        ballot: Ballot,
        candidate: Member,
        context: &mut Context,
    ) -> Option<()> {
        if candidate == context.get_member() {
            return Some(());
        }
        self.can_vote(ballot).then(|| {
            self.observe_term(ballot.term);
            self.trust_leader(context);
        })
    }

    pub(crate) fn record_election(&mut self, context: &mut Context) {
        self.is_elected = true;
        self.trust_leader(context);
    }
}
