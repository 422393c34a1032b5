//! The messages between sources, the sequencer and subscribers.

use crate::{DirectVote, Origin, SessionId, Succession};
pub use global_order::{Decision, Run, TransactionId};
use pavane::prelude::*;

/// The length of a source's log.
#[pavane::data]
#[derive(Copy, Default, PartialOrd, Ord)]
pub struct Progress {
    /// The number of entries. Their indices start at 0.
    pub count: u64,
    /// Their total size, which drives retention.
    pub byte_count: u64,
}

/// The state of a source. Every number only grows, so reports may be lost and reordered.
#[pavane::data]
#[derive(Default)]
pub struct Report {
    /// The session of the source.
    pub session: SessionId,
    /// The term of the source's leader. See [`Terms`](crate::Terms).
    pub term: u64,
    /// The entries that the next cut must cover.
    pub progress: Progress,
    /// The sequencer may forget the source's slices up to this cut.
    pub applied_cut: u64,
    /// The sequencer's term at `applied_cut`.
    pub sequencer_term: u64,
    /// Asks the sequencer to refuse the source's transactions with a lower base cut.
    pub abort_floor: u64,
    /// The position from which the source can serve the log.
    pub log_start: u64,
    /// The votes since the last report. The entries of `progress` precede their transactions.
    pub votes: Vec<DirectVote>,
}

/// A transaction that all of its sources have prepared.
#[pavane::data]
pub struct Transaction {
    /// The id, which each source has stored.
    pub id: TransactionId,
    /// A recent cut number, which each source has stored. Abort floors apply to it.
    pub base_cut: u64,
    /// The sources.
    pub sources: MemberSet,
    /// The session and the term in which each source voted. The default is omitted.
    pub sessions: MemberMap<Origin>,
    /// The logs that had entries without a position when they voted. Those precede the transaction.
    pub uncovered: MemberMap<Progress>,
    /// The size of its entry in the global log.
    pub byte_count: u64,
}

/// What a subscriber knows of a transaction.
#[pavane::data]
#[derive(Copy)]
pub enum Verdict {
    /// It took effect.
    Committed {
        /// [`Decision::position`].
        position: u64,
        /// [`Decision::version`].
        version: u64,
    },
    /// It was below an abort floor or lacks a vote, and will never commit.
    Refused,
    /// The request or the cut was lost. Only its sources will learn the decision.
    Unknown,
}

/// The part of a cut that concerns one source.
#[pavane::data]
pub struct Slice {
    /// The number of the cut. Numbers start at 1.
    pub cut: u64,
    /// The cut of the source's previous slice, or 0. It reveals a gap.
    pub previous_cut: u64,
    /// The source's entries in this cut, possibly none.
    pub run: Run,
    /// The size of the source's log up to the end of `run`.
    pub byte_count: u64,
    /// The committed transactions, by position.
    pub decisions: Vec<Decision>,
    /// After `decisions`, every transaction with a lower base cut is aborted.
    pub abort_floor: u64,
    /// The oldest position that must be retained.
    pub first_position: u64,
}

/// A cut as one subscriber receives it.
#[pavane::data]
pub struct CutNotification {
    /// The number of the cut.
    pub cut: u64,
    /// The history up to this cut.
    pub watermark: pavane::Watermark,
    /// The entries that it covers, with the current session and leader of their source.
    pub runs: Vec<(Member, SessionId, Succession, Run)>,
    /// The verdicts on this subscriber's transactions.
    pub verdicts: Vec<(TransactionId, Verdict)>,
}

/// The share of one source in a prefix of the global log.
#[pavane::data]
#[derive(Copy, Default)]
pub struct Frontier {
    /// The number of its own entries.
    pub count: u64,
    /// The position of its last transaction, or 0.
    pub transaction_position: u64,
    /// The position after its last entry or transaction, or 0.
    pub end_position: u64,
}

/// The global log at one cut.
#[pavane::data]
pub struct Snapshot {
    /// The oldest retained position.
    pub first_position: u64,
    /// The position after the last one.
    pub next_position: u64,
    /// The frontier of each source that has one.
    pub frontiers: MemberMap<Frontier>,
    /// The history up to the cut. Raise it in the step that reveals a read at this cut.
    pub watermark: pavane::Watermark,
}

impl Snapshot {
    /// Returns the frontier of `source`.
    pub fn get_frontier(&self, source: Member) -> Frontier {
        self.frontiers.get(source).copied().unwrap_or_default()
    }
}
