//! Answers probes by a scan of a role's frames and messages, which may take several rounds.
//!
//! The scan also visits each frame that is stored, and each message that is sent, while it runs. So it finds
//! every reference that the role has at its end. One that has gone since can only retain a frame.

use super::references::{get_target, list_message_references, list_references};
use super::{Body, HostAddress, Probe, Report};
use crate::FrameId;
use crate::durable_execution::channels::MessageKey;
use crate::executor::{RoleExecutor, StepContext};
use std::collections::{BTreeMap, BTreeSet};

/// The frames and messages that one round visits.
const BATCH_SIZE: usize = 4096;
/// The bytes that count as one more of them.
const UNIT_BYTES: usize = 1024;

#[derive(Default)]
pub(super) struct Scan {
    probes: Vec<(HostAddress, Probe)>,
    /// Those of all probes.
    targets: BTreeSet<FrameId>,
    /// The slots that the table had at the start, and that remain.
    slots: std::ops::Range<usize>,
    /// `None` after the last message.
    next_key: Option<MessageKey>,
    pub stored_slots: BTreeSet<usize>,
    /// By channel, the index of the first message that was sent after the last round.
    sent_indices: BTreeMap<Vec<u8>, u64>,
    rooted: BTreeSet<FrameId>,
    edges: BTreeSet<(FrameId, FrameId)>,
}

impl RoleExecutor {
    /// Continues the running scan, or starts one for the waiting probes. Returns whether work remains.
    pub(super) fn advance_scan(&mut self, step_context: &StepContext) -> bool {
        let Some(mut scan) = self
            .durable
            .collector
            .scan
            .take()
            .or_else(|| self.start_scan())
        else {
            return false;
        };
        // The checker's states have no scan.
        let budget = match step_context.environment.is_checked() {
            true => usize::MAX,
            false => BATCH_SIZE,
        };
        let mut budget = self.visit_messages(&mut scan, budget);
        // Frames that wake each other can stay queued.
        let queued_slots = BTreeSet::from_iter(&self.services.waiters.ready);
        for slot in std::mem::take(&mut scan.stored_slots) {
            self.visit_entry(&mut scan, slot, queued_slots.contains(&slot));
        }
        while budget > 0
            && let Some(slot) = scan.slots.next()
        {
            let byte_count = self.visit_entry(&mut scan, slot, queued_slots.contains(&slot));
            budget = budget.saturating_sub(1 + byte_count / UNIT_BYTES);
        }
        if scan.slots.is_empty() && scan.next_key.is_none() {
            self.send_reports(step_context, &scan);
        } else {
            self.durable.collector.scan = Some(scan);
        }
        self.durable.collector.scan.is_some() || !self.durable.collector.probes.is_empty()
    }

    fn start_scan(&mut self) -> Option<Box<Scan>> {
        if self.durable.collector.probes.is_empty() {
            return None;
        }
        let probes = std::mem::take(&mut self.durable.collector.probes);
        let targets = probes.iter().flat_map(|(_, probe)| &probe.targets);
        Some(Box::new(Scan {
            targets: targets.copied().collect(),
            probes,
            slots: 0..self.frames.slots.get_slot_count(),
            next_key: Some(MessageKey::default()),
            sent_indices: self.services.channels.next_indices.clone(),
            ..Scan::default()
        }))
    }

    /// Visits the messages that were sent since the last round, and earlier ones for up to `budget`.
    /// Returns the remaining budget.
    fn visit_messages(&self, scan: &mut Scan, mut budget: usize) -> usize {
        let channels = &self.services.channels;
        let mut visit = |message| {
            let references = list_message_references(message);
            (scan.rooted).extend(references.filter(|target| scan.targets.contains(target)));
        };
        for (channel, &end) in &channels.next_indices {
            let start = scan.sent_indices.insert(channel.clone(), end).unwrap_or(0);
            let keys = (channel.clone(), start)..(channel.clone(), end);
            (channels.select_in_flight(keys)).for_each(|(_, message)| visit(message));
        }
        let start = scan.next_key.take().into_iter();
        for (key, message) in start.flat_map(|key| channels.select_in_flight(key..)) {
            if budget == 0 {
                scan.next_key = Some(key.clone());
                break;
            }
            visit(message);
            budget = budget.saturating_sub(1 + message.payload.len() / UNIT_BYTES);
        }
        budget
    }

    /// Returns the number of bytes that it has read.
    fn visit_entry(&self, scan: &mut Scan, slot: usize, is_queued: bool) -> usize {
        // A tombstone never runs, so its references lead to no message.
        let entry = self
            .frames
            .slots
            .get(slot)
            .filter(|entry| !entry.is_tombstone());
        // A stored frame contains its own id, its links and its variables.
        let bytes = entry.and_then(|entry| self.durable.stored_frames.get(&entry.id));
        let (Some(entry), Some(bytes)) = (entry, bytes) else {
            return 0;
        };
        let other_bytes = self.encode_mailbox_and_parents(entry);
        let referenced = list_references(bytes).chain(list_references(&other_bytes));
        let referenced = referenced.filter(|target| scan.targets.contains(target));
        if entry.is_passive() && !is_queued {
            (scan.edges).extend(referenced.map(|target| (get_target(entry), target)));
        } else {
            scan.rooted.extend(referenced);
        }
        bytes.len() + other_bytes.len()
    }

    fn send_reports(&mut self, step_context: &StepContext, scan: &Scan) {
        let environment = &step_context.environment;
        for (receiver, probe) in &scan.probes {
            let version = self.allocate_version();
            let previous = probe.previous.filter(|last| last.nonce == version.nonce);
            let changed = self.durable.collector.watches.watch_targets(
                &probe.targets,
                previous.map_or(0, |last| last.counter),
                version.counter,
                environment
                    .now
                    .saturating_add(self.settings.abandon_timeout),
            );
            let edges = scan
                .edges
                .iter()
                .filter(|edge| probe.targets.contains(&edge.1));
            let report = Report {
                round: probe.round,
                host_index: probe.host_index,
                version,
                node_count: environment.config.membership.get_node_count(),
                rooted: &scan.rooted & &probe.targets,
                changed,
                edges: edges.copied().collect(),
                exclusion: (probe.exclusion.as_ref())
                    .map(|probe| self.answer_exclusion(probe, version)),
            };
            self.send_collector_message(*receiver, &Body::Report(report));
        }
    }
}
