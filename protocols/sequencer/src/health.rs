//! Whether a subscriber's requests can succeed.

use crate::{Sequencer, Source, Subscriber};
use pavane::prelude::*;

/// A subscriber with a problem probes this many times as often.
const RETRY_FACTOR: u32 = 10;
/// A healthy subscriber probes this many sources in each `probe_interval`, on average.
const SOURCES_PER_INTERVAL: u32 = 8;
pub(crate) const CONTACT_PROBLEM: &str = "this node cannot reach the cluster";
const MAX_LISTED_COUNT: usize = 8;
const PROBED: Signal = Signal::new("subscriber.probed");

/// Whether a source or the sequencer serves, and why not.
#[pavane::data]
pub enum Health {
    /// It serves.
    Serving,
    /// It serves once others answer.
    Waiting(String),
    /// It needs an operator.
    Refusing(String),
}

impl Health {
    pub(crate) fn into_problem(self) -> Option<String> {
        match self {
            Self::Serving => None,
            Self::Waiting(problem) | Self::Refusing(problem) => Some(problem),
        }
    }
}

pub(crate) fn format_members(members: &MemberSet, context: &Context) -> String {
    let names = members.map_members(|member| context.format_member(member));
    let names = names
        .list_sorted_values()
        .into_iter()
        .take(MAX_LISTED_COUNT);
    let text = names.cloned().collect::<Vec<_>>().join(", ");
    match members.len().saturating_sub(MAX_LISTED_COUNT) {
        0 => text,
        omitted_count => format!("{text} and {omitted_count} more"),
    }
}

impl Subscriber {
    /// Returns false if [`Self::verify_health`] accepts every request.
    #[inline]
    pub fn may_refuse(&self) -> bool {
        self.contact.is_lost || !self.mismatches.is_empty()
    }

    /// Holds while none of `members` is among [`FailureDetector::stalled_members`](crate::Contact::stalled_members).
    pub fn are_responsive(&self, members: &MemberSet) -> Condition {
        let stalled = &self.contact.stalled_members;
        PROBED.until(
            stalled.is_empty()
                || (stalled.select_members(|member| members.contains(member))).is_empty(),
        )
    }

    pub(crate) fn report_problem(&self, context: &mut Context) {
        let problem = self.contact.is_lost.then(|| CONTACT_PROBLEM.to_owned());
        context.set_problem(problem.or_else(|| self.probe_problem.clone()));
    }

    /// Refuses a request if it cannot reach the cluster, or if the last probe found that the sequencer,
    /// or a source that `is_needed`, waits for an operator.
    pub fn verify_health(
        &self,
        is_needed: impl Fn(Member) -> bool,
        context: &Context,
    ) -> Result<(), Refusal> {
        if self.contact.is_lost {
            return Err(Refusal::new(RefusalKind::Unavailable, CONTACT_PROBLEM));
        }
        if self.mismatches.is_empty() {
            return Ok(());
        }
        let sequencer = context.get_single_member::<Sequencer>();
        let mut mismatches = self.mismatches.clone();
        mismatches.retain(|member, _| member == sequencer || is_needed(member));
        match mismatches.list_sorted_values().first() {
            Some(&mismatch) => Err(Refusal::new(RefusalKind::Unavailable, mismatch.clone())),
            None => Ok(()),
        }
    }

    pub(crate) fn handle_probe(
        &mut self,
        mut replies: MemberMap<Health>,
        sequencer_health: Option<Health>,
        context: &mut Context,
    ) {
        let sequencer = context.get_single_member::<Sequencer>();
        if let Some(health) = sequencer_health {
            replies.insert(sequencer, health);
        }
        let mut members = context.list_members::<Source>();
        members.insert(sequencer);
        let silent = members.select_members(|member| replies.get(member).is_none());
        let waiting = replies.select_members(|_, health| matches!(health, Health::Waiting(_)));
        let absent =
            members.select_members(|member| silent.contains(member) || waiting.contains(member));
        self.contact.stalled_members =
            absent.select_members(|member| self.contact.absent_members.contains(member));
        self.contact.absent_members = absent;
        context.notify(PROBED);
        replies.retain(|_, health| matches!(health, Health::Refusing(_)));
        self.mismatches =
            replies.map_values(|_, health| health.clone().into_problem().unwrap_or_default());

        let problem = if let Some(&mismatch) = self.mismatches.list_sorted_values().first() {
            Some(mismatch.clone())
        } else if !silent.is_empty() {
            Some(format!(
                "no answer from {}",
                format_members(&silent, context)
            ))
        } else if !waiting.is_empty() {
            Some(format!(
                "waiting for {} to compare histories",
                format_members(&waiting, context)
            ))
        } else {
            None
        };
        let delay = match problem {
            Some(_) => self.probe_interval / RETRY_FACTOR,
            None => {
                self.probe_interval
                    * (context.count_members::<Source>() as u32).div_ceil(SOURCES_PER_INTERVAL)
            }
        };
        self.probe_timer.set(delay, context);
        self.contact.is_due |= silent == members;
        // A failover loses one probe, and no request.
        let was_healthy = std::mem::replace(&mut self.is_healthy, problem.is_none());
        if !was_healthy || !self.mismatches.is_empty() {
            self.probe_problem = problem;
            self.report_problem(context);
        }
    }
}
