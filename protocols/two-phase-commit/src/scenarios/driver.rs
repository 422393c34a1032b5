//! A coordinator whose transactions write one key on every shard, so that shards stay symmetric.

use crate::{Action, Attempt, Commit, Condition, Item, Outcome, Plan, Write};
use pavane::prelude::*;

const KEY: &str = "key";

/// A commit that writes its own number.
#[pavane::data(json)]
#[derive(Copy)]
pub struct Update {
    pub number: u64,
    /// Whether it requires the key to be absent.
    pub is_conditional: bool,
}

impl Update {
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
                value: Some(self.number.to_string().into()),
            }],
        }
    }
}

choreography! {
    protocol TwoPhaseCommitDriver;
    use protocol crate::TwoPhaseCommit;
    use role crate::Participant;
    use role sequencer::Sequencer;

    role Driver[] {
        include coordinator: crate::Coordinator,
    }

    node driver { Driver }
    node participant { Participant }
    node sequencer { Sequencer }

    /// Commits on every shard.
    on request transact(update: Update) -> Outcome at driver: Driver {
        let plan: Plan = driver.({
            let shards = context.list_members::<Participant>();
            let home = context.choose_member(&shards);
            Plan::replicate_commit(&update.to_commit(), home, self.coordinator.subscriber.cut_number, &shards)
        });
        let outcome: Outcome = call crate::commit_across_shards(plan) at driver;
        if driver.(outcome == Outcome::Unknown) {
            refuse driver.(Refusal::new(RefusalKind::Unknown, "the retries ran out"));
        }
        return driver.(outcome);
    }

    /// Commits on the only shard, without a prepare.
    on request put(update: Update) -> Outcome at driver: Driver {
        let shard: Member = driver.(context.get_single_member::<Participant>());
        let outcome: Outcome = call crate::commit_on_shard(shard, Attempt::new(update.to_commit(), Action::Apply)) at driver;
        if driver.(outcome == Outcome::Unknown) {
            refuse driver.(Refusal::new(RefusalKind::Unknown, "the retries ran out"));
        }
        return driver.(outcome);
    }

    /// Reads from any shard.
    on request get() -> Item at driver: Driver {
        let shard: Member = driver.(context.choose_member(&context.list_members::<Participant>()));
        let item: Option<Item> = call crate::read_key(shard, KEY.into()) at driver;
        match driver.(item) {
            Some(item) => { return driver.(item); }
            None => { refuse driver.(Refusal::new(RefusalKind::Unavailable, "the retries ran out")); }
        }
    }
}
