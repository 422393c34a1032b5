//! All replicas have set corrupt logs aside, and each has salvaged other runs of entries.

use super::bounds::KIND;
use super::configure_log;
use super::damage::allow_damage;
use crate::protocol::import_backup_entries;
use crate::register::nodes;
use crate::replica::BackupChunk;
use crate::{Elected, EntryId, Replica, Term};
use pavane::Recovery;
use pavane::checker::prelude::*;

/// The end of every corrupt log.
const LAST: EntryId = EntryId { term: 3, index: 3 };

/// The base of a run, the position before it, and the terms of its entries.
type Run = (Option<u64>, (Term, u64), &'static [Term]);

fn get_term_at(node: &NodeView, index: u64) -> Option<Term> {
    Some(node.get_role::<Replica>()?.get_position(index)?.term)
}

/// Every replica is corrupt, and has one element of `runs`. Each entry has `payload`.
fn create_corrupt_group(name: &str, runs: [&[Run]; 2], payload: &'static [u8]) -> Scenario {
    let mut scenario = configure_log(Scenario::new(name))
        .add_nodes(nodes::replica(), runs.len())
        .map_recoveries(KIND, |_, recovery| {
            vec![Recovery {
                has_lost_disk: true,
                lost_log_end: Some((LAST.term, LAST.index)),
                ..recovery
            }]
        });
    for (index, runs) in runs.into_iter().enumerate() {
        for &(base_index, previous, terms) in runs {
            let entries = terms.iter().map(|&term| (term, payload.into()));
            let chunk = pavane::encode::<BackupChunk>(&(base_index, previous, entries.collect()));
            let request = import_backup_entries::Request { chunk };
            scenario = scenario.add_setup(Setup::request(Target::node(KIND, index), request));
        }
    }
    scenario
        .limit_starts("catch_up", 0)
        .limit_starts("rejoin", 0)
}

/// A replica adopts an entry, and finds it damaged. No entry is committed, so no role reads the payload.
fn create_repair() -> Scenario {
    allow_damage(
        create_corrupt_group(
            "salvaged-repair",
            [&[(None, (0, 0), &[1])], &[]],
            b"payload",
        ),
        1,
    )
    .limit_starts("recover", 2)
    .limit_starts("pull_from_witness", 1)
    // The repair also reads its own copy again, after a timeout.
    .limit_timeouts_in("repair_entries", 0)
    .expect_node("a corrupt log supplies the payload", |node| {
        (node.get_role::<Replica>())
            .is_some_and(|replica| !replica.repaired_payloads.get_range().is_empty())
    })
}

/// The last leader's entry at index 2 is of `second_term`.
fn create_salvage(name: &str, runs: [&[Run]; 2], second_term: Term) -> Scenario {
    let base_index = runs
        .concat()
        .iter()
        .filter_map(|run| run.0)
        .max()
        .unwrap_or(0);
    create_corrupt_group(name, runs, b"")
        .limit_starts("recover", 2)
        .limit_starts("pull_from_witness", 3)
        .add_node_invariant("a log begins with a checkpoint", move |node| {
            (node.get_role::<Replica>())
                .is_none_or(|replica| [0, base_index].contains(&replica.get_base().index))
        })
        .add_event_monitor(
            "a leader has every entry of the corrupt logs",
            |(): &mut (), event: &Elected| match event.last >= LAST {
                true => Ok(()),
                false => Err(format!("the log of a leader ends at {:?}", event.last)),
            },
        )
        .add_node_invariant("the last entry follows those of its leader", move |node| {
            get_term_at(node, LAST.index).is_none() || get_term_at(node, 2) == Some(second_term)
        })
        .expect_event("the group recovers", |_: &Elected| true)
}

#[rustfmt::skip]
pub fn list_scenarios() -> Vec<Scenario> {
    vec![
        create_repair(),
        create_salvage("salvaged-gaps", [&[(None, (0, 0), &[1]), (None, (1, 2), &[3])], &[(None, (1, 1), &[1])]], 1),
        create_salvage("salvaged-base", [&[(Some(1), (1, 1), &[1])], &[(None, (1, 2), &[3])]], 1),
        // The only copy of the first entry precedes one that a damaged record has replaced.
        create_salvage("salvaged-replacement", [&[(None, (0, 0), &[1, 2])], &[(None, (1, 1), &[3, 3])]], 3),
        // The last leader has committed the entry of term 1, of which a replica has salvaged a competitor.
        create_salvage("salvaged-competitor", [&[(None, (0, 0), &[1, 1]), (None, (1, 1), &[2])], &[(None, (1, 2), &[3])]], 1)
            .add_node_invariant("a committed entry is not replaced", |node| get_term_at(node, 2) != Some(2)),
    ]
}
