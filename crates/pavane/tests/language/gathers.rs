//! Gathers and their thresholds.

use crate::case::Replies;

fn list_values(replies: &Replies<u32>) -> Vec<u32> {
    replies.list_sorted_values().into_iter().copied().collect()
}

#[test]
fn a_gather_ends_with_any_sufficient_subset() {
    define_case!(case {
        let group: [Peer] = a.(list_peers(context, &[1, 2, 3]));
        group.(get_own_index(context)) -> a.replies: u32 until majority;
        emit a.(crate::gathers::list_values(&replies));
    });
    case::create_explorer().assert_outcomes(&["a:[1, 2]", "a:[1, 3]", "a:[2, 3]"]);
}

#[test]
fn patterns_count_only_the_matching_replies() {
    define_case!(case {
        let group: [Peer] = a.(list_peers(context, &[1, 2, 3]));
        let required: usize = a.(2);
        group.(get_own_index(context)) -> a.replies: u32 until count(required, 1 | 2) or any(3);
        emit a.(crate::gathers::list_values(&replies));
    });
    case::create_explorer().assert_outcomes(&["a:[1, 2]", "a:[3]", "a:[1, 3]", "a:[2, 3]"]);
}

#[test]
fn the_last_reply_ends_a_gather_whose_pattern_is_never_met() {
    define_case!(case {
        let group: [Peer] = a.(list_peers(context, &[1, 2]));
        group.(get_own_index(context)) -> a.replies: u32 until all(1);
        emit a.((replies.is_complete(), replies.has_all(1)));
    });
    case::create_explorer().assert_outcomes(&["a:(true, false)"]);
}

#[test]
fn a_timeout_keeps_the_replies_of_a_map_and_discards_those_of_a_join() {
    define_case!(map {
        let group: [Peer] = a.(list_peers(context, &[1, 2]));
        group.((get_own_index(context) == 1).then_some(1))? -> a.replies: u32 until all or timeout (DELAY);
        emit a.(crate::gathers::list_values(&replies));
    });
    map::create_explorer().assert_outcomes(&["a:[]", "a:[1]"]);

    define_case!(join {
        let group: [Peer] = a.(list_peers(context, &[1, 2, 3]));
        group.(Max(get_own_index(context))) -> a.greatest: join Max<u32> until majority or timeout (DELAY);
        emit a.(greatest.into_value().map(|Max(index)| index));
    });
    join::create_explorer().assert_outcomes(&["a:None", "a:Some(2)", "a:Some(3)"]);
}

#[test]
fn a_slow_member_takes_the_rounds_of_one_name_in_order() {
    define_case!(#[allow(partial_gather)] case {
        let group: [Peer] = a.(list_peers(context, &[1, 2]));
        let mut round: u32 = a.(0);
        while a.(round < 2) {
            a.{ round += 1; }
            a.(round) -> group.round: u32;
            emit group.(round);
            group.(round) -> a.replies: u32 until any;
            assert a.(replies.has_any(round));
        }
    });
    case::create_explorer().assert_outcomes(&["b:1 b:2 c:1 c:2 labels=2"]);
}

#[test]
fn each_member_gathers_from_a_group_of_its_own() {
    define_case!(case {
        let rows: [Peer] = a.(list_peers(context, &[1, 2]));
        let cells: [Peer] = rows.(list_peers(context, &[0, 3]));
        rows.(get_own_index(context) * 10) -> cells.base: u32;
        cells.(Max(base + get_own_index(context))) -> rows.greatest: join Max<u32> until all;
        rows.(greatest.into_value().unwrap().0) -> a.replies: u32 until all;
        emit a.(crate::gathers::list_values(&replies));
    });
    case::create_explorer().assert_outcomes(&["a:[13, 23]"]);
}

#[test]
fn a_predicate_reads_the_replies_the_variables_and_the_names() {
    define_case!(case {
        let group: [Peer] = a.(list_peers(context, &[1, 2, 3]));
        let required_weight: u32 = a.(3);
        group.(get_own_index(context)) -> a.replies: u32
            until (crate::gathers::list_values(&replies).iter().sum::<u32>() >= required_weight)
            or (replies.len() > group.len());
        emit a.(crate::gathers::list_values(&replies));
    });
    case::create_explorer().assert_outcomes(&["a:[1, 2]", "a:[3]", "a:[1, 3]", "a:[2, 3]"]);
}

#[test]
fn a_predicate_is_tested_before_the_first_reply_and_overridden_by_the_last() {
    define_case!(case {
        let group: [Peer] = a.(list_peers(context, &[1, 2]));
        let expected_count: usize = choose a.(vec![0, 3]);
        group.(get_own_index(context)) -> a.replies: u32 until (replies.len() == expected_count);
        emit a.(replies.len());
    });
    case::create_explorer().assert_outcomes(&["a:0", "a:2"]);
}

#[test]
fn a_join_never_meets_a_count_beyond_32_bits() {
    define_case!(case {
        let group: [Peer] = a.(list_peers(context, &[1]));
        group.(()) -> a.replies: join () until count(1 << 32) or timeout (DELAY);
        emit a.(replies.is_met());
    });
    let outcomes = case::create_explorer().list_outcomes();
    assert!(
        outcomes
            .iter()
            .all(|outcome| outcome.starts_with("a:false")),
        "{outcomes:?}"
    );
}
