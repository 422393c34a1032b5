//! A name can read itself in the closures that generated code creates.

use crate::case::*;
use crate::cluster::{Cluster, get_receiver};

choreography! {
    protocol Quorum;

    role Voter[] { vote_count: Option<usize> }
    node voter { Voter }

    on request vote(minimum: usize) at leader: Voter {
        let voters: [Voter] = leader.(context.list_members::<Voter>());
        leader.(|member| member == leader) -> voters.is_leader: bool;
        voters.(is_leader) -> leader.votes: bool
            until (votes.len() >= minimum && votes.get(leader) == Some(&true)) or (votes.len() > 9);
        leader.{ self.vote_count = Some(votes.len()); }
    }
}

#[test]
fn a_predicate_reads_the_name_of_its_receiver() {
    let mut cluster = Cluster::start(describe_system(), nodes::voter(), 4);
    cluster.send_request(0, vote::Request { minimum: 2 });
    cluster
        .in_flight
        .retain(|message| get_receiver(message) != 3);
    cluster.deliver_messages(|message| message.header.sender != message.header.receiver);
    assert_eq!(
        cluster.nodes[0].get_role::<Voter>().unwrap().vote_count,
        None
    );
    cluster.deliver_messages(|_| true);
    assert_eq!(
        cluster.nodes[0].get_role::<Voter>().unwrap().vote_count,
        Some(3)
    );
}
