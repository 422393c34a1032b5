//! Restarts, disks, duplicates and losses, on two-phase commit.

use pavane::checker::prelude::*;
use pavane::checker::run::Verdict;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::support::{assert_engines_agree, assert_fails, assert_passes, check_with};

choreography! {
    protocol Commit;

    role Coordinator {}
    role Shard[] {
        durable lock: Cell<Option<u8>>,
        durable commit_count: Cell<u8>,
    }

    node coordinator { Coordinator }
    node shard { Shard }

    /// A lock is never released, so at most one transaction can succeed.
    on request acquire(transaction: u8) -> bool at coordinator: Coordinator {
        let shards: [Shard] = coordinator.(context.list_members::<Shard>());
        coordinator.(transaction) -> shards.transaction: u8;
        shards.(self.try_lock(transaction))? -> coordinator.locks: join () until all or timeout (Duration::from_secs(1));
        return coordinator.(locks.is_met());
    }

    durable on request commit() -> bool at coordinator: Coordinator {
        let shards: [Shard] = coordinator.(context.list_members::<Shard>());
        coordinator.(()) -> shards._: ();
        shards.(true) -> coordinator.votes: bool until all(true) or timeout (Duration::from_secs(1));
        if coordinator.(votes.has_all(true)) {
            shards.{ self.commit_count.set(*self.commit_count + 1); }
            return coordinator.(true);
        }
        return coordinator.(false);
    }

    durable on request notify() at coordinator: Coordinator {
        let shards: [Shard] = coordinator.(context.list_members::<Shard>());
        coordinator.(()) -> shards._: ();
        emit shards.(true);
    }

    /// The interruption leaves `shards` waiting for the second message.
    durable on request interrupt() at coordinator: Coordinator {
        within coordinator.(Duration::from_secs(1)) {
            let shards: [Shard] = coordinator.(context.list_members::<Shard>());
            coordinator.(()) -> shards._: ();
            yield coordinator;
            coordinator.(()) -> shards._: ();
        }
    }
}

impl Shard {
    fn try_lock(&mut self, transaction: u8) -> Option<()> {
        self.lock
            .is_none()
            .then(|| self.lock.set(Some(transaction)))
    }
}

fn create_nodes(shard_count: usize) -> Scenario {
    Scenario::new("faults")
        .add_nodes(nodes::coordinator(), 1)
        .add_nodes(nodes::shard(), shard_count)
}

/// The setup acquires every lock, and a second transaction must not.
pub fn create_lock_scenario(shard_count: usize) -> Scenario {
    let reject_success =
        |_: &mut (), seen: &Observation| match seen.get_response::<acquire::Request>() {
            Some((acquire::Request { transaction: 2 }, true)) => {
                Err("two transactions hold the locks".to_owned())
            }
            _ => Ok(()),
        };
    create_nodes(shard_count)
        .add_setup(Setup::request(
            "coordinator",
            acquire::Request { transaction: 1 },
        ))
        .add_request("coordinator", acquire::Request { transaction: 2 })
        .add_monitor("exclusion", reject_success)
}

fn create_commit_scenario(shard_count: usize) -> Scenario {
    create_nodes(shard_count)
        .add_request("coordinator", commit::Request {})
        .add_node_invariant("a commit applies once", |node| {
            node.get_role::<Shard>()
                .is_none_or(|shard| *shard.commit_count <= 1)
        })
        .expect_node("a commit applies", |node| {
            node.get_role::<Shard>()
                .is_some_and(|shard| *shard.commit_count == 1)
        })
}

#[test]
fn c11_a_volatile_lock_is_found_when_each_of_twelve_shards_may_restart() {
    let check = |scenario| {
        check_with(describe_system(), scenario, |arguments| {
            arguments.volatile_field = vec!["Shard.lock".to_owned()]
        })
    };
    let per_node = create_lock_scenario(12).allow_restarts_per_node("shard", 1, &[Disk::Intact]);
    let (report, text) = check(per_node.clone());
    assert_eq!(report.result, Verdict::Violation);
    assert_eq!(text.matches("crashes and restarts").count(), 12);
    assert_eq!(
        check(create_lock_scenario(12).allow_restarts("shard", 2, &[Disk::Intact]))
            .0
            .result,
        Verdict::Passed
    );
    assert_passes(describe_system(), per_node);
}

#[test]
fn one_budget_bounds_the_restarts_of_all_kinds() {
    let create_scenario = |limit| {
        create_lock_scenario(2)
            .allow_restarts("coordinator", UNLIMITED, &[Disk::Intact])
            .allow_restarts_per_node("shard", 1, &[Disk::Empty])
            .limit_restarts(limit)
    };
    for engine in [Engine::Stateful, Engine::Dpor, Engine::Decoupled] {
        let report = assert_passes(describe_system(), create_scenario(1).set_engine(engine));
        assert!(format!("{report:#}").contains("restarts of coordinator and shard in total <= 1"));
        let scenario = create_scenario(2).set_engine(engine);
        assert_fails(describe_system(), scenario, ViolationKind::Monitor);
    }
}

#[test]
fn a_disk_that_is_not_intact_takes_a_durable_message_again() {
    let create_scenario = |disk| {
        create_nodes(1)
            .add_request("coordinator", notify::Request {})
            .allow_restarts("shard", 1, &[disk])
            .add_event_monitor("one delivery", |is_delivered: &mut bool, _: &bool| {
                match std::mem::replace(is_delivered, true) {
                    true => Err("a second delivery".to_owned()),
                    false => Ok(()),
                }
            })
    };
    assert_passes(describe_system(), create_scenario(Disk::Intact));
    for scenario in [Disk::Old, Disk::Empty].map(create_scenario) {
        assert_fails(describe_system(), scenario.clone(), ViolationKind::Monitor);
        let report = assert_passes(describe_system(), scenario.allow_duplicates(0));
        assert!(format!("{report:#}").contains("duplicates <= 0"));
    }
}

#[test]
fn an_empty_disk_loses_a_lock() {
    let scenario = |limit| create_lock_scenario(2).allow_restarts("shard", limit, &[Disk::Empty]);
    assert_passes(describe_system(), scenario(1));
    assert!(
        assert_fails(describe_system(), scenario(2), ViolationKind::Monitor)
            .contains("with an empty disk")
    );
}

#[test]
fn an_old_disk_resumes_a_finished_frame() {
    let scenario = |disk| create_commit_scenario(2).allow_restarts("shard", 1, &[disk]);
    assert_passes(describe_system(), scenario(Disk::Intact));
    assert!(
        assert_fails(
            describe_system(),
            scenario(Disk::Old),
            ViolationKind::LeakedFrame
        )
        .contains("an old disk of shard#")
    );
}

#[test]
fn a_durable_frame_that_an_interruption_leaves_waiting_is_not_a_leak() {
    let scenario = create_nodes(2).add_request("coordinator", interrupt::Request {});
    assert_passes(describe_system(), scenario.limit_timeouts(1));
}

#[test]
fn a_durable_message_that_arrives_after_an_empty_restart_is_not_a_leak() {
    let scenario = create_commit_scenario(1).allow_restarts("shard", 1, &[Disk::Empty]);
    let scenario = scenario.limit_timeouts(1);
    assert_passes(describe_system(), scenario.clone().allow_duplicates(0));
    // With channels, the disk can also lose a message that was acknowledged before its frame started.
    assert_fails(describe_system(), scenario, ViolationKind::LeakedFrame);
}

#[test]
fn duplicates_and_losses_never_apply_a_durable_message_twice() {
    let plain = assert_passes(describe_system(), create_commit_scenario(2));
    let scenario = create_commit_scenario(2)
        .allow_duplicates(1)
        .allow_losses(1)
        .allow_restarts("shard", 1, &[Disk::Intact]);
    let faulty = assert_passes(describe_system(), scenario.require_progress(&[]));
    assert!(faulty.state_count > 10 * plain.state_count);
}

#[test]
fn the_report_counts_bounds_coverage_and_messages_in_flight() {
    let report = assert_passes(describe_system(), create_commit_scenario(5));
    assert_eq!((report.node_count, report.peak_in_flight), (6, 5));
    assert!(
        report
            .bounds
            .iter()
            .any(|bound| bound.name == "timeouts" && bound.limit == 0 && bound.cutoff_count > 0)
    );
    let is_unreached = |report: &pavane::checker::run::ScenarioReport| {
        report.coverage["statement"]
            .unreached
            .iter()
            .any(|site| site.contains("return coordinator.(false)"))
    };
    assert!(is_unreached(&report));
    assert!(!is_unreached(&assert_passes(
        describe_system(),
        create_commit_scenario(5).limit_timeouts(1)
    )));
}

#[test]
fn the_engines_agree_with_the_oracle_on_real_nodes() {
    let disks = [Disk::Intact, Disk::Old, Disk::Empty];
    let durable = create_commit_scenario(2).limit_timeouts(1).allow_deadlock();
    let volatile = create_nodes(3)
        .add_request("coordinator", acquire::Request { transaction: 1 })
        .limit_timeouts(1);
    for scenario in [
        durable
            .clone()
            .allow_restarts("shard", 1, &disks)
            .allow_duplicates(0),
        durable
            .clone()
            .allow_restarts("coordinator", 1, &[Disk::Intact]),
        durable.allow_duplicates(1),
        volatile
            .clone()
            .add_request("coordinator", acquire::Request { transaction: 2 }),
        volatile
            .allow_restarts("shard", 1, &disks)
            .allow_duplicates(0)
            .allow_losses(1),
    ] {
        assert!(assert_engines_agree(describe_system(), &scenario) > 50);
    }
}
