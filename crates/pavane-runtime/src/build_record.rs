//! What `pavane build` records in a node's executable, and the identity that an embedded node takes from it.

use std::collections::BTreeSet;
use std::path::Path;
use std::process::{Command, Stdio};

use pavane_core::{BuildIdentity, System};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::config::{ClusterDirectory, ConfigError};

/// The identity of a build, and the inputs that its id hashes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BuildRecord {
    /// The id, and the builds that are declared compatible.
    pub identity: BuildIdentity,
    /// The name of each input, and a hash of its value.
    pub inputs: BTreeSet<(String, u128)>,
}

impl BuildRecord {
    /// Creates the record of a build with `inputs`. Only those `declared_pairs` count that have its id.
    pub fn new(inputs: BTreeSet<(String, u128)>, declared_pairs: &[[String; 2]]) -> Self {
        let id = BuildIdentity::compute_id(&inputs);
        let own_pairs = declared_pairs.iter().filter(|pair| pair.contains(&id));
        let other_ids = own_pairs.flatten().filter(|&other| *other != id);
        let identity = BuildIdentity::new(&id, other_ids.map(String::as_str));
        Self { identity, inputs }
    }

    /// Returns the record in the executable at `path`, unless it is missing or has none.
    fn read_executable(path: &Path) -> Option<Self> {
        let mut command = Command::new(path);
        let output = command
            .arg("--print-build-record")
            .stdin(Stdio::null())
            .output();
        serde_json::from_slice(&output.ok()?.stdout).ok()
    }

    /// Returns the name of an input that had another value when `system` was compiled.
    fn find_different_input(&self, system: &System) -> Option<&str> {
        let (observed, _) = system.input_hashes.as_chunks::<8>().0.as_chunks::<2>();
        let is_different = |(name, hash): &&(String, u128)| {
            let expected = [xxh3_64(name.as_bytes()), *hash as u64].map(u64::to_le_bytes);
            observed.iter().any(|entry| entry[0] == expected[0]) && !observed.contains(&expected)
        };
        Some(&self.inputs.iter().find(is_different)?.0)
    }
}

/// Gives `system` the identity of the current or the previous build in `directory`, whichever has its inputs.
pub(crate) fn adopt_installed_build(
    system: System,
    kind: &str,
    directory: &ClusterDirectory,
) -> Result<System, ConfigError> {
    if system.build.is_some() {
        return Ok(system);
    }
    let [path, previous_path] =
        ["bin", "bin.previous"].map(|name| directory.get_root().join(name).join(kind));
    let Some(installed) = BuildRecord::read_executable(&path) else {
        return Ok(system);
    };
    let Some(input) = installed.find_different_input(&system) else {
        return Ok(system.with_build(installed.identity));
    };
    match BuildRecord::read_executable(&previous_path) {
        Some(previous)
            if previous.find_different_input(&system).is_none()
                && previous.identity.is_compatible(&installed.identity) =>
        {
            Ok(system.with_build(previous.identity))
        }
        _ => Err(ConfigError::from_message(
            &path,
            format!(
                "this program is not of the installed build {}: the input `{input}` differs. Build it from that build's sources, or install its own with `pavane cluster init`",
                installed.identity.id
            ),
        )),
    }
}
