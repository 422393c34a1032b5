//! Variations of a primary-backup register, each of which needs a reduction to finish with 13 backups.

use std::sync::Arc;

use pavane::checker::prelude::*;
use pavane::checker::run::{ScenarioReport, Verdict};
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;
use pavane_checker::decoupled::compare_with_reference;
use pavane_checker::system::SystemMachine;

use crate::support::{assert_engines_agree, assert_fails, assert_passes, check_with};

const DELAY: Duration = Duration::from_secs(1);

#[pavane::data]
pub struct Senders(MemberMap<()>);

impl Join for Senders {
    fn join(mut self, other: Self) -> Self {
        self.0.merge(&other.0, |(), ()| {});
        self
    }
}

choreography! {
    protocol Register;

    role Primary {
        durable last_version: Cell<u8>,
        durable committed: Cell<u8>,
        seen_version: u8,
        quorums: Vec<MemberSet>,
    }
    role Backup[] { durable stored: Cell<u8>, heartbeat_count: u8 }

    node primary { Primary }
    node backup { Backup }

    on request write() at primary: Primary {
        let version: u8 = primary.(self.assign_version());
        let backups: [Backup] = primary.(context.list_members::<Backup>());
        primary.(version) -> backups.version: u8;
        backups.{ store_if_newer(&mut self.stored, version); }
        backups.(()) -> primary.replies: join () until majority or timeout (DELAY);
        if primary.(replies.is_met()) {
            primary.{ store_if_newer(&mut self.committed, version); }
        }
    }

    on request write_with_notice() at primary: Primary {
        let version: u8 = primary.(self.assign_version());
        let backups: [Backup] = primary.(context.list_members::<Backup>());
        primary.(version) -> backups.version: u8;
        backups.{ store_if_newer(&mut self.stored, version); }
        let observer: Primary = backups.(primary);
        backups.(()) -> observer._: ();
        backups.(()) -> primary.replies: join () until majority or timeout (DELAY);
        if primary.(replies.is_met()) {
            primary.{ store_if_newer(&mut self.committed, version); }
        }
    }

    on request write_with_maximum() at primary: Primary {
        let version: u8 = primary.(self.assign_version());
        let backups: [Backup] = primary.(context.list_members::<Backup>());
        primary.(version) -> backups.version: u8;
        backups.{ store_if_newer(&mut self.stored, version); }
        let observer: Primary = backups.(primary);
        backups.(version) -> observer.seen: u8;
        observer.{ self.seen_version = self.seen_version.max(seen); }
        backups.(()) -> primary.replies: join () until majority or timeout (DELAY);
        if primary.(replies.is_met()) {
            primary.{ store_if_newer(&mut self.committed, version); }
        }
    }

    on request write_with_ids() at primary: Primary {
        let version: u8 = primary.(self.assign_version());
        let backups: [Backup] = primary.(context.list_members::<Backup>());
        primary.(version) -> backups.version: u8;
        backups.{ store_if_newer(&mut self.stored, version); }
        backups.((context.get_member(), *self.stored)) -> primary.replies: (Member, u8) until majority or timeout (DELAY);
        if primary.(replies.len() > backups.len() / 2) {
            primary.{ store_if_newer(&mut self.committed, version); }
        }
    }

    on request write_with_joined_ids() at primary: Primary {
        let version: u8 = primary.(self.assign_version());
        let backups: [Backup] = primary.(context.list_members::<Backup>());
        primary.(version) -> backups.version: u8;
        backups.{ store_if_newer(&mut self.stored, version); }
        backups.(Senders([(context.get_member(), ())].into_iter().collect())) -> primary.replies: join Senders
            until majority or timeout (DELAY);
        if primary.(replies.get_value().is_some_and(|senders| senders.0.len() > backups.len() / 2)) {
            primary.{ store_if_newer(&mut self.committed, version); }
        }
    }

    on request write_with_predicate() at primary: Primary {
        let version: u8 = primary.(self.assign_version());
        let backups: [Backup] = primary.(context.list_members::<Backup>());
        primary.(version) -> backups.version: u8;
        backups.{ store_if_newer(&mut self.stored, version); }
        backups.(*self.stored == version) -> primary.replies: bool
            until (replies.has_majority(true)) or timeout (DELAY);
        if primary.(replies.has_majority(true)) {
            primary.{ store_if_newer(&mut self.committed, version); }
        }
    }

    on request write_to_minority() at primary: Primary {
        let version: u8 = primary.(self.assign_version());
        let backups: [Backup] = primary.(context.list_members::<Backup>());
        primary.(version) -> backups.version: u8;
        backups.{ store_if_newer(&mut self.stored, version); }
        backups.(context.get_member()) -> primary.replies: Member until (replies.len() == backups.len() / 2);
        if primary.(!replies.is_empty()) {
            primary.{ store_if_newer(&mut self.committed, version); }
        }
    }

    on request write_with_history() at primary: Primary {
        let version: u8 = primary.(self.assign_version());
        let backups: [Backup] = primary.(context.list_members::<Backup>());
        primary.(version) -> backups.version: u8;
        backups.{ store_if_newer(&mut self.stored, version); }
        backups.(()) -> primary.replies: () until majority;
        primary.{ self.quorums.push(replies.list_members()); }
        if primary.(!replies.is_empty()) {
            primary.{ store_if_newer(&mut self.committed, version); }
        }
    }

    /// Each reply names all backups, and a step after the gather distinguishes one of them.
    on request write_with_groups() at primary: Primary {
        let version: u8 = primary.(self.assign_version());
        let backups: [Backup] = primary.(context.list_members::<Backup>());
        primary.(version) -> backups.version: u8;
        backups.{ store_if_newer(&mut self.stored, version); }
        backups.(context.list_members::<Backup>()) -> primary.replies: MemberSet until count(2);
        primary.{ self.seen_version = replies.len() as u8; }
        yield primary;
        let backup: Backup = primary.(context.choose_member(&backups));
        primary.(()) -> backup._: ();
        backup.{ self.heartbeat_count = 1; }
    }

    /// Only some orders pass a subset that satisfies the predicate.
    on request sum_ranks(expected_sum: u8, forbidden_sum: u8) at primary: Primary {
        let backups: [Backup] = primary.(context.list_members::<Backup>());
        let rank: u8 = choose backups.(vec![1, 2]);
        backups.(rank) -> primary.ranks: u8 until (sum_values(&ranks) == expected_sum) or timeout (DELAY);
        assert primary.(sum_values(&ranks) != forbidden_sum);
        primary.{ self.seen_version = sum_values(&ranks); }
    }

    on timer repair at primary: Primary every (DELAY) {
        let backups: [Backup] = primary.(context.list_members::<Backup>());
        primary.(*self.committed) -> backups.version: u8;
        backups.{ store_if_newer(&mut self.stored, version); }
    }

    on timer refresh at backup: Backup every (10 * DELAY) {
        backup.{ self.heartbeat_count = 0; }
    }

    on timer send_heartbeat at primary: Primary every (DELAY) when (self.seen_version < 2) {
        let backups: [Backup] = primary.(context.list_members::<Backup>());
        primary.{ self.seen_version += *self.committed; }
        primary.(()) -> backups._: ();
        backups.{ self.heartbeat_count = (self.heartbeat_count + 1).min(3); }
    }

    on timer poll at primary: Primary every (DELAY) {
        let backups: [Backup] = primary.(context.list_members::<Backup>());
        backups.(()) -> primary._: join () until all or timeout (DELAY);
    }

    on request await_heartbeats() at backup: Backup {
        wait backup.(self.heartbeat_count == 3);
    }
}

impl Primary {
    fn assign_version(&mut self) -> u8 {
        self.last_version.set(*self.last_version + 1);
        *self.last_version
    }
}

fn store_if_newer(cell: &mut Cell<u8>, version: u8) {
    if version > **cell {
        cell.set(version);
    }
}

fn sum_values(replies: &Replies<u8>) -> u8 {
    replies.list_sorted_values().into_iter().sum()
}

fn create_nodes(backup_count: usize) -> Scenario {
    Scenario::new("shapes")
        .limit_other_starts(0)
        .limit_other_timeouts(0)
        .add_nodes(nodes::primary(), 1)
        .add_nodes(nodes::backup(), backup_count)
}

/// Adds one write of each variation that must finish.
const ADD_WRITES: [fn(Scenario) -> Scenario; 8] = [
    |scenario| scenario.add_request("primary", write::Request {}),
    |scenario| scenario.add_request("primary", write_with_notice::Request {}),
    |scenario| scenario.add_request("primary", write_with_maximum::Request {}),
    |scenario| scenario.add_request("primary", write_with_ids::Request {}),
    |scenario| scenario.add_request("primary", write_with_joined_ids::Request {}),
    |scenario| scenario.add_request("primary", write_with_predicate::Request {}),
    |scenario| {
        scenario
            .add_request("primary", write::Request {})
            .limit_starts("repair", UNLIMITED)
    },
    |scenario| {
        scenario
            .add_request("primary", write::Request {})
            .limit_starts("refresh", UNLIMITED)
    },
];

fn create_large_scenario(add_write: fn(Scenario) -> Scenario) -> Scenario {
    add_write(add_write(add_write(create_nodes(13))))
        .limit_timeouts(1)
        .allow_restarts("backup", 2, &[Disk::Intact])
        .allow_deadlock()
        .expect_node("every write commits", |node| {
            node.get_role::<Primary>()
                .is_some_and(|primary| *primary.committed == 3)
        })
}

/// Requires that `required_count` backups have the committed version.
fn require_copies(scenario: Scenario, required_count: usize) -> Scenario {
    let get_version = |node: &NodeView| match node.get_role::<Primary>() {
        Some(primary) => Some((true, *primary.committed)),
        None => Some((false, *node.get_role::<Backup>()?.stored)),
    };
    scenario.add_global_invariant(
        "enough copies",
        get_version,
        move |views: &[(bool, u8)]| {
            let committed = views.iter().find(|view| view.0).map_or(0, |view| view.1);
            views
                .iter()
                .filter(|view| !view.0 && view.1 >= committed)
                .count()
                >= required_count
        },
    )
}

fn race_engines(scenario: Scenario, time_limit: Option<Duration>) -> ScenarioReport {
    check_with(describe_system(), scenario, |arguments| {
        (arguments.switch_after, arguments.time_limit) = (Some(1000), time_limit);
    })
    .0
}

#[test]
fn each_variation_finishes_with_thirteen_backups_and_no_chosen_engine() {
    for add_write in ADD_WRITES {
        let report = race_engines(create_large_scenario(add_write), None);
        assert_eq!(report.result, Verdict::Passed, "{report}");
    }
}

#[test]
fn decoupled_search_reaches_exactly_the_states_of_each_variation() {
    for (index, add_write) in ADD_WRITES.into_iter().enumerate() {
        for scenario in [
            add_write(create_nodes(4)).limit_timeouts(1),
            add_write(add_write(create_nodes(2))),
        ] {
            let machine =
                SystemMachine::new(&describe_system(), &scenario.limit_abandonments(0), &[]);
            let result = compare_with_reference(Arc::new(machine.unwrap()), 500_000);
            assert!(
                matches!(result, Ok(Some(_))),
                "variation {index}: {result:?}"
            );
        }
    }
}

#[test]
fn decoupled_search_reaches_exactly_the_states_after_replies_that_name_other_members() {
    for backup_count in [3, 4] {
        let scenario =
            create_nodes(backup_count).add_request("primary", write_with_groups::Request {});
        let machine = SystemMachine::new(&describe_system(), &scenario.limit_abandonments(0), &[]);
        let result = compare_with_reference(Arc::new(machine.unwrap()), 500_000);
        assert!(matches!(result, Ok(Some(_))), "{result:?}");
    }
}

#[test]
fn a_violation_in_each_variation_has_a_trace() {
    let create_scenario = || create_nodes(7).set_engine(Engine::Decoupled);
    for add_write in ADD_WRITES {
        assert_passes(
            describe_system(),
            require_copies(add_write(create_scenario()), 4),
        );
        assert_fails(
            describe_system(),
            require_copies(add_write(create_scenario()), 5),
            ViolationKind::Invariant,
        );
    }
    let get_version = |node: &NodeView| match node.get_role::<Primary>() {
        Some(primary) => Some((true, primary.seen_version)),
        None => Some((false, *node.get_role::<Backup>()?.stored)),
    };
    let scenario = ADD_WRITES[2](create_scenario()).add_global_invariant(
        "a notice has a sender",
        get_version,
        |views: &[(bool, u8)]| !views.contains(&(true, 1)) || views.contains(&(false, 1)),
    );
    assert_passes(describe_system(), scenario);
    let scenario = create_scenario().add_request("primary", write_to_minority::Request {});
    assert_fails(
        describe_system(),
        require_copies(scenario, 4),
        ViolationKind::Invariant,
    );
    let scenario = ADD_WRITES[2](ADD_WRITES[2](create_scenario())).add_node_invariant(
        "no second notice",
        |node| {
            node.get_role::<Primary>()
                .is_none_or(|primary| primary.seen_version < 2)
        },
    );
    assert_fails(describe_system(), scenario, ViolationKind::Invariant);
}

#[test]
fn a_predicate_that_is_not_monotone_is_explored_in_every_order() {
    for (expected_sum, forbidden_sum) in [(1, 4), (1, 9), (2, 5), (2, 9), (3, 9), (4, 9)] {
        let request = sum_ranks::Request {
            expected_sum,
            forbidden_sum,
        };
        let scenario = create_nodes(3)
            .add_request("primary", request)
            .limit_abandonments(0);
        let scenario = scenario.limit_timeouts(usize::from(forbidden_sum == 9));
        assert_engines_agree(describe_system(), &scenario);
        let machine = SystemMachine::new(&describe_system(), &scenario, &[]).unwrap();
        let result = compare_with_reference(Arc::new(machine), 500_000);
        assert!(
            matches!(result, Ok(Some(_))),
            "sum {expected_sum}: {result:?}"
        );
    }
}

#[test]
fn unlimited_starts_send_as_many_messages_as_a_cluster() {
    let scenario = create_nodes(2).limit_starts("send_heartbeat", UNLIMITED);
    // After a write, each start changes the primary, and the second is the last.
    let add_write =
        |scenario: Scenario| scenario.add_setup(Setup::request("primary", write::Request {}));
    for engine in [
        Engine::Stateful,
        Engine::Dpor,
        Engine::Decoupled,
        Engine::Oracle,
    ] {
        let scenario =
            scenario
                .clone()
                .set_engine(engine)
                .add_node_invariant("two heartbeats", |node| {
                    node.get_role::<Backup>()
                        .is_none_or(|backup| backup.heartbeat_count <= 2)
                });
        assert_fails(
            describe_system(),
            scenario.clone(),
            ViolationKind::Invariant,
        );
        assert_passes(describe_system(), add_write(scenario));
    }
    let scenario = scenario
        .add_request("backup", await_heartbeats::Request {})
        .allow_losses(1);
    assert_engines_agree(describe_system(), &scenario);
    assert_passes(describe_system(), scenario.clone());
    assert_passes(
        describe_system(),
        scenario.clone().require_progress(&["send_heartbeat"]),
    );
    assert_fails(
        describe_system(),
        add_write(scenario),
        ViolationKind::Deadlock,
    );
}

#[test]
fn the_diagnosis_names_the_cause_and_the_remedy() {
    let history = create_nodes(5).add_request("primary", write_with_history::Request {});
    for (scenario, expected) in [
        (
            history.add_request("primary", write_with_history::Request {}),
            "Neither read nor keep the ids",
        ),
        (
            create_nodes(2).limit_starts("poll", UNLIMITED),
            "`limit_starts(\"poll\", 2)`",
        ),
    ] {
        let (report, _) = check_with(
            describe_system(),
            scenario.set_engine(Engine::Decoupled),
            |arguments| arguments.depth_limit = Some(2),
        );
        assert_eq!(report.result, Verdict::Incomplete);
        assert!(report.to_string().contains(expected), "{report}");
    }
}
