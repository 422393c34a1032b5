//! The statements and fields of one version of a build, with their source lines.
//!
//! Fingerprints decide whether two builds can run together. If they cannot, this says which edit needs a mark.

use std::collections::{BTreeMap, BTreeSet};

use pavane_core::{ClusterVersion, FieldSource, NodeKind, SiteKind, System};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Statement {
    line: u32,
    /// 0 if no fingerprint covers its code.
    hash: u16,
    text: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Procedure {
    file: String,
    line: u32,
    fingerprint: u64,
    statements: Vec<Statement>,
    fields: Vec<FieldSource>,
}

/// What a node's executable prints for `--describe-source`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SourceDescription {
    /// The described version.
    version: ClusterVersion,
    procedures: BTreeMap<String, Procedure>,
    stored_fields: Vec<FieldSource>,
}

/// Returns what is left of `old` and `new` without their common prefix and suffix.
fn trim_common<'a, T>(
    mut old: &'a [T],
    mut new: &'a [T],
    is_same: impl Fn(&T, &T) -> bool,
) -> (&'a [T], &'a [T]) {
    while let ([first, old_rest @ ..], [other, new_rest @ ..]) = (old, new)
        && is_same(first, other)
    {
        (old, new) = (old_rest, new_rest);
    }
    while let ([old_rest @ .., last], [new_rest @ .., other]) = (old, new)
        && is_same(last, other)
    {
        (old, new) = (old_rest, new_rest);
    }
    (old, new)
}

/// Describes the first statement in which `new` differs from `old`. `number` is the argument of its mark.
fn describe_statement_edit(old: &Procedure, new: &Procedure, number: u16) -> String {
    // An added name changes the hashes of later statements, and a text may be abbreviated. A log line has no hash.
    type Comparison = (bool, fn(&&Statement, &&Statement) -> bool);
    let comparisons: [Comparison; 3] = [
        (false, |left, right| {
            left.hash == right.hash || left.text == right.text
        }),
        (false, |left, right| left.hash == right.hash),
        (true, |left, right| left.text == right.text),
    ];
    for (has_unhashed, is_same) in comparisons {
        let [old_statements, new_statements] = [old, new].map(|procedure| {
            Vec::from_iter(
                (procedure.statements.iter())
                    .filter(|statement| has_unhashed || statement.hash != 0),
            )
        });
        let (removed, added) = trim_common(&old_statements, &new_statements, is_same);
        let is_kept = |statement: &&&Statement| added.iter().any(|other| is_same(statement, other));
        let lost = removed.iter().find(|statement| !is_kept(statement));
        let is_new =
            |statement: &&&Statement| !removed.iter().any(|other| is_same(statement, other));
        let file = &new.file;
        return match (lost, added.iter().find(is_new), added.first()) {
            (None, Some(Statement { line, text, .. }), _) => {
                format!("{file}:{line}: `{text}` is new; put `#[since({number})]` before it")
            }
            (Some(Statement { line, text, .. }), None, _) => format!(
                "{}:{line} of the running build: `{text}` is removed; restore it with `#[until({number})]`",
                old.file
            ),
            (Some(_), Some(Statement { line, text, .. }), _)
            | (None, None, Some(Statement { line, text, .. })) => format!(
                "{file}:{line}: `{text}` has changed or moved; restore the former statement with `#[until({number})]`, and put `#[since({number})]` before this one"
            ),
            (None, None, None) => continue,
        };
    }
    format!(
        "{}:{}: the header or the nesting of the statements has changed; restore the former statements with `#[until({number})]`, and put `#[since({number})]` before the new ones, or before a procedure with another name",
        new.file, new.line
    )
}

/// Describes the fields that differ, among those of the roles and types that both builds have.
fn list_field_edits(old: &[FieldSource], new: &[FieldSource], number: u16) -> Vec<String> {
    let list_fields = |fields: &[FieldSource], owner: &str| {
        Vec::from_iter(fields.iter().filter(|field| field.owner == owner).cloned())
    };
    let mut edits = Vec::new();
    for owner in BTreeSet::from_iter(new.iter().map(|field| &field.owner)) {
        let (old, new) = (list_fields(old, owner), list_fields(new, owner));
        for field in new.iter().filter(|_| !old.is_empty()) {
            let FieldSource { name, location, .. } = field;
            let mut namesakes = old.iter().filter(|other| other.name == *name).peekable();
            if namesakes.peek().is_none() {
                edits.push(format!("{location}: the field `{owner}.{name}` is new; put `#[since({number})]` before it"));
            } else if namesakes.all(|other| other.type_name != field.type_name) {
                edits.push(format!(
                    "{location}: the field `{owner}.{name}` has another type; restore it, and add one with another name and `#[since({number})]`"
                ));
            }
        }
        for FieldSource { name, location, .. } in &old {
            if new.iter().all(|field| field.name != *name) {
                edits.push(format!(
                    "{location} of the running build: the field `{owner}.{name}` is removed; restore it with `#[until({number})]`"
                ));
            }
        }
    }
    edits
}

impl SourceDescription {
    pub(crate) fn new(system: &System, kind: &NodeKind, version: ClusterVersion) -> Self {
        let variants =
            (system.list_all_procedures()).filter(|procedure| procedure.versions.contains(version));
        let procedures = variants.map(|procedure| {
            // The first site is the header.
            let sites =
                (procedure.sites.iter().skip(1)).filter(|site| site.kind == SiteKind::Statement);
            let statements = sites.map(|site| Statement {
                line: site.line,
                hash: site.hash,
                text: site.text.to_owned(),
            });
            let description = Procedure {
                file: procedure.file.to_owned(),
                line: procedure.sites.first().map_or(0, |site| site.line),
                fingerprint: procedure.fingerprint,
                statements: statements.collect(),
                fields: procedure.schema.list_fields(version),
            };
            (procedure.format_name(), description)
        });
        Self {
            version,
            procedures: procedures.collect(),
            stored_fields: kind.list_stored_fields(version),
        }
    }

    fn get_next_number(&self) -> u16 {
        self.version.protocol.saturating_add(1)
    }

    /// Describes the edits of the procedure `name` since the build `running`, each with the mark that it needs.
    pub fn list_procedure_edits(&self, running: &Self, name: &str) -> Vec<String> {
        let number = self.get_next_number();
        match (running.procedures.get(name), self.procedures.get(name)) {
            (None, None) => Vec::new(),
            (None, Some(Procedure { file, line, .. })) => {
                vec![format!(
                    "{file}:{line}: procedure `{name}` is new; put `#[since({number})]` before it"
                )]
            }
            (Some(Procedure { file, line, .. }), None) => vec![format!(
                "{file}:{line} of the running build: procedure `{name}` is removed; restore it with `#[until({number})]`"
            )],
            (Some(old), Some(new)) => {
                let mut edits = list_field_edits(&old.fields, &new.fields, number);
                if old.fingerprint != new.fingerprint {
                    edits.push(describe_statement_edit(old, new, number));
                } else if edits.is_empty() {
                    edits.push(format!(
                        "{}:{}: a type of `{name}` has other variants, or another order of fields; restore it, and use a second type in statements with `#[since({number})]`",
                        new.file, new.line
                    ));
                }
                edits
            }
        }
    }

    /// Like [`Self::list_procedure_edits`], for the durable fields.
    pub fn list_storage_edits(&self, running: &Self) -> Vec<String> {
        list_field_edits(
            &running.stored_fields,
            &self.stored_fields,
            self.get_next_number(),
        )
    }
}
