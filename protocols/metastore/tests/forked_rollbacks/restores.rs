//! An operator restores such disks, so the group keeps that entry.

use crate::{Cluster, GATEWAY, SEQUENCER, SHARD};
use metastore::{
    CommitResponse, Write, commit, compute_shard_index, list_shards, move_shard, read, read_log,
};
use pavane::Recovery;
use pavane_simulation::Records;
use sequencer::HistoryStatus;
use std::ops::Range;

const TIME_MS: u64 = 3_600_000;

/// How an operator continues from the copies of the disks.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Restore {
    AcceptedLoss,
    /// The copy of a follower is missing.
    MissingCopy,
    /// The copy of a follower has the leader's entries, as after figure 8 of the Raft paper.
    UncommittedMajority,
}

/// Writes one key on each of the first `shard_count` of two shards.
pub fn create_commit(request_id: u64, shard_count: usize) -> commit::Request {
    let create_write = |shard_index| {
        let mut keys = (0..).map(|number: u32| number.to_string());
        let key = keys.find(|key| compute_shard_index(key.as_bytes(), 2) == shard_index);
        Write {
            key: key.unwrap().into(),
            value: Some(request_id.to_string().into()),
        }
    };
    commit::Request {
        client_id: "client".into(),
        request_id,
        conditions: Vec::new(),
        writes: (0..shard_count).map(create_write).collect(),
    }
}

impl Cluster {
    /// Returns the position and the version.
    pub fn commit_until_answered(&mut self, request: &commit::Request) -> (u64, u64) {
        for _ in 0..10 {
            let token = self.simulation.send_request(GATEWAY, request);
            self.run_ticks(1500);
            let result = self.simulation.take_response::<commit::Request>(token);
            if let Some(Ok(CommitResponse::Committed { position, version })) = result {
                return (position, version);
            }
        }
        panic!("request {} does not commit", request.request_id)
    }

    /// Starts all nodes on `disks`, or with an empty one at `lost_index`, after `accept-loss` or a restore.
    pub fn restore_disks(
        &mut self,
        disks: Vec<Records>,
        lost_index: Option<usize>,
        accepts_loss: bool,
    ) {
        (0..disks.len()).for_each(|index| self.simulation.kill_node(index));
        for (index, disk) in disks.into_iter().enumerate() {
            let (machine, has_lost_disk) = (
                &mut self.simulation.machines[index],
                lost_index == Some(index),
            );
            machine.inbox.clear();
            machine.replace_disk(if has_lost_disk { Records::new() } else { disk });
            machine.recovery = Recovery {
                has_lost_disk,
                accepts_loss,
                operator_time_ms: TIME_MS * u64::from(!has_lost_disk),
                restore_time_ms: TIME_MS,
                start_time_ms: TIME_MS,
                ..Recovery::default()
            };
            self.simulation.start_node(index);
        }
    }

    /// Restarts the whole sequencer after its recovery, and before its first session.
    fn interrupt_sequencer(&mut self) {
        self.muted_node = Some(GATEWAY + 1);
        self.run_ticks(8000);
        let leader = self.find_leader(SEQUENCER).unwrap();
        assert!(!self.is_serving_sequencer(leader));
        SEQUENCER.for_each(|index| self.simulation.kill_node(index));
        for index in SEQUENCER {
            let recovery = &mut self.simulation.machines[index].recovery;
            (recovery.accepts_loss, recovery.has_lost_disk) = (false, false);
            self.simulation.start_node(index);
        }
        self.muted_node = None;
    }
}

/// Cuts off the leader of `group` at `tick_count` after commit 2. Returns whether the restore has renumbered that commit.
fn verify_restored_versions(
    group: Range<usize>,
    shard_count: usize,
    tick_count: u32,
    restore: Restore,
    is_interrupted: bool,
) -> bool {
    let mut cluster = Cluster::start_with_groups(&[("shard", 1)]);
    let [first, forked, replacement, later] = [1, 2, 3, 4].map(|id| create_commit(id, shard_count));
    let first_outcome = cluster.commit_until_answered(&first);
    let leader = cluster.find_leader(group.clone()).unwrap();
    cluster.simulation.send_request(GATEWAY, &forked);
    let mut disks = cluster.depose_leader(leader, tick_count);
    let (_, discarded_version) = cluster.commit_until_answered(&replacement);

    let follower = group.into_iter().find(|&index| index != leader).unwrap();
    if restore == Restore::UncommittedMajority {
        disks[follower] = disks[leader].clone();
    }
    let lost_index = (restore == Restore::MissingCopy).then_some(follower);
    cluster.restore_disks(disks, lost_index, restore == Restore::AcceptedLoss);
    if is_interrupted {
        cluster.interrupt_sequencer();
    }
    cluster.run_ticks(8000);
    assert_eq!(cluster.commit_until_answered(&first), first_outcome);
    let keys = first.writes.iter().map(|write| write.key.clone()).collect();
    let items = cluster.call_gateway(&read::Request { keys }).items;
    let is_kept = items[0].value == forked.writes[0].value;
    let (position, version) = cluster.commit_until_answered(&forked);
    assert_ne!(version, discarded_version, "after {tick_count} ticks");
    assert!(!is_kept || items.iter().all(|item| item.version == Some(version)));
    let page = cluster.call_gateway(&read_log::Request {
        from: position,
        limit: 1,
    });
    assert_eq!(
        serde_json::to_value(page).unwrap()["entries"][0]["version"],
        version
    );
    assert!(cluster.commit_until_answered(&later).1 > version.max(discarded_version));
    is_kept && version > discarded_version
}

fn assert_commit_is_renumbered(restore: Restore, is_interrupted: bool) {
    for (group, shard_count) in [(SHARD, 1), (SEQUENCER, 2)] {
        let is_renumbered = |&ticks: &u32| {
            verify_restored_versions(group.clone(), shard_count, ticks, restore, is_interrupted)
        };
        assert!(
            (0..14).filter(is_renumbered).count() > 0,
            "{group:?} {restore:?}"
        );
    }
}

#[test]
fn replaced_put_or_transaction_gets_a_new_version_after_a_restore_or_an_accepted_loss() {
    assert_commit_is_renumbered(Restore::MissingCopy, false);
    assert_commit_is_renumbered(Restore::AcceptedLoss, false);
}

#[test]
fn replaced_commit_gets_a_new_version_although_a_majority_of_the_copies_has_it() {
    assert_commit_is_renumbered(Restore::UncommittedMajority, false);
}

#[test]
fn replaced_commit_gets_a_new_version_after_a_crash_before_the_first_session() {
    assert_commit_is_renumbered(Restore::MissingCopy, true);
    assert_commit_is_renumbered(Restore::AcceptedLoss, true);
}

/// The group has not recovered from that acceptance, so a later power loss must renumber nothing.
#[test]
fn acknowledged_transaction_keeps_its_version_after_the_acceptance_of_a_rejoined_replica() {
    let mut cluster = Cluster::start_with_groups(&[("shard", 1)]);
    cluster.commit_until_answered(&create_commit(1, 2));
    let leader = cluster.find_leader(SEQUENCER).unwrap();
    let follower = SEQUENCER
        .into_iter()
        .find(|&index| index != leader)
        .unwrap();
    let recovery = &mut cluster.simulation.machines[follower].recovery;
    (recovery.accepts_loss, recovery.operator_time_ms) = (true, TIME_MS);
    cluster.simulation.restart_node(follower);
    cluster.run_ticks(2000);
    cluster.simulation.machines[follower].recovery.accepts_loss = false;

    cluster.drops_grants = true;
    let request = create_commit(2, 2);
    let outcome = cluster.commit_until_answered(&request);
    let nodes = 0..cluster.simulation.machines.len();
    nodes
        .clone()
        .for_each(|index| cluster.simulation.kill_node(index));
    nodes.for_each(|index| cluster.simulation.start_node(index));
    cluster.drops_grants = false;
    cluster.run_ticks(8000);
    assert_eq!(cluster.commit_until_answered(&request), outcome);
}

/// Pauses the gateway at `tick_count` after a commit, accepts a loss on all other nodes, and resumes the gateway.
/// Returns whether it then acknowledged a version that the keys do not have.
fn verify_surviving_gateway(shard_count: usize, tick_count: u32, loses_sequencer: bool) -> bool {
    let mut cluster = Cluster::start_with_groups(&[("shard", 1)]);
    cluster.commit_until_answered(&create_commit(1, shard_count));
    cluster.drops_grants = true;
    let request = create_commit(2, shard_count);
    let token = cluster.simulation.send_request(GATEWAY, &request);
    cluster.run_ticks(tick_count);
    cluster.simulation.machines[GATEWAY].is_paused = true;
    cluster.run_ticks(1);
    let nodes = (0..cluster.simulation.machines.len()).filter(|&index| index != GATEWAY);
    for index in nodes {
        cluster.simulation.kill_node(index);
        let machine = &mut cluster.simulation.machines[index];
        machine.inbox.clear();
        if loses_sequencer && SEQUENCER.contains(&index) {
            machine.replace_disk(Records::new());
        }
        machine.recovery = Recovery {
            accepts_loss: true,
            operator_time_ms: TIME_MS,
            restore_time_ms: TIME_MS,
            start_time_ms: TIME_MS,
            ..Recovery::default()
        };
        cluster.simulation.start_node(index);
    }
    cluster.drops_grants = false;
    cluster.run_ticks(1000);
    cluster.simulation.machines[GATEWAY].is_paused = false;
    cluster.run_ticks(8000);

    let watermark = cluster.simulation.watermarks[&token];
    let response = cluster.simulation.take_response::<commit::Request>(token);
    let Some(Ok(CommitResponse::Committed { version, .. })) = response else {
        panic!("response is {response:?} at tick_count {tick_count}")
    };
    let keys = request
        .writes
        .iter()
        .map(|write| write.key.clone())
        .collect();
    let items = cluster.call_gateway(&read::Request { keys }).items;
    let is_replaced = items.iter().any(|item| item.version != Some(version));
    let status = cluster.verify_history(vec![watermark]);
    let expected_status = match is_replaced {
        true => HistoryStatus::Discarded,
        false => HistoryStatus::Intact,
    };
    assert_eq!(status, expected_status, "tick_count is {tick_count}");
    is_replaced
}

/// Only a cut that a shard has stored before the stop can carry such a version, so it takes a loss of the sequencer.
#[test]
fn surviving_gateway_acknowledges_a_replaced_version_only_with_a_discarded_watermark() {
    for (shard_count, loses_sequencer) in [(2, false), (2, true), (1, true)] {
        let is_replaced =
            |tick_count| verify_surviving_gateway(shard_count, tick_count, loses_sequencer);
        let outcomes = Vec::from_iter((0..12).map(|index| is_replaced(4 * index)));
        assert!(
            outcomes.is_sorted() && !outcomes[0] && outcomes[11] == loses_sequencer,
            "{outcomes:?}"
        );
    }
}

/// An open bug: the gateway had all that it needs for the response before its pause.
#[test]
#[should_panic(expected = "the gateway acknowledges a replaced version")]
fn surviving_gateway_acknowledges_no_replaced_version() {
    assert!(
        !verify_surviving_gateway(2, 44, true),
        "the gateway acknowledges a replaced version"
    );
}

/// Moves shard 0, and accepts a loss that undoes the move on all nodes except the gateway.
/// Returns whether the gateway then serves a read of that shard.
fn serves_shard_after_undone_move(restarts_gateway: bool) -> bool {
    let mut cluster = Cluster::start_with_groups(&[("shard", 1)]);
    let request = create_commit(1, 1);
    cluster.commit_until_answered(&request);
    let disks = cluster.copy_disks();
    cluster.call_gateway(&move_shard::Request {
        shard: 0,
        group: 1,
        epoch: None,
    });
    assert_eq!(cluster.call_gateway(&list_shards::Request {})[0].group, 1);
    let keys = vec![request.writes[0].key.clone()];
    let read_request = read::Request { keys };
    cluster.call_gateway(&read_request);

    for (index, disk) in disks.into_iter().enumerate() {
        if index == GATEWAY {
            continue;
        }
        cluster.simulation.kill_node(index);
        let machine = &mut cluster.simulation.machines[index];
        machine.inbox.clear();
        machine.replace_disk(disk);
        machine.recovery = Recovery {
            accepts_loss: true,
            operator_time_ms: TIME_MS,
            restore_time_ms: TIME_MS,
            start_time_ms: TIME_MS,
            ..Recovery::default()
        };
        cluster.simulation.start_node(index);
    }
    if restarts_gateway {
        cluster.simulation.restart_node(GATEWAY);
    }
    cluster.run_ticks(8000);
    (0..3).any(|_| {
        let token = cluster.simulation.send_request(GATEWAY, &read_request);
        cluster.run_ticks(5000);
        let result = cluster.simulation.take_response::<read::Request>(token);
        matches!(result, Some(Ok(response)) if response.items[0].value == request.writes[0].value)
    })
}

#[test]
fn restarted_gateway_serves_a_shard_whose_move_was_undone() {
    assert!(serves_shard_after_undone_move(true));
}

#[test]
fn surviving_gateway_serves_a_shard_whose_move_was_undone() {
    assert!(
        serves_shard_after_undone_move(false),
        "the surviving gateway does not serve shard 0"
    );
}
