//! Groups that own several shards.

use crate::cluster::{Cluster, GATEWAYS, SHARD_COUNT};
use crate::{create_put, find_key};
use metastore::{commit, describe_store, read_log, scan};
use pavane::{Member, RefusalKind};

#[test]
fn a_group_does_not_store_the_key_of_another() {
    let mut cluster = Cluster::start(0, &[("shards_per_group", 4)]);
    let token = cluster.send_request(&create_put(1, &[(&find_key("key", 0), "value")]));
    let mut messages = Vec::new();
    while messages.is_empty() {
        cluster.run_tick();
        messages = cluster.take_messages(|from, to| GATEWAYS.contains(&from) && to == 0);
    }
    (messages.iter_mut()).for_each(|message| message.header.receiver = Member::from_node(1));
    cluster.deliver_messages(messages);
    _ = cluster.wait_for_response::<commit::Request>(token);
    cluster
        .call(&create_put(1, &[(&find_key("key", 0), "value")]))
        .unwrap();

    let (prefix, after, limit) = (Default::default(), None, 10);
    let page = cluster
        .call(&scan::Request {
            prefix,
            after,
            limit,
        })
        .unwrap();
    let log = cluster.call(&read_log::Request { from: 1, limit }).unwrap();
    assert_eq!((page.items.len(), log.entries.len()), (1, 1));
}

#[test]
fn the_window_of_outcomes_grows_with_the_shards_of_a_group() {
    for (shards_per_group, expected) in [(1, Err(RefusalKind::Expired)), (32, Ok(()))] {
        let parameters = [
            ("shards_per_group", shards_per_group),
            ("outcome_window", 8),
        ];
        let mut cluster = Cluster::start(0, &parameters);
        let store = cluster.call(&describe_store::Request {}).unwrap();
        assert_eq!(store.group_count as usize, SHARD_COUNT);
        assert_eq!(
            store.shard_count,
            store.group_count * shards_per_group as u32
        );

        for request_id in 1..200 {
            cluster
                .call(&create_put(request_id, &[("key", "1")]))
                .unwrap();
        }
        let result = cluster.call(&create_put(1, &[("key", "1")]));
        assert_eq!(result.map(drop).map_err(|refusal| refusal.kind), expected);
    }
}
