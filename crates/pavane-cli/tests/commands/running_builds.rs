//! Commands in a directory whose `bin/` does not have the build of the running nodes.

use std::fs;
use std::process::Command;

use serde_json::json;

use crate::cluster::create_project;
use crate::{Output, Project, assert_contains, run_command};

#[track_caller]
pub fn run_cluster(project: &Project, arguments: &str, expected_exit_code: i32) -> Output {
    project.run_pavane(
        &format!("cluster {arguments} --data-dir data"),
        expected_exit_code,
    )
}

/// Creates `foreign/`, whose files fail to start like executables for another dynamic loader.
fn create_foreign_executables(project: &Project) {
    let script =
        "mkdir foreign; echo '#!/missing' | tee foreign/primary foreign/backup; chmod +x foreign/*";
    run_command(
        Command::new("sh")
            .args(["-ec", script])
            .current_dir(&project.directory),
        0,
    );
}

#[test]
fn only_copy_of_data_is_not_moved_without_a_local_description() {
    let project = create_project("undescribed");
    let topology = "group = [{ kind = 'primary' }, { kind = 'backup', replicas = 3 }]\n\
                    machine = [{ name = 'a', host = '127.0.0.1', kinds = ['primary'] }, \
                    { name = 'b', host = '127.0.0.2', kinds = ['backup'] }, \
                    { name = 'c', host = '127.0.0.3', kinds = ['backup'] }, \
                    { name = 'd', host = '127.0.0.4', kinds = ['backup'] }, \
                    { name = 'e', host = '127.0.0.5', kinds = ['backup'] }]";
    fs::write(project.directory.join("machines.toml"), topology).unwrap();
    run_cluster(&project, "up --topology machines.toml", 0);
    project.call_node("primary-0", "write", &json!({ "value": 7 }));
    let address = project.get_address("backup-0-0");

    fs::rename(
        project.directory.join("data/bin"),
        project.directory.join("removed"),
    )
    .unwrap();
    for arguments in [
        "move backup-0-0 --to e --no-start",
        "replace b --to e --no-start",
    ] {
        assert_contains(
            &run_cluster(&project, arguments, 2).stderr,
            "the only copy of its data",
        );
    }

    // The directory of an operator has no node directories.
    run_cluster(&project, "kill backup-0-0", 0);
    fs::remove_dir_all(project.directory.join("data/nodes/backup-0-0")).unwrap();
    project.replace_text("machines.toml", "127.0.0.2", "127.0.0.6");
    create_foreign_executables(&project);
    let output = run_cluster(
        &project,
        "init --topology machines.toml --executables foreign",
        2,
    );
    assert_contains(&output.stderr, "run `pavane cluster export`");
    assert_eq!(project.get_address("backup-0-0"), address);
}

#[test]
fn start_compares_a_deployed_build_with_the_running_ones() {
    const UP: &str = "up --topology topologies/local.toml";

    let project = Project::create("missed-deployment");
    // The directory then has a build that has served there, like that of a machine which has missed a deployment.
    let exchange_builds = || {
        for (source, destination) in [
            ("bin", "exchanged"),
            ("bin.previous", "bin"),
            ("exchanged", "bin.previous"),
        ] {
            let directory = project.directory.join("data");
            fs::rename(directory.join(source), directory.join(destination)).unwrap();
        }
    };
    run_cluster(&project, UP, 0);

    // During a rollout, the old build only has to open the data of its own nodes.
    project.replace_text(
        "src/lib.rs",
        "durable last_version",
        "durable added: Cell<u64>, durable last_version",
    );
    project.declare_compatibility("topologies/local.toml");
    for arguments in [
        "init --topology topologies/local.toml",
        "restart primary-0",
        "kill backup-1",
    ] {
        run_cluster(&project, arguments, 0);
    }
    exchange_builds();
    run_cluster(&project, "start backup-1", 0);
    run_cluster(&project, "down", 0);
    exchange_builds();

    project.change_update_message();
    run_cluster(&project, UP, 0);
    run_cluster(&project, "kill backup-0 backup-1", 0);
    exchange_builds();
    assert_contains(
        &run_cluster(&project, "start backup-1", 2).stderr,
        "procedure `Register::write` differs",
    );
    assert_eq!(project.get_node("backup-1")["state"], "stopped");
}

#[test]
fn start_refuses_a_deployed_build_with_an_older_replicated_type() {
    const UP: &str = "up --topology topologies/local.toml";

    let project = Project::create_replicated_pairs("missed-type");
    run_cluster(&project, UP, 0);
    run_cluster(&project, "down", 0);
    project.replace_text("src/lib.rs", "second: u32", "second: u64");
    run_cluster(&project, UP, 0);
    run_cluster(&project, "kill shard-0-2", 0);

    let get_path = |name| project.directory.join("data").join(name);
    fs::rename(get_path("bin"), get_path("widened")).unwrap();
    fs::rename(get_path("bin.previous"), get_path("bin")).unwrap();
    assert_contains(
        &run_cluster(&project, "start shard-0-2", 2).stderr,
        "it cannot read the running replicas' type of `Shard.pairs`",
    );
    assert_eq!(project.get_node("shard-0-2")["state"], "stopped");
    for arguments in [
        "init --topology topologies/local.toml --executables data/widened",
        "start shard-0-2",
    ] {
        run_cluster(&project, arguments, 0);
    }
}

#[test]
fn data_move_is_recorded_without_any_description() {
    let project = create_project("undescribed-move");
    project.replace_text(
        "src/lib.rs",
        "durable stored: Cell<Versioned>",
        "stored: Cell<Versioned>",
    );
    let topology = "group = [{ kind = 'primary' }, { kind = 'backup' }]\n\
                    machine = [{ name = 'a', host = '127.0.0.1' }]";
    let get_path = |path: &str| project.directory.join(path);
    fs::write(get_path("machines.toml"), topology).unwrap();
    run_cluster(&project, "init --topology machines.toml", 0);
    let initial_manifest = fs::read(get_path("data/cluster.json")).unwrap();
    run_cluster(&project, "up", 0);
    project.call_node("primary-0", "write", &json!({ "value": 7 }));
    run_cluster(&project, "down", 0);

    // The new host gets the operator's manifest, and no node directory.
    fs::rename(get_path("data"), get_path("old")).unwrap();
    fs::create_dir(get_path("data")).unwrap();
    fs::write(get_path("data/cluster.json"), initial_manifest).unwrap();
    project.replace_text("machines.toml", "127.0.0.1", "127.0.0.2");
    create_foreign_executables(&project);
    run_cluster(&project, "init --executables foreign", 0);
    run_cluster(&project, "export --topology machines.toml", 0);
    fs::remove_dir_all(get_path("data/bin")).unwrap();
    project.run_pavane("cluster export --topology machines.toml --data-dir old", 0);
    fs::rename(get_path("old/bin"), get_path("data/bin")).unwrap();
    run_cluster(&project, "start primary-0", 0);
    assert_contains(
        &project.get_node("primary-0")["problem"].to_string(),
        "its stored data is lost",
    );

    // `backup-0` has no durable field, and needs no directory.
    run_cluster(&project, "down", 0);
    fs::remove_dir_all(get_path("data/nodes/primary-0")).unwrap();
    fs::rename(
        get_path("old/nodes/primary-0"),
        get_path("data/nodes/primary-0"),
    )
    .unwrap();
    run_cluster(&project, "start primary-0", 0);
    project.run_pavane("cluster bootstrap --data-dir old", 0);
    run_cluster(&project, "up", 0);
    assert_eq!(
        project.call_node("primary-0", "write", &json!({ "value": 8 })),
        2
    );
    for arguments in ["backup saved", "down", "restore saved", "up"] {
        run_cluster(&project, arguments, 0);
    }

    // Nor has it lost any data once a later build gives it a durable field.
    run_cluster(&project, "down", 0);
    project.replace_text(
        "src/lib.rs",
        "stored: Cell<Versioned>",
        "durable stored: Cell<Versioned>",
    );
    run_cluster(&project, "up --topology machines.toml", 0);
}

#[test]
fn build_that_lacks_a_stored_parameter_is_not_installed() {
    let project = Project::create("added-parameter");
    run_cluster(&project, "up --topology topologies/local.toml", 0);
    project.replace_text(
        "src/lib.rs",
        "durable last_version",
        "parameter max_value: u64 = 10, durable last_version",
    );
    let added_line = "[parameters]\nmax_value = 5";
    project.replace_text("topologies/local.toml", "[parameters]", added_line);
    project.declare_compatibility("topologies/local.toml");
    run_cluster(&project, "init --topology topologies/local.toml", 0);
    run_cluster(&project, "restart", 0);
    for arguments in ["rollback", "init --executables data/bin.previous"] {
        assert_contains(&run_cluster(&project, arguments, 2).stderr, "`max_value`");
    }

    project.replace_text("topologies/local.toml", added_line, "[parameters]");
    for arguments in [
        "init --topology topologies/local.toml --executables data/bin",
        "rollback",
        "restart",
    ] {
        run_cluster(&project, arguments, 0);
    }
}
