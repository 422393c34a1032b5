//! The HTTP/JSON API, as curl uses it.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use crate::support::{
    Cluster, call_gateway, exchange_http, list_keys_by_shard, post_json, wait_until,
};

#[test]
fn writes_and_transactions_form_one_gapless_log() {
    let cluster = Cluster::start("small");
    let gateways = cluster.list_gateways();
    let call = |gateway_index: usize, procedure, body: &Value| {
        call_gateway(&gateways[gateway_index], procedure, body)
    };
    let [first, second, third, fourth] = list_keys_by_shard("key");
    let build_commit = |request_id: u64, conditions, writes| json!({"client_id": "a", "request_id": request_id, "conditions": conditions, "writes": writes});

    let put = build_commit(1, json!([]), json!([{"key": first, "value": "1"}]));
    let put_response = call(0, "commit", &put);
    assert_eq!(
        (&put_response["status"], &put_response["position"]),
        (&json!("committed"), &json!(1))
    );
    let items = call(1, "read", &json!({"keys": [first, second]}));
    let version = &put_response["version"];
    assert_eq!(
        items,
        json!({"items": [{"key": first, "value": "1", "version": version}, {"key": second, "value": null, "version": null}]})
    );

    let conditions = json!([{"key": first, "version": version}, {"key": fourth, "version": null}]);
    let writes = json!([{"key": third, "value": "ü\"\n"}, {"key": first, "value": null}, {"key": second, "value": ""}]);
    let transaction = build_commit(2, conditions.clone(), writes);
    let transaction_response = call(1, "commit", &transaction);
    assert_eq!(transaction_response["position"], 2);
    let stale = build_commit(3, conditions, json!([{"key": fourth, "value": "never"}]));
    assert_eq!(call(0, "commit", &stale), json!({"status": "conflict"}));

    // A retry at the other gateway has the same result, although its conditions no longer hold.
    assert_eq!(call(1, "commit", &put), put_response);
    assert_eq!(call(0, "commit", &transaction), transaction_response);

    let items = call(0, "read", &json!({"keys": [first, second, third, fourth]}));
    let values: Vec<_> = items["items"]
        .as_array()
        .unwrap()
        .iter()
        .map(|item| item["value"].as_str())
        .collect();
    assert_eq!(values, [None, Some(""), Some("ü\"\n"), None]);

    let log = call(1, "read_log", &json!({"from": 1, "limit": 1000}));
    let entries = log["entries"].as_array().unwrap();
    assert_eq!(entries.len(), 2, "{log}");
    for (index, (entry, request)) in entries.iter().zip([put, transaction]).enumerate() {
        assert_eq!(entry["position"], index + 1);
        for field in ["client_id", "request_id", "writes"] {
            assert_eq!(entry[field], request[field], "{field} of {entry}");
        }
    }

    let long_key = json!({"keys": ["k".repeat(2000)]}).to_string();
    let build_invalid = |writes: Vec<Value>| build_commit(4, json!([]), writes.into()).to_string();
    let build_write = |value_bytes| json!({"key": "k", "value": "v".repeat(value_bytes)});
    let long_value = build_invalid(vec![build_write((1 << 20) + 1)]);
    let long_commit = build_invalid(vec![build_write(1 << 20); 4]);
    let wide_commit = build_invalid(vec![build_write(0); 10_001]);
    for (procedure, body) in [
        ("commit", long_value.as_str()),
        ("commit", &long_commit),
        ("commit", &wide_commit),
        ("commit", "{"),
        ("commit", "{}"),
        ("read", &long_key),
        ("read_log", r#"{"from": 0, "limit": 1}"#),
    ] {
        let (status, response) = post_json(&gateways[0], procedure, body);
        assert_eq!(status, 400, "{procedure}: {response}");
    }
    assert_eq!(
        call(0, "read_log", &json!({"from": 3, "limit": 10}))["entries"],
        json!([])
    );
}

#[test]
fn stages_of_commits_are_in_the_header_and_the_metrics() {
    let cluster = Cluster::start("single");
    let gateway = &cluster.list_gateways()[0];
    let commit = |request_id: u64, headers: &str| {
        let body = json!({"client_id": "a", "request_id": request_id, "writes": [{"key": "k", "value": "v"}]});
        let head = format!("POST /v1/commit HTTP/1.1{headers}");
        exchange_http(gateway, &head, &body.to_string())
    };
    let response = commit(1, "\r\nPrefer: wait=5, Server-Timing");
    let mut lines = response.lines();
    let timing = lines.find_map(|line| line.strip_prefix("Server-Timing: "));
    let durations_ms: BTreeMap<_, f64> = (timing.expect(&response).split(", "))
        .map(|metric| metric.split_once(";dur=").unwrap())
        .map(|(name, value)| (name, value.parse().unwrap()))
        .collect();
    for stage in ["queue", "batch", "shard", "cut"] {
        assert!(durations_ms.contains_key(stage), "{response}");
    }
    let excess_ms = durations_ms.values().sum::<f64>() - 2.0 * durations_ms["total"];
    assert!(excess_ms.abs() < 0.01, "{response}");

    let mut request_ids = 2..;
    wait_until(|| {
        let response = commit(request_ids.next().unwrap(), "");
        assert!(!response.contains("Server-Timing"), "{response}");
        let metrics = exchange_http(gateway, "GET /metrics HTTP/1.1", "");
        metrics.contains(r#"pavane_stage_seconds_count{procedure="commit",stage="shard"}"#)
    });
}
