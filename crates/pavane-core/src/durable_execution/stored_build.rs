//! Keeps a build from resuming the instances and messages of one that is not declared compatible.

use crate::codec::create_error;
use crate::executor::{RoleExecutor, StepContext};
use crate::{BuildIdentity, Cell, PartInfo, ProcedureInfo};
use std::collections::BTreeSet;
use std::io;

#[derive(Default)]
pub(crate) struct StoredBuild {
    /// The build that last stored or resumed a durable frame or message of the role.
    pub writer: Cell<BuildIdentity>,
    /// This build, from the start of the role until it becomes the `writer`.
    unrecorded: Option<BuildIdentity>,
}

pub(crate) fn refuse_procedure(procedure: &ProcedureInfo, cause: &str) -> io::Error {
    create_error(format!(
        "cannot resume a stored instance that runs procedure `{}`: {cause}; or start the previous build on all nodes, and stop it once none has `has_durable_work` in its status",
        procedure.format_name()
    ))
}

impl RoleExecutor {
    /// Notes that this build has run `part`, which may leave a durable frame or message.
    pub(crate) fn record_procedure(&mut self, part: &PartInfo) {
        // The checker runs one build.
        if self.role.state.schema.is_some() {
            if let Some(build) = self.durable.stored_build.unrecorded.take() {
                self.durable.stored_build.writer.set(build);
            }
            self.durable.stored_keys.record_procedure(part.procedure);
        }
    }

    /// Calls [`crate::Durable::open_value`] on each field, and on those that migrations will consume.
    pub(crate) fn open_values(&mut self, step_context: &StepContext) -> io::Result<()> {
        self.role.state.visit_durable(&mut |_, field| {
            field.run_deferred_work(crate::WorkerPool::default(), true);
            while field.has_deferred_work() {
                field.run_deferred_work(crate::WorkerPool::default(), true);
            }
        });
        // `open_fields` reports a schema error.
        if self.log.storage.get_schema_error().is_some() || self.role.state.schema.is_none() {
            return Ok(());
        }
        crate::durable::invalidate_delta_bases();
        let build = step_context.environment.config.membership.get_build();
        let mut first_error = None;
        let mut open_value = |name: &'static str, field: &mut dyn crate::Durable| {
            if let Err(cause) = field.open_value(build) {
                first_error
                    .get_or_insert(format!("cannot open the stored field `{name}`: {cause}"));
            }
            self.log.has_changes |= field.has_changes();
        };
        self.log.storage.visit_retired_fields(&mut open_value);
        self.role.state.visit_durable(&mut open_value);
        first_error.map_or(Ok(()), |message| Err(create_error(message)))
    }

    /// Fails if an incompatible build has stored a loaded frame or an unacknowledged message.
    pub(crate) fn verify_stored_instances(&mut self, step_context: &StepContext) -> io::Result<()> {
        if self.role.state.schema.is_none() {
            return Ok(());
        }
        let entries = self.frames.slots.iter().map(|(_, entry)| entry);
        let frame_parts = entries
            .filter(|entry| !entry.is_tombstone())
            .map(|entry| entry.part.id);
        let ids =
            BTreeSet::from_iter(frame_parts.chain(self.services.channels.list_addressed_parts()));
        let mut stored_parts = Vec::from_iter(self.get_program().list_all_parts());
        stored_parts.retain(|part| ids.iter().any(|id| id.has_same_procedure(part.id)));

        // No declaration helps if a key type has changed, so that error takes precedence.
        let converted_keys = self.convert_keys()?;
        let build = step_context.environment.config.membership.get_build();
        let writer = &*self.durable.stored_build.writer;
        if let Some(part) = stored_parts.first()
            && !build.is_compatible(writer)
        {
            let cause = format!(
                "it is of build {}, and this is build {}; if stored values keep their meaning, {}",
                writer.id,
                build.id,
                build.describe_declaration(writer)
            );
            return Err(refuse_procedure(part.procedure, &cause));
        }
        self.durable.stored_build.unrecorded = Some(build.clone());
        for part in stored_parts {
            self.record_procedure(part);
            self.has_stepped = true;
        }
        for (slot, key) in converted_keys {
            self.frames.replace_key(slot, key);
            self.store_frame(step_context, slot);
        }
        Ok(())
    }
}
