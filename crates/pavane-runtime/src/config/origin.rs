//! The manifest of a cluster that a restore creates.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::placement::format_group_name;
use super::{ClusterId, Manifest, NodeEntry, NodePresence};

/// What a restored cluster knows of those before it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// The cluster from which a chain of backups and restores leads to this one.
    pub first_cluster_id: ClusterId,
    /// The latest Unix time at which a node of a replaced cluster has started. Its clock may have been
    /// ahead, so [`pavane_core::Recovery::start_time_ms`] is at least this.
    pub max_start_time_ms: u64,
    /// The nodes that may not have received their image yet. `allow_lost_disk` does not let them start without it.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub pending_nodes: BTreeSet<String>,
}

impl Manifest {
    /// Returns [`Origin::first_cluster_id`], or the id of a cluster that was not restored.
    pub fn get_first_cluster_id(&self) -> ClusterId {
        (self.origin.as_ref()).map_or(self.cluster_id, |origin| origin.first_cluster_id)
    }

    pub(super) fn get_min_start_time_ms(&self) -> u64 {
        (self.origin.as_ref()).map_or(0, |origin| origin.max_start_time_ms)
    }

    /// Sets [`Origin::pending_nodes`] to those of `nodes` that would otherwise start without their image. A node
    /// without a machine finds that in its directory.
    pub fn record_pending_images(&mut self, nodes: &[&NodeEntry]) {
        let names = (nodes.iter())
            .filter(|node| node.machine.is_some() && self.get_settings(&node.kind).allow_lost_disk)
            .map(|node| node.name.clone())
            .collect();
        if let Some(origin) = &mut self.origin {
            origin.pending_nodes = names;
        }
    }

    /// Returns whether `node` is one of [`Origin::pending_nodes`], and no move has discarded its data since.
    pub(super) fn is_image_pending(&self, node: &NodeEntry) -> bool {
        node.min_data_generation == 0
            && (self.origin.as_ref())
                .is_some_and(|origin| origin.pending_nodes.contains(&node.name))
    }

    /// Gives the groups of `layout`, in the order of each kind, the names and indices of those here. Stored data refers to both.
    fn match_nodes(
        &self,
        layout: &Self,
        is_scalable: impl Fn(&str) -> bool,
    ) -> Result<Vec<NodeEntry>, String> {
        let mut new_groups =
            Vec::from_iter(layout.list_groups().filter(|group| !group[0].is_removed()));
        let describe_surplus = |node: &NodeEntry| {
            format!(
                "the topology has the node `{}`, but the backup does not",
                node.name
            )
        };
        let mut nodes = Vec::new();
        for group in self.list_groups() {
            if group[0].is_removed() {
                let start = nodes.len();
                nodes.extend_from_slice(group);
                (nodes[start..].iter_mut())
                    .for_each(|node| node.raise_presence(NodePresence::Retired));
                continue;
            }
            let is_match = |new: &&[NodeEntry]| {
                (&new[0].kind, new[0].group.is_some()) == (&group[0].kind, group[0].group.is_some())
            };
            let new_group = (new_groups.iter().position(is_match))
                .map_or(&[][..], |index| new_groups.remove(index));
            if let Some(node) = group.get(new_group.len()) {
                return Err(format!(
                    "the backup has the node `{}`, but the new cluster would not",
                    node.name
                ));
            } else if let Some(node) = new_group.get(group.len()) {
                return Err(describe_surplus(node));
            }
            nodes.extend(group.iter().zip(new_group).map(|(saved, new)| NodeEntry {
                name: saved.name.clone(),
                group: saved.group.clone(),
                is_added: saved.is_added,
                presence: saved.presence,
                ..new.clone()
            }));
        }
        for group in new_groups {
            let kind = &group[0].kind;
            if !is_scalable(kind) || group[0].group.is_some() && !group[0].is_added {
                return Err(describe_surplus(&group[0]));
            }
            let groups = nodes.chunk_by(NodeEntry::is_same_group);
            let name =
                format_group_name(kind, groups.filter(|group| group[0].kind == *kind).count());
            nodes.extend(group.iter().map(|node| NodeEntry {
                name: node.name.replacen(node.get_group_name(), &name, 1),
                group: node.group.as_ref().map(|_| name.clone()),
                is_added: true,
                presence: NodePresence::Staying,
                ..node.clone()
            }));
        }
        Ok(nodes)
    }

    /// Returns the manifest of a new cluster for the data of this one, with the addresses and settings of `layout`.
    ///
    /// # Errors
    /// Unless `layout` has as many groups as have run, apart from further ones of a kind that `is_scalable`. Those must
    /// be single nodes, or groups that were added to the cluster of `layout`.
    pub fn create_restored(
        &self,
        mut layout: Self,
        is_scalable: impl Fn(&str) -> bool,
        max_start_time_ms: u64,
    ) -> Result<Self, String> {
        layout.nodes = self.match_nodes(&layout, is_scalable).map_err(|cause| {
            format!("{cause}; stored data depends on `count` and `replicas`, so keep them")
        })?;
        for node in &mut layout.nodes {
            (
                node.generation,
                node.min_data_generation,
                node.data_move_generation,
            ) = (0, 0, 0);
            node.is_exported = false;
        }
        Ok(Self {
            cluster_id: ClusterId(rand::random()),
            origin: Some(Origin {
                first_cluster_id: self.get_first_cluster_id(),
                max_start_time_ms: max_start_time_ms.max(self.get_min_start_time_ms()),
                pending_nodes: BTreeSet::new(),
            }),
            bootstrapped_groups: Default::default(),
            ..layout
        })
    }
}
