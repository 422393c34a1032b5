//! Lists the running instances of a node, for `pavane cluster instances`.

use std::collections::{BTreeMap, BTreeSet};

use pavane_core::{BlockedInstance, BlockingCause, Member};

use super::Server;
use crate::admin::{Instance, InstanceList, InstanceQuery};

/// The most instances in one response. The oldest come first.
const MAX_LISTED_COUNT: usize = 1000;

impl Server {
    fn format_member(&self, member: Member) -> String {
        let (nodes, groups) = (
            &self.deployment.manifest.nodes,
            self.membership.list_groups(),
        );
        let name = match member.get_node_index() {
            Some(index) => nodes.get(index).map(|node| &node.name),
            None => (member.get_group_index())
                .and_then(|index| nodes.get(groups.get(index)?.nodes.start))
                .map(|node| node.get_group_name()),
        };
        name.cloned().unwrap_or_else(|| format!("{member:?}"))
    }

    fn describe_instance(&self, instance: BlockedInstance) -> Instance {
        let (id, procedure) = (instance.id, instance.procedure);
        let waits_for = match instance.cause {
            BlockingCause::Message(Some(sender)) => format!("a message from `{sender}`"),
            BlockingCause::Message(None) => "a message".to_owned(),
            BlockingCause::Condition => "a condition".to_owned(),
            BlockingCause::Sleep => "the end of a sleep".to_owned(),
            BlockingCause::Acknowledgement => "an acknowledgement".to_owned(),
        };
        let peers = instance.peers.iter_by_id();
        Instance {
            id: format!(
                "{}/{:x}/{}",
                self.format_member(id.origin),
                id.nonce,
                id.get_number()
            ),
            procedure: instance.root_procedure.format_name(),
            version: id.version,
            is_durable: id.is_durable(),
            age_seconds: instance.age.map(|age| age.as_secs()),
            name: instance.name.map(str::to_owned),
            location: (instance.site).map(|site| format!("{}:{}", procedure.file, site.line)),
            statement: instance.site.map(|site| site.text.to_owned()),
            waits_for,
            peers: peers.map(|member| self.format_member(member)).collect(),
        }
    }

    /// Lists, by version before the node's, the procedures that its instances run or can still call.
    fn list_earlier_procedures(&self) -> Vec<(pavane_core::ClusterVersion, BTreeSet<String>)> {
        let procedures = Vec::from_iter(self.deployment.system.list_all_procedures());
        let mut pending = self.node.get_status().list_earlier_procedures();
        let mut names = BTreeMap::<_, BTreeSet<_>>::new();
        while let Some((version, procedure)) = pending.pop() {
            if names
                .entry(version)
                .or_default()
                .insert(procedure.format_name())
            {
                // A keyed call starts an instance of the role's version.
                for (name, _) in procedure.callees.iter().filter(|(_, is_keyed)| !is_keyed) {
                    let callees = procedures.iter().filter(|callee| {
                        callee.versions.contains(version)
                            && name.split_once("::") == Some((callee.protocol, callee.name))
                    });
                    pending.extend(callees.map(|&callee| (version, callee)));
                }
            }
        }
        names.into_iter().collect()
    }

    pub(super) fn list_instances(&self, query: &InstanceQuery) -> InstanceList {
        let status = self.node.get_status();
        let mut instances = status.list_instances();
        instances.retain(|instance| {
            let has_name = |name: &String| {
                [instance.root_procedure, instance.procedure]
                    .iter()
                    .any(|procedure| procedure.name == name || procedure.format_name() == *name)
            };
            (query.includes_volatile || instance.id.is_durable())
                && (!query.is_earlier_only || instance.id.version != status.get_version())
                && query.procedure.as_ref().is_none_or(has_name)
        });
        let count = instances.len();
        // An instance of which only messages are left has no age, and may be the oldest.
        instances.sort_by_key(|instance| (instance.age.map(std::cmp::Reverse), instance.id));
        instances.truncate(MAX_LISTED_COUNT);
        InstanceList {
            count,
            instances: (instances.into_iter())
                .map(|instance| self.describe_instance(instance))
                .collect(),
            earlier_procedures: self.list_earlier_procedures(),
        }
    }
}
