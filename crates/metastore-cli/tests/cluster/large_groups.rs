//! A group with so many keys that a rebuild defers its index, and uses several threads.

use std::collections::BTreeSet;

use metastore_api::{Key, Write, scan};

use crate::support::Cluster;

const KEY_COUNT: u32 = 300_000;
const KEYS_PER_COMMIT: u32 = 500;

fn create_key(index: u32) -> Key {
    index.reverse_bits().to_be_bytes()[..].into()
}

#[tokio::test]
async fn a_scan_after_a_parallel_rebuild_has_every_key_in_order() {
    let cluster = Cluster::start("single");
    let (client, mut expected) = (cluster.create_client(), BTreeSet::new());
    for start in (0..KEY_COUNT).step_by(KEYS_PER_COMMIT as usize) {
        let puts =
            (start..start + KEYS_PER_COMMIT).map(|index| (create_key(index), Some("v".into())));
        expected.extend(puts.clone().map(|put| put.0));
        expected.remove(&create_key(start / 2));
        let writes = puts.chain([(create_key(start / 2), None)]);
        let writes = writes.map(|(key, value)| Write { key, value }).collect();
        client.commit_writes(Vec::new(), writes).await.unwrap();
    }
    let replicas = cluster.list_nodes("name", |node| node["kind"] == "shard");
    cluster.apply_action("kill", &replicas);
    cluster.apply_action("start", &replicas);

    let (mut keys, mut has_more) = (Vec::<Key>::new(), true);
    while has_more {
        let request = scan::Request {
            prefix: Key::default(),
            after: keys.last().cloned(),
            limit: u32::MAX,
        };
        let page = client.call(&request).await.unwrap();
        keys.extend(page.items.into_iter().map(|item| item.key));
        has_more = page.has_more;
    }
    assert!(keys.iter().eq(&expected));
    let path = format!("logs/{}.log", cluster.wait_for_leader("shard-0"));
    let log = std::fs::read_to_string(cluster.get_directory().join(path)).unwrap();
    assert!(log.contains("rebuilding in parallel"), "{log}");
}
