//! The states of single members.
//!
//! A large search has tens of millions of them, so this store is far smaller than the
//! transition layer's, and keeps what is known about one state in adjacent cache lines.

use super::chunks::{ChunkId, ChunkStore};
use super::interner::Interner;
use crate::machine::{ActionInfo, ActionKind, BudgetMask, GoalMask};
use crate::transitions::{EncodedState, StateId, Transitions, ViewId};
use dashmap::DashMap;
use foldhash::fast::FixedState;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

/// An interned state of one member.
pub type LocalId = u32;

/// What many states have in common.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct LocalInfo {
    /// The budgets and the gather of each action.
    pub actions: Vec<(BudgetMask, Option<u64>)>,
    /// The index of the action that takes a backup without a budget.
    pub backup: Option<u32>,
    /// The distinct budgets of the actions that spend some; sorted.
    pub budget_masks: Vec<BudgetMask>,
    pub views: Vec<Option<ViewId>>,
    pub goals: GoalMask,
    pub is_violation: bool,
}

enum Content {
    Node(Box<[ChunkId]>),
    Group(StateId),
}

pub struct Local {
    pub member: u32,
    /// The id of the [`LocalInfo`].
    info: OnceLock<u32>,
    content: Content,
    facts: OnceLock<Box<FactTable>>,
}

#[derive(Default)]
pub struct Locals {
    records: boxcar::Vec<Local>,
    ids: DashMap<[u64; 2], LocalId, FixedState>,
    chunks: ChunkStore,
    infos: Interner<LocalInfo>,
    fact_table_count: AtomicUsize,
}

impl Locals {
    fn intern_content(
        &self,
        key: u128,
        member: usize,
        create: impl FnOnce() -> Content,
    ) -> LocalId {
        let key = [key as u64, (key >> 64) as u64];
        if let Some(id) = self.ids.get(&key) {
            return *id;
        }
        let record = Local {
            member: member as u32,
            info: OnceLock::new(),
            content: create(),
            facts: OnceLock::new(),
        };
        let push = || LocalId::try_from(self.records.push(record)).expect("the id fits in 32 bits");
        *self.ids.entry(key).or_insert_with(push)
    }

    pub fn intern_node_state(&self, member: usize, state: EncodedState<'_>) -> LocalId {
        self.intern_content(state.fingerprint, member, || {
            Content::Node(self.chunks.store_bytes(state.bytes))
        })
    }

    pub fn intern_group_state(&self, member: usize, state: StateId) -> LocalId {
        self.intern_content(state.0.into(), member, || Content::Group(state))
    }

    pub fn count_states(&self) -> usize {
        self.records.count()
    }

    #[inline]
    pub fn get_local(&self, state: LocalId) -> &Local {
        &self.records[state as usize]
    }

    #[inline]
    pub fn get_facts(&self, state: LocalId) -> &FactTable {
        self.get_local(state).facts.get_or_init(|| {
            self.fact_table_count.fetch_add(1, Ordering::Relaxed);
            Box::default()
        })
    }

    /// Returns the number of states that have facts.
    pub fn count_fact_tables(&self) -> usize {
        self.fact_table_count.load(Ordering::Relaxed)
    }

    /// Drops all facts. The states keep their ids.
    pub fn clear_facts(&mut self) {
        for state in 0..self.records.count() {
            self.records
                .get_mut(state)
                .and_then(|local| local.facts.take());
        }
        self.fact_table_count = AtomicUsize::new(0);
    }

    /// Returns the encoding of the state of a node.
    pub fn get_bytes(&self, state: LocalId) -> Vec<u8> {
        match &self.get_local(state).content {
            Content::Node(ids) => self.chunks.load_bytes(ids),
            Content::Group(_) => unreachable!("state {state} belongs to a group"),
        }
    }

    pub fn get_group_state(&self, state: LocalId) -> StateId {
        match self.get_local(state).content {
            Content::Group(state) => state,
            Content::Node(_) => unreachable!("state {state} belongs to a node"),
        }
    }

    #[inline]
    pub fn get_info(&self, state: LocalId, compute: impl FnOnce() -> LocalInfo) -> &LocalInfo {
        let intern = || {
            let mut info = compute();
            info.budget_masks.retain(|&budgets| budgets != 0);
            info.budget_masks.sort_unstable();
            info.budget_masks.dedup();
            self.infos.intern_value(info)
        };
        self.infos
            .get_value(*self.get_local(state).info.get_or_init(intern))
    }
}

pub fn is_free_backup(action: &ActionInfo) -> bool {
    action.kind == ActionKind::Backup && action.budgets == 0
}

impl LocalInfo {
    pub fn from_node_state(transitions: &Transitions, state: EncodedState<'_>) -> Self {
        let info = transitions.inspect_encoded(state);
        let intern_view =
            |view: &Option<Vec<u8>>| Some(ViewId(transitions.intern_value(view.as_ref()?)));
        let actions = info.actions.iter();
        Self {
            actions: actions
                .clone()
                .map(|action| (action.budgets, action.gather))
                .collect(),
            backup: actions
                .clone()
                .position(is_free_backup)
                .map(|index| index as u32),
            budget_masks: actions.map(|action| action.budgets).collect(),
            views: info.views.iter().map(intern_view).collect(),
            goals: info.goals,
            is_violation: info.violation.is_some(),
        }
    }
}

/// A lock-free map from nonzero keys to values, both of 32 bits.
///
/// A key that finds no free slot among its first few moves to the next table, of twice the size.
#[derive(Default)]
pub struct FactTable {
    slots: [AtomicU64; 32],
    next: OnceLock<Box<Overflow>>,
}

struct Overflow {
    slots: Box<[AtomicU64]>,
    next: OnceLock<Box<Overflow>>,
}

impl FactTable {
    const PROBE_COUNT: usize = 8;

    /// Returns the slot that holds `key`, or else the free one at which it belongs.
    #[inline]
    fn find_slot(&self, key: u32) -> (&AtomicU64, u64) {
        let hash = (u64::from(key).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> u32::BITS) as usize;
        let (mut slots, mut next) = (&self.slots[..], &self.next);
        loop {
            for offset in 0..Self::PROBE_COUNT {
                let slot = &slots[(hash + offset) & (slots.len() - 1)];
                let word = slot.load(Ordering::Acquire);
                if word == 0 || (word >> u32::BITS) as u32 == key {
                    return (slot, word);
                }
            }
            let overflow = next.get_or_init(|| {
                Box::new(Overflow {
                    slots: (0..2 * slots.len()).map(|_| AtomicU64::new(0)).collect(),
                    next: OnceLock::new(),
                })
            });
            (slots, next) = (&overflow.slots, &overflow.next);
        }
    }

    #[inline]
    pub fn get_fact(&self, key: u32) -> Option<u32> {
        let word = self.find_slot(key).1;
        (word != 0).then_some(word as u32)
    }

    /// Stores `value`, unless `key` has a greater one.
    pub fn raise_fact(&self, key: u32, value: u32) {
        let new_word = u64::from(key) << u32::BITS | u64::from(value);
        loop {
            let (slot, word) = self.find_slot(key);
            if word >= new_word
                || slot
                    .compare_exchange(word, new_word, Ordering::AcqRel, Ordering::Acquire)
                    .is_ok()
            {
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn racing_threads_leave_the_greatest_value_of_each_key() {
        let table = FactTable::default();
        std::thread::scope(|scope| {
            for value in 0..4 {
                let table = &table;
                scope.spawn(move || (1..2000).for_each(|key| table.raise_fact(key, key + value)));
            }
        });
        assert!((1..2000).all(|key| table.get_fact(key) == Some(key + 3)));
        assert_eq!(table.get_fact(2000), None);
    }
}
