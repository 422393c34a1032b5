//! A group that approaches the end of its memory or disk.

use std::time::Duration;

use metastore::Write;
use metastore_client::{Gateways, StoreClient, StoreError};
use serde_json::{Value, json};

use crate::support::{Cluster, call_gateway, load_topology, post_json, wait_until};

const VALUE_BYTES: usize = 64 << 10;
const KEYS_PER_COMMIT: usize = 4;

struct Writer {
    gateway: String,
    request_id: u64,
}

impl Writer {
    /// Writes or deletes the keys of `number`, and returns the refusal if the group is full.
    fn write_keys(&mut self, number: usize, has_value: bool) -> Result<(), Value> {
        self.request_id += 1;
        let value = has_value.then(|| "v".repeat(VALUE_BYTES));
        let writes = (0..KEYS_PER_COMMIT)
            .map(|index| json!({"key": format!("{number:04}/{index}"), "value": value}));
        let request = json!({"client_id": "writer", "request_id": self.request_id, "writes": Vec::from_iter(writes)});
        let mut answer = (0, Value::Null);
        wait_until(|| {
            answer = post_json(&self.gateway, "commit", &request);
            !matches!(answer.0, 429 | 503 | 504)
        });
        match answer {
            (200, _) => Ok(()),
            (507, refusal) => Err(refusal),
            other => panic!("unexpected answer {other:?}"),
        }
    }

    /// Adds keys until that is refused for `resource`, and returns that number.
    fn fill_group(&mut self, limit_bytes: usize, resource: &str) -> usize {
        let mut numbers = 0..limit_bytes / (KEYS_PER_COMMIT * VALUE_BYTES);
        let (number, refusal) = numbers
            .find_map(|number| Some((number, self.write_keys(number, true).err()?)))
            .expect("the group refuses growth below its limit");
        assert!(refusal.to_string().contains(resource), "{refusal}");
        assert!(
            number * KEYS_PER_COMMIT * VALUE_BYTES > limit_bytes / 16,
            "refused at {number}"
        );
        number
    }
}

fn create_topology(setting: Option<(&str, usize)>) -> toml::Table {
    let mut topology = load_topology("single");
    let settings = setting.map(|(name, byte_count)| (name.to_owned(), (byte_count as i64).into()));
    topology["group"][0]
        .as_table_mut()
        .unwrap()
        .insert("runtime".into(), toml::Table::from_iter(settings).into());
    topology.insert(
        "parameters".into(),
        toml::toml!(min_retained_bytes = 1048576).into(),
    );
    topology
}

fn verify_full_group(resource: &str, limit_bytes: usize) {
    let setting = format!("{resource}_limit_bytes");
    let cluster = Cluster::start_topology(create_topology(Some((&setting, limit_bytes))));
    let list_processes = || {
        let status: Value =
            serde_json::from_str(&cluster.run_pavane(&["status", "--wait", "--json"])).unwrap();
        Vec::from_iter(
            status["nodes"]
                .as_array()
                .unwrap()
                .iter()
                .map(|node| node["pid"].as_u64().unwrap()),
        )
    };
    let (processes, gateway) = (list_processes(), cluster.list_gateways().remove(0));
    let mut writer = Writer {
        gateway,
        request_id: 0,
    };
    let count = writer.fill_group(limit_bytes, resource);
    wait_until(|| {
        (cluster.run_pavane(&["status", "--wait"])).contains(&format!("is short of {resource}"))
    });

    let response = call_gateway(
        &writer.gateway,
        "read",
        &json!({"keys": ["0000/0", format!("{count:04}/0")]}),
    );
    assert_eq!(
        response["items"][0]["value"].as_str().map(str::len),
        Some(VALUE_BYTES)
    );
    assert_eq!(response["items"][1]["value"], Value::Null);
    for number in 0..count {
        writer.write_keys(number, false).unwrap();
    }
    wait_until(|| writer.write_keys(count, true).is_ok());
    assert_eq!(list_processes(), processes);
}

#[test]
fn a_group_near_its_memory_limit_refuses_growth_until_keys_are_deleted() {
    verify_full_group("memory", 128 << 20);
}

#[test]
fn a_group_near_its_disk_limit_refuses_growth_until_keys_are_deleted() {
    verify_full_group("disk", 32 << 20);
}

#[tokio::test]
async fn a_refusal_is_not_the_result_while_a_paused_gateway_has_the_commit() {
    let limit_bytes = 128 << 20;
    let mut topology = create_topology(Some(("memory_limit_bytes", limit_bytes)));
    let mut groups = topology["group"].as_array_mut().unwrap().iter_mut();
    let gateways = groups.find(|group| group["kind"].as_str() == Some("gateway"));
    (gateways.unwrap().as_table_mut().unwrap()).insert("count".into(), 2.into());
    let cluster = Cluster::start_topology(topology);
    let mut gateways = Gateways::load(cluster.get_directory()).unwrap();
    let mut writer = Writer {
        gateway: gateways.addresses.pop().unwrap(),
        request_id: 0,
    };
    writer.fill_group(limit_bytes, "memory");
    let client = StoreClient::new(gateways).with_timeout(Duration::from_secs(5));
    // The client prefers the given gateway, and discovers the other.
    while client.list_gateways().len() < 2 {
        _ = client.read_keys(vec!["key".into()]).await;
    }
    let writes = Vec::from_iter((0..2 * KEYS_PER_COMMIT).map(|index| Write {
        key: format!("late/{index}").into(),
        value: Some("v".repeat(VALUE_BYTES).into()),
    }));
    cluster.apply_action("pause", &["gateway-0".into()]);
    let result = client.commit_writes(Vec::new(), writes).await;
    cluster.apply_action("resume", &["gateway-0".into()]);
    assert!(
        !matches!(result, Err(StoreError::Permanent(_))),
        "gateway-0 can still commit it: {result:?}"
    );
}

#[test]
fn a_follower_with_a_smaller_disk_stops_growth_until_it_has_more() {
    let limit_bytes = 16 << 20;
    let cluster = Cluster::start_topology(create_topology(None));
    let leader = cluster.wait_for_leader("shard-0");
    let followers = cluster.list_nodes("name", |node| {
        node["kind"] == "shard" && node["name"] != *leader
    });
    cluster.apply_topology(create_topology(Some(("disk_limit_bytes", limit_bytes))));
    cluster.apply_action("restart", &followers[1..]);

    let gateway = cluster.list_gateways().remove(0);
    let mut writer = Writer {
        gateway,
        request_id: 0,
    };
    let count = writer.fill_group(4 * limit_bytes, "disk");
    cluster.apply_topology(create_topology(None));
    cluster.apply_action("restart", &followers[1..]);
    wait_until(|| writer.write_keys(count, true).is_ok());
}
