//! A cluster moves to a later release of Pavane without a stop. That release is this checkout with three edits.

use serde_json::json;

use crate::running_builds::run_cluster;
use crate::*;

/// The packages that a node with a replicated role is built from.
const COPIED_PATHS: [&str; 5] = [
    "Cargo.toml",
    "Cargo.lock",
    "crates",
    "protocols",
    "examples",
];

/// Returns `text` with the number that follows `prefix` raised by one, and the former number.
fn raise_number(text: &str, prefix: &str) -> (String, u64) {
    let (before, rest) = text.split_once(prefix).expect(prefix);
    let (digits, after) = rest.split_at(
        rest.find(|character: char| !character.is_ascii_digit())
            .unwrap(),
    );
    let number: u64 = digits.parse().unwrap();
    (format!("{before}{prefix}{}{after}", number + 1), number)
}

/// Copies `checkout` to `destination`, and gives it a further wire version and record format.
/// Returns the former wire version and record format.
fn create_next_release(checkout: &Path, destination: &Path) -> (u64, u64) {
    fs::create_dir(destination).unwrap();
    let mut copy = Command::new("cp");
    run_command(
        copy.arg("-r")
            .args(COPIED_PATHS)
            .arg(destination)
            .current_dir(checkout),
        0,
    );
    let edit_file = |path: &str, edit: &dyn Fn(&str) -> (String, u64)| {
        let path = destination.join("crates").join(path);
        let (text, number) = edit(&fs::read_to_string(&path).unwrap());
        fs::write(path, text).unwrap();
        number
    };
    edit_file("pavane-core/src/version.rs", &|text| {
        raise_number(text, "PAVANE_NUMBER: u16 = ")
    });
    let wire_version = edit_file("pavane-runtime/src/wire/version.rs", &|text| {
        let (before, after) = text.split_once("const SUPPORTED").unwrap();
        let (after, number) = raise_number(after, "max: ");
        (format!("{before}const SUPPORTED{after}"), number)
    });
    let record_format = edit_file("pavane-core/src/storage/mod.rs", &|text| {
        let (before, after) = text.split_once("as usize] = [").unwrap();
        let (formats, after) = after.split_once(']').unwrap();
        let format: u64 = formats.rsplit(", ").next().unwrap().parse().unwrap();
        (
            format!("{before}as usize] = [{formats}, {}]{after}", format + 1),
            format,
        )
    });
    (wire_version, record_format)
}

#[test]
fn later_wire_version_and_record_format_roll_out_back_and_forward() {
    const INIT: &str = "init --topology topologies/local.toml";

    let project = Project::create_replicated_pairs("next-release");
    run_cluster(&project, "up --topology topologies/local.toml", 0);
    let mut pairs = Vec::new();
    let mut verify_data = || {
        let (key, is_leader) = (pairs.len(), |node: &&Value| node["is_leader"] == true);
        project.call_until_answered(is_leader, "put", &json!({ "key": key }));
        pairs.push(json!({ "first": key, "second": 0 }));
        assert_eq!(
            project.call_until_answered(is_leader, "list_pairs", &json!({})),
            json!(pairs)
        );
    };
    verify_data();

    let checkout = Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../..")
        .canonicalize()
        .unwrap();
    let release = project.parent.path().join("release");
    let (wire_version, record_format) = create_next_release(&checkout, &release);
    project.replace_text(
        "Cargo.toml",
        checkout.to_str().unwrap(),
        release.to_str().unwrap(),
    );
    project.declare_compatibility("topologies/local.toml");
    for arguments in [
        INIT,
        "restart shard-0-0",
        "restart",
        "rollback",
        "restart shard-0-1",
        "restart",
        INIT,
        "restart",
    ] {
        run_cluster(&project, arguments, 0);
        verify_data();
    }
    let mut status = Command::new("curl");
    status.args([
        "-sS",
        &format!("{}/status", project.get_address("shard-0-0")),
    ]);
    assert_eq!(
        run_command(&mut status, 0).parse_json()["wire_versions"]["max"],
        wire_version + 1
    );

    assert_contains(
        &run_cluster(&project, "finalize", 0).stdout,
        "Finalized version 1 (pavane = ",
    );
    verify_data();
    assert_contains(
        &run_cluster(&project, "rollback", 2).stderr,
        "cannot be rolled back",
    );
    for arguments in ["down", "up"] {
        run_cluster(&project, arguments, 0);
    }
    verify_data();

    // Even without the record of the finalization, the earlier release refuses the data.
    run_cluster(&project, "down", 0);
    fs::remove_file(
        project
            .directory
            .join("data/nodes/shard-0-0/cluster-version"),
    )
    .unwrap();
    let mut node = Command::new(project.directory.join("data/bin.previous/shard"));
    node.args(["--node", "shard-0-0", "--data-dir", "data"]);
    let error = run_command(node.current_dir(&project.directory), 1).stderr;
    assert_contains(&error, &format!("has format version {}", record_format + 1));
}
