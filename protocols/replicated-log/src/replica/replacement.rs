//! Excluding the old process of a member that was moved to another machine.
//!
//! That process may keep running, so the rejoin of its successor is not enough. Generations travel
//! with every ballot and every entry. A replica that holds the entry which admits the successor, or
//! that voted with it in `recover`, therefore knows its generation. The old process answers no message
//! of such a replica, and gets no vote from it.

use crate::Replica;
use crate::messages::{Ballot, Generations, KnownProcesses, VoteRequest};
use crate::replica::VotingStatus;
use pavane::prelude::*;

impl Replica {
    pub(crate) fn record_own_generation(&mut self, generation: u64, context: &Context) {
        if generation > 0 {
            self.merge_generations(&Generations::new(context.get_member(), generation));
        }
    }

    fn merge_generations(&mut self, generations: &Generations) {
        let merged = (*self.generations).clone().join(generations.clone());
        if merged != *self.generations {
            self.generations.set(merged);
        }
    }

    /// Stores the `generations` of a message, and returns whether this process may act on it.
    ///
    /// A replaced process stores neither them nor the message, so it passes on no later entry.
    pub(super) fn learn_generations(
        &mut self,
        generations: &Generations,
        context: &mut Context,
    ) -> bool {
        let member = context.get_member();
        if generations.get_generation(member) > self.generations.get_generation(member) {
            self.voting_status = VotingStatus::Replaced;
            self.update_voter_record();
            self.report_status(context);
        }
        let is_current = !matches!(
            self.voting_status,
            VotingStatus::Replaced | VotingStatus::Diverged
        );
        if is_current && *generations != *self.generations {
            self.merge_generations(generations);
        }
        is_current
    }

    pub(crate) fn get_known_processes(&self) -> KnownProcesses {
        ((*self.generations).clone(), (*self.admissions).clone())
    }

    /// Stores the `processes` of a chunk, and returns whether this process may store its entries.
    pub(super) fn learn_processes(
        &mut self,
        (generations, admissions): &KnownProcesses,
        context: &mut Context,
    ) -> bool {
        let is_current = self.learn_generations(generations, context);
        if is_current {
            self.learn_admissions(admissions, context);
        }
        is_current
    }

    pub(crate) fn create_vote_request(&self, ballot: Ballot) -> VoteRequest {
        let (generations, admissions) = self.get_known_processes();
        VoteRequest {
            ballot,
            generations,
            admissions,
        }
    }

    /// Returns the ballot, unless its candidate could count the vote of a replaced process.
    pub(super) fn accept_vote_request(
        &mut self,
        request: &VoteRequest,
        context: &mut Context,
    ) -> Option<Ballot> {
        let is_current = self.learn_generations(&request.generations, context);
        (is_current && request.generations == *self.generations).then_some(request.ballot)
    }
}
