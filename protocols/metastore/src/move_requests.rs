//! The requests with which an operator lists and moves shards.

use crate::admission::OTHER_REQUESTS;
use crate::limits::refuse_as_invalid;
use crate::responses::refuse_as_unavailable;
use crate::{Gateway, MoveDescription, Shard, ShardDescription};
use pavane::prelude::*;
use two_phase_commit::{
    Failures, HashInterval, MovePhase, OutgoingMove, Reassignment, Reassignments,
};

/// One group's share of the result of `list_shards`.
#[pavane::data]
pub(crate) struct GroupReport {
    reassignments: Reassignments,
    cancellations: Reassignments,
    outgoing: Option<OutgoingMove>,
    copied_item_count: u64,
    watermark: pavane::Watermark,
}

choreography! {
    protocol MoveRequests;
    use protocol sequencer::Sequencing;

    use role crate::Gateway;
    use role crate::Shard;

    /// Asks every group for its moves, and returns the shards of the updated map.
    procedure describe_shards() -> Result<Vec<ShardDescription>, Refusal> at gateway: Gateway {
        gateway.{ context.acquire_permit(OTHER_REQUESTS, &[], 0); }
        let mut failures: Failures = gateway.(Failures::default());
        while gateway.(self.coordinator.can_attempt(failures)) {
            if gateway.(!self.coordinator.get_failover_pause(failures).is_zero()) {
                sleep gateway.(self.coordinator.get_failover_pause(failures));
            }
            let groups: [Shard] = gateway.(context.list_members::<Shard>());
            wait groups.(self.get_participant().are_moves_covered()) timeout (self.get_participant().wait_timeout) else {}
            groups.(self.create_report())? -> gateway.reports: GroupReport until all or timeout (self.coordinator.get_remaining_timeout(failures));
            let watermark: Option<pavane::Watermark> = gateway.(find_common_watermark(&reports));
            let is_verified: bool = call sequencer::await_verification(watermark.unwrap_or_default()) at gateway;
            if gateway.(reports.is_complete() && watermark.is_some() && is_verified) {
                return gateway.(Ok(self.describe_shards(reports, context)));
            }
            gateway.{ failures.count_missing_reply(); }
        }
        return gateway.(Err(refuse_as_unavailable()));
    }

    /// Has the owner of the shard at `shard_index` store its move to the group at `group_index`. All attempts name one
    /// epoch, so the request takes effect at most once.
    procedure start_move(shard_index: u32, group_index: u32, mut epoch: Option<u64>) -> Result<(), Refusal> at gateway: Gateway {
        let mut failures: Failures = gateway.(Failures::default());
        while gateway.(self.coordinator.can_attempt(failures)) {
            let listing: Result<Vec<ShardDescription>, Refusal> = call describe_shards() at gateway;
            let shards: Vec<ShardDescription> = gateway.(convert_refusal(listing, failures))?;
            let current: Reassignment = gateway.(self.validate_move(&shards, shard_index, group_index))?;
            if gateway.(epoch.is_some_and(|epoch| epoch != current.epoch)) {
                return gateway.(convert_refusal(answer_outdated_request(&shards[shard_index as usize], group_index), failures));
            }
            let source: Shard = gateway.(self.groups[current.group_index as usize]);
            gateway.((current.interval, current.epoch, group_index)) -> source.request: (HashInterval, u64, u32) when (self.get_participant().can_move());
            let is_accepted: bool = source.(self.get_participant_mut().request_move(request.0, request.1, request.2));
            wait source.(self.get_participant().are_moves_covered()) timeout (self.get_participant().wait_timeout) else {}
            source.(self.get_participant().are_moves_covered().is_ready().then_some(is_accepted))? -> gateway.is_accepted: bool timeout (self.coordinator.reply_timeout) else {
                gateway.{ failures.count_missing_reply(); epoch = Some(current.epoch); }
                continue;
            }
            return gateway.(convert_refusal(if is_accepted { Ok(()) } else { Err(refuse_as_busy(current.group_index)) }, failures));
        }
        return gateway.(Err(refuse_as_unknown()));
    }
}

fn refuse_as_unknown() -> Refusal {
    let message = "the move may have started: its source did not answer in time";
    Refusal::new(RefusalKind::Unknown, message)
}

/// Any other refusal promises that the request had no effect, which is unknown after `failures`.
fn convert_refusal<T>(result: Result<T, Refusal>, failures: Failures) -> Result<T, Refusal> {
    result.map_err(|refusal| match failures.is_retry() {
        true => refuse_as_unknown(),
        false => refusal,
    })
}

/// Answers a request whose epoch is not that of `shard`. It succeeds if the shard is at its group, and stays there.
fn answer_outdated_request(shard: &ShardDescription, group_index: u32) -> Result<(), Refusal> {
    let is_leaving =
        (shard.running_move).is_some_and(|running| running.phase == MovePhase::Copying);
    if shard.group == group_index && !is_leaving {
        return Ok(());
    }
    Err(refuse_as_invalid(format!(
        "epoch is not the current one: the shard has epoch {}, at the group at index {}",
        shard.epoch, shard.group
    )))
}

fn find_common_watermark(reports: &Replies<GroupReport>) -> Option<pavane::Watermark> {
    (reports.join_values(|report| sequencer::CommonWatermark(Some(report.watermark))))?.0
}

fn refuse_as_busy(group_index: u32) -> Refusal {
    let message = format!(
        "the group at index {group_index} runs another move; repeat the request once that has ended"
    );
    Refusal::new(RefusalKind::Unavailable, message)
}

impl Shard {
    /// Returns the moves of this group, unless old disks could still undo one of them unnoticed.
    fn get_covered_reassignments(&self) -> Option<Reassignments> {
        let participant = self.get_participant();
        (participant.can_move() && participant.are_moves_covered().is_ready())
            .then(|| participant.moves.reassignments.clone())
    }

    fn create_report(&self) -> Option<GroupReport> {
        Some(GroupReport {
            reassignments: self.get_covered_reassignments()?,
            cancellations: self.get_participant().moves.cancellations.clone(),
            outgoing: self.get_participant().moves.outgoing,
            copied_item_count: self.get_participant().count_copied_items(),
            watermark: self.get_participant().source.get_watermark(),
        })
    }
}

impl Gateway {
    fn describe_shards(
        &mut self,
        reports: Replies<GroupReport>,
        context: &Context,
    ) -> Vec<ShardDescription> {
        // The gateway's own map may have moves that an accepted loss has undone.
        let (mut reassignments, mut moves) = (Reassignments::default(), Vec::new());
        let mut cancellations = Vec::new();
        for (group, report) in reports.into_map().into_iter_ordered::<Shard>() {
            cancellations.push(report.cancellations);
            reassignments.merge_reassignments(&report.reassignments);
            moves.extend(report.outgoing.map(|outgoing| {
                let description = MoveDescription {
                    source_group: context.get_index::<Shard>(group) as u32,
                    target_group: outgoing.reassignment.group_index,
                    phase: outgoing.phase,
                    copied_item_count: report.copied_item_count,
                };
                (outgoing.reassignment.interval, description)
            }));
        }
        self.set_reassignments(reassignments);
        let describe_shard = |(shard, current): (u32, Reassignment)| ShardDescription {
            shard,
            group: current.group_index,
            epoch: (cancellations[current.group_index as usize].find_epoch(current.interval))
                .max(current.epoch),
            running_move: moves
                .iter()
                .find(|pair| pair.0.overlaps(current.interval))
                .map(|pair| pair.1),
        };
        (0..).zip(self.list_shards()).map(describe_shard).collect()
    }

    fn list_shards(&self) -> Vec<Reassignment> {
        self.reassignments
            .list_shards(self.groups.len(), self.shards_per_group)
    }

    /// Returns the element of `shards` at `shard_index`, if it and the group at `group_index` exist.
    fn validate_move(
        &self,
        shards: &[ShardDescription],
        shard_index: u32,
        group_index: u32,
    ) -> Result<Reassignment, Refusal> {
        for (name, index, count) in [
            ("shard", shard_index, shards.len()),
            ("group", group_index, self.groups.len()),
        ] {
            if index as usize >= count {
                return Err(refuse_as_invalid(format!(
                    "{name} is {index}, but the store has {count} {name}s, from index 0"
                )));
            }
        }
        // `describe_shards` has set the map in this step.
        Ok(Reassignment {
            epoch: shards[shard_index as usize].epoch,
            ..self.list_shards()[shard_index as usize]
        })
    }
}
