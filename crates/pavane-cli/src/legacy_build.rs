//! Refuses to replace a build of 0.1.0 or 0.2.0 with one that may misread its data.
//!
//! That data has no schema and no hash of code, so the evidence is the installed executable: its
//! contents, and whether any source file is newer. See journal/legacy-builds.md.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use pavane_runtime::LegacyDifference;

use crate::files::read_bytes;

/// Precedes, in a node's executable, the local crates without [`METADATA_KEY`]. A `;` ends them.
pub const CRATE_LIST_PREFIX: &str = "pavane-compared-crates:";
/// The key of `[package.metadata.pavane]` that declares a crate able to read such data.
pub const METADATA_KEY: &str = "opens-legacy-data";

/// Fails unless the executable at `new_path` reads the data of the one at `old_path` as it was written.
/// Without `old_path`, nothing shows that a stored definition is unchanged.
pub fn verify_legacy_upgrade(old_path: Option<&Path>, new_path: &Path) -> Result<()> {
    let bytes = read_bytes(new_path)?;
    let text = String::from_utf8_lossy(&bytes);
    let list = text
        .split_once(CRATE_LIST_PREFIX)
        .and_then(|pair| pair.1.split_once(';'));
    let Some((crate_names, _)) = list.filter(|pair| !pair.0.is_empty()) else {
        return Ok(());
    };
    let mut command = Command::new(new_path);
    let output = command
        .arg("--compare-legacy-build")
        .arg(old_path.unwrap_or(Path::new("/dev/null")))
        .output()?;
    let mut differences: Vec<LegacyDifference> =
        serde_json::from_slice(&output.stdout).with_context(|| format!("{command:?} failed"))?;
    // `pavane build` gives an executable the modification time of the newest source of those crates.
    let has_newer_source = match old_path {
        Some(path) => new_path.metadata()?.modified()? >= path.metadata()?.modified()?,
        None => true,
    };
    differences.retain(|difference| {
        (difference.is_certain || has_newer_source)
            && (difference.crate_name.as_ref())
                .is_none_or(|name| crate_names.split(',').any(|listed| listed == name))
    });
    let describe_difference = |difference: &LegacyDifference| match difference.is_certain {
        true => format!("{} has changed", difference.subject),
        false => format!("{} may have changed", difference.subject),
    };
    ensure!(
        differences.is_empty(),
        "{} is a build of Pavane 0.1.0 or 0.2.0, whose data has no schema, and the new build could misread it, so nothing was changed:\n  {}\n\
         First deploy these definitions as that build had them, and change them in a later deployment. If they are \
         unchanged, put `{METADATA_KEY} = true` under `[package.metadata.pavane]` in Cargo.toml",
        old_path.map_or(
            "the executable that is missing from bin/".to_owned(),
            |path| path.display().to_string()
        ),
        Vec::from_iter(differences.iter().map(describe_difference)).join("\n  ")
    );
    Ok(())
}
