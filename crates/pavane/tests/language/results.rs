//! Concurrent instances each get their own result, also if every arm of a branch ends with the same one.

use crate::case::*;
use crate::cluster::Cluster;

choreography! {
    protocol Results;
    use role crate::case::Peer;
    node peer { Peer }

    on request accept() at a: Peer {}

    // In each procedure, `a` binds `c` after its last message to `b`, and so must learn the arm.
    on request echo(id: u32) -> u32 at a: Peer {
        let b: Peer = a.(get_peer(context, 1));
        a.(id) -> b.x: u32;
        let c: Peer = a.(get_peer(context, 2));
        if b.(x % 2 == 0) { c.(1) -> b._: u32; return a.(id); } else { return a.(id); }
    }

    on request reject(id: u32) at a: Peer {
        let b: Peer = a.(get_peer(context, 1));
        a.(id) -> b.x: u32;
        let c: Peer = a.(get_peer(context, 2));
        if b.(x % 2 == 0) {
            c.(1) -> b._: u32;
            refuse a.(Refusal::new(RefusalKind::Invalid, id.to_string()));
        } else {
            refuse a.(Refusal::new(RefusalKind::Invalid, id.to_string()));
        }
    }

    procedure copy(id: u32) -> u32 at a: Peer {
        let b: Peer = a.(get_peer(context, 1));
        a.(id) -> b.x: u32;
        let c: Peer = a.(get_peer(context, 2));
        if b.(x % 2 == 0) { c.(1) -> b._: u32; return a.(id); } else { return a.(id); }
    }

    on request echo_by_call(id: u32) -> u32 at a: Peer {
        let result: u32 = call copy(id) at a;
        return a.(result);
    }
}

/// Runs the requests for the ids 1 and 2 at once with an `accept`, and returns the responses in order.
fn list_responses<C: pavane::Call>(
    create_request: impl Fn(u32) -> C,
) -> Vec<Result<Vec<u8>, String>> {
    let mut cluster = Cluster::start(describe_system(), nodes::peer(), 3);
    cluster.send_request(0, create_request(1));
    cluster.send_request(0, create_request(2));
    cluster.send_request(0, accept::Request {});
    cluster.deliver_messages(|_| true);
    let responses = cluster.responses.into_iter();
    Vec::from_iter(responses.map(|result| result.map(Vec::from).map_err(|refusal| refusal.message)))
}

fn list_expected_values() -> [Result<Vec<u8>, String>; 3] {
    [
        Ok(Vec::new()),
        Ok(pavane::encode(&1_u32)),
        Ok(pavane::encode(&2_u32)),
    ]
}

#[test]
fn a_return_in_every_arm_answers_its_own_request() {
    assert_eq!(
        list_responses(|id| echo::Request { id }),
        list_expected_values()
    );
}

#[test]
fn a_refuse_in_every_arm_refuses_its_own_request() {
    let expected = [Ok(Vec::new()), Err("1".into()), Err("2".into())];
    assert_eq!(list_responses(|id| reject::Request { id }), expected);
}

#[test]
fn a_return_in_every_arm_answers_its_own_caller() {
    assert_eq!(
        list_responses(|id| echo_by_call::Request { id }),
        list_expected_values()
    );
}
