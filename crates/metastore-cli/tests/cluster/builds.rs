//! The installation of executables, and the checks before it.

use std::fs::{self, File, Permissions};
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Stdio;

use pavane::runtime::client::{ClientConfig, NodeStatus, query_status};
use pavane::runtime::config::ClusterDirectory;

use crate::backups::{continue_command, run_until_call};
use crate::placement::{Machines, OPERATOR, block_on, copy_path, format_topology};
use crate::processes::{assert_failure, expect_failure};
use crate::support::{Cluster, EXECUTABLE_DIRECTORY, expect_success, wait_until};

/// Returns the directory of another build with the same behaviour.
pub(crate) fn create_build(cluster: &Cluster, name: &str) -> String {
    let directory = cluster.get_directory().join(name);
    copy_path(Path::new(&*EXECUTABLE_DIRECTORY), &directory);
    let mut file = File::options()
        .append(true)
        .open(directory.join("shard"))
        .unwrap();
    file.write_all(name.as_bytes()).unwrap();
    directory.to_str().unwrap().to_owned()
}

pub(crate) fn is_installed(cluster: &Cluster, name: &str) -> bool {
    let bytes = fs::read(cluster.get_directory().join("bin/shard")).unwrap();
    bytes.ends_with(name.as_bytes())
}

/// A follower serves from its leader's first message, but records that only after it has applied an entry.
fn wait_for_service_records(cluster: &Cluster) {
    let directory = ClusterDirectory::new(cluster.get_directory());
    for node in directory.load_manifest().unwrap().nodes {
        let executable_path = cluster.get_directory().join("bin").join(&node.kind);
        wait_until(|| directory.has_served(&node.name, &executable_path));
    }
}

#[test]
fn rollback_installs_the_last_build_that_served_on_separately_started_machines() {
    let cluster = Cluster::create_empty();
    let topology_path = cluster.get_directory().join("topology.toml");
    fs::write(&topology_path, format_topology(&[1, 2, 3])).unwrap();
    let deploy_build = |name, machines: &[&str]| {
        let (build, topology) = (
            create_build(&cluster, name),
            topology_path.to_str().unwrap(),
        );
        cluster.run_pavane(&["init", "--executables", &build, "--topology", topology]);
        for machine in machines {
            cluster.run_pavane(&["up", "--machine", machine]);
        }
        if machines.len() == 3 {
            cluster.run_pavane(&["status", "--wait"]);
            wait_for_service_records(&cluster);
        }
        cluster.run_pavane(&["down"]);
    };
    deploy_build("older", &["m1", "m2", "m3"]);
    deploy_build("working", &["m1", "m2", "m3"]);
    // The nodes of one machine answer, but have no majority.
    deploy_build("never-served", &["m1"]);
    deploy_build("latest", &["m1"]);
    cluster.run_pavane(&["rollback"]);
    assert!(is_installed(&cluster, "working"));
}

fn is_previous_build(cluster: &Cluster, name: &str) -> bool {
    let bytes = fs::read(cluster.get_directory().join("bin.previous/shard")).unwrap();
    bytes.ends_with(name.as_bytes())
}

/// Lets the stopped `cluster` serve with the executables in `build`, and stops it again.
fn roll_out_build(cluster: &Cluster, build: &str) {
    cluster.run_pavane(&["init", "--executables", build]);
    wait_until(|| {
        cluster.run_pavane(&["up"]);
        cluster.get_directory().join("bin/.deployed").exists()
    });
    cluster.run_pavane(&["down"]);
}

fn kill_before_call(cluster: &Cluster, arguments: &[&str], pattern: &str) {
    let mut command = run_until_call(cluster, arguments, pattern);
    command.kill().unwrap();
    command.wait().unwrap();
}

/// The steps with which an installation replaces a build that has served.
const INSTALLATION_CALLS: [&str; 4] = [
    "rename */bin.new",
    "fsync */bin",
    "rename */bin.previous",
    "rename */bin.pending",
];

#[test]
fn repetition_of_an_interrupted_rollback_installs_the_previous_build() {
    let cluster = Cluster::start("single");
    cluster.run_pavane(&["down"]);
    let builds = ["working", "faulty"].map(|name| create_build(&cluster, name));
    for pattern in INSTALLATION_CALLS {
        for build in &builds {
            roll_out_build(&cluster, build);
        }
        kill_before_call(&cluster, &["rollback"], pattern);
        // A service manager starts nodes without completing the installation.
        assert!(
            is_installed(&cluster, "working") || is_installed(&cluster, "faulty"),
            "{pattern}"
        );
        cluster.run_pavane(&["rollback"]);
        assert!(is_installed(&cluster, "working"), "{pattern}");
        assert!(is_previous_build(&cluster, "faulty"), "{pattern}");
    }
}

#[test]
fn second_rollback_reverts_the_first_only_after_a_start_and_keeps_both_builds() {
    let cluster = Cluster::start("single");
    cluster.run_pavane(&["down"]);
    for name in ["working", "faulty"] {
        roll_out_build(&cluster, &create_build(&cluster, name));
    }
    for _ in 0..2 {
        cluster.run_pavane(&["rollback"]);
        assert!(is_installed(&cluster, "working") && is_previous_build(&cluster, "faulty"));
    }
    cluster.run_pavane(&["start", "gateway-0"]);
    cluster.run_pavane(&["rollback"]);
    assert!(is_installed(&cluster, "faulty") && is_previous_build(&cluster, "working"));
}

#[test]
fn next_command_completes_an_interrupted_deployment() {
    let cluster = Cluster::start("single");
    let [first, second] = ["first", "second"].map(|name| create_build(&cluster, name));
    let backup_path = cluster.get_directory().join("backup");
    for arguments in [&["backup", backup_path.to_str().unwrap()][..], &["up"]] {
        cluster.run_pavane(&["down"]);
        roll_out_build(&cluster, &first);
        cluster.run_pavane(&["up"]);
        let init_arguments = ["init", "--executables", &second];
        kill_before_call(&cluster, &init_arguments, "rename */bin.pending");
        cluster.run_pavane(arguments);
        assert!(is_installed(&cluster, "second") && is_previous_build(&cluster, "first"));
    }
    assert!(backup_path.join("bin/shard").exists());
}

#[test]
fn start_of_a_node_with_another_wire_version_names_the_remedy() {
    let cluster = Cluster::start("single");
    let addresses = cluster.list_gateways();
    let mut stream = TcpStream::connect(&addresses[0]).unwrap();
    stream.write_all(b"\xF0PVN\x01").unwrap();
    let mut rejection = Vec::new();
    stream.read_to_end(&mut rejection).unwrap();

    // The process of the node only sleeps, and this test rejects the connections to its address.
    let path = cluster.get_directory().join("bin/gateway");
    fs::rename(&path, path.with_extension("original")).unwrap();
    let script = "#!/bin/sh\n[ $1 = --data-dir ] && touch started && exec sleep 600\nexec \"$0.original\" \"$@\"\n";
    fs::write(&path, script).unwrap();
    fs::set_permissions(&path, Permissions::from_mode(0o755)).unwrap();
    cluster.run_pavane(&["down"]);
    let mut command = cluster.create_pavane_command(&["start", "gateway-1"]);
    let start = command.stderr(Stdio::piped()).spawn().unwrap();
    wait_until(|| cluster.get_directory().join("started").exists());
    let listener = TcpListener::bind(&addresses[1]).unwrap();
    let server = std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let mut preamble = [0; 5];
            _ = stream.read_exact(&mut preamble);
            if &preamble == b"close" {
                break;
            }
            _ = stream.write_all(&rejection);
            _ = stream.read_to_end(&mut Vec::new());
        }
    });
    let output = start.wait_with_output().unwrap();
    // Such a node cannot be drained.
    expect_failure(&cluster, &["init"], "run `pavane cluster down` on");
    let mut stream = TcpStream::connect(&addresses[1]).unwrap();
    stream.write_all(b"close").unwrap();
    server.join().unwrap();
    assert_failure(output, "Use the `pavane` of the release");
}

#[test]
fn executables_are_checked_and_synced_before_they_replace_the_installed_ones() {
    let cluster = Cluster::start("single");
    let build = create_build(&cluster, "second");
    let arguments = ["init", "--executables", &build];
    let set_mode =
        |mode| fs::set_permissions(format!("{build}/shard"), Permissions::from_mode(mode));
    set_mode(0o644).unwrap();
    expect_failure(&cluster, &arguments, "it needs the execute permission");
    set_mode(0o755).unwrap();

    let init = run_until_call(&cluster, &arguments, "fsync */bin.new/*");
    let was_installed = is_installed(&cluster, "second");
    expect_success(continue_command(init));
    assert!(!was_installed && is_installed(&cluster, "second"));
}

#[test]
fn build_is_not_installed_if_the_running_ones_cannot_be_described() {
    let machines = Machines::start("tls = true\n");
    // The status needs only the client certificate.
    fs::remove_file(machines.get_path("operator/tls/node.key")).unwrap();
    machines.run_pavane(OPERATOR, "status --wait");
    machines.expect_refusal(OPERATOR, "init", "did not describe its build");
}

/// Answers one status query on `stream`.
fn answer_status_query(mut stream: TcpStream, status: &NodeStatus) {
    const WELCOME_TAG: u8 = 1;
    const RESPONSE_TAG: u8 = 5;
    let mut preamble = [0; 6];
    stream.read_exact(&mut preamble).unwrap();
    let mut answer_packet = |create_answer: &dyn Fn(&[u8]) -> Vec<u8>| {
        let mut length = [0; 4];
        stream.read_exact(&mut length).unwrap();
        let mut packet = vec![0; u32::from_le_bytes(length) as usize];
        stream.read_exact(&mut packet).unwrap();
        stream
            .write_all(&pavane::encode(&create_answer(&packet)))
            .unwrap();
    };
    answer_packet(&|_| vec![WELCOME_TAG, preamble[5]]);
    let json = serde_json::to_vec(status).unwrap();
    answer_packet(&|request| [&[RESPONSE_TAG], &request[1..9], &json].concat());
    _ = stream.read_to_end(&mut Vec::new());
}

#[test]
fn start_waits_for_a_description_that_takes_over_5_seconds() {
    let cluster = Cluster::start("single");
    let address = cluster.list_gateways().remove(0);
    let status = block_on(query_status(&ClientConfig::default(), &address)).unwrap();
    cluster.run_pavane(&["down"]);

    let listener = TcpListener::bind(&address).unwrap();
    let server = std::thread::spawn(move || {
        answer_status_query(listener.accept().unwrap().0, &status);
        // The survey asks twice.
        _ = listener.accept().unwrap().0.read_to_end(&mut Vec::new());
        let mut stream = listener.accept().unwrap().0;
        drop(listener);
        _ = stream.read_to_end(&mut Vec::new());
    });
    cluster.run_pavane(&["up"]);
    server.join().unwrap();
}

#[test]
fn node_that_closes_its_listener_after_its_status_fails_no_command() {
    let cluster = Cluster::start("single");
    let address = cluster.list_gateways().remove(0);
    let status = block_on(query_status(&ClientConfig::default(), &address)).unwrap();
    cluster.run_pavane(&["down"]);

    let listener = TcpListener::bind(&address).unwrap();
    let server = std::thread::spawn(move || {
        let stream = listener.accept().unwrap().0;
        drop(listener);
        answer_status_query(stream, &status);
    });
    cluster.run_pavane(&["init", "--executables", &EXECUTABLE_DIRECTORY]);
    server.join().unwrap();
}

#[test]
fn missing_certificates_are_not_replaced_by_a_second_authority() {
    let machines = Machines::start("tls = true\n");
    machines.run_pavane("m3", "down");
    fs::remove_dir_all(machines.get_path("m3/tls")).unwrap();
    machines.expect_refusal("m3", "up --machine m3", "tls/ is missing");
    assert!(!machines.get_path("m3/tls").exists());

    machines.stop_machines(&["m1", "m2"]);
    fs::remove_dir_all(machines.get_path("operator/tls")).unwrap();
    machines.run_pavane(OPERATOR, "certificates renew --skip-unreachable");
    machines.start_machines(&["m1", "m2", "m3"]);
    machines.verify_keys();
}

/// Creates `directory` with executables that describe themselves as those of an earlier release.
pub(crate) fn create_earlier_release(directory: &Path) {
    fs::create_dir(directory).unwrap();
    for kind in ["shard", "sequencer", "gateway"] {
        let script = format!(
            "#!/bin/sh\n'{}/{kind}' \"$@\" | sed 's/\"wire_version\"/\"unknown\"/'",
            *EXECUTABLE_DIRECTORY
        );
        fs::write(directory.join(kind), script).unwrap();
        fs::set_permissions(directory.join(kind), Permissions::from_mode(0o700)).unwrap();
    }
}

#[test]
fn rollback_installs_no_earlier_release_once_a_replica_has_opened_its_data() {
    let machines = Machines::create();
    expect_success(machines.run_init(&format_topology(&[1, 2, 3])));
    create_earlier_release(&machines.get_path("operator/bin.previous"));
    // These replicas cannot serve without their peers.
    machines.run_pavane(OPERATOR, "start shard-0-0");
    machines.run_pavane(OPERATOR, "down");
    machines.expect_refusal(OPERATOR, "rollback", "has already opened its data");
    // A start that ends between its recovery and its first connection has not written this file.
    fs::remove_file(machines.get_path("operator/nodes/shard-0-0/placement")).unwrap();
    machines.expect_refusal(OPERATOR, "rollback", "has already opened its data");
    for path in ["operator/nodes", "operator/markers/shard-0-0.progress"] {
        fs::remove_dir_all(machines.get_path(path)).unwrap();
    }
    machines.run_pavane(OPERATOR, "rollback");
}
