//! The calls from which the addresses of durable frames were derived.
//!
//! The address of a called frame is a hash, which does not reveal its caller. The collector needs
//! that caller to decide whether a frame for which a message is buffered can still start.

use crate::{FrameId, Iteration};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;

/// The number of derivations outside loops above which a child inherits a summary. It keeps deep
/// recursion linear.
const MAX_DERIVATION_COUNT: usize = 256;

/// The arguments of [`FrameId::derive_child`] for one call or `par` block. In a summary, the call may
/// lead to the frame through further calls.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Derivation {
    pub caller: FrameId,
    pub site: u32,
    pub iteration: Iteration,
}

/// The derivations of the called frames that one frame can address, and of their callers. It passes
/// from a caller to its children, and from the sender of a durable message to the receiver.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lineage {
    by_child: BTreeMap<FrameId, Derivation>,
    /// Whether derivations may be missing.
    is_partial: bool,
}

impl Lineage {
    /// The lineage of the names of a procedure that nothing called.
    pub(crate) const EMPTY: Self = Self {
        by_child: BTreeMap::new(),
        is_partial: false,
    };

    /// The lineage of a frame or message that version 0.1.0 stored.
    pub(crate) const UNKNOWN: Self = Self {
        by_child: BTreeMap::new(),
        is_partial: true,
    };

    pub(crate) fn is_partial(&self) -> bool {
        self.is_partial
    }

    pub(crate) fn add_call(&mut self, caller: FrameId, site: u32, iteration: &[u64]) {
        let derivation = Derivation {
            caller,
            site,
            iteration: Iteration(iteration.into()),
        };
        self.by_child
            .insert(caller.derive_child(site, iteration), derivation);
    }

    pub(crate) fn add_lineage(&mut self, other: &Self) {
        self.by_child.extend(other.by_child.clone());
        self.is_partial |= other.is_partial;
    }

    /// Returns the lineage of a child that starts in a step with the derivations `calls`.
    pub(crate) fn create_child(&self, calls: &Self) -> Self {
        let derivations = self.by_child.values();
        let mut lineage = match derivations.filter(|call| call.iteration.is_empty()).count() {
            ..=MAX_DERIVATION_COUNT => self.clone(),
            _ => self.summarize_callers(calls),
        };
        lineage.add_lineage(calls);
        lineage
    }

    /// Returns, for each caller in `calls`, its outermost call and its calls inside loops. Only a
    /// loop can leave messages without bound, so the omitted calls only delay their collection.
    fn summarize_callers(&self, calls: &Self) -> Self {
        let mut by_child = BTreeMap::new();
        for call in calls.by_child.values() {
            let mut child = call.caller;
            let mut ancestors = self.list_derivations(child).peekable();
            while let Some(ancestor) = ancestors.next() {
                if !ancestor.iteration.is_empty() || ancestors.peek().is_none() {
                    by_child.insert(child, ancestor.clone());
                    child = ancestor.caller;
                }
            }
        }
        Self { by_child, ..*self }
    }

    /// Lists the callers that no call has started.
    pub(crate) fn list_outermost_callers(&self) -> impl Iterator<Item = FrameId> {
        let callers = self.by_child.values().map(|call| call.caller);
        callers.filter(|caller| !self.by_child.contains_key(caller))
    }

    /// Lists the derivation of `id`, then that of its caller, and so on.
    pub(crate) fn list_derivations(&self, id: FrameId) -> impl Iterator<Item = &Derivation> {
        let find_next = |derivation: &&Derivation| self.by_child.get(&derivation.caller);
        // The bound ends a cycle, which only a malformed message can contain.
        std::iter::successors(self.by_child.get(&id), find_next).take(self.by_child.len())
    }
}
