//! The fields that a role's version does not store, or stores with fewer fields of their types.

use super::{DurableFields, Storage};
use crate::ClusterVersion;
use crate::settings::Settings;

/// What a change of the version has added to the staged sections.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum StagedSchemas {
    #[default]
    None,
    /// A section with another version and the same types.
    Version,
    /// A section with other types, which a pass must follow.
    Types,
}

impl Storage {
    /// Makes the following changes use `version`. Returns whether a record must follow.
    pub fn change_version(
        &mut self,
        fields: &mut dyn DurableFields,
        settings: &Settings,
        version: ClusterVersion,
    ) -> bool {
        let has_records = !self.is_empty() || self.has_staged_changes();
        // The staged changes have the types of the previous version, which no record may have stated yet.
        if has_records && self.routes.is_outdated(fields) {
            let mut sections = Vec::new();
            self.routes.write_section(fields, settings, &mut sections);
            self.staged_sections.splice(..0, sections);
            self.staged_schemas = StagedSchemas::Types;
        }
        let previous_schema = fields.get_schema().cloned();
        fields.set_version(version);
        if has_records {
            let (old, new) = (previous_schema.as_ref(), fields.get_schema());
            let schemas = match old.map(|schema| &schema.types) == new.map(|schema| &schema.types) {
                true => StagedSchemas::Version,
                false => StagedSchemas::Types,
            };
            self.staged_schemas = self.staged_schemas.max(schemas);
            (self.routes).write_section(fields, settings, &mut self.staged_sections);
        }
        self.restart_undo_log(fields);
        has_records
    }
}
