//! The sequencer lacks cuts that a running shard or gateway has seen.

use crate::{Cluster, GATEWAY, SEQUENCER, SHARD};
use metastore::{commit, read};
use sequencer::HistoryStatus;
use std::ops::Range;

const SEQUENCER_IS_BEHIND: &str = "the sequencer is behind";

/// Commits two puts without one follower of each of `groups`, and then kills their leaders. If `is_rolled_back`,
/// the other followers return to their disks from before those puts, with their restart proofs.
fn fail_over(groups: &[Range<usize>], is_rolled_back: bool) -> Cluster {
    let mut cluster = Cluster::start_with_restart_proofs();
    cluster.commit_put(1);
    let disks = cluster.copy_disks();
    let replicas = Vec::from_iter(groups.iter().map(|group| {
        let leader = cluster.find_leader(group.clone()).unwrap();
        [0, 1, 2].map(|step| group.start + (leader + step) % group.len())
    }));
    for &[_, _, lagging] in &replicas {
        cluster.simulation.kill_node(lagging);
    }
    cluster.commit_put(2);
    cluster.commit_put(3);
    for &[leader, resumed, lagging] in &replicas {
        cluster.simulation.kill_node(leader);
        cluster.simulation.kill_node(resumed);
        if is_rolled_back {
            cluster.simulation.machines[resumed].replace_disk(disks[resumed].clone());
        }
        cluster.simulation.start_node(resumed);
        cluster.simulation.start_node(lagging);
    }
    cluster
}

impl Cluster {
    fn assert_put_is_refused(&mut self, expected: &str) {
        let token = self.send_put(100);
        self.run_ticks(4000);
        let response = self.simulation.take_response::<commit::Request>(token);
        assert!(
            !matches!(
                response,
                Some(Ok(metastore::CommitResponse::Committed { .. }))
            ),
            "response is {response:?}"
        );
        let problem = self.simulation.get_node(GATEWAY).get_status().get_problem();
        assert!(
            problem.is_some_and(|problem| problem.contains(expected)),
            "problem is {problem:?}"
        );
    }

    /// Restarts the replicas after `accept-loss`, while the gateway keeps running.
    fn accept_loss_beside_gateway(&mut self) {
        let time_ms = 7_200_000 + self.simulation.now.as_millis() as u64;
        (0..GATEWAY).for_each(|index| self.simulation.kill_node(index));
        for index in 0..GATEWAY {
            let recovery = &mut self.simulation.machines[index].recovery;
            (recovery.accepts_loss, recovery.continuity_id) = (true, None);
            (recovery.operator_time_ms, recovery.restore_time_ms) = (time_ms, time_ms);
            recovery.start_time_ms = time_ms;
            self.simulation.start_node(index);
        }
        self.run_ticks(6000);
    }
}

#[test]
fn idle_shard_stops_a_new_leader_that_lacks_its_cuts() {
    let mut cluster = fail_over(&[SEQUENCER], true);
    cluster.simulation.restart_node(GATEWAY);
    cluster.run_ticks(3000);
    cluster.assert_put_is_refused("the sequencer is behind shard-0");
}

#[test]
fn shard_that_was_silent_stops_the_new_leader_later() {
    let mut cluster = fail_over(&[SEQUENCER], true);
    cluster.simulation.restart_node(GATEWAY);
    cluster.drops_reports = true;
    cluster.run_ticks(3000);
    let leader = cluster.find_leader(SEQUENCER).unwrap();
    assert!(cluster.is_serving_sequencer(leader));
    cluster.drops_reports = false;
    cluster.run_ticks(1000);
    assert!(!cluster.is_serving_sequencer(leader));
}

#[test]
fn gateway_stops_two_groups_that_have_lost_the_same_commits() {
    let mut cluster = fail_over(&[SHARD, SEQUENCER], true);
    cluster.assert_put_is_refused(SEQUENCER_IS_BEHIND);
    cluster.simulation.restart_node(GATEWAY);
    let leader = cluster.find_leader(SEQUENCER).unwrap();
    cluster.simulation.restart_node(leader);
    cluster.assert_put_is_refused(SEQUENCER_IS_BEHIND);
}

#[test]
fn later_term_does_not_make_a_lost_watermark_intact() {
    let mut cluster = fail_over(&[SHARD, SEQUENCER], true);
    cluster.simulation.restart_node(GATEWAY);
    cluster.run_ticks(3000);
    (4..8).for_each(|request_id| cluster.commit_put(request_id));
    let statuses = (cluster.watermarks.clone().into_iter())
        .map(|watermark| cluster.verify_history(vec![watermark]) == HistoryStatus::Intact);
    assert_eq!(
        Vec::from_iter(statuses),
        [true, false, false, true, true, true, true]
    );
}

#[test]
fn gateway_stops_the_recovery_of_old_disks_until_the_loss_is_accepted() {
    let mut cluster = Cluster::start();
    cluster.commit_put(1);
    let disks = cluster.copy_disks();
    cluster.commit_put(2);
    (0..GATEWAY).for_each(|index| cluster.simulation.kill_node(index));
    for (index, disk) in disks.into_iter().enumerate().take(GATEWAY) {
        cluster.simulation.machines[index].replace_disk(disk);
        cluster.simulation.start_node(index);
    }
    cluster.assert_put_is_refused(SEQUENCER_IS_BEHIND);
    cluster.accept_loss_beside_gateway();
    cluster.commit_put(3);
}

#[test]
fn running_members_stop_no_intact_history() {
    for groups in [&[SEQUENCER][..], &[SHARD, SEQUENCER]] {
        let mut cluster = fail_over(groups, false);
        cluster.run_ticks(3000);
        cluster.commit_put(4);
        cluster.accept_loss_beside_gateway();
        cluster.commit_put(5);
        let watermarks = cluster.watermarks.clone();
        assert_eq!(cluster.verify_history(watermarks), HistoryStatus::Intact);
    }
}

#[test]
fn rollback_of_an_acknowledged_cut_is_refused_after_all_nodes_are_killed() {
    // With `drops_grants`, the shard hears of the cut only from the gateway.
    for drops_grants in [false, true] {
        let mut cluster = Cluster::start();
        cluster.commit_put(1);
        let disks = cluster.copy_disks();
        cluster.drops_grants = drops_grants;
        let token = cluster.send_put(2);
        let response = (0..1000).find_map(|_| {
            cluster.run_ticks(1);
            cluster.simulation.take_response::<commit::Request>(token)
        });
        assert!(matches!(
            response,
            Some(Ok(metastore::CommitResponse::Committed { .. }))
        ));
        cluster.drops_grants = false;
        let problem = cluster.roll_back_group(SEQUENCER, &disks);
        assert!(
            problem.contains(SEQUENCER_IS_BEHIND),
            "problem is {problem:?}"
        );
    }
}

/// The sequencer's cut reaches only the shard's inbox before the read.
#[test]
fn rollback_of_a_cut_that_a_read_has_revealed_is_refused() {
    let mut revealed_count = 0;
    for tick_count in 0..30 {
        let mut cluster = Cluster::start();
        cluster.commit_put(1);
        let disks = cluster.copy_disks();
        cluster.drops_witness_requests = true;
        cluster.send_put(2);
        cluster.run_ticks(tick_count);
        let keys = vec!["key".into()];
        let token = (cluster.simulation).send_request(GATEWAY, &read::Request { keys });
        let response = (0..1000).find_map(|_| {
            cluster.run_ticks(1);
            cluster.simulation.take_response::<read::Request>(token)
        });
        if response.unwrap().unwrap().items[0].value == Some("2".into()) {
            revealed_count += 1;
            let problem = cluster.roll_back_group(SEQUENCER, &disks);
            assert!(
                problem.contains(SEQUENCER_IS_BEHIND),
                "problem is {problem:?} at tick_count {tick_count}"
            );
        }
    }
    assert!(revealed_count > 20, "revealed_count is {revealed_count}");
}

/// An open bug: the sequencer must serve beside a silent group, which may have the only evidence.
#[test]
#[should_panic(expected = "the log ends before an acknowledged commit")]
fn new_leader_that_lacks_cuts_gives_no_answer_while_their_witness_is_silent() {
    let mut cluster = fail_over(&[SEQUENCER], true);
    cluster.simulation.restart_node(GATEWAY);
    cluster.drops_reports = true;
    cluster.run_ticks(3000);
    let request = metastore::read_log::Request { from: 4, limit: 1 };
    let token = cluster.simulation.send_request(GATEWAY, &request);
    cluster.run_ticks(1000);
    if let Some(Ok(response)) = cluster
        .simulation
        .take_response::<metastore::read_log::Request>(token)
    {
        assert_eq!(
            response.next_position, 4,
            "the log ends before an acknowledged commit"
        );
    }
}
