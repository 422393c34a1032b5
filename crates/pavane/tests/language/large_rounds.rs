//! One round runs a bounded number of steps, however many frames are ready.

use crate::case::*;
use crate::cluster::Cluster;

const OPENED: Signal = Signal::new("opened");
const FRAME_COUNT: u32 = 200_000;

choreography! {
    protocol Gate;
    role Server { is_open: bool, woken_count: u32, ended_count: u32 }
    node server { Server }

    procedure pass(is_polled: bool) at a: Server {
        if a.(is_polled) { wait a.(self.is_open); } else { wait a.(OPENED.until(self.is_open)); }
        a.{ self.woken_count += 1; }
        yield a;
        a.{ self.ended_count += 1; }
    }

    on request fill() at a: Server {
        let mut index: u32 = a.(0);
        while a.(index < FRAME_COUNT) { a.{ index += 1; } spawn pass(index % 2 == 1) at a; }
    }

    on request open() at a: Server { a.{ self.is_open = true; context.notify(OPENED); } }
}

#[test]
fn many_woken_frames_run_in_several_turns() {
    let mut cluster = Cluster::start(describe_system(), nodes::server(), 1);
    cluster.send_request(0, fill::Request {});
    assert_eq!(cluster.nodes[0].get_next_deadline(), None);
    cluster.send_request(0, open::Request {});
    let woken_count = cluster.nodes[0].get_role::<Server>().unwrap().woken_count;
    assert!(
        woken_count < FRAME_COUNT / 2,
        "one turn ran {woken_count} frames"
    );
    while cluster.nodes[0].get_next_deadline().is_some() {
        cluster.advance_time(Duration::ZERO);
    }
    assert_eq!(
        cluster.nodes[0].get_role::<Server>().unwrap().ended_count,
        FRAME_COUNT
    );
}
