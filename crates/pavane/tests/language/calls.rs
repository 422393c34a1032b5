//! `call`, `spawn` and `par`.

use crate::case::*;

#[test]
fn a_call_passes_arguments_to_each_name_and_a_group() {
    define_case!(
        case {
            let group: [Peer] = a.(list_peers(context, &[2, 3]));
            let word: String = a.("x".into());
            let lengths: usize = call measure(word) at a with b(2), group(get_own_index(context));
            emit a.((word, lengths));
        }

        procedure measure(word: String) -> usize at root: Peer with relay: Peer(count: usize), leaves: [Peer](index: u32) {
            root.(word) -> relay.word: String;
            relay.(word.repeat(count)) -> leaves.text: String;
            leaves.(Max(text.len() + index as usize)) -> root.length: join Max<usize> until all;
            return root.(length.into_value().unwrap().0);
        }
    );
    case::create_explorer().assert_outcomes(&["a:(x, 5)"]);
}

#[test]
fn a_call_in_every_arm_does_not_block_the_activation_of_its_other_name() {
    define_case!(
        case {
            let helper: Peer = c.(get_peer(context, 3));
            if a.(choose_bool(context)) {
                call ask() at c with helper(1);
            } else {
                call ask() at c with helper(2);
            }
        }

        procedure ask() at client: Peer with server: Peer(value: u32) {
            server.(value) -> client.value: u32;
            emit client.(value);
        }
    );
    case::create_explorer().assert_outcomes(&["c:1 labels=1", "c:2 labels=1"]);
}

#[test]
fn a_result_that_every_arm_returns_from_a_region_arrives() {
    define_case!(
        case {
            // An unknown caller's step would otherwise continue through the label in `fetch`.
            yield a;
            let value: u32 = call fetch() at a with b;
            emit a.(value);
        }

        procedure fetch() -> u32 at client: Peer with observer: Peer {
            scope client.(true) {
                let server: Peer = client.(get_peer(context, 2));
                if server.(choose_bool(context)) { return client.(1); } else { return client.(1); }
            }
            emit observer.(Word::After);
            return client.(2);
        }
    );
    case::create_explorer().assert_outcomes(&["a:1 labels=2"]);
}

#[test]
fn calls_in_a_loop_have_separate_frames() {
    define_case!(
        case {
            let mut count: u32 = a.(0);
            while a.(count < 2) {
                a.{ count += 1; }
                let fresh: Peer = a.(get_peer(context, 2));
                call forward(count) at a with b, fresh;
            }
        }

        procedure forward(value: u32) at source: Peer with target: Peer, relay: Peer {
            source.(value) -> relay.value: u32;
            relay.(value) -> target.value: u32;
            emit target.(value);
        }
    );
    case::create_explorer().assert_outcomes(&["b:1 b:2 labels=3"]);
}

#[test]
fn each_member_of_a_group_makes_its_own_call() {
    define_case!(
        case {
            let group: [Peer] = a.(list_peers(context, &[1, 2]));
            let doubled = call double(get_own_index(context)) at group;
            emit group.(doubled);
        }

        procedure double(value: u32) -> u32 at client: Peer {
            let server: Peer = client.(get_peer(context, 3));
            client.(value) -> server.value: u32;
            server.(value * 2) -> client.doubled: u32;
            return client.(doubled);
        }
    );
    case::create_explorer().assert_outcomes(&["b:2 c:4"]);
}

#[test]
fn a_call_with_the_key_of_a_running_instance_joins_it() {
    mod case {
        use crate::case::*;
        choreography! {
            protocol Case;
            use role crate::case::Peer;
            node peer { Peer }

            on request run(id: String) -> u32 at a: Peer {
                let total: u32 = call add(id) at a key (id);
                return a.(total);
            }

            durable procedure add(id: String) -> u32 at a: Peer {
                yield a;
                a.{ self.stored.set(*self.stored + id.len() as u32); }
                return a.(*self.stored);
            }
        }
    }
    let request = case::run::Request { id: "x".into() };
    Explorer::new(case::describe_system(), case::nodes::peer(), 1)
        .add_request(request.clone())
        .add_request(request)
        .assert_outcomes(&["a:returns(1) a:returns(1)", "a:returns(1) a:returns(2)"]);
}

#[test]
fn par_interleaves_its_blocks_and_keeps_their_variables() {
    define_case!(case {
        let shared: String = a.("s".into());
        let mut changed: u32 = a.(0);
        par {
            a.(shared.len() as u32) -> b.x: u32;
            b.(x + 1) -> a.left: u32;
            emit a.(left);
        } and {
            c.(10) -> a.right: u32;
            a.{ changed = right + shared.len() as u32; }
            emit a.(right);
        }
        emit a.((left, changed));
        emit b.(x);
    });
    case::create_explorer().assert_outcomes(&["a:2 a:10 a:(2, 11) b:1", "a:10 a:2 a:(2, 11) b:1"]);
}

#[test]
fn par_nests_in_a_loop_and_return_ends_one_block() {
    define_case!(case {
        let mut count: u32 = a.(0);
        while a.(count < 2) {
            a.{ count += 1; }
            let round: u32 = a.(count);
            par {
                if a.(round == 1) { return; }
                emit a.(round);
            } and {
                par { a.(round) -> b.x: u32; } and { let y: u32 = b.(10); }
                emit b.(x + y);
            }
        }
    });
    case::create_explorer().assert_outcomes(&["a:2 b:11 b:12 labels=3"]);
}

#[test]
fn a_timeout_around_par_cancels_its_blocks() {
    define_case!(case {
        let mut value: u32 = a.(1);
        within a.(DELAY) {
            par { wait a.(false); } and { a.{ value = 2; } }
        } else {
            emit a.(value);
        }
    });
    case::create_explorer().assert_outcomes(&["a:2"]);
}

#[test]
fn a_par_block_can_move_a_mutable_variable_unless_a_later_iteration_reads_it() {
    define_case!(case {
        let mut count: u32 = a.(0);
        loop {
            let mut items: Vec<u32> = a.(Vec::new());
            a.{ items.push(1); }
            par {
                a.{ count += items.into_iter().sum::<u32>(); self.value = count; }
            } and {
                yield a;
            }
            if a.(self.value == 2) { break; }
        }
        emit a.(self.value);
    });
    case::create_explorer().assert_outcomes(&["a:2"]);
}
