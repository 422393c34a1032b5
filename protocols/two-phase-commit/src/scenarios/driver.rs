//! A coordinator whose transactions write one key on every shard, so that shards stay symmetric.

use super::first_attempt;
use crate::{Action, Attempt, Commit, Condition, Item, Outcome, Plan, Write};
use pavane::prelude::*;
use std::collections::BTreeSet;

const KEY: &str = "key";

/// A commit that writes its own number.
#[pavane::data(json)]
#[derive(Copy)]
pub struct Update {
    pub number: u64,
    /// Whether it requires the key to be absent.
    pub is_conditional: bool,
    /// Whether it deletes the key instead.
    pub is_deletion: bool,
}

impl Update {
    pub fn new(number: u64, is_conditional: bool) -> Self {
        Self {
            number,
            is_conditional,
            is_deletion: false,
        }
    }

    pub fn to_commit(self) -> Commit {
        let condition = self.is_conditional.then(|| Condition {
            key: KEY.into(),
            version: None,
        });
        Commit {
            client_id: "client".into(),
            request_id: self.number,
            conditions: condition.into_iter().collect(),
            writes: vec![Write {
                key: KEY.into(),
                value: (!self.is_deletion).then(|| self.number.to_string().into()),
            }],
        }
    }
}

choreography! {
    protocol TwoPhaseCommitDriver;
    use protocol crate::TwoPhaseCommit;
    use protocol first_attempt::FirstAttempts;
    use protocol super::lock_table::LockTable;
    use protocol super::slices::SliceSteps;
    use role super::slices::SliceReceiver;
    use role super::lock_table::Arbiter;
    use role crate::Participant;
    use role sequencer::Sequencer;

    role Driver[] {
        include initiator: first_attempt::Initiator,
        durable home: Cell<Option<Member>>,
        /// Whether `contend` starts. The model of a scenario with clients knows only their transactions.
        parameter is_contending: bool = false,
        /// The transactions that `contend` has started.
        durable transaction_count: Cell<u64>,
        /// The position and number of each of them that was acknowledged.
        acknowledged: BTreeSet<(u64, u64)>,
    }

    node driver { Driver }
    node participant { Participant }
    node sequencer { Sequencer }
    node arbiter { Arbiter }
    node slice_receiver { SliceReceiver }

    /// Commits on every shard.
    on request transact(update: Update) -> Outcome at driver: Driver {
        let plan: Plan = driver.(self.plan_update(update, context));
        let outcome: Outcome = call first_attempt::run_transaction(plan) at driver;
        if driver.(outcome == Outcome::Unknown) {
            refuse driver.(Refusal::new(RefusalKind::Unknown, "the retries ran out"));
        }
        return driver.(outcome);
    }

    /// The same without a client, whose history would multiply the states of a large scenario.
    /// The second is conditional, so it dies at the first and waits for the later ones.
    on timer contend at driver: Driver every (Duration::from_secs(1)) when (self.is_contending) limit (8) {
        driver.{ *self.transaction_count += 1; }
        let number: u64 = driver.(*self.transaction_count);
        let plan: Plan = driver.(self.plan_update(Update::new(number, number == 2), context));
        let outcome: Outcome = call first_attempt::run_transaction(plan) at driver;
        if let Outcome::Committed { position, .. } = driver.(outcome) {
            driver.{ self.acknowledged.insert((position, number)); }
        }
    }

    /// Commits on the only shard, without a prepare.
    on request put(update: Update) -> Outcome at driver: Driver {
        let shard: Member = driver.(context.get_single_member::<Participant>());
        let outcome: Outcome =
            call crate::commit_on_shard(shard, Attempt::new(update.to_commit(), Action::Apply)) at driver;
        if driver.(outcome == Outcome::Unknown) {
            refuse driver.(Refusal::new(RefusalKind::Unknown, "the retries ran out"));
        }
        return driver.(outcome);
    }

    /// Stands for other attempts of `byte_count` bytes that wait at the shard.
    on request add_waiting_bytes(byte_count: usize) -> () at participant: Participant {
        participant.{ self.waiting_bytes += byte_count; }
        return participant.(());
    }

    /// Stands for the prepared part of another transaction's retry.
    on request add_retried_part() at participant: Participant {
        participant.{ self.retried_parts.insert(Default::default()); }
    }

    /// Stands for two probes that the sequencer has not answered.
    on request stall_sequencer() at driver: Driver {
        driver.{ self.initiator.coordinator.subscriber.contact.stalled_members.insert(context.get_single_member::<Sequencer>()); }
    }

    /// Stands for a failover, since a role without the log has no terms.
    on request raise_term() at participant: Participant {
        participant.{ self.source.pending_terms.source += 1; self.source.announce_term(context); }
    }

    /// Reads from the only shard, and verifies that it has stored the cut of a value that it reveals.
    on request verify_read() -> bool at driver: Driver {
        let shard: Participant = driver.(context.get_single_member::<Participant>());
        let result: Result<Item, crate::RequestError> = call crate::read_key(shard, KEY.into()) at driver;
        driver.(result.is_ok_and(|item| item.value.is_some())) -> shard.has_value: bool;
        shard.{ assert!(!has_value || self.source.applied.count > 0 || self.source.witnessed.count > 0); }
        shard.(has_value) -> driver.has_value: bool timeout (self.initiator.coordinator.reply_timeout) else {
            return driver.(false);
        }
        return driver.(has_value);
    }

    /// Reads from any shard.
    on request get() -> Item at driver: Driver {
        let shard: Member = driver.(context.choose_member(&context.list_members::<Participant>()));
        let result: Result<Item, crate::RequestError> = call crate::read_key(shard, KEY.into()) at driver;
        let item: Option<Item> = driver.(result.ok());
        match driver.(item) {
            Some(item) => { return driver.(item); }
            None => { refuse driver.(Refusal::new(RefusalKind::Unavailable, "the retries ran out")); }
        }
    }
}

impl Driver {
    /// All transactions have one first key, and so one home.
    fn plan_update(&mut self, update: Update, context: &mut Context) -> Plan {
        let shards = context.list_members::<crate::Participant>();
        let home = *self
            .home
            .get_or_insert_with(|| context.choose_member(&shards));
        Plan::from_parts(&shards.map_members(|_| update.to_commit()), home)
    }
}
