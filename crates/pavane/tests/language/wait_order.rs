//! Waits continue in the order in which they began, and the callers of a keyed instance in that of their calls.

use crate::case::*;
use crate::cluster::{Cluster, get_receiver};
use pavane::__private::{Setup, Suspensions};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;

const OPENED: Signal = Signal::new("opened");

choreography! {
    protocol Waits;
    role Server[] {
        is_open: bool,
        is_cancelled: bool,
        finished_ids: Vec<u64>,
        durable start_mode: Cell<u8>,
    }
    node server { Server }

    procedure await_bool(id: u64) at server: Server {
        wait server.(self.is_open);
        server.{ self.finished_ids.push(id); }
    }

    procedure await_signal(id: u64) at server: Server {
        wait server.(OPENED.until(self.is_open));
        server.{ self.finished_ids.push(id); }
    }

    procedure acquire_lock(id: u64) at server: Server {
        wait server.(self.is_open);
        server.{ self.is_open = false; self.finished_ids.push(id); }
    }

    procedure run_job(id: u64, mode: u8) at server: Server {
        match server.(mode) {
            BOOL_MODE => { call await_bool(id) at server; }
            SIGNAL_MODE => { call await_signal(id) at server; }
            LOCK_MODE => { call acquire_lock(id) at server; }
            _ => {}
        }
    }

    durable on request submit_job(id: u64, mode: u8) at server: Server { call run_job(id, mode) at server; }
    on request set_start_mode(mode: u8) at server: Server { server.{ *self.start_mode = mode; } }
    on request set_open() at server: Server { server.{ self.is_open = true; context.notify(OPENED); } }

    on start run_job_at_start at server: Server {
        let mode: u8 = server.(*self.start_mode & !OPEN_FLAG);
        call run_job(3, mode) at server;
    }

    on start open_at_start at server: Server {
        server.{ self.is_open = *self.start_mode & OPEN_FLAG != 0; context.notify(OPENED); }
    }

    on request wait_after_timeout(id: u64) at server: Server {
        wait server.(self.is_cancelled) timeout (Duration::from_secs(1)) else { }
        wait server.(self.is_open);
        server.{ self.finished_ids.push(id); }
    }

    on request wait_in_scope(id: u64) at server: Server {
        scope server.(!self.is_cancelled) {
            sleep server.(Duration::from_secs(1));
            wait server.(self.is_open);
            server.{ self.finished_ids.push(id); }
        }
    }

    on request wait_before_message(id: u64) at server: Server {
        let peer: Server = server.(context.list_members::<Server>().exclude(server).get_single().unwrap());
        server.(id) -> peer.peer_id: u64;
        wait server.(self.is_open);
        peer.(peer_id) -> server.returned_id: u64;
        server.{ self.finished_ids.push(returned_id); }
    }

    durable procedure await_open() at server: Server { wait server.(self.is_open); }

    procedure record_id(id: u64) at server: Server {
        assert server.(id != FAILING_ID);
        server.{ self.finished_ids.push(id); }
    }

    procedure call_with_key(id: u64, spawned_id: u64) at server: Server {
        call await_open() at server key (0_u8);
        spawn record_id(spawned_id) at server;
        call record_id(id) at server;
    }

    on request run_volatile_caller(id: u64, spawned_id: u64) at server: Server { call call_with_key(id, spawned_id) at server; }
    durable on request run_durable_caller(id: u64, spawned_id: u64) at server: Server { call call_with_key(id, spawned_id) at server; }
}

const BOOL_MODE: u8 = 1;
const SIGNAL_MODE: u8 = 2;
const LOCK_MODE: u8 = 3;
/// In `start_mode`, it sets `is_open` after the job of `on start` has blocked.
const OPEN_FLAG: u8 = 4;
const FAILING_ID: u64 = 99;

fn start_cluster() -> Cluster {
    Cluster::start(describe_system(), nodes::server(), 2)
}

/// Sets `is_open` for up to three jobs, and returns the ids in the order in which they finished.
fn finish_jobs(cluster: &mut Cluster) -> Vec<u64> {
    (0..3).for_each(|_| cluster.send_request(0, set_open::Request {}));
    let server = cluster.nodes[0].get_role::<Server>().unwrap();
    server.finished_ids.clone()
}

#[test]
fn recovered_waits_precede_a_wait_of_on_start() {
    for mode in [BOOL_MODE, SIGNAL_MODE, LOCK_MODE] {
        for start_mode in [mode, mode | OPEN_FLAG] {
            let mut cluster = start_cluster();
            (1..=2).for_each(|id| cluster.send_request(0, submit_job::Request { id, mode }));
            cluster.send_request(0, set_start_mode::Request { mode: start_mode });
            cluster = Cluster::recover(describe_system(), nodes::server(), cluster.logs).unwrap();
            assert_eq!(finish_jobs(&mut cluster), [1, 2, 3], "{start_mode}");
        }
    }
}

/// `request` has the id 2, and begins its last wait after a second.
fn assert_later_wait_continues_last(request: impl pavane::Call) {
    let (mut cluster, mode) = (start_cluster(), BOOL_MODE);
    cluster.send_request(0, request);
    cluster.send_request(0, submit_job::Request { id: 1, mode });
    cluster.run_for(Duration::from_secs(2));
    assert_eq!(finish_jobs(&mut cluster), [1, 2]);
}

#[test]
fn a_wait_after_a_timeout_follows_the_older_waits() {
    assert_later_wait_continues_last(wait_after_timeout::Request { id: 2 });
}

#[test]
fn a_wait_in_an_older_scope_follows_the_older_waits() {
    assert_later_wait_continues_last(wait_in_scope::Request { id: 2 });
}

/// The message arrives in the batch that makes the condition true.
#[test]
fn a_wait_with_a_buffered_message_follows_the_older_waits() {
    let (mut cluster, mode) = (start_cluster(), BOOL_MODE);
    cluster.send_request(0, submit_job::Request { id: 1, mode });
    cluster.send_request(0, wait_before_message::Request { id: 2 });
    cluster.deliver_messages(|message| get_receiver(message) == 1);
    let (node, message) = (&mut cluster.nodes[0], cluster.in_flight.pop_front());
    let mut requests = node.list_requests().iter();
    let index = requests.position(|info| info.name == "set_open").unwrap();
    node.handle_request(0, index, &[]);
    node.handle_message(message.unwrap()).unwrap();
    assert_eq!(finish_jobs(&mut cluster), [1, 2]);
}

/// Starts volatile and durable callers alternately. `ids` has the ids of all four, then those that they spawn.
fn start_keyed_callers(cluster: &mut Cluster, ids: &[u64]) {
    for index in 0..4 {
        let (id, spawned_id) = (ids[index], ids[index + 4]);
        match index % 2 {
            0 => cluster.send_request(0, run_volatile_caller::Request { id, spawned_id }),
            _ => cluster.send_request(0, run_durable_caller::Request { id, spawned_id }),
        }
    }
}

#[test]
fn volatile_and_durable_keyed_callers_continue_in_the_order_of_their_calls() {
    let (mut cluster, ids) = (start_cluster(), Vec::from_iter(0..8));
    start_keyed_callers(&mut cluster, &ids);
    assert_eq!(finish_jobs(&mut cluster), ids);
}

#[test]
fn only_the_panics_of_durable_callers_suspend_an_instance_with_mixed_callers() {
    for failing_index in 0..8 {
        let (mut cluster, mut ids) = (start_cluster(), Vec::from_iter(0..8));
        let suspensions = Rc::new(Suspensions::default());
        cluster.nodes[0].configure(Setup::Suspensions(&suspensions));
        ids[failing_index] = FAILING_ID;
        start_keyed_callers(&mut cluster, &ids);
        catch_unwind(AssertUnwindSafe(|| finish_jobs(&mut cluster))).unwrap_err();
        let instance = suspensions.suspend_running_frame("a message");
        assert_eq!(
            instance.map(|instance| instance.procedure).as_deref(),
            (failing_index % 2 == 1).then_some("Waits::run_durable_caller"),
            "{failing_index}"
        );
    }
}
