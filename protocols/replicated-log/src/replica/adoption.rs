//! Electing a full replica when only a witness has the newest entries.
//!
//! A witness cannot lead, and refuses the vote of a shorter log. It grants the pre-vote, and reports where its log
//! ends. The candidate then *adopts* those entries, without a leader, and tries again. That is as safe as a late
//! append of the leader that created the last of them: the candidate's term is at least that leader's, and its own
//! log ends earlier, so it has acknowledged nothing to a later one.

use crate::Replica;
use crate::messages::{Chunk, EntryId, Epoch, KnownProcesses, Pull};
use pavane::prelude::*;

/// The entries that a candidate needs from a witness.
#[pavane::data]
#[derive(Copy)]
pub struct Adoption {
    /// The end of the longest log among the witnesses that granted the pre-vote.
    last: EntryId,
    /// Whether that was the pre-vote of a recovery, in which no full replica had a longer log than the candidate.
    is_recovery: bool,
}

/// A chunk, with what a holder of its entries must know.
pub type AdoptionReply = (Chunk, KnownProcesses, Epoch);

// The candidate.
impl Replica {
    /// Begins an adoption if the log ends before `last`, and returns whether it does.
    pub(crate) fn request_adoption(&mut self, last: EntryId, is_recovery: bool) -> bool {
        self.adoption = (last > self.get_last()).then_some(Adoption { last, is_recovery });
        self.adoption.is_some()
    }

    pub(crate) fn begin_adoption_pull(&mut self) -> (Adoption, Pull) {
        let adoption = self
            .adoption
            .take()
            .expect("the guard requires an adoption");
        let term_ends = self.list_retained_term_ends();
        (
            adoption,
            self.create_pull(term_ends, usize::MAX, usize::MAX),
        )
    }

    /// Handles the reply to a request, if any, and returns whether the adoption is complete.
    pub(crate) fn adopt_entries(
        &mut self,
        (adoption, pull): (Adoption, Pull),
        mut replies: MemberMap<AdoptionReply>,
        context: &mut Context,
    ) -> bool {
        if (pull.term, pull.term_ends[0]) != (*self.term, self.get_last()) || self.has_leader() {
            return false;
        }
        // Between the pre-vote and the pull, this replica may have acknowledged an entry of a later leader.
        if self.get_last() >= adoption.last {
            return false;
        }
        let reply =
            (replies.list_members().get_single()).and_then(|witness| replies.remove(witness));
        self.update_backoff(reply.as_ref().map(|reply| &reply.0), context);
        let Some((chunk, processes, epoch)) = reply else {
            return false;
        };
        // A later leader may have committed, after the pre-vote, an old entry that the witness lacks (Raft's Figure 8).
        if !self.learn_processes(&processes, context)
            || chunk.append.previous.index < self.commit_index
        {
            return false;
        }
        if adoption.is_recovery {
            // A restarted witness does not know the epoch of its entries, so neither does this replica.
            self.epoch = Epoch::default();
            self.require_rejoin(context);
        } else {
            self.observe_epoch(epoch);
        }
        if !self.store_chunk(chunk, context) || self.get_last() == pull.term_ends[0] {
            return false;
        }
        // Its source may have stored them late, after a vote that its disk has forgotten.
        self.update_acknowledged_end(pull.term_ends[0]);
        let is_complete = !self.request_adoption(adoption.last, adoption.is_recovery);
        if is_complete {
            self.suspect_leader(context);
        }
        is_complete
    }
}

// The witness.
impl Replica {
    /// Replies if this witness has the entries of `adoption`, and all between them and the log of `pull`.
    pub(crate) fn serve_adoption(
        &mut self,
        (adoption, pull): (Adoption, Pull),
        context: &mut Context,
    ) -> Option<AdoptionReply> {
        if adoption.is_recovery
            && let Some(chunk) = self.read_salvaged_chunk(&pull, adoption.last.term)
        {
            return Some((chunk, self.get_known_processes(), self.epoch));
        }
        let is_eligible = adoption.is_recovery || self.is_voting();
        if !self.is_witness
            || !is_eligible
            || *self.term > pull.term
            || self.get_last() < adoption.last
        {
            return None;
        }
        // After a loss, the longest log may hold only a part of the checkpoint that the candidate needs.
        let needs_checkpoint = self.find_common_position(&pull.term_ends).is_none();
        if self.accepts_loss
            && needs_checkpoint
            && !*self.lacks_checkpoint
            && !self.replay_checkpoint(context)
        {
            return None;
        }
        if self.can_continue_log(&pull) {
            return Some((
                self.read_chunk(&pull, context),
                self.get_known_processes(),
                self.epoch,
            ));
        }
        if adoption.is_recovery && self.accepts_loss {
            self.discard_log("no full replica has the entries before it", context);
        } else if adoption.is_recovery {
            self.has_orphaned_log = true;
            self.report_status(context);
        }
        None
    }
}
