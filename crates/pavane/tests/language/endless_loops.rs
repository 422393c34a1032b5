//! A statement after a loop without an exit never runs.

use crate::case::*;
use crate::cluster::Cluster;

choreography! {
    protocol Standby;
    use role crate::case::Peer;
    node peer { Peer }

    on request run(is_standby: bool) at a: Peer {
        let b: Peer = a.(get_peer(context, 1));
        if a.(self.value == 0) {
            if a.(is_standby) { loop { sleep a.(DELAY); } }
            b.{ self.value = 1; }
        } else {
            b.{ self.value = 1; }
        }
    }
}

#[test]
fn a_shared_statement_does_not_move_before_an_endless_loop() {
    for is_standby in [true, false] {
        let mut cluster = Cluster::start(describe_system(), nodes::peer(), 2);
        cluster.send_request(0, run::Request { is_standby });
        cluster.run_for(3 * DELAY);
        assert_eq!(
            cluster.nodes[1].get_role::<Peer>().unwrap().value,
            u32::from(!is_standby)
        );
    }
}
