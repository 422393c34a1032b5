//! Valid identifiers that generated code could confuse.

#![allow(non_upper_case_globals)]

use crate::case::*;
use crate::cluster::Cluster;

const value: u32 = 1;
const message: u32 = 10;
const result: u32 = 100;

fn server(number: u32) -> u32 {
    number + 1000
}

fn total(number: u32) -> u32 {
    number + 10_000
}

choreography! {
    protocol Identifiers;
    use role crate::case::Peer;
    node peer { Peer }

    procedure phase1() -> u32 at a: Peer { return a.(value); }
    procedure phase_1() -> u32 at a: Peer { return a.(message); }

    on request run() -> u32 at server: Peer when (server(0) > 0) {
        let first: u32 = call phase1() at server;
        let second: u32 = call phase_1() at server key (value);
        let other: Peer = server.(server);
        let _ = server.(server);
        server.(server(first + second + result)) -> other.sum: u32;
        scope other.(true) {
            let total: u32 = other.(sum);
            other.{ self.value = total; }
        }
        other.(Some(total(self.value)).map(total))? -> server.sum: u32;
        return server.(sum);
    }
}

#[test]
fn items_may_have_the_identifiers_of_names_and_of_ended_variables() {
    let mut cluster = Cluster::start(describe_system(), nodes::peer(), 1);
    cluster.send_request(0, run::Request {});
    cluster.deliver_messages(|_| true);
    assert_eq!(cluster.responses, [Ok(pavane::encode(&21_111_u32).into())]);
}
