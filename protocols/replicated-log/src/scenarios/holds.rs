//! The hold of a backup, beside a write and whatever can end the hold.

use super::bounds::{Bounds, KIND, NONE, create_scenario};
use crate::protocol::{confirm_backup_hold, hold_for_backup};
use crate::register::write;
use pavane::checker::prelude::*;

/// What the backup and the writer have observed.
#[pavane::data]
#[derive(Default)]
struct BackupHistory {
    is_write_held: bool,
    is_confirmation_requested: bool,
    /// Whether the write was acknowledged before that request.
    is_write_visible: bool,
}

/// Another group may be held as late as that request, with the effects of every output until then.
fn verify_hold(history: &mut BackupHistory, observation: &Observation) -> Result<(), String> {
    if let Some((_, (term, index))) = observation.get_response::<hold_for_backup::Request>() {
        // Every other entry begins one of the two terms.
        history.is_write_held = index > term;
    }
    history.is_confirmation_requested |=
        (observation.get_request::<confirm_backup_hold::Request>()).is_some();
    history.is_write_visible |= observation.get_response::<write::Request>().is_some()
        && !history.is_confirmation_requested;
    let lacks_write = history.is_write_visible && !history.is_write_held;
    match observation.get_response::<confirm_backup_hold::Request>() {
        Some((_, true)) if lacks_write => Err("the held entries lack an acknowledged write".into()),
        _ => Ok(()),
    }
}

pub fn create_hold(name: &str, size: usize, bounds: Bounds) -> Scenario {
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
