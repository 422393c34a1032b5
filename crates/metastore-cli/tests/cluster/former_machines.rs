//! A replica's former machine, which has lost its host name to another one. It needs root.

use std::fs;
use std::process::Command;

use serde_json::Value;

use crate::namespaces::{Network, get_host};
use crate::support::{Cluster, EXECUTABLE_DIRECTORY, expect_success, wait_until};

/// A further one is the former machine.
const MACHINE_COUNT: usize = 3;

/// Starts a running follower again on the former machine, which also has its IP address if `has_same_address`, and
/// requires the refusal.
fn start_former_process(has_same_address: bool) {
    // The build may need the network.
    let executable_directory = &*EXECUTABLE_DIRECTORY;
    let run_test = move || {
        let (network, cluster) = (
            Network::create_and_enter(MACHINE_COUNT + 1),
            Cluster::create_empty(),
        );
        let temporary = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let [hosts_path, topology_path, copy_path] =
            ["hosts", "topology.toml", "copy"].map(|name| temporary.path().join(name));
        let hosts = (0..MACHINE_COUNT).map(|index| format!("{} m{index}.test\n", get_host(index)));
        fs::write(&hosts_path, String::from_iter(hosts)).unwrap();
        // `ip netns exec` gives each command its own mounts.
        let run_command = |machine_index, command: &Command| {
            let mut shell = Command::new("sh");
            shell
                .args(["-c", r#"mount --bind "$0" /etc/hosts && exec "$@""#])
                .arg(&hosts_path);
            shell.arg(command.get_program()).args(command.get_args());
            network
                .wrap_command(machine_index, &shell)
                .output()
                .unwrap()
        };
        let run_pavane = |arguments: &[&str]| {
            expect_success(run_command(0, &cluster.create_pavane_command(arguments)))
        };
        let mut topology = "group = [{ kind = 'shard', replicas = 3 }, { kind = 'sequencer', replicas = 1 }, { kind = 'gateway' }]\n".to_owned();
        topology.extend(
            (0..MACHINE_COUNT)
                .map(|index| format!("[[machine]]\nname = 'm{index}'\nhost = 'm{index}.test'\n")),
        );
        fs::write(&topology_path, topology).unwrap();
        run_pavane(&[
            "init",
            "--topology",
            topology_path.to_str().unwrap(),
            "--executables",
            executable_directory,
        ]);
        for index in 0..MACHINE_COUNT {
            let command = cluster.create_pavane_command(&["up", "--machine", &format!("m{index}")]);
            expect_success(run_command(index, &command));
        }
        let status: Value =
            serde_json::from_str(&run_pavane(&["status", "--wait", "--json"])).unwrap();
        let nodes = status["nodes"].as_array().unwrap();
        let follower = nodes
            .iter()
            .find(|node| node["is_leader"] == false)
            .unwrap();

        let mut copy_command = Command::new("cp");
        copy_command
            .arg("-a")
            .arg(cluster.get_directory())
            .arg(&copy_path);
        // A running node may rename a file meanwhile.
        wait_until(|| {
            _ = fs::remove_dir_all(&copy_path);
            copy_command.output().unwrap().status.success()
        });
        for index in (0..MACHINE_COUNT)
            .filter(|index| has_same_address && follower["machine"] == format!("m{index}"))
        {
            let mut command = Command::new("ip");
            command.args(["address", "add", &get_host(index), "dev", "lo"]);
            expect_success(run_command(MACHINE_COUNT, &command));
        }
        // The timeout ends a process that starts.
        let mut command = Command::new("timeout");
        command
            .arg(if has_same_address { "3" } else { "60" })
            .arg(fs::read_link(format!("/proc/{}/exe", follower["pid"])).unwrap());
        command
            .args(["--node", follower["name"].as_str().unwrap(), "--data-dir"])
            .arg(&copy_path);
        let output = run_command(MACHINE_COUNT, &command);
        if output.status.code() == Some(1) {
            run_pavane(&["status", "--wait"]);
        }
        output
    };
    let output = std::thread::spawn(run_test).join().unwrap();
    let error = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.code() == Some(1) && error.contains("another process runs as this replica"),
        "the former process is not refused: {error}"
    );
}

#[test]
#[ignore = "needs root"]
fn former_process_does_not_start_beside_its_successor_as_root() {
    start_former_process(false);
}

/// An open bug. The address leads each machine to itself.
#[test]
#[ignore = "needs root"]
#[should_panic(expected = "the former process is not refused")]
fn former_process_with_the_same_address_does_not_start_as_root() {
    start_former_process(true);
}
