//! Decides which nodes move. A move begins with a deployment that raises the node's generation, and ends when that
//! generation has voted. The log of the node's group excludes the old process (docs/internals/replicated-log.md).

use std::collections::BTreeMap;

use pavane::prelude::*;

use crate::state::refuse_as_invalid;
use crate::{Controller, Deployment, MachineState, MoveCause, NodeGeneration, PlacedNode};

impl Controller {
    /// Returns, by group, a node that has yet to vote after its move.
    pub(crate) fn map_moving_nodes(&self) -> BTreeMap<&String, &String> {
        let names = self.moving_nodes.keys();
        (names.map(|name| (&self.deployment.nodes[name].group, name))).collect()
    }

    /// Lists the nodes that may move now, each by itself. That includes a moving node whose new machine is lost.
    pub(crate) fn list_move_candidates(&self) -> Vec<String> {
        let moving_nodes = self.map_moving_nodes();
        let can_drain = self.deployment.target_id == self.target.id;
        let can_heal = !self.is_healing_suspended();
        let is_candidate = |&(name, node): &(&String, &PlacedNode)| {
            let is_required = can_drain && node.is_misplaced
                || can_heal && self.dead_machines.contains(&node.machine);
            let is_group_idle =
                self.moving_nodes.contains_key(name) || !moving_nodes.contains_key(&node.group);
            is_required
                && is_group_idle
                && node.is_movable
                && (node.is_controller || !*self.is_down)
        };
        let candidates = self.deployment.nodes.iter().filter(is_candidate);
        candidates.map(|(name, _)| name.clone()).collect()
    }

    fn verify_moves(&self, names: &[String], deployment: &Deployment) -> Result<(), Refusal> {
        let (candidates, mut groups) = (self.list_move_candidates(), Vec::new());
        for name in names {
            let PlacedNode { group, machine, .. } = &deployment.nodes[name];
            if !candidates.contains(name) || groups.contains(&group) {
                return refuse_as_invalid(format!("node `{name}` may not move now"));
            }
            if self.get_machine_state(machine) != MachineState::Alive
                || !self.target.machines.contains(machine)
            {
                return refuse_as_invalid(format!(
                    "machine `{machine}` may not receive a node now"
                ));
            }
            groups.push(group);
        }
        Ok(())
    }

    pub(crate) fn replace_deployment(
        &mut self,
        base_revision: u64,
        deployment: Deployment,
        cause: MoveCause,
        context: &mut Context,
    ) -> Result<(), Refusal> {
        if base_revision != *self.revision {
            return refuse_as_invalid("the cluster has changed in the meantime");
        }
        let mut moved_names = Vec::new();
        for (name, old) in &self.deployment.nodes {
            match deployment.nodes.get(name) {
                Some(new) if new.generation == old.generation => {}
                Some(_) => moved_names.push(name.clone()),
                None => return refuse_as_invalid(format!("the deployment lacks node `{name}`")),
            }
        }
        if cause == MoveCause::Proposed {
            self.verify_moves(&moved_names, &deployment)?;
        }
        for name in moved_names {
            // Its new process starts with the current configuration.
            self.restarts.remove(&name);
            self.moving_nodes.insert(name, ());
        }
        let previous = std::mem::replace(&mut *self.deployment, deployment);
        *self.revision += 1;
        if !previous.nodes.is_empty()
            && previous.configuration_hash != self.deployment.configuration_hash
        {
            self.begin_restart(&[]);
        }
        for machine in previous.domains.keys() {
            if !self.deployment.domains.contains_key(machine) {
                self.forget_silence(machine);
            }
        }
        self.set_missing_deadlines(context);
        if previous.build != self.deployment.build {
            self.discard_unused_chunks();
        }
        Ok(())
    }

    pub(crate) fn end_move(&mut self, voter: &NodeGeneration) {
        let node = self.deployment.nodes.get(&voter.name);
        if node.is_some_and(|node| node.generation == voter.generation) {
            self.moving_nodes.remove(&voter.name);
        }
    }

    /// Until a successor votes, the old directory may be needed to repair its group.
    pub(crate) fn is_obsolete(&self, directory: &NodeGeneration) -> bool {
        let node = self.deployment.nodes.get(&directory.name);
        node.is_some_and(|node| node.generation > directory.generation)
            && !self.moving_nodes.contains_key(&directory.name)
    }
}
