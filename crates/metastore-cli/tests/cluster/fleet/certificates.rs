//! Changes of the certificates, on machines with and without nodes.

use super::*;

fn read_certificates(fleet: &Fleet) -> BTreeSet<Vec<u8>> {
    let paths = (fleet.agents.keys()).flat_map(|&machine| {
        ["tls/node.pem", "control/tls/node.pem"].map(|name| fleet.get_directory(machine).join(name))
    });
    paths.map(|path| fs::read(path).unwrap()).collect()
}

#[test]
fn new_authority_reaches_the_controller_and_a_spare_despite_a_killed_command() {
    let mut fleet = Fleet::start(&[1, 2, 3], "10m");
    fleet.add_machine(&format_topology(&[1, 2, 3, 4], 2, "10m"), 4);
    let certificates = read_certificates(&fleet);
    fleet
        .operator
        .run_pavane(&["certificates", "add-authority"]);
    fleet.run_under_load(|fleet| {
        let command = fleet
            .operator
            .create_pavane_command(&["certificates", "renew"]);
        kill_after_line(command, "have new certificates");
        fleet.operator.run_pavane(&["certificates", "renew"]);
        fleet
            .operator
            .run_pavane(&["certificates", "remove-old-authorities"]);
        assert!(read_certificates(fleet).is_disjoint(&certificates));
        fleet.apply_topology(&format_topology(&[2, 3, 4], 2, "10m"), &[]);
    });
    assert!(!has_node_on(&fleet.query_status(), 1));
}

#[test]
fn machine_that_missed_a_new_authority_needs_a_new_token() {
    let mut fleet = Fleet::start(&[1, 2, 3], "8s");
    fleet.add_machine(&format_topology(&[1, 2, 3, 4], 2, "8s"), 4);
    fleet.kill_agent(4);
    fleet.wait_for_status(|status| has_state(status, 4, "dead"));
    expect_refusal(
        fleet
            .operator
            .create_pavane_command(&["certificates", "renew"]),
        "would keep their certificates: m4",
    );
    for action in ["add-authority", "renew", "remove-old-authorities"] {
        fleet
            .operator
            .run_pavane(&["certificates", action, "--skip-unreachable"]);
    }
    fleet.start_agent(4);
    let log_path = fleet.get_directory(4).with_extension("log");
    wait_until(|| {
        fs::read_to_string(&log_path)
            .unwrap()
            .contains("invalid peer certificate")
    });
    let topology = format_topology(&[2, 3, 4], 2, "8s");
    expect_refusal(
        fleet.create_apply_command(&topology, &[]),
        "no live machine can take",
    );

    fleet.operator.run_pavane(&["token", "m4"]);
    fleet.kill_agent(4);
    fleet.start_agent(4);
    wait_until(|| fleet.query_health() == Some(0));
    fleet.apply_topology(&topology, &[]);
    fleet.write_key(0);
}
