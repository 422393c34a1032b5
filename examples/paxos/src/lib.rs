//! Single-decree Paxos (Lamport, "Paxos Made Simple").

use pavane::checker::prelude::*;
use pavane::prelude::*;

const ROUND_TIMEOUT: Duration = Duration::from_millis(500);

/// A round, and the index of its proposer.
pub type Ballot = (u64, usize);
/// A ballot and its value.
pub type Proposal = (Ballot, u64);

choreography! {
    protocol Paxos;

    role Proposer[ordered] {
        durable round: Cell<u64>,
    }
    role Acceptor[] {
        durable promised: Cell<Ballot>,
        durable accepted: Cell<Option<Proposal>>,
    }

    node proposer { Proposer }
    node acceptor { Acceptor }

    /// Returns the chosen value, or `None` if this attempt lost to a higher ballot.
    on request propose(value: u64) -> Option<u64> at proposer: Proposer {
        proposer.{ *self.round += 1; }
        let ballot: Ballot = proposer.((*self.round, context.get_index::<Proposer>(proposer)));
        let acceptors: [Acceptor] = proposer.(context.list_members::<Acceptor>());
        proposer.(ballot) -> acceptors.ballot: Ballot;
        acceptors.(self.promise_ballot(ballot))? -> proposer.promises: join Max<Option<Proposal>>
            until majority or timeout (ROUND_TIMEOUT);
        if let Some(Max(latest)) = proposer.(promises.into_value()) {
            let value: u64 = proposer.(latest.map_or(value, |proposal| proposal.1));
            let voters: [Acceptor] = proposer.(context.list_members::<Acceptor>());
            proposer.((ballot, value)) -> voters.proposal: Proposal;
            voters.(self.accept_proposal(proposal))? -> proposer.votes: join ()
                until majority or timeout (ROUND_TIMEOUT);
            return proposer.(votes.is_met().then_some(value));
        }
        return proposer.(None);
    }
}

impl Acceptor {
    fn promise_ballot(&mut self, ballot: Ballot) -> Option<Max<Option<Proposal>>> {
        (ballot > *self.promised).then(|| {
            self.promised.set(ballot);
            Max(*self.accepted)
        })
    }

    fn accept_proposal(&mut self, proposal: Proposal) -> Option<()> {
        (proposal.0 >= *self.promised).then(|| {
            self.promised.set(proposal.0);
            self.accepted.set(Some(proposal));
        })
    }
}

fn require_agreement(chosen: &mut Option<u64>, observation: &Observation) -> Result<(), String> {
    match observation.get_response::<propose::Request>() {
        Some((_, Some(value))) if *chosen.get_or_insert(value) != value => {
            Err(format!("both {chosen:?} and {value} were chosen"))
        }
        _ => Ok(()),
    }
}

fn create_scenario(name: &str, acceptor_count: usize) -> Scenario {
    Scenario::new(name)
        .add_nodes(nodes::proposer(), 2)
        .add_nodes(nodes::acceptor(), acceptor_count)
        .add_request(Target::node("proposer", 0), propose::Request { value: 1 })
        .add_request(Target::node("proposer", 1), propose::Request { value: 2 })
        .allow_restarts("acceptor", 1, &[Disk::Intact])
        .add_monitor("one value is chosen", require_agreement)
        .expect_response(
            "a proposer adopts another value",
            |request: &propose::Request, chosen| chosen.is_some_and(|value| value != request.value),
        )
}

/// Lists the scenarios that `pavane check` explores.
pub fn list_scenarios() -> Vec<Scenario> {
    vec![
        create_scenario("three-acceptors", 3).limit_timeouts(0),
        create_scenario("timeout", 3).limit_timeouts(1),
        create_scenario("twelve-acceptors", 12)
            .limit_timeouts(0)
            .set_suite(Suite::Nightly),
    ]
}
