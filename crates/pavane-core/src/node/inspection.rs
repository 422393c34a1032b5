//! The state of a node's roles, for properties, traces and tests.

use super::Node;
use crate::executor::RoleExecutor;
use crate::{FrameStatus, Observations, Role};

impl Node {
    /// Sets whether the observations list the activities of frames.
    pub fn set_tracing(&mut self, is_tracing: bool) {
        self.environment.is_tracing = is_tracing;
    }

    /// Returns what the inputs since the last call did.
    pub fn take_observations(&mut self) -> Observations {
        std::mem::take(&mut self.environment.observations)
    }

    /// Lists the state of each hosted and each included role.
    pub fn list_roles(&self) -> Vec<&dyn std::any::Any> {
        let mut roles = Vec::new();
        for host in self.list_hosts() {
            host.role.state.list_roles(&mut roles);
        }
        roles
    }

    /// Returns the sum of the permits of all roles in `pool`.
    pub fn get_load(&self, pool: crate::CreditPool) -> crate::Load {
        let mut sum = crate::Load::default();
        for host in self.list_hosts() {
            let load = host.services.credits.get_load(pool);
            sum.count += load.count;
            sum.byte_count += load.byte_count;
        }
        sum
    }

    /// Lists the name and `Debug` text of each field and frame, for traces and reports.
    pub fn describe_state(&mut self) -> Vec<(String, String)> {
        let mut lines = Vec::new();
        for host_index in 0..self.count_hosts() {
            self.get_host(host_index).0.describe_state(&mut lines);
        }
        lines
    }

    /// Returns the state of the role `R`, if this node hosts it. On a follower, a replicated role
    /// holds the entries applied so far.
    ///
    /// # Panics
    /// If the node has several copies of `R`.
    pub fn get_role<R: Role>(&mut self) -> Option<&R> {
        let hosts = self
            .hosts
            .iter_mut()
            .chain(self.port.iter_mut().map(|port| &mut port.host));
        let mut copies = hosts.filter_map(|host| host.role.state.find_role(R::INFO.id));
        let role = copies.next()?;
        assert!(
            copies.next().is_none(),
            "`get_role::<{}>()` is ambiguous, because the node has several copies of that role; get the role that includes one",
            R::INFO.name
        );
        role.downcast_ref()
    }

    /// Lists the frames of all roles, in an order that depends only on the state.
    pub fn list_frames(&self) -> impl Iterator<Item = FrameStatus<'_>> {
        self.list_hosts().flat_map(RoleExecutor::list_frames)
    }
}
