//! The requests with which an operator lists and moves shards.

use crate::admission::OTHER_REQUESTS;
use crate::limits::refuse_as_invalid;
use crate::rerouting::OwnershipReport;
use crate::responses::refuse_as_unavailable;
use crate::{Gateway, LoadDescription, MoveDescription, Shard, ShardDescription};
use pavane::prelude::*;
use two_phase_commit::{
    Failures, HashInterval, LoadWindow, MovePhase, OutgoingMove, Reassignment, Reassignments,
};

/// The hashes that a request moves.
#[pavane::data]
#[derive(Copy)]
pub(crate) enum MovedHashes {
    /// Those of the shard at this index of `list_shards`.
    Shard(u32),
    Range(HashInterval),
}

impl MovedHashes {
    pub(crate) fn create_range(first: u64, last: u64) -> Result<Self, Refusal> {
        match first <= last {
            true => Ok(Self::Range(HashInterval { first, last })),
            false => Err(refuse_as_invalid(format!(
                "first is {first:016x}, but must be at most last, which is {last:016x}"
            ))),
        }
    }

    /// Returns the hashes whose owners must answer, or `None` for all groups.
    fn get_scope(self) -> Option<HashInterval> {
        match self {
            Self::Shard(_) => None,
            Self::Range(interval) => Some(interval),
        }
    }
}

/// A request for a move, as its source gets it.
#[pavane::data]
#[derive(Copy)]
pub(crate) struct MoveSource {
    /// The hashes, with their owner and highest epoch.
    current: Reassignment,
    /// Whether one of them is being copied to another group.
    is_leaving: bool,
}

/// One group's share of the result of `list_shards`.
#[pavane::data]
pub(crate) struct GroupReport {
    ownership: OwnershipReport,
    cancellations: Reassignments,
    outgoing: Option<OutgoingMove>,
    copied_item_count: u64,
    load: Option<LoadWindow>,
    watermark: pavane::Watermark,
}

choreography! {
    protocol MoveRequests;
    use protocol sequencer::Sequencing;

    use role crate::Gateway;
    use role crate::Shard;

    /// Asks the owners of `scope`, or else every group, for their moves. Returns those shards of the updated map.
    procedure describe_shards(scope: Option<HashInterval>) -> Result<Vec<ShardDescription>, Refusal> at gateway: Gateway {
        gateway.{ context.acquire_permit(OTHER_REQUESTS, &[], 0); }
        let mut failures: Failures = gateway.(Failures::default());
        while gateway.(self.coordinator.can_attempt(failures)) {
            if gateway.(!self.coordinator.get_failover_pause(failures).is_zero()) {
                sleep gateway.(self.coordinator.get_failover_pause(failures));
            }
            let groups: [Shard] = gateway.(self.list_owners(scope, context));
            wait groups.(self.get_participant().are_moves_covered()) timeout (self.get_participant().wait_timeout) else {}
            groups.(self.create_report())? -> gateway.reports: GroupReport until all or timeout (self.coordinator.get_remaining_timeout(failures));
            let watermark: Option<pavane::Watermark> = gateway.(find_common_watermark(&reports));
            let is_verified: bool = call sequencer::await_verification(watermark.unwrap_or_default()) at gateway;
            if gateway.(!(reports.is_complete() && watermark.is_some() && is_verified)) {
                gateway.{ failures.count_missing_reply(); }
                continue;
            }
            if let Some(shards) = gateway.(self.describe_shards(reports.into_map(), scope, context)) {
                return gateway.(Ok(shards));
            }
            gateway.{ failures.count_failure(); }
        }
        return gateway.(Err(refuse_as_unavailable()));
    }

    /// Has the owner of `hashes` store their move to the group at `group_index`. All attempts name one
    /// epoch, so the request takes effect at most once.
    procedure start_move(hashes: MovedHashes, group_index: u32, mut epoch: Option<u64>) -> Result<(), Refusal> at gateway: Gateway {
        let mut failures: Failures = gateway.(Failures::default());
        while gateway.(self.coordinator.can_attempt(failures)) {
            let listing: Result<Vec<ShardDescription>, Refusal> = call describe_shards(hashes.get_scope()) at gateway;
            let shards: Vec<ShardDescription> = gateway.(convert_refusal(listing, failures))?;
            let found: MoveSource = gateway.(convert_refusal(validate_move(&shards, hashes, group_index, context), failures))?;
            let current: Reassignment = gateway.(found.current);
            if gateway.(epoch.is_some_and(|epoch| epoch != current.epoch)) {
                return gateway.(convert_refusal(answer_outdated_request(found, group_index), failures));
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

/// Answers a request whose epoch is not that of `source`. It succeeds if the hashes are at its group, and stay there.
fn answer_outdated_request(source: MoveSource, group_index: u32) -> Result<(), Refusal> {
    let shard = source.current;
    if shard.group_index == group_index && !source.is_leaving {
        return Ok(());
    }
    Err(refuse_as_invalid(format!(
        "epoch is not the current one: the shard has epoch {}, at the group at index {}",
        shard.epoch, shard.group_index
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

/// Returns the owner of `hashes` according to `shards`, if there is one, and the group at `group_index` exists.
fn validate_move(
    shards: &[ShardDescription],
    hashes: MovedHashes,
    group_index: u32,
    context: &Context,
) -> Result<MoveSource, Refusal> {
    let verify_index = |name: &str, index: u32, count: usize| match (index as usize) < count {
        true => Ok(index as usize),
        false => Err(refuse_as_invalid(format!(
            "{name} is {index}, but the store has {count} {name}s, from index 0"
        ))),
    };
    let (interval, shards) = match hashes {
        MovedHashes::Range(interval) => (interval, shards),
        MovedHashes::Shard(index) => {
            let shard = &shards[verify_index("shard", index, shards.len())?];
            (
                HashInterval {
                    first: shard.first,
                    last: shard.last,
                },
                std::slice::from_ref(shard),
            )
        }
    };
    let target = context.get_member_at::<Shard>(verify_index(
        "group",
        group_index,
        context.count_indices::<Shard>(),
    )?);
    if !context.list_members::<Shard>().contains(target) {
        return Err(refuse_as_invalid(format!(
            "group is {group_index}, but that group has left the store"
        )));
    }
    let owner_index = shards[0].group;
    if let Some(other) = shards.iter().find(|shard| shard.group != owner_index) {
        return Err(refuse_as_invalid(format!(
            "the range has hashes of the groups at indices {owner_index} and {}; move those of each separately",
            other.group
        )));
    }
    let epoch = shards.iter().map(|shard| shard.epoch).fold(0, u64::max);
    let mut moves = shards.iter().filter_map(|shard| shard.running_move);
    Ok(MoveSource {
        current: Reassignment {
            interval,
            epoch,
            group_index: owner_index,
        },
        is_leaving: moves.any(|running| running.phase == MovePhase::Copying),
    })
}

fn describe_load(window: &LoadWindow, interval: HashInterval) -> LoadDescription {
    let rate = window.compute_rate(interval);
    let hottest_tag = (window.hottest_tag.clone()).filter(|tag| interval.contains_key(tag));
    LoadDescription {
        operations_per_second: rate.operation_count,
        bytes_per_second: rate.byte_count,
        hottest_tag_operations_per_second: hottest_tag
            .as_ref()
            .map_or(0, |_| window.compute_hottest_rate()),
        hottest_tag,
    }
}

impl Shard {
    /// Returns `None` while old disks could still undo one of this group's moves unnoticed.
    fn create_report(&self) -> Option<GroupReport> {
        let participant = self.get_participant();
        Some(GroupReport {
            ownership: (self.report_ownership())
                .filter(|_| participant.are_moves_covered().is_ready())?,
            cancellations: participant.moves.cancellations.clone(),
            outgoing: participant.moves.outgoing,
            copied_item_count: participant.count_copied_items(),
            load: participant.get_load_window().cloned(),
            watermark: participant.source.get_watermark(),
        })
    }
}

impl Gateway {
    fn list_shards(&self, scope: Option<HashInterval>, context: &Context) -> Vec<Reassignment> {
        let mut shards = (self.reassignments).list_shards(
            context.count_initial_members::<Shard>(),
            self.shards_per_group,
        );
        shards.retain(|shard| scope.is_none_or(|scope| scope.overlaps(shard.interval)));
        shards
    }

    /// Returns the groups that own a part of `scope` according to the map, or else all.
    fn list_owners(&self, scope: Option<HashInterval>, context: &Context) -> MemberSet {
        let (groups, shards) = (
            context.list_members::<Shard>(),
            self.list_shards(scope, context),
        );
        let owners = MemberSet::from_iter(
            shards
                .iter()
                .map(|shard| self.groups[shard.group_index as usize]),
        );
        match scope.is_some()
            && owners
                .select_members(|owner| !groups.contains(owner))
                .is_empty()
        {
            true => owners,
            false => groups,
        }
    }

    /// Returns `None` if `reports` name an owner that was not asked.
    fn describe_shards(
        &mut self,
        reports: MemberMap<GroupReport>,
        scope: Option<HashInterval>,
        context: &Context,
    ) -> Option<Vec<ShardDescription>> {
        let (mut reassignments, mut cancellations) =
            (Reassignments::default(), Reassignments::default());
        let mut moves = Vec::new();
        for (group, report) in reports.iter_ordered::<Shard>() {
            cancellations.merge_reassignments(&report.cancellations);
            reassignments.merge_reassignments(&report.ownership.reassignments);
            moves.extend(report.outgoing.map(|outgoing| {
                let description = MoveDescription {
                    source_group: context.get_index::<Shard>(group) as u32,
                    target_group: outgoing.reassignment.group_index,
                    phase: outgoing.phase,
                    copied_item_count: report.copied_item_count,
                };
                (outgoing.reassignment.interval, description)
            }));
            if scope.is_some() {
                self.apply_ownership_report(&report.ownership, context);
            }
        }
        if scope.is_none() {
            // The gateway's own map may have moves that an accepted loss has undone.
            self.set_reassignments(reassignments, context);
        }
        let mut shards = cancellations.split_shards(self.list_shards(None, context));
        shards.retain(|shard| scope.is_none_or(|scope| scope.overlaps(shard.interval)));
        let describe_shard = |(shard, current): (u32, Reassignment)| {
            let (owner, interval) = (
                reports.get(self.groups[current.group_index as usize])?,
                current.interval,
            );
            Some(ShardDescription {
                shard,
                first: interval.first,
                last: interval.last,
                group: current.group_index,
                epoch: owner.cancellations.find_epoch(interval).max(current.epoch),
                running_move: (moves.iter().find(|pair| pair.0.overlaps(interval)))
                    .map(|pair| pair.1),
                load: owner
                    .load
                    .as_ref()
                    .map(|window| describe_load(window, interval)),
            })
        };
        (0..).zip(shards).map(describe_shard).collect()
    }
}
