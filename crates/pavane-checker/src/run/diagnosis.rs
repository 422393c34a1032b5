//! Names the fields and source lines that make a state space large.

use std::collections::{BTreeMap, HashMap, HashSet};

use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

use crate::machine::Item;
use crate::transitions::{StateId, Transitions};

const SAMPLE_LIMIT: usize = 20_000;
const LINE_LIMIT: usize = 6;
/// From this size on, a group without symmetry is named as a cause.
const LARGE_GROUP_SIZE: usize = 5;

/// The largest contributions to a search that did not finish.
#[derive(Clone, Debug, Serialize)]
pub struct Diagnosis {
    /// The number of distinct states of single nodes. After decoupled search it is a sample.
    pub node_state_count: usize,
    /// The number of distinct messages.
    pub message_count: usize,
    /// Fields and frames, with the number of their distinct values in a sample of the node states.
    pub fields: Vec<(String, usize)>,
    /// Source lines, with the number of distinct transitions that begin there.
    pub lines: Vec<(String, usize)>,
    /// The likely causes, each with what to change.
    pub causes: Vec<String>,
}

impl Diagnosis {
    pub(super) fn add_causes(&mut self, mut causes: Vec<String>) {
        causes.retain(|cause| !self.causes.contains(cause));
        self.causes.append(&mut causes);
    }
}

fn list_largest(counts: impl Iterator<Item = (String, usize)>) -> Vec<(String, usize)> {
    let mut counts: Vec<_> = counts.filter(|entry| entry.1 > 1).collect();
    counts.sort_by(|left, right| right.1.cmp(&left.1).then_with(|| left.0.cmp(&right.0)));
    counts.truncate(LINE_LIMIT);
    counts
}

/// Lists the causes that need no knowledge of the engine.
fn list_causes(transitions: &Transitions, fields: &[(String, usize)]) -> Vec<String> {
    let mut causes = Vec::from_iter(fields.first().map(|(name, count)| {
        format!(
            "`{name}` has the most values, at least {count}. Bound it or remove it from the state if it \
             is a counter, a history or a set of members; otherwise lower the requests and budgets that change it"
        )
    }));
    for nodes in transitions
        .get_layout()
        .nodes
        .chunk_by(|left, right| left.group == right.group)
    {
        if nodes.len() >= LARGE_GROUP_SIZE && nodes.iter().all(|node| node.symmetry_class.is_none())
        {
            causes.push(format!(
                "the {} nodes from {} on are not interchangeable. Remove `ordered` from their roles if \
                 nothing needs their indices, or use fewer",
                nodes.len(),
                nodes[0].name
            ));
        }
    }
    causes
}

pub(super) fn diagnose_explosion(transitions: &Transitions, engine_causes: &[String]) -> Diagnosis {
    let machine = transitions.get_machine();
    let [node_state_count, message_count, _] = transitions.count_interned();
    let mut values = BTreeMap::<String, HashSet<u64>>::new();
    for id in (0..node_state_count as u32).step_by(node_state_count / SAMPLE_LIMIT + 1) {
        let record = transitions.get_state(StateId(id));
        for line in machine
            .describe_item(Item::State(record.node, &record.bytes))
            .lines()
        {
            let name = line.split([':', '@']).next().unwrap_or_default();
            values
                .entry(name.to_owned())
                .or_default()
                .insert(xxh3_64(line.as_bytes()));
        }
    }
    let mut transition_counts = HashMap::<u64, usize>::new();
    for site in transitions
        .iterate_taken()
        .filter_map(|(_, _, transition)| transition.sites.first())
    {
        *transition_counts.entry(*site).or_default() += 1;
    }
    let lines = machine.list_sites().into_iter().filter_map(|site| {
        Some((
            format!("{} ({}) {}", site.location, site.kind, site.description),
            *transition_counts.get(&site.id)?,
        ))
    });
    let fields = list_largest(
        values
            .into_iter()
            .map(|(name, values)| (name, values.len())),
    );
    let causes = [
        &machine.list_unbounded_causes()[..],
        engine_causes,
        &list_causes(transitions, &fields),
    ]
    .concat();
    Diagnosis {
        node_state_count,
        message_count,
        fields,
        lines: list_largest(lines),
        causes,
    }
}
