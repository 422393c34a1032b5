//! Dead machines, silent zones, and the loss of the controller.

use super::*;

#[test]
fn store_restarts_cold_without_the_controller_and_gets_a_new_one() {
    let machines = [1, 2, 3];
    let mut fleet = Fleet::start(&machines, "10m");
    fleet.write_key(0);
    for machine in machines {
        fleet.kill_machine(machine);
        fs::remove_dir_all(fleet.get_directory(machine).join("control/nodes")).unwrap();
    }
    assert_eq!(fleet.query_health(), Some(1));
    machines
        .into_iter()
        .for_each(|machine| fleet.start_agent(machine));
    fleet.write_key(1);
    fleet.wait_for_status(|status| status["is_serving"] == true);
    assert_eq!(fleet.query_status()["controller"]["is_serving"], false);
    assert_eq!(fleet.query_health(), Some(3));

    let pids = fleet.map_nodes("pid");
    for machine in machines {
        fleet.kill_agent(machine);
        let directory = fleet.get_directory(machine);
        let mut command = Command::new(&*PAVANE_PATH);
        command
            .args(["cluster", "down", "--data-dir"])
            .arg(directory.join("control"));
        expect_success(command.output().unwrap());
        fs::remove_dir_all(directory.join("control")).unwrap();
        fs::remove_file(directory.join("fleet.json")).unwrap();
        fs::remove_file(fleet.get_token_path(machine)).unwrap();
    }
    fs::remove_file(fleet.operator.get_directory().join("fleet.json")).unwrap();
    fleet.create_controller(&format_topology(&machines, 2, "10m"), &machines);
    assert_eq!(fleet.map_nodes("pid"), pids);
    fleet.verify_keys(2);
}

#[test]
fn dead_machine_is_replaced_and_returns_without_harm() {
    let mut fleet = Fleet::start(&[1, 2, 3, 4, 5, 6], "4s");
    fleet.run_under_load(|fleet| {
        let machine = fleet.find_controller_leader();
        fleet.kill_machine(machine);
        fleet.wait_for_status(|status| is_settled(status) && !has_node_on(status, machine));
        let machines = fleet.map_nodes("machine");

        // Its agent starts the old generations from its own manifests.
        assert!(fleet.count_node_directories(machine) > 0);
        fleet.start_agent(machine);
        wait_until(|| {
            fleet.count_node_directories(machine) == 0 && fleet.query_health() == Some(0)
        });
        assert_eq!(fleet.map_nodes("machine"), machines);
    });
}

#[test]
fn silent_zone_and_dead_agent_move_no_node() {
    let mut fleet = Fleet::start(&[1, 2, 3, 4, 5, 6], "4s");
    let machines = fleet.map_nodes("machine");
    // This machine in a fourth zone could take all nodes.
    let spare = "[[machine]]\nname = 'm7'\nhost = '127.107.0.7'\n";
    fleet.add_machine(&(format_topology(&[1, 2, 3, 4, 5, 6], 2, "4s") + spare), 7);

    for machine in [2, 5] {
        fleet.signal_machine(machine, Signal::STOP);
    }
    fleet.wait_for_status(|status| has_state(status, 2, "dead") && has_state(status, 5, "dead"));
    let problems = fleet.query_status()["controller"]["problems"].to_string();
    assert!(
        problems.contains("too many machines are silent"),
        "{problems}"
    );
    expect_refusal(
        fleet.operator.create_pavane_command(&["down"]),
        "would not start again without it",
    );
    fleet.write_key(0);
    for machine in [2, 5] {
        fleet.signal_machine(machine, Signal::CONT);
    }
    wait_until(|| fleet.query_health() == Some(0));

    fleet.kill_agent(6);
    fleet.wait_for_status(|status| has_state(status, 6, "dead"));
    let pids = fleet.map_nodes("pid");
    fleet.start_agent(6);
    wait_until(|| fleet.query_health() == Some(0));
    assert_eq!(
        (fleet.map_nodes("machine"), fleet.map_nodes("pid")),
        (machines, pids)
    );
}

#[test]
fn replace_revives_the_controller_and_the_store_after_a_power_loss() {
    let mut fleet = Fleet::start(&[1, 2, 3, 4], "10m");
    fleet.write_key(0);
    for machine in [1, 2, 3, 4] {
        fleet.kill_machine(machine);
    }
    for machine in [2, 3, 4] {
        fleet.start_agent(machine);
    }
    let mut command = (fleet.operator).create_pavane_command(&["replace", "m1", "--to", "m4"]);
    // It is refused until the surviving replicas run.
    wait_until(|| command.output().unwrap().status.success());
    fleet.wait_for_status(|status| is_settled(status) && !has_node_on(status, 1));
    fleet.verify_keys(1);
}

#[test]
fn nodes_leave_a_machine_whose_disk_fails() {
    let mut fleet = Fleet::start(&[1, 2, 3, 4], "8s");
    let path = fleet.get_directory(1).join("agent.probe");
    fleet.run_under_load(|fleet| {
        // The probe cannot replace a directory.
        wait_until(|| {
            _ = fs::remove_file(&path);
            fs::create_dir(&path).is_ok()
        });
        fleet.wait_for_status(|status| is_settled(status) && !has_node_on(status, 1));
    });
    assert!(has_problem(
        &fleet.query_status(),
        "machine m1: its data directory cannot be synced"
    ));
    fs::remove_dir(&path).unwrap();
    wait_until(|| fleet.count_node_directories(1) == 0 && fleet.query_health() == Some(0));
}
