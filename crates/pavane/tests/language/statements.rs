//! Sends, branches, loops, waits and regions.

use crate::case::*;

#[test]
fn a_scatter_evaluates_its_closure_for_each_member() {
    define_case!(case {
        let group: [Peer] = a.(list_peers(context, &[1, 2, 3]));
        let base: u32 = a.(10);
        a.(|member| base + context.get_index::<Peer>(member) as u32) -> group.x: u32;
        emit group.(x);
    });
    case::create_explorer().assert_outcomes(&["b:11 c:12 d:13"]);
}

#[test]
fn an_optional_send_or_a_guard_leaves_a_part_unstarted() {
    define_case!(case {
        let group: [Peer] = a.(list_peers(context, &[1, 2, 3]));
        a.(|member| (member != get_peer(context, 1)).then_some(2))? -> group.x: u32 when (x != get_own_index(context));
        emit group.(x);
    });
    case::create_explorer().assert_outcomes(&["d:2"]);
}

#[test]
fn a_frame_keeps_its_variables_when_a_guard_discards_a_message() {
    define_case!(case {
        let kept: String = a.("kept".into());
        let worker: Peer = a.(get_peer(context, 1));
        worker.(1) -> a.x: u32 when (x == 2) timeout (DELAY) else { emit a.(kept); return; }
        emit a.(x);
    });
    case::create_explorer().assert_outcomes(&["a:kept"]);
}

#[test]
fn match_binds_variables_and_tests_guards() {
    define_case!(case {
        let value: Option<u32> = choose a.(vec![None, Some(1), Some(2)]);
        match a.(value) {
            Some(x) if x > 1 => { a.(x) -> b.large: u32; emit b.(large); }
            Some(mut x) => { a.{ x += 10; } a.(x) -> b.small: u32; emit b.(small); }
            None => return,
        }
        emit b.(Word::After);
    });
    case::create_explorer().assert_outcomes(&["b:2 b:After", "b:11 b:After", "labels=1"]);
}

#[test]
fn a_message_after_a_branch_does_not_prove_its_empty_arm() {
    define_case!(case {
        if a.(choose_bool(context)) {
            a.(1) -> b.x: u32;
            emit b.(x);
        }
        c.(2) -> b.y: u32;
        emit b.(y);
    });
    case::create_explorer().assert_outcomes(&["b:1 b:2", "b:2 labels=1"]);
}

#[test]
fn messages_of_later_iterations_wait_for_their_turn() {
    define_case!(case {
        let mut items: Vec<u32> = a.(vec![3, 2, 1]);
        while let Some(item) = a.(items.pop()) {
            a.(item) -> b.item: u32;
            emit b.(item);
        }
        a.(9) -> b.last: u32;
        emit b.(last);
    });
    case::create_explorer().assert_outcomes(&["b:1 b:2 b:3 b:9 labels=1"]);
}

#[test]
fn a_sender_that_acts_only_in_the_last_iteration_does_not_end_the_loop_early() {
    define_case!(case {
        let mut count: u32 = a.(0);
        loop {
            a.{ count += 1; }
            a.(count) -> b.x: u32;
            emit b.(x);
            if a.(count == 3) {
                c.(9) -> b.last: u32;
                emit b.(last);
                break;
            }
        }
    });
    case::create_explorer().assert_outcomes(&["b:1 b:2 b:3 b:9 labels=1"]);
}

#[test]
fn a_name_outside_a_loop_learns_only_its_exit() {
    define_case!(case {
        let mut count: u32 = a.(0);
        loop {
            a.{ count += 1; }
            if a.(choose_bool(context)) { emit b.(Word::Yes); break; }
            if a.(count == 3) { emit b.(Word::No); break; }
            sleep a.(DELAY);
        }
    });
    case::create_explorer().assert_outcomes(&["b:Yes labels=1", "b:No labels=1"]);
}

#[test]
fn a_retry_loop_ignores_the_replies_of_earlier_attempts() {
    define_case!(case {
        let mut attempt: u32 = a.(0);
        while a.(attempt < 2) {
            a.{ attempt += 1; }
            let server: Peer = a.(get_peer(context, 1));
            a.(attempt) -> server.attempt: u32;
            server.(attempt) -> a.echo: u32 timeout (DELAY) else { continue; }
            emit a.((attempt, echo));
            return;
        }
    });
    case::create_explorer().assert_outcomes(&["a:(1, 1)", "a:(2, 2)", ""]);
}

#[test]
fn a_name_that_is_bound_before_a_loop_starts_once() {
    define_case!(case {
        let worker: Peer = a.(get_peer(context, 1));
        let mut total: u32 = worker.(0);
        let mut count: u32 = a.(0);
        while a.(count < 3) {
            a.{ count += 1; }
            a.(count) -> worker.x: u32;
            worker.{ total += x; }
        }
        emit worker.(total);
    });
    case::create_explorer().assert_outcomes(&["b:6 labels=1"]);
}

#[test]
fn a_name_that_starts_in_one_arm_only_is_started_by_a_label_in_the_other() {
    define_case!(case {
        let worker: Peer = a.(get_peer(context, 1));
        if a.(choose_bool(context)) {
            a.(1) -> worker.x: u32;
            emit worker.(x);
        }
        a.(2) -> worker.y: u32;
        emit worker.(y);
    });
    case::create_explorer().assert_outcomes(&["b:1 b:2", "b:2 labels=1"]);
}

#[test]
fn bindings_travel_through_names_that_do_not_use_them() {
    define_case!(case {
        let first: Peer = a.(get_peer(context, 1));
        let last: Peer = a.(get_peer(context, 3));
        a.(1) -> first.x: u32;
        let second: Peer = first.(get_peer(context, 2));
        first.(x + 1) -> second.y: u32;
        second.(y + 1) -> last.z: u32;
        last.((z, context.get_index::<Peer>(first))) -> a.result: (u32, usize);
        emit a.(result);
    });
    case::create_explorer().assert_outcomes(&["a:(3, 1)"]);
}

#[test]
fn a_binding_that_no_message_carries_is_sent_by_itself() {
    define_case!(case {
        let late: Peer = a.(get_peer(context, 2));
        a.(()) -> late._: ();
        if b.(choose_bool(context)) { emit late.(1); } else { emit late.(2); }
    });
    case::create_explorer().assert_outcomes(&["c:1 labels=1", "c:2 labels=1"]);
}

#[test]
fn each_member_of_a_group_branches_and_loops_for_itself() {
    define_case!(case {
        let group: [Peer] = a.(list_peers(context, &[1, 2, 3]));
        let mut count: u32 = group.(0);
        if group.(get_own_index(context) == 3) { return; }
        while group.(count < get_own_index(context)) {
            let helper: Peer = group.(get_peer(context, 0));
            group.(count) -> helper.count: u32;
            helper.(count + 1) -> group.next: u32;
            group.{ count = next; }
        }
        group.(count) -> a.counts: u32 until count(2);
        emit a.(counts.list_sorted_values().into_iter().copied().collect::<Vec<_>>());
    });
    case::create_explorer().assert_outcomes(&["a:[1, 2]"]);
}

#[test]
fn a_message_from_outside_a_group_does_not_prove_the_choice_of_a_member() {
    define_case!(straight {
        let group: [Peer] = a.(list_peers(context, &[1]));
        let helper: Peer = group.(get_peer(context, 2));
        if helper.(choose_bool(context)) { emit helper.(Word::No); return; }
        a.(9) -> group.x: u32;
        emit group.(x);
    });
    define_case!(repeated {
        let group: [Peer] = a.(list_peers(context, &[1]));
        let mut count: u32 = a.(0);
        while a.(count < 2) {
            a.{ count += 1; }
            a.(count) -> group.x: u32;
            emit group.(x);
            let helper: Peer = group.(get_peer(context, 2));
            if helper.(true) { return; }
        }
    });
    assert_eq!(straight::create_explorer().list_events(), ["b:9", "c:No"]);
    assert_eq!(repeated::create_explorer().list_events(), ["b:1"]);
}

#[test]
fn a_wait_sees_the_variables_of_its_frame() {
    define_case!(
        case {
            let expected: Vec<u32> = a.(vec![2]);
            let level: u32 = a.(2);
            spawn raise_value() at a;
            wait a.(matches!(expected.first(), Some(&first) if self.value == first) && self.value >= level)
                timeout (DELAY) else { emit a.(Word::Late); }
            emit a.(format!("{expected:?}"));
        }

        procedure raise_value() at a: Peer {
            yield a;
            a.{ self.value = 1; }
            yield a;
            a.{ self.value = 2; }
            emit a.(2);
        }
    );
    case::create_explorer().assert_outcomes(&["a:2 a:[2]", "a:Late a:[2] a:2", "a:2 a:Late a:[2]"]);
}

#[test]
fn within_interrupts_its_block_and_tells_the_names_outside() {
    define_case!(case {
        within a.(DELAY) {
            let server: Peer = a.(get_peer(context, 2));
            server.(1) -> a.x: u32;
            emit a.(x);
        } else {
            emit b.(Word::Late);
            return;
        }
        sleep a.(DELAY);
        emit b.(Word::After);
    });
    case::create_explorer().assert_outcomes(&["a:1 b:After labels=1", "b:Late labels=1"]);
}

#[test]
fn no_step_runs_in_a_scope_whose_condition_has_failed() {
    define_case!(
        case {
            let tag: String = a.("cleanup".into());
            spawn raise_value() at a;
            scope a.(self.value == 0) {
                let server: Peer = a.(get_peer(context, 1));
                server.(()) -> a._: ();
                emit a.(self.value);
                call emit_later() at a;
            } cleanup { context.emit(&tag); }
        }

        procedure raise_value() at a: Peer {
            yield a;
            a.{ self.value = 1; }
        }

        procedure emit_later() at a: Peer {
            yield a;
            emit a.(self.value + 10);
        }
    );
    case::create_explorer().assert_outcomes(&["a:0 a:10", "a:0 a:cleanup", "a:cleanup"]);
}

#[test]
fn a_scope_whose_condition_is_false_is_not_entered() {
    define_case!(case {
        scope a.(self.value == 1) { emit a.(Word::Yes); } cleanup { context.emit(&Word::Cleanup); }
        emit a.(Word::After);
    });
    case::create_explorer().assert_outcomes(&["a:Cleanup a:After"]);
}

#[test]
fn abandonment_and_an_outer_timeout_run_the_inner_cleanups() {
    define_case!(case {
        scope a.(true) {
            scope a.(true) {
                let silent: Peer = a.(get_peer(context, 1));
                silent.(None)? -> a._: ();
            } cleanup { context.emit(&1); }
        } cleanup { context.emit(&2); }
        emit a.(Word::After);
    });
    let faults = Faults {
        abandonment_count: 1,
        ..Faults::default()
    };
    let outcomes = case::create_explorer().allow_faults(faults).list_outcomes();
    assert!(
        outcomes.contains("a:1 a:2 a:refuses(Unknown)"),
        "{outcomes:?}"
    );
    assert!(outcomes.iter().all(|outcome| !outcome.contains("After")));

    define_case!(timed {
        within a.(DELAY) {
            scope a.(true) { wait a.(false); } cleanup { context.emit(&Word::Cleanup); }
        } else {
            emit a.(Word::Late);
        }
    });
    timed::create_explorer().assert_outcomes(&["a:Cleanup a:Late"]);
}

#[test]
fn a_jump_out_of_within_cancels_its_timeout() {
    define_case!(case {
        loop {
            within a.(DELAY) { break; } else { emit a.(Word::Late); }
        }
        yield a;
        emit a.(Word::After);
    });
    case::create_explorer().assert_outcomes(&["a:After"]);
}

#[test]
#[should_panic(expected = "the value is 0")]
fn a_failed_assertion_panics_with_its_message() {
    define_case!(case {
        let value: u32 = b.(self.value);
        yield b;
        assert b.(value == 1, "the value is {value}");
    });
    case::create_explorer().list_outcomes();
}
