//! The conflicts that the replay has not justified yet.

use std::collections::BTreeMap;

use foldhash::HashMap;
use smallvec::SmallVec;

use super::answers::Conflict;
use super::{KeyState, ViolationKind, Violations};

#[derive(Default)]
pub(super) struct Conflicts {
    next_id: u64,
    /// By floor and id, until the replay reaches the floor.
    pending: BTreeMap<(u64, u64), Conflict>,
    active: HashMap<u64, Conflict>,
    /// The ids in `active` by the keys of their conditions. Some may have been removed since.
    ids_by_key: HashMap<u32, SmallVec<[u64; 1]>>,
}

/// The replayed state, and the time before which an answer must have taken effect in it.
pub(super) struct Deadline<'a> {
    pub keys: &'a [KeyState],
    pub time_us: u64,
    pub violations: &'a mut Violations,
}

impl Deadline<'_> {
    /// Reports `conflict` if it is overdue. Returns whether a later state must justify it.
    fn check_conflict(&mut self, conflict: &Conflict) -> bool {
        let is_justified =
            (conflict.conditions.iter()).any(|condition| match self.keys[condition.key as usize] {
                KeyState::Absent { position, .. } if position > conflict.floor => true,
                state => state.get_version() != condition.version,
            });
        let is_overdue = conflict.response_time_us < self.time_us;
        if is_overdue && !is_justified {
            self.violations.add(ViolationKind::FalseConflict, || {
                format!("{conflict:?}, but its conditions held")
            });
        }
        !is_overdue && !is_justified
    }
}

impl Conflicts {
    pub fn add_conflict(&mut self, conflict: Conflict) {
        self.next_id += 1;
        (self.pending).insert((conflict.floor, self.next_id), conflict);
    }

    pub fn get_count(&self) -> usize {
        self.pending.len() + self.active.len()
    }

    /// Begins to check the conflicts whose floor is at most `position`.
    pub fn activate_conflicts(&mut self, position: u64) {
        while let Some(entry) = (self.pending.first_entry()).filter(|e| e.key().0 <= position) {
            let ((_, id), conflict) = entry.remove_entry();
            for condition in &conflict.conditions {
                self.ids_by_key.entry(condition.key).or_default().push(id);
            }
            self.active.insert(id, conflict);
        }
    }

    /// Checks the conflicts on `key` before a write of it, which would justify them.
    pub fn check_key(&mut self, key: u32, deadline: &mut Deadline) {
        if let Some(ids) = self.ids_by_key.get_mut(&key) {
            ids.retain(|id| {
                let is_waiting = (self.active.get(id)).is_some_and(|c| deadline.check_conflict(c));
                if !is_waiting {
                    self.active.remove(id);
                }
                is_waiting
            });
        }
    }

    pub fn check_all(&mut self, deadline: &mut Deadline) {
        (self.active).retain(|_, conflict| deadline.check_conflict(conflict));
        self.ids_by_key.retain(|_, ids| {
            ids.retain(|id| self.active.contains_key(id));
            !ids.is_empty()
        });
    }
}
