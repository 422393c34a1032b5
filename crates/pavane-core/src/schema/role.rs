//! The durable fields of a role and their migrations, and where a stored field goes in this build.

use super::graph::TypeGraph;
use super::{Conversion, SchemaHasher};
use crate::{Durable, NodeKind, Parameters, Role, RoleId, RoleState, encode};
use serde::{Deserialize, Serialize};
use std::{any::Any, collections::BTreeMap};

/// The encoded [`TypeGraph`] of each durable field of a role, by `Role.field`.
pub(crate) type StoredTypes = BTreeMap<String, Vec<u8>>;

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
    previous_name: Option<&'static str>,
    pub root: usize,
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
}

/// The types of a role's durable fields. Generated code fills it.
pub struct RoleSchema {
    pub(super) hasher: SchemaHasher,
    pub(crate) targets: Vec<Target>,
    pub(crate) types: StoredTypes,
}

impl RoleSchema {
    pub(crate) fn new(state: &dyn RoleState) -> Self {
        let mut schema = Self {
            hasher: SchemaHasher::for_storage(),
            targets: Vec::new(),
            types: StoredTypes::new(),
        };
        state.describe_fields(&mut schema);
        schema
    }

    /// Adds the field `name`, whose type `describe` adds.
    pub fn add_field(
        &mut self,
        name: &'static str,
        previous_name: Option<&'static str>,
        describe: fn(&mut SchemaHasher),
    ) {
        let root = self.hasher.collect_node(describe);
        self.types.insert(
            name.to_owned(),
            encode(&self.hasher.graph.extract_type(root, false)),
        );
        self.targets.push(Target {
            name,
            previous_name,
            root,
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
            create_value: || Box::new(T::default()),
            run: Box::new(run),
        });
        let root = self.hasher.collect_node(describe);
        self.targets.push(Target {
            name,
            previous_name: None,
            root,
            migration,
        });
    }

    /// Returns the types of data without a schema: those before every change that the build declares.
    pub(crate) fn list_original_types(&self) -> StoredTypes {
        let (migrations, fields): (Vec<_>, Vec<_>) = self
            .targets
            .iter()
            .partition(|target| target.migration.is_some());
        let mut types = StoredTypes::new();
        for target in migrations.into_iter().chain(fields) {
            let name = target.previous_name.unwrap_or(target.name).to_owned();
            types
                .entry(name)
                .or_insert_with(|| encode(&self.hasher.graph.extract_type(target.root, true)));
        }
        types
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
        let is_named = |target: &Target| {
            target.name == name
                || target.previous_name == Some(name) && !types.contains_key(target.name)
        };
        let candidates = self
            .targets
            .iter()
            .enumerate()
            .filter(|(_, target)| is_named(target));
        let plans = candidates.map(|(index, target)| {
            (
                index,
                Conversion::plan_field(&stored, &self.hasher.graph, target.root),
            )
        });
        // An equal type is the best match, and a field is a better one than a migration.
        let best = plans.min_by_key(|(index, plan)| {
            let is_changed = !plan.as_ref().is_ok_and(Conversion::is_identity);
            (
                plan.is_err(),
                is_changed,
                self.targets[*index].migration.is_some(),
            )
        });
        let (index, plan) = best.ok_or_else(|| Mismatch::Unknown(name.to_owned()))?;
        Ok((index, plan.map_err(create_error)?))
    }
}

/// The types of the durable fields of one build of a node kind.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorageDescription {
    /// By the name of the hosted role: whether it is replicated, and its fields.
    roles: BTreeMap<String, (bool, StoredTypes)>,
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
    /// The difference, and the remedy.
    pub message: String,
}

impl NodeKind {
    pub(super) fn list_schemas(&self) -> impl Iterator<Item = (&'static str, bool, RoleSchema)> {
        self.programs.iter().map(|program| {
            let schema = RoleSchema::new(&*(program.create)(&Parameters::default()));
            (program.role.info.name, program.role.is_replicated, schema)
        })
    }

    /// Returns the types that nodes of this kind store.
    pub fn describe_storage(&self) -> StorageDescription {
        let roles = self
            .list_schemas()
            .map(|(name, is_replicated, schema)| (name.to_owned(), (is_replicated, schema.types)));
        StorageDescription {
            roles: roles.collect(),
        }
    }

    /// Lists the fields of `other`, which another build described, that this build would refuse.
    pub fn list_storage_conflicts(&self, other: &StorageDescription) -> Vec<StorageConflict> {
        let (schemas, mut conflicts) = (Vec::from_iter(self.list_schemas()), Vec::new());
        for (role, &(is_replicated, ref types)) in &other.roles {
            let schema = schemas
                .iter()
                .find(|entry| (entry.0, entry.1) == (role.as_str(), is_replicated));
            for field in types.keys() {
                let mismatch = match schema {
                    Some((_, _, schema)) => schema.find_target(types, field).err(),
                    None => Some(Mismatch::Unknown(field.clone())),
                };
                conflicts.extend(mismatch.map(|mismatch| StorageConflict {
                    field: field.clone(),
                    is_replicated,
                    is_unknown: matches!(mismatch, Mismatch::Unknown(_)),
                    message: mismatch.to_string(),
                }));
            }
        }
        conflicts
    }
}
