//! Which disk of each member has voted last (journal/restart-proof.md).
//!
//! A restart proof covers one machine, and the member may have run on another since. A disk therefore votes only after a
//! majority of the other replicas has stored the entry that admitted it, and it resumes only if they know no later one.

use crate::Replica;
use crate::messages::{EntryId, VoteRequest};
use crate::replica::VotingStatus;
use pavane::prelude::*;

/// The latest known entry with which a rejoin or a recovery has admitted each member.
#[pavane::data]
#[derive(Default)]
pub struct Admissions(MemberMap<EntryId>);

impl Admissions {
    fn new(member: Member, entry: EntryId) -> Self {
        Self(MemberMap::from_iter([(member, entry)]))
    }

    pub(crate) fn get_entry(&self, member: Member) -> EntryId {
        self.0.get(member).copied().unwrap_or_default()
    }
}

impl Join for Admissions {
    fn join(mut self, other: Self) -> Self {
        self.0
            .merge(&other.0, |known, &other| *known = other.max(*known));
        self
    }
}

/// What some replicas have stored about admissions.
#[pavane::data]
pub struct AdmissionReport {
    known: Admissions,
    /// Each responder's entry for itself.
    responders: Admissions,
}

impl Join for AdmissionReport {
    fn join(self, other: Self) -> Self {
        Self {
            known: self.known.join(other.known),
            responders: self.responders.join(other.responders),
        }
    }
}

impl Replica {
    /// Only a scenario or simulation without restart proofs has no `continuity_id`.
    pub(crate) fn must_register_admission(&self) -> bool {
        self.continuity_id.is_some() && self.voting_status == VotingStatus::Joining
    }

    pub(crate) fn propose_admission(&self, entry: EntryId, context: &Context) -> Admissions {
        Admissions::new(context.get_member(), entry).join((*self.admissions).clone())
    }

    /// Returns whether it has stored all of `admissions`. It omits those after `term`, so that any recovery
    /// with this disk supersedes the stored ones. Only a voting replica knows that its own disk is the latest.
    pub(super) fn store_admissions(
        &mut self,
        mut admissions: Admissions,
        context: &Context,
    ) -> bool {
        let entry_count = admissions.0.len();
        admissions.0.retain(|_, entry| entry.term <= *self.term);
        let is_complete = admissions.0.len() == entry_count;
        if !self.is_voting() {
            admissions.0.remove(context.get_member());
        }
        self.admissions
            .set(admissions.join((*self.admissions).clone()));
        is_complete
    }

    fn create_admission_report(&self, context: &Context) -> AdmissionReport {
        let member = context.get_member();
        AdmissionReport {
            known: (*self.admissions).clone(),
            responders: Admissions::new(member, self.admissions.get_entry(member)),
        }
    }

    /// Answers a joiner, unless this replica has not reached the term of its admission.
    pub(crate) fn register_admission(
        &mut self,
        admissions: Admissions,
        context: &Context,
    ) -> Option<AdmissionReport> {
        (self.is_voting() && self.store_admissions(admissions, context))
            .then(|| self.create_admission_report(context))
    }

    /// Answers the `resume` of `member` with the admissions that are later than those in its request, unless this disk may
    /// have lost one or is superseded. The answers of a healthy group are equal, so the checker only counts them.
    pub(crate) fn answer_resumption(
        &mut self,
        member: Member,
        admissions: Admissions,
        context: &Context,
    ) -> Option<(Max<EntryId>, Admissions)> {
        if !self.is_voting() && !self.is_resuming() {
            return None;
        }
        self.store_admissions(admissions.clone(), context);
        (!self.is_superseded(&admissions, context)).then(|| {
            let mut later = (*self.admissions).clone();
            (later.0).retain(|member, entry| *entry > admissions.get_entry(member));
            let commit = self.stored_commits.get(member).copied().unwrap_or_default();
            (Max(commit), later)
        })
    }

    /// Whether `admissions` has another disk of this member that was admitted after this one.
    pub(super) fn is_superseded(&self, admissions: &Admissions, context: &Context) -> bool {
        let member = context.get_member();
        admissions.get_entry(member) > self.admissions.get_entry(member)
    }

    /// Stores what `report` knows. Returns `None` if a responder's disk is superseded, and otherwise whether it has stored all.
    fn accept_admission_report(
        &mut self,
        report: AdmissionReport,
        context: &Context,
    ) -> Option<bool> {
        let known = report.known.join((*self.admissions).clone());
        let superseded_members =
            (report.responders.0).select_members(|member, entry| *entry < known.get_entry(member));
        let is_complete = self.store_admissions(known, context);
        superseded_members.is_empty().then_some(is_complete)
    }

    /// Returns whether a majority has stored the admission `entry` of this replica.
    pub(crate) fn end_registration(
        &mut self,
        entry: EntryId,
        report: Option<AdmissionReport>,
        context: &Context,
    ) -> bool {
        let is_registered =
            report.and_then(|report| self.accept_admission_report(report, context)) == Some(true);
        if is_registered {
            self.supersede_admissions(Admissions::new(context.get_member(), entry));
        }
        is_registered
    }

    /// Like `grant_vote`. The votes precede the admissions of a recovery, so each registers those of all members.
    pub(crate) fn grant_recovery_vote(
        &mut self,
        request: VoteRequest,
        candidate: Member,
        context: &mut Context,
    ) -> Option<()> {
        let entry = request.ballot.last.get_next(request.ballot.term);
        self.grant_vote(request, candidate, context)?;
        if self.continuity_id.is_some() {
            self.supersede_admissions(Admissions(context.list_group().map_members(|_| entry)));
        }
        Some(())
    }

    /// The new entry of this replica would hide an outdated proof, so it no longer resumes.
    fn supersede_admissions(&mut self, admissions: Admissions) {
        self.admissions
            .set(admissions.join((*self.admissions).clone()));
        self.resumption = None;
        self.update_voter_record();
    }
}
