//! Checks that no lease expires earlier than `ttl_ms` after its last grant or renewal was sent.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result, ensure};

use super::replay::Expiry;
use crate::history::{Counts, Operation, Outcome, Record, add_count, parse_lease_terms};

/// `observations` maps positions to the first time at which an answer implied them. The nodes run
/// on this machine, so they share the monotonic clock with the clients.
pub fn check_expiry_times(
    records: &[Record],
    expiries: &[Expiry],
    observations: &BTreeMap<u64, i64>,
    counts: &mut Counts,
) -> Result<()> {
    let mut ttls_ms = HashMap::new();
    let mut last_call_times = HashMap::new();
    for record in records {
        let grant = match &record.operation {
            Operation::Commit(commit, Outcome::Granted { token }) => {
                let (_, ttl_ms) = parse_lease_terms(commit.writes[0].1.as_ref().unwrap());
                ttls_ms.insert((commit.key_set, *token), ttl_ms as i64);
                (commit.key_set, *token)
            }
            Operation::Renew {
                key_set,
                token,
                is_granted: true,
            } => (*key_set, *token),
            _ => continue,
        };
        let last_call_time = last_call_times.entry(grant).or_insert(0);
        *last_call_time = record.call_time.max(*last_call_time);
    }
    for expiry in expiries {
        let (position, grant) = (expiry.position, (expiry.key_set, expiry.token));
        let ttl_ms = ttls_ms
            .get(&grant)
            .with_context(|| format!("the token that expired at {position} was never granted"))?;
        let (_, observed_time) = observations.range(position..).next().unwrap();
        let elapsed_ms = (observed_time - last_call_times[&grant]) / 1_000_000;
        ensure!(
            elapsed_ms >= *ttl_ms,
            "a lease with ttl_ms {ttl_ms} had expired, at position {position}, {elapsed_ms} ms \
             after its last grant or renewal was sent"
        );
        add_count(counts, "leases: expiries not before ttl_ms", 1);
    }
    Ok(())
}
