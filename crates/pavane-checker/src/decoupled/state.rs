//! The states of the search.

use super::checkpoint::{read_list, write_list};
use super::configuration::Item;
use super::model::LabelId;
use super::optional_ends::OptionalEnd;
use super::sets::{SetId, SetStore};
use crate::transitions::{MessageId, ObserverId};
use smallvec::SmallVec;
use std::hash::Hash;
use xxhash_rust::xxh3::Xxh3;

/// At least `count` members hold `token`, or one holds the waiver.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    PartialOrd,
    Ord,
    borsh::BorshSerialize,
    borsh::BorshDeserialize,
)]
pub struct Constraint {
    pub token: Item,
    pub count: u8,
}

impl Constraint {
    /// Returns the item that satisfies the constraint by itself.
    pub fn get_waiver(self) -> Option<Item> {
        match self.token {
            Item::Quorum(value) => Some(Item::RelaxedConstraint(value, self.count)),
            _ => None,
        }
    }
}

/// The part of a state that belongs to no member.
#[derive(Clone, Debug, PartialEq, Eq, Hash, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct Center {
    pub observer: ObserverId,
    /// The units spent from each budget.
    #[borsh(serialize_with = "write_list", deserialize_with = "read_list")]
    pub spent: SmallVec<[u16; 8]>,
    /// For each symmetric family, the number of members at its start that have a name. The state
    /// is invariant under every permutation of the others, which are anonymous.
    #[borsh(serialize_with = "write_list", deserialize_with = "read_list")]
    pub named_counts: SmallVec<[u8; 8]>,
    /// The undelivered messages that several members can take; sorted.
    pub shared_messages: Vec<MessageId>,
    /// Sorted.
    pub constraints: Vec<Constraint>,
}

/// Denotes every choice of one configuration for each member that satisfies the constraints.
///
/// The set of an anonymous member is written as if that member were the last of its family, so
/// members in the same situation have the same set.
#[derive(Clone, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct State {
    pub center: Center,
    #[borsh(serialize_with = "write_list", deserialize_with = "read_list")]
    pub members: SmallVec<[SetId; 16]>,
    /// What orders the named members. It is no part of what the state denotes.
    #[borsh(serialize_with = "write_list", deserialize_with = "read_list")]
    pub sort_keys: SmallVec<[SortKey; 16]>,
}

impl State {
    /// Returns a hash that does not depend on the ids of the sets.
    pub fn compute_fingerprint(&self, sets: &SetStore) -> [u64; 2] {
        let mut hasher = Xxh3::new();
        self.center.hash(&mut hasher);
        // A set holds the states of one member, so only anonymous members can trade theirs.
        let fingerprints = self
            .members
            .iter()
            .map(|&set| sets.get_set(set).get_fingerprint());
        let sum = fingerprints.fold(hasher.digest128(), |sum, [low, high]| {
            sum.wrapping_add(u128::from(high) << 64 | u128::from(low))
        });
        [sum as u64, (sum >> 64) as u64]
    }
}

/// The labels of the first global steps of a named member, in lexicographic order.
///
/// Two orders of independent steps name the actors in two orders. Sorting by this key makes the two
/// states equal. Later labels only break ties, so an established order seldom changes.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    borsh::BorshSerialize,
    borsh::BorshDeserialize,
)]
pub struct SortKey([u16; 4]);

impl SortKey {
    pub const EMPTY: Self = Self([u16::MAX; 4]);
    /// The key of the members that the setup named. They keep their indices.
    pub const FIRST: Self = Self([0; 4]);

    pub fn get_first_label(self) -> u16 {
        self.0[0]
    }

    pub fn is_full(self) -> bool {
        !self.0.contains(&u16::MAX)
    }

    pub fn append_label(&mut self, label: LabelId) {
        if let Some(slot) = self.0.iter_mut().find(|slot| **slot == u16::MAX) {
            *slot = (label % u32::from(u16::MAX)) as u16;
        }
    }
}

/// A state whose members may have moved since it was copied from its parent.
#[derive(Clone)]
pub struct CandidateState {
    pub state: State,
    /// The index in the parent of each member.
    pub origins: Origins,
    /// The optional ends whose replies were marked after the step, in that order.
    pub marked_ends: MarkedEnds,
}

pub type MarkedEnds = SmallVec<[OptionalEnd; 2]>;

pub type Origins = SmallVec<[u8; 16]>;

impl CandidateState {
    pub fn new(state: State) -> Self {
        Self {
            origins: (0..state.members.len() as u8).collect(),
            marked_ends: MarkedEnds::new(),
            state,
        }
    }

    /// Exchanges two anonymous members of one family.
    pub fn swap_members(&mut self, left: usize, right: usize) {
        self.state.members.swap(left, right);
        self.origins.swap(left, right);
    }
}
