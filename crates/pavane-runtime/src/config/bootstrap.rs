//! Records in the manifest that a group has been bootstrapped, since a node cannot start without that file.

use std::collections::BTreeSet;
use std::fs::File;

use super::disk_history::get_unix_time_ms;
use super::{ClusterDirectory, ClusterId, ConfigError, Manifest, NodeEntry};

/// The time after a cluster's creation in which an empty replica can be a new one.
const BOOTSTRAP_PERIOD_MS: u64 = 24 * 60 * 60 * 1000;

pub(super) fn compute_bootstrap_deadline_ms() -> u64 {
    get_unix_time_ms() + BOOTSTRAP_PERIOD_MS
}

impl NodeEntry {
    /// Returns the name of its replica group, or its own name if it has none.
    pub fn get_group_name(&self) -> &String {
        self.group.as_ref().unwrap_or(&self.name)
    }
}

impl Manifest {
    /// Returns whether `node`, which has a replicated role, cannot be on its first start. The deadline
    /// covers the copies of the manifest that were made before that start.
    pub(super) fn is_bootstrapped(&self, node: &NodeEntry) -> bool {
        let is_expired = |deadline_ms| get_unix_time_ms() > deadline_ms;
        // A replica is moved without its data only while other replicas have stored data.
        let is_moved_replica =
            |other: &NodeEntry| node.is_same_group(other) && other.min_data_generation > 0;
        let deadline_ms = node.bootstrap_deadline_ms.or(self.bootstrap_deadline_ms);
        self.bootstrapped_groups.contains(node.get_group_name())
            || node.data_move_generation > 0
            || deadline_ms.is_none_or(is_expired)
            || self.nodes.iter().any(is_moved_replica)
    }
}

impl ClusterDirectory {
    /// Adds `names` to [`Manifest::bootstrapped_groups`] in the stored manifest of `cluster_id`. It
    /// waits for the lock that `pavane cluster` holds while it changes the directory.
    pub fn record_bootstrap(
        &self,
        cluster_id: ClusterId,
        names: &BTreeSet<String>,
    ) -> Result<(), ConfigError> {
        let is_outdated = |manifest: &Manifest| {
            manifest.cluster_id == cluster_id && !manifest.bootstrapped_groups.is_superset(names)
        };
        if !is_outdated(&self.load_manifest()?) {
            return Ok(());
        }
        let _lock = File::open(self.get_root())
            .and_then(|file| file.lock().map(|()| file))
            .map_err(|error| ConfigError::from_io(self.get_root(), error))?;
        let mut manifest = self.load_manifest()?;
        if !is_outdated(&manifest) {
            return Ok(());
        }
        manifest.bootstrapped_groups.extend(names.iter().cloned());
        self.save_manifest(&manifest)
    }

    /// Makes the stored manifest treat the nodes that the manifest `saved` of a backup lacks as newly
    /// added, since a restore discards their data. The caller locks the directory.
    pub fn reset_added_nodes(&self, saved: &Manifest) -> Result<(), ConfigError> {
        let stored = self.load_manifest()?;
        let mut manifest = stored.clone();
        let saved_names = BTreeSet::from_iter(
            (saved.nodes.iter()).flat_map(|node| [&node.name, node.get_group_name()]),
        );
        (manifest.bootstrapped_groups).retain(|name| saved_names.contains(name));
        for node in manifest.nodes.iter_mut().skip(saved.nodes.len()) {
            node.bootstrap_deadline_ms = Some(compute_bootstrap_deadline_ms());
        }
        if manifest == stored {
            return Ok(());
        }
        self.write_manifest(manifest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::Topology;

    #[test]
    fn cluster_of_a_release_without_deadlines_counts_as_bootstrapped() {
        let text = "[[group]]\nkind = 'a'\nreplicas = 3";
        let topology = Topology::parse(text, "a.toml".as_ref()).unwrap();
        let list_results = |previous: &Manifest| {
            let updated = Manifest::resolve_topology(&topology, Some(previous)).unwrap();
            [previous, &updated].map(|manifest| manifest.is_bootstrapped(&manifest.nodes[0]))
        };
        let mut manifest = Manifest::resolve_topology(&topology, None).unwrap();
        assert_eq!(list_results(&manifest), [false; 2]);
        manifest.bootstrap_deadline_ms = None;
        assert_eq!(list_results(&manifest), [true; 2]);
    }

    #[test]
    fn added_node_without_a_group_has_its_own_deadline() {
        let mut topology = Topology::parse("[[group]]\nkind = 'a'", "a.toml".as_ref()).unwrap();
        let mut previous = Manifest::resolve_topology(&topology, None).unwrap();
        previous.bootstrap_deadline_ms = Some(1);
        topology.groups[0].count = 2;
        topology.scalable_kinds.insert("a".to_owned());
        let manifest = Manifest::resolve_topology(&topology, Some(&previous)).unwrap();
        assert!(manifest.is_bootstrapped(&manifest.nodes[0]));
        assert!(!manifest.is_bootstrapped(&manifest.nodes[1]));
    }
}
