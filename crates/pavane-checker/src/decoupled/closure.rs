//! The closure of a set of configurations under local steps.

use super::accumulators::GatherEnd;
use super::bits::Bits;
use super::configuration::{Cause, Configuration, Dictionary, Item};
use super::locals::LocalId;
use super::model::{LOCAL_LABEL, Model};
use super::moves::Move;
use super::optional_ends::OptionalEnd;
use super::settings::{Fallback, has_defect};
use crate::transitions::MessageId;
use foldhash::HashMap;
use smallvec::SmallVec;

/// What the items of the dictionary do in one state. It is filled on demand.
#[derive(Default)]
struct StateEntry {
    known: Bits,
    dead: Bits,
    /// The messages that can have a local effect.
    effective: Bits,
    /// The indices of the maximal configurations with this state.
    maximal: SmallVec<[u32; 4]>,
}

struct Row {
    configuration: Configuration,
    entry: u32,
    is_maximal: bool,
}

/// The maximal configurations among those inserted. Indices are stable.
pub struct Closure<'c, 'a> {
    model: &'c Model<'a>,
    pub dictionary: Dictionary,
    /// Whether the gather of a reply to another member can still take it.
    is_open: &'c mut dyn FnMut(MessageId) -> bool,
    rows: Vec<Row>,
    entries: Vec<StateEntry>,
    entry_by_state: HashMap<LocalId, u32>,
    /// The items whose effect is the same in every state.
    common: StateEntry,
}

impl<'c, 'a> Closure<'c, 'a> {
    pub fn new(
        model: &'c Model<'a>,
        dictionary: Dictionary,
        capacity: usize,
        is_open: &'c mut dyn FnMut(MessageId) -> bool,
    ) -> Self {
        Self {
            model,
            dictionary,
            is_open,
            rows: Vec::with_capacity(capacity),
            entries: Vec::with_capacity(capacity),
            entry_by_state: HashMap::with_capacity_and_hasher(capacity, Default::default()),
            common: StateEntry::default(),
        }
    }

    /// Returns the number of accepted insertions, which is the index of the next one.
    pub fn count_insertions(&self) -> usize {
        self.rows.len()
    }

    fn find_entry(&mut self, state: LocalId) -> usize {
        *self.entry_by_state.entry(state).or_insert_with(|| {
            self.entries.push(StateEntry::default());
            self.entries.len() as u32 - 1
        }) as usize
    }

    /// Inserts a configuration that has no dead items. Returns `false` if it is dominated.
    pub fn insert_live(&mut self, candidate: Configuration) -> bool {
        let entry = self.find_entry(candidate.state);
        self.insert_row(candidate, entry)
    }

    /// Inserts `candidate` without the messages that can have no effect. Returns `false` if it is
    /// dominated.
    pub fn insert_configuration(&mut self, mut candidate: Configuration) -> bool {
        let entry = self.find_entry(candidate.state);
        self.classify_items(entry, &candidate);
        candidate.items.remove_all(&self.entries[entry].dead);
        candidate.items.remove_all(&self.common.dead);
        self.check_answered_messages(entry, &candidate);
        self.insert_row(candidate, entry)
    }

    fn insert_row(&mut self, candidate: Configuration, entry: usize) -> bool {
        let (rows, maximal) = (&mut self.rows, &mut self.entries[entry].maximal);
        let dominates = |&index: &u32| {
            candidate
                .items
                .is_subset(&rows[index as usize].configuration.items)
        };
        if maximal.iter().any(dominates) {
            return false;
        }
        maximal.retain(|&mut index| {
            let row = &mut rows[index as usize];
            row.is_maximal = !row.configuration.items.is_subset(&candidate.items);
            row.is_maximal
        });
        maximal.push(rows.len() as u32);
        rows.push(Row {
            configuration: candidate,
            entry: entry as u32,
            is_maximal: true,
        });
        true
    }

    fn classify_items(&mut self, entry: usize, Configuration { state, items }: &Configuration) {
        let (model, state, entry) = (self.model, *state, &mut self.entries[entry]);
        for index in items
            .subtract(&entry.known)
            .subtract(&self.common.known)
            .iterate()
        {
            let (target, is_dead) = match self.dictionary.get_item(index) {
                Item::Message(message) | Item::Answered(message) => {
                    if model.list_delivery_moves(state, message).next().is_some() {
                        entry.effective.insert(index);
                    }
                    (&mut *entry, model.is_dead(state, message))
                }
                Item::Reply(reply) if model.is_own_reply(state, reply) => {
                    (&mut *entry, model.is_dead(state, reply))
                }
                Item::Reply(reply) => (&mut self.common, !(self.is_open)(reply)),
                Item::RelaxedConstraint(..) => {
                    self.common.effective.insert(index);
                    (&mut self.common, false)
                }
                Item::Quorum(_) | Item::Witness(_) => (&mut self.common, false),
            };
            target.known.insert(index);
            if is_dead {
                target.dead.insert(index);
            }
        }
    }

    /// Checks the assumption of [`Item::Answered`].
    fn check_answered_messages(&mut self, entry: usize, configuration: &Configuration) {
        let (model, state) = (self.model, configuration.state);
        for index in configuration
            .items
            .intersect(&self.entries[entry].effective)
            .iterate()
        {
            let is_live = |reply| match model.is_own_reply(state, reply) {
                true => !model.is_dead(state, reply),
                false => (self.is_open)(reply),
            };
            if let Item::Answered(message) = self.dictionary.get_item(index)
                && !self
                    .dictionary
                    .is_redundant(model, configuration, message, is_live)
                && !has_defect!(model, UncheckedAnswers)
            {
                model.request_fallback(Fallback::ConsumedMessages(model.get_point(message)));
            }
        }
    }

    /// Adds every local future of the configurations from `first_index` on, which
    /// [`Self::insert_configuration`] has added. `record` receives the source index, the move and the
    /// optional end of each insertion.
    pub fn add_local_futures(
        &mut self,
        first_index: usize,
        mut record: impl FnMut(usize, Move, Option<OptionalEnd>),
    ) {
        let model = self.model;
        let mut results = Vec::new();
        for index in first_index.. {
            let Some(row) = self.rows.get(index) else {
                return;
            };
            let source = &row.configuration;
            if !model.check_closure_size(index, source.state) {
                return;
            } else if !row.is_maximal {
                continue;
            }
            let mut actions = model.list_action_moves(source.state, 0);
            if let Some(backup) = actions.find(|next| next.is_collected_backup)
                && !self.dictionary.has_item(source, backup.items[0])
            {
                // The result dominates the source, and is expanded in its stead.
                let result = self.dictionary.apply_move(model, source, backup, None);
                if self.insert_configuration(result) {
                    record(index, backup, None);
                }
                continue;
            }
            let messages = &self.entries[row.entry as usize].effective;
            self.dictionary.visit_moves(
                model,
                source,
                Cause::FREE,
                messages,
                |dictionary, next, consumed| {
                    if next.is_local_change() && !next.is_collected_backup {
                        results.push((
                            dictionary.apply_move(model, source, next, consumed),
                            next,
                            None,
                        ));
                    }
                },
            );
            for waiver in source.items.intersect(&self.common.effective).iterate() {
                let Item::RelaxedConstraint(value, count) = self.dictionary.get_item(waiver) else {
                    unreachable!("only waivers are effective in every state")
                };
                let end = OptionalEnd { value, count };
                let moves = model.list_gather_moves(
                    source.state,
                    model.get_sequence(end),
                    GatherEnd::Reply,
                );
                for next in moves.filter(|next| next.label == LOCAL_LABEL && !next.is_inert) {
                    let mut result = self.dictionary.apply_move(model, source, next, None);
                    if !has_defect!(model, UnconditionalEnds) {
                        result.items.remove(waiver);
                    }
                    results.push((result, next, Some(end)));
                }
            }
            for (result, next, end) in results.drain(..) {
                if self.insert_configuration(result) {
                    record(index, next, end);
                }
            }
        }
    }

    /// Returns the dictionary, and the maximal configurations with their indices.
    pub fn into_maximal(
        self,
    ) -> (
        Dictionary,
        impl Iterator<Item = (usize, Configuration)> + use<>,
    ) {
        let rows = self.rows.into_iter().enumerate();
        let maximal =
            rows.filter_map(|(index, row)| row.is_maximal.then_some((index, row.configuration)));
        (self.dictionary, maximal)
    }
}
