//! Receives the node's permit, and starts the node again with it.

use super::Server;
use crate::NodeError;
use crate::bootstrap::DeliveryThread;
use crate::config::Grant;

const UNCREATED_PROBLEM: &str = "its stored data is lost, unless the node is new: the data directory is empty. For a new node, run \
    `pavane cluster bootstrap` in the directory in which `init` created it. Otherwise put the current directory back, or run \
    `pavane cluster restore` or `pavane cluster accept-loss`";
const EXPORTED_PROBLEM: &str = "its directory is an export, and awaits `pavane cluster bootstrap` in the directory in which `export` ran";
const DISABLED_PROBLEM: &str = "its directory was exported to another address";

impl Server {
    /// Serves until a stop is requested and the node has drained.
    pub fn serve_until_stopped(mut self) -> Result<Self, NodeError> {
        let _delivery = DeliveryThread::spawn(&self.deployment.directory)?;
        loop {
            let result = self.run_until_stopped();
            self.report_held_events();
            result.inspect_err(|error| self.log_failed_rewrite(error))?;
            let (grant, is_log_replaced) = (self.grant, self.is_log_replacement_due());
            if grant.is_none() && !is_log_replaced {
                return Ok(self);
            }
            let (system, kind) = (self.deployment.system, self.deployment.kind.clone());
            let (directory, name) = (self.deployment.directory.clone(), self.entry.name.clone());
            let (control, events) = (self.control.clone(), self.events.take());
            self.close_node(is_log_replaced)?;
            self = Self::open(&system, &kind, &directory, &name, control, grant)?;
            self.events = events;
        }
    }

    /// Returns whether this replica has received entries from a leader.
    fn has_leader_entries(&self) -> bool {
        (self.node.get_port()).is_some_and(|port| port.get_applied_index() > 0)
    }

    pub(super) fn handle_bootstrap(
        &mut self,
        name: &str,
        grant: Option<Grant>,
    ) -> Result<(), String> {
        if name != self.entry.name {
            return Err(format!("node `{}` answers at its address", self.entry.name));
        }
        let Some(grant) = grant else {
            return Ok(());
        };
        if self.storage.get_status().permit_request != Some(grant.request)
            || self.has_leader_entries()
        {
            return Err("its directory does not await this permit".to_owned());
        }
        if (self.deployment.directory)
            .lacks_image(self.cluster_id, name, &grant)
            .map_err(|error| error.to_string())?
        {
            return Err(
                "its restore.image is missing; run `pavane cluster restore` again".to_owned(),
            );
        }
        self.grant = Some(grant);
        Ok(())
    }

    /// Returns the problem of a node whose directory needs a permit.
    pub(super) fn get_permit_problem(&self) -> Option<&'static str> {
        let status = self.storage.get_status();
        match (status.permit_request, status.is_exported) {
            (Some(_), true) => Some(EXPORTED_PROBLEM),
            (None, true) => Some(DISABLED_PROBLEM),
            (Some(_), false) => {
                // A moved replica gets its data from its group.
                let is_waiting = self.node.get_status().get_voting() == Some(false)
                    && self.entry.generation == 0
                    && !self.has_leader_entries();
                (is_waiting || !self.node.get_status().is_started()).then_some(UNCREATED_PROBLEM)
            }
            (None, false) => None,
        }
    }
}
