//! No mistake of a client gets a wrong answer, or affects another client.

use metastore_client::{Gateways, StoreClient, StoreError};
use serde_json::{Value, json};

use crate::support::{
    Cluster, TIMEOUT, call_gateway, list_keys_by_shard, load_topology, post_json,
};

const MICROSECONDS: u64 = 1_800_000_000_000_000;
const HOUR_US: u64 = 3_600_000_000;

fn create_commit(client_id: &str, request_id: u64, writes: &[(&str, &str)]) -> Value {
    let writes = writes
        .iter()
        .map(|(key, value)| json!({"key": key, "value": value}));
    json!({"client_id": client_id, "request_id": request_id, "writes": Vec::from_iter(writes)})
}

#[test]
fn reused_ids_are_never_acknowledged_without_effect() {
    let cluster = Cluster::start("small");
    let gateways = cluster.list_gateways();
    let keys = list_keys_by_shard("key");
    let key_sets: [&[usize]; 5] = [&[0], &[1], &[0, 1], &[1, 2], &[3, 2, 1, 0]];
    let mut request_id = 0;
    for first_keys in key_sets {
        for second_keys in key_sets {
            request_id += 1;
            let create_request = |indices: &[usize], value: &str| {
                let writes = indices.iter().map(|&index| (&*keys[index], value));
                create_commit("a", request_id, &Vec::from_iter(writes))
            };
            let mut first = create_request(first_keys, "first");
            let outcome = call_gateway(&gateways[0], "commit", &first);

            let value = request_id.to_string();
            let (status, response) =
                post_json(&gateways[1], "commit", create_request(second_keys, &value));
            assert!([200, 400].contains(&status), "{response}");
            let items = call_gateway(&gateways[0], "read", &json!({"keys": keys}));
            for &index in second_keys {
                assert_eq!(
                    items["items"][index]["value"] == value,
                    status == 200,
                    "{response}"
                );
            }

            first["writes"].as_array_mut().unwrap().reverse();
            assert_eq!(call_gateway(&gateways[1], "commit", &first), outcome);
        }
    }

    let mut request = json!({"client_id": "b", "request_id": 1, "name": "disk", "holder": "x", "ttl_ms": 600_000});
    let grant = call_gateway(&gateways[0], "acquire_lease", &request);
    assert_eq!(call_gateway(&gateways[1], "acquire_lease", &request), grant);
    request["holder"] = "y".into();
    assert_eq!(post_json(&gateways[1], "acquire_lease", request).0, 400);
}

#[tokio::test]
async fn node_of_another_kind_at_a_gateways_address_fails_no_request() {
    let cluster = Cluster::start("single");
    let gateways = Gateways::load(cluster.get_directory()).unwrap();
    let others = cluster.list_nodes("http_address", |node| node["kind"] != "gateway");
    let read_key = async |addresses| {
        let config = gateways.config.clone();
        let client = StoreClient::new(Gateways { addresses, config }).with_timeout(TIMEOUT);
        client.read_keys(vec!["key".into()]).await
    };
    for _ in 0..20 {
        let addresses = [&others[..], &gateways.addresses[..1]].concat();
        read_key(addresses).await.unwrap();
    }
    let result = read_key(others).await;
    assert!(
        matches!(result, Err(StoreError::Permanent(_))),
        "{result:?}"
    );
}

#[test]
fn request_ids_of_forgotten_clients_refuse_no_other_request() {
    let mut topology = load_topology("single");
    let parameters = toml::toml! {
        outcome_window = 4
        idle_client_limit = 4
    };
    topology.insert("parameters".into(), parameters.into());
    let cluster = Cluster::start_topology(topology);
    let gateway = &cluster.list_gateways()[0];
    let mut history = Vec::new();
    for round_index in 0..4 {
        let now_us = MICROSECONDS + round_index;
        let mut ids = vec![
            ("counter".to_owned(), round_index),
            ("clock".to_owned(), now_us),
        ];
        let request_ids = [now_us * 1000, now_us + HOUR_US, u64::MAX, 1000, 1, now_us];
        for (index, request_id) in request_ids.repeat(4).into_iter().enumerate() {
            ids.push((format!("{round_index}-{index}"), request_id));
        }
        for (client_id, request_id) in ids {
            let commit = create_commit(&client_id, request_id, &[("key", "value")]);
            let outcome = call_gateway(gateway, "commit", &commit);
            assert_eq!(outcome["position"], history.len() + 1);
            history.push((commit, outcome));
        }
    }
    for (commit, outcome) in &history {
        let (status, response) = post_json(gateway, "commit", commit);
        assert!(
            status == 410 || response == *outcome,
            "{commit}: {response}"
        );
    }

    let request_ids = [MICROSECONDS + HOUR_US]
        .into_iter()
        .chain(MICROSECONDS..MICROSECONDS + 4);
    for (request_id, position) in request_ids.zip(history.len() + 1..) {
        let commit = create_commit("ahead", request_id, &[("key", "value")]);
        assert_eq!(
            call_gateway(gateway, "commit", &commit)["position"],
            position
        );
    }
}

#[test]
fn missing_misspelled_and_repeated_fields_are_refused() {
    let cluster = Cluster::start("single");
    let gateway = &cluster.list_gateways()[0];
    for fields in [
        r#""conditions": [{"key": "!lease/a"}], "writes": []"#,
        r#""conditions": [{"key": "a", "version": null, "token": 1}], "writes": []"#,
        r#""conditions": [{"key": "a", "version": 1, "version": null}], "writes": []"#,
        r#""conditions": [{"key": "a", "version": 1}], "conditions": [], "writes": []"#,
        r#""condition": [{"key": "a", "version": 1}], "writes": []"#,
        r#""conditions": null, "writes": []"#,
        r#""conditions": [null], "writes": []"#,
        r#""conditions": [["a"]], "writes": []"#,
        r#""conditions": []"#,
        r#""writes": [{"key": "a"}]"#,
    ] {
        let body = format!(r#"{{"client_id": "a", "request_id": 1, {fields}}}"#);
        assert_eq!(post_json(gateway, "commit", &body).0, 400, "{body}");
    }
    for (procedure, body) in [
        ("renew_lease", json!({"name": "a"})),
        (
            "release_lease",
            json!({"client_id": "a", "request_id": 1, "name": "a", "token": null}),
        ),
        ("scan", json!({"prefx": "a", "limit": 1})),
    ] {
        assert_eq!(post_json(gateway, procedure, &body).0, 400, "{body}");
    }
}

#[test]
fn request_ids_that_a_double_would_round_are_strings() {
    let cluster = Cluster::start("single");
    let gateway = &cluster.list_gateways()[0];
    for (request_id, expected) in [
        ((1 << 53) - 1, json!(9_007_199_254_740_991_u64)),
        ((1 << 53) + 1, json!("9007199254740993")),
    ] {
        let mut commit = create_commit("a", request_id, &[("key", "value")]);
        let outcome = call_gateway(gateway, "commit", &commit);
        let log = call_gateway(
            gateway,
            "read_log",
            &json!({"from": outcome["position"], "limit": 1}),
        );
        assert_eq!(log["entries"][0]["request_id"], expected);
        commit["request_id"] = expected;
        assert_eq!(call_gateway(gateway, "commit", &commit), outcome);
    }
}

#[test]
fn requests_to_storage_nodes_fail_unless_all_answer() {
    let cluster = Cluster::start("small");
    let gateway = &cluster.list_gateways()[0];
    let nodes = cluster.list_nodes("name", |node| node["kind"] == "storage");
    let assignment = json!({"names": nodes, "ttl_ms": 600_000});
    cluster.apply_action("kill", &nodes[..1]);
    std::thread::scope(|scope| {
        for (procedure, body, expected) in [
            ("assign_leases", assignment.clone(), 504),
            ("release_assigned_leases", json!({}), 504),
            ("get_holder_statistics", json!({}), 503),
        ] {
            scope.spawn(move || {
                let (status, response) = post_json(gateway, procedure, body);
                assert_eq!(status, expected, "{procedure}: {response}");
                assert!(response.to_string().contains("1 of "), "{response}");
            });
        }
    });
    cluster.apply_action("start", &nodes[..1]);
    cluster.run_pavane(&["status", "--wait"]);
    assert_eq!(
        call_gateway(gateway, "assign_leases", &assignment)["node_count"],
        nodes.len()
    );
}

#[test]
fn timeout_names_a_stopped_shard_beside_a_stopped_gateway() {
    let cluster = Cluster::start("small");
    let is_stopped = |node: &Value| node["group"] == "shard-0" || node["name"] == "gateway-0";
    cluster.apply_action("kill", &cluster.list_nodes("name", is_stopped));
    let arguments = ["get", &list_keys_by_shard("key")[0], "--timeout", "2"];
    let deadline = std::time::Instant::now() + TIMEOUT;
    loop {
        let output = cluster
            .create_metastore_command(&arguments)
            .output()
            .unwrap();
        let error = String::from_utf8(output.stderr).unwrap();
        if error.contains("the store reports: no answer from shard-0") {
            break;
        }
        assert!(std::time::Instant::now() < deadline, "{error}");
    }
}
