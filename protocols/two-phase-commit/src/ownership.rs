//! Which shards a [`Participant`] owns, and the deletion of the keys of all others.
//!
//! A step of a move appends a *marker*, an entry without writes, and no other role learns of the step until that has a
//! position. So the sequencer's comparison of histories also detects disks that have lost a step. See journal/shard-moves.md.

use crate::outcome_surplus::OutcomeSurplus;
use crate::shard_export::OutgoingMove;
use crate::shard_import::IncomingMove;
use crate::{
    Action, Attempt, Commit, HashInterval, MovePhase, OwnedShards, Participant, Reassignment,
    Reassignments,
};
use pavane::prelude::*;
use sequencer::Frontier;
pub use shard_store::MOVE_CLIENT_ID;
use shard_store::{Delta, Entry};

/// Orders the markers of one group, also across an accepted loss that has shortened its log.
#[pavane::data]
#[derive(Copy, Default, PartialOrd, Ord)]
pub struct MarkerId {
    reconciled_time_ms: u64,
    /// The length of the log after the marker.
    entry_count: u64,
}

/// What a group stores of moves. The default is that of a group that has taken part in none.
#[pavane::data]
#[derive(Default)]
pub struct Moves {
    /// The results of the moves from and to this group.
    pub reassignments: Reassignments,
    /// The move from this group that has yet to end.
    pub outgoing: Option<OutgoingMove>,
    /// The latest move from each other group.
    pub(crate) incoming: MemberMap<IncomingMove>,
    /// The length of the group's log after the last marker.
    marker_count: u64,
    /// The same for the last marker that changed its shards.
    pub(crate) ownership_count: u64,
    /// Whether the table may have keys that are neither owned nor being imported.
    pub(crate) needs_purge: bool,
    /// [`Recovery::operator_time_ms`] at the last [`Participant::reconcile_ownership`].
    reconciled_time_ms: u64,
    /// The epoch after the last cancellation of each shard at this group. It never decides who owns a shard, since an
    /// accepted loss can keep a cancellation that was never committed.
    #[pavane(added)]
    pub cancellations: Reassignments,
    /// The shards that had written this group's log at its last release, and the end of that log.
    #[pavane(added)]
    pub(crate) former_log: (u64, u64),
    /// The outcomes that moves have left here, beyond those of this group's shards.
    #[pavane(added)]
    pub(crate) outcome_surplus: OutcomeSurplus,
    /// The length of the group's log after the marker of the last start or cancellation of a move.
    #[pavane(added)]
    request_count: u64,
    /// Whether the group has handed over all its data, and takes no shard and appends no entry any more.
    #[pavane(added)]
    pub is_closed: bool,
}

impl Moves {
    /// Returns a number that rises with each start, cancellation and handover of a move.
    pub fn get_revision(&self) -> u64 {
        self.ownership_count.max(self.request_count)
    }

    /// Returns the epoch that a request must name to move `interval` from this group.
    pub fn find_request_epoch(&self, interval: HashInterval) -> u64 {
        (self.reassignments.find_epoch(interval)).max(self.cancellations.find_epoch(interval))
    }
}

impl Participant {
    /// Sets the shards that this group owned before any move. An including role that routes by hash calls it at its start.
    pub fn set_initial_shards(&mut self, shards: OwnedShards, context: &Context) {
        self.initial_shards = shards;
        self.unreconciled_time_ms = Some(context.get_recovery().operator_time_ms)
            .filter(|&time_ms| time_ms > self.moves.reconciled_time_ms);
        self.update_owned_shards();
    }

    /// Whether it has yet to learn the moves of all groups after a restore or an accepted loss.
    pub fn needs_reconciliation(&self) -> bool {
        self.unreconciled_time_ms.is_some()
    }

    fn update_owned_shards(&mut self) {
        self.owned_shards = match self.needs_reconciliation() {
            true => self.initial_shards.clone_without_shards(),
            false => self
                .initial_shards
                .apply_reassignments(&self.moves.reassignments),
        };
    }

    /// Takes the `reassignments` of all groups, and drops every incoming copy. After an accepted loss, any group may have
    /// forgotten that it has given a shard away, or has received one.
    pub fn reconcile_ownership(&mut self, reassignments: &Reassignments) {
        let moves = &mut *self.moves;
        moves.reassignments.merge_reassignments(reassignments);
        moves.needs_purge |= !moves.reassignments.is_empty() || !moves.incoming.is_empty();
        moves.incoming = MemberMap::new();
        moves.reconciled_time_ms =
            (self.unreconciled_time_ms.take()).expect("needs_reconciliation holds");
        self.has_gained_keys = true;
        self.update_owned_shards();
        let moves = &mut *self.moves;
        moves.outgoing.take_if(|outgoing| {
            let Reassignment {
                interval, epoch, ..
            } = outgoing.reassignment;
            outgoing.phase == MovePhase::Copying
                && (moves.reassignments.find_epoch(interval) >= epoch
                    || !self.owned_shards.contains_interval(interval))
        });
    }

    /// Whether this group is the source or the target of a move.
    pub fn is_moving(&self) -> bool {
        self.moves.outgoing.is_some() || self.count_imported_shards() > 0
    }

    /// Closes this group if it has no shard, and the global log from `first_position` on has none of its entries.
    pub fn close_if_drained(&mut self, first_position: u64) {
        let is_drained = self.can_move()
            && self.owned_shards.get_hashes().is_empty()
            && !self.is_moving()
            && self.source.get_covered_count() == self.counters.progress.count
            && self.find_log_end() <= first_position;
        if is_drained && !self.moves.is_closed {
            self.moves.is_closed = true;
        }
    }

    /// Whether this group has the newest entry of `key`.
    #[inline]
    pub fn can_read(&self, key: &[u8]) -> bool {
        self.owned_shards.contains_key(key)
            || (self.released_interval).is_some_and(|interval| interval.contains_key(key))
    }

    /// Whether this group owns `key`, and has not frozen its shard.
    #[inline]
    pub fn can_write(&self, key: &[u8]) -> bool {
        self.owned_shards.contains_key(key)
            && !self
                .export
                .as_ref()
                .is_some_and(|export| export.has_frozen(key))
    }

    /// Whether this group may take the locks of `attempt` and record its outcome. A commit without keys is routed by the empty one.
    #[inline]
    pub(crate) fn can_accept(&self, attempt: &Attempt) -> bool {
        let mut keys = attempt.commit.iter_keys();
        match (keys.next(), &attempt.action) {
            (Some(first), _) => self.can_write(first) && keys.all(|key| self.can_write(key)),
            (None, Action::RecordConflict { home_key, .. }) => self.can_write(home_key),
            (None, _) => self.can_write(&[]),
        }
    }

    /// Whether this group had its current shards at `frontier`.
    pub fn had_shards_at(&self, frontier: &Frontier) -> bool {
        frontier.count >= self.moves.ownership_count
    }

    /// Whether the table may have keys that this group does not own.
    pub(crate) fn may_have_foreign_keys(&self) -> bool {
        self.moves.needs_purge || !self.list_imported_intervals().is_empty()
    }

    /// Holds once the last marker has a position.
    pub fn is_marker_covered(&self) -> Condition {
        self.source.is_covered(self.moves.marker_count)
    }

    /// The same for the last marker that changed this group's shards.
    pub fn is_ownership_covered(&self) -> Condition {
        self.source.is_covered(self.moves.ownership_count)
    }

    /// The same for the last marker that changed those, or started or cancelled a move.
    pub fn are_moves_covered(&self) -> Condition {
        self.source.is_covered(self.moves.get_revision())
    }

    /// Appends the marker of the start or the cancellation of a move.
    pub(crate) fn append_request_marker(&mut self) -> MarkerId {
        let marker_id = self.append_marker();
        self.moves.request_count = marker_id.entry_count;
        marker_id
    }

    pub(crate) fn append_marker(&mut self) -> MarkerId {
        let marker = Commit {
            client_id: MOVE_CLIENT_ID.into(),
            request_id: self.counters.progress.count,
            ..Commit::default()
        };
        self.moves.marker_count = self.append_commit(&marker, None).0 + 1;
        MarkerId {
            reconciled_time_ms: self.moves.reconciled_time_ms,
            entry_count: self.moves.marker_count,
        }
    }

    /// Gives a shard away or takes one, with a marker.
    pub(crate) fn change_ownership(&mut self, reassignment: Reassignment) -> MarkerId {
        self.moves.reassignments.add_reassignment(reassignment);
        self.update_owned_shards();
        let marker_id = self.append_marker();
        self.moves.ownership_count = marker_id.entry_count;
        self.source.handover_count = marker_id.entry_count;
        marker_id
    }

    pub(crate) fn begin_purge(&mut self) {
        self.moves.needs_purge = true;
        self.purge_cursor = Default::default();
    }

    pub(crate) fn can_purge(&self) -> bool {
        self.moves.needs_purge && self.released_interval.is_none() && self.can_move()
    }

    /// Deletes the foreign keys among the next `step_weight_limit`.
    pub(crate) fn purge_keys(&mut self) {
        let (imported, mut delta) = (self.list_imported_intervals(), Delta::default());
        let (mut budget, mut next_key) = (self.step_weight_limit.max(1), None);
        self.store.visit_entries(&self.purge_cursor, |entry| {
            if budget == 0 {
                next_key = Some(entry.key.into());
                return false;
            }
            budget -= 1;
            if !self.owned_shards.contains_key(entry.key)
                && !imported
                    .iter()
                    .any(|interval| interval.contains_key(entry.key))
            {
                budget = budget.saturating_sub(1 + (entry.count_bytes() >> 10));
                delta.items.push(Entry::create_absent(entry.key).to_item());
            }
            true
        });
        // A shard may return, and a timer from before its move would then expire early.
        let keys = delta.items.iter().map(|item| &item.key);
        let is_watched = |key: &&crate::Key| {
            self.watched_prefix
                .as_ref()
                .is_some_and(|prefix| key.starts_with(prefix))
        };
        self.changed_keys.extend(keys.filter(is_watched).cloned());
        self.store.import_delta(delta);
        match next_key {
            Some(key) => self.purge_cursor = key,
            None => self.moves.needs_purge = false,
        }
    }
}
