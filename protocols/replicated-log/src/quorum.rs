//! Which replicas a leader's round needs, in a group with witnesses (journal/witnesses.md).
//!
//! While all full replicas answer promptly, the witnesses are *released*: a round goes to the full replicas and
//! needs all of them, which are a majority. Otherwise the witnesses are *engaged*: a round goes to the whole group
//! and needs any majority. Each term begins that way. An entry is *stable* once every full replica has stored it.
//!
//! Separate machines slow down independently, so the witnesses stay engaged while even a few probes are late. On one
//! machine they share the disk and cores that delay the full replicas, and their writes delay every other group.

use crate::Leader;
use crate::messages::{Append, Entry, EntryId, LeaderMessage, Retention};
use pavane::prelude::*;
use std::collections::VecDeque;

/// On one machine, a round waits one lateness timeout for this many of its groups, and at most so many timeouts.
const GROUPS_PER_TIMEOUT: usize = 3;
const MAX_TIMEOUT_FACTOR: usize = 3;

/// When a leader engages and releases its witnesses.
struct EngagementPolicy {
    /// Multiplies the time after which a round or a probe is late.
    timeout_factor: u32,
    /// Divides the `witness_delay` of a probe.
    probe_delay_divisor: u32,
    /// The consecutive prompt probes that release the witnesses.
    release_probe_count: u8,
}

fn get_engagement_policy(context: &Context) -> EngagementPolicy {
    let port = context.get_port();
    match port.spans_machines() {
        true => EngagementPolicy {
            timeout_factor: 1,
            probe_delay_divisor: 3,
            release_probe_count: 30,
        },
        false => EngagementPolicy {
            timeout_factor: (port.count_local_groups() / GROUPS_PER_TIMEOUT)
                .clamp(1, MAX_TIMEOUT_FACTOR) as u32,
            probe_delay_divisor: 1,
            release_probe_count: 2,
        },
    }
}

/// The acknowledgements that a round needs.
#[pavane::data]
#[derive(Copy)]
pub enum RoundQuorum {
    Majority,
    /// The round makes `last` stable.
    FullReplicas {
        last: EntryId,
    },
}

/// What a leader knows about the full replicas in one term.
#[pavane::data]
#[derive(Default)]
pub struct FullReplicaProgress {
    /// The last committed entry of this term that is stable.
    pub(crate) stable: EntryId,
    /// The end of the log that is not stable, and was sent to no witness.
    withheld_entries: VecDeque<Entry>,
    has_released_witnesses: bool,
    /// The consecutive prompt probes while the witnesses are engaged.
    prompt_probe_count: u8,
}

impl Leader {
    /// Whether rounds go only to the full replicas.
    pub fn has_released_witnesses(&self) -> bool {
        self.full_replicas.has_released_witnesses
    }

    /// Returns the quorum of the round that is about to send `append`.
    pub(crate) fn select_quorum(&mut self, append: &Append, context: &Context) -> RoundQuorum {
        if !self.has_released_witnesses() {
            return RoundQuorum::Majority;
        }
        (self.full_replicas.withheld_entries).extend(append.entries.iter().cloned());
        if !self.late_round_timer.is_set() {
            self.restart_late_round_timer(context);
        }
        let last = append.get_last();
        RoundQuorum::FullReplicas { last }
    }

    /// A witness that is not yet in `known_witnesses` discards the entries of a round that does not need it.
    pub(crate) fn list_recipients(&self, quorum: RoundQuorum, context: &Context) -> MemberSet {
        let group = context.list_group();
        match quorum {
            RoundQuorum::Majority => group,
            RoundQuorum::FullReplicas { .. } => {
                group.select_members(|member| !self.known_witnesses.contains(member))
            }
        }
    }

    pub(crate) fn get_quorum_size(&self, quorum: RoundQuorum, context: &Context) -> usize {
        match quorum {
            RoundQuorum::Majority => context.get_group_size() / 2 + 1,
            RoundQuorum::FullReplicas { .. } => self.count_full_replicas(context),
        }
    }

    pub(crate) fn count_full_replicas(&self, context: &Context) -> usize {
        context.get_group_size() - self.witness_count
    }

    /// Returns the time after which a full replica is late. Its reply may wait for two syncs.
    fn compute_lateness_timeout(&self, delay: Duration, context: &Context) -> Duration {
        (delay + 2 * self.health.estimate_round_time())
            * get_engagement_policy(context).timeout_factor
    }

    pub(crate) fn get_probe_timeout(&self, context: &Context) -> Duration {
        let divisor = get_engagement_policy(context).probe_delay_divisor;
        self.compute_lateness_timeout(self.witness_delay / divisor, context)
    }

    fn restart_late_round_timer(&mut self, context: &Context) {
        if self.has_released_witnesses() && self.count_uncommitted_batches() > 0 {
            self.late_round_timer.set(
                self.compute_lateness_timeout(self.witness_delay, context),
                context,
            );
        } else {
            self.late_round_timer.cancel();
        }
    }

    /// Handles the acknowledgement of a round by its `quorum`, after the round's commit.
    pub(crate) fn record_quorum(&mut self, quorum: RoundQuorum, context: &Context) {
        if let RoundQuorum::FullReplicas { last } = quorum
            && self.has_committed(last)
        {
            self.record_stable_entry(last);
            self.restart_late_round_timer(context);
        }
    }

    fn record_stable_entry(&mut self, entry: EntryId) {
        let unstable_count = (self.get_last_entry().index - entry.index) as usize;
        let progress = &mut self.full_replicas;
        progress.stable = progress.stable.max(entry);
        let stable_count = progress
            .withheld_entries
            .len()
            .saturating_sub(unstable_count);
        progress.withheld_entries.drain(..stable_count);
    }

    /// Makes all later rounds go to the whole group, and returns an append of the entries that the witnesses lack.
    pub(crate) fn engage_witnesses(&mut self, context: &Context) -> Append {
        (
            self.full_replicas.has_released_witnesses,
            self.full_replicas.prompt_probe_count,
        ) = (false, 0);
        let mut append = self.create_heartbeat(context);
        append.entries = std::mem::take(&mut self.full_replicas.withheld_entries).into();
        // The first entry of a term is never withheld, so the entry before these has the same term.
        append.previous.index -= append.entries.len() as u64;
        append.is_heartbeat = false;
        append
    }

    /// Returns a message that asks the full replicas whether they have `entry`, and is a heartbeat for the witnesses.
    pub(crate) fn create_probe(&mut self, entry: EntryId, context: &Context) -> LeaderMessage {
        let heartbeat = Append {
            previous: entry,
            is_heartbeat: false,
            ..self.create_heartbeat(context)
        };
        self.create_message(
            heartbeat,
            RoundQuorum::FullReplicas { last: entry },
            context,
        )
    }

    /// Handles the end of the probe for `entry`, which all full replicas have answered in time if it `is_prompt`.
    pub(crate) fn record_probe(&mut self, entry: EntryId, is_prompt: bool, context: &Context) {
        if !self.has_committed(entry) {
            return;
        }
        if is_prompt {
            self.record_stable_entry(entry);
            let progress = &mut self.full_replicas;
            progress.prompt_probe_count += u8::from(!progress.has_released_witnesses);
            if progress.prompt_probe_count == get_engagement_policy(context).release_probe_count {
                (progress.has_released_witnesses, progress.prompt_probe_count) = (true, 0);
            }
        } else if self.has_released_witnesses() {
            self.late_round_timer.set(Duration::ZERO, context);
        } else {
            self.full_replicas.prompt_probe_count = 0;
        }
    }

    /// Returns what a round with `quorum` tells the witnesses, if the group has any.
    pub(crate) fn create_retention(
        &self,
        quorum: RoundQuorum,
        context: &Context,
    ) -> Option<Retention> {
        let port = context.get_port();
        (self.witness_count > 0).then(|| Retention {
            needs_witnesses: quorum == RoundQuorum::Majority,
            stable: self.full_replicas.stable,
            // A running role has applied exactly what its leader has committed.
            compacted_index: match port.is_running() {
                true => port.get_retained_index().saturating_sub(1),
                false => 0,
            },
        })
    }
}
