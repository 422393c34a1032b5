//! The choreography. Section numbers refer to Ongaro and Ousterhout, "In Search of an
//! Understandable Consensus Algorithm (Extended Version)", the Raft paper.
//!
//! A replica that refuses a message does not reply, so a reply carries no data and a quorum is a
//! count. Timers drive all retries, and each retry is a new instance.

use crate::health::{Health, HealthReport};
use crate::hold::Hold;
use crate::leader::{LeaderState, Round};
use crate::messages::{
    Append, AppendAwaited, Ballot, Chunk, DiskReport, Elected, EntriesAdopted, EntryId, Epoch,
    EpochStarts, Generations, KnownProcesses, LeaderMessage, Pull, RecoveryProposal, Term,
    TermEnds, VoteRequest,
};
use crate::quorum::{FullReplicaProgress, RoundQuorum};
use crate::replica::{AdmissionRequest, Admissions, Adoption, AdoptionReply, RejoinHistory};
use crate::replica::{
    Backlog, CatchUp, MAX_READ_ENTRY_COUNT, PLACEMENT_RANK, Pin, PullBackoff, Rebuild, Restore,
    VotingStatus,
};
use crate::replica::{Damage, EntryDiscarded, EntryQuery, EntryReport, RepairReply, RepairRequest};
use crate::replica::{
    DivergedCommit, OperatorRecord, Quorum, Resumption, SalvagedEntries, VoterRecord,
};
use pavane::{ScenarioFlag, prelude::*};
use std::collections::BTreeMap;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
const QUORUM_TIMEOUT: Duration = Duration::from_millis(1500);
/// The least time between two reactions to a hint of the runtime.
const HINT_INTERVAL: Duration = Duration::from_millis(10);
/// The time for which a leader, which still serves, waits for the consent of a successor.
const SUCCESSOR_TIMEOUT: Duration = Duration::from_millis(750);
const WITNESS_ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(1);

choreography! {
    protocol ReplicatedLog;

    /// Stores the log, votes, and applies committed entries to the replicated role.
    #[pavane(legacy_enums(RestoreStage))]
    role Replica[] {
        /// The highest term seen. A replica votes only by raising it, so at most once in a term.
        durable term: Cell<Term>,
        /// The term and payload of each entry.
        durable log: SpillSequence<Term>,
        /// The last entry of `log`. Each record that changes it holds it whole, so it outlasts damage of earlier ones.
        durable log_end: Cell<EntryId>,
        /// The commit index that came with the entries of `log`. Releases up to 0.5.0 stored none.
        durable proven_index: Cell<Option<u64>>,
        /// [`Recovery::lost_log_end`] of this node, until it is voting.
        lost_log_end: Option<EntryId>,
        /// The intact entries of that log.
        salvaged_entries: SalvagedEntries,
        /// The payloads that replace damaged ones of `log`.
        durable repaired_payloads: SpillSequence<EntryId>,
        /// The entries of `log` that are damaged or repaired.
        damage: Damage,
        /// The index before the role's checkpoint, if `log` was kept from an earlier one. A rebuild starts after it.
        durable rebuild_base: Cell<u64>,
        /// Whether the node started with an empty or outdated disk, and has not been voting since.
        durable has_lost_log: Cell<bool>,
        /// The latest process of each member. The own entry is that of this process.
        durable generations: Cell<Generations>,
        /// The terms of the entries before the base of `log`.
        durable dropped_term_ends: Cell<TermEnds>,
        /// It is `None` until the first append or restore.
        durable last_restore: Cell<Option<Restore>>,
        /// What `restore` and `accept-loss` have done to the group.
        durable operator_record: Cell<OperatorRecord>,
        /// The latest recoveries that precede an entry of `log`.
        durable epoch_starts: Cell<EpochStarts>,
        /// The end of `log` before the appends that this replica has stored since it last was voting.
        durable acknowledged_end: Cell<Option<EntryId>>,
        /// A commit of another replica that `log` contradicts, and the `operator_time_ms` at which that became known.
        durable lost_commit: Cell<Option<(DivergedCommit, u64)>>,
        /// Whether this replica has diverged over an entry that it knows to be committed.
        has_diverged_commit: bool,
        /// The last commit that each other member has announced.
        durable stored_commits: Cell<MemberMap<EntryId>>,
        /// The index of this process's last announcement.
        announced_index: u64,
        /// The consecutive attempts at a recovery that this replica has left to others.
        deferral_count: u32,
        /// Whether a replay has found a whole checkpoint in `log`.
        has_verified_checkpoint: bool,
        /// The latest epoch of an append.
        epoch: Epoch,
        /// Lets the next process vote without a rejoin.
        durable voter_record: Cell<Option<VoterRecord>>,
        /// Exposes a process or `voter_record` whose member has been admitted again since.
        durable admissions: Cell<Admissions>,
        /// Tells the admissions that this process has requested from those of another one.
        rejoin_history: RejoinHistory,
        /// [`Recovery::continuity_id`] of this node.
        continuity_id: Option<RecoveryId>,
        /// Present while `resume` is due.
        resumption: Option<Resumption>,
        /// [`Recovery::id`] of this node.
        boot_id: RecoveryId,
        /// [`Recovery::restore_time_ms`] of this node.
        restore_time_ms: u64,
        /// [`Recovery::operator_time_ms`] of this node.
        operator_time_ms: u64,
        /// [`Recovery::start_time_ms`] of this node.
        start_time_ms: u64,
        /// [`Recovery::is_disk_unverified`] of this node, until it is voting.
        is_disk_unverified: bool,
        /// [`Recovery::accepts_loss`] of this node, until it is voting.
        accepts_loss: bool,
        /// The summary of the latest append that had one, with the end of that append.
        durable role_summary: Cell<(EntryId, Vec<u8>)>,
        /// Why the replicated role does not serve, according to the leader.
        role_problem: Option<String>,
        /// The highest index that is known to be committed.
        commit_index: u64,
        /// Whether votes and acknowledgements count. After a start they do not: the disk may be old.
        voting_status: VotingStatus,
        /// Whether this node won the election of `term`.
        is_elected: bool,
        /// Whether the leader of `term` is stopping, and waits for this node's rebuild.
        is_needed_as_successor: bool,
        /// Present while the replicated role is far behind `commit_index`.
        rebuild: Option<Rebuild>,
        /// Whether entries are missing.
        catch_up: CatchUp,
        /// The appends that arrived while entries before them were missing.
        backlog: Backlog,
        /// The term and commit index of the newest of those appends, until this replica has reached that index.
        missing_commit: Option<EntryId>,
        /// The effect of the pulls that have timed out.
        pull_backoff: PullBackoff,
        /// [`Recovery::is_witness`] of this node.
        is_witness: bool,
        /// Whether this witness has dropped entries that no checkpoint in `log` replaces.
        durable lacks_checkpoint: Cell<bool>,
        /// Whether a recovery has found no full replica with those entries.
        has_orphaned_log: bool,
        /// Starts `pull_from_witness`.
        adoption: Option<Adoption>,
        /// Armed while the leader of `term` is presumed alive.
        leader_timer: Timer,
        /// The sender of the append that armed `leader_timer`.
        leader: Option<Member>,
        /// Starts `begin_grace_period`.
        grace_timer: Timer,
        /// Starts `elect`.
        election_timer: Timer,
        /// Starts `recover`.
        recovery_timer: Timer,
        /// Starts `apply_batch`.
        apply_timer: Timer,
        /// Starts `announce_commit`.
        announcement_timer: Timer,
        /// The running backups, by id.
        pins: BTreeMap<u64, Pin>,
        /// Starts `expire_pin`.
        pin_timers: Timers<u64>,

        /// The time without a message from the leader after which it is presumed dead.
        parameter election_timeout: Duration = Duration::from_millis(350),
        /// The longest random delay before an election.
        parameter election_jitter: Duration = Duration::from_millis(125),
        /// By default each replica has its rank in the placement, which selects its part of the
        /// jitter, and the healthy replica of lowest rank leads. Zero ranks all equally.
        parameter election_rank: u32 = PLACEMENT_RANK,
        /// The least time between two attempts at an election or a rejoin.
        parameter heartbeat_interval: Duration = HEARTBEAT_INTERVAL,
        /// The time for which a round waits for its replies.
        parameter quorum_timeout: Duration = QUORUM_TIMEOUT,
        /// The largest size of one catch-up reply.
        parameter chunk_bytes: usize = 8 << 20,
        /// The most entries of one catch-up reply.
        parameter chunk_entry_count: usize = MAX_READ_ENTRY_COUNT,
        /// The least time between two series of pulls, as a multiple of the time of a sync. Catch-up thus slows
        /// down when it congests a disk.
        parameter catch_up_sync_factor: u32 = 2,
        /// The limit on `backlog`.
        parameter catch_up_buffer_bytes: usize = 32 << 20,
        /// The most entries that one step applies.
        parameter apply_bytes: usize = 1 << 20,
        /// The committed entries that a busy follower collects before it applies them.
        parameter apply_batch_bytes: usize = 128 << 10,
        /// Presumes the leader dead at all times. Off by default, because a cluster would hold
        /// elections without end. Scenarios turn it on: it allows every election that the timers
        /// allow, and every recovery beside a voting majority or without `accept-loss`, and keeps
        /// `leader_timer` out of the state (journal/log-design.md).
        parameter always_suspect_leader: ScenarioFlag = ScenarioFlag(false),
        /// Whether `elect` begins with a pre-vote. Without it, more elections can start.
        /// After a term without an entry, it always does.
        parameter use_pre_vote: bool = true,
        /// Lets a group of five or more recover after `accept-loss` although one machine stays down. Off by default,
        /// because `accept-loss` then also discards what only a machine that starts late has. Turn it on to
        /// continue without a machine that cannot be replaced (journal/recovery-quorum.md).
        parameter recover_without_one_replica: bool = false,
    }

    /// Runs the replicated role and multicasts its batches. It stores nothing, so it never waits
    /// for the disk of its own node.
    role Leader[] {
        /// The term that this node leads, if any.
        state: Option<LeaderState>,
        /// Starts `send_heartbeat`.
        heartbeat_timer: Timer,
        /// Starts `step_down`.
        quorum_timer: Timer,
        /// Starts `detect_stall`.
        stall_timer: Timer,
        /// The expiries of `stall_timer` since a majority last answered.
        stall_count: u32,
        /// The speed of this node and of its peers.
        health: Health,
        /// The latest hold of a backup.
        hold: Option<Hold>,
        /// Starts `expire_hold`.
        hold_timer: Timer,
        /// [`Recovery::witness_count`] of this node.
        witness_count: usize,
        /// As in `Replica`.
        is_witness: bool,
        /// The witnesses that have announced themselves.
        known_witnesses: MemberSet,
        /// Whether rounds need the witnesses, and what those lack.
        full_replicas: FullReplicaProgress,
        /// Starts `engage_witnesses`.
        late_round_timer: Timer,

        /// The least time between two batches. Under load the runtime chooses a longer one.
        parameter batch_interval: Duration = Duration::ZERO,
        /// The most batches that wait for a majority.
        parameter window_size: usize = 16,
        /// The longest time between two rounds.
        parameter heartbeat_interval: Duration = HEARTBEAT_INTERVAL,
        /// The time without a majority after which the leader steps down.
        parameter quorum_timeout: Duration = QUORUM_TIMEOUT,
        /// The time between a leader's probes. All delays of the transfer policy are multiples of it.
        parameter health_interval: Duration = Duration::from_millis(125),
        /// The time for which a round waits for a full replica, beyond twice a round trip and a sync. A group
        /// on one machine with many others waits up to three times that sum.
        parameter witness_delay: Duration = Duration::from_millis(10),
        /// As in `Replica`.
        parameter election_rank: u32 = PLACEMENT_RANK,
    }

    // Leader election (5.2, 5.4.1).

    on start start_replica at replica: Replica {
        replica.{ self.inspect_disk(context.get_recovery()); self.suspect_leader(context); }
        replica.{ self.record_own_generation(context.get_recovery().generation, context); }
        replica.{ self.index_repaired_payloads(); }
    }

    /// The last third of `election_timeout` counts from this step. After a pause of all processes,
    /// the leader thus has time for a heartbeat.
    on timer begin_grace_period at replica: Replica from self.grace_timer {
        if replica.(!self.begin_grace_period(context)) {
            emit replica.(AppendAwaited { term: *self.term });
        }
    }

    /// From here on `has_leader` is false, so the replica grants pre-votes.
    on timer suspect_leader at replica: Replica from self.leader_timer {
        replica.{ self.report_status(context); }
    }

    /// A closed connection usually means that the leader's process has ended.
    on timer handle_disconnection at replica: Replica every (HINT_INTERVAL)
        when (self.is_leader_disconnected(context))
    {
        replica.{ self.suspect_leader(context); }
    }

    /// Elects a leader with the votes of a majority. The pre-vote raises no term and fails while
    /// a majority hears from a leader, so a replica that is cut off disturbs nobody.
    on timer elect at candidate: Replica from self.election_timer
        when (self.is_voting() && !self.has_leader() && !self.is_rebuilding(context)) limit (32)
    {
        let ballot: Ballot = candidate.(self.create_ballot());
        candidate.{ self.election_timer.set(self.draw_retry_delay(context), context); }
        if candidate.(self.needs_pre_vote(context)) {
            let voters: [Replica] = candidate.(context.list_group());
            candidate.(self.create_vote_request(ballot)) -> voters.request: VoteRequest when (self.is_voting());
            voters.(self.grant_pre_vote(request, context))? -> candidate.pre_votes: join Max<EntryId>
                until majority or timeout (self.quorum_timeout);
            if candidate.(!pre_votes.is_met() || !self.can_campaign(ballot, context)) {
                return;
            }
            if candidate.(pre_votes.into_value().is_some_and(|Max(witness_end)| self.request_adoption(witness_end, false))) {
                return;
            }
        }
        spawn request_votes(ballot) at candidate;
    }

    procedure request_votes(ballot: Ballot) at candidate: Replica {
        let ballot: Ballot = candidate.(self.begin_campaign(ballot, context));
        let voters: [Replica] = candidate.(context.list_group());
        candidate.(self.create_vote_request(ballot)) -> voters.request: VoteRequest when (self.is_voting());
        voters.(self.grant_vote(request, candidate, context))? -> candidate.votes: join ()
            until majority or timeout (self.quorum_timeout);
        if candidate.(votes.is_met() && *self.term == ballot.term) {
            call become_leader(ballot) at candidate;
        }
    }

    /// Begins a term with an empty entry, which commits the entries of earlier terms (5.4.2, 8).
    procedure become_leader(ballot: Ballot) at winner: Replica {
        winner.{ self.record_election(context); }
        let leader: Leader = winner.(context.get_member());
        winner.(self.create_vote_request(ballot)) -> leader.election: VoteRequest
            when (self.get_term() < election.ballot.term);
        let ballot: Ballot = leader.(election.ballot);
        emit leader.(Elected { term: ballot.term, last: ballot.last });
        let first_append: Append = leader.(self.begin_term(election, context));
        call replicate(first_append) at leader;

        // The role starts once the replica on this node has applied that entry.
        if leader.(self.get_term() == ballot.term) {
            let own_replica: Replica = leader.(context.get_member());
            let heartbeat: Append = leader.(self.create_heartbeat(context));
            leader.(self.create_message(heartbeat, RoundQuorum::Majority, context)) -> own_replica.heartbeat: LeaderMessage;
            own_replica.{ self.accept_append(heartbeat, leader, context); }
        }
    }

    on condition start_role at leader: Leader when (self.can_start_role(context)) {
        leader.{ self.start_role(context); }
    }

    /// From the second start on, the leader's appends say that it is stalled.
    on timer detect_stall at leader: Leader from self.stall_timer {
        leader.{ self.handle_stall_timeout(context); }
    }

    on timer step_down at leader: Leader from self.quorum_timer {
        leader.{ self.handle_quorum_timeout(context); }
    }

    // Leadership transfer (section 3.10 of Ongaro's dissertation).

    /// Measures the round trip to a majority, and tells the group how fast this node is. It runs on
    /// every node, in the role that waits for no disk.
    on timer probe_group at prober: Leader every (self.health_interval * self.health.get_period_ticks())
        when (context.get_group_size() > 1 && !self.is_witness)
    {
        if let Some(report) = prober.(self.begin_probe(context)) {
            let start_us: u64 = prober.(context.get_idle_time().as_micros() as u64);
            let peers: [Leader] = prober.(context.list_group().exclude(prober));
            prober.(report) -> peers.report: HealthReport;
            peers.{ self.health.record_report(prober, report); }
            peers.(()) -> prober.replies: join ()
                until count(context.get_group_size() / 2) or timeout (self.quorum_timeout);
            prober.{ self.end_probe(start_us, replies.is_met(), context); }
        }
    }

    /// Starts if the leader is slow, is stopping, or has a healthy follower of lower rank. The role
    /// pauses until its last batch is committed, so none of its steps is undone.
    on timer transfer_leadership at leader: Leader every (HINT_INTERVAL) when (self.should_transfer(context)) {
        let term: Term = leader.(self.get_term());
        if let Some(member) = leader.(self.choose_successor(context)) {
            let member: Member = leader.(member);
            let is_ready: bool = call ask_successor(member) at leader;
            // The role first takes the steps that its last inputs enabled.
            yield leader;
            if leader.(!is_ready) {
                leader.{ self.health.record_unready_peer(member); }
            } else if leader.(self.is_running_role(term, context)) {
                leader.{ context.get_port_mut().pause_role(); }
                wait leader.(!self.is_running_role(term, context) || self.has_committed_all(context));
                if leader.(self.is_running_role(term, context)) {
                    call nominate_successor(member) at leader;
                }
            }
        }
    }

    procedure ask_successor(member: Member) -> bool at leader: Leader {
        let successor: Replica = leader.(member);
        leader.((self.get_term(), self.health.has_asked_all)) -> successor.request: (Term, bool);
        successor.(self.prepare_to_lead(request, context)) -> leader.is_ready: bool
            timeout (SUCCESSOR_TIMEOUT) else { return leader.(false); }
        return leader.(is_ready);
    }

    /// The last batch of a paused role does not wait for the batch interval.
    on condition append_last_batch at leader: Leader when (context.get_port().is_paused() && self.can_append(context)) {
        let last_append: Append = leader.(self.take_batch(context));
        call replicate(last_append) at leader;
    }

    /// An ordinary vote, except that the old leader sends the ballot. That saves the successor a
    /// message and a sync before the others can vote.
    procedure nominate_successor(member: Member) at leader: Leader {
        let nomination: VoteRequest = leader.(self.resign(context));
        assert leader.(context.get_port().get_applied_index() == nomination.ballot.last.index, "the leader keeps its state");
        let successor: Replica = leader.(member);
        let electors: [Replica] = leader.(context.list_group());
        leader.(nomination) -> successor.nomination: VoteRequest when (self.can_accept_nomination(&nomination));
        leader.(nomination) -> electors.nomination: VoteRequest when (self.is_voting());
        let ballot: Ballot = successor.(self.begin_campaign(nomination.ballot, context));
        electors.(self.grant_vote(nomination, successor, context))? -> successor.votes: join ()
            until majority or timeout (self.quorum_timeout);
        if successor.(votes.is_met() && *self.term == ballot.term) {
            spawn become_leader(ballot) at successor;
        }
    }

    // Log replication (5.3) and reads (8).

    /// Replicates what the role did since the last batch, beside the rounds of up to `window_size` earlier
    /// ones. A batch of reads has no entry.
    on condition append_batch at leader: Leader when (self.can_append(context) && !context.get_port().is_paused())
        limit (1024) interval (context.align_interval(self.get_batch_interval(context)))
    {
        let append: Append = leader.(self.take_batch(context));
        call replicate(append) at leader;
    }

    /// A heartbeat names the leader's last entry, so it also retries lost rounds: a replica
    /// acknowledges it if it has that entry, and otherwise catches up.
    on timer send_heartbeat at leader: Leader from self.heartbeat_timer limit (256) {
        let heartbeat: Append = leader.(self.create_heartbeat(context));
        call replicate(heartbeat) at leader;
    }

    /// One round, which returns whether a majority has answered. An acknowledgement leaves a replica only when its log is on disk.
    procedure replicate(append: Append) -> bool at leader: Leader {
        let round: Round = leader.(self.begin_round(context));
        let quorum: RoundQuorum = leader.(self.select_quorum(&append, context));
        let replicas: [Replica] = leader.(self.list_recipients(quorum, context));
        leader.(self.create_message(append, quorum, context)) -> replicas.append: LeaderMessage;
        replicas.(self.accept_append(append, leader, context))? -> leader.acknowledgements: join ()
            until count(self.get_quorum_size(quorum, context)) or timeout (self.get_round_timeout(context));
        if leader.(acknowledgements.is_met()) {
            leader.{ self.commit_round(round, context); }
            leader.{ self.record_quorum(quorum, context); }
        }
        return leader.(acknowledgements.is_met());
    }

    /// Applies the committed entries that did not fit into the step that learned of them.
    on condition apply_entries at replica: Replica when (self.has_overdue_entries(context))
        interval (self.get_apply_interval(context))
    {
        replica.{ self.apply_entries(context); }
    }

    /// Applies a busy follower's entries in a step of their own, which delays no acknowledgement.
    on timer apply_batch at replica: Replica from self.apply_timer {
        replica.{ self.apply_entries(context); }
    }

    /// Passes old entries to the replicated role, as the disk delivers them.
    on condition supply_entries at replica: Replica when (self.can_supply_entries(context))
        interval (Duration::from_micros(500))
    {
        replica.{ self.supply_entries(context); }
    }

    // Witnesses, which Raft lacks. A round that all full replicas acknowledge does not need them.

    on start start_leader at leader: Leader {
        leader.{ (self.witness_count, self.is_witness) = (context.get_recovery().witness_count, context.get_recovery().is_witness); }
    }

    /// Spares a leader the messages that a witness would discard.
    on timer announce_witness at witness: Leader every (WITNESS_ANNOUNCEMENT_INTERVAL) when (self.is_witness) {
        let peers: [Leader] = witness.(context.list_group().exclude(witness));
        witness.(()) -> peers._: () when (!self.is_witness);
        peers.{ self.known_witnesses.insert(witness); }
    }

    /// Completes the rounds for which a full replica is late.
    on timer engage_witnesses at leader: Leader from self.late_round_timer limit (32) {
        let withheld: Append = leader.(self.engage_witnesses(context));
        call replicate(withheld) at leader;
    }

    /// Finds the entries that the witnesses may drop, and whether later rounds need the witnesses.
    on timer probe_full_replicas at leader: Leader every (self.heartbeat_interval)
        when (self.witness_count > 0 && self.get_committed_entry().is_some()) limit (256)
    {
        let entry: EntryId = leader.(self.get_committed_entry().expect("the guard requires a committed entry"));
        let replicas: [Replica] = leader.(context.list_group());
        leader.(self.create_probe(entry, context)) -> replicas.probe: LeaderMessage;
        replicas.(self.accept_probe(probe, leader, context))? -> leader.confirmations: join ()
            until count(self.count_full_replicas(context)) or timeout (self.get_probe_timeout(context));
        leader.{ self.record_probe(entry, confirmations.is_met(), context); }
    }

    /// Copies one chunk of the entries that a pre-vote has found only on witnesses, or in corrupt logs.
    on condition pull_from_witness at candidate: Replica when (self.adoption.is_some()) {
        let request: (Adoption, Pull) = candidate.(self.begin_adoption_pull());
        let witnesses: [Replica] = candidate.(context.list_group());
        candidate.(request.clone()) -> witnesses.request: (Adoption, Pull) when (self.is_witness || self.has_salvaged_entries());
        witnesses.(self.serve_adoption(request, context))? -> candidate.replies: AdoptionReply
            until any or timeout (self.get_pull_timeout(context));
        if candidate.(self.adopt_entries(request, replies.into_map(), context)) {
            emit candidate.(EntriesAdopted { last: self.get_last() });
        }
    }

    // Catch-up (5.3, 7). The leader keeps no state about followers: a follower pulls what it lacks.

    /// A pull waits for the follower's earlier writes, so a series of chunks is stored in one step.
    on condition catch_up at follower: Replica when (self.catch_up == CatchUp::Needed)
        limit (8) interval (self.get_catch_up_interval(context))
    {
        let term: Term = follower.(self.begin_catch_up(context));
        while follower.(self.is_pulling(term)) {
            call pull_chunk(term) at follower;
        }
    }

    procedure pull_chunk(term: Term) at follower: Replica {
        let sources: [Replica] = follower.(context.list_group());
        follower.(self.begin_pull(context)) -> sources.pull: Pull when (self.can_serve_pull(&pull));
        sources.((Max(self.read_chunk(&pull, context)), self.get_known_processes()))
            -> follower.chunk: join (Max<Chunk>, KnownProcesses) until count(1) or timeout (self.get_pull_timeout(context));
        follower.{ self.end_pull(term, chunk.into_value(), context); }
    }

    // Repair. A damaged entry keeps its position in the log, so no replica takes it for a missing one.

    on timer detect_damage at replica: Replica every (HINT_INTERVAL) when (context.has_damage_report()) {
        replica.{ self.record_damage(context); }
    }

    /// Copies damaged entries from any replica that has them. It needs no leader, and no intact log.
    on condition repair_entries at replica: Replica when (self.needs_repair()) interval (HINT_INTERVAL) {
        if let Some(request) = replica.(self.begin_repair(context)) {
            let request: RepairRequest = replica.(request);
            let sources: [Replica] = replica.(context.list_group());
            replica.(request.clone()) -> sources.request: RepairRequest;
            sources.(self.serve_repair(&request, context).map(Max))? -> replica.reply: join Max<RepairReply>
                until count(1) or timeout (self.get_repair_timeout(&request));
            replica.{ self.end_repair(request, reply.into_value(), context); }
            if let Some(query) = replica.(self.create_entry_query(context)) {
                let query: EntryQuery = replica.(query);
                call discard_uncommitted_entry(query) at replica;
            }
        }
    }

    /// Discards an entry of which no intact copy exists, if no majority has stored it.
    #[allow(partial_gather)]
    procedure discard_uncommitted_entry(query: EntryQuery) at replica: Replica {
        let peers: [Replica] = replica.(context.list_group());
        replica.(query.clone()) -> peers.query: EntryQuery;
        peers.(self.report_entry(query, context))? -> replica.reports: join EntryReport
            until all or timeout (self.quorum_timeout);
        if replica.(reports.into_value().is_some_and(|report| self.discard_damaged_entry(&query, report, context))) {
            emit replica.(EntryDiscarded { entry: query.entry });
        }
    }

    // Rejoin. Raft trusts a restarted replica's disk; this log does so only with a proof.

    /// Lets a replica with a proven disk vote again, beside any replicas with which it has a majority.
    on condition resume at replica: Replica when (self.is_resuming()) interval (HINT_INTERVAL) {
        let peers: [Replica] = replica.(context.list_group().exclude(replica));
        replica.(self.list_known_admissions()) -> peers.admissions: Admissions;
        peers.(self.answer_resumption(replica, admissions, context))? -> replica.reports: join (Max<EntryId>, Admissions)
            until count(context.get_group_size() / 2) or timeout (self.get_resumption_timeout());
        replica.{ self.end_resumption(reports.into_value(), context); }
    }

    /// Admits a restarted replica once it holds an entry that was created after its restart and
    /// committed without it. That entry makes a majority refuse every candidate that the replica
    /// may have voted for before, or that an earlier process of its member votes for. The address of the
    /// reply contains the replica's boot nonce.
    on condition rejoin at joiner: Replica when (self.can_request_admission())
        limit (32) interval (self.heartbeat_interval)
    {
        let admission_count: u32 = joiner.(self.rejoin_history.admission_count);
        let leaders: [Leader] = joiner.(context.list_group());
        joiner.(self.create_admission_request(context)) -> leaders.request: AdmissionRequest when (self.can_admit(&request));
        let entry: EntryId = leaders.(self.request_entry(request));
        wait leaders.(self.has_committed(entry) || self.get_term() != entry.term);
        leaders.(self.has_committed(entry).then_some(Min(entry)))? -> joiner.admission: join Min<EntryId>
            until count(1) or timeout (self.quorum_timeout);
        if let Some(Min(entry)) = joiner.(admission.into_value()) {
            joiner.{ self.end_rejoin(admission_count, entry, context); }
        }
    }

    /// Lets a recovery recognize an old disk or backup of this replica.
    on timer announce_commit at replica: Replica from self.announcement_timer when (!self.is_resuming()) {
        let peers: [Replica] = replica.(context.list_group().exclude(replica));
        replica.(self.begin_announcement()) -> peers.commit: EntryId when (self.can_record_announcement());
        peers.{ self.record_announcement(replica, commit); }
    }

    /// Stops the replicas whose commits contradict that of a diverged one. Only the operator can select a history.
    on timer report_divergence at replica: Replica every (self.heartbeat_interval)
        when (self.voting_status == VotingStatus::Diverged)
    {
        let peers: [Replica] = replica.(context.list_group().exclude(replica));
        replica.(self.get_diverged_commit()) -> peers.commit: DivergedCommit when (self.can_compare_diverged_commit());
        peers.{ self.compare_diverged_commit(commit, context); }
    }

    /// Elects a leader when no majority is voting: at bootstrap, or after a majority restarted.
    /// Every replica must vote, and the leader's first entry admits them all. A voter's frame dies
    /// with its node, so all rounds reach the same processes, and these were all alive at once.
    /// A group in which a majority has lost its disks elects nobody. A voting majority vouches for
    /// the log, so it is first left to `elect`, which keeps the epoch.
    #[allow(partial_gather)]
    on timer recover at candidate: Replica from self.recovery_timer when (!self.has_leader()) limit (32) {
        let ballot: Ballot = candidate.(self.create_ballot());
        candidate.{ self.recovery_timer.set(self.draw_recovery_delay(context), context); }
        let voters: [Replica] = candidate.(context.list_group());
        candidate.(self.create_proposal(ballot)) -> voters.proposal: RecoveryProposal;
        voters.(self.grant_recovery(proposal, candidate, context))? -> candidate.pre_votes: join DiskReport
            until all or timeout (self.quorum_timeout);
        let disks: Option<DiskReport> = candidate.(pre_votes.into_value());
        if candidate.(!self.can_recover(ballot, disks.as_ref(), context)) {
            return;
        }

        let ballot: Ballot = candidate.(self.begin_epoch(ballot, disks.expect("all replicas replied"), context));
        let ballot: Ballot = candidate.(self.begin_campaign(ballot, context));
        candidate.(self.create_vote_request(ballot)) -> voters.request: VoteRequest;
        voters.(self.grant_recovery_vote(request, candidate, context))? -> candidate.votes: join ()
            until all or timeout (self.quorum_timeout);
        if candidate.(!votes.is_met() || *self.term != ballot.term) {
            return;
        }

        candidate.(ballot.last.get_next(ballot.term)) -> voters.first_entry: EntryId;
        voters.{ self.admit(first_entry, context); }
        call become_leader(ballot) at candidate;
    }

    /// Like `recover`, which first gets time to succeed. The omitted replica may still be voting, and hold votes that an
    /// old disk has forgotten. So nobody is admitted until the whole quorum has the first entry, and refuses those candidates.
    #[allow(partial_gather)]
    on timer recover_partially at candidate: Replica every (self.heartbeat_interval) when (self.can_omit_replica(context)) {
        sleep candidate.(self.quorum_timeout + self.draw_retry_delay(context));
        if candidate.(!self.can_omit_replica(context)) {
            return;
        }
        let ballot: Ballot = candidate.(self.create_ballot());
        let members: [Replica] = candidate.(context.list_group());
        candidate.(self.create_proposal(ballot)) -> members.proposal: RecoveryProposal;
        members.(self.grant_partial_recovery(proposal, candidate, context))? -> candidate.pre_votes: join (DiskReport, Quorum)
            until count(context.get_group_size() - 1) or timeout (self.quorum_timeout);
        let campaign: Option<(Ballot, Quorum)> = candidate.(self.begin_partial_epoch(ballot, pre_votes.into_value(), context));
        if candidate.(campaign.is_none()) {
            return;
        }

        // Only the processes whose pre-votes were counted take part in the later rounds.
        let campaign: (Ballot, Quorum) = candidate.(campaign.expect("the campaign has begun"));
        let ballot: Ballot = candidate.(campaign.0);
        candidate.((self.create_vote_request(ballot), campaign.1)) -> members.request: (VoteRequest, Quorum)
            when (request.1.contains(context.get_member()));
        members.(self.grant_recovery_vote(request.0, candidate, context))? -> candidate.votes: join ()
            until count(context.get_group_size() - 1) or timeout (self.quorum_timeout);
        if candidate.(*self.term != ballot.term || !votes.is_met()) {
            return;
        }

        candidate.(ballot) -> members.ballot: Ballot;
        let awaited_entry: EntryId = members.(ballot.last.get_next(ballot.term));
        spawn become_leader(ballot) at candidate;
        wait members.(self.get_last() >= awaited_entry) timeout (self.quorum_timeout) else {}
        members.((self.get_last() >= awaited_entry).then_some(()))? -> candidate.confirmations: join ()
            until count(context.get_group_size() - 1) or timeout (self.quorum_timeout);
        if candidate.(confirmations.is_met()) {
            members.{ self.admit(awaited_entry, context); }
        }
    }

    // Backups. `pavane cluster backup` pins the entries of all groups, holds all leaders, confirms all holds, and
    // then exports the entries. The runtime offers these requests to no client.

    on request pin_backup_entries(backup_id: u64) at replica: Replica when (self.is_voting() && !self.is_witness) {
        replica.{ self.pin_entries(backup_id, context); }
    }

    on request renew_backup_pin(backup_id: u64, is_released: bool) at replica: Replica {
        replica.{ self.renew_pin(backup_id, is_released, context); }
    }

    on timer expire_pin(backup_id: u64) at replica: Replica from self.pin_timers {
        replica.{ self.remove_pin(backup_id); }
    }

    /// Returns the term and index of the last committed entry. Until the hold ends, no round commits a batch.
    on request hold_for_backup(hold_id: u64, timeout_ms: u64) -> (u64, u64) at leader: Leader when (self.can_hold()) {
        return leader.(self.begin_hold(hold_id, timeout_ms, context));
    }

    on timer expire_hold at leader: Leader from self.hold_timer {
        leader.{ self.handle_hold_timeout(context); }
    }

    /// Ends a hold, once all groups have begun theirs. As for a read, the round shows that no later leader had
    /// committed anything by then. It also commits the batch that has waited.
    on request confirm_backup_hold(hold_id: u64) -> bool at leader: Leader {
        if leader.(!self.end_hold(hold_id)) {
            return leader.(false);
        }
        let confirmation: Append = leader.(self.create_heartbeat(context));
        let is_confirmed: bool = call replicate(confirmation) at leader;
        return leader.(is_confirmed);
    }

    on request export_backup_entries(backup_id: u64, last: (u64, u64), previous_index: Option<u64>) -> (u64, Vec<u8>)
        at replica: Replica
    {
        match replica.(self.export_entries(backup_id, last, previous_index, context)) {
            Ok(chunk) => { return replica.(chunk); }
            Err(refusal) => { refuse replica.(refusal); }
        }
    }

    /// Runs before the first start of a restored cluster. All replicas then have the same log. A replica with a
    /// `lost_log_end` receives its salvaged entries in this way.
    on request import_backup_entries(chunk: Vec<u8>) at replica: Replica {
        if let Err(refusal) = replica.(self.import_entries(&chunk)) {
            refuse replica.(refusal);
        }
    }
}
