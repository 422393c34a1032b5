//! What a renewal promises, and what a holder concludes from its answer.

use super::driver::{nodes, raise_term, take_lease};
use super::{INTACT, create_scenario};
use crate::{Grant, Grantor, Holder, HolderCounters, Relay, get_lease_key};
use pavane::checker::prelude::*;
use sequencer::Sequencer;

/// The token of the setup's grant, and its position.
const FIRST_TOKEN: u64 = 1;

/// What one node knows of the lease.
#[pavane::data]
enum View {
    /// The current token, and the highest version.
    Grantor(Option<u64>, u64),
    /// The held token.
    Holder(Option<u64>, HolderCounters),
    /// The last position.
    Sequencer(u64),
}

fn get_view(node: &NodeView) -> Option<View> {
    let key = get_lease_key(b"disk");
    if let Some(Grantor { participant, .. }) = node.get_role() {
        let token = participant.get_newest(&key).map(|entry| entry.1);
        return Some(View::Grantor(token, participant.counters.version));
    }
    if let Some(holder) = node.get_role::<Holder>() {
        let token = holder.grants.get(&key).map(|grant| grant.token);
        return Some(View::Holder(token, holder.counters));
    }
    let snapshot = node.get_role::<Sequencer>()?.ledger.get_snapshot();
    Some(View::Sequencer(snapshot.next_position - 1))
}

fn get_counters(node: &NodeView) -> HolderCounters {
    (node.get_role::<Holder>()).map_or_else(Default::default, |holder| holder.counters)
}

/// Whether `node` has state that belongs to a running renewal, handoff or expiry.
fn has_pending_state(node: &NodeView) -> Option<bool> {
    let relay = node
        .get_role()
        .map(|relay: &Relay| !relay.rounds.is_empty());
    let holder = node
        .get_role()
        .map(|holder: &Holder| !holder.departing_grants.is_empty());
    let grantor = node
        .get_role()
        .map(|grantor: &Grantor| grantor.participant.locks.has_waiter());
    relay.or(holder).or(grantor)
}

fn create_renewal_scenario(name: &str, user_count: usize) -> Scenario {
    create_scenario(name, user_count)
        .add_pair_invariant("a token is reported as stale only after its end has a position", get_view, |left, right| {
            !matches!((left, right), (View::Holder(_, counters), View::Sequencer(FIRST_TOKEN)) if counters.loss_count > 0)
        })
        .add_node_invariant("a holder drops a lease that it has lost or handed off", |node| {
            !matches!(get_view(node), Some(View::Holder(Some(_), counters)) if counters.loss_count + counters.handoff_count > 0)
        })
        .require_progress(&[])
        .add_progress_goal("finished operations leave no state", has_pending_state, |views| !views.contains(&true))
}

/// `grant_count` counts the grants since the last response.
fn check_acquisitions(grant_count: &mut u8, observation: &Observation) -> Result<(), String> {
    *grant_count += u8::from(observation.get_event::<Grant>().is_some());
    match observation.get_response::<take_lease::Request>() {
        Some((_, is_acquired)) if is_acquired != (std::mem::take(grant_count) == 1) => Err(
            format!("is_acquired is {is_acquired}, which contradicts the grants"),
        ),
        _ => Ok(()),
    }
}

pub fn list_scenarios() -> Vec<Scenario> {
    vec![
        // The setup ends with the timer expired, and the expiry waiting for a prepared fenced write.
        create_renewal_scenario("renewal-during-expiry", 1)
            .add_setup(Setup::exclude("propose"))
            .add_setup(Setup::start("write_data", "user"))
            .add_setup(Setup::start("expire", "lease_shard"))
            .limit_starts("renew_grant", 1)
            .limit_timeouts_in("send_renewals", 1)
            .add_pair_invariant("a confirmed renewal stops the expiry", get_view, |left, right| {
                !matches!((left, right), (View::Holder(_, counters), View::Grantor(None, _)) if counters.renewal_count > 0)
            })
            .expect_node("the renewal is first", |node| get_counters(node).renewal_count == 1)
            .expect_node("the expiry is first", |node| get_counters(node).loss_count == 1),
        // Only the timer of the first token runs.
        create_renewal_scenario("expiry-after-handoff", 2)
            .limit_starts("restart_timers", 0)
            .limit_starts("pass_lease", 1)
            .limit_starts("expire", 1)
            .add_node_invariant("a new token gets its own time to live", |node| {
                !matches!(get_view(node), Some(View::Grantor(None, version)) if version > FIRST_TOKEN + 1)
            })
            .expect_node("the handoff is first", |node| get_counters(node).handoff_count == 1)
            .expect_node("the expiry is first", |node| get_counters(node).loss_count == 1),
        create_renewal_scenario("renewal-after-expiry", 1)
            .limit_starts("renew_grant", 2)
            .limit_starts("expire", 1)
            .expect_node("both renewals are confirmed", |node| get_counters(node).renewal_count == 2),
        create_scenario("renewal-in-new-term", 1)
            .set_parameter("trusts_disks", false)
            .add_setup(Setup::request("lease_shard", raise_term::Request {}))
            .limit_starts("renew_grant", 1)
            .limit_starts("report_term", 1)
            .limit_timeouts_in("confirm_leases", 1)
            .add_pair_invariant(
                "the sequencer has the term of a leader that confirms a renewal",
                |node| {
                    let term = node.get_role().map(|sequencer: &Sequencer| sequencer.sessions.get_highest_term());
                    Some((get_counters(node).renewal_count > 0, term == Some(0)))
                },
                |&(is_renewed, _): &(bool, bool), &(_, lacks_term)| !(is_renewed && lacks_term),
            )
            .expect_node("the renewal is confirmed", |node| get_counters(node).renewal_count == 1),
        create_scenario("release-and-acquisition", 1)
            .limit_starts("drop_lease", 1)
            .add_request("user", take_lease::Request { request_id: 2 })
            .add_monitor("an acquisition reports whether it was granted", check_acquisitions)
            .expect_node("the lease is acquired again", |node| get_counters(node).acquisition_count == 2)
            .add_pair_invariant("a holder drops a lease before it is released", get_view, |left, right| {
                !matches!((left, right), (View::Holder(Some(_), _), View::Grantor(None, _)))
            }),
        create_renewal_scenario("renewal-after-release", 1)
            .limit_starts("drop_lease", 1)
            .limit_starts("renew_grant", 2)
            .limit_starts("hedge_renewals", 1)
            .add_node_invariant("a cycle that the next lease would join has a timer", |node| {
                node.get_role::<Holder>().is_none_or(|holder| holder.cycles.keys().all(|ttl_ms| holder.renewal_timers.is_set(ttl_ms)))
            }),
        create_scenario("acquisition-after-expiry", 1)
            .add_setup(Setup::start("expire", "lease_shard"))
            .add_request("user", take_lease::Request { request_id: 2 })
            .expect_node("the new token replaces the expired one", |node| {
                matches!(get_view(node), Some(View::Holder(Some(token), _)) if token > FIRST_TOKEN)
            }),
        create_renewal_scenario("second-coordinator", 1)
            .add_nodes(nodes::coordinator(), 1)
            .limit_starts("renew_grant", 1)
            .limit_starts("hedge_renewals", 1)
            .add_node_invariant("a renewal is repeated at another coordinator, and counts once", |node| {
                node.get_role::<Holder>().is_none_or(|holder| {
                    holder.coordinators.first() != holder.coordinators.get(1) || holder.coordinators.is_empty()
                }) && get_counters(node).renewal_count <= 1
            })
            .expect_node("the renewal is repeated", |node| {
                node.get_role::<Holder>().is_some_and(|holder| holder.coordinators.len() == 2)
            }),
        create_scenario("restarted-relay", 1)
            .allow_restarts("coordinator", 1, INTACT)
            .limit_starts("renew_grant", 2)
            .add_node_invariant("a round has no answer before it is sent", |node| {
                node.get_role::<Relay>().is_none_or(|relay| {
                    let mut rounds = relay.open_rounds.values().filter_map(|open| relay.rounds.get(&open.number));
                    rounds.all(|round| round.stale_leases.is_empty())
                })
            }),
        create_scenario("recovering-grantor", 1)
            .set_parameter("trusts_disks", false)
            .allow_restarts("lease_shard", 1, INTACT)
            .limit_starts("renew_grant", 1)
            .defer_invariant("a stored lease has or awaits a timer")
            .add_node_invariant("a stored lease has or awaits a timer", |node| {
                node.get_role::<Grantor>().is_none_or(|grantor| {
                    let key = get_lease_key(b"disk");
                    grantor.expiry_timers.is_set(&key) || grantor.is_timer_pending(&key)
                })
            })
            .add_node_invariant("no time to live runs while nobody can renew", |node| {
                node.get_role::<Grantor>().is_none_or(|grantor| {
                    grantor.participant.source.is_serving() || !grantor.expiry_timers.is_set(&get_lease_key(b"disk"))
                })
            }),
    ]
}
