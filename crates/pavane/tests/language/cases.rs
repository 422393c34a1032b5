//! Programs on which other projections have gone wrong.

use crate::case::*;

#[test]
fn p1_a_sender_that_differs_between_arms_gets_one_label() {
    define_case!(case {
        if a.(choose_bool(context)) {
            c.(1) -> b.x: u32;
            emit b.(x);
        } else {
            c.(2) -> b.y: u32;
            emit b.(y);
        }
    });
    case::create_explorer().assert_outcomes(&["b:1 labels=1", "b:2 labels=1"]);
}

#[test]
fn p1_identical_arms_need_no_label() {
    define_case!(case {
        if a.(choose_bool(context)) {
            emit a.(true);
            c.(1) -> b.x: u32;
            emit b.(x);
        } else {
            c.(1) -> b.x: u32;
            emit a.(false);
            emit b.(x);
        }
    });
    case::create_explorer().assert_outcomes(&["a:true b:1", "a:false b:1"]);
}

#[test]
fn p1_identical_choices_and_calls_need_no_label() {
    define_case!(
        case {
            if a.(choose_bool(context)) {
                emit a.(true);
                if b.(choose_bool(context)) { let helper: Peer = b.(get_peer(context, 3)); emit helper.(1); }
                call answer(1) at a with c;
            } else {
                if b.(choose_bool(context)) { let helper: Peer = b.(get_peer(context, 3)); emit helper.(1); }
                call answer(2) at a with c;
            }
        }

        procedure answer(x: u32) at source: Peer with target: Peer {
            source.(x) -> target.x: u32;
            emit target.(x);
        }
    );
    case::create_explorer().assert_outcomes(&["a:true c:1", "a:true c:1 d:1", "c:2", "c:2 d:1"]);
}

#[test]
fn p1_a_merged_send_does_not_prove_an_arm_to_its_receiver() {
    define_case!(case {
        if a.(choose_bool(context)) {
            emit a.(true);
            c.(1) -> b.x: u32;
            emit b.((true, x));
        } else {
            emit a.(false);
            c.(1) -> b.y: u32;
            emit b.((false, y));
        }
    });
    case::create_explorer().assert_outcomes(&[
        "a:true b:(true, 1) labels=1",
        "a:false b:(false, 1) labels=1",
    ]);
}

#[test]
fn p2_different_messages_from_one_peer_need_no_label() {
    define_case!(case {
        if a.(choose_bool(context)) {
            a.(1) -> c.x: u32;
            emit c.(x);
        } else {
            a.("two".into()) -> c.y: String;
            emit c.(y);
        }
    });
    case::create_explorer().assert_outcomes(&["c:1", "c:two"]);
}

#[test]
fn p3_messages_from_different_peers_need_no_label_to_their_receiver() {
    define_case!(case {
        if a.(choose_bool(context)) {
            a.(1) -> b.x: u32;
            a.(()) -> d._: ();
            b.(x) -> c.from_b: u32;
            emit c.(from_b);
        } else {
            a.(()) -> b._: ();
            a.(2) -> d.y: u32;
            d.(y) -> c.from_d: u32;
            emit c.(from_d);
        }
    });
    case::create_explorer().assert_outcomes(&["c:1", "c:2"]);
}

#[test]
fn p4_a_third_name_follows_nested_choices_of_different_deciders() {
    define_case!(case {
        if a.(choose_bool(context)) {
            if b.(choose_bool(context)) {
                emit b.(1);
                emit c.(1);
            } else {
                emit b.(2);
                emit c.(2);
            }
        } else {
            emit a.(3);
            emit c.(3);
        }
    });
    // `c` hears only from the decider of the innermost arm.
    case::create_explorer().assert_outcomes(&[
        "b:1 c:1 labels=2",
        "b:2 c:2 labels=2",
        "a:3 c:3 labels=2",
    ]);
}

#[test]
fn p5_arms_that_begin_with_the_same_message_stay_apart() {
    define_case!(case {
        if a.(choose_bool(context)) {
            a.(1) -> b.x: u32;
            emit b.(x);
            a.(2) -> b.y: u32;
            emit b.(y);
        } else {
            a.(1) -> b.x: u32;
            emit b.(x);
        }
    });
    case::create_explorer().assert_outcomes(&["b:1 b:2", "b:1"]);
}

#[test]
fn p5_a_common_first_message_of_a_third_name_is_followed_by_one_label() {
    define_case!(case {
        if a.(choose_bool(context)) {
            c.(1) -> b.x: u32;
            emit b.(x);
            a.(2) -> b.y: u32;
            emit b.(y);
        } else {
            c.(1) -> b.x: u32;
            emit b.(x);
        }
    });
    case::create_explorer().assert_outcomes(&["b:1 b:2", "b:1 labels=1"]);
}

#[test]
fn p6_a_name_that_acts_after_a_loop_hears_nothing_of_its_iterations() {
    define_case!(case {
        let mut total: u32 = a.(0);
        while a.(total < 3) {
            a.(total) -> b.x: u32;
            b.(x + 1) -> a.next: u32;
            a.{ total = next; }
        }
        a.(total) -> c.total: u32;
        emit c.(total);
    });
    // The one label ends the loop for `b`.
    case::create_explorer().assert_outcomes(&["c:3 labels=1"]);
}

#[test]
fn p7_names_stay_in_step_when_an_inner_loop_leaves_or_continues_the_outer() {
    define_case!(case {
        let mut round: u32 = a.(0);
        'outer: loop {
            a.{ round += 1; }
            a.(round) -> c.round: u32;
            emit c.(round);
            let mut step: u32 = a.(0);
            loop {
                a.{ step += 1; }
                a.(round * 10 + step) -> b.x: u32;
                emit b.(x);
                if b.(x == 12) { continue 'outer; }
                if b.(x == 21) { break; }
                if b.(x == 32) { break 'outer; }
            }
            emit c.(0);
        }
        emit c.(9);
    });
    let events = case::create_explorer().list_events();
    assert_eq!(events, ["b:11 b:12 b:21 b:31 b:32 c:1 c:2 c:0 c:3 c:9"]);
}

#[test]
fn p8_values_of_one_type_bind_to_their_own_variables() {
    define_case!(case {
        a.(1) -> b.x: u32;
        c.(2) -> b.y: u32;
        a.(3) -> b.z: u32;
        emit b.((x, y, z));
    });
    case::create_explorer().assert_outcomes(&["b:(1, 2, 3)"]);
}

#[test]
fn p9_a_name_sends_to_itself_and_two_names_share_a_node() {
    define_case!(
        case {
            a.(1) -> a.x: u32;
            let twin: Peer = a.(context.get_member());
            let y: u32 = call increment(x) at a with twin;
            emit a.(y);
        }

        procedure increment(x: u32) -> u32 at caller: Peer with callee: Peer {
            caller.(x) -> callee.x: u32;
            callee.(x + 1) -> caller.y: u32;
            return caller.(y);
        }
    );
    case::create_explorer().assert_outcomes(&["a:2"]);
    let messages = case::create_explorer().list_messages();
    let remote = messages
        .iter()
        .filter(|message| message.header.sender != message.header.receiver);
    // Only the messages that start `b`, `c` and `d` leave the node.
    assert_eq!(remote.count(), 3);
}

#[test]
fn p10_a_label_inside_a_call_stays_inside_it() {
    define_case!(
        case {
            if a.(choose_bool(context)) {
                call decide() at a with b;
            }
            a.(7) -> c.x: u32;
            emit c.(x);
        }

        procedure decide() at decider: Peer with follower: Peer {
            if decider.(choose_bool(context)) { emit follower.(1); } else { emit follower.(2); }
        }
    );
    // One label tells `b` of each choice that happens; none goes to `c`.
    case::create_explorer().assert_outcomes(&[
        "c:7 labels=1",
        "b:1 c:7 labels=2",
        "b:2 c:7 labels=2",
    ]);
}

#[test]
fn p12_a_late_reply_does_not_count_in_the_next_iteration() {
    define_case!(case {
        let mut round: u32 = a.(0);
        while a.(round < 2) {
            let group: [Peer] = a.(list_peers(context, &[1, 2]));
            a.(round) -> group.round: u32;
            group.(Max(round)) -> a.replies: join Max<u32> until any;
            emit a.(replies.into_value().unwrap().0);
            a.{ round += 1; }
        }
    });
    case::create_explorer().assert_outcomes(&["a:0 a:1"]);
}

#[test]
fn p12_a_reply_from_before_a_restart_does_not_count() {
    mod case {
        use crate::case::*;
        choreography! {
            protocol Case;
            use role crate::case::Peer;
            node peer { Peer }

            on start ask at a: Peer {
                if a.(get_own_index(context) != 0) { return; }
                let group: [Peer] = a.(list_peers(context, &[1]));
                a.(context.get_boot_nonce()) -> group.nonce: BootNonce;
                group.(nonce) -> a.replies: BootNonce until all;
                emit a.(replies.has_all(context.get_boot_nonce()));
            }
        }
    }
    let faults = Faults {
        crash_count: 2,
        ..Faults::default()
    };
    Explorer::new(case::describe_system(), case::nodes::peer(), 2)
        .allow_faults(faults)
        .assert_outcomes(&["a:true", "a:true a:true", "a:true a:true a:true"]);
}

#[test]
fn p13_empty_arms_and_returns_inside_arms() {
    define_case!(case {
        if a.(choose_bool(context)) {} else {}
        if a.(choose_bool(context)) { return; }
        a.(1) -> b.x: u32;
        if b.(choose_bool(context)) {} else { return; }
        emit b.(x);
    });
    case::create_explorer().assert_outcomes(&["labels=1", "", "b:1"]);
}

#[test]
fn p13_an_empty_group_and_a_group_of_one() {
    define_case!(case {
        let size: usize = choose a.(vec![0, 1]);
        let group: [Peer] = a.(list_peers(context, &[1][..size]));
        a.(5) -> group.x: u32;
        group.(x) -> a.replies: u32 until all;
        group.(Max(x)) -> a.joined: join Max<u32> until all;
        emit a.((replies.len(), replies.has_all(5), joined.is_met(), joined.into_value()));
    });
    case::create_explorer()
        .assert_outcomes(&["a:(0, true, true, None)", "a:(1, true, true, Some(Max(5)))"]);
}

#[test]
fn p14_durable_names_resume_in_one_arm_and_iteration() {
    define_case!(case durable {
        let mut round: u32 = a.(0);
        while a.(round < 2) {
            a.{ round += 1; }
            yield a;
            if a.(choose_bool(context)) {
                emit a.(round * 10);
                emit b.(Word::Yes);
            } else {
                emit a.(round * 10 + 1);
                yield b;
                emit b.(Word::No);
            }
        }
    });
    let faults = Faults {
        crash_count: 2,
        ..Faults::default()
    };
    case::create_explorer()
        .allow_faults(faults)
        .assert_outcomes(&[
            "a:10 a:20 b:Yes b:Yes labels=3",
            "a:10 a:21 b:Yes b:No labels=3",
            "a:11 a:20 b:No b:Yes labels=3",
            "a:11 a:21 b:No b:No labels=3",
        ]);
}

#[test]
fn p15_the_sender_follows_the_timeout_of_the_receiver() {
    define_case!(case {
        a.(1) -> b.x: u32 timeout (DELAY) else {
            emit b.(Word::Late);
            emit a.(Word::Late);
            return;
        }
        emit b.(x);
        emit a.(Word::Received);
    });
    case::create_explorer().assert_outcomes(&[
        "a:Received b:1 labels=1",
        "a:Late b:Late labels=1 blocked=b",
        "a:Late b:Late labels=1",
    ]);
}

#[test]
fn p16_a_label_that_overtakes_the_start_of_its_part_is_kept() {
    define_case!(case {
        let late: Peer = a.(get_peer(context, 1));
        a.(1) -> late.x: u32;
        if a.(choose_bool(context)) { emit late.(x); } else { emit late.(x + 1); }
    });
    case::create_explorer().assert_outcomes(&["b:1 labels=1", "b:2 labels=1"]);
}

#[test]
fn p17_different_timeout_arms_need_a_label() {
    define_case!(#[await_labels] case {
        let worker: Peer = a.(get_peer(context, 1));
        a.(()) -> worker._: ();
        if worker.(choose_bool(context)) {
            emit worker.(1);
            worker.(()) -> a._: () timeout (DELAY) else { emit a.(1); return; }
        } else {
            emit worker.(2);
            worker.(()) -> a._: () timeout (DELAY) else { emit a.(2); return; }
        }
    });
    case::create_explorer().assert_outcomes(&[
        "b:1 labels=1",
        "b:2 labels=1",
        "a:1 b:1 labels=1",
        "a:2 b:2 labels=1",
    ]);
}

#[test]
fn p17_identical_timeout_arms_need_no_label() {
    define_case!(case {
        let worker: Peer = a.(get_peer(context, 1));
        a.(()) -> worker._: ();
        if worker.(choose_bool(context)) {
            worker.(1) -> a.x: u32 timeout (DELAY) else { emit a.(Word::Late); return; }
            emit a.(x);
        } else {
            worker.(true) -> a.y: bool timeout (DELAY) else { emit a.(Word::Late); return; }
            emit a.(y);
        }
    });
    case::create_explorer().assert_outcomes(&["a:1", "a:true", "a:Late"]);
}

#[test]
fn p18_repeated_and_recursive_calls_do_not_mix() {
    define_case!(
        case {
            call count_down(1) at a with b;
            call count_down(2) at a with b;
        }

        procedure count_down(level: u32) at sender: Peer with receiver: Peer {
            sender.(level) -> receiver.level: u32;
            if receiver.(level > 0) {
                call count_down(level - 1) at sender with receiver;
            }
            emit receiver.(level);
        }
    );
    case::create_explorer().assert_outcomes(&["b:0 b:1 b:0 b:1 b:2 labels=5"]);
}

#[test]
fn p19_a_duplicated_start_message_does_not_run_the_part_again() {
    mod case {
        use crate::case::*;
        choreography! {
            protocol Case;
            use role crate::case::Peer;
            node peer { Peer }

            durable on request run() at a: Peer {
                let b: Peer = a.(get_peer(context, 1));
                a.(1) -> b.x: u32;
                b.{ self.stored.set(*self.stored + x); }
                emit b.(*self.stored);
            }
        }
    }
    let faults = Faults {
        crash_count: 2,
        retransmission_count: 2,
        ..Faults::default()
    };
    Explorer::new(case::describe_system(), case::nodes::peer(), 2)
        .add_request(case::run::Request {})
        .allow_faults(faults)
        .assert_outcomes(&["b:1"]);
}
