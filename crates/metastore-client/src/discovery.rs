//! Merges the gateways that a cluster lists into those that a client was given.
//!
//! clients/python/metastore_client.py repeats the rules.

use std::collections::HashMap;

use pavane::runtime::client::NodeList;
use pavane::runtime::config::ClusterId;

/// How to reach one gateway.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Endpoint {
    pub address: String,
    /// The cluster that the node at `address` must belong to. A discovered address always has one.
    pub cluster_id: Option<ClusterId>,
    /// Absent until a list has named the address.
    identity: Option<Identity>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Identity {
    cluster_id: ClusterId,
    name: String,
    generation: u64,
}

impl Endpoint {
    pub fn new(address: String, cluster_id: Option<ClusterId>) -> Self {
        Self {
            address,
            cluster_id,
            identity: None,
        }
    }

    pub fn get_host(&self) -> Option<&str> {
        Some(self.address.rsplit_once(':')?.0)
    }
}

/// A list from a gateway that the client reaches directly.
pub struct DirectList(NodeList);

/// Returns `list` if it has `address`, or one that it resolves to. Otherwise the client is behind a proxy or a
/// NAT, where the listed addresses are unreachable, or belong to other hosts.
pub async fn verify_list(address: &str, list: NodeList) -> Option<DirectList> {
    let has_address =
        |text: &str| (list.nodes.iter()).any(|node| node.address.eq_ignore_ascii_case(text));
    let is_listed = has_address(address)
        || (tokio::net::lookup_host(address).await)
            .is_ok_and(|mut resolved| resolved.any(|address| has_address(&address.to_string())));
    is_listed.then_some(DirectList(list))
}

/// Applies `list`, and returns the indices of the endpoints that have moved. Each endpoint keeps its index.
pub fn merge_node_list(endpoints: &mut Vec<Endpoint>, list: DirectList) -> Vec<usize> {
    let NodeList { cluster_id, nodes } = list.0;
    let mut moved_indices = Vec::new();
    // A node's name has no colon, so it differs from every address.
    let indices: HashMap<String, usize> = (endpoints.iter())
        .map(|endpoint| match &endpoint.identity {
            Some(identity) => identity.name.clone(),
            None => endpoint.address.clone(),
        })
        .zip(0..)
        .collect();
    for node in nodes {
        let known_index = (indices.get(&node.name)).or_else(|| indices.get(&node.address));
        let mut listed = Endpoint {
            address: node.address,
            cluster_id: Some(cluster_id),
            identity: Some(Identity {
                cluster_id,
                name: node.name,
                generation: node.generation,
            }),
        };
        let Some(&index) = known_index else {
            endpoints.push(listed);
            continue;
        };
        let known = &mut endpoints[index];
        // A gateway that is cut off may not know of a move.
        if (known.identity.as_ref()).is_some_and(|identity| {
            identity.cluster_id == cluster_id && identity.generation >= node.generation
        }) {
            continue;
        }
        if known.address != listed.address {
            moved_indices.push(index);
        } else if known.cluster_id.is_none() {
            listed.cluster_id = None;
        }
        *known = listed;
    }
    moved_indices
}

#[cfg(test)]
mod tests {
    use pavane::runtime::client::NodeAddress;

    use super::*;

    fn create_list(nodes: &[(&str, u64)]) -> NodeList {
        let nodes = nodes
            .iter()
            .enumerate()
            .map(|(index, &(address, generation))| NodeAddress {
                name: format!("gateway-{index}"),
                address: address.to_owned(),
                generation,
            });
        NodeList {
            cluster_id: ClusterId(1),
            nodes: nodes.collect(),
        }
    }

    fn list_targets(endpoints: &[Endpoint]) -> Vec<(&str, Option<ClusterId>)> {
        (endpoints.iter())
            .map(|endpoint| (&*endpoint.address, endpoint.cluster_id))
            .collect()
    }

    #[test]
    fn discovered_addresses_require_their_cluster_and_a_stale_list_undoes_no_move() {
        let mut endpoints = vec![Endpoint::new("b:1".to_owned(), None)];
        for (listed, expected) in [
            (("a:1", 0), "a:1"),
            (("c:1", 1), "c:1"),
            (("a:1", 0), "c:1"),
        ] {
            merge_node_list(
                &mut endpoints,
                DirectList(create_list(&[listed, ("b:1", 0)])),
            );
            assert_eq!(
                list_targets(&endpoints),
                [("b:1", None), (expected, Some(ClusterId(1)))]
            );
        }
    }

    #[tokio::test]
    async fn list_from_behind_a_proxy_is_ignored() {
        let list = create_list(&[("127.0.0.1:1", 0), ("store.test:1", 0)]);
        for (address, expected) in [
            ("127.0.0.2:1", false),
            ("localhost:2", false),
            ("localhost:1", true),
            ("STORE.test:1", true),
        ] {
            assert_eq!(
                verify_list(address, list.clone()).await.is_some(),
                expected,
                "{address}"
            );
        }
    }
}
