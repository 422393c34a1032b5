//! Moves a shard from one group to another while both serve. See journal/shard-moves.md.
//!
//! The source drives the move from its durable state, so the move outlasts the request and every failover.

use crate::Shard;
use crate::generations::Generations;
use pavane::prelude::*;
use two_phase_commit::{
    Chunk, ChunkReply, MAX_HANDOVER_TIMEOUT_FACTOR, OutgoingMove, Participant, Reassignment,
    Reassignments,
};

/// The wait for the reply of another group. A change of its leader ends it early.
const REPLY_TIMEOUT: Duration = Duration::from_secs(2);
/// The least time between two attempts.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

choreography! {
    protocol ShardMoving;

    use role crate::Shard;

    on condition continue_move at source: Shard
        when (self.grantor.participant.moves.outgoing.is_some() && !self.is_moving && self.grantor.participant.can_move())
        interval (RETRY_INTERVAL)
    {
        if source.(!context.list_members::<Shard>().contains(self.get_move_target(context))) {
            source.{ self.drop_move_to_retired_group(); }
            return;
        }
        source.{ self.is_moving = true; }
        if source.(self.get_participant().is_copying()) {
            call copy_shard() at source;
        }
        if source.(!self.get_participant().is_copying()) {
            call end_move() at source;
        }
        source.{ self.is_moving = false; }
    }

    /// Streams the shard and its changes. Once the target has caught up, the source freezes the shard, sends the rest,
    /// and releases it. Any failure ends the freeze. The source cancels a move that cannot end.
    procedure copy_shard() at source: Shard {
        let target: Shard = source.(self.get_move_target(context));
        source.{ self.get_participant_mut().begin_export(); }
        wait source.(self.get_participant().is_marker_covered());
        while let Some(next) = source.(self.get_participant_mut().get_next_chunk()) {
            let reply: Option<ChunkReply> = call send_chunk(target, next) at source;
            source.{ if !context.list_members::<Shard>().contains(target) { self.get_participant_mut().cancel_copy(); } }
            source.{ self.get_participant_mut().handle_chunk_reply(reply.unwrap_or(ChunkReply::Busy), context); }
            if source.(reply != Some(ChunkReply::Stored)) {
                sleep source.(RETRY_INTERVAL);
            } else if source.(self.get_participant_mut().freeze_shard()) {
                // A prepared part may have committed. An outcome is copied with its position.
                wait source.(self.get_participant().is_drained()) timeout (self.get_participant().scale_handover_timeout(self.get_participant().wait_timeout)) else {
                    source.{ self.get_participant_mut().count_copy_failure(context); }
                    // The shard accepts commits again, and is not frozen a second time for the same parts.
                    wait source.(self.get_participant().is_drained());
                }
                let entry_count: u64 = source.(self.get_participant_mut().end_draining());
                wait source.(self.get_participant().source.is_covered(entry_count));
            } else if source.(self.get_participant().get_chunk_pause().is_some()) {
                sleep source.(self.get_participant().chunk_interval);
            }
        }
    }

    procedure send_chunk(group: Member, chunk: Chunk) -> Option<ChunkReply> at source: Shard {
        let target: Shard = source.(group);
        source.(chunk) -> target.chunk: Chunk when (self.get_participant().can_move());
        target.{ self.get_participant_mut().discard_earlier_copy(source, &chunk); }
        wait target.(self.get_participant().can_import(&chunk)) timeout (self.get_participant().wait_timeout) else {}
        let reply: ChunkReply = target.(self.get_participant_mut().import_chunk(source, chunk, context));
        wait target.(self.get_participant().is_marker_covered()) timeout (REPLY_TIMEOUT * MAX_HANDOVER_TIMEOUT_FACTOR) else {}
        target.(self.get_participant().is_marker_covered().is_ready().then_some(reply))? -> source.reply: ChunkReply
            timeout (self.get_participant().scale_handover_timeout(REPLY_TIMEOUT)) else {
                return source.(None);
            }
        return source.(Some(reply));
    }

    /// Tells the target that the shard is released, or that the move is cancelled.
    procedure end_move() at source: Shard {
        let target: Shard = source.(self.get_move_target(context));
        wait source.(self.get_participant().is_marker_covered());
        source.(self.reveal_outgoing_move()) -> target.handover: (OutgoingMove, Generations) when (self.get_participant().can_move());
        target.{ self.raise_generations(handover.1); }
        target.{ self.get_participant_mut().end_import(source, handover.0); }
        wait target.(self.get_participant().is_marker_covered()) timeout (REPLY_TIMEOUT) else {}
        target.(self.get_participant().is_marker_covered().is_ready().then_some(()))? -> source._: () timeout (REPLY_TIMEOUT) else {
            return;
        }
        source.{ self.get_participant_mut().moves.outgoing = None; }
    }

    /// After a restore or an accepted loss, a group owns nothing until it knows the moves of all others.
    on condition reconcile_ownership at group: Shard when (self.grantor.participant.needs_reconciliation() && !self.is_moving) interval (RETRY_INTERVAL) {
        group.{ self.is_moving = true; }
        let peers: [Shard] = group.(context.list_members::<Shard>());
        peers.(self.answer_reconciliation(group, context)) -> group.replies: join Reassignments
            until all or timeout (REPLY_TIMEOUT);
        group.{
            self.is_moving = false;
            if let Some(reassignments) = replies.into_value() {
                let reassignments = self.adopt_retired_shards(reassignments, context);
                self.get_participant_mut().reconcile_ownership(&reassignments);
            }
        }
    }
}

impl Shard {
    pub(crate) fn get_participant(&self) -> &Participant {
        &self.grantor.participant
    }

    pub(crate) fn get_participant_mut(&mut self) -> &mut Participant {
        &mut self.grantor.participant
    }

    /// `group` drops its copy of any shard that the result does not give it, so no release of that copy may follow.
    fn answer_reconciliation(&mut self, group: Member, context: &Context) -> Reassignments {
        if self.get_participant().is_copying() && self.get_move_target(context) == group {
            self.get_participant_mut().export = None;
        }
        self.get_participant_mut().released_interval = None;
        self.get_participant().moves.reassignments.clone()
    }

    /// Returns the move for its target, which can then write a released shard. So this group stops answering its reads.
    fn reveal_outgoing_move(&mut self) -> (OutgoingMove, Generations) {
        self.get_participant_mut().released_interval = None;
        (self.get_outgoing_move(), *self.generations)
    }

    /// A group retires only without a copy, so it has taken a released shard, and has passed that on.
    fn drop_move_to_retired_group(&mut self) {
        self.get_participant_mut().cancel_copy();
        self.get_participant_mut().released_interval = None;
        self.get_participant_mut().moves.outgoing = None;
    }

    /// Only its source and its target know of a move. If the one is retired and the other has lost that move, the first
    /// group takes its hashes. `reassignments` are those of all groups.
    fn adopt_retired_shards(
        &self,
        mut reassignments: Reassignments,
        context: &Context,
    ) -> Reassignments {
        let groups = context.list_members::<Self>();
        let is_present = |index: &usize| groups.contains(context.get_member_at::<Self>(*index));
        let first_index = (0..).find(is_present).expect("this group is present");
        if first_index == context.get_index::<Self>(context.get_member()) {
            for shard in reassignments.list_shards(context.count_initial_members::<Self>(), 1) {
                if !is_present(&(shard.group_index as usize)) {
                    let (epoch, group_index) = (shard.epoch + 1, first_index as u32);
                    reassignments.add_reassignment(Reassignment {
                        epoch,
                        group_index,
                        ..shard
                    });
                }
            }
        }
        reassignments
    }

    fn get_outgoing_move(&self) -> OutgoingMove {
        self.get_participant()
            .moves
            .outgoing
            .expect("only end_move removes a running move")
    }

    fn get_move_target(&self, context: &Context) -> Member {
        context.get_member_at::<Self>(self.get_outgoing_move().reassignment.group_index as usize)
    }
}
