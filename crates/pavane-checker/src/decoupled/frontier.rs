//! The visited states, indexed for subsumption.
//!
//! A state is subsumed by one with the same center whose sets include its own: member by member for
//! the named members, and under some matching for the anonymous ones. The states of one center form
//! a trie with one level for each named member, so one failed inclusion excludes a whole subtree.
//! A center that differs only in fewer spent budgets also subsumes, so a query visits its trie too.

use super::interner::Interner;
use super::locals::LocalId;
use super::paths::PathId;
use super::sets::{SetId, SetStore};
use super::settings::{Settings, has_defect};
use super::state::{Center, SortKey, State};
use super::successors::Engine;
use dashmap::DashMap;
use foldhash::{HashMap, fast::RandomState};
use smallvec::SmallVec;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, RwLock};

pub type StateId = u32;

struct Entry {
    center: u32,
    path: PathId,
    members: Box<[SetId]>,
    /// Without the empty keys at the end.
    sort_keys: Box<[SortKey]>,
    is_subsumed: AtomicBool,
}

/// The measured size of a state with its share of the tries.
const BYTES_PER_STATE: usize = 640;
/// A trie node with this many branches gets a [`BranchIndex`].
const INDEXED_BRANCH_COUNT: usize = 48;

#[derive(Default)]
struct Trie {
    branches: Vec<Branch>,
    index: Option<Box<BranchIndex>>,
    states: SmallVec<[StateId; 2]>,
}

/// An inverted index of branches. A superset contains the last state of its subset, and the last
/// state is the newest, which few sets have.
#[derive(Default)]
struct BranchIndex {
    by_state: HashMap<LocalId, SmallVec<[u32; 4]>>,
    by_last_state: HashMap<LocalId, SmallVec<[u32; 4]>>,
}

impl BranchIndex {
    fn add_branch(&mut self, states: Vec<LocalId>, branch: usize) {
        self.by_last_state
            .entry(states[states.len() - 1])
            .or_default()
            .push(branch as u32);
        for state in states {
            self.by_state.entry(state).or_default().push(branch as u32);
        }
    }
}

impl Trie {
    /// Lists at least the branches whose sets are related to `set`.
    fn list_candidates(
        &self,
        sets: &SetStore,
        set: SetId,
        direction: Direction,
    ) -> SmallVec<[u32; INDEXED_BRANCH_COUNT]> {
        let Some(index) = &self.index else {
            return (0..self.branches.len() as u32).collect();
        };
        let states = sets.get_set(set).list_states();
        match direction {
            Direction::Supersets => index
                .by_state
                .get(&states[states.len() - 1])
                .into_iter()
                .flatten()
                .copied()
                .collect(),
            Direction::Subsets => states
                .iter()
                .filter_map(|state| index.by_last_state.get(state))
                .flatten()
                .copied()
                .collect(),
        }
    }

    fn get_or_add_branch(&mut self, sets: &SetStore, (set, features): (SetId, u128)) -> &mut Self {
        let mut candidates = self
            .list_candidates(sets, set, Direction::Supersets)
            .into_iter();
        if let Some(branch) = candidates.find(|&branch| self.branches[branch as usize].set == set) {
            return &mut self.branches[branch as usize].trie;
        }
        let count = self.branches.len();
        if count == 0 {
            self.branches.reserve_exact(1);
        }
        self.branches.push(Branch {
            set,
            features,
            trie: Self::default(),
        });
        if count >= INDEXED_BRANCH_COUNT {
            let first_branch = if self.index.is_some() { count } else { 0 };
            let index = self.index.get_or_insert_default();
            for branch in first_branch..=count {
                index.add_branch(
                    sets.get_set(self.branches[branch].set).list_states(),
                    branch,
                );
            }
        }
        &mut self.branches[count].trie
    }
}

struct Branch {
    set: SetId,
    features: u128,
    trie: Trie,
}

#[derive(Clone, Copy, PartialEq)]
enum Direction {
    Supersets,
    Subsets,
}

/// A direct-mapped cache of inclusions between sets. Each thread has its own.
pub struct InclusionCache(Vec<(SetId, SetId, bool)>);

impl Default for InclusionCache {
    fn default() -> Self {
        Self(vec![(0, 0, true); 1 << Self::INDEX_BITS])
    }
}

impl InclusionCache {
    const INDEX_BITS: u32 = 14;

    fn is_included(&mut self, sets: &SetStore, left: SetId, right: SetId) -> bool {
        if left == right {
            return true;
        }
        let hash = (u64::from(left) << 32 | u64::from(right)).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        let slot = &mut self.0[(hash >> (u64::BITS - Self::INDEX_BITS)) as usize];
        if (slot.0, slot.1) != (left, right) {
            *slot = (
                left,
                right,
                sets.get_set(left).is_included_in(sets.get_set(right)),
            );
        }
        slot.2
    }
}

/// The comparison of one state with those in a trie.
struct Query<'q, 'a> {
    sets: &'q SetStore<'a>,
    cache: &'q mut InclusionCache,
    members: &'q [SetId],
    anonymous_ranges: SmallVec<[Range<usize>; 4]>,
    use_subsumption: bool,
}

impl Query<'_, '_> {
    fn is_related(&mut self, own: SetId, other: SetId, direction: Direction) -> bool {
        match direction {
            _ if !self.use_subsumption => own == other,
            Direction::Supersets => self.cache.is_included(self.sets, own, other),
            Direction::Subsets => self.cache.is_included(self.sets, other, own),
        }
    }

    fn is_branch_related(
        &mut self,
        (set, features): (SetId, u128),
        branch: &Branch,
        direction: Direction,
    ) -> bool {
        let excess = match direction {
            Direction::Supersets => features & !branch.features,
            Direction::Subsets => branch.features & !features,
        };
        excess == 0 && self.is_related(set, branch.set, direction)
    }

    /// Whether a perfect matching relates the anonymous members of each family to those of `other`.
    fn has_matching(&mut self, other: &[SetId], direction: Direction) -> bool {
        self.anonymous_ranges.clone().into_iter().all(|range| {
            let mut edges = SmallVec::<[u128; 16]>::new();
            for own_class in self.members[range.clone()].chunk_by(SetId::eq) {
                let (mut row, mut column) = (0u128, 0);
                for other_class in other[range.clone()].chunk_by(SetId::eq) {
                    if self.is_related(own_class[0], other_class[0], direction) {
                        row |= ((1 << other_class.len()) - 1) << column;
                    }
                    column += other_class.len();
                }
                if (row.count_ones() as usize) < own_class.len() {
                    return false;
                }
                edges.extend(std::iter::repeat_n(row, own_class.len()));
            }
            let mut matches: SmallVec<[_; 16]> = edges.iter().map(|_| None).collect();
            (0..edges.len()).all(|row| augment_matching(&edges, row, &mut 0, &mut matches))
        })
    }
}

fn augment_matching(
    edges: &[u128],
    row: usize,
    visited: &mut u128,
    matches: &mut [Option<usize>],
) -> bool {
    while edges[row] & !*visited != 0 {
        let column = (edges[row] & !*visited).trailing_zeros() as usize;
        *visited |= 1 << column;
        if matches[column].is_none_or(|other| augment_matching(edges, other, visited, matches)) {
            matches[column] = Some(row);
            return true;
        }
    }
    false
}

/// The states of one center.
struct Root {
    center: u32,
    /// With the number of its insertions.
    trie: RwLock<(Trie, usize)>,
}

const LOCK_MESSAGE: &str = "no thread panics during an insertion";

pub struct Frontier {
    centers: Interner<Center>,
    entries: boxcar::Vec<Entry>,
    /// By the id of the center, without its spent budgets if those can differ in a subsumption.
    roots: DashMap<u32, Arc<[Arc<Root>]>, RandomState>,
    use_subsumption: bool,
    compares_budgets: bool,
}

impl Frontier {
    pub fn new(settings: &Settings) -> Self {
        Self {
            centers: Interner::default(),
            entries: boxcar::Vec::new(),
            roots: DashMap::default(),
            use_subsumption: settings.subsumption,
            compares_budgets: settings.subsumption && settings.spent_budgets,
        }
    }

    /// Returns the roots of `class`, among which it adds that of `center` if necessary.
    fn get_roots(&self, class: u32, center: u32) -> Arc<[Arc<Root>]> {
        let has_center = |roots: &[Arc<Root>]| roots.iter().any(|root| root.center == center);
        if let Some(roots) = self.roots.get(&class).filter(|roots| has_center(roots)) {
            return Arc::clone(&roots);
        }
        let mut roots = self.roots.entry(class).or_default();
        if !has_center(&roots) {
            let root = Arc::new(Root {
                center,
                trie: RwLock::default(),
            });
            *roots = roots.iter().cloned().chain([root]).collect();
        }
        Arc::clone(&roots)
    }

    /// Whether the center `left` has spent at most as much of each budget as `right`, and less of one.
    fn has_spent_less(&self, left: u32, right: u32) -> bool {
        let [left_spent, right_spent] = [left, right].map(|id| &self.centers.get_value(id).spent);
        left != right
            && left_spent
                .iter()
                .zip(right_spent)
                .all(|(left, right)| left <= right)
    }

    pub fn get_state(&self, id: StateId) -> (State, PathId) {
        let entry = &self.entries[id as usize];
        let state = State {
            center: self.centers.get_value(entry.center).clone(),
            members: SmallVec::from_slice(&entry.members),
            sort_keys: entry
                .sort_keys
                .iter()
                .copied()
                .chain(std::iter::repeat(SortKey::EMPTY))
                .take(entry.members.len())
                .collect(),
        };
        (state, entry.path)
    }

    pub fn estimate_bytes(&self) -> usize {
        self.count_states() * BYTES_PER_STATE
    }

    pub fn count_states(&self) -> usize {
        self.entries.count()
    }

    pub fn is_subsumed(&self, id: StateId) -> bool {
        self.entries[id as usize]
            .is_subsumed
            .load(Ordering::Relaxed)
    }

    /// Stores `state` and marks the states that it subsumes. Returns `None` if it is subsumed itself.
    pub fn insert_state(
        &self,
        Engine { sets, symmetry, .. }: &Engine,
        cache: &mut InclusionCache,
        state: State,
        create_path: impl FnOnce() -> PathId,
    ) -> Option<StateId> {
        let State {
            center,
            members,
            sort_keys,
        } = state;
        let anonymous_ranges: SmallVec<_> = symmetry.list_anonymous_ranges(&center).collect();
        let named = (0..members.len()).filter(|member| {
            !anonymous_ranges
                .iter()
                .any(|range: &Range<_>| range.contains(member))
        });
        let keys: SmallVec<[_; 16]> = named
            .map(|member| (members[member], sets.get_summary(members[member]).features))
            .collect();
        let mut query = Query {
            sets,
            cache,
            members: &members,
            anonymous_ranges,
            use_subsumption: self.use_subsumption,
        };
        let mut class = center.clone();
        class.spent.retain(|_| !self.compares_budgets);
        let center = self.centers.intern_value(center);
        let roots = self.get_roots(self.centers.intern_value(class), center);
        let own = roots.iter().find(|root| root.center == center);
        let own = own.expect("the roots include that of the center");
        let insertion_count = match &*own.trie.read().expect(LOCK_MESSAGE) {
            (trie, _) if self.has_superset(trie, &keys, &mut query) => return None,
            &(_, count) => count,
        };
        let is_stronger = |left, right| match has_defect!(sets.model, ReversedBudgets) {
            true => self.has_spent_less(right, left),
            false => self.has_spent_less(left, right),
        };
        // A thread holds one lock at a time. The order of centers is strict, so no two states remove each other.
        for root in roots.iter().filter(|root| is_stronger(root.center, center)) {
            if self.has_superset(&root.trie.read().expect(LOCK_MESSAGE).0, &keys, &mut query) {
                return None;
            }
        }
        for root in roots.iter().filter(|root| is_stronger(center, root.center)) {
            self.remove_subsets(
                &mut root.trie.write().expect(LOCK_MESSAGE).0,
                &keys,
                &mut query,
            );
        }
        let mut guard = own.trie.write().expect(LOCK_MESSAGE);
        guard.1 += 1;
        if guard.1 != insertion_count + 1 && self.has_superset(&guard.0, &keys, &mut query) {
            return None;
        }
        let mut trie = &mut guard.0;
        self.remove_subsets(trie, &keys, &mut query);
        for &key in &keys {
            trie = trie.get_or_add_branch(sets, key);
        }
        let key_count = sort_keys
            .iter()
            .rposition(|&key| key != SortKey::EMPTY)
            .map_or(0, |index| index + 1);
        let entry = Entry {
            sort_keys: sort_keys[..key_count].into(),
            center,
            path: create_path(),
            members: members.as_slice().into(),
            is_subsumed: AtomicBool::new(false),
        };
        let id =
            StateId::try_from(self.entries.push(entry)).expect("the state count fits in 32 bits");
        trie.states.push(id);
        Some(id)
    }

    fn has_superset(&self, trie: &Trie, keys: &[(SetId, u128)], query: &mut Query) -> bool {
        let Some((&first, rest)) = keys.split_first() else {
            let mut entries = trie
                .states
                .iter()
                .rev()
                .map(|&id| &self.entries[id as usize]);
            return entries.any(|entry| query.has_matching(&entry.members, Direction::Supersets));
        };
        let candidates = trie.list_candidates(query.sets, first.0, Direction::Supersets);
        candidates
            .into_iter()
            .rev()
            .map(|branch| &trie.branches[branch as usize])
            .any(|branch| {
                query.is_branch_related(first, branch, Direction::Supersets)
                    && self.has_superset(&branch.trie, rest, query)
            })
    }

    fn remove_subsets(&self, trie: &mut Trie, keys: &[(SetId, u128)], query: &mut Query) {
        let Some((&first, rest)) = keys.split_first() else {
            return trie.states.retain(|&mut id| {
                let entry = &self.entries[id as usize];
                let is_subsumed = query.has_matching(&entry.members, Direction::Subsets);
                entry.is_subsumed.store(is_subsumed, Ordering::Relaxed);
                !is_subsumed
            });
        };
        for branch in trie.list_candidates(query.sets, first.0, Direction::Subsets) {
            let branch = &mut trie.branches[branch as usize];
            if query.is_branch_related(first, branch, Direction::Subsets) {
                self.remove_subsets(&mut branch.trie, rest, query);
            }
        }
    }
}
