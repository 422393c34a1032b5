//! The files in `deploy/`.

use super::*;

fn list_metric_names(text: &str) -> BTreeSet<&str> {
    let words = text.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    words.filter(|word| word.starts_with("pavane_")).collect()
}

#[test]
fn alert_rules_and_dashboard_use_only_real_metrics() {
    // Witnesses and full replicas have further gauges.
    let topology = format_topology(&[1, 2, 3], 1, "10m").replacen(
        "replicas = 3",
        "replicas = 3\nwitnesses = 1",
        1,
    );
    let fleet = Fleet::start_topology(&topology, &[1, 2, 3]);
    let scrape_nodes = |nodes: &Value, tls_directory: &str| {
        let nodes = nodes.as_array().unwrap().iter();
        let mut command = Command::new("curl");
        command.current_dir(fleet.operator.get_directory().join(tls_directory));
        command
            .args("-sS --noproxy * --cacert ca.pem --cert client.pem --key client.key".split(' '));
        command.args(
            nodes.map(|node| format!("https://{}/metrics", node["http_address"].as_str().unwrap())),
        );
        expect_success(command.output().unwrap())
    };
    let [rules, dashboard] = ["alerts.yml", "dashboard.json"].map(|name| {
        fs::read_to_string(format!(
            "{}/../../deploy/{name}",
            env!("CARGO_MANIFEST_DIR")
        ))
        .unwrap()
    });
    serde_json::from_str::<Value>(&dashboard).unwrap();
    let mut used_names = &list_metric_names(&rules) | &list_metric_names(&dashboard);
    // These exist only during a shortage.
    assert!(
        used_names.remove("pavane_memory_shortage") && used_names.remove("pavane_disk_shortage")
    );
    assert!(used_names.len() > 20, "{used_names:?}");
    let status = fleet.query_status();
    expect_success(
        fleet
            .operator
            .create_metastore_command(&["scan"])
            .output()
            .unwrap(),
    );
    let mut last_missing = String::new();
    wait_until(|| {
        let metrics = scrape_nodes(&status["nodes"], "tls")
            + &scrape_nodes(&status["controller"]["nodes"], "control/tls");
        let missing = &used_names - &list_metric_names(&metrics);
        if std::mem::replace(&mut last_missing, format!("{missing:?}")) != last_missing {
            eprintln!("no node exports {last_missing}");
        }
        missing.is_empty()
    });
}
