//! Roles whose histories agree must serve, and say so.

use super::{create_cluster, create_scenario};
use crate::{Sequencer, Source, Subscriber};
use pavane::checker::prelude::*;

fn is_serving(node: &NodeView) -> Option<bool> {
    let sequencer = node.get_role().map(Sequencer::is_serving);
    sequencer.or(node.get_role().map(Source::has_session))
}

/// Returns whether `node` issues versions above those of a lost history, if it must.
fn has_raised_versions(node: &NodeView) -> Option<bool> {
    match node.get_role::<Sequencer>() {
        Some(sequencer) => (sequencer.accepts_loss && sequencer.is_serving())
            .then_some(sequencer.sessions.version_offset > 0),
        None => node
            .get_role()
            .filter(|source: &&Source| source.session.restore_time_ms > 0)
            .map(|source| source.get_version_floor() > 0),
    }
}

pub fn list_scenarios() -> Vec<Scenario> {
    let create_restart = |name, kind_name| {
        create_cluster(name, 2, 0)
            .allow_restarts(kind_name, 1, &[Disk::Intact])
            .allow_losses(1)
            .require_progress(&["repeat_claim", "repeat_end_sessions"])
            .add_progress_goal("every role serves", is_serving, |views| {
                !views.contains(&false)
            })
    };
    vec![
        create_restart("session-after-writer-restart", "writer"),
        create_restart("sessions-after-sequencer-restart", "sequencer"),
        // The grant of the first recovery can arrive after a claim has reached the second.
        create_cluster("late-grant", 1, 0)
            .allow_restarts("sequencer", 2, &[Disk::Intact])
            .limit_starts("repeat_claim", 1)
            .limit_timeouts(1)
            .require_progress(&["repeat_claim", "repeat_end_sessions"])
            .add_progress_goal(
                "the session belongs to the sequencer's recovery",
                |node| match node.get_role::<Source>() {
                    Some(source) => Some(source.session.sequencer_recovery),
                    None => Some(node.get_role::<Sequencer>()?.recovery_id),
                },
                |ids| ids[0] == ids[1],
            ),
        create_cluster("versions-after-loss", 1, 1)
            .allow_restarts("sequencer", 1, &[Disk::Empty])
            .limit_starts("accept_loss", 1)
            .add_node_invariant("versions do not repeat after a loss", |node| {
                has_raised_versions(node) != Some(false)
            })
            .expect_views(
                "both roles raise their versions",
                has_raised_versions,
                |views| views.len() == 2,
            ),
        create_cluster("versions-after-recovery", 1, 0)
            .allow_restarts("sequencer", 1, &[Disk::Intact])
            .map_recoveries("sequencer", |restart_count, recovery| {
                vec![pavane::Recovery {
                    start_time_ms: 1 + u64::from(restart_count),
                    restore_time_ms: 1,
                    ..recovery
                }]
            })
            .add_node_invariant(
                "each recovery after a restore raises the versions",
                |node| {
                    let sequencer = node
                        .get_role::<Sequencer>()
                        .filter(|role| role.is_serving());
                    sequencer.is_none_or(|role| {
                        (role.sessions.version_offset > crate::session::compute_version_floor(1, 1))
                            == (role.start_time_ms > 1)
                    })
                },
            )
            .expect_node("the writer raises its versions", |node| {
                node.get_role::<Source>()
                    .is_some_and(|source| source.get_version_floor() > 0)
            }),
        create_cluster("healthy-probe", 3, 0)
            .limit_starts("probe", 1)
            .add_node_invariant("a healthy cluster is not refused", |node| {
                !node.get_role().is_some_and(Subscriber::may_refuse)
            })
            .expect_node("the client reports no problem", |node| {
                node.get_role::<Subscriber>().is_some_and(|subscriber| {
                    subscriber.is_healthy && subscriber.probe_problem.is_none()
                })
            }),
        create_scenario("acknowledged-slices", 1, 2).expect_node(
            "the sequencer drops an applied slice",
            |node| {
                node.get_role::<Sequencer>().is_some_and(|sequencer| {
                    let sources = &sequencer.ledger.sources;
                    sources.count_values(|record| (record.slices.len() as u64) < record.last_cut)
                        > 0
                })
            },
        ),
    ]
}
