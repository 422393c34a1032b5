//! Splits, the balancer, and added groups. `history.rs` removes groups under load.

use crate::cluster::{Cluster, GATEWAYS, SEQUENCER, SHARD_COUNT};
use crate::{create_put, find_key};
use metastore::{
    ShardDescription, compute_key_hash, compute_shard_index, get_assignment_generation,
    list_shards, move_range, read,
};
use pavane::RefusalKind;
use pavane_core::ParameterValue;
use rand::Rng;
use std::time::Duration;

fn query_shards(cluster: &mut Cluster) -> Vec<ShardDescription> {
    cluster.call(&list_shards::Request {}).unwrap()
}

fn request_range(
    cluster: &mut Cluster,
    first: u64,
    last: u64,
    group: u32,
) -> Result<(), RefusalKind> {
    let request = move_range::Request {
        first,
        last,
        group,
        epoch: None,
    };
    cluster.call(&request).map_err(|refusal| refusal.kind)
}

/// Reads four of `keys` in each tick.
fn offer_reads(cluster: &mut Cluster, keys: &[String], duration: Duration) {
    let mut tokens = Vec::new();
    for _ in 0..duration.as_millis() {
        for _ in 0..4 {
            let keys = vec![
                keys[cluster.random.random_range(0..keys.len())]
                    .as_str()
                    .into(),
            ];
            tokens.push(cluster.send_request(&read::Request { keys }));
        }
        cluster.run_tick();
        tokens.retain(|&token| {
            cluster
                .take_response::<read::Request>(token)
                .map(Result::unwrap)
                .is_none()
        });
    }
}

fn list_group_rates(shards: &[ShardDescription]) -> [u64; SHARD_COUNT] {
    let mut rates = [0; SHARD_COUNT];
    for shard in shards {
        rates[shard.group as usize] += shard.load.as_ref().unwrap().operations_per_second;
    }
    rates
}

#[test]
fn a_range_moves_without_the_other_groups_and_splits_its_shard() {
    let mut cluster = Cluster::start(0, &[]);
    let key = find_key("key", 0);
    let hash = compute_key_hash(key.as_bytes());
    cluster.call(&create_put(1, &[(&key, "1")])).unwrap();
    cluster.isolated_nodes = vec![2, 3];
    request_range(&mut cluster, hash, hash, 1).unwrap();
    cluster.run_for(Duration::from_millis(300));
    let response = cluster.call(&read::Request {
        keys: vec![key.into()],
    });
    assert_eq!(response.unwrap().items[0].value, Some("1".into()));

    cluster.isolated_nodes.clear();
    let shards = query_shards(&mut cluster);
    assert_eq!(
        Vec::from_iter(shards.iter().map(|shard| shard.group)),
        [0, 1, 0, 1, 2, 3]
    );
    assert_eq!((shards[1].first, shards[1].last), (hash, hash));
    for (first, last, group) in [(0, hash, 2), (1, 0, 2), (0, 1, 4)] {
        assert_eq!(
            request_range(&mut cluster, first, last, group),
            Err(RefusalKind::Invalid)
        );
    }
}

#[test]
fn the_load_of_one_group_spreads_within_five_minutes_and_then_rests() {
    let mut cluster = Cluster::start(0, &[]);
    let keys = (0..).map(|number| format!("key{number}"));
    let keys = Vec::from_iter(
        keys.filter(|key| compute_shard_index(key.as_bytes(), SHARD_COUNT) == 2)
            .take(5000),
    );
    offer_reads(&mut cluster, &keys, Duration::from_secs(20));
    let rates = list_group_rates(&query_shards(&mut cluster));
    assert!(
        (3800..4100).contains(&rates[2]) && rates.iter().sum::<u64>() == rates[2],
        "{rates:?}"
    );

    offer_reads(&mut cluster, &keys, Duration::from_secs(100));
    let shards = query_shards(&mut cluster);
    assert!(
        list_group_rates(&shards).iter().all(|&rate| rate < 1400),
        "{shards:#?}"
    );
    offer_reads(&mut cluster, &keys, Duration::from_secs(70));
    let list_epochs =
        |shards: &[ShardDescription]| Vec::from_iter(shards.iter().map(|shard| shard.epoch));
    assert_eq!(
        list_epochs(&query_shards(&mut cluster)),
        list_epochs(&shards)
    );
}

#[test]
fn a_tag_that_cannot_be_split_is_named() {
    let mut cluster = Cluster::start(0, &[]);
    let keys = Vec::from_iter((0..500).map(|number| format!("{{hot}}{number}")));
    offer_reads(&mut cluster, &keys, Duration::from_secs(11));
    let load = query_shards(&mut cluster)
        .swap_remove(compute_shard_index(b"hot", SHARD_COUNT))
        .load
        .unwrap();
    assert_eq!(load.hottest_tag, Some("hot".into()));
    assert_eq!(
        load.hottest_tag_operations_per_second,
        load.operations_per_second
    );
}

#[test]
fn an_added_group_repeats_no_generation_that_only_the_other_groups_have_stored() {
    let mut cluster = Cluster::start_with_values(
        0,
        [("balances_shards", ParameterValue::Boolean(false))],
        SHARD_COUNT,
        GATEWAYS.len(),
    );
    cluster.isolated_nodes = vec![SEQUENCER];
    let first_generation = cluster
        .call(&get_assignment_generation::Request {})
        .unwrap();
    cluster.isolated_nodes.clear();
    cluster.add_groups(1);
    cluster.publish_groups();
    let query_added_group = |cluster: &mut Cluster| {
        GATEWAYS
            .into_iter()
            .for_each(|index| cluster.restart_node(index));
        cluster.run_for(Duration::from_secs(2));
        cluster.isolated_nodes = Vec::from_iter(0..SHARD_COUNT);
        let response = cluster.call(&get_assignment_generation::Request {});
        cluster.isolated_nodes.clear();
        response
    };
    assert!(query_added_group(&mut cluster).is_err());
    cluster.run_for(Duration::from_secs(2));
    request_range(&mut cluster, 0, 1, SHARD_COUNT as u32).unwrap();
    assert!(query_added_group(&mut cluster).unwrap() > first_generation);
}
