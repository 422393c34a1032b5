//! Where the fields of a build are defined, so that a deployment can name the one that lacks a mark.

use super::SchemaHash;
use super::graph::{Kind, TypeGraph};
use crate::{ClusterVersion, NodeKind};
use serde::{Deserialize, Serialize};

/// A durable field of a role, or a field of a type.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FieldSource {
    /// The role, the struct, or the variant as `Enum::Variant`.
    pub owner: String,
    /// The name of the field.
    pub name: String,
    /// Its type, with only the outermost arguments.
    pub type_name: String,
    /// `file:line`.
    pub location: String,
}

impl TypeGraph {
    fn list_fields(&self) -> Vec<FieldSource> {
        let mut fields = Vec::new();
        for definition in self.nodes.iter().filter(|node| node.is_definition()) {
            let children = definition.children.iter().map(|&index| &self.nodes[index]);
            let variants = children.filter(|node| node.kind == Kind::Variant);
            let owners =
                variants.map(|variant| (format!("{}::{}", definition.name, variant.name), variant));
            for (owner, node) in owners.chain([(definition.name.clone(), definition)]) {
                let children = node.children.iter().map(|&index| &self.nodes[index]);
                fields.extend(
                    children
                        .filter(|node| node.kind == Kind::Field)
                        .map(|field| FieldSource {
                            owner: owner.clone(),
                            name: field.name.clone(),
                            type_name: self.describe_type(field.children[0]),
                            location: format!("{}:{}", definition.code.file, field.code.line),
                        }),
                );
            }
        }
        fields
    }
}

impl SchemaHash {
    /// Lists the fields that the types have in `version`, at any depth.
    pub fn list_fields(&self, version: ClusterVersion) -> Vec<FieldSource> {
        self.describe_version(version).graph.list_fields()
    }
}

impl NodeKind {
    /// Lists the durable fields that `version` stores, and the fields of their types.
    pub fn list_stored_fields(&self, version: ClusterVersion) -> Vec<FieldSource> {
        let mut fields = Vec::new();
        for (_, _, schema) in self.list_schemas(version) {
            let graph = &schema.hasher.graph;
            for target in (schema.targets.iter())
                .filter(|target| target.is_stored && target.migration.is_none())
            {
                let (owner, name) = target.name.split_once('.').unwrap_or_default();
                fields.push(FieldSource {
                    owner: owner.to_owned(),
                    name: name.to_owned(),
                    type_name: graph.describe_type(target.root),
                    location: format!("{}:{}", target.location.0, target.location.1),
                });
            }
            fields.extend(graph.list_fields());
        }
        fields
    }
}
