//! The transactions that a [`Subscriber`] asks the sequencer to commit.

use crate::{Sequencer, Subscriber, Transaction, TransactionId};
use pavane::prelude::*;

impl Subscriber {
    /// Queues `transactions` for `propose`, and returns their ids.
    pub(crate) fn add_proposals(
        &mut self,
        mut transactions: Vec<Transaction>,
    ) -> Vec<TransactionId> {
        let ids = Vec::from_iter(transactions.iter().map(|transaction| transaction.id));
        self.verdicts.extend(ids.iter().map(|&id| (id, None)));
        self.proposals.append(&mut transactions);
        ids
    }

    /// Ends the following wait for a verdict when the sequencer fails over, which loses undecided votes.
    pub fn watch_sequencer(&self, context: &mut Context) {
        context.watch_leader(context.get_single_member::<Sequencer>());
    }

    /// Holds once the transactions of one call of `decide` have verdicts. They share a cut.
    pub(crate) fn has_verdicts(&self, ids: &[TransactionId]) -> Condition {
        ids.last()
            .map_or(Condition::Ready, |&id| self.has_verdict(id))
    }
}
