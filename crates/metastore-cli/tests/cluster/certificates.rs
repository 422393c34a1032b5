//! `pavane cluster certificates`, run in different directories of one cluster.

use std::fs;

use pavane::runtime::tls::Certificates;

use crate::placement::{Machines, OPERATOR, copy_path, format_topology};
use crate::processes::assert_failure;
use crate::support::expect_success;

fn read_authorities(machines: &Machines) -> [String; 3] {
    ["m1", "m2", "m3"]
        .map(|name| fs::read_to_string(machines.get_path(&format!("{name}/tls/ca.pem"))).unwrap())
}

#[test]
fn outdated_directory_does_not_bring_a_removed_authority_back() {
    let machines = Machines::start("tls = true\n");
    let expect_outdated = |actions: &[&str]| {
        let expected = read_authorities(&machines);
        for action in actions {
            machines.expect_refusal(OPERATOR, &format!("certificates {action}"), "are outdated");
        }
        assert_eq!(read_authorities(&machines), expected);
        copy_path(
            &machines.get_path("m2/tls"),
            &machines.get_path("operator/tls"),
        );
    };
    machines.run_pavane("m1", "certificates add-authority");
    expect_outdated(&["renew", "install"]);
    machines.run_pavane(OPERATOR, "certificates renew");
    machines.run_pavane("m3", "certificates renew");
    expect_outdated(&["remove-old-authorities"]);
    machines.run_pavane("m1", "certificates remove-old-authorities");
    // Release 0.4.0 kept no history.
    fs::remove_file(machines.get_path("operator/tls/history.json")).unwrap();
    expect_outdated(&["renew", "add-authority", "install"]);

    machines.run_pavane(OPERATOR, "certificates renew");
    for text in read_authorities(&machines) {
        assert_eq!(text.matches("BEGIN CERTIFICATE").count(), 1);
    }
    machines.verify_keys();
}

#[test]
fn command_on_an_original_machine_keeps_the_host_of_an_added_one() {
    let machines = Machines::start("tls = true\n");
    let topology_path = machines.get_path("topology.toml");
    fs::write(
        &topology_path,
        "tls = true\n".to_owned() + &format_topology(&[1, 2, 3, 4]),
    )
    .unwrap();
    let mut command = machines.create_command(OPERATOR, "init");
    command.arg("--topology").arg(topology_path);
    command
        .arg("--executables")
        .arg(machines.get_path("operator/bin"));
    expect_success(command.output().unwrap());
    machines.distribute_files("m4");
    machines.run_pavane("m4", "move gateway-0 --to m4");

    machines.run_pavane("m2", "certificates add-authority");
    let certificates = Certificates::load(&machines.get_path("m4/tls")).unwrap();
    assert!(certificates.covers_host("127.0.0.4"));
}

#[test]
fn install_does_not_bring_back_an_authority_that_was_removed_without_a_history() {
    let machines = Machines::start("tls = true\n");
    machines.run_pavane(OPERATOR, "certificates add-authority");
    machines.run_pavane(OPERATOR, "certificates renew");
    machines.run_pavane("m1", "certificates remove-old-authorities");
    let names = ["m1", "m2", "m3"];
    machines.stop_machines(&names);
    // Release 0.4.0 kept no history.
    for name in names.into_iter().chain([OPERATOR]) {
        _ = fs::remove_file(machines.get_path(&format!("{name}/tls/history.json")));
    }
    for name in names {
        machines.start_machine(name);
    }
    machines.run_pavane(OPERATOR, "status --wait");

    let expected = read_authorities(&machines);
    machines.expect_refusal(OPERATOR, "certificates install", "are outdated");
    assert_eq!(read_authorities(&machines), expected);
}

#[test]
fn new_host_is_refused_between_the_addition_of_an_authority_and_the_renewal() {
    let machines = Machines::start("tls = true\n");
    let topology = "tls = true\n".to_owned() + &format_topology(&[1, 2, 3, 4]);
    machines.run_pavane(OPERATOR, "certificates add-authority");
    let read_certificate = || fs::read(machines.get_path("operator/tls/node.pem")).unwrap();
    let expected = read_certificate();
    assert_failure(machines.run_init(&topology), "certificates renew");
    assert_eq!(read_certificate(), expected);
    machines.run_pavane(OPERATOR, "init");
    machines.run_pavane(OPERATOR, "certificates renew");
    expect_success(machines.run_init(&topology));
}

#[test]
fn machine_that_has_learned_of_a_host_starts_before_the_renewal() {
    let machines = Machines::start("tls = true\n");
    expect_success(
        machines.run_init(&("tls = true\n".to_owned() + &format_topology(&[1, 2, 3, 4]))),
    );
    machines.run_pavane("m1", "certificates add-authority");
    machines.run_pavane("m1", "down");
    copy_path(
        &machines.get_path("operator/cluster.json"),
        &machines.get_path("m1/cluster.json"),
    );
    let read_certificate = || fs::read(machines.get_path("m1/tls/node.pem")).unwrap();
    let expected = read_certificate();
    machines.run_pavane("m1", "up --machine m1");
    assert_eq!(read_certificate(), expected);
}
