//! The durable fields of a role and their migrations, and where a stored field goes in this build.

use super::formats::verify_format;
use super::graph::TypeGraph;
use super::versions::Decisions;
use super::{Conversion, Restriction, SchemaHasher};
use crate::durable::{discard_default_changes, is_custom_type};
use crate::{
    ClusterVersion, Durable, Field, NodeKind, Parameters, Role, RoleId, RoleState, VersionRange,
    encode,
};
use serde::{Deserialize, Serialize};
use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use xxhash_rust::xxh3::xxh3_64;

/// The encoded [`TypeGraph`] of each durable field of a role, by `Role.field`.
pub(crate) type StoredTypes = BTreeMap<String, Vec<u8>>;

/// The name and the encoded [`TypeGraph`] of each field that a migration of a role consumes.
pub(crate) type ConsumedTypes = BTreeSet<(String, Vec<u8>)>;

/// The value of a field that only an earlier build has.
pub(crate) trait RetiredValue: Durable + Any {}

impl<T: Durable + Any> RetiredValue for T {}

type MigrationFunction = Box<dyn Fn(&mut dyn Any, Box<dyn Any>)>;

pub(crate) struct Migration {
    pub role: RoleId,
    pub create_value: fn() -> Box<dyn RetiredValue>,
    /// Passes the value to the role.
    pub run: MigrationFunction,
}

/// A field of this build, or one of an earlier build with its migration.
pub(crate) struct Target {
    pub name: &'static str,
    pub previous_name: Option<&'static str>,
    pub root: usize,
    /// Whether the version of the schema has the field.
    pub is_stored: bool,
    /// The source file and line of a field of this build.
    pub location: (&'static str, u32),
    pub migration: Option<Migration>,
}

/// The reason for which this build cannot open a stored field.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Mismatch {
    #[error(
        "stored data belongs to `{0}`, which this build lacks; set the parameter `drop_unknown_fields` to discard it"
    )]
    Unknown(String),
    #[error("cannot open the stored field `{0}`: {1}")]
    Changed(String, String),
    #[error(
        "a migration has consumed the stored field `{0}`, which this build still has; run a build that has no such field or, if it is a new one, give it another name"
    )]
    Consumed(String),
    #[error("the running replicas cannot follow this build's conversion of `{0}`")]
    Converted(String),
    #[error(
        "version 0.6.0 or earlier may have logged changes of `{0}`, whose `apply_change` computes another value in this build; start a build with the earlier behaviour once, and edit it in a later deployment"
    )]
    EditedChanges(String),
    #[error("in role `{0}`, {1}")]
    SkippedMigration(String, String),
    #[error(
        "version 0.5.0 or earlier stored enums, such as those in `{field}`, without showing whether their tags are variant indices or discriminants. For each that had `#[borsh(crate = \"...\", use_discriminant = true)]`, in that order, restore that attribute and its discriminants. Name the others before the role: `#[pavane(legacy_enums({enums}))]`"
    )]
    UndeclaredEnums { field: String, enums: String },
}

/// The types of a role's durable fields in one version. Generated code fills it.
pub struct RoleSchema {
    pub(super) hasher: SchemaHasher,
    pub(crate) targets: Vec<Target>,
    pub(crate) types: StoredTypes,
    /// The first field of this build that contains a timer.
    pub(crate) timer_field: Option<&'static str>,
    pub(crate) consumed_types: ConsumedTypes,
    /// The arguments of the `legacy_enums` attributes.
    legacy_enums: BTreeSet<&'static str>,
    /// The fields without [`Durable::can_replay_legacy_changes`].
    edited_fields: Vec<&'static str>,
    pub(crate) restrictions: BTreeMap<&'static str, Restriction>,
    /// The first field that has [`Restriction::FewerFields`] and cannot follow it.
    pub(super) unrestricted_field: Option<&'static str>,
}

impl RoleSchema {
    /// `state` is the role on an empty disk.
    pub(crate) fn new(state: &mut dyn RoleState, version: ClusterVersion) -> Self {
        let mut schema = Self::describe_version(state, version);
        if !schema.get_marks().is_empty() {
            schema.compare_with_latest(&Self::describe_version(state, ClusterVersion::LATEST));
        }
        schema
    }

    fn describe_version(state: &mut dyn RoleState, version: ClusterVersion) -> Self {
        let mut schema = Self {
            hasher: SchemaHasher {
                version: Some(version),
                ..SchemaHasher::for_storage()
            },
            restrictions: BTreeMap::new(),
            unrestricted_field: None,
            targets: Vec::new(),
            types: StoredTypes::new(),
            timer_field: None,
            consumed_types: ConsumedTypes::new(),
            legacy_enums: BTreeSet::new(),
            edited_fields: Vec::new(),
        };
        state.describe_fields(&mut schema);
        state.visit_durable_fields(&mut |name, field| {
            let Field::Durable(field) = field else {
                return;
            };
            if let Some(index) = schema.find_field(name) {
                let bytes = schema.describe_value(schema.targets[index].root, field);
                schema.types.insert(name.to_owned(), bytes);
                (schema.edited_fields).extend((!field.can_replay_legacy_changes()).then_some(name));
            } else if schema.targets.iter().any(|target| target.name == name) {
                let mut encoding = Vec::new();
                discard_default_changes(field);
                field.encode_value(&mut encoding);
                schema
                    .restrictions
                    .insert(name, Restriction::Absent(encoding));
            }
        });
        schema
    }

    /// Adds the format of `default_value` to its container `root`, and returns the stored form of that type.
    fn describe_value(&mut self, root: usize, default_value: &mut dyn Durable) -> Vec<u8> {
        if is_custom_type(default_value) {
            discard_default_changes(default_value);
            self.hasher.graph.nodes[root].detail = default_value.describe_format();
        }
        encode(&self.hasher.graph.extract_type(root, false))
    }

    /// Adds the arguments of the role's `legacy_types` attribute.
    pub fn declare_legacy_types(&mut self, ids: &[u32]) {
        self.hasher.declare_legacy_types(ids);
    }

    /// Adds the arguments of the role's `legacy_enums` attribute.
    pub fn declare_legacy_enums(&mut self, names: &[&'static str]) {
        self.legacy_enums.extend(names);
    }

    pub(crate) fn has_legacy_declarations(&self) -> bool {
        !self.hasher.graph.legacy_ids.is_empty() || !self.legacy_enums.is_empty()
    }

    /// Fails if no attribute declares the tags of an enum in `types`, which version 0.5.0 or earlier stored.
    /// Fields that this build does not open are exempt. Returns whether `legacy_enums` was needed.
    pub(crate) fn verify_legacy_enums(&self, types: &StoredTypes) -> Result<bool, Mismatch> {
        let (mut first_field, mut undeclared, mut has_enum) = (None, BTreeSet::new(), false);
        for (field, bytes) in types {
            let (Ok(_), Ok(stored)) = (
                self.find_target(types, field),
                TypeGraph::decode_stored(bytes),
            ) else {
                continue;
            };
            for name in self.hasher.graph.list_ambiguous_enums(&stored) {
                has_enum = true;
                if !self.legacy_enums.contains(name) {
                    first_field.get_or_insert(field);
                    undeclared.insert(name.to_owned());
                }
            }
        }
        first_field.map_or(Ok(has_enum), |field| {
            Err(Mismatch::UndeclaredEnums {
                field: field.clone(),
                enums: Vec::from_iter(undeclared).join(", "),
            })
        })
    }

    /// Fails if a field of `types`, which a record up to version 5 holds, may have the layout of a namesake.
    pub(crate) fn verify_namesakes(&self, types: &StoredTypes) -> Result<(), Mismatch> {
        for (field, bytes) in types {
            if let Ok((index, _)) = self.find_target(types, field)
                && let Ok(stored) = TypeGraph::decode_stored(bytes)
                && let Some(cause) =
                    (self.hasher.graph).describe_namesakes(&stored, self.targets[index].root)
            {
                return Err(Mismatch::Changed(field.clone(), cause));
            }
        }
        Ok(())
    }

    /// Adds the field `name`, whose type `describe` adds.
    pub fn add_field(
        &mut self,
        name: &'static str,
        previous_name: Option<&'static str>,
        versions: VersionRange,
        location: (&'static str, u32),
        describe: fn(&mut SchemaHasher),
    ) {
        self.hasher.marks.add_range(versions);
        let is_stored = versions.contains(self.hasher.version.unwrap_or(ClusterVersion::LATEST));
        let root = self.hasher.collect_node(describe);
        let stored_type = self.hasher.graph.extract_type(root, false);
        self.timer_field = (self.timer_field).or(stored_type.has_timer().then_some(name));
        self.targets.push(Target {
            name,
            previous_name,
            root,
            is_stored,
            location,
            migration: None,
        });
    }

    /// Adds the field `name` of an earlier build, whose value `migrate` moves into the role.
    pub fn add_migration<R: Role, T: Durable + Default + Any>(
        &mut self,
        name: &'static str,
        describe: fn(&mut SchemaHasher),
        migrate: fn(&mut R, T),
    ) {
        let run = move |role: &mut dyn Any, value: Box<dyn Any>| {
            let value = value.downcast().expect("the migration created the value");
            migrate(
                role.downcast_mut()
                    .expect("the role has the migration's id"),
                *value,
            );
        };
        let migration = Some(Migration {
            role: R::INFO.id,
            create_value: || {
                let mut value = Box::new(T::default());
                discard_default_changes(&mut *value);
                value
            },
            run: Box::new(run),
        });
        let root = self.hasher.collect_node(describe);
        let stored_type = self.describe_value(root, &mut T::default());
        self.consumed_types.insert((name.to_owned(), stored_type));
        self.targets.push(Target {
            name,
            previous_name: None,
            root,
            is_stored: true,
            location: ("", 0),
            migration,
        });
    }

    /// Describes the first migration whose old type has the schema of a later version.
    pub(crate) fn find_skipped_migration(&self) -> Option<String> {
        let graph = &self.hasher.graph;
        let list_sources = |new| graph.list_versions(new).skip(1).map(move |old| (old, new));
        let mut pairs = Vec::from_iter((0..graph.nodes.len()).flat_map(list_sources));
        for old in self.targets.iter().filter(|old| old.migration.is_some()) {
            let successors = (self.targets.iter()).filter(|new| {
                new.root != old.root && new.previous_name.unwrap_or(new.name) == old.name
            });
            pairs.extend(successors.map(|new| (old.root, new.root)));
        }
        (pairs.into_iter()).find_map(|(old, new)| graph.describe_skipped_migration(old, new))
    }

    /// Returns whether a build that stored `written_type` has read records without a schema as
    /// `assumed_type`. `original_hash` is its hash of the type that it assumed.
    pub(crate) fn is_same_original_type(
        &self,
        written_type: Option<&Vec<u8>>,
        original_hash: u64,
        assumed_type: &[u8],
    ) -> bool {
        original_hash == xxh3_64(assumed_type)
            || written_type.is_some_and(|written_type| {
                (self.hasher.graph).is_same_original_type(written_type, original_hash, assumed_type)
            })
    }

    /// Returns the types of data without a schema: those before every change that the build declares.
    pub(crate) fn list_original_types(&self) -> StoredTypes {
        let mut targets = Vec::from_iter(self.targets.iter().filter(|target| target.is_stored));
        targets.sort_by_key(|target| (target.migration.is_none(), target.previous_name.is_none()));
        let mut types = StoredTypes::new();
        for target in targets {
            let name = target.previous_name.unwrap_or(target.name).to_owned();
            types
                .entry(name)
                .or_insert_with(|| encode(&self.hasher.graph.extract_type(target.root, true)));
        }
        types
    }

    /// Returns whether data of `types` has the previous name of `target`, and precedes its renaming.
    fn is_renaming_pending<'a>(&'a self, types: &StoredTypes, target: &'a Target) -> bool {
        // A stored field with the new name is an earlier one only if it is renamed too.
        let find_successor = |target: &&Target| {
            (self.targets.iter()).find(|next| next.previous_name == Some(target.name))
        };
        let mut chain =
            std::iter::successors(Some(target), find_successor).take(self.targets.len());
        (target.previous_name).is_some_and(|name| types.contains_key(name))
            && chain.any(|target| !types.contains_key(target.name))
    }

    /// Returns the index of the target that takes the field `name` of `types`, and its conversion.
    pub(crate) fn find_target(
        &self,
        types: &StoredTypes,
        name: &str,
    ) -> Result<(usize, Conversion), Mismatch> {
        let create_error = |difference| Mismatch::Changed(name.to_owned(), difference);
        let stored = TypeGraph::decode_stored(&types[name])
            .map_err(|error| create_error(error.to_string()))?;
        let list_targets = |is_selected: &dyn Fn(&Target) -> bool| {
            Vec::from_iter((0..self.targets.len()).filter(|&index| {
                self.targets[index].is_stored && is_selected(&self.targets[index])
            }))
        };
        let mut candidates = list_targets(&|target| {
            target.previous_name == Some(name) && self.is_renaming_pending(types, target)
        });
        match candidates.len() {
            0 => candidates.extend(self.find_field(name)),
            1 => {}
            _ => return Err(create_error("it has several successors".into())),
        }
        candidates.extend(list_targets(&|target| {
            target.name == name && target.migration.is_some()
        }));
        if candidates.is_empty() {
            return Err(Mismatch::Unknown(name.to_owned()));
        }
        let (index, conversion) =
            (self.select_target(&stored, &candidates)).map_err(create_error)?;
        let container = &self.hasher.graph.nodes[self.targets[index].root];
        verify_format(&stored.nodes[0], container, &self.hasher.graph.legacy_ids)
            .map_err(create_error)?;
        Ok((index, conversion))
    }

    /// Selects the first of `candidates` whose type equals `stored`, or else converts `stored` to the
    /// field of this build.
    fn select_target(
        &self,
        stored: &TypeGraph,
        candidates: &[usize],
    ) -> Result<(usize, Conversion), String> {
        let (graph, targets) = (&self.hasher.graph, &self.targets);
        let is_equal = |&&index: &&usize| graph.is_same_type(stored, 0, targets[index].root);
        if let Some(&index) = candidates.iter().find(is_equal) {
            return Ok((index, Conversion::default()));
        }
        let plan_conversion =
            |index: usize| Conversion::plan_field(stored, graph, targets[index].root);
        let (fields, migrations): (Vec<usize>, Vec<usize>) =
            (candidates.iter()).partition(|&&index| targets[index].migration.is_none());
        let current = (fields.first()).map(|&index| Ok((index, plan_conversion(index)?)));
        let sources = (migrations.into_iter())
            .map(|index| (targets[index].root, plan_conversion(index).err()));
        graph.reject_inexact_sources(stored, 0, current, sources.collect())
    }

    /// Returns the index in `targets` of this build's field `name`.
    fn find_field(&self, name: &str) -> Option<usize> {
        (self.targets.iter()).position(|target| {
            target.name == name && target.is_stored && target.migration.is_none()
        })
    }

    /// Returns the decisions by which the stored field `name` becomes the target at `index`.
    pub(crate) fn collect_decisions(
        &self,
        name: &str,
        index: usize,
        conversion: &Conversion,
    ) -> Decisions {
        let (mut decisions, target_name) =
            (conversion.collect_decisions(), self.targets[index].name);
        if target_name != name {
            decisions.merge(&Decisions::new(&target_name, true));
            decisions.is_reinterpreted |= self.find_field(name).is_some();
        }
        decisions
    }

    /// Lists the fields of this build that precede a migration which data of `types` has completed.
    /// The build would serve such a field without its value, and make the migration run again.
    pub(crate) fn list_consumed_fields<'a>(
        &self,
        types: &StoredTypes,
        consumed_types: &'a ConsumedTypes,
    ) -> BTreeSet<&'a str> {
        let is_outdated = |(name, bytes): &&(String, Vec<u8>)| {
            let Some(index) = self.find_field(name) else {
                return false;
            };
            let (field, graph) = (&self.targets[index], &self.hasher.graph);
            if !types.contains_key(name) {
                return !self.is_renaming_pending(types, field);
            }
            let is_converted_back = (self.find_target(types, name))
                .is_ok_and(|(target, conversion)| target == index && !conversion.is_identity());
            is_converted_back
                && TypeGraph::decode_stored(bytes)
                    .is_ok_and(|consumed| graph.is_same_type(&consumed, 0, field.root))
        };
        let consumed = consumed_types.iter().filter(is_outdated);
        consumed.map(|entry| entry.0.as_str()).collect()
    }
}

/// The types of the durable fields of one build of a node kind.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorageDescription {
    /// By the name of the hosted role: whether it is replicated, and its fields.
    roles: BTreeMap<String, (bool, StoredTypes)>,
    /// By the name of a hosted role with migrations: the fields that they consume.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    consumed_types: BTreeMap<String, ConsumedTypes>,
    /// Whether version 0.5.0 or earlier described it. Those versions do not say so themselves.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_legacy: bool,
    /// False if version 0.6.0 or earlier described it, whose records may hold the changes of a `Logged` value.
    #[serde(default)]
    logs_only_values: bool,
    /// The cluster version that stores these types.
    #[serde(default, skip_serializing_if = "ClusterVersion::is_initial")]
    pub version: ClusterVersion,
}

/// A field of another build that this build cannot open.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct StorageConflict {
    /// The field, as `Role.field`.
    pub field: String,
    /// Whether it belongs to a replicated role, whose entries reach the other replicas.
    pub is_replicated: bool,
    /// Whether this build lacks the field, so that `drop_unknown_fields` discards it.
    pub is_unknown: bool,
    /// Whether this build opens the field, but the other one cannot follow its entries afterwards.
    #[serde(default)]
    pub needs_stop: bool,
    /// The difference, and the remedy.
    pub message: String,
}

impl NodeKind {
    pub(crate) fn list_schemas(
        &self,
        version: ClusterVersion,
    ) -> impl Iterator<Item = (&'static str, bool, RoleSchema)> {
        self.programs.iter().map(move |program| {
            let schema = RoleSchema::new(&mut *(program.create)(&Parameters::default()), version);
            (program.role.info.name, program.role.is_replicated, schema)
        })
    }

    /// Returns the types that nodes of this kind store in the latest version.
    pub fn describe_storage(&self) -> StorageDescription {
        self.describe_version_storage(ClusterVersion::LATEST)
    }

    /// Like [`Self::describe_storage`], in `version`.
    pub fn describe_version_storage(&self, version: ClusterVersion) -> StorageDescription {
        let mut description = StorageDescription {
            version,
            logs_only_values: true,
            ..StorageDescription::default()
        };
        for (name, is_replicated, schema) in self.list_schemas(version) {
            (description.roles).insert(name.to_owned(), (is_replicated, schema.types));
            if !schema.consumed_types.is_empty() {
                (description.consumed_types).insert(name.to_owned(), schema.consumed_types);
            }
        }
        description
    }

    /// Lists the fields of `other`, which another build described, that this build would refuse, or take only after a stop.
    pub fn list_storage_conflicts(&self, other: &StorageDescription) -> Vec<StorageConflict> {
        let (schemas, mut conflicts) =
            (Vec::from_iter(self.list_schemas(other.version)), Vec::new());
        for (role, &(is_replicated, ref types)) in &other.roles {
            let schema = schemas
                .iter()
                .find(|entry| (entry.0, entry.1) == (role.as_str(), is_replicated));
            let mut add_conflict = |field: &str, mismatch: Mismatch| {
                conflicts.push(StorageConflict {
                    field: field.to_owned(),
                    is_replicated,
                    is_unknown: matches!(mismatch, Mismatch::Unknown(_)),
                    needs_stop: matches!(mismatch, Mismatch::Converted(_)),
                    message: mismatch.to_string(),
                })
            };
            for field in types.keys() {
                let mismatch = match schema {
                    Some((_, _, schema)) => match schema.find_target(types, field) {
                        Ok((index, _))
                            if !other.logs_only_values
                                && schema.edited_fields.contains(&schema.targets[index].name) =>
                        {
                            Some(Mismatch::EditedChanges(field.clone()))
                        }
                        // A replica drops a field that the leader has converted by other decisions than its own.
                        Ok((index, conversion)) => (is_replicated
                            && !schema
                                .collect_decisions(field, index, &conversion)
                                .hashes
                                .is_empty())
                        .then(|| Mismatch::Converted(field.clone())),
                        Err(mismatch) => Some(mismatch),
                    },
                    None => Some(Mismatch::Unknown(field.clone())),
                };
                if let Some(mismatch) = mismatch {
                    add_conflict(field, mismatch);
                }
            }
            if let Some((_, _, schema)) = schema.filter(|_| other.is_legacy)
                && let Err(mismatch) = schema.verify_legacy_enums(types)
            {
                add_conflict(role, mismatch);
            }
            if let Some(cause) = schema.and_then(|entry| entry.2.find_skipped_migration()) {
                add_conflict(role, Mismatch::SkippedMigration(role.clone(), cause));
            }
            if let Some(((_, _, schema), consumed)) = schema.zip(other.consumed_types.get(role)) {
                for field in schema.list_consumed_fields(types, consumed) {
                    add_conflict(field, Mismatch::Consumed(field.to_owned()));
                }
            }
        }
        conflicts
    }
}
