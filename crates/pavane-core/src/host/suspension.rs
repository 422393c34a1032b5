//! Durable frames whose step has panicked.
//!
//! A panic ends the process, because the step may have changed the role in part. The frame would
//! repeat that step after each restart, so the runtime stores a [`Suspension`] before it exits. The
//! frame then takes no step until an operator resolves it. To the protocol it is a slow frame.
//!
//! A step counts as one of its outermost caller, which could otherwise call it again.

use super::entry::Entry;
use super::{RoleExecutor, StepContext};
use crate::{FrameId, PartInfo, ProcedureInfo, Wake, decode, encode};
use serde::{Deserialize, Serialize};
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::{io, rc::Rc};
use xxhash_rust::xxh3::xxh3_64;

/// The number of suspensions at which the resolved ones are forgotten.
const SUSPENSION_LIMIT: usize = 256;

/// The number of callers that the attribution of a step visits. It keeps deep recursion linear.
pub(super) const MAX_CALLER_COUNT: usize = 256;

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
    /// It is kept, because the frame may exist only after a retransmission or an election.
    resolution: Option<Resolution>,
    /// Version 0.4.0 stored none.
    repeats: Option<Repeats>,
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

fn format_instance_id(id: FrameId) -> String {
    format!("{:016x}", xxh3_64(&encode(&id)))
}

impl Suspension {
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
        let is_started_by_trigger =
            (has_same_tag || entry.part.procedure.is_recurring) && entry.part.trigger.is_none();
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
}

/// The values of `running_step` and `running_caller_paths` in [`Suspensions`].
#[derive(Clone, Default)]
pub(super) struct Attribution(Option<RunningStep>, Vec<u64>);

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
        self.by_frame.borrow().values().cloned().collect()
    }

    /// Lists the instances that await a resolution.
    pub fn list_instances(&self) -> Vec<SuspendedInstance> {
        let entries = self.list_stored().into_iter();
        entries
            .filter_map(|entry| entry.resolution.is_none().then_some(entry.instance))
            .collect()
    }

    /// Suspends the durable frame whose step was running when the node panicked with `message`, if any.
    pub fn suspend_running_frame(&self, message: &str) -> Option<SuspendedInstance> {
        let step = self.running_step.take()?;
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
        if by_frame.len() >= SUSPENSION_LIMIT {
            by_frame.retain(|_, entry| entry.resolution.is_none());
        }
        let suspension = Suspension {
            instance: instance.clone(),
            encoded_frame_id,
            suspends_trigger: step.is_triggered,
            resolution: None,
            repeats: Some(Repeats {
                part_id: step.outermost_part.id.0,
                caller_paths: self.running_caller_paths.take(),
            }),
        };
        by_frame.insert(step.id, suspension);
        Some(instance)
    }

    /// Resolves the instance `id`, and returns whether it is known. Call `Node::run_ready` afterwards.
    pub fn resolve_instance(&self, id: &str, resolution: Resolution) -> bool {
        let mut by_frame = self.by_frame.borrow_mut();
        let Some((&frame_id, entry)) = by_frame.iter_mut().find(|pair| pair.1.instance.id == id)
        else {
            return false;
        };
        entry.resolution = Some(resolution);
        if resolution == Resolution::Retry {
            by_frame.remove(&frame_id);
        }
        true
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
            suspension.repeats = None;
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
    /// See [`crate::Node::set_sealed_procedures`]. Their volatile frames pause like suspended ones.
    pub sealed_procedures: Vec<&'static ProcedureInfo>,
}

impl SuspendedFrames {
    pub(super) fn has_paused_frames(&self) -> bool {
        !self.slots.is_empty()
    }

    #[inline]
    pub(super) fn is_sealed(&self, part: &PartInfo) -> bool {
        (self.sealed_procedures.iter()).any(|&sealed| std::ptr::eq(sealed, part.procedure))
    }
}

impl RoleExecutor {
    /// Notes that code of the frame at `slot` is about to run. Returns the argument of the
    /// [`Self::end_attribution`] that must follow.
    #[inline]
    pub(super) fn begin_attribution(&self, slot: usize) -> bool {
        let (entry, running_step) = (
            &self.entries.slots[slot],
            &self.suspended.shared.running_step,
        );
        if !entry.id.is_durable() || running_step.get().is_some() {
            return false;
        }
        let outermost_slot = self.list_callers(slot).take(MAX_CALLER_COUNT).last();
        let outermost = &self.entries.slots[outermost_slot.unwrap_or(slot)];
        if let Some((batch_number, creator)) =
            (outermost.extras.as_ref()).and_then(|extras| extras.creator.as_ref())
            && *batch_number >= self.held.released_count
        {
            self.replace_attribution((**creator).clone());
            return true;
        }
        let is_triggered =
            outermost.trigger_index.is_some() && outermost.part.procedure.is_recurring;
        // A restart forgets the instance.
        if entry.trigger_index.is_some()
            && !is_triggered
            && !self.stored_frames.contains_key(&entry.id)
        {
            return false;
        }
        let mut caller_paths = self.suspended.shared.running_caller_paths.borrow_mut();
        caller_paths.clear();
        caller_paths.extend((outermost.get_lineage().list_outermost_callers()).map(|id| id.path));
        let site = entry.frame.as_ref().map_or(0, |frame| frame.get_site());
        running_step.set(Some(RunningStep {
            id: outermost.id,
            outermost_part: outermost.part,
            part: entry.part,
            site,
            is_triggered,
            is_replicated: self.has_replicated_log,
        }));
        true
    }

    /// Ties the durable `child` to the timer or condition behind its spawner at `slot`, which would spawn it
    /// again after a panic. If that spawner is volatile, `attribution` blames the trigger for the first step.
    pub(super) fn inherit_trigger(
        &self,
        slot: usize,
        child: &mut Entry,
        attribution: &mut Option<Box<Attribution>>,
    ) {
        let outermost_slot = self.list_callers(slot).take(MAX_CALLER_COUNT).last();
        let outermost = &self.entries.slots[outermost_slot.unwrap_or(slot)];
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
                    is_replicated: self.has_replicated_log,
                };
                *attribution = Some(Box::new(Attribution(Some(step), Vec::new())));
            }
        }
    }

    /// Until the new `child` is stored, a restart would repeat the step with `attribution`, and give it another address.
    pub(super) fn record_creator(&self, child: &mut Entry, attribution: &Option<Box<Attribution>>) {
        if let Some(attribution) = attribution {
            child.get_extras().creator = Some((self.held.count_batches(), attribution.clone()));
        }
    }

    /// Returns whether a panic would suspend a frame.
    #[inline]
    pub(super) fn is_attributed(&self) -> bool {
        self.suspended.shared.running_step.get().is_some()
    }

    #[inline]
    pub(super) fn end_attribution(&self, is_attributed: bool) {
        if is_attributed {
            self.suspended.shared.running_step.set(None);
        }
    }

    /// Returns the attribution of the running step, if it has one.
    #[inline]
    pub(super) fn copy_attribution(&self) -> Option<Box<Attribution>> {
        let shared = &self.suspended.shared;
        let step = shared.running_step.get()?;
        let caller_paths = shared.running_caller_paths.borrow().clone();
        Some(Box::new(Attribution(Some(step), caller_paths)))
    }

    /// Sets the frame that a panic suspends, and returns the previous one.
    pub(super) fn replace_attribution(
        &self,
        Attribution(step, caller_paths): Attribution,
    ) -> Attribution {
        let shared = &self.suspended.shared;
        Attribution(
            shared.running_step.replace(step),
            shared.running_caller_paths.replace(caller_paths),
        )
    }

    pub(super) fn list_callers(&self, slot: usize) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(slot), |&slot| self.entries.find_caller(slot))
    }

    /// Returns whether the frame at `slot` must take no step. [`Self::apply_resolutions`] resumes it.
    #[inline]
    pub(super) fn pause_if_suspended(&mut self, slot: usize) -> bool {
        let (shared, slots) = (&self.suspended.shared, &self.entries.slots);
        if shared.by_frame.borrow().is_empty() && self.suspended.sealed_procedures.is_empty() {
            return false;
        }
        let is_listed = |slot: usize| shared.by_frame.borrow().contains_key(&slots[slot].id);
        let is_suspended = match slots[slot].id.is_durable() {
            true => {
                self.list_callers(slot).any(is_listed)
                    || shared
                        .suspend_if_repeated(&slots[self.list_callers(slot).last().unwrap_or(slot)])
            }
            false => {
                !self.suspended.sealed_procedures.is_empty()
                    && (self.list_callers(slot))
                        .any(|slot| self.suspended.is_sealed(slots[slot].part))
            }
        };
        if is_suspended {
            self.suspended.slots.insert(slot);
            self.services.has_suspended_frames |= self.entries.slots[slot].id.is_durable();
        }
        is_suspended
    }

    /// `part` starts a timer or condition procedure.
    #[inline]
    pub(super) fn is_trigger_suspended(&self, part: &PartInfo) -> bool {
        self.suspended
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
    pub(super) fn apply_resolutions(&mut self, step_context: &mut StepContext) {
        self.services.has_suspended_frames = false;
        for slot in std::mem::take(&mut self.suspended.slots) {
            let Some(id) = self.entries.slots.get(slot).map(|entry| entry.id) else {
                continue;
            };
            let resolution = self
                .suspended
                .shared
                .by_frame
                .borrow()
                .get(&id)
                .and_then(|entry| entry.resolution);
            match resolution {
                Some(Resolution::Abandon) => self.abandon_frame(step_context, slot),
                Some(Resolution::Discard) => {
                    let root = self.list_callers(slot).last().unwrap_or(slot);
                    let slots = self.entries.slots.iter().map(|pair| pair.0);
                    for slot in Vec::from_iter(
                        slots.filter(|&slot| self.list_callers(slot).last() == Some(root)),
                    ) {
                        self.entries.slots[slot].frame = None;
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
