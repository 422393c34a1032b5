//! Which executions of a `within` or `scope` have started a durable frame.
//!
//! Every other name of a region is bound inside it, so an interruption can leave only the descendants
//! of the addresses that its owner has derived there. A path is a hash of its parent's, so all
//! executions of a search share one table of parents, which is no part of a state.

use std::collections::BTreeMap;
use std::sync::RwLock;

use borsh::{BorshDeserialize, BorshSerialize};
use pavane_core::{CheckedNode, FrameId, Observations, ProcedureInfo, encode};
use xxhash_rust::xxh3::xxh3_64;

use super::describe::get_site_id;
use crate::machine::NodeTimers;

/// The id of a region, and the indices of the loops around it that a frame has.
type RegionKey = (u64, Vec<u64>);

/// What a node's state records about regions. The lists are sorted by their encodings.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct RegionHistory {
    /// Each region that a durable frame has left involuntarily, and whether the role of that frame is replicated.
    interruptions: Vec<(FrameId, RegionKey, bool)>,
    /// Each name that a member of a group has bound, with the binder and its regions. Such a name is in an
    /// instance of its own, so its path does not identify its parent.
    bindings: Vec<(FrameId, FrameId, Vec<RegionKey>)>,
}

fn create_region_key(procedure: &ProcedureInfo, index: u32, iteration: &[u64]) -> RegionKey {
    (get_site_id(procedure, index), iteration.to_vec())
}

impl RegionHistory {
    /// Adds what the step of `node` has done.
    pub fn record_step(&mut self, node: &CheckedNode) {
        let observations = node.get_observations();
        for (frame, region) in observations
            .interruptions
            .iter()
            .filter(|entry| entry.0.is_durable())
        {
            let key = create_region_key(region.procedure, region.index, &region.iteration);
            self.interruptions.push((*frame, key, region.is_replicated));
        }
        for entry in &observations.derivations {
            if entry.is_bound_by_member {
                let regions = entry.regions.iter().map(|region| {
                    create_region_key(region.procedure, region.index, &region.iteration)
                });
                (self.bindings).push((entry.child, entry.parent, regions.collect()));
            }
        }
    }

    /// Restores the canonical order, also after a renaming of members.
    pub fn sort_frames(&mut self) {
        self.interruptions.sort_by_cached_key(encode);
        self.interruptions.dedup();
        self.bindings.sort_by_cached_key(encode);
        self.bindings.dedup();
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Origin {
    parent_path: u64,
    /// The regions in which the parent has derived the path.
    regions: Vec<RegionKey>,
}

/// The origin of each path.
#[derive(Default)]
pub(super) struct Ancestry(RwLock<BTreeMap<u64, Origin>>);

/// The member that a node's frame belongs to.
#[derive(Clone, Copy, BorshSerialize)]
pub(super) enum MemberIndex {
    Node(usize),
    Group(usize),
}

/// Lists the hashes of an execution of a region by `owner`. The lists of its interruption and of a derivation
/// in it share one if the indices of either begin with those of the other. All members of a group have the same
/// address, so `member_index` tells their executions apart.
fn list_region_hashes(
    owner: FrameId,
    member_index: MemberIndex,
    (id, iteration): &RegionKey,
    is_interruption: bool,
) -> impl Iterator<Item = u64> {
    let owner = (owner, owner.is_shared().then_some(member_index));
    let hash = move |indices: &[u64], is_interruption_whole: bool| {
        xxh3_64(&encode(&(owner, id, indices, is_interruption_whole)))
    };
    let prefixes =
        (0..=iteration.len()).map(move |length| hash(&iteration[..length], !is_interruption));
    prefixes.chain([hash(iteration, is_interruption)])
}

/// Lists the hashes of a derivation by `owner` in `regions`, as a frame of each of `member_indices`.
fn list_derivation_hashes(
    owner: FrameId,
    member_indices: [MemberIndex; 2],
    regions: &[RegionKey],
) -> impl Iterator<Item = u64> {
    let member_count = 1 + usize::from(owner.is_shared());
    (member_indices.into_iter().take(member_count)).flat_map(move |member_index| {
        (regions.iter())
            .flat_map(move |region| list_region_hashes(owner, member_index, region, false))
    })
}

impl Ancestry {
    /// Adds the addresses that a step has derived within their instance.
    pub fn record_derivations(&self, observations: &Observations) {
        let derivations =
            (observations.derivations.iter()).filter(|entry| !entry.is_bound_by_member);
        self.import_origins(derivations.map(|entry| {
            let origin = Origin {
                parent_path: entry.parent.path,
                regions: Vec::from_iter(entry.regions.iter().map(|region| {
                    create_region_key(region.procedure, region.index, &region.iteration)
                })),
            };
            (entry.child.path, origin)
        }));
    }

    /// Adds `origins`. Each name of a call derives the addresses of all, but knows only its own regions.
    pub fn import_origins(&self, origins: impl IntoIterator<Item = (u64, Origin)>) {
        for (path, origin) in origins {
            let is_new = |table: &BTreeMap<u64, Origin>| {
                (table.get(&path)).is_none_or(|known| known.regions.len() < origin.regions.len())
            };
            if is_new(&self.0.read().expect("no holder of the lock panics")) {
                let mut table = self.0.write().expect("no holder of the lock panics");
                if is_new(&table) {
                    table.insert(path, origin);
                }
            }
        }
    }

    pub fn export_origins(&self) -> BTreeMap<u64, Origin> {
        self.0.read().expect("no holder of the lock panics").clone()
    }

    /// Lists the elements of [`NodeTimers::interruptions`] and the keys of [`NodeTimers::bindings`], of which
    /// each would explain that `frame` remains at the node with `member_indices`. Its ancestors with a shared
    /// address are its callers, which are at that node too.
    pub fn list_excuses(&self, mut frame: FrameId, member_indices: [MemberIndex; 2]) -> Vec<u64> {
        let table = self.0.read().expect("no holder of the lock panics");
        let mut hashes = Vec::new();
        while let Some(origin) = table.get(&frame.path) {
            frame.path = origin.parent_path;
            hashes.extend(list_derivation_hashes(
                frame,
                member_indices,
                &origin.regions,
            ));
        }
        hashes.push(xxh3_64(&encode(&frame)));
        hashes
    }

    /// Adds the interruptions and the bindings of `history`, which is that of the node with `member_indices`, to `timers`.
    pub fn add_history(
        &self,
        history: &RegionHistory,
        member_indices: [MemberIndex; 2],
        timers: &mut NodeTimers,
    ) {
        for (owner, region, is_replicated) in &history.interruptions {
            let member_index = member_indices[usize::from(*is_replicated)];
            (timers.interruptions).extend(list_region_hashes(*owner, member_index, region, true));
        }
        for (name, binder, regions) in &history.bindings {
            let mut excuses = self.list_excuses(*binder, member_indices);
            excuses.extend(list_derivation_hashes(*binder, member_indices, regions));
            timers.bindings.push((xxh3_64(&encode(name)), excuses));
        }
    }
}
