//! A backup reads the log of a replica while writes compact it, and a restore imports what it has read.

use super::bounds::{Bounds, KIND, NONE, create_scenario, create_write};
use super::configure_log;
use crate::protocol::{
    export_backup_entries, hold_for_backup, import_backup_entries, pin_backup_entries,
    renew_backup_pin,
};
use crate::register::nodes;
use crate::replica::{BackupChunk, RestoreStage, VotingStatus};
use crate::{EntryId, Replica};
use pavane::Recovery;
use pavane::checker::prelude::*;

const BACKUP_ID: u64 = 1;

/// The chunk must reach from a checkpoint, or from the start of the log, to the held entry.
fn verify_chunk((): &mut (), observation: &Observation) -> Result<(), String> {
    let Some((request, (end_index, chunk))) =
        observation.get_response::<export_backup_entries::Request>()
    else {
        return Ok(());
    };
    let (rebuild_base, (_, previous_index), entries): BackupChunk =
        pavane::decode(&chunk).map_err(|error| error.to_string())?;
    let is_complete = rebuild_base.is_some()
        && end_index == request.last.1
        && previous_index + entries.len() as u64 == end_index;
    match is_complete {
        true => Ok(()),
        false => Err(format!(
            "{} entries after index {previous_index} do not end at {:?}",
            entries.len(),
            request.last
        )),
    }
}

/// One replica leads, so all requests reach the same log. They renew the pin once for each of `release_flags`.
fn create_export(name: &str, release_flags: &[bool]) -> Scenario {
    let hold = hold_for_backup::Request {
        hold_id: 1,
        timeout_ms: 100,
    };
    let backup_id = BACKUP_ID;
    let pinned = Client::new().send(KIND, pin_backup_entries::Request { backup_id });
    let backup = (release_flags.iter())
        .fold(pinned, |client, &is_released| {
            client.send(
                KIND,
                renew_backup_pin::Request {
                    backup_id,
                    is_released,
                },
            )
        })
        .send(KIND, hold)
        .send_after::<hold_for_backup::Request, _>(KIND, |last| {
            Some(export_backup_entries::Request {
                backup_id: BACKUP_ID,
                last: *last?,
                previous_index: None,
            })
        });
    create_scenario(name, 1, Bounds { writes: 4, ..NONE })
        .set_engine(Engine::Stateful)
        .set_parameter("checkpoint_bytes", 1)
        .set_parameter("checkpoint_chunk_bytes", 1)
        .add_setup(Setup::request(KIND, create_write(1, 9)))
        .add_client(backup)
        .limit_starts("expire_hold", 1)
        .add_monitor("a chunk has every entry up to the held one", verify_chunk)
}

/// A chunk that does not continue the log is refused, and the next one replaces the log.
fn create_import() -> Scenario {
    const LAST: EntryId = EntryId { term: 3, index: 8 };
    let create_request = |rebuild_base, previous_index| {
        let chunk: BackupChunk = (rebuild_base, (LAST.term, previous_index), Vec::new());
        import_backup_entries::Request {
            chunk: pavane::encode(&chunk),
        }
    };
    let client = Client::new()
        .send(KIND, create_request(Some(0), LAST.index))
        .send(KIND, create_request(None, LAST.index + 1));
    configure_log(Scenario::new("import"))
        .add_nodes(nodes::replica(), 1)
        .add_client(client)
        .add_monitor(
            "only a chunk that continues the log is imported",
            move |(): &mut (), observation: &Observation| match observation
                .get_response::<import_backup_entries::Request>(
            ) {
                Some((request, ()))
                    if request.chunk == create_request(None, LAST.index + 1).chunk =>
                {
                    Err("the log has a gap".into())
                }
                _ => Ok(()),
            },
        )
        .expect_node("the log ends with the chunk", |node| {
            (node.get_role::<Replica>()).is_some_and(|replica| replica.get_last() == LAST)
        })
}

/// Both replicas have imported a backup. One starts empty after the restore, and later returns to the disk with that import.
fn create_late_import() -> Scenario {
    const LAST: EntryId = EntryId { term: 1, index: 1 };
    const RESTORE_TIME_MS: u64 = 10;
    let chunk: BackupChunk = (Some(0), (0, 0), vec![(LAST.term, Default::default())]);
    let request = import_backup_entries::Request {
        chunk: pavane::encode(&chunk),
    };
    configure_log(Scenario::new("late-import"))
        .add_nodes(nodes::replica(), 2)
        .add_setup(Setup::request(Target::node(KIND, 0), request.clone()))
        .add_setup(Setup::request(Target::node(KIND, 1), request))
        .allow_restarts_per_node(KIND, 2, &[Disk::Old, Disk::Empty])
        .limit_restarts(3)
        .map_recoveries(KIND, |restart_count, recovery| {
            let operator_time_ms = RESTORE_TIME_MS * u64::from(restart_count > 0);
            vec![Recovery { operator_time_ms, has_lost_disk: false, ..recovery }]
        })
        .limit_starts("recover", 2)
        .limit_starts("catch_up", 0)
        .limit_starts("rejoin", 0)
        .set_engine(Engine::Decoupled)
        .set_suite(Suite::Nightly)
        .expect_node("the imported disk votes in a recovery of a replica that has served", |node| {
            node.get_role::<Replica>().is_some_and(|replica| {
                matches!(replica.voting_status, VotingStatus::Admitted(first) if first.index == LAST.index + 2)
                    && replica.get_last() == LAST
                    && replica.operator_time_ms == RESTORE_TIME_MS
                    && replica.get_restore_stage() == RestoreStage::Ended
                    && replica.last_restore.is_some()
                    && replica.epoch.term == 0
                    && !*replica.has_lost_log
            })
        })
}

pub fn list_scenarios() -> Vec<Scenario> {
    vec![
        create_export("export", &[false]).add_monitor(
            "a pinned export is not refused",
            |(): &mut (), observation: &Observation| match observation
                .get_refusal::<export_backup_entries::Request>()
            {
                Some((_, refusal)) => Err(refusal.message.to_string()),
                None => Ok(()),
            },
        ),
        create_export("export-with-expired-pin", &[])
            .limit_starts("expire_pin", 1)
            .expect_refusal(
                "the export fails",
                |_: &export_backup_entries::Request, _| true,
            ),
        create_export("export-with-released-pin", &[true, false])
            .add_monitor(
                "a released pin is not renewed",
                |(): &mut (), observation: &Observation| match observation
                    .get_response::<export_backup_entries::Request>(
                ) {
                    Some(_) => Err("the export has found a pin".into()),
                    None => Ok(()),
                },
            )
            .expect_refusal(
                "the export fails",
                |_: &export_backup_entries::Request, _| true,
            ),
        create_import(),
        create_late_import(),
    ]
}
