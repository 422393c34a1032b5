//! Ends of a gather that count the replies of anonymous members, instead of choosing their senders.
//!
//! Each choice splits the anonymous members into those that have replied and the others, and a few
//! gathers leave no two with one set. If the result is the same for all senders, a constraint suffices.

use super::accumulators::{Offer, Subset};
use super::configuration::{Cause, Item};
use super::constraints::MAX_CONSTRAINT_COUNT;
use super::gathers::Holder;
use super::sets::GlobalStep;
use super::settings::has_defect;
use super::state::{CandidateState, Constraint, State};
use super::successors::{Engine, Expansion, Repliers};
use super::transforms::Transform;
use crate::transitions::MessageId;
use std::collections::{BTreeMap, BTreeSet};

/// The greatest number of distinct replies of anonymous members. All their multisets are tried.
const POOL_LIMIT: usize = 4;

/// Replies that differ only in the id of their sender.
#[derive(Clone, Debug, PartialEq, Eq, Hash, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct Pool {
    /// The reply, with its receiver instead of its sender.
    pub value: MessageId,
    /// The number of replies that the step takes.
    pub count: u8,
    /// Each member that may hold such a reply, with that reply under its own id.
    pub candidates: Vec<(usize, MessageId)>,
}

impl Pool {
    pub fn get_constraint(&self) -> Constraint {
        Constraint {
            token: Item::Witness(self.value),
            count: self.count,
        }
    }
}

/// The replies of one end of a gather.
#[derive(Clone, Debug, PartialEq, Eq, Hash, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct PooledRepliers {
    /// The named members with their replies.
    pub listed: Vec<(usize, MessageId)>,
    pub pools: Vec<Pool>,
    /// Whether the last reply is the last of `listed`, and not one of the last pool.
    pub ends_with_listed: bool,
}

/// The holders of one gather, where each anonymous one offers the replies of them all.
struct Pooling<'p> {
    named: Vec<&'p Holder>,
    /// Each reply in the terms of the representative, and its pool with a count of 0.
    pools: Vec<(MessageId, Pool)>,
    offers: Vec<Offer>,
}

impl Engine<'_> {
    /// Adds the steps for the subsets that `list_subsets` finds. Returns `None`, and adds nothing, if
    /// one of them depends on which anonymous members have replied.
    pub fn add_pooled_steps<'s>(
        &self,
        expansion: &mut Expansion,
        source: &CandidateState,
        actor: usize,
        holders: &[Holder],
        list_subsets: impl Fn(&[Offer]) -> BTreeSet<&'s Subset>,
    ) -> Option<()> {
        let (sets, pooling) = (
            &self.sets,
            self.create_pooling(&source.state, actor, holders)?,
        );
        let session = sets.model.get_session(pooling.pools[0].0);
        let mut ends = BTreeMap::new();
        for subset in list_subsets(&pooling.offers) {
            let (draft, cause, repliers) = self.take_subset(source, &pooling, subset);
            let steps = sets.list_steps(draft.state.members[actor], cause);
            let is_poolable = |step| self.is_step_poolable(&source.state, session, step);
            steps.global_steps.iter().all(is_poolable).then_some(())?;
            let get_class =
                |&(offer, choice): &(usize, usize)| (offer.min(pooling.named.len()), choice);
            let mut classes = Vec::from_iter(subset.0.iter().map(get_class));
            classes.sort_unstable();
            let results = Vec::from_iter(
                steps
                    .global_steps
                    .iter()
                    .map(|step| (step.label, step.images)),
            );
            ends.insert(
                (classes, subset.1),
                ((results, &steps.new_coverage), draft, cause, repliers),
            );
        }
        for ((classes, end), (results, draft, cause, repliers)) in &ends {
            // With one reply fewer, the same results have a weaker constraint.
            let is_superfluous = |index: usize| {
                let fewer = [&classes[..index], &classes[index + 1..]].concat();
                ends.get(&(fewer, *end))
                    .is_some_and(|other| other.0 == *results)
            };
            if !(0..classes.len()).any(is_superfluous) {
                self.add_steps(expansion, draft, actor, *cause, repliers);
            }
        }
        Some(())
    }

    fn create_pooling<'p>(
        &self,
        state: &State,
        actor: usize,
        holders: &'p [Holder],
    ) -> Option<Pooling<'p>> {
        let model = &self.sets.model;
        let get_representative = |holder: &Holder| {
            self.symmetry
                .get_representative(&state.center, holder.member)
        };
        let (named, anonymous): (Vec<_>, Vec<_>) =
            (holders.iter()).partition(|holder| get_representative(holder).is_none());
        let representative = get_representative(anonymous.get(1)?)?;
        let replies = BTreeSet::from_iter(
            anonymous
                .iter()
                .flat_map(|holder| holder.replies.iter().copied()),
        );
        if !model.settings.pooled_replies
            || replies.len() > POOL_LIMIT
            || state.center.constraints.len() + replies.len() >= MAX_CONSTRAINT_COUNT
            || anonymous
                .iter()
                .any(|holder| get_representative(holder) != Some(representative))
        {
            return None;
        }
        let create_pool = |&reply: &MessageId| {
            let members = anonymous.iter().map(|holder| holder.member);
            let candidates =
                members.map(|member| (member, self.assign_sender(state, member, reply)));
            let value = model.replace_member(reply, representative, actor);
            (
                reply,
                Pool {
                    value,
                    count: 0,
                    candidates: candidates.collect(),
                },
            )
        };
        let pools = Vec::from_iter(replies.iter().map(create_pool));
        let values = BTreeSet::from_iter(pools.iter().map(|pool| pool.1.value));
        let named_offers = named.iter().map(|holder| Offer {
            replies: holder.replies.clone(),
            has_twin: false,
        });
        let anonymous_offers = (0..anonymous.len()).map(|index| Offer {
            replies: pools
                .iter()
                .map(|pool| pool.1.candidates[index].1)
                .collect(),
            has_twin: index > 0,
        });
        let offers = named_offers.chain(anonymous_offers).collect();
        // A value becomes the token of a constraint, which stays as it is when a member gets a name.
        let is_symmetric = |&value: &MessageId| {
            self.symmetry
                .is_message_symmetric(&self.sets, &state.center, value, None)
        };
        (values.len() == pools.len() && values.iter().all(is_symmetric)).then_some(Pooling {
            named,
            pools,
            offers,
        })
    }

    /// Removes the named replies of `subset` from `source`, and constrains the others.
    fn take_subset(
        &self,
        source: &CandidateState,
        pooling: &Pooling,
        (pairs, end): &Subset,
    ) -> (CandidateState, Cause, Repliers) {
        let (sets, mut draft, mut listed) = (&self.sets, source.clone(), Vec::new());
        let (
            State {
                members, center, ..
            },
            mut pools,
        ) = (&mut draft.state, pooling.pools.clone());
        for &(offer, choice) in pairs {
            let Some(Holder { member, replies }) = pooling.named.get(offer) else {
                pools[choice].1.count += 1;
                continue;
            };
            let transform = Transform::TakeItem(Item::Reply(replies[choice]));
            members[*member] = (sets.apply_transform(members[*member], transform))
                .expect("a configuration holds the reply");
            listed.push((*member, replies[choice]));
        }
        let &(last_offer, last_choice) = pairs.last().expect("a subset has a reply");
        let ends_with_listed = last_offer < pooling.named.len();
        if !ends_with_listed {
            pools[last_choice..].rotate_left(1);
        }
        pools.retain(|pool| pool.1.count > 0);
        for (reply, pool) in &pools {
            for &(member, _) in &pool.candidates {
                members[member] = sets.apply_total_transform(
                    members[member],
                    Transform::PoolReply(*reply, pool.value),
                );
            }
            let mut constraint = pool.get_constraint();
            if has_defect!(sets.model, UncountedPools) {
                constraint.count = 1;
            }
            center.constraints.push(constraint);
        }
        center.constraints.sort_unstable();
        let replies = pairs
            .iter()
            .map(|&(offer, choice)| pooling.offers[offer].replies[choice]);
        let sequence = sets
            .model
            .accumulators
            .sequences
            .intern_value(replies.collect());
        let pools = pools.into_iter().map(|pool| pool.1).collect();
        let repliers = PooledRepliers {
            listed,
            pools,
            ends_with_listed,
        };
        (
            draft,
            Cause::Gather(sequence, *end),
            Repliers::Pooled(repliers.into()),
        )
    }

    /// Whether `step` closes `session`, and tells no anonymous members apart.
    fn is_step_poolable(&self, state: &State, session: MessageId, step: &GlobalStep) -> bool {
        let is_violation = self.sets.model.labels.get_value(step.label).is_violation;
        (is_violation || !self.sets.can_receive(step.images, session))
            && self
                .symmetry
                .is_step_symmetric(&self.sets, &state.center, step)
    }
}
