//! Whether a subscriber's requests can succeed.

use crate::{Sequencer, Source, Subscriber};
use pavane::prelude::*;

/// A subscriber with a problem probes this many times as often.
const RETRY_FACTOR: u32 = 10;
/// A probe includes this many unsuspected sources on average, or more if `MAX_SWEEP_PERIOD` requires that.
const SOURCES_PER_PROBE: u32 = 8;
/// At least one in this many probes includes all sources.
const MAX_SWEEP_PERIOD: u32 = 16;
pub(crate) const CONTACT_PROBLEM: &str = "this node cannot reach the cluster";
const MAX_LISTED_COUNT: usize = 8;
/// Naming a member takes time for each group, and a recovery reports its state after each claim.
const MAX_NAMED_COUNT: usize = 64;
/// An absent member counts as slow until this many pings have followed the last one that it has answered.
const MAX_PING_LAG: u64 = 4;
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
    if members.len() > MAX_NAMED_COUNT {
        return format!("{} groups", members.len());
    }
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

    /// Holds while none of `members` is among [`FailureDetector::stalled_members`](crate::FailureDetector::stalled_members),
    /// apart from those that answer late.
    pub fn are_responsive(&self, members: &MemberSet) -> Condition {
        let stalled = &self.contact.stalled_members;
        let is_silent =
            |member| members.contains(member) && self.contact.slow_members.get(member).is_none();
        PROBED.until(stalled.is_empty() || stalled.select_members(is_silent).is_empty())
    }

    /// Whether the sequencer has missed the last two probes.
    pub fn is_sequencer_stalled(&self, context: &Context) -> bool {
        let stalled = &self.contact.stalled_members;
        !stalled.is_empty() && stalled.contains(context.get_single_member::<Sequencer>())
    }

    /// Returns the longest wait for a snapshot.
    pub(crate) fn get_snapshot_timeout(&self, is_retry: bool, context: &Context) -> Duration {
        let sequencer = context.get_single_member::<Sequencer>();
        self.cut_timeout
            * match self.contact.slow_members.get(sequencer) {
                Some(_) => crate::WITNESS_TIMEOUT_FACTOR,
                None if is_retry => 3,
                None => 1,
            }
    }

    /// Returns the sources and the sequencer, or none, to which `ping_absent_members` is sent.
    pub(crate) fn begin_absence_ping(&mut self, context: &Context) -> (MemberSet, MemberSet) {
        let (contact, sequencer) = (&mut self.contact, context.get_single_member::<Sequencer>());
        let absent = &contact.absent_members;
        contact.absence_ping_count += u64::from(!absent.is_empty());
        contact.slow_members.retain(|member, &number| {
            absent.contains(member) && contact.absence_ping_count < number + MAX_PING_LAG
        });
        (
            absent.select_members(|member| member != sequencer),
            absent.select_members(|member| member == sequencer),
        )
    }

    /// Records that `member` has answered the ping `number` of `ping_absent_members`.
    pub(crate) fn confirm_slow_member(
        &mut self,
        (member, number): (Member, u64),
        context: &mut Context,
    ) {
        let contact = &mut self.contact;
        // A higher number is that of an earlier process.
        let lag = contact.absence_ping_count.checked_sub(number);
        if contact.absent_members.contains(member) && lag.is_some_and(|lag| lag < MAX_PING_LAG) {
            let last_number = contact.slow_members.get_or_default(member);
            *last_number = number.max(*last_number);
            context.notify(PROBED);
        }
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

    /// Includes `source` in the next probe, because it has not answered a request.
    pub fn suspect_source(&mut self, source: Member) {
        if self.remaining_probe_count > 0 {
            self.suspected_sources.insert(source);
        }
    }

    /// Starts the next probe at once, and includes every source in it.
    pub fn probe_all_sources(&mut self, context: &Context) {
        self.remaining_probe_count = 0;
        self.probe_timer.set(Duration::ZERO, context);
    }

    /// Selects all sources, or those that are suspected or did not serve at the last probe.
    pub(crate) fn select_probed_sources(&mut self, context: &Context) -> MemberSet {
        let sources = context.list_members::<Source>();
        let suspected = std::mem::take(&mut self.suspected_sources);
        if self.remaining_probe_count == 0 || self.is_sequencer_stalled(context) {
            let period = (sources.len() as u32).div_ceil(SOURCES_PER_PROBE);
            self.remaining_probe_count = period.clamp(1, MAX_SWEEP_PERIOD) - 1;
            return sources;
        }
        self.remaining_probe_count -= 1;
        sources.select_members(|source| {
            suspected.contains(source)
                || self.contact.absent_members.contains(source)
                || self.mismatches.get(source).is_some()
        })
    }

    pub(crate) fn handle_probe(
        &mut self,
        mut members: MemberSet,
        mut replies: MemberMap<Health>,
        sequencer_health: Option<Health>,
        context: &mut Context,
    ) {
        let sequencer = context.get_single_member::<Sequencer>();
        if let Some(health) = sequencer_health {
            replies.insert(sequencer, health);
        }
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
            None => self.probe_interval,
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
