//! An empty machine takes over a member without a move, while the former process keeps running.

use super::bounds::{Bounds, KIND, NONE, create_scenario};
use super::catch_up::test_replica;
use super::properties::get_current_replica;
use super::witnesses::add_witnesses;
use crate::replica::VotingStatus;
use crate::{EntryId, Leader, Term};
use pavane::checker::prelude::*;
use pavane::{Recovery, RecoveryId};

/// What the current process of a member contributes to quorums. A former process has no view.
#[pavane::data]
struct QuorumView {
    /// The least term and log end with which the process votes. Until its admission, it may lack any promise of its member.
    promises: Option<(Term, EntryId)>,
    /// The term that the node leads, or 0.
    leader_term: Term,
    /// The last entry that it has committed in that term.
    commit: Option<EntryId>,
}

fn get_quorum_view(node: &NodeView) -> Option<QuorumView> {
    let (leader, replica) = (node.get_role::<Leader>()?, get_current_replica(node)?);
    let last = match replica.voting_status {
        VotingStatus::Voting => Some(replica.get_last()),
        VotingStatus::Admitted(entry) => Some(entry),
        _ => None,
    };
    Some(QuorumView {
        promises: last.map(|last| (*replica.term, last)),
        leader_term: leader.get_term(),
        commit: leader.get_committed_entry(),
    })
}

/// Whether a majority of the current processes has `term` and `entry`, or is not admitted.
fn has_majority(views: &[QuorumView], term: Term, entry: EntryId) -> bool {
    let supporters = views.iter().filter(|view| {
        (view.promises).is_none_or(|(own_term, last)| own_term >= term && last >= entry)
    });
    2 * supporters.count() > views.len()
}

/// Both processes of the member have generation 0, so only the admission tells them apart.
fn create_takeover(name: &str, size: usize, bounds: Bounds) -> Scenario {
    let bounds = Bounds {
        restarts: 1,
        disks: &[Disk::Replaced],
        use_pre_vote: false,
        ..bounds
    };
    create_scenario(name, size, bounds)
        .map_recoveries(KIND, |restart_count, recovery| {
            vec![Recovery {
                generation: 0,
                has_lost_disk: restart_count > 0,
                restore_time_ms: restart_count.into(),
                continuity_id: Some(RecoveryId::hash_parts(&restart_count)),
                ..recovery
            }]
        })
        .add_global_invariant(
            "no election counts a superseded process",
            get_quorum_view,
            |views: &[QuorumView]| {
                (views.iter()).all(|view| has_majority(views, view.leader_term, EntryId::default()))
            },
        )
        .add_global_invariant(
            "no commit counts a superseded process",
            get_quorum_view,
            |views: &[QuorumView]| {
                (views.iter().filter_map(|view| view.commit))
                    .all(|entry| has_majority(views, 0, entry))
            },
        )
        .expect_node(
            "the new process votes",
            test_replica(|replica| replica.is_voting() && replica.restore_time_ms > 0),
        )
}

/// The new process rejoins. Any message to its member may reach the former one instead.
fn create_rejoin(name: &str, size: usize, bounds: Bounds) -> Scenario {
    let bounds = Bounds {
        rejoins: 1,
        catch_ups: bounds.catch_ups + 1,
        heartbeats: bounds.heartbeats + 1,
        ..bounds
    };
    create_takeover(name, size, bounds).expect_node(
        "the former process learns of its successor",
        test_replica(|replica| replica.voting_status == VotingStatus::Superseded),
    )
}

/// Returns the entry that a leader lets the witnesses drop, and the end of the log of an admitted full replica.
fn get_stable_entry_and_log_end(node: &NodeView) -> Option<(EntryId, Option<EntryId>)> {
    let (leader, replica) = (node.get_role::<Leader>()?, get_current_replica(node)?);
    let last = (replica.is_admitted() && !replica.is_witness).then(|| replica.get_last());
    Some((leader.full_replicas.stable, last))
}

/// A probe names the entry that admits the new process, and only the former one may have stored it.
fn create_probe() -> Scenario {
    add_witnesses(create_rejoin("superseded-probe", 3, NONE), 3)
        .limit_starts("probe_full_replicas", 1)
        .add_pair_invariant(
            "no probe counts a superseded process",
            get_stable_entry_and_log_end,
            |(stable, _), (_, last)| last.is_none_or(|last| last >= *stable),
        )
        .expect_node("the admitting entry is stable", |node| {
            (node.get_role::<Leader>()).is_some_and(|leader| leader.full_replicas.stable.index == 2)
        })
}

#[rustfmt::skip]
pub fn list_scenarios() -> Vec<Scenario> {
    let write = Bounds { writes: 1, catch_ups: 1, ..NONE };
    let election = Bounds { elections: 1, ..NONE };
    let recovery = Bounds { recoveries: 1, catch_ups: 1, ..NONE };
    vec![
        create_rejoin("superseded-acknowledgement", 3, write).add_pair_invariant(
            "a replica with an admitting entry knows the admission",
            |node| {
                let replica = get_current_replica(node)?;
                Some((node.get_member(), replica.get_last(), (*replica.admissions).clone()))
            },
            |(member, _, own), (_, last, known)| *last < own.get_entry(*member) || known.get_entry(*member) >= own.get_entry(*member),
        ),
        create_rejoin("superseded-vote", 3, election),
        create_probe(),
        add_witnesses(create_rejoin("superseded-vote-with-witness", 3, election), 3),
        create_takeover("superseded-in-recovery", 3, recovery).add_pair_invariant(
            "the others know of a recovery once its new process votes",
            |node| {
                let replica = get_current_replica(node)?;
                let is_new_voter = replica.is_voting() && replica.restore_time_ms > 0;
                Some((is_new_voter.then(|| node.get_member()), (*replica.admissions).clone()))
            },
            |(voter, _), (_, known)| voter.is_none_or(|member| known.get_entry(member).term == 2),
        )
        .add_node_invariant(
            "no process that the recovery has left out asks for an admission",
            test_replica(|replica| !(replica.rejoin_history.revoked_term.is_some() && replica.epoch.term == 2 && replica.can_request_admission())),
        )
        .expect_node(
            "the former process learns of its successor",
            test_replica(|replica| replica.voting_status == VotingStatus::Superseded),
        ),
        create_takeover("superseded-in-recovery-and-election", 3, Bounds { elections: 1, ..recovery }).set_suite(Suite::Nightly),
        add_witnesses(create_rejoin("superseded-acknowledgement-with-witness", 3, write), 3).set_suite(Suite::Nightly),
        create_rejoin("superseded-acknowledgement", 5, Bounds { writes: 1, ..NONE }).set_suite(Suite::Nightly),
        create_rejoin("superseded-vote", 5, election).set_suite(Suite::Nightly),
    ]
}
