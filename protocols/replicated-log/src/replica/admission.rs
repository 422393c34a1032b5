//! Which process of each member may vote (journal/bugs/superseded-process-votes.md).
//!
//! A member may get another machine without a move, while its former process keeps running or its former disk keeps a
//! restart proof. So each rejoin and recovery is an *admission*, which ends the votes of the member's earlier processes.
//!
//! Admissions travel like generations, with every ballot and every entry. A majority of the other members has stored an
//! admission before its process votes: with the entry that admits it, or with their votes in `recover`. They refuse each
//! earlier leader, and each candidate that lacks it. So a quorum that includes an earlier process has told it of the admission.

use crate::Replica;
use crate::messages::{EntryId, Epoch, Generations, Term, VoteRequest};
use crate::replica::VotingStatus;
use pavane::prelude::*;

/// The latest known admission of each member: the entry of a rejoin, or index 0 in the term of a recovery.
/// A replica votes only while its own entry is the one that admitted it.
#[pavane::data]
#[derive(Default)]
pub struct Admissions(MemberMap<EntryId>);

impl Admissions {
    pub(crate) fn new(member: Member, entry: EntryId) -> Self {
        Self(MemberMap::from_iter([(member, entry)]))
    }

    pub(crate) fn get_entry(&self, member: Member) -> EntryId {
        self.0.get(member).copied().unwrap_or_default()
    }

    /// Returns the admissions that are later than those of `other`.
    fn subtract_admissions(&self, other: &Self) -> Self {
        let mut later = self.clone();
        (later.0).retain(|member, entry| *entry > other.get_entry(member));
        later
    }

    /// Whether no admission of `other` is later than that of this map.
    fn includes_admissions(&self, other: &Self) -> bool {
        (other
            .0
            .select_members(|member, entry| *entry > self.get_entry(member)))
        .is_empty()
    }
}

impl Join for Admissions {
    fn join(mut self, other: Self) -> Self {
        self.0
            .merge(&other.0, |known, &other| *known = other.max(*known));
        self
    }
}

/// Equal in the requests of one process until it is admitted, so that a retry does not supersede it.
pub type JoinerId = (RecoveryId, u32);

/// The process that asks for an admission.
#[pavane::data]
pub struct Joiner {
    pub member: Member,
    pub id: JoinerId,
    /// Only the leader of this term answers.
    pub term: Term,
    /// The latest admission of `member` that the process knows.
    pub previous_admission: EntryId,
}

/// What `rejoin` sends to the leader.
pub type AdmissionRequest = (Generations, Option<Joiner>);

/// The requests of this process for an admission.
#[pavane::data]
#[derive(Default)]
pub struct RejoinHistory {
    /// The latest term in which a request may still cause an admission, or 0.
    pending_term: Term,
    pub(crate) admission_count: u32,
    /// The term of the admission that this process has lost, until it takes part in another one.
    pub(crate) revoked_term: Option<Term>,
}

impl Replica {
    /// Only a single replica, and a scenario or simulation without restart proofs, has no `continuity_id`.
    fn tracks_admissions(&self) -> bool {
        self.continuity_id.is_some()
    }

    pub(crate) fn create_admission_request(&mut self, context: &Context) -> AdmissionRequest {
        let member = context.get_member();
        let joiner = self.tracks_admissions().then(|| {
            self.rejoin_history.pending_term = *self.term;
            Joiner {
                member,
                id: (self.boot_id, self.rejoin_history.admission_count),
                term: *self.term,
                previous_admission: self.admissions.get_entry(member),
            }
        });
        ((*self.generations).clone(), joiner)
    }

    /// Handles the reply to a request, whose leader has committed `entry` as the admission of this process.
    /// The request had `admission_count` in its id. One with a later id may be about to cause a later admission.
    pub(crate) fn end_rejoin(
        &mut self,
        admission_count: u32,
        entry: EntryId,
        context: &mut Context,
    ) {
        if admission_count != self.rejoin_history.admission_count {
            return;
        }
        if self.tracks_admissions() && self.can_be_admitted(entry, context) {
            self.learn_admissions(&Admissions::new(context.get_member(), entry), context);
            let history = &mut self.rejoin_history;
            history.admission_count += 1;
            history.revoked_term = None;
            if entry.term == history.pending_term {
                history.pending_term = 0;
            }
        }
        self.admit(entry, context);
    }

    /// Whether this replica is joining, and knows no admission of its member after `entry`.
    pub(super) fn can_be_admitted(&self, entry: EntryId, context: &Context) -> bool {
        self.voting_status == VotingStatus::Joining
            && self.admissions.get_entry(context.get_member()) <= entry
    }

    /// Stores the `admissions` of a message, and returns false if one of them has ended the votes of this process.
    /// It omits those after `term`, so that any recovery with this disk supersedes the stored ones.
    pub(super) fn learn_admissions(
        &mut self,
        admissions: &Admissions,
        context: &mut Context,
    ) -> bool {
        if self.admissions.includes_admissions(admissions) {
            return true;
        }
        let entry = admissions.get_entry(context.get_member());
        let is_revoked = entry > self.admissions.get_entry(context.get_member())
            && self.revoke_admission(entry, context);
        let mut storable = admissions.clone();
        storable.0.retain(|_, entry| entry.term <= *self.term);
        self.admissions
            .set(storable.join((*self.admissions).clone()));
        !is_revoked
    }

    /// Stores the admissions of `request`, and returns whether this process may answer it. Otherwise it is
    /// superseded, or the sender could count the answer of a superseded process.
    pub(super) fn verify_admissions(
        &mut self,
        request: &VoteRequest,
        context: &mut Context,
    ) -> bool {
        self.learn_admissions(&request.admissions, context)
            && self.voting_status != VotingStatus::Superseded
            && request.admissions.includes_admissions(&self.admissions)
    }

    /// Handles the later admission `entry` of this member, and returns whether this process was admitted.
    fn revoke_admission(&mut self, entry: EntryId, context: &mut Context) -> bool {
        let was_admitted = self.is_admitted();
        // A failed recovery and a late request of this process have admitted no other one.
        if was_admitted && entry.index > 0 && entry.term > self.rejoin_history.pending_term {
            self.stop_as_superseded(context);
        } else if was_admitted {
            let own_entry = self.admissions.get_entry(context.get_member());
            self.rejoin_history.revoked_term = Some(own_entry.term);
        }
        self.require_rejoin(context);
        was_admitted
    }

    /// If it rejoined, two running processes would supersede each other without end.
    fn stop_as_superseded(&mut self, context: &mut Context) {
        self.voting_status = VotingStatus::Superseded;
        self.has_lost_log.set(true);
        context.announce_supersession();
    }

    /// Handles an append of `epoch`. A recovery that is not partial needs the vote of each member, so one that has succeeded
    /// without this process, after its admission, has admitted another one.
    pub(super) fn detect_recovered_successor(&mut self, epoch: Epoch, context: &mut Context) {
        let is_partial = epoch.previous.term == epoch.term;
        let revoked_term = self.rejoin_history.revoked_term;
        if self.voting_status == VotingStatus::Joining
            && !is_partial
            && revoked_term.is_some_and(|term| term < epoch.term)
        {
            self.stop_as_superseded(context);
            self.report_status(context);
        }
    }

    /// Answers the `resume` of `member` with the admissions that are later than those in its request, unless this disk may
    /// have lost one or is superseded. The answers of a healthy group are equal, so the checker only counts them.
    pub(crate) fn answer_resumption(
        &mut self,
        member: Member,
        admissions: Admissions,
        context: &mut Context,
    ) -> Option<(Max<EntryId>, Admissions)> {
        if self.is_voting() || self.is_resuming() {
            self.learn_admissions(&admissions, context);
        }
        (self.is_voting() || self.is_resuming()).then(|| {
            let commit = self.stored_commits.get(member).copied().unwrap_or_default();
            (
                Max(commit),
                self.admissions.subtract_admissions(&admissions),
            )
        })
    }

    /// Like `grant_vote`. The votes precede the admissions of a recovery, so each stores those of all members.
    /// This replica then waits for its own, since another process of its member may have been admitted after the pre-vote.
    pub(crate) fn grant_recovery_vote(
        &mut self,
        request: VoteRequest,
        candidate: Member,
        context: &mut Context,
    ) -> Option<()> {
        let term = request.ballot.term;
        self.grant_vote(request, candidate, context)?;
        if self.tracks_admissions() {
            let entries = (context.list_group()).map_members(|_| EntryId { term, index: 0 });
            self.learn_admissions(&Admissions(entries), context);
            self.rejoin_history.revoked_term = None;
        }
        Some(())
    }
}
