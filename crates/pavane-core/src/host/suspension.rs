//! Durable frames whose step has panicked.
//!
//! A panic ends the process, because the step may have changed the role in part. The frame would
//! repeat that step after each restart, so the runtime stores a [`Suspension`] before it exits. The
//! frame then takes no step until an operator resolves it. To the protocol it is a slow frame.

use super::{Host, Surroundings};
use crate::{FrameId, PartInfo, TriggerKind, Wake, decode, encode};
use serde::{Deserialize, Serialize};
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::{io, rc::Rc};
use xxhash_rust::xxh3::xxh3_64;

/// The number of suspensions at which the resolved ones are forgotten.
const SUSPENSION_LIMIT: usize = 256;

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
}

#[derive(Clone, Copy)]
struct RunningStep {
    id: FrameId,
    part: &'static PartInfo,
    site: u32,
    is_triggered: bool,
}

/// The suspensions of a node. The runtime shares it with the node, and reads it after a panic.
#[derive(Default)]
pub struct Suspensions {
    by_frame: RefCell<BTreeMap<FrameId, Suspension>>,
    running_step: Cell<Option<RunningStep>>,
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
            id: format!("{:016x}", xxh3_64(&encoded_frame_id)),
            procedure: procedure.format_name(),
            location: format!("{}:{line}", procedure.file),
            message: message.to_owned(),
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
        };
        by_frame.insert(step.id, suspension);
        Some(instance)
    }

    /// Resolves the instance `id`, and returns whether it is known. Call `Node::run_ready` afterwards.
    pub fn resolve_instance(&self, id: &str, resolution: Resolution) -> bool {
        let mut by_frame = self.by_frame.borrow_mut();
        let entry = by_frame.values_mut().find(|entry| entry.instance.id == id);
        let is_known = entry
            .map(|entry| entry.resolution = Some(resolution))
            .is_some();
        by_frame.retain(|_, entry| entry.resolution != Some(Resolution::Retry));
        is_known
    }
}

/// The suspensions as one role sees them.
#[derive(Default)]
pub(crate) struct SuspendedFrames {
    pub shared: Rc<Suspensions>,
    /// The frames that were found to be suspended, or to be called by one that is.
    slots: BTreeSet<usize>,
}

impl Host {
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
        let is_triggered = match entry
            .trigger_index
            .and(entry.part.trigger.as_ref())
            .map(|trigger| &trigger.kind)
        {
            None => false,
            Some(TriggerKind::Condition(_) | TriggerKind::Periodic(_) | TriggerKind::Timer(_)) => {
                true
            }
            Some(_) if self.stored_frames.contains_key(&entry.id) => false,
            // A restart forgets the instance.
            Some(_) => return false,
        };
        let site = entry.frame.as_ref().map_or(0, |frame| frame.get_site());
        running_step.set(Some(RunningStep {
            id: entry.id,
            part: entry.part,
            site,
            is_triggered,
        }));
        true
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

    pub(super) fn list_callers(&self, slot: usize) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(slot), |&slot| self.entries.find_caller(slot))
    }

    /// Returns whether the frame at `slot` must take no step. [`Self::apply_resolutions`] resumes it.
    #[inline]
    pub(super) fn pause_if_suspended(&mut self, slot: usize) -> bool {
        let by_frame = self.suspended.shared.by_frame.borrow();
        let is_suspended = !by_frame.is_empty()
            && self
                .list_callers(slot)
                .any(|slot| by_frame.contains_key(&self.entries.slots[slot].id));
        if is_suspended {
            self.suspended.slots.insert(slot);
        }
        is_suspended
    }

    pub(super) fn is_trigger_suspended(&self, part: &PartInfo) -> bool {
        part.procedure.is_durable
            && self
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

    pub(super) fn apply_resolutions(&mut self, surroundings: &mut Surroundings) {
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
                Some(Resolution::Abandon) => self.abandon_frame(surroundings, slot),
                Some(Resolution::Discard) => {
                    let root = self.list_callers(slot).last().unwrap_or(slot);
                    let slots = self.entries.slots.iter().map(|pair| pair.0);
                    for slot in Vec::from_iter(
                        slots.filter(|&slot| self.list_callers(slot).last() == Some(root)),
                    ) {
                        self.entries.slots[slot].frame = None;
                    }
                    self.abandon_frame(surroundings, root);
                }
                _ if self.pause_if_suspended(slot) => {}
                _ => self.block_frame(surroundings, slot),
            }
        }
    }

    fn abandon_frame(&mut self, surroundings: &mut Surroundings, slot: usize) {
        self.run_step(surroundings, slot, Wake::Abandon)
            .expect("only a payload can fail to decode");
    }
}
