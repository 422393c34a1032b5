//! Interned sets of configurations, and the memoised operations on them.

use super::accumulators::SequenceId;
use super::configuration::{Antichain, Cause, Configuration, Item};
use super::model::{CoverageId, LOCAL_LABEL, LabelId, LocalId, Model, Move, SessionId};
use super::packed_set::PackedSet;
use super::renaming::PermutationId;
use super::settings::{Fallback, has_defect};
use super::state::Constraint;
use crate::machine::BudgetMask;
use crate::transitions::{Memo, MessageId};
use dashmap::DashMap;
use foldhash::fast::RandomState;
use smallvec::SmallVec;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

pub type SetId = u32;
pub type SelectionId = u32;

/// The quorums of one join gather whose replies join to `result`. Values are replies without a sender.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Selection {
    pub session: SessionId,
    pub result: MessageId,
    /// The values that `result` absorbs. Every member of the quorum sent one.
    pub allowed: Vec<MessageId>,
    /// Values whose join is `result`; each occurs in the quorum. Empty if that is implied.
    pub witnesses: Vec<MessageId>,
}

impl Selection {
    /// Lists the constraints under which a quorum of `count` members has this selection.
    pub fn list_constraints(&self, count: u8) -> impl Iterator<Item = Constraint> {
        let witnesses = self.witnesses.iter().map(|&value| Constraint {
            token: Item::Witness(value),
            count: 1,
        });
        witnesses.chain([Constraint {
            token: Item::Quorum(self.result),
            count,
        }])
    }
}

/// A function on single configurations that maps a closed set to a closed set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Transform {
    /// Replaces the replies of a gather by the tokens that they earn.
    CountReplies(SelectionId),
    /// Gives the quorum token of this value to the configurations whose reply has it.
    MarkReplies(MessageId),
    DropReplies(SessionId),
    AddItem(Item),
    /// Keeps the configurations that hold the item. The result is not closed.
    RequireItem(Item),
    /// Keeps the configurations that hold the item, and removes it.
    TakeItem(Item),
    DropItem(Item),
    Rename(PermutationId),
}

/// Facts that are derived once for each set.
pub struct Summary {
    /// A Bloom filter of the states and items. It is monotone under inclusion.
    pub features: u128,
    /// The distinct budgets of the actions that spend some.
    pub budget_masks: SmallVec<[BudgetMask; 4]>,
    /// The gathers to which some configuration holds a reply.
    pub sessions: SmallVec<[SessionId; 4]>,
    /// The most messages and replies in one configuration.
    pub max_message_count: usize,
}

/// The frames of one set that wait in one gather.
pub struct Waiting {
    pub probes: SmallVec<[LocalId; 2]>,
    /// The distinct budgets of the actions that can read the accumulator.
    pub timeout_budgets: SmallVec<[BudgetMask; 2]>,
}

/// The steps of one set for one cause.
pub struct Steps {
    /// The global steps by label, each with the configurations that it leads to. Those are not yet
    /// closed under local steps.
    pub global_steps: Box<[GlobalStep]>,
    /// The coverage of local and global moves that had not been recorded when they were listed.
    pub new_coverage: Box<[CoverageId]>,
}

#[derive(Clone, Copy)]
pub struct GlobalStep {
    pub label: LabelId,
    pub images: SetId,
    /// The last statement of one of the moves, for the report.
    pub site: Option<u64>,
}

/// The messages to add to every configuration before the closure.
type ClosureKey = (SetId, SmallVec<[MessageId; 2]>);
/// A closure, with the answers about open gathers that it depends on.
type ClosureEntry = (Box<[(SessionId, bool)]>, SetId);

/// The measured share of one set in the memo tables.
const TABLE_BYTES_PER_SET: usize = 640;

struct SetRecord {
    packed: Arc<PackedSet>,
    summary: OnceLock<Box<Summary>>,
}

pub struct SetStore<'a> {
    pub model: Arc<Model<'a>>,
    sets: Memo<[u64; 2], SetRecord>,
    transforms: Memo<(SetId, Transform), Option<SetId>>,
    closures: DashMap<ClosureKey, SmallVec<[ClosureEntry; 1]>, RandomState>,
    steps: Memo<(SetId, Cause), Steps>,
    live_messages: Memo<(SetId, MessageId), bool>,
    waiting: Memo<(SetId, SessionId), Waiting>,
    byte_count: AtomicUsize,
}

impl<'a> SetStore<'a> {
    pub fn new(model: Arc<Model<'a>>) -> Self {
        Self {
            model,
            sets: Memo::new(0),
            transforms: Memo::new(16),
            closures: DashMap::default(),
            steps: Memo::new(16),
            live_messages: Memo::new(16),
            waiting: Memo::new(14),
            byte_count: AtomicUsize::new(0),
        }
    }

    pub fn get_set(&self, set: SetId) -> &PackedSet {
        &self.sets.get(set).packed
    }

    pub fn count_sets(&self) -> usize {
        self.sets.count_entries()
    }

    /// Estimates the memory of the sets and of the tables that are indexed by them.
    pub fn estimate_bytes(&self) -> usize {
        self.byte_count.load(Ordering::Relaxed)
    }

    /// Adds `set` of the store `other`.
    pub fn import_set(&self, other: &Self, set: SetId) -> SetId {
        self.intern_set(Arc::clone(&other.sets.get(set).packed))
    }

    fn intern_set(&self, packed: Arc<PackedSet>) -> SetId {
        let fingerprint = packed.get_fingerprint();
        let create_record = || {
            self.byte_count.fetch_add(
                packed.count_bytes() + TABLE_BYTES_PER_SET,
                Ordering::Relaxed,
            );
            SetRecord {
                packed,
                summary: OnceLock::new(),
            }
        };
        self.sets.get_or_insert(&fingerprint, create_record).0
    }

    /// Interns the maximal elements of `configurations`, unless there are none.
    pub fn intern_configurations(
        &self,
        configurations: impl IntoIterator<Item = Configuration>,
    ) -> Option<SetId> {
        let mut antichain = Antichain::default();
        for configuration in configurations {
            antichain.insert_configuration(configuration);
        }
        (antichain.count_insertions() > 0).then(|| self.intern_antichain(antichain))
    }

    fn intern_antichain(&self, antichain: Antichain) -> SetId {
        let mut configurations: Vec<_> = antichain
            .list_maximal()
            .map(|(_, configuration)| configuration)
            .collect();
        if has_defect!(self.model, IgnoredItems) {
            configurations.sort_by_key(|configuration| configuration.state);
            configurations.dedup_by_key(|configuration| configuration.state);
        }
        self.model.record_set_size(configurations.len());
        self.intern_set(Arc::new(PackedSet::pack_configurations(&configurations)))
    }

    pub fn get_summary(&self, set: SetId) -> &Summary {
        self.sets
            .get(set)
            .summary
            .get_or_init(|| Box::new(self.compute_summary(set)))
    }

    fn compute_summary(&self, set: SetId) -> Summary {
        let (model, packed) = (&self.model, self.get_set(set));
        let states = packed.list_states();
        let mut budget_masks: Vec<_> = states
            .iter()
            .flat_map(|&state| model.list_budget_masks(state))
            .collect();
        let mut sessions = Vec::new();
        for &item in packed.list_items() {
            match item {
                Item::Message(message) => {
                    budget_masks.extend(model.get_route(message).duplicate_budgets)
                }
                Item::Reply(reply) => sessions.push(model.get_session(reply)),
                Item::Answered(_) | Item::Quorum(_) | Item::Witness(_) | Item::Waiver(..) => {}
            }
        }
        budget_masks.sort_unstable();
        budget_masks.dedup();
        let reply_count = sessions.len();
        sessions.sort_unstable();
        sessions.dedup();
        let mut max_message_count = 0;
        for mut configuration in packed.list_configurations() {
            let is_message = |item: &&Item| matches!(item, Item::Message(_) | Item::Reply(_));
            max_message_count =
                max_message_count.max(configuration.items.iter().filter(is_message).count());
            for &session in sessions.iter().filter(|_| sessions.len() < reply_count) {
                if self.take_reply(&mut configuration, session).is_some()
                    && self.take_reply(&mut configuration, session).is_some()
                {
                    model.request_fallback(Fallback::SentReplies);
                }
            }
        }
        Summary {
            features: states
                .iter()
                .fold(0, |bits, &state| bits | get_feature(state)),
            budget_masks: SmallVec::from_slice(&budget_masks),
            sessions: SmallVec::from_slice(&sessions),
            max_message_count,
        }
    }

    /// Lists the replies that some configuration holds.
    pub fn list_replies(&self, set: SetId) -> impl Iterator<Item = MessageId> {
        self.get_set(set)
            .list_items()
            .iter()
            .filter_map(|item| match *item {
                Item::Reply(reply) => Some(reply),
                _ => None,
            })
    }

    /// Whether some configuration of `set` can still take `message`.
    pub fn can_receive(&self, set: SetId, message: MessageId) -> bool {
        let is_live = || {
            self.get_set(set)
                .list_states()
                .into_iter()
                .any(|state| !self.model.is_dead(state, message))
        };
        *self.live_messages.get_or_insert(&(set, message), is_live).1
    }

    /// Returns how the configurations of `set` wait for replies to `session`.
    pub fn get_waiting(&self, set: SetId, session: SessionId) -> &Waiting {
        let compute = || {
            let (mut probes, mut timeout_budgets) = (BTreeSet::new(), BTreeSet::new());
            for state in self.get_set(set).list_states() {
                if let Some(probe) = self.model.find_probe(state, session) {
                    probes.insert(probe);
                    timeout_budgets.extend(self.model.list_timeout_budgets(state, session));
                }
            }
            Waiting {
                probes: probes.into_iter().collect(),
                timeout_budgets: timeout_budgets.into_iter().collect(),
            }
        };
        self.waiting.get_or_insert(&(set, session), compute).1
    }

    pub fn list_steps(&self, set: SetId, cause: Cause) -> &Steps {
        self.steps
            .get_or_insert(&(set, cause), || self.compute_steps(set, cause))
            .1
    }

    fn compute_steps(&self, set: SetId, cause: Cause) -> Steps {
        let mut images = BTreeMap::<LabelId, (Option<u64>, Vec<Configuration>)>::new();
        let mut new_coverage = Vec::new();
        let sources: Vec<_> = self.get_set(set).list_configurations().collect();
        for source in &sources {
            source.visit_moves(&self.model, cause, |next, consumed| {
                if !self.model.is_covered(next.coverage) && !new_coverage.contains(&next.coverage) {
                    new_coverage.push(next.coverage);
                }
                let is_redundant = next.label == LOCAL_LABEL
                    && match cause {
                        Cause::Budgets(_) => true,
                        Cause::SharedMessage(_) | Cause::SharedDuplicate(..) => {
                            !next.is_local_change()
                        }
                        Cause::Gather(sequence, _) => {
                            self.is_end_dominated(&sources, source, next, sequence)
                        }
                    };
                if !is_redundant {
                    let entry = images
                        .entry(next.label)
                        .or_insert_with(|| (self.model.get_site(next), Vec::new()));
                    entry.1.push(source.apply_move(&self.model, next, consumed));
                }
            });
        }
        let global_steps = images.into_iter().filter_map(|(label, (site, images))| {
            Some(GlobalStep {
                label,
                images: self.intern_configurations(images)?,
                site,
            })
        });
        Steps {
            global_steps: global_steps.collect(),
            new_coverage: new_coverage.into(),
        }
    }

    /// Whether local steps lead to where the silent end `next` of a gather does. That is so if the
    /// gather is stale and can time out without a budget.
    pub fn is_end_dominated(
        &self,
        set: &[Configuration],
        source: &Configuration,
        next: &Move,
        sequence: SequenceId,
    ) -> bool {
        let model = &self.model;
        let mut image = source.apply_move(model, next, None);
        let session = model.get_session(model.accumulators.sequences.get_value(sequence)[0]);
        image.items.retain(|item| match *item {
            Item::Reply(token) | Item::Quorum(token) | Item::Witness(token) => {
                model.get_session(token) != session
            }
            _ => true,
        });
        set.iter().any(|other| image.is_dominated_by(other))
    }

    /// Returns `None` if no configuration remains.
    pub fn apply_transform(&self, set: SetId, transform: Transform) -> Option<SetId> {
        let compute = || {
            let configurations = self.get_set(set).list_configurations();
            self.intern_configurations(
                configurations.filter_map(|source| self.transform_configuration(source, transform)),
            )
        };
        *self.transforms.get_or_insert(&(set, transform), compute).1
    }

    /// Applies a transform that keeps every configuration.
    pub fn apply_total_transform(&self, set: SetId, transform: Transform) -> SetId {
        self.apply_transform(set, transform)
            .expect("the transform keeps every configuration")
    }

    pub fn transform_configuration(
        &self,
        mut configuration: Configuration,
        transform: Transform,
    ) -> Option<Configuration> {
        let model = &self.model;
        match transform {
            Transform::CountReplies(selection) => {
                let selection = self.model.selections.get_value(selection);
                // The gather ends here, and not at its optional end.
                configuration.items.retain(|item| {
                    !matches!(*item, Item::Quorum(value) | Item::Waiver(value, _) if value == selection.result)
                });
                if let Some(reply) = self.take_reply(&mut configuration, selection.session) {
                    let value = model
                        .get_join_value(reply)
                        .expect("a counted gather has a join");
                    if selection.allowed.contains(&value) {
                        configuration.add_item(Item::Quorum(selection.result));
                    }
                    if selection.witnesses.contains(&value) {
                        configuration.add_item(Item::Witness(value));
                    }
                }
            }
            Transform::MarkReplies(value) => {
                if self.find_unmarked_reply(&configuration, value).is_some() {
                    configuration.add_item(Item::Quorum(value));
                }
            }
            Transform::AddItem(item) => configuration.add_item(item),
            Transform::RequireItem(item) => {
                return configuration.has_item(item).then_some(configuration);
            }
            Transform::DropReplies(session) => {
                while self.take_reply(&mut configuration, session).is_some() {}
            }
            Transform::TakeItem(item) => {
                return configuration.remove_item(item).then_some(configuration);
            }
            Transform::DropItem(item) => drop(configuration.remove_item(item)),
            Transform::Rename(permutation) => {
                configuration.state = model.rename_state(configuration.state, permutation);
                for item in &mut configuration.items {
                    *item = model.rename_item(*item, permutation);
                }
                configuration.items.sort_unstable();
            }
        }
        Some(configuration)
    }

    /// Returns the reply with `value` that `configuration` holds, unless it has the token for it.
    pub fn find_unmarked_reply(
        &self,
        configuration: &Configuration,
        value: MessageId,
    ) -> Option<MessageId> {
        let reply = configuration.items.iter().find_map(|item| match *item {
            Item::Reply(reply) if self.model.get_join_value(reply) == Some(value) => Some(reply),
            _ => None,
        });
        reply.filter(|_| !configuration.has_item(Item::Quorum(value)))
    }

    /// Removes the reply to `session` that `configuration` holds.
    pub fn take_reply(
        &self,
        configuration: &mut Configuration,
        session: SessionId,
    ) -> Option<MessageId> {
        let reply = configuration.items.iter().find_map(|item| match *item {
            Item::Reply(reply) if self.model.get_session(reply) == session => Some(reply),
            _ => None,
        })?;
        configuration
            .remove_item(Item::Reply(reply))
            .then_some(reply)
    }

    /// Returns the closure of `set` under local steps. With `messages`, `set` must be closed, and
    /// they are added to each configuration first. `is_open` says whether a gather takes replies.
    pub fn close_set(
        &self,
        set: SetId,
        messages: &[MessageId],
        is_open: impl Fn(SessionId) -> bool,
    ) -> SetId {
        let key = (set, SmallVec::from_slice(messages));
        if let Some(entries) = self.closures.get(&key) {
            let is_valid = |entry: &&ClosureEntry| {
                entry
                    .0
                    .iter()
                    .all(|&(session, was_open)| is_open(session) == was_open)
            };
            if let Some(entry) = entries.iter().find(is_valid) {
                return entry.1;
            }
        }
        let mut answers: Vec<(MessageId, bool)> = Vec::new();
        let get_session = |reply| self.model.get_session(reply);
        let result = self.compute_closure(set, messages, &mut |reply| match answers
            .iter()
            .find(|pair| pair.0 == reply)
        {
            Some(pair) => pair.1,
            None => {
                answers.push((reply, is_open(get_session(reply))));
                answers[answers.len() - 1].1
            }
        });
        let mut dependencies: Vec<_> = answers
            .into_iter()
            .map(|(reply, is_open)| (get_session(reply), is_open))
            .collect();
        dependencies.sort_unstable();
        dependencies.dedup();
        self.closures
            .entry(key)
            .or_default()
            .push((dependencies.into(), result));
        result
    }

    fn compute_closure(
        &self,
        set: SetId,
        messages: &[MessageId],
        is_open: &mut impl FnMut(MessageId) -> bool,
    ) -> SetId {
        let model = &self.model;
        let (mut antichain, mut seeds) = (Antichain::default(), Vec::new());
        for mut configuration in self.get_set(set).list_configurations() {
            if messages.is_empty() {
                configuration.remove_dead_items(model, is_open);
            }
            // The earlier local steps of a closed set commute with the arrival of a message, so
            // only its deliveries lead to configurations that are not in the set.
            let state = configuration.state;
            for &message in messages
                .iter()
                .filter(|&&message| !model.is_dead(state, message))
            {
                configuration.add_item(Item::Message(message));
            }
            for &message in messages {
                let local_moves = model
                    .list_delivery_moves(state, message)
                    .iter()
                    .filter(|next| next.is_local_change());
                seeds.extend(
                    local_moves.map(|next| configuration.apply_move(model, next, Some(message))),
                );
            }
            antichain.insert_configuration(configuration);
        }
        let first_index = if messages.is_empty() {
            0
        } else {
            antichain.count_insertions()
        };
        for mut seed in seeds {
            seed.remove_dead_items(model, is_open);
            antichain.insert_configuration(seed);
        }
        antichain.compute_closure(model, first_index, is_open, |_, _, _| {});
        self.intern_antichain(antichain)
    }
}

fn get_feature(state: LocalId) -> u128 {
    1 << (state.wrapping_mul(0x9E37_79B9) >> 25)
}
