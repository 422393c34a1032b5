//! A change of leader expires no timeout of a request that went to the new leader.

use crate::case::*;
use crate::cluster::Cluster;
use pavane::__private::Input;

choreography! {
    protocol Banking;
    role Log[] {}
    role Bank[] { balance: i64 }
    node replica { Log, replicated Bank }

    procedure update(is_deposit: bool) at log: Log with bank: Bank {
        if log.(is_deposit) {
            log.(100) -> bank.deposit: i64;
            bank.{ self.balance += deposit; }
        } else {
            log.(true) -> bank._: bool;
        }
        bank.(()) -> log._: () timeout (DELAY) else {}
    }

    on request update_in_call(is_deposit: bool) at log: Log {
        let bank: Bank = log.(context.get_single_member::<Bank>());
        call update(is_deposit) at log with bank;
    }

    on request update_inline(is_deposit: bool) at log: Log {
        let bank: Bank = log.(context.get_single_member::<Bank>());
        if log.(is_deposit) { log.(100) -> bank._: i64; } else { log.(true) -> bank._: bool; }
        log.(()) -> bank._: ();
        bank.(()) -> log._: () timeout (DELAY) else {}
    }
}

/// Returns whether `request` times out at once, if the former leader got its first `lost_count` messages.
fn is_expired(request: impl pavane::Call, lost_count: usize) -> bool {
    let mut cluster = Cluster::start(describe_system(), nodes::replica(), 1);
    cluster.send_request(0, request);
    let messages = cluster.in_flight.drain(lost_count..);
    let headers = Vec::from_iter(messages.map(|message| message.header));
    cluster.nodes[0].handle_input(Input::LeaderChange {
        group: Member::from_group(0),
        delivered_headers: &headers,
    });
    cluster.advance_time(Duration::ZERO);
    !cluster.responses.is_empty()
}

#[test]
fn the_first_message_of_each_arm_counts_as_the_request() {
    for is_deposit in [true, false] {
        assert!(!is_expired(update_inline::Request { is_deposit }, 0));
        assert!(!is_expired(update_in_call::Request { is_deposit }, 0));
        assert!(is_expired(update_inline::Request { is_deposit }, 1));
    }
}
