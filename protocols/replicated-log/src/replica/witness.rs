//! The log of a witness (Liskov et al., "Replication in the Harp File System", SOSP 1991).
//!
//! A witness is a replica that applies nothing, and whose base advances further than that of a full replica. It
//! stores the payload of every entry after its base, and acknowledges, votes and rejoins like any other. The base is:
//!
//! - an entry that every full replica has stored, in which case the log `lacks_checkpoint`; or
//! - an entry before a checkpoint of the role, once a full replica has been absent for that long. The witness is then
//!   *promoted*: its log is as complete as a full replica's, and no longer than that.

use crate::Replica;
use crate::messages::{Append, LeaderMessage, Retention, TermEnds};
use pavane::prelude::*;

impl Replica {
    /// Replies if this full replica has stored the entry that `probe` names. A witness takes it as a heartbeat.
    /// A process that has an entry knows the admissions and generations up to it, so a superseded one is not voting.
    pub(crate) fn accept_probe(
        &mut self,
        probe: LeaderMessage,
        leader: Member,
        context: &mut Context,
    ) -> Option<()> {
        if self.is_witness {
            return self.accept_append(probe, leader, context);
        }
        let Append { term, previous, .. } = probe.0;
        (self.is_voting() && *self.term == term && self.matches_leader(previous)).then_some(())
    }

    /// Advances the base to the stable entry, and returns the part of `append` that this witness must store.
    pub(super) fn skip_stable_entries(&mut self, append: Append, retention: Retention) -> Append {
        self.has_orphaned_log = false;
        let stable = retention.stable;
        if stable.index > self.get_base().index {
            match self.matches_leader(stable) {
                true => self.drop_entries(stable.index),
                false => self.reset_log(stable, TermEnds::default()),
            }
            self.lacks_checkpoint.set(true);
            self.commit_index = self.commit_index.max(stable.index);
        }
        match retention.needs_witnesses {
            true => append,
            false => Append {
                previous: stable,
                entries: Vec::new(),
                ..append
            },
        }
    }

    /// Drops the entries that a checkpoint replaces, after this witness has stored an append with `retention`.
    /// Returns whether it may acknowledge that append.
    pub(super) fn compact_witness_log(&mut self, retention: Retention) -> bool {
        // Otherwise the log may end before the checkpoint does.
        if retention.needs_witnesses {
            self.drop_entries(retention.compacted_index);
        }
        retention.needs_witnesses
    }
}
