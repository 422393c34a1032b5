//! The local code of a [`Storage`] node: which leases it acquires, hands off and releases, and when.

use crate::limits::{refuse_as_invalid, validate_duration, validate_keys};
use crate::{HolderStatistics, Storage};
use lease::{Terms, Transfer, get_lease_key};
use pavane::prelude::*;
use two_phase_commit::Key;

/// The first acquisitions and the releases are spread over this time.
const START_SPREAD: Duration = Duration::from_millis(200);
/// So many leases are handed off together, and share their wakeups and packets.
const GROUP_LENGTH: usize = 16;

/// How a storage node treats a lease.
#[pavane::data]
#[derive(Copy)]
pub struct Policy {
    ttl_ms: u64,
    handoff_interval_ms: Option<u64>,
    /// The index of the node that it was assigned to, and of its group there.
    group: (usize, usize),
    /// Whether its handoff starts that of its group.
    is_first: bool,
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
                group: (0, 0),
                is_first: true,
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
                let node_index = context.get_index::<Storage>(context.get_member());
                for key in &keys {
                    let count = self.policies.len();
                    let (group, is_first) = match self.policies.get(key) {
                        Some(earlier) => (earlier.group, earlier.is_first),
                        None => (
                            (node_index, count / GROUP_LENGTH),
                            count.is_multiple_of(GROUP_LENGTH),
                        ),
                    };
                    self.policies.insert(
                        key.clone(),
                        Policy {
                            group,
                            is_first,
                            ..policy
                        },
                    );
                }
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
        if let Some(first) = policy.filter(|policy| policy.is_first && token.is_some()) {
            let expected = Policy {
                is_first: false,
                ..first
            };
            for (other, _) in self
                .policies
                .iter()
                .filter(|(_, policy)| **policy == expected)
            {
                if self.rotation_timers.is_set(other) {
                    self.rotation_timers
                        .set(other.clone(), Duration::ZERO, context);
                }
            }
        }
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
                    ..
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
        let Some(policy) = self.policies.get(&key) else {
            return;
        };
        let mean_delay = match (
            self.is_releasing,
            self.holder.grants.contains_key(&key),
            policy.handoff_interval_ms,
        ) {
            (true, ..) => START_SPREAD,
            (false, false, _) => Duration::from_millis(policy.ttl_ms) / 4,
            // The first lease of its group ends this delay, unless a failure has separated them.
            (false, true, Some(interval_ms)) if !policy.is_first => {
                return self.rotation_timers.set(
                    key,
                    Duration::from_millis(interval_ms) * 3 / 2,
                    context,
                );
            }
            (false, true, Some(interval_ms)) => Duration::from_millis(interval_ms),
            (false, true, None) => return,
        };
        self.rotation_timers.set(
            key,
            context.draw_duration(mean_delay / 2, mean_delay * 3 / 2),
            context,
        );
    }

    /// Schedules the acquisition of the leases that it has lost.
    pub(crate) fn schedule_lost_leases(&mut self, context: &Context) {
        self.handled_loss_count = self.holder.counters.loss_count;
        let lost_keys = self.policies.iter().filter(|(key, policy)| {
            // With handoffs, a lease without a timer is in the middle of its rotation.
            let is_waiting =
                policy.handoff_interval_ms.is_none() || self.rotation_timers.is_set(key);
            is_waiting && !self.holder.grants.contains_key(*key)
        });
        for key in Vec::from_iter(lost_keys.map(|(key, _)| key.clone())) {
            self.schedule_rotation(key, context);
        }
    }
}
