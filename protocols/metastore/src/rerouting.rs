//! How a gateway learns of moves, and repeats the requests that a group has refused because of one.
//!
//! A group compares every key with its own shards, so an old map costs only time. The group that a shard has left knows its
//! successor. An accepted loss can undo a move, so a group's own report overrides a higher epoch that names it.

use crate::responses::{refuse_as_unavailable, send_outcome};
use crate::{CommitResponse, Gateway, ReadResponse, Shard};
use pavane::prelude::*;
use two_phase_commit::{
    Action, Attempt, Commit, HashInterval, Item, Key, MovePhase, Outcome, Plan, Reassignments,
    RequestError, ShardMap,
};

/// The first pause of a request, and the least time between two fetches.
const MIN_PAUSE: Duration = Duration::from_millis(2);
const MAX_PAUSE: Duration = Duration::from_millis(250);
/// The time between two fetches from all groups, while one is stalled.
const STALLED_FETCH_INTERVAL: Duration = Duration::from_secs(1);
const RETIRED_FETCH_INTERVAL: Duration = Duration::from_millis(200);

/// A request of a batch that its group has refused because of a move.
#[pavane::data]
pub(crate) enum MisroutedRequest {
    Commit(Commit, Responder<CommitResponse>),
    Read(Key, Responder<ReadResponse>),
}

/// A group's answer to a gateway that it has refused.
#[pavane::data]
pub(crate) struct OwnershipReport {
    group_index: u32,
    pub(crate) reassignments: Reassignments,
    /// The shards that it may be about to take, or whose release has no position.
    awaited_intervals: Vec<HashInterval>,
}

choreography! {
    protocol Rerouting;

    use protocol lease::Leasing;
    use role crate::Gateway;
    use role crate::Shard;

    on condition fetch_reassignments at gateway: Gateway
        when (!self.coordinator.refusing_groups.is_empty() || !self.relay.refusing_groups.is_empty())
        interval (MIN_PAUSE)
    {
        let groups: [Shard] = gateway.(self.take_refusing_groups(context));
        gateway.(!self.reassignments.is_empty()) -> groups.knows_moves: bool;
        // A second name for the gateway, so that a group that does not answer delays no other.
        let receiver: Gateway = groups.(gateway);
        groups.(self.report_ownership().filter(|report| knows_moves || !report.reassignments.is_empty()))? -> receiver.report: OwnershipReport;
        receiver.{ self.apply_ownership_report(&report, context); }
    }

    /// A group that is stalled, or waits for an operator, cannot tell that a shard has left it.
    on timer ask_all_groups at gateway: Gateway every (STALLED_FETCH_INTERVAL)
        when (!self.get_stalled_members().is_empty() || !self.coordinator.subscriber.mismatches.is_empty())
    {
        gateway.{ self.coordinator.refusing_groups = self.select_groups(|group| !self.get_stalled_members().contains(group), context); }
    }

    /// Nor can one that is retired.
    on timer replace_retired_groups at gateway: Gateway every (RETIRED_FETCH_INTERVAL)
        when (self.verified_retirement_count < count_retired_groups(context))
    {
        gateway.{ self.ask_for_retired_shards(context); }
    }

    /// Precedes the attempt after `attempt_count` refused ones. Returns false if there is none.
    procedure pause_request(attempt_count: u32) -> bool at gateway: Gateway {
        if gateway.(attempt_count > self.reroute_limit) {
            return gateway.(false);
        }
        sleep gateway.(MAX_PAUSE.min(MIN_PAUSE * attempt_count.saturating_pow(2).div_ceil(4)));
        return gateway.(true);
    }

    /// Continues each of the `requests` that `group` has refused by itself.
    procedure reroute_requests(group: Member, requests: Vec<MisroutedRequest>) at gateway: Gateway {
        let mut requests = gateway.(requests.into_iter());
        while let Some(request) = gateway.(requests.next()) {
            match gateway.(request) {
                MisroutedRequest::Commit(commit, responder) => {
                    spawn reroute_batched_commit(group, commit, responder) at gateway;
                }
                MisroutedRequest::Read(key, responder) => {
                    spawn reroute_batched_read(group, key, responder) at gateway;
                }
            }
        }
    }

    procedure reroute_batched_commit(group: Member, commit: Commit, responder: Responder<CommitResponse>) at gateway: Gateway {
        let byte_count: usize = gateway.(crate::admission::count_request_bytes(&commit));
        let mut outcome: Outcome = gateway.(Outcome::WRONG_GROUP);
        if gateway.(self.admit_rerouting(group, context)) {
            let rerouted: Outcome = call reroute_commit(commit) at gateway;
            gateway.{ outcome = rerouted; }
        }
        gateway.{ self.large_commits.end_commit(&[group], byte_count); send_outcome(outcome, responder, context); }
    }

    procedure reroute_batched_read(group: Member, key: Key, responder: Responder<ReadResponse>) at gateway: Gateway {
        let mut item: Option<Item> = gateway.(None);
        if gateway.(self.admit_rerouting(group, context)) {
            let rerouted: Option<Item> = call read_at_owner(key) at gateway;
            gateway.{ item = rerouted; }
        }
        gateway.{
            match item {
                Some(item) => responder.respond(&ReadResponse { items: vec![item] }, context),
                None => responder.refuse(refuse_as_unavailable(), context),
            }
        }
    }

    /// Repeats a refused commit. Each attempt is split by the latest map, so its keys may part or meet.
    procedure reroute_commit(commit: Commit) -> Outcome at gateway: Gateway {
        let mut attempt_count: u32 = gateway.(0);
        let mut outcome: Outcome = gateway.(Outcome::WRONG_GROUP);
        while gateway.(outcome == Outcome::WRONG_GROUP) {
            gateway.{ attempt_count += 1; self.suspect_routes(&commit); }
            let can_attempt: bool = call pause_request(attempt_count) at gateway;
            if gateway.(!can_attempt) {
                break;
            }
            if let Some(group) = gateway.(self.find_single_group(&commit)) {
                let result: Outcome = call two_phase_commit::commit_on_shard(group, Attempt::new(commit.clone(), Action::Apply)) at gateway;
                gateway.{ outcome = result; }
            } else {
                let result: (Outcome, Plan) = call two_phase_commit::commit_across_shards(self.plan_commit(commit.clone())) at gateway;
                gateway.{ outcome = result.0; }
            }
        }
        // An attempt before the refused one may have committed.
        return gateway.(two_phase_commit::convert_expiry(outcome, true));
    }

    /// Returns the newest item of `key`, or `None` if the retries run out.
    procedure read_at_owner(key: Key) -> Option<Item> at gateway: Gateway {
        let mut attempt_count: u32 = gateway.(0);
        loop {
            let result: Result<Item, RequestError> = call two_phase_commit::read_key(self.find_group(&key), key.clone()) at gateway;
            if gateway.(result != Err(RequestError::WrongGroup)) {
                return gateway.(result.ok());
            }
            gateway.{ attempt_count += 1; }
            let can_attempt: bool = call pause_request(attempt_count) at gateway;
            if gateway.(!can_attempt) {
                return gateway.(None);
            }
        }
    }

    /// Extends the lease `key`. Returns whether `token` is current, or `None` if the retries run out.
    procedure renew_at_owner(key: Key, token: u64) -> Option<bool> at gateway: Gateway {
        let mut attempt_count: u32 = gateway.(0);
        loop {
            let result: Result<bool, RequestError> = call lease::renew(self.find_group(&key), key.clone(), token) at gateway;
            if gateway.(result != Err(RequestError::WrongGroup)) {
                return gateway.(result.ok());
            }
            gateway.{ attempt_count += 1; }
            let can_attempt: bool = call pause_request(attempt_count) at gateway;
            if gateway.(!can_attempt) {
                return gateway.(None);
            }
        }
    }
}

fn count_retired_groups(context: &Context) -> usize {
    context.count_indices::<Shard>() - context.count_members::<Shard>()
}

impl Shard {
    /// Omits a release that old disks could still undo unnoticed. The release of a gained shard has its position.
    pub(crate) fn report_ownership(&self) -> Option<OwnershipReport> {
        let participant = self.get_participant();
        let mut report = participant.can_move().then(|| OwnershipReport {
            reassignments: participant.moves.reassignments.clone(),
            group_index: participant.owned_shards.group_index,
            awaited_intervals: participant.list_awaited_intervals(),
        })?;
        if let Some(outgoing) = participant.moves.outgoing
            && outgoing.phase == MovePhase::Released
            && !participant.is_ownership_covered().is_ready()
        {
            let interval = outgoing.reassignment.interval;
            (report.reassignments).retain_reassignments(|shard| !shard.interval.overlaps(interval));
            report.awaited_intervals.push(interval);
        }
        Some(report)
    }
}

impl Gateway {
    pub(crate) fn apply_ownership_report(&mut self, report: &OwnershipReport, context: &Context) {
        let mut reassignments = self.reassignments.clone();
        reassignments.retain_reassignments(|shard| {
            shard.group_index != report.group_index
                || (report.awaited_intervals.iter()).any(|awaited| awaited.overlaps(shard.interval))
        });
        reassignments.merge_reassignments(&report.reassignments);
        self.set_reassignments(reassignments, context);
    }

    pub(crate) fn set_reassignments(&mut self, reassignments: Reassignments, context: &Context) {
        if self.reassignments != reassignments {
            self.reassignments = reassignments;
            self.update_shard_map(context);
        }
    }

    /// A node knows each group that a message to it names, so this also covers those that were added since its start.
    pub(crate) fn update_shard_map(&mut self, context: &Context) {
        let indices = 0..context.count_indices::<Shard>();
        self.groups = Vec::from_iter(indices.map(|index| context.get_member_at::<Shard>(index)));
        self.batches.add_groups(&self.groups);
        let initial_count = context.count_initial_members::<Shard>();
        self.shard_map = ShardMap::new(initial_count, self.shards_per_group, &self.reassignments);
        self.verified_retirement_count = 0;
        self.coordinator.moved_shards = self.reassignments.resolve_groups(&self.groups);
        self.relay.moved_shards = self.coordinator.moved_shards.clone();
    }

    /// Has `fetch_reassignments` ask all groups if the map names a retired one. Each knows how it got its own shards.
    pub(crate) fn ask_for_retired_shards(&mut self, context: &Context) {
        let groups = context.list_members::<Shard>();
        if self
            .shard_map
            .iter_owners()
            .all(|index| groups.contains(self.groups[index]))
        {
            self.verified_retirement_count = count_retired_groups(context);
        } else {
            self.coordinator.refusing_groups = groups;
        }
    }

    fn select_groups(&self, is_selected: impl Fn(Member) -> bool, context: &Context) -> MemberSet {
        context.list_members::<Shard>().select_members(is_selected)
    }

    fn take_refusing_groups(&mut self, context: &Context) -> MemberSet {
        let sets = [
            &mut self.coordinator.refusing_groups,
            &mut self.relay.refusing_groups,
        ]
        .map(std::mem::take);
        self.select_groups(|group| sets.iter().any(|set| set.contains(group)), context)
    }

    /// Has `fetch_reassignments` ask the groups of `commit`, one of which has refused it.
    fn suspect_routes(&mut self, commit: &Commit) {
        let groups = match self.find_single_group(commit) {
            Some(group) => vec![group],
            None => self.list_groups(commit.iter_keys()),
        };
        for group in groups {
            self.coordinator.refusing_groups.insert(group);
        }
    }

    /// Returns the group that has all keys of `commit`, if there is one.
    fn find_single_group(&self, commit: &Commit) -> Option<Member> {
        match self.list_groups(commit.iter_keys())[..] {
            [] => Some(self.find_group(&[])),
            [group] => Some(group),
            _ => None,
        }
    }
}
