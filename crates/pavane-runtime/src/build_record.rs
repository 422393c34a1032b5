//! What `pavane build` records in an executable, and the identity of one that has no record.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::{Command, Stdio};

use pavane_core::{BuildIdentity, System};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use crate::config::{ClusterDirectory, ConfigError};

/// Ends an executable of `pavane build --host`, after the record's JSON and its length as a `u64`.
const TRAILER_MAGIC: &[u8; 8] = b"PVNBUILD";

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
    pub(crate) fn read_executable(path: &Path) -> Option<Self> {
        let mut command = Command::new(path);
        let output = command
            .arg("--print-build-record")
            .stdin(Stdio::null())
            .output();
        serde_json::from_slice(&output.ok()?.stdout).ok()
    }

    /// Appends this record to the `contents` of an executable. The loader ignores it.
    pub fn append_to_executable(&self, contents: &mut Vec<u8>) {
        let json = serde_json::to_vec(self).expect("a record has no map");
        contents.extend_from_slice(&json);
        contents.extend((json.len() as u64).to_le_bytes());
        contents.extend(TRAILER_MAGIC);
    }

    /// Returns the record that [`Self::append_to_executable`] has appended to `file`, if any.
    fn read_trailer(file: &File) -> io::Result<Option<Self>> {
        let mut trailer = [[0; 8]; 2];
        let json_end = (file.metadata()?.len()).saturating_sub(size_of_val(&trailer) as u64);
        file.read_exact_at(trailer.as_flattened_mut(), json_end)?;
        let json_bytes = u64::from_le_bytes(trailer[0]);
        if trailer[1] != *TRAILER_MAGIC || json_bytes > json_end {
            return Ok(None);
        }
        let mut json = vec![0; json_bytes as usize];
        file.read_exact_at(&mut json, json_end - json_bytes)?;
        Ok(Some(serde_json::from_slice(&json)?))
    }
}

/// Returns the identity in the record of this process's executable, or else one whose id hashes the whole file.
fn identify_executable() -> io::Result<BuildIdentity> {
    // Unlike the executable's path, this link still opens the running code after a deployment has replaced it.
    let file = File::open("/proc/self/exe")?;
    if let Some(record) = BuildRecord::read_trailer(&file)? {
        return Ok(record.identity);
    }
    let (mut reader, mut hasher) = (BufReader::with_capacity(1 << 16, file), Xxh3::new());
    while !reader.fill_buf()?.is_empty() {
        hasher.update(reader.buffer());
        reader.consume(reader.buffer().len());
    }
    Ok(BuildIdentity::new(
        &BuildIdentity::compute_id(&hasher.digest128()),
        [],
    ))
}

/// Gives `system` the identity of this process's executable, unless it has one.
pub(crate) fn identify_system(system: System) -> io::Result<System> {
    match system.build {
        Some(_) => Ok(system),
        None => Ok(system.with_build(identify_executable()?)),
    }
}

/// Fails unless the build of `system` is compatible with the one that `directory` has for nodes of `kind`.
/// Returns `system` with that declaration, which running peers may not have yet.
pub(crate) fn verify_installed_build(
    system: System,
    kind: &str,
    directory: &ClusterDirectory,
) -> Result<System, ConfigError> {
    let path = directory.get_root().join("bin").join(kind);
    let Some(BuildRecord {
        identity: installed,
        ..
    }) = BuildRecord::read_executable(&path)
    else {
        return Ok(system);
    };
    let mut build = system.get_build();
    if !build.is_compatible(&installed) {
        let message = format!(
            "this program is build {}, which is not declared compatible with the installed build {}. Compile it from that build's sources with `pavane build --host PACKAGE`; or {}, and run `pavane cluster init`",
            build.id,
            installed.id,
            installed.describe_declaration(&build)
        );
        return Err(ConfigError::from_message(&path, message));
    }
    if build.id != installed.id {
        build.compatible_ids.insert(installed.id);
    }
    Ok(system.with_build(build))
}
