//! The local code of a [`Storage`] node: which leases it acquires, hands off and releases, and when.

use crate::limits::{refuse_as_invalid, validate_duration, validate_keys};
use crate::{HolderStatistics, Storage};
use lease::{Terms, Transfer, get_lease_key};
use pavane::prelude::*;
use two_phase_commit::Key;

/// The first acquisitions and the releases are spread over this time.
const START_SPREAD: Duration = Duration::from_millis(200);

/// How a storage node treats a lease.
#[pavane::data]
#[derive(Copy)]
pub struct Policy {
    ttl_ms: u64,
    handoff_interval_ms: Option<u64>,
    /// The time from the next rotation to the handoff.
    remaining_ms: u64,
}

/// A change of the storage nodes' leases.
#[pavane::data]
pub enum Instruction {
    /// Hold the leases with these keys.
    Assign(Vec<Key>, Policy),
    /// Release all leases, including those that are still being handed off.
    Release,
    /// Change nothing.
    Report,
}

pub(crate) enum Rotation {
    Acquire(Transfer),
    HandOff(Transfer),
    Release(Transfer),
    Keep,
}

impl Instruction {
    pub(crate) fn create_assignment(
        names: &[Key],
        ttl_ms: u64,
        handoff_interval_ms: Option<u64>,
        context: &Context,
    ) -> Result<Self, Refusal> {
        if context.count_members::<Storage>() == 0 {
            return Err(refuse_as_invalid("the topology has no storage node"));
        }
        let keys: Vec<Key> = names.iter().map(|name| get_lease_key(name)).collect();
        validate_keys(&keys)?;
        validate_duration("ttl_ms", ttl_ms)?;
        validate_duration("handoff_interval_ms", handoff_interval_ms.unwrap_or(ttl_ms))?;
        Ok(Self::Assign(
            keys,
            Policy {
                ttl_ms,
                handoff_interval_ms,
                remaining_ms: 0,
            },
        ))
    }

    /// Returns the share of `node`. Leases are dealt round-robin.
    pub(crate) fn select_share(&self, node: Member, context: &Context) -> Self {
        let Self::Assign(keys, policy) = self else {
            return self.clone();
        };
        let keys = keys
            .iter()
            .skip(context.get_index::<Storage>(node))
            .step_by(context.count_members::<Storage>());
        Self::Assign(keys.cloned().collect(), *policy)
    }

    /// Returns the refusal for an instruction that `missing_count` nodes did not answer.
    pub(crate) fn refuse_as_incomplete(&self, missing_count: usize, context: &Context) -> Refusal {
        let node_count = context.count_members::<Storage>();
        let cause = format!("{missing_count} of {node_count} storage nodes did not answer");
        match self {
            Self::Report => Refusal::new(RefusalKind::Unavailable, cause),
            Self::Assign(..) | Self::Release => Refusal::new(
                RefusalKind::Unknown,
                format!("{cause}; the others have applied the request, and it can be repeated"),
            ),
        }
    }
}

impl HolderStatistics {
    /// Adds the statistics in `replies`, and removes their senders from `pending`.
    pub(crate) fn add_replies(&mut self, replies: &Replies<Self>, pending: &mut MemberSet) {
        for (node, statistics) in replies.iter_ordered::<Storage>() {
            pending.remove(node);
            self.node_count += statistics.node_count;
            self.held_count += statistics.held_count;
            self.acquisition_count += statistics.acquisition_count;
            self.renewal_count += statistics.renewal_count;
            self.handoff_count += statistics.handoff_count;
            self.loss_count += statistics.loss_count;
        }
    }
}

/// Returns the next storage node in a ring, so that each node connects to only two others.
pub(crate) fn get_successor(context: &Context) -> Member {
    let index = context.get_index::<Storage>(context.get_member());
    context.get_member_at::<Storage>((index + 1) % context.count_members::<Storage>())
}

fn format_holder_name(node: Member, context: &Context) -> String {
    format!("storage-{}", context.get_index::<Storage>(node))
}

impl Storage {
    pub(crate) fn apply_instruction(
        &mut self,
        instruction: Instruction,
        context: &Context,
    ) -> HolderStatistics {
        let due_keys = match instruction {
            Instruction::Assign(keys, policy) => {
                self.is_releasing = false;
                self.policies
                    .extend(keys.iter().map(|key| (key.clone(), policy)));
                keys
            }
            Instruction::Release => {
                self.is_releasing = true;
                self.policies
                    .keys()
                    .chain(self.holder.grants.keys())
                    .cloned()
                    .collect()
            }
            Instruction::Report => Vec::new(),
        };
        for key in due_keys {
            self.rotation_timers.set(
                key,
                context.draw_duration(Duration::ZERO, START_SPREAD),
                context,
            );
        }
        let counters = self.holder.counters;
        HolderStatistics {
            node_count: 1,
            held_count: self.holder.grants.len() as u64,
            acquisition_count: counters.acquisition_count,
            renewal_count: counters.renewal_count,
            handoff_count: counters.handoff_count,
            loss_count: counters.loss_count,
        }
    }

    /// Decides what to do with the lease `key` now.
    pub(crate) fn plan_rotation(&mut self, key: &Key, context: &Context) -> Rotation {
        let token = self.holder.grants.get(key).map(|grant| grant.token);
        let policy = self
            .policies
            .get(key)
            .copied()
            .filter(|_| !self.is_releasing);
        let mut create_transfer = |holder: Option<Member>, ttl_ms| {
            self.request_count += 1;
            let name = format_holder_name(context.get_member(), context);
            Transfer {
                client_id: format!("!{name}-{:x}", context.get_boot_nonce().to_bits()).into(),
                request_id: self.request_count,
                key: key.clone(),
                token,
                terms: holder.map(|node| Terms {
                    holder: format_holder_name(node, context).into(),
                    ttl_ms,
                }),
            }
        };
        match (token, policy) {
            (None, Some(policy)) => {
                Rotation::Acquire(create_transfer(Some(context.get_member()), policy.ttl_ms))
            }
            (
                Some(_),
                Some(Policy {
                    ttl_ms,
                    handoff_interval_ms: Some(_),
                    remaining_ms: 0,
                }),
            ) => Rotation::HandOff(create_transfer(Some(get_successor(context)), ttl_ms)),
            (Some(_), None) => Rotation::Release(create_transfer(None, 0)),
            (Some(_), Some(_)) => Rotation::Keep,
            (None, None) => {
                self.policies.remove(key);
                Rotation::Keep
            }
        }
    }

    /// Sets the time of the next rotation of the lease `key`, if this node is responsible for it.
    pub(crate) fn schedule_rotation(&mut self, key: Key, context: &Context) {
        let Some(policy) = self.policies.get_mut(&key) else {
            return;
        };
        let draw_delay = |mean: Duration| context.draw_duration(mean / 2, mean * 3 / 2);
        let remaining_ms = std::mem::take(&mut policy.remaining_ms);
        let delay = match (self.is_releasing, self.holder.grants.contains_key(&key)) {
            (true, _) => draw_delay(START_SPREAD),
            (false, false) => draw_delay(Duration::from_millis(policy.ttl_ms) / 4),
            // The wait for a handoff is split, so that a lost lease is soon acquired again.
            (false, true) => {
                let interval_ms = policy.handoff_interval_ms.unwrap_or(policy.ttl_ms);
                let total_ms = match remaining_ms {
                    0 => draw_delay(Duration::from_millis(interval_ms)).as_millis() as u64,
                    _ => remaining_ms,
                };
                let delay_ms = total_ms.min(policy.ttl_ms.div_ceil(2));
                policy.remaining_ms = total_ms - delay_ms;
                Duration::from_millis(delay_ms.max(1))
            }
        };
        self.rotation_timers.set(key, delay, context);
    }
}
