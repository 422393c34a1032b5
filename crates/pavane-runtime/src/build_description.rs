//! What a node's executable tells `pavane cluster` about itself.

use std::collections::{BTreeMap, BTreeSet};

use pavane_core::{BuildIdentity, ClusterVersion, NodeKind, StorageDescription, System};
use serde::{Deserialize, Serialize};

/// The latest wire version of the release after 0.7.0.
const FIRST_ROLLING_WIRE_VERSION: u8 = 8;

/// The properties of a build of one node kind that decide how it can be deployed. Those that marks change
/// are of its latest version, unless [`Self::select_version`] has returned it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BuildDescription {
    /// The node kind.
    pub kind: String,
    /// The id of the build, and those that it declares compatible.
    #[serde(default)]
    pub identity: BuildIdentity,
    /// The latest version of the wire protocol that it speaks, or 0 for release 0.6.0 and earlier.
    #[serde(default, skip_serializing_if = "is_unknown_version")]
    wire_version: u8,
    /// The earliest version that it speaks.
    #[serde(default)]
    min_wire_version: u8,
    /// The latest cluster version that it supports.
    #[serde(default, skip_serializing_if = "ClusterVersion::is_initial")]
    pub version: ClusterVersion,
    /// Describes a mark with which its nodes would not start.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub invalid_mark: Option<String>,
    /// The kinds of the protocol that are declared `#[scalable]`.
    pub scalable_kinds: BTreeSet<String>,
    /// Whether this kind is declared `#[removable]`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_removable: bool,
    /// Whether the kind has a replicated role.
    pub is_replicated: bool,
    /// Whether it has a durable field, or a part of a procedure that can be durable.
    pub has_durable_state: bool,
    /// Whether it stores data that no other replica can supply. See [`NodeKind::has_unreplicated_data`].
    #[serde(default)]
    pub has_unreplicated_data: bool,
    /// Whether it has an `on request` procedure.
    pub has_requests: bool,
    /// The types of its durable fields.
    pub storage: StorageDescription,
    /// The fingerprint of each procedure of the protocol, including its types.
    fingerprints: BTreeMap<String, u64>,
    /// The procedures of which the kind has a part, and whether such a part is stored, or depends on another node's.
    hosted_procedures: BTreeMap<String, bool>,
    /// Those of them whose frames can be stored.
    #[serde(default)]
    pub durable_procedures: BTreeSet<String>,
    /// By callee, the hash of the key type of the keyed calls.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    key_types: BTreeMap<String, u64>,
    /// The `on upgrade` procedures that the kind starts.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub upgrade_procedures: BTreeSet<String>,
    /// If it has marks, the description of each version at which one takes effect, in ascending order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    variants: Vec<(ClusterVersion, Self)>,
}

fn is_unknown_version(version: &u8) -> bool {
    *version == 0
}

impl BuildDescription {
    /// Returns whether this build is of a release with cluster versions, which can run beside a later one.
    pub fn has_cluster_versions(&self) -> bool {
        self.wire_version >= FIRST_ROLLING_WIRE_VERSION
    }

    /// Returns whether the nodes of both builds can connect, and read each other's records until a finalization.
    pub fn has_common_formats(&self, other: &Self) -> bool {
        let speaks = |build: &Self, other: &Self| {
            build.has_cluster_versions() && build.wire_version >= other.min_wire_version
        };
        speaks(self, other) && speaks(other, self)
    }

    pub(crate) fn new(system: &System, kind: &NodeKind) -> Self {
        let versions =
            Some(kind.list_distinct_versions(system)).filter(|versions| versions.len() > 1);
        let describe = |version| Self::describe_version(system, kind, version);
        Self {
            invalid_mark: kind.find_invalid_mark(system),
            variants: versions
                .into_iter()
                .flatten()
                .map(|version| (version, describe(version)))
                .collect(),
            ..describe(system.get_version())
        }
    }

    /// Returns the description of the build while the cluster runs `version`.
    pub fn select_version(&self, version: ClusterVersion) -> Self {
        let variant = (self.variants.iter()).rfind(|variant| version.includes(variant.0));
        let mut description = variant.map_or(self, |variant| &variant.1).clone();
        description.storage.version = version;
        description
    }

    /// Returns whether any version has the procedure `name`, which may omit `Protocol::`.
    pub fn has_procedure(&self, name: &str) -> bool {
        let is_named = |listed: &String| {
            listed == name || listed.split_once("::").is_some_and(|pair| pair.1 == name)
        };
        self.fingerprints.keys().any(is_named)
            || self
                .variants
                .iter()
                .any(|variant| variant.1.has_procedure(name))
    }

    /// Returns whether the procedure `name` has one fingerprint in both descriptions.
    pub fn has_same_variant(&self, other: &Self, name: &str) -> bool {
        self.fingerprints.get(name) == other.fingerprints.get(name)
    }

    fn describe_version(system: &System, kind: &NodeKind, version: ClusterVersion) -> Self {
        let fingerprints = (system.list_all_procedures())
            .filter(|procedure| procedure.versions.contains(version))
            .map(|procedure| (procedure.format_name(), procedure.get_hash(version)));
        let all_parts = Vec::from_iter(
            kind.programs
                .iter()
                .flat_map(|program| program.list_all_parts()),
        );
        let mut hosted_procedures = BTreeMap::<_, bool>::new();
        let mut durable_procedures = system.list_durable_procedures();
        let has_durable_parts = (all_parts.iter())
            .any(|part| durable_procedures.contains(&part.procedure.format_name()));
        let parts = (all_parts.iter()).filter(|part| part.procedure.versions.contains(version));
        for part in parts.clone() {
            let name = part.procedure.format_name();
            let is_shared = part.procedure.has_several_names || !part.points.is_empty();
            let is_stored = durable_procedures.contains(&name);
            *hosted_procedures.entry(name).or_default() |= is_stored || is_shared;
        }
        durable_procedures.retain(|name| hosted_procedures.contains_key(name));
        let scalable_kinds = system.kinds.iter().filter(|kind| kind.is_scalable);
        let mut triggers = all_parts.iter().filter_map(|part| part.trigger);
        let upgrade_parts =
            parts.filter(|part| part.procedure.is_upgrade && part.trigger.is_some());
        Self {
            kind: kind.name.to_owned(),
            identity: system.get_build(),
            wire_version: crate::wire::WireVersions::SUPPORTED.max,
            min_wire_version: crate::wire::WireVersions::SUPPORTED.min,
            scalable_kinds: scalable_kinds.map(|kind| kind.name.to_owned()).collect(),
            is_removable: (system.kinds.iter())
                .any(|info| info.name == kind.name && info.is_removable),
            is_replicated: kind
                .programs
                .iter()
                .any(|program| program.role.is_replicated),
            has_durable_state: kind.has_durable_fields() || has_durable_parts,
            has_unreplicated_data: kind.has_unreplicated_data(system),
            has_requests: triggers.any(|trigger| {
                matches!(trigger.kind, pavane_core::TriggerKind::Request(info)
                    if !pavane_core::BackupProcedure::is_reserved_name(info.name))
            }),
            storage: kind.describe_version_storage(version),
            version: system.get_version(),
            invalid_mark: None,
            upgrade_procedures: upgrade_parts
                .map(|part| part.procedure.format_name())
                .collect(),
            variants: Vec::new(),
            fingerprints: fingerprints.collect(),
            hosted_procedures,
            durable_procedures,
            key_types: kind
                .list_key_types()
                .map(|ty| (ty.callee.to_owned(), ty.get_hash()))
                .collect(),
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
            .chain(self.key_types.iter().filter_map(|(name, hash)| {
                (other.key_types.get(name)? != hash).then_some(name.as_str())
            }))
            .collect()
    }

    /// Lists the procedures whose frames a node of this build may have stored, and that its replacement
    /// with the build `successor` lacks.
    pub fn list_removed_procedures<'a>(
        &'a self,
        successor: &'a Self,
    ) -> impl Iterator<Item = &'a str> {
        (self.durable_procedures.iter())
            .filter(|name| {
                self.kind == successor.kind && !successor.hosted_procedures.contains_key(*name)
            })
            .map(String::as_str)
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
            version: 1,
            procedures: &[],
            earlier_procedures: &[],
            projection_json: "",
        },
        kinds: &[],
        build: None,
    };

    /// Defines one build of a protocol in which a stateless kind has only a callee's frames.
    macro_rules! define_build {
        ($name:ident, $limit:literal, $($items:tt)*) => {
            mod $name {
                use pavane::prelude::*;

                choreography! {
                    protocol Jobs;
                    role Worker {}
                    node worker { Worker }

                    procedure back_off(count: u32) at worker: Worker {
                        if worker.(count < $limit) {
                            sleep worker.(Duration::from_secs(1));
                        }
                    }

                    procedure attempt() at worker: Worker {
                        call back_off(1) at worker;
                    }

                    $($items)*
                }
            }
        };
    }

    define_build!(volatile, 10, on request run() at worker: Worker { call attempt() at worker; });
    define_build!(edited_volatile, 20, on request run() at worker: Worker { call attempt() at worker; });
    define_build!(durable, 10, durable on request run() at worker: Worker { call attempt() at worker; });
    define_build!(edited_durable, 20, durable on request run() at worker: Worker { call attempt() at worker; });
    define_build!(keyed, 10, on request run() at worker: Worker { call attempt() at worker key (1_u8); });
    define_build!(extended, 10,
        on request run() at worker: Worker { call attempt() at worker; }
        durable on request audit() at worker: Worker { sleep worker.(Duration::from_secs(1)); }
    );

    macro_rules! describe_build {
        ($name:ident) => {
            &BuildDescription::new(&$name::describe_system(), &$name::nodes::worker())
        };
    }

    #[test]
    fn callee_of_a_durable_procedure_or_of_a_keyed_call_is_durable() {
        let count_differences =
            |old: &BuildDescription, new| old.list_incompatible_procedures(new).len();
        let (old, new) = (describe_build!(volatile), describe_build!(edited_volatile));
        assert_eq!(
            (count_differences(old, new), old.has_durable_state),
            (0, false)
        );
        let (old, new) = (describe_build!(durable), describe_build!(edited_durable));
        assert_eq!(
            old.list_incompatible_procedures(new),
            ["Jobs::back_off"].into()
        );
        let keyed = describe_build!(keyed);
        assert!(keyed.has_durable_state && keyed.has_unreplicated_data);
        assert!(
            keyed
                .durable_procedures
                .iter()
                .eq(["Jobs::attempt", "Jobs::back_off"])
        );
    }

    define_build!(rekeyed, 10, on request run() at worker: Worker { call attempt() at worker key (1_u64); });

    #[test]
    fn key_types_are_compared() {
        let (old, new) = (describe_build!(keyed), describe_build!(rekeyed));
        assert_eq!(
            new.list_incompatible_procedures(old),
            ["Jobs::attempt"].into()
        );
    }

    mod beside_log {
        use pavane::prelude::*;

        choreography! {
            protocol Payouts;
            role Log[] { durable term: Cell<u64> }
            role Ledger {}
            role Courier[] { is_ready: bool }
            node mixed { Log, replicated Ledger, Courier }
            node plain { Log, replicated Ledger }

            procedure deliver() at ledger: Ledger {
                let couriers: [Courier] = ledger.(context.list_members::<Courier>());
                wait couriers.(self.is_ready);
            }

            durable on request pay() at ledger: Ledger { call deliver() at ledger; }
        }
    }

    #[test]
    fn frames_of_a_durable_callee_beside_a_log_are_unreplicated_data() {
        let describe = |kind| BuildDescription::new(&beside_log::describe_system(), &kind);
        assert!(describe(beside_log::nodes::mixed()).has_unreplicated_data);
        assert!(!describe(beside_log::nodes::plain()).has_unreplicated_data);
    }

    #[test]
    fn durable_procedure_can_be_added_but_not_removed() {
        let (old, new) = (describe_build!(volatile), describe_build!(extended));
        assert!(old.list_incompatible_procedures(new).is_empty());
        assert_eq!(old.list_removed_procedures(new).count(), 0);
        assert!(new.list_removed_procedures(old).eq(["Jobs::audit"]));
    }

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
