//! Moves hashes from the groups that are leaving or overloaded, and to those that were added. See journal/balancing.md.
//!
//! The sequencer's leader runs it, since the store has one at a time. It stores nothing: a source verifies each order, and
//! then runs the move as if an operator had requested it.

use crate::Shard;
use crate::balancer::{GroupLoad, MoveOrder};
use crate::generations::GenerationRecorder;
use pavane::prelude::*;

/// The wait for the groups' reports is this fraction of `balance_interval`.
const REPORT_TIMEOUT_DIVISOR: u32 = 4;

/// What the sequencer tells the groups in each round.
#[pavane::data]
#[derive(Copy)]
pub(crate) struct LoadQuery {
    round_number: u64,
    interval_ms: u64,
    /// The first position of the global log that a client can read.
    first_position: u64,
}

choreography! {
    protocol Balancing;
    use role crate::Shard;
    use role crate::generations::GenerationRecorder;

    on timer balance_shards at balancer: GenerationRecorder every (self.balance_interval) when (self.sequencer.is_serving()) {
        let groups: [Shard] = balancer.(context.list_members::<Shard>());
        balancer.(self.begin_round()) -> groups.query: LoadQuery;
        groups.(self.report_load(query, context)) -> balancer.reports: Option<GroupLoad>
            until all or timeout (self.balance_interval / REPORT_TIMEOUT_DIVISOR);

        let orders: MemberMap<MoveOrder> = balancer.(self.plan_moves(reports.into_map(), context));
        let sources: [Shard] = balancer.(orders.list_members());
        balancer.(|source| orders[source]) -> sources.order: MoveOrder when (self.get_participant().can_move());
        sources.{ self.start_ordered_move(order); }
    }
}

impl GenerationRecorder {
    fn begin_round(&mut self) -> LoadQuery {
        LoadQuery {
            round_number: self.balancer.begin_round(),
            interval_ms: self.balance_interval.as_millis() as u64,
            first_position: self.sequencer.get_first_position(),
        }
    }

    fn plan_moves(
        &mut self,
        reports: MemberMap<Option<GroupLoad>>,
        context: &Context,
    ) -> MemberMap<MoveOrder> {
        let groups = Vec::from_iter(
            reports
                .into_iter_ordered::<Shard>()
                .filter_map(|(_, report)| report),
        );
        let staying_count =
            context.count_members::<Shard>() - context.list_leaving_members::<Shard>().len();
        let orders = (self.balancer).plan_moves(&groups, staying_count, self.balances_shards);
        (orders.into_iter().map(|order| {
            (
                context.get_member_at::<Shard>(order.source_index as usize),
                order,
            )
        }))
        .collect()
    }
}

impl Shard {
    fn report_load(&mut self, query: LoadQuery, context: &Context) -> Option<GroupLoad> {
        let (participant, member) = (self.get_participant_mut(), context.get_member());
        let is_leaving = context.list_leaving_members::<Self>().contains(member);
        if is_leaving {
            participant.close_if_drained(query.first_position);
        }
        participant.begin_load_window(query.round_number, query.interval_ms);
        let (index, shortage) = (context.get_index::<Self>(member), context.get_shortage());
        participant.can_move().then(|| GroupLoad {
            index: index as u32,
            revision: participant.moves.get_revision(),
            hashes: participant.owned_shards.get_hashes().to_vec(),
            window: participant.get_load_window().cloned(),
            is_added: index >= context.count_initial_members::<Self>(),
            is_leaving,
            is_moving: participant.is_moving(),
            is_full: shortage.memory.max(shortage.disk) != pavane::ShortageLevel::None,
        })
    }

    /// An order has no effect after any other start, cancellation or handover of a move at this group.
    fn start_ordered_move(&mut self, order: MoveOrder) {
        let participant = self.get_participant_mut();
        if participant.moves.get_revision() == order.revision {
            let epoch = participant.moves.find_request_epoch(order.interval);
            participant.request_move(order.interval, epoch, order.target_index);
        }
    }
}
