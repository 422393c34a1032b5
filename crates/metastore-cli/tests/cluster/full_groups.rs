//! A group that approaches the end of its memory or disk.

use std::ops::Range;
use std::process::Command;
use std::time::{Duration, Instant};

use metastore_api::Write;
use metastore_client::{Gateways, StoreClient, StoreError};
use serde_json::{Value, json};

use crate::support::{Cluster, call_gateway, expect_success, load_topology, post_json, wait_until};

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

/// Writes incompressible values, so that the log grows by their size.
struct RandomWriter {
    client: StoreClient,
    state: u64,
}

impl RandomWriter {
    /// Returns false if the group is full.
    async fn write_keys(&mut self, numbers: Range<usize>, value_bytes: Option<usize>) -> bool {
        let mut generate_bytes = || {
            self.state = (self.state.wrapping_mul(6364136223846793005)).wrapping_add(1);
            ((self.state >> 32) as u32).to_le_bytes()
        };
        let writes = numbers.map(|number| Write {
            key: format!("{number:05}").into(),
            value: value_bytes.map(|length| {
                Vec::from_iter((0..length / 4).flat_map(|_| generate_bytes())).into()
            }),
        });
        match (self.client.commit_writes(Vec::new(), writes.collect())).await {
            Ok(_) => true,
            Err(error) if error.to_string().contains("is short of") => false,
            Err(error) => panic!("{error}"),
        }
    }

    async fn write_group(&mut self, index: usize) -> bool {
        let numbers = index * KEYS_PER_COMMIT..(index + 1) * KEYS_PER_COMMIT;
        self.write_keys(numbers, Some(VALUE_BYTES)).await
    }
}

/// Starts a group in which all replicas, or only one follower, have `limit_bytes` of `resource`.
fn start_limited_group(
    resource: &str,
    limit_bytes: usize,
    retained_bytes: usize,
    is_equal: bool,
) -> (Cluster, RandomWriter) {
    let setting = format!("{resource}_limit_bytes");
    let create_limited = |is_limited: bool| {
        let mut topology = create_topology(is_limited.then_some((&setting, limit_bytes)));
        topology["parameters"]["min_retained_bytes"] = (retained_bytes as i64).into();
        topology
    };
    let cluster = Cluster::start_topology(create_limited(is_equal));
    if !is_equal {
        let leader = cluster.wait_for_leader("shard-0");
        let followers = cluster.list_nodes("name", |node| {
            node["kind"] == "shard" && node["name"] != *leader
        });
        cluster.apply_topology(create_limited(true));
        cluster.apply_action("restart", &followers[1..]);
    }
    let client = cluster.create_client();
    (cluster, RandomWriter { client, state: 1 })
}

/// Fills a group, overwrites its keys, and deletes them. It must then take half of them again.
async fn verify_end_of_shortage(resource: &str, is_equal: bool, has_failover: bool) {
    let (limit_bytes, retained_bytes) = match resource {
        "memory" => (128 << 20, 16 << 20),
        _ => (32 << 20, 8 << 20),
    };
    let (cluster, mut writer) =
        start_limited_group(resource, limit_bytes, retained_bytes, is_equal);
    let max_count = limit_bytes / (KEYS_PER_COMMIT * VALUE_BYTES);
    let mut count = 0;
    while writer.write_group(count).await {
        count += 1;
        assert!(count < 2 * max_count, "the group refuses no growth");
    }
    assert!(count > max_count / 16, "refused at {count}");
    for index in 0..max_count.min(200) {
        writer.write_group(index % count).await;
    }
    assert!(writer.write_keys(0..count * KEYS_PER_COMMIT, None).await);
    if has_failover {
        let leader = [cluster.wait_for_leader("shard-0")];
        cluster.apply_action("pause", &leader);
        assert!(writer.write_keys(0..1, None).await);
        cluster.apply_action("resume", &leader);
    }
    let deadline = Instant::now() + Duration::from_secs(60);
    for index in 0..count / 2 {
        while !writer.write_group(index).await {
            assert!(
                Instant::now() < deadline,
                "the emptied group refuses commit {index} of {count}"
            );
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }
}

macro_rules! define_shortage_tests {
    ($($name:ident: $resource:literal, is_equal: $is_equal:literal, has_failover: $has_failover:literal;)*) => {$(
        #[tokio::test]
        async fn $name() {
            verify_end_of_shortage($resource, $is_equal, $has_failover).await;
        }
    )*};
}

define_shortage_tests! {
    deletions_end_a_shortage_of_equal_disks: "disk", is_equal: true, has_failover: false;
    deletions_end_a_shortage_of_equal_disks_across_a_failover: "disk", is_equal: true, has_failover: true;
    deletions_end_a_shortage_of_one_disk: "disk", is_equal: false, has_failover: false;
    deletions_end_a_shortage_of_one_disk_across_a_failover: "disk", is_equal: false, has_failover: true;
    deletions_end_a_shortage_of_equal_memory: "memory", is_equal: true, has_failover: false;
    deletions_end_a_shortage_of_equal_memory_across_a_failover: "memory", is_equal: true, has_failover: true;
    deletions_end_a_shortage_of_one_memory: "memory", is_equal: false, has_failover: false;
    deletions_end_a_shortage_of_one_memory_across_a_failover: "memory", is_equal: false, has_failover: true;
}

/// A file system in memory, which is unmounted on drop.
struct SmallDisk(std::path::PathBuf);

impl Drop for SmallDisk {
    fn drop(&mut self) {
        _ = Command::new("umount").arg("--lazy").arg(&self.0).output();
    }
}

/// Overwrites more than the disk of a stopped follower takes. Returns that disk, the follower and the leader.
async fn overflow_stopped_follower(
    cluster: &Cluster,
    is_rejoined: bool,
) -> (SmallDisk, String, String) {
    const KEY_GROUP_COUNT: usize = 160;
    let leader = cluster.wait_for_leader("shard-0");
    let followers = cluster.list_nodes("name", |node| {
        node["kind"] == "shard" && node["name"] != *leader
    });
    cluster.apply_action("kill", &followers[..1]);
    let disk = SmallDisk(cluster.get_directory().join("nodes").join(&followers[0]));
    let mut command = Command::new("mount");
    command.args(["-t", "tmpfs", "-o", "size=200m,mode=700", "tmpfs"]);
    expect_success(command.arg(&disk.0).output().unwrap());
    let mut writer = RandomWriter {
        client: cluster.create_client(),
        state: 1,
    };
    if is_rejoined {
        for index in 0..KEY_GROUP_COUNT {
            assert!(writer.write_group(index).await);
        }
        cluster.run_pavane(&["up"]);
        cluster.apply_action("kill", &followers[..1]);
        // Its report counts for 5 s.
        tokio::time::sleep(Duration::from_secs(6)).await;
    }
    for index in 0..8 * KEY_GROUP_COUNT {
        assert!(writer.write_group(index % KEY_GROUP_COUNT).await);
    }
    (disk, followers[0].clone(), leader)
}

async fn verify_short_catch_up(is_rejoined: bool) {
    let cluster = Cluster::start_topology(create_topology(None));
    let (_disk, follower, leader) = overflow_stopped_follower(&cluster, is_rejoined).await;
    cluster.apply_action("start", &[follower]);
    cluster.run_pavane(&["status", "--wait", "--timeout", "120"]);
    cluster.apply_action("kill", &[leader]);
    let mut writer = RandomWriter {
        client: cluster.create_client(),
        state: 1,
    };
    assert!(writer.write_keys(0..1, None).await);
}

#[tokio::test]
#[ignore = "needs root"]
async fn follower_with_a_smaller_disk_skips_the_overwrites_that_do_not_fit_as_root() {
    verify_short_catch_up(true).await;
}

#[tokio::test]
#[ignore = "needs root"]
async fn follower_with_a_smaller_disk_and_no_log_skips_the_overwrites_as_root() {
    verify_short_catch_up(false).await;
}

/// An open bug. Only a new checkpoint would fit, and the group cannot commit one without that follower.
#[tokio::test]
#[ignore = "needs root"]
#[should_panic(expected = "the majority answers no read")]
async fn follower_with_a_smaller_disk_completes_a_majority_after_overwrites_as_root() {
    let cluster = Cluster::start_topology(create_topology(None));
    let (disk, follower, leader) = overflow_stopped_follower(&cluster, true).await;
    cluster.apply_action("kill", &[leader]);
    cluster.apply_action("start", &[follower]);
    let client = cluster
        .create_client()
        .with_timeout(Duration::from_secs(15));
    let result = client.read_keys(vec!["absent".into()]).await;
    // A panic would keep its directory.
    drop((disk, cluster));
    result.expect("the majority answers no read");
}

#[tokio::test]
async fn overwrites_stop_before_the_global_log_exceeds_the_memory_limit() {
    let limit_bytes = 96 << 20;
    let (_cluster, mut writer) = start_limited_group("memory", limit_bytes, 1 << 30, true);
    let mut written_bytes = 0;
    while writer.write_group(0).await {
        written_bytes += KEYS_PER_COMMIT * VALUE_BYTES;
        assert!(written_bytes < limit_bytes, "no overwrite is refused");
    }
}

/// An open bug. The end of the global log is promised, and alone exceeds the limit.
#[tokio::test]
#[should_panic(expected = "the emptied group stays full")]
async fn emptied_group_takes_a_key_although_its_retained_log_exceeds_the_limit() {
    let (cluster, mut writer) = start_limited_group("disk", 16 << 20, 1 << 30, true);
    while writer.write_group(0).await {}
    assert!(writer.write_keys(0..KEYS_PER_COMMIT, None).await);
    // Each write that a checkpoint has made room for extends that log.
    let mut last_commit_time = Instant::now();
    for _ in 0..(64 << 20) / (KEYS_PER_COMMIT * VALUE_BYTES) {
        while !writer.write_group(0).await {
            if last_commit_time.elapsed() > Duration::from_secs(3) {
                // A panic would keep its directory.
                drop(cluster);
                panic!("the emptied group stays full");
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        last_commit_time = Instant::now();
        assert!(writer.write_keys(0..KEYS_PER_COMMIT, None).await);
    }
}

/// Returns the peak resident memory of each shard replica.
fn list_peak_bytes(cluster: &Cluster) -> Vec<usize> {
    let status: Value =
        serde_json::from_str(&cluster.run_pavane(&["status", "--wait", "--json"])).unwrap();
    let nodes = (status["nodes"].as_array().unwrap().iter()).filter(|node| node["kind"] == "shard");
    let read_peak_bytes = |node: &Value| {
        let text = std::fs::read_to_string(format!("/proc/{}/status", node["pid"])).unwrap();
        let line = text
            .lines()
            .find(|line| line.starts_with("VmHWM:"))
            .unwrap();
        line.split_whitespace()
            .nth(1)
            .unwrap()
            .parse::<usize>()
            .unwrap()
            << 10
    };
    Vec::from_iter(nodes.map(read_peak_bytes))
}

#[tokio::test]
async fn one_commit_deletes_large_values_without_copying_them_all() {
    const KEY_COUNT: usize = 1280;
    const LARGE_BYTES: usize = 256 << 10;
    let cluster = Cluster::start_topology(create_topology(None));
    let client = cluster.create_client();
    let create_writes = |numbers: Range<usize>, value: Option<&[u8]>| {
        Vec::from_iter(numbers.map(|number| Write {
            key: number.to_string().into(),
            value: value.map(|value| value.to_vec().into()),
        }))
    };
    for start in (0..KEY_COUNT).step_by(4) {
        let writes = create_writes(start..start + 4, Some(&[1; LARGE_BYTES]));
        client.commit_writes(Vec::new(), writes).await.unwrap();
    }
    let first_peaks = list_peak_bytes(&cluster);
    let writes = create_writes(0..KEY_COUNT, None);
    client.commit_writes(Vec::new(), writes).await.unwrap();
    let items = client
        .read_keys(vec!["0".into(), (KEY_COUNT - 1).to_string().into()])
        .await;
    assert!(items.unwrap().iter().all(|item| item.value.is_none()));
    for (first, last) in first_peaks.into_iter().zip(list_peak_bytes(&cluster)) {
        assert!(
            last < first + KEY_COUNT * LARGE_BYTES / 2,
            "the peak memory grew from {first} to {last} bytes"
        );
    }
}

#[test]
fn a_limit_under_which_an_empty_replica_is_full_is_refused() {
    let cluster = Cluster::create_empty();
    for setting in [
        ("memory_limit_bytes", 0),
        ("memory_limit_bytes", 4096),
        ("disk_limit_bytes", 0),
    ] {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, create_topology(Some(setting)).to_string()).unwrap();
        let path = file.path().to_str().unwrap();
        let arguments = [
            "init",
            "--topology",
            path,
            "--executables",
            &crate::support::EXECUTABLE_DIRECTORY,
        ];
        let output = cluster.create_pavane_command(&arguments).output().unwrap();
        let (text, expected) = (
            String::from_utf8_lossy(&output.stderr),
            format!("`{}` is {}, but must be at least", setting.0, setting.1),
        );
        assert!(
            !output.status.success() && text.contains(&expected),
            "{text}"
        );
    }
}
