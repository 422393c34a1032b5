//! The links between a frame and its running calls and `par` blocks.

use super::Frames;
use super::entry::Handle;
use std::collections::BTreeSet;

/// A keyed instance drops its former callers once they are this fraction of all, for a constant cost for each.
const UNLINKED_DIVISOR: usize = 16;

impl Frames {
    /// Clears the children of the frame at `slot`. A keyed one outlives it, and must forget this caller.
    pub fn unlink_children(&mut self, slot: usize) {
        for child in std::mem::take(&mut self.slots[slot].children) {
            let slot = self.resolve_handle(child.handle);
            let Some(slot) = slot.filter(|_| !child.is_owned) else {
                continue;
            };
            let entry = &mut self.slots[slot];
            entry.get_extras().unlinked_count += 1;
            if entry.get_extras().unlinked_count * UNLINKED_DIVISOR >= entry.parents.len() {
                self.remove_former_callers(slot);
            }
        }
    }

    /// Keeps only the last call of each frame that still waits for the keyed instance at `slot`.
    pub fn remove_former_callers(&mut self, slot: usize) {
        let (handle, entries) = (self.get_handle(slot), self);
        let entry = &mut entries.slots[slot];
        entry.get_extras().unlinked_count = 0;
        let (mut parents, mut linked_slots) = (std::mem::take(&mut entry.parents), BTreeSet::new());
        parents.reverse();
        parents.retain(|&mut parent| {
            entries.resolve_handle(parent).is_some_and(|slot| {
                let mut children = entries.slots[slot].children.iter();
                children.any(|child| child.handle == handle) && linked_slots.insert(slot)
            })
        });
        parents.reverse();
        entries.slots[slot].parents = parents;
    }

    /// Lists the frame at `slot` and the frames that it owns, outermost first.
    pub fn list_descendants(&self, slot: usize) -> Vec<Handle> {
        let mut descendants = vec![self.get_handle(slot)];
        let mut index = 0;
        while let Some(&handle) = descendants.get(index) {
            if let Some(slot) = self.resolve_handle(handle) {
                let children = self.slots[slot].children.iter();
                descendants.extend(
                    children
                        .filter(|child| child.is_owned)
                        .map(|child| child.handle)
                        .rev(),
                );
            }
            index += 1;
        }
        descendants
    }

    pub fn list_callers(&self, slot: usize) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(slot), |&slot| self.find_caller(slot))
    }
}
