//! What every scenario requires of the log.

use super::bounds::KIND;
use crate::messages::Generations;
use crate::register::{read, write};
use crate::replica::VotingStatus;
use crate::{Elected, EntryId, Leader, Replica, Term};
use pavane::checker::prelude::*;
use pavane::{Member, Recovery};
use std::collections::{BTreeMap, BTreeSet};

/// Lists the base of the log, and the entries after it up to `last_index`.
fn list_entries(replica: &Replica, last_index: u64) -> Vec<EntryId> {
    let base_index = replica.get_base().index;
    let indices = base_index..=last_index.max(base_index);
    indices
        .filter_map(|index| replica.get_position(index))
        .collect()
}

/// Lists the retained entries that a node knows to be committed.
fn list_committed_entries(node: &NodeView) -> Option<Vec<EntryId>> {
    let replica = node.get_role::<Replica>()?;
    let mut entries = list_entries(replica, replica.commit_index);
    entries.extend(node.get_role::<Leader>()?.get_committed_entry());
    entries.dedup();
    Some(entries)
}

/// Whether both lists can be taken from one log, in which terms never decrease.
#[expect(clippy::ptr_arg, reason = "the arguments have the type of the view")]
fn are_in_one_log(left: &Vec<EntryId>, right: &Vec<EntryId>) -> bool {
    left.iter().all(|left| {
        right
            .iter()
            .all(|right| left.index > right.index || left.term <= right.term)
    })
}

/// What a node contributes to Raft's Leader Completeness property.
#[pavane::data]
struct Leadership {
    /// The term that the node leads, and the last entry that it committed in it.
    commit: Option<(Term, EntryId)>,
    /// The term that the node has won, and its log from the base on.
    log: Option<(Term, Vec<EntryId>)>,
}

fn get_leadership(node: &NodeView) -> Option<Leadership> {
    let (leader, replica) = (node.get_role::<Leader>()?, node.get_role::<Replica>()?);
    let commit = leader
        .get_committed_entry()
        .map(|entry| (leader.get_term(), entry));
    let log = replica.is_elected.then(|| {
        (
            *replica.term,
            list_entries(replica, replica.get_last().index),
        )
    });
    (commit.is_some() || log.is_some()).then_some(Leadership { commit, log })
}

fn is_commit_inherited(earlier: &Leadership, later: &Leadership) -> bool {
    let (Some((commit_term, entry)), Some((log_term, log))) = (earlier.commit, &later.log) else {
        return true;
    };
    *log_term <= commit_term || entry.index < log[0].index || log.contains(&entry)
}

/// Returns the replica of `node`, unless another process has taken its place in the group.
pub fn get_current_replica<'a>(node: &NodeView<'a>) -> Option<&'a Replica> {
    node.get_role().filter(|_| !node.is_replaced())
}

pub fn get_voter_generations(node: &NodeView) -> Option<(Member, Generations)> {
    let replica = get_current_replica(node).filter(|replica| replica.is_voting())?;
    Some((node.get_member(), (*replica.generations).clone()))
}

/// Whether no old process has a majority of `size` with the voters that do not know its successor.
pub fn are_replaced_processes_excluded(voters: &[(Member, Generations)], size: usize) -> bool {
    voters.iter().all(|(member, own)| {
        let unaware_voters = (voters.iter())
            .filter(|(_, other)| other.get_generation(*member) < own.get_generation(*member));
        unaware_voters.count() < size / 2
    })
}

fn record_election(terms: &mut BTreeSet<Term>, event: &Elected) -> Result<(), String> {
    if terms.insert(event.term) {
        Ok(())
    } else {
        Err(format!("term {} has two leaders", event.term))
    }
}

/// A write that was acknowledged and then lost makes a later read fail this model too.
pub fn create_register_model() -> SequentialModel<BTreeMap<u32, String>> {
    SequentialModel::new(BTreeMap::new())
        .add_operation(|values, request: &write::Request, _| {
            values.insert(request.key, request.value.clone());
            true
        })
        .add_operation(|values, request: &read::Request, response| {
            response.is_none_or(|value| value.as_ref() == values.get(&request.key))
        })
}

/// If every machine returns to its state before the bootstrap, the group is a new one to all of its
/// nodes, and repeats term 1. One replica that knows of its loss must prevent that.
fn add_election_properties(scenario: Scenario, can_forget_bootstrap: bool) -> Scenario {
    const NAME: &str = "one leader per term";

    if !can_forget_bootstrap {
        return scenario.add_event_monitor(NAME, record_election);
    }
    scenario
        // As in a node, a lost disk raises the time. The invariant thus does not depend on `has_lost_log`.
        .map_recoveries(KIND, |_, recovery| {
            vec![Recovery {
                restore_time_ms: u64::from(recovery.has_lost_disk),
                ..recovery
            }]
        })
        .add_event_monitor(NAME, |terms: &mut BTreeSet<Term>, event: &Elected| {
            let is_bootstrap = event.term == 1 && event.last.index == 0;
            record_election(terms, event).or_else(|error| is_bootstrap.then_some(()).ok_or(error))
        })
        .add_node_invariant("a lost disk has no vote in a bootstrap", |node| {
            node.get_role::<Replica>().is_none_or(|replica| {
                let bootstrap = VotingStatus::Admitted(EntryId::default().get_next(1));
                replica.restore_time_ms == 0 || replica.voting_status != bootstrap
            })
        })
}

pub fn add_log_properties(scenario: Scenario, can_forget_bootstrap: bool) -> Scenario {
    add_election_properties(scenario, can_forget_bootstrap)
        .add_node_invariant("a voting replica has an epoch", |node| {
            node.get_role::<Replica>()
                .is_none_or(|replica| !replica.is_voting() || replica.epoch.term > 0)
        })
        .add_pair_invariant(
            "later leaders have every acknowledged entry",
            get_leadership,
            is_commit_inherited,
        )
        .add_pair_invariant(
            "committed entries agree",
            list_committed_entries,
            are_in_one_log,
        )
}
