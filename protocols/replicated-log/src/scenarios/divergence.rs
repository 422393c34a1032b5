//! Disks that are older or newer than the history of their group, although their nodes cannot tell.

use super::bounds::{Bounds, KIND, NONE, create_scenario};
use super::lost_disks::has_diverged;
use super::operator::{compact_log, create_lossy_scenario, create_write, restore_disks};
use crate::replica::VotingStatus;
use crate::{EntryId, Replica};
use pavane::checker::prelude::*;
use pavane::{Member, MemberMap, Recovery, RecoveryId};

/// Each start is later than the previous one, so that two histories share no term.
fn advance_clock(restart_count: u64, recovery: Recovery) -> Recovery {
    Recovery {
        start_time_ms: 10 * restart_count,
        ..recovery
    }
}

/// Whether a replica that has accepted an append of an epoch has only entries of that epoch's history.
fn is_in_history_of_epoch(node: &NodeView) -> bool {
    node.get_role::<Replica>().is_none_or(|replica| {
        let (last, epoch) = (replica.get_last(), replica.epoch);
        last.term >= epoch.term || last <= epoch.previous
    })
}

/// Both replicas return to old disks and recover, and then one returns to a newer disk.
fn allow_returning_disk(scenario: Scenario) -> Scenario {
    scenario
        .allow_restarts_per_node(KIND, 2, &[Disk::Old])
        .map_recoveries(KIND, |restart_count, recovery| {
            vec![advance_clock(restart_count.into(), recovery)]
        })
}

fn create_one_write(name: &str, size: usize) -> Scenario {
    create_lossy_scenario(name, size).add_setup(Setup::request(KIND, create_write(0)))
}

/// The announcements that a leader has stored, or the end of the entries of a replica that has voted in a recovery.
type AnnouncementView = (MemberMap<EntryId>, Option<(Member, EntryId)>);

fn get_announcement_view(node: &NodeView) -> Option<AnnouncementView> {
    let replica = node
        .get_role::<Replica>()
        .filter(|replica| *replica.term > 1)?;
    match replica.voting_status {
        _ if replica.is_elected => Some(((*replica.stored_commits).clone(), None)),
        VotingStatus::Admitted(_) if replica.get_last().index > 0 => Some((
            MemberMap::new(),
            Some((node.get_member(), replica.get_last())),
        )),
        _ => None,
    }
}

fn count_outdated_voters(views: &[AnnouncementView]) -> usize {
    let is_outdated = |&(member, last): &(Member, EntryId)| {
        views
            .iter()
            .any(|(commits, _)| commits.get(member) > Some(&last))
    };
    views
        .iter()
        .filter_map(|view| view.1)
        .filter(is_outdated)
        .count()
}

/// After the setup, each replica has announced the commit of a write to the others.
fn create_announced_write(name: &str) -> Scenario {
    let scenario = create_one_write(name, 3).add_setup(Setup::start("send_heartbeat", KIND));
    (0..3).fold(scenario, |scenario, index| {
        scenario.add_setup(Setup::start("announce_commit", Target::node(KIND, index)))
    })
}

/// A replica returns to a snapshot with its restart proof, and may elect one that lacks the write. Commits are then lost.
fn create_resumed_snapshot(name: &str) -> Scenario {
    create_lossy_scenario(name, 3)
        .add_request(KIND, create_write(0))
        .set_parameter("use_pre_vote", false)
        .allow_restarts(KIND, 1, &[Disk::Old])
        .map_recoveries(KIND, |_, recovery| {
            let continuity_id = Some(RecoveryId::default());
            vec![Recovery {
                continuity_id,
                has_lost_disk: false,
                ..recovery
            }]
        })
        .limit_starts("recover", 0)
        .limit_starts("elect", 1)
        .limit_starts("send_heartbeat", 1)
        .limit_starts("report_divergence", 1)
}

fn is_stopped(node: &NodeView) -> bool {
    (node.get_role::<Replica>()).is_some_and(|replica| replica.lost_commit.is_some())
}

#[rustfmt::skip]
pub fn list_scenarios() -> Vec<Scenario> {
    vec![
        create_resumed_snapshot("resumed-snapshot").expect_node("a diverged replica stops another", is_stopped),
        allow_returning_disk(create_one_write("one-entry-ahead", 2))
            .limit_starts("send_heartbeat", 1)
            .add_node_invariant("a follower is in the history of its epoch", is_in_history_of_epoch)
            .expect_node("a replica keeps its entry", has_diverged),
        // A replica votes in a recovery, returns to a disk without that vote, and stores a late entry of the deposed leader.
        create_scenario("old-disk-during-recovery", 3, Bounds { recoveries: 1, writes: 1, restarts: 1, disks: &[Disk::Old], ..NONE })
            .add_node_invariant("no log diverges", |node| !has_diverged(node)),
        allow_returning_disk(create_lossy_scenario("one-entry-ahead-of-two-recoveries", 2))
            .add_request(KIND, create_write(0))
            .limit_restarts(2)
            .set_suite(Suite::Nightly)
            .limit_starts("recover", 2)
            .limit_starts("catch_up", 1)
            .expect_node("a chunk shows the divergence", |node| {
                has_diverged(node) && node.get_role::<Replica>().is_some_and(|replica| {
                    replica.epoch.previous.term > 1 && replica.get_last() == EntryId { term: 1, index: 2 }
                })
            }),
        allow_returning_disk(compact_log(create_lossy_scenario("compacted-newer-disk", 2)))
            .add_node_invariant("a follower is in the history of its epoch", is_in_history_of_epoch)
            .expect_node("a replica keeps its log", has_diverged),
        create_one_write("accepted-old-disks", 2)
            .add_setup(Setup::request(KIND, create_write(1)))
            .allow_restarts_per_node(KIND, 2, &[Disk::Old])
            .map_recoveries(KIND, |restart_count, recovery| {
                vec![Recovery { accepts_loss: restart_count > 0, ..advance_clock(restart_count.into(), recovery) }]
            })
            .add_node_invariant("a follower is in the history of its epoch", is_in_history_of_epoch)
            .expect_node("a replica discards its newer log", |node| {
                node.get_role::<Replica>().is_some_and(|replica| !replica.log.get_range().is_empty() && replica.get_last().index == 0)
            }),
        restore_disks(create_announced_write("older-backup"), &[Disk::Old])
            .add_global_invariant("no older backup votes", get_announcement_view, |views| count_outdated_voters(views) == 0),
        create_announced_write("rolled-back-majority")
            .allow_restarts_per_node(KIND, 1, &[Disk::Old])
            .add_global_invariant("no majority of older disks votes", get_announcement_view, |views| count_outdated_voters(views) <= 1)
            .expect_node("an announcement outlasts a restart", |node| {
                node.get_role::<Replica>().is_some_and(|replica| !replica.is_voting() && !replica.stored_commits.is_empty())
            })
            .expect_views("one older disk votes", get_announcement_view, |views| count_outdated_voters(views) == 1),
        restore_disks(create_lossy_scenario("backup-during-announcements", 2), &[Disk::Intact])
            .add_request(KIND, create_write(0))
            .limit_starts("send_heartbeat", 1)
            .limit_starts("announce_commit", 2)
            .add_pair_invariant(
                "a current disk has each entry that its replica has announced",
                |node| {
                    let replica = node.get_role::<Replica>()?;
                    Some((node.get_member(), replica.get_last(), (*replica.stored_commits).clone()))
                },
                |(member, last, _), (_, _, commits)| commits.get(*member) <= Some(last),
            )
            .expect_node("a replica stores the announcement of the write", |node| {
                node.get_role::<Replica>().is_some_and(|replica| replica.stored_commits.count_values(|commit| commit.index == 2) > 0)
            }),
        create_lossy_scenario("one-wrong-clock", 3)
            .allow_restarts(KIND, 1, &[Disk::Empty])
            .map_recoveries(KIND, |restart_count, recovery| {
                let time_ms = 1000 * u64::from(restart_count);
                vec![Recovery { start_time_ms: time_ms.max(1), restore_time_ms: time_ms, ..recovery }]
            })
            .add_node_invariant("one clock raises no time of an epoch", |node| {
                node.get_role::<Replica>().is_none_or(|replica| replica.epoch.start_time_ms.max(replica.epoch.restore_time_ms) <= 1)
            })
            .expect_node("the emptied replica votes in a recovery", |node| {
                node.get_role::<Replica>().is_some_and(|replica| replica.epoch.restore_time_ms > 0)
            }),
    ]
}
