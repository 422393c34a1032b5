//! A continuation abandons frames and drops early messages when a production node does.

use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::support::{assert_fails, assert_passes};

/// Longer than every request. `abandon_timeout` is 30 s.
const TIMEOUT: Duration = Duration::from_secs(1000);

choreography! {
    protocol Reclamation;

    role Front { is_done: bool }
    role Worker {}

    node front { Front }
    node worker { Worker }

    /// The worker sleeps once for each of `pauses` in a loop, and then for `last_pause`, in seconds.
    on request await_loop(pauses: Vec<u64>, last_pause: u64) at front: Front {
        let worker: Worker = front.(context.get_single_member::<Worker>());
        front.((pauses, last_pause)) -> worker.job: (Vec<u64>, u64);
        let mut index: usize = worker.(0);
        while worker.(index < job.0.len()) {
            sleep worker.(Duration::from_secs(job.0[index]));
            worker.{ index += 1; }
        }
        sleep worker.(Duration::from_secs(job.1));
        worker.(()) -> front._: ();
    }

    /// Like `await_loop`, but the front sends a message for the call that follows.
    on request send_early(pauses: Vec<u64>, last_pause: u64) at front: Front {
        let worker: Worker = front.(context.get_single_member::<Worker>());
        front.((pauses, last_pause)) -> worker.job: (Vec<u64>, u64);
        let mut index: usize = worker.(0);
        while worker.(index < job.0.len()) {
            sleep worker.(Duration::from_secs(job.0[index]));
            worker.{ index += 1; }
        }
        sleep worker.(Duration::from_secs(job.1));
        call transfer() at front with worker;
        worker.(()) -> front._: () timeout (TIMEOUT) else {
            refuse front.(Refusal::new(RefusalKind::Unknown, "no answer"));
        }
    }

    procedure transfer() at front: Front with worker: Worker {
        front.(()) -> worker._: ();
    }

    /// `helper` awaits the worker, which takes its binding only after the loop.
    on request bind_early(last_pause: u64) at front: Front {
        let worker: Worker = front.(context.get_single_member::<Worker>());
        front.(last_pause) -> worker.last_pause: u64;
        let mut index: usize = worker.(0);
        while worker.(index < 4) {
            sleep worker.(Duration::from_secs(20));
            worker.{ index += 1; }
        }
        sleep worker.(Duration::from_secs(last_pause));
        let helper: Front = front.(front);
        front.(()) -> helper._: ();
        worker.(()) -> helper._: ();
        helper.(()) -> front._: () timeout (TIMEOUT) else {
            refuse front.(Refusal::new(RefusalKind::Unknown, "no answer"));
        }
    }

    procedure relay_through_helpers() at front: Front with worker: Worker {
        let first: Front = front.(front);
        let second: Front = front.(front);
        front.(()) -> second._: ();
        worker.(()) -> first._: ();
        front.(()) -> first._: ();
        first.(()) -> second._: ();
        second.(()) -> front._: () timeout (TIMEOUT) else { return; }
        front.{ self.is_done = true; }
    }

    /// The bindings wait for a call of the worker, and for `first`, neither of which has started.
    on request bind_in_later_call(last_pause: u64) at front: Front {
        let worker: Worker = front.(context.get_single_member::<Worker>());
        front.(last_pause) -> worker.last_pause: u64;
        let mut index: usize = worker.(0);
        while worker.(index < 16) {
            sleep worker.(Duration::from_secs(5));
            worker.{ index += 1; }
        }
        sleep worker.(Duration::from_secs(last_pause));
        call relay_through_helpers() at front with worker;
        if front.(!self.is_done) { refuse front.(Refusal::new(RefusalKind::Unknown, "no answer")); }
    }

    /// Nothing but the early message ends the wait.
    on request await_early_message(pause: u64) at front: Front {
        spawn report_late(pause) at front;
        wait front.(self.is_done);
    }

    procedure report_late(pause: u64) at front: Front {
        let worker: Worker = front.(context.get_single_member::<Worker>());
        front.(pause) -> worker.pause: u64;
        sleep worker.(Duration::from_secs(pause));
        call transfer() at front with worker;
        worker.(()) -> front._: () timeout (TIMEOUT) else { return; }
        front.{ self.is_done = true; }
    }

    on request sleep_past_timeout() at front: Front {
        let worker: Worker = front.(context.get_single_member::<Worker>());
        front.(()) -> worker._: ();
        if worker.(context.choose(8) == 7) { sleep worker.(2 * TIMEOUT); }
        worker.(()) -> front._: () timeout (TIMEOUT) else {
            front.{ self.is_done = true; }
            return;
        }
    }
}

/// Returns a scenario without faults, in which only a continuation lets time pass.
fn create_scenario(request: impl pavane::Call) -> Scenario {
    Scenario::new("reclamation")
        .add_nodes(nodes::front(), 1)
        .add_nodes(nodes::worker(), 1)
        .add_request("front", request)
        .limit_abandonments(0)
}

#[track_caller]
fn assert_progress(request: impl pavane::Call, has_progress: bool) {
    let scenario = create_scenario(request).require_progress_with_all_procedures();
    match has_progress {
        true => _ = assert_passes(describe_system(), scenario),
        false => _ = assert_fails(describe_system(), scenario, ViolationKind::Progress),
    }
}

#[track_caller]
fn assert_loop_is_awaited(pauses: &[u64], last_pause: u64, is_awaited: bool) {
    let pauses = pauses.to_vec();
    assert_progress(await_loop::Request { pauses, last_pause }, is_awaited);
}

#[test]
fn a_sleeping_loop_sends_no_keepalive() {
    assert_loop_is_awaited(&[35, 35], 0, false);
    assert_loop_is_awaited(&[25, 25, 25], 0, true);
}

#[test]
fn a_keepalive_outlasts_its_loop() {
    assert_loop_is_awaited(&[10, 1], 25, true);
    assert_loop_is_awaited(&[10, 1], 30, false);
}

/// The step after 3 s is within an eighth of `abandon_timeout`, and the one after 4 s is not.
#[test]
fn a_loop_sends_no_keepalive_soon_after_its_first_step_or_its_last_keepalive() {
    assert_loop_is_awaited(&[3, 28], 0, false);
    assert_loop_is_awaited(&[4, 28], 0, true);
    assert_loop_is_awaited(&[10, 3, 28], 0, false);
    assert_loop_is_awaited(&[10, 4, 28], 0, true);
}

#[test]
fn a_message_that_precedes_its_frame_for_long_is_reclaimed() {
    for (last_pause, is_kept) in [(35, false), (25, true)] {
        let pauses = Vec::new();
        assert_progress(send_early::Request { pauses, last_pause }, is_kept);
    }
}

#[test]
fn a_running_loop_keeps_the_message_of_a_later_call() {
    for (last_pause, is_kept) in [(0, true), (70, false)] {
        let pauses = vec![20; 4];
        assert_progress(send_early::Request { pauses, last_pause }, is_kept);
    }
}

#[test]
fn a_running_loop_keeps_alive_the_name_in_a_waiting_message() {
    for (last_pause, is_kept) in [(0, true), (70, false)] {
        assert_progress(bind_early::Request { last_pause }, is_kept);
        assert_progress(bind_in_later_call::Request { last_pause }, is_kept);
    }
}

#[test]
fn a_reclaimed_message_can_cause_a_deadlock() {
    let create_scenario = |pause| create_scenario(await_early_message::Request { pause });
    assert_fails(
        describe_system(),
        create_scenario(35),
        ViolationKind::Deadlock,
    );
    assert_passes(describe_system(), create_scenario(25));
}

#[test]
fn progress_is_judged_during_each_sleep() {
    let scenario = create_scenario(sleep_past_timeout::Request {})
        .require_progress_with_all_procedures()
        .add_progress_goal(
            "no timeout has expired",
            |node| Some(node.get_role::<Front>()?.is_done),
            |values| values == [false],
        );
    assert_fails(describe_system(), scenario, ViolationKind::Progress);
}
