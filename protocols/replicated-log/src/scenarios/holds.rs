//! The hold of a backup, beside a write and whatever can end the hold.

use super::bounds::{Bounds, KIND, NONE, create_scenario};
use crate::protocol::{confirm_backup_hold, hold_for_backup};
use crate::register::write;
use pavane::checker::prelude::*;

/// What the backup and the writer have observed.
#[pavane::data]
#[derive(Default)]
struct BackupHistory {
    held_index: Option<u64>,
    is_confirmation_requested: bool,
    /// Whether a write was acknowledged before the hold.
    has_earlier_write: bool,
    /// Whether one was acknowledged between the hold and the request for its confirmation.
    has_concurrent_write: bool,
}

/// Another group may be held as late as that request, with the effects of every output until then.
fn verify_hold(history: &mut BackupHistory, observation: &Observation) -> Result<(), String> {
    const BOOTSTRAP_INDEX: u64 = 1;

    if let Some((_, (_, index))) = observation.get_response::<hold_for_backup::Request>() {
        history.held_index = Some(index);
    }
    history.is_confirmation_requested |=
        (observation.get_request::<confirm_backup_hold::Request>()).is_some();
    if observation.get_response::<write::Request>().is_some() && !history.is_confirmation_requested
    {
        match history.held_index {
            Some(_) => history.has_concurrent_write = true,
            None => history.has_earlier_write = true,
        }
    }
    let lacks_write = history.has_concurrent_write
        || history.has_earlier_write && history.held_index == Some(BOOTSTRAP_INDEX);
    match observation.get_response::<confirm_backup_hold::Request>() {
        Some((_, true)) if lacks_write => Err("the held entries lack an acknowledged write".into()),
        _ => Ok(()),
    }
}

fn create_hold(name: &str, size: usize, bounds: Bounds) -> Scenario {
    let (hold_id, timeout_ms) = (1, 100);
    let client = Client::new()
        .send(
            KIND,
            hold_for_backup::Request {
                hold_id,
                timeout_ms,
            },
        )
        .send(KIND, confirm_backup_hold::Request { hold_id });
    let bounds = Bounds {
        writes: 1,
        use_pre_vote: false,
        ..bounds
    };
    create_scenario(name, size, bounds)
        .add_client(client)
        .limit_starts("expire_hold", 1)
        .add_monitor("a confirmed hold covers every output", verify_hold)
        .expect_response(
            "a hold is confirmed",
            |_: &confirm_backup_hold::Request, &is_confirmed| is_confirmed,
        )
}

#[rustfmt::skip]
pub fn list_scenarios() -> Vec<Scenario> {
    vec![
        create_hold("hold", 3, Bounds { elections: 1, can_all_restart: true, ..NONE }),
        create_hold("hold-and-transfer", 3, Bounds { transfers: 1, heartbeats: 1, ..NONE }).set_suite(Suite::Nightly),
        create_hold("hold", 5, Bounds { elections: 1, can_all_restart: true, ..NONE }).set_suite(Suite::Nightly),
    ]
}
