//! Assigns each node of a topology a name, a machine and a port.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, Ipv6Addr, TcpListener};
use std::ops::RangeInclusive;

use super::port_counter::reserve_port_block;
use super::{ConfigError, MachineSpec, NodeEntry, Topology};

const DEFAULT_FIRST_PORT: u16 = 7000;
const LOOPBACK_PORTS: RangeInclusive<u16> = 10_000..=u16::MAX;
const DEFAULT_EPHEMERAL_PORTS: RangeInclusive<u16> = 32_768..=u16::MAX;

/// Lists the nodes of `topology` in index order, with empty addresses.
///
/// Each node goes to the machine with the fewest nodes of its kind, then the fewest nodes, among
/// those whose failure domain holds no replica of its group yet.
pub(super) fn place_nodes(topology: &Topology) -> Vec<NodeEntry> {
    let machines = &topology.machines;
    let mut total_counts = vec![0_u32; machines.len()];
    let mut nodes = Vec::new();
    for spec in &topology.groups {
        let mut kind_counts = vec![0_u32; machines.len()];
        for index in 0..spec.count {
            let prefix = format!("{}-{index}", spec.kind);
            let mut used_domains = BTreeSet::new();
            for replica_index in 0..spec.replicas.unwrap_or(1) {
                let chosen = (0..machines.len())
                    .filter(|&i| {
                        machines[i].accepts_kind(&spec.kind)
                            && !used_domains.contains(machines[i].get_domain())
                    })
                    .min_by_key(|&i| (kind_counts[i], total_counts[i]));
                if let Some(i) = chosen {
                    kind_counts[i] += 1;
                    total_counts[i] += 1;
                    used_domains.insert(machines[i].get_domain());
                }
                nodes.push(NodeEntry {
                    name: match spec.replicas {
                        Some(_) => format!("{prefix}-{replica_index}"),
                        None => prefix.clone(),
                    },
                    kind: spec.kind.clone(),
                    group: spec.replicas.map(|_| prefix.clone()),
                    machine: chosen.map(|i| machines[i].name.clone()),
                    domain: chosen.map(|i| machines[i].get_domain().to_owned()),
                    address: String::new(),
                });
            }
        }
    }
    nodes
}

/// Returns the ports that the kernel gives to outgoing connections.
fn read_ephemeral_ports() -> RangeInclusive<u16> {
    let text = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range");
    let range = text.ok().and_then(|text| {
        let mut bounds = text.split_whitespace().map(str::parse);
        Some(bounds.next()?.ok()?..=bounds.next()?.ok()?)
    });
    range.unwrap_or(DEFAULT_EPHEMERAL_PORTS)
}

/// Lists loopback ports from index `start_index` on. `ephemeral_ports` come last, because an outgoing
/// connection could take the port of a node that is down or has yet to start.
fn list_candidate_ports(
    ephemeral_ports: RangeInclusive<u16>,
    start_index: usize,
) -> impl Iterator<Item = u16> {
    let (last, mut first): (Vec<_>, Vec<_>) =
        LOOPBACK_PORTS.partition(|port| ephemeral_ports.contains(port));
    let rotation = start_index % first.len().max(1);
    first.rotate_left(rotation);
    first.into_iter().chain(last)
}

/// Returns each node's rank in its replica group, from 0, or 0 outside a group. The nodes of each rank
/// are spread evenly over machines, then over failure domains, then over replica indices.
pub(super) fn rank_replicas(nodes: &[NodeEntry]) -> Vec<usize> {
    let mut ranks = vec![0; nodes.len()];
    let (mut machine_counts, mut domain_counts) = (BTreeMap::new(), BTreeMap::new());
    let mut start = 0;
    for (group_index, group) in nodes.chunk_by(NodeEntry::is_same_group).enumerate() {
        let mut unranked: Vec<_> = (start..start + group.len()).collect();
        unranked.rotate_left(group_index % group.len());
        start += group.len();
        for rank in (0..group.len()).filter(|_| group[0].group.is_some()) {
            let get_counts = |&position: &usize| {
                let node = &nodes[unranked[position]];
                (
                    machine_counts.get(&(rank, &node.machine)).copied(),
                    domain_counts.get(&(rank, &node.domain)).copied(),
                )
            };
            let position = (0..unranked.len()).min_by_key(get_counts);
            let index = unranked.remove(position.expect("each rank has a node"));
            ranks[index] = rank;
            *machine_counts
                .entry((rank, &nodes[index].machine))
                .or_insert(0) += 1;
            *domain_counts
                .entry((rank, &nodes[index].domain))
                .or_insert(0) += 1;
        }
    }
    ranks
}

/// Gives each of `nodes` an address. A node whose port the topology leaves open keeps its
/// loopback port from `previous_nodes`, or gets one that is free now.
pub(super) fn assign_addresses(
    topology: &Topology,
    nodes: &mut [NodeEntry],
    previous_nodes: &[NodeEntry],
) -> Result<(), ConfigError> {
    let create_error = |message: String| ConfigError::from_message(&topology.path, message);
    let start_index = reserve_port_block(nodes.len().saturating_sub(previous_nodes.len()));
    let mut free_ports = list_candidate_ports(read_ephemeral_ports(), start_index)
        .filter(|&port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok());
    let mut port_counts = vec![0_u16; topology.machines.len()];
    let mut addresses = BTreeSet::new();
    for (index, node) in nodes.iter_mut().enumerate() {
        let machine_index = topology
            .machines
            .iter()
            .position(|machine| Some(&machine.name) == node.machine.as_ref());
        let machine = machine_index.map(|i| &topology.machines[i]);
        let host = machine.map_or("127.0.0.1", MachineSpec::get_host);
        let host = match host.parse::<Ipv6Addr>() {
            Ok(_) => format!("[{host}]"),
            Err(_) => host.to_owned(),
        };
        let first_port = machine.and_then(|machine| {
            machine
                .first_port
                .or((!machine.is_loopback()).then_some(DEFAULT_FIRST_PORT))
        });
        let port = match first_port.zip(machine_index) {
            Some((first_port, i)) => {
                port_counts[i] += 1;
                first_port.checked_add(port_counts[i] - 1)
            }
            None => (previous_nodes.get(index))
                .and_then(|previous| previous.address.rsplit_once(':')?.1.parse().ok())
                .or_else(|| free_ports.next()),
        };
        let port = port.ok_or_else(|| {
            create_error(format!(
                "no port is left for node `{}` on {host}",
                node.name
            ))
        })?;
        node.address = format!("{host}:{port}");
        if !addresses.insert(node.address.clone()) {
            return Err(create_error(format!(
                "two nodes have the address {}; give their machines different `first_port` values",
                node.address
            )));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ephemeral_ports_are_the_last_candidates() {
        let ports = Vec::from_iter(list_candidate_ports(16_384..=32_767, 50_000));
        assert_eq!(ports.len(), LOOPBACK_PORTS.len());
        assert!(ports.ends_with(&Vec::from_iter(16_384..=32_767)));
    }
}
