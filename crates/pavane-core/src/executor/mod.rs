//! Runs one role: its fields, and the steps of its frames.
//!
//! It joins the state of `frames`, `durable_execution` and `replication`.

mod actions;
mod blocking;
mod canonical;
mod children;
mod content;
mod delivery;
mod responders;
mod schedule;
mod services;
mod step;
mod triggers;
mod versions;

pub use actions::{Action, ActionKind, FrameStatus};
pub use content::{FrameContent, NodeContent};
pub use delivery::Rejection;
pub(crate) use services::{Effect, Services};

use crate::durable_execution::{DurableExecution, channels::Channels};
use crate::environment::Environment;
use crate::frames::{Frames, entry::Handle};
use crate::replication::RoleLog;
use crate::settings::Settings;
use crate::storage::{
    DurableFields, FieldSummary, IndexedVisitor, RoleInstance, Selection, Storage,
};
use crate::{
    ClusterVersion, Context, Durable, Field, FrameId, Member, Parameters, PartInfo,
    ReplicatedStateMachine, RoleProgram, RoleState,
};
use std::{any::Any, collections::VecDeque, io, sync::Arc};

/// What a step can reach outside its own role.
pub(crate) struct StepContext<'a> {
    pub environment: &'a mut Environment,
    pub port: Option<&'a mut ReplicatedStateMachine>,
}

impl StepContext<'_> {
    pub fn create_context<'a>(
        &'a mut self,
        services: &'a mut Services,
        part: &'static PartInfo,
        frame: FrameId,
    ) -> Context<'a> {
        if self.environment.is_checked() {
            self.environment.protocol_name = part.procedure.protocol;
        }
        Context {
            environment: self.environment,
            services,
            port: self.port.as_deref_mut(),
            part,
            frame,
            parameters: None,
        }
    }
}

/// A role's fields, and the means to create them again.
pub(crate) struct RoleFields {
    pub state: RoleInstance,
    program: RoleProgram,
    parameters: Arc<Parameters>,
    build_version: ClusterVersion,
}

impl RoleFields {
    fn create_state(&self) -> Box<dyn RoleState> {
        (self.program.create)(&self.parameters)
    }

    pub fn get_role(&mut self, part: &PartInfo) -> &mut dyn Any {
        self.state.find_role(part.role).unwrap_or_else(|| {
            let (procedure, name) = (part.procedure.name, part.name);
            panic!(
                "role {} does not include the role of `{name}` in `{procedure}`",
                self.program.role.info.name
            )
        })
    }
}

pub(crate) struct RoleExecutor {
    pub role: RoleFields,
    pub services: Services,
    pub frames: Frames,
    pub durable: DurableExecution,
    pub log: RoleLog,
    pub settings: Settings,
    pub is_running: bool,
    /// Whether [`Self::start`] has run since the last stop. A new leader may postpone it.
    is_started: bool,
    /// While `is_started`, the version of new instances and records.
    pub version: ClusterVersion,
    /// What `Context::get_recovery` has returned at the start of the role.
    recovery: crate::Recovery,
    /// Whether a step has run since the last `note_changes`.
    pub has_stepped: bool,
    /// Whether any frame has made a call inside a `scope`. Until then, no step inspects its callers.
    has_scoped_calls: bool,
    pub triggers: Vec<triggers::Trigger>,
    /// The indices of the triggers on conditions and timers.
    automatic_indices: Vec<usize>,
    tasks: VecDeque<step::Task>,
    pub decoded: canonical::DecodedState,
}

/// The durable fields of a role, with those that the node adds to it.
pub(crate) struct AllFields<'a> {
    role: &'a mut RoleFields,
    durable: &'a mut DurableExecution,
    channels: &'a mut Channels,
}

impl AllFields<'_> {
    #[inline(always)]
    fn visit_node_fields(&mut self, mut visit: impl FnMut(&'static str, &mut dyn Durable)) {
        self.durable.stored_frames.visit_durable(&mut visit);
        self.channels.visit_durable(&mut visit);
        // The checker runs one build, and has no clock.
        if self.get_schema().is_some() {
            self.durable.visit_metadata(&mut visit);
        }
    }
}

impl DurableFields for AllFields<'_> {
    fn visit_durable(&mut self, visit: &mut dyn FnMut(&'static str, &mut dyn Durable)) {
        self.role.state.visit_durable(visit);
        self.visit_node_fields(visit);
    }

    fn visit_selected(&mut self, selection: Selection, visit: &mut IndexedVisitor) {
        let mut index = self.role.state.visit_selected(selection, visit);
        self.visit_node_fields(|name, field| {
            let is_selected = match selection {
                Selection::Changed => field.has_changes(),
                Selection::Active => false,
                Selection::Named(selected) => name.as_bytes() == selected,
            };
            if is_selected {
                visit(index, name, field);
            }
            index += 1;
        });
    }

    /// The node's own fields are tables and cells, which add nothing.
    fn summarize_fields(&mut self) -> FieldSummary {
        self.role.state.summarize_fields()
    }

    fn reset_fields(&mut self) {
        let state = self.role.create_state();
        self.role.state.reset_fields(state);
        self.durable.reset_fields();
        *self.channels = Default::default();
    }

    fn get_schema(&self) -> Option<&std::rc::Rc<crate::RoleSchema>> {
        self.role.state.schema.as_ref()
    }

    fn get_version(&self) -> ClusterVersion {
        self.role.state.version
    }

    fn get_build_version(&self) -> ClusterVersion {
        self.role.build_version
    }

    fn set_version(&mut self, version: ClusterVersion) {
        let RoleFields {
            state,
            program,
            parameters,
            ..
        } = self.role;
        state.set_version(version, || (program.create)(parameters));
    }

    fn reset_field(&mut self, name: &str) {
        let initial = self.role.create_state();
        self.role.state.reset_field(name, initial);
    }
}

impl RoleExecutor {
    pub fn new(program: RoleProgram, member: Member, environment: &Environment) -> Self {
        let parameters = environment.config.parameters.clone();
        let triggers = triggers::create_triggers(&program);
        let mut executor = Self {
            is_started: false,
            version: environment.version,
            recovery: Default::default(),
            services: Services::new(member, program.role.info.id),
            automatic_indices: Vec::new(),
            triggers,
            role: RoleFields {
                state: RoleInstance::new((program.create)(&parameters), environment.is_checked()),
                program,
                parameters,
                build_version: environment.config.membership.build_version,
            },
            frames: Frames::default(),
            durable: DurableExecution::default(),
            log: RoleLog::default(),
            settings: environment.settings,
            is_running: false,
            has_stepped: false,
            has_scoped_calls: false,
            tasks: VecDeque::new(),
            decoded: Default::default(),
        };
        executor.select_triggers();
        executor
    }

    pub fn get_program(&self) -> &RoleProgram {
        &self.role.program
    }

    pub fn split_storage(&mut self) -> (&mut Storage, AllFields<'_>) {
        let fields = AllFields {
            role: &mut self.role,
            durable: &mut self.durable,
            channels: &mut self.services.channels,
        };
        (&mut self.log.storage, fields)
    }

    /// Brings `has_changes` up to date.
    pub fn note_changes(&mut self) {
        if std::mem::take(&mut self.has_stepped) && !self.log.has_changes {
            self.log.has_changes = self.split_storage().1.has_changes();
        }
    }

    /// Returns the role to its state on an empty disk. It is not running.
    pub fn reset_storage(&mut self) {
        self.split_storage().1.reset_fields();
        self.split_storage().1.set_version(ClusterVersion::INITIAL);
        self.log.storage.measured_migration_time =
            std::mem::take(&mut self.log.storage).measured_migration_time;
        self.log.has_changes = false;
    }

    pub fn apply_record(
        &mut self,
        record: &[u8],
        position: u64,
        offset: Option<u64>,
    ) -> io::Result<()> {
        let settings = self.settings;
        let (storage, mut fields) = self.split_storage();
        storage.apply_record(&mut fields, &settings, record, position, offset)
    }

    /// Fails if a durable field, a message or a variable has a timer, whose encoding omits its deadline,
    /// if a migration would never run, or if a mark is invalid.
    pub fn verify_types(&self) -> io::Result<()> {
        let schema = self.role.state.schema.as_ref();
        if let Some(cause) = schema.and_then(|schema| schema.find_skipped_migration()) {
            return Err(crate::codec::create_error(cause));
        }
        let build_version = self.role.build_version;
        let describe_mark = |part: &PartInfo| {
            (part.procedure.schema).find_invalid_mark(build_version, part.procedure.name)
        };
        if let Some(cause) = (schema.and_then(|schema| schema.find_invalid_mark(build_version)))
            .or_else(|| self.get_program().list_all_parts().find_map(describe_mark))
        {
            return Err(crate::codec::create_error(cause));
        }
        let mut parts = self.get_program().list_all_parts();
        let holder = (schema.and_then(|schema| schema.timer_field)).or_else(|| {
            Some(
                parts
                    .find(|part| part.procedure.schema.has_timer())?
                    .procedure
                    .name,
            )
        });
        holder.map_or(Ok(()), |name| {
            Err(crate::codec::create_error(format!(
                "a stored or sent type in `{name}` contains a `Timer` or `Timers`, which would lose its deadline; keep timers in volatile fields, and set them again in an `on start` procedure"
            )))
        })
    }

    /// Resumes the durable frames and runs the `on start` procedures. `services.nonce` is set.
    pub fn start(&mut self, step_context: &mut StepContext) -> io::Result<()> {
        (self.is_running, self.is_started) = (true, true);
        self.open_values(step_context)?;
        let start_time = step_context.environment.read_clock();
        let RoleFields {
            state,
            program,
            parameters,
            ..
        } = &mut self.role;
        self.log.has_changes |=
            (self.log.storage).open_fields(state, &|| (program.create)(parameters))?;
        let elapsed_time = step_context
            .environment
            .read_clock()
            .saturating_sub(start_time);
        self.log.storage.measured_migration_time =
            elapsed_time.max(self.log.storage.measured_migration_time);
        let volatile_fields = &step_context.environment.config.volatile_fields;
        if !volatile_fields.is_empty() {
            self.restore_defaults(|name| volatile_fields.iter().any(|listed| listed == name));
        }
        self.begin_undo_log(step_context.environment.is_checked());
        // The checker stores no version, and runs only one.
        let environment = &mut *step_context.environment;
        let stored_version = match environment.is_checked() && !self.log.storage.is_empty() {
            true => environment.version,
            false => self.role.state.version,
        };
        environment.version = environment.version.join(stored_version);
        self.recovery = self.services.recovery.unwrap_or_default();
        self.adopt_version(step_context);
        self.durable
            .uptime
            .start(step_context.environment.read_clock());
        let outdated_slots = self.load_stored_frames(step_context)?;
        (self.services.channels).verify_versions(self.get_program())?;
        self.services.channels.restore_stragglers(&self.settings);
        self.verify_stored_instances(step_context)?;
        outdated_slots
            .into_iter()
            .for_each(|slot| self.store_frame(step_context, slot));
        // The conditions may read volatile fields that the `on start` procedures rebuild.
        let mut slots = Vec::from_iter(self.frames.slots.iter().map(|(slot, _)| slot));
        slots.sort_by_key(|&slot| self.frames.slots[slot].wait_sequence);
        let handles = Vec::from_iter(slots.iter().map(|&slot| self.frames.get_handle(slot)));
        let reserved_ticket = self.services.waiters.last_ticket;
        self.services.waiters.last_ticket += handles.len() as u64;
        self.start_triggers(step_context, |procedure| !procedure.is_upgrade);
        self.start_upgrades(step_context, stored_version);
        self.watch_recovered_frames(step_context, &handles, reserved_ticket);
        Ok(())
    }

    /// Orders the waits of `handles` before those that `on start` has begun. Each takes at most one
    /// of the tickets that were skipped after `reserved_ticket`.
    fn watch_recovered_frames(
        &mut self,
        step_context: &mut StepContext,
        handles: &[Handle],
        reserved_ticket: u64,
    ) {
        let waiters = &mut self.services.waiters;
        let last_ticket = std::mem::replace(&mut waiters.last_ticket, reserved_ticket);
        let later_slots = std::mem::take(&mut waiters.ready);
        for &handle in handles {
            if let Some(slot) = self.frames.resolve_handle(handle)
                && self.register_condition(step_context, slot)
            {
                let (entry, waiters) = (&mut self.frames.slots[slot], &mut self.services.waiters);
                waiters.ready.push_back(slot);
                // The wait keeps this position if an older one makes its condition false again.
                if entry.wait == crate::Wait::Condition {
                    entry.registration = waiters.add_polled(slot);
                }
            }
        }
        let waiters = &mut self.services.waiters;
        waiters.last_ticket = last_ticket;
        // The checker does not run the queue.
        if !step_context.environment.is_checked() {
            waiters.recovered_count = waiters.ready.len();
        }
        waiters.ready.extend(later_slots);
    }

    /// Drops everything volatile, and refuses the requests that were not answered.
    pub fn stop(&mut self) {
        (self.is_running, self.is_started) = (false, false);
        self.log.storage.cancel_forced_checkpoint();
        self.refuse_held_requests();
        self.clear_volatile_state();
        self.reset_volatile_fields();
    }

    fn clear_volatile_state(&mut self) {
        self.frames.clear();
        self.durable.collector.clear_volatile_state();
        self.services.clear_volatile_state();
        self.triggers.iter_mut().for_each(triggers::Trigger::reset);
        self.tasks.clear();
        self.log.held = Default::default();
    }

    /// Sets the fields that satisfy `is_selected` to their initial values.
    fn restore_defaults(&mut self, is_selected: impl Fn(&str) -> bool) {
        let mut defaults = Vec::new();
        self.role.create_state().visit_fields(&mut |name, field| {
            if is_selected(name) {
                field.into_value().encode_value(&mut defaults);
            }
        });
        let mut input = defaults.as_slice();
        self.role.state.visit_fields(&mut |name, field| {
            if is_selected(name) {
                field
                    .into_value()
                    .decode_value(&mut input)
                    .expect("a field decodes its own encoding");
            }
        });
    }

    /// Like [`Self::restore_defaults`], for the volatile fields, whose initial values need no encoding.
    fn reset_volatile_fields(&mut self) {
        let mut initial_state = self.role.create_state();
        self.role.state.visit_fields(&mut |name, field| {
            if let Field::Volatile(value) = field {
                initial_state.visit_fields(&mut |initial_name, initial| {
                    assert!(initial_name != name || value.swap_value(initial.into_value()));
                });
            }
        });
    }

    /// Whether the durable frames or the unacknowledged messages have changes that no record holds.
    pub fn has_instance_changes(&self) -> bool {
        self.durable.stored_frames.has_changes()
            || self.services.channels.has_unacknowledged_changes()
            || self.durable.suspended.shared.encodes_each_step.get()
                && self.log.storage.has_staged_changes()
    }

    /// Whether a durable instance runs here or has an unacknowledged message, or would after a restart.
    /// Tombstones do not count.
    pub fn has_durable_work(&self) -> bool {
        let mut entries = self.frames.slots.iter();
        self.is_running
            && (self.services.channels.has_unacknowledged()
                || self.has_instance_changes()
                || self.log.held.has_instance_changes()
                || !self.durable.stored_frames.is_empty()
                    && entries.any(|(_, entry)| entry.id.is_durable() && !entry.is_tombstone()))
    }
}
