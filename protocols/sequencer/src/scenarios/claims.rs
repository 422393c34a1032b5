//! Which claims open a session, and what the roles keep across it.

use super::driver::{self, append, commit_transaction, verify_history};
use super::{create_cluster, has_mismatch};
use crate::{HistoryStatus, Sequencer, Source, Subscriber};
use pavane::Recovery;
use pavane::checker::prelude::*;

fn test_serving_sequencer(predicate: fn(&Sequencer) -> bool) -> impl Fn(&NodeView) -> bool {
    move |node| {
        node.get_role::<Sequencer>()
            .is_none_or(|sequencer| !sequencer.is_serving() || predicate(sequencer))
    }
}

fn create_one_entry(name: &str) -> Scenario {
    create_cluster(name, 1, 0).add_setup(Setup::request("client", append::Request {}))
}

fn has_valid_watermark(source: &Source) -> bool {
    let watermark = source.get_watermark();
    match source.is_serving() {
        true => {
            (watermark.epoch, watermark.count)
                == (source.session.sequencer_recovery, source.get_received_cut())
        }
        false => watermark.is_none(),
    }
}

fn has_accepted_loss(node: &NodeView) -> bool {
    node.get_role::<Source>()
        .is_some_and(|source| source.session.restore_time_ms > 0)
}

/// The clock of the sequencer advances at its first restart, and is set back at its second.
fn create_clock_step() -> Scenario {
    const START_TIMES_MS: [u64; 3] = [5, 9, 3];

    create_cluster("versions-after-clock-step", 1, 0)
        .allow_restarts("sequencer", 2, &[Disk::Intact])
        .map_recoveries("sequencer", |restart_count, recovery| {
            let start_time_ms = START_TIMES_MS[restart_count as usize];
            let restore_time_ms = if restart_count == 0 { 2 } else { 0 };
            vec![Recovery {
                start_time_ms,
                restore_time_ms,
                ..recovery
            }]
        })
        .add_node_invariant(
            "versions exceed the floor of the documented rates",
            test_serving_sequencer(|sequencer| {
                let sessions = &sequencer.sessions;
                let floors = [2 * 2048 + 3 * 256, 2 * 2048 + 7 * 256];
                floors[usize::from(sequencer.start_time_ms == 9)..]
                    .contains(&sessions.version_offset)
            }),
        )
        .add_node_invariant("the floor of a source never falls", |node| {
            node.get_role::<Source>().is_none_or(|source| {
                !source.is_serving() || source.get_version_floor() >= 2 * 2048 + 3 * 256
            })
        })
        .expect_node("a source opens its third session", |node| {
            node.get_role::<Source>()
                .is_some_and(|source| source.session.number == 3)
        })
}

/// The client then verifies its watermark.
fn require_intact_history(scenario: Scenario) -> Scenario {
    scenario
        .add_request("client", verify_history::Request {})
        .add_node_invariant("the watermark is intact", |node| {
            let verification = node
                .get_role::<driver::Client>()
                .and_then(|client| client.verification);
            verification.is_none_or(|(status, _)| status == HistoryStatus::Intact)
        })
}

/// The emptied sequencer starts after `accept-loss`.
fn create_accepted_start() -> Scenario {
    create_one_entry("start-after-acceptance")
        .allow_restarts("sequencer", 1, &[Disk::Empty])
        .map_recoveries("sequencer", |restart_count, recovery| {
            let time_ms = restart_count.into();
            vec![Recovery {
                accepts_loss: restart_count > 0,
                operator_time_ms: time_ms,
                restore_time_ms: time_ms,
                ..recovery
            }]
        })
        .add_node_invariant(
            "the log is trimmed to its end",
            test_serving_sequencer(|sequencer| {
                !sequencer.accepts_loss || sequencer.get_snapshot().first_position == 2
            }),
        )
        .add_node_invariant("the number of the session rises", |node| {
            !has_accepted_loss(node)
                || node
                    .get_role::<Source>()
                    .is_some_and(|source| source.session.number == 2)
        })
        .expect_node("the writer records the acceptance", has_accepted_loss)
}

/// The restored disk of the writer has a second entry, which was not committed.
fn create_unproven_entry() -> Scenario {
    fn test_writer(predicate: fn(&driver::Writer) -> bool) -> impl Fn(&NodeView) -> bool {
        move |node| node.get_role().is_none_or(predicate)
    }

    create_one_entry("unproven-entry")
        .set_parameter("has_forked_disks", true)
        .set_parameter("renumbers_entries", true)
        .allow_restarts("writer", 1, &[Disk::Intact])
        .allow_restarts("sequencer", 1, &[Disk::Intact])
        .limit_starts("accept_loss", 1)
        .add_node_invariant(
            "the acknowledged entry keeps its version",
            test_writer(|writer| *writer.source.unproven_index != Some(0)),
        )
        .add_node_invariant(
            "no client can see an entry whose version will change",
            test_writer(|driver::Writer { source, .. }| {
                !source.has_unproven_entry()
                    || !source.is_serving() && source.get_covered_count() <= 1
            }),
        )
        .expect_node("the entry gets a new version and a position", |node| {
            node.get_role::<driver::Writer>().is_some_and(|writer| {
                (*writer.renumbered_count, writer.source.get_covered_count()) == (1, 2)
            })
        })
}

/// The client keeps running, so it may acknowledge its entry with the first version.
fn create_pending_append(name: &str) -> Scenario {
    create_cluster(name, 1, 0)
        .set_parameter("renumbers_entries", true)
        .add_request("client", append::Request {})
        .allow_restarts("sequencer", 1, &[Disk::Intact])
        .add_node_invariant("the pending entry keeps its version", |node| {
            node.get_role::<Source>()
                .is_none_or(|source| !source.has_unproven_entry())
        })
        .expect_node("restore_time_ms of the writer rises", has_accepted_loss)
}

/// The sequencer restarts on a copy of its disk, without an operator's command.
fn create_copied_sequencer() -> Scenario {
    create_pending_append("append-across-copy")
        .allow_restarts("writer", 1, &[Disk::Intact])
        .map_recoveries("sequencer", |restart_count, recovery| {
            vec![Recovery {
                restore_time_ms: restart_count.into(),
                ..recovery
            }]
        })
}

pub fn list_scenarios() -> Vec<Scenario> {
    const KEEPS_TRANSACTION: &str = "the log continues after the transaction";

    vec![
        create_clock_step(),
        create_accepted_start(),
        create_unproven_entry(),
        create_copied_sequencer(),
        create_pending_append("append-across-acceptance").limit_starts("accept_loss", 1),
        require_intact_history(create_one_entry("watermark-of-earlier-epoch"))
            .add_setup(Setup::request("client", verify_history::Request {}))
            .allow_restarts("sequencer", 2, &[Disk::Intact]),
        require_intact_history(create_one_entry("new-client-after-loss"))
            .allow_restarts("writer", 1, &[Disk::Empty])
            .allow_restarts("sequencer", 1, &[Disk::Intact])
            .limit_starts("accept_loss", 1),
        // The second restart can precede the write of the first one's grant.
        create_one_entry("unstored-grant")
            .allow_restarts("writer", 2, &[Disk::Intact])
            .add_node_invariant("intact disks are never refused", |node| !has_mismatch(node, ""))
            .add_node_invariant("exactly a serving source has a watermark", |node| {
                node.get_role().is_none_or(has_valid_watermark)
            }),
        // The writer loses an unreported entry, appends another, and returns to the disk with the first.
        create_cluster("replaced-entry", 1, 2)
            .allow_restarts("writer", 2, &[Disk::Old])
            .set_engine(Engine::Decoupled)
            .expect_node("equal counts of two sessions are refused", |node| {
                has_mismatch(node, "session 1, cut 0 and 1 entries; the sequencer recorded session 2, cut 1 and 1 entries")
            }),
        create_cluster("dropped-slice", 1, 1)
            .allow_restarts("writer", 1, &[Disk::Old])
            .add_request("writer", super::driver::drop_entries::Request { position: 2 })
            .expect_node("a writer that lacks a dropped slice is refused", |node| {
                has_mismatch(node, "session 1, cut 0 and 1 entries; the sequencer recorded session 1, cut 1 and 1 entries")
            }),
        create_one_entry("emptied-writer")
            .allow_restarts("writer", 1, &[Disk::Empty])
            .allow_restarts("sequencer", 1, &[Disk::Intact])
            .add_node_invariant("the loss of a source does not stop the sequencer", |node| {
                node.get_role::<Sequencer>().is_none_or(|sequencer| sequencer.mismatch.is_none())
            })
            .expect_node("the writer is refused", |node| has_mismatch(node, "is behind the sequencer")),
        create_one_entry("refused-requests")
            .allow_restarts("writer", 1, &[Disk::Empty])
            .limit_starts("probe", 1)
            .expect_node("the client refuses requests", |node| node.get_role().is_some_and(Subscriber::may_refuse)),
        create_one_entry("acceptance-without-loss")
            .allow_restarts("sequencer", 1, &[Disk::Intact])
            .limit_starts("accept_loss", 1)
            .add_node_invariant(
                "the log is not trimmed",
                test_serving_sequencer(|sequencer| sequencer.ledger.get_first_position() == 1),
            )
            .expect_node("the writer records the acceptance", has_accepted_loss),
        create_cluster("accepted-loss-of-transaction", 1, 0)
            .add_setup(Setup::request("client", commit_transaction::Request {}))
            .allow_restarts("writer", 1, &[Disk::Intact])
            .allow_restarts("sequencer", 1, &[Disk::Empty])
            .limit_starts("accept_loss", 1)
            .add_node_invariant(
                KEEPS_TRANSACTION,
                test_serving_sequencer(|sequencer| {
                    let snapshot = sequencer.get_snapshot();
                    snapshot.next_position == 2
                        && snapshot.frontiers.count_values(|frontier| (frontier.transaction_position, frontier.end_position) == (1, 2)) == 1
                }),
            )
            .defer_invariant(KEEPS_TRANSACTION)
            .expect_node("the writer records the acceptance", has_accepted_loss),
    ]
}
