//! What every scenario requires of the log.

use crate::register::{read, write};
use crate::{Elected, Leader, Position, Replica, Term};
use pavane::checker::prelude::*;
use std::collections::{BTreeMap, BTreeSet};

/// Lists the retained entries that a node knows to be committed.
fn list_committed_entries(node: &NodeView) -> Option<Vec<Position>> {
    let replica = node.get_role::<Replica>()?;
    let base_index = replica.get_base().index;
    let indices = base_index..=replica.commit_index.max(base_index);
    let mut entries: Vec<_> = indices
        .filter_map(|index| replica.get_position(index))
        .collect();
    entries.extend(node.get_role::<Leader>()?.get_committed_entry());
    entries.dedup();
    Some(entries)
}

/// Whether both lists can be taken from one log, in which terms never decrease.
#[expect(clippy::ptr_arg, reason = "the arguments have the type of the view")]
fn are_in_one_log(left: &Vec<Position>, right: &Vec<Position>) -> bool {
    left.iter().all(|left| {
        right
            .iter()
            .all(|right| left.index > right.index || left.term <= right.term)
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
fn create_register_model() -> SequentialModel<BTreeMap<u32, String>> {
    SequentialModel::new(BTreeMap::new())
        .add_operation(|values, request: &write::Request, _| {
            values.insert(request.key, request.value.clone());
            true
        })
        .add_operation(|values, request: &read::Request, response| {
            response.is_none_or(|value| value.as_ref() == values.get(&request.key))
        })
}

pub fn add_properties(scenario: Scenario) -> Scenario {
    scenario
        .add_event_monitor("one leader per term", record_election)
        .add_pair_invariant(
            "committed entries agree",
            list_committed_entries,
            are_in_one_log,
        )
        .require_linearizability(create_register_model())
}
