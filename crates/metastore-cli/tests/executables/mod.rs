//! The `metastore` and `pavane` executables, for the tests that run clusters.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;

pub const METASTORE_PATH: &str = env!("CARGO_BIN_EXE_metastore");
pub const PROFILE: &str = if cfg!(debug_assertions) {
    "dev"
} else {
    "release"
};

/// Cargo builds only this package's executables for its tests.
pub static PAVANE_PATH: LazyLock<PathBuf> = LazyLock::new(|| {
    let mut command = Command::new(env!("CARGO"));
    // The test `commands` depends on `pavane`, with the features of `cargo test --workspace`, so that
    // build is reused. `--package pavane-cli` would compile the checker again with other features.
    command.args(["build", "--quiet", "--workspace", "--test", "commands"]);
    // Build scripts watch the package variables of a test, and would rebuild their dependents.
    for (name, _) in std::env::vars_os() {
        let text = name.to_string_lossy();
        if text.starts_with("CARGO_PKG_") || text.starts_with("CARGO_MANIFEST_") {
            command.env_remove(name);
        }
    }
    let status = command.args(["--profile", PROFILE]).status().unwrap();
    assert!(status.success(), "{command:?} ended with {status}");
    Path::new(METASTORE_PATH).with_file_name("pavane")
});
