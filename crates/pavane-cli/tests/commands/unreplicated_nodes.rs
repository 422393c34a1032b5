//! Whether the empty log of a durable node without other replicas counts as lost.

use serde_json::json;

use crate::*;

const LOST_DATA: &str = "its stored data is lost";
/// A single node, and one in a group without a log.
const NAMES: [&str; 2] = ["account-0", "branch-0-0"];
const INIT_ARGUMENTS: &str = "init --topology topology.toml --executables executables";
const TOPOLOGY: &str = "group = [{ kind = 'account', count = 1 }, { kind = 'branch', replicas = 2 }, { kind = 'relay', replicas = 1 }]\n\
                        machine = [{ name = 'a', host = '127.78.1.1' }, { name = 'b', host = '127.78.1.2' }]";

impl Project {
    fn create_ledgers(name: &str) -> Self {
        let project = Self::create(name);
        let source = include_str!("../fixtures/ledgers.rs");
        fs::write(project.directory.join("src/lib.rs"), source).unwrap();
        fs::write(project.directory.join("topology.toml"), TOPOLOGY).unwrap();
        project.run_pavane("build --output-dir executables", 0);
        project.run_cluster_commands(&[INIT_ARGUMENTS, "up"]);
        project
    }

    #[track_caller]
    pub fn run_cluster_commands(&self, commands: &[&str]) {
        for arguments in commands {
            self.run_pavane(&format!("cluster {arguments} --data-dir data"), 0);
        }
    }

    #[track_caller]
    pub fn run_shell(&self, script: &str) {
        let mut command = Command::new("sh");
        let command = command.args(["-ec", script]);
        run_command(command.current_dir(&self.directory), 0);
    }

    /// Returns the number of writes that the node called `name` has stored, including this one.
    fn increment_counter(&self, name: &str) -> Value {
        let procedure = format!("increment_{}", name.split_once('-').unwrap().0);
        self.call_node(name, &procedure, &json!({}))
    }

    /// Starts and stops these nodes twice, since a refused start leaves files in an empty directory.
    #[track_caller]
    fn assert_lost_nodes(&self, expected_names: &[&str]) {
        for _ in 0..2 {
            for name in expected_names {
                self.run_cluster_commands(&[&format!("start {name}")]);
                assert_contains(&self.get_node(name)["problem"].to_string(), LOST_DATA);
            }
            self.run_cluster_commands(&["down"]);
        }
    }
}

#[test]
fn reimaged_node_refuses_with_any_manifest_from_after_its_first_write() {
    let project = Project::create_ledgers("reimaged");
    project.run_shell("mkdir admin; cp data/cluster.json admin");
    for name in NAMES {
        assert_eq!(project.increment_counter(name), 1);
    }
    project.run_pavane("cluster status --wait --data-dir admin", 0);
    project.run_cluster_commands(&["down"]);
    project.run_shell("mv data old; mkdir data; cp -r old/bin admin/cluster.json data");
    project.assert_lost_nodes(&NAMES);
    // Nothing shows that this node has never written.
    project.assert_lost_nodes(&["branch-0-1"]);

    project.run_shell("rm -r data; mv old data");
    project.run_cluster_commands(&["up"]);
    for name in NAMES {
        assert_eq!(project.increment_counter(name), 2);
    }
}

#[test]
fn reimaged_added_node_refuses_with_any_manifest() {
    let project = Project::create_ledgers("reimaged_added");
    project.run_shell("cp data/cluster.json initial.json");
    project.run_cluster_commands(&["down"]);
    project.replace_text("topology.toml", "count = 1", "count = 2");
    project.run_cluster_commands(&[INIT_ARGUMENTS, "up", "down", "up"]);
    project.run_shell("cp data/cluster.json .");
    let names = [NAMES[0], NAMES[1], "account-1"];
    for name in names {
        assert_eq!(project.increment_counter(name), 1);
    }
    project.run_cluster_commands(&["down"]);
    project.run_shell("rm -r data/nodes data/markers; cp cluster.json data");
    project.assert_lost_nodes(&names);

    // A manifest from before the addition does not create the node again.
    project.run_shell("mkdir stale; cp initial.json stale/cluster.json");
    let output = project.run_pavane(&format!("cluster {INIT_ARGUMENTS} --data-dir stale"), 2);
    assert_contains(&output.stderr, "nothing shows that node `account-1` is new");

    // Neither a backup nor its restore may turn the lost directories into new ones.
    let mut backup = create_command(&project.directory, "cluster backup lost --data-dir data");
    if backup.output().unwrap().status.success() {
        project.run_cluster_commands(&["restore lost"]);
        project.assert_lost_nodes(&names);
    }
    project.run_cluster_commands(&["accept-loss --no-permits-left", "up", "down", "up"]);
}

#[test]
fn stateless_majority_does_not_show_that_an_added_node_is_new() {
    let project = Project::create_ledgers("stateless_majority");
    project.run_cluster_commands(&["down"]);
    project.run_shell("rm -r data");
    project.replace_text("topology.toml", "replicas = 1", "count = 4");
    project.run_cluster_commands(&[INIT_ARGUMENTS, "up", "down"]);
    project.run_shell("mkdir stale; cp -r data/bin data/cluster.json stale");
    project.replace_text("topology.toml", "count = 1", "count = 2");
    project.run_cluster_commands(&[INIT_ARGUMENTS]);

    project.run_pavane(
        "cluster start relay-0 relay-1 relay-2 relay-3 --data-dir stale",
        0,
    );
    let arguments = format!("cluster {INIT_ARGUMENTS} --data-dir stale");
    let output = create_command(&project.directory, &arguments).output();
    project.run_pavane("cluster down --data-dir stale", 0);
    let stderr = String::from_utf8(output.unwrap().stderr).unwrap();
    assert_contains(&stderr, "nothing shows that node `account-1` is new");
}

#[test]
fn added_node_uses_its_permit_only_after_a_majority_has_stored_the_addition() {
    let project = Project::create_ledgers("unconfirmed_addition");
    project.run_cluster_commands(&["down"]);
    project.replace_text("topology.toml", "count = 1", "count = 2");
    // The second and third of the three durable nodes cannot store it.
    project
        .run_shell("mkdir data/nodes/branch-0-0/placement.tmp data/nodes/branch-0-1/placement.tmp");
    project.run_pavane(&format!("cluster {INIT_ARGUMENTS} --data-dir data"), 2);
    project.assert_lost_nodes(&["account-1"]);
    project.run_shell("rmdir data/nodes/*/placement.tmp");
    project.run_cluster_commands(&[INIT_ARGUMENTS, "up"]);
    assert_eq!(project.increment_counter("account-1"), 1);
}

#[test]
fn unwritten_node_serves_after_a_data_move_only_with_its_directory() {
    let project = Project::create_ledgers("moved_unwritten");
    project.run_cluster_commands(&["down"]);
    project.replace_text("topology.toml", "127.78.1.", "127.78.2.");
    let data_move = "export --topology topology.toml";
    project.run_cluster_commands(&[data_move]);
    project.run_shell("mv data/nodes unwritten");
    project.assert_lost_nodes(&NAMES);
    project.run_shell("cp -r unwritten/. data/nodes");
    project.run_cluster_commands(&["up", "down", "up"]);
    project.run_shell("cp data/cluster.json .");
    for name in NAMES {
        assert_eq!(project.increment_counter(name), 1);
    }

    // The export is from before the first write.
    project.run_cluster_commands(&["down"]);
    project
        .run_shell("rm -r data/nodes data/markers; mv unwritten data/nodes; cp cluster.json data");
    let assert_refused_exports = || {
        for name in NAMES {
            project.run_cluster_commands(&[&format!("start {name}")]);
            assert_contains(
                &project.get_node(name)["problem"].to_string(),
                "is an export",
            );
        }
        project.run_pavane("cluster bootstrap --data-dir data", 2);
        project.run_cluster_commands(&["down"]);
    };
    assert_refused_exports();
    project.replace_text("topology.toml", "127.78.2.", "127.78.1.");
    project.run_pavane(&format!("cluster {data_move} --data-dir data"), 2);
    assert_refused_exports();
}

#[test]
fn backup_of_an_empty_log_that_is_not_lost_restores() {
    let project = Project::create_ledgers("restored_unwritten");
    assert_eq!(project.increment_counter("branch-0-1"), 1);
    for backup_name in ["unwritten", "accepted"] {
        project.run_cluster_commands(&[&format!("backup {backup_name}")]);
        for _ in 0..2 {
            let restore = format!("restore {backup_name}");
            project.run_cluster_commands(&["down", &restore, "up", "down", "up"]);
            for name in NAMES {
                assert_eq!(project.increment_counter(name), 1);
            }
        }
        project.run_cluster_commands(&["down"]);
        project.run_shell("rm -r data/nodes/account-0 data/nodes/branch-0-0");
        project.assert_lost_nodes(&NAMES);
        project.run_cluster_commands(&["accept-loss", "up"]);
    }
    assert_eq!(project.increment_counter("branch-0-1"), 2);
}

#[test]
fn reimaged_node_with_a_replicated_role_and_no_group_refuses() {
    let project = Project::create_replicated_pairs("reimaged_ungrouped");
    project.replace_text("topologies/local.toml", "replicas = 3", "count = 1");
    project.run_cluster_commands(&["init --topology topologies/local.toml"]);
    project.run_shell("mkdir admin; cp data/cluster.json admin; cp data/cluster.json .");
    project.run_cluster_commands(&["up"]);
    project.call_node("shard-0", "put", &json!({ "key": 1 }));
    project.run_pavane("cluster status --wait --data-dir admin", 0);
    project.run_cluster_commands(&["down"]);
    project.run_shell("mv data old; mkdir data; cp -r old/bin admin/cluster.json data");
    project.assert_lost_nodes(&["shard-0"]);

    project.run_shell("rm -r data; mkdir data; cp -r old/bin cluster.json data");
    project.assert_lost_nodes(&["shard-0"]);
    project.run_cluster_commands(&["accept-loss", "up", "down"]);

    project.run_shell("rm -r data; mv old data");
    project.run_cluster_commands(&["up", "backup saved", "down", "restore saved", "up"]);
    let pairs = project.call_node("shard-0", "list_pairs", &json!({}));
    assert_eq!(pairs[0]["first"], 1);
}

#[test]
fn node_that_was_added_after_the_backup_starts_empty_without_its_directory() {
    let project = Project::create_ledgers("added_after_backup");
    assert_eq!(project.increment_counter("account-0"), 1);
    project.run_cluster_commands(&["backup saved", "down"]);
    project.replace_text("topology.toml", "count = 1", "count = 2");
    project.run_cluster_commands(&[INIT_ARGUMENTS, "up"]);
    for lost_paths in ["data/nodes", "data/nodes data/markers"] {
        assert_eq!(project.increment_counter("account-1"), 1);
        project.run_cluster_commands(&["status", "down"]);
        project.run_shell(&format!("rm -r {lost_paths}"));
        project.run_cluster_commands(&["restore saved", "up", "down", "up"]);
        assert_eq!(project.increment_counter("account-0"), 2);
    }
    assert_eq!(project.increment_counter("account-1"), 1);

    project.run_cluster_commands(&["status", "down"]);
    project.run_shell("rm -r data/nodes/account-1 data/markers/account-1.*");
    project.assert_lost_nodes(&["account-1"]);
}

#[test]
fn reimaged_node_refuses_with_the_initial_manifest_before_its_deadline() {
    let project = Project::create_ledgers("before_deadline");
    project.run_shell("cp data/cluster.json .");
    assert_eq!(project.increment_counter("account-0"), 1);
    project.run_cluster_commands(&["down"]);
    project.run_shell("rm -r data/nodes data/markers; cp cluster.json data");
    project.assert_lost_nodes(&["account-0"]);
}

#[test]
fn backup_of_a_reimaged_node_with_or_without_a_group_fails_after_each_refused_start() {
    let project = Project::create_replicated_pairs("reimaged_backup");
    for (size, name) in [("count = 1", "shard-0"), ("replicas = 1", "shard-0-0")] {
        let topology = format!("group = [{{ kind = 'shard', {size} }}]");
        fs::write(project.directory.join("topology.toml"), topology).unwrap();
        project.run_cluster_commands(&["up --topology topology.toml"]);
        project.call_node(name, "put", &json!({ "key": 1 }));
        project.run_cluster_commands(&["down"]);
        project.run_shell("rm -r data/nodes data/markers");
        for _ in 0..10 {
            project.assert_lost_nodes(&[name]);
            project.run_cluster_commands(&[&format!("start {name}")]);
            let output = project.run_pavane("cluster backup saved --timeout 0 --data-dir data", 2);
            assert_contains(&output.stderr, LOST_DATA);
            project.run_cluster_commands(&["down"]);
        }
        project.run_cluster_commands(&["accept-loss", "up", "backup saved", "down"]);
        project.run_shell("rm -r data saved");
    }
}

#[test]
fn node_that_was_added_and_moved_after_the_backup_starts_empty() {
    let project = Project::create_ledgers("moved_after_backup");
    project.run_cluster_commands(&["backup saved", "down"]);
    project.replace_text("topology.toml", "count = 1", "count = 2");
    let machines = "1.2' }, { name = 'c', host = '127.78.1.3' }";
    project.replace_text("topology.toml", "1.2' }", machines);
    project.run_cluster_commands(&[INIT_ARGUMENTS, "up"]);
    assert_eq!(project.get_node("account-1")["machine"], "c");
    assert_eq!(project.increment_counter("account-1"), 1);
    project.replace_text("topology.toml", "127.78.1.3", "127.78.2.3");
    let data_move = "export --topology topology.toml";
    project.run_cluster_commands(&["down", data_move, "up", "down"]);
    project.run_shell("rm -r data/nodes/account-1 data/markers/account-1.*");
    project.run_cluster_commands(&["restore saved", "start account-1"]);
    let node = project.get_node("account-1");
    assert_eq!(
        node["problem"],
        Value::Null,
        "the added node does not start empty"
    );
}
