//! The local code of a [`Storage`] node: which leases it acquires, hands off and releases, and when.
//!
//! A node holds a lease while it has a policy for it, and releases every other one. Instructions take
//! effect in the order of their generations, whatever the order of their arrival. Of an assignment and a
//! release with one generation, which are concurrent, the release is the later.

use crate::generations::Generations;
use crate::limits::{refuse_as_invalid, validate_duration, validate_keys};
use crate::{Gateway, HolderStatistics, Storage};
use lease::{Grant, Terms, Transfer, get_lease_key};
use pavane::prelude::*;
use std::collections::{BTreeMap, VecDeque};
use two_phase_commit::{Failures, Item, Key};
use xxhash_rust::xxh3::xxh3_64;

/// The first acquisitions and the releases are spread over this time.
const START_SPREAD: Duration = Duration::from_millis(200);
/// So many leases are handed off together, and share their wakeups and packets.
const GROUP_LENGTH: usize = 16;
/// Precedes the index of a storage node in its name as a holder.
const HOLDER_PREFIX: &str = "storage-";
/// The least attempts of `pass_policy`, which together take `coordinator_timeout`.
pub(crate) const PASS_ATTEMPT_COUNT: u32 = 3;
/// A grant stays valid for about this long while its recipient does not confirm it. That outlasts the
/// replacement of a broken link, even of one that passes pings until its TCP connection times out.
const MIN_GRANT_LIFETIME_MS: u64 = 9000;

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
    /// The generation of its assignment.
    generation: u64,
}

/// What one storage node has for a lease that another one holds.
#[pavane::data]
pub(crate) struct PassedPolicy {
    key: Key,
    policy: Option<Policy>,
    /// The grant of the handoff, if it may have been lost.
    grant: Option<Grant>,
    is_handoff: bool,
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
    /// Change nothing, and list the leases with a policy.
    List,
}

/// A storage node's answer to an [`Instruction`].
#[pavane::data]
pub(crate) struct StorageReply {
    statistics: HolderStatistics,
    /// The highest generation of its instructions and policies.
    generation: u64,
    /// Whether that also covers the instructions before its start.
    has_stored_generations: bool,
    /// The hashes of the keys that [`Instruction::List`] asks for.
    key_hashes: Vec<u64>,
}

pub(crate) enum Rotation {
    Acquire(Transfer),
    HandOff(Transfer),
    Release(Transfer),
    Keep,
    /// An earlier rotation of the lease has not ended.
    Running,
}

/// The sum of the storage nodes' answers to an instruction.
#[pavane::data]
#[derive(Default)]
pub(crate) struct HolderReports {
    /// [`StorageReply::key_hashes`] of each node that has answered.
    key_hashes: MemberMap<Vec<u64>>,
    pub statistics: HolderStatistics,
    /// The highest generation of their instructions.
    pub generation: u64,
    /// Whether that also covers the instructions before their starts.
    pub has_stored_generations: bool,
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
        validate_keys(keys.iter().map(|key| &**key))?;
        validate_duration("ttl_ms", ttl_ms)?;
        validate_duration("handoff_interval_ms", handoff_interval_ms.unwrap_or(ttl_ms))?;
        Ok(Self::Assign(
            keys,
            Policy {
                ttl_ms,
                handoff_interval_ms,
                group: (0, 0),
                is_first: true,
                generation: 0,
            },
        ))
    }

    /// Returns this instruction for each storage node.
    pub(crate) fn address_all(&self, context: &Context) -> MemberMap<Self> {
        (context.list_members::<Storage>()).map_members(|_| self.clone())
    }

    /// Returns the instruction whose answers [`Self::split_shares`] needs.
    pub(crate) fn create_survey(&self) -> Self {
        match self {
            Self::Assign(..) => Self::List,
            _ => Self::Report,
        }
    }

    /// Returns the share of each node that has answered `survey`. A lease goes to the nodes that have a
    /// policy for it, so that its new terms replace the old ones. The others are dealt round-robin.
    pub(crate) fn split_shares(
        &self,
        survey: &HolderReports,
        context: &Context,
    ) -> MemberMap<Self> {
        let Self::Assign(keys, policy) = self else {
            return survey.key_hashes.map_values(|_, _| self.clone());
        };
        let mut owners = BTreeMap::from_iter(keys.iter().map(|key| (xxh3_64(key), Vec::new())));
        for (node, hashes) in survey.key_hashes.iter_ordered::<Storage>() {
            for hash in hashes {
                owners.entry(*hash).and_modify(|nodes| nodes.push(node));
            }
        }
        let mut shares = MemberMap::<Vec<Key>>::new();
        for (index, key) in keys.iter().enumerate() {
            let dealt =
                [context.get_member_at::<Storage>(index % context.count_members::<Storage>())];
            let nodes = &owners[&xxh3_64(key)];
            for &node in if nodes.is_empty() { &dealt[..] } else { nodes } {
                shares.get_or_default(node).push(key.clone());
            }
        }
        let get_share = |node| shares.get(node).cloned().unwrap_or_default();
        (survey.key_hashes).map_values(|node, _| Self::Assign(get_share(node), *policy))
    }
}

impl HolderReports {
    /// Adds `replies`, and removes their senders from `pending`.
    pub(crate) fn add_replies(
        &mut self,
        replies: Replies<StorageReply>,
        pending: &mut MemberMap<Instruction>,
    ) {
        for (node, reply) in replies.into_map().into_iter_ordered::<Storage>() {
            pending.remove(node);
            self.key_hashes.insert(node, reply.key_hashes);
            self.generation = self.generation.max(reply.generation);
            self.has_stored_generations |= reply.has_stored_generations;
            let statistics = reply.statistics;
            let total = &mut self.statistics;
            total.node_count += statistics.node_count;
            total.held_count += statistics.held_count;
            total.acquisition_count += statistics.acquisition_count;
            total.renewal_count += statistics.renewal_count;
            total.handoff_count += statistics.handoff_count;
            total.loss_count += statistics.loss_count;
        }
    }

    pub(crate) fn count_missing_nodes(&self, context: &Context) -> usize {
        context.count_members::<Storage>() - self.key_hashes.len()
    }

    /// Returns a refusal of this `kind` unless every storage node has answered.
    pub(crate) fn require_all(self, kind: RefusalKind, context: &Context) -> Result<Self, Refusal> {
        let node_count = context.count_members::<Storage>();
        let missing_count = self.count_missing_nodes(context);
        if missing_count == 0 {
            return Ok(self);
        }
        let mut message = format!("{missing_count} of {node_count} storage nodes did not answer");
        if kind == RefusalKind::Unknown {
            message += "; the others have applied the request, and it can be repeated";
        }
        Err(Refusal::new(kind, message))
    }
}

impl Gateway {
    /// Lists how long each message of an instruction waits for its answer, in quarters of `reply_timeout`.
    ///
    /// The last attempt repeats its message near its end. After a power loss, a dead connection in each direction
    /// loses the messages of 3 s, one after the other.
    pub(crate) fn list_instruction_timeouts(&self) -> VecDeque<u32> {
        let (mut failures, mut timeouts) = (Failures::default(), VecDeque::new());
        while self.coordinator.can_attempt(failures) {
            failures.count_missing_reply();
            let is_repeated = !timeouts.is_empty() && !self.coordinator.can_attempt(failures);
            timeouts.extend(if is_repeated { &[3, 1][..] } else { &[4] });
        }
        timeouts
    }
}

/// Returns the next storage node in a ring, so that each node connects to only two others.
pub(crate) fn get_successor(context: &Context) -> Member {
    let index = context.get_index::<Storage>(context.get_member());
    context.get_member_at::<Storage>((index + 1) % context.count_members::<Storage>())
}

fn format_holder_name(node: Member, context: &Context) -> String {
    format!("{HOLDER_PREFIX}{}", context.get_index::<Storage>(node))
}

impl Storage {
    pub(crate) fn apply_instruction(
        &mut self,
        instruction: Instruction,
        generation: u64,
        context: &Context,
    ) -> StorageReply {
        let mut key_hashes = Vec::new();
        self.generation = self.generation.max(generation);
        let due_keys = match instruction {
            Instruction::Assign(mut keys, policy) => {
                let node_index = context.get_index::<Storage>(context.get_member());
                keys.retain(|key| {
                    let count = self.policies.len();
                    let (group, is_first) = match self.policies.get(key) {
                        Some(earlier) => (earlier.group, earlier.is_first),
                        None => (
                            (node_index, count / GROUP_LENGTH),
                            count.is_multiple_of(GROUP_LENGTH),
                        ),
                    };
                    let policy = Policy {
                        group,
                        is_first,
                        generation,
                        ..policy
                    };
                    self.add_policy(key, policy)
                });
                // Only a renewal shows whether the leases that already have these terms are still held.
                if !keys.is_empty() && self.holder.cycles.contains_key(&policy.ttl_ms) {
                    self.holder
                        .renewal_timers
                        .set(policy.ttl_ms, Duration::ZERO, context);
                }
                keys
            }
            Instruction::Release => self.release_policies(generation),
            Instruction::Report => Vec::new(),
            Instruction::List => {
                key_hashes.extend(self.policies.keys().map(|key| xxh3_64(key)));
                Vec::new()
            }
        };
        for key in due_keys {
            self.schedule_soon(key, context);
        }
        let counters = self.holder.counters;
        let statistics = HolderStatistics {
            node_count: 1,
            held_count: self.holder.grants.len() as u64,
            acquisition_count: counters.acquisition_count,
            renewal_count: counters.renewal_count,
            handoff_count: counters.handoff_count,
            loss_count: counters.loss_count,
        };
        StorageReply {
            statistics,
            generation: self.generation,
            has_stored_generations: self.has_stored_generations,
            key_hashes,
        }
    }

    /// Removes the policies up to `generation`, and lists the held leases that have none.
    fn release_policies(&mut self, generation: u64) -> Vec<Key> {
        self.release_generation = self.release_generation.max(generation);
        self.policies
            .retain(|_, policy| policy.generation > generation);
        let keys = self.holder.grants.keys();
        Vec::from_iter(
            keys.filter(|&key| !self.policies.contains_key(key))
                .cloned(),
        )
    }

    /// Applies the last stored release, if a gateway has replied.
    pub(crate) fn apply_generations(&mut self, replies: MemberMap<Generations>, context: &Context) {
        if let Some(gateway) = replies.list_members().get_single() {
            self.holder.prefer_coordinator(gateway);
            self.has_stored_generations = true;
            self.generation = self.generation.max(replies[gateway].last);
            for key in self.release_policies(replies[gateway].release) {
                self.schedule_release(key, context);
            }
        }
    }

    /// The policy follows the grant of a handoff. Without one, the lease is released.
    fn schedule_release(&mut self, key: Key, context: &Context) {
        self.rotation_timers
            .set(key, self.holder.coordinator_timeout, context);
    }

    /// Returns false if a later instruction has superseded `policy`.
    fn add_policy(&mut self, key: &Key, policy: Policy) -> bool {
        // A policy can outlast every process that got its instruction, and the next release must exceed it.
        self.generation = self.generation.max(policy.generation);
        let is_current = policy.generation > self.release_generation
            && (self.policies.get(key)).is_none_or(|other| other.generation <= policy.generation);
        if is_current {
            self.policies.insert(key.clone(), policy);
            self.passed_keys.remove(key);
        }
        is_current
    }

    pub(crate) fn receive_policy(&mut self, passed: PassedPolicy, context: &mut Context) {
        let PassedPolicy {
            key,
            policy,
            grant,
            is_handoff,
        } = passed;
        let generation = self.policies.get(&key).map(|own| own.generation);
        let is_newer = policy.is_some_and(|policy| {
            self.add_policy(&key, policy) && Some(policy.generation) > generation
        });
        if let Some(grant) = grant {
            self.holder.add_delayed_grant(grant, context);
        }
        if is_handoff && !self.policies.contains_key(&key) && !self.holder.grants.contains_key(&key)
        {
            // This message has overtaken the grant of a released lease.
            self.rotation_timers.set(key, START_SPREAD, context);
        } else if is_handoff {
            self.schedule_rotation(key, context);
        } else if is_newer {
            self.schedule_soon(key, context);
        }
    }

    /// Whether `pass_policy` makes another attempt. A grant is repeated until it would have expired.
    pub(crate) fn can_pass(&self, attempt_count: u32, grant: &Option<Grant>) -> bool {
        match grant {
            Some(grant) => {
                attempt_count
                    < self
                        .count_attempts(grant.ttl_ms.max(MIN_GRANT_LIFETIME_MS))
                        .max(PASS_ATTEMPT_COUNT)
            }
            None => attempt_count < PASS_ATTEMPT_COUNT,
        }
    }

    /// Returns the number of attempts of `pass_policy` that begin within `duration_ms`.
    fn count_attempts(&self, duration_ms: u64) -> u32 {
        let interval = self.holder.coordinator_timeout / PASS_ATTEMPT_COUNT;
        let count = u128::from(duration_ms).div_ceil(interval.as_millis().max(1));
        count.try_into().unwrap_or(u32::MAX)
    }

    /// Stops renewing `grant` for its recipient. The lease may have returned, and be departing again.
    pub(crate) fn stop_renewing(&mut self, grant: &Option<Grant>) {
        if let Some(grant) = grant
            && self.holder.departing_grants.get(&grant.key) == Some(grant)
        {
            self.holder.departing_grants.remove(&grant.key);
        }
    }

    /// Returns the message of an attempt of `pass_policy`. The recipient may lack `grant`, so this node renews
    /// it for as long as it would otherwise expire within `MIN_GRANT_LIFETIME_MS`.
    pub(crate) fn begin_passing(
        &mut self,
        key: &Key,
        attempt_count: u32,
        grant: &Option<Grant>,
        context: &Context,
    ) -> PassedPolicy {
        self.passed_keys.insert(key.clone());
        let remaining_count = self
            .count_attempts(MIN_GRANT_LIFETIME_MS)
            .saturating_sub(attempt_count);
        match grant
            .as_ref()
            .filter(|grant| self.count_attempts(grant.ttl_ms) <= remaining_count)
        {
            Some(grant) if attempt_count == 1 => {
                self.holder.add_departing_grant(grant.clone(), context)
            }
            Some(_) => {}
            None => self.stop_renewing(grant),
        }
        PassedPolicy {
            key: key.clone(),
            policy: self.policies.get(key).copied(),
            grant: grant.clone().filter(|_| attempt_count > 1),
            is_handoff: grant.is_some(),
        }
    }

    /// Returns the other storage node that the lease in `items` names. A lease that is free, or
    /// was not read, is acquired again soon.
    pub(crate) fn find_other_holder(
        &mut self,
        key: &Key,
        items: MemberMap<Item>,
        context: &Context,
    ) -> Option<Member> {
        let gateway = items.list_members().get_single();
        let Some(value) = gateway.and_then(|gateway| items[gateway].value.as_ref()) else {
            self.rotations.insert(key.clone(), true);
            return None;
        };
        let name = Terms::parse_value(value)?.holder;
        let index = str::from_utf8(&name)
            .ok()?
            .strip_prefix(HOLDER_PREFIX)?
            .parse()
            .ok()?;
        let holder = (index < context.count_members::<Storage>())
            .then(|| context.get_member_at::<Storage>(index));
        holder.filter(|&holder| holder != context.get_member())
    }

    /// Keeps the policy if it or the lease has returned. So the node that received it last always has it.
    pub(crate) fn remove_passed_policy(&mut self, key: &Key) {
        if self.passed_keys.remove(key) && !self.holder.grants.contains_key(key) {
            self.policies.remove(key);
        }
    }

    /// Decides what to do with the lease `key` now. Unless one is running, [`Self::end_rotation`] follows.
    pub(crate) fn plan_rotation(&mut self, key: &Key, context: &Context) -> Rotation {
        if let Some(is_due) = self.rotations.get_mut(key) {
            *is_due = true;
            return Rotation::Running;
        }
        self.rotations.insert(key.clone(), false);
        let grant = self.holder.grants.get(key);
        let (token, held_ttl_ms) = grant.map(|grant| (grant.token, grant.ttl_ms)).unzip();
        let policy = self.policies.get(key).copied();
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
            (Some(_), Some(policy)) if held_ttl_ms != Some(policy.ttl_ms) => {
                // The time to live is part of the lease's value, so only a transfer changes it.
                Rotation::Acquire(create_transfer(Some(context.get_member()), policy.ttl_ms))
            }
            (Some(_), None) => Rotation::Release(create_transfer(None, 0)),
            (Some(_), Some(_)) | (None, None) => Rotation::Keep,
        }
    }

    pub(crate) fn end_rotation(&mut self, key: Key, context: &Context) {
        if let Some(keys) = &mut self.holder.changed_grants {
            keys.remove(&key);
        }
        if self.rotations.remove(&key) == Some(true) {
            self.schedule_soon(key, context);
        } else if !self.rotation_timers.is_set(&key) {
            self.schedule_rotation(key, context);
        }
    }

    fn schedule_soon(&mut self, key: Key, context: &Context) {
        let delay = context.draw_duration(Duration::ZERO, START_SPREAD);
        self.rotation_timers.set(key, delay, context);
    }

    /// Makes the first attempt to acquire a lost lease soon, because an assignment may have just named it.
    /// Returns false if the lease `key` is held, or has no policy.
    pub(crate) fn schedule_reacquisition(&mut self, key: &Key, context: &Context) -> bool {
        let Some(policy) = self
            .policies
            .get(key)
            .filter(|_| !self.holder.grants.contains_key(key))
        else {
            return false;
        };
        let max_delay = START_SPREAD.min(Duration::from_millis(policy.ttl_ms) / 4);
        self.rotation_timers.set(
            key.clone(),
            context.draw_duration(Duration::ZERO, max_delay),
            context,
        );
        true
    }

    /// Sets the time of the next rotation of the lease `key`. A running rotation does that at its end.
    fn schedule_rotation(&mut self, key: Key, context: &Context) {
        if self.rotations.contains_key(&key) {
            return;
        }
        let held_ttl_ms = self.holder.grants.get(&key).map(|grant| grant.ttl_ms);
        let Some(policy) = self.policies.get(&key) else {
            if held_ttl_ms.is_some() {
                self.schedule_soon(key, context);
            }
            return;
        };
        let mean_delay = match (held_ttl_ms, policy.handoff_interval_ms) {
            // The first lease of its group ends this delay, unless a failure has separated them.
            (Some(_), Some(interval_ms)) if !policy.is_first => {
                return self.rotation_timers.set(
                    key,
                    Duration::from_millis(interval_ms) * 3 / 2,
                    context,
                );
            }
            (Some(_), Some(interval_ms)) => Duration::from_millis(interval_ms),
            (Some(ttl_ms), None) if ttl_ms == policy.ttl_ms => {
                return self.rotation_timers.cancel(&key);
            }
            (Some(_), None) => START_SPREAD,
            (None, _) => Duration::from_millis(policy.ttl_ms) / 4,
        };
        self.rotation_timers.set(
            key,
            context.draw_duration(mean_delay / 2, mean_delay * 3 / 2),
            context,
        );
    }

    /// Schedules the leases that it has just received or lost, and postpones no other.
    pub(crate) fn schedule_changed_leases(&mut self, context: &Context) {
        let keys = self.holder.changed_grants.as_mut().map(std::mem::take);
        for key in keys.into_iter().flatten() {
            if self.policies.contains_key(&key) {
                if !self.rotations.contains_key(&key) && !self.schedule_reacquisition(&key, context)
                {
                    self.schedule_rotation(key, context);
                }
            } else if self.holder.grants.contains_key(&key) && !self.rotation_timers.is_set(&key) {
                self.schedule_release(key, context);
            }
        }
    }
}
