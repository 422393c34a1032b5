//! `apply`, `restart`, `down` and `up`.

use pavane::runtime::config::ClusterDirectory;
use pavane::runtime::control::{ControlClient, ControlRequest, MoveProposal};
use serde_json::json;

use super::*;
use crate::support::{load_topology, post_json};

#[test]
fn replacement_of_a_machine_survives_its_command_and_the_controller() {
    let mut fleet = Fleet::start(&[1, 2, 3], "10m");
    let topology = format_topology(&[2, 3, 4], 3, "10m");
    let plan = fleet.apply_topology(&topology, &["--dry-run"]);
    for step in [
        "add machine m4",
        "add gateway-2 on",
        "move shard-1-0 from m1 to m4",
        "remove machine m1",
    ] {
        assert!(plan.contains(step), "{plan}");
    }
    assert!(is_settled(&fleet.query_status()) && !fleet.get_token_path(4).exists());

    fleet.run_under_load(|fleet| {
        fleet.apply_topology(&topology, &["--no-wait"]);
        let leader = fleet.find_controller_leader();
        fleet.kill_agent(leader);
        let pids = fs::read_dir(fleet.get_directory(leader).join("control/pids")).unwrap();
        for pid in pids.filter_map(|entry| read_pid(&entry.unwrap().path())) {
            kill_process(pid, Signal::KILL).unwrap();
        }
        fleet.start_agent(4);
        fleet.start_agent(leader);
        wait_until(|| {
            fleet
                .agents
                .get_mut(&1)
                .unwrap()
                .try_wait()
                .unwrap()
                .is_some()
        });
        fleet.wait_for_status(is_settled);
    });
    assert!(fleet.agents.remove(&1).unwrap().wait().unwrap().success());
    assert_eq!(fleet.count_node_directories(1), 0);
    let machines = fleet.map_nodes("machine");
    assert_eq!((&*machines["shard-1-0"], machines.len()), ("m4", 12));
    assert!(
        fleet
            .apply_topology(&topology, &[])
            .starts_with("Plan: no change")
    );
    let status = expect_success(
        fleet
            .create_machine_command(1, &["status"])
            .output()
            .unwrap(),
    );
    assert!(
        status.contains("machine `m1` has left the cluster"),
        "{status}"
    );
}

#[test]
fn bad_topologies_and_tokens_change_nothing_and_a_good_token_adds_a_machine() {
    let mut fleet = Fleet::start(&[1, 2, 3], "10m");
    let (topology, pids) = (
        format_topology(&[1, 2, 3], 2, "10m"),
        fleet.map_nodes("pid"),
    );
    for (text, replacement, expected_text) in [
        (
            "count = 2\nreplicas = 3",
            "count = 2\nreplicas = 1",
            "stored data depends on `replicas`",
        ),
        ("'sequencer'\n", "'sequencer'\ncount = 2\n", "sequencer"),
        ("'gateway'", "'unknown'", "unknown"),
        ("tls = true", "tls = false", "`tls` cannot change"),
        ("'10m'", "'1s'", "`replacement_delay` must be between"),
        ("127.107.0.3", "127.107.0.9", "cannot change"),
        ("zone-0", "zone-1", "needs 3 failure domains"),
        (
            "[[machine]]",
            "[parameters]\nunknown = 1\n[[machine]]",
            "unknown",
        ),
    ] {
        expect_refusal(
            fleet.create_apply_command(&topology.replacen(text, replacement, 1), &[]),
            expected_text,
        );
    }
    for command in ["init", "rollback"] {
        expect_refusal(
            fleet.operator.create_pavane_command(&[command]),
            "agents run the cluster",
        );
    }
    let path = fleet.operator.get_directory().join("topology.toml");
    for arguments in [
        &["down"][..],
        &["restart"],
        &["token", "m2"],
        &["apply", "--topology", path.to_str().unwrap()],
    ] {
        expect_refusal(
            fleet.create_machine_command(1, arguments),
            "run it in the operator's directory",
        );
    }
    assert!(
        fleet
            .apply_topology(&topology, &[])
            .starts_with("Plan: no change")
    );

    fleet.apply_topology(&format_topology(&[1, 2, 3, 4], 2, "10m"), &["--no-wait"]);
    let (directory, path) = (
        fleet.get_directory(9),
        fleet.operator.get_directory().join("other.token"),
    );
    let first_token = fs::read_to_string(fleet.get_token_path(4)).unwrap();
    fleet.operator.run_pavane(&["token", "m4"]);
    let token = fs::read_to_string(fleet.get_token_path(4)).unwrap();
    let expect_token_refusal = |text: &str, expected_text| {
        fs::write(&path, text).unwrap();
        expect_refusal(
            Fleet::create_agent_command(&directory, &path),
            expected_text,
        );
        assert!(!directory.exists());
    };
    expect_token_refusal(&token.replace("m4", "m3"), "is not a token, or is damaged");
    expect_token_refusal(&first_token, "is used, replaced or wrong");
    expect_refusal(
        Fleet::create_agent_command(&fleet.get_directory(1), &fleet.get_token_path(4)),
        "belongs to machine `m1`",
    );
    fleet.start_agent(4);
    fleet.wait_for_status(|status| {
        is_settled(status) && status["controller"]["machines"]["m4"] == "alive"
    });
    expect_token_refusal(&token, "is used, replaced or wrong");
    assert_eq!(fleet.map_nodes("pid"), pids);

    let topology = format_topology(&[1, 2, 3, 4], 2, "10m");
    let output = fleet.apply_topology(&topology, &["--rebalance"]);
    assert!(
        output.starts_with("Plan:\n  move shard-0-0 from m1 to m4\n[1/1] Moved shard-0-0 to m4\n"),
        "{output}"
    );
    assert!(
        fleet
            .apply_topology(&topology, &["--rebalance"])
            .starts_with("Plan: no change")
    );
}

#[test]
fn restart_down_and_up_act_on_all_machines() {
    let mut fleet = Fleet::start(&[1, 2, 3], "10s");
    let pids = BTreeSet::from_iter(fleet.map_nodes("pid").into_values());
    fleet.run_under_load(|fleet| {
        let topology =
            format_topology(&[1, 2, 3], 2, "10s") + "[runtime]\nmax_connections = 4000\n";
        assert!(
            fleet
                .apply_topology(&topology, &["--dry-run"])
                .contains("roll out the new settings")
        );
        // The loader ignores the further byte, so this is another file of the same build.
        let directory = fleet.operator.get_directory().join("build");
        fs::create_dir(&directory).unwrap();
        for kind in ["shard", "sequencer", "gateway"] {
            fs::copy(
                Path::new(&*EXECUTABLE_DIRECTORY).join(kind),
                directory.join(kind),
            )
            .unwrap();
        }
        let bytes = [fs::read(directory.join("shard")).unwrap(), vec![0]].concat();
        fs::write(directory.join("shard"), &bytes).unwrap();
        let arguments = ["--executables", directory.to_str().unwrap()];
        kill_after_line(
            fleet.create_apply_command(&topology, &arguments),
            "[1/11] Restarted",
        );
        let output = fleet.apply_topology(&topology, &arguments);
        assert!(output.starts_with("Plan: no change"), "{output}");
        assert!(fs::read(fleet.get_directory(3).join("bin/shard")).unwrap() == bytes);
        assert!(
            fleet
                .map_nodes("pid")
                .values()
                .all(|pid| !pids.contains(pid))
        );
        kill_after_line(
            fleet.operator.create_pavane_command(&["restart"]),
            "Restarted",
        );
        fleet.operator.run_pavane(&["restart"]);
        let output = fleet.operator.run_pavane(&["restart", "shard-0-0"]);
        assert_eq!(output.matches("Restarted").count(), 1, "{output}");
    });
    fleet.operator.run_pavane(&["down", "--drain"]);
    assert_eq!(fleet.query_health(), Some(1));
    fleet.operator.run_pavane(&["up"]);
    wait_until(|| fleet.query_health() == Some(0));

    // The agent starts a killed node again.
    let pid = fleet.map_nodes("pid")["shard-0-0"].clone();
    expect_success(
        fleet
            .create_machine_command(1, &["kill", "shard-0-0"])
            .output()
            .unwrap(),
    );
    wait_until(|| fleet.query_health() == Some(0) && fleet.map_nodes("pid")["shard-0-0"] != pid);
}

#[test]
fn reconciler_makes_no_move_that_the_command_refuses() {
    let mut fleet = Fleet::start(&[1, 2, 3], "10m");
    fleet.add_machine(&format_topology(&[1, 2, 3, 4], 2, "10m"), 4);
    let mut pids = fleet.map_nodes("pid");
    // This replica still votes, but fails the probe of its disk.
    let path = fleet.get_directory(2).join("nodes/shard-0-1/maintenance");
    fs::create_dir(&path).unwrap();
    let cause = "only 1 of the 3 replicas of group shard-0 would vote";
    expect_refusal(
        fleet
            .operator
            .create_pavane_command(&["move", "shard-0-0", "--to", "m4"]),
        cause,
    );

    let (topology, machines) = (
        format_topology(&[2, 3, 4], 2, "10m"),
        fleet.map_nodes("machine"),
    );
    fleet.apply_topology(&topology, &["--no-wait"]);
    fleet.wait_for_status(|status| {
        status["controller"]["pending_steps"] == json!(["shard-0-0 has not moved"])
            && has_problem(status, cause)
    });
    assert_eq!(fleet.map_nodes("machine")["shard-0-0"], "m1");
    fs::remove_dir(&path).unwrap();
    fleet.apply_topology(&topology, &[]);
    // The removal of a machine restarts no node of another.
    pids.retain(|name, _| machines[name] != "m1");
    let mut new_pids = fleet.map_nodes("pid");
    new_pids.retain(|name, _| machines[name] != "m1");
    assert_eq!(new_pids, pids);
}

/// The test stands for a reconciler that dies after the replicas have stored its move.
#[test]
fn abandoned_move_is_withdrawn_from_the_replicas() {
    let topology = format_topology(&[1, 2, 3], 1, "10m").replace("tls = true", "");
    let mut fleet = Fleet::start_topology(&topology, &[1, 2, 3]);
    let directory = ClusterDirectory::new(fleet.operator.get_directory());
    let manifest = directory.load_manifest().unwrap();
    let client = ControlClient::new(&directory, &manifest).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let send_request = |index: usize, request| {
        (runtime.block_on(client.send_request(&manifest.nodes[index].address, &request))).unwrap()
    };
    let proofs = [0, 1, 2].map(|index| {
        let mut proof = None;
        wait_until(|| {
            proof = send_request(index, ControlRequest::ProbeDisk { probe_id: 1 }).disk_proof;
            proof.is_some()
        });
        proof.unwrap().unwrap()
    });
    let proposal = MoveProposal {
        node_index: 0,
        generation: 7,
        record_ids: proofs.iter().map(|proof| proof.record_id).collect(),
    };
    for (index, proof) in proofs.iter().enumerate() {
        let (token, proposals) = (proof.token, vec![proposal.clone()]);
        send_request(index, ControlRequest::StoreProposals { token, proposals });
    }
    fleet
        .operator
        .create_pavane_command(&["restart", "shard-0-1", "--timeout", "0"])
        .output()
        .unwrap();
    fleet.wait_for_status(|status| has_problem(status, "has an unfinished move"));

    let record = fs::read(fleet.get_directory(1).join("fleet.json")).unwrap();
    let request = json!({
        "credential": serde_json::from_slice::<Value>(&record).unwrap()["credential"],
        "base_id": 0,
        "moves": [{ "name": "shard-0-0", "generation": 7 }],
    });
    fleet.run_under_load(|fleet| {
        fleet.wait_for_status(|status| {
            let mut nodes = status["controller"]["nodes"].as_array().unwrap().iter();
            nodes.any(|node| {
                post_json(
                    node["http_address"].as_str().unwrap(),
                    "reserve_moves",
                    &request,
                )
                .0 == 200
            })
        });
        fleet.wait_for_status(is_settled);
    });
}

#[test]
fn one_machine_needs_no_agent_and_restarts_only_outdated_nodes() {
    let fleet = Fleet {
        operator: Cluster::create_empty(),
        agents: BTreeMap::new(),
    };
    let mut topology = load_topology("small");
    let arguments = ["--executables", EXECUTABLE_DIRECTORY.as_str()];
    fleet.apply_topology(
        &topology.to_string(),
        &[&arguments[..], &["--dry-run"]].concat(),
    );
    assert!(!fleet.operator.get_directory().join("cluster.json").exists());
    fleet.apply_topology(&topology.to_string(), &arguments);
    fleet.write_key(0);
    let pids = fleet.map_nodes("pid");
    assert!(
        fleet
            .apply_topology(&topology.to_string(), &arguments)
            .starts_with("Plan: no change")
    );

    let mut groups = topology["group"].as_array_mut().unwrap().iter_mut();
    let sequencer = groups
        .find(|group| group["kind"].as_str() == Some("sequencer"))
        .unwrap();
    (sequencer.as_table_mut().unwrap()).insert(
        "runtime".into(),
        toml::toml! { max_connections = 4000 }.into(),
    );
    kill_after_line(
        fleet.create_apply_command(&topology.to_string(), &[]),
        "Restarted sequencer-0-0",
    );
    let first_pid = fleet.map_nodes("pid")["sequencer-0-0"].clone();
    fleet.apply_topology(&topology.to_string(), &[]);
    let new_pids = fleet.map_nodes("pid");
    assert_eq!(new_pids["sequencer-0-0"], first_pid);
    for (name, pid) in new_pids {
        assert_eq!(pid != pids[&name], name.starts_with("sequencer"), "{name}");
    }
    fleet.verify_keys(1);
}
