//! Single-decree Paxos with one leader for each ballot, which may propose either of two values.

use pavane::checker::prelude::*;
use pavane::prelude::*;

const ROUND_TIMEOUT: Duration = Duration::from_secs(1);

/// A ballot and its value.
pub type Vote = (u8, bool);

choreography! {
    protocol Paxos;

    role Leader[ordered] {}
    role Acceptor[] {
        highest_ballot: u8,
        last_vote: Option<Vote>,
    }

    node leader { Leader }
    node acceptor { Acceptor }

    on request propose(ballot: u8) -> Option<bool> at leader: Leader {
        let acceptors: [Acceptor] = leader.(context.list_members::<Acceptor>());
        leader.(ballot) -> acceptors.ballot: u8;
        acceptors.(self.promise_ballot(ballot))? -> leader.promises: join Max<Option<Vote>>
            until majority or timeout (ROUND_TIMEOUT);
        if let Some(Max(last_vote)) = leader.(promises.into_value()) {
            let value: bool = choose leader.(list_safe_values(last_vote));
            let voters: [Acceptor] = leader.(context.list_members::<Acceptor>());
            leader.((ballot, value)) -> voters.vote: Vote;
            voters.(self.cast_vote(vote))? -> leader.votes: join ()
                until majority or timeout (ROUND_TIMEOUT);
            return leader.(votes.is_met().then_some(value));
        }
        return leader.(None);
    }
}

fn list_safe_values(last_vote: Option<Vote>) -> Vec<bool> {
    last_vote.map_or(vec![false, true], |vote| vec![vote.1])
}

impl Acceptor {
    fn promise_ballot(&mut self, ballot: u8) -> Option<Max<Option<Vote>>> {
        (ballot > self.highest_ballot).then(|| {
            self.highest_ballot = ballot;
            Max(self.last_vote)
        })
    }

    fn cast_vote(&mut self, vote: Vote) -> Option<()> {
        (vote.0 >= self.highest_ballot).then(|| {
            (self.highest_ballot, self.last_vote) = (vote.0, Some(vote));
        })
    }
}

fn require_agreement(chosen: &mut Option<bool>, observation: &Observation) -> Result<(), String> {
    match observation.get_response::<propose::Request>() {
        Some((_, Some(value))) if *chosen.get_or_insert(value) != value => {
            Err(format!("both {chosen:?} and {value} were chosen"))
        }
        _ => Ok(()),
    }
}

/// Creates the scenario in which each ballot may start at any time.
pub fn create_scenario(acceptor_count: usize, ballot_count: usize) -> Scenario {
    let scenario = Scenario::new("paxos")
        .limit_other_starts(0)
        .limit_other_timeouts(0)
        .add_nodes(nodes::leader(), ballot_count)
        .add_nodes(nodes::acceptor(), acceptor_count)
        .allow_deadlock()
        .add_monitor("one value is chosen", require_agreement)
        .expect_response("a value is chosen", |_: &propose::Request, chosen| {
            chosen.is_some()
        });
    (0..ballot_count).fold(scenario, |scenario, index| {
        let ballot = index as u8 + 1;
        scenario.add_request(Target::node("leader", index), propose::Request { ballot })
    })
}
