//! Compares this build with an executable of 0.1.0 or 0.2.0, whose data has no schema or hash of code.
//!
//! That executable holds the text of its projection, and the names that each derived `Debug` prints in
//! the order of their declaration, unless the linker has merged some. See journal/legacy-builds.md.

use super::graph::{Kind, TypeGraph};
use crate::{NodeKind, ProcedureInfo, SiteKind, System};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// A stored type or a procedure that the previous executable does not show to be unchanged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LegacyDifference {
    /// The type or the procedure.
    pub subject: String,
    /// The crate of a type.
    pub crate_name: Option<String>,
    /// Whether the executable shows that it has changed.
    pub is_certain: bool,
}

impl TypeGraph {
    /// Lists the children of `index`, without the fields that are declared as added.
    fn list_original_children(&self, index: usize) -> impl Iterator<Item = usize> {
        let children = self.nodes[index].children.iter().copied();
        children.filter(|&child| self.nodes[child].code.encode_default.is_none())
    }

    /// Lists the original names of the variants and named fields of `index`.
    fn list_original_names(&self, index: usize) -> Vec<&str> {
        let mut names = Vec::new();
        for child in self.list_original_children(index) {
            let node = &self.nodes[child];
            let name = node.code.previous_name.unwrap_or(&node.name);
            names.extend(name.parse::<usize>().is_err().then_some(name));
            if node.kind == Kind::Variant {
                names.extend(self.list_original_names(child));
            }
        }
        names
    }

    /// Returns `None` if `text` confirms the type at `index`, and otherwise whether it refutes it.
    fn compare_type(&self, index: usize, is_renamed: bool, text: &str) -> Option<bool> {
        let node = &self.nodes[index];
        let prefix = match node.kind {
            Kind::Opaque => return Some(false),
            Kind::Struct if !is_renamed => node.name.as_str(),
            Kind::Struct | Kind::Enum => "",
            _ => return None,
        };
        let names = self.list_original_names(index);
        if names.len() < 2 || text.contains(&[prefix, &names.concat()].concat()) {
            return None;
        }
        let has_other_order = |(offset, _): (usize, _)| {
            let mut rest = &text[offset + prefix.len()..];
            let indices = std::iter::from_fn(|| {
                let matches = (0..names.len()).filter(|&index| rest.starts_with(names[index]));
                let index = matches.max_by_key(|&index| names[index].len())?;
                rest = &rest[names[index].len()..];
                Some(index)
            });
            BTreeSet::from_iter(indices.take(names.len())).len() == names.len()
        };
        Some(!prefix.is_empty() && text.match_indices(prefix).any(has_other_order))
    }

    fn compare_types(&self, mut pending: Vec<usize>, text: &str) -> Vec<LegacyDifference> {
        let (mut differences, mut visited) = (Vec::new(), BTreeSet::new());
        while let Some(current) = pending.pop() {
            let index = self.list_versions(current).last().unwrap_or(current);
            if !visited.insert(index) {
                continue;
            }
            pending.extend(self.list_original_children(index));
            let rust_name = self.nodes[index].code.rust_name;
            differences.extend(self.compare_type(index, index != current, text).map(
                |is_certain| LegacyDifference {
                    subject: format!("stored type `{rust_name}`"),
                    crate_name: rust_name.split_once("::").map(|pair| pair.0.to_owned()),
                    is_certain,
                },
            ));
        }
        differences
    }
}

/// Compares the statements of `procedure`, and the text of its parts in `projection_json`, with `text`.
fn compare_procedure(
    procedure: &ProcedureInfo,
    projection_json: &str,
    text: &str,
) -> Option<LegacyDifference> {
    let statements = procedure
        .sites
        .iter()
        .filter(|site| site.kind == SiteKind::Statement);
    let mut statements = statements.map(|site| site.text);
    let is_choice = |statement: &str| {
        ["if ", "match ", "while "]
            .iter()
            .any(|keyword| statement.starts_with(keyword))
    };
    let is_certain =
        (statements.clone()).any(|statement| is_choice(statement) && !text.contains(statement));
    let programs = projection_json.split(r#""program":""#).skip(1);
    let programs = programs.filter_map(|rest| rest.split(r#"\n"}"#).next());
    let prefix = format!("{} at ", procedure.name);
    let mut parts = (programs.flat_map(|program| program.split(r"\n\n")))
        .filter(|part| part.starts_with(&prefix));
    // The text of a long expression is abbreviated. An added procedure has no stored frame.
    let is_same = statements
        .all(|statement| !statement.contains("...") && text.contains(statement))
        && parts.all(|part| text.contains(part));
    (text.is_empty() || !is_same && text.contains(&prefix)).then(|| LegacyDifference {
        subject: format!("procedure `{}`", procedure.name),
        crate_name: None,
        is_certain,
    })
}

impl NodeKind {
    /// Lists what this kind stores and `executable`, a node of 0.1.0 or 0.2.0, may have stored differently.
    /// An empty one stands for a missing file.
    pub fn list_legacy_differences(
        &self,
        system: &System,
        executable: &[u8],
    ) -> Vec<LegacyDifference> {
        let (text, mut differences) = (String::from_utf8_lossy(executable), Vec::new());
        for (program, (_, _, schema)) in self
            .programs
            .iter()
            .zip(self.list_schemas(crate::ClusterVersion::INITIAL))
        {
            // The executable shows no type of a field, and a type of the same size would decode.
            for role in program.role.info.list_roles() {
                let names = schema.types.keys();
                let names = names.filter(|name| name.split('.').next() == Some(role.name));
                differences.extend(names.map(|name| LegacyDifference {
                    subject: format!("a type in the stored field `{name}`"),
                    crate_name: Some(role.declaration.get_crate_name().to_owned()),
                    is_certain: false,
                }));
            }
            let roots = schema.targets.iter().map(|target| target.root).collect();
            differences.extend(schema.hasher.graph.compare_types(roots, &text));
        }
        let is_triggered = |procedure| {
            (self.list_parts())
                .any(|part| std::ptr::eq(part.procedure, procedure) && part.trigger.is_some())
        };
        for protocol in system.list_protocols() {
            let has_durable = protocol
                .procedures
                .iter()
                .any(|procedure| procedure.is_durable);
            for &procedure in protocol.procedures {
                // The frames of a callee are stored with those of its durable caller.
                if procedure.is_durable || has_durable && !is_triggered(procedure) {
                    differences.extend(compare_procedure(
                        procedure,
                        protocol.projection_json,
                        &text,
                    ));
                }
            }
        }
        differences
    }
}
