//! Two-phase commit (Gray). Every transaction increments one counter on all shards.
//!
//! The instance is durable, so the choreography needs no recovery protocol: a node that restarts
//! resumes in the same step, and messages are retransmitted.

use pavane::checker::prelude::*;
use pavane::prelude::*;

const PREPARE_TIMEOUT: Duration = Duration::from_secs(2);

choreography! {
    protocol TwoPhaseCommit;

    role Coordinator {}
    role Shard[] {
        /// The prepared transaction.
        durable lock: Cell<Option<u64>>,
        /// The outcome of each transaction.
        durable outcomes: Table<u64, bool>,
    }

    node coordinator { Coordinator }
    node shard { Shard }

    durable on request commit(transaction: u64) -> bool at coordinator: Coordinator {
        let shards: [Shard] = coordinator.(context.list_members::<Shard>());
        coordinator.(transaction) -> shards.transaction: u64;
        shards.(Min(self.try_lock(transaction))) -> coordinator.votes: join Min<bool>
            until all or timeout (PREPARE_TIMEOUT);
        if coordinator.(votes.get_value() == Some(&Min(true))) {
            shards.{ self.apply_commit(transaction); }
            return coordinator.(true);
        } else {
            shards.{ self.apply_abort(transaction); }
            return coordinator.(false);
        }
    }
}

impl Shard {
    fn try_lock(&mut self, transaction: u64) -> bool {
        let is_free = self.lock.is_none();
        if is_free {
            self.lock.set(Some(transaction));
        }
        is_free
    }

    fn apply_commit(&mut self, transaction: u64) {
        assert_eq!(
            *self.lock,
            Some(transaction),
            "a transaction commits only while it holds the lock"
        );
        self.outcomes.insert(transaction, true);
        self.lock.set(None);
    }

    fn apply_abort(&mut self, transaction: u64) {
        self.outcomes.insert(transaction, false);
        if *self.lock == Some(transaction) {
            self.lock.set(None);
        }
    }
}

fn create_scenario(name: &str, shard_count: usize) -> Scenario {
    let get_outcomes = |node: &NodeView| {
        node.get_role::<Shard>().map(|shard| {
            Vec::from_iter(
                shard
                    .outcomes
                    .iter()
                    .map(|(id, is_committed)| (*id, *is_committed)),
            )
        })
    };
    Scenario::new(name)
        .add_nodes(nodes::coordinator(), 1)
        .add_nodes(nodes::shard(), shard_count)
        .allow_restarts("shard", 1, &[Disk::Intact])
        .add_pair_invariant(
            "shards agree on each outcome",
            get_outcomes,
            |left: &Vec<(u64, bool)>, right| {
                left.iter().all(|&(transaction, is_committed)| {
                    !right.contains(&(transaction, !is_committed))
                })
            },
        )
        .expect_response("a commit", |_: &commit::Request, is_committed| {
            *is_committed
        })
        .expect_response("an abort", |_: &commit::Request, is_committed| {
            !*is_committed
        })
}

/// Two concurrent transactions with one timeout. A shard and the coordinator may each restart.
fn create_race(name: &str, shard_count: usize) -> Scenario {
    create_scenario(name, shard_count)
        .add_request("coordinator", commit::Request { transaction: 1 })
        .add_request("coordinator", commit::Request { transaction: 2 })
        .limit_timeouts(1)
        .allow_restarts("coordinator", 1, &[Disk::Intact])
}

/// One client's transactions on 13 shards. The messages of earlier ones may still be in flight.
fn create_sequence(name: &str, transaction_count: u64, timeout_count: usize) -> Scenario {
    let client = (1..=transaction_count).fold(Client::new(), |client, transaction| {
        client.send("coordinator", commit::Request { transaction })
    });
    create_scenario(name, 13)
        .add_client(client)
        .limit_timeouts(timeout_count)
}

/// Lists the scenarios that `pavane check` explores.
pub fn list_scenarios() -> Vec<Scenario> {
    vec![
        create_race("three-shards", 3),
        create_race("thirteen-shards", 13).set_suite(Suite::Nightly),
        // With losses, a search that decides deadlock exceeds 30 GiB, so the second decides only safety.
        create_sequence("two-timeouts", 3, 2)
            .allow_losses(0)
            .set_suite(Suite::Nightly),
        create_sequence("two-timeouts-with-losses", 3, 2)
            .set_engine(Engine::Decoupled)
            .set_suite(Suite::Nightly),
    ]
}
