//! A token that a later one has replaced.

use super::create_scenario;
use super::driver::take_lease;
use crate::Holder;
use pavane::checker::prelude::*;

fn find_holder<'a>(node: &'a NodeView, token: u64) -> Option<&'a Holder> {
    node.get_role::<Holder>()
        .filter(|holder| holder.grants.values().any(|grant| grant.token == token))
}

pub fn list_scenarios() -> Vec<Scenario> {
    let (successor, acquisition) = (
        Target::node("user", 1),
        take_lease::Request { request_id: 2 },
    );
    vec![
        create_scenario("renewal-of-replaced-token", 2)
            .add_setup(Setup::start("expire", "lease_shard"))
            .add_setup(Setup::request(successor.clone(), acquisition.clone()))
            .limit_starts("renew_grant", 1)
            .add_node_invariant("the first token is not confirmed", |node| {
                find_holder(node, 1).is_none_or(|holder| holder.counters.renewal_count == 0)
            }),
        // The grant of the handoff arrives after its token has expired, and its recipient has acquired the lease.
        create_scenario("late-grant", 2)
            .limit_starts("pass_lease", 1)
            .limit_starts("expire", 1)
            .add_request(successor, acquisition)
            .add_node_invariant("a late grant replaces no later token", |node| {
                find_holder(node, 2).is_none_or(|holder| holder.counters.acquisition_count == 0)
            }),
    ]
}
