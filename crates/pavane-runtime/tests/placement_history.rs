//! Copies of a manifest that receive different changes.

use std::fs;

use pavane_runtime::config::{ClusterDirectory, Manifest, Topology};
use serde_json::{Value, json};

/// Two groups of three replicas, whose index order is not that of their names, on `machines`. Each is
/// the contents of a `[[machine]]` table.
fn resolve_machines(machines: &[&str], previous: Option<&Manifest>) -> Result<Manifest, String> {
    let text = format!(
        "group = [{{ kind = 'shard', replicas = 3 }}, {{ kind = 'log', replicas = 3 }}]\nmachine = [{{ {} }}]",
        machines.join(" }, { ")
    );
    let topology = Topology::parse(&text, "test.toml".as_ref()).unwrap();
    Manifest::resolve_topology(&topology, previous).map_err(|error| error.to_string())
}

const A: &str = "name = 'a'";
const B: &str = "name = 'b'";
const C: &str = "name = 'c'";
const D: &str = "name = 'd'";

/// Returns a manifest with the machines a to d, of which d has no node.
fn create_with_spare_machine() -> Manifest {
    let initial = resolve_machines(&[A, B, C], None).unwrap();
    resolve_machines(&[A, B, C, D], Some(&initial)).unwrap()
}

fn move_node(manifest: &mut Manifest, name: &str, target: &str) -> Result<(), String> {
    manifest.move_node(manifest.find_node(name).unwrap(), Some(target))
}

fn merge_placements(mut manifest: Manifest, other: &Manifest) -> Manifest {
    manifest.merge_placement(&other.get_placement()).unwrap();
    manifest
}

#[test]
fn move_outranks_the_edits_of_a_manifest_that_has_missed_it() {
    let original = create_with_spare_machine();
    let (mut moved, mut edited) = (original.clone(), original);
    move_node(&mut moved, "shard-0-0", "d").unwrap();
    for machine in [
        "name = 'a', first_port = 8000",
        "name = 'a', first_port = 9000",
    ] {
        edited = resolve_machines(&[machine, B, C, D], Some(&edited)).unwrap();
    }
    assert_eq!(merge_placements(edited, &moved).nodes[0], moved.nodes[0]);
}

#[test]
fn current_topology_changes_no_address_in_a_manifest_with_outdated_machines() {
    let original = resolve_machines(&[A, B, C], None).unwrap();
    let mut current = resolve_machines(&[A, B, C, D], Some(&original)).unwrap();
    let outdated_manifests = [original, current.clone()];
    let machines = [A, B, C, "name = 'd', first_port = 8000"];
    current = resolve_machines(&machines, Some(&current)).unwrap();
    for name in ["log-0-2", "shard-0-2"] {
        move_node(&mut current, name, "d").unwrap();
    }
    for outdated in outdated_manifests {
        let previous = merge_placements(outdated, &current);
        assert_eq!(
            resolve_machines(&machines, Some(&previous)).unwrap().nodes,
            current.nodes
        );
    }
}

#[test]
fn move_uses_the_host_that_the_nodes_of_a_machine_have() {
    let original = create_with_spare_machine();
    let mut current =
        resolve_machines(&[A, B, "name = 'c', host = 'z'", D], Some(&original)).unwrap();
    move_node(&mut current, "shard-0-2", "d").unwrap();
    let mut outdated = merge_placements(original, &current);
    move_node(&mut outdated, "shard-0-0", "c").unwrap();
    assert_eq!(outdated.nodes[0].get_host(), "z");
}

#[test]
fn move_is_refused_until_the_machines_agree_with_the_nodes() {
    let original = create_with_spare_machine();
    for (machine, name) in [
        ("name = 'e', host = 'd'", "e"),
        ("name = 'd', domain = 'z'", "d"),
    ] {
        let machines = [A, B, C, machine];
        let edited = resolve_machines(&machines, Some(&original)).unwrap();
        // Either directory may have made the first move.
        for (mut mover, target, other) in [
            (edited.clone(), name, &original),
            (original.clone(), "d", &edited),
        ] {
            move_node(&mut mover, "shard-0-0", target).unwrap();
            let mut other = merge_placements(other.clone(), &mover);
            let message = other.move_node(1, None).unwrap_err();
            assert!(message.contains("with the current topology"), "{message}");

            // A replica of another group avoids the machine.
            move_node(&mut other.clone(), "log-0-0", "a").unwrap();
            let message = other.move_node(3, None).unwrap_err();
            assert!(message.contains("needs a machine"), "{message}");

            let mut updated = resolve_machines(&machines, Some(&other)).unwrap();
            let message = move_node(&mut updated, "shard-0-1", name).unwrap_err();
            assert!(message.contains("holds no other replica"), "{message}");
            move_node(&mut updated, "shard-0-1", "a").unwrap();
        }
    }
}

#[test]
fn move_separates_nodes_that_share_an_address() {
    let machines = [A, B, C, D];
    let original = create_with_spare_machine();
    let [mut first, mut second] = [original.clone(), original];
    for (manifest, name) in [(&mut first, "shard-0-0"), (&mut second, "log-0-0")] {
        move_node(manifest, name, "d").unwrap();
    }
    let mut merged = merge_placements(first, &second);
    let message = resolve_machines(&machines, Some(&merged)).unwrap_err();
    assert!(
        message.contains("two nodes have the address d:7000"),
        "{message}"
    );
    move_node(&mut merged, "shard-0-1", "a").unwrap();
    move_node(&mut merged, "log-0-0", "a").unwrap();
    resolve_machines(&machines, Some(&merged)).unwrap();
}

#[test]
fn data_moves_of_version_2_are_kept_and_only_an_export_needs_version_4() {
    let temporary = tempfile::tempdir().unwrap();
    let directory = ClusterDirectory::new(temporary.path());
    let save_manifest = |manifest: &Manifest| -> Value {
        directory.save_manifest(manifest).unwrap();
        assert_eq!(&directory.load_manifest().unwrap(), manifest);
        serde_json::from_slice(&fs::read(directory.get_manifest_path()).unwrap()).unwrap()
    };
    let original = resolve_machines(&[A, B, C], None).unwrap();
    let edited = resolve_machines(&["name = 'a', host = 'z'", B, C], Some(&original)).unwrap();
    let mut stored = save_manifest(&edited);
    stored["version"] = 2.into();
    let former_address = json!({"address": "a:7000", "expiry_time_ms": 1});
    stored["nodes_with_moved_data"] = json!(["shard-0-0"]);
    stored["former_addresses"] = json!({"shard-0-0": former_address});
    fs::write(directory.get_manifest_path(), stored.to_string()).unwrap();
    let migrated = save_manifest(&directory.load_manifest().unwrap());
    assert_eq!(migrated["version"], 3);
    let node = &migrated["nodes"][0];
    assert_eq!(node["data_move_generation"], edited.nodes[0].generation);
    assert_eq!(node["is_exported"], Value::Null);
    assert_eq!(node["min_data_generation"], Value::Null);
    let mut exported = edited;
    exported.nodes[0].record_export(&original.nodes[0]);
    assert_eq!(save_manifest(&exported)["version"], 4);
    exported.nodes[0].is_added = true;
    assert_eq!(save_manifest(&exported)["version"], 5);
}

#[test]
fn new_host_outranks_the_changes_that_would_keep_its_former_directory_valid() {
    let original = create_with_spare_machine();
    let edit_machine =
        |machine: &str| resolve_machines(&[machine, B, C, D], Some(&original)).unwrap();
    // The hash of the address must decide nothing.
    for number in 0..20 {
        let edited = edit_machine(&format!("name = 'a', first_port = {}", 8000 + number));
        let mut with_data = edit_machine(&format!("name = 'a', host = 'y{number}'"));
        with_data.nodes[0].record_export(&original.nodes[0]);
        let mut without_data = edit_machine(&format!("name = 'a', host = 'z{number}'"));
        without_data.nodes[0].record_empty_start(&original.nodes[0]);
        for (loser, winner) in [(edited, &with_data), (with_data.clone(), &without_data)] {
            assert_eq!(merge_placements(loser, winner).nodes[0], winner.nodes[0]);
        }
    }
}

#[test]
fn copy_on_a_loopback_machine_gets_other_ports_unless_they_are_fixed() {
    for (first_port, is_kept) in [("", false), (", first_port = 7000", true)] {
        let text = format!(
            "group = [{{ kind = 'a' }}]\nmachine = [{{ name = 'm', host = '127.0.0.2'{first_port} }}]"
        );
        let topology = Topology::parse(&text, "test.toml".as_ref()).unwrap();
        let original = Manifest::resolve_topology(&topology, None).unwrap();
        let copy = original.clone().with_free_ports().unwrap();
        assert_eq!(copy.nodes[0].get_host(), "127.0.0.2");
        assert_eq!(copy.nodes[0].address == original.nodes[0].address, is_kept);
    }
}

#[test]
fn new_volume_of_one_node_holds_no_cluster() {
    let root = tempfile::tempdir().unwrap();
    std::fs::create_dir_all(root.path().join("nodes/a-0/lost+found")).unwrap();
    let directory = pavane_runtime::config::ClusterDirectory::new(root.path());
    assert!(directory.find_manifest().unwrap().is_none());
}

/// An open bug. An edit that release 0.6.0 has made in another directory can give the same entries.
#[test]
#[should_panic(expected = "the node keeps its port")]
fn lower_first_port_applies_to_a_node_that_release_0_6_0_has_moved() {
    let mut previous = create_with_spare_machine();
    move_node(&mut previous, "shard-0-2", "d").unwrap();
    let index = previous.find_node("shard-0-2").unwrap();
    previous.nodes[index].address = "d:7000".to_owned();
    (previous.nodes.iter_mut()).for_each(|node| node.first_port = None);
    let machines = [A, B, C, "name = 'd', first_port = 6999"];
    let updated = resolve_machines(&machines, Some(&previous)).unwrap();
    assert_eq!(
        updated.nodes[index].address, "d:6999",
        "the node keeps its port"
    );
}

#[test]
fn current_topology_changes_no_address_after_the_node_with_the_first_port_has_left() {
    let outdated = create_with_spare_machine();
    let machines = [A, B, "name = 'c', first_port = 8000", D];
    let mut current = resolve_machines(&machines, Some(&outdated)).unwrap();
    move_node(&mut current, "shard-0-2", "d").unwrap();
    let previous = merge_placements(outdated, &current);
    let updated = resolve_machines(&machines, Some(&previous)).unwrap();
    assert_eq!(updated.nodes, current.nodes);
    // The entries of release 0.6.0 have no `first_port`.
    let mut legacy = previous.clone();
    (legacy.nodes.iter_mut()).for_each(|node| node.first_port = None);
    let nodes = resolve_machines(&machines, Some(&legacy)).unwrap().nodes;
    assert_eq!(nodes, legacy.nodes);
    let reverted = resolve_machines(&[A, B, C, D], Some(&updated)).unwrap();
    assert_eq!(reverted.nodes[5].address, "c:7000");
}

#[test]
fn placement_does_not_change_a_witness() {
    let mut original = create_with_spare_machine();
    let mut edited = original.clone();
    edited.nodes[0].is_witness = true;
    move_node(&mut edited, "shard-0-0", "d").unwrap();
    assert!(original.merge_placement(&edited.get_placement()).is_err());
}

#[test]
fn move_uses_the_first_port_that_the_nodes_of_a_machine_have() {
    let mut original = create_with_spare_machine();
    move_node(&mut original, "log-0-0", "d").unwrap();
    let machines = [A, B, C, "name = 'd', first_port = 8000"];
    let current = resolve_machines(&machines, Some(&original)).unwrap();
    let mut outdated = merge_placements(original, &current);
    move_node(&mut outdated, "shard-0-0", "d").unwrap();
    assert_eq!(outdated.nodes[0].address, "d:8001");
    let updated = resolve_machines(&machines, Some(&outdated)).unwrap();
    assert_eq!(updated.nodes, outdated.nodes);
}

#[test]
fn move_does_not_use_the_former_host_of_an_emptied_machine() {
    let original = create_with_spare_machine();
    let machines = [A, B, "name = 'c', host = 'z'", D];
    let mut current = resolve_machines(&machines, Some(&original)).unwrap();
    for name in ["shard-0-2", "log-0-2"] {
        move_node(&mut current, name, "d").unwrap();
    }
    let mut outdated = merge_placements(original, &current);
    let error = move_node(&mut outdated, "shard-0-0", "c").unwrap_err();
    assert!(error.contains("with the host z"), "{error}");
    move_node(&mut current, "shard-0-0", "c").unwrap();
}
