//! The bounds of the global log, as subscribers see them.

use super::create_cluster;
use super::driver::{append, drop_entries, verify_first_position};
use crate::{Origin, Subscriber};
use pavane::checker::prelude::*;

/// Each entry has one byte, so the source must retain only the last of three. It drops the others later.
fn create_log_start() -> Scenario {
    const NEVER_FALLS: &str = "the report of a restarted source does not lower the start";

    let verify = |expected| Setup::request("client", verify_first_position::Request { expected });
    let drop_before = |position| Setup::request("writer", drop_entries::Request { position });
    let appends = [(); 3].map(|()| Setup::request("client", append::Request {}));
    let steps = [
        verify(1),
        drop_before(2),
        verify(2),
        drop_before(4),
        verify(3),
    ];
    (appends.into_iter().chain(steps))
        .fold(create_cluster("log-start", 1, 1), Scenario::add_setup)
        .set_parameter("min_retained_bytes", 1)
        .allow_restarts("writer", 1, &[Disk::Intact])
        .add_node_invariant(NEVER_FALLS, |node| {
            node.get_role::<crate::Sequencer>()
                .is_none_or(|sequencer| sequencer.get_snapshot().first_position >= 3)
        })
        .defer_invariant(NEVER_FALLS)
}

pub fn list_scenarios() -> Vec<Scenario> {
    vec![
        create_log_start(),
        create_cluster("reordered-notices", 1, 2)
            // Every session then has the default id.
            .set_parameter("trusts_disks", true)
            .add_node_invariant("a subscriber counts an entry for each cut", |node| {
                node.get_role::<Subscriber>().is_none_or(|subscriber| {
                    let lagging_sources = subscriber.runs.select_members(|source, _| {
                        subscriber.get_covered_count(source, Origin::default())
                            < subscriber.cut_number
                    });
                    lagging_sources.is_empty()
                })
            })
            .add_node_invariant("an entry after the last run has no position", |node| {
                node.get_role::<Subscriber>().is_none_or(|subscriber| {
                    let sources = subscriber.runs.select_members(|source, _| {
                        let index = subscriber.get_covered_count(source, Origin::default());
                        subscriber
                            .find_position(source, Origin::default(), index)
                            .is_some()
                    });
                    sources.is_empty()
                })
            })
            .expect_node("a subscriber receives the second cut", |node| {
                node.get_role::<Subscriber>()
                    .is_some_and(|subscriber| subscriber.cut_number == 2)
            }),
    ]
}
