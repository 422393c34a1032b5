//! Interned sets of configurations, and the memoised operations on them.

use super::accumulators::SequenceId;
use super::bits::Bits;
use super::closure::Closure;
use super::configuration::{Cause, Configuration, Dictionary, Item};
use super::locals::LocalId;
use super::model::{CoverageId, LOCAL_LABEL, LabelId, Model, SessionId};
use super::moves::Move;
use super::optional_ends::OptionalEnd;
use super::packed_set::PackedSet;
use super::settings::{Fallback, has_defect};
use super::transforms::{Rewrite, Transform};
use crate::machine::BudgetMask;
use crate::transitions::{Memo, MessageId};
use dashmap::DashMap;
use foldhash::fast::RandomState;
use smallvec::SmallVec;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

pub type SetId = u32;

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
    pub states: Box<[LocalId]>,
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

/// What happens to a set before its closure.
#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Change {
    None,
    /// Each configuration of a closed set receives these messages.
    Messages(SmallVec<[MessageId; 2]>),
    /// The configurations from before the optional end remain, with its waiver and their own reply marked.
    Marking(OptionalEnd),
}

/// A closure, with the answers about open gathers that it depends on.
type ClosureEntry = (Box<[(SessionId, bool)]>, SetId);

/// The measured share of one set in the memo tables.
const TABLE_BYTES_PER_SET: usize = 800;

struct SetRecord {
    packed: Arc<PackedSet>,
    summary: OnceLock<Box<Summary>>,
}

pub struct SetStore<'a> {
    pub model: Arc<Model<'a>>,
    sets: Memo<[u64; 2], SetRecord>,
    transforms: Memo<(SetId, Transform), Option<SetId>>,
    closures: DashMap<(SetId, Change), SmallVec<[ClosureEntry; 1]>, RandomState>,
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

    /// Exchanges the sets of two stores, without their tables and their estimated sizes.
    pub fn swap_sets(&mut self, other: &mut Self) {
        std::mem::swap(&mut self.sets, &mut other.sets);
    }

    /// Frees the tables that have an allocation for each entry in parallel.
    pub fn drop_tables<'s>(self, scope: &'s std::thread::Scope<'s, '_>) {
        let Self {
            sets,
            closures,
            steps,
            ..
        } = self;
        scope.spawn(|| drop(sets));
        scope.spawn(|| drop(closures));
        scope.spawn(|| drop(steps));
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

    /// Returns `set` in a form that outlives the store.
    pub fn export_set(&self, set: SetId) -> Arc<PackedSet> {
        Arc::clone(&self.sets.get(set).packed)
    }

    pub fn intern_set(&self, packed: Arc<PackedSet>) -> SetId {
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

    /// Interns the maximal elements of `configurations`, which must not be empty.
    pub fn intern_configurations(
        &self,
        dictionary: &Dictionary,
        mut configurations: Vec<Configuration>,
    ) -> SetId {
        if has_defect!(self.model, IgnoredItems) {
            configurations.sort_by_key(|configuration| configuration.state);
            configurations.dedup_by_key(|configuration| configuration.state);
        }
        let packed = PackedSet::pack_configurations(dictionary, configurations);
        self.model
            .record_set_size(packed.list_configurations().len());
        self.intern_set(Arc::new(packed))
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
        let mut budget_masks = Vec::new();
        for &state in &states {
            let masks = model.get_info(state).budget_masks.iter();
            masks.for_each(|mask| {
                budget_masks.extend((!budget_masks.contains(mask)).then_some(*mask))
            });
        }
        let mut sessions = Vec::new();
        for &item in packed.list_items() {
            match item {
                Item::Message(message) => {
                    budget_masks.extend(model.get_route(message).duplicate_budgets)
                }
                Item::Reply(reply) => sessions.push(model.get_session(reply)),
                Item::Answered(_)
                | Item::Quorum(_)
                | Item::Witness(_)
                | Item::RelaxedConstraint(..) => {}
            }
        }
        budget_masks.sort_unstable();
        budget_masks.dedup();
        let reply_count = sessions.len();
        sessions.sort_unstable();
        sessions.dedup();
        let dictionary = packed.create_dictionary();
        let count_most = |items: Bits| {
            let configurations = packed.list_configurations();
            let counts = configurations
                .map(|configuration| configuration.items.intersect(&items).iterate().count());
            counts.max().unwrap_or(0)
        };
        for &session in sessions.iter().filter(|_| sessions.len() < reply_count) {
            let replies = dictionary.list_replies(model, session).into_iter();
            if count_most(replies.map(|reply| reply.0).collect()) > 1 {
                model.request_fallback(Fallback::SentReplies);
            }
        }
        let max_message_count = count_most(
            dictionary.select_items(|item| matches!(item, Item::Message(message) | Item::Reply(message) if model.is_traffic(message))),
        );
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
            let mut states = Vec::new();
            for state in self.get_set(set).list_states() {
                if let Some(probe) = self.model.find_probe(state, session) {
                    states.push(state);
                    probes.insert(probe);
                    timeout_budgets.extend(self.model.list_timeout_budgets(state, session));
                }
            }
            Waiting {
                states: states.into(),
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
        let (model, packed) = (&self.model, self.get_set(set));
        let mut images = BTreeMap::<LabelId, (Option<u64>, Vec<Configuration>)>::new();
        let mut new_coverage = Vec::new();
        let mut dictionary = packed.create_dictionary();
        let sources: Vec<_> = packed.list_configurations().collect();
        let messages = dictionary.select_items(|item| match (item, cause) {
            (Item::Message(_), Cause::FREE) => true,
            (Item::Message(message), Cause::Budgets(budgets)) => {
                model.get_route(message).duplicate_budgets == Some(budgets)
            }
            _ => false,
        });
        for peers in sources.chunk_by(|left, right| left.state == right.state) {
            let mut held = Bits::default();
            peers
                .iter()
                .for_each(|source| held.insert_all(&source.items));
            // Most deliveries are local, and the closure has taken those.
            let is_notable = |&index: &usize| match (dictionary.get_item(index), cause) {
                (Item::Message(message), Cause::FREE) => {
                    let mut moves = model.list_delivery_moves(peers[0].state, message);
                    moves.any(|next| next.label != LOCAL_LABEL || !model.is_covered(next.coverage))
                }
                _ => true,
            };
            let notable = Bits::from_iter(held.intersect(&messages).iterate().filter(is_notable));
            for source in peers {
                dictionary.visit_moves(
                    model,
                    source,
                    cause,
                    &notable,
                    |dictionary, next, consumed| {
                        if !model.is_covered(next.coverage)
                            && !new_coverage.contains(&next.coverage)
                        {
                            new_coverage.push(next.coverage);
                        }
                        let is_redundant = next.is_inert
                            || next.label == LOCAL_LABEL
                                && match cause {
                                    Cause::Budgets(_) => true,
                                    Cause::SharedMessage(_)
                                    | Cause::SharedDuplicate(..)
                                    | Cause::HeldMessage(_) => !next.is_local_change(),
                                    Cause::Gather(sequence, _) => self.is_end_dominated(
                                        dictionary, &sources, source, next, sequence,
                                    ),
                                };
                        if !is_redundant {
                            let entry = images
                                .entry(next.label)
                                .or_insert_with(|| (model.get_site(next.coverage), Vec::new()));
                            entry
                                .1
                                .push(dictionary.apply_move(model, source, next, consumed));
                        }
                    },
                );
            }
        }
        let global_steps = images
            .into_iter()
            .map(|(label, (site, images))| GlobalStep {
                label,
                images: self.intern_configurations(&dictionary, images),
                site,
            });
        Steps {
            global_steps: global_steps.collect(),
            new_coverage: new_coverage.into(),
        }
    }

    /// Whether local steps lead to where the silent end `next` of a gather does. That is so if the
    /// gather is stale and can time out without a budget. `set` is sorted.
    pub fn is_end_dominated(
        &self,
        dictionary: &mut Dictionary,
        set: &[Configuration],
        source: &Configuration,
        next: Move,
        sequence: SequenceId,
    ) -> bool {
        let model = &self.model;
        let session = model.get_session(model.accumulators.sequences.get_value(sequence)[0]);
        let image = dictionary.apply_move(model, source, next, None);
        let is_of_gather = |index| match dictionary.get_item(index) {
            Item::Reply(token) | Item::Quorum(token) | Item::Witness(token) => {
                model.get_session(token) == session
            }
            _ => false,
        };
        let peers = set[set.partition_point(|other| other.state < image.state)..].iter();
        let mut peers = peers.take_while(|other| other.state == image.state);
        peers.any(|other| {
            image
                .items
                .subtract(&other.items)
                .iterate()
                .all(is_of_gather)
        })
    }

    /// Returns `None` if no configuration remains.
    pub fn apply_transform(&self, set: SetId, transform: Transform) -> Option<SetId> {
        let compute = || {
            let packed = self.get_set(set);
            let mut dictionary = packed.create_dictionary();
            let rewrite = Rewrite::new(&self.model, &mut dictionary, transform);
            let mut configurations = Vec::from_iter(packed.list_configurations());
            configurations.retain_mut(|configuration| rewrite.apply_to(&self.model, configuration));
            (!configurations.is_empty())
                .then(|| self.intern_configurations(&dictionary, configurations))
        };
        *self.transforms.get_or_insert(&(set, transform), compute).1
    }

    /// Applies a transform that keeps every configuration.
    pub fn apply_total_transform(&self, set: SetId, transform: Transform) -> SetId {
        self.apply_transform(set, transform)
            .expect("the transform keeps every configuration")
    }

    /// Returns the closure of `set` under local steps after `change`. `is_open` says whether a gather
    /// takes replies.
    pub fn close_set(
        &self,
        set: SetId,
        change: Change,
        is_open: impl Fn(SessionId) -> bool,
    ) -> SetId {
        let key = (set, change);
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
        let result = self.compute_closure(set, &key.1, &mut |reply| match answers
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
        change: &Change,
        is_open: &mut dyn FnMut(MessageId) -> bool,
    ) -> SetId {
        let (model, packed) = (&self.model, self.get_set(set));
        let sources = packed.list_configurations();
        let mut closure = Closure::new(
            model,
            packed.create_dictionary(),
            2 * sources.len(),
            is_open,
        );
        let (mut seeds, mut first_index) = (Vec::new(), 0);
        match *change {
            Change::None => seeds.extend(sources),
            Change::Marking(end) => {
                let waiver = closure.dictionary.get_index(end.get_waiver());
                let keeps_all = !packed.has_item(end.get_waiver()) || has_defect!(model, LateMarks);
                let marking = Rewrite::new(
                    model,
                    &mut closure.dictionary,
                    Transform::MarkReplies(end.value),
                );
                for mut source in
                    sources.filter(|source| keeps_all || source.items.contains(waiver))
                {
                    if !packed.has_item(end.get_waiver()) {
                        source.items.insert(waiver);
                    }
                    marking.apply_to(model, &mut source);
                    seeds.push(source);
                }
            }
            // The earlier local steps of a closed set commute with the arrival of a message, so
            // only its deliveries lead to configurations that are not in the set.
            Change::Messages(ref messages) => {
                for mut source in sources {
                    let (state, dictionary) = (source.state, &mut closure.dictionary);
                    for &message in messages
                        .iter()
                        .filter(|&&message| !model.is_dead(state, message))
                    {
                        dictionary.add_item(&mut source, Item::Message(message));
                    }
                    for &message in messages {
                        let moves = model
                            .list_delivery_moves(state, message)
                            .filter(Move::is_local_change);
                        seeds.extend(moves.map(|next| {
                            dictionary.apply_move(model, &source, next, Some(message))
                        }));
                    }
                    closure.insert_live(source);
                }
                first_index = closure.count_insertions();
            }
        }
        for seed in seeds {
            closure.insert_configuration(seed);
        }
        closure.add_local_futures(first_index, |_, _, _| {});
        let (dictionary, maximal) = closure.into_maximal();
        self.intern_configurations(&dictionary, maximal.map(|pair| pair.1).collect())
    }
}

fn get_feature(state: LocalId) -> u128 {
    1 << (state.wrapping_mul(0x9E37_79B9) >> 25)
}
