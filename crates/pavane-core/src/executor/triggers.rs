//! The start of instances: on start, on requests, on conditions and on timers.

use super::step::FrameStart;
use super::{RoleExecutor, StepContext};
use crate::{
    Context, FrameId, HeaderExpression, Output, PartInfo, ProcedureInfo, Refusal, RefusalKind,
    RoleProgram, TriggerInfo, TriggerKind, Wake,
};
use std::{any::Any, io, time::Duration};

pub(crate) struct Trigger {
    pub part: &'static PartInfo,
    pub info: &'static TriggerInfo,
    /// Whether the role's version has the procedure. `part` is then the variant of that version.
    pub is_available: bool,
    /// The instances of all variants.
    pub running_count: usize,
    /// The earliest next start of a paced or periodic procedure.
    next_start: Duration,
}

impl Trigger {
    pub fn reset(&mut self) {
        (self.running_count, self.next_start) = (0, Duration::ZERO);
    }
}

/// Returns one trigger for each procedure that has any, whatever its versions.
pub(crate) fn create_triggers(program: &RoleProgram) -> Vec<Trigger> {
    let create = |part: &'static PartInfo| {
        let procedure = part.procedure;
        let is_last_variant = procedure.versions.last == procedure.declared_versions.last;
        Some(Trigger {
            part,
            info: part.trigger.as_ref().filter(|_| is_last_variant)?,
            is_available: true,
            running_count: 0,
            next_start: Duration::ZERO,
        })
    };
    program.list_all_parts().filter_map(create).collect()
}

fn list_automatic_indices(triggers: &[Trigger]) -> Vec<usize> {
    let is_automatic = |&index: &usize| {
        triggers[index].is_available
            && !matches!(
                triggers[index].info.kind,
                TriggerKind::Start | TriggerKind::Request(_)
            )
    };
    (0..triggers.len()).filter(is_automatic).collect()
}

impl RoleExecutor {
    /// Gives each trigger the variant of the role's version.
    pub(super) fn select_triggers(&mut self) {
        let (program, version) = (&self.role.program, self.version);
        for trigger in &mut self.triggers {
            let procedure = trigger.part.procedure;
            trigger.is_available = procedure.exists_in(version);
            if trigger.is_available && !procedure.versions.contains(version) {
                let variant = program.list_all_parts().find(|part| {
                    part.procedure.versions.contains(version) && part.is_variant_of(trigger.part)
                });
                trigger.part = variant.expect("a procedure has a variant in each of its versions");
                trigger.info =
                    (trigger.part.trigger.as_ref()).expect("the variants have one header");
            }
        }
        self.automatic_indices = list_automatic_indices(&self.triggers);
    }

    /// Lists the index and description of each `on request` trigger.
    pub fn list_request_triggers(&self) -> impl Iterator<Item = (usize, crate::RequestInfo)> {
        self.triggers
            .iter()
            .enumerate()
            .filter_map(|(index, trigger)| match trigger.info.kind {
                TriggerKind::Request(info) => Some((index, info)),
                _ => None,
            })
    }

    #[inline(always)]
    pub(crate) fn evaluate_header<T>(
        &mut self,
        step_context: &mut StepContext,
        index: usize,
        expression: impl FnOnce(&dyn Any, &Context) -> T,
    ) -> T {
        let part = self.triggers[index].part;
        let frame = FrameId {
            origin: self.services.member,
            nonce: 0,
            counter: 0,
            path: 0,
            version: self.version,
        };
        expression(
            self.role.get_role(part),
            &step_context.create_context(&mut self.services, part, frame),
        )
    }

    #[inline(always)]
    pub(crate) fn is_below_limit(&mut self, step_context: &mut StepContext, index: usize) -> bool {
        let trigger = &self.triggers[index];
        trigger.running_count + self.services.deferred.count_requests(trigger.part.id)
            < self.evaluate_header(step_context, index, self.triggers[index].info.limit)
    }

    /// Returns the time from which the trigger at `index` starts an instance by itself, if any.
    pub(crate) fn get_trigger_deadline(
        &mut self,
        step_context: &mut StepContext,
        index: usize,
    ) -> Option<Duration> {
        self.get_earliest_start(index).filter(|_| {
            self.triggers[index].is_available && self.is_trigger_enabled(step_context, index)
        })
    }

    /// Like [`Self::get_trigger_deadline`], whatever the trigger's guard and limit.
    #[inline]
    pub(crate) fn get_earliest_start(&mut self, index: usize) -> Option<Duration> {
        let trigger = &self.triggers[index];
        match trigger.info.kind {
            TriggerKind::Start | TriggerKind::Request(_) => None,
            TriggerKind::Condition(_) | TriggerKind::Periodic(_) => Some(trigger.next_start),
            TriggerKind::Timer(get_source) => {
                get_source(self.role.get_role(trigger.part)).get_deadline()
            }
        }
    }

    #[inline(always)]
    pub(crate) fn is_trigger_enabled(
        &mut self,
        step_context: &mut StepContext,
        index: usize,
    ) -> bool {
        let Trigger {
            part,
            info,
            running_count,
            ..
        } = self.triggers[index];
        !self.durable.suspended.is_sealed(part)
            && !self.is_trigger_suspended(part)
            && self.evaluate_header(step_context, index, |role, context| {
                running_count < (info.limit)(role, context) && (info.guard)(role, context)
            })
    }

    /// Lists the arguments of at most `limit` instances that the enabled trigger at `index` can start.
    pub(crate) fn list_trigger_keys(&mut self, index: usize, limit: usize) -> Vec<Vec<u8>> {
        let trigger = &self.triggers[index];
        match trigger.info.kind {
            TriggerKind::Timer(get_source) => {
                get_source(self.role.get_role(trigger.part)).list_keys(limit)
            }
            _ => vec![Vec::new()],
        }
    }

    /// Returns whether the role's start would run a sealed procedure.
    pub fn has_sealed_start(&self) -> bool {
        self.triggers.iter().any(|trigger| {
            matches!(trigger.info.kind, TriggerKind::Start)
                && self.durable.suspended.is_sealed(trigger.part)
        })
    }

    /// Runs the `on start` procedures and begins the periods of the timers, among those that satisfy `is_selected`.
    pub(crate) fn start_triggers(
        &mut self,
        step_context: &mut StepContext,
        is_selected: impl Fn(&ProcedureInfo) -> bool,
    ) {
        let indices = Vec::from_iter((0..self.triggers.len()).filter(|&index| {
            self.triggers[index].is_available && is_selected(self.triggers[index].part.procedure)
        }));
        for &index in &indices {
            if let TriggerKind::Start = self.triggers[index].info.kind {
                self.fire_trigger(step_context, index, &[]);
            }
        }
        // A period may read a field that an `on start` procedure sets.
        for index in indices {
            if let TriggerKind::Periodic(period) = self.triggers[index].info.kind {
                self.delay_trigger(step_context, index, period);
            }
        }
    }

    fn delay_trigger(
        &mut self,
        step_context: &mut StepContext,
        index: usize,
        delay: HeaderExpression<Duration>,
    ) {
        let delay = self.evaluate_header(step_context, index, delay);
        self.triggers[index].next_start = step_context.environment.get_deadline(delay);
    }

    /// Starts an instance with a key that `list_trigger_keys` returned.
    pub(crate) fn fire_trigger(
        &mut self,
        step_context: &mut StepContext,
        index: usize,
        key: &[u8],
    ) {
        let trigger = &self.triggers[index];
        match trigger.info.kind {
            TriggerKind::Condition(delay) | TriggerKind::Periodic(delay) => {
                self.delay_trigger(step_context, index, delay)
            }
            TriggerKind::Timer(get_source) => {
                get_source(self.role.get_role(trigger.part)).disarm_key(key)
            }
            TriggerKind::Start | TriggerKind::Request(_) => {}
        }
        self.start_instance(step_context, index, key, None)
            .expect("a trigger decodes the key of its own timer");
    }

    #[inline(always)]
    fn start_instance(
        &mut self,
        step_context: &mut StepContext,
        index: usize,
        arguments: &[u8],
        token: Option<u64>,
    ) -> io::Result<()> {
        let Trigger { part, info, .. } = self.triggers[index];
        let frame = (info.create)(arguments)?;
        let mut id = self
            .services
            .allocate_root(part, part.procedure.is_durable, self.version);
        if part.procedure.is_durable && part.procedure.is_recurring {
            id = id.add_trigger_tag(id.compute_trigger_tag());
        }
        let start = FrameStart {
            frame,
            id,
            part,
            token,
            trigger_index: Some(index as u16),
        };
        if !part.procedure.is_durable {
            return self.run_first_step(
                step_context,
                start,
                Wake::Continue,
                token.map(|_| arguments),
            );
        }
        let slot = self.insert_frame(start);
        self.wake_frame(step_context, slot, Wake::Continue);
        Ok(())
    }

    /// Starts the request procedure of the trigger at `index`, or refuses it.
    pub fn handle_request(
        &mut self,
        step_context: &mut StepContext,
        index: usize,
        token: u64,
        payload: &[u8],
    ) {
        let trigger = &self.triggers[index];
        let (part, info) = (trigger.part, trigger.info);
        let count = trigger.running_count + self.services.deferred.count_requests(part.id);
        let has_room = !self.is_overloaded()
            && self.services.channels.count_unacknowledged() < self.settings.frame_limit;
        // It is `None` if the request is unavailable.
        let is_admitted = (self.is_running && trigger.is_available).then(|| {
            self.evaluate_header(step_context, index, |role, context| {
                (info.guard)(role, context).then(|| has_room && count < (info.limit)(role, context))
            })
        });
        let refusal = match is_admitted.flatten() {
            None => Refusal::new(
                RefusalKind::Unavailable,
                self.describe_unavailable_request(index),
            ),
            Some(false) => refuse_as_overloaded(part.procedure.name),
            Some(true) => {
                self.add_backlog_bytes(step_context, payload);
                let Err(error) = self.start_instance(step_context, index, payload, Some(token))
                else {
                    return;
                };
                crate::view::refuse_as_malformed(part.procedure.name, &error)
            }
        };
        // These refusals promise nothing about the state, so they need not wait for a sync.
        self.log.released.push_back(Output::Response {
            token,
            result: Err(refusal),
        });
    }

    #[cold]
    fn describe_unavailable_request(&self, index: usize) -> String {
        let name = self.triggers[index].part.procedure.name;
        if !self.is_running && self.services.member.get_node_index().is_some() {
            format!("the role of `{name}` is not started; the node's status says why")
        } else if !self.is_running {
            format!("`{name}` is served by the leader, which is not this node")
        } else if !self.triggers[index].is_available {
            format!(
                "`{name}` does not exist in version {}, which this node runs",
                self.version
            )
        } else {
            format!("the `when` guard of `{name}` is false on this node")
        }
    }
}

#[cold]
fn refuse_as_overloaded(name: &str) -> Refusal {
    Refusal::new(
        RefusalKind::Overloaded,
        format!("too many `{name}` requests are running on this node"),
    )
}
