//! The manifest of a cluster that a restore creates.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{ClusterId, Manifest, NodeEntry};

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

    /// Returns the manifest of a new cluster for the data of this one, with the addresses and settings of `layout`.
    ///
    /// # Errors
    /// Unless `layout` has the same nodes, apart from further single nodes of a kind that `is_scalable`.
    pub fn create_restored(
        &self,
        mut layout: Self,
        is_scalable: impl Fn(&str) -> bool,
        max_start_time_ms: u64,
    ) -> Result<Self, String> {
        const RULE: &str = "stored data depends on `count` and `replicas`, so keep them";

        if let Some(node) = self
            .nodes
            .iter()
            .find(|node| layout.find_node(&node.name).is_none())
        {
            return Err(format!(
                "the backup has the node `{}`, but the new cluster would not; {RULE}",
                node.name
            ));
        }
        // Stored data refers to nodes by index.
        layout
            .nodes
            .sort_by_cached_key(|node| self.find_node(&node.name).unwrap_or(usize::MAX));
        let mut added_nodes = layout.nodes[self.nodes.len()..].iter();
        if let Some(node) =
            added_nodes.find(|node| node.group.is_some() || !is_scalable(&node.kind))
        {
            return Err(format!(
                "the topology has the node `{}`, but the backup does not; {RULE}",
                node.name
            ));
        }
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
