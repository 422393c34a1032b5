//! Topology files and their resolution into manifests.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use pavane_runtime::config::{ClusterDirectory, Manifest, NodePresence, ParameterValue, Topology};

const SMALL: &str = r#"
[parameters]
Replica.election_timeout = "300ms"
"Shard.is_verbose" = true
batch_bytes = 4096

[runtime]
max_flush_interval = "2ms"
max_connections = 7

[[group]]
kind = "shard"
count = 2
replicas = 3

[[group]]
kind = "gateway"
runtime = { max_flush_interval = "4ms" }
"#;

fn parse_topology(text: &str) -> Topology {
    Topology::parse(text, Path::new("t.toml")).unwrap()
}

fn resolve_topology(text: &str) -> Manifest {
    Manifest::resolve_topology(&parse_topology(text), None).unwrap()
}

#[test]
fn loopback_topology_gets_names_groups_and_distinct_ports() {
    let manifest = resolve_topology(&format!("\u{feff}{}", SMALL.replace('\n', "\r\n")));
    let names: Vec<_> = manifest
        .nodes
        .iter()
        .map(|node| (node.name.as_str(), node.group.as_deref()))
        .collect();
    assert_eq!(
        names[2..4],
        [
            ("shard-0-2", Some("shard-0")),
            ("shard-1-0", Some("shard-1"))
        ]
    );
    assert_eq!(names[6..], [("gateway-0", None)]);
    let ports: BTreeSet<u16> = manifest
        .nodes
        .iter()
        .map(|node| {
            node.address
                .strip_prefix("127.0.0.1:")
                .unwrap()
                .parse()
                .unwrap()
        })
        .collect();
    assert_eq!(ports.len(), 7);
    let range = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap();
    let bounds = Vec::from_iter(
        range
            .split_whitespace()
            .map(|bound| bound.parse::<u16>().unwrap()),
    );
    assert!(
        ports.range(bounds[0]..=bounds[1]).next().is_none(),
        "{ports:?} has an ephemeral port"
    );
    assert!(!manifest.tls);
}

#[test]
fn parameters_and_settings_reach_the_manifest() {
    let manifest = resolve_topology(SMALL);
    assert_eq!(
        manifest.parameters["Replica.election_timeout"],
        ParameterValue::Duration(Duration::from_millis(300))
    );
    assert_eq!(
        manifest.parameters["Shard.is_verbose"],
        ParameterValue::Bool(true)
    );
    assert_eq!(
        manifest.parameters["batch_bytes"],
        ParameterValue::Integer(4096)
    );
    assert_eq!(
        manifest.get_settings("shard").max_flush_interval,
        Duration::from_millis(2)
    );
    assert_eq!(
        manifest.get_settings("gateway").max_flush_interval,
        Duration::from_millis(4)
    );
    assert_eq!(manifest.get_settings("gateway").max_connections, 7);
}

#[test]
fn replicas_of_a_group_are_in_different_failure_domains() {
    let mut text =
        "[[group]]\nkind = 'shard'\ncount = 10\nreplicas = 3\n[[group]]\nkind = 'gateway'\n"
            .to_owned();
    for index in 0..6 {
        text += &format!(
            "[[machine]]\nname = 'm{index}'\ndomain = 'zone{}'\nkinds = ['shard']\n",
            index / 2
        );
    }
    text += "[[machine]]\nname = 'edge'\nhost = '2001:db8::1'\nfirst_port = 9000\nkinds = ['gateway']\n";
    let manifest = resolve_topology(&text);
    for group in manifest.nodes[..30].chunks(3) {
        assert_eq!(
            group
                .iter()
                .map(|node| &node.domain)
                .collect::<BTreeSet<_>>()
                .len(),
            3
        );
    }
    let addresses: Vec<_> = manifest
        .nodes
        .iter()
        .map(|node| &node.address)
        .filter(|address| address.starts_with("m3:"))
        .collect();
    assert_eq!(
        addresses,
        ["m3:7000", "m3:7001", "m3:7002", "m3:7003", "m3:7004"]
    );
    assert_eq!(manifest.nodes[30].address, "[2001:db8::1]:9000");
    assert!(manifest.tls);
}

#[test]
fn mistakes_name_their_file_line_and_cause() {
    const GROUP: &str = "[[group]]\nkind = 'a'\n";
    for (text, expected) in [
        (
            String::new(),
            "t.toml:1: the topology has no `[[group]]` table",
        ),
        (
            format!("{GROUP}replica = 3"),
            "t.toml:3: unknown field `replica`",
        ),
        (format!("{GROUP}count = -1"), "t.toml:3: invalid value"),
        (
            format!("parameters.log_retention = '10M'\n{GROUP}"),
            "t.toml:1: parameter `log_retention`: the unit `M`",
        ),
        (
            format!("{GROUP}parameters.log_retention = '1h 10M'"),
            "t.toml:3: parameter `log_retention`: the unit `M`",
        ),
        (
            format!("{GROUP}runtime.drain_timeout = '1M30s'"),
            "t.toml:3: the unit `M`",
        ),
        (
            format!("{GROUP}replicas = 0"),
            "t.toml:1: `replicas` of kind `a` must be at least 1",
        ),
        (
            format!("{GROUP}count = 4000000000\nreplicas = 5"),
            "t.toml:1: kind `a` raises the node count",
        ),
        (
            format!("{GROUP}{GROUP}"),
            "t.toml:3: kind `a` has more than one",
        ),
        (
            "[[group]]\nkind = '../a'".to_owned(),
            "t.toml:1: `kind` must be the name of a `node` item",
        ),
        (
            format!("version = 2\n{GROUP}"),
            "t.toml:1: topology version 2 is not supported",
        ),
        (
            format!("{GROUP}[parameters]\nx = 1.5"),
            "t.toml:4: parameter `x` is 1.5",
        ),
        (
            format!("{GROUP}[runtime]\nprobe_timeout = 5"),
            "t.toml:4: invalid type",
        ),
        (
            format!("{GROUP}replicas = 2\n[[machine]]\nname = 'm'"),
            "t.toml:1: kind `a` needs 2 failure domains",
        ),
        (
            format!("{GROUP}[[machine]]\nname = 'm'\nkinds = ['b']"),
            "t.toml:3: machine `m` lists kind `b`",
        ),
        (
            format!("tls = false\n{GROUP}[[machine]]\nname = 'm'"),
            "t.toml:1: `tls` cannot be false",
        ),
    ] {
        let message = Topology::parse(&text, Path::new("t.toml"))
            .unwrap_err()
            .to_string();
        assert!(
            message.starts_with(expected),
            "{message:?} does not start with {expected:?}"
        );
    }
}

#[test]
fn stored_cluster_keeps_its_id_and_ports_and_refuses_other_nodes() {
    let temporary = tempfile::tempdir().unwrap();
    let directory = ClusterDirectory::new(temporary.path().join("cluster"));
    let first = directory.apply_topology(&parse_topology(SMALL)).unwrap();
    let second = directory
        .apply_topology(&parse_topology(&SMALL.replace("4096", "1")))
        .unwrap();
    assert_eq!(
        (first.cluster_id, &first.nodes),
        (second.cluster_id, &second.nodes)
    );
    assert_eq!(second.parameters["batch_bytes"], ParameterValue::Integer(1));

    let error = directory
        .apply_topology(&parse_topology(&SMALL.replace("count = 2", "count = 3")))
        .unwrap_err();
    assert!(
        error
            .to_string()
            .contains("but the stored cluster has `count = 2, replicas = 3`"),
        "{error}"
    );
    assert_eq!(directory.load_manifest().unwrap(), second);

    std::fs::write(directory.get_manifest_path(), r#"{"version": 6}"#).unwrap();
    let error = directory.load_manifest().unwrap_err();
    assert!(
        error
            .to_string()
            .contains("manifest version 6 is not supported"),
        "{error}"
    );
}

#[test]
fn each_rank_is_spread_over_machines_and_domains() {
    let mut text = "[[group]]\nkind = 'shard'\ncount = 64\nreplicas = 5\n".to_owned();
    for index in 0..25 {
        let (host, domain) = (index + 1, index % 5);
        text += &format!("[[machine]]\nname = '10.0.0.{host}'\ndomain = 'zone-{domain}'\n");
    }
    let topology = Topology::parse(&text, "test.toml".as_ref()).unwrap();
    let manifest = Manifest::resolve_topology(&topology, None).unwrap();
    let ranks = manifest.rank_replicas();
    for group_ranks in ranks.chunks(5) {
        assert!((0..5).all(|rank| group_ranks.contains(&rank)));
    }
    let first_nodes = manifest
        .nodes
        .iter()
        .zip(ranks)
        .filter(|(_, rank)| *rank == 0);
    let mut counts = std::collections::BTreeMap::new();
    for (node, _) in first_nodes {
        for name in [&node.machine, &node.domain] {
            *counts.entry(name.as_deref().unwrap()).or_insert(0) += 1;
        }
    }
    assert_eq!(counts.len(), 30);
    for (name, count) in counts {
        let expected = if name.starts_with("zone") {
            12..=13
        } else {
            2..=3
        };
        assert!(expected.contains(&count), "{name} has {count} of rank 0");
    }
}

/// Two shards of three replicas and one gateway, on machines given as `(name, host, other keys)`.
fn format_topology(machines: &[(&str, &str, &str)]) -> String {
    let tables = machines.iter().map(|(name, host, keys)| {
        format!("[[machine]]\nname = '{name}'\nhost = '{host}.invalid'\n{keys}\n")
    });
    let groups = "[[group]]\nkind = 'shard'\ncount = 2\nreplicas = 3\n[[group]]\nkind = 'gateway'\ncount = 1\n";
    groups.to_owned() + &tables.collect::<String>()
}

const A: (&str, &str, &str) = ("a", "a", "");
const B: (&str, &str, &str) = ("b", "b", "");
const C: (&str, &str, &str) = ("c", "c", "");
const D: (&str, &str, &str) = ("d", "d", "");

fn update_manifest(previous: &Manifest, text: &str) -> Result<Manifest, String> {
    let mut topology = parse_topology(text);
    topology.scalable_kinds = ["gateway".to_owned(), "shard".to_owned()].into();
    Manifest::resolve_topology(&topology, Some(previous)).map_err(|error| error.to_string())
}

fn list_assignments(manifest: &Manifest) -> Vec<(&str, &str, u32, u64)> {
    let nodes = manifest.nodes.iter();
    nodes
        .map(|node| (&*node.name, &*node.address, node.rank, node.generation))
        .collect()
}

#[test]
fn added_reordered_and_renamed_machines_move_no_node() {
    let temporary = tempfile::tempdir().unwrap();
    let directory = ClusterDirectory::new(temporary.path());
    let current = resolve_topology(&format_topology(&[A, B, C]));
    let mut json = serde_json::to_value(&current).unwrap();
    json["version"] = 1.into();
    json.as_object_mut().unwrap().remove("machines");
    for node in json["nodes"].as_array_mut().unwrap() {
        node.as_object_mut()
            .unwrap()
            .retain(|key, _| key != "rank" && key != "generation");
    }
    std::fs::write(directory.get_manifest_path(), json.to_string()).unwrap();
    for previous in [&current, &directory.load_manifest().unwrap()] {
        for machines in [
            &[D, A, B, ("e", "e", ""), C][..],
            &[C, A, B],
            &[("x", "a", ""), ("y", "b", ""), C],
            &[A, B, ("c", "c", "domain = 'z'")],
        ] {
            let manifest = update_manifest(previous, &format_topology(machines)).unwrap();
            assert_eq!(list_assignments(&manifest), list_assignments(&current));
        }
    }
}

#[test]
fn topology_that_contradicts_the_placement_is_refused() {
    let original = format_topology(&[A, B, C]);
    let previous = resolve_topology(&original);
    for (text, expected) in [
        (format_topology(&[A, B, D]), "`pavane cluster replace c`"),
        (
            format_topology(&[A, B, ("c", "c", "kinds = ['gateway']"), D]),
            "its `kinds` lack `shard`",
        ),
        (
            format_topology(&[A, B, ("c", "c", "domain = 'a'"), D]),
            "would share the failure domain `a`",
        ),
        (
            format_topology(&[("a", "b", ""), ("b", "a", ""), C]),
            "which is that of machine `b`",
        ),
        (
            original.replace("replicas = 3", "replicas = 2"),
            "has `count = 2, replicas = 2`",
        ),
        (
            original.replace("count = 2", "count = 1"),
            "has `count = 1, replicas = 3`",
        ),
        (
            original.replace("count = 1", "count = 0"),
            "kind `gateway` has `count = 0`",
        ),
        (
            format!("[[group]]\nkind = 'cache'\n{original}"),
            "declares `#[scalable]`",
        ),
    ] {
        let message = update_manifest(&previous, &text).unwrap_err();
        assert!(message.contains(expected), "{message}");
    }
}

fn resize_shards(previous: &Manifest, count: u32, machines: &[(&str, &str, &str)]) -> Manifest {
    let text =
        format_topology(machines).replace("count = 2", &format!("count = {count}\nwitnesses = 1"));
    let mut topology = parse_topology(&text);
    topology.scalable_kinds = ["shard".to_owned()].into();
    topology.removable_kinds = [("shard".to_owned(), NodePresence::Leaving)].into();
    Manifest::resolve_topology(&topology, Some(previous)).unwrap()
}

#[test]
fn added_and_retired_groups_keep_their_indices_and_merge_in_any_order() {
    let original = resolve_topology(
        &format_topology(&[A, B, C]).replace("count = 2", "count = 2\nwitnesses = 1"),
    );
    let grown = resize_shards(&original, 3, &[A, B, C, D]);
    assert_eq!(grown.nodes[..7], original.nodes);
    let ranks = grown.nodes[7..]
        .iter()
        .map(|node| (node.rank, node.is_witness, node.is_added));
    assert_eq!(
        BTreeSet::from_iter(ranks),
        [(0, false, true), (1, false, true), (2, true, true)].into()
    );

    let leaving = resize_shards(&grown, 2, &[A, B, C, D]);
    assert_eq!(resize_shards(&leaving, 2, &[A, B, C, D]), leaving);
    let (mut retired, mut moved) = (leaving.clone(), grown.clone());
    (retired.nodes[7..].iter_mut()).for_each(|node| node.raise_presence(NodePresence::Retired));
    moved.move_node(7, None).unwrap();
    let merge_all = |manifests: [&Manifest; 3]| {
        let mut merged = original.clone();
        for manifest in manifests {
            merged.merge_placement(&manifest.get_placement()).unwrap();
        }
        merged.nodes
    };
    let nodes = merge_all([&moved, &leaving, &retired]);
    assert!(nodes[7].is_retired() && nodes[7].machine.is_none());
    assert_eq!(merge_all([&retired, &moved, &leaving]), nodes);
    assert_ne!(
        leaving.get_placement().compute_hash(),
        grown.get_placement().compute_hash()
    );

    // Machine `d` had only nodes of the retired group.
    let regrown = resize_shards(&retired, 3, &[A, B, C]);
    assert_eq!(
        (&regrown.nodes[..10], &*regrown.nodes[10].name),
        (&retired.nodes[..], "shard-3-0")
    );
    let layout = resolve_topology(&format_topology(&[B, C, D]).replace("count = 2", "count = 3"));
    let restored = regrown.create_restored(layout, |_| false, 0).unwrap();
    let list_names = |manifest: &Manifest| {
        Vec::from_iter(
            manifest
                .nodes
                .iter()
                .map(|node| (node.name.clone(), node.is_added, node.presence)),
        )
    };
    assert_eq!(list_names(&restored), list_names(&regrown));
}

#[test]
fn added_and_moved_nodes_leave_the_others_unchanged() {
    let previous = resolve_topology(&format_topology(&[A, B, C]));
    let text = format_topology(&[A, B, C, D]).replace("count = 1", "count = 2");
    let mut manifest = update_manifest(&previous, &text).unwrap();
    assert_eq!(manifest.nodes[..7], previous.nodes);
    assert_eq!(manifest.nodes[7].address, "d.invalid:7000");

    assert!(
        manifest
            .move_node(0, Some("b"))
            .unwrap_err()
            .contains("failure domain")
    );
    manifest.move_node(0, None).unwrap();
    assert_eq!(manifest.nodes[0].address, "d.invalid:7001");
    assert!(manifest.nodes[0].generation > 0);
    assert_eq!(manifest.nodes[1..7], previous.nodes[1..]);
    assert_eq!(update_manifest(&manifest, &text).unwrap(), manifest);
}

#[test]
fn full_replicas_are_spread_over_machines_and_domains() {
    for (group_count, machine_count) in [(8, 5), (8, 10), (10, 15), (8, 40), (64, 25), (64, 100)] {
        let mut text = format!(
            "[[group]]\nkind = 'shard'\ncount = {group_count}\nreplicas = 5\nwitnesses = 2\n"
        );
        for index in 0..machine_count {
            let (host, domain) = (index + 1, index * 5 / machine_count);
            text += &format!("[[machine]]\nname = '10.0.0.{host}'\ndomain = 'zone-{domain}'\n");
        }
        let manifest = resolve_topology(&text);
        assert!((manifest.nodes.iter()).all(|node| node.is_witness == (node.rank >= 3)));
        for machine in &manifest.machines {
            let list_full_replicas = || manifest.nodes.iter().filter(|node| !node.is_witness);
            let on_machine =
                list_full_replicas().filter(|node| node.machine.as_ref() == Some(&machine.name));
            let in_domain = list_full_replicas().filter(|node| node.domain == machine.domain);
            for (count, divisor) in [(on_machine.count(), machine_count), (in_domain.count(), 5)] {
                let expected =
                    3 * group_count / divisor..=usize::div_ceil(3 * group_count, divisor);
                assert!(
                    expected.contains(&count),
                    "{group_count} groups on {machine_count} machines: {count} is not in {expected:?}"
                );
            }
        }
    }
}

#[test]
fn witnesses_are_a_fixed_minority() {
    for (keys, expected) in [
        ("replicas = 4\nwitnesses = 2", "which is 4"),
        ("witnesses = 1", "which is 1"),
    ] {
        let text = format!("[[group]]\nkind = 'shard'\n{keys}");
        let error = Topology::parse(&text, Path::new("t.toml"))
            .unwrap_err()
            .to_string();
        assert!(
            error.contains("less than half of `replicas`") && error.contains(expected),
            "{error}"
        );
    }
    let topology = parse_topology(&SMALL.replace("replicas = 3", "replicas = 3\nwitnesses = 1"));
    let manifest = Manifest::resolve_topology(&topology, None).unwrap();
    assert_eq!(
        Manifest::resolve_topology(&topology, Some(&manifest)).unwrap(),
        manifest
    );
    let error = Manifest::resolve_topology(&parse_topology(SMALL), Some(&manifest)).unwrap_err();
    assert!(
        error
            .to_string()
            .contains("the stored cluster has `witnesses = 1`"),
        "{error}"
    );
}

#[test]
fn added_gateway_avoids_a_replaced_machine() {
    let initial = resolve_topology(&format_topology(&[A, B, C]));
    let text = format_topology(&[A, B, C, D]);
    let mut replaced = update_manifest(&initial, &text).unwrap();
    for (node_index, node) in initial.nodes.iter().enumerate() {
        if node.machine.as_deref() == Some("c") {
            replaced.move_node(node_index, Some("d")).unwrap();
        }
    }
    assert!(replaced.list_suspect_machines(|_| true).contains_key("c"));

    let grown = update_manifest(&replaced, &text.replace("count = 1", "count = 2")).unwrap();
    let gateway = &grown.nodes[grown.find_node("gateway-1").unwrap()];
    assert_ne!(
        gateway.machine.as_deref(),
        Some("c"),
        "gateway-1 is on the replaced machine"
    );
}
