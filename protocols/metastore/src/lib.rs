//! A sharded, replicated metadata store with transactions, leases and one global log.
//!
//! It composes the replicated log, the sequencer, two-phase commit and leases. This crate adds what
//! depends on the placement of keys: routing, reads at a cut, and the requests that clients send to
//! any gateway.

mod backlog;
mod batch;
mod contended;
mod generations;
mod instructions;
mod large_commits;
pub mod limits;
mod log_page;
mod query;
mod query_pacer;
mod reservations;
mod responses;
mod rotation;
mod routing;
mod scan_page;
mod scenarios;
mod snapshots;
mod storage_node;
mod transactions;

pub use lease::{LEASE_PREFIX, get_lease_key};
pub use log_page::LogEntries;
pub use responses::{
    CommitResponse, HolderStatistics, LeaseDescription, LeaseResponse, LogResponse, ReadResponse,
    ScanResponse, StoreDescription,
};
pub use scenarios::list_scenarios;
pub use sequencer::{HistoryResponse, HistoryStatus};
pub use two_phase_commit::{
    ByteString, ClientId, Condition, Item, Key, LogEntry, Value, Write, compute_shard_index,
};

use backlog::{Backlog, LeaseKind, count_read_bytes, count_request_bytes};
use batch::{Batches, Requests, Retry};
use contended::{DelayedReads, PreparedCommits, create_query};
use generations::Generations;
use large_commits::{LARGE_COMMIT_BYTES, LargeCommits};
use lease::{Terms, Transfer};
use limits::{refuse_as_invalid, validate_key, validate_transfer};
use log_page::LogMerge;
use pavane::prelude::*;
use query::{Answer, Answers, Extension, Query, ShardQuery, clamp_length};
use query_pacer::{Cost, QueryPacer, Ticket};
use reservations::{Reservation, ReservationId};
use responses::{convert_lease_outcome, convert_renewal, refuse_as_unavailable};
use routing::{ReadRoute, Route};
use sequencer::{Snapshot, Transaction, Verdict};
use snapshots::{Share, Snapshots};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use storage_node::{HolderReports, Instruction, Policy};
use transactions::{RequestIds, Transactions};
use two_phase_commit::{
    Action, Attempt, Batch, BatchReply, Commit, DirectPart, Failures, Outcome, Plan,
    PrepareSequenceNumber, ShardMap,
};

choreography! {
    protocol Metastore;
    use protocol instructions::StorageInstructions;
    use protocol large_commits::LargeCommitAdmission;
    use protocol lease::Leasing;
    use protocol replicated_log::ReplicatedLog;
    use protocol rotation::LeaseRotation;
    use role generations::GenerationRecorder;
    use role replicated_log::Leader;
    use role replicated_log::Replica;

    /// A replication group, with the keys and leases of its shards.
    role Shard[ordered] {
        /// Keys, locks and leases.
        include grantor: lease::Grantor,
        /// Those of the assignments and releases for which the sequencer did not answer.
        durable generations: Cell<Generations>,
        /// The reservations, in the order of their arrival.
        reservations: Vec<Reservation>,
        /// One timer for each of them.
        reservation_timers: Timers<ReservationId>,
        /// The intervals of the key hash that each group owns at first. Limits on retention apply to each.
        parameter shards_per_group: u16 = 1,
        /// The size of the reservations that it grants at once.
        parameter large_commit_bytes: usize = LARGE_COMMIT_BYTES,
    }

    /// The entry point of clients. It stores nothing.
    role Gateway[] {
        /// Drives commits and reads.
        include coordinator: two_phase_commit::Coordinator,
        /// Batches the renewals of storage nodes.
        include relay: lease::Relay,
        /// The group of each key.
        shard_map: ShardMap,
        /// The single-key reads and single-shard commits in progress.
        batches: Batches,
        /// The commits on several shards in progress.
        transactions: Transactions,
        /// The large commits in progress.
        large_commits: LargeCommits,
        /// The commits in progress, by shard.
        commit_backlog: Backlog,
        /// The same for reads.
        read_backlog: Backlog,
        /// The same for lease requests, by their `LeaseKind`.
        lease_backlogs: [Backlog; 3],
        /// The size of the `assign_leases` requests in progress.
        assignment_bytes: usize,
        /// The same for the commits and reads that have frames of their own, and are not in a batch.
        instance_backlog: Backlog,
        /// The same for the running attempts of scans, and of log reads.
        page_backlogs: [Backlog; 2],
        /// The running instances of `retry_read`.
        retried_read_count: usize,
        /// The scans and log reads that wait for a stalled shard.
        stalled_page_count: usize,
        /// The requests in progress that are in no backlog.
        other_request_count: usize,
        /// The expensive queries that wait for their turn.
        query_pacer: QueryPacer,
        /// The queries' fetches of the newest cut.
        snapshots: Snapshots,
        /// What `query_snapshot` passes to its caller: a result would be encoded and decoded. `None` between steps.
        answers: Option<Answers>,
        /// The same as the groups'.
        parameter shards_per_group: u16 = 1,
        /// The number of commits, and of reads, in progress at which further ones are refused.
        /// The default holds a stall of two seconds at 300,000 requests per second.
        parameter request_limit: usize = 3 << 18,
        /// The same for those with frames of their own. Each has up to four, which count toward `frame_limit`.
        parameter instance_limit: usize = 3 << 16,
        /// The same for scans and for log reads, whose responses can be large.
        parameter page_limit: usize = 1024,
        /// The limit of `assignment_bytes`.
        parameter max_assignment_bytes: usize = backlog::MAX_ASSIGNMENT_BYTES,
        /// The size of the large commits that it runs at one shard.
        parameter large_commit_bytes: usize = LARGE_COMMIT_BYTES,
        /// The items of a scan's first pass. A scan that finds more waits for a second one.
        parameter first_pass_length: usize = 256,
        /// While this many fetches of the newest cut run, further queries share the next one.
        parameter fetch_limit: usize = 4,
        /// An expensive query that would wait longer for its turn is refused.
        parameter max_query_wait: Duration = Duration::from_secs(2),
    }

    /// A node of the fleet that holds leases.
    role Storage[ordered] {
        /// Its leases.
        include holder: lease::Holder,
        /// The leases that it holds or tries to acquire.
        policies: BTreeMap<Key, Policy>,
        /// When each of them is next acquired, handed off or released.
        rotation_timers: Timers<Key>,
        /// The leases with a running `rotate_lease`, and whether their timers have expired again since.
        rotations: BTreeMap<Key, bool>,
        /// The highest generation of its instructions and policies.
        generation: u64,
        /// That of the last release. Every policy has a higher one.
        release_generation: u64,
        /// Whether that includes the releases before this process started.
        has_stored_generations: bool,
        /// The policies that `pass_policy` has sent, and that it has not received since.
        passed_keys: BTreeSet<Key>,
        /// The last request id that it used.
        request_count: u64,
    }

    node shard { Leader, Replica, replicated Shard }
    node sequencer { Leader, Replica, replicated GenerationRecorder }
    #[scalable]
    node gateway { Gateway }
    #[optional]
    #[scalable]
    node storage { Storage }

    on start load_owned_shards at shard: Shard {
        shard.{ self.load_owned_shards(context); }
    }

    on start load_shard_map at gateway: Gateway {
        gateway.{ self.shard_map = ShardMap::create_initial(context.count_members::<Shard>(), self.shards_per_group); }
    }

    // Commits and reads of keys. Commits and single-key reads join batches, and run alone only if those fail them.

    /// Applies `writes` atomically if all `conditions` hold. A retry with the same ids applies once.
    on request commit(
        client_id: ClientId,
        #[serde(with = "two_phase_commit::json_integer")] request_id: u64,
        #[serde(default)] conditions: Vec<Condition>,
        writes: Vec<Write>,
    ) -> CommitResponse at gateway: Gateway limit (self.request_limit) {
        let commit: Commit = gateway.(Commit { client_id, request_id, conditions, writes });
        let admission: Result<Route, Refusal> = gateway.(self.admit_commit(commit, context));
        if let Some(ticket) = gateway.(admission.as_ref().ok().and_then(|route| self.large_commits.add_commit(&self.shard_map, route))) {
            let result: Result<(), Refusal> = call large_commits::await_bytes(ticket) at gateway;
            if let Err(refusal) = gateway.(result) { refuse gateway.(refusal); }
        }
        match gateway.(admission) {
            Err(refusal) => { refuse gateway.(refusal); }
            Ok(Route::OneShard(shard_index, commit)) => {
                if gateway.(self.batches.open_batch(shard_index)) { spawn run_batch(shard_index) at gateway; }
                defer gateway.(|responder| self.batches.queue_commit(shard_index, commit, responder));
            }
            Ok(Route::SeveralShards(indices, commit)) => {
                let shard_indices: Vec<usize> = gateway.(indices);
                let byte_count: usize = gateway.(count_request_bytes(&commit));
                let mut plan: Plan = gateway.(self.plan_commit(commit, context));
                let ids: RequestIds = gateway.(plan.identify_request());
                if gateway.(!self.transactions.begin_transaction(&ids)) {
                    gateway.{ self.instance_backlog.remove_request(&shard_indices, 0); }
                    // A retry shares the outcome of the running request with its ids and content.
                    defer gateway.(|responder| self.transactions.join_transaction(&ids, (shard_indices, byte_count, responder)));
                }
                let is_direct: bool = gateway.(!self.has_stalled_shard(&shard_indices, context));
                gateway.{ if is_direct { self.coordinator.begin_direct_attempt(&mut plan, context); } }
                let mut offsets = gateway.(0..if is_direct { shard_indices.len() } else { 0 });
                while let Some(shard_index) = gateway.(offsets.next().map(|offset| shard_indices[offset])) {
                    if gateway.(self.batches.open_batch(shard_index)) { spawn run_part_batch(shard_index) at gateway; }
                    let part: DirectPart = gateway.(plan.create_direct_part(context.get_member_at::<Shard>(shard_index)));
                    gateway.{ self.batches.queue_part(shard_index, part); }
                }
                let outcome: Outcome = call two_phase_commit::commit_across_shards(plan) at gateway;
                gateway.{ self.instance_backlog.remove_request(&shard_indices, 0); }
                defer gateway.(|responder| self.end_transaction(&ids, (shard_indices, byte_count, responder), outcome, context));
            }
        }
    }

    /// Returns the items of `keys` from one point of the log, which is not before the request.
    on request read(keys: Vec<Key>) -> ReadResponse at gateway: Gateway limit (self.request_limit) {
        match gateway.(self.admit_read(keys, context)) {
            Err(refusal) => { refuse gateway.(refusal); }
            Ok(ReadRoute::OneKey(shard_index, key)) => {
                if gateway.(self.batches.open_batch(shard_index)) { spawn run_batch(shard_index) at gateway; }
                defer gateway.(|responder| self.batches.queue_read(shard_index, key, responder));
            }
            Ok(ReadRoute::SeveralKeys(indices, routed_keys)) => {
                let shard_indices: Vec<usize> = gateway.(indices);
                let keys: Vec<Key> = gateway.(routed_keys);
                let result: Result<(), Refusal> = call query_snapshot(Query::Keys(keys.clone())) at gateway;
                gateway.{ self.read_backlog.remove_request(&shard_indices, count_read_bytes(&keys)); }
                gateway.{ self.instance_backlog.remove_request(&shard_indices, 0); }
                match gateway.(self.take_answers(result, context).and_then(|answers| answers.merge_keys(&self.shard_map, &keys, context))) {
                    Ok(response) => { return gateway.(response); }
                    Err(refusal) => { refuse gateway.(refusal); }
                }
            }
        }
    }

    /// Collects requests until their shard is about to start a round, runs them there, and answers
    /// each once a cut covers its result.
    procedure run_batch(shard_index: usize) at gateway: Gateway {
        yield gateway;
        wait gateway.(context.is_batch_due(context.get_member_at::<Shard>(shard_index)));
        wait gateway.(self.batches.can_send(shard_index, context) || self.has_stalled_shard(&[shard_index], context));
        let mut requests: Requests = gateway.(self.batches.take_batch(shard_index));
        gateway.{ requests.batch.map_epoch = self.shard_map.epoch; }
        let shard: Shard = gateway.(context.get_member_at::<Shard>(shard_index));
        gateway.(requests.batch) -> shard.batch: Batch;
        let was_busy: bool = shard.(self.grantor.participant.is_busy());
        let mut waiting_parts: Vec<DirectPart> = shard.(Vec::new());
        let reply: BatchReply = shard.(self.grantor.participant.run_batch(batch, &mut waiting_parts, context));
        if shard.(!waiting_parts.is_empty()) { spawn two_phase_commit::continue_parts(waiting_parts) at shard; }
        // A busy shard sends one report for all batches of its turn. A separate step on any other would only
        // multiply the checker's states (journal/checking-direct-votes.md).
        if shard.(!was_busy && self.grantor.participant.source.can_report()) { call sequencer::send_report() at shard; }
        shard.(reply) -> gateway.mut reply: BatchReply
            timeout (self.coordinator.reply_timeout) else {
                gateway.{ self.batches.end_batch(shard_index, &requests); }
                gateway.{ self.answer_requests((shard_index, shard), &mut requests, &mut BatchReply::default(), context); }
                spawn retry_requests(shard_index, requests.retries) at gateway;
                return;
            }
        gateway.{ self.batches.end_batch(shard_index, &requests); }
        if gateway.(!reply.prepared.is_empty()) {
            let commits: PreparedCommits = gateway.(requests.take_prepared_commits(&reply));
            spawn decide_commits(shard_index, commits, std::mem::take(&mut reply.prepared)) at gateway;
        }
        if let Some(mark) = gateway.(reply.read_mark.take()) {
            spawn continue_reads(shard_index, requests.take_delayed_reads(&reply), mark) at gateway;
        }
        loop {
            let awaited: Option<u64> =
                gateway.(self.answer_requests((shard_index, shard), &mut requests, &mut reply, context));
            if gateway.(!requests.retries.is_empty()) {
                spawn retry_requests(shard_index, std::mem::take(&mut requests.retries)) at gateway;
            }
            if gateway.(awaited.is_none()) { return; }
            wait gateway.(self.coordinator.subscriber.is_covered(shard, reply.session, awaited.unwrap_or(0)))
                timeout (self.coordinator.subscriber.cut_timeout) else {
                    gateway.{ reply = BatchReply::default(); }
                }
        }
    }

    /// Runs a batch that a transaction has opened. These instances are numbered apart, so that the checker's
    /// states do not depend on the order in which transactions and other requests arrive.
    procedure run_part_batch(shard_index: usize) at gateway: Gateway {
        call run_batch(shard_index) at gateway;
    }

    /// Has the cut order the `commits` of one batch among the transactions that write their keys.
    procedure decide_commits(shard_index: usize, commits: PreparedCommits, transactions: Vec<Transaction>)
        at gateway: Gateway
    {
        let verdicts: Vec<Verdict> = call sequencer::decide(transactions) at gateway;
        spawn retry_requests(shard_index, self.answer_prepared_commits(shard_index, commits, verdicts, context))
            at gateway;
    }

    /// Repeats the `reads` of one batch, which wait at the shard for the transactions before `mark`.
    procedure continue_reads(shard_index: usize, reads: DelayedReads, mark: PrepareSequenceNumber) at gateway: Gateway {
        let shard: Member = gateway.(context.get_member_at::<Shard>(shard_index));
        let items: Option<Vec<Option<Item>>> =
            call two_phase_commit::read_keys(shard, create_query(&reads, mark)) at gateway;
        spawn retry_requests(shard_index, self.answer_delayed_reads(shard_index, reads, items, context)) at gateway;
    }

    /// Runs each request by itself, because its key was locked or a message was lost.
    procedure retry_requests(shard_index: usize, retries: Vec<Retry>) at gateway: Gateway {
        let mut queue: VecDeque<Retry> = gateway.(retries.into());
        while gateway.(!queue.is_empty()) {
            wait gateway.(self.can_start_retry(shard_index, &queue[0], context)
                || self.is_retry_refused(shard_index, &queue[0], context));
            let is_refused: bool = gateway.(self.is_retry_refused(shard_index, &queue[0], context));
            gateway.{ if !is_refused { self.instance_backlog.add_request(&[shard_index], 0); } }
            match gateway.(queue.pop_front().expect("the queue is not empty")) {
                Retry::Read(key, responder) => {
                    if gateway.(is_refused) {
                        gateway.{ self.refuse_read(shard_index, &key, responder, context); }
                    } else {
                        gateway.{ self.retried_read_count += 1; }
                        spawn retry_read(shard_index, key, responder) at gateway;
                    }
                }
                Retry::Commit(attempt, responder) => { spawn retry_commit(shard_index, *attempt, responder) at gateway; }
            }
        }
    }

    procedure retry_read(shard_index: usize, key: Key, responder: Responder<ReadResponse>) at gateway: Gateway {
        let key_bytes: usize = gateway.(key.len());
        let item: Option<Item> =
            call two_phase_commit::read_key(context.get_member_at::<Shard>(shard_index), key) at gateway;
        gateway.{ self.instance_backlog.remove_request(&[shard_index], 0); self.retried_read_count -= 1; }
        gateway.{ self.answer_read(shard_index, key_bytes, item, responder, context); }
    }

    procedure retry_commit(shard_index: usize, attempt: Attempt, responder: Responder<CommitResponse>)
        at gateway: Gateway
    {
        let byte_count: usize = gateway.(count_request_bytes(&attempt.commit));
        let outcome: Outcome =
            call two_phase_commit::commit_on_shard(context.get_member_at::<Shard>(shard_index), attempt) at gateway;
        gateway.{ self.instance_backlog.remove_request(&[shard_index], 0); }
        gateway.{ self.answer_commit(&[shard_index], byte_count, outcome, responder, context); }
    }

    // Reads at a cut, which may involve every shard.

    /// Returns at most `limit` items whose keys start with `prefix` and are above `after`.
    on request scan(#[serde(default)] prefix: Key, after: Option<Key>, limit: u32) -> ScanResponse
        at gateway: Gateway limit (self.page_limit)
    {
        if let Err(refusal) = gateway.(after.iter().chain([&prefix]).try_for_each(|key| validate_key(key))) {
            refuse gateway.(refusal);
        }
        gateway.{ self.other_request_count += 1; }
        let result: Result<(), Refusal> = call query_snapshot(Query::create_range(prefix, after, limit)) at gateway;
        gateway.{ self.other_request_count -= 1; }
        match gateway.(self.take_answers(result, context)) {
            Ok(answers) => { return gateway.(answers.merge_range(limit)); }
            Err(refusal) => { refuse gateway.(refusal); }
        }
    }

    /// Returns at most `limit` consecutive entries of the global log, from position `from`.
    on request read_log(from: u64, limit: u32) -> LogResponse at gateway: Gateway limit (self.page_limit) {
        if gateway.(from == 0) {
            refuse gateway.(refuse_as_invalid("from is 0, but positions start at 1"));
        }
        gateway.{ self.other_request_count += 1; }
        let result: Result<(), Refusal> = call query_snapshot(Query::Log { from, length: clamp_length(limit) }) at gateway;
        gateway.{ self.other_request_count -= 1; }
        match gateway.(self.take_answers(result, context).and_then(|answers| answers.begin_log_merge(from))) {
            Ok(started) => {
                let watermark: pavane::Watermark = gateway.(started.1);
                let mut merge: LogMerge = gateway.(started.0);
                while gateway.(merge.merge_slice()) { yield gateway; }
                gateway.{ context.raise_watermark(watermark); }
                defer gateway.(|responder| merge.send_response(responder, context));
            }
            Err(refusal) => { refuse gateway.(refusal); }
        }
    }

    /// Obtains the newest cut, and runs `query` on the shards as they were at that cut.
    /// The caller passes the result to `take_answers` in the same step.
    procedure query_snapshot(query: Query) -> Result<(), Refusal> at gateway: Gateway {
        let mut failures: Failures = gateway.(Failures::default());
        let mut extension: Option<Extension> = gateway.(None);
        let mut has_had_turn: bool = gateway.(false);
        while gateway.(self.coordinator.can_attempt(failures)) {
            if gateway.(!self.coordinator.get_failover_pause(failures).is_zero()) {
                sleep gateway.(self.coordinator.get_failover_pause(failures));
            }
            if let Err(refusal) = gateway.(self.coordinator.subscriber.verify_health(|_| false, context)) {
                return gateway.(Err(refusal));
            }
            let fetched: Option<Snapshot> = call share_snapshot(failures.is_retry()) at gateway;
            if gateway.(fetched.is_none()) {
                gateway.{ failures.count_missing_reply(); }
                continue;
            }
            let snapshot: Snapshot = gateway.(fetched.expect("the sequencer answered"));
            let parts: MemberMap<ShardQuery> =
                gateway.(query.split_query(&self.shard_map, &snapshot, extension.as_ref(), self.first_pass_length, context));
            if let Err(refusal) =
                gateway.(self.coordinator.subscriber.verify_health(|shard| parts.get(shard).is_some(), context))
            {
                return gateway.(Err(refusal));
            }
            let cost: Cost = gateway.(query.estimate_cost(&parts, extension.as_ref()));
            if gateway.(cost.is_paced() && !std::mem::replace(&mut has_had_turn, true)) {
                match gateway.(self.query_pacer.take_ticket(cost, self.max_query_wait)) {
                    Err(refusal) => { return gateway.(Err(refusal)); }
                    Ok(ticket) => {
                        let needs_new_snapshot: bool = call wait_for_turn(ticket) at gateway;
                        if gateway.(needs_new_snapshot) { continue; }
                    }
                }
            }
            let is_stalled: bool = gateway.(self.is_stalled_page(&query, &parts));
            if let Err(refusal) = gateway.(self.admit_page(&query, &parts, is_stalled, context)) {
                return gateway.(Err(refusal));
            }
            let shards: [Shard] = gateway.(parts.list_members());
            gateway.(|shard| parts[shard]) -> shards.part: ShardQuery;

            while shards.(!self.has_reached(&part).is_ready()) {
                wait shards.(self.has_reached(&part))
                    timeout (self.grantor.participant.wait_timeout) else { break; }
            }
            wait shards.(self.can_load(&part)) timeout (self.grantor.participant.wait_timeout) else {}
            if shards.(self.begin_loading(&part, context)) {
                wait shards.(self.has_loaded(&part)) timeout (self.grantor.participant.wait_timeout) else {}
            }
            wait shards.(self.can_answer(&part)) timeout (self.grantor.participant.wait_timeout) else {}
            shards.(self.answer_query(&part)) -> gateway.replies: Option<Answer>
                until all or timeout (self.coordinator.get_remaining_timeout(failures));
            gateway.{
                self.end_page(&query, &parts, is_stalled, context);
                if replies.is_complete() { failures.count_failure() } else { failures.count_missing_reply() }
            }
            if let Some(answers) = gateway.(Answers::collect_replies(&snapshot, &parts, replies)) {
                match gateway.(answers.plan_extension(&query, extension.is_some())) {
                    Err(refusal) => { return gateway.(Err(refusal)); }
                    Ok(None) => {
                        gateway.{
                            self.query_pacer.add_cost(answers.compute_extra_cost(cost.lane, extension.as_ref()));
                            self.answers = Some(answers);
                        }
                        return gateway.(Ok(()));
                    }
                    Ok(Some(planned)) => {
                        gateway.{
                            if extension.replace(planned).is_some() { failures.count_failure(); }
                            has_had_turn = false;
                        }
                    }
                }
            }
        }
        return gateway.(Err(refuse_as_unavailable()));
    }

    /// Returns the end of the global log at some time after the call, or `None` after a timeout.
    procedure share_snapshot(is_retry: bool) -> Option<Snapshot> at gateway: Gateway {
        let mut fetch_id: Option<u64> = gateway.(None);
        match gateway.(self.snapshots.join_fetch(self.fetch_limit)) {
            None => {}
            Some(Share::Fetch(id)) => {
                gateway.{ fetch_id = Some(id); }
                wait gateway.(self.snapshots.can_send(self.fetch_limit));
            }
            Some(Share::Wait(id)) => {
                let awaited_id: u64 = gateway.(id);
                wait gateway.(self.snapshots.has_result(awaited_id));
                return gateway.(self.snapshots.take_result(awaited_id));
            }
        }
        gateway.{ self.snapshots.begin_fetch(); }
        // A query that shares the fetch may be a retry.
        let snapshot: Option<Snapshot> = call sequencer::fetch_snapshot(is_retry || fetch_id.is_some()) at gateway;
        gateway.{ self.snapshots.end_fetch(fetch_id, &snapshot, context); }
        return gateway.(snapshot);
    }

    /// Waits until an expensive query may start. Returns whether its snapshot has become old meanwhile.
    procedure wait_for_turn(ticket: Ticket) -> bool at gateway: Gateway {
        wait gateway.(self.query_pacer.has_turn(ticket));
        if let Some(pause_ns) = gateway.(self.query_pacer.start_query(ticket, context)) {
            spawn pause_queries(ticket, pause_ns) at gateway;
        }
        return gateway.(ticket.needs_new_snapshot);
    }

    procedure pause_queries(ticket: Ticket, pause_ns: u64) at gateway: Gateway {
        sleep gateway.(Duration::from_nanos(pause_ns));
        gateway.{ self.query_pacer.end_turn(ticket, context); }
    }

    /// Notices within a few intervals that the requests in progress cannot reach the cluster.
    on timer watch_contact at gateway: Gateway every (self.coordinator.subscriber.contact_interval)
        when (self.has_requests() || self.coordinator.subscriber.is_contact_due())
    {
        call sequencer::check_contact() at gateway;
    }

    /// Returns whether the store's history contains the responses that carried `watermarks`.
    on request verify_history(watermarks: Vec<pavane::Watermark>) -> HistoryResponse
        at gateway: Gateway limit (self.page_limit)
    {
        if let Err(refusal) = gateway.(limits::validate_watermark_count(watermarks.len())) {
            refuse gateway.(refusal);
        }
        let mut failures: Failures = gateway.(Failures::default());
        while gateway.(self.coordinator.can_attempt(failures)) {
            gateway.{ self.other_request_count += 1; }
            let response: Option<HistoryResponse> = call sequencer::verify_watermarks(watermarks.clone()) at gateway;
            gateway.{ self.other_request_count -= 1; }
            if let Some(response) = gateway.(response) {
                return gateway.(response);
            }
            gateway.{ failures.count_missing_reply(); }
        }
        refuse gateway.(refuse_as_unavailable());
    }

    /// Returns the numbers of shards and nodes.
    on request describe_store() -> StoreDescription at gateway: Gateway {
        return gateway.(StoreDescription {
            shard_count: self.shard_map.count_shards() as u32,
            group_count: context.count_members::<Shard>() as u32,
            gateway_count: context.count_members::<Gateway>() as u32,
            storage_count: context.count_members::<Storage>() as u32,
        });
    }

    // Leases of clients. Every change but a renewal is a commit on the key of the lease.

    /// Grants the lease `name` to `holder`, if it is free.
    on request acquire_lease(
        client_id: ClientId,
        #[serde(with = "two_phase_commit::json_integer")] request_id: u64,
        name: Key,
        holder: ByteString,
        ttl_ms: u64,
    ) -> LeaseResponse at gateway: Gateway {
        let terms: Option<Terms> = gateway.(Some(Terms { holder, ttl_ms }));
        let transfer: Transfer =
            gateway.(Transfer { client_id, request_id, key: get_lease_key(&name), token: None, terms });
        let result: Result<LeaseResponse, Refusal> = call transfer_lease(transfer) at gateway;
        match gateway.(result) {
            Ok(response) => { return gateway.(response); }
            Err(refusal) => { refuse gateway.(refusal); }
        }
    }

    /// Grants the lease `name` to `holder` under a new token, if `token` is current.
    on request hand_off_lease(
        client_id: ClientId,
        #[serde(with = "two_phase_commit::json_integer")] request_id: u64,
        name: Key,
        token: u64,
        holder: ByteString,
        ttl_ms: u64,
    ) -> LeaseResponse at gateway: Gateway {
        let terms: Option<Terms> = gateway.(Some(Terms { holder, ttl_ms }));
        let transfer: Transfer =
            gateway.(Transfer { client_id, request_id, key: get_lease_key(&name), token: Some(token), terms });
        let result: Result<LeaseResponse, Refusal> = call transfer_lease(transfer) at gateway;
        match gateway.(result) {
            Ok(response) => { return gateway.(response); }
            Err(refusal) => { refuse gateway.(refusal); }
        }
    }

    /// Frees the lease `name`, if `token` is current.
    on request release_lease(
        client_id: ClientId,
        #[serde(with = "two_phase_commit::json_integer")] request_id: u64,
        name: Key,
        token: u64,
    ) -> LeaseResponse at gateway: Gateway {
        let transfer: Transfer =
            gateway.(Transfer { client_id, request_id, key: get_lease_key(&name), token: Some(token), terms: None });
        let result: Result<LeaseResponse, Refusal> = call transfer_lease(transfer) at gateway;
        match gateway.(result) {
            Ok(response) => { return gateway.(response); }
            Err(refusal) => { refuse gateway.(refusal); }
        }
    }

    /// Validates and commits a change of a lease.
    procedure transfer_lease(transfer: Transfer) -> Result<LeaseResponse, Refusal> at gateway: Gateway {
        if let Err(refusal) = gateway.(validate_transfer(&transfer).and_then(|()| self.admit_lease_request(LeaseKind::Transfer, &transfer.key, context))) {
            return gateway.(Err(refusal));
        }
        let attempt: Attempt = gateway.(Attempt::new(transfer.to_commit(), Action::Apply));
        let outcome: Outcome =
            call two_phase_commit::commit_on_shard(self.find_group(&transfer.key, context), attempt) at gateway;
        gateway.{ self.end_lease_request(LeaseKind::Transfer, &transfer.key); }
        return gateway.(convert_lease_outcome(outcome, transfer.terms.is_none()));
    }

    /// Restarts the time to live of the lease `name`, if `token` is current. The token stays.
    on request renew_lease(name: Key, token: u64) -> LeaseResponse at gateway: Gateway {
        let key: Key = gateway.(get_lease_key(&name));
        if let Err(refusal) = gateway.(self.admit_lease_request(LeaseKind::Renewal, &key, context)) {
            refuse gateway.(refusal);
        }
        let is_current: Option<bool> = call lease::renew(self.find_group(&key, context), key, token) at gateway;
        gateway.{ self.end_lease_request(LeaseKind::Renewal, &key); }
        match gateway.(convert_renewal(is_current, token)) {
            Ok(response) => { return gateway.(response); }
            Err(refusal) => { refuse gateway.(refusal); }
        }
    }

    /// Returns the holder and token of the lease `name`, or `None` if it is free.
    on request get_lease(name: Key) -> Option<LeaseDescription> at gateway: Gateway {
        let key: Key = gateway.(get_lease_key(&name));
        if let Err(refusal) = gateway.(self.admit_lease_request(LeaseKind::Read, &key, context)) {
            refuse gateway.(refusal);
        }
        let item: Option<Item> = call two_phase_commit::read_key(self.find_group(&key, context), key) at gateway;
        gateway.{ self.end_lease_request(LeaseKind::Read, &key); }
        match gateway.(item) {
            Some(item) => { return gateway.(LeaseDescription::from_item(&item)); }
            None => { refuse gateway.(refuse_as_unavailable()); }
        }
    }

    // Leases of the storage nodes, which acquire, renew and hand them off by themselves.

    /// Spreads the leases `names` over the storage nodes. Each acquires and renews its own, and hands
    /// each off to the next node about every `handoff_interval_ms`. An attempt with the `generation` of
    /// `get_assignment_generation` cannot undo a later request.
    on request assign_leases(names: Vec<Key>, ttl_ms: u64, handoff_interval_ms: Option<u64>, generation: Option<u64>)
        -> HolderStatistics at gateway: Gateway limit (self.page_limit)
    {
        let byte_count: usize = gateway.(count_read_bytes(&names));
        match gateway.(Instruction::create_assignment(&names, ttl_ms, handoff_interval_ms, context)) {
            Ok(instruction) => {
                if let Err(refusal) = gateway.(self.admit_assignment(byte_count)) { refuse gateway.(refusal); }
                let result: Result<(HolderStatistics, u64), Refusal> = call instructions::change_assignment(instruction, generation) at gateway;
                gateway.{ self.assignment_bytes -= byte_count; }
                match gateway.(result) {
                    Ok((statistics, _)) => { return gateway.(statistics); }
                    Err(refusal) => { refuse gateway.(refusal); }
                }
            }
            Err(refusal) => { refuse gateway.(refusal); }
        }
    }

    /// Makes the storage nodes release all of their leases. `generation` is as in `assign_leases`.
    on request release_assigned_leases(generation: Option<u64>) -> HolderStatistics
        at gateway: Gateway limit (self.page_limit)
    {
        let result: Result<(HolderStatistics, u64), Refusal> = call instructions::change_assignment(Instruction::Release, generation) at gateway;
        match gateway.(result) {
            Ok((statistics, _)) => { return gateway.(statistics); }
            Err(refusal) => { refuse gateway.(refusal); }
        }
    }

    /// Returns the lease activity of the storage nodes.
    on request get_holder_statistics() -> HolderStatistics at gateway: Gateway limit (self.page_limit) {
        let survey: HolderReports = call instructions::instruct_storage(Instruction::Report.address_all(context), 0) at gateway;
        match gateway.(survey.require_all(RefusalKind::Unavailable, context)) {
            Ok(complete) => { return gateway.(complete.statistics); }
            Err(refusal) => { refuse gateway.(refusal); }
        }
    }

    /// Reserves a generation above that of every acknowledged `assign_leases` and `release_assigned_leases`.
    on request get_assignment_generation() -> u64 at gateway: Gateway limit (self.page_limit) {
        // Every later request must exceed the result, even if no attempt with it has arrived.
        let result: Result<(HolderStatistics, u64), Refusal> = call instructions::change_assignment(Instruction::Report, None) at gateway;
        match gateway.(result) {
            Ok((_, generation)) => { return gateway.(generation); }
            Err(refusal) => { refuse gateway.(refusal); }
        }
    }
}
