//! Added and removed groups and gateways.

use super::*;
use crate::shard_moves::run_metastore;

/// The log is short, so that it soon passes the entries of an empty group.
const PARAMETERS: &str = "[parameters]\nbalance_interval = '500ms'\nretained_bytes = 2000\n";

fn format_sizes(machines: &[u8], group_count: usize, gateway_count: usize) -> String {
    let text = format_topology(machines, gateway_count, "10m") + PARAMETERS;
    text.replace(
        "'shard'\ncount = 2",
        &format!("'shard'\ncount = {group_count}"),
    )
}

/// Returns the groups that own a shard, or none during a move.
fn list_owners(cluster: &Cluster) -> BTreeSet<u64> {
    let output = run_metastore(cluster, &["shards", "--json"]);
    let shards = Vec::from_iter(
        output
            .lines()
            .map(|line| serde_json::from_str::<Value>(line).unwrap()),
    );
    let is_settled = shards.iter().all(|shard| shard["running_move"].is_null());
    (shards.iter().filter(|_| is_settled))
        .map(|shard| shard["group"].as_u64().unwrap())
        .collect()
}

fn list_units(fleet: &Fleet) -> String {
    let names = fleet.map_nodes("name").into_keys();
    Vec::from_iter(names.filter(|name| !name.starts_with('s') || name.ends_with("-0"))).join(" ")
}

#[test]
fn groups_and_gateways_are_added_and_removed_under_load() {
    let machines = [1, 2, 3];
    let mut fleet = Fleet::start_topology(&format_sizes(&machines, 2, 2), &machines);
    let put = [
        "put",
        "{retry}",
        "value",
        "--client-id",
        "client",
        "--request-id",
        "1",
    ];
    let (outcome, pid) = (
        run_metastore(&fleet.operator, &put),
        fleet.map_nodes("pid")["shard-0-0"].clone(),
    );
    fleet.run_under_load(|fleet| {
        fleet.apply_topology(&format_sizes(&machines, 3, 2), &[]);
        wait_until(|| list_owners(&fleet.operator).len() == 3);

        let output = fleet.apply_topology(&format_sizes(&machines, 1, 1), &[]);
        for line in [
            "remove shard-2, once it has handed over its data",
            "] Removed gateway-1",
        ] {
            assert!(output.contains(line), "{output}");
        }
        wait_until(|| list_units(fleet) == "gateway-0 sequencer-0-0 shard-0-0");
        wait_until(|| {
            machines
                .iter()
                .map(|&machine| fleet.count_node_directories(machine))
                .sum::<usize>()
                == 10
        });

        // No name is used again.
        fleet.apply_topology(&format_sizes(&machines, 2, 2), &[]);
        assert_eq!(
            list_units(fleet),
            "gateway-0 gateway-2 sequencer-0-0 shard-0-0 shard-3-0"
        );
        wait_until(|| list_owners(&fleet.operator) == [0, 3].into());
    });
    assert_eq!(fleet.map_nodes("pid")["shard-0-0"], pid);
    for arguments in [
        &["restart"][..],
        &["down", "--drain"],
        &["up"],
        &["certificates", "renew"],
    ] {
        fleet.operator.run_pavane(arguments);
    }
    wait_until(|| fleet.query_health() == Some(0));
    let version = outcome.split_whitespace().last();
    assert_eq!(
        run_metastore(&fleet.operator, &put)
            .split_whitespace()
            .last(),
        version
    );
}

#[test]
fn a_group_is_not_added_on_a_machine_that_has_not_joined() {
    let mut fleet = Fleet::start_topology(&format_sizes(&[1, 2, 3], 1, 1), &[1, 2, 3]);
    let [small, large] = [1, 2].map(|group_count| format_sizes(&[1, 2, 3, 4], group_count, 1));
    let expected_text = "would be on machine `m4`, which has not joined";
    expect_refusal(fleet.create_apply_command(&large, &[]), expected_text);
    fleet.apply_topology(&small, &["--no-wait"]);
    expect_refusal(fleet.create_apply_command(&large, &[]), expected_text);

    fleet.start_agent(4);
    fleet.wait_for_status(|status| has_state(status, 4, "alive"));
    fleet.apply_topology(&large, &[]);
    assert!(has_node_on(&fleet.query_status(), 4));
}

#[test]
fn one_machine_changes_its_groups_and_restores_them() {
    let mut fleet = Fleet {
        operator: Cluster::create_empty(),
        agents: BTreeMap::new(),
    };
    let format_local = |group_count, gateway_count| {
        format_sizes(&[], group_count, gateway_count).replace("tls = true", "")
    };
    fleet.apply_topology(
        &format_local(2, 2),
        &["--executables", &EXECUTABLE_DIRECTORY],
    );
    fleet.run_under_load(|fleet| {
        wait_until(|| {
            fleet.apply_topology(&format_local(1, 1), &[]);
            list_units(fleet) == "gateway-0 sequencer-0-0 shard-0-0"
        });
        fleet.apply_topology(&format_local(2, 1), &[]);
        wait_until(|| list_owners(&fleet.operator) == [0, 2].into());
    });
    assert_eq!(
        fs::read_dir(fleet.operator.get_directory().join("nodes"))
            .unwrap()
            .count(),
        10
    );
    let path = fleet.operator.get_directory().join("topology.toml");
    let path = path.to_str().unwrap();
    expect_refusal(
        fleet
            .operator
            .create_pavane_command(&["start", "gateway-1"]),
        "has no node `gateway-1`",
    );

    let keys = run_metastore(&fleet.operator, &["scan", "key-"]);
    let backup_path = crate::backups::get_backup_path(&fleet.operator, "backup");
    fleet.operator.run_pavane(&["backup", &backup_path]);
    for arguments in [
        &["down"][..],
        &["restore", &backup_path, "--topology", path],
        &["up"],
    ] {
        fleet.operator.run_pavane(arguments);
    }
    assert_eq!(
        list_units(&fleet),
        "gateway-0 sequencer-0-0 shard-0-0 shard-2-0"
    );
    assert_eq!(run_metastore(&fleet.operator, &["scan", "key-"]), keys);

    fs::write(path, format_local(1, 1)).unwrap();
    let arguments = [
        "init",
        "--topology",
        path,
        "--executables",
        &EXECUTABLE_DIRECTORY,
    ];
    expect_refusal(
        fleet.operator.create_pavane_command(&arguments),
        "only `pavane cluster apply` removes nodes",
    );
}
