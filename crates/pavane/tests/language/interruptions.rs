//! What the statements after an interrupted `par` or call observe.

use crate::case::*;

const ONE_CRASH: Faults = Faults {
    crash_count: 1,
    retransmission_count: 0,
    abandonment_count: 0,
    timer_count: 0,
};

#[test]
fn a_timeout_keeps_the_writes_of_finished_and_running_blocks() {
    define_case!(case {
        let mut finished: u32 = a.(0);
        let mut running: u32 = a.(0);
        within a.(DELAY) {
            par {
                a.{ finished += 1; }
            } and {
                a.{ running = 2; }
                wait a.(self.value == 1);
                a.{ running = 3; }
            }
        }
        emit a.((finished, running));
    });
    case::create_explorer().assert_outcomes(&["a:(1, 2)"]);
}

#[test]
fn the_writes_of_nested_blocks_survive_a_restart_and_a_jump() {
    define_case!(case durable {
        let mut count: u32 = a.(0);
        loop {
            within a.(DELAY) {
                par {
                    par { yield a; a.{ count += 1; self.stored.set(1); } } and { wait a.(self.value == 1); }
                } and {
                    wait a.(self.value == 1);
                }
            } else { break; }
        }
        emit a.(count == *self.stored);
    });
    let outcomes = case::create_explorer()
        .allow_faults(ONE_CRASH)
        .list_outcomes();
    assert!(
        outcomes.iter().all(|outcome| outcome.starts_with("a:true")),
        "{outcomes:?}"
    );
}

#[test]
fn a_scope_tests_the_current_value_of_a_variable_that_a_block_changes() {
    define_case!(case {
        let mut count: u32 = a.(0);
        scope a.(count == 0) {
            par { a.{ count = 1; } yield a; emit a.(Word::Late); } and { yield a; }
        } cleanup { context.emit(&count); }
    });
    case::create_explorer().assert_outcomes(&["a:1"]);
}

#[test]
fn cleanups_of_calls_and_blocks_run_innermost_first() {
    define_case!(
        case {
            let mut order: Vec<u32> = a.(Vec::new());
            scope a.(self.value == 0) {
                par {
                    scope a.(true) { call close() at a; } cleanup { order.push(*self.stored); }
                } and {
                    wait a.(self.value == 2);
                }
            } cleanup { order.push(2); }
            emit a.(order);
        }

        // The cleanup makes the outer condition hold again, which does not undo the interruption.
        procedure close() at a: Peer {
            scope a.(true) {
                a.{ self.value = 1; }
                wait a.(self.value == 2);
            } cleanup { self.value = 0; self.stored.set(1); }
        }
    );
    case::create_explorer().assert_outcomes(&["a:[1, 2]"]);
}

#[test]
fn the_cleanup_after_an_abandonment_sees_the_writes_of_the_blocks() {
    define_case!(case {
        let mut is_locked: bool = a.(false);
        scope a.(true) {
            par {
                a.{ is_locked = true; }
            } and {
                let peer: Peer = a.(get_peer(context, 1));
                peer.(None)? -> a._: u32;
            }
        } cleanup { context.emit(&is_locked); }
    });
    let faults = Faults {
        abandonment_count: 1,
        ..Faults::default()
    };
    case::create_explorer()
        .allow_faults(faults)
        .assert_outcomes(&["a:true a:refuses(Unknown)"]);
}
