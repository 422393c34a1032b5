//! Moves of shards over time. `history.rs` checks random ones under faults.

mod groups;
mod outages;
mod outcomes;
mod progress;
mod routing;

use crate::cluster::{Cluster, GATEWAYS, SEQUENCER, SHARD_COUNT};
use crate::{create_put, find_key};
use metastore::{
    Item, MovePhase, ShardDescription, assign_leases, commit, compute_shard_index,
    get_holder_statistics, list_shards, move_shard, read, read_log,
};
use pavane::{Recovery, RefusalKind};
use pavane_simulation::Records;
use std::time::Duration;

fn describe_shard(cluster: &mut Cluster, shard: u32) -> ShardDescription {
    cluster
        .call(&list_shards::Request {})
        .unwrap()
        .swap_remove(shard as usize)
}

fn run_move(cluster: &mut Cluster, shard: u32, group: u32) {
    cluster
        .call(&move_shard::Request {
            shard,
            group,
            epoch: None,
        })
        .unwrap();
    cluster.run_for(Duration::from_millis(300));
    let description = describe_shard(cluster, shard);
    assert_eq!((description.group, description.running_move), (group, None));
}

#[test]
fn no_commit_is_refused_during_a_move() {
    let mut cluster = Cluster::start(0, &[]);
    let keys = [0, 1, 2].map(|index| find_key("key", index));
    cluster.send_request(&move_shard::Request {
        shard: 0,
        group: 1,
        epoch: None,
    });
    let tokens = Vec::from_iter((1..300).map(|request_id| {
        let value = "v".repeat(if request_id % 7 == 0 { 20_000 } else { 1 });
        cluster.run_tick();
        cluster.send_request(&create_put(
            request_id,
            &[(&keys[0], &value), (&keys[request_id as usize % 3], "1")],
        ))
    }));
    for token in tokens {
        cluster.wait_for_response::<commit::Request>(token).unwrap();
    }
    assert_eq!(describe_shard(&mut cluster, 0).group, 1);
}

#[test]
fn storage_nodes_keep_their_leases_while_every_shard_moves() {
    let mut cluster = Cluster::start(0, &[]);
    let names = Vec::from_iter((0..60).map(|number| format!("lease{number}").into()));
    cluster
        .call(&assign_leases::Request {
            names,
            ttl_ms: 1000,
            handoff_interval_ms: Some(1500),
            generation: None,
        })
        .unwrap();
    cluster.run_for(Duration::from_millis(500));
    let group_count = SHARD_COUNT as u32;
    for number in group_count..6 * group_count {
        run_move(
            &mut cluster,
            number % group_count,
            (number + number / group_count) % group_count,
        );
    }
    cluster.run_for(Duration::from_secs(3));
    let statistics = cluster.call(&get_holder_statistics::Request {}).unwrap();
    assert_eq!(
        (statistics.acquisition_count, statistics.loss_count),
        (60, 0)
    );
    assert!(statistics.handoff_count > 200, "{statistics:?}");
}

#[test]
fn a_lease_expires_at_its_new_group() {
    let mut cluster = Cluster::start(0, &[]);
    let name = metastore::Key::from(format!("{{{}}}", find_key("key", 0)));
    let acquisition = metastore::acquire_lease::Request {
        client_id: "client".into(),
        request_id: 1,
        name: name.clone(),
        holder: "holder".into(),
        ttl_ms: 1000,
    };
    cluster.call(&acquisition).unwrap();
    let lookup = metastore::get_lease::Request { name };
    for group in [1, 0, 1, 0] {
        run_move(&mut cluster, 0, group);
        assert!(cluster.call(&lookup).unwrap().is_some());
    }
    cluster.run_for(Duration::from_secs(1));
    assert_eq!(cluster.call(&lookup), Ok(None));
}

#[test]
fn a_new_gateway_finds_a_shard_whose_first_group_is_down() {
    let mut cluster = Cluster::start(0, &[]);
    let key = find_key("key", 0);
    cluster.call(&create_put(1, &[(&key, "1")])).unwrap();
    run_move(&mut cluster, 0, 1);
    cluster.isolated_nodes = vec![0];
    GATEWAYS
        .into_iter()
        .for_each(|gateway| cluster.restart_node(gateway));
    cluster.run_for(Duration::from_secs(5));
    let response = cluster.call(&read::Request {
        keys: vec![key.into()],
    });
    assert_eq!(response.unwrap().items[0].value, Some("1".into()));
}

#[test]
fn a_source_serves_while_it_cannot_reach_its_target_and_can_cancel() {
    let mut cluster = Cluster::start(0, &[]);
    cluster.broken_links = vec![(1, 0)];
    cluster
        .call(&move_shard::Request {
            shard: 0,
            group: 1,
            epoch: None,
        })
        .unwrap();
    cluster
        .call(&create_put(1, &[(&find_key("key", 0), "1")]))
        .unwrap();
    let refusal = cluster
        .call(&move_shard::Request {
            shard: 0,
            group: 2,
            epoch: None,
        })
        .unwrap_err();
    assert_eq!(refusal.kind, RefusalKind::Unavailable);
    cluster
        .call(&move_shard::Request {
            shard: 0,
            group: 0,
            epoch: None,
        })
        .unwrap();
    assert_eq!(
        describe_shard(&mut cluster, 0).running_move.unwrap().phase,
        MovePhase::Cancelled
    );
    cluster.broken_links.clear();
    cluster.run_for(Duration::from_secs(3));
    run_move(&mut cluster, 0, 2);
}

#[test]
fn a_delayed_retry_does_not_move_a_shard_again() {
    let mut cluster = Cluster::start(0, &[]);
    let request = move_shard::Request {
        shard: 0,
        group: 1,
        epoch: Some(0),
    };
    for _ in 0..2 {
        cluster.call(&request).unwrap();
        cluster.run_for(Duration::from_millis(300));
    }
    run_move(&mut cluster, 0, 0);
    assert_eq!(
        cluster.call(&request).unwrap_err().kind,
        RefusalKind::Invalid
    );
    let description = describe_shard(&mut cluster, 0);
    assert_eq!((description.epoch, description.running_move), (2, None));
}

#[test]
fn an_unknown_shard_or_group_is_refused() {
    let mut cluster = Cluster::start(0, &[]);
    for (shard, group) in [(SHARD_COUNT as u32, 0), (0, SHARD_COUNT as u32)] {
        let refusal = cluster
            .call(&move_shard::Request {
                shard,
                group,
                epoch: None,
            })
            .unwrap_err();
        assert_eq!(refusal.kind, RefusalKind::Invalid);
    }
}

#[test]
fn a_delayed_retry_does_not_restart_a_cancelled_move() {
    let mut cluster = Cluster::start(0, &[]);
    let [request, cancellation] = [1, 0].map(|group| move_shard::Request {
        shard: 0,
        group,
        epoch: Some(0),
    });
    cluster.broken_links = vec![(1, 0)];
    cluster.call(&request).unwrap();
    cluster.call(&cancellation).unwrap();
    cluster.broken_links.clear();
    cluster.run_for(Duration::from_secs(3));
    let description = describe_shard(&mut cluster, 0);
    assert_eq!((description.group, description.running_move), (0, None));

    let response = cluster.call(&request);
    cluster.run_for(Duration::from_millis(300));
    assert_eq!(
        describe_shard(&mut cluster, 0).group,
        0,
        "the delayed request restarted the cancelled move, with response {response:?}"
    );
}

fn request_move(cluster: &mut Cluster, group: u32, epoch: u64) -> Result<(), RefusalKind> {
    let request = move_shard::Request {
        shard: 0,
        group,
        epoch: Some(epoch),
    };
    cluster.call(&request).map_err(|refusal| refusal.kind)
}

fn wait_for_end(cluster: &mut Cluster) -> ShardDescription {
    let deadline = cluster.now + Duration::from_secs(60);
    loop {
        let description = describe_shard(cluster, 0);
        if description.running_move.is_none() {
            return description;
        }
        assert!(
            cluster.now < deadline,
            "the move has not ended: {description:?}"
        );
    }
}

/// Writes 100 keys of shard 0, and returns that request.
fn fill_shard(cluster: &mut Cluster) -> commit::Request {
    let tag = find_key("tag", 0);
    let keys = Vec::from_iter((0..100).map(|number| format!("{{{tag}}}{number}")));
    let pairs = Vec::from_iter(keys.iter().map(|key| (key.as_str(), "1")));
    let request = create_put(1, &pairs);
    cluster.call(&request).unwrap();
    request
}

/// Returns once group 1 has some keys of shard 0.
fn begin_partial_copy(cluster: &mut Cluster) {
    request_move(cluster, 1, 0).unwrap();
    let count_copied_items = |cluster: &mut Cluster| {
        let running_move = describe_shard(cluster, 0).running_move;
        running_move.unwrap().copied_item_count
    };
    while count_copied_items(cluster) < 10 {}
}

/// Restarts the nodes at `node_indices` as after `accept-loss`, and group 0 on `disk`.
pub fn accept_loss(cluster: &mut Cluster, disk: Records, node_indices: &[usize]) {
    const TIME_MS: u64 = 3_600_000;
    (node_indices.iter()).for_each(|&index| cluster.kill_node(index));
    cluster.messages.clear();
    cluster.machines[0].replace_disk(disk);
    for &index in node_indices {
        cluster.machines[index].recovery = Recovery {
            accepts_loss: true,
            operator_time_ms: TIME_MS,
            restore_time_ms: TIME_MS,
            start_time_ms: TIME_MS,
            ..Recovery::default()
        };
        cluster.start_node(index);
    }
    cluster.run_for(Duration::from_secs(3));
}

#[test]
fn a_delayed_cancellation_does_not_end_a_later_move() {
    let mut cluster = Cluster::start(0, &[]);
    request_move(&mut cluster, 1, 0).unwrap();
    cluster.broken_links = vec![(1, 0), (2, 0)];
    for _ in 0..2 {
        request_move(&mut cluster, 0, 0).unwrap();
    }
    cluster.broken_links = vec![(2, 0)];
    let epoch = wait_for_end(&mut cluster).epoch;
    request_move(&mut cluster, 2, epoch).unwrap();

    assert_eq!(request_move(&mut cluster, 0, 0), Err(RefusalKind::Invalid));
    cluster.broken_links.clear();
    let description = wait_for_end(&mut cluster);
    assert_eq!((description.group, description.epoch), (2, epoch + 1));
}

#[test]
fn a_cancellation_also_ends_a_request_that_has_yet_to_arrive() {
    let mut cluster = Cluster::start(0, &[("shards_per_group", 2)]);
    request_move(&mut cluster, 0, 0).unwrap();
    cluster.run_for(Duration::from_millis(100));
    cluster.restart_node(0);
    cluster.run_for(Duration::from_secs(1));
    assert_eq!(request_move(&mut cluster, 1, 0), Err(RefusalKind::Invalid));
    assert_eq!(describe_shard(&mut cluster, 1).epoch, 0);
}

#[test]
fn the_rollback_of_a_target_to_before_a_cancellation_is_detected() {
    let mut cluster = Cluster::start(0, &[("step_weight_limit", 2)]);
    fill_shard(&mut cluster);
    begin_partial_copy(&mut cluster);
    let disk = cluster.machines[1].copy_disk();
    request_move(&mut cluster, 0, 0).unwrap();
    assert_eq!(wait_for_end(&mut cluster).group, 0);

    cluster.kill_node(1);
    cluster.machines[1].replace_disk(disk);
    cluster.start_node(1);
    cluster.run_for(Duration::from_secs(3));
    let problem = cluster.get_node(1).get_status().get_problem();
    assert!(
        problem.is_some_and(|problem| problem.contains("accept-loss")),
        "the target serves with the partial copy of a cancelled move"
    );
}

/// The operator has skipped the target, so it keeps the copy of a move that the source has lost.
#[test]
fn a_copy_is_not_merged_with_that_of_another_source() {
    let mut cluster = Cluster::start(0, &[("step_weight_limit", 2)]);
    let mut request = fill_shard(&mut cluster);
    let disk = cluster.machines[0].copy_disk();
    begin_partial_copy(&mut cluster);
    accept_loss(&mut cluster, disk, &[0, SEQUENCER]);

    request.request_id += 1;
    (request.writes.iter_mut()).for_each(|write| write.value = None);
    cluster.call(&request).unwrap();
    request_move(&mut cluster, 2, 0).unwrap();
    let epoch = wait_for_end(&mut cluster).epoch;
    request_move(&mut cluster, 1, epoch).unwrap();
    cluster.run_for(Duration::from_secs(3));
    let keys = request.writes.into_iter().map(|write| write.key).collect();
    let items = cluster.call(&read::Request { keys }).unwrap().items;
    assert_eq!(items.iter().find(|item| item.value.is_some()), None);
}

/// Starts each node on its disk, and restarts the gateways, which would detect that.
fn roll_back_nodes(cluster: &mut Cluster, disks: [(usize, Records); 2]) {
    cluster.messages.clear();
    for (index, disk) in disks {
        cluster.kill_node(index);
        cluster.machines[index].replace_disk(disk);
        cluster.start_node(index);
    }
    GATEWAYS
        .into_iter()
        .for_each(|index| cluster.restart_node(index));
}

#[test]
fn an_accepted_loss_that_empties_a_moved_shard_discards_its_watermarks() {
    let mut cluster = Cluster::start(0, &[]);
    let key = find_key("key", 0);
    let token = cluster.send_request(&create_put(1, &[(&key, "1")]));
    cluster.run_for(Duration::from_millis(100));
    let watermarks = vec![cluster.watermarks[&token]];
    let old_disks = [1, SEQUENCER].map(|index| (index, cluster.machines[index].copy_disk()));
    run_move(&mut cluster, 0, 1);
    roll_back_nodes(&mut cluster, old_disks);
    let disk = cluster.machines[0].copy_disk();
    accept_loss(&mut cluster, disk, &[0, 1, 2, 3, SEQUENCER]);

    let keys = vec![key.into()];
    assert_eq!(
        cluster.call(&read::Request { keys }).unwrap().items[0].value,
        None
    );
    let response = cluster.call(&metastore::verify_history::Request { watermarks });
    assert_eq!(
        response.unwrap().status,
        metastore::HistoryStatus::Discarded
    );
}

/// The old disk has a cancellation and a later request of another history. Their epoch exceeds that of the release.
#[test]
fn a_group_drops_its_move_of_a_shard_that_it_has_lost() {
    let mut cluster = Cluster::start(0, &[]);
    let key = find_key("key", 0);
    cluster.call(&create_put(1, &[(&key, "1")])).unwrap();
    cluster.run_for(Duration::from_millis(100));
    let first_disks = [0, SEQUENCER].map(|index| (index, cluster.machines[index].copy_disk()));
    cluster.broken_links = vec![(0, 2)];
    request_move(&mut cluster, 0, 0).unwrap();
    let epoch = describe_shard(&mut cluster, 0).epoch;
    request_move(&mut cluster, 2, epoch).unwrap();
    let forked_disk = cluster.machines[0].copy_disk();
    roll_back_nodes(&mut cluster, first_disks);
    cluster.broken_links.clear();
    cluster.run_for(Duration::from_secs(1));
    run_move(&mut cluster, 0, 1);

    accept_loss(&mut cluster, forked_disk, &[0, 1, 2, 3, SEQUENCER]);
    assert_eq!(wait_for_end(&mut cluster).group, 1);
    let keys = vec![key.into()];
    let items = cluster.call(&read::Request { keys }).unwrap().items;
    assert_eq!(items[0].value, Some("1".into()));
}

#[test]
fn an_accepted_loss_logs_no_write_of_a_shard_that_has_left() {
    let mut cluster = Cluster::start(0, &[("shards_per_group", 2)]);
    let [moved_key, kept_key] = [0, 1].map(|shard_index| {
        let mut keys = (0..).map(|number| format!("key{number}"));
        keys.find(|key| compute_shard_index(key.as_bytes(), 2 * SHARD_COUNT) == shard_index)
            .unwrap()
    });
    cluster.broken_links = vec![(0, SEQUENCER)];
    let token = cluster.send_request(&create_put(1, &[(&moved_key, "1"), (&kept_key, "1")]));
    cluster.run_for(Duration::from_millis(100));
    let disk = cluster.machines[0].copy_disk();
    cluster.broken_links.clear();
    cluster.wait_for_response::<commit::Request>(token).unwrap();
    run_move(&mut cluster, 0, 1);
    cluster.call(&create_put(2, &[(&moved_key, "2")])).unwrap();
    cluster.run_for(Duration::from_secs(1));

    accept_loss(&mut cluster, disk, &[0, 1, 2, 3, SEQUENCER]);
    let mut read_page = |from| {
        cluster
            .call(&read_log::Request { from, limit: 100 })
            .unwrap()
    };
    let first_position = read_page(1 << 40).first_position;
    let mut logged_items = Vec::new();
    for entry in read_page(first_position).entries.iter() {
        logged_items.extend(entry.writes.iter().cloned().map(|write| Item {
            key: write.key,
            value: write.value,
            version: Some(entry.version),
        }));
    }
    let keys = vec![moved_key.into(), kept_key.into()];
    let items = cluster.call(&read::Request { keys }).unwrap().items;
    assert_eq!(items[0].value, Some("2".into()));
    assert_eq!(logged_items, items[1..]);
}
