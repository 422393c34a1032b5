//! Sweeps a fault over each file system call of a restored node's first start, up to its first acknowledged write.
//! Two more starts with writes follow each fault.
//!
//! This executable is also the node program. `LD_PRELOAD` does not reach the calls that `rustix` makes: the exchange of
//! two manifests, `fallocate`, and the reads of a link count and of an inode's generation.

mod disk;
mod machine;

use std::fs::{self, File};
use std::path::Path;

use libtest_mimic::{Arguments, Trial};
use pavane_runtime::backup::{IMAGE_NAME, ImageChunk, convert_node_directory};
use pavane_runtime::client::Client;
use pavane_runtime::config::{Manifest, Topology};

use disk::{Disk, run_script};
use machine::{KIND_VARIABLE, Machine, append_byte, describe_system, nodes, read_state};

const SAVED_BYTES: [u8; 2] = [1, 2];
const OPERATOR_TIME_MS: u64 = 1000;

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    Kill,
    Error,
    PowerLoss { commits_journal: bool },
}

/// What allows the restored directory to become current.
#[derive(Clone, Copy, PartialEq)]
enum Authorization {
    Permit,
    /// That of an unsynced copy of the directory.
    Acceptance,
}

/// Returns the image of a backup with [`SAVED_BYTES`]: the entries of a replica, or the records of another node.
async fn create_image(manifest: &Manifest) -> Vec<u8> {
    let (node, mut image) = (&manifest.nodes[0], Vec::new());
    if node.group.is_some() {
        for byte in SAVED_BYTES {
            let chunk = ImageChunk::Entries(vec![byte]);
            chunk.write_frame(&mut image).unwrap();
        }
    } else {
        let mut machine = Machine::create(manifest, Disk::create(false));
        let directory = machine.directory.clone();
        (directory.issue_permit(manifest.cluster_id, &node.name, 0)).unwrap();
        let client = machine.start_node(&[]).await;
        let client = client.unwrap_or_else(|| panic!("{}", machine.read_log()));
        for byte in SAVED_BYTES {
            client.call(&append_byte::Request { byte }).await.unwrap();
        }
        machine.kill_node();
        convert_node_directory(&directory.get_node_directory(&node.name), &mut image).unwrap();
    }
    let trailer = ImageChunk::Trailer(manifest.cluster_id.0);
    trailer.write_frame(&mut image).unwrap();
    image
}

fn restore_image(machine: &Machine, image: &[u8], authorization: Authorization) {
    let (directory, manifest, node) = (&machine.directory, &machine.manifest, machine.get_node());
    let image_path = directory.get_node_directory(&node.name).join(IMAGE_NAME);
    fs::create_dir_all(image_path.parent().unwrap()).unwrap();
    fs::write(&image_path, image).unwrap();
    match authorization {
        Authorization::Permit => {
            for path in image_path.ancestors().take(4) {
                File::open(path).unwrap().sync_all().unwrap();
            }
            directory.issue_permit(manifest.cluster_id, &node.name, OPERATOR_TIME_MS)
        }
        Authorization::Acceptance => directory.accept_loss(manifest, node, OPERATOR_TIME_MS),
    }
    .unwrap();
}

/// Verifies that the node has `expected_bytes` and at most one unacknowledged byte, and appends another.
/// Returns `None` if it does not answer.
async fn verify_and_append(
    client: &Client,
    expected_bytes: &mut Vec<u8>,
    description: &str,
) -> Option<()> {
    let (bytes, has_lost_disk, time_ms) = client.call(&read_state::Request {}).await.ok()?;
    assert!(
        bytes.starts_with(expected_bytes) && bytes.len() <= expected_bytes.len() + 1,
        "{description}: the node has {bytes:?}, expected {expected_bytes:?}"
    );
    assert_eq!(
        (has_lost_disk, time_ms),
        (false, OPERATOR_TIME_MS),
        "{description}"
    );
    *expected_bytes = bytes;
    let byte = expected_bytes.len() as u8 + 1;
    client.call(&append_byte::Request { byte }).await.ok()?;
    expected_bytes.push(byte);
    Some(())
}

async fn sweep_fault(group: &str, authorization: Authorization, fault: Fault) {
    let topology = Topology::parse(&format!("group = [{{ {group} }}]"), "test.toml".as_ref());
    let manifest = Manifest::resolve_topology(&topology.unwrap(), None).unwrap();
    let (image, temporary) = (create_image(&manifest).await, tempfile::tempdir().unwrap());
    let source_path = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/tests/first_start/file_fault.c"
    );
    let script = format!("cc -shared -fPIC -o fault.so '{source_path}' -ldl");
    run_script(temporary.path(), &script);
    let [library_path, report_path] =
        ["fault.so", "report"].map(|name| temporary.path().join(name));
    let stop_node = |machine: &mut Machine| {
        machine.kill_node();
        if let Fault::PowerLoss { commits_journal } = fault {
            machine.disk.cut_power(commits_journal);
            machine.erase_restart_proof();
        }
    };
    let mut calls = Vec::new();
    for index in 1.. {
        let disk = Disk::create(matches!(fault, Fault::PowerLoss { .. }));
        let mut machine = Machine::create(&manifest, disk);
        restore_image(&machine, &image, authorization);
        let (root, index_text) = (machine.disk.get_path(), index.to_string());
        let kind = if fault == Fault::Error { "eio" } else { "kill" };
        let environment = [
            ("LD_PRELOAD", library_path.as_path()),
            ("FAULT_ROOT", &root),
            ("FAULT_REPORT", &report_path),
            ("FAULT_INDEX", Path::new(&index_text)),
            ("FAULT_KIND", Path::new(kind)),
        ];
        let mut expected_bytes = SAVED_BYTES.to_vec();
        if let Some(client) = machine.start_node(&environment).await {
            let call = fs::read_to_string(&report_path).unwrap_or_default();
            let description = format!("with a fault at call {index} `{call}`");
            verify_and_append(&client, &mut expected_bytes, &description).await;
        }
        stop_node(&mut machine);
        let Ok(call) = fs::read_to_string(&report_path) else {
            assert_eq!(expected_bytes, [1, 2, 3], "{}", machine.read_log());
            break;
        };
        fs::remove_file(&report_path).unwrap();
        let description = format!("after a fault at call {index} `{call}`");
        for _ in 0..2 {
            let result = match machine.start_with_bootstrap().await {
                Some(client) => verify_and_append(&client, &mut expected_bytes, &description).await,
                None => None,
            };
            assert!(result.is_some(), "{description}: {}", machine.read_log());
            stop_node(&mut machine);
        }
        let node_path = (machine.directory).get_node_directory(&machine.get_node().name);
        for entry in fs::read_dir(node_path).unwrap() {
            let name = entry.unwrap().file_name().into_string().unwrap();
            assert!(
                !name.starts_with(IMAGE_NAME),
                "{description}: {name} remains"
            );
        }
        calls.push(call);
    }
    for suffix in ["superblock.tmp", IMAGE_NAME, ".progress", ".wal"] {
        let is_reached = calls.iter().any(|call| call.ends_with(suffix));
        assert!(is_reached, "no call on {suffix} is among {calls:?}");
    }
    eprintln!("swept {} calls", calls.len());
}

fn main() {
    if let Ok(name) = std::env::var(KIND_VARIABLE) {
        let mut kinds = [nodes::plain(), nodes::replica()].into_iter();
        let kind = kinds.find(|kind| kind.name == name);
        pavane_runtime::run_main(describe_system(), kind.expect("the test names a kind"));
    }
    let groups = [
        ("only_copy", "kind = 'plain'"),
        ("replica", "kind = 'replica', replicas = 3"),
    ];
    let authorizations = [
        ("permit", Authorization::Permit),
        ("acceptance", Authorization::Acceptance),
    ];
    let create_power_loss = |commits_journal| Fault::PowerLoss { commits_journal };
    let faults = [
        ("kill", Fault::Kill),
        ("io_error", Fault::Error),
        ("power_loss_as_root", create_power_loss(false)),
        (
            "power_loss_after_a_journal_commit_as_root",
            create_power_loss(true),
        ),
    ];
    let mut trials = Vec::new();
    for (fault_name, fault) in faults {
        for (group_name, group) in groups {
            for (authorization_name, authorization) in authorizations {
                let name =
                    format!("{group_name}_with_{authorization_name}_outlasts_each_{fault_name}");
                let trial = Trial::test(name, move || {
                    let mut builder = tokio::runtime::Builder::new_current_thread();
                    (builder.enable_all().build()?).block_on(sweep_fault(
                        group,
                        authorization,
                        fault,
                    ));
                    Ok(())
                });
                trials.push(trial.with_ignored_flag(fault_name.ends_with("as_root")));
            }
        }
    }
    libtest_mimic::run(&Arguments::from_args(), trials).exit();
}
