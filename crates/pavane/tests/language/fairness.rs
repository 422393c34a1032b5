//! A frame that waits for a lock gets it, however other frames release it and take it again.

use crate::case::*;
use crate::cluster::Cluster;

const UNLOCKED: Signal = Signal::new("unlocked");

choreography! {
    protocol Locks;
    role Store { is_locked: bool, has_trigger: bool, needs_write: bool, write_count: u32 }
    node store { Store }

    on request lock_in_loop() at a: Store {
        loop { a.{ self.is_locked = true; } sleep a.(DELAY); a.{ self.is_locked = false; } yield a; }
    }

    on request lock_until_message() at a: Store {
        loop {
            a.{ self.is_locked = true; }
            let b: Store = a.(context.get_member());
            sleep b.(DELAY);
            b.(()) -> a._: ();
            a.{ self.is_locked = false; }
            yield a;
        }
    }

    on request lock_after_wait() at a: Store {
        loop {
            wait a.(!self.is_locked);
            a.{ self.is_locked = true; }
            sleep a.(DELAY);
            a.{ self.is_locked = false; }
            yield a;
        }
    }

    on request enable_trigger() at a: Store { a.{ self.has_trigger = true; } }

    on condition lock at a: Store when (self.has_trigger) {
        a.{ self.is_locked = true; }
        sleep a.(DELAY);
        a.{ self.is_locked = false; context.notify(UNLOCKED); }
    }

    on request wait_for_signal() at a: Store { wait a.(UNLOCKED.until(!self.is_locked)); }

    on request write(uses_guard: bool) at a: Store {
        if a.(uses_guard) { a.{ self.needs_write = true; } return; }
        wait a.(!self.is_locked);
        a.{ self.write_count += 1; }
    }

    on condition write_later at a: Store when (self.needs_write && !self.is_locked) {
        a.{ self.needs_write = false; self.write_count += 1; }
    }
}

/// Returns how many writes, of one that waits and one with a guard, succeed beside `task_count` of `task`.
fn count_writes(task: impl pavane::Call + Clone, task_count: usize) -> [u32; 2] {
    [false, true].map(|uses_guard| {
        let mut cluster = Cluster::start(describe_system(), nodes::store(), 1);
        (0..task_count).for_each(|_| cluster.send_request(0, task.clone()));
        cluster.send_request(0, write::Request { uses_guard });
        // A guard has its turn only in some rounds.
        cluster.run_for(DELAY * if uses_guard { 500 } else { 3 });
        cluster.nodes[0].get_role::<Store>().unwrap().write_count
    })
}

#[test]
fn a_yield_lets_waits_and_guards_see_the_step_before_it() {
    assert_eq!(count_writes(lock_in_loop::Request {}, 1), [1, 1]);
    assert_eq!(count_writes(lock_until_message::Request {}, 1), [1, 1]);
}

#[test]
fn a_procedure_that_restarts_at_once_starves_no_wait_or_guard() {
    assert_eq!(count_writes(enable_trigger::Request {}, 1), [1, 1]);
}

#[test]
fn the_oldest_wait_is_evaluated_first() {
    assert_eq!(count_writes(lock_after_wait::Request {}, 2), [1, 1]);
}

#[test]
fn a_procedure_that_restarts_at_once_starves_no_wait_for_a_signal() {
    let mut cluster = Cluster::start(describe_system(), nodes::store(), 1);
    cluster.send_request(0, enable_trigger::Request {});
    cluster.send_request(0, wait_for_signal::Request {});
    assert_eq!(cluster.responses.len(), 1);
    cluster.run_for(DELAY * 3);
    assert_eq!(cluster.responses.len(), 2);
}

mod throttled {
    use super::{Cluster, DELAY};

    pavane::choreography! {
        protocol Throttling;
        role Store { has_token: bool, is_dirty: bool }
        node store { Store }

        on timer refill at a: Store every (DELAY) { a.{ self.has_token = true; } }

        on condition flush at a: Store when (self.is_dirty && self.has_token) {
            a.{ self.has_token = false; self.is_dirty = false; }
        }

        on request scrub() at a: Store {
            loop { wait a.(self.has_token); a.{ self.has_token = false; } }
        }

        on request write() at a: Store { a.{ self.is_dirty = true; } }
    }

    #[test]
    fn a_wait_starves_no_guard_that_an_earlier_trigger_enables() {
        let mut cluster = Cluster::start(describe_system(), nodes::store(), 1);
        cluster.send_request(0, scrub::Request {});
        cluster.send_request(0, write::Request {});
        cluster.run_for(DELAY * 500);
        assert!(!cluster.nodes[0].get_role::<Store>().unwrap().is_dirty);
    }
}
