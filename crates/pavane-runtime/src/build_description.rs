//! What a node's executable tells `pavane cluster` about itself.

use std::collections::{BTreeMap, BTreeSet};

use pavane_core::{NodeKind, ProcedureInfo, StorageDescription, System};
use serde::{Deserialize, Serialize};

/// The properties of a build of one node kind that decide how it can be deployed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BuildDescription {
    /// The node kind.
    pub kind: String,
    /// The kinds of the protocol that are declared `#[scalable]`.
    pub scalable_kinds: BTreeSet<String>,
    /// Whether the kind has a replicated role.
    pub is_replicated: bool,
    /// Whether it has a durable field, or a part of a durable procedure.
    pub has_durable_state: bool,
    /// Whether it has an `on request` procedure.
    pub has_requests: bool,
    /// The types of its durable fields.
    pub storage: StorageDescription,
    /// The fingerprint of each procedure of the protocol, including its types.
    fingerprints: BTreeMap<String, u64>,
    /// The procedures of which the kind has a part, and whether such a part receives messages or is stored.
    hosted_procedures: BTreeMap<String, bool>,
}

fn format_name(procedure: &ProcedureInfo) -> String {
    format!("{}::{}", procedure.protocol, procedure.name)
}

impl BuildDescription {
    pub(crate) fn new(system: &System, kind: &NodeKind) -> Self {
        let protocols = system.list_protocols().into_iter();
        let fingerprints = protocols
            .flat_map(|protocol| protocol.procedures)
            .map(|procedure| {
                (
                    format_name(procedure),
                    procedure.fingerprint ^ procedure.schema.get(),
                )
            });
        let mut hosted_procedures = BTreeMap::<_, bool>::new();
        for part in kind.list_parts() {
            *hosted_procedures
                .entry(format_name(part.procedure))
                .or_default() |= part.procedure.is_durable || !part.points.is_empty();
        }
        let scalable_kinds = system.kinds.iter().filter(|kind| kind.is_scalable);
        let mut triggers = kind.list_parts().filter_map(|part| part.trigger);
        Self {
            kind: kind.name.to_owned(),
            scalable_kinds: scalable_kinds.map(|kind| kind.name.to_owned()).collect(),
            is_replicated: kind
                .programs
                .iter()
                .any(|program| program.role.is_replicated),
            has_durable_state: kind.has_durable_fields()
                || kind.list_parts().any(|part| part.procedure.is_durable),
            has_requests: triggers
                .any(|trigger| matches!(trigger.kind, pavane_core::TriggerKind::Request(_))),
            storage: kind.describe_storage(),
            fingerprints: fingerprints.collect(),
            hosted_procedures,
        }
    }

    /// Returns a hash of the description.
    pub fn compute_hash(&self) -> String {
        let json = serde_json::to_vec(self).expect("a description has only string keys");
        format!("{:016x}", xxhash_rust::xxh3::xxh3_64(&json))
    }

    /// Lists the procedures whose messages or stored frames one of the two builds refuses from the other.
    pub fn list_incompatible_procedures<'a>(&'a self, other: &'a Self) -> BTreeSet<&'a str> {
        self.list_refused_procedures(other)
            .chain(other.list_refused_procedures(self))
            .collect()
    }

    fn list_refused_procedures<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a str> {
        // If every procedure of `other` is unchanged in this build, none of them calls an added one.
        let mut other_fingerprints = other.fingerprints.iter();
        let is_extension =
            other_fingerprints.all(|(name, hash)| self.fingerprints.get(name) == Some(hash));
        let is_refused = move |name: &String| match other.fingerprints.get(name) {
            None => !is_extension,
            hash => {
                hash != self.fingerprints.get(name) && other.hosted_procedures.contains_key(name)
            }
        };
        (self.hosted_procedures.iter())
            .filter(move |&(name, &has_input)| has_input && is_refused(name))
            .map(|(name, _)| name.as_str())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each procedure is a name, a fingerprint, and whether it has messages.
    fn create_build(procedures: &[(&str, u64, bool)]) -> BuildDescription {
        BuildDescription {
            fingerprints: procedures
                .iter()
                .map(|entry| (entry.0.into(), entry.1))
                .collect(),
            hosted_procedures: procedures
                .iter()
                .map(|entry| (entry.0.into(), entry.2))
                .collect(),
            ..BuildDescription::new(&EMPTY_SYSTEM, &NodeKind::new("node"))
        }
    }

    const EMPTY_SYSTEM: System = System {
        protocol: pavane_core::ProtocolInfo {
            name: "Empty",
            declaration: pavane_core::Declaration::of::<()>(module_path!()),
            roles: &[],
            requests: &[],
            uses: &[],
            procedures: &[],
            projection_json: "",
        },
        kinds: &[],
    };

    #[test]
    fn only_a_change_that_reaches_other_nodes_is_incompatible() {
        let (write, read) = (("write", 1, true), ("read", 1, false));
        let old = create_build(&[write, read]);
        for (procedures, expected) in [
            (&[write, ("read", 2, false)][..], &[][..]),
            (&[write, read, ("added", 1, true)], &[]),
            (&[("write", 2, true), read], &["write"]),
            (
                &[write, ("read", 2, false), ("callee", 1, true)],
                &["callee"],
            ),
            (&[("renamed", 1, true), read], &["renamed", "write"]),
        ] {
            let new = create_build(procedures);
            assert_eq!(
                Vec::from_iter(old.list_incompatible_procedures(&new)),
                expected
            );
        }
    }
}
