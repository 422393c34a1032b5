//! Permits, and the `?` that passes their refusals on, on production nodes.

use crate::cluster::{ABANDON_TIMEOUT, Cluster};
use pavane::prelude::*;

const POOL: CreditPool = CreditPool::new("work");
const LIMIT: CreditLimit = CreditLimit::new(9);
const SECOND: Duration = Duration::from_secs(1);

fn acquire_at(index: usize, context: &mut Context) -> Result<usize, Refusal> {
    context.try_acquire_permit(POOL, LIMIT, &[context.get_member_at::<Server>(index)], 10)?;
    Ok(context.get_load(POOL).count)
}

choreography! {
    protocol Permits;

    role Server[ordered] { responders: Vec<Responder<usize>> }

    node server { Server }

    on request hold(index: usize) -> usize at server: Server {
        server.(acquire_at(index, context))?;
        yield server;
        defer server.(|responder| self.responders.push(responder));
    }

    on request release(is_answered: bool) -> usize at server: Server {
        server.{
            for responder in self.responders.drain(..).filter(|_| is_answered) {
                responder.respond(&0, context);
            }
        }
        return server.(context.get_total_load().byte_count);
    }

    on request hold_in_large_pool(index: usize) -> usize at server: Server {
        server.(context.try_acquire_permit(POOL, CreditLimit::new(100), &[context.get_member_at::<Server>(index)], 0))?;
        defer server.(|responder| self.responders.push(responder));
    }

    procedure work(duration_seconds: u32) -> Result<usize, Refusal> at server: Server {
        let count: usize = server.(acquire_at(0, context))?;
        sleep server.(SECOND * duration_seconds);
        return server.(Ok(count));
    }

    on request call_work(duration_seconds: u32) -> usize at server: Server {
        within server.(5 * SECOND) {
            let count: usize = call work(duration_seconds) at server?;
            assert server.(count == 1);
        }
        return server.(context.get_load(POOL).count);
    }
}

fn take_response(cluster: &mut Cluster) -> Option<Result<usize, RefusalKind>> {
    let result = std::mem::take(&mut cluster.responses).pop()?;
    Some(
        result
            .map(|payload| pavane::decode(&payload).unwrap())
            .map_err(|refusal| refusal.kind),
    )
}

/// Starts a cluster in which server 0 has no credit left for itself.
fn start_full_cluster() -> Cluster {
    let mut cluster = Cluster::start(describe_system(), nodes::server(), 2);
    (0..8).for_each(|_| cluster.send_request(0, hold::Request { index: 0 }));
    cluster.run_for(SECOND);
    assert_eq!(take_response(&mut cluster), None);
    cluster
}

#[test]
fn a_full_member_leaves_credit_for_another_until_its_requests_are_answered() {
    let mut cluster = start_full_cluster();
    cluster.send_request(0, hold::Request { index: 0 });
    assert_eq!(
        take_response(&mut cluster),
        Some(Err(RefusalKind::Overloaded))
    );
    cluster.send_request(0, hold::Request { index: 1 });
    cluster.run_for(SECOND);
    assert_eq!(take_response(&mut cluster), None);
    cluster.send_request(0, release::Request { is_answered: true });
    assert_eq!(take_response(&mut cluster), Some(Ok(0)));
}

#[test]
fn members_that_stop_one_after_another_leave_the_documented_share() {
    let mut cluster = Cluster::start(describe_system(), nodes::server(), 4);
    let counts = [0, 1, 2, 3].map(|index| {
        (0..100).for_each(|_| cluster.send_request(0, hold_in_large_pool::Request { index }));
        100 - std::mem::take(&mut cluster.responses).len()
    });
    // The first n have 8n / (1 + 8n) of the permits, rounded up.
    assert_eq!(counts, [89, 6, 1, 1]);
}

#[test]
fn the_permit_of_a_dropped_responder_ends_with_its_refusal() {
    let mut cluster = start_full_cluster();
    for expected in [80, 0] {
        cluster.send_request(0, release::Request { is_answered: false });
        assert_eq!(take_response(&mut cluster), Some(Ok(expected)));
        cluster.run_for(2 * ABANDON_TIMEOUT);
    }
}

#[test]
fn a_permit_ends_when_its_frame_returns_or_is_cancelled() {
    let mut cluster = Cluster::start(describe_system(), nodes::server(), 1);
    for duration_seconds in [1, 100] {
        cluster.send_request(0, call_work::Request { duration_seconds });
        cluster.run_for(10 * SECOND);
        assert_eq!(take_response(&mut cluster), Some(Ok(0)));
    }
}

#[test]
fn a_question_mark_passes_a_refusal_through_a_call() {
    let mut cluster = start_full_cluster();
    cluster.send_request(
        0,
        call_work::Request {
            duration_seconds: 1,
        },
    );
    assert_eq!(
        take_response(&mut cluster),
        Some(Err(RefusalKind::Overloaded))
    );
}

#[test]
fn the_checker_restores_the_permits_of_frames_and_requests() {
    use pavane::checker::prelude::*;
    let scenario = Scenario::new("permits")
        .add_nodes(nodes::server(), 1)
        .add_request("server", hold::Request { index: 0 })
        .add_request("server", hold::Request { index: 0 })
        .add_request("server", release::Request { is_answered: true })
        .allow_deadlock()
        .add_node_invariant("each responder has a permit", |node| {
            node.get_role::<Server>().unwrap().responders.len() <= node.get_load(POOL).count
        })
        .expect_node("a frame and a responder have permits", |node| {
            (
                node.get_role::<Server>().unwrap().responders.len(),
                node.get_load(POOL).count,
            ) == (1, 2)
        });
    Checker::new("pavane", describe_system(), &[scenario]).assert_scenario_passes("permits");
}
