//! Recognizes a data directory in which only version 0.1.0 or 0.2.0 has installed a build.

use super::ClusterDirectory;

impl ClusterDirectory {
    /// Returns whether `cluster.json` has version 1. The data then has no schema, and `pavane cluster`
    /// has not yet compared a later build with the one that wrote it.
    pub fn has_legacy_manifest(&self) -> bool {
        let bytes = std::fs::read(self.get_manifest_path()).unwrap_or_default();
        serde_json::from_slice::<serde_json::Value>(&bytes)
            .is_ok_and(|manifest| manifest["version"] == 1)
    }
}
