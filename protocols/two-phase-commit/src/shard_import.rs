//! The target's half of the move of a shard. It stores the keys in its table, and hides them until it owns the shard.

use crate::ownership::MarkerId;
use crate::{Chunk, ChunkReply, HashInterval, MovePhase, OutgoingMove, Participant};
use pavane::ShortageLevel;
use pavane::prelude::*;

/// The latest move from one group, as its target stores it.
#[pavane::data]
#[derive(Copy, Default)]
pub struct IncomingMove {
    /// The highest [`OutgoingMove::marker_id`] so far. A message with a lower one is ignored.
    marker_id: MarkerId,
    /// Present until the move ends.
    interval: Option<HashInterval>,
    chunk_count: u64,
    /// Whether the source may have released the shard.
    #[pavane(added)]
    has_last_chunk: bool,
    /// The highest [`Chunk::window_count`] of this copy.
    #[pavane(added)]
    window_count: u32,
}

impl Participant {
    fn get_incoming_move(&self, source: Member) -> IncomingMove {
        self.moves.incoming.get(source).copied().unwrap_or_default()
    }

    pub(crate) fn list_imported_intervals(&self) -> Vec<HashInterval> {
        self.select_intervals(|_| true)
    }

    pub(crate) fn count_imported_shards(&self) -> usize {
        let incoming = &self.moves.incoming;
        match incoming.is_empty() {
            true => 0,
            false => (incoming.select_members(|_, copy| copy.interval.is_some())).len(),
        }
    }

    /// Lists the shards that their source may have released to this group, which does not own them yet.
    pub fn list_awaited_intervals(&self) -> Vec<HashInterval> {
        self.select_intervals(|incoming| incoming.has_last_chunk)
    }

    fn select_intervals(&self, is_selected: impl Fn(&IncomingMove) -> bool) -> Vec<HashInterval> {
        let intervals = (self.moves.incoming)
            .map_values(|_, incoming| incoming.interval.filter(|_| is_selected(incoming)));
        Vec::from_iter(
            intervals
                .list_sorted_values()
                .into_iter()
                .flatten()
                .copied(),
        )
    }

    /// Whether this group handles the messages of moves.
    pub fn can_move(&self) -> bool {
        self.source.is_serving() && !self.needs_reconciliation()
    }

    /// Ends the copies that `source` began before `marker_id`. Returns whether one was in progress, or `None` if they
    /// had already ended.
    fn end_earlier_copies(&mut self, source: Member, marker_id: MarkerId) -> Option<bool> {
        let earlier = self.get_incoming_move(source);
        if earlier.marker_id >= marker_id {
            return None;
        }
        self.moves.incoming.insert(
            source,
            IncomingMove {
                marker_id,
                ..IncomingMove::default()
            },
        );
        Some(earlier.interval.is_some())
    }

    /// Starts to delete a copy that precedes that of `chunk`. The source may have deleted some of its keys since.
    pub fn discard_earlier_copy(&mut self, source: Member, chunk: &Chunk) {
        if self.end_earlier_copies(source, chunk.marker_id) == Some(true) {
            self.begin_purge();
        }
    }

    /// Whether the table has no key of the interval of `chunk`, apart from those of its copy.
    pub fn can_import(&self, chunk: &Chunk) -> bool {
        chunk.index > 0 || !self.moves.needs_purge
    }

    /// Whether `chunk` would begin a second copy of some keys. The other source may have released them, so only it can
    /// end its copy.
    fn overlaps_other_copy(&self, chunk: &Chunk) -> bool {
        chunk.index == 0
            && (self.list_imported_intervals().iter()).any(|other| other.overlaps(chunk.interval))
    }

    /// Stores `chunk`, if it is the next one. The reply must wait for [`Self::is_marker_covered`].
    pub fn import_chunk(&mut self, source: Member, chunk: Chunk, context: &Context) -> ChunkReply {
        let (incoming, shortage) = (self.get_incoming_move(source), context.get_shortage());
        if self.moves.is_closed {
            return ChunkReply::Closed;
        } else if chunk.marker_id != incoming.marker_id || chunk.index > incoming.chunk_count {
            return ChunkReply::OutOfOrder;
        } else if chunk.index < incoming.chunk_count {
            return ChunkReply::Stored;
        } else if !self.can_move() || !self.can_import(&chunk) || self.overlaps_other_copy(&chunk) {
            return ChunkReply::Busy;
        } else if shortage.memory.max(shortage.disk) != ShortageLevel::None {
            return ChunkReply::Full;
        }
        let (interval, chunk_count) = (Some(chunk.interval), chunk.index + 1);
        let window_count = incoming.window_count.max(chunk.window_count);
        let mut surplus = self.prepare_outcome_surplus(chunk.interval, incoming.interval.is_none());
        // The window of the moving shard is not a surplus.
        surplus.foreign_count += window_count.saturating_sub(incoming.window_count.max(1));
        self.moves.incoming.insert(
            source,
            IncomingMove {
                interval,
                chunk_count,
                has_last_chunk: chunk.is_last,
                window_count,
                ..incoming
            },
        );
        self.detect_first_outcome();
        if chunk.may_have_legacy_outcomes {
            self.lacks_legacy_outcomes.set(false);
        }
        self.set_outcome_surplus(surplus, context);
        let outcome_end = self.store.get_outcome_range().end;
        self.import_aged_delta(chunk.delta, chunk.outcome_ages);
        if let Some(export) = &mut self.export {
            export.record_import(self.store.get_outcome_range().end - outcome_end);
        }
        self.set_outcome_surplus(surplus, context);
        if chunk.is_last {
            self.append_marker();
        }
        ChunkReply::Stored
    }

    /// Takes the shard that `source` has released, or deletes the copy of a cancelled move. The reply must wait for
    /// [`Self::is_marker_covered`].
    pub fn end_import(&mut self, source: Member, outgoing: OutgoingMove) {
        // A marker would give a closed group a position that readers of the log need.
        let Some(has_copy) =
            (self.end_earlier_copies(source, outgoing.marker_id)).filter(|_| !self.moves.is_closed)
        else {
            return;
        };
        if has_copy && outgoing.phase == MovePhase::Released {
            self.counters.version = self.counters.version.max(outgoing.version);
            // The source has chosen the versions of the keys, so an entry of this group may have them too.
            self.max_shared_version = self.max_shared_version.max(outgoing.version);
            self.change_ownership(outgoing.reassignment);
            self.has_gained_keys = true;
            return;
        }
        if has_copy {
            self.begin_purge();
        }
        // The source forgets the move, and old disks would keep its copy, or accept a delayed chunk.
        self.append_marker();
    }
}
