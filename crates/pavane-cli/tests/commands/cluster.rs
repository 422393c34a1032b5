//! `pavane build` and `pavane cluster`.

use std::net::TcpListener;

use serde_json::json;

use crate::*;

const UP_ARGUMENTS: &str = "cluster up --topology topologies/local.toml --data-dir data";

impl Project {
    /// Makes the next build incompatible with the running one.
    pub fn change_update_message(&self) {
        self.replace_text(
            "src/lib.rs",
            "primary.(update) -> backups.update: Versioned",
            "primary.((update, 0)) -> backups.update: (Versioned, u8)",
        );
        self.replace_text(
            "src/lib.rs",
            "self.stored, update)",
            "self.stored, update.0)",
        );
    }

    fn call_primary(&self, procedure: &str, body: Value) -> Value {
        self.call_node("primary-0", procedure, &body)
    }
}

/// Returns a project whose writes do not time out on a slow machine.
pub fn create_project(name: &str) -> Project {
    let project = Project::create(name);
    project.replace_text("topologies/local.toml", "\"1s\"", "\"120s\"");
    project
}

#[test]
fn cluster_keeps_its_data_through_kill_pause_and_down() {
    let project = create_project("lifecycle");
    assert_contains(
        &project.run_pavane(UP_ARGUMENTS, 0).stdout,
        "Started 3 nodes",
    );
    assert_contains(
        &project.run_pavane(UP_ARGUMENTS, 0).stdout,
        "Started 0 nodes",
    );
    assert_eq!(project.call_primary("write", json!({ "value": 7 })), 1);

    let node = project.get_node("primary-0");
    assert_eq!(node["kind"], "primary");
    assert!(node["pid"].is_u64());
    for field in ["group", "is_leader", "is_voting"] {
        assert_eq!(node.get(field), Some(&Value::Null));
    }
    assert!(
        Path::new(node["data_directory"].as_str().unwrap())
            .join("manifest")
            .exists()
    );

    project.run_pavane("cluster kill primary-0 --data-dir data", 0);
    assert_eq!(project.get_node("primary-0")["pid"], Value::Null);
    assert_contains(
        &project
            .run_pavane("cluster pause primary-0 --data-dir data", 2)
            .stderr,
        "is not running",
    );
    project.run_pavane("cluster start primary-0 --data-dir data", 0);
    assert_eq!(
        project.call_primary("read", json!({})),
        json!({ "version": 1, "value": 7 })
    );

    let old_pid = project.get_node("backup-1")["pid"].clone();
    assert_eq!(
        project
            .run_pavane("cluster restart --data-dir data", 0)
            .stdout,
        "Restarted primary-0\nRestarted backup-0\nRestarted backup-1\n"
    );
    let node = project.get_node("backup-1");
    assert_eq!(node["state"], "serving");
    assert_ne!(node["pid"], old_pid);

    project.run_pavane("cluster pause backup-0 backup-1 --data-dir data", 0);
    assert_contains(
        &project
            .run_pavane("cluster status --data-dir data", 0)
            .stdout,
        "node backup-0 is paused",
    );
    project.run_pavane("cluster resume backup-0 --data-dir data", 0);
    assert_eq!(project.get_node("backup-0")["state"], "serving");
    assert_contains(
        &project.run_pavane("cluster down --data-dir data", 0).stdout,
        "Stopped 3 nodes",
    );

    fs::remove_dir_all(project.directory.join("data/nodes/backup-1")).unwrap();
    project.run_pavane("cluster up --data-dir data", 0);
    assert_eq!(project.call_primary("write", json!({ "value": 8 })), 2);
}

#[test]
fn failed_start_names_its_cause() {
    let project = create_project("failures");
    for (valid, invalid, expected) in [
        (
            "\"backup\"",
            "\"spare\"",
            "local.toml:7: unknown node kind `spare`",
        ),
        (
            "\"primary\"",
            "\"primary\"\ncount = 3",
            "local.toml:4: role `Primary` has one member",
        ),
        (
            "write_timeout",
            "write_timout",
            "local.toml:11: unknown parameter `write_timout`",
        ),
        (
            "write_timeout = \"120s\"",
            "write_timeout = true",
            "local.toml:11: parameter `write_timeout` must be a duration with a unit",
        ),
    ] {
        project.replace_text("topologies/local.toml", valid, invalid);
        assert_contains(&project.run_pavane(UP_ARGUMENTS, 2).stderr, expected);
        project.replace_text("topologies/local.toml", invalid, valid);
    }
    assert!(!project.directory.join("data").exists());
    project.run_pavane(UP_ARGUMENTS, 0);
    assert_contains(
        &project
            .run_pavane("cluster kill backup-7 --data-dir data", 2)
            .stderr,
        "its nodes: primary-0, backup-0",
    );
    project.run_pavane("cluster kill backup-0 backup-1 --data-dir data", 0);

    let listener = TcpListener::bind(
        project.get_node("backup-0")["http_address"]
            .as_str()
            .unwrap(),
    )
    .unwrap();
    assert_contains(
        &project
            .run_pavane("cluster start backup-0 --data-dir data", 2)
            .stderr,
        "the port is in use",
    );
    drop(listener);

    let mut limited = Command::new("sh");
    limited.args([
        "-c",
        "ulimit -n 40 && exec \"$0\" cluster up --data-dir data",
        PAVANE_PATH,
    ]);
    assert_contains(
        &run_command(limited.current_dir(&project.directory), 2).stderr,
        "limit on open files is 40",
    );

    let nodes = project.directory.join("data/nodes");
    fs::copy(
        nodes.join("backup-0/manifest"),
        nodes.join("backup-1/manifest"),
    )
    .unwrap();
    assert_contains(
        &project
            .run_pavane("cluster start backup-1 --data-dir data", 2)
            .stderr,
        "belongs to node `backup-0`",
    );

    let primary_pid = project.get_node("primary-0")["pid"].clone();
    assert_contains(
        &project
            .run_pavane("cluster restart backup-1 primary-0 --data-dir data", 2)
            .stderr,
        "the restart ends at `backup-1`, after 0 of 2 nodes",
    );
    assert_eq!(project.get_node("primary-0")["pid"], primary_pid);
}

#[test]
fn machines_start_separately_with_tls_and_without_cargo() {
    let project = create_project("machines");
    let machines = "[[machine]]\nname = 'a'\nhost = '127.0.0.1'\nkinds = ['primary']\n\
                    [[machine]]\nname = 'b'\nhost = '127.0.0.1'\nkinds = ['backup']\n[parameters]";
    project.replace_text("topologies/local.toml", "[parameters]", machines);
    project.replace_text("topologies/local.toml", "# Three", "tls = true # Three");
    let built = project
        .run_pavane("build --json --output-dir executables", 0)
        .parse_json();
    assert_eq!(built["executables"][0]["kind"], "backup");
    assert_eq!(built["executables"][1]["kind"], "primary");

    let run_without_cargo = |arguments: &str, expected_exit_code| {
        let mut command = create_command(
            &project.directory,
            &format!("cluster {arguments} --data-dir data"),
        );
        run_command(
            command.env("CARGO", project.parent.path().join("missing")),
            expected_exit_code,
        )
    };
    run_without_cargo(
        "init --topology topologies/local.toml --executables executables",
        0,
    );
    assert!(project.directory.join("data/tls/ca.pem").exists());
    assert_contains(
        &run_without_cargo("up --machine c", 2).stderr,
        "the machines with nodes: a, b",
    );
    assert_contains(
        &run_without_cargo("up --machine b", 0).stdout,
        "Started 2 nodes",
    );
    assert_contains(
        &run_without_cargo("status --wait --timeout 0", 2).stderr,
        "node primary-0 is unreachable",
    );
    assert_contains(
        &run_without_cargo("up --machine a", 0).stdout,
        "Started 1 node",
    );
    assert_eq!(
        run_without_cargo("status --wait --json", 0).parse_json()["is_serving"],
        true
    );
}

#[test]
fn incompatible_build_is_reported_before_any_node_stops() {
    const INIT_ARGUMENTS: &str = "cluster init --topology topologies/local.toml --data-dir data";
    const EXPECTED: &str = "procedure `Register::write` differs";

    let project = create_project("rollout");
    let run_cluster = |arguments: &str, exit_code| {
        project.run_pavane(&format!("cluster {arguments} --data-dir data"), exit_code)
    };
    let get_path = |path: &str| project.directory.join(path);
    project.run_pavane(UP_ARGUMENTS, 0);
    assert_eq!(project.call_primary("write", json!({ "value": 7 })), 1);
    let (old_node, old_executable) = (
        project.get_node("primary-0"),
        fs::read(get_path("data/bin/primary")).unwrap(),
    );
    let is_old_build_installed =
        || fs::read(get_path("data/bin/primary")).unwrap() == old_executable;

    project.change_update_message();
    assert_contains(&project.run_pavane(INIT_ARGUMENTS, 2).stderr, EXPECTED);
    assert!(is_old_build_installed());
    assert_contains(
        &run_cluster("move primary-0", 2).stderr,
        "the only copy of its data",
    );

    // The executables may also arrive by a copy from another machine.
    project.run_pavane("build --output-dir new", 0);
    let exchange_builds = || {
        for (source, destination) in [
            ("data/bin", "exchanged"),
            ("new", "data/bin"),
            ("exchanged", "new"),
        ] {
            fs::rename(get_path(source), get_path(destination)).unwrap();
        }
    };
    exchange_builds();
    assert_contains(&run_cluster("restart", 2).stderr, EXPECTED);
    assert_eq!(project.get_node("primary-0")["pid"], old_node["pid"]);
    run_cluster("kill backup-1", 0);
    assert_contains(&run_cluster("start backup-1", 2).stderr, EXPECTED);

    // A service manager makes no such check.
    let mut command = Command::new(get_path("data/bin/backup"));
    command.args(["--node", "backup-1", "--log-level", "off", "--data-dir"]);
    let mut child = command.arg(get_path("data")).spawn().unwrap();
    let status =
        create_command(&project.directory, "cluster status --wait --data-dir data").output();
    child.kill().unwrap();
    child.wait().unwrap();
    assert_contains(
        &String::from_utf8_lossy(&status.unwrap().stderr),
        "incompatible builds",
    );
    exchange_builds();

    run_cluster("down", 0);
    project.run_pavane(UP_ARGUMENTS, 0);
    assert!(!is_old_build_installed());
    assert_eq!(project.call_primary("write", json!({ "value": 8 })), 2);
    assert_contains(&run_cluster("rollback", 2).stderr, EXPECTED);
    for arguments in ["down", "rollback", "up"] {
        run_cluster(arguments, 0);
    }
    assert!(is_old_build_installed());
    assert_eq!(project.call_primary("write", json!({ "value": 9 })), 3);

    project.replace_text("src/lib.rs", "last_version", "newest_version");
    let stderr = project.run_pavane(INIT_ARGUMENTS, 2).stderr;
    assert_contains(&stderr, "cannot open the data of the running nodes");
    assert_contains(&stderr, "`Primary.last_version`");
}

#[test]
fn backup_from_before_the_first_write_of_a_node_restores() {
    let project = create_project("unwritten");
    project.replace_text("src/lib.rs", "node backup", "#[scalable] node backup");
    let run_cluster_command = |arguments: &str, expected_exit_code| {
        project.run_pavane(
            &format!("cluster {arguments} --data-dir data"),
            expected_exit_code,
        )
    };
    project.run_pavane(UP_ARGUMENTS, 0);
    run_cluster_command("backup saved", 0);
    project.replace_text("topologies/local.toml", "count = 2", "count = 3");
    project.run_pavane(UP_ARGUMENTS, 0);
    for _ in 0..2 {
        assert_eq!(project.call_primary("write", json!({ "value": 7 })), 1);
        for arguments in ["down", "restore saved", "up", "down", "up"] {
            run_cluster_command(arguments, 0);
        }
    }
    for arguments in ["backup second", "down", "restore second", "up"] {
        run_cluster_command(arguments, 0);
    }

    // The restore excuses no later loss.
    assert_eq!(project.call_primary("write", json!({ "value": 7 })), 1);
    run_cluster_command("down", 0);
    for entry in fs::read_dir(project.directory.join("data/nodes/primary-0")).unwrap() {
        let path = entry.unwrap().path();
        if !path.ends_with("superblock") {
            fs::remove_file(path).unwrap();
        }
    }
    assert_contains(
        &run_cluster_command("up --timeout 5", 2).stderr,
        "its stored data is lost",
    );
}

#[test]
fn backup_fails_while_a_node_refuses_its_outdated_directory() {
    let project = create_project("outdated");
    let run_cluster_command = |arguments: &str, expected_exit_code| {
        project.run_pavane(
            &format!("cluster {arguments} --data-dir data"),
            expected_exit_code,
        )
    };
    project.run_pavane(UP_ARGUMENTS, 0);
    assert_eq!(project.call_primary("write", json!({ "value": 7 })), 1);
    project.run_shell("cp -r data/nodes/primary-0 old");
    assert_eq!(project.call_primary("write", json!({ "value": 8 })), 2);
    run_cluster_command("down", 0);
    project.run_shell("rm -r data/nodes/primary-0; mv old data/nodes/primary-0");
    run_cluster_command("start primary-0", 0);
    let stderr = run_cluster_command("backup refused --timeout 0", 2).stderr;
    assert_contains(&stderr, "primary-0 does not serve: its stored data is lost");
    for arguments in ["down", "accept-loss", "up", "backup serving"] {
        run_cluster_command(arguments, 0);
    }
}
