//! The sequencer is rolled back while the only shard that knows of it has no leader.

use crate::restores::create_commit;
use crate::{Cluster, GATEWAY, SEQUENCER, SHARD};
use metastore::{CommitResponse, commit, read};
use pavane::RecoveryId;
use pavane_simulation::Records;

const ABSENT_INDEX: usize = 2;
const MISMATCH: &str = "the sequencer is behind shard-0";

impl Cluster {
    /// Restarts all nodes but `absent_index`, and those at `old_indices` on `disks`.
    fn restart_without(
        &mut self,
        absent_index: Option<usize>,
        old_indices: &[usize],
        disks: &[Records],
    ) {
        (0..disks.len()).for_each(|index| self.simulation.kill_node(index));
        for index in (0..disks.len()).filter(|&index| Some(index) != absent_index) {
            let machine = &mut self.simulation.machines[index];
            machine.inbox.clear();
            machine.recovery.start_time_ms += 60_000;
            if old_indices.contains(&index) {
                machine.replace_disk(disks[index].clone());
            }
            self.simulation.start_node(index);
        }
        self.run_ticks(10_000);
    }

    fn get_sequencer_problem(&mut self) -> String {
        let node = self
            .simulation
            .get_node(self.find_leader(SEQUENCER).unwrap());
        node.get_status()
            .get_problem()
            .unwrap_or_default()
            .to_owned()
    }

    fn start_absent_replica(&mut self) {
        self.simulation.start_node(ABSENT_INDEX);
        self.run_ticks(8000);
        assert!(self.get_sequencer_problem().contains(MISMATCH));
        assert!(
            self.simulation
                .get_node(GATEWAY)
                .get_status()
                .get_problem()
                .unwrap()
                .contains(MISMATCH)
        );
    }
}

/// Returns the cluster, and its disks from before a commit on the first shard.
fn commit_after_copy() -> (Cluster, Vec<Records>) {
    let mut cluster = Cluster::start_with_groups(&[("shard", 1)]);
    cluster.commit_until_answered(&create_commit(1, 2));
    let disks = cluster.copy_disks();
    cluster.commit_until_answered(&create_commit(2, 1));
    (cluster, disks)
}

#[test]
fn replicas_without_a_leader_keep_a_rolled_back_sequencer_from_serving() {
    // One of the two running replicas may be rolled back too.
    for old_indices in [&[3, 4, 5][..], &[0, 3, 4, 5]] {
        let (mut cluster, disks) = commit_after_copy();
        cluster.restart_without(Some(ABSENT_INDEX), old_indices, &disks);
        assert!(
            cluster
                .get_sequencer_problem()
                .contains("with that of shard-0")
        );
        cluster.start_absent_replica();
    }
}

#[test]
fn only_witness_stops_the_store_when_it_returns_until_the_loss_is_accepted() {
    let (mut cluster, disks) = commit_after_copy();
    cluster.restart_without(Some(ABSENT_INDEX), &[0, 1, 3, 4, 5], &disks);
    assert_eq!(cluster.get_sequencer_problem(), "");
    cluster.restart_without(Some(ABSENT_INDEX), &[], &disks);
    assert_eq!(cluster.get_sequencer_problem(), "");
    // Their peer exposes the two old disks, so the group needs its own acceptance.
    for index in [0, 1] {
        cluster.simulation.machines[index].recovery.accepts_loss = true;
        cluster.simulation.restart_node(index);
        cluster.simulation.machines[index].recovery.accepts_loss = false;
    }
    cluster.start_absent_replica();

    cluster
        .simulation
        .kill_node(cluster.find_leader(SEQUENCER).unwrap());
    cluster.run_ticks(2000);
    assert!(cluster.get_sequencer_problem().contains(MISMATCH));
    cluster.restart_without(None, &[], &disks);
    assert!(cluster.get_sequencer_problem().contains(MISMATCH));

    cluster.restore_disks(cluster.copy_disks(), None, true);
    cluster.run_ticks(8000);
    cluster.commit_until_answered(&create_commit(3, 2));
}

#[test]
fn restore_waits_for_every_shard() {
    let (mut cluster, disks) = commit_after_copy();
    for index in SEQUENCER {
        cluster.simulation.machines[index].recovery.operator_time_ms = 60_000;
    }
    cluster.restart_without(Some(ABSENT_INDEX), &[], &disks);
    assert!(
        cluster
            .get_sequencer_problem()
            .contains("with that of shard-0")
    );
}

/// Returns whether the request of `token` commits within `tick_count`, and runs no tick after its response.
fn wait_for_commit(cluster: &mut Cluster, token: u64, tick_count: u32) -> bool {
    let response = (0..tick_count).find_map(|_| {
        cluster.run_ticks(1);
        cluster.simulation.take_response::<commit::Request>(token)
    });
    matches!(response, Some(Ok(CommitResponse::Committed { .. })))
}

/// The followers stop at the acknowledgement, so only the leader can store the slice of the cut.
#[test]
fn rollback_of_an_acknowledged_cut_is_refused_without_the_leader_of_its_shard() {
    let mut cluster = Cluster::start_with_groups(&[("shard", 1)]);
    cluster.commit_until_answered(&create_commit(1, 2));
    let disks = cluster.copy_disks();
    let leader = cluster.find_leader(SHARD).unwrap();
    let token = (cluster.simulation).send_request(GATEWAY, &create_commit(2, 1));
    assert!(wait_for_commit(&mut cluster, token, 1000));
    for index in SHARD.filter(|&index| index != leader) {
        cluster.simulation.kill_node(index);
    }
    cluster.run_ticks(300);
    cluster.restart_without(Some(leader), &[3, 4, 5], &disks);
    let problem = cluster.get_sequencer_problem();
    assert!(problem.contains("with that of shard-0"), "{problem:?}");
}

/// The shard stops after `tick_count`, so the other shard stores the cut, and no later entry proves the commit.
#[test]
fn damaged_commit_that_an_unproven_disk_lacks_is_not_lost_silently() {
    const VALUE: &str = "acknowledged-value";
    let mut refusal_count = 0;
    for tick_count in 1..12 {
        let mut cluster = Cluster::start_with_groups(&[("shard", 1)]);
        for index in SHARD {
            let recovery = &mut cluster.simulation.machines[index].recovery;
            recovery.continuity_id = Some(RecoveryId::hash_parts(&index));
            cluster.simulation.restart_node(index);
        }
        cluster.commit_until_answered(&create_commit(1, 2));
        let leader = cluster.find_leader(SHARD).unwrap();
        let [rolled_back, lagging] = [1, 2].map(|step| (leader + step) % SHARD.len());
        let old_disk = cluster.simulation.machines[rolled_back].copy_disk();
        cluster.simulation.kill_node(lagging);
        let mut request = create_commit(2, 1);
        request.writes[0].value = Some(VALUE.into());
        let token = cluster.simulation.send_request(GATEWAY, &request);
        cluster.run_ticks(tick_count);
        SHARD.for_each(|index| cluster.simulation.kill_node(index));
        if !wait_for_commit(&mut cluster, token, 1000) {
            continue;
        }
        assert!(cluster.simulation.machines[leader].damage_bytes(VALUE.as_bytes()));
        let machine = &mut cluster.simulation.machines[rolled_back];
        machine.replace_disk(old_disk);
        machine.recovery.continuity_id = Some(RecoveryId::hash_parts(&GATEWAY));
        SHARD.for_each(|index| cluster.simulation.start_node(index));
        cluster.run_ticks(10_000);

        let keys = vec![request.writes[0].key.clone()];
        let token = (cluster.simulation).send_request(GATEWAY, &read::Request { keys });
        cluster.run_ticks(3000);
        let response = cluster.simulation.take_response::<read::Request>(token);
        assert!(!matches!(response, Some(Ok(_))), "{response:?}");
        let problem = cluster
            .simulation
            .get_node(GATEWAY)
            .get_status()
            .get_problem();
        refusal_count += usize::from(problem.is_some_and(|text| text.contains("is behind")));
    }
    assert!(refusal_count > 0, "no tick_count reaches the truncation");
}
