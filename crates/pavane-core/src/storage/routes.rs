//! The schemas in a role's records, and the field or migration to which each stored field leads.

use super::{DurableFields, RoleInstance, Section, refuse_unknown_name};
use crate::codec::create_error;
use crate::durable::KeyCollision;
use crate::schema::{
    ConsumedTypes, Conversion, Decisions, Mismatch, RetiredValue, RoleSchema, StoredTypes,
};
use crate::settings::Settings;
use crate::{ClusterVersion, Durable, encode_into};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::{BTreeMap, BTreeSet};
use std::{fmt, io, rc::Rc};
use xxhash_rust::xxh3::xxh3_64;

/// The contents of [`Section::Schemas`].
#[derive(BorshSerialize)]
pub(super) struct SchemaSection {
    /// The types of the sections that follow.
    types: StoredTypes,
    /// The fields whose earlier contents a migration has consumed.
    migrated_names: Vec<String>,
    /// If the earlier records have no schema, a hash of the type as which each field was read.
    original_hashes: BTreeMap<String, u64>,
    /// The fields that the migrations of this or any earlier build consume.
    consumed_types: ConsumedTypes,
    /// For each field of the earlier records, the [`Decisions::hashes`] with which it was read.
    /// Records of version 3 have none.
    decision_hashes: Option<BTreeMap<String, BTreeSet<u64>>>,
    /// The cluster version of the sections that follow.
    #[borsh(skip)]
    cluster_version: ClusterVersion,
    /// Whether version 0.5.0 or earlier wrote it.
    #[borsh(skip)]
    is_legacy: bool,
    /// Whether its writer gave one schema to all types of one name.
    #[borsh(skip)]
    has_merged_namesakes: bool,
}

impl SchemaSection {
    /// Decodes a section of a record with the format `version`, and advances `input`.
    pub fn read(tag: Section, version: u8, input: &mut &[u8]) -> io::Result<Self> {
        let cluster_version = match tag {
            Section::VersionedSchemas => ClusterVersion::deserialize(input)?,
            _ => ClusterVersion::INITIAL,
        };
        let (types, migrated_names, original_hashes): (_, Vec<String>, _) =
            BorshDeserialize::deserialize(input)?;
        let (consumed_types, decision_hashes) = if version > 3 {
            BorshDeserialize::deserialize(input)?
        } else {
            let names = migrated_names.iter().cloned();
            (names.map(|name| (name, Vec::new())).collect(), None)
        };
        Ok(Self {
            cluster_version,
            types,
            migrated_names,
            original_hashes,
            consumed_types,
            decision_hashes,
            is_legacy: version < 5,
            has_merged_namesakes: version < 6,
        })
    }
}

struct Route {
    /// An index into [`RoleSchema::targets`].
    target: usize,
    conversion: Conversion,
    decisions: Decisions,
    /// The value so far, if the target is a migration.
    retired_value: Option<Box<dyn RetiredValue>>,
    /// Whether any data has been applied.
    is_used: bool,
}

/// How the records at the current position are read. The checker runs one build, and has no routes.
#[derive(Default)]
pub(super) struct Routes {
    schema: Option<Rc<RoleSchema>>,
    types: StoredTypes,
    /// Whether `types` are assumed, because no record had a schema yet.
    is_assumed: bool,
    /// Whether `types` are those of this build.
    is_current: bool,
    /// Whether this build cannot open one of `types`.
    has_mismatch: bool,
    /// Whether the fields hold data of any earlier record, or would but for `drop_unknown_fields`.
    has_data: bool,
    by_name: BTreeMap<Vec<u8>, Route>,
    migrated_names: Vec<String>,
    consumed_types: ConsumedTypes,
}

impl fmt::Debug for Routes {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_set().entries(self.types.keys()).finish()
    }
}

impl Routes {
    /// Returns the routes of `types`, and the first of them that this build cannot open.
    fn new(
        schema: Rc<RoleSchema>,
        types: StoredTypes,
        consumed_types: ConsumedTypes,
        settings: &Settings,
    ) -> (Self, Option<String>) {
        let (mut routes, mut error) = (Self::default(), None);
        for name in types.keys() {
            match schema.find_target(&types, name) {
                Ok((target, conversion)) => {
                    let route = Route {
                        target,
                        decisions: schema.collect_decisions(name, target, &conversion),
                        conversion,
                        retired_value: None,
                        is_used: false,
                    };
                    routes.by_name.insert(name.clone().into(), route);
                }
                Err(Mismatch::Unknown(_)) if settings.drop_unknown_fields => {}
                Err(mismatch) => _ = error.get_or_insert_with(|| mismatch.to_string()),
            }
        }
        if let Some(name) = schema.list_consumed_fields(&types, &consumed_types).first() {
            error = Some(Mismatch::Consumed(name.to_string()).to_string());
        }
        routes.consumed_types = consumed_types;
        routes.is_current = types == schema.types;
        (routes.schema, routes.types, routes.has_mismatch) = (Some(schema), types, error.is_some());
        (routes, error)
    }

    /// Prepares for records without a schema, which versions 0.1.0 and 0.2.0 wrote.
    pub fn initialize_routes(&mut self, fields: &dyn DurableFields, settings: &Settings) {
        if self.schema.is_none()
            && let Some(schema) = fields.get_schema()
        {
            *self = Self::new(
                schema.clone(),
                schema.list_original_types(),
                ConsumedTypes::new(),
                settings,
            )
            .0;
            self.is_assumed = true;
        }
    }

    pub fn is_assumed(&self) -> bool {
        self.is_assumed
    }

    /// Whether a migration awaits the start of the role.
    pub fn has_retired_values(&self) -> bool {
        (self.by_name.values()).any(|route| route.retired_value.is_some())
    }

    /// Whether migrations have run whose changes no record holds yet.
    pub fn has_migrated(&self) -> bool {
        !self.migrated_names.is_empty()
    }

    pub fn has_mismatch(&self) -> bool {
        self.has_mismatch
    }

    /// Whether the values that were read depend on an attribute.
    pub fn has_declared_decisions(&self) -> bool {
        (self.by_name.values()).any(|route| route.is_used && route.decisions.is_declared)
    }

    /// Whether the data may need `legacy_types` or `legacy_enums`, until a record has stated this build's types.
    pub fn has_legacy_types(&self) -> bool {
        !self.is_current
            && (self.schema.as_ref()).is_some_and(|schema| schema.has_legacy_declarations())
    }

    /// Whether the next record must state the types of this build.
    pub fn is_outdated(&self, fields: &dyn DurableFields) -> bool {
        (self.is_assumed || !self.is_current) && fields.get_schema().is_some()
    }

    /// Appends a section with the types of this build.
    pub fn write_section(
        &mut self,
        fields: &dyn DurableFields,
        settings: &Settings,
        output: &mut Vec<u8>,
    ) {
        let Some(schema) = fields.get_schema() else {
            return;
        };
        let assumed_types = self.types.iter().filter(|_| self.is_assumed);
        let decision_hashes = self.types.keys().filter_map(|name| {
            let hashes = &self.by_name.get(name.as_bytes())?.decisions.hashes;
            (!hashes.is_empty()).then(|| (name.clone(), hashes.clone()))
        });
        let section = SchemaSection {
            types: schema.types.clone(),
            migrated_names: std::mem::take(&mut self.migrated_names),
            original_hashes: assumed_types
                .map(|(name, bytes)| (name.clone(), xxh3_64(bytes)))
                .collect(),
            consumed_types: &self.consumed_types | &schema.consumed_types,
            decision_hashes: Some(decision_hashes.collect()),
            cluster_version: fields.get_version(),
            is_legacy: false,
            has_merged_namesakes: false,
        };
        match section.cluster_version {
            ClusterVersion::INITIAL => encode_into(&(Section::Schemas, &section), output),
            version => encode_into(&(Section::VersionedSchemas, version, &section), output),
        }
        *self = Self::new(
            schema.clone(),
            section.types,
            section.consumed_types,
            settings,
        )
        .0;
    }

    /// Switches to the types of `section`. Returns whether its writer is known to have read the
    /// earlier records as this build has.
    ///
    /// # Errors
    /// Why the fields no longer follow the records.
    pub fn apply_section(
        &mut self,
        fields: &mut dyn DurableFields,
        settings: &Settings,
        section: SchemaSection,
    ) -> Result<bool, String> {
        let (version, build_version) = (section.cluster_version, fields.get_build_version());
        if self.schema.is_some() && !build_version.includes(version) {
            self.has_mismatch = true;
            return Err(format!(
                "the stored data has cluster version {version}, and this build has version {build_version}; a finalized upgrade cannot be rolled back"
            ));
        }
        fields.set_version(version);
        let Some(schema) = fields.get_schema().cloned() else {
            return Ok(true);
        };
        let (routes, error) = Self::new(
            schema.clone(),
            section.types,
            section.consumed_types,
            settings,
        );
        let mut previous = std::mem::replace(self, routes);
        error.map_or(Ok(()), Err)?;
        if section.has_merged_namesakes
            && let Err(mismatch) = schema.verify_namesakes(&self.types)
        {
            self.has_mismatch = true;
            return Err(mismatch.to_string());
        }
        if section.is_legacy {
            let result = schema.verify_legacy_enums(&self.types);
            self.has_mismatch = result.is_err();
            self.is_current &= !result.map_err(|mismatch| mismatch.to_string())?;
        }
        self.has_data = previous.has_data;
        let mut is_verified =
            !self.has_data || previous.types == self.types || section.decision_hashes.is_some();
        for (name, stored_type) in &previous.types {
            let create_difference = || {
                format!(
                    "another build has converted the oldest records of `{name}` differently; restore the `pavane` attributes of that build until it has completed a checkpoint"
                )
            };
            let written_hashes = (section.decision_hashes.as_ref())
                .map(|hashes| hashes.get(name).cloned().unwrap_or_default());
            // This build has dropped the field, but the writer may have renamed it.
            if self.has_data
                && !previous.by_name.contains_key(name.as_bytes())
                && !self.types.contains_key(name)
                && written_hashes
                    .as_ref()
                    .is_some_and(|hashes| !hashes.is_empty())
            {
                return Err(create_difference());
            }
            let Some(route) = previous
                .by_name
                .remove(name.as_bytes())
                .filter(|route| route.is_used)
            else {
                continue;
            };
            if previous.is_assumed
                && !(section.original_hashes.get(name)).is_some_and(|&hash| {
                    schema.is_same_original_type(self.types.get(name), hash, stored_type)
                })
            {
                return Err(format!(
                    "the oldest records of `{name}` have no schema, and its type has changed since; run the previous build until it has completed a checkpoint"
                ));
            }
            let is_migrated = section.migrated_names.contains(name);
            let target = &schema.targets[route.target];
            let next = (self.by_name.values_mut()).find(|next| next.target == route.target);
            let is_read_equally = match written_hashes {
                None => !route.decisions.is_reinterpreted,
                Some(hashes) if hashes == route.decisions.hashes => true,
                // A later build adds the decisions with which it reads the next records too.
                Some(hashes) => {
                    is_verified = false;
                    (next.as_ref()).is_none_or(|next| !next.decisions.hashes.is_empty())
                        && hashes.is_subset(&route.decisions.hashes)
                }
            };
            if !is_read_equally {
                return Err(create_difference());
            }
            match next {
                Some(next) if !is_migrated => {
                    (next.retired_value, next.is_used) = (route.retired_value, true)
                }
                None if !is_migrated && self.types.contains_key(name) => {
                    return Err(format!(
                        "the records of `{name}` have two types, which lead to different migrations; run the previous build until it has completed a checkpoint"
                    ));
                }
                _ if target.migration.is_none() => fields.reset_field(target.name),
                _ => {}
            }
        }
        Ok(is_verified)
    }

    /// Forgets the data so far, because a rebuild begins.
    pub fn reset_values(&mut self) {
        self.has_data = false;
        for route in self.by_name.values_mut() {
            (route.retired_value, route.is_used) = (None, false);
        }
    }

    pub fn visit_retired_fields(&mut self, visit: &mut dyn FnMut(&'static str, &mut dyn Durable)) {
        for route in self.by_name.values_mut() {
            if let (Some(schema), Some(value)) = (&self.schema, &mut route.retired_value) {
                visit(schema.targets[route.target].name, &mut **value);
            }
        }
    }

    pub fn visit_retired_values(&mut self, mut visit: impl FnMut(&mut dyn Durable)) {
        self.visit_retired_fields(&mut |_, value| visit(value));
    }

    /// Calls `apply` on the value to which the stored field `name` leads.
    pub fn apply_to_field(
        &mut self,
        fields: &mut dyn DurableFields,
        settings: &Settings,
        name: &[u8],
        apply: &dyn Fn(&mut dyn Durable, &Conversion) -> io::Result<()>,
    ) -> io::Result<()> {
        self.has_data = true;
        let (mut target_name, mut conversion, mut result) = (name, &Conversion::default(), None);
        if let (Some(route), Some(schema)) = (self.by_name.get_mut(name), &self.schema) {
            let target = &schema.targets[route.target];
            (target_name, conversion, route.is_used) =
                (target.name.as_bytes(), &route.conversion, true);
            if let Some(migration) = &target.migration {
                let value = route
                    .retired_value
                    .get_or_insert_with(migration.create_value);
                result = Some(apply(&mut **value, conversion));
            }
        }
        fields.visit_selected(
            super::Selection::Named(target_name),
            &mut |_, field_name, field| {
                if result.is_none() && field_name.as_bytes() == target_name {
                    result = Some(apply(field, conversion));
                }
            },
        );
        match result {
            Some(Err(error)) if KeyCollision::is_cause_of(&error) => {
                let field_name = name.escape_ascii().to_string();
                Err(io::Error::other(KeyCollision { field_name }))
            }
            Some(result) => result.map_err(|error| {
                create_error(format!(
                    "stored field `{}` does not match its type: {error}",
                    name.escape_ascii()
                ))
            }),
            None => refuse_unknown_name(name, settings),
        }
    }

    /// Passes the values of retired fields to their migrations, in the order of declaration.
    /// Returns whether there were any. It calls `prepare` before the first.
    pub fn run_migrations(
        &mut self,
        instance: &mut RoleInstance,
        prepare: impl FnOnce(&mut RoleInstance),
    ) -> bool {
        let mut prepare = Some(prepare);
        let targets = self.schema.iter().flat_map(|schema| &schema.targets);
        for (index, target) in targets.enumerate() {
            if let Some(migration) = &target.migration
                && let Some(route) = self.by_name.get_mut(target.name.as_bytes())
                && route.target == index
                && !self.migrated_names.iter().any(|name| name == target.name)
                // A stored schema shows that the field exists, even if no record has changed it.
                && let Some(value) = (route.retired_value.take()).or_else(|| (!self.is_assumed).then(migration.create_value))
            {
                if let Some(prepare) = prepare.take() {
                    prepare(instance);
                }
                let role = instance
                    .find_role(migration.role)
                    .expect("the role described the migration");
                (migration.run)(role, value);
                self.migrated_names.push(target.name.to_owned());
            }
        }
        self.has_migrated()
    }
}
