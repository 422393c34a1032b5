//! The data that a release stored opens whole. `../fixtures/create_stored_cluster.py` describes it.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::{Command, Output};
use std::time::SystemTime;

use metastore_api::compute_shard_index;
use serde_json::{Value, json};
use xxhash_rust::xxh3::xxh3_64;

use crate::placement::{assert_refused, copy_path};
use crate::shard_moves::run_metastore;
use crate::support::{
    Cluster, EXECUTABLE_DIRECTORY, call_gateway, expect_success, post_json, wait_until,
};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");
/// It exceeds the stored outcomes of a shard.
const OUTCOME_WINDOW: u32 = 1024;

fn read_text(cluster: &Cluster, file_name: &str) -> String {
    fs::read_to_string(cluster.get_directory().join(file_name)).unwrap()
}

fn lacks_content_hashes(release: &str) -> bool {
    ["0.1.0", "0.2.0"].contains(&release)
}

/// Returns the id that releases 0.4.0 to 0.6.0 computed for a file. It is deliberately not the current code.
fn compute_file_id(path: &Path) -> u64 {
    let metadata = fs::symlink_metadata(path).unwrap();
    let creation_time = metadata.created().unwrap_or(SystemTime::UNIX_EPOCH);
    let age = creation_time
        .duration_since(SystemTime::UNIX_EPOCH)
        .unwrap();
    xxh3_64(
        &[
            &metadata.ino().to_le_bytes()[..],
            &age.as_nanos().to_le_bytes(),
        ]
        .concat(),
    )
}

/// Extracted files are copies, which a node does not trust. Gives each progress record the
/// ids of the extracted files, as if its release had written it here before a reboot.
fn adopt_extracted_files(root: &Path) {
    const LINEAGE_FILE_ID_OFFSET: usize = 44;

    for entry in fs::read_dir(root.join("nodes")).unwrap() {
        let node_path = entry.unwrap().path();
        let name = node_path.file_name().unwrap().to_str().unwrap();
        let entries = fs::read_dir(root.join(format!("markers/{name}.progress")));
        let paths = entries
            .into_iter()
            .flatten()
            .map(|entry| entry.unwrap().path());
        for path in paths.filter(|path| !path.is_symlink()) {
            let superblock_path = node_path.join("superblock");
            let ids = [
                compute_file_id(&match superblock_path.exists() {
                    true => superblock_path,
                    false => node_path.join("lineage.json"),
                }),
                compute_file_id(&path) ^ compute_file_id(&path.with_extension("link")),
            ];
            let mut record = fs::read(&path).unwrap();
            record[LINEAGE_FILE_ID_OFFSET..][..16]
                .copy_from_slice(&ids.map(u64::to_le_bytes).concat());
            fs::write(path, record).unwrap();
        }
    }
}

/// Removes the port of each address, so that the node gets a free one. The stored ports may be in use.
fn remove_ports(manifest: &mut Value) {
    for node in manifest["nodes"].as_array_mut().unwrap() {
        node["address"] = "127.0.0.1".into();
    }
}

fn edit_json(path: &Path, edit: impl FnOnce(&mut Value)) {
    let mut value = serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
    edit(&mut value);
    fs::write(path, value.to_string()).unwrap();
}

/// `kind` is `cluster` for a data directory, or `backup`.
fn extract_archive(kind: &str, release: &str) -> Cluster {
    let cluster = Cluster::create_empty();
    let root = cluster.get_directory();
    let mut command = Command::new("tar");
    let archive_path = format!("{FIXTURE_DIRECTORY}/stored-{kind}-{release}.tar.xz");
    command.args(["-xJf", &archive_path, "-C"]);
    expect_success(command.arg(root).output().unwrap());
    cluster
}

/// Restores the backups that `machine_indices` would have written, if machine N had hosted replica N of each group.
fn restore_machine_backups(cluster: &Cluster, machine_indices: &[usize]) -> Output {
    let root = cluster.get_directory();
    let mut command =
        cluster.create_pavane_command(&["restore", "--executables", &EXECUTABLE_DIRECTORY]);
    for index in machine_indices {
        let path = root.join(format!("backup-{index}"));
        copy_path(&root.join("backup"), &path);
        edit_json(&path.join("backup.json"), |backup| {
            let names = backup["node_names"].as_array_mut().unwrap();
            names.retain(|name| name.as_str().unwrap().ends_with(&format!("-{index}")));
            // The clock of this machine may be behind the one that wrote the archive.
            backup["time_ms"] = 1.into();
        });
        command.arg(path);
    }
    command
        .arg("--topology")
        .arg(root.join("topology.toml"))
        .output()
        .unwrap()
}

fn start_stored_cluster(kind: &str, release: &str) -> Cluster {
    let cluster = extract_archive(kind, release);
    let root = cluster.get_directory();
    if (kind, release) == ("backup", "0.6.0") {
        let [backup_path, topology_path] = ["backup", "topology.toml"].map(|name| root.join(name));
        let mut command =
            cluster.create_pavane_command(&["restore", "--executables", &EXECUTABLE_DIRECTORY]);
        command
            .arg(backup_path)
            .arg("--topology")
            .arg(topology_path);
        expect_success(command.output().unwrap());
    } else if kind == "backup" {
        expect_success(restore_machine_backups(&cluster, &[0, 1, 2]));
    } else {
        adopt_extracted_files(root);
        edit_json(&root.join("cluster.json"), remove_ports);
        if release < "0.3.0" {
            cluster.run_pavane(&["init", "--unedited", "--executables", &EXECUTABLE_DIRECTORY]);
        }
    }

    // The recorded log entries must outlast this test's own writes.
    let mut topology: toml::Table = read_text(&cluster, "topology.toml").parse().unwrap();
    topology["parameters"]["retained_bytes"] = (1 << 30).into();
    let parameters = topology["parameters"].as_table_mut().unwrap();
    // Those writes push every stored entry out of the log in memory.
    parameters.insert("min_retained_bytes".into(), 131_072.into());
    parameters.insert("outcome_window".into(), OUTCOME_WINDOW.into());
    cluster.apply_topology(topology);
    cluster
}

/// Lists the ids of the recorded requests whose retries must be refused as expired, because the stored
/// data is the same as if they had had other content.
fn list_unverifiable_requests(release: &str) -> Vec<(&'static str, u64)> {
    // Their log entries were trimmed, and a key is absent or has a later version.
    let commits = [("early", 1), ("early", 2), ("early", 5)];
    // Conditions were never stored, and these hold since the deletion of their key.
    let conflicts = [
        ("early", 4),
        ("early-single", 1),
        ("late", 4),
        ("late-single", 1),
    ];
    match release {
        "0.1.0" => commits.to_vec(),
        "0.2.0" => [&commits[..], &[("early-single", 2)], &conflicts].concat(),
        _ => Vec::new(),
    }
}

/// Repeats each request, and expects the recorded fields of its response.
fn verify_exchanges(gateway: &str, exchanges: &[Value], release: &str) {
    for exchange in exchanges {
        let (procedure, request) = (
            exchange["procedure"].as_str().unwrap(),
            &exchange["request"],
        );
        let (status, response) = post_json(gateway, procedure, request);
        let has_ids = |(client_id, request_id)| {
            request["client_id"] == client_id && request["request_id"] == request_id
        };
        if list_unverifiable_requests(release).into_iter().any(has_ids) {
            assert_eq!(status, 410, "{procedure} {request}: {response}");
            continue;
        }
        assert_eq!(status, 200, "{procedure} {request}: {response}");
        for (field, expected) in exchange["response"].as_object().unwrap() {
            if !["first_position", "next_position"].contains(&field.as_str()) {
                assert_eq!(&response[field], expected, "{procedure} {request}: {field}");
            }
        }
    }
}

#[test]
fn data_of_0_1_0_keeps_its_keys_leases_outcomes_and_unfinished_commits() {
    verify_released_data("cluster", "0.1.0");
}

#[test]
fn data_of_0_2_0_keeps_its_keys_leases_outcomes_and_unfinished_commits() {
    verify_released_data("cluster", "0.2.0");
}

#[test]
fn data_of_0_3_0_keeps_its_keys_leases_outcomes_and_unfinished_commits() {
    verify_released_data("cluster", "0.3.0");
}

#[test]
fn data_of_0_4_0_keeps_its_keys_leases_outcomes_and_unfinished_commits() {
    verify_released_data("cluster", "0.4.0");
}

#[test]
fn data_of_0_5_0_keeps_its_keys_leases_outcomes_and_unfinished_commits() {
    verify_released_data("cluster", "0.5.0");
}

#[test]
fn data_of_0_6_0_keeps_its_keys_leases_outcomes_and_unfinished_commits() {
    verify_released_data("cluster", "0.6.0");
}

#[test]
fn shards_of_0_5_0_move_with_their_keys_leases_and_outcomes() {
    let cluster = start_stored_cluster("cluster", "0.5.0");
    let gateway = &cluster.list_gateways()[0];
    let exchanges: Vec<Value> =
        serde_json::from_str(&read_text(&cluster, "exchanges.json")).unwrap();
    for (shard, group) in [("0", "1"), ("1", "0")] {
        run_metastore(&cluster, &["move-shard", shard, group]);
        verify_exchanges(gateway, &exchanges, "0.5.0");
    }
    cluster.run_pavane(&["down"]);
    cluster.run_pavane(&["up"]);
    verify_exchanges(gateway, &exchanges, "0.5.0");
}

/// Such an outcome has no content hash, and the log entry that stands for one stays at the source.
#[test]
fn no_commit_of_0_2_0_is_applied_again_after_a_move() {
    let cluster = start_stored_cluster("cluster", "0.2.0");
    let gateway = &cluster.list_gateways()[0];
    let mut exchanges: Vec<Value> =
        serde_json::from_str(&read_text(&cluster, "exchanges.json")).unwrap();
    exchanges.retain(|exchange| exchange["procedure"] == "commit");
    for (shard, group) in [("0", "1"), ("1", "0")] {
        run_metastore(&cluster, &["move-shard", shard, group]);
        for exchange in &exchanges {
            let (status, response) = post_json(gateway, "commit", &exchange["request"]);
            assert!(
                status == 410 || (status, &response) == (200, &exchange["response"]),
                "{exchange}: {status} {response}"
            );
        }
    }
}

#[test]
fn disks_that_0_5_0_refuses_are_refused_after_the_upgrade() {
    const MISTAKES: &str = "
        rm -r nodes/shard-0-0
        rm -r nodes/shard-0-1 markers/shard-0-1.*
        rm nodes/shard-0-2/manifest nodes/shard-0-2/*.wal
        rm -r markers/shard-1-0.*
        for path in markers/shard-1-1.progress markers/shard-1-2.progress nodes/shard-1-2; do
            cp -a $path copy; rm -r $path; mv copy $path
        done
        rm nodes/sequencer-0-0/lineage.json
        : > nodes/sequencer-0-1/lineage.json
        cp nodes/shard-1-0/lineage.json nodes/sequencer-0-2";

    for release in ["0.4.0", "0.5.0"] {
        let cluster = extract_archive("cluster", release);
        let root = cluster.get_directory();
        adopt_extracted_files(root);
        edit_json(&root.join("cluster.json"), remove_ports);
        let mut shell = Command::new("sh");
        expect_success(
            shell
                .args(["-ec", MISTAKES])
                .current_dir(root)
                .output()
                .unwrap(),
        );
        let topology_path = root.join("topology.toml");
        let topology_path = topology_path.to_str().unwrap();
        cluster.run_pavane(&[
            "init",
            "--executables",
            &EXECUTABLE_DIRECTORY,
            "--topology",
            topology_path,
        ]);
        let names = cluster.list_nodes("name", |node| node["group"].is_string());
        // The first start replaces the old markers.
        for _ in 0..2 {
            cluster.apply_action("start", &names);
            let is_lost = |node: &Value| {
                node["problem"]
                    .to_string()
                    .contains("its stored data is lost")
            };
            wait_until(|| cluster.list_nodes("name", is_lost) == names);
            cluster.run_pavane(&["down"]);
        }
    }
}

#[test]
fn backup_of_0_3_0_keeps_its_keys_leases_outcomes_and_unfinished_commits() {
    verify_released_data("backup", "0.3.0");
}

#[test]
fn backup_of_0_4_0_keeps_its_keys_leases_outcomes_and_unfinished_commits() {
    verify_released_data("backup", "0.4.0");
}

#[test]
fn backup_of_0_5_0_keeps_its_keys_leases_outcomes_and_unfinished_commits() {
    verify_released_data("backup", "0.5.0");
}

#[test]
fn backup_of_0_6_0_keeps_its_keys_leases_and_outcomes() {
    verify_released_data("backup", "0.6.0");
}

#[test]
fn backups_of_0_5_0_restore_only_with_a_majority_of_the_machines() {
    let cluster = extract_archive("backup", "0.5.0");
    assert_refused(
        restore_machine_backups(&cluster, &[1]),
        "has no data of shard-0-0, shard-0-2",
    );
    expect_success(restore_machine_backups(&cluster, &[1, 2]));
    cluster.run_pavane(&["up"]);
    let mut exchanges: Vec<Value> =
        serde_json::from_str(&read_text(&cluster, "exchanges.json")).unwrap();
    exchanges.retain(|exchange| exchange["procedure"] != "read_log");
    verify_exchanges(&cluster.list_gateways()[0], &exchanges, "0.5.0");
}

/// Verifies each key that a recorded commit wrote, and each entry that the log retains.
fn verify_commits(gateway: &str, exchanges: &[Value]) {
    let commits = exchanges
        .iter()
        .filter_map(|exchange| Some((exchange["response"]["position"].as_u64()?, exchange)));
    let commits = BTreeMap::from_iter(commits);
    let mut expected_items = BTreeMap::new();
    for commit in commits.values() {
        for write in commit["request"]["writes"].as_array().unwrap() {
            let expected = (&write["value"], &commit["response"]["version"]);
            expected_items.insert(write["key"].as_str().unwrap(), expected);
        }
    }
    let request = json!({"keys": Vec::from_iter(expected_items.keys())});
    let items = call_gateway(gateway, "read", &request)["items"].take();
    for (index, (key, (value, version))) in expected_items.into_iter().enumerate() {
        assert_eq!(items[index]["value"], *value, "{key}");
        assert!(
            value.is_null() || items[index]["version"] == *version,
            "{key}"
        );
    }

    let bounds = call_gateway(
        gateway,
        "read_log",
        &json!({"from": 1_u64 << 62, "limit": 0}),
    );
    for position in
        bounds["first_position"].as_u64().unwrap()..=*commits.last_key_value().unwrap().0
    {
        let page = call_gateway(gateway, "read_log", &json!({"from": position, "limit": 1}));
        let entry = &page["entries"][0];
        assert_eq!(entry["position"], position);
        let expected = commits
            .get(&position)
            .map(|commit| commit["request"]["writes"].clone());
        // The other entries derive from their ids.
        let expected = expected.unwrap_or_else(|| {
            let lease_key = format!("!lease/{}", entry["client_id"].as_str().unwrap());
            let (key, value) = match entry["request_id"].as_u64().unwrap() {
                5 => (lease_key, "3600000 first".to_owned()),
                6 => (lease_key, "3600000 second".to_owned()),
                id => (
                    format!("bulk/{}", (id - 7) % 16),
                    format!("{:04}", id - 7).repeat(2000),
                ),
            };
            json!([{"key": key, "value": value}])
        });
        assert_eq!(entry["writes"], expected, "position {position}");
    }
}

fn verify_released_data(kind: &str, release: &str) {
    let cluster = start_stored_cluster(kind, release);
    let gateway = &cluster.list_gateways()[0];
    let read_array = |file_name| -> Vec<Value> {
        serde_json::from_str(&read_text(&cluster, file_name)).unwrap()
    };
    let mut exchanges = read_array("exchanges.json");
    verify_exchanges(gateway, &exchanges, release);

    // The release had compacted the start of the global log.
    let (status, response) = post_json(gateway, "read_log", json!({"from": 1, "limit": 1}));
    assert_eq!((status, &response["kind"]), (410, &json!("expired")));

    // The retry of each unfinished commit applies it once, at the end of the stored log.
    let last_position = exchanges
        .iter()
        .flat_map(|exchange| {
            // A lease's response has no position, but a recorded page of the log has its entry.
            let entries = exchange["response"]["entries"].as_array();
            entries.into_iter().flatten().chain([&exchange["response"]])
        })
        .filter_map(|record| record["position"].as_u64())
        .max()
        .unwrap();
    let unfinished_commits = read_array("unfinished.json");
    let responses: Vec<_> = unfinished_commits
        .iter()
        .map(|request| call_gateway(gateway, "commit", request))
        .collect();
    let log_request = json!({"from": last_position + 1, "limit": 100});
    let log = call_gateway(gateway, "read_log", &log_request);
    assert_eq!(log["entries"].as_array().unwrap().len(), responses.len());
    for (request, response) in unfinished_commits.into_iter().zip(responses) {
        let index = response["position"].as_u64().unwrap() - last_position - 1;
        assert_eq!(log["entries"][index as usize]["writes"], request["writes"]);
        exchanges.push(json!({"procedure": "commit", "request": request, "response": response}));
    }

    verify_commits(gateway, &exchanges);

    // These writes cause checkpoint passes, which store the old state in the current format.
    for index in 0..48 {
        let write = json!({"key": format!("new/{}", index % 8), "value": "x".repeat(40_000)});
        let request = json!({"client_id": "new", "request_id": index + 1, "writes": [write]});
        call_gateway(gateway, "commit", &request);
    }
    let nodes = cluster.list_nodes("name", |_| true);
    cluster.apply_action("kill", &nodes);
    cluster.apply_action("start", &nodes);
    cluster.run_pavane(&["status", "--wait"]);
    verify_exchanges(gateway, &exchanges, release);
    verify_commits(gateway, &exchanges);
    for directory in cluster.list_nodes("data_directory", |node| node["group"].is_string()) {
        let set_aside_path = Path::new(&directory).join("corrupt-1");
        assert!(!set_aside_path.exists(), "{directory} was taken as corrupt");
    }
    if lacks_content_hashes(release) {
        let errors = list_acknowledged_reuses(gateway, &exchanges);
        assert!(errors.is_empty(), "{errors:#?}");
    }
    let errors = list_lost_conflicts(gateway, &exchanges);
    assert!(errors.is_empty(), "{errors:#?}");
}

fn find_exchange<'a>(exchanges: &'a [Value], client_id: &str, request_id: u64) -> &'a Value {
    let has_ids = |exchange: &&Value| {
        exchange["request"]["client_id"] == client_id
            && exchange["request"]["request_id"] == request_id
    };
    exchanges.iter().find(has_ids).unwrap()
}

/// Returns a new key on the shard that does not hold `key`.
fn find_key_on_other_shard(key: &str) -> String {
    let get_shard_index = |key: &str| compute_shard_index(key.as_bytes(), 2);
    let mut keys = (0..).map(|number| format!("other/{number}"));
    keys.find(|other| get_shard_index(other) != get_shard_index(key))
        .unwrap()
}

/// Sends other content under stored ids, and lists the requests that were not refused.
fn list_acknowledged_reuses(gateway: &str, exchanges: &[Value]) -> Vec<String> {
    let find_request = |client_id: &str, request_id| {
        find_exchange(exchanges, client_id, request_id)["request"].clone()
    };
    let mut requests = Vec::new();
    // Only the log entries of `late` are retained.
    for client_id in ["early", "late"] {
        let mut superset = find_request(client_id, 3);
        let key = find_key_on_other_shard(&format!("{client_id}/1"));
        let writes = superset["writes"].as_array_mut().unwrap();
        writes.push(json!({"key": key, "value": "other"}));
        requests.push(("commit", superset));
        // Later commits have replaced the first three writes.
        for index in 3..8 {
            let mut transaction = find_request(client_id, 1);
            transaction["writes"][index]["value"] = "other".into();
            requests.push(("commit", transaction));
        }
        let mut handoff = find_request(client_id, 6);
        handoff["holder"] = "other".into();
        requests.push(("hand_off_lease", handoff));
    }
    requests.retain(|(procedure, request)| post_json(gateway, procedure, request).0 != 400);

    // Nothing shows the old value of a replaced key, or the content of a conflict.
    let mut replaced = find_request("early", 1);
    replaced["writes"][0]["value"] = "other".into();
    let mut unconditional = find_request("late", 4);
    unconditional["conditions"] = json!([]);
    for request in [replaced, unconditional] {
        if post_json(gateway, "commit", &request).0 != 410 {
            requests.push(("commit", request));
        }
    }
    Vec::from_iter(requests.iter().map(|(_, request)| request.to_string()))
}

/// Makes the shard without the outcome of a transaction's conflict drop later outcomes of its client.
fn list_lost_conflicts(gateway: &str, exchanges: &[Value]) -> Vec<String> {
    let keys = ["late/0".to_owned(), find_key_on_other_shard("late/0")];
    let conflict = json!({"status": "conflict"});
    let exchange = find_exchange(exchanges, "late", 4);
    let mut requests = vec![exchange["request"].clone()];
    // One new conflict is found at its home, and one at the other shard.
    for (key, request_id) in keys.iter().zip(50..) {
        let request = json!({
            "client_id": "late",
            "request_id": request_id,
            "conditions": [{"key": key, "version": 1}],
            "writes": keys.each_ref().map(|key| json!({"key": key, "value": "never"})),
        });
        assert_eq!(call_gateway(gateway, "commit", &request), conflict);
        requests.push(request);
    }
    let writes = json!([{"key": keys[1], "value": ""}]);
    let create_put =
        |request_id| json!({"client_id": "late", "request_id": request_id, "writes": writes});
    for first_id in (100..300 + OUTCOME_WINDOW).step_by(20) {
        std::thread::scope(|scope| {
            for request in (first_id..first_id + 20).map(create_put) {
                scope.spawn(move || call_gateway(gateway, "commit", &request));
            }
        });
    }
    assert_eq!(post_json(gateway, "commit", create_put(99)).0, 410);
    // The fixture of 0.2.0 has deleted the key of its condition since.
    let key = &exchange["request"]["conditions"][0]["key"];
    let writes = json!([{"key": key, "value": "present"}]);
    call_gateway(
        gateway,
        "commit",
        &json!({"client_id": "other", "request_id": 1, "writes": writes}),
    );
    requests.retain(|request| post_json(gateway, "commit", request).1 != conflict);
    Vec::from_iter(requests.iter().map(Value::to_string))
}

#[test]
fn copy_of_0_4_0_or_0_5_0_without_its_lineage_and_its_record_is_lost() {
    let paths = ["cluster.json", "nodes/shard-0-0/cluster.json"];
    // Either manifest shows that 0.4.0 has run, and the log that 0.5.0 has.
    for (release, edited_paths) in [
        ("0.4.0", &paths[..1]),
        ("0.4.0", &paths[1..]),
        ("0.5.0", &paths[..]),
    ] {
        let cluster = extract_archive("cluster", release);
        let root = cluster.get_directory();
        for path in edited_paths {
            edit_json(&root.join(path), |manifest| {
                let keys = manifest.as_object_mut().unwrap();
                keys.retain(|key, _| !key.starts_with("bootstrap"));
            });
        }
        fs::remove_file(root.join("nodes/shard-0-0/lineage.json")).unwrap();
        fs::remove_dir_all(root.join("markers/shard-0-0.progress")).unwrap();
        let directory = pavane::runtime::config::ClusterDirectory::new(root);
        let manifest = directory.load_manifest().unwrap();
        let node = &manifest.nodes[manifest.find_node("shard-0-0").unwrap()];
        let is_current = directory.has_current_data(&manifest, node).unwrap();
        assert!(!is_current, "{release} {edited_paths:?}");
    }
}

#[test]
fn init_beside_0_6_0_tells_the_new_build_of_the_records_of_0_5_0() {
    use std::io::{Read, Write};
    use std::os::unix::fs::PermissionsExt;
    const REJECTION_TAG: u8 = 2;

    for (release, expected) in [("0.5.0", true), ("0.6.0", false)] {
        let cluster = extract_archive("cluster", release);
        let root = cluster.get_directory();
        // The installed build describes itself as one of 0.6.0, and the new one saves what it is asked to open.
        for (directory, script) in [
            (
                "bin",
                r#"EXECUTABLE "$@" | sed 's/"wire_version"/"unknown"/; s/"logs_only_values":true/"logs_only_values":false/'"#,
            ),
            (
                "new",
                r#"[ "$1" = --check-storage ] && cp "$2" "$0.json"; exec EXECUTABLE "$@""#,
            ),
        ] {
            fs::create_dir(root.join(directory)).unwrap();
            for kind in ["shard", "sequencer", "gateway"] {
                let path = root.join(directory).join(kind);
                let executable = format!("'{}/{kind}'", *EXECUTABLE_DIRECTORY);
                let text = format!("#!/bin/sh\n{}", script.replace("EXECUTABLE", &executable));
                fs::write(&path, text).unwrap();
                fs::set_permissions(path, PermissionsExt::from_mode(0o700)).unwrap();
            }
        }
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        edit_json(&root.join("cluster.json"), |manifest| {
            remove_ports(manifest);
            manifest["nodes"][0]["address"] = listener.local_addr().unwrap().to_string().into();
        });
        std::thread::spawn(move || {
            let reason = pavane::encode(&(REJECTION_TAG, "this node speaks wire version 6"));
            for mut stream in listener.incoming().flatten() {
                _ = stream.write_all(&pavane::encode(&reason));
                _ = stream.read_to_end(&mut Vec::new());
            }
        });
        let mut command = cluster.create_pavane_command(&["init"]);
        let output = command.arg("--executables").arg(root.join("new")).output();
        assert_refused(output.unwrap(), "nothing was changed");
        let storage: Value =
            serde_json::from_str(&read_text(&cluster, "new/sequencer.json")).unwrap();
        assert_eq!(storage["is_legacy"] == true, expected, "{release}");
    }
}
