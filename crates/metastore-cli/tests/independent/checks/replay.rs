//! Requires that the log holds exactly the acknowledged commits and the expiries, and replays it.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result, ensure};

use super::observed_log::ObservedLog;
use crate::history::{
    Commit, Counts, KeySetState, LogEntry, Operation, Outcome, Record, add_count,
};
use crate::keys::LEASE_KEY;

const EXPIRY_CLIENT_ID: &str = "!expiry";
const MOVE_CLIENT_ID: &str = "!move";

#[derive(Clone, Default)]
pub struct Snapshot {
    pub state: KeySetState,
    /// Only the log gives the position of a lease's change, so the lease is unknown from an unread
    /// position until its next entry. Data keys are always known from the acknowledgements.
    pub is_lease_unknown: bool,
}

pub struct Expiry {
    pub position: u64,
    pub key_set: usize,
    pub token: u64,
}

#[derive(Default)]
pub struct Replay<'a> {
    /// The states of each key set, by the position from which each holds.
    pub timelines: Vec<BTreeMap<u64, Snapshot>>,
    /// By client id and request id.
    pub positions: HashMap<(&'a str, u64), u64>,
    pub expiries: Vec<Expiry>,
}

pub fn replay_log<'a>(
    records: &'a [Record],
    log: &ObservedLog<'a>,
    counts: &mut Counts,
) -> Result<Replay<'a>> {
    let key_sets = records.iter().map(|record| record.operation.get_key_set());
    let key_set_count = key_sets.flatten().max().map_or(0, |key_set| key_set + 1);
    let mut replay = Replay {
        timelines: vec![BTreeMap::from([(0, Snapshot::default())]); key_set_count],
        ..Replay::default()
    };
    let commits = order_commits(records, log, &mut replay, counts)?;
    let mut unread_positions = log.unread_ranges.iter().map(|range| range.start).peekable();
    let mut last_versions = HashMap::new();
    for (position, (commit, version)) in commits {
        while let Some(start) = unread_positions.next_if(|start| *start <= position) {
            replay.forget_leases(start);
        }
        let timeline = &mut replay.timelines[commit.key_set];
        let mut snapshot = timeline.last_key_value().unwrap().1.clone();
        if snapshot.is_lease_unknown && commit.has_lease_condition() {
            add_count(counts, "not verified: conditions on a lease", 1);
        } else {
            ensure!(
                commit.are_conditions_met(&snapshot.state),
                "a condition is false at position {position}: {commit:?} in {:?}",
                snapshot.state
            );
            let name = match (commit.is_lease_transfer(), commit.has_lease_condition()) {
                (true, _) => "leases: transfers and expiries with the current token",
                (false, true) => "fencing: writes with the current token",
                (false, false) => "atomicity: commits whose conditions hold",
            };
            add_count(counts, name, 1);
        }
        for (key, _) in &commit.writes {
            let last_version = last_versions.insert((commit.key_set, *key), version);
            ensure!(
                last_version < Some(version),
                "version {version} at position {position} follows version {last_version:?}"
            );
            add_count(counts, "versions: increasing writes", 1);
        }
        commit.apply_writes(&mut snapshot.state, version);
        snapshot.is_lease_unknown &= !commit.is_lease_transfer();
        timeline.insert(position, snapshot);
    }
    unread_positions.for_each(|start| replay.forget_leases(start));
    Ok(replay)
}

impl Replay<'_> {
    fn forget_leases(&mut self, position: u64) {
        for timeline in &mut self.timelines {
            let mut snapshot = timeline.last_key_value().unwrap().1.clone();
            snapshot.is_lease_unknown = true;
            timeline.insert(position, snapshot);
        }
    }
}

/// Returns each commit that took effect, with its version, by position.
fn order_commits<'a>(
    records: &'a [Record],
    log: &ObservedLog<'a>,
    replay: &mut Replay<'a>,
    counts: &mut Counts,
) -> Result<BTreeMap<u64, (Commit, u64)>> {
    let mut outcomes = BTreeMap::new();
    for record in records {
        if let Operation::Commit(commit, outcome) = &record.operation {
            let id = (commit.client_id.as_str(), commit.request_id);
            outcomes.insert(id, (commit, *outcome));
        }
    }
    let mut commits = BTreeMap::new();
    for (&position, &entry) in &log.entries {
        let commit = if entry.client_id == MOVE_CLIENT_ID {
            ensure!(entry.writes.is_empty(), "the marker {entry:?} has writes");
            continue;
        } else if entry.client_id == EXPIRY_CLIENT_ID {
            convert_expiry(entry, replay)?
        } else {
            let id = (entry.client_id.as_str(), entry.request_id);
            let (commit, outcome) = outcomes
                .remove(&id)
                .with_context(|| format!("{entry:?} was never sent, or is in the log twice"))?;
            let version = outcome.get_version().unwrap_or(entry.version);
            let acknowledged_position = match outcome {
                Outcome::Committed { position, .. } => position,
                _ => position,
            };
            ensure!(
                outcome.is_success()
                    && *entry == commit.create_log_entry(acknowledged_position, version),
                "the log has {entry:?}, but {commit:?} had the outcome {outcome:?}"
            );
            replay.positions.insert(id, position);
            commit.clone()
        };
        commits.insert(position, (commit, entry.version));
    }
    let name = "durability: commits and transfers found in the log";
    add_count(counts, name, replay.positions.len());

    for (id, (commit, outcome)) in outcomes {
        let (name, may_be_absent) = match outcome {
            Outcome::Conflict => ("real conflicts: absent from the log", true),
            Outcome::Refused => ("refusals: absent from the log", true),
            Outcome::Committed { position, version } => {
                replay.positions.insert(id, position);
                let is_unique = (commits.insert(position, (commit.clone(), version))).is_none();
                let is_unread = (log.unread_ranges.iter()).any(|range| range.contains(&position));
                let name = "not verified: log entries of commits";
                (name, is_unique && is_unread)
            }
            Outcome::Granted { .. } | Outcome::Released => {
                let name = "not verified: log entries of lease transfers";
                (name, !log.unread_ranges.is_empty())
            }
        };
        ensure!(
            may_be_absent,
            "the log lacks {commit:?} with the outcome {outcome:?}"
        );
        add_count(counts, name, 1);
    }
    Ok(commits)
}

/// The request id of an expiry is the expired token.
fn convert_expiry(entry: &LogEntry, replay: &mut Replay) -> Result<Commit> {
    let [(key_set, LEASE_KEY, None)] = entry.writes[..] else {
        anyhow::bail!("{entry:?} does not delete exactly one lease");
    };
    replay.expiries.push(Expiry {
        position: entry.position,
        key_set,
        token: entry.request_id,
    });
    Ok(Commit {
        key_set,
        client_id: entry.client_id.clone(),
        request_id: entry.request_id,
        conditions: vec![(LEASE_KEY, Some(entry.request_id))],
        writes: vec![(LEASE_KEY, None)],
    })
}
