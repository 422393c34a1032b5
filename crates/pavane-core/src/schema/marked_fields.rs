//! How a version stores the durable fields that have marks, or whose types have.

use super::{RoleSchema, SchemaHash, SchemaHasher};
use crate::version::Marks;
use crate::{ClusterVersion, NodeKind, System, encode};

/// The containers that drop the fields of later versions from their values.
const RESTRICTING_CONTAINERS: [&str; 3] = ["Cell", "Table", "Sequence"];

/// How a durable field differs from one without marks, in the version of its role.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Restriction {
    /// It is not stored, and has the value with this encoding at the start of each step.
    Absent(Vec<u8>),
    /// It is stored without some fields of its type, which have their defaults at the start of each step.
    FewerFields,
}

impl RoleSchema {
    pub(crate) fn get_marks(&self) -> &Marks {
        &self.hasher.marks
    }

    /// Encodes the type of the field at `index` in `targets`, or with `is_key` only its first argument.
    fn encode_target_type(&self, index: usize, is_key: bool) -> Vec<u8> {
        let (graph, root) = (&self.hasher.graph, self.targets[index].root);
        let root = if is_key {
            graph.nodes[root].children[0]
        } else {
            root
        };
        encode(&graph.extract_type(root, false))
    }

    /// Notes the stored fields whose types have more fields in `latest`, the schema of the latest version.
    pub(super) fn compare_with_latest(&mut self, latest: &Self) {
        self.hasher.marks.add_marks(latest.get_marks());
        self.hasher.has_ending_field |= latest.hasher.has_ending_field;
        for (index, target) in self.targets.iter().enumerate() {
            let differs = |is_key| {
                self.encode_target_type(index, is_key) != latest.encode_target_type(index, is_key)
            };
            if target.migration.is_some()
                || !self.types.contains_key(target.name)
                || !differs(false)
            {
                continue;
            }
            let container = self.hasher.graph.nodes[target.root].name.as_str();
            if !RESTRICTING_CONTAINERS.contains(&container) || container == "Table" && differs(true)
            {
                self.unrestricted_field.get_or_insert(target.name);
            }
            self.restrictions
                .insert(target.name, Restriction::FewerFields);
        }
    }

    /// Describes a mark that the storage cannot follow, in a build that supports `build_version`.
    pub(crate) fn find_invalid_mark(&self, build_version: ClusterVersion) -> Option<String> {
        if let Some(name) = self.unrestricted_field {
            return Some(format!(
                "the type of `{name}` has a field with `#[since]`, which only the values of a `Cell`, `Table` or `Sequence` can have; add a durable field with that mark instead"
            ));
        }
        if self.hasher.has_ending_field {
            return Some("the type of a durable field has a field with `#[until]`, whose stored values nothing would discard; copy the data to a durable field of a type without it, and mark the former durable field".to_owned());
        }
        (self.hasher.describe_encoded_marks())
            .or_else(|| describe_later_mark(self.get_marks(), build_version, "a durable field"))
    }
}

impl SchemaHasher {
    fn describe_encoded_marks(&self) -> Option<String> {
        Some(format!(
            "`{}` has a field with a mark, and is inside an `EncodedList`, which holds the encoding of the latest version; send the field beside the list",
            self.graph.find_encoded_marks()?
        ))
    }
}

impl SchemaHash {
    /// Like [`RoleSchema::find_invalid_mark`], for the types of the procedure `name`.
    pub(crate) fn find_invalid_mark(
        &self,
        build_version: ClusterVersion,
        name: &str,
    ) -> Option<String> {
        let marks = Some(self.get_marks()).filter(|marks| !marks.is_empty())?;
        let mut versions = marks.list_versions().into_iter();
        (versions.find_map(|version| self.describe_version(version).describe_encoded_marks()))
            .or_else(|| describe_later_mark(marks, build_version, &format!("`{name}`")))
    }
}

/// Describes a mark in a type of `holder` that takes effect after `build_version`.
fn describe_later_mark(
    marks: &Marks,
    build_version: ClusterVersion,
    holder: &str,
) -> Option<String> {
    let version = *marks.list_versions().last()?;
    (!build_version.includes(version)).then(|| {
        format!(
            "a mark in a type of {holder} names version {version}, but the build has version {build_version}; put `#[version({})]` before the `protocol` item",
            version.protocol
        )
    })
}

impl NodeKind {
    /// Describes a mark for which nodes of this kind would refuse to start, in a build of `system`.
    pub fn find_invalid_mark(&self, system: &System) -> Option<String> {
        let build_version = system.get_version();
        let mut schemas = self.list_schemas(ClusterVersion::INITIAL);
        let mut procedures = system.list_all_procedures();
        (schemas.find_map(|(_, _, schema)| schema.find_invalid_mark(build_version))).or_else(|| {
            procedures.find_map(|procedure| {
                procedure
                    .schema
                    .find_invalid_mark(build_version, procedure.name)
            })
        })
    }
}
