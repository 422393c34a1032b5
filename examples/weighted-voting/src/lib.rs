//! Gifford's weighted voting: a quorum is any set of replicas with enough votes. The first replica has
//! two votes and each other has one, so of four replicas the first and any other suffice.

use pavane::checker::prelude::*;
use pavane::prelude::*;

/// A value, ordered by the number of the write that stored it.
#[pavane::data]
#[derive(Copy, Default, PartialOrd, Ord)]
pub struct Versioned {
    version: u64,
    value: u64,
}

/// The votes of a replica, and what it has stored.
#[pavane::data]
#[derive(PartialOrd, Ord)]
pub struct Ballot {
    vote_count: usize,
    stored: Versioned,
}

choreography! {
    protocol WeightedVoting;

    role Proxy {
        durable last_version: Cell<u64>,
    }
    role Replica[ordered] {
        durable stored: Cell<Versioned>,
    }

    node proxy { Proxy }
    node replica { Replica }

    on request write(value: u64) -> () at proxy: Proxy {
        proxy.{ *self.last_version += 1; }
        let _: Versioned = call update_quorum(Versioned { version: *self.last_version, value }) at proxy;
        return proxy.(());
    }

    /// Writes back what it read, so that no later read returns an older value.
    on request read() -> u64 at proxy: Proxy {
        let latest: Versioned = call update_quorum(Versioned::default()) at proxy;
        let _: Versioned = call update_quorum(latest) at proxy;
        return proxy.(latest.value);
    }

    /// Stores `update` on a quorum, and returns the newest value of that quorum.
    procedure update_quorum(update: Versioned) -> Versioned at proxy: Proxy {
        let replicas: [Replica] = proxy.(context.list_members::<Replica>());
        proxy.(update) -> replicas.update: Versioned;
        replicas.(self.store_update(update, context)) -> proxy.ballots: Ballot until (has_quorum(&ballots));
        return proxy.(ballots.join_values(|ballot| Max(ballot.stored)).map_or(update, |latest| latest.0));
    }
}

impl Replica {
    fn store_update(&mut self, update: Versioned, context: &Context) -> Ballot {
        self.stored.set(update.max(*self.stored));
        let is_first = context.get_index::<Replica>(context.get_member()) == 0;
        Ballot {
            vote_count: 1 + usize::from(is_first),
            stored: *self.stored,
        }
    }
}

fn has_quorum(ballots: &Replies<Ballot>) -> bool {
    let total_count = ballots.get_member_count() + 1;
    let ballots = ballots.list_sorted_values().into_iter();
    ballots.map(|ballot| ballot.vote_count).sum::<usize>() > total_count / 2
}

/// Lists the scenarios that `pavane check` explores.
pub fn list_scenarios() -> Vec<Scenario> {
    let model = SequentialModel::new(0u64)
        .add_operation(|value, request: &write::Request, _| {
            *value = request.value;
            true
        })
        .add_operation(|value, _: &read::Request, response| {
            response.is_none_or(|read| read == value)
        });
    let scenario = Scenario::new("write-and-read")
        .add_nodes(nodes::proxy(), 1)
        .add_nodes(nodes::replica(), 4)
        .add_request("proxy", write::Request { value: 1 })
        .add_request("proxy", read::Request {})
        .require_linearizability(model)
        .expect_response("a read of the write", |_: &read::Request, value| {
            *value == 1
        });
    vec![scenario]
}
