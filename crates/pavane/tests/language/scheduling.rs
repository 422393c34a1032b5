//! When a production node runs a frame: deadlines, restarts, and the work of one turn.

use crate::case::*;
use crate::cluster::{ABANDON_TIMEOUT, Cluster};
use pavane::__private::Setup;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};

const TURN: Signal = Signal::new("turn");
/// It ends the exchange of a node that never leaves its turn.
const EXCHANGE_LIMIT: u32 = 1_000_000;

/// The clock of one test, which local code advances as if it were slow or paused.
static CLOCK_SECONDS: AtomicU64 = AtomicU64::new(0);

choreography! {
    protocol Scheduling;

    role Server {
        exchange_count: u32,
        expiry_count: u32,
        durable job_ids: Table<u32, ()>,
        readiness_by_id: BTreeMap<u32, bool>,
        timer: Timer,
        sweep_seconds: u64,
        sweep_count: u32,
        mean: f64,
        responders: Vec<Responder<()>>,
    }
    node server { Server }

    procedure take_turns(parity: u32) at server: Server {
        while server.(self.exchange_count < EXCHANGE_LIMIT) {
            wait server.(TURN.until(self.exchange_count % 2 == parity));
            server.{ self.exchange_count += 1; context.notify(TURN); }
        }
    }

    on request exchange() at server: Server {
        within server.(DELAY) {
            par { call take_turns(0) at server; } and { call take_turns(1) at server; }
        }
    }

    on request pause() at server: Server {
        sleep server.(DELAY);
        server.{ self.expiry_count += 1; }
    }

    on request pause_after_work() at server: Server {
        server.{ CLOCK_SECONDS.store(5, Ordering::Relaxed); self.timer.set(DELAY, context); }
        sleep server.(DELAY);
        server.{ self.expiry_count += 1; }
    }

    on timer expire at server: Server from self.timer { server.{ self.expiry_count += 1; } }

    durable on request run_job(id: u32) at server: Server {
        server.{ self.job_ids.insert(id, ()); self.readiness_by_id.insert(id, false); }
        wait server.(self.readiness_by_id[&id]);
        server.{ self.job_ids.remove(&id); }
    }

    on timer sweep at server: Server every (Duration::from_secs(self.sweep_seconds)) { server.{ self.sweep_count += 1; } }

    on start set_period at server: Server { server.{ self.sweep_seconds = 3600; } }

    on request watch_mean() at server: Server {
        server.{ self.mean = f64::NAN; }
        defer server.(|responder| self.responders.push(responder));
    }

    on start index_jobs at server: Server {
        server.{ self.readiness_by_id = self.job_ids.keys().map(|&id| (id, id == 1)).collect(); }
    }
}

fn start_cluster() -> Cluster {
    Cluster::start(describe_system(), nodes::server(), 1)
}

fn get_server(cluster: &mut Cluster) -> &Server {
    cluster.nodes[0].get_role().unwrap()
}

#[test]
fn frames_that_wake_each_other_let_a_timeout_fire() {
    let mut cluster = start_cluster();
    cluster.send_request(0, exchange::Request {});
    let first_count = get_server(&mut cluster).exchange_count;
    assert_eq!(cluster.nodes[0].get_next_deadline(), Some(Duration::ZERO));
    cluster.advance_time(Duration::ZERO);
    assert!(get_server(&mut cluster).exchange_count > first_count);
    cluster.advance_time(DELAY);
    assert_eq!(cluster.responses.len(), 1);
    assert!(get_server(&mut cluster).exchange_count < EXCHANGE_LIMIT / 10);
}

#[test]
fn many_expired_timeouts_fire_over_several_turns() {
    let mut cluster = start_cluster();
    (0..5_000).for_each(|_| cluster.send_request(0, pause::Request {}));
    cluster.advance_time(DELAY);
    assert!(get_server(&mut cluster).expiry_count < 5_000);
    cluster.advance_time(Duration::ZERO);
    assert_eq!(get_server(&mut cluster).expiry_count, 5_000);
}

#[test]
fn a_sleep_and_a_timer_count_from_the_clock_and_not_from_the_start_of_the_turn() {
    let mut cluster = start_cluster();
    cluster.nodes[0].configure(Setup::Clock(Box::new(|| {
        Duration::from_secs(CLOCK_SECONDS.load(Ordering::Relaxed))
    })));
    cluster.send_request(0, pause_after_work::Request {});
    let expiry_counts = [5, 1].map(|seconds| {
        cluster.advance_time(Duration::from_secs(seconds));
        get_server(&mut cluster).expiry_count
    });
    assert_eq!(expiry_counts, [0, 2]);
}

#[test]
fn a_restart_evaluates_conditions_after_on_start() {
    let mut cluster = start_cluster();
    (1..=2).for_each(|id| cluster.send_request(0, run_job::Request { id }));
    let mut cluster = Cluster::recover(describe_system(), nodes::server(), cluster.logs).unwrap();
    assert_eq!(
        Vec::from_iter(get_server(&mut cluster).job_ids.keys()),
        [&2]
    );
}

#[test]
fn the_first_period_of_a_timer_is_evaluated_after_on_start() {
    let mut cluster = start_cluster();
    cluster.advance_time(DELAY);
    assert_eq!(get_server(&mut cluster).sweep_count, 0);
}

#[test]
fn a_deferred_request_outlasts_a_field_without_an_encoding() {
    let mut cluster = start_cluster();
    cluster.send_request(0, watch_mean::Request {});
    cluster.run_for(2 * ABANDON_TIMEOUT);
    assert!(cluster.responses.is_empty());
}
