//! Chooses the nodes that are asked to relay packets to a silent peer. It performs no I/O.

use foldhash::HashMap;

use crate::config::{Manifest, NodeEntry};

/// All nodes choose among the first few successors of the silent peer, so a dead or paused node gets
/// few further connections.
const MAX_CANDIDATE_COUNT: usize = 8;

#[derive(Clone, Copy)]
struct Location {
    /// The lowest node index in the same replica group, on the same machine, and in the same failure domain.
    group_id: usize,
    machine_id: usize,
    domain_id: usize,
    is_retired: bool,
}

/// The location of each node, by index.
#[derive(Default)]
pub(super) struct Locations(Vec<Location>);

impl Locations {
    /// Returns whether the node `index` has left the cluster. Nothing connects to it.
    pub fn is_retired(&self, index: usize) -> bool {
        self.0[index].is_retired
    }

    pub fn new(manifest: &Manifest) -> Self {
        let list_ids = |get_name: fn(&NodeEntry) -> &Option<String>| {
            let mut ids = HashMap::default();
            let nodes = manifest.nodes.iter().enumerate();
            nodes.map(move |(index, node)| match get_name(node) {
                Some(name) => *ids.entry(name).or_insert(index),
                None => index,
            })
        };
        let ids = list_ids(|node| &node.group)
            .zip(list_ids(|node| &node.machine))
            .zip(list_ids(|node| &node.domain));
        let locations =
            (ids.zip(&manifest.nodes)).map(|(((group_id, machine_id), domain_id), node)| {
                Location {
                    is_retired: node.is_retired(),
                    group_id,
                    machine_id,
                    domain_id,
                }
            });
        Self(locations.collect())
    }

    /// Lists the best relays from `source` to `destination` first. A third failure domain is better than a
    /// third machine, and each further node of a machine or domain is worse. Among equals the replicas of
    /// `destination` come first, since they have a connection to it.
    pub fn list_relay_candidates(&self, source: usize, destination: usize) -> Vec<usize> {
        let (ends, node_count) = ([self.0[source], self.0[destination]], self.0.len());
        let (mut machine_counts, mut domain_counts) = (vec![0; node_count], vec![0; node_count]);
        let mut candidates = Vec::<(usize, usize)>::new();
        for index in (ends[1].group_id..node_count).chain(0..ends[1].group_id) {
            if index == source || index == destination || self.is_retired(index) {
                continue;
            }
            let node = self.0[index];
            let cost = usize::from(ends.iter().any(|end| end.machine_id == node.machine_id))
                + usize::from(ends.iter().any(|end| end.domain_id == node.domain_id))
                + machine_counts[node.machine_id]
                + domain_counts[node.domain_id];
            machine_counts[node.machine_id] += 1;
            domain_counts[node.domain_id] += 1;
            let position = candidates.partition_point(|candidate| candidate.0 <= cost);
            candidates.insert(position, (cost, index));
            candidates.truncate(MAX_CANDIDATE_COUNT);
        }
        // The tunnels to one node are spread over its best relays.
        let best_count = candidates.partition_point(|candidate| candidate.0 == candidates[0].0);
        candidates[..best_count].rotate_left((source + destination) % best_count.max(1));
        candidates.into_iter().map(|(_, index)| index).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::config::Topology;

    /// Returns 1,000 nodes on `machine_count` machines in three failure domains.
    fn create_manifest(machine_count: usize) -> Manifest {
        let mut text = "[[group]]\nkind = 'a'\ncount = 300\nreplicas = 3\n\
                        [[group]]\nkind = 'b'\ncount = 100\n"
            .to_owned();
        for index in 1..=machine_count {
            let domain = index % 3;
            text += &format!("[[machine]]\nname = '192.0.2.{index}'\ndomain = 'd{domain}'\n");
        }
        let topology = Topology::parse(&text, "test.toml".as_ref()).unwrap();
        Manifest::resolve_topology(&topology, None).unwrap()
    }

    #[test]
    fn first_candidate_is_in_a_third_domain_and_all_sources_share_few_candidates() {
        for machine_count in [3, 30] {
            let manifest = create_manifest(machine_count);
            let locations = Locations::new(&manifest);
            let get_domain = |index: usize| &manifest.nodes[index].domain;
            for destination in [0, 451, 999] {
                let mut all_candidates = BTreeSet::new();
                for source in (0..1_000).filter(|&source| source != destination) {
                    let candidates = locations.list_relay_candidates(source, destination);
                    assert!(!candidates.contains(&source) && !candidates.contains(&destination));
                    let end_domains = [source, destination].map(get_domain);
                    assert!(!end_domains.contains(&get_domain(candidates[0])));
                    all_candidates.extend(candidates);
                }
                assert!(all_candidates.len() <= 3 * MAX_CANDIDATE_COUNT);
            }
        }
    }
}
