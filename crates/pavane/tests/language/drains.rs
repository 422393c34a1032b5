//! A sealed node starts no durable instance, and a node has durable work until its end is stored.

use crate::case::*;
use crate::cluster::Cluster;
use pavane::__private::Input;

choreography! {
    protocol Orders;
    use role crate::case::Peer;

    role Log {}
    role Service {}
    node peer { Peer }
    node replica { Log, replicated Service }

    durable procedure pay() at a: Peer { sleep a.(DELAY * 10); a.{ *self.stored += 1; } }

    procedure pause() at a: Peer { sleep a.(DELAY); }

    on request order_later() at a: Peer { call pause() at a; spawn pay() at a; }

    on request order_remotely() at a: Peer {
        let b: Peer = a.(get_peer(context, 1));
        a.(()) -> b._: ();
        spawn pay() at b;
    }

    durable on start audit at service: Service { sleep service.(DELAY); }

    on request lead() at log: Log { log.{ context.get_port_mut().start_role(1); } }

    on request take_batch() at log: Log { log.{ context.get_port_mut().take_batch(); } }

    on request commit_batch(index: u64) at log: Log { log.{ context.get_port_mut().commit_batch(index); } }
}

fn set_sealed(cluster: &mut Cluster, is_sealed: bool) {
    let origins = is_sealed.then(|| describe_system().list_durable_origins());
    for node in &mut cluster.nodes {
        node.handle_input(Input::SealedProcedures(
            origins.as_deref().unwrap_or_default(),
        ));
    }
}

fn list_busy_nodes(cluster: &Cluster) -> Vec<bool> {
    Vec::from_iter(
        cluster
            .nodes
            .iter()
            .map(|node| node.get_status().has_durable_work()),
    )
}

#[test]
fn running_frames_and_messages_spawn_no_instance_until_the_seal_ends() {
    let mut cluster = Cluster::start(describe_system(), nodes::peer(), 2);
    cluster.send_request(0, order_later::Request {});
    cluster.send_request(0, order_remotely::Request {});
    set_sealed(&mut cluster, true);
    cluster.run_for(DELAY * 3);
    assert_eq!(list_busy_nodes(&cluster), [false, false]);
    set_sealed(&mut cluster, false);
    cluster.run_for(DELAY * 3);
    assert_eq!(list_busy_nodes(&cluster), [true, true]);
    // Durable instances continue.
    set_sealed(&mut cluster, true);
    cluster.run_for(DELAY * 12);
    assert_eq!(list_busy_nodes(&cluster), [false, false]);
    for node in &mut cluster.nodes {
        assert_eq!(*node.get_role::<Peer>().unwrap().stored, 1);
    }
}

#[test]
fn sealed_leader_postpones_a_durable_start() {
    let mut cluster = Cluster::start(describe_system(), nodes::replica(), 1);
    set_sealed(&mut cluster, true);
    cluster.send_request(0, lead::Request {});
    assert_eq!(
        (cluster.nodes[0].get_leadership(), cluster.count_frames()),
        (None, vec![0])
    );
    set_sealed(&mut cluster, false);
    assert_eq!(
        (cluster.nodes[0].get_leadership(), cluster.count_frames()),
        (Some(1), vec![1])
    );
}

#[test]
fn instance_is_work_until_its_end_is_committed() {
    let mut cluster = Cluster::start(describe_system(), nodes::replica(), 1);
    cluster.send_request(0, lead::Request {});
    cluster.send_request(0, take_batch::Request {});
    cluster.send_request(0, commit_batch::Request { index: 1 });
    cluster.run_for(DELAY * 2);
    assert_eq!(
        (cluster.count_frames(), list_busy_nodes(&cluster)),
        (vec![0], vec![true])
    );
    cluster.send_request(0, take_batch::Request {});
    assert_eq!(list_busy_nodes(&cluster), [true]);
    cluster.send_request(0, commit_batch::Request { index: 2 });
    assert_eq!(list_busy_nodes(&cluster), [false]);
}
