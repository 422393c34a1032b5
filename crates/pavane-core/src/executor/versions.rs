//! Moves a role to a later cluster version. Its running instances keep theirs.

use super::{RoleExecutor, StepContext};
use crate::storage::DurableFields;
use crate::{ClusterVersion, PartId, PartInfo, TriggerKind, encode};

impl RoleExecutor {
    /// Makes new instances and records use the version of the node.
    pub(super) fn adopt_version(&mut self, step_context: &StepContext) {
        self.version = step_context.environment.version;
        self.select_triggers();
        // The checker runs one version.
        if !step_context.environment.is_checked() {
            let (settings, version) = (self.settings, self.version);
            let (storage, mut fields) = self.split_storage();
            if fields.get_version() != version {
                self.log.has_changes |= storage.change_version(&mut fields, &settings, version);
            }
        }
    }

    /// Moves the running role to the version of the node, and starts the procedures that this adds.
    #[cold]
    pub fn enable_version(&mut self, step_context: &mut StepContext) {
        if !self.is_started {
            return;
        }
        let previous_version = self.version;
        self.adopt_version(step_context);
        self.services.recovery = Some(self.recovery);
        self.start_triggers(step_context, |procedure| {
            !procedure.is_upgrade && !procedure.exists_in(previous_version)
        });
        self.start_upgrades(step_context, previous_version);
        self.services.recovery = None;
    }

    /// Starts the `on upgrade` procedures of the versions after `previous_version`, the earliest first.
    pub(super) fn start_upgrades(
        &mut self,
        step_context: &mut StepContext,
        previous_version: ClusterVersion,
    ) {
        let mut upgrades = Vec::new();
        for (index, trigger) in self.triggers.iter().enumerate() {
            let procedure = trigger.part.procedure;
            if trigger.is_available
                && matches!(trigger.info.kind, TriggerKind::Start)
                && procedure.is_upgrade
                && !procedure.exists_in(previous_version)
            {
                upgrades.push((procedure.declared_versions.first, index));
            }
        }
        upgrades.sort_unstable();
        for (_, index) in upgrades {
            self.fire_trigger(step_context, index, &[]);
        }
    }

    /// Returns the slot of the keyed instance with `key`, which any variant of `part` may have started.
    pub(super) fn find_keyed_instance(&self, part: &PartInfo, key: &[u8]) -> Option<usize> {
        let slot = self.frames.find_keyed_slot(key);
        if slot.is_some() || part.procedure.versions == part.procedure.declared_versions {
            return slot;
        }
        let parts = self.get_program().list_all_parts();
        let mut variants = parts.filter(|other| other.is_variant_of(part));
        variants.find_map(|variant| {
            let key = [&encode(&variant.id), &key[size_of::<PartId>()..]].concat();
            self.frames.find_keyed_slot(&key)
        })
    }
}
