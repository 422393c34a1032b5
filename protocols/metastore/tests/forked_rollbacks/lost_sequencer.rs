//! An operator accepts the loss of the sequencer's disks, while one shard has missed the slice of a transaction.

use crate::restores::create_commit;
use crate::{Cluster, GATEWAY, SEQUENCER, SHARD};
use metastore::{CommitResponse, commit, read, read_log};
use pavane_simulation::Records;

const LAGGING_SHARD: usize = GATEWAY + 1;

/// Pauses the second shard `tick_count` after a put on it and a transaction. Returns whether that was acknowledged.
fn verify_atomicity(tick_count: u32, keeps_old_disks: bool, restarts_shards: bool) -> bool {
    let mut cluster = Cluster::start_with_groups(&[("shard", 1)]);
    cluster.commit_until_answered(&create_commit(1, 2));
    let old_disks = cluster.copy_disks();
    let [mut put, transaction] = [2, 3].map(|request_id| create_commit(request_id, 2));
    put.writes.remove(0);
    cluster.simulation.send_request(GATEWAY, &put);
    let token = cluster.simulation.send_request(GATEWAY, &transaction);
    cluster.run_ticks(tick_count);
    cluster.simulation.machines[LAGGING_SHARD].is_paused = true;
    cluster.run_ticks(200);
    let response = cluster.simulation.take_response::<commit::Request>(token);

    let mut disks = cluster.copy_disks();
    for index in SEQUENCER {
        disks[index] = match keeps_old_disks {
            true => old_disks[index].clone(),
            false => Records::new(),
        };
    }
    cluster.simulation.machines[LAGGING_SHARD].is_paused = false;
    cluster.restore_disks(disks, None, true);
    if restarts_shards {
        SEQUENCER.for_each(|index| cluster.simulation.kill_node(index));
        cluster.run_ticks(4000);
        let indices = || SHARD.chain([LAGGING_SHARD]);
        indices().for_each(|index| cluster.simulation.kill_node(index));
        indices()
            .for_each(|index| cluster.simulation.machines[index].recovery.accepts_loss = false);
        (indices().chain(SEQUENCER)).for_each(|index| cluster.simulation.start_node(index));
    }
    cluster.run_ticks(8000);
    let keys = Vec::from_iter(transaction.writes.iter().map(|write| write.key.clone()));
    let items = cluster.call_gateway(&read::Request { keys }).items;
    let is_applied = |index: usize| items[index].value == transaction.writes[index].value;
    assert_eq!(
        is_applied(0),
        is_applied(1),
        "the transaction is half applied at tick_count {tick_count}: {items:?}"
    );
    let Some(Ok(CommitResponse::Committed { version, .. })) = response else {
        return false;
    };
    assert!(
        items.iter().all(|item| item.version == Some(version)),
        "expected version {version} at tick_count {tick_count}: {items:?}"
    );

    // The put precedes the transaction, so it must not follow the trimmed part of the global log.
    let (position, _) = cluster.commit_until_answered(&create_commit(4, 2));
    let request = read_log::Request {
        from: position,
        limit: 1,
    };
    let first_position = cluster.call_gateway(&request).first_position;
    assert_eq!(first_position, position, "tick_count {tick_count}");
    true
}

#[test]
fn accepted_loss_of_the_sequencer_completes_a_transaction_that_one_shard_has_applied() {
    for (keeps_old_disks, restarts_shards) in [(false, false), (true, false), (false, true)] {
        let results = (0..10)
            .map(|tick_count| verify_atomicity(tick_count, keeps_old_disks, restarts_shards));
        let results = Vec::from_iter(results);
        assert!(!results[0] && results[9], "{results:?}");
    }
}

/// Returns a cluster whose second shard is paused and lacks the slice of an acknowledged transaction, and that version.
fn start_with_missed_slice(transaction: &commit::Request) -> (Cluster, u64) {
    let mut cluster = Cluster::start_with_groups(&[("shard", 1)]);
    cluster.commit_until_answered(&create_commit(1, 2));
    let token = cluster.simulation.send_request(GATEWAY, transaction);
    while cluster
        .simulation
        .get_node(LAGGING_SHARD)
        .get_status()
        .list_gauges()["prepared_transactions"]
        == 0
    {
        cluster.run_ticks(1);
    }
    cluster.run_ticks(3);
    cluster.simulation.machines[LAGGING_SHARD].is_paused = true;
    cluster.run_ticks(200);
    let response = cluster.simulation.take_response::<commit::Request>(token);
    let Some(Ok(CommitResponse::Committed { version, .. })) = response else {
        panic!("response is {response:?}");
    };
    let gauges = cluster
        .simulation
        .get_node(LAGGING_SHARD)
        .get_status()
        .list_gauges();
    assert_eq!(gauges["prepared_transactions"], 1);
    (cluster, version)
}

fn assert_version(cluster: &mut Cluster, transaction: &commit::Request, version: u64) {
    cluster.run_ticks(8000);
    let keys = Vec::from_iter(transaction.writes.iter().map(|write| write.key.clone()));
    let items = cluster.call_gateway(&read::Request { keys }).items;
    assert!(
        items.iter().all(|item| item.version == Some(version)),
        "expected version {version}: {items:?}"
    );
}

#[test]
fn shard_that_has_missed_the_acceptance_completes_its_transaction() {
    let transaction = create_commit(2, 2);
    let (mut cluster, version) = start_with_missed_slice(&transaction);
    let mut disks = cluster.copy_disks();
    SEQUENCER.for_each(|index| disks[index] = Records::new());
    cluster.simulation.machines[LAGGING_SHARD].is_paused = false;
    cluster.restore_disks(disks, None, true);
    cluster.simulation.machines[LAGGING_SHARD].recovery = Default::default();
    cluster.simulation.restart_node(LAGGING_SHARD);
    assert_version(&mut cluster, &transaction, version);
}

#[test]
fn transaction_keeps_its_version_if_only_a_shard_ahead_of_the_sequencer_has_applied_it() {
    let transaction = create_commit(2, 2);
    let (mut cluster, version) = start_with_missed_slice(&transaction);
    let old_disks = cluster.copy_disks();
    let mut later_put = create_commit(3, 1);
    later_put.writes[0].key = format!("{{{}}}", later_put.writes[0].key).into();
    cluster.commit_until_answered(&later_put);
    let mut disks = cluster.copy_disks();
    SEQUENCER.for_each(|index| disks[index] = old_disks[index].clone());
    cluster.simulation.machines[LAGGING_SHARD].is_paused = false;
    cluster.restore_disks(disks, None, true);
    assert_version(&mut cluster, &transaction, version);
}
