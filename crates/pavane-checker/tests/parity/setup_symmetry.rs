//! A setup that chooses among interchangeable nodes.

use pavane::checker::prelude::*;
use pavane::checker::run::{Reduction, Verdict};
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::assert_incomplete;
use crate::support::{assert_fails, assert_passes, check_with};

choreography! {
    protocol Placement;

    role Manager { holders: Vec<Member>, first_replier: Option<Member>, text: String }
    role Storage[] { is_holder: bool, is_marked: bool }

    node manager { Manager }
    node storage { Storage }

    on request place(holder_count: u32) at manager: Manager {
        manager.{
            let mut spares = context.list_members::<Storage>();
            for _ in 0..holder_count {
                let holder = context.choose_member(&spares);
                spares.remove(holder);
                self.holders.push(holder);
            }
        }
        let holders: [Storage] = manager.(self.holders.iter().copied().collect());
        holders.{ self.is_holder = true; }
        holders.(()) -> manager._: join () until all;
    }

    on request poll() at manager: Manager {
        let nodes: [Storage] = manager.(context.list_members::<Storage>());
        nodes.(()) -> manager.replies: () until any;
        manager.{ self.first_replier = replies.list_members().get_single(); }
    }

    on request mark() at storage: Storage {
        storage.{ self.is_marked = true; }
    }

    on request format_holders() at manager: Manager {
        manager.{ self.text = format!("{:?}", self.holders); }
    }

    on request count_holders() -> usize at manager: Manager {
        return manager.(self.holders.len());
    }
}

fn create_scenario(storage_count: usize, holder_count: u32) -> Scenario {
    Scenario::new("placement")
        .add_nodes(nodes::manager(), 1)
        .add_nodes(nodes::storage(), storage_count)
        .add_setup(Setup::request("manager", place::Request { holder_count }))
        .add_request("manager", count_holders::Request {})
}

#[test]
fn symmetric_ends_are_searched_once() {
    let single = assert_passes(describe_system(), create_scenario(4, 0));
    for (storage_count, holder_count) in [(4, 3), (9, 6), (13, 13)] {
        let report = assert_passes(
            describe_system(),
            create_scenario(storage_count, holder_count).allow_sampled_variants(),
        );
        assert_eq!(report.state_count, single.state_count, "{report}");
        assert_eq!(report.has_omitted_variants, storage_count > 4, "{report}");
    }
}

#[test]
fn a_sample_of_the_choices_is_no_complete_pass() {
    let create_polling_scenario = |storage_count| {
        create_scenario(storage_count, 4)
            .add_setup(Setup::request("manager", poll::Request {}))
            .add_node_invariant("the first replier is not the second holder", |node| {
                (node.get_role::<Manager>()).is_none_or(|manager| {
                    manager.holders.len() < 2 || manager.first_replier != Some(manager.holders[1])
                })
            })
    };
    assert_fails(
        describe_system(),
        create_polling_scenario(5),
        ViolationKind::Invariant,
    );
    let scenario = create_polling_scenario(13);
    assert_incomplete(describe_system(), scenario.clone(), "only the first and");
    let text = assert_passes(describe_system(), scenario.allow_sampled_variants()).to_string();
    assert!(
        text.contains("passed, sampled") && text.contains("members in the setup"),
        "{text}"
    );
}

#[test]
fn a_search_without_symmetry_begins_at_every_end() {
    let count_states = |storage_count, holder_count| {
        let scenario = create_scenario(storage_count, holder_count);
        let (report, _) = check_with(describe_system(), scenario, |arguments| {
            arguments.disable.push(Reduction::Symmetry)
        });
        (report.result, report.state_count)
    };
    let single_count = count_states(3, 0).1;
    assert_eq!(count_states(3, 2), (Verdict::Passed, 6 * single_count));
    assert_eq!(count_states(9, 6).0, Verdict::Incomplete);
}

#[test]
fn choices_that_the_order_of_delivery_distinguishes_are_all_tried() {
    // The first node replies first. In the small case it is the second holder, and in the large one a spare.
    for (storage_count, holder_count, position) in [(3, 3, Some(1)), (9, 6, None)] {
        let scenario = create_scenario(storage_count, holder_count)
            .add_setup(Setup::request("manager", poll::Request {}))
            .add_node_invariant("the first replier has another position", move |node| {
                node.get_role::<Manager>().is_none_or(|manager| {
                    let find_position =
                        |member| manager.holders.iter().position(|&holder| holder == member);
                    manager.first_replier.map(find_position) != Some(position)
                })
            });
        assert_fails(describe_system(), scenario, ViolationKind::Invariant);
    }
}

#[test]
fn the_target_of_a_later_step_is_not_interchangeable() {
    let scenario = create_scenario(13, 4)
        .add_setup(Setup::request(Target::node("storage", 6), mark::Request {}))
        .add_node_invariant("no holder is marked", |node| {
            (node.get_role::<Storage>())
                .is_none_or(|storage| !(storage.is_holder && storage.is_marked))
        });
    assert_fails(describe_system(), scenario, ViolationKind::Invariant);
}

#[test]
fn a_setup_that_reads_ids_needs_all_members() {
    let scenario =
        create_scenario(9, 6).add_setup(Setup::request("manager", format_holders::Request {}));
    assert_incomplete(describe_system(), scenario, "in the setup");
}

#[test]
fn a_search_that_reads_ids_begins_at_every_end() {
    for node_index in 1..=3 {
        let scenario = create_scenario(3, 1)
            .add_request("manager", format_holders::Request {})
            .add_node_invariant("the holder is another node", move |node| {
                (node.get_role::<Manager>())
                    .is_none_or(|manager| manager.text != format!("[node#{node_index}]"))
            });
        assert_fails(describe_system(), scenario, ViolationKind::Invariant);
    }
}
