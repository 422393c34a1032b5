//! Damage to a log whose role cannot repair a payload.

use std::fs;
use std::path::Path;

use pavane::prelude::*;
use pavane_runtime::EmbeddedNode;
use pavane_runtime::config::{ClusterDirectory, Topology};

const PAYLOAD: &[u8] = b"the only payload";

choreography! {
    protocol PlainLog;

    role Log[] { durable entries: SpillSequence<u64> }
    role Service[] { durable call_count: Cell<u64> }

    node replica { Log, replicated Service }

    on request append_entry() -> u64 at log: Log { return log.(self.entries.push(1, Bytes::from_static(PAYLOAD))); }

    on request read_entry(index: u64) -> bool at log: Log { return log.(self.entries.read_payload(index, context).is_some()); }

    on request count_call() at service: Service { service.{ *self.call_count += 1; } }
}

async fn start_replica(directory: &ClusterDirectory, name: &str) -> EmbeddedNode {
    crate::fixture::start_embedded_node(describe_system, nodes::replica, directory, name).await
}

fn damage_payload(node_path: &Path) {
    for path in fs::read_dir(node_path)
        .unwrap()
        .map(|entry| entry.unwrap().path())
    {
        let mut bytes = fs::read(&path).unwrap_or_default();
        if let Some(position) = bytes
            .windows(PAYLOAD.len())
            .position(|window| window == PAYLOAD)
        {
            bytes[position] ^= 1;
            fs::write(path, bytes).unwrap();
        }
    }
}

pub async fn replica_replaces_its_log_after_a_read_of_a_damaged_payload_has_stopped_it() {
    let temporary = tempfile::tempdir().unwrap();
    let (directory, name) = (ClusterDirectory::new(temporary.path()), "replica-0-0");
    let topology = Topology::parse(
        "group = [{ kind = 'replica', replicas = 3 }]",
        "test.toml".as_ref(),
    );
    directory.apply_topology(&topology.unwrap()).unwrap();
    let node = start_replica(&directory, name).await;
    let client = node.connect_client().await.unwrap();
    let index = client.call(&append_entry::Request {}).await.unwrap();
    node.stop().await.unwrap();
    damage_payload(&directory.get_node_directory(name));

    let node = start_replica(&directory, name).await;
    let client = node.connect_client().await.unwrap();
    assert!(client.call(&read_entry::Request { index }).await.is_err());
    assert!(node.stop().await.is_err());

    let node = start_replica(&directory, name).await;
    assert!(
        directory
            .get_node_directory(name)
            .join("corrupt-1")
            .exists()
    );
    let client = node.connect_client().await.unwrap();
    assert!(!client.call(&read_entry::Request { index }).await.unwrap());
    node.stop().await.unwrap();
}
