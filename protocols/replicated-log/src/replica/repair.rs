//! Replacing damaged payloads with copies from other replicas (Alagappan et al., "Protocol-Aware Recovery
//! for Consensus-Based Storage", FAST 2018).
//!
//! A damaged entry keeps its position, so the replica votes and acknowledges as if it were intact. A
//! position identifies a payload, so any replica may supply it, in any term and without a leader.

use super::read_timer::ReadTimer;
use super::{MAX_READ_ENTRY_COUNT, VotingStatus};
use crate::Replica;
use crate::messages::{EntryId, Term, VoteRequest, get_entry_bytes};
use pavane::prelude::*;
use std::collections::{BTreeMap, BTreeSet};
use std::task::Poll;

/// The most entries of one request. A source reads them in one step.
const MAX_REQUEST_ENTRY_COUNT: usize = 64;
/// A reply ends with the entry that exceeds this size.
const REPLY_BYTES: usize = 256 << 10;
/// Bounds the timeout of a request, as a multiple of `quorum_timeout`.
const MAX_TIMEOUT_FACTOR: usize = 16;

/// What a replica knows about the damage to its log. After a start, the node finds it again.
#[pavane::data]
#[derive(Default)]
pub struct Damage {
    /// The entries without a readable payload.
    pub(crate) entries: BTreeSet<EntryId>,
    /// The index in `repaired_payloads` of the latest copy of each repaired entry.
    copy_indices: BTreeMap<EntryId, u64>,
    /// The last entry of the previous request, if no replica has answered it.
    unanswered_entry: Option<EntryId>,
    /// Whether the last read of a damaged entry has succeeded, so that the others are read before they are requested.
    is_transient: bool,
}

/// Asks for the payloads of `entries`.
#[pavane::data]
pub struct RepairRequest {
    term: Term,
    entries: Vec<EntryId>,
    /// Whether the previous request got no reply.
    is_retry: bool,
}

/// The reply to a [`RepairRequest`].
#[pavane::data]
#[derive(PartialOrd, Ord)]
pub enum RepairReply {
    /// In a log that contains `required_entry`, a committed checkpoint replaces the entries up to `base`.
    Compacted {
        base: EntryId,
        required_entry: EntryId,
    },
    /// Some of the requested payloads.
    Payloads(Vec<(EntryId, Bytes)>),
}

/// Asks whether a replica has `entry`. The sender's log ends at `request.ballot.last`.
#[pavane::data]
pub struct EntryQuery {
    pub entry: EntryId,
    request: VoteRequest,
    /// The last commit that each other replica has announced to the sender.
    stored_commits: MemberMap<EntryId>,
}

/// The replies of some replicas to an [`EntryQuery`].
#[pavane::data]
pub struct EntryReport {
    /// The replicas that lack the entry and know of no loss, and whether each is voting. Any other disk may be old.
    lacking_replicas: MemberMap<bool>,
    /// Whether a replica has stored the announcement of a commit that does not precede the entry.
    has_announcement: bool,
    /// Whether a replica has the entry, and knows of no damage to it.
    has_intact_copy: bool,
}

/// The event that a replica emits when it truncates its log at the damaged `entry`.
#[pavane::data]
pub struct EntryDiscarded {
    pub entry: EntryId,
}

impl Join for EntryReport {
    fn join(mut self, other: Self) -> Self {
        (self.lacking_replicas).merge(&other.lacking_replicas, |own, other| *own |= other);
        self.has_announcement |= other.has_announcement;
        self.has_intact_copy |= other.has_intact_copy;
        self
    }
}

// Reading.
impl Replica {
    /// Returns `None` if the retained entry at `index` is damaged, and otherwise its index in `repaired_payloads`, if any.
    fn locate_payload(&self, index: u64) -> Option<Option<u64>> {
        let entry = self.get_position(index).expect("the entry is retained");
        (!self.damage.entries.contains(&entry))
            .then(|| self.damage.copy_indices.get(&entry).copied())
    }

    /// Returns the payload of the retained entry at `index`, or `None` until it is repaired.
    pub(crate) fn read_entry(&self, index: u64, context: &Context) -> Option<Bytes> {
        self.read_copy(index, self.locate_payload(index)?, context)
    }

    fn read_copy(&self, index: u64, copy_index: Option<u64>, context: &Context) -> Option<Bytes> {
        let result = match copy_index {
            Some(copy_index) => self.repaired_payloads.try_read_payload(copy_index, context),
            None => self.log.try_read_payload(index, context),
        };
        result.ok()?
    }

    /// Like [`Self::read_entry`], without blocking. It also returns `None` while the disk reads.
    pub(crate) fn poll_entry(&self, index: u64, context: &Context) -> Option<Bytes> {
        self.poll_copy(index, self.locate_payload(index)?, context)
    }

    fn poll_copy(&self, index: u64, copy_index: Option<u64>, context: &Context) -> Option<Bytes> {
        let result = match copy_index {
            Some(copy_index) => self.repaired_payloads.try_poll_payload(copy_index, context),
            None => self.log.try_poll_payload(index, context),
        };
        match result {
            Poll::Ready(Ok(payload)) => payload,
            Poll::Ready(Err(_)) | Poll::Pending => None,
        }
    }

    fn contains_entry(&self, entry: EntryId) -> bool {
        entry.index > self.get_base().index && self.get_position(entry.index) == Some(entry)
    }

    pub(super) fn is_damaged(&self, index: u64) -> bool {
        !self.damage.entries.is_empty()
            && (self.get_position(index)).is_some_and(|entry| self.damage.entries.contains(&entry))
    }

    /// Whether the entry at `index` is damaged, and the last attempt at a repair has failed.
    pub(super) fn is_repair_stalled(&self, index: u64) -> bool {
        self.damage.unanswered_entry.is_some() && self.is_damaged(index)
    }

    /// Whether no entry that the role still needs is known to be damaged. Otherwise the replica cannot lead.
    pub(crate) fn can_read_log(&self, context: &Context) -> bool {
        self.find_blocking_entry(context).is_none()
    }

    /// Returns the first damaged entry that the role still needs.
    fn find_blocking_entry(&self, context: &Context) -> Option<EntryId> {
        self.damage.entries.iter().copied().find(|&entry| {
            entry.index >= self.get_next_unapplied_index(context) && self.contains_entry(entry)
        })
    }
}

// Repair.
impl Replica {
    pub(crate) fn index_repaired_payloads(&mut self) {
        let get_pair = |index| Some((*self.repaired_payloads.get_metadata(index)?, index));
        self.damage.copy_indices = (self.repaired_payloads.get_range())
            .filter_map(get_pair)
            .collect();
    }

    pub(crate) fn record_damage(&mut self, context: &mut Context) {
        let report = context.take_damage_report();
        let originals = (self.log.list_damaged_indices(&report, context).into_iter())
            .filter_map(|index| Some((self.get_position(index)?, None)));
        let copies = (self
            .repaired_payloads
            .list_damaged_indices(&report, context)
            .into_iter())
        .filter_map(|index| Some((*self.repaired_payloads.get_metadata(index)?, Some(index))));
        let entries = Vec::from_iter(originals.chain(copies).filter_map(|(entry, copy_index)| {
            (self.contains_entry(entry) && self.locate_payload(entry.index) == Some(copy_index))
                .then_some(entry)
        }));
        if let Some(first) = entries.first() {
            context.log_notice(format!(
                "repairing {} damaged entries from index {}",
                entries.len(),
                first.index
            ));
        }
        self.damage.entries.extend(entries);
    }

    /// Forgets the damage and the copies of entries that the log has dropped or replaced.
    pub(super) fn prune_damage(&mut self) {
        let mut entries = std::mem::take(&mut self.damage.entries);
        entries.retain(|&entry| self.contains_entry(entry));
        self.damage.entries = entries;
        for index in self.repaired_payloads.get_range() {
            let entry =
                *(self.repaired_payloads.get_metadata(index)).expect("the index is in the range");
            if self.contains_entry(entry) {
                break;
            }
            self.damage.copy_indices.remove(&entry);
            self.repaired_payloads.drop_prefix(index + 1);
        }
    }

    /// It also holds once after a catch-up has replaced all damaged entries, which clears the status.
    pub(crate) fn needs_repair(&self) -> bool {
        (!self.damage.entries.is_empty() || self.damage.unanswered_entry.is_some())
            && self.voting_status != VotingStatus::Replaced
    }

    /// A retry continues after the previous request, so that an entry without a copy delays no other.
    pub(crate) fn begin_repair(&mut self, context: &mut Context) -> Option<RepairRequest> {
        self.prune_damage();
        if self.damage.is_transient {
            self.reread_entries(context);
        }
        if self.damage.entries.is_empty() {
            (self.damage.unanswered_entry, self.damage.is_transient) = (None, false);
            self.report_status(context);
            return None;
        }
        if self.damage.is_transient {
            return None;
        }
        let Damage {
            entries,
            unanswered_entry,
            ..
        } = &self.damage;
        let skipped_count = unanswered_entry.map_or(0, |last| entries.range(..=last).count());
        let requested_count = entries.len().min(MAX_REQUEST_ENTRY_COUNT);
        Some(RepairRequest {
            term: *self.term,
            entries: (entries.iter().copied().cycle().skip(skipped_count))
                .take(requested_count)
                .collect(),
            is_retry: unanswered_entry.is_some(),
        })
    }

    /// Copies the first damaged entries from this replica's own log, up to a read that fails. If all replicas had the
    /// same read errors, each request would otherwise wait for its timeout.
    fn reread_entries(&mut self, context: &mut Context) {
        let (mut payloads, mut byte_count, mut timer) = (Vec::new(), 0, ReadTimer::default());
        for &entry in self.damage.entries.iter().take(MAX_READ_ENTRY_COUNT) {
            if byte_count >= REPLY_BYTES || timer.is_expired(payloads.len(), byte_count, context) {
                break;
            }
            let copy_index = self.damage.copy_indices.get(&entry).copied();
            let Some(payload) = self.read_copy(entry.index, copy_index, context) else {
                self.damage.is_transient = false;
                break;
            };
            byte_count += get_entry_bytes(&payload);
            payloads.push((entry, payload));
        }
        self.store_copies(payloads, context);
    }

    /// A late reply is discarded, so a retry allows for a large entry on a slow link.
    pub(crate) fn get_repair_timeout(&self, request: &RepairRequest) -> Duration {
        let lengths =
            (request.entries.iter()).filter_map(|entry| self.log.get_payload_length(entry.index));
        let max_bytes = lengths.max().filter(|_| request.is_retry).unwrap_or(0);
        self.quorum_timeout * MAX_TIMEOUT_FACTOR.min(1 + max_bytes / REPLY_BYTES) as u32
    }

    /// Replies if this replica can reduce the damage of the sender of `request`.
    pub(crate) fn serve_repair(
        &self,
        request: &RepairRequest,
        context: &Context,
    ) -> Option<RepairReply> {
        if self.voting_status == VotingStatus::Replaced {
            return None;
        }
        let (mut payloads, mut byte_count) = (Vec::new(), 0);
        let mut timer = ReadTimer::default();
        for &entry in &request.entries {
            if byte_count < REPLY_BYTES
                && !timer.is_expired(payloads.len(), byte_count, context)
                && let Some(payload) = match self.contains_entry(entry) {
                    true => self.read_entry(entry.index, context),
                    false => self.salvaged_entries.find_payload(entry),
                }
            {
                byte_count += get_entry_bytes(&payload);
                payloads.push((entry, payload));
            }
        }
        if !payloads.is_empty() {
            return Some(RepairReply::Payloads(payloads));
        }
        if *self.lacks_checkpoint {
            return None;
        }
        // The sender would also drop intact entries that clients may read, so a payload is preferred.
        let base = self.get_base();
        let is_compacted = (request.entries.iter()).any(|entry| entry.index <= base.index);
        // Otherwise the end of the checkpoint may belong to a history that a restore has discarded.
        let has_same_history = self.is_voting() && request.term == *self.term;
        (request.is_retry && is_compacted && !self.is_log_incomplete(context)).then(|| {
            RepairReply::Compacted {
                base,
                required_entry: if has_same_history {
                    base
                } else {
                    self.get_last()
                },
            }
        })
    }

    pub(crate) fn end_repair(
        &mut self,
        request: RepairRequest,
        reply: Option<Max<RepairReply>>,
        context: &mut Context,
    ) {
        self.damage.unanswered_entry = request.entries.last().copied().filter(|_| reply.is_none());
        match reply {
            Some(Max(RepairReply::Payloads(payloads))) => self.store_copies(payloads, context),
            Some(Max(RepairReply::Compacted {
                base,
                required_entry,
            })) => {
                if self.contains_entry(required_entry) {
                    self.commit_index = self.commit_index.max(base.index);
                    self.has_verified_checkpoint = false;
                    self.drop_entries(base.index);
                }
            }
            // The read error may have been transient, or the payload may still be in memory.
            None => {
                let entries =
                    (request.entries.into_iter()).filter(|&entry| self.contains_entry(entry));
                let payloads = entries.filter_map(|entry| {
                    let copy_index = self.damage.copy_indices.get(&entry).copied();
                    Some((entry, self.poll_copy(entry.index, copy_index, context)?))
                });
                let payloads = Vec::from_iter(payloads);
                self.damage.is_transient = (1..self.damage.entries.len()).contains(&payloads.len());
                self.store_copies(payloads, context);
                self.replace_applied_entries(context);
            }
        }
        self.report_status(context);
    }

    /// The leader's role has the effects of a damaged entry in memory, so a checkpoint can replace it.
    fn replace_applied_entries(&self, context: &mut Context) {
        let indices = self.get_base().index.max(*self.rebuild_base) + 1..=self.commit_index;
        if (self.damage.entries.iter()).any(|entry| indices.contains(&entry.index)) {
            context.get_port_mut().advance_checkpoint();
        }
    }

    /// Returns the entry after which a catch-up or backup without a common position begins: the base, or a
    /// later entry without a copy that is retained only for readers.
    pub(super) fn find_readable_base(&self) -> EntryId {
        let mut entries = self.damage.entries.iter().rev().copied();
        (self.damage.unanswered_entry)
            .and_then(|_| {
                entries
                    .find(|&entry| entry.index <= *self.rebuild_base && self.contains_entry(entry))
            })
            .unwrap_or_else(|| self.get_base())
    }

    fn store_copies(&mut self, mut payloads: Vec<(EntryId, Bytes)>, context: &mut Context) {
        payloads.retain(|(entry, _)| self.damage.entries.remove(entry));
        if let Some((first, _)) = payloads.first() {
            context.log_notice(format!(
                "repaired {} entries from index {}",
                payloads.len(),
                first.index
            ));
        }
        for (entry, payload) in payloads {
            let copy_index = self.repaired_payloads.push(entry, payload);
            self.damage.copy_indices.insert(entry, copy_index);
        }
    }

    /// Returns the problem of a replica whose last attempt at a repair has failed.
    pub(super) fn describe_damage(&self) -> Option<String> {
        let first = self
            .damage
            .unanswered_entry
            .and(self.damage.entries.first())?;
        Some(format!(
            "{} entries from index {} are damaged, and no other replica has supplied them. Start all replicas of \
             the group. If it still has no leader, run `pavane cluster restore`, or `pavane cluster accept-loss`, \
             which discards the log from the damage on",
            self.damage.entries.len(),
            first.index
        ))
    }
}

// Discarding an entry without an intact copy.
impl Replica {
    /// A leader overwrites an uncommitted entry. Without one, this log may be the longest, and prevent every election.
    pub(crate) fn create_entry_query(&self, context: &Context) -> Option<EntryQuery> {
        let entry = self.find_blocking_entry(context)?;
        (self.damage.unanswered_entry.is_some() && !self.has_leader()).then(|| EntryQuery {
            entry,
            request: self.create_vote_request(self.create_ballot()),
            stored_commits: (*self.stored_commits).clone(),
        })
    }

    /// The sender may have acknowledged the entry in any term up to that of its last one. The receiver
    /// leaves those terms, so that it cannot complete a majority with such an acknowledgement later.
    pub(crate) fn report_entry(
        &mut self,
        query: EntryQuery,
        context: &mut Context,
    ) -> Option<EntryReport> {
        let ballot = self.accept_vote_request(&query.request, context)?;
        if self.has_leader() || !self.verify_admissions(&query.request, context) {
            return None;
        }
        self.observe_bootstrap(context);
        self.observe_term(ballot.last.term + 1);
        let has_entry = self.matches_leader(query.entry);
        self.detect_outdated_disk(&query.stored_commits, context);
        let is_lacking = !has_entry && !self.is_log_incomplete(context);
        let is_dropped = *self.lacks_checkpoint && !self.contains_entry(query.entry);
        Some(EntryReport {
            lacking_replicas: is_lacking
                .then(|| (context.get_member(), self.is_voting()))
                .into_iter()
                .collect(),
            has_announcement: self.stored_commits.list_sorted_values().last()
                >= Some(&&query.entry),
            has_intact_copy: has_entry
                && !self.damage.entries.contains(&query.entry)
                && !is_dropped,
        })
    }

    /// Truncates the log at the entry of `query` if `report`, which is that of all replicas, shows that no
    /// majority has stored it, or if the operator has accepted its loss. Returns whether it did.
    pub(crate) fn discard_damaged_entry(
        &mut self,
        query: &EntryQuery,
        report: EntryReport,
        context: &mut Context,
    ) -> bool {
        let (entry, last) = (query.entry, query.request.ballot.last);
        if report.has_intact_copy
            || self.get_last() != last
            || self.is_elected
            || self.find_blocking_entry(context) != Some(entry)
        {
            return false;
        }
        // An old disk lacks an entry without knowing of its loss.
        let is_known_commit = entry.index <= self.commit_index.max(self.find_proven_commit().index)
            || report.has_announcement;
        let is_uncommitted =
            2 * report.lacking_replicas.len() >= context.get_group_size() && !is_known_commit;
        if !is_uncommitted && !self.accepts_loss {
            return false;
        }
        let reason = if is_uncommitted {
            "half of the replicas lack it"
        } else {
            "it has no intact copy"
        };
        context.log_notice(format!(
            "discarding the log from index {} to {}, because the first of these entries is damaged and {reason}",
            entry.index, last.index
        ));
        self.truncate_log(entry.index);
        // A campaign of this replica may still collect votes for the log that it had.
        self.observe_term(*self.term + 1);
        // The entry may be committed after all. Too few replicas then vote for an ordinary election, and
        // a recovery begins an epoch, in which the replicated role compares its history with those of others.
        let proven_count = report.lacking_replicas.count_values(|&is_voting| is_voting);
        if 2 * proven_count < context.get_group_size() {
            self.require_rejoin(context);
        }
        true
    }
}
