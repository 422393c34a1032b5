//! The sequencer is rolled back while the only shard that knows of it has no leader.

use crate::restores::create_commit;
use crate::{Cluster, GATEWAY, SEQUENCER};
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
        node.get_problem().unwrap_or_default().to_owned()
    }

    fn start_absent_replica(&mut self) {
        self.simulation.start_node(ABSENT_INDEX);
        self.run_ticks(8000);
        assert!(self.get_sequencer_problem().contains(MISMATCH));
        assert!(
            self.simulation
                .get_node(GATEWAY)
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
