//! What each instance waits for on this node, for an operator.

use super::NodeStatus;
use crate::executor::RoleExecutor;
use crate::frames::entry::Entry;
use crate::{ClusterVersion, FrameId, MemberSet, PartInfo, ProcedureInfo, SiteInfo, Wait};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Why a part of an instance takes no step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BlockingCause {
    /// It awaits a message, from the name with this identifier if only one can send it.
    Message(Option<&'static str>),
    /// It awaits the condition of a `wait`, or its turn after a `yield`.
    Condition,
    /// It awaits the end of a `sleep`.
    Sleep,
    /// It awaits the acknowledgement of a durable message. Its frame may have ended.
    Acknowledgement,
}

/// A frame without a running call, or the unacknowledged messages of an instance that has no such frame here.
#[derive(Clone, Debug)]
pub struct BlockedInstance {
    /// The address of a frame of the instance.
    pub id: FrameId,
    /// The procedure of the outermost frame on this node.
    pub root_procedure: &'static ProcedureInfo,
    /// The procedure of the blocked frame, which has `site`.
    pub procedure: &'static ProcedureInfo,
    /// The name whose part is blocked, unless its frame has ended.
    pub name: Option<&'static str>,
    /// The statement at which it is blocked.
    pub site: Option<&'static SiteInfo>,
    /// The time since the outermost frame on this node started. A durable frame counts it across restarts.
    pub age: Option<Duration>,
    /// Why it takes no step.
    pub cause: BlockingCause,
    /// The members that it is known to wait for.
    pub peers: MemberSet,
}

/// The origin, nonce and counter, which all frames of an instance share.
fn get_instance_id(id: FrameId) -> FrameId {
    FrameId { path: 0, ..id }
}

impl RoleExecutor {
    fn find_procedure(
        &self,
        id: crate::PartId,
        version: ClusterVersion,
    ) -> Option<&'static ProcedureInfo> {
        let is_variant = |part: &&PartInfo| {
            part.id.has_same_procedure(id) && part.procedure.versions.contains(version)
        };
        Some(
            self.get_program()
                .list_all_parts()
                .find(is_variant)?
                .procedure,
        )
    }

    /// Returns what `entry` waits for, and the members that have its requests and owe an answer.
    fn describe_wait(&self, slot: usize, entry: &Entry) -> (BlockingCause, MemberSet) {
        let cause = match entry.wait {
            _ if self.is_paused(slot) => BlockingCause::Acknowledgement,
            Wait::Sleep => BlockingCause::Sleep,
            Wait::Condition | Wait::Yield | Wait::Children => BlockingCause::Condition,
            Wait::Message | Wait::Done => BlockingCause::Message(None),
        };
        let site = entry.frame.as_ref().map(|frame| frame.get_site());
        let mut points = (entry.part.points.iter()).filter(|point| Some(point.site) == site);
        let Some(point) = points
            .next()
            .filter(|_| cause == BlockingCause::Message(None))
        else {
            return (cause, MemberSet::default());
        };
        let (name, part_index) = point.sender;
        let mut peers = MemberSet::from_iter(entry.list_receivers(part_index));
        // Part 0 of a procedure with a trigger is the initiator's, at the origin of the instance.
        if part_index == 0 && entry.parents.is_empty() && peers.is_empty() {
            peers.insert(entry.id.origin);
        }
        (BlockingCause::Message(Some(name)), peers)
    }

    fn list_instances(&self, wall_seconds: u32) -> Vec<BlockedInstance> {
        let mut debts = BTreeMap::<_, Vec<_>>::new();
        for message in self.list_unacknowledged_messages() {
            let id = get_instance_id(message.header.frame);
            debts.entry(id).or_default().push(&message.header);
        }
        let (mut instances, mut listed_ids) = (Vec::new(), BTreeSet::new());
        for (slot, entry) in self.frames.slots.iter() {
            // A volatile entry without a frame only buffers late messages.
            let is_running =
                entry.frame.is_some() || entry.id.is_durable() && !entry.is_tombstone();
            if !is_running || entry.children.iter().any(|child| child.is_owned) {
                continue;
            }
            let root = &self.frames.slots[self.frames.list_callers(slot).last().unwrap_or(slot)];
            let (cause, mut peers) = self.describe_wait(slot, entry);
            let id = get_instance_id(entry.id);
            // The node forgets the receivers at a restart, but not the unacknowledged messages.
            if peers.is_empty()
                && matches!(
                    cause,
                    BlockingCause::Message(_) | BlockingCause::Acknowledgement
                )
            {
                peers = debts
                    .get(&id)
                    .into_iter()
                    .flatten()
                    .map(|header| header.receiver)
                    .collect();
            }
            listed_ids.insert(id);
            let (procedure, site) = (
                entry.part.procedure,
                entry.frame.as_ref().map(|frame| frame.get_site()),
            );
            instances.push(BlockedInstance {
                id: entry.id,
                root_procedure: root.part.procedure,
                procedure,
                name: Some(entry.part.name),
                site: site.and_then(|site| procedure.sites.get(site as usize)),
                age: Some(Duration::from_secs(
                    wall_seconds.saturating_sub(root.start_seconds).into(),
                )),
                cause,
                peers,
            });
        }
        debts.retain(|id, _| !listed_ids.contains(id));
        instances.extend(debts.into_values().filter_map(|headers| {
            let (id, receivers) = (
                headers[0].frame,
                headers.iter().map(|header| header.receiver),
            );
            let procedure = self.find_procedure(headers[0].part, id.version)?;
            Some(BlockedInstance {
                id,
                root_procedure: procedure,
                procedure,
                name: None,
                site: None,
                age: None,
                cause: BlockingCause::Acknowledgement,
                peers: receivers.collect(),
            })
        }));
        instances
    }
}

impl NodeStatus<'_> {
    /// Lists what the instances of the running roles wait for, in no particular order.
    pub fn list_instances(self) -> Vec<BlockedInstance> {
        let wall_seconds = self.node.environment.get_wall_seconds();
        let hosts = self.node.list_hosts();
        hosts
            .flat_map(|host| host.list_instances(wall_seconds))
            .collect()
    }

    /// Lists each procedure that has a frame or an unacknowledged message of a version before the node's,
    /// with that version. A procedure may be repeated.
    pub fn list_earlier_procedures(self) -> Vec<(ClusterVersion, &'static ProcedureInfo)> {
        let (version, mut procedures) = (self.get_version(), Vec::new());
        for host in self.node.list_hosts() {
            let entries = host.frames.slots.iter().map(|(_, entry)| entry);
            let frames = (entries.filter(|entry| !entry.is_tombstone()))
                .map(|entry| (entry.id.version, entry.part.id));
            let messages = host.list_unacknowledged_messages();
            let messages =
                messages.map(|message| (message.header.frame.version, message.header.part));
            let addresses =
                BTreeSet::from_iter(frames.chain(messages).filter(|pair| pair.0 != version));
            procedures.extend(
                addresses
                    .into_iter()
                    .filter_map(|(version, id)| Some((version, host.find_procedure(id, version)?))),
            );
        }
        procedures
    }
}
