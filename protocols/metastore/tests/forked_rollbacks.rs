//! A group returns to disks with an uncommitted entry, which a later leader had replaced by one of equal size.

#[path = "forked_rollbacks/absent_shards.rs"]
mod absent_shards;
#[path = "forked_rollbacks/announcements.rs"]
mod announcements;
#[path = "forked_rollbacks/failovers.rs"]
mod failovers;
#[path = "forked_rollbacks/lost_sequencer.rs"]
mod lost_sequencer;
#[path = "forked_rollbacks/restores.rs"]
mod restores;

use metastore::{
    CommitResponse, Condition, LeaseResponse, Write, acquire_lease, commit, describe_system, nodes,
    renew_lease, verify_history,
};
use pavane_core::{Membership, Watermark};
use pavane_simulation::{Records, Simulation};
use sequencer::HistoryStatus;
use std::{ops::Range, time::Duration};

const SHARD: Range<usize> = 0..3;
const SEQUENCER: Range<usize> = 3..6;
const GATEWAY: usize = 6;

/// One shard and the sequencer on the replicated log.
struct Cluster {
    simulation: Simulation,
    /// The node whose messages to other nodes are lost.
    muted_node: Option<usize>,
    /// Whether the messages from the sequencer to the shard are lost once it serves.
    drops_grants: bool,
    /// Whether the messages from the shard to the sequencer are lost.
    drops_reports: bool,
    /// Whether the requests to store a cut are lost, unlike its slices.
    drops_witness_requests: bool,
    /// Those of the acknowledged puts.
    watermarks: Vec<Watermark>,
}

impl Cluster {
    fn start() -> Self {
        Self::start_with_groups(&[])
    }

    /// `further_groups` is empty, or a shard of one node.
    fn start_with_groups(further_groups: &[(&str, usize)]) -> Self {
        let groups = [
            &[("shard", 3), ("sequencer", 3), ("gateway", 1)],
            further_groups,
        ]
        .concat();
        let membership = Membership::new(&describe_system(), &groups).unwrap();
        let get_kind = |index| match index {
            GATEWAY => nodes::gateway(),
            _ if SEQUENCER.contains(&index) => nodes::sequencer(),
            _ => nodes::shard(),
        };
        let simulation = Simulation::start(membership, get_kind, [], 0);
        let mut cluster = Self {
            simulation,
            muted_node: None,
            drops_grants: false,
            drops_reports: false,
            drops_witness_requests: false,
            watermarks: Vec::new(),
        };
        cluster.run_ticks(2000);
        cluster
    }

    fn find_leader(&self, mut group: Range<usize>) -> Option<usize> {
        group.find(|&index| {
            let node = self.simulation.machines[index].node.as_ref();
            node.is_some_and(|node| node.get_leadership().is_some())
        })
    }

    fn is_serving_sequencer(&mut self, index: usize) -> bool {
        SEQUENCER.contains(&index)
            && self
                .simulation
                .get_node(index)
                .get_status()
                .get_problem()
                .is_none()
    }

    fn run_ticks(&mut self, tick_count: u32) {
        for _ in 0..tick_count {
            self.simulation.advance_clock();
            for (sender, message) in self.simulation.run_machines() {
                let member = message.header.receiver;
                let receiver = (member.get_node_index()).or_else(|| {
                    let group = [SHARD, SEQUENCER]
                        .into_iter()
                        .nth(member.get_group_index()?);
                    self.find_leader(group.unwrap_or(GATEWAY + 1..GATEWAY + 2))
                });
                if let Some(index) = receiver
                    && (index == sender || self.muted_node != Some(sender))
                    && !(self.drops_grants
                        && self.is_serving_sequencer(sender)
                        && (SHARD.contains(&index) || index > GATEWAY))
                    && !(self.drops_reports
                        && SHARD.contains(&sender)
                        && SEQUENCER.contains(&index))
                    && !(self.drops_witness_requests
                        && SEQUENCER.contains(&sender)
                        && SHARD.contains(&index)
                        && pavane::decode::<Watermark>(&message.payload).is_ok())
                    && self.simulation.machines[index].node.is_some()
                {
                    self.simulation.machines[index].inbox.push_back(message);
                }
            }
        }
    }

    fn send_put(&mut self, request_id: u64) -> u64 {
        let request = commit::Request {
            client_id: "client".into(),
            request_id,
            conditions: Vec::new(),
            writes: vec![Write {
                key: "key".into(),
                value: Some(request_id.to_string().into()),
            }],
        };
        self.simulation.send_request(GATEWAY, &request)
    }

    fn commit_put(&mut self, request_id: u64) {
        let token = self.send_put(request_id);
        self.run_ticks(1000);
        self.take_put_response(token);
    }

    fn take_put_response(&mut self, token: u64) {
        self.watermarks.push(self.simulation.watermarks[&token]);
        self.simulation
            .take_response::<commit::Request>(token)
            .unwrap()
            .unwrap();
    }

    fn copy_disks(&self) -> Vec<Records> {
        Vec::from_iter(
            self.simulation
                .machines
                .iter()
                .map(|machine| machine.copy_disk()),
        )
    }

    /// Mutes `leader` after `tick_count`, kills it, and returns the disks from before that kill.
    fn depose_leader(&mut self, leader: usize, tick_count: u32) -> Vec<Records> {
        self.run_ticks(tick_count);
        self.muted_node = Some(leader);
        self.run_ticks(30);
        let disks = self.copy_disks();
        self.simulation.kill_node(leader);
        self.simulation.restart_node(GATEWAY);
        self.muted_node = None;
        disks
    }

    /// Mutes the leader of `group` at `tick_count` after a put, and returns the disks of that time. Its successor
    /// then commits another put.
    fn replace_entry(&mut self, group: Range<usize>, tick_count: u32) -> Vec<Records> {
        self.commit_put(1);
        let leader = self.find_leader(group).unwrap();
        self.send_put(2);
        let disks = self.depose_leader(leader, tick_count);
        let token = self.send_put(3);
        self.run_ticks(3000);
        self.take_put_response(token);
        disks
    }

    /// Restarts all nodes, and those of `group` on their `disks`. Returns the problem of the gateway.
    fn roll_back_group(&mut self, group: Range<usize>, disks: &[Records]) -> String {
        (0..=GATEWAY).for_each(|index| self.simulation.kill_node(index));
        group.for_each(|index| self.simulation.machines[index].replace_disk(disks[index].clone()));
        let start_time = Duration::from_secs(3600) + self.simulation.now;
        for index in 0..=GATEWAY {
            let machine = &mut self.simulation.machines[index];
            machine.inbox.clear();
            machine.recovery.start_time_ms = start_time.as_millis() as u64;
            self.simulation.start_node(index);
        }
        self.run_ticks(3000);
        self.simulation
            .get_node(GATEWAY)
            .get_status()
            .get_problem()
            .unwrap_or_default()
            .to_owned()
    }
}

fn assert_rollback_is_refused(group: Range<usize>, expected: &str) {
    // One of these ticks precedes the append of the entry, with no other round open.
    for tick_count in 0..8 {
        let mut cluster = Cluster::start();
        let disks = cluster.replace_entry(group.clone(), tick_count);
        let problem = cluster.roll_back_group(group.clone(), &disks);
        assert!(
            problem.contains(expected),
            "after {tick_count} ticks, problem is {problem:?}"
        );
        let problem = cluster.roll_back_group(0..0, &[]);
        assert!(
            problem.contains(expected),
            "after a restart, problem is {problem:?}"
        );

        for machine in &mut cluster.simulation.machines {
            let recovery = &mut machine.recovery;
            recovery.accepts_loss = true;
            (recovery.operator_time_ms, recovery.restore_time_ms) =
                (recovery.start_time_ms, recovery.start_time_ms);
        }
        assert_eq!(cluster.roll_back_group(0..0, &[]), "");
        cluster.commit_put(4);
    }
}

#[test]
fn shard_with_a_replaced_entry_is_refused_until_the_loss_is_accepted() {
    assert_rollback_is_refused(SHARD, "is behind the sequencer");
}

#[test]
fn sequencer_with_a_replaced_cut_is_refused_until_the_loss_is_accepted() {
    assert_rollback_is_refused(SEQUENCER, "the sequencer is behind");
}

#[test]
fn current_disks_serve_after_a_failover() {
    for group in [SHARD, SEQUENCER] {
        let mut cluster = Cluster::start();
        cluster.replace_entry(group, 0);
        for request_id in [4, 5] {
            assert_eq!(cluster.roll_back_group(0..0, &[]), "");
            cluster.commit_put(request_id);
        }
    }
}

#[test]
fn refusal_names_the_terms() {
    for (group, expected) in [
        (SHARD, "but the sequencer has seen its term"),
        (SEQUENCER, "but shard-0 has seen its term"),
    ] {
        let mut cluster = Cluster::start();
        let disks = cluster.replace_entry(group.clone(), 0);
        let problem = cluster.roll_back_group(group, &disks);
        assert!(problem.contains(expected), "problem is {problem:?}");
    }
}

impl Cluster {
    fn verify_history(&mut self, watermarks: Vec<Watermark>) -> HistoryStatus {
        self.call_gateway(&verify_history::Request { watermarks })
            .status
    }

    /// Returns the watermark of a read at a gateway that has received no cut.
    fn read_shard_watermark(&mut self) -> Watermark {
        self.simulation.restart_node(GATEWAY);
        let request = metastore::read::Request {
            keys: vec!["key".into()],
        };
        let token = self.simulation.send_request(GATEWAY, &request);
        self.run_ticks(1000);
        self.simulation.watermarks[&token]
    }
}

#[test]
fn client_detects_a_rollback_of_all_disks_to_a_replaced_cut() {
    for tick_count in 0..8 {
        let mut cluster = Cluster::start();
        let disks = cluster.replace_entry(SEQUENCER, tick_count);
        let commit_watermarks = cluster.watermarks.clone();
        let read_watermark = cluster.read_shard_watermark();
        cluster.roll_back_group(0..GATEWAY, &disks);
        // A claim that precedes the election of the sequencer has to time out.
        cluster.run_ticks(3000);
        for watermarks in [commit_watermarks, vec![read_watermark]] {
            assert_eq!(
                cluster.verify_history(watermarks),
                HistoryStatus::Lost,
                "tick_count is {tick_count}"
            );
        }
    }
}

#[test]
fn watermarks_stay_intact_across_failovers_and_restarts() {
    for tick_count in 0..8 {
        let mut cluster = Cluster::start();
        // A cold start raises the terms to the Unix time.
        cluster.roll_back_group(0..0, &[]);
        cluster.replace_entry(SEQUENCER, tick_count);
        let read_watermark = cluster.read_shard_watermark();
        let watermarks = cluster.watermarks.clone();
        let counts = watermarks.iter().map(|watermark| watermark.count);
        assert_eq!(counts.max(), Some(read_watermark.count));
        assert!(read_watermark.count < 1 << 32, "{read_watermark}");
        for _ in 0..2 {
            assert_eq!(
                cluster.verify_history(watermarks.clone()),
                HistoryStatus::Intact
            );
            assert_eq!(cluster.roll_back_group(0..0, &[]), "");
        }
    }
}

/// Accepts the loss of the sequencer's disks, after a cold start with clocks that were `clock_offset` ahead.
/// If `has_shard_crash`, the shard restarts between its claim and its grant.
fn assert_accepted_loss_is_served(clock_offset: Duration, has_shard_crash: bool) {
    let mut cluster = Cluster::start();
    (0..=GATEWAY).for_each(|index| cluster.simulation.kill_node(index));
    let start_time = Duration::from_secs(3600) + clock_offset;
    for index in 0..=GATEWAY {
        let machine = &mut cluster.simulation.machines[index];
        machine.inbox.clear();
        machine.recovery.start_time_ms = start_time.as_millis() as u64;
        cluster.simulation.start_node(index);
    }
    cluster.run_ticks(3000);
    cluster.replace_entry(SEQUENCER, 0);

    let time_ms = (Duration::from_secs(3600) + cluster.simulation.now).as_millis() as u64;
    for machine in &mut cluster.simulation.machines {
        let recovery = &mut machine.recovery;
        recovery.accepts_loss = true;
        (recovery.operator_time_ms, recovery.restore_time_ms) = (time_ms, time_ms);
    }
    cluster.drops_grants = true;
    cluster.roll_back_group(SEQUENCER, &vec![Records::default(); GATEWAY]);
    let leader = cluster.find_leader(SEQUENCER).unwrap();
    assert!(cluster.is_serving_sequencer(leader));
    cluster.drops_grants = false;
    if has_shard_crash {
        SHARD.for_each(|index| cluster.simulation.kill_node(index));
        SHARD.for_each(|index| cluster.simulation.start_node(index));
    }
    cluster.run_ticks(5000);
    let problem = cluster
        .simulation
        .get_node(GATEWAY)
        .get_status()
        .get_problem();
    assert_eq!(problem, None);
    cluster.commit_put(4);
}

#[test]
fn accepted_loss_is_served_after_either_a_clock_error_or_a_shard_crash() {
    assert_accepted_loss_is_served(Duration::from_secs(3600), false);
    assert_accepted_loss_is_served(Duration::ZERO, true);
}

/// The repeated claim has a higher term of the sequencer than the new disks have.
#[test]
fn accepted_loss_is_served_after_a_clock_error_and_a_shard_crash() {
    assert_accepted_loss_is_served(Duration::from_secs(3600), true);
}

const TTL: Duration = Duration::from_secs(10);

impl Cluster {
    fn call_gateway<C: pavane::Call>(&mut self, request: &C) -> C::Response {
        let token = self.simulation.send_request(GATEWAY, request);
        self.run_ticks(1000);
        self.simulation.take_response::<C>(token).unwrap().unwrap()
    }

    /// Returns the response to `request`. Lets the shard reach the sequencer only if there is none otherwise.
    fn call_until_answered<C: pavane::Call>(&mut self, request: &C) -> C::Response {
        let token = self.simulation.send_request(GATEWAY, request);
        self.run_ticks(1000);
        if let Some(response) = self.simulation.take_response::<C>(token) {
            return response.unwrap();
        }
        assert!(
            std::mem::take(&mut self.drops_reports),
            "no response without a partition"
        );
        let response = (0..2000).find_map(|_| {
            self.run_ticks(1);
            self.simulation.take_response::<C>(token)
        });
        response.expect("no response after the partition").unwrap()
    }

    fn acquire_lease(&mut self, holder: &str) -> LeaseResponse {
        self.call_gateway(&acquire_lease::Request {
            client_id: holder.into(),
            request_id: 1,
            name: "volume".into(),
            holder: holder.into(),
            ttl_ms: TTL.as_millis() as u64,
        })
    }
}

/// The period in which the shard's new leader cannot reach the sequencer.
#[derive(PartialEq)]
enum Partition {
    None,
    DuringRenewal,
    UntilRollback,
}

/// Rolls the shard back to before a failover and a renewal. If `has_expiry`, the disk of the first leader
/// holds an uncommitted expiry of the lease.
fn assert_renewal_outlasts_rollback(has_expiry: bool, partition: Partition) {
    let mut cluster = Cluster::start();
    let LeaseResponse::Granted { token } = cluster.acquire_lease("alice") else {
        panic!("the free lease is not granted");
    };
    let leader = cluster.find_leader(SHARD).unwrap();
    while has_expiry
        && cluster
            .simulation
            .get_node(leader)
            .get_status()
            .list_gauges()["keys"]
            > 0
    {
        assert!(
            cluster.simulation.now < 2 * TTL,
            "the lease does not expire"
        );
        cluster.run_ticks(1);
    }
    for follower in SHARD.filter(|&index| index != leader) {
        cluster.simulation.machines[follower].inbox.clear();
    }
    cluster.muted_node = Some(leader);
    cluster.run_ticks(30);
    let disks = cluster.copy_disks();
    cluster.simulation.kill_node(leader);
    cluster.muted_node = None;
    cluster.drops_reports = partition != Partition::None;
    cluster.run_ticks(3000);

    let deadline = cluster.simulation.now + TTL;
    let renewal = renew_lease::Request {
        name: "volume".into(),
        token,
    };
    assert_eq!(
        cluster.call_until_answered(&renewal),
        LeaseResponse::Granted { token }
    );
    cluster.drops_reports = false;
    if partition == Partition::DuringRenewal {
        cluster.run_ticks(500);
    }
    // A refusal of the rollback would be right too.
    if !cluster
        .roll_back_group(SHARD, &disks)
        .contains("is behind the sequencer")
    {
        let response = cluster.acquire_lease("bob");
        assert!(cluster.simulation.now < deadline);
        assert_eq!(
            response,
            LeaseResponse::Conflict,
            "the renewed lease has ended early"
        );
    }
}

#[test]
fn renewal_outlasts_a_rollback_to_disks_without_an_expiry() {
    assert_renewal_outlasts_rollback(false, Partition::None);
    assert_renewal_outlasts_rollback(false, Partition::UntilRollback);
}

#[test]
fn renewal_outlasts_a_rollback_to_an_uncommitted_expiry() {
    assert_renewal_outlasts_rollback(true, Partition::None);
}

#[test]
fn renewal_outlasts_a_rollback_after_a_lost_report() {
    assert_renewal_outlasts_rollback(true, Partition::DuringRenewal);
}

#[test]
fn lease_does_not_expire_while_a_new_leader_awaits_the_sequencer() {
    let mut cluster = Cluster::start();
    let LeaseResponse::Granted { token } = cluster.acquire_lease("alice") else {
        panic!("the free lease is not granted");
    };
    let leader = cluster.find_leader(SHARD).unwrap();
    cluster.drops_reports = true;
    cluster.simulation.kill_node(leader);
    while cluster.simulation.now < 2 * TTL {
        cluster.run_ticks(100);
    }
    let name = "volume".into();
    assert_eq!(
        cluster.call_until_answered(&renew_lease::Request { name, token }),
        LeaseResponse::Granted { token }
    );
}

#[test]
fn renewal_without_the_sequencer_outlasts_a_rollback() {
    assert_renewal_outlasts_rollback(true, Partition::UntilRollback);
}

#[test]
fn current_disks_serve_after_a_failover_and_a_renewal() {
    for drops_reports in [false, true] {
        let mut cluster = Cluster::start();
        let LeaseResponse::Granted { token } = cluster.acquire_lease("alice") else {
            panic!("the free lease is not granted");
        };
        let leader = cluster.find_leader(SHARD).unwrap();
        cluster.simulation.kill_node(leader);
        cluster.run_ticks(3000);
        let name = "volume".into();
        let renewal = renew_lease::Request { name, token };
        for _ in 0..2 {
            cluster.drops_reports = drops_reports;
            assert_eq!(
                cluster.call_gateway(&renewal),
                LeaseResponse::Granted { token }
            );
            cluster.drops_reports = false;
            assert_eq!(cluster.roll_back_group(0..0, &[]), "");
        }
    }
}

/// The disk of the first leader holds a deletion, and a commit that requires it. Neither is committed.
fn assert_conflict_outlasts_rollback(drops_reports: bool) {
    let deletion = commit::Request {
        client_id: "client".into(),
        request_id: 2,
        conditions: Vec::new(),
        writes: vec![Write {
            key: "key".into(),
            value: None,
        }],
    };
    let request = commit::Request {
        request_id: 3,
        conditions: vec![Condition {
            key: "key".into(),
            version: None,
        }],
        ..deletion.clone()
    };
    let mut cluster = Cluster::start();
    cluster.commit_put(1);
    let leader = cluster.find_leader(SHARD).unwrap();
    cluster.simulation.send_request(GATEWAY, &deletion);
    cluster.simulation.send_request(GATEWAY, &request);
    cluster.muted_node = Some(leader);
    cluster.run_ticks(30);
    let disks = cluster.copy_disks();
    cluster.simulation.kill_node(leader);
    cluster.simulation.restart_node(GATEWAY);
    cluster.muted_node = None;
    cluster.drops_reports = drops_reports;
    cluster.run_ticks(3000);
    assert_eq!(
        cluster.call_until_answered(&request),
        CommitResponse::Conflict
    );
    cluster.drops_reports = false;

    let problem = cluster.roll_back_group(SHARD, &disks);
    if !problem.contains("is behind the sequencer") {
        assert_eq!(
            cluster.call_gateway(&request),
            CommitResponse::Conflict,
            "the request has committed after its conflict"
        );
    }
}

#[test]
fn conflict_outlasts_a_rollback_to_its_uncommitted_attempt() {
    assert_conflict_outlasts_rollback(false);
}

#[test]
fn conflict_without_the_sequencer_outlasts_a_rollback() {
    assert_conflict_outlasts_rollback(true);
}

/// The shard returns to its disks from before a conflict, after which it has had no write.
fn assert_rollback_of_conflict_is_refused(drops_reports: bool) {
    let mut cluster = Cluster::start();
    cluster.commit_put(1);
    let disks = cluster.copy_disks();
    let request = commit::Request {
        client_id: "client".into(),
        request_id: 2,
        conditions: vec![Condition {
            key: "key".into(),
            version: None,
        }],
        writes: Vec::new(),
    };
    cluster.drops_reports = drops_reports;
    assert_eq!(
        cluster.call_until_answered(&request),
        CommitResponse::Conflict
    );
    cluster.drops_reports = false;
    let problem = cluster.roll_back_group(SHARD, &disks);
    assert!(
        problem.contains("is behind the sequencer"),
        "the rollback is not refused: {problem:?}"
    );
}

#[test]
fn rollback_to_before_a_conflict_is_refused() {
    assert_rollback_of_conflict_is_refused(false);
}

#[test]
fn rollback_to_before_an_unreported_conflict_is_refused() {
    assert_rollback_of_conflict_is_refused(true);
}
