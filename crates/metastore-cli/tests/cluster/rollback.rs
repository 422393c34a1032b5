//! A client detects a rollback that no node can.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use metastore_api::{CommitResponse, Condition, Write, read_log, renew_lease};
use metastore_client::{StoreClient, StoreError};
use pavane::runtime::config::erase_restart_proof;
use serde_json::json;
use xxhash_rust::xxh3::xxh3_64;

use crate::support::{
    Cluster, call_gateway, expect_success, list_keys_by_shard, post_json, wait_until,
};

fn copy_directory(source: &Path, destination: &Path) {
    let mut command = Command::new("cp");
    expect_success(
        command
            .arg("-aT")
            .args([source, destination])
            .output()
            .unwrap(),
    );
}

pub fn create_snapshot(cluster: &Cluster, replicas: &[String]) {
    let directory = cluster.get_directory();
    cluster.apply_action("pause", replicas);
    copy_directory(&directory.join("nodes"), &directory.join("snapshot"));
    cluster.apply_action("resume", replicas);
}

/// Changes the fields of the progress record at `path` in place, and renews its checksum.
pub fn edit_record(path: &Path, edit: impl FnOnce(&mut [u8])) {
    let mut record = fs::read(path).unwrap();
    let (fields, checksum) = record.split_last_chunk_mut().unwrap();
    edit(fields);
    *checksum = xxh3_64(fields).to_le_bytes();
    fs::write(path, record).unwrap();
}

/// Makes the progress record of the node called `name` cover its directory, as after a rollback of both
/// and a reboot.
pub fn roll_back_record(root: &Path, name: &str) {
    const LINEAGE_IDS_OFFSET: usize = 28;
    const END_OFFSET_OFFSET: usize = 69;

    let bytes = fs::read(root.join(format!("nodes/{name}/superblock"))).unwrap();
    let superblock: serde_json::Value = serde_json::from_slice(&bytes[8..]).unwrap();
    let lineage_id = superblock["lineage_id"].as_u64().unwrap();
    let cluster_id = serde_json::from_value(superblock["cluster_id"].clone()).unwrap();
    erase_restart_proof(cluster_id, name).unwrap();
    for entry in fs::read_dir(root.join(format!("markers/{name}.progress"))).unwrap() {
        let path = entry.unwrap().path();
        if !path.is_symlink() {
            edit_record(&path, |record| {
                record[LINEAGE_IDS_OFFSET..][..16]
                    .copy_from_slice(&lineage_id.to_le_bytes().repeat(2));
                let end_offset = &mut record[END_OFFSET_OFFSET..][..8];
                end_offset.copy_from_slice(&u64::from(end_offset != [0; 8]).to_le_bytes());
            });
        }
    }
}

fn return_to_snapshot(cluster: &Cluster, name: &str) {
    let directory = cluster.get_directory();
    let path = directory.join("nodes").join(name);
    fs::remove_dir_all(&path).unwrap();
    copy_directory(&directory.join("snapshot").join(name), &path);
    roll_back_record(directory, name);
}

/// Returns every replica to the copy in `snapshot/`, as a rollback of its file system would. It also restarts the
/// gateways, whose watermarks would stop the store.
pub fn roll_back_replicas(cluster: &Cluster, replicas: &[String]) {
    cluster.apply_action("kill", &cluster.list_nodes("name", |_| true));
    for name in replicas {
        return_to_snapshot(cluster, name);
    }
    cluster.run_pavane(&["up"]);
}

async fn commit_write(
    client: &StoreClient,
    key: &str,
    conditions: Vec<Condition>,
) -> Result<CommitResponse, StoreError> {
    let (key, value) = (key.into(), Some("value".into()));
    client
        .commit_writes(conditions, vec![Write { key, value }])
        .await
}

const REQUEST_KIND_COUNT: usize = 6;

/// The response to each `kind` of request gets its watermark from another message.
async fn send_request(client: &StoreClient, kind: usize) -> Result<(), StoreError> {
    let keys = list_keys_by_shard("key");
    let (key, version) = (keys[0].as_str().into(), Some(u64::MAX));
    let name = format!("{{{}}}", keys[0]).into();
    match kind {
        0 => commit_write(client, &keys[0], Vec::new()).await.map(drop),
        1 => commit_write(client, &keys[1], vec![Condition { key, version }])
            .await
            .map(drop),
        2 => client.read_keys(vec![key]).await.map(drop),
        3 => client.get_log_bounds().await.map(drop),
        4 => client
            .call(&metastore_api::get_lease::Request { name })
            .await
            .map(drop),
        _ => client
            .call(&renew_lease::Request { name, token: 1 })
            .await
            .map(drop),
    }
}

#[tokio::test]
async fn new_client_is_not_served_after_a_rollback_of_every_disk() {
    let cluster = Cluster::start("single");
    let replicas = cluster.list_nodes("name", |node| node["group"].is_string());
    create_snapshot(&cluster, &replicas);
    let run_command = |arguments| {
        cluster
            .create_metastore_command(arguments)
            .output()
            .unwrap()
    };
    expect_success(run_command(&["put", "key", "value"]));
    roll_back_replicas(&cluster, &replicas);
    let result = cluster.create_client().read_keys(vec!["key".into()]).await;
    assert!(
        matches!(result, Err(StoreError::HistoryLost(_))),
        "{result:?}"
    );
    let error = String::from_utf8(run_command(&["put", "key", "refused"]).stderr).unwrap();
    assert!(error.contains("the store has lost history"), "{error}");

    // The second put was not sent, since the file records the loss.
    let client = cluster.create_client().with_watermark_directory(None);
    assert_eq!(
        client.read_keys(vec!["key".into()]).await.unwrap()[0].value,
        None
    );
}

/// Sends reads and commits without a watermark, until both are refused with the name of `evidence_holder`.
fn assert_rollback_is_refused(cluster: &Cluster, evidence_holder: &str) {
    let expected = format!("the sequencer is behind {evidence_holder}");
    let gateway = &cluster.list_gateways()[0];
    let commit = json!({"client_id": "other", "request_id": 1, "writes": [{"key": "other", "value": "value"}]});
    let requests = [("read", json!({"keys": ["key"]})), ("commit", commit)];
    wait_until(|| {
        let results = requests.each_ref().map(|(procedure, request)| {
            let (status, response) = post_json(gateway, procedure, request);
            assert!(status >= 500, "{procedure} got {status}: {response}");
            response.to_string().contains(&expected)
        });
        results == [true; 2]
    });
}

#[tokio::test]
async fn running_gateway_stops_the_store_after_a_rollback_of_every_disk() {
    let cluster = Cluster::start("single");
    let replicas = cluster.list_nodes("name", |node| node["group"].is_string());
    create_snapshot(&cluster, &replicas);
    let client = cluster.create_client();
    commit_write(&client, "key", Vec::new()).await.unwrap();
    cluster.apply_action("kill", &replicas);
    replicas
        .iter()
        .for_each(|name| return_to_snapshot(&cluster, name));
    cluster.apply_action("start", &replicas);
    assert_rollback_is_refused(&cluster, "gateway-");
    // The client's connection has survived.
    let client = client.with_timeout(Duration::from_secs(1));
    let result = client.read_keys(vec!["key".into()]).await;
    assert!(result.is_err(), "{result:?}");
    let client = client.with_timeout(crate::support::TIMEOUT);
    for command in ["down", "accept-loss", "up"] {
        cluster.run_pavane(&[command]);
    }
    commit_write(&client, "other", Vec::new()).await.unwrap();
}

#[tokio::test]
async fn running_client_saves_its_watermark_after_another_client_and_a_restart() {
    let cluster = Cluster::start("single");
    let directory = tempfile::tempdir().unwrap();
    let create_client =
        || (cluster.create_client()).with_watermark_directory(Some(directory.path().to_owned()));
    let read_epoch = || {
        let path = fs::read_dir(directory.path())
            .unwrap()
            .next()
            .unwrap()
            .unwrap()
            .path();
        fs::read_to_string(path)
            .unwrap()
            .split('-')
            .next()
            .unwrap()
            .to_owned()
    };
    let service = create_client();
    commit_write(&service, "key", Vec::new()).await.unwrap();
    commit_write(&create_client(), "key", Vec::new())
        .await
        .unwrap();
    let first_epoch = read_epoch();
    cluster.run_pavane(&["down"]);
    cluster.run_pavane(&["up"]);
    commit_write(&service, "key", Vec::new()).await.unwrap();
    drop(service);
    assert_ne!(read_epoch(), first_epoch);
}

/// Returns a client that accepts any cluster at the gateways' addresses, and so outlasts a restore.
fn create_address_client(cluster: &Cluster) -> StoreClient {
    let mut gateways = metastore_client::Gateways::load(cluster.get_directory()).unwrap();
    gateways.config.cluster_id = None;
    StoreClient::new(gateways).with_timeout(crate::support::TIMEOUT)
}

#[tokio::test]
async fn clients_refuse_an_older_state_unless_an_operator_chose_it() {
    let cluster = Cluster::start("small");
    let replicas = cluster.list_nodes("name", |node| node["group"].is_string());
    let clients = [(); REQUEST_KIND_COUNT].map(|()| create_address_client(&cluster));
    let send_requests = async || {
        for (kind, client) in clients.iter().enumerate() {
            send_request(client, kind).await.unwrap();
        }
    };
    let earlier_client = create_address_client(&cluster);
    send_request(&earlier_client, 0).await.unwrap();
    send_requests().await;
    cluster.apply_action("kill", &replicas);
    cluster.run_pavane(&["up"]);
    send_requests().await;

    let follower = create_address_client(&cluster);
    let read_log = async || {
        follower
            .call(&read_log::Request { from: 1, limit: 1 })
            .await
    };
    let backup_directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let backup_path = backup_directory.path().to_str().unwrap();
    cluster.run_pavane(&["backup", backup_path]);
    create_snapshot(&cluster, &replicas);
    send_requests().await;
    send_requests().await;

    read_log().await.unwrap();

    roll_back_replicas(&cluster, &replicas);
    let assert_loss = |result| {
        assert!(
            matches!(result, Err(StoreError::HistoryLost(_))),
            "{result:?}"
        )
    };
    assert_loss(send_request(&clients[2], 2).await);
    let gateway = &cluster.list_gateways()[0];
    // The new history becomes longer than the lost one.
    for request_id in 1..20 {
        let request = json!({"client_id": "other", "request_id": request_id, "writes": []});
        call_gateway(gateway, "commit", &request);
    }
    for (kind, client) in clients.iter().enumerate() {
        assert_loss(send_request(client, kind).await);
        assert_loss(commit_write(client, "refused", Vec::new()).await.map(drop));
    }
    let items = earlier_client
        .read_keys(vec!["refused".into()])
        .await
        .unwrap();
    assert_eq!(items[0].value, None);

    for arguments in [&["accept-loss"][..], &["restore", backup_path]] {
        for arguments in [&["down"], arguments, &["up"]] {
            cluster.run_pavane(arguments);
        }
        send_requests().await;
        // The client at index 3 has only asked for the bounds of the log.
        let first_page = clients[3]
            .call(&read_log::Request { from: 1, limit: 1 })
            .await;
        for result in [read_log().await, read_log().await, first_page] {
            assert!(
                matches!(result, Err(StoreError::LogDiscarded)),
                "{result:?}"
            );
        }
    }
    // Neither covers a later rollback.
    fs::remove_dir_all(cluster.get_directory().join("snapshot")).unwrap();
    create_snapshot(&cluster, &replicas);
    send_requests().await;
    send_requests().await;
    roll_back_replicas(&cluster, &replicas);
    assert_loss(send_request(&clients[1], 1).await);
}

#[tokio::test]
async fn concurrent_first_reads_of_the_log_succeed_after_a_restore() {
    let cluster = Cluster::start("single");
    let backup_directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let backup_path = backup_directory.path().to_str().unwrap();
    cluster.run_pavane(&["backup", backup_path]);
    let clients = [(); 20].map(|()| create_address_client(&cluster));
    for client in &clients {
        commit_write(client, "key", Vec::new()).await.unwrap();
    }
    // The second start begins an epoch that discards nothing.
    for arguments in [&["restore", backup_path][..], &["down"]] {
        for arguments in [&["down"], arguments, &["up"]] {
            cluster.run_pavane(arguments);
        }
        for client in &clients {
            let calls = (0..4).map(|_| client.call(&read_log::Request { from: 1, limit: 1 }));
            for result in futures_util::future::join_all(calls).await {
                assert_eq!(result.unwrap().next_position, 1);
            }
        }
    }
}

/// The long `inbox_timeout` stands for a crash before the shard has stored its slice.
#[tokio::test]
async fn shard_detects_a_sequencer_that_has_lost_an_acknowledged_cut() {
    let topology = "group = [{ kind = 'shard', replicas = 1 }, { kind = 'sequencer', replicas = 3 }, { kind = 'gateway' }]\n\
                    parameters = { inbox_timeout = '1h' }";
    let cluster = Cluster::start_topology(topology.parse().unwrap());
    let replicas = cluster.list_nodes("name", |node| node["kind"] == "sequencer");
    create_snapshot(
        &cluster,
        &cluster.list_nodes("name", |node| node["group"].is_string()),
    );
    commit_write(&cluster.create_client(), "key", Vec::new())
        .await
        .unwrap();
    cluster.apply_action("kill", &cluster.list_nodes("name", |_| true));
    for name in &replicas {
        return_to_snapshot(&cluster, name);
    }
    cluster.apply_action("start", &cluster.list_nodes("name", |_| true));
    assert_rollback_is_refused(&cluster, "shard-0");
}
