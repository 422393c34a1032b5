//! Durable frames whose step has panicked.
//!
//! A panic ends the process, because the step may have changed the role in part. The frame would
//! repeat that step after each restart, so the runtime stores a [`Suspension`] before it exits. The
//! frame then takes no step until an operator resolves it. To the protocol it is a slow frame.
//!
//! A step counts as one of its outermost caller, which could otherwise call it again.

use super::step_history::StepHistory;
use crate::executor::{RoleExecutor, StepContext};
use crate::frames::entry::Entry;
use crate::{FrameId, PartInfo, ProcedureInfo, TriggerKind, Wait, Wake, decode, encode};
use serde::{Deserialize, Serialize};
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::{io, rc::Rc, time::Duration};
use xxhash_rust::xxh3::xxh3_64;

/// The number of suspensions at which the resolved ones are forgotten.
const SUSPENSION_LIMIT: usize = 256;

/// The number of callers that the attribution of a step visits. It keeps deep recursion linear.
pub(crate) const MAX_CALLER_COUNT: usize = 256;

/// A replica that has led for this long before a panic is in no loop of exits.
const STABLE_RUNNING_TIME: Duration = Duration::from_secs(3600);

/// An operator's decision about a suspended instance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Resolution {
    /// Runs the step again.
    Retry,
    /// Ends the instance on this role, with its `cleanup` blocks.
    Abandon,
    /// Ends the instance on this role without running any of its code.
    Discard,
}

/// A durable instance whose step has panicked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SuspendedInstance {
    /// A hash of its address, which is the same on each replica.
    pub id: String,
    /// The procedure, as `Protocol::procedure`.
    pub procedure: String,
    /// The statement at which the step began, as `file:line`.
    pub location: String,
    /// The message of the panic.
    pub message: String,
    /// Whether its role is replicated. Version 0.6.0 stored none.
    #[serde(default)]
    pub is_replicated: bool,
}

/// What a node stores about a [`SuspendedInstance`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Suspension {
    instance: SuspendedInstance,
    encoded_frame_id: Vec<u8>,
    /// Whether a condition or timer started the frame. It starts no other, which would panic too.
    suspends_trigger: bool,
    /// It is kept, because the frame may exist only after a retransmission or an election. `Retry`
    /// is kept only if [`RoleExecutor::end_stale_suspensions`] has set it.
    resolution: Option<Resolution>,
    /// Version 0.4.0 stored none.
    repeats: Option<Repeats>,
    /// That of the frame that took the step. Without it, only a resolution ends the suspension.
    #[serde(default)]
    history: Option<StepHistory>,
    /// If another instance of the procedure was suspended before, the [`RoleExecutor::hash_call_stack`] before the step.
    /// Instances in that state pause too. A loop or each start may create one, and they have no trigger in common.
    #[serde(default)]
    state_hash: Option<u64>,
    /// Whether its cause is a message that does not decode. The next process may decode it.
    #[serde(skip)]
    is_transient: bool,
}

/// Selects the frames that a loop or trigger at another name starts in place of a suspended one.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Repeats {
    part_id: u64,
    /// The paths of the outermost callers in the lineage. Instances of two procedures can share a counter and
    /// a callee, but none of these.
    caller_paths: Vec<u64>,
}

fn have_same_counter(first: FrameId, second: FrameId) -> bool {
    (first.origin, first.nonce, first.counter) == (second.origin, second.nonce, second.counter)
}

/// Returns whether each start of its role runs `part`.
fn is_start_part(part: &PartInfo) -> bool {
    (part.trigger.as_ref()).is_some_and(|trigger| matches!(trigger.kind, TriggerKind::Start))
}

fn format_instance_id(id: FrameId) -> String {
    format!("{:016x}", xxh3_64(&encode(&id)))
}

impl Suspension {
    /// Returns whether it is of `procedure`, and pauses nothing.
    fn is_stale(&self, procedure: &str) -> bool {
        self.resolution == Some(Resolution::Retry) && self.instance.procedure == procedure
    }

    /// Returns whether `entry` would repeat the step of the suspended frame, whose address is `id`.
    fn is_repeated_by(&self, id: FrameId, entry: &Entry) -> bool {
        let has_part = |repeats: &&Repeats| repeats.part_id == entry.part.id.0;
        let (Some(repeats), Some(_)) = (self.repeats.as_ref().filter(has_part), &entry.frame)
        else {
            return false;
        };
        // The trigger may be on another node, which knows no suspension. Version 0.5.0 stored no tags.
        let has_same_tag =
            id.get_trigger_tag() != 0 && id.get_trigger_tag() == entry.id.get_trigger_tag();
        let is_started_by_trigger = is_start_part(entry.part)
            || (has_same_tag || entry.part.procedure.is_recurring) && entry.part.trigger.is_none();
        if is_started_by_trigger && self.resolution.is_none() {
            return true;
        }
        let mut callers = entry.get_lineage().list_outermost_callers();
        have_same_counter(id, entry.id)
            && match repeats.caller_paths.as_slice() {
                [] => callers.next().is_none(),
                paths => callers.any(|caller| paths.contains(&caller.path)),
            }
    }
}

#[derive(Clone, Copy)]
struct RunningStep {
    /// The address and the part of the outermost caller.
    id: FrameId,
    outermost_part: &'static PartInfo,
    part: &'static PartInfo,
    site: u32,
    is_triggered: bool,
    is_replicated: bool,
    history: Option<StepHistory>,
    /// See [`Suspension::state_hash`].
    state_hash: Option<u64>,
    /// Whether the role has run for [`STABLE_RUNNING_TIME`].
    is_role_stable: bool,
}

/// The values of `running_step` and `running_caller_paths` in [`Suspensions`].
#[derive(Clone, Default)]
pub(crate) struct Attribution(Option<RunningStep>, Vec<u64>);

/// The suspensions of a node. The runtime shares it with the node, and reads it after a panic.
#[derive(Default)]
pub struct Suspensions {
    by_frame: RefCell<BTreeMap<FrameId, Suspension>>,
    running_step: Cell<Option<RunningStep>>,
    /// The [`Repeats::caller_paths`] of `running_step`.
    running_caller_paths: RefCell<Vec<u64>>,
    /// Whether a role is encoding a record. A panic leaves it set, and does not show the step behind it.
    pub is_writing_record: Cell<bool>,
    /// Makes each durable step encode its changes, so that such a panic suspends its instance.
    pub encodes_each_step: Cell<bool>,
}

impl Suspensions {
    /// Restores the result of [`Self::list_stored`].
    pub fn restore(stored: Vec<Suspension>) -> io::Result<Self> {
        let entries = stored
            .into_iter()
            .map(|entry| Ok((decode(&entry.encoded_frame_id)?, entry)));
        Ok(Self {
            by_frame: RefCell::new(entries.collect::<io::Result<_>>()?),
            ..Self::default()
        })
    }

    /// Lists what must survive a restart.
    pub fn list_stored(&self) -> Vec<Suspension> {
        let is_stored = |entry: &&Suspension| !entry.is_transient || entry.resolution.is_some();
        let by_frame = self.by_frame.borrow();
        by_frame.values().filter(is_stored).cloned().collect()
    }

    /// Lists the instances that await a resolution.
    pub fn list_instances(&self) -> Vec<SuspendedInstance> {
        let by_frame = self.by_frame.borrow();
        let entries = by_frame.values().filter(|entry| entry.resolution.is_none());
        entries.map(|entry| entry.instance.clone()).collect()
    }

    /// Suspends the durable frame whose step was running when the node panicked with `message`, if any.
    pub fn suspend_running_frame(&self, message: &str) -> Option<SuspendedInstance> {
        let step = self.running_step.take()?;
        let repeats = Repeats {
            part_id: step.outermost_part.id.0,
            caller_paths: self.running_caller_paths.take(),
        };
        Some(self.add_suspension(step, message, Some(repeats)))
    }

    /// `repeats` is `None` unless `step` has panicked.
    fn add_suspension(
        &self,
        step: RunningStep,
        message: &str,
        repeats: Option<Repeats>,
    ) -> SuspendedInstance {
        let (procedure, encoded_frame_id) = (step.part.procedure, encode(&step.id));
        let line = procedure
            .sites
            .get(step.site as usize)
            .map_or(0, |site| site.line);
        let instance = SuspendedInstance {
            id: format_instance_id(step.id),
            procedure: step.outermost_part.procedure.format_name(),
            location: format!("{}:{line}", procedure.file),
            message: message.to_owned(),
            is_replicated: step.is_replicated,
        };
        let mut by_frame = self.by_frame.borrow_mut();
        // If each leader ended the instances of the others by their timeouts, the replicas would exit in turn.
        let is_first_panic = !(by_frame.values()).any(|entry| entry.is_stale(&instance.procedure));
        if by_frame.len() >= SUSPENSION_LIMIT {
            by_frame.retain(|_, entry| entry.resolution.is_none());
        }
        let suspension = Suspension {
            instance: instance.clone(),
            encoded_frame_id,
            suspends_trigger: step.is_triggered,
            resolution: None,
            history: step
                .history
                .filter(|_| is_first_panic || step.is_role_stable),
            state_hash: step.state_hash,
            is_transient: repeats.is_none(),
            repeats,
        };
        by_frame.insert(step.id, suspension);
        instance
    }

    /// Resolves the instance `id`, and returns whether it is known. Call `Node::run_ready` afterwards.
    pub fn resolve_instance(&self, id: &str, resolution: Resolution) -> bool {
        let mut by_frame = self.by_frame.borrow_mut();
        let Some(entry) = by_frame.values_mut().find(|entry| entry.instance.id == id) else {
            return false;
        };
        entry.resolution = Some(resolution);
        let procedure = entry.instance.procedure.clone();
        by_frame.retain(|_, entry| !entry.is_stale(&procedure));
        true
    }

    /// Returns whether an instance of `outermost_part` has panicked, awaits a resolution, and satisfies `predicate`.
    #[inline]
    fn has_suspension(
        &self,
        outermost_part: &PartInfo,
        predicate: impl Fn(&Suspension) -> bool,
    ) -> bool {
        self.by_frame.borrow().values().any(|entry| {
            entry.resolution.is_none()
                && (entry.repeats.as_ref())
                    .is_some_and(|repeats| repeats.part_id == outermost_part.id.0)
                && predicate(entry)
        })
    }

    /// Returns whether the frame of `entry` repeats a suspended one. A resolution ends only the
    /// frame that the operator has named, so the next repeat takes over the suspension and is listed.
    fn suspend_if_repeated(&self, entry: &Entry) -> bool {
        let mut by_frame = self.by_frame.borrow_mut();
        let mut suspensions = by_frame.iter_mut();
        let Some((_, suspension)) = suspensions.find(|pair| pair.1.is_repeated_by(*pair.0, entry))
        else {
            return false;
        };
        if suspension.resolution.is_some() {
            let mut successor = suspension.clone();
            (suspension.repeats, successor.history, successor.state_hash) = (None, None, None);
            successor.instance.id = format_instance_id(entry.id);
            (successor.encoded_frame_id, successor.resolution) = (encode(&entry.id), None);
            by_frame.insert(entry.id, successor);
        }
        true
    }
}

/// The suspensions as one role sees them.
#[derive(Default)]
pub(crate) struct SuspendedFrames {
    pub shared: Rc<Suspensions>,
    /// The frames that were found to be suspended, or to be called by one that is.
    slots: BTreeSet<usize>,
    /// See [`crate::Input::SealedProcedures`]. Their volatile frames pause like suspended ones.
    pub sealed_procedures: Vec<&'static ProcedureInfo>,
}

impl SuspendedFrames {
    pub(crate) fn has_paused_frames(&self) -> bool {
        !self.slots.is_empty()
    }

    pub(crate) fn remove_slot(&mut self, slot: usize) {
        self.slots.remove(&slot);
    }

    #[inline]
    pub(crate) fn is_sealed(&self, part: &PartInfo) -> bool {
        (self.sealed_procedures.iter()).any(|&sealed| std::ptr::eq(sealed, part.procedure))
    }
}

impl RoleExecutor {
    /// Also marks those of a replicated role that version 0.6.0 or earlier has stored without `is_replicated`.
    pub fn set_suspensions(&mut self, suspensions: &Rc<Suspensions>) {
        self.durable.suspended.shared = suspensions.clone();
        for entry in suspensions.by_frame.borrow_mut().values_mut() {
            // Another build may have another version of the part, with the same index in the last byte.
            let is_suspended_part = |part: &&PartInfo| {
                part.procedure.format_name() == entry.instance.procedure
                    && (entry.repeats.as_ref())
                        .is_none_or(|repeats| repeats.part_id as u8 == part.id.0 as u8)
            };
            entry.instance.is_replicated |=
                self.log.is_replicated && self.get_program().parts.iter().any(is_suspended_part);
        }
    }

    /// Notes that code of the frame at `slot` is about to run. Returns the argument of the
    /// [`Self::end_attribution`] that must follow.
    #[inline]
    pub(crate) fn begin_attribution(&self, slot: usize) -> bool {
        let (entry, running_step) = (
            &self.frames.slots[slot],
            &self.durable.suspended.shared.running_step,
        );
        if !entry.id.is_durable() || running_step.get().is_some() {
            return false;
        }
        let outermost_slot = self.frames.list_callers(slot).take(MAX_CALLER_COUNT).last();
        let outermost = &self.frames.slots[outermost_slot.unwrap_or(slot)];
        if let Some((batch_number, creator)) =
            (outermost.extras.as_ref()).and_then(|extras| extras.creator.as_ref())
            && *batch_number >= self.log.held.released_count
        {
            self.replace_attribution((**creator).clone());
            return true;
        }
        let is_triggered =
            outermost.trigger_index.is_some() && outermost.part.procedure.is_recurring;
        // A restart forgets the instance.
        if entry.trigger_index.is_some()
            && !is_triggered
            && !self.durable.stored_frames.contains_key(&entry.id)
        {
            return false;
        }
        let mut caller_paths = self
            .durable
            .suspended
            .shared
            .running_caller_paths
            .borrow_mut();
        caller_paths.clear();
        caller_paths.extend((outermost.get_lineage().list_outermost_callers()).map(|id| id.path));
        let site = entry.frame.as_ref().map_or(0, |frame| frame.get_site());
        running_step.set(Some(RunningStep {
            id: outermost.id,
            outermost_part: outermost.part,
            part: entry.part,
            site,
            is_triggered,
            is_replicated: self.log.is_replicated,
            history: self.get_step_history(entry),
            state_hash: (self
                .durable
                .suspended
                .shared
                .has_suspension(outermost.part, |_| true))
            .then(|| self.hash_call_stack(slot))
            .flatten(),
            is_role_stable: self.is_stable(),
        }));
        true
    }

    /// Hashes the frame at `slot` and its callers, without their addresses. Returns `None` unless the frame's next
    /// step depends only on them and on the role, and so on no message or callee.
    #[cold]
    fn hash_call_stack(&self, slot: usize) -> Option<u64> {
        if matches!(self.frames.slots[slot].wait, Wait::Message | Wait::Children) {
            return None;
        }
        let mut bytes = Vec::new();
        for slot in self.frames.list_callers(slot).take(MAX_CALLER_COUNT) {
            let entry = &self.frames.slots[slot];
            bytes.extend(entry.part.id.0.to_le_bytes());
            entry.frame.as_ref()?.encode(&mut bytes);
        }
        Some(xxh3_64(&bytes))
    }

    fn is_stable(&self) -> bool {
        self.durable.uptime.get_running_time() >= STABLE_RUNNING_TIME
    }

    /// Ends the suspensions whose step another leader has run since the panic. A role calls it once it has
    /// loaded its frames.
    pub(crate) fn end_stale_suspensions(&self) {
        for entry in self
            .durable
            .suspended
            .shared
            .by_frame
            .borrow_mut()
            .values_mut()
        {
            if self.log.is_replicated
                && entry.resolution.is_none()
                && (entry.history.as_ref()).is_some_and(|history| self.has_run_step(history))
            {
                (entry.resolution, entry.repeats) = (Some(Resolution::Retry), None);
            }
        }
    }

    /// Suspends the instance of the frame `id` of `part`, whose durable message does not decode for `cause`.
    /// Returns true instead if an operator has ended that instance, so that the message is dropped.
    #[cold]
    pub(crate) fn suspend_receiver(
        &mut self,
        id: FrameId,
        part: &'static PartInfo,
        cause: &io::Error,
    ) -> bool {
        let slot = self.frames.find_slot(id);
        let outermost_slot = slot.and_then(|slot| self.frames.list_callers(slot).last());
        let (slots, shared) = (&self.frames.slots, &self.durable.suspended.shared);
        let (id, outermost_part) =
            outermost_slot.map_or((id, part), |slot| (slots[slot].id, slots[slot].part));
        let resolution = (shared.by_frame.borrow().get(&id)).map(|entry| entry.resolution);
        match resolution {
            Some(Some(Resolution::Abandon | Resolution::Discard)) => return true,
            Some(None) => {}
            _ if shared.list_instances().len() >= SUSPENSION_LIMIT => {}
            _ => {
                let frame = slot.and_then(|slot| slots[slot].frame.as_ref());
                let step = RunningStep {
                    id,
                    outermost_part,
                    part,
                    site: frame.map_or(0, |frame| frame.get_site()),
                    is_triggered: false,
                    is_replicated: self.log.is_replicated,
                    history: None,
                    state_hash: None,
                    is_role_stable: false,
                };
                shared.add_suspension(step, &format!("a message does not decode: {cause}"), None);
            }
        }
        if let Some(slot) = outermost_slot {
            self.pause_if_suspended(slot);
        }
        false
    }

    /// Ties the durable `child` to the timer or condition behind its creator at `slot`, which would create it
    /// again after a panic. If that is a volatile timer or condition, `attribution` blames it for the first step.
    /// A start procedure passes on no tag, since its loop may spawn independent instances.
    pub(crate) fn inherit_trigger(
        &self,
        slot: usize,
        child: &mut Entry,
        attribution: &mut Option<Box<Attribution>>,
    ) {
        let outermost_slot = self.frames.list_callers(slot).take(MAX_CALLER_COUNT).last();
        let outermost = &self.frames.slots[outermost_slot.unwrap_or(slot)];
        if outermost.id.is_durable() {
            child.id = child.id.add_trigger_tag(outermost.id.get_trigger_tag());
        } else if outermost.part.procedure.is_recurring {
            child.id = child.id.add_trigger_tag(outermost.id.compute_trigger_tag());
            if attribution.is_none() && outermost.trigger_index.is_some() {
                let step = RunningStep {
                    id: outermost.id,
                    outermost_part: outermost.part,
                    part: child.part,
                    site: child.frame.as_ref().map_or(0, |frame| frame.get_site()),
                    is_triggered: true,
                    is_replicated: self.log.is_replicated,
                    history: self.get_step_history(child),
                    state_hash: None,
                    is_role_stable: self.is_stable(),
                };
                *attribution = Some(Box::new(Attribution(Some(step), Vec::new())));
            }
        }
    }

    /// Ties the new keyed instance `child` to its caller at `slot`. Returns the attribution of its first step,
    /// unless that of the running step applies.
    pub(crate) fn attribute_keyed_call(
        &self,
        step_context: &StepContext,
        slot: usize,
        child: &mut Entry,
    ) -> Option<Box<Attribution>> {
        let mut attribution = self.copy_attribution();
        if !self.is_attributed() && !step_context.environment.is_checked() {
            self.inherit_trigger(slot, child, &mut attribution);
        }
        self.record_creator(child, &attribution);
        attribution.filter(|_| !self.is_attributed())
    }

    /// Until the new `child` is stored, a restart would repeat the step with `attribution`, and give it another address.
    pub(crate) fn record_creator(&self, child: &mut Entry, attribution: &Option<Box<Attribution>>) {
        if let Some(attribution) = attribution {
            child.get_extras().creator = Some((self.log.held.count_batches(), attribution.clone()));
        }
    }

    /// Returns whether a panic would suspend a frame.
    #[inline]
    pub(crate) fn is_attributed(&self) -> bool {
        self.durable.suspended.shared.running_step.get().is_some()
    }

    #[inline]
    pub(crate) fn end_attribution(&self, is_attributed: bool) {
        if is_attributed {
            self.durable.suspended.shared.running_step.set(None);
        }
    }

    /// Returns the attribution of the running step, if it has one.
    #[inline]
    pub(crate) fn copy_attribution(&self) -> Option<Box<Attribution>> {
        let shared = &self.durable.suspended.shared;
        let step = shared.running_step.get()?;
        let caller_paths = shared.running_caller_paths.borrow().clone();
        Some(Box::new(Attribution(Some(step), caller_paths)))
    }

    /// Sets the frame that a panic suspends, and returns the previous one.
    pub(crate) fn replace_attribution(
        &self,
        Attribution(step, caller_paths): Attribution,
    ) -> Attribution {
        let shared = &self.durable.suspended.shared;
        Attribution(
            shared.running_step.replace(step),
            shared.running_caller_paths.replace(caller_paths),
        )
    }

    /// Returns whether the frame at `slot` must take no step. [`Self::apply_resolutions`] resumes it.
    #[inline]
    pub(crate) fn pause_if_suspended(&mut self, slot: usize) -> bool {
        let (shared, slots) = (&self.durable.suspended.shared, &self.frames.slots);
        if shared.by_frame.borrow().is_empty()
            && self.durable.suspended.sealed_procedures.is_empty()
        {
            return false;
        }
        let is_listed = |slot: usize| {
            (shared.by_frame.borrow().get(&slots[slot].id))
                .is_some_and(|entry| entry.resolution != Some(Resolution::Retry))
        };
        let is_suspended = match slots[slot].id.is_durable() {
            true => {
                let outermost = &slots[self.frames.list_callers(slot).last().unwrap_or(slot)];
                let has_same_state = |entry: &Suspension| {
                    entry.state_hash.is_some() && entry.state_hash == self.hash_call_stack(slot)
                };
                self.frames.list_callers(slot).any(is_listed)
                    || shared.suspend_if_repeated(outermost)
                    || shared.has_suspension(outermost.part, has_same_state)
            }
            false => {
                !self.durable.suspended.sealed_procedures.is_empty()
                    && (self.frames.list_callers(slot))
                        .any(|slot| self.durable.suspended.is_sealed(slots[slot].part))
            }
        };
        if is_suspended {
            self.durable.suspended.slots.insert(slot);
            self.services.has_suspended_frames |= self.frames.slots[slot].id.is_durable();
        }
        is_suspended
    }

    /// `part` starts a timer or condition procedure.
    #[inline]
    pub(crate) fn is_trigger_suspended(&self, part: &PartInfo) -> bool {
        !self.durable.suspended.shared.by_frame.borrow().is_empty()
            && self.has_suspended_trigger(part)
    }

    #[cold]
    fn has_suspended_trigger(&self, part: &PartInfo) -> bool {
        self.durable
            .suspended
            .shared
            .by_frame
            .borrow()
            .values()
            .any(|entry| {
                entry.suspends_trigger
                    && entry.resolution.is_none()
                    && entry.instance.procedure == part.procedure.format_name()
            })
    }

    #[cold]
    pub(crate) fn apply_resolutions(&mut self, step_context: &mut StepContext) {
        self.services.has_suspended_frames = false;
        for slot in std::mem::take(&mut self.durable.suspended.slots) {
            let Some(id) = self.frames.slots.get(slot).map(|entry| entry.id) else {
                continue;
            };
            let resolution = self
                .durable
                .suspended
                .shared
                .by_frame
                .borrow()
                .get(&id)
                .and_then(|entry| entry.resolution);
            match resolution {
                Some(Resolution::Abandon) => self.abandon_frame(step_context, slot),
                Some(Resolution::Discard) => {
                    let root = self.frames.list_callers(slot).last().unwrap_or(slot);
                    let slots = self.frames.slots.iter().map(|pair| pair.0);
                    for slot in Vec::from_iter(
                        slots.filter(|&slot| self.frames.list_callers(slot).last() == Some(root)),
                    ) {
                        self.frames.slots[slot].frame = None;
                    }
                    self.abandon_frame(step_context, root);
                }
                _ if self.pause_if_suspended(slot) => {}
                _ => self.block_frame(step_context, slot),
            }
        }
    }

    fn abandon_frame(&mut self, step_context: &mut StepContext, slot: usize) {
        self.run_step(step_context, slot, Wake::Abandon)
            .expect("only a payload can fail to decode");
    }
}
