//! The timeout of a durable frame continues after a restart.

use crate::case::*;
use crate::cluster::Cluster;
use pavane::__private::Input;

choreography! {
    protocol Reservations;
    role Hotel { is_paid: bool, durable expired_count: Cell<u64> }
    node hotel { Hotel }

    durable on request reserve(seconds: u64) at hotel: Hotel {
        wait hotel.(self.is_paid) timeout (Duration::from_secs(seconds)) else {
            hotel.{ *self.expired_count += 1; }
        }
    }

    on request pay() at hotel: Hotel { hotel.{ self.is_paid = true; } }
}

const TICK: Duration = Duration::from_millis(100);

/// Returns the uptime after which a timeout of 100 s fires, if the node restarts after each `period`.
fn measure_timeout(period: Duration, is_graceful: bool) -> Duration {
    let mut cluster = Cluster::start(describe_system(), nodes::hotel(), 1);
    cluster.advance_time(7 * DELAY);
    cluster.send_request(0, reserve::Request { seconds: 100 });
    for uptime in (1..3000).map(|count| count * TICK) {
        cluster.advance_time(TICK);
        if *cluster.nodes[0].get_role::<Hotel>().unwrap().expired_count == 1 {
            return uptime;
        }
        if uptime.as_millis().is_multiple_of(period.as_millis()) {
            if is_graceful {
                cluster.nodes[0].handle_input(Input::StopRequest);
                cluster.advance_time(Duration::ZERO);
            }
            cluster = Cluster::recover(describe_system(), nodes::hotel(), cluster.logs).unwrap();
        }
    }
    panic!("the timeout has not fired after 300 s of uptime");
}

#[test]
fn a_restart_keeps_the_elapsed_time_of_a_durable_timeout() {
    for period in [DELAY, 30 * DELAY] {
        assert_eq!(measure_timeout(period, true), 100 * DELAY);
        let uptime = measure_timeout(period, false);
        assert!((100 * DELAY..=115 * DELAY).contains(&uptime), "{uptime:?}");
    }
}

#[test]
fn an_idle_role_logs_its_uptime_rarely_and_only_while_a_timeout_runs() {
    let mut cluster = Cluster::start(describe_system(), nodes::hotel(), 1);
    cluster.send_request(0, reserve::Request { seconds: 100_000 });
    cluster.run_for(3600 * DELAY);
    cluster.send_request(0, pay::Request {});
    let record_count = cluster.logs[0].len();
    assert!(record_count < 120, "{record_count}");
    cluster.run_for(3600 * DELAY);
    assert_eq!(cluster.logs[0].len(), record_count);
}

mod unlimited {
    use pavane::prelude::*;

    choreography! {
        protocol Unlimited;
        role Hotel { is_paid: bool, timer: Timer }
        node hotel { Hotel }

        durable on request reserve() -> bool at hotel: Hotel {
            hotel.{ self.timer.set(Duration::MAX, context); }
            wait hotel.(self.is_paid) timeout (Duration::MAX) else { return hotel.(false); }
            return hotel.(true);
        }

        on request pay() at hotel: Hotel { hotel.{ self.is_paid = true; } }
        on timer waive_payment at hotel: Hotel every (Duration::MAX) { hotel.{ self.is_paid = true; } }
    }
}

#[test]
fn the_maximum_timeout_does_not_fire_before_or_after_a_restart() {
    use unlimited::{describe_system, nodes, pay, reserve};
    let mut cluster = Cluster::start(describe_system(), nodes::hotel(), 1);
    cluster.advance_time(DELAY);
    cluster.send_request(0, reserve::Request {});
    for _ in 0..3 {
        cluster.run_for(100 * DELAY);
        assert_eq!(cluster.count_frames(), [1]);
        cluster = Cluster::recover(describe_system(), nodes::hotel(), cluster.logs).unwrap();
    }
    cluster.send_request(0, pay::Request {});
    assert_eq!(cluster.count_frames(), [0]);
}
