//! Terms, votes and the timers that start elections.

use super::{Backlog, CatchUp, PullBackoff};
use crate::Replica;
use crate::messages::{Ballot, DiskReport, EntryId, RecoveryProposal, Term, VoteRequest};
use pavane::prelude::*;

const MAX_BACKOFF_EXPONENT: u64 = 3;
/// With more unapplied entries, a successor would prolong the pause of a transfer.
const MAX_SUCCESSOR_UNAPPLIED_COUNT: u64 = 32;

/// The value of `election_rank` that stands for the node's rank in the placement.
pub const PLACEMENT_RANK: u32 = u32::MAX;

/// Returns this node's rank under the parameter `election_rank`, and the number of distinct ranks.
pub fn find_rank(election_rank: u32, context: &Context) -> (u32, u32) {
    match election_rank {
        PLACEMENT_RANK => context
            .get_rank()
            .map_or((0, 1), |rank| (rank, context.get_group_size() as u32)),
        rank => (rank, 1),
    }
}

impl Replica {
    /// Adopts `term` if it is higher, and drops the state that belongs to the previous one.
    pub(super) fn observe_term(&mut self, term: Term) {
        if term > *self.term {
            self.term.set(term);
            (self.is_elected, self.is_needed_as_successor) = (false, false);
            self.leader = None;
            self.adoption = None;
            self.catch_up = CatchUp::Idle;
            self.backlog = Backlog::default();
            self.pull_backoff = PullBackoff::default();
        }
    }

    /// Doubles `duration` for each earlier term that has ended without an entry. If a sync takes
    /// longer than the delays, it releases the pre-votes of all candidates at once, and they split
    /// every vote.
    fn apply_backoff(&self, duration: Duration) -> Duration {
        duration * (1 << self.count_failed_terms().min(MAX_BACKOFF_EXPONENT))
    }

    fn count_failed_terms(&self) -> u64 {
        self.term.saturating_sub(self.get_last().term + 1)
    }

    pub(crate) fn has_leader(&self) -> bool {
        self.leader_timer.is_set()
    }

    /// Presumes that the current term has a live leader for the next `election_timeout`.
    pub(super) fn trust_leader(&mut self, context: &mut Context) {
        // A leader sends nothing while it migrates its role, and each successor would start again.
        let start_delay = context.get_port().get_start_delay();
        self.set_leader_timer(self.election_timeout + start_delay, context);
        self.schedule_election(self.election_timeout + start_delay, context);
        if self.has_leader() {
            self.grace_timer.set(self.election_timeout * 2 / 3, context);
        }
    }

    /// Returns false if it trusts the leader for another `election_timeout` instead.
    pub(crate) fn begin_grace_period(&mut self, context: &mut Context) -> bool {
        // Heartbeats wait behind a long append. A leader without a majority sends only its window of those.
        let max_age = self.election_timeout / 2;
        if (self.leader).is_some_and(|leader| context.is_receiving_from(leader, max_age)) {
            self.trust_leader(context);
            return false;
        }
        let timeout = self.election_timeout / 3 + context.get_port().get_start_delay();
        self.set_leader_timer(timeout, context);
        self.schedule_election(timeout, context);
        true
    }

    /// Handles an append of `leader`. If the leader `is_stalled` although this replica answers it
    /// at once, it may be unable to receive, so its append does not delay an election.
    pub(super) fn observe_leader(
        &mut self,
        leader: Member,
        is_stalled: bool,
        context: &mut Context,
    ) {
        let is_replica_slow = || {
            self.catch_up != CatchUp::Idle || context.get_sync_delay() > self.heartbeat_interval / 2
        };
        if !is_stalled || is_replica_slow() {
            self.trust_leader(context);
            self.leader = self.has_leader().then_some(leader);
        } else if self.is_elected {
            // This write measures the disk. If all disks have stalled, the leader must not step down.
            // Unlike `set`, a mutable borrow logs an unchanged value.
            let _: &mut Term = &mut self.term;
        }
    }

    pub(crate) fn is_leader_disconnected(&self, context: &Context) -> bool {
        self.has_leader()
            && self
                .leader
                .is_some_and(|leader| context.is_disconnected(leader))
    }

    /// Whether this replica could serve at once as the successor of the leader of `term`.
    /// If the request `is_urgent`, a rebuild continues at full speed.
    pub(crate) fn prepare_to_lead(
        &mut self,
        (term, is_urgent): (Term, bool),
        context: &Context,
    ) -> bool {
        let is_role_current = self.commit_index
            <= context.get_port().get_applied_index() + MAX_SUCCESSOR_UNAPPLIED_COUNT;
        self.is_needed_as_successor = is_urgent && !is_role_current;
        *self.term == term
            && self.is_voting()
            && self.catch_up == CatchUp::Idle
            && is_role_current
            && self.can_read_log(context)
            && !context.is_stopping()
            && !self.is_witness
    }

    /// Whether this replica could have sent `nomination` as its own request for votes. It may know
    /// a later epoch, whose leader has committed nothing.
    pub(crate) fn can_accept_nomination(&self, nomination: &VoteRequest) -> bool {
        let ballot = Ballot {
            epoch: nomination.ballot.epoch,
            ..self.create_ballot()
        };
        self.is_voting() && *nomination == self.create_vote_request(ballot)
    }

    pub(crate) fn suspect_leader(&mut self, context: &mut Context) {
        self.leader_timer.cancel();
        self.grace_timer.cancel();
        self.schedule_election(Duration::ZERO, context);
        self.report_status(context);
    }

    fn set_leader_timer(&mut self, timeout: Duration, context: &mut Context) {
        let had_leader = self.has_leader();
        self.deferral_count = 0;
        self.grace_timer.cancel();
        if !self.always_suspect_leader.0 {
            self.leader_timer.set(timeout, context);
        }
        if !had_leader {
            self.report_status(context);
        }
    }

    fn schedule_election(&mut self, least_delay: Duration, context: &mut Context) {
        [self.election_timer, self.recovery_timer] =
            Timer::create_timers(self, context, move |replica, context| {
                let delay = least_delay + replica.apply_backoff(replica.draw_jitter(context));
                // A voting replica tries an ordinary election first.
                let extra_delay = replica.election_timeout * u32::from(replica.is_voting());
                [delay, delay + extra_delay]
            });
    }

    pub(crate) fn draw_retry_delay(&self, context: &Context) -> Duration {
        self.heartbeat_interval + self.draw_jitter(context)
    }

    /// A recovery succeeds for the first candidate after the last replica has started, so the
    /// replica of rank 0 must try far more often than the others.
    pub(crate) fn draw_recovery_delay(&self, context: &Context) -> Duration {
        self.draw_retry_delay(context) * self.get_recovery_delay_factor(context)
    }

    pub(super) fn get_recovery_delay_factor(&self, context: &Context) -> u32 {
        let (rank, _) = find_rank(self.election_rank, context);
        if rank == 0 { 1 } else { 6 }
    }

    fn draw_jitter(&self, context: &Context) -> Duration {
        let (rank, rank_count) = find_rank(self.election_rank, context);
        let part = self.election_jitter / rank_count;
        // The rest of the part separates this replica's election from that of the next rank.
        let range = if rank_count > 1 { part / 4 } else { part };
        context.draw_duration(part * rank, part * rank + range)
    }

    pub(crate) fn create_ballot(&self) -> Ballot {
        Ballot {
            term: *self.term + 1,
            last: self.get_last(),
            epoch: self.epoch,
        }
    }

    /// A replica that campaigned again and again without a majority would postpone every recovery, and
    /// its term would stay above that of a voter with a longer log. A scenario only postpones this rule.
    pub(crate) fn needs_pre_vote(&self, context: &Context) -> bool {
        self.is_witness
            || !self.can_read_log(context)
            || self.use_pre_vote
            || !self.always_suspect_leader.0 && !self.has_current_entry()
            || self.always_suspect_leader.0 && self.count_failed_terms() >= MAX_BACKOFF_EXPONENT
    }

    fn can_vote(&self, ballot: Ballot) -> bool {
        ballot.term > *self.term && ballot.last >= self.get_last()
    }

    /// Replies if this replica would grant `request`, and has no leader. A witness also replies if its log is longer
    /// than the candidate's, and then with the end of that log.
    pub(crate) fn grant_pre_vote(
        &mut self,
        request: VoteRequest,
        context: &mut Context,
    ) -> Option<Max<EntryId>> {
        let mut ballot = self.accept_vote_request(&request, context)?;
        if ballot.last.index > 0 {
            self.observe_bootstrap(context);
        }
        // A candidate whose own term is higher ignores the present leader, so only an election
        // can bring it back. Term 0 is kept for `observe_bootstrap`.
        let candidate_term = ballot.term - 1;
        if candidate_term > *self.term && !self.is_awaiting_bootstrap(context) {
            self.observe_term(candidate_term);
            if self.has_leader() {
                self.suspect_leader(context);
            }
        }
        if !self.verify_admissions(&request, context) {
            return None;
        }
        let mut witness_end = EntryId::default();
        if self.is_witness && self.get_last() > ballot.last {
            (witness_end, ballot.last) = (self.get_last(), self.get_last());
        }
        (self.can_vote(ballot) && !self.has_leader()).then_some(Max(witness_end))
    }

    /// Like [`Self::grant_pre_vote`]. A recovery needs every replica, so the one of rank 0 is running,
    /// and is preferred unless its log is shorter. Otherwise the machines that start first would lead.
    pub(crate) fn grant_recovery(
        &mut self,
        proposal: RecoveryProposal,
        candidate: Member,
        context: &mut Context,
    ) -> Option<DiskReport> {
        let (rank, rank_count) = find_rank(self.election_rank, context);
        let is_preferred = rank == 0
            && rank_count > 1
            && candidate != context.get_member()
            // In term 0 it could not win against a replica with a term.
            && !(self.is_awaiting_bootstrap(context) && proposal.request.ballot.term > 1)
            && proposal.request.ballot.last <= self.get_last();
        let Max(witness_end) = self.grant_pre_vote(proposal.request.clone(), context)?;
        self.end_late_restore(proposal.followed_time_ms);
        self.detect_outdated_disk(&proposal.stored_commits, context);
        self.pull_from_candidate(&proposal);
        Some(self.create_disk_report(&proposal, is_preferred, witness_end, context))
    }

    /// Whether no term, leader or entry has appeared since the pre-vote for `ballot` began.
    /// The pre-vote of a witness or of a damaged log only announces its term.
    pub(crate) fn can_campaign(&self, ballot: Ballot, context: &Context) -> bool {
        ballot.term > *self.term
            && !self.has_leader()
            && self.can_read_log(context)
            && ballot.last == self.get_last()
            && !self.is_witness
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
        let ballot = self.accept_vote_request(&request, context)?;
        if !self.verify_admissions(&request, context) {
            return None;
        }
        if candidate == context.get_member() {
            self.record_restored_vote();
            return Some(());
        }
        self.can_vote(ballot).then(|| {
            self.observe_term(ballot.term);
            self.record_restored_vote();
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
