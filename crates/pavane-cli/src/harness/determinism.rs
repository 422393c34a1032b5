//! Rejects the sources of nondeterminism that the checker cannot observe while a step runs.
//!
//! It reads rustc's MIR of each local crate, in which macros, aliases and types are resolved.

use std::path::Path;

use anyhow::{Result, bail};

use crate::files::read_text;

/// What a function must not do, with the fragments of MIR that show it.
const DEFECTS: [(&str, &[&str]); 4] = [
    (
        "reads a memory address",
        &[
            "(PointerExposeProvenance)",
            ">::addr(",
            ">::expose_provenance(",
            "::new_pointer::<",
            "ptr::hash::<",
        ],
    ),
    (
        "reads the identity of its thread",
        &[": std::thread::Thread;", ": std::thread::ThreadId;"],
    ),
    (
        "reads the environment or the arguments of the process",
        &[": std::env::Vars", ": std::env::Args"],
    ),
    (
        "reads the processor's clock or randomness",
        &["_rdtsc(", "_rdtscp(", "_rdrand", "_rdseed"],
    ),
];

/// The initialization of a `LazyLock` would hide a change of these in the same step.
const MUTABLE_TYPES: [&str; 4] = ["Mutex<", "RwLock<", "Atomic", "OnceLock<"];

fn find_defect(line: &str) -> Option<&'static str> {
    // The rest of the line is in a string literal.
    let code = line.split('"').next()?;
    if code.starts_with("static ")
        && let Some((_, content)) = code.split_once("LazyLock<")
        && MUTABLE_TYPES.iter().any(|name| content.contains(name))
    {
        return Some("is mutable state outside the roles");
    }
    // A method of the user may be named `addr` too.
    let is_match = |fragment: &&str| {
        code.contains(fragment)
            && (*fragment != ">::addr(" || code.contains("<impl *") || code.contains("NonNull"))
    };
    let defect = DEFECTS
        .iter()
        .find(|(_, fragments)| fragments.iter().any(is_match));
    defect.map(|defect| defect.0)
}

/// Fails at the first defect in the MIR file at `path`, of the crate `crate_name`.
pub fn check_determinism(crate_name: &str, path: &Path) -> Result<()> {
    let (text, mut item) = (read_text(path)?, "");
    for line in text.lines() {
        if let Some(signature) = line.strip_prefix("fn ") {
            item = signature.split('(').next().unwrap_or_default();
        } else if let Some(declaration) = line.strip_prefix("static ") {
            item = declaration.split(": ").next().unwrap_or_default();
        }
        if let Some(defect) = find_defect(line) {
            bail!(
                "nondeterminism: `{item}` in crate `{crate_name}` {defect}; local code must depend only on its role, its variables and `context`"
            );
        }
    }
    Ok(())
}
