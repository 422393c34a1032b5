//! Damage to a log whose role cannot repair a payload.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

use pavane::prelude::*;
use pavane_runtime::EmbeddedNode;
use pavane_runtime::config::{ClusterDirectory, Topology};

const PAYLOAD: &[u8] = b"the only payload";
const TOPOLOGY: &str = "group = [{ kind = 'replica', replicas = 3 }, { kind = 'journal' }]";

choreography! {
    protocol PlainLog;

    role Log[] { durable entries: SpillSequence<u64> }
    role Service[] { durable call_count: Cell<u64> }

    role Journal { durable notes: SpillSequence<u64> }

    node replica { Log, replicated Service }
    node journal { Journal }

    on request append_note(text: String) -> u64 at journal: Journal { return journal.(self.notes.push(1, text.into())); }

    on request drop_last_note() -> () at journal: Journal { return journal.(self.notes.truncate(self.notes.get_range().end - 1)); }

    on request read_note(index: u64) -> Option<Vec<u8>> at journal: Journal {
        return journal.(self.notes.read_payload(index, context).map(Vec::from));
    }

    on request append_entry() -> u64 at log: Log { return log.(self.entries.push(1, Bytes::from_static(PAYLOAD))); }

    on request read_entry(index: u64) -> bool at log: Log { return log.(self.entries.read_payload(index, context).is_some()); }

    on request count_call() at service: Service { service.{ *self.call_count += 1; } }
}

async fn start_replica(directory: &ClusterDirectory, name: &str) -> EmbeddedNode {
    crate::fixture::start_embedded_node(describe_system, nodes::replica, directory, name).await
}

fn damage_payload(node_path: &Path, payload: &[u8]) {
    for path in fs::read_dir(node_path)
        .unwrap()
        .map(|entry| entry.unwrap().path())
    {
        let bytes = fs::read(&path).unwrap_or_default();
        if let Some(position) = bytes
            .windows(payload.len())
            .position(|window| window == payload)
        {
            let file = fs::File::options().write(true).open(path).unwrap();
            file.write_all_at(&[bytes[position] ^ 1], position as u64)
                .unwrap();
            file.sync_all().unwrap();
        }
    }
}

pub async fn replica_replaces_its_log_after_a_read_of_a_damaged_payload_has_stopped_it() {
    let temporary = tempfile::tempdir().unwrap();
    let (directory, name) = (ClusterDirectory::new(temporary.path()), "replica-0-0");
    let topology = Topology::parse(TOPOLOGY, "test.toml".as_ref());
    directory.apply_topology(&topology.unwrap()).unwrap();
    let node = start_replica(&directory, name).await;
    let client = node.connect_client().await.unwrap();
    let index = client.call(&append_entry::Request {}).await.unwrap();
    node.stop().await.unwrap();
    damage_payload(&directory.get_node_directory(name), PAYLOAD);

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

pub async fn only_copy_keeps_a_spilled_payload_from_before_its_damage() {
    let temporary = tempfile::tempdir().unwrap();
    let (directory, name) = (ClusterDirectory::new(temporary.path()), "journal-0");
    let topology = Topology::parse(TOPOLOGY, "test.toml".as_ref());
    directory.apply_topology(&topology.unwrap()).unwrap();
    let start_node =
        || crate::fixture::start_embedded_node(describe_system, nodes::journal, &directory, name);
    let node = start_node().await;
    let client = node.connect_client().await.unwrap();
    for text in ["a retained note", "a dropped note"] {
        client
            .call(&append_note::Request {
                text: text.to_owned(),
            })
            .await
            .unwrap();
    }
    client.call(&drop_last_note::Request {}).await.unwrap();
    damage_payload(&directory.get_node_directory(name), b"a dropped note");
    node.stop().await.unwrap();

    for _ in 0..2 {
        let node = start_node().await;
        let client = node.connect_client().await.unwrap();
        let note = client.call(&read_note::Request { index: 0 }).await.unwrap();
        assert_eq!(note.as_deref(), Some(&b"a retained note"[..]));
        node.stop().await.unwrap();
    }
}
