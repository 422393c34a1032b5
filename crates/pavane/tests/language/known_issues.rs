//! Open bugs. Each test states the right behaviour, and is expected to fail until that is built.

use crate::cluster::{Cluster, Log, get_receiver};
use pavane::__private::{ParameterValue, Parameters};

/// Defines a build in which `==` compares a decision with `$code`.
macro_rules! define_operator {
    ($name:ident, $code:literal) => {
        mod $name {
            use pavane::prelude::*;

            struct Commit;

            impl PartialEq<u64> for Commit {
                fn eq(&self, decision: &u64) -> bool {
                    *decision == $code
                }
            }

            choreography! {
                protocol Bank;
                role Server { has_committed: bool }
                node server { Server }

                durable on request finish(decision: u64) at server: Server {
                    sleep server.(Duration::from_secs(1));
                    if server.(Commit == decision) { server.{ self.has_committed = true; } }
                }
            }
        }
    };
}

define_operator!(old, 1);
define_operator!(new, 2);

#[test]
#[should_panic(expected = "the stored decision has changed")]
fn an_edited_operator_keeps_the_meaning_of_a_stored_frame() {
    let mut cluster = Cluster::start(old::describe_system(), old::nodes::server(), 1);
    cluster.send_request(0, old::finish::Request { decision: 1 });
    // A build that refuses the frame would be right too.
    if let Ok(mut cluster) =
        Cluster::recover(new::describe_system(), new::nodes::server(), cluster.logs)
    {
        cluster.advance_time(crate::case::DELAY);
        let server = cluster.nodes[0].get_role::<new::Server>().unwrap();
        assert!(server.has_committed, "the stored decision has changed");
    }
}

mod quorum {
    use crate::case::*;

    choreography! {
        protocol Quorum;
        use role crate::case::Peer;
        node peer { Peer }

        durable on request run() at a: Peer {
            while a.(self.value < 20) {
                let voters: [Peer] = a.(list_peers(context, &[1, 2, 3]));
                voters.(()) -> a._: join () until majority;
                a.{ self.value += 1; }
            }
        }
    }
}

#[test]
#[should_panic(expected = "the loop has stopped")]
fn a_durable_quorum_loop_continues_without_one_member() {
    let parameters = Parameters(
        [(
            "Node.unacknowledged_limit".into(),
            ParameterValue::Integer(8),
        )]
        .into(),
    );
    let (system, kind) = (quorum::describe_system(), quorum::nodes::peer());
    let mut cluster =
        Cluster::recover_with_parameters(system, kind, vec![Log::new(); 4], parameters).unwrap();
    cluster.send_request(0, quorum::run::Request {});
    cluster.deliver_messages(|message| get_receiver(message) != 3);
    assert_eq!(cluster.responses.len(), 1, "the loop has stopped");
}
