//! The pace at which a replica applies its log when its role is far behind, as after a restart.
//!
//! A rebuild advances by one slice in a turn. An append only raises its pace, so the length of a turn
//! does not depend on how many appends are queued.

use super::catch_up::{Backlog, CatchUp};
use crate::Replica;
use crate::messages::Append;
use pavane::prelude::*;

/// With so many unapplied entries, or slices, a replica that won an election could not serve at once.
const MAX_UNAPPLIED_ENTRY_COUNT: u64 = 256;
const MAX_UNAPPLIED_SLICE_COUNT: usize = 8;

/// An acknowledgement takes several turns, so a follower divides `apply_bytes` among as many.
const FOLLOWER_SLICE_DIVISOR: usize = 4;

/// An append advances a rebuild by this multiple of its own size, so that the rebuild ends.
const REBUILD_RATE_FACTOR: usize = 4;
/// After each pause, the paced replicas of one machine together apply this multiple of `apply_bytes`.
const MACHINE_CREDIT_FACTOR: usize = 8;
/// A group is idle after so many appends without an entry. A batch of reads has none either.
const IDLE_APPEND_COUNT: u8 = 4;
/// In an idle group, each append allows this multiple of `apply_bytes` without a pause.
const IDLE_CREDIT_FACTOR: usize = 4;

/// The progress of a rebuild. It lasts until all committed entries are applied, and the role has no deferred work.
#[pavane::data]
#[derive(Default)]
pub struct Rebuild {
    /// The index of the last applied entry.
    pub applied_index: u64,
    /// The bytes that may be applied beyond the least pace.
    credit_bytes: usize,
    /// The consecutive appends without an entry, up to `IDLE_APPEND_COUNT`.
    empty_append_count: u8,
    /// Whether the role does the work that it has deferred, during which no entry is applied.
    is_completing: bool,
}

impl Replica {
    /// Whether the role is too far behind the log to serve at once.
    pub(crate) fn is_rebuilding(&self, context: &Context) -> bool {
        let indices = self.get_next_unapplied_index(context)..self.commit_index + 1;
        let lengths = (indices.clone()).filter_map(|index| self.log.get_payload_length(index));
        self.rebuild.is_some()
            || indices.start + MAX_UNAPPLIED_ENTRY_COUNT < indices.end
            || lengths.sum::<usize>() > self.apply_bytes.saturating_mul(MAX_UNAPPLIED_SLICE_COUNT)
    }

    /// Raises the pace of a rebuild for an `append` that this replica stores.
    pub(super) fn add_rebuild_credit(&mut self, append: &Append) {
        let Some(rebuild) = &mut self.rebuild else {
            return;
        };
        if !append.entries.is_empty() {
            let byte_count = REBUILD_RATE_FACTOR * Backlog::count_bytes(append);
            rebuild.credit_bytes = rebuild.credit_bytes.saturating_add(byte_count);
            rebuild.empty_append_count = 0;
        } else if rebuild.empty_append_count < IDLE_APPEND_COUNT {
            rebuild.empty_append_count += 1;
        } else {
            let byte_count = self.apply_bytes.saturating_mul(IDLE_CREDIT_FACTOR);
            rebuild.credit_bytes = rebuild.credit_bytes.max(byte_count);
        }
    }

    fn may_lead_soon(&self) -> bool {
        self.is_elected || self.is_needed_as_successor || !self.has_leader()
    }

    fn get_rebuild_credit(&self) -> usize {
        (self.rebuild.as_ref()).map_or(0, |rebuild| rebuild.credit_bytes)
    }

    fn get_max_slice_bytes(&self) -> usize {
        match self.rebuild.is_some() && !self.may_lead_soon() {
            true => self.apply_bytes / FOLLOWER_SLICE_DIVISOR,
            false => self.apply_bytes,
        }
    }

    /// A follower leaves the disk and the processors to others, unless its group may wait for it.
    fn is_apply_paced(&self) -> bool {
        !self.may_lead_soon()
            && !self.is_completing()
            && self.get_rebuild_credit() <= self.get_max_slice_bytes()
    }

    fn is_completing(&self) -> bool {
        self.rebuild
            .as_ref()
            .is_some_and(|rebuild| rebuild.is_completing)
    }

    /// Whether few further entries are expected before the role must be able to start.
    fn has_caught_up(&self, context: &Context) -> bool {
        !self.has_unapplied_entries(context)
            && (self.catch_up == CatchUp::Idle || self.may_lead_soon())
    }

    pub(crate) fn get_apply_interval(&self, context: &Context) -> Duration {
        match self.is_apply_paced() {
            true => Duration::from_millis(16).max(self.get_catch_up_interval(context)),
            // The node's time stands still during a turn, so this allows one slice in each.
            false if self.rebuild.is_some() && self.may_lead_soon() => Duration::from_micros(1),
            false => Duration::from_millis(1),
        }
    }

    /// Applies one slice of the committed entries, and begins or ends a rebuild.
    pub(crate) fn apply_entries(&mut self, context: &mut Context) {
        let (mut credit_bytes, mut byte_limit) =
            (self.get_rebuild_credit(), self.get_max_slice_bytes());
        if self.is_apply_paced() {
            // The replicas of many groups may rebuild at once, on processors that leaders need.
            let machine_bytes = self.apply_bytes.saturating_mul(MACHINE_CREDIT_FACTOR);
            credit_bytes = credit_bytes
                .saturating_add(machine_bytes / context.get_port().count_local_groups());
            byte_limit = byte_limit.min(credit_bytes);
        }
        let applied_bytes = match self.is_completing() {
            true => 0,
            false => self.apply_entry_bytes(byte_limit, context),
        };
        let is_completing = self.is_completing() || self.has_caught_up(context);
        context.get_port_mut().run_deferred_work(is_completing);
        let has_deferred_work = context.get_port().has_deferred_work();

        let was_rebuilding = self.rebuild.is_some();
        let is_rebuilding =
            has_deferred_work || self.has_unapplied_entries(context) && self.is_rebuilding(context);
        self.rebuild = is_rebuilding.then(|| Rebuild {
            applied_index: context.get_port().get_applied_index(),
            credit_bytes: credit_bytes.saturating_sub(applied_bytes),
            is_completing: is_completing && has_deferred_work,
            ..self.rebuild.take().unwrap_or_default()
        });
        if is_rebuilding != was_rebuilding {
            self.report_status(context);
        }
    }
}
