//! How a coordinator splits a commit over several shards, and combines their votes.

use crate::backoff::{compute_max_backoff, compute_start_cut, scale_busy_limit};
use crate::{
    Action, Attempt, ClientId, Commit, Coordinator, Failures, Header, Outcome, Part, RefusalReason,
};
use pavane::{Watermark, prelude::*};
use sequencer::{Origin, Progress, Transaction};
use shard_store::combine_hashes;

/// A transaction has this many excused attempts for each four of `busy_limit`.
const EXCUSED_COUNT_FACTOR: u32 = 12;

/// The verdict of some votes. A later variant overrides an earlier one.
///
/// An earlier attempt that committed looks like a conflict to the shards without its outcome, and
/// before version 0.3.0 any shard could be the home. So a conflict stands only if no shard may know
/// of such an attempt.
#[pavane::data]
#[derive(Copy, PartialOrd, Ord)]
pub(crate) enum VoteOutcome {
    Prepared,
    Busy,
    /// A version before 0.3.0 recorded a conflict under these ids, and the conditions at that shard hold.
    /// Unless one fails elsewhere, the request may have other content.
    UnconfirmedConflict,
    /// A shard other than the home has found a conflict.
    Conflict,
    /// A shard is short of memory or disk. Only the home would know of an earlier outcome.
    Full(RefusalReason),
    /// The home has recorded a conflict, and may not reveal it yet.
    UnstoredConflict,
    /// The home has recorded a conflict, a shard may have forgotten the request, or it has compared writes.
    Rejected(Outcome),
    /// A group does not serve its shard, whose owner may have recorded an outcome.
    WrongGroup,
    /// A version before 0.3.0 recorded a conflict, so no other shard has forgotten a commit.
    LegacyConflict,
    /// The home has recorded a conflict, and that no shard knew of a commit at that time.
    ConfirmedConflict,
    /// Like `Busy`, for an undecided attempt with the same ids.
    Undecided,
    TimedOut,
    /// The home has other content under these ids.
    Reused,
    /// A version before 0.3.0 recorded a commit with these ids and this shard's writes. The next attempt
    /// compares the writes of the other shards.
    LegacyCommit {
        position: u64,
        version: u64,
    },
    /// A shard has recorded that the request committed.
    Finished(Outcome),
}

impl VoteOutcome {
    /// Returns the outcome, if it needs no further attempt.
    pub fn get_outcome(self, needs_confirmation: bool) -> Option<Outcome> {
        match self {
            Self::Rejected(Outcome::Conflict) if needs_confirmation => None,
            Self::Finished(outcome) | Self::Rejected(outcome) => Some(outcome),
            Self::Full(reason) => Some(Outcome::Refused(reason)),
            Self::WrongGroup => Some(Outcome::WRONG_GROUP),
            Self::Reused => Some(Outcome::Reused),
            Self::UnconfirmedConflict => Some(Outcome::Expired),
            Self::LegacyConflict | Self::ConfirmedConflict => Some(Outcome::Conflict),
            _ => None,
        }
    }
}

/// One vote, or the join of several. With `trusts_disks`, it names a shard only if that has entries
/// without a position, so the checker need not distinguish who voted what (journal/store-checking.md).
#[pavane::data]
pub(crate) struct Vote {
    pub tally: VoteOutcome,
    pub uncovered: MemberMap<Progress>,
    pub sessions: MemberMap<Origin>,
    /// The least base cut that the next attempt needs, or 0.
    pub abort_floor: u64,
    /// Covers the outcomes that the shards found. It is `None` if they are in different epochs.
    pub watermark: Option<Watermark>,
    /// Whether a shard other than the home could vote [`Outcome::Expired`] in a later retry.
    pub needs_confirmation: bool,
}

impl Vote {
    pub fn new(tally: VoteOutcome) -> Self {
        Self {
            tally,
            uncovered: MemberMap::new(),
            sessions: MemberMap::new(),
            abort_floor: 0,
            watermark: Some(Watermark::default()),
            needs_confirmation: false,
        }
    }
}

impl Join for Vote {
    fn join(mut self, other: Self) -> Self {
        let (tally, abort_floor) = (
            self.tally.max(other.tally),
            self.abort_floor.max(other.abort_floor),
        );
        self.needs_confirmation |= other.needs_confirmation;
        if tally != VoteOutcome::Prepared {
            return Self {
                needs_confirmation: self.needs_confirmation,
                abort_floor,
                watermark: (self.watermark.zip(other.watermark))
                    .and_then(|(own, other)| own.select_later(other)),
                ..Self::new(tally)
            };
        }
        // Two sessions of one shard have no order. The sequencer aborts a transaction that names none.
        let sessions = other
            .sessions
            .map_values(|shard, &id| match self.sessions.get(shard) {
                Some(&own_id) if own_id != id => Default::default(),
                _ => id,
            });
        self.sessions.merge(&sessions, |session, &id| *session = id);
        self.uncovered.merge(&other.uncovered, |progress, &other| {
            *progress = other.max(*progress)
        });
        Self {
            abort_floor,
            ..self
        }
    }
}

/// A commit that is split over several shards.
#[pavane::data]
pub struct Plan {
    pub(crate) home: Member,
    /// Each shard's part, and the index of each of its writes in the whole commit.
    parts: MemberMap<Box<(Commit, Vec<u32>)>>,
    pub(crate) byte_count: u64,
    content_hash: u64,
    /// The header of a [direct](crate::direct) first attempt.
    pub(crate) direct_header: Option<Header>,
}

impl Plan {
    /// Splits `commit` by the shard of each key. `home` records the outcome: it must be the same in
    /// every retry, and hold one of the keys.
    pub fn new(mut commit: Commit, home: Member, find_shard: impl Fn(&[u8]) -> Member) -> Self {
        let (byte_count, content_hash) = (commit.count_log_bytes(), commit.hash_content());
        let mut parts = MemberMap::<Box<(Commit, Vec<u32>)>>::new();
        for condition in std::mem::take(&mut commit.conditions) {
            let (part, _) = &mut **parts.get_or_default(find_shard(&condition.key));
            part.conditions.push(condition);
        }
        for (write, index) in std::mem::take(&mut commit.writes).into_iter().zip(0..) {
            let (part, write_indices) = &mut **parts.get_or_default(find_shard(&write.key));
            part.writes.push(write);
            write_indices.push(index);
        }
        parts.merge(&parts.map_values(|_, _| ()), |part, ()| {
            (part.0.client_id, part.0.request_id) = (commit.client_id.clone(), commit.request_id);
        });
        Self {
            home,
            parts,
            byte_count,
            content_hash,
            direct_header: None,
        }
    }

    /// Returns the plan of a commit that is already split into `parts`, with equal ids. Its log
    /// entry lists the writes in no particular order. Unlike hashed keys, equal parts leave their
    /// shards interchangeable for the checker.
    pub fn from_parts(parts: &MemberMap<Commit>, home: Member) -> Self {
        let byte_counts = parts.map_values(|_, part| part.count_log_bytes());
        let hashes = parts.map_values(|_, part| part.hash_content());
        Self {
            home,
            parts: parts.map_values(|_, part| Box::new((part.clone(), Vec::new()))),
            byte_count: byte_counts.list_sorted_values().into_iter().sum(),
            content_hash: combine_hashes(hashes.list_sorted_values().into_iter().copied()),
            direct_header: None,
        }
    }

    /// Returns the commit that [`Self::new`] has split. `shards` are those of its keys.
    pub fn join_parts(&self, shards: &[Member]) -> Commit {
        let (mut commit, mut writes) = (self.parts[self.home].0.clone_ids(), Vec::new());
        for &shard in shards {
            let (part, write_indices) = (*self.parts[shard]).clone();
            commit.conditions.extend(part.conditions);
            writes.extend(write_indices.into_iter().zip(part.writes));
        }
        writes.sort_unstable_by_key(|pair| pair.0);
        commit.writes = writes.into_iter().map(|pair| pair.1).collect();
        commit
    }

    /// Returns the content hash, the request id and the client id.
    pub fn identify_request(&self) -> (u64, u64, ClientId) {
        let commit = &self.parts[self.home].0;
        let client_id = commit.client_id.clone();
        (self.content_hash, commit.request_id, client_id)
    }

    /// Whether the attempt after `retries` is a direct one, whose parts are already sent.
    fn is_sent(&self, retries: &Retries) -> bool {
        self.direct_header.is_some() && retries.is_first_attempt()
    }

    pub(crate) fn count_shards(&self) -> usize {
        self.parts.len()
    }

    pub(crate) fn list_shards(&self) -> MemberSet {
        self.parts.list_members()
    }

    pub(crate) fn create_prepare(
        &self,
        shard: Member,
        header: Header,
        retries: &Retries,
    ) -> Attempt {
        let (commit, write_indices) = (*self.parts[shard]).clone();
        if let Some((position, version)) = retries.legacy_commit {
            return Attempt::new(commit, Action::CompareWrites { position, version });
        }
        Attempt {
            commit,
            action: Action::Prepare(Part {
                write_indices,
                is_home: shard == self.home,
                header,
                content_hash: self.content_hash,
            }),
            is_retry: retries.has_expired,
        }
    }

    pub(crate) fn create_conflict_attempt(&self, needs_confirmation: bool) -> Attempt {
        let (ids, content_hash) = (self.parts[self.home].0.clone_ids(), self.content_hash);
        Attempt::new(
            ids,
            Action::RecordConflict {
                content_hash,
                home_key: self.parts[self.home].0.find_home_key().into(),
                needs_confirmation,
            },
        )
    }

    /// Returns the proposal for the sequencer, if all shards have prepared.
    pub(crate) fn create_transaction(
        &self,
        header: Header,
        vote: &mut Option<Vote>,
    ) -> Option<Transaction> {
        let vote = vote
            .as_mut()
            .filter(|vote| vote.tally == VoteOutcome::Prepared)?;
        let (uncovered, sessions) = (
            std::mem::take(&mut vote.uncovered),
            std::mem::take(&mut vote.sessions),
        );
        let (sources, byte_count) = (self.list_shards(), self.byte_count);
        Some(Transaction {
            id: header.id,
            base_cut: header.base_cut,
            sources,
            sessions,
            uncovered,
            byte_count,
        })
    }
}

/// What a coordinator keeps from one attempt of a transaction to the next.
#[pavane::data]
#[derive(Default)]
pub(crate) struct Retries {
    pub failures: Failures,
    pub busy_count: u32,
    /// The part of `busy_count` that does not count toward `busy_limit`.
    excused_count: u32,
    /// Whether the sequencer has refused an attempt that every shard had prepared.
    has_expired: bool,
    /// Whether an attempt has ended without a verdict.
    pub may_have_committed: bool,
    pub min_base_cut: u64,
    /// The position and version of a [`VoteOutcome::LegacyCommit`].
    pub legacy_commit: Option<(u64, u64)>,
    start_cut: Option<u64>,
}

impl Retries {
    pub fn is_first_attempt(&self) -> bool {
        self.start_cut.is_none()
    }

    pub fn record_attempt(&mut self, header: Header) {
        // The next attempt must stay above the floor that may abort this one.
        self.min_base_cut = header.base_cut + 1;
        self.start_cut = Some(header.start_cut);
    }
}

impl Coordinator {
    pub(crate) fn can_retry(&self, plan: &Plan, retries: &Retries) -> bool {
        self.can_attempt(retries.failures)
            && (plan.is_sent(retries) || !self.has_plan_moved(plan))
            && retries.busy_count - retries.excused_count
                < scale_busy_limit(self.busy_limit, plan.parts.len())
    }

    /// Whether a key of `plan` is known to have left the group of its part.
    pub(crate) fn has_plan_moved(&self, plan: &Plan) -> bool {
        let has_moved = |group, part: &(Commit, Vec<u32>)| self.has_commit_moved(group, &part.0);
        !self.moved_shards.is_empty()
            && !(plan
                .parts
                .select_members(|group, part| has_moved(group, part)))
            .is_empty()
    }

    /// Holds unless the next attempt is yet to be sent, and one of its shards is stalled.
    pub(crate) fn can_prepare(&self, plan: &Plan, retries: &Retries) -> Condition {
        if plan.is_sent(retries) || self.subscriber.contact.stalled_members.is_empty() {
            return Condition::Ready;
        }
        self.subscriber.are_responsive(&plan.list_shards())
    }

    /// Returns a random delay for the next attempt.
    pub(crate) fn draw_backoff(
        &self,
        plan: &Plan,
        retries: &Retries,
        context: &Context,
    ) -> Duration {
        let busy_count = retries.busy_count.min(self.busy_limit);
        let maximum = compute_max_backoff(busy_count, plan.parts.len());
        self.get_failover_pause(retries.failures) + context.draw_duration(maximum / 4, maximum)
    }

    /// Counts an attempt whose votes, if it `is_answered`, gave it no outcome.
    pub(crate) fn count_failed_attempt(
        &self,
        retries: &mut Retries,
        tally: VoteOutcome,
        is_answered: bool,
    ) {
        match tally {
            VoteOutcome::TimedOut if is_answered => retries.failures.count_failure(),
            VoteOutcome::TimedOut => retries.failures.count_missing_reply(),
            VoteOutcome::LegacyCommit { position, version } => {
                retries.legacy_commit = Some((position, version))
            }
            _ => self.count_busy_attempt(retries, tally),
        }
    }

    /// Counts an attempt that met a lock, or that was prepared and then refused.
    ///
    /// Until the cuts have reached its `start_cut`, a wider transaction that starts later is older. It
    /// is not given up for those, within a bound, because the cuts may stop.
    fn count_busy_attempt(&self, retries: &mut Retries, tally: VoteOutcome) {
        let is_excused = tally == VoteOutcome::Busy
            && retries.start_cut > Some(self.subscriber.cut_number)
            && retries.excused_count < self.busy_limit / 4 * EXCUSED_COUNT_FACTOR;
        retries.busy_count += 1;
        retries.excused_count += u32::from(is_excused);
        retries.has_expired |= tally == VoteOutcome::Prepared;
    }

    pub(crate) fn create_header(
        &mut self,
        plan: &Plan,
        retries: &Retries,
        context: &Context,
    ) -> Header {
        let base_cut = self.subscriber.cut_number.max(retries.min_base_cut);
        Header {
            id: self
                .subscriber
                .allocate_transaction_id(plan.parts[plan.home].0.hash_ids(), context),
            coordinator: context.get_member(),
            base_cut,
            start_cut: retries
                .start_cut
                .unwrap_or(compute_start_cut(base_cut, plan.parts.len())),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shard_without_the_outcome_does_not_override_a_home_that_has_moved() {
        for tally in [
            VoteOutcome::Full(RefusalReason::DiskFull),
            VoteOutcome::Rejected(Outcome::Expired),
        ] {
            let vote = Vote::new(tally).join(Vote::new(VoteOutcome::WrongGroup));
            assert_eq!(vote.tally.get_outcome(false), Some(Outcome::WRONG_GROUP));
        }
    }

    /// An open bug: the other shard may have forgotten a commit of version 0.2.0, which leaves the same data.
    #[test]
    #[should_panic(expected = "the retry does not get its conflict")]
    fn an_unconfirmed_conflict_of_version_0_4_0_outlasts_the_outcomes_of_another_shard() {
        let [home, other] = [Outcome::Conflict, Outcome::Expired]
            .map(|outcome| Vote::new(VoteOutcome::Rejected(outcome)));
        let outcome = home.join(other).tally.get_outcome(true);
        assert_ne!(
            outcome,
            Some(Outcome::Expired),
            "the retry does not get its conflict"
        );
    }
}
