//! The machine of each node.

use std::collections::BTreeMap;

use super::addresses::get_port;
use crate::config::{MachineSpec, Manifest, NodeEntry};

pub(super) fn find_machine<'a>(
    machines: &'a [MachineSpec],
    node: &NodeEntry,
) -> Option<&'a MachineSpec> {
    let name = node.machine.as_ref()?;
    machines.iter().find(|machine| machine.name == *name)
}

fn set_machine(node: &mut NodeEntry, machine: Option<&MachineSpec>) {
    node.machine = machine.map(|machine| machine.name.clone());
    node.domain = machine.map(|machine| machine.get_domain().to_owned());
}

/// Lists the machines that host `nodes`.
pub(in crate::config) fn list_machines(nodes: &[NodeEntry]) -> Vec<MachineSpec> {
    let mut machines = Vec::new();
    for node in nodes {
        if let (Some(name), None) = (&node.machine, find_machine(&machines, node)) {
            machines.push(MachineSpec {
                name: name.clone(),
                host: Some(node.get_host().to_owned()),
                domain: node.domain.clone(),
                first_port: get_port(&node.address),
                kinds: None,
            });
        }
    }
    machines
}

/// The number of nodes of each class, by machine and by failure domain. A class is the full replicas of a kind, or its
/// witnesses.
#[derive(Default)]
struct ClassCounts<'a>(BTreeMap<(String, bool), [BTreeMap<&'a str, u32>; 2]>);

impl<'a> ClassCounts<'a> {
    fn add_node(&mut self, node: &NodeEntry, machine: &'a MachineSpec) {
        let [machines, domains] = self
            .0
            .entry((node.kind.clone(), node.is_witness))
            .or_default();
        *machines.entry(&machine.name).or_default() += 1;
        *domains.entry(machine.get_domain()).or_default() += 1;
    }

    fn get_counts(&self, node: &NodeEntry, machine: &MachineSpec) -> Option<[Option<u32>; 2]> {
        let [machines, domains] = self.0.get(&(node.kind.clone(), node.is_witness))?;
        Some([
            machines.get(machine.name.as_str()).copied(),
            domains.get(machine.get_domain()).copied(),
        ])
    }
}

/// Gives each of `nodes` that has no machine the one with the fewest nodes of its kind, then the fewest
/// nodes, among the candidates whose failure domain holds no replica of its group. In a group with witnesses, the fewest
/// nodes of its class take precedence.
pub(super) fn assign_machines(
    machines: &[MachineSpec],
    nodes: &mut [NodeEntry],
    is_candidate: impl Fn(&MachineSpec) -> bool,
) -> Result<(), String> {
    if machines.is_empty() {
        return Ok(());
    }
    // The number of nodes by machine and kind.
    let mut counts = BTreeMap::<&str, BTreeMap<String, u32>>::new();
    let mut class_counts = ClassCounts::default();
    for node in &*nodes {
        if let Some(machine) = find_machine(machines, node) {
            class_counts.add_node(node, machine);
            let kind_counts = counts.entry(&machine.name).or_default();
            *kind_counts.entry(node.kind.clone()).or_default() += 1;
        }
    }
    for group in nodes.chunk_by_mut(NodeEntry::is_same_group) {
        while let Some(index) = group
            .iter()
            .position(|node| node.machine.is_none() && !node.is_retired())
        {
            let NodeEntry { name, kind, .. } = &group[index];
            let is_eligible = |machine: &&MachineSpec| {
                let domain = Some(machine.get_domain());
                is_candidate(machine)
                    && machine.accepts_kind(kind)
                    && group.iter().all(|node| node.domain.as_deref() != domain)
            };
            let get_load = |machine: &&MachineSpec| {
                let kind_counts = counts.get(machine.name.as_str())?;
                Some((
                    kind_counts.get(kind).copied(),
                    kind_counts.values().sum::<u32>(),
                ))
            };
            let has_witnesses = group.iter().any(|node| node.is_witness);
            let machine = machines.iter().filter(is_eligible).min_by_key(|machine| {
                let class_load =
                    has_witnesses.then(|| class_counts.get_counts(&group[index], machine));
                (class_load, get_load(machine))
            });
            let machine = machine.ok_or_else(|| {
                format!(
                    "node `{name}` needs a machine that accepts kind `{kind}`, in a failure domain that holds no other replica of its group"
                )
            })?;
            let kind_counts = counts.entry(&machine.name).or_default();
            *kind_counts.entry(kind.clone()).or_default() += 1;
            class_counts.add_node(&group[index], machine);
            set_machine(&mut group[index], Some(machine));
        }
    }
    Ok(())
}

/// Returns the machine at `host`, if exactly one is there.
fn find_by_host<'a>(machines: &'a [MachineSpec], host: &str) -> Option<&'a MachineSpec> {
    let mut matches = machines.iter().filter(|machine| machine.get_host() == host);
    matches.next().filter(|_| matches.next().is_none())
}

/// Returns the entry of `machines` for the machine that hosts `node` in the `previous` manifest. A
/// machine is identified by its name or, if it was renamed, by its host.
fn identify_machine<'a>(
    machines: &'a [MachineSpec],
    previous: &Manifest,
    node: &NodeEntry,
) -> Result<&'a MachineSpec, String> {
    let NodeEntry { name, kind, .. } = node;
    let (machine_name, host) = (node.machine.as_deref().unwrap_or_default(), node.get_host());
    let find_renamed = || {
        // Another directory, with other names, has placed the node.
        if find_machine(&previous.machines, node).is_none() {
            return find_by_host(machines, host);
        }
        find_by_host(&previous.machines, host)?;
        let is_new = |name: &str| previous.machines.iter().all(|machine| machine.name != name);
        find_by_host(machines, host).filter(|machine| is_new(&machine.name))
    };
    let machine = find_machine(machines, node).or_else(find_renamed).ok_or_else(|| {
        format!(
            "machine `{machine_name}` hosts node `{name}`, but is not in the topology; list it until `pavane cluster replace {machine_name}` has moved its nodes"
        )
    })?;
    if !machine.accepts_kind(kind) {
        return Err(format!(
            "machine `{machine_name}` hosts node `{name}`, but its `kinds` lack `{kind}`; first run `pavane cluster move {name}`"
        ));
    }
    let new_host = machine.get_host();
    if new_host != host
        && let Some(other) = previous
            .nodes
            .iter()
            .find(|node| node.get_host() == new_host && !node.is_retired())
    {
        return Err(format!(
            "machine `{machine_name}` changes its host from {host} to {new_host}, which is that of machine `{}`; relocate nodes with `pavane cluster move`",
            other.machine.as_deref().unwrap_or_default()
        ));
    }
    Ok(machine)
}

/// Returns the nodes of the `previous` manifest, with the names and domains that `machines` has.
pub(super) fn update_machines(
    machines: &[MachineSpec],
    previous: &Manifest,
) -> Result<Vec<NodeEntry>, String> {
    let mut nodes = previous.nodes.clone();
    for node in &mut nodes {
        let is_placed = node.machine.is_some() && !machines.is_empty();
        let machine = is_placed.then(|| identify_machine(machines, previous, node));
        set_machine(node, machine.transpose()?);
    }
    Ok(nodes)
}

/// Returns the `first_port` from which all of `nodes` on `machine` have their ports. An edit to the lowest of those
/// ports changes no entry, so that of the table then applies.
fn find_edited_first_port(machine: &MachineSpec, nodes: &[NodeEntry]) -> Option<u16> {
    let mut nodes = (nodes.iter()).filter(|node| node.machine.as_ref() == Some(&machine.name));
    let first_port = nodes.clone().next()?.first_port?;
    let lowest_port = (nodes.clone().filter_map(|node| get_port(&node.address))).min();
    (lowest_port != machine.first_port && nodes.all(|node| node.first_port == Some(first_port)))
        .then_some(first_port)
}

/// Returns `machines` with the hosts and first ports that `nodes` have, for a move of `moved_node` to `target`. Only the
/// nodes' entries travel between copies of a manifest, so `machines` lacks the edits in other directories.
/// A machine that a node contradicts in another way accepts no kind, and a move that depends on it is refused.
pub(super) fn reconcile_machines(
    machines: &[MachineSpec],
    nodes: &[NodeEntry],
    moved_node: &NodeEntry,
    target: Option<&str>,
) -> Result<Vec<MachineSpec>, String> {
    let (mut reconciled, mut hosts) = (machines.to_vec(), BTreeMap::new());
    for node in nodes {
        let (Some(name), host) = (&node.machine, node.get_host()) else {
            continue;
        };
        let machine = find_machine(machines, node);
        let is_host_of_other = machine.is_none_or(|machine| machine.get_host() != host)
            && machines.iter().any(|other| other.get_host() == host);
        let has_other_host = *hosts.entry(name).or_insert(host) != host;
        let has_other_domain =
            machine.is_some_and(|machine| Some(machine.get_domain()) != node.domain.as_deref());
        if !(is_host_of_other || has_other_host || has_other_domain) {
            continue;
        }
        let mut is_relevant = node.is_same_group(moved_node);
        for machine in &mut reconciled {
            if machine.name == *name || machine.get_host() == host {
                machine.kinds = Some(Vec::new());
                is_relevant |= target == Some(&machine.name);
            }
        }
        if is_relevant {
            return Err(format!(
                "node `{}` is on machine `{name}` at {host}, in the failure domain `{}`, which contradicts the machines in \
                 this cluster.json; first run `pavane cluster init` here with the current topology",
                node.name,
                node.domain.as_deref().unwrap_or(name)
            ));
        }
    }
    for machine in &mut reconciled {
        if let Some(&host) = hosts.get(&machine.name) {
            machine.host = Some(host.to_owned());
        }
        machine.first_port = find_edited_first_port(machine, nodes).or(machine.first_port);
    }
    Ok(reconciled)
}

/// Refuses two replicas of one group in one failure domain.
pub(super) fn verify_domains(nodes: &[NodeEntry]) -> Result<(), String> {
    let mut names = BTreeMap::new();
    for node in nodes {
        if let (Some(group), Some(domain)) = (&node.group, &node.domain)
            && let Some(other) = names.insert((group, domain), &node.name)
        {
            return Err(format!(
                "replicas `{other}` and `{0}` would share the failure domain `{domain}`; first run `pavane cluster move {0}`",
                node.name
            ));
        }
    }
    Ok(())
}
