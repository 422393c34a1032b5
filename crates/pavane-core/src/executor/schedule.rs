//! The production scheduler: it runs, in one fixed order, the actions that the checker permutes.

use super::{RoleExecutor, StepContext};
use crate::frames::entry::Entry;
use crate::{TriggerKind, Wait, Wake, prefetch_value};
use std::time::Duration;
use xxhash_rust::xxh3::xxh3_64;

/// The least time between two scans for expired timeouts, per scanned frame. It
/// keeps scans below a tenth of the time.
const SCAN_PAUSE_PER_FRAME: Duration = Duration::from_nanos(200);
/// The number of expired keys of one timer field that start in one round.
const TIMER_BATCH_SIZE: usize = 256;
/// The number of expired timeouts that fire in one round.
const TIMEOUT_BATCH_SIZE: usize = 1024;
/// The number of frames that one drain of the queue runs beyond those that were queued at its start.
const WAKE_CHAIN_LIMIT: usize = 256;
/// The number of steps of one drain of the queue, and of the frames that continue after a `yield` in one round.
const STEP_BATCH_SIZE: usize = 4096;
/// One in about this many rounds varies the order of its triggers, and postpones the frames after a `yield`.
/// A fixed order could always make a guard false just before it is evaluated.
const VARIED_ROUND_PERIOD: u64 = 32;
/// The number of queued frames whose entries are loaded ahead.
const PREFETCH_DISTANCE: usize = 6;

impl RoleExecutor {
    /// Runs the frames whose condition was notified or whose buffered message has become ready.
    /// Frames that keep waking each other stay queued for [`Self::run_round`].
    #[inline]
    pub fn run_woken_frames(&mut self, step_context: &mut StepContext) {
        if !self.services.waiters.ready.is_empty() {
            self.drain_ready_queue(step_context);
        }
    }

    fn drain_ready_queue(&mut self, step_context: &mut StepContext) {
        // The frames before these indices in the queue have had their entries, and states, prefetched.
        let (mut entry_count, mut state_count, mut step_count) = (0, 0, 0);
        for _ in 0..self.services.waiters.ready.len() + WAKE_CHAIN_LIMIT {
            let (ready, slots) = (&mut self.services.waiters.ready, &self.frames.slots);
            if ready.is_empty() || step_count >= STEP_BATCH_SIZE {
                return;
            }
            while entry_count < ready.len().min(PREFETCH_DISTANCE) {
                slots.prefetch_slot(ready[entry_count]);
                entry_count += 1;
            }
            while state_count < ready.len().min(PREFETCH_DISTANCE / 2) {
                let entry = slots.get(ready[state_count]);
                if let Some(frame) = entry.and_then(|entry| entry.frame.as_deref()) {
                    prefetch_value(frame);
                }
                state_count += 1;
            }
            let slot = ready.pop_front().expect("a frame is queued");
            (entry_count, state_count) = (entry_count - 1, state_count - 1);
            let recovered_count = &mut self.services.waiters.recovered_count;
            *recovered_count = recovered_count.saturating_sub(1);
            if !self.frames.slots.contains(slot) || self.pause_if_congested(slot) {
                continue;
            }
            if self.register_condition(step_context, slot) {
                self.wake_frame(step_context, slot, Wake::Condition);
                step_count += 1;
                continue;
            }
            if let Some(id) = self.frames.slots[slot].find_ready_message() {
                step_count += 1;
                self.consume_buffered_message(step_context, slot, id);
            }
        }
    }

    /// Runs everything that is due once. Returns when to call again: now, if anything ran.
    pub fn run_round(&mut self, step_context: &mut StepContext) -> Duration {
        if !self.is_running {
            return Duration::MAX;
        }
        self.note_changes();
        self.clear_idle_backlog();
        if self.durable.suspended.has_paused_frames() {
            self.apply_resolutions(step_context);
        }
        self.services.waiters.round_count += 1;
        let hash = xxh3_64(&self.services.waiters.round_count.to_le_bytes());
        let rotation = hash
            .is_multiple_of(VARIED_ROUND_PERIOD)
            .then_some((hash >> 32) as usize);
        if rotation.is_none() && !self.services.waiters.yielded.is_empty() {
            self.continue_yielded_frames(step_context);
        }
        let has_backlog = !self.poll_conditions(step_context);
        let deadlines = [
            self.frames
                .advance_leader_changes(step_context.environment.now),
            self.fire_expired_timeouts(step_context),
            self.fire_due_triggers(step_context, rotation.unwrap_or(0)),
            self.retransmit_if_due(step_context),
            self.run_collector(step_context),
            self.record_uptime_if_due(step_context),
            self.sweep_responders_if_due(step_context.environment.now),
        ];
        self.run_woken_frames(step_context);
        let waiters = &self.services.waiters;
        if self.has_stepped
            || has_backlog
            || !waiters.ready.is_empty()
            || !waiters.yielded.is_empty()
        {
            step_context.environment.now
        } else {
            deadlines.into_iter().fold(Duration::MAX, Duration::min)
        }
    }

    fn continue_yielded_frames(&mut self, step_context: &mut StepContext) {
        let yielded = &mut self.services.waiters.yielded;
        let later_slots = yielded.split_off(yielded.len().min(STEP_BATCH_SIZE));
        let slots = std::mem::replace(yielded, later_slots);
        self.poll_after_steps(step_context);
        for slot in slots {
            let entry = self.frames.slots.get(slot);
            if entry.is_some_and(|entry| entry.wait == Wait::Yield)
                && !self.pause_if_congested(slot)
            {
                self.wake_frame(step_context, slot, Wake::Continue);
            }
        }
    }

    /// Runs the woken frames, and those whose `bool` condition holds. Returns whether it has queued the latter.
    fn poll_conditions(&mut self, step_context: &mut StepContext) -> bool {
        let waiters = &mut self.services.waiters;
        // A queue that takes several rounds would otherwise grow in each of them.
        let has_room = waiters.ready.len() <= waiters.polled.len().max(STEP_BATCH_SIZE);
        if has_room {
            if !waiters.polled.is_empty() {
                waiters.ready.extend(waiters.polled.values());
            }
            waiters.is_poll_due = false;
        }
        self.run_woken_frames(step_context);
        has_room
    }

    /// Evaluates the conditions that a step may have made true, before another makes them false again.
    fn poll_after_steps(&mut self, step_context: &mut StepContext) {
        if self.services.waiters.is_poll_due && !self.services.waiters.polled.is_empty() {
            self.poll_conditions(step_context);
        } else {
            self.run_woken_frames(step_context);
        }
    }

    fn fire_expired_timeouts(&mut self, step_context: &mut StepContext) -> Duration {
        let now = step_context.environment.now;
        if self.frames.deadlines.expired_slots.is_empty()
            && now
                >= self
                    .frames
                    .deadlines
                    .get_earliest()
                    .max(self.frames.deadlines.next_scan)
        {
            self.scan_deadlines(now);
        }
        for _ in 0..TIMEOUT_BATCH_SIZE {
            let Some((_, slot)) = self.frames.deadlines.expired_slots.pop() else {
                return self
                    .frames
                    .deadlines
                    .get_earliest()
                    .max(self.frames.deadlines.next_scan);
            };
            let Some(entry) = self.frames.slots.get(slot) else {
                continue;
            };
            match entry.timeouts.iter().min_by_key(|timeout| timeout.deadline) {
                // The scan has removed its bound, and a keepalive adds none.
                _ if entry.get_deadline() > now => self
                    .frames
                    .deadlines
                    .add_deadline(slot, entry.get_deadline()),
                Some(&timeout) => {
                    if !self.pause_if_congested(slot) {
                        self.fire_timeout(step_context, slot, timeout.slot);
                    }
                }
                None if entry.id.is_durable() => self.add_suspect(slot, now),
                None if self.frames.has_enclosing_timeout(slot) => {
                    let deadline = now.saturating_add(self.settings.abandon_timeout);
                    self.frames.slots[slot].abandon_deadline = deadline;
                    self.frames.deadlines.add_deadline(slot, deadline);
                }
                None => {
                    if !self.frames.keep_for_later_call(slot, now, &self.settings) {
                        self.wake_frame(step_context, slot, Wake::Abandon);
                    }
                }
            }
        }
        now
    }

    fn scan_deadlines(&mut self, now: Duration) {
        self.frames.deadlines.next_scan = now;
        for slot in self
            .frames
            .deadlines
            .take_due_slots(now)
            .into_iter()
            .flatten()
        {
            match self.frames.slots.get(slot).map(Entry::get_deadline) {
                Some(deadline) if deadline <= now => {
                    self.frames.deadlines.expired_slots.push((deadline, slot))
                }
                Some(deadline) => self.frames.deadlines.add_deadline(slot, deadline),
                None => continue,
            }
            self.frames.deadlines.next_scan += SCAN_PAUSE_PER_FRAME;
        }
        self.frames
            .deadlines
            .expired_slots
            .sort_unstable_by(|left, right| right.cmp(left));
    }

    /// Begins with the trigger at the index `rotation`, modulo their number.
    fn fire_due_triggers(&mut self, step_context: &mut StepContext, rotation: usize) -> Duration {
        // In a varied round, a guard precedes the waits too.
        let (mut next_deadline, mut follows_batch) = (Duration::MAX, rotation == 0);
        let count = self.automatic_indices.len();
        let start = rotation.checked_rem(count).unwrap_or(0);
        for offset in start..start + count {
            let index = self.automatic_indices[if offset < count {
                offset
            } else {
                offset - count
            }];
            if std::mem::take(&mut follows_batch) {
                self.poll_after_steps(step_context);
            }
            let Some(deadline) = self.find_earlier_start(step_context, index, next_deadline) else {
                continue;
            };
            if deadline > step_context.environment.now {
                next_deadline = deadline;
            } else {
                next_deadline = self.fire_due_trigger(step_context, index, next_deadline);
                follows_batch = rotation == 0;
            }
        }
        if follows_batch {
            self.poll_after_steps(step_context);
        }
        next_deadline
    }

    /// Returns when the trigger at `index` starts, if that is before `next_deadline`. Only then is its guard evaluated.
    #[inline(always)]
    fn find_earlier_start(
        &mut self,
        step_context: &mut StepContext,
        index: usize,
        next_deadline: Duration,
    ) -> Option<Duration> {
        let time = self.get_earliest_start(index)?;
        (time < next_deadline && self.is_trigger_enabled(step_context, index)).then_some(time)
    }

    /// Starts the due trigger at `index`, a timer for several keys. Returns `next_deadline`, or that timer's if it is earlier.
    #[inline(never)]
    fn fire_due_trigger(
        &mut self,
        step_context: &mut StepContext,
        index: usize,
        next_deadline: Duration,
    ) -> Duration {
        for _ in 0..TIMER_BATCH_SIZE {
            if !matches!(self.triggers[index].info.kind, TriggerKind::Timer(_)) {
                self.fire_trigger(step_context, index, &[]);
                break;
            }
            for key in self.list_trigger_keys(index, 1) {
                self.fire_trigger(step_context, index, &key);
            }
            match self.find_earlier_start(step_context, index, next_deadline) {
                Some(deadline) if deadline > step_context.environment.now => return deadline,
                Some(_) => {}
                None => break,
            }
        }
        next_deadline
    }

    fn record_uptime_if_due(&mut self, step_context: &StepContext) -> Duration {
        let (now, is_stopping) = (
            step_context.environment.now,
            step_context.environment.hints.is_stopping,
        );
        self.durable.uptime.now = now;
        let time = self.durable.uptime.get_record_time(is_stopping);
        if time <= now {
            self.durable
                .uptime
                .record_time(!self.durable.stored_frames.is_empty());
            self.has_stepped = true;
        }
        time
    }

    fn retransmit_if_due(&mut self, step_context: &mut StepContext) -> Duration {
        let (now, channels) = (step_context.environment.now, &mut self.services.channels);
        if !channels.has_unacknowledged() {
            if channels.next_retransmission.take().is_some() {
                channels.retransmission = Default::default();
            }
            return Duration::MAX;
        }
        if channels
            .next_retransmission
            .take_if(|deadline| *deadline <= now)
            .is_some()
        {
            let (start, outputs) = (self.services.outputs.len(), &mut self.services.outputs);
            channels.retransmit_messages(outputs);
            channels.retransmission.rotate_burst(&mut outputs[start..]);
        }
        *channels
            .next_retransmission
            .get_or_insert(now + self.settings.retransmit_interval)
    }
}
