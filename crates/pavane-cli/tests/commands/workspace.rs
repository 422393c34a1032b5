//! The crates that a command selects in a workspace.

use crate::*;

#[test]
fn every_library_is_selected_or_reported_as_skipped() {
    let root = tempfile::tempdir().unwrap();
    let pavane_path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../pavane");
    let workspace = "workspace = { resolver = '3', members = ['crates/*'] }";
    fs::write(root.path().join("Cargo.toml"), workspace).unwrap();
    let definition = "pub fn list_scenarios() {}";
    for (name, library, other_path) in [
        (
            "named",
            "pub use scenarios::list_scenarios;",
            "src/scenarios.rs",
        ),
        ("glob", "pub use scenarios::*;", "src/scenarios/mod.rs"),
        ("helper", "pub use other::*;", "tests/scenarios.rs"),
        ("private", "use pavane::prelude::*;", "src/tests.rs"),
    ] {
        let manifest = format!(
            "package = {{ name = '{name}', edition = '2024' }}\ndependencies.pavane.path = {pavane_path:?}"
        );
        for (path, text) in [
            ("Cargo.toml", &manifest[..]),
            ("src/lib.rs", library),
            (other_path, definition),
        ] {
            let path = root.path().join("crates").join(name).join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
    }
    // This flag needs one crate, so the command lists its selection and builds nothing.
    let output = run_command(&mut create_command(root.path(), "check --scenario any"), 2);
    assert_contains(&output.stderr, "with -p: glob, named\n");
    assert_contains(&output.stderr, "skipping package `helper`");
}
