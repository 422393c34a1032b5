//! Ends of a gather without a join that count the replies of each value, instead of choosing their senders.
//!
//! Each multiset of values runs once in each waiting state, with arbitrary senders. The node records whether that
//! step reads or keeps them. If none does, the multisets with equal results become a few quorum constraints.
//! Unlike pools, this needs no anonymous members.

use super::accumulators::{GatherEnd, SequenceId};
use super::configuration::Cause;
use super::constraints::MAX_CONSTRAINT_COUNT;
use super::count_ranges::{Counts, cover_class};
use super::gathers::Holder;
use super::interner::Interner;
use super::locals::LocalId;
use super::model::{Model, SessionId};
use super::moves::Move;
use super::settings::has_defect;
use super::state::CandidateState;
use super::successors::{Engine, Expansion, Repliers};
use super::transforms::{Selection, SelectionId};
use crate::machine::Readiness;
use crate::transitions::{Memo, MessageId};
use dashmap::DashSet;
use smallvec::{SmallVec, smallvec};
use std::collections::{BTreeMap, BTreeSet};

/// The most multisets that one gather can store. With more, its subsets are enumerated.
const MULTISET_LIMIT: usize = 8_192;

/// What the holders can send to the frames that wait in one gather.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Offers {
    probes: SmallVec<[LocalId; 2]>,
    /// Sorted.
    values: Vec<MessageId>,
    /// The number of holders of each value.
    limits: Counts,
    holder_count: usize,
    has_timeout: bool,
}

/// One way to end the gather. The sender of each reply of `sequence` is the node with its index.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Multiset {
    end: GatherEnd,
    counts: Counts,
    sequence: SequenceId,
}

/// The multisets of one range.
struct CountedEnd {
    selection: SelectionId,
    count: u8,
    /// The step for one of them.
    cause: Cause,
}

type OffersId = u32;
type PartitionId = u32;

/// The tables of [`Engine::add_counted_reply_steps`]. A value is `None` if the replies cannot be counted.
pub struct ReplyCounts {
    multisets: Memo<Offers, Option<Vec<Multiset>>>,
    /// For each multiset, a number that is equal for those with equal moves, and 0 if it has none.
    partitions: Interner<Vec<u32>>,
    state_partitions: Memo<(OffersId, LocalId), Option<PartitionId>>,
    ends: Memo<(OffersId, Vec<PartitionId>), Vec<CountedEnd>>,
    /// The receives at which a step has used the senders. Most of their other steps would too.
    uncounted_points: DashSet<u64>,
}

impl ReplyCounts {
    pub fn new() -> Self {
        Self {
            multisets: Memo::new(12),
            partitions: Interner::default(),
            state_partitions: Memo::new(14),
            ends: Memo::new(12),
            uncounted_points: DashSet::new(),
        }
    }
}

impl Model<'_> {
    /// Lists the multisets that end the gather in some probe. Each subset of a stored multiset is stored too,
    /// or else one of the ends keeps the senders, so one order of each multiset suffices.
    fn list_multisets(&self, offers: &Offers) -> Option<Vec<Multiset>> {
        let mut multisets = BTreeSet::new();
        let intern = |replies| self.accumulators.sequences.intern_value(replies);
        for &probe in &offers.probes {
            let (mut ended_counts, mut stored_count) = (BTreeSet::new(), 0);
            let mut pending: Vec<(LocalId, Counts, Vec<MessageId>)> =
                vec![(probe, smallvec![0; offers.values.len()], Vec::new())];
            while let Some((probe, counts, replies)) = pending.pop() {
                stored_count += 1;
                (stored_count <= MULTISET_LIMIT && !self.is_stopped()).then_some(())?;
                let has_room = |&index: &usize| {
                    counts[index] < offers.limits[index] && replies.len() < offers.holder_count
                };
                for index in (0..counts.len()).filter(has_room) {
                    let reply = self.replace_sender(offers.values[index], Some(replies.len()))?;
                    if self
                        .list_delivery_moves(probe, reply)
                        .any(|next| next.reads_senders)
                    {
                        return None;
                    }
                    let (mut next_counts, next_replies) =
                        (counts.clone(), [&replies[..], &[reply]].concat());
                    next_counts[index] += 1;
                    if let Some(next) = self.store_reply(probe, reply) {
                        let is_sorted = counts[index + 1..].iter().all(|&count| count == 0);
                        pending.extend(is_sorted.then_some((next, next_counts, next_replies)));
                    } else if self.is_last_reply(probe, reply)
                        && ended_counts.insert(next_counts.clone())
                    {
                        let (end, sequence) = (GatherEnd::Reply, intern(next_replies));
                        multisets.insert(Multiset {
                            end,
                            counts: next_counts,
                            sequence,
                        });
                    }
                }
                if offers.has_timeout && !replies.is_empty() {
                    let (end, sequence) = (GatherEnd::Timeout, intern(replies));
                    multisets.insert(Multiset {
                        end,
                        counts,
                        sequence,
                    });
                }
            }
        }
        Some(Vec::from_iter(multisets))
    }

    /// Groups `multisets` by their moves in `state`.
    fn partition_multisets(
        &self,
        state: LocalId,
        session: SessionId,
        multisets: &[Multiset],
    ) -> Option<PartitionId> {
        let describe_move = |next: Move| {
            (
                next.label,
                next.state,
                next.coverage,
                next.is_inert,
                next.items.to_vec(),
                next.step.outcome,
            )
        };
        let timeouts = self
            .list_timeout_budgets(state, session)
            .flat_map(|budgets| self.list_action_moves(state, budgets));
        let timeouts = Vec::from_iter(timeouts.map(describe_move));
        let (mut classes, mut partition) = (BTreeMap::from([(Vec::new(), 0)]), Vec::new());
        for multiset in multisets {
            let moves = self.list_gather_moves(state, multiset.sequence, multiset.end);
            // Counting discards the other replies, so nothing may take them afterwards.
            let is_countable = |next: Move| {
                let has_no_result = next.is_inert || self.labels.get_value(next.label).is_violation;
                !next.reads_senders
                    && (has_no_result
                        || self.classify_message(next.state, session) == Readiness::Never)
            };
            moves.clone().all(is_countable).then_some(())?;
            let mut moves = Vec::from_iter(moves.map(describe_move));
            // A timeout without replies has a weaker constraint.
            if multiset.end == GatherEnd::Timeout
                && moves.iter().all(|next| timeouts.contains(next))
            {
                moves.clear();
            }
            let class_count = classes.len() as u32;
            partition.push(*classes.entry(moves).or_insert(class_count));
        }
        Some(self.reply_counts.partitions.intern_value(partition))
    }

    /// Covers each class of `multisets` on which all `partitions` agree.
    fn list_counted_ends(
        &self,
        offers: &Offers,
        multisets: &[Multiset],
        partitions: &[PartitionId],
    ) -> Vec<CountedEnd> {
        let mut classes = BTreeMap::<_, BTreeMap<Counts, SequenceId>>::new();
        for (index, multiset) in multisets.iter().enumerate() {
            let key = Vec::from_iter(
                partitions
                    .iter()
                    .map(|&id| self.reply_counts.partitions.get_value(id)[index]),
            );
            if key.iter().any(|&class| class != 0) {
                let class = classes.entry((multiset.end, key)).or_default();
                class.insert(multiset.counts.clone(), multiset.sequence);
            }
        }
        let mut ends = Vec::new();
        for ((end, _), sequences) in classes {
            for (range, counts) in cover_class(&sequences.keys().cloned().collect(), &offers.limits)
            {
                let indices =
                    Vec::from_iter((0..counts.len()).filter(|&index| range.maximums[index] > 0));
                let has_witnesses = indices.len() > 1 && !has_defect!(self, MissingMinimums);
                let witnesses = (indices.iter().filter(|_| has_witnesses))
                    .flat_map(|&index| vec![offers.values[index]; range.minimums[index].into()]);
                let result = offers.values[indices[0]];
                let selection = Selection {
                    session: self.get_session(result),
                    result,
                    witnesses: witnesses.collect(),
                    allowed: indices.iter().map(|&index| offers.values[index]).collect(),
                };
                ends.push(CountedEnd {
                    selection: self.selections.intern_value(selection),
                    count: range.total,
                    cause: Cause::Gather(sequences[counts], end),
                });
            }
        }
        ends
    }

    /// Returns `None` if a step of one of the waiting `states` uses the senders.
    fn find_counted_ends(&self, offers: &Offers, states: &[LocalId]) -> Option<&[CountedEnd]> {
        let (tables, session) = (&self.reply_counts, self.get_session(offers.values[0]));
        let (offers_id, multisets) =
            (tables.multisets).get_or_insert(offers, || self.list_multisets(offers));
        let multisets = multisets.as_ref()?;
        let get_partition = |&state: &LocalId| {
            let partition = || self.partition_multisets(state, session, multisets);
            *tables
                .state_partitions
                .get_or_insert(&(offers_id, state), partition)
                .1
        };
        let state_count = if has_defect!(self, SampledPartitions) {
            1
        } else {
            states.len()
        };
        let mut partitions =
            (states.iter().take(state_count).map(get_partition)).collect::<Option<Vec<_>>>()?;
        partitions.sort_unstable();
        partitions.dedup();
        let key = (offers_id, partitions);
        Some(
            (tables.ends)
                .get_or_insert(&key, || self.list_counted_ends(offers, multisets, &key.1))
                .1,
        )
    }

    /// Moves to the end of `replies` one that ends the gather of `probe` after it has stored the others.
    pub fn order_replies(&self, probe: LocalId, replies: &mut [MessageId]) -> Option<()> {
        for _ in 0..replies.len() {
            let (&last, stored) = replies.split_last()?;
            let filled =
                (stored.iter()).try_fold(probe, |probe, &reply| self.store_reply(probe, reply));
            if filled.is_some_and(|probe| self.is_last_reply(probe, last)) {
                return Some(());
            }
            replies.rotate_right(1);
        }
        None
    }
}

impl Engine<'_> {
    /// Adds one step for each range of multisets with one result. Returns `None`, and adds nothing, if the senders
    /// matter.
    pub fn add_counted_reply_steps(
        &self,
        expansion: &mut Expansion,
        source: &CandidateState,
        actor: usize,
        holders: &[Holder],
        has_timeout: bool,
    ) -> Option<()> {
        let (sets, model, state) = (&self.sets, &self.sets.model, &source.state);
        let session = model.get_session(holders.first()?.replies[0]);
        let (point, uncounted_points) = (
            model.get_point(session),
            &model.reply_counts.uncounted_points,
        );
        (model.settings.counted_replies && !uncounted_points.contains(&point)).then_some(())?;
        let mut limits = BTreeMap::<_, u8>::new();
        for &reply in holders.iter().flat_map(|holder| &holder.replies) {
            *limits.entry(model.get_map_value(reply)?).or_default() += 1;
        }
        // A value becomes the token of a constraint, which stays as it is when a member gets a name.
        let is_symmetric = |&value| {
            self.symmetry
                .is_message_symmetric(sets, &state.center, value, None)
        };
        let has_room = state.center.constraints.len() + limits.len() < MAX_CONSTRAINT_COUNT;
        (has_room && limits.keys().all(is_symmetric)).then_some(())?;
        let waiting = sets.get_waiting(state.members[actor], session);
        let offers = Offers {
            probes: waiting.probes.clone(),
            values: limits.keys().copied().collect(),
            limits: limits.into_values().collect(),
            holder_count: holders.len(),
            has_timeout,
        };
        let Some(ends) = model.find_counted_ends(&offers, &waiting.states) else {
            uncounted_points.insert(point);
            return None;
        };
        for &CountedEnd {
            selection,
            count,
            cause,
        } in ends
        {
            let steps = sets.list_steps(state.members[actor], cause);
            if steps.global_steps.is_empty()
                && steps
                    .new_coverage
                    .iter()
                    .all(|&coverage| model.is_covered(coverage))
            {
                continue;
            }
            let mut draft = source.clone();
            self.constrain_replies(&mut draft.state, holders, selection, count);
            self.add_steps(
                expansion,
                &draft,
                actor,
                cause,
                &Repliers::Counted { selection, count },
            );
        }
        Some(())
    }
}
