//! The machines to which a node may move when the operator names none.

use std::collections::BTreeMap;

use crate::config::{Manifest, NodeEntry};

impl Manifest {
    /// Returns, by name, why each machine that may be dead is no default destination.
    ///
    /// A machine without nodes cannot be queried. It is new if no node has ever changed its address, and
    /// may otherwise be one that was replaced.
    pub fn list_suspect_machines(
        &self,
        has_answered: impl Fn(&NodeEntry) -> bool,
    ) -> BTreeMap<String, &'static str> {
        let mut answers = BTreeMap::<_, bool>::new();
        for node in &self.nodes {
            *answers.entry(node.machine.as_ref()).or_default() |= has_answered(node);
        }
        let is_running = answers.values().any(|&has_answered| has_answered);
        let has_moved_node = self.nodes.iter().any(|node| node.generation > 0);
        let reasons = self.machines.iter().filter_map(|machine| {
            let reason = match answers.get(&Some(&machine.name)) {
                None if has_moved_node => "has no node and may have been replaced",
                Some(false) if is_running => "has no node that answers",
                _ => return None,
            };
            Some((machine.name.clone(), reason))
        });
        reasons.collect()
    }

    /// Like [`Self::move_node`] without a target, but selects none of `suspect_machines`.
    ///
    /// # Errors
    /// The reason for which no other machine can host the node.
    pub fn move_node_to_live_machine(
        &mut self,
        node_index: usize,
        suspect_machines: &BTreeMap<String, &'static str>,
    ) -> Result<(), String> {
        let is_live = |name: &str| !suspect_machines.contains_key(name);
        let Err(error) = self.move_node_among(node_index, None, is_live) else {
            return Ok(());
        };
        let mut moved = self.clone();
        moved.move_node(node_index, None)?;
        let name = moved.nodes[node_index].machine.take().unwrap_or_default();
        Err(match suspect_machines.get(&name) {
            Some(reason) => {
                format!("{error}. Machine `{name}` {reason}; if it runs, pass `--to {name}`")
            }
            None => error,
        })
    }
}
