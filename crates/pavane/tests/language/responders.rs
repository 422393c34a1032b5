//! Requests that `defer` their responses, on production nodes.

use crate::cluster::{ABANDON_TIMEOUT, Cluster};
use pavane::prelude::*;

choreography! {
    protocol Watches;

    role Server[] { durable watchers: Cell<Vec<Responder<u32>>>, latest: Option<Responder<u32>> }

    node server { Server }

    on request watch() -> u32 at server: Server limit (2) {
        defer server.(|responder| self.watchers.push(responder));
    }

    on request publish() at server: Server {
        server.{
            for (index, responder) in (0..).zip(self.watchers.drain(..)) {
                responder.respond(&index, context);
            }
        }
        defer server.(|responder| responder.refuse(Refusal::new(RefusalKind::Expired, "published"), context));
    }

    on request replace_latest() -> u32 at server: Server limit (2) {
        defer server.(|responder| self.latest = Some(responder));
    }

    on request answer_late() -> u32 at server: Server {
        let responder: Responder<u32> = server.(self.latest.take().unwrap());
        sleep server.(3 * ABANDON_TIMEOUT);
        let other: Server = server.(context.list_members::<Server>().exclude(server).get_single().unwrap());
        server.(responder) -> other.copy: Responder<u32>;
        other.(copy) -> server.returned: Responder<u32>
            timeout (3 * ABANDON_TIMEOUT) else { return server.(0); }
        server.{ returned.respond(&7, context); }
        return server.(1);
    }

    #[encoded]
    on request add(terms: Vec<u32>) -> u32 at server: Server {
        let sum: u32 = server.(context.view_parameters::<Vec<u32>>().map(Iterator::sum))?;
        if server.(sum == 0) {
            yield server;
            server.{ context.get_parameters(); }
        }
        return server.(sum);
    }

    on request forward() at server: Server {
        let others: [Server] = server.(context.list_members::<Server>().exclude(server));
        server.(self.watchers.pop())? -> others.responder: Responder<u32>;
        others.{ responder.respond(&0, context); }
    }
}

fn list_responses(cluster: &Cluster) -> Vec<Result<u32, RefusalKind>> {
    let convert = |result: &Result<Bytes, Refusal>| match result {
        Ok(payload) => Ok(pavane::decode(payload).unwrap()),
        Err(refusal) => Err(refusal.kind),
    };
    cluster.responses.iter().map(convert).collect()
}

#[test]
fn a_deferred_request_has_no_frame_and_counts_toward_the_limit_until_its_response() {
    let mut cluster = Cluster::start(describe_system(), nodes::server(), 1);
    for _ in 0..2 {
        (0..3).for_each(|_| cluster.send_request(0, watch::Request {}));
        assert_eq!(cluster.count_frames(), [0]);
        cluster.send_request(0, publish::Request {});
        let expected = [
            Err(RefusalKind::Overloaded),
            Ok(0),
            Ok(1),
            Err(RefusalKind::Expired),
        ];
        assert_eq!(list_responses(&cluster), expected);
        cluster.responses.clear();
    }
}

#[test]
fn a_dropped_responder_refuses_its_request_and_frees_the_limit() {
    let mut cluster = Cluster::start(describe_system(), nodes::server(), 1);
    cluster.send_request(0, watch::Request {});
    cluster.send_request(0, replace_latest::Request {});
    for dropped_count in 1..=3 {
        cluster.send_request(0, replace_latest::Request {});
        cluster.run_for(ABANDON_TIMEOUT);
        assert_eq!(
            list_responses(&cluster),
            vec![Err(RefusalKind::Unknown); dropped_count]
        );
    }
    cluster.send_request(0, publish::Request {});
    assert_eq!(list_responses(&cluster)[3], Ok(0));
}

#[test]
fn a_frame_retains_its_responder_and_one_that_returns_too_late_has_no_effect() {
    for (delay_seconds, expected) in [(1, Ok(7)), (40, Err(RefusalKind::Unknown))] {
        let mut cluster = Cluster::start(describe_system(), nodes::server(), 2);
        cluster.send_request(0, replace_latest::Request {});
        cluster.send_request(0, answer_late::Request {});
        for _ in 0..3 * ABANDON_TIMEOUT.as_secs() + delay_seconds {
            cluster.advance_time(Duration::from_secs(1));
        }
        cluster.deliver_messages(|_| true);
        assert_eq!(list_responses(&cluster), [expected, Ok(1)]);
    }
}

#[test]
fn a_responder_from_before_a_restart_answers_no_later_request() {
    let mut cluster = Cluster::start(describe_system(), nodes::server(), 1);
    cluster.send_request(0, watch::Request {});
    let mut cluster = Cluster::recover(describe_system(), nodes::server(), cluster.logs).unwrap();
    cluster.send_request(0, watch::Request {});
    cluster.send_request(0, publish::Request {});
    assert_eq!(list_responses(&cluster), [Ok(1), Err(RefusalKind::Expired)]);
}

#[test]
#[should_panic(expected = "`forward` answers a request that another member received")]
fn a_responder_answers_no_request_of_another_member() {
    let mut cluster = Cluster::start(describe_system(), nodes::server(), 2);
    (0..2).for_each(|node_index| cluster.send_request(node_index, watch::Request {}));
    cluster.send_request(0, forward::Request {});
    cluster.deliver_messages(|_| true);
}

mod replicated {
    use super::{Cluster, Watches, list_responses, watch};
    use pavane::prelude::*;

    choreography! {
        protocol ReplicatedWatches;
        use protocol Watches;
        use role super::Server;

        role Log[] {}

        node replica { Log, replicated Server }

        on start lead at log: Log {
            log.{ context.get_port_mut().start_role(1); }
        }

        on timer step_down at log: Log every (Duration::from_secs(1)) {
            log.{ context.get_port_mut().stop_role(); }
        }
    }

    #[test]
    fn a_leader_that_steps_down_refuses_its_deferred_requests() {
        let mut cluster = Cluster::start(describe_system(), nodes::replica(), 1);
        cluster.send_request(0, watch::Request {});
        cluster.advance_time(Duration::from_secs(1));
        assert_eq!(list_responses(&cluster), [Err(RefusalKind::Unknown)]);
    }
}

#[test]
fn an_encoded_request_reads_its_parameters_in_place() {
    let mut cluster = Cluster::start(describe_system(), nodes::server(), 1);
    cluster.send_request(
        0,
        add::Request {
            terms: vec![1, 2, 4],
        },
    );
    assert_eq!(list_responses(&cluster), [Ok(7)]);
}

#[test]
#[should_panic(expected = "`get_parameters` is called in the first step")]
fn a_later_step_has_no_parameters() {
    let mut cluster = Cluster::start(describe_system(), nodes::server(), 1);
    cluster.send_request(0, add::Request { terms: Vec::new() });
}
