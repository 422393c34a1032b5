//! Checks a history against `docs/store/guarantees.md`.

mod backups;
mod durability;
mod leases;
mod linearizability;
mod log_order;
mod observed_log;
mod replay;
mod tests;

use crate::history::{Counts, Record};

pub use backups::{RestoredBackup, check_backup};
pub use durability::check_durability;

/// Returns the violations in a history in which every commit has an outcome, and after which the
/// log was read to its end. The entries before `start_position` belong to the background load.
pub fn check_history(records: &[Record], start_position: u64, counts: &mut Counts) -> Vec<String> {
    let order = log_order::check_log_order(records, start_position, counts);
    let order_hint = order.as_deref().ok();
    let search_result = linearizability::check_linearizability(records, order_hint, counts);
    let results = [
        ("durability", check_durability(records, counts)),
        ("log order", order.map(drop)),
        ("porcupine", search_result),
    ];
    let violations = results
        .into_iter()
        .filter_map(|(name, result)| Some(format!("{name}: {}", result.err()?)));
    violations.collect()
}
