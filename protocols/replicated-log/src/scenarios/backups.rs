//! Backups of one instant, at which a write is in progress.

use super::bounds::{Bounds, KIND, NONE};
use super::lost_disks::create_lost_majority;
use crate::{Elected, Replica};
use pavane::Recovery;
use pavane::checker::prelude::*;

const WRITE_INDEX: u64 = 2;

/// Each replica restarts on its backup, or without one. The first recovery may only drop the write.
fn create_restore(name: &str, size: usize, disks: &'static [Disk]) -> Scenario {
    let bounds = Bounds {
        recoveries: 1,
        writes: 1,
        can_all_restart: true,
        disks,
        ..NONE
    };
    create_lost_majority(name, size, bounds)
        .limit_starts("recover", 2)
        .map_recoveries(KIND, |restart_count, recovery| {
            let operator_time_ms = u64::from(restart_count > 0 && !recovery.has_lost_disk);
            vec![Recovery {
                operator_time_ms,
                ..recovery
            }]
        })
        .add_node_invariant("a backup keeps the entry of the bootstrap", |node| {
            node.get_role::<Replica>()
                .is_none_or(|replica| replica.operator_time_ms == 0 || replica.get_last().index > 0)
        })
        .add_global_invariant(
            "a restore keeps no write that the backups show to be uncommitted",
            |node| {
                let replica = node.get_role::<Replica>()?;
                let epoch = replica.epoch;
                (replica.operator_time_ms > 0
                    && epoch.operator_time_ms > 0
                    && epoch.previous.term == 1)
                    .then(|| {
                        epoch.previous.index == WRITE_INDEX
                            && replica.get_last().index < WRITE_INDEX
                    })
            },
            move |views: &[bool]| {
                2 * views.iter().filter(|&&lacks_write| lacks_write).count() < size
            },
        )
        .expect_event("a recovery keeps the write", |event: &Elected| {
            (event.last.term, event.last.index) == (1, WRITE_INDEX)
        })
}

pub fn list_scenarios() -> Vec<Scenario> {
    vec![
        create_restore("backup-during-write", 2, &[Disk::Intact, Disk::Empty]),
        // The loss of a committed write would take three recoveries, but an announcement shows its first drop.
        create_restore("backup-during-write", 3, &[Disk::Intact])
            .limit_starts("recover", 1)
            .limit_starts("send_heartbeat", 1)
            .limit_starts("announce_commit", 1)
            .add_pair_invariant(
                "no replica drops an announced commit",
                |node| {
                    let replica = node.get_role::<Replica>()?;
                    Some((
                        node.get_member(),
                        replica.get_last(),
                        (*replica.stored_commits).clone(),
                    ))
                },
                |(member, last, _), (_, _, commits)| commits.get(*member) <= Some(last),
            ),
        create_restore("missing-backup", 3, &[Disk::Intact, Disk::Empty]).set_suite(Suite::Nightly),
    ]
}
