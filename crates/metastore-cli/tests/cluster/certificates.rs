//! `pavane cluster certificates`, run in different directories of one cluster.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use pavane::runtime::client::{ClientConfig, query_status};
use pavane::runtime::config::ClusterDirectory;
use pavane::runtime::control::{ControlClient, ControlRequest};
use pavane::runtime::tls::Certificates;

use crate::placement::{Machines, OPERATOR, block_on, copy_path, format_topology};
use crate::processes::assert_failure;
use crate::support::expect_success;

fn read_authorities(machines: &Machines) -> [String; 3] {
    ["m1", "m2", "m3"]
        .map(|name| fs::read_to_string(machines.get_path(&format!("{name}/tls/ca.pem"))).unwrap())
}

/// Returns all private keys, after it has verified that each directory has only its own, for its own host.
fn read_distinct_keys(machines: &Machines) -> BTreeSet<String> {
    let mut keys = BTreeSet::new();
    for (number, name) in [OPERATOR, "m1", "m2", "m3"].into_iter().enumerate() {
        let directory = machines.get_path(name).join("tls");
        let texts = (fs::read_dir(&directory).unwrap())
            .map(|entry| fs::read_to_string(entry.unwrap().path()).unwrap());
        keys.extend(texts.filter(|text| text.contains("PRIVATE KEY")));
        assert_eq!(keys.len(), 2 * (number + 1), "{name}");
        let certificates = Certificates::load(&directory).unwrap();
        for host_number in 1..=3 {
            let is_covered = certificates.covers_host(&format!("127.0.0.{host_number}"));
            assert_eq!(is_covered, name == OPERATOR || host_number == number);
        }
    }
    keys
}

#[test]
fn each_machine_and_client_has_its_own_key_and_only_the_operator_issues() {
    let machines = Machines::create();
    expect_success(machines.run_init(&("tls = true\n".to_owned() + &format_topology(&[1, 2, 3]))));
    let format_issuance = |role: &str, name: &str| {
        format!(
            "certificates issue-{role} {name} {} --days 30",
            machines.get_path(name).display()
        )
    };
    for name in ["m1", "m2", "m3"] {
        machines.run_pavane(OPERATOR, &format_issuance("machine", name));
        std::os::unix::fs::symlink(
            machines.get_path("operator/bin"),
            machines.get_path(name).join("bin"),
        )
        .unwrap();
        machines.run_pavane(name, &format!("up --machine {name}"));
    }
    machines.run_pavane(OPERATOR, "bootstrap");
    let status = machines.run_pavane(OPERATOR, "status --wait");
    assert!(status.contains("expires within 30 days"), "{status}");
    machines.commit_keys(10);
    machines.expect_refusal(OPERATOR, &format_issuance("machine", "m1"), "is not empty");
    machines.expect_refusal(
        OPERATOR,
        &format_issuance("machine", "m9"),
        "has no machine `m9`",
    );
    let first_keys = read_distinct_keys(&machines);

    for action in ["renew", "add-authority", "issue-client other unused"] {
        let mut command = machines.create_command("m1", &format!("certificates {action}"));
        command.env("PAVANE_AUTHORITY_DIR", machines.get_path("m1/authorities"));
        assert_failure(command.output().unwrap(), "as the operator");
    }
    let directory = ClusterDirectory::new(machines.get_path("m1"));
    let manifest = directory.load_manifest().unwrap();
    let (client, address) = (
        ControlClient::new(&directory, &manifest).unwrap(),
        &manifest.nodes[1].address,
    );
    let files = Certificates::load(&directory.get_tls_directory()).unwrap();
    let request = ControlRequest::InstallCertificates(files.select_common_files());
    let error = block_on(client.send_request(address, &request)).unwrap_err();
    assert!(error.to_string().contains("only the operator"), "{error}");

    machines.run_pavane(OPERATOR, &format_issuance("client", "backend"));
    let directory = ClusterDirectory::new(machines.get_path("backend"));
    assert!(!machines.get_path("backend/tls/node.key").exists());
    assert!(
        !first_keys
            .contains(&fs::read_to_string(machines.get_path("backend/tls/client.key")).unwrap())
    );

    machines.run_pavane(OPERATOR, "certificates install");
    machines.run_pavane(OPERATOR, "certificates add-authority");
    assert_eq!(read_distinct_keys(&machines), first_keys);
    copy_path(
        &machines.get_path("m1/tls/ca.pem"),
        &machines.get_path("backend/tls/ca.pem"),
    );
    let config =
        ClientConfig::for_cluster(&directory, &directory.load_manifest().unwrap()).unwrap();
    machines.run_pavane(OPERATOR, "certificates renew");
    assert!(read_distinct_keys(&machines).is_disjoint(&first_keys));
    assert!(
        !machines
            .run_pavane("m2", "status --wait")
            .contains("expires")
    );
    block_on(query_status(&config, address)).unwrap();
    machines.run_pavane(OPERATOR, "certificates remove-old-authorities");
    block_on(query_status(&config, address)).unwrap_err();
    machines.verify_keys();
}

/// Moves the authority's key to every directory, where release 0.5.0 stored it. Returns its previous path.
fn distribute_authority_key(machines: &Machines) -> PathBuf {
    let key = fs::read_dir(machines.get_path("authorities"))
        .unwrap()
        .next();
    let key_path = key.unwrap().unwrap().path();
    for name in [OPERATOR, "m1", "m2", "m3"] {
        copy_path(&key_path, &machines.get_path(name).join("tls/ca.key"));
    }
    fs::remove_file(&key_path).unwrap();
    key_path
}

#[test]
fn renewal_separates_shared_keys_and_takes_the_authority_key_from_the_machines() {
    let machines = Machines::start("tls = true\n");
    let key_path = distribute_authority_key(&machines);
    machines.run_pavane(OPERATOR, "certificates renew");
    read_distinct_keys(&machines);
    assert!(key_path.exists());
    machines.verify_keys();
}

#[test]
fn authority_stays_on_all_machines_while_one_has_missed_the_renewal() {
    let machines = Machines::start("tls = true\n");
    machines.run_pavane(OPERATOR, "certificates add-authority");
    machines.run_pavane("m3", "down");
    machines.run_pavane(OPERATOR, "certificates renew --skip-unreachable");
    machines.run_pavane("m3", "up --machine m3");
    let expected = read_authorities(&machines);
    machines.expect_refusal(
        OPERATOR,
        "certificates remove-old-authorities",
        "does not accept",
    );
    assert_eq!(read_authorities(&machines), expected);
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
        for name in ["tls/ca.pem", "tls/history.json"] {
            copy_path(
                &machines.get_path("m2").join(name),
                &machines.get_path(OPERATOR).join(name),
            );
        }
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
fn client_configuration_outlasts_the_replacement_of_the_authority() {
    let machines = Machines::start("tls = true\n");
    let gateways = metastore_client::Gateways::load(&machines.get_path(OPERATOR)).unwrap();
    for action in ["add-authority", "renew", "remove-old-authorities"] {
        machines.run_pavane(OPERATOR, &format!("certificates {action}"));
    }
    block_on(query_status(&gateways.config, &gateways.addresses[0])).unwrap();
}

#[test]
fn status_warns_of_the_certificates_of_its_own_directory() {
    let machines = Machines::create();
    expect_success(machines.run_init(&("tls = true\n".to_owned() + &format_topology(&[1, 2, 3]))));
    machines.run_pavane(OPERATOR, "certificates renew --days 5 --skip-unreachable");
    let output = machines
        .create_command(OPERATOR, "status")
        .output()
        .unwrap();
    let status = String::from_utf8(output.stdout).unwrap();
    assert!(
        status.contains("this directory, or one of its issuers, expires within 5 days"),
        "{status}"
    );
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

/// Adds an authority of the operator's own to the cluster, and puts its certificate for `m2` into the operator's `tls/`.
fn create_own_certificate(machines: &Machines) {
    let read_file = |path: &str| fs::read_to_string(machines.get_path(path)).unwrap();
    let issue_certificate = |name: &str, options: &str| {
        let arguments = format!(
            "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN={name} -keyout {name}.key -out {name}.pem {options}"
        );
        let mut command = std::process::Command::new("openssl");
        command.args(arguments.split_whitespace());
        expect_success(
            command
                .current_dir(machines.get_path("operator/tls"))
                .output()
                .unwrap(),
        );
    };
    issue_certificate("own", "");
    let authorities = read_file("operator/tls/ca.pem") + &read_file("operator/tls/own.pem");
    fs::write(machines.get_path("operator/tls/ca.pem"), authorities).unwrap();
    machines.run_pavane(OPERATOR, "certificates install");
    issue_certificate(
        "node",
        "-CA own.pem -CAkey own.key -addext basicConstraints=CA:false -addext subjectAltName=DNS:node.pavane.invalid,IP:127.0.0.2",
    );
}

#[test]
fn own_certificates_survive_a_new_machine_a_move_and_a_restore() {
    let machines = Machines::start("tls = true\n");
    create_own_certificate(&machines);
    machines.run_pavane(OPERATOR, "certificates install --machine m2");
    let read_certificate = || fs::read(machines.get_path("operator/tls/node.pem")).unwrap();
    let expected = read_certificate();
    expect_success(
        machines.run_init(&("tls = true\n".to_owned() + &format_topology(&[1, 2, 3, 4]))),
    );
    machines.run_with_paths(OPERATOR, "backup ROOT/backup");
    machines.run_pavane(OPERATOR, "move gateway-0 --to m3 --no-start");
    assert_eq!(read_certificate(), expected);

    machines.stop_machines(&["m1", "m2", "m3"]);
    let topology = "tls = true\n".to_owned() + &format_topology(&[1, 2, 3]);
    fs::write(machines.get_path("topology.toml"), topology).unwrap();
    machines.run_with_paths(
        OPERATOR,
        "restore ROOT/backup --topology ROOT/topology.toml",
    );
    assert!(read_certificate() == expected);
}

#[test]
fn copy_of_a_directory_does_not_take_its_nodes_for_stopped() {
    let machines = Machines::create();
    expect_success(machines.run_init(&("tls = true\n".to_owned() + &format_topology(&[1, 2, 3]))));
    machines.run_pavane(OPERATOR, "up");
    machines.run_pavane(OPERATOR, "down");
    copy_path(&machines.get_path(OPERATOR), &machines.get_path("copy"));
    machines.expect_refusal("copy", "certificates add-authority", "do not answer");
    machines.run_pavane(OPERATOR, "certificates add-authority");
}

#[test]
fn interrupted_issuance_can_be_repeated() {
    let machines = Machines::create();
    expect_success(machines.run_init(&("tls = true\n".to_owned() + &format_topology(&[1, 2, 3]))));
    let arguments = machines.expand_paths("certificates issue-machine m1 ROOT/output");
    // The limit on the size of a file ends the command at its first write.
    let command = machines.create_command(OPERATOR, &arguments);
    let mut wrapper = std::process::Command::new("sh");
    wrapper.args(["-c", r#"ulimit -c 0; ulimit -f 1; exec "$@""#, "sh"]);
    wrapper.arg(command.get_program()).args(command.get_args());
    wrapper.env("PAVANE_AUTHORITY_DIR", machines.get_path("authorities"));
    assert!(!wrapper.output().unwrap().status.success());
    assert!(machines.get_path("output/tls").exists());

    machines.run_pavane(OPERATOR, &arguments);
    assert_eq!(
        fs::read_dir(machines.get_path("output")).unwrap().count(),
        2
    );
    machines.expect_refusal(OPERATOR, &arguments, "is not empty");
}

#[test]
fn certificate_of_an_own_authority_reaches_only_its_machine() {
    let machines = Machines::start("tls = true\n");
    let read_file = |path: &str| fs::read_to_string(machines.get_path(path)).unwrap();
    create_own_certificate(&machines);
    let previous_key = read_file("m1/tls/node.key");
    machines.expect_refusal(OPERATOR, "certificates install", "does not name 127.0.0.1");
    machines.run_pavane(OPERATOR, "certificates install --machine m2");
    assert_eq!(read_file("m1/tls/node.key"), previous_key);
    assert_eq!(
        read_file("m2/tls/node.key"),
        read_file("operator/tls/node.key")
    );
    machines.run_pavane("m2", "restart");
    machines.verify_keys();
}

#[test]
fn machine_behind_nat_probes_the_port_on_which_its_node_listens() {
    let machines = Machines::create();
    // The port is taken, so `up` ends at that probe, and nothing looks up the name.
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let port = listener.local_addr().unwrap().port();
    let topology = format!(
        "machine = [{{ name = 'm1', host = 'nat.invalid', first_port = {port} }}]\n\
         group = [{{ kind = 'shard', replicas = 1 }}, {{ kind = 'sequencer', replicas = 1 }}, {{ kind = 'gateway' }}]"
    );
    let topology_path = machines.get_path("topology.toml");
    fs::write(&topology_path, topology).unwrap();
    let mut command = machines.create_command(OPERATOR, "up --machine m1");
    command.arg("--topology").arg(topology_path);
    command
        .arg("--executables")
        .arg(&*crate::support::EXECUTABLE_DIRECTORY);
    assert_failure(command.output().unwrap(), "the port is in use");
}

/// Copies the output of `issue-machine` to the directory of the machine called `name`.
fn install_machine_files(machines: &Machines, name: &str) {
    let output_directory = machines.get_path(&format!("issued-{name}"));
    let arguments = format!(
        "certificates issue-machine {name} {}",
        output_directory.display()
    );
    machines.run_pavane(OPERATOR, &arguments);
    copy_path(&output_directory, &machines.get_path(name));
}

#[test]
fn machine_with_its_own_certificate_keeps_no_authority_key() {
    let machines = Machines::start("tls = true\n");
    let key_path = distribute_authority_key(&machines);
    machines.run_pavane("m1", "down");
    install_machine_files(&machines, "m1");
    machines.run_pavane("m1", "up --machine m1");
    assert!(key_path.exists());
    let has_key = |name| machines.get_path(name).join("tls/ca.key").exists();
    assert_eq!([OPERATOR, "m1", "m2"].map(has_key), [false, false, true]);
}

#[test]
fn action_that_reached_only_the_first_node_can_be_repeated() {
    let machines = Machines::start("tls = true\n");
    // A directory at this path fails the write of the operator's files, which follows that of the first node.
    let temporary_path = machines.get_path("operator/tls/pending.json.tmp");
    for action in ["add-authority", "renew", "remove-old-authorities"] {
        let arguments = format!("certificates {action}");
        fs::create_dir(&temporary_path).unwrap();
        machines.expect_refusal(OPERATOR, &arguments, "pending.json");
        fs::remove_dir(&temporary_path).unwrap();
        machines.run_pavane(OPERATOR, &arguments);
    }
    let expected = fs::read_to_string(machines.get_path("operator/tls/ca.pem")).unwrap();
    assert_eq!(expected.matches("BEGIN CERTIFICATE").count(), 1);
    assert_eq!(read_authorities(&machines), [expected.as_str(); 3]);
    machines.verify_keys();
}

#[test]
fn lost_certificates_get_no_new_authority_while_nodes_run() {
    let machines = Machines::start("tls = true\n");
    let directory = machines.get_path("operator/tls");
    fs::remove_dir_all(&directory).unwrap();
    machines.expect_refusal(
        OPERATOR,
        "certificates renew --skip-unreachable",
        "would refuse a new authority",
    );
    assert!(!directory.exists());
}

#[test]
fn machine_without_nodes_gets_none_until_it_has_the_changed_certificates() {
    let machines = Machines::start("tls = true\n");
    expect_success(
        machines.run_init(&("tls = true\n".to_owned() + &format_topology(&[1, 2, 3, 4]))),
    );
    let directory = machines.get_path("m4");
    let issue_files = || {
        _ = fs::remove_dir_all(&directory);
        machines.run_pavane(
            OPERATOR,
            &format!("certificates issue-machine m4 {}", directory.display()),
        );
        std::os::unix::fs::symlink(machines.get_path("operator/bin"), directory.join("bin"))
            .unwrap();
    };
    issue_files();
    for action in ["add-authority", "renew", "remove-old-authorities"] {
        let output = machines.run_pavane(OPERATOR, &format!("certificates {action}"));
        assert!(output.contains("previous files: m4"), "{output}");
    }
    let move_command = "move shard-0-0 --to m4 --no-start";
    machines.expect_refusal(OPERATOR, move_command, "issue-machine m4");
    machines.expect_refusal(
        "m4",
        "up --machine m4",
        "do not accept each other's certificates",
    );
    issue_files();
    machines.run_pavane(OPERATOR, move_command);
    machines.run_pavane("m4", "up --machine m4");
    machines.run_pavane(OPERATOR, "status --wait");
    machines.verify_keys();
}
