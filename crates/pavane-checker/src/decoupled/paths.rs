//! How each state was reached. A path names no set, so it outlives the states along it.

use super::checkpoint::{read_list, write_list};
use super::interner::Interner;
use super::state::{CandidateState, MarkedEnds, Origins};
use super::successors::Transition;

pub type PathId = u32;

/// A global step, with what [`CandidateState`] recorded about its target.
#[derive(Clone, PartialEq, Eq, Hash, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct Edge {
    pub transition: Transition,
    #[borsh(serialize_with = "write_list", deserialize_with = "read_list")]
    pub origins: Origins,
    #[borsh(serialize_with = "write_list", deserialize_with = "read_list")]
    pub marked_ends: MarkedEnds,
}

impl Edge {
    pub fn new(transition: Transition, target: &CandidateState) -> Self {
        Self {
            transition,
            origins: target.origins.clone(),
            marked_ends: target.marked_ends.clone(),
        }
    }
}

#[derive(Default)]
pub struct Paths {
    pub edges: Interner<Edge>,
    /// The previous path and the edge of each path after the empty one.
    pub extensions: boxcar::Vec<(PathId, u32)>,
}

impl Paths {
    /// The path to the initial state.
    pub const EMPTY: PathId = 0;

    pub fn extend_path(&self, path: PathId, edge: Edge) -> PathId {
        let index = self.extensions.push((path, self.edges.intern_value(edge)));
        PathId::try_from(index + 1).expect("the state count fits in 32 bits")
    }

    pub fn list_edges(&self, mut path: PathId) -> Vec<&Edge> {
        let mut edges = Vec::new();
        while path != Self::EMPTY {
            let (previous, edge) = self.extensions[path as usize - 1];
            edges.push(self.edges.get_value(edge));
            path = previous;
        }
        edges.reverse();
        edges
    }
}
