//! Votes that commit nothing, and requests for an abort.

use super::create_cluster;
use super::driver::{Writer, append, cast_votes, request_abort, verify_verdicts};
use pavane::checker::prelude::*;

/// Each append causes a cut. The third cut is more than `vote_cut_limit` after the base cut.
fn create_expired_vote() -> Scenario {
    let append = || Setup::request("client", append::Request {});
    let verify = |first| {
        let expected = vec![first, None, Some(true)];
        Setup::request("client", verify_verdicts::Request { expected })
    };
    let steps = [
        Setup::request("client", cast_votes::Request {}),
        append(),
        verify(None),
        append(),
        verify(Some(false)),
    ];
    (steps.into_iter())
        .fold(create_cluster("expired-vote", 1, 0), Scenario::add_setup)
        .set_parameter("vote_cut_limit", 1)
}

pub fn list_scenarios() -> Vec<Scenario> {
    vec![
        create_expired_vote(),
        create_cluster("slice-before-abort", 1, 1)
            .add_request("writer", request_abort::Request { base_cut: 5 })
            .add_node_invariant("a new base cut exceeds the aborted one", |node| {
                node.get_role::<Writer>()
                    .is_none_or(|writer| writer.aborted_cut < Some(writer.source.get_base_cut()))
            }),
    ]
}
