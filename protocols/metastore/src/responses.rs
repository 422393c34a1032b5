//! Converts outcomes to the results of requests.

use crate::{CommitResponse, LeaseDescription, LeaseResponse};
use lease::Terms;
use pavane::prelude::*;
use two_phase_commit::{Item, Outcome, RefusalReason};

pub(crate) fn describe_lease(item: &Item) -> Option<LeaseDescription> {
    let Terms { holder, ttl_ms } = Terms::parse_value(item.value.as_ref()?)?;
    Some(LeaseDescription {
        holder,
        ttl_ms,
        token: item.version?,
    })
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
