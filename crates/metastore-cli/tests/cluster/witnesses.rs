//! The commands on a cluster with witnesses.

use crate::backups::{get_backup_path, read_value, write_value};
use crate::support::{Cluster, wait_until};

fn format_topology(witness_count: usize) -> String {
    format!(
        "[[group]]\nkind = 'shard'\nreplicas = 5\nwitnesses = {witness_count}\n\
         [[group]]\nkind = 'sequencer'\nreplicas = 1\n\
         [[group]]\nkind = 'gateway'\n"
    )
}

fn list_replicas(cluster: &Cluster, is_witness: bool) -> Vec<String> {
    cluster.list_nodes("name", |node| {
        node["kind"] == "shard" && node["gauges"]["log_witness_entries"].is_u64() == is_witness
    })
}

#[test]
fn witnesses_are_moved_and_replace_two_full_replicas_and_a_restore_changes_their_number() {
    let cluster = Cluster::start_topology(format_topology(2).parse().unwrap());
    write_value(&cluster, "first");
    let witnesses = list_replicas(&cluster, true);
    cluster.apply_action("move", &witnesses[..1]);
    cluster.wait_for_leader("shard-0");
    assert_eq!(list_replicas(&cluster, true), witnesses);
    // `move` compares this gauge with the logs of the full replicas.
    let has_dropped = |node: &serde_json::Value| node["gauges"]["log_dropped_index"].is_u64();
    wait_until(|| {
        write_value(&cluster, "first");
        cluster.list_nodes("name", has_dropped) == witnesses
    });
    let status = cluster.run_pavane(&["status"]);
    assert_eq!(status.matches(" witness ").count(), 2, "{status}");

    cluster.apply_action("kill", &list_replicas(&cluster, false)[..2]);
    write_value(&cluster, "second");
    let backup_path = get_backup_path(&cluster, "backup");
    cluster.run_pavane(&["backup", &backup_path]);

    let restored = cluster.create_sibling();
    let topology_path = get_backup_path(&cluster, "restored.toml");
    std::fs::write(&topology_path, format_topology(1)).unwrap();
    restored.run_pavane(&["restore", &backup_path, "--topology", &topology_path]);
    restored.run_pavane(&["up"]);
    assert_eq!(read_value(&restored), "second");
    wait_until(|| {
        let names = restored.list_nodes("name", |node| node["gauges"]["log_witness_entries"] == 0);
        names.len() == 1
    });
}
