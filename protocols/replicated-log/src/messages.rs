//! The values that the roles exchange.

use crate::replica::Admissions;
use pavane::prelude::*;
use std::collections::BTreeMap;

/// The number of an election. Each term has at most one leader.
pub type Term = u64;

/// Identifies an entry. Two logs that contain one position are identical up to it. Of two logs,
/// the one with the greater last position is more up to date.
#[pavane::data]
#[derive(Copy, Default, PartialOrd, Ord)]
pub struct EntryId {
    /// The term of the leader that created the entry.
    pub term: Term,
    /// The index of the entry, from 1. An empty log ends at term 0, index 0.
    pub index: u64,
}

impl EntryId {
    /// Returns the position of an entry of `term` that follows this one.
    pub fn get_next(self, term: Term) -> Self {
        Self {
            term,
            index: self.index + 1,
        }
    }
}

/// The earliest known position of a log, and then its last entry of each term, ascending.
#[pavane::data]
#[derive(Default, PartialOrd, Ord)]
pub struct TermEnds(pub Vec<EntryId>);

/// One batch of changes of the replicated role.
#[pavane::data]
#[derive(PartialOrd, Ord)]
pub struct Entry {
    pub term: Term,
    pub payload: Bytes,
}

/// What an entry takes beside its payload.
pub const ENTRY_OVERHEAD_BYTES: usize = 64;

/// Returns the size that an entry has for every limit, which is positive even without a payload.
pub fn get_entry_bytes(payload: &Bytes) -> usize {
    payload.len() + ENTRY_OVERHEAD_BYTES
}

/// The highest known [`Recovery::generation`] of each member that was moved.
#[pavane::data]
#[derive(Default)]
pub struct Generations(MemberMap<u64>);

impl Generations {
    pub fn new(member: Member, generation: u64) -> Self {
        Self(MemberMap::from_iter([(member, generation)]))
    }

    pub fn get_generation(&self, member: Member) -> u64 {
        self.0.get(member).copied().unwrap_or(0)
    }
}

impl Join for Generations {
    fn join(mut self, other: Self) -> Self {
        self.0
            .merge(&other.0, |known, &other| *known = other.max(*known));
        self
    }
}

/// What excludes the earlier processes of each member. It accompanies every entry.
pub type KnownProcesses = (Generations, Admissions);

/// Raft's `RequestVote`.
#[pavane::data]
pub struct VoteRequest {
    pub ballot: Ballot,
    /// What the candidate knows.
    pub generations: Generations,
    pub admissions: Admissions,
}

/// A candidacy.
#[pavane::data]
#[derive(Copy)]
pub struct Ballot {
    /// The term that the candidate wants to lead.
    pub term: Term,
    /// The end of the candidate's log.
    pub last: EntryId,
    /// The latest epoch that the candidate knows.
    pub epoch: Epoch,
}

/// The terms from one `recover` to the next. Within an epoch, running processes vouch for every
/// committed entry. Between two, only disks do, and all of them may be old copies.
#[pavane::data]
#[derive(Copy, Default)]
pub struct Epoch {
    /// The first term.
    pub term: Term,
    /// Distinguishes epochs even if old disks repeat `term`.
    pub id: RecoveryId,
    /// The end of the log from which it began.
    pub previous: EntryId,
    /// The latest time at or after which a majority had started.
    pub start_time_ms: u64,
    pub operator_time_ms: u64,
    pub restore_time_ms: u64,
    pub accepts_loss: bool,
    pub is_committed_backup: bool,
}

/// The `term` and `previous` of earlier epochs, ascending.
pub type EpochStarts = BTreeMap<Term, EntryId>;

impl From<Epoch> for Recovery {
    fn from(epoch: Epoch) -> Self {
        Self {
            id: epoch.id,
            continuity_id: None,
            has_lost_disk: false,
            is_disk_unverified: false,
            lost_log_end: None,
            generation: 0,
            witness_count: 0,
            is_witness: false,
            start_time_ms: epoch.start_time_ms,
            operator_time_ms: epoch.operator_time_ms,
            restore_time_ms: epoch.restore_time_ms,
            accepts_loss: epoch.accepts_loss,
            is_committed_backup: epoch.is_committed_backup,
        }
    }
}

/// Asks for the pre-votes of a recovery.
#[pavane::data]
pub struct RecoveryProposal {
    pub request: VoteRequest,
    /// The last entry that the candidate's log shows to be committed.
    pub commit: EntryId,
    /// The last commit that each other replica has announced to the candidate.
    pub stored_commits: MemberMap<EntryId>,
    /// Whether the candidate is voting.
    pub is_voting: bool,
    /// The time of the last `restore` or `accept-loss` after which the candidate has become a voter, or 0.
    pub followed_time_ms: u64,
}

/// What some replicas know about their disks. See [`Recovery`].
#[pavane::data]
pub struct DiskReport {
    /// The replicas that may lack entries which they have acknowledged, unless they accept that.
    pub incomplete_replicas: MemberMap<()>,
    /// The restored replicas with a complete log that lacks a committed entry of the candidate's.
    pub lagging_replicas: MemberMap<()>,
    /// Whether such a replica lacks an entry that it has announced to the candidate.
    pub has_older_backup: bool,
    /// The restored replicas with a complete log that lacks the candidate's last entry.
    pub shorter_backups: MemberMap<()>,
    /// The replicas that are voting, or resuming with a restart proof.
    pub voting_replicas: MemberMap<()>,
    /// Whether one of them postpones its election until it has rebuilt its role.
    pub has_rebuilding_voter: bool,
    /// Whether the replica of rank 0 is not the candidate, and could win a recovery too.
    pub has_preferred_replica: bool,
    /// The end of the longest log of a witness, if that is longer than the candidate's.
    pub witness_end: EntryId,
    /// The end of the longest corrupt log that has supplied entries.
    pub salvaged_end: EntryId,
    /// The start times that are known.
    pub start_times_ms: MemberMap<u64>,
    pub operator_time_ms: u64,
    /// Whether a replica has not voted since its restore.
    pub has_restored_replica: bool,
    /// Whether a replica has entries, and has followed a leader since any restore.
    pub has_unrestored_replica: bool,
    pub has_lost_log: bool,
    pub restore_time_ms: u64,
    /// Whether a replica that is not voting has an acceptance of the time `operator_time_ms`.
    pub accepts_loss: bool,
    /// The same for any time.
    pub has_acceptance: bool,
}

impl Join for DiskReport {
    fn join(mut self, other: Self) -> Self {
        (self.incomplete_replicas).merge(&other.incomplete_replicas, |(), ()| {});
        (self.lagging_replicas).merge(&other.lagging_replicas, |(), ()| {});
        (self.shorter_backups).merge(&other.shorter_backups, |(), ()| {});
        (self.voting_replicas).merge(&other.voting_replicas, |(), ()| {});
        (self.start_times_ms).merge(&other.start_times_ms, |own, &other| *own = other.max(*own));
        let (operator_time_ms, accepts_loss) = (self.operator_time_ms, self.accepts_loss)
            .max((other.operator_time_ms, other.accepts_loss));
        Self {
            operator_time_ms,
            has_older_backup: self.has_older_backup || other.has_older_backup,
            has_rebuilding_voter: self.has_rebuilding_voter || other.has_rebuilding_voter,
            has_preferred_replica: self.has_preferred_replica || other.has_preferred_replica,
            has_restored_replica: self.has_restored_replica || other.has_restored_replica,
            has_unrestored_replica: self.has_unrestored_replica || other.has_unrestored_replica,
            witness_end: self.witness_end.max(other.witness_end),
            salvaged_end: self.salvaged_end.max(other.salvaged_end),
            has_lost_log: self.has_lost_log || other.has_lost_log,
            restore_time_ms: self.restore_time_ms.max(other.restore_time_ms),
            accepts_loss,
            has_acceptance: self.has_acceptance || other.has_acceptance,
            ..self
        }
    }
}

/// An [`Append`], with what its receivers must know of its leader.
pub type LeaderMessage = (Append, KnownProcesses, Epoch, Option<Retention>);

/// Tells the witnesses of a group which entries they must store.
#[pavane::data]
#[derive(Copy)]
pub struct Retention {
    /// Whether they store and acknowledge the append.
    pub needs_witnesses: bool,
    /// A committed entry that every full replica has stored, or index 0.
    pub stable: EntryId,
    /// A checkpoint that is committed before the end of the append replaces the entries up to this index.
    pub compacted_index: u64,
}

/// Raft's `AppendEntries`: a segment of the log of the leader of `term`.
#[pavane::data]
#[derive(PartialOrd, Ord)]
pub struct Append {
    pub term: Term,
    /// The entry before `entries`.
    pub previous: EntryId,
    pub entries: Vec<Entry>,
    pub commit_index: u64,
    /// Whether the round has no batch of its own, as in an idle group.
    pub is_heartbeat: bool,
    /// Whether no majority has answered the leader's latest rounds.
    pub is_stalled: bool,
    /// Why the replicated role does not serve, for the status of the followers.
    pub problem: Option<String>,
    /// See `Context::set_summary`.
    pub summary: Vec<u8>,
}

impl Append {
    /// Returns the position at which the segment ends.
    pub fn get_last(&self) -> EntryId {
        EntryId {
            term: (self.entries.last()).map_or(self.previous.term, |entry| entry.term),
            index: self.previous.index + self.entries.len() as u64,
        }
    }
}

/// Asks for the entries that a replica lacks.
#[pavane::data]
pub struct Pull {
    pub term: Term,
    /// The replica's last entry of each term, newest first.
    pub term_ends: Vec<EntryId>,
    /// Whether the replica is on the leader's node.
    pub is_elected: bool,
    /// Whether a pull has timed out, so that every replica with a longer log answers.
    pub is_retry: bool,
    /// The size of the reply.
    pub chunk_bytes: usize,
    /// The most entries of the reply.
    pub entry_limit: usize,
    /// The bytes of entries that fit on the replica's disk, if that is nearly full.
    pub space_bytes: Option<u64>,
}

/// The reply to a [`Pull`].
#[pavane::data]
#[derive(PartialOrd, Ord)]
pub struct Chunk {
    pub append: Append,
    /// Whether the source has dropped the entries up to `append.previous`.
    pub is_first: bool,
    /// Whether the source has no further entry.
    pub is_last: bool,
    /// The source's whole history if the chunk `is_first`, and otherwise empty.
    pub term_ends: TermEnds,
    /// All that the source knows if the chunk `is_first`, and otherwise those after `append.previous`.
    pub epoch_starts: EpochStarts,
}

/// The event that a node emits when it becomes the leader.
#[pavane::data]
pub struct Elected {
    /// The term that it leads.
    pub term: Term,
    /// The end of the log that it inherits.
    pub last: EntryId,
}

/// The event that a follower emits when the arrival of a part of a long append postpones its election.
#[pavane::data]
pub struct AppendAwaited {
    /// The term of the leader.
    pub term: Term,
}

/// The event that a candidate emits when it has copied the entries that only witnesses had.
#[pavane::data]
pub struct EntriesAdopted {
    /// The new end of its log.
    pub last: EntryId,
}
