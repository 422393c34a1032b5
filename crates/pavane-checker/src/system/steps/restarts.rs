//! The steps that start a node, or end one of its processes.

use pavane_core::{CheckedNode, Member, RecoveryId, Refusal, RefusalKind, encode};
use xxhash_rust::xxh3::xxh3_64;

use super::StepBuilder;
use crate::scenario::Disk;
use crate::system::SystemMachine;
use crate::system::defects::has_defect;
use crate::system::describe::get_crash_point_id;
use crate::system::encoding::{Envelope, ProcessKind, StateHeader, Transmission};
use crate::system::failover::{DeposedLeader, Leadership};
use crate::system::old_disks::encode_blank_disk;

/// The time before the first start of a node in a variant, in January 2026.
const BASE_TIME_MS: u64 = 1_767_225_600_000;
/// The differences between two starts of a node: a day, none, the least, a second, and a clock that was set back.
const START_INTERVALS_MS: [i64; 5] = [86_400_000, 0, 1, 1_000, -3_600_000];

/// The greatest difference between two consecutive terms in a variant.
const TERM_INCREMENT_LIMIT: u64 = 1_000;

/// Returns the [`Recovery::start_time_ms`](pavane_core::Recovery::start_time_ms) of node `index` after
/// `restart_count` restarts. The main search has 0, which keeps the nodes symmetric.
fn compute_start_time_ms(variant_index: u16, index: usize, restart_count: u64) -> u64 {
    let Some(offset) = usize::from(variant_index).checked_sub(1) else {
        return 0;
    };
    // The first variants give all starts one interval, and later ones mix them.
    let stride = offset / START_INTERVALS_MS.len();
    (0..=restart_count as usize).fold(BASE_TIME_MS, |time_ms, start_index| {
        let interval_index = (offset + stride * (index + start_index)) % START_INTERVALS_MS.len();
        time_ms.saturating_add_signed(START_INTERVALS_MS[interval_index])
    })
}

/// Lists the coverage sites of a crash of `node`.
pub(in crate::system) fn list_crash_points(node: &CheckedNode) -> impl Iterator<Item = u64> {
    let blocked =
        (node.list_frames()).filter_map(|status| Some((status.part, status.frame?.get_site())));
    blocked.map(|(part, site)| get_crash_point_id(part.procedure, site))
}

impl SystemMachine {
    /// Returns the boot nonce of node `index` after `restart_count` restarts. That of a replicated role is its
    /// term, which a log raises by any amount unless it has lost its disks.
    pub(in crate::system) fn compute_nonce(&self, index: usize, restart_count: u32) -> u64 {
        let variant_index = self.scenario.get_asymmetric_variant_index();
        let draw_number = |count: u32| xxh3_64(&encode(&(variant_index, index, u64::from(count))));
        if variant_index == 0 {
            u64::from(restart_count) + 1
        } else if !self.is_unreplicated(index) {
            draw_number(restart_count)
        } else if self.plan.get_group(index).1.can_lose_disk() {
            // Distinct and unordered, but small: a log counts elections, so a role may add terms.
            let rank = draw_number(restart_count) % TERM_INCREMENT_LIMIT;
            (rank << u16::BITS) + u64::from(restart_count) + 1
        } else {
            let increments =
                (0..=restart_count).map(|count| 1 + draw_number(count) % TERM_INCREMENT_LIMIT);
            increments.sum()
        }
    }
}

impl StepBuilder<'_> {
    /// Keeps the state of `node` as a deposed leader, if its restart is a failover.
    pub(super) fn depose_leader(&mut self, node: &mut CheckedNode) {
        if self.machine.has_failovers(Member::from_node(self.index)) {
            let header = StateHeader {
                restart_count: self.header.restart_count,
                leadership: Leadership::Deposed,
                ..StateHeader::default()
            };
            let mut leaders = std::mem::take(&mut self.header.leadership).into_deposed_leaders();
            leaders.push(DeposedLeader {
                state: header.encode_state(node),
                received: Vec::new(),
                late_copies: Vec::new(),
            });
            self.header.leadership = Leadership::Successor(leaders);
        }
    }

    pub(super) fn replace_node(&mut self, node: &mut CheckedNode) {
        let header = StateHeader {
            restart_count: self.header.restart_count,
            pending_requests: std::mem::take(&mut self.header.pending_requests),
            process_kind: ProcessKind::Replaced,
            history: self.header.history.clone(),
            durations: std::mem::take(&mut self.header.durations),
            ..StateHeader::default()
        };
        self.header.old_processes.push(header.encode_state(node));
        // The new machine has an empty disk, but has not lost one.
        let disk = encode_blank_disk(node);
        self.restart_node(node, Disk::Replaced, Some(&disk));
    }

    /// Records in the header whether the next restart needs a new nonce because of this step.
    pub(super) fn record_nonce_use(&mut self, node: &CheckedNode) {
        if self.machine.can_keep_nonce(self.index) {
            let is_read =
                node.get_timing_reads().has_nonce && !has_defect!(self.machine, IgnoredNonceReads);
            let is_used = self.header.has_used_nonce || self.has_used_nonce || is_read;
            self.header.has_used_nonce = is_used && !node.has_started_instance();
        }
    }

    pub(super) fn end_pending_requests(&mut self) {
        for request in std::mem::take(&mut self.header.pending_requests) {
            self.end_request(
                &request,
                Err(Refusal::new(RefusalKind::Unknown, "the node crashed")),
            );
        }
    }

    pub(super) fn restart_node(&mut self, node: &mut CheckedNode, kind: Disk, disk: Option<&[u8]>) {
        self.outcome.sites.extend(list_crash_points(node));
        self.end_pending_requests();
        let is_nonce_used =
            std::mem::take(&mut self.header.has_used_nonce) || node.has_started_instance();
        self.header.restart_count +=
            u32::from(is_nonce_used || !self.machine.can_keep_nonce(self.index));
        self.header.backup_count = 0;
        self.header.unlimited_messages.clear();
        self.header.history.expired_frames.clear();
        if self.header.restart_count as usize >= self.machine.plan.get_group(self.index).1.limit {
            self.header.setup_disks.clear();
        }
        self.boot_node(node, kind, disk);
    }

    /// Retransmits the durable messages on the disk of `node` that it has sent to itself. Those in flight,
    /// or their acknowledgements, have died with it, so this spends no budget of duplicates.
    fn repeat_local_messages(&mut self, node: &CheckedNode) {
        let (machine, member) = (self.machine, Member::from_node(self.index));
        if machine.has_failovers(member) {
            return;
        }
        let messages = node.list_unacknowledged_messages();
        for message in messages.filter(|message| message.header.receiver == member) {
            self.outcome.messages.push(encode(&Envelope::Message {
                message: message.clone(),
                local_restart_count: Some(self.header.restart_count),
                transmission: Transmission::Repeated,
            }));
        }
    }

    pub(super) fn boot_node(&mut self, node: &mut CheckedNode, kind: Disk, disk: Option<&[u8]>) {
        node.decode_disk(disk).expect("a node decodes its own disk");
        // A follower reports the gauges of a replicated role that has only its durable fields.
        node.get_status().list_gauges();
        self.repeat_local_messages(node);
        let restart_count = u64::from(self.header.restart_count);
        let variant_index = self.machine.scenario.get_asymmetric_variant_index();
        let compute_nonce = |count: u64| self.machine.compute_nonce(self.index, count as u32);
        self.recoveries = self.machine.list_recoveries(self.index, &self.header, kind);
        let recovery = self.recoveries.get(self.recovery_index);
        let mut recovery = *recovery.expect("the function of `map_recoveries` returns a recovery");
        let kept_count = std::mem::take(&mut self.header.kept_recovery_count) + 1;
        if self.keeps_recovery {
            recovery.id =
                RecoveryId::hash_parts(&compute_nonce(restart_count - u64::from(kept_count)));
        }
        let (scenario, kind_name) = (
            &self.machine.scenario,
            self.machine.plan.get_group(self.index).0.name,
        );
        if !scenario.recovery_mappings.contains_key(kind_name) {
            let start_count =
                restart_count - u64::from(kept_count) * u64::from(self.keeps_recovery);
            recovery.start_time_ms = compute_start_time_ms(variant_index, self.index, start_count);
        }
        if (self.machine.plan.get_group(self.index).1.disks).contains(&Disk::Proven) {
            self.header.kept_recovery_count = if kind == Disk::Proven { kept_count } else { 0 };
            let first_count = restart_count - u64::from(self.header.kept_recovery_count);
            recovery
                .continuity_id
                .get_or_insert(RecoveryId::hash_parts(&compute_nonce(first_count)));
        }
        if let Err(error) = node.start_after_recovery(compute_nonce(restart_count), recovery) {
            panic!("the node cannot start: {error}");
        }
        // Otherwise the count would only distinguish equivalent states.
        if self.keeps_recovery && node.get_timing_reads().has_nonce {
            self.header.kept_recovery_count = kept_count;
        }
    }
}
