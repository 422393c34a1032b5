//! No acknowledged commit is lost when nodes are killed under load.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use metastore_api::{CommitResponse, LogEntry, Write, commit, read_log};
use metastore_client::StoreClient;

use crate::support::{Cluster, SHARD_COUNT, list_keys_by_shard, load_topology, wait_until};

const WRITER_COUNT: usize = 16;
/// The commits of each writer between two faults. They visit every shard.
const COMMITS_PER_PHASE: usize = 2 * SHARD_COUNT;

/// The entries that one writer's acknowledgements imply.
type Acknowledgements = Arc<Mutex<Vec<LogEntry>>>;

/// Commits new keys, on one to four shards in turn, and retries each until it is acknowledged.
async fn write_until_stopped(
    client: StoreClient,
    acknowledgements: Acknowledgements,
    is_stopping: Arc<AtomicBool>,
) {
    while !is_stopping.load(Ordering::Relaxed) {
        let (client_id, request_id) = client.allocate_identity();
        let mut keys = list_keys_by_shard(&format!("{client_id}/{request_id}/"));
        keys.rotate_left(request_id as usize % SHARD_COUNT);
        let key_count = [1, 1, 2, 1, SHARD_COUNT][request_id as usize % 5];
        let writes = keys[..key_count].iter().map(|key| Write {
            key: key.as_str().into(),
            value: Some(format!("value of {key}").into()),
        });
        let request = commit::Request {
            client_id,
            request_id,
            conditions: Vec::new(),
            writes: writes.collect(),
        };
        let CommitResponse::Committed { position, version } = client.call(&request).await.unwrap()
        else {
            panic!("a commit without conditions conflicted");
        };
        let commit::Request {
            client_id, writes, ..
        } = request;
        acknowledgements.lock().unwrap().push(LogEntry {
            position,
            client_id,
            request_id,
            version,
            writes,
        });
    }
}

#[track_caller]
fn wait_for_progress(writers: &[Acknowledgements]) {
    let count_commits = |writer: &Acknowledgements| writer.lock().unwrap().len();
    let targets: Vec<_> = writers
        .iter()
        .map(|writer| count_commits(writer) + COMMITS_PER_PHASE)
        .collect();
    wait_until(|| {
        let mut pairs = writers.iter().zip(&targets);
        pairs.all(|(writer, &target)| count_commits(writer) >= target)
    });
}

/// The log must be exactly `expected`, and each of its writes must be readable.
async fn verify_store(client: &StoreClient, expected: &BTreeMap<u64, LogEntry>) {
    let end = expected.len() as u64 + 1;
    assert!(
        expected.keys().copied().eq(1..end),
        "the acknowledged positions have a gap"
    );
    assert_eq!(client.get_log_bounds().await.unwrap(), 1..end);
    let mut from = 1;
    while from < end {
        let entries = client
            .call(&read_log::Request { from, limit: 200 })
            .await
            .unwrap()
            .entries;
        assert!(!entries.is_empty());
        let keys = entries
            .iter()
            .flat_map(|entry| &entry.writes)
            .map(|write| write.key.clone());
        let mut items = client.read_keys(keys.collect()).await.unwrap().into_iter();
        for entry in entries {
            assert_eq!(entry, expected[&from]);
            for write in entry.writes {
                let item = items.next().unwrap();
                assert_eq!(
                    (item.key, item.value, item.version),
                    (write.key, write.value, Some(entry.version))
                );
            }
            from += 1;
        }
    }
}

/// Calls `inject_faults` under load, and then verifies every acknowledged commit. Its argument waits
/// until each writer has committed on every shard.
pub fn run_under_load(cluster: &Cluster, inject_faults: impl FnOnce(&dyn Fn())) {
    run_commits_under_load(cluster, |wait_for_commits| {
        inject_faults(wait_for_commits);
        Vec::new()
    })
}

/// Like [`run_under_load`], for an `inject_faults` that commits too, and returns its entries.
pub fn run_commits_under_load(
    cluster: &Cluster,
    inject_faults: impl FnOnce(&dyn Fn()) -> Vec<LogEntry>,
) {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(1)
        .enable_all()
        .build()
        .unwrap();
    let is_stopping = Arc::new(AtomicBool::new(false));
    let writers: Vec<Acknowledgements> = (0..WRITER_COUNT).map(|_| Arc::default()).collect();
    let spawn_writer = |writer: &Acknowledgements| {
        runtime.spawn(write_until_stopped(
            cluster.create_client(),
            writer.clone(),
            is_stopping.clone(),
        ))
    };
    let tasks: Vec<_> = writers.iter().map(spawn_writer).collect();
    wait_for_progress(&writers);

    let other_entries = inject_faults(&|| wait_for_progress(&writers)).into_iter();

    is_stopping.store(true, Ordering::Relaxed);
    tasks
        .into_iter()
        .for_each(|task| runtime.block_on(task).unwrap());
    let mut expected = BTreeMap::from_iter(other_entries.map(|entry| (entry.position, entry)));
    for writer in writers {
        let entries = std::mem::take(&mut *writer.lock().unwrap());
        assert!(
            entries.is_sorted_by_key(|entry| entry.position),
            "a writer's positions contradict real time"
        );
        for entry in entries {
            assert_eq!(
                expected.insert(entry.position, entry),
                None,
                "a position was acknowledged twice"
            );
        }
    }
    runtime.block_on(verify_store(&cluster.create_client(), &expected));
}

#[test]
fn killing_leaders_and_then_every_node_loses_no_acknowledged_commit() {
    let cluster = Cluster::start("small");
    run_under_load(&cluster, |wait_for_commits| {
        for group in ["shard-0", "sequencer-0"] {
            let leader = [cluster.wait_for_leader(group)];
            cluster.apply_action("kill", &leader);
            wait_for_commits();
            cluster.apply_action("start", &leader);
        }
        let nodes = cluster.list_nodes("name", |_| true);
        for _ in 0..2 {
            cluster.apply_action("kill", &nodes);
            cluster.apply_action("start", &nodes);
            wait_for_commits();
        }
    });
}

#[test]
fn replica_with_damage_before_its_checkpoint_rejoins_without_an_operator() {
    const VALUE_COUNT: usize = 1000;
    let mut topology = load_topology("small");
    topology["group"][0]["count"] = 1.into();
    let cluster = Cluster::start_topology(topology);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = cluster.create_client();
    let random_bytes: Vec<u8> = (0..60_000 + VALUE_COUNT).map(|_| rand::random()).collect();
    let create_write = |index: usize| Write {
        key: format!("key{index}").into(),
        value: Some(random_bytes[index..][..60_000].to_vec().into()),
    };
    for indices in Vec::from_iter(0..VALUE_COUNT).chunks(5) {
        let (client_id, request_id) = client.allocate_identity();
        let request = commit::Request {
            client_id,
            request_id,
            conditions: Vec::new(),
            writes: indices.iter().copied().map(create_write).collect(),
        };
        runtime.block_on(client.call(&request)).unwrap();
    }
    let replicas = cluster.list_nodes("name", |node| node["group"] == "shard-0");
    let damaged = cluster.wait_for_leader("shard-0");
    cluster.apply_action("kill", &replicas);

    // Each of these segments ends more than two segments before the log does.
    let directory = cluster.get_directory().join("nodes").join(&damaged);
    let entries = std::fs::read_dir(&directory).unwrap();
    let mut paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
    paths.retain(|path| path.extension() == Some("wal".as_ref()));
    paths.sort();
    for path in &paths[..paths.len() - 4] {
        let mut bytes = std::fs::read(path).unwrap();
        bytes[100_000] ^= 1;
        std::fs::write(path, bytes).unwrap();
    }
    cluster.apply_action("start", &replicas);
    crate::damaged_logs::wait_for_repair(&cluster, &damaged, 1);
    cluster.wait_for_leader("shard-0");
    let log_path = cluster.get_directory().join(format!("logs/{damaged}.log"));
    let log = std::fs::read_to_string(log_path).unwrap();
    assert_eq!(log.matches("recovery_ms").count(), 2, "{log}");
    for Write { key, value } in (0..VALUE_COUNT).map(create_write) {
        let items = runtime.block_on(client.read_keys(vec![key])).unwrap();
        assert_eq!(items[0].value, value);
    }
}
