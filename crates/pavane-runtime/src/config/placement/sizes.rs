//! The number of each kind's groups. A group keeps its name and its indices for good, also once it is retired.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::config::{GroupSpec, Manifest, NodeEntry, NodePresence, Topology};

/// Returns the name of a group or single node.
pub(in crate::config) fn format_group_name(kind: &str, number: usize) -> String {
    format!("{kind}-{number}")
}

/// Lists the nodes of the groups of `spec` with `numbers`, without machines and addresses.
pub(super) fn create_nodes(
    spec: &GroupSpec,
    numbers: Range<u32>,
) -> impl Iterator<Item = NodeEntry> {
    numbers.flat_map(move |number| {
        let prefix = format_group_name(&spec.kind, number as usize);
        (0..spec.replicas.unwrap_or(1)).map(move |replica_index| NodeEntry {
            name: match spec.replicas {
                Some(_) => format!("{prefix}-{replica_index}"),
                None => prefix.clone(),
            },
            kind: spec.kind.clone(),
            group: spec.replicas.map(|_| prefix.clone()),
            machine: None,
            domain: None,
            address: String::new(),
            rank: 0,
            is_witness: replica_index + spec.witnesses >= spec.replicas.unwrap_or(1),
            generation: 0,
            min_data_generation: 0,
            data_move_generation: 0,
            is_exported: false,
            addition_id: 0,
            first_port: None,
            is_added: false,
            presence: NodePresence::Staying,
        })
    })
}

/// Refuses each change of `replicas`, and each change of a `count` that the protocol does not allow.
pub(super) fn verify_sizes(topology: &Topology, previous: &Manifest) -> Result<(), String> {
    // The stored and the requested values of `count` and `replicas`, by kind.
    let mut sizes = BTreeMap::<&str, [(u32, Option<u32>); 2]>::new();
    for group in previous
        .list_groups()
        .filter(|group| group[0].presence.is_staying())
    {
        let [(count, replicas), _] = sizes.entry(&group[0].kind).or_default();
        *count += 1;
        *replicas = group[0].group.as_ref().map(|_| group.len() as u32);
    }
    for spec in topology.groups.iter().filter(|spec| spec.count > 0) {
        sizes.entry(&spec.kind).or_default()[1] = (spec.count, spec.replicas);
    }
    for (kind, [stored, requested]) in sizes {
        let rule = if requested.0 == 0 {
            "the last node of a kind cannot be removed"
        } else if stored.0 > 0 && stored.1 != requested.1 {
            "stored data depends on `replicas`, so restore it or use a new data directory"
        } else if requested.0 > stored.0 && !topology.scalable_kinds.contains(kind) {
            "nodes can be added only to a kind that the protocol declares `#[scalable]`"
        } else if requested.0 < stored.0 && !topology.removable_kinds.contains_key(kind) {
            "only `pavane cluster apply` removes nodes, and only of a kind that the protocol declares `#[removable]`"
        } else {
            continue;
        };
        let [stored, requested] = [stored, requested].map(|size| match size {
            (count, Some(replicas)) => format!("count = {count}, replicas = {replicas}"),
            (count, None) => format!("count = {count}"),
        });
        return Err(format!(
            "kind `{kind}` has `{requested}`, but the stored cluster has `{stored}`; {rule}"
        ));
    }
    Ok(())
}

/// Appends the groups that `nodes` lacks of the verified `topology`, or begins the removal of a kind's last ones.
pub(super) fn resize_kinds(topology: &Topology, nodes: &mut Vec<NodeEntry>) {
    for spec in &topology.groups {
        let (mut used_count, mut staying_count) = (0, 0);
        let groups = nodes.chunk_by_mut(NodeEntry::is_same_group);
        for group in groups.filter(|group| group[0].kind == spec.kind) {
            used_count += 1;
            if staying_count < spec.count {
                staying_count += u32::from(group[0].presence.is_staying());
            } else if group[0].presence.is_staying() {
                (group.iter_mut())
                    .for_each(|node| node.presence = topology.removable_kinds[&spec.kind]);
            }
        }
        let added_nodes = create_nodes(spec, used_count..used_count + spec.count - staying_count);
        nodes.extend(added_nodes.map(|node| NodeEntry {
            is_added: true,
            ..node
        }));
    }
}
