//! Storing the leader's entries and applying the committed ones.

use crate::Replica;
use crate::messages::{Append, Generations, get_entry_bytes};
use pavane::prelude::*;

/// With more unapplied entries, a replica that won an election could not serve at once.
const MAX_CANDIDATE_UNAPPLIED_COUNT: u64 = 256;

impl Replica {
    /// Handles a message of a leader, and replies if this replica counts toward its majority.
    pub(crate) fn accept_append(
        &mut self,
        (append, generations): (Append, Generations),
        context: &mut Context,
    ) -> Option<()> {
        if !self.learn_generations(&generations, context) {
            return None;
        }
        if append.term < *self.term {
            return None;
        }
        self.observe_term(append.term);
        self.trust_leader(context);
        if self.role_problem != append.problem {
            self.role_problem.clone_from(&append.problem);
            self.report_status(context);
        }
        if !self.matches_leader(append.previous) {
            self.defer_append(append);
            return None;
        }
        self.store_append(append, context);
        self.apply_entries(context);
        self.is_voting().then_some(())
    }

    /// Stores an append of the current term whose previous entry matches.
    pub(super) fn store_append(&mut self, append: Append, context: &mut Context) {
        let last_index = append.previous.index + append.entries.len() as u64;
        self.merge_entries(append.previous, append.entries);
        self.commit_index = self.commit_index.max(append.commit_index.min(last_index));
        if *self.has_lost_log && last_index > 0 {
            self.has_lost_log.set(false);
        }
        self.complete_admission(context);
    }

    fn get_next_unapplied_index(&self, context: &Context) -> u64 {
        context
            .get_port()
            .get_applied_index()
            .max(self.get_base().index)
            + 1
    }

    pub(crate) fn has_unapplied_entries(&self, context: &Context) -> bool {
        self.get_next_unapplied_index(context) <= self.commit_index
    }

    /// Whether the role is far behind the log, as after this node was deposed or restarted.
    pub(crate) fn is_rebuilding(&self, context: &Context) -> bool {
        self.get_next_unapplied_index(context) + MAX_CANDIDATE_UNAPPLIED_COUNT <= self.commit_index
    }

    /// A follower leaves the disk and the processors to others, unless its group may wait for it.
    pub(crate) fn get_apply_interval(&self, context: &Context) -> Duration {
        match self.is_elected || !self.has_leader() {
            true => Duration::from_millis(1),
            false => Duration::from_millis(16).max(self.get_catch_up_interval(context)),
        }
    }

    /// Applies committed entries of about `apply_bytes`, and drops those that a checkpoint replaces.
    pub(crate) fn apply_entries(&mut self, context: &mut Context) {
        let mut byte_count = 0;
        while self.has_unapplied_entries(context) && byte_count <= self.apply_bytes {
            // A running role has applied all that its own leader committed, so this entry is a
            // later leader's.
            context.get_port_mut().stop_role();
            let index = self.get_next_unapplied_index(context);
            let payload = self
                .log
                .read_payload(index, context)
                .expect("the log holds every committed entry");
            context.get_port_mut().apply_entry(index, &payload);
            byte_count += get_entry_bytes(&payload);
        }

        // On the leader's node the role can be ahead of the log, which then lacks the checkpoint's end.
        let port = context.get_port();
        let base_index = port.get_checkpoint_index().saturating_sub(1);
        if port.get_applied_index() <= self.commit_index && base_index > self.get_base().index {
            self.log.drop_prefix(base_index);
        }
    }
}
