//! `metastore bench` on the shipped workloads, at sizes that fit a debug build on two cores.

use std::net::TcpListener;
use std::process::{Child, Stdio};

use metastore_api::LEASE_PREFIX;
use metastore_client::Gateways;
use pavane::runtime::client::{Client, Partition};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::rollback::{create_snapshot, roll_back_replicas};
use crate::support::{
    Cluster, call_gateway, expect_success, get_protocol_path, list_keys_by_shard, wait_until,
};

fn spawn_bench(cluster: &Cluster, workload_path: &str, arguments: &str) -> Child {
    let mut command = cluster.create_metastore_command(&[
        "bench",
        "--json",
        "--read-back",
        "--key-count",
        "2000",
        "--workload",
        workload_path,
    ]);
    command
        .args(arguments.split(' '))
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap()
}

/// Returns the report of a run that acknowledged commits and verified all of its answers.
#[track_caller]
fn wait_for_report(bench: Child) -> Value {
    let output = bench.wait_with_output().unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stderr), "");
    let report: Value = serde_json::from_str(&expect_success(output)).unwrap();
    assert!(
        report["violation_count"] == 0 && report["unverified_count"] == 0,
        "{report:#}"
    );
    // A dedicated coordinator offers no load, so its `rate` is 0.
    assert_eq!(
        report["commits"]["success_count"].as_u64() > Some(0),
        report["rate"] != 0.0 || report["share"]["process_index"] != 0,
        "{report:#}"
    );
    report
}

#[test]
fn put_workload_verifies_and_saves_its_history() {
    let cluster = Cluster::start("single");
    let history_path = cluster.get_directory().join("history.jsonl");
    let arguments = format!(
        "--rate 500 --duration 1 --history={}",
        history_path.display()
    );
    let report = wait_for_report(spawn_bench(
        &cluster,
        &get_protocol_path("workloads/put.toml"),
        &arguments,
    ));
    assert!(
        report["commits_per_second"].is_f64() && report["commit_p99_ms"].is_f64(),
        "{report:#}"
    );
    let history = std::fs::read_to_string(history_path).unwrap();
    let lines = history
        .lines()
        .map(|line| serde_json::from_str::<Value>(line).unwrap());
    assert_eq!(
        report["commits"]["success_count"],
        lines.filter(|line| line["status"] == "committed").count()
    );
}

#[test]
fn several_processes_share_the_reference_mix_and_one_log_reader() {
    let cluster = Cluster::start("small");
    let workload_path = get_protocol_path("workloads/small.toml");
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    drop(listener);
    // Process 1 outlasts its source, and process 2 overwrites the keys and reads the log itself.
    let benches = [
        format!("--process-index 0 --duration 2 --serve-log {address}"),
        format!("--process-index 1 --duration 2.5 --log-source {address}"),
        "--process-index 2 --duration 2".to_owned(),
    ]
    .map(|arguments| {
        let arguments = format!("--rate 450 --process-count 3 {arguments}");
        spawn_bench(&cluster, &workload_path, &arguments)
    });
    for report in benches.map(wait_for_report) {
        assert!(report["commit_p99_ms"].is_f64(), "{report:#}");
        assert_eq!(report["rate"], 150.0);
    }
}

#[test]
fn coordinated_processes_share_the_preload_and_their_reports_are_pooled() {
    let cluster = Cluster::start("small");
    let workload_path = get_protocol_path("workloads/file-system.toml");
    for option in ["--dedicated-coordinator", "--reuse-keys"] {
        let address = TcpListener::bind("127.0.0.1:0")
            .unwrap()
            .local_addr()
            .unwrap();
        let benches = [0, 1, 2].map(|index| {
            let arguments = format!("--rate 450 --duration 1 --fault 0.5:mark {option} --process-count 3 --process-index {index} --coordinator {address}");
            spawn_bench(&cluster, &workload_path, &arguments)
        });
        let reports = benches.map(wait_for_report);
        let paths = [0, 1, 2].map(|index| {
            let path = cluster.get_directory().join(format!("report-{index}.json"));
            std::fs::write(&path, reports[index].to_string()).unwrap();
            path
        });
        let pool_reports = |paths| {
            cluster
                .create_metastore_command(&["pool", "--json"])
                .args(paths)
                .output()
                .unwrap()
        };
        let pooled: Value =
            serde_json::from_str(&expect_success(pool_reports(&paths[..]))).unwrap();
        let list_values = |pointer| {
            reports
                .iter()
                .filter(|report| report["rate"] != 0.0)
                .map(move |report| report.pointer(pointer).unwrap().as_f64().unwrap())
        };
        for pointer in [
            "/rate",
            "/commits/success_count",
            "/timeline/0/reads/success_count",
        ] {
            assert_eq!(
                pooled.pointer(pointer).unwrap().as_f64(),
                Some(list_values(pointer).sum())
            );
        }
        assert_eq!(
            pooled["commit_max_ms"].as_f64(),
            list_values("/commit_max_ms").reduce(f64::max)
        );
        for pointer in ["/commit_p50_ms", "/timeline/0/commit_latency/p99_ms"] {
            let latency_ms = pooled.pointer(pointer).unwrap().as_f64().unwrap();
            assert!(
                list_values(pointer).any(|other| other <= latency_ms)
                    && list_values(pointer).any(|other| other >= latency_ms)
            );
        }
        assert_eq!(pooled["faults"].as_array().unwrap().len(), 1);
        assert!(pooled["leases"].is_object());
        assert_eq!(pooled["rate"], 450.0);
        assert_eq!(
            reports[0]["commits"]["success_count"] == 0,
            option == "--dedicated-coordinator"
        );
        assert_eq!(pool_reports(&paths[..2]).status.code(), Some(2));
    }
}

#[test]
fn failing_gateway_costs_no_commit() {
    let workload_path = get_protocol_path("workloads/small.toml");
    // The fault outlasts the timeout of the requests that it meets.
    for action in ["partition", "pause", "kill"] {
        let cluster = Cluster::start("small");
        let arguments = format!("--rate 200 --duration 2 --fault 0.5:{action}:gateway-0");
        let report = wait_for_report(spawn_bench(&cluster, &workload_path, &arguments));
        assert_eq!(report["failed_commit_count"], 0, "{action}: {report:#}");
        assert!(
            report["move_count"].as_u64() > Some(0),
            "{action}: {report:#}"
        );
    }
}

#[test]
fn leases_of_a_dead_storage_node_are_reported_as_expired() {
    let cluster = Cluster::start("small");
    let workload_path = get_protocol_path("workloads/file-system.toml");
    let arguments = "--rate 50 --duration 8 --fault 0:kill:storage-0";
    let report = wait_for_report(spawn_bench(&cluster, &workload_path, arguments));
    assert!(
        report["expired_lease_count"].as_u64() > Some(0) && report["lease_error"].is_string(),
        "{report:#}"
    );
}

#[test]
fn scans_of_large_groups_verify() {
    let cluster = Cluster::start("small");
    let original =
        std::fs::read_to_string(get_protocol_path("workloads/file-system.toml")).unwrap();
    let (workload, _faults) = original.split_once("[[faults]]").unwrap();
    let workload_path = cluster.get_directory().join("workload.toml");
    std::fs::write(
        &workload_path,
        workload.replace("group_size = 16", "group_size = 1000"),
    )
    .unwrap();
    let arguments = "--rate 100 --duration 2";
    let report = wait_for_report(spawn_bench(
        &cluster,
        workload_path.to_str().unwrap(),
        arguments,
    ));
    let mut operations = report["operations"].as_array().unwrap().iter();
    let scans = operations.find(|operation| operation["name"] == "list_directory");
    assert!(
        scans.unwrap()["success_count"].as_u64() > Some(0),
        "{report:#}"
    );
}

#[test]
fn every_operation_verifies_while_nodes_fail() {
    let cluster = Cluster::start("small");
    let original =
        std::fs::read_to_string(get_protocol_path("workloads/file-system.toml")).unwrap();
    let mut workload = original
        .split("[[faults]]")
        .next()
        .unwrap()
        .replace("spare_count = 16_000", "spare_count = 500");
    let faults = [
        (0.5, "kill", "leader:shard-1,gateway-0"),
        (1.0, "wipe", "follower:shard-0"),
        (2.0, "start", "*"),
        (3.0, "pause", "sequencer-0-0"),
        (4.5, "resume", "*"),
        (4.5, "partition_inbound", "leader:shard-2"),
        (4.5, "partition_outbound", "leader:shard-3"),
        (6.0, "heal", "*"),
        (6.5, "kill", "*"),
        (6.5, "start", "*"),
    ];
    for (seconds, action, nodes) in faults {
        workload += &format!(
            "[[faults]]\nat_seconds = {seconds:?}\naction = {action:?}\nnodes = {nodes:?}\n"
        );
    }
    let workload_path = cluster.get_directory().join("workload.toml");
    std::fs::write(&workload_path, workload).unwrap();
    let report = wait_for_report(spawn_bench(
        &cluster,
        workload_path.to_str().unwrap(),
        "--rate 100 --duration 9",
    ));
    assert_eq!(
        report["faults"][8]["nodes"].as_array().unwrap().len(),
        cluster.list_nodes("name", |_| true).len()
    );
    assert_eq!(report["faults"][1]["nodes"].as_array().unwrap().len(), 1);
    assert!(
        report["reconnect_count"].as_u64() > Some(0) && report["leases"].is_object(),
        "{report:#}"
    );
    for operation in report["operations"].as_array().unwrap() {
        assert!(operation["success_count"].as_u64() > Some(0), "{operation}");
    }
}

/// Calls `lose_commits` during a run, and requires a report with a violation.
fn expect_reported_loss(cluster: &Cluster, lose_commits: impl FnOnce()) {
    let history_path = cluster.get_directory().join("history.jsonl");
    let arguments = format!(
        "--rate 200 --duration 3 --history={}",
        history_path.display()
    );
    let bench = spawn_bench(
        cluster,
        &get_protocol_path("workloads/put.toml"),
        &arguments,
    );
    wait_until(|| {
        std::fs::read_to_string(&history_path).is_ok_and(|history| history.contains("committed"))
    });
    // The bench is stopped meanwhile, so that it cannot finish before the loss.
    let process_id = Pid::from_child(&bench);
    kill_process(process_id, Signal::STOP).unwrap();
    lose_commits();
    kill_process(process_id, Signal::CONT).unwrap();

    let output = bench.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(report["violation_count"].as_u64() > Some(0), "{report:#}");
}

#[test]
fn loss_of_all_disks_is_reported() {
    let cluster = Cluster::start("single");
    expect_reported_loss(&cluster, || {
        let nodes = cluster.list_nodes("name", |_| true);
        cluster.apply_action("kill", &nodes);
        for directory in cluster.list_nodes("data_directory", |node| node["group"].is_string()) {
            std::fs::remove_dir_all(directory).unwrap();
        }
        cluster.run_pavane(&["accept-loss"]);
        cluster.apply_action("start", &nodes);
    });
}

#[test]
fn rollback_that_ends_the_read_back_is_reported() {
    let cluster = Cluster::start("single");
    let replicas = cluster.list_nodes("name", |node| node["group"].is_string());
    create_snapshot(&cluster, &replicas);
    expect_reported_loss(&cluster, || roll_back_replicas(&cluster, &replicas));
}

#[test]
fn leases_that_another_client_has_assigned_are_not_released() {
    let cluster = Cluster::start("small");
    let gateway = &cluster.list_gateways()[0];
    call_gateway(
        gateway,
        "assign_leases",
        &json!({"names": ["disk"], "ttl_ms": 600_000}),
    );
    let get_lease = || call_gateway(gateway, "get_lease", &json!({"name": "disk"}));
    wait_until(|| get_lease().is_object());
    let expected = get_lease();

    let workload_path = get_protocol_path("workloads/file-system.toml");
    let bench = spawn_bench(
        &cluster,
        &workload_path,
        "--rate 10 --duration 1 --fault 0:mark",
    );
    let output = bench.wait_with_output().unwrap();
    assert_eq!(get_lease(), expected);
    assert!(
        String::from_utf8_lossy(&output.stderr).contains("--without-leases"),
        "{output:?}"
    );
}

#[test]
fn wipe_is_refused_while_another_replica_does_not_vote() {
    let cluster = Cluster::start("single");
    cluster.run_pavane(&["kill", "shard-0-1"]);
    let sentinel_path = cluster.get_directory().join("nodes/shard-0-0/sentinel");
    std::fs::write(&sentinel_path, "").unwrap();
    let workload_path = get_protocol_path("workloads/put.toml");
    let mut command = cluster.create_metastore_command(&["bench", "--workload", &workload_path]);
    command.args("--key-count 100 --rate 10 --duration 1 --fault 0:wipe:shard-0-0".split(' '));
    let message = String::from_utf8(command.output().unwrap().stderr).unwrap();
    assert!(
        message.contains("2 of the 3 replicas of shard-0"),
        "{message}"
    );
    assert!(sentinel_path.exists());
}

#[test]
fn wipe_leaves_a_replica_on_its_linked_disk() {
    let disk = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let cluster = Cluster::start("single");
    let link_path = cluster.get_directory().join("nodes/shard-0-0");
    cluster.run_pavane(&["kill", "shard-0-0"]);
    std::fs::rename(&link_path, &disk).unwrap();
    std::os::unix::fs::symlink(&disk, &link_path).unwrap();
    std::fs::write(link_path.join("sentinel"), "").unwrap();
    std::fs::create_dir(link_path.join("lost+found")).unwrap();
    cluster.run_pavane(&["up"]);
    let workload_path = get_protocol_path("workloads/put.toml");
    let mut command = cluster.create_metastore_command(&["bench", "--workload", &workload_path]);
    command.args("--key-count 100 --rate 10 --duration 1 --fault 0:wipe:shard-0-0".split(' '));
    expect_success(command.output().unwrap());
    cluster.run_pavane(&["status", "--wait"]);
    assert!(link_path.is_symlink());
    assert!(!disk.path().join("sentinel").exists());
    assert!(disk.path().join("lost+found").exists());
}

#[test]
fn leases_that_expire_while_the_log_reader_lags_are_reported() {
    let cluster = Cluster::start("small");
    let workload_path = cluster.get_directory().join("workload.toml");
    let workload = r#"
        format_version = 1
        rate = 100
        duration_seconds = 5
        clients = { request_timeout_ms = 500 }
        keys = { count = 1_000 }
        values = { min_bytes = 16, max_bytes = 16 }
        distributions.uniform = { zipf_exponent = 0 }
        leases = { count = 20, ttl_ms = 1_000, handoff_interval_ms = 1_000_000 }
        operations = [{ name = "put", kind = "put", weight = 1, distribution = "uniform" }]
    "#;
    std::fs::write(&workload_path, workload).unwrap();
    let history_path = cluster.get_directory().join("history.jsonl");
    let arguments = format!("--history={}", history_path.display());
    let bench = spawn_bench(&cluster, workload_path.to_str().unwrap(), &arguments);
    wait_until(|| {
        std::fs::read_to_string(&history_path).is_ok_and(|history| history.contains("committed"))
    });
    // The leases expire while the bench is stopped. Its log reader then waits for the paused shard until their release.
    let process_id = Pid::from_child(&bench);
    kill_process(process_id, Signal::STOP).unwrap();
    let gateway = &cluster.list_gateways()[0];
    let key = &list_keys_by_shard("key")[1];
    expect_success(
        (cluster
            .create_metastore_command(&["put", key, "1"])
            .output())
        .unwrap(),
    );
    let storage_nodes = cluster.list_nodes("name", |node| node["kind"] == "storage");
    let count_leases = || {
        let request = json!({"prefix": LEASE_PREFIX, "limit": 100});
        (call_gateway(gateway, "scan", &request)["items"].as_array()).map_or(0, Vec::len)
    };
    cluster.apply_action("pause", &storage_nodes);
    wait_until(|| count_leases() == 0);
    cluster.apply_action("resume", &storage_nodes);
    wait_until(|| count_leases() == 20);
    let shard_nodes = cluster.list_nodes("name", |node| node["group"] == "shard-1");
    cluster.apply_action("pause", &shard_nodes);
    kill_process(process_id, Signal::CONT).unwrap();
    wait_until(|| call_gateway(gateway, "get_holder_statistics", &json!({}))["held_count"] == 0);
    cluster.apply_action("resume", &shard_nodes);

    let output = expect_success(bench.wait_with_output().unwrap());
    let report: Value = serde_json::from_str(&output).unwrap();
    assert!(
        report["expired_lease_count"].as_u64() >= Some(20),
        "{report:#}"
    );
}

#[test]
fn keys_of_an_earlier_run_are_no_violation() {
    let cluster = Cluster::start("single");
    let workload_path = cluster.get_directory().join("workload.toml");
    // The keys of an earlier run follow those of a later one, or lie between them.
    for keys in [
        "group_size = 16",
        "group_size = 12",
        "group_size = 12, min_bytes = 40",
    ] {
        let workload = format!(
            r#"
            format_version = 1
            rate = 50
            duration_seconds = 1
            keys = {{ count = 2_000, {keys} }}
            values = {{ min_bytes = 16, max_bytes = 16 }}
            distributions.uniform = {{ zipf_exponent = 0 }}
            operations = [
                {{ name = "delete", kind = "delete", weight = 1, distribution = "uniform" }},
                {{ name = "scan", kind = "scan", weight = 4, distribution = "uniform" }},
            ]
            "#
        );
        std::fs::write(&workload_path, workload).unwrap();
        wait_for_report(spawn_bench(
            &cluster,
            workload_path.to_str().unwrap(),
            "--seed 1",
        ));
    }
}

#[test]
fn schedule_does_not_undo_the_faults_of_an_operator() {
    let cluster = Cluster::start("small");
    cluster.run_pavane(&["kill", "shard-0-2"]);
    cluster.run_pavane(&["pause", "sequencer-0-2"]);
    let workload_path = get_protocol_path("workloads/put.toml");
    let arguments = "--rate 50 --duration 2 --fault 0:kill:shard-0-2,shard-1-2 --fault 0:pause:sequencer-*-2 \
                     --fault 1:start:* --fault 1:resume:*";
    let report = wait_for_report(spawn_bench(&cluster, &workload_path, arguments));
    let faults = report["faults"].as_array().unwrap();
    assert_eq!(
        Value::from_iter(faults.iter().map(|fault| fault["nodes"].clone())),
        json!([["shard-1-2"], [], ["shard-1-2"], []])
    );
}

#[tokio::test]
async fn schedule_does_not_heal_the_partition_of_an_operator() {
    let cluster = Cluster::start("small");
    let config = Gateways::load(cluster.get_directory()).unwrap().config;
    let addresses = cluster.list_nodes("http_address", |node| node["name"] == "storage-0");
    let client = Client::connect(&config, &addresses[0]).await.unwrap();
    let partition = Partition {
        drop_to: vec!["gateway-0".into()],
        drop_from: Vec::new(),
    };
    client.set_partition(partition).await.unwrap();
    let workload_path = get_protocol_path("workloads/put.toml");
    let arguments = "--rate 50 --duration 2 --fault 0:partition:storage-0 --fault 0:heal:*";
    let report = wait_for_report(spawn_bench(&cluster, &workload_path, arguments));
    assert_eq!(
        report["faults"][1]["nodes"],
        json!([]),
        "the schedule has healed the operator's partition"
    );
}

#[tokio::test]
async fn schedule_does_not_undo_a_kill_or_a_pause_during_the_run() {
    let cluster = Cluster::start("small");
    let workload_path = get_protocol_path("workloads/put.toml");
    let arguments = "--rate 50 --duration 2 --fault 0:pause:storage-1 --fault 0:kill:storage-0,storage-1 \
                     --fault 0:start:* --fault 0:resume:*";
    // The preload, which follows the creation of the schedule, cannot end without this shard.
    let replicas = cluster.list_nodes("name", |node| node["group"] == "shard-3");
    cluster.apply_action("pause", &replicas);
    let bench = spawn_bench(&cluster, &workload_path, arguments);
    let (client, deadline) = (
        cluster.create_client(),
        std::time::Instant::now() + crate::support::TIMEOUT,
    );
    while client.get_log_bounds().await.unwrap().is_empty() {
        assert!(
            std::time::Instant::now() < deadline,
            "the preload has not begun"
        );
    }
    cluster.run_pavane(&["kill", "storage-0"]);
    cluster.run_pavane(&["pause", "storage-1"]);
    cluster.apply_action("resume", &replicas);
    let report = wait_for_report(bench);
    let faults = report["faults"].as_array().unwrap();
    assert_eq!(
        Value::from_iter(faults.iter().map(|fault| fault["nodes"].clone())),
        json!([[], [], [], []])
    );
}
