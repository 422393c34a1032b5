//! Summarizes the broken links that the nodes report.

use std::collections::{BTreeMap, BTreeSet};

use super::NodeReport;
use crate::cluster::summarize_items;

/// Returns one line for each pair of machines with a broken link, or for each pair of nodes if they have
/// no different machines. A peer that does not answer this command either is reported as a node's problem.
pub fn describe_broken_links(reports: &[NodeReport]) -> Vec<String> {
    let answering_reports = reports.iter().filter(|report| report.has_answered());
    let peers = BTreeMap::from_iter(answering_reports.map(|report| (&report.name, report)));
    let mut relays_by_link = BTreeMap::<_, BTreeSet<_>>::new();
    for report in reports {
        for link in &report.broken_links {
            let Some(peer) = peers.get(&link.peer) else {
                continue;
            };
            let (noun, mut names) = match (&report.machine, &peer.machine) {
                (Some(first), Some(second)) if first != second => ("machines", [first, second]),
                _ => ("nodes", [&report.name, &peer.name]),
            };
            names.sort();
            let relays = relays_by_link.entry((noun, names)).or_default();
            relays.extend(&link.relay);
        }
    }
    let links = relays_by_link.into_iter();
    links
        .map(|((noun, [first, second]), relays)| {
            let relay_names = match relays.is_empty() {
                true => "no node".to_owned(),
                false => summarize_items(relays.into_iter().cloned(), ", "),
            };
            format!(
                "the link between {noun} {first} and {second} is broken; relayed by {relay_names}"
            )
        })
        .collect()
}
