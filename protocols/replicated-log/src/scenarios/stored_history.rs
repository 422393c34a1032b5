//! What a replica stores about its log for later recoveries, and the starts that must succeed.

use super::bounds::{Bounds, KIND, NONE, create_scenario};
use super::catch_up::test_replica;
use super::lost_disks::has_diverged;
use super::operator::{compact_log, create_lossy_scenario, create_write};
use crate::replica::VotingStatus;
use crate::{Elected, EntryId, Replica};
use pavane::checker::prelude::*;
use pavane::{Gauges, Recovery};

const EMPTIED: Bounds = Bounds {
    restarts: 1,
    disks: &[Disk::Empty],
    catch_ups: 1,
    ..NONE
};

/// The runtime reads these gauges from a damaged log, whose replica then vouches for any log with that entry.
fn reports_end_of_complete_log(replica: &Replica) -> bool {
    let gauges = replica.list_gauges();
    let find_value = |name| Some(gauges.iter().find(|gauge| gauge.0 == name)?.1);
    let EntryId { term, index } = replica.get_last();
    let expected = (index > 0 && !*replica.has_lost_log).then_some((term, index));
    find_value("log_end_term").zip(find_value("log_end_index")) == expected
}

/// An emptied replica votes in a recovery, and copies the log.
fn create_recorded_recovery() -> Scenario {
    const START_TIME_MS: u64 = 10;

    create_scenario(
        "recorded-recovery",
        2,
        Bounds {
            disks: &[Disk::Empty, Disk::Intact],
            ..EMPTIED
        },
    )
    .limit_starts("recover", 1)
    .map_recoveries(KIND, |_, recovery| {
        vec![Recovery {
            start_time_ms: START_TIME_MS,
            ..recovery
        }]
    })
    .add_node_invariant(
        "exactly a complete log reports its end",
        test_replica(reports_end_of_complete_log),
    )
    .add_node_invariant(
        "a voting replica has a complete log",
        test_replica(|replica| !replica.is_voting() || !*replica.has_lost_log),
    )
    .add_node_invariant(
        "a log with an entry of an epoch has its start",
        test_replica(|replica| {
            let term = replica.get_last().term;
            term <= 1 || replica.epoch_starts.get(&term) == Some(&EntryId { term: 1, index: 1 })
        }),
    )
    .add_event_monitor(
        "exactly a recovery after the bootstrap raises the term to the time",
        |(): &mut (), event: &Elected| match (event.last.index, event.term) {
            (0, 1) | (1, START_TIME_MS) => Ok(()),
            (index, term) => Err(format!("term {term} begins after index {index}")),
        },
    )
    .expect_views(
        "both replicas vote after the recovery",
        |node| {
            let replica = node.get_role::<Replica>()?;
            (replica.is_voting() && replica.get_last().term > 1).then_some(())
        },
        |voters: &[()]| voters.len() == 2,
    )
}

/// The setup drops the entries of two terms. A replica returns to any earlier disk, and catches up.
fn create_dropped_terms() -> Scenario {
    /// The first entry of a term, and the writes of `compact_log`.
    const TERM_ENTRY_COUNT: u64 = 6;

    let bounds = Bounds {
        disks: &[Disk::Old],
        heartbeats: 1,
        ..EMPTIED
    };
    let add_term =
        |scenario: Scenario| compact_log(scenario.add_setup(Setup::start("elect", KIND)));
    add_term(add_term(compact_log(create_scenario(
        "dropped-terms",
        2,
        bounds,
    ))))
    .add_node_invariant(
        "a replica has the end of each term that it has dropped",
        test_replica(|replica| {
            let ends = (0..3).map(|term| EntryId {
                term,
                index: term * TERM_ENTRY_COUNT,
            });
            let expected = ends.filter(|end| end.index < replica.get_base().index);
            expected.eq(replica.dropped_term_ends.0.iter().copied())
        }),
    )
    .add_node_invariant("no log diverges without a recovery", |node| {
        !has_diverged(node)
    })
    .expect_node(
        "a restarted replica copies the ends of both terms",
        test_replica(|replica| {
            let base = replica.get_base();
            !replica.is_voting() && base.term == 3 && replica.get_last().index == base.index + 1
        }),
    )
}

fn has_voted_in_recovery(replica: &Replica) -> bool {
    matches!(replica.voting_status, VotingStatus::Admitted(entry) if entry.term > 1)
}

/// The first restart of a replica follows `restore`, and the second one `accept-loss`.
fn create_acceptance_after_restore(name: &str, disk: Disk) -> Scenario {
    create_lossy_scenario(name, 2)
        .allow_restarts_per_node(KIND, 2, &[disk])
        .map_recoveries(KIND, |restart_count, recovery| {
            vec![Recovery {
                operator_time_ms: restart_count.into(),
                accepts_loss: restart_count == 2,
                has_lost_disk: false,
                ..recovery
            }]
        })
}

pub fn list_scenarios() -> Vec<Scenario> {
    vec![
        create_recorded_recovery(),
        create_dropped_terms(),
        // The source can lack the entries between its last one and a buffered append.
        create_scenario(
            "gap-before-backlog",
            3,
            Bounds {
                writes: 3,
                heartbeats: 1,
                catch_ups: 1,
                ..NONE
            },
        )
        .set_parameter("catch_up_buffer_bytes", 1 << 20)
        .add_node_invariant(
            "each entry is stored at its own index",
            test_replica(|replica| *replica.log_end == replica.get_last()),
        ),
        create_scenario(
            "pull-retry",
            2,
            Bounds {
                heartbeats: 1,
                ..EMPTIED
            },
        )
        .limit_timeouts(1)
        .add_node_invariant(
            "after a timeout, a follower asks every replica",
            test_replica(|replica| {
                replica.pull_backoff.is_active() == replica.pull_backoff.is_retry
            }),
        )
        .expect_node(
            "a pull times out",
            test_replica(|replica| replica.pull_backoff.is_active()),
        ),
        create_acceptance_after_restore("accepted-partial-restore", Disk::Intact)
            .limit_starts("recover", 0)
            .limit_starts("send_heartbeat", 1)
            .expect_node(
                "after the acceptance, a restored replica follows the earlier leader",
                test_replica(|replica| replica.accepts_loss && replica.epoch.term == 1),
            ),
        create_acceptance_after_restore("accepted-mixed-backups", Disk::Old)
            .add_setup(Setup::request(KIND, create_write(0)))
            .add_setup(Setup::request(KIND, create_write(1)))
            .add_node_invariant(
                "only an acceptance continues from a newer backup",
                test_replica(|replica| {
                    !follows_newer_backup(replica) || replica.epoch.accepts_loss
                }),
            )
            .expect_node(
                "an older backup follows a newer one",
                test_replica(follows_newer_backup),
            ),
        create_lossy_scenario("restore-beside-empty-disk", 2)
            .allow_restarts_per_node(KIND, 1, &[Disk::Intact, Disk::Empty])
            .map_recoveries(KIND, |restart_count, recovery| {
                let operator_time_ms = u64::from(restart_count > 0 && !recovery.has_lost_disk);
                vec![Recovery {
                    operator_time_ms,
                    ..recovery
                }]
            })
            .expect_node(
                "an emptied replica votes for a restored one",
                test_replica(|replica| {
                    *replica.has_lost_log
                        && has_voted_in_recovery(replica)
                        && replica.epoch.operator_time_ms > 0
                }),
            ),
    ]
}

/// Whether a restored replica without a write has voted for one with both.
fn follows_newer_backup(replica: &Replica) -> bool {
    has_voted_in_recovery(replica)
        && replica.operator_time_ms == 1
        && (replica.get_last().index, replica.epoch.previous.index) == (1, 3)
}
