//! Recognizes a data directory in which only version 0.1.0 or 0.2.0 has installed a build.

use super::{ClusterDirectory, ConfigError};

impl ClusterDirectory {
    /// Returns whether `cluster.json` has version 1. The data then has no schema, and the operator
    /// has not yet confirmed that a later build has its types.
    pub fn has_legacy_manifest(&self) -> bool {
        matches!(self.read_manifest_version(), Ok(Some(1)))
    }

    /// Fails if [`Self::has_legacy_manifest`] holds, or the manifest cannot be read.
    pub(crate) fn verify_no_legacy_manifest(&self) -> Result<(), ConfigError> {
        let message = "the data of Pavane 0.1.0 and 0.2.0 has no schema; first run `pavane cluster init`, and confirm that its types are unedited";
        match self.read_manifest_version()? == Some(1) {
            true => Err(ConfigError::from_message(self.get_root(), message)),
            false => Ok(()),
        }
    }
}
