//! Old disks with an uncommitted entry or cut, which only terms tell from the history that replaced it.

use super::driver::{
    self, ForkedPosition, announce_term, append, fetch_watermark, propose_transaction,
    raise_sequencer_term, raise_writer_term, request_abort, verify_history,
};
use super::{create_cluster, has_mismatch};
use crate::{HistoryStatus, Sequencer, Source};
use pavane::checker::prelude::*;
use pavane::{Recovery, RecoveryId};
use std::collections::BTreeSet;

pub fn list_scenarios() -> Vec<Scenario> {
    const KEEPS_ENTRY: &str = "a serving sequencer has the entry";

    vec![
        create_forked_writer("forked-writer"),
        // The transaction can bring the length of the log to the sequencer before any report does.
        create_forked_writer("forked-writer-after-refusal")
            .add_setup(Setup::request(
                "writer",
                request_abort::Request { base_cut: 0 },
            ))
            .add_request("client", propose_transaction::Request {}),
        create_forked_sequencer("forked-sequencer")
            .add_node_invariant(KEEPS_ENTRY, |node| {
                find_serving_sequencer(node).is_none_or(has_entry)
            })
            .defer_invariant(KEEPS_ENTRY)
            .expect_node("only the term shows the rollback", |node| {
                has_mismatch(
                    node,
                    "session 1, cut 1 and 0 entries; the data of the sequencer ends",
                )
            }),
        create_forked_watermark(),
        create_announced_term(),
        create_repeated_announcement(),
        create_failover_to_old_disk(),
        create_lost_change(),
        create_replaced_session(),
        create_late_proposal(),
        create_forked_failover(),
        create_lost_vote(),
        create_late_reply(),
        create_accepted_loss_of_term(),
        create_repeated_grant(),
    ]
}

fn find_serving_sequencer<'a>(node: &'a NodeView) -> Option<&'a Sequencer> {
    node.get_role::<Sequencer>()
        .filter(|sequencer| sequencer.is_serving())
}

pub fn has_entry(sequencer: &Sequencer) -> bool {
    sequencer.ledger.end.position > 1
}

pub fn check_positions(
    positions: &mut BTreeSet<u64>,
    observation: &Observation,
) -> Result<(), String> {
    let acknowledged = observation
        .get_response::<append::Request>()
        .map(|(_, position)| position);
    let forked = observation
        .get_event::<ForkedPosition>()
        .map(|event| event.0);
    match acknowledged.or(forked) {
        Some(position) if !positions.insert(position) => {
            Err(format!("two entries have the position {position}"))
        }
        _ => Ok(()),
    }
}

/// The second leader of the writer appends an entry.
fn create_forked_writer(name: &str) -> Scenario {
    create_cluster(name, 1, 1)
        .set_parameter("has_forked_disks", true)
        .add_setup(Setup::request("writer", raise_writer_term::Request {}))
        .allow_restarts("writer", 1, &[Disk::Old])
        .add_monitor("an acknowledged entry is not replaced", check_positions)
        .expect_node("the term shows the rollback", |node| {
            has_mismatch(node, "term 0, but the sequencer has seen its term 1")
        })
}

/// The second leader of the sequencer has given an entry its position.
fn create_forked_sequencer(name: &str) -> Scenario {
    create_cluster(name, 1, 0)
        .add_setup(Setup::request(
            "sequencer",
            raise_sequencer_term::Request {},
        ))
        .add_setup(Setup::request("client", append::Request {}))
        .allow_restarts("sequencer", 1, &[Disk::Intact, Disk::Old])
        .limit_starts("add_forked_cut", 1)
}

/// Both roles return to old disks, so only the client's watermark shows the loss.
fn create_forked_watermark() -> Scenario {
    // An epoch, and whether it has the entry.
    let get_view = |node: &NodeView| match node.get_role::<driver::Client>() {
        Some(client) => Some((
            client.watermark.epoch,
            client.verification?.0 == HistoryStatus::Intact,
        )),
        None => find_serving_sequencer(node)
            .map(|sequencer| (sequencer.recovery_id, has_entry(sequencer))),
    };
    create_forked_sequencer("forked-watermark")
        .add_setup(Setup::request("client", fetch_watermark::Request {}))
        .add_request("client", verify_history::Request {})
        .allow_restarts("writer", 1, &[Disk::Old])
        // A report would give the entry of an old disk a position again.
        .limit_starts("report", 0)
        .add_pair_invariant(
            "a watermark is intact exactly if the sequencer has kept its entry",
            get_view,
            |left: &(RecoveryId, bool), right| left.0 != right.0 || left.1 == right.1,
        )
        .expect_views("the client finds the loss", get_view, |views| {
            views.len() == 2 && views.iter().all(|view| !view.1)
        })
}

/// The second leader of the writer has answered without an entry.
fn create_announcement(name: &str) -> Scenario {
    create_cluster(name, 1, 0)
        .add_setup(Setup::request("writer", raise_writer_term::Request {}))
        .add_setup(Setup::request("writer", announce_term::Request {}))
}

fn create_announced_term() -> Scenario {
    const KEEPS_TERM: &str = "a serving writer has its announced term";
    const ANNOUNCES_TERM: &str = "a writer with a session has announced its term";

    create_announcement("announced-term")
        .add_setup(Setup::start("report_term", "writer"))
        .allow_restarts("writer", 1, &[Disk::Intact, Disk::Old])
        .allow_restarts("sequencer", 1, &[Disk::Intact])
        .add_node_invariant(KEEPS_TERM, |node| {
            node.get_role::<Source>()
                .is_none_or(|source| !source.is_serving() || source.terms.source == 1)
        })
        .defer_invariant(KEEPS_TERM)
        .defer_invariant(ANNOUNCES_TERM)
        .add_node_invariant(ANNOUNCES_TERM, |node| {
            node.get_role::<Source>().is_none_or(|source| {
                !source.has_session() || source.announced_term == source.pending_terms.source
            })
        })
        .expect_node("the old disk is refused", |node| {
            has_mismatch(node, "the sequencer has seen its term 1")
        })
}

/// The writer has made a change without an entry, and makes another.
fn create_lost_change() -> Scenario {
    const KEEPS_CHANGE: &str = "a serving writer has its reported change";

    create_cluster("lost-change", 1, 0)
        .add_setup(Setup::request("writer", driver::count_change::Request {}))
        .add_setup(Setup::start("report_term", "writer"))
        .add_request("writer", driver::count_change::Request {})
        .limit_starts("report_term", 1)
        .allow_restarts("writer", 1, &[Disk::Intact, Disk::Old])
        .allow_restarts("sequencer", 1, &[Disk::Intact])
        .add_node_invariant(KEEPS_CHANGE, |node| {
            node.get_role::<Source>()
                .is_none_or(|source| !source.is_serving() || *source.change_count > 0)
        })
        .defer_invariant(KEEPS_CHANGE)
        .expect_node("the old disk is refused", |node| {
            has_mismatch(node, "changes without an entry")
        })
}

/// The oldest disks repeat a term.
fn create_failover_to_old_disk() -> Scenario {
    const KEEPS_ENTRY: &str = "a serving writer has its acknowledged entry";

    let scenario = create_announcement("failover-to-old-disk");
    allow_writer_failover(scenario, &[Disk::Intact, Disk::Old])
        .add_setup(Setup::start("report_term", "writer"))
        .add_setup(Setup::request("client", append::Request {}))
        .add_request("client", append::Request {})
        .add_node_invariant(KEEPS_ENTRY, |node| {
            (node.get_role::<Source>())
                .is_none_or(|source| !source.is_serving() || source.progress.count > 0)
        })
        .defer_invariant(KEEPS_ENTRY)
        .expect_node("the new leader is refused", |node| {
            has_mismatch(node, "is behind the sequencer")
                && node
                    .get_role::<Source>()
                    .is_some_and(|source| source.needs_comparison)
        })
}

/// The new leader's disk can precede the end of its session.
fn create_replaced_session() -> Scenario {
    allow_writer_failover(
        create_cluster("failover-to-replaced-session", 1, 0),
        &[Disk::Old],
    )
    .allow_restarts("sequencer", 1, &[Disk::Intact])
    .require_progress(&["report_term", "repeat_claim", "repeat_end_sessions"])
    .add_progress_goal(
        "the writer serves, or has the reason why it does not",
        |node| {
            (node.get_role::<Source>())
                .map(|source| source.is_serving() || source.mismatch.is_some())
        },
        |views: &[bool]| !views.contains(&false),
    )
}

/// A restart that keeps the id of the recovery stands for a failover. It takes two reports of a term.
fn allow_writer_failover(scenario: Scenario, disks: &[Disk]) -> Scenario {
    scenario
        .set_parameter("raises_term", true)
        .allow_restarts("writer", 1, disks)
        .map_recoveries("writer", |_, recovery| {
            let id = RecoveryId::hash_parts(&1);
            vec![Recovery { id, ..recovery }]
        })
        .limit_starts("report_term", 3)
}

/// A proposal has the length of the log at its vote, and can arrive after the failover.
fn create_late_proposal() -> Scenario {
    allow_writer_failover(
        create_cluster("proposal-of-lost-history", 1, 1),
        &[Disk::Old],
    )
    .add_request("client", propose_transaction::Request {})
    .add_pair_invariant(
        "the sequencer orders no entry that a serving writer lacks",
        |node| match node.get_role::<Source>() {
            Some(source) => (source.is_serving() && source.progress.count == 0).then_some(false),
            None => {
                let sources = &node.get_role::<Sequencer>()?.ledger.sources;
                (sources.count_values(|record| record.frontier.count > 0) > 0).then_some(true)
            }
        },
        |left: &bool, right| left == right,
    )
}

/// The disk with the replaced entry elects a leader, which repeats the term of the replacement.
fn create_forked_failover() -> Scenario {
    let scenario = create_forked_writer("failover-to-forked-writer")
        .add_setup(Setup::request("writer", announce_term::Request {}))
        .add_setup(Setup::start("report_term", "writer"));
    allow_writer_failover(scenario, &[Disk::Old])
}

/// The client has the index of an entry that the sequencer never hears of.
fn create_late_reply() -> Scenario {
    const UNIQUE_POSITIONS: &str = "no position is acknowledged twice";

    allow_writer_failover(create_cluster("reply-of-lost-history", 1, 2), &[Disk::Old])
        .add_monitor(UNIQUE_POSITIONS, check_positions)
        .allow_unexercised(UNIQUE_POSITIONS)
}

/// The sequencer has the vote for a part that the new leader lacks.
fn create_lost_vote() -> Scenario {
    allow_writer_failover(create_cluster("vote-of-lost-part", 1, 0), &[Disk::Intact])
        .add_setup(Setup::request("client", driver::cast_votes::Request {}))
        .add_node_invariant("a confirmed leader has the part of each vote", |node| {
            node.get_role::<Sequencer>().is_none_or(|sequencer| {
                sequencer.sessions.get_highest_term() == 0
                    || sequencer.partial_votes == Default::default()
            })
        })
        .expect_node("the new leader serves", |node| {
            (node.get_role::<Source>()).is_some_and(|source| source.confirmed_term == 1)
        })
}

/// Reports are lost, and the answer to one leader can reach the next.
fn create_repeated_announcement() -> Scenario {
    // The term of the writer, and whether a report of it is due.
    let get_view = |node: &NodeView| match node.get_role::<Source>() {
        Some(source) => Some((source.announced_term, source.term_timer.is_set())),
        None => Some((
            node.get_role::<Sequencer>()?.sessions.get_highest_term(),
            false,
        )),
    };
    create_announcement("repeated-announcement")
        .add_request("writer", raise_writer_term::Request {})
        .add_request("writer", announce_term::Request {})
        .limit_starts("report_term", 2)
        .allow_losses(2)
        .require_progress(&["report_term"])
        .add_progress_goal(
            "the sequencer stores the term, and the reports end",
            get_view,
            |views| views[0] == views[1],
        )
}

/// The emptied sequencer has a lower term than its writer has seen. The writer can restart before its grant.
fn create_accepted_loss_of_term() -> Scenario {
    create_cluster("accepted-loss-of-term", 1, 0)
        .add_setup(Setup::request(
            "sequencer",
            raise_sequencer_term::Request {},
        ))
        .add_setup(Setup::request("client", append::Request {}))
        .allow_restarts("sequencer", 1, &[Disk::Empty])
        .allow_restarts("writer", 2, &[Disk::Intact])
        .map_recoveries("sequencer", |restart_count, recovery| {
            vec![Recovery {
                accepts_loss: restart_count > 0,
                operator_time_ms: restart_count.into(),
                restore_time_ms: restart_count.into(),
                ..recovery
            }]
        })
        .add_node_invariant("an accepted loss is not refused", |node| {
            !has_mismatch(node, "")
        })
        .expect_node("the writer takes the lower term", |node| {
            node.get_role::<Source>().is_some_and(|source| {
                source.session.restore_time_ms > 0 && source.terms.sequencer == 0
            })
        })
}

/// A late `end_sessions` of the first recovery makes the writer claim the session of the second again.
fn create_repeated_grant() -> Scenario {
    // An epoch and a cut, and the count of their watermark.
    let get_view = |node: &NodeView| {
        let (watermark, cut) = match node.get_role::<Source>() {
            Some(source) => (source.get_watermark(), source.get_received_cut()),
            None => find_serving_sequencer(node)
                .map(|role| (role.get_watermark(), role.ledger.cut_number))?,
        };
        Some(((watermark.epoch, cut), watermark.count))
    };
    create_cluster("repeated-grant", 1, 0)
        .add_request("writer", request_abort::Request { base_cut: 0 })
        .add_request("sequencer", raise_sequencer_term::Request {})
        .allow_restarts("sequencer", 2, &[Disk::Intact])
        .add_pair_invariant(
            "a source keeps the term of its last cut",
            get_view,
            |left: &((RecoveryId, u64), u64), right| left.0 != right.0 || left.1 == right.1,
        )
}
