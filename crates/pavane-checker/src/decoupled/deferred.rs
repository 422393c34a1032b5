//! The states that wait for their expansion outside the tables.

use super::packed_set::{PackedSet, SetArchive};
use super::paths::PathId;
use super::sets::SetStore;
use super::state::{Center, SortKey, State};
use super::successors::Engine;
use foldhash::HashMap;
use std::sync::Arc;

/// The waiting states are restored together if they need at most this fraction of the cache.
const WHOLE_FRACTION: usize = 6;
/// Otherwise a batch has this fraction, so that what follows from it is likely to fit.
const BATCH_FRACTION: usize = 48;

/// A state that owns its sets.
#[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct DeferredState {
    center: Center,
    /// Empty inside a [`Batch`].
    #[borsh(skip)]
    members: Box<[Arc<PackedSet>]>,
    sort_keys: Box<[SortKey]>,
    pub path: PathId,
    pub depth: u64,
}

impl DeferredState {
    pub fn new(sets: &SetStore, state: State, path: PathId, depth: u64) -> Self {
        Self {
            center: state.center,
            members: state
                .members
                .iter()
                .map(|&set| sets.export_set(set))
                .collect(),
            sort_keys: state.sort_keys.as_slice().into(),
            path,
            depth,
        }
    }

    pub fn restore_state(&self, engine: &Engine) -> State {
        let intern_set = |set| engine.sets.intern_set(Arc::clone(set));
        State {
            center: self.center.clone(),
            members: self.members.iter().map(intern_set).collect(),
            sort_keys: self.sort_keys.iter().copied().collect(),
        }
    }

    /// Counts each set in equal shares for the states that own it.
    fn estimate_bytes(&self) -> usize {
        let get_share = |set: &Arc<PackedSet>| {
            (size_of::<PackedSet>() + set.count_bytes()) / Arc::strong_count(set)
        };
        size_of::<Self>()
            + size_of_val(&*self.center.constraints)
            + size_of_val(&*self.members)
            + size_of_val(&*self.sort_keys)
            + self.members.iter().map(get_share).sum::<usize>()
    }

    /// States with adjacent keys began with the same steps, so they tend to have common successors.
    fn get_locality_key(&self) -> impl Ord + use<> {
        let first_labels = Vec::from_iter(self.sort_keys.iter().map(|key| key.get_first_label()));
        (
            first_labels,
            self.center.observer,
            self.center.spent.clone(),
            self.sort_keys.clone(),
            self.path,
        )
    }
}

/// States that differ in depth by at most 1, with copies of their sets. The originals are scattered over
/// the pages of the dropped tables, and would keep the allocator from freeing those.
#[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
struct Batch {
    /// Without their members.
    states: Vec<DeferredState>,
    /// The index in `sets` for each member of each state.
    set_indices: Vec<u32>,
    sets: SetArchive,
    byte_count: usize,
}

impl Batch {
    fn new(mut states: Vec<DeferredState>) -> Self {
        let (mut sets, mut indices) = (Vec::new(), HashMap::default());
        let members = states
            .iter_mut()
            .flat_map(|state| std::mem::take(&mut state.members));
        let set_indices = Vec::from_iter(members.map(|set| {
            *indices.entry(set.get_fingerprint()).or_insert_with(|| {
                sets.push(set);
                sets.len() as u32 - 1
            })
        }));
        let sets = SetArchive::new(&sets);
        let state_bytes: usize = states.iter().map(DeferredState::estimate_bytes).sum();
        Self {
            byte_count: state_bytes + size_of_val(&*set_indices) + sets.count_bytes(),
            states,
            set_indices,
            sets,
        }
    }

    fn into_states(mut self) -> Vec<DeferredState> {
        let sets = self.sets.into_sets();
        let rows = self
            .set_indices
            .chunks(self.set_indices.len() / self.states.len());
        for (state, row) in self.states.iter_mut().zip(rows) {
            state.members = row
                .iter()
                .map(|&index| Arc::clone(&sets[index as usize]))
                .collect();
        }
        self.states
    }
}

/// A stack of batches.
#[derive(Default, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct DeferredStates(Vec<Batch>);

impl DeferredStates {
    /// No table may still own the sets of `states`.
    pub fn push_states(&mut self, mut states: Vec<DeferredState>, cache_bytes: usize) {
        let total_bytes: usize = states.iter().map(DeferredState::estimate_bytes).sum();
        let mut batch_limit = usize::MAX;
        if total_bytes > cache_bytes / WHOLE_FRACTION {
            batch_limit = cache_bytes / BATCH_FRACTION;
            states.sort_by_cached_key(DeferredState::get_locality_key);
        }
        let mut batches: Vec<(Vec<DeferredState>, usize)> = Vec::new();
        for state in states {
            if batches.last().is_none_or(|batch| batch.1 > batch_limit) {
                batches.push(Default::default());
            }
            let (batch, byte_count) = batches.last_mut().expect("a batch was pushed");
            *byte_count += state.estimate_bytes();
            batch.push(state);
        }
        self.0
            .extend(batches.into_iter().map(|batch| Batch::new(batch.0)));
    }

    pub fn pop_batch(&mut self) -> Option<Vec<DeferredState>> {
        self.0.pop().map(Batch::into_states)
    }

    pub fn count_states(&self) -> usize {
        self.0.iter().map(|batch| batch.states.len()).sum()
    }

    pub fn estimate_bytes(&self) -> usize {
        self.0.iter().map(|batch| batch.byte_count).sum()
    }
}
