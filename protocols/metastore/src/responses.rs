//! The results of requests.

use crate::LogEntries;
use lease::Terms;
use pavane::prelude::*;
use two_phase_commit::{ByteString, Item, Outcome, RefusalReason};

/// The result of `commit`.
#[pavane::data(json)]
#[derive(Copy)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum CommitResponse {
    /// The writes took effect.
    Committed {
        /// The position in the global log.
        position: u64,
        /// The new version of every written key.
        version: u64,
    },
    /// A condition did not hold, and no attempt of this request takes effect.
    Conflict,
}

/// The result of `read`.
#[pavane::data(json)]
pub struct ReadResponse {
    /// One item for each key, in the order of the request.
    pub items: Vec<Item>,
}

/// The result of `scan`.
#[pavane::data(json)]
pub struct ScanResponse {
    /// The items, by key.
    pub items: Vec<Item>,
    /// Whether more keys follow. To get them, scan again after the last key.
    pub has_more: bool,
}

/// The result of `read_log`.
#[pavane::data(json)]
pub struct LogResponse {
    /// Consecutive entries, from the requested position.
    pub entries: LogEntries,
    /// The oldest retained position.
    pub first_position: u64,
    /// The position after the end of the log.
    pub next_position: u64,
}

/// The result of `acquire_lease`, `renew_lease`, `hand_off_lease` and `release_lease`.
#[pavane::data(json)]
#[derive(Copy)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum LeaseResponse {
    /// The lease is held.
    Granted {
        /// Its fencing token.
        token: u64,
    },
    /// The lease is free.
    Released,
    /// Another holder has the lease, or the token is stale.
    Conflict,
}

/// The result of `get_lease`, for a lease that is held.
#[pavane::data(json)]
pub struct LeaseDescription {
    /// The name of the holder.
    pub holder: ByteString,
    /// The time to live after each renewal.
    pub ttl_ms: u64,
    /// The fencing token.
    pub token: u64,
}

impl LeaseDescription {
    pub(crate) fn from_item(item: &Item) -> Option<Self> {
        let Terms { holder, ttl_ms } = Terms::parse_value(item.value.as_ref()?)?;
        Some(Self {
            holder,
            ttl_ms,
            token: item.version?,
        })
    }
}

/// The result of `describe_store`.
#[pavane::data(json)]
#[derive(Copy)]
pub struct StoreDescription {
    /// The number of shards.
    pub shard_count: u32,
    /// The number of replication groups that own them.
    pub group_count: u32,
    /// The number of gateways.
    pub gateway_count: u32,
    /// The number of storage nodes.
    pub storage_count: u32,
}

/// The lease activity of storage nodes since their start.
#[pavane::data(json)]
#[derive(Copy, Default)]
pub struct HolderStatistics {
    /// The number of storage nodes. All of them answered.
    pub node_count: u64,
    /// The leases that they hold now.
    pub held_count: u64,
    /// Free leases that they acquired.
    pub acquisition_count: u64,
    /// Confirmed renewals.
    pub renewal_count: u64,
    /// Completed handoffs.
    pub handoff_count: u64,
    /// Leases lost by expiry or in a failed handoff.
    pub loss_count: u64,
}

pub(crate) fn convert_outcome(outcome: Outcome) -> Result<CommitResponse, Refusal> {
    match outcome {
        Outcome::Committed { position, version } => {
            Ok(CommitResponse::Committed { position, version })
        }
        Outcome::Conflict => Ok(CommitResponse::Conflict),
        Outcome::Expired => Err(Refusal::new(
            RefusalKind::Expired,
            "request_id is below the window of recorded outcomes; an earlier attempt of it may have committed. \
             For a new request, use the Unix time in microseconds as request_id",
        )),
        Outcome::Reused => Err(Refusal::new(
            RefusalKind::Invalid,
            "client_id and request_id were already used by a request with other content; this request \
             had no effect. Give each new request a new request_id",
        )),
        Outcome::Refused(RefusalReason::WrongGroup) => Err(Refusal::new(
            RefusalKind::Unknown,
            "the outcome is unknown: the shard of a key is being moved; retry with the same client_id and request_id",
        )),
        Outcome::Refused(RefusalReason::MemoryFull) => Err(refuse_as_full("memory")),
        Outcome::Refused(RefusalReason::DiskFull) => Err(refuse_as_full("disk space")),
        Outcome::Unknown => Err(Refusal::new(
            RefusalKind::Unknown,
            "the outcome is unknown: a shard or the sequencer did not answer, or a key stayed locked; \
             retry with the same client_id and request_id",
        )),
    }
}

fn refuse_as_full(resource: &str) -> Refusal {
    let message = format!(
        "a replica of a written key is short of {resource}, and this attempt had no effect. Delete keys \
         in commits that write no value, lower `min_retained_bytes`, or give more {resource} to the node that \
         `pavane cluster status` names"
    );
    Refusal::new(RefusalKind::Full, message)
}

pub(crate) fn send_outcome(
    outcome: Outcome,
    responder: Responder<CommitResponse>,
    context: &mut Context,
) {
    match convert_outcome(outcome) {
        Ok(response) => responder.respond(&response, context),
        Err(refusal) => responder.refuse(refusal, context),
    }
}

pub(crate) fn convert_lease_outcome(
    outcome: Outcome,
    is_release: bool,
) -> Result<LeaseResponse, Refusal> {
    Ok(match convert_outcome(outcome)? {
        CommitResponse::Committed { .. } if is_release => LeaseResponse::Released,
        CommitResponse::Committed { version, .. } => LeaseResponse::Granted { token: version },
        CommitResponse::Conflict => LeaseResponse::Conflict,
    })
}

/// `is_current` is `None` if no attempt had an answer. Each of them may have reached the shard.
pub(crate) fn convert_renewal(
    is_current: Option<bool>,
    token: u64,
) -> Result<LeaseResponse, Refusal> {
    match is_current {
        Some(true) => Ok(LeaseResponse::Granted { token }),
        Some(false) => Ok(LeaseResponse::Conflict),
        None => Err(Refusal::new(
            RefusalKind::Unknown,
            "the lease may have been renewed: its shard or the sequencer did not answer in time",
        )),
    }
}

pub(crate) fn refuse_as_unavailable() -> Refusal {
    Refusal::new(
        RefusalKind::Unavailable,
        "a shard or the sequencer did not answer in time",
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn commit_responses_have_a_status_field() {
        let format = |response| serde_json::to_string(&response).unwrap();
        let committed = CommitResponse::Committed {
            position: 3,
            version: 7,
        };
        assert_eq!(
            format(committed),
            r#"{"status":"committed","position":3,"version":7}"#
        );
        assert_eq!(format(CommitResponse::Conflict), r#"{"status":"conflict"}"#);
    }
}
