use clap::Parser;
use pavane_runtime::config::{ClusterDirectory, Topology};
use pavane_runtime::tls::{Issuer, Subject};

use super::*;
use crate::cluster::accept_loss::list_hosted_nodes;
use crate::cluster::relocation::MoveArguments;

/// Returns the empty directory of machine `a`, whose host is no address of this machine.
fn create_machine_behind_nat() -> (Cluster, tempfile::TempDir) {
    let text = "group = [{ kind = 'shard', replicas = 2 }]\n\
                machine = [{ name = 'a', host = '203.0.113.1' }, { name = 'b', host = '203.0.113.2' }]";
    let topology = Topology::parse(text, "test.toml".as_ref()).unwrap();
    let root = tempfile::tempdir().unwrap();
    let directory = ClusterDirectory::new(root.path());
    let manifest = directory.apply_topology(&topology).unwrap();
    let path = directory.get_tls_directory();
    let issuer = Issuer::load(&Certificates::load(&path).unwrap(), &path, 1).unwrap();
    let credentials = issuer.create_credentials(Subject::Machine("a", &["203.0.113.1"]));
    credentials.unwrap().save(&path).unwrap();
    (
        Cluster {
            directory,
            manifest,
        },
        root,
    )
}

#[test]
fn reimaged_machine_behind_nat_accepts_the_loss_of_its_own_nodes() {
    let (cluster, _root) = create_machine_behind_nat();
    let nodes = list_hosted_nodes(&cluster).unwrap();
    let machines = Vec::from_iter(nodes.iter().map(|node| node.machine.as_deref()));
    assert_eq!(machines, [Some("a")]);
}

#[test]
fn machine_behind_nat_starts_only_the_nodes_that_moved_to_it() {
    #[derive(Parser)]
    struct Command {
        #[command(flatten)]
        arguments: MoveArguments,
    }

    let (cluster, _root) = create_machine_behind_nat();
    let Command { arguments } = Command::parse_from(["move", "--data-dir", "unused"]);
    let start_node = |name: &str| {
        let goal = crate::cluster::start::Goal::Answering;
        arguments.start_successors(&cluster, &[name.to_owned()], goal, Default::default())
    };
    // The start ends at the probe of the port, since the host is an address instead of a name.
    let error = start_node("shard-0-0").unwrap_err().to_string();
    assert!(error.contains("cannot listen on 203.0.113.1"), "{error}");
    start_node("shard-0-1").unwrap();
}
