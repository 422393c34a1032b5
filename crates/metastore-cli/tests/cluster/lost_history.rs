//! Empty and old data directories, backups, and the ways out of each refusal.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use serde_json::{Value, json};

use crate::placement::copy_path;
use crate::support::{
    Cluster, call_gateway, expect_success, list_keys_by_shard, post_json, wait_until,
};

struct Store {
    cluster: Cluster,
    gateway: String,
    request_count: AtomicU64,
}

impl Store {
    fn start() -> Self {
        let cluster = Cluster::start("small");
        let gateway = cluster.list_gateways().remove(0);
        Self {
            cluster,
            gateway,
            request_count: AtomicU64::new(1),
        }
    }

    fn add_ids(&self, mut request: Value) -> Value {
        request["client_id"] = "test".into();
        request["request_id"] = self.request_count.fetch_add(1, Ordering::Relaxed).into();
        request
    }

    fn commit_keys(&self, keys: &[String], value: &str) -> Value {
        let writes: Vec<_> = keys
            .iter()
            .map(|key| json!({"key": key, "value": value}))
            .collect();
        call_gateway(
            &self.gateway,
            "commit",
            &self.add_ids(json!({"writes": writes})),
        )
    }

    /// Writes one key on each shard, in one transaction and then separately. Returns the highest version.
    fn write_keys(&self, value: &str) -> u64 {
        let keys = list_keys_by_shard("key");
        let groups = [&keys[..]].into_iter().chain(keys.chunks(1));
        groups
            .map(|keys| self.commit_keys(keys, value)["version"].as_u64().unwrap())
            .max()
            .unwrap()
    }

    fn read_values(&self) -> Vec<Value> {
        let response = call_gateway(
            &self.gateway,
            "read",
            &json!({"keys": list_keys_by_shard("key")}),
        );
        response["items"]
            .as_array()
            .unwrap()
            .iter()
            .map(|item| item["value"].clone())
            .collect()
    }

    /// Returns the name of a lease on shard 1.
    fn get_lease_name(suffix: &str) -> String {
        format!("{{{}}}{suffix}", list_keys_by_shard("key")[1])
    }

    fn acquire_lease(&self, suffix: &str) -> u64 {
        let request =
            json!({"name": Self::get_lease_name(suffix), "holder": "holder", "ttl_ms": 3_600_000});
        call_gateway(&self.gateway, "acquire_lease", &self.add_ids(request))["token"]
            .as_u64()
            .unwrap()
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.cluster.get_directory().join(name)
    }

    /// Kills the nodes whose names start with `prefix`, calls `change` with each name, and starts them.
    fn restart_nodes(&self, prefix: &str, change: impl Fn(&str)) {
        let names = self.cluster.list_nodes("name", |node| {
            node["name"].as_str().unwrap().starts_with(prefix)
        });
        self.cluster.apply_action("kill", &names);
        names.iter().for_each(|name| change(name));
        self.cluster.apply_action("start", &names);
    }

    fn copy_node(&self, name: &str, source: &str, destination: &str) {
        replace_directory(
            &self.get_path(source).join(name),
            &self.get_path(destination).join(name),
        );
    }

    fn delete_node(&self, name: &str) {
        std::fs::remove_dir_all(self.get_path("nodes").join(name)).unwrap();
    }

    /// Copies a directory so that its node cannot detect the copy, as after a rollback of its file system.
    fn roll_back_node(&self, name: &str, source: &str) {
        self.copy_node(name, source, "nodes");
        crate::rollback::roll_back_record(self.cluster.get_directory(), name);
    }

    fn wait_for_service(&self) {
        self.cluster.run_pavane(&["status", "--wait"]);
    }

    /// Waits until every node whose name starts with `prefix` reports a problem that contains `text`.
    fn wait_for_problem(&self, prefix: &str, text: &str) {
        wait_until(|| {
            let lacks_problem = |node: &Value| {
                node["name"].as_str().unwrap().starts_with(prefix)
                    && !(node["state"] == "running"
                        && node["problem"]
                            .as_str()
                            .is_some_and(|problem| problem.contains(text)))
            };
            self.cluster.list_nodes("name", lacks_problem).is_empty()
        });
    }

    /// Expects every kind of request that needs shard 1 to be refused with `text`.
    fn verify_refusals(&self, token: u64, text: &str) {
        let keys = list_keys_by_shard("key");
        let name = Self::get_lease_name("");
        for (procedure, request) in [
            ("read", json!({"keys": [keys[1]]})),
            ("read", json!({"keys": keys})),
            ("scan", json!({"after": null, "limit": 10})),
            ("read_log", json!({"from": 1, "limit": 100})),
            (
                "commit",
                self.add_ids(json!({"writes": [{"key": keys[1], "value": "refused"}]})),
            ),
            ("get_lease", json!({"name": name})),
            ("renew_lease", json!({"name": name, "token": token})),
            (
                "release_lease",
                self.add_ids(json!({"name": name, "token": token})),
            ),
        ] {
            let (status, response) = post_json(&self.gateway, procedure, request);
            assert_eq!(status, 503, "{procedure}: {response}");
            assert!(
                response["message"].as_str().unwrap().contains(text),
                "{procedure}: {response}"
            );
        }
    }

    fn run_offline(&self, arguments: &[&str]) {
        self.cluster.run_pavane(&["down"]);
        self.cluster.run_pavane(arguments);
        self.cluster.run_pavane(&["up"]);
    }

    fn expect_failure(&self, arguments: &[&str], text: &str) {
        let output = self
            .cluster
            .create_pavane_command(arguments)
            .output()
            .unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(
            !output.status.success() && stderr.contains(text),
            "{arguments:?}: {stderr}"
        );
    }
}

fn replace_directory(source: &Path, destination: &Path) {
    _ = std::fs::remove_dir_all(destination);
    std::fs::create_dir_all(destination).unwrap();
    copy_path(source, destination);
}

#[test]
fn emptied_groups_refuse_until_their_data_returns_or_the_loss_is_accepted() {
    let store = Store::start();
    let version = store.write_keys("old");
    // The last prefix selects every node.
    for (prefix, group) in [
        ("shard-1", "shard-1"),
        ("sequencer", "sequencer-0"),
        ("", "shard-3"),
    ] {
        store.restart_nodes(prefix, |name| {
            store.copy_node(name, "nodes", "current");
            store.delete_node(name);
        });
        store.wait_for_problem(group, "its stored data is lost");
        store.restart_nodes(prefix, |_| {});
        store.wait_for_problem("gateway", group);
        store.expect_failure(&["up", "--timeout", "1"], "its stored data is lost");
        store.restart_nodes(prefix, |name| store.copy_node(name, "current", "nodes"));
        store.wait_for_service();
        assert_eq!(store.read_values(), ["old"; 4]);
    }

    store.restart_nodes("shard-1", |name| store.delete_node(name));
    store.expect_failure(&["accept-loss"], "is running");
    store.run_offline(&["accept-loss"]);
    assert_eq!(
        store.read_values(),
        [json!("old"), Value::Null, json!("old"), json!("old")]
    );
    assert!(store.acquire_lease("") > version);
    store.write_keys("new");

    // The acceptance does not extend to a later loss.
    store.restart_nodes("sequencer", |name| store.delete_node(name));
    store.expect_failure(&["up", "--timeout", "1"], "its stored data is lost");
    store.run_offline(&["accept-loss"]);
    assert_eq!(store.read_values(), ["new"; 4]);
    let position = &store.commit_keys(&list_keys_by_shard("key"), "last")["position"];
    assert_eq!(position, 12);
    let log = call_gateway(
        &store.gateway,
        "read_log",
        &json!({"from": position, "limit": 10}),
    );
    assert_eq!(log["entries"][0]["writes"].as_array().unwrap().len(), 4);
    assert_eq!(
        post_json(&store.gateway, "read_log", json!({"from": 1, "limit": 10})).0,
        410
    );
}

#[test]
fn older_copies_are_named_and_answer_nothing() {
    let store = Store::start();
    let token = store.acquire_lease("");
    for (prefix, text) in [
        ("shard-1", "shard-1 is behind the sequencer"),
        ("sequencer", "the sequencer is behind shard-"),
    ] {
        store.write_keys("old");
        // A copy of paused nodes belongs to the same session as the later writes.
        let names = store.cluster.list_nodes("name", |node| {
            node["name"].as_str().unwrap().starts_with(prefix)
        });
        store.cluster.apply_action("pause", &names);
        names
            .iter()
            .for_each(|name| store.copy_node(name, "nodes", "old"));
        store.cluster.apply_action("resume", &names);
        store.write_keys("new");

        store.restart_nodes(prefix, |name| {
            store.copy_node(name, "nodes", "current");
            store.roll_back_node(name, "old");
        });
        store.wait_for_problem(prefix, text);
        store.wait_for_problem("gateway", text);
        store.verify_refusals(token, text);
        store.restart_nodes(prefix, |name| store.roll_back_node(name, "current"));
        store.wait_for_service();
        assert_eq!(store.read_values(), ["new"; 4]);

        let restore_old_copy = |name: &str| store.copy_node(name, "old", "nodes");
        let replace_disk = |name: &str| {
            store.delete_node(name);
        };
        for change in [&restore_old_copy as &dyn Fn(&str), &replace_disk] {
            store.restart_nodes(prefix, |name| {
                store.copy_node(name, "nodes", "current");
                change(name);
            });
            store.expect_failure(&["up", "--timeout", "1"], "its stored data is lost");
            store.restart_nodes(prefix, |name| store.copy_node(name, "current", "nodes"));
            store.wait_for_service();
            assert_eq!(store.read_values(), ["new"; 4]);
        }
    }
}

#[test]
fn equally_long_histories_that_diverged_are_refused() {
    let store = Store::start();
    let token = store.acquire_lease("");
    let names = store.cluster.list_nodes("name", |_| true);
    store.cluster.cut_power(&names);
    store.restart_nodes("", |name| store.copy_node(name, "nodes", "common"));
    store.wait_for_service();
    store.write_keys("first");
    store.restart_nodes("", |name| {
        store.copy_node(name, "nodes", "first");
        store.roll_back_node(name, "common");
    });
    store.wait_for_service();
    let version = store.write_keys("other");

    store.restart_nodes("shard-1", |name| store.roll_back_node(name, "first"));
    let text = "the histories of shard-1 and the sequencer have diverged";
    store.wait_for_problem("gateway", text);
    store.verify_refusals(token, text);
    store.commit_keys(&list_keys_by_shard("key")[2..], "later");

    store.run_offline(&["accept-loss"]);
    assert_eq!(store.read_values(), ["other", "first", "later", "later"]);
    assert!(store.acquire_lease("next") > version);
    store.write_keys("last");
    assert_eq!(store.read_values(), ["last"; 4]);
}

#[test]
fn backup_under_load_is_consistent_and_no_restore_repeats_a_token() {
    let mut store = Store::start();
    let backup_directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let backup_path = backup_directory.path().to_str().unwrap();
    store.expect_failure(&["restore", backup_path], "not a complete backup");

    let (is_stopped, commit_count) = (AtomicBool::new(false), AtomicU64::new(0));
    let (least_count, output) = std::thread::scope(|scope| {
        scope.spawn(|| {
            for number in (1..).take_while(|_| !is_stopped.load(Ordering::Relaxed)) {
                store.commit_keys(&list_keys_by_shard("key"), &format!("{number}"));
                commit_count.store(number, Ordering::Relaxed);
            }
        });
        wait_until(|| commit_count.load(Ordering::Relaxed) >= 10);
        let least_count = commit_count.load(Ordering::Relaxed);
        let output = store
            .cluster
            .create_pavane_command(&["backup", backup_path])
            .output();
        is_stopped.store(true, Ordering::Relaxed);
        (least_count, output)
    });
    expect_success(output.unwrap());
    store.expect_failure(&["backup", backup_path], "is not empty");
    store.expect_failure(&["restore", backup_path], "is running");

    store.acquire_lease("");
    let mut last_version = store.write_keys("discarded");
    for is_machine_lost in [false, true] {
        store.cluster.run_pavane(&["down"]);
        if is_machine_lost {
            std::fs::remove_dir_all(store.cluster.get_directory()).unwrap();
        }
        store.cluster.run_pavane(&["restore", backup_path]);
        store.cluster.run_pavane(&["up"]);
        // A restore into an empty directory selects new loopback ports.
        store.gateway = store.cluster.list_gateways().remove(0);
        let log = call_gateway(
            &store.gateway,
            "read_log",
            &json!({"from": 1, "limit": 10_000}),
        );
        let restored_count = log["entries"].as_array().unwrap().len() as u64;
        assert!(restored_count >= least_count);
        assert_eq!(
            store.read_values(),
            [restored_count.to_string().as_str(); 4]
        );

        let token = store.acquire_lease("");
        assert!(
            (last_version + 1..1 << 53).contains(&token),
            "token {token} follows version {last_version}"
        );
        last_version = store.write_keys("discarded");
    }
}

#[test]
fn directories_that_are_copied_back_by_hand_refuse_and_repeat_no_token() {
    let store = Store::start();
    store.write_keys("copied");
    store.restart_nodes("", |name| store.copy_node(name, "nodes", "old"));
    store.wait_for_service();
    for _ in 0..2 {
        let version = store.write_keys("discarded");
        store.restart_nodes("", |name| store.copy_node(name, "old", "nodes"));
        store.expect_failure(&["up", "--timeout", "1"], "its stored data is lost");
        store.run_offline(&["accept-loss"]);
        assert_eq!(store.read_values(), ["copied"; 4]);
        let token = store.acquire_lease("");
        assert!(token > version, "token {token} follows version {version}");
    }
}
