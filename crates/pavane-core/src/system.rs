//! Node kinds, and the system that they form.

use crate::settings::Settings;
use crate::version::Marks;
use crate::{
    ClusterVersion, Parameters, PartId, PartInfo, ProcedureInfo, Protocol, ProtocolInfo, Role,
    RoleInfo, RoleState,
};
use std::collections::BTreeSet;

/// One role of a `node` item, without its code.
#[derive(Clone, Copy, Debug)]
pub struct HostedRole {
    /// The role.
    pub info: RoleInfo,
    /// Whether the role is stored in the group's log.
    pub is_replicated: bool,
}

/// A `node` item, without its code.
#[derive(Clone, Copy, Debug)]
pub struct KindInfo {
    /// The name.
    pub name: &'static str,
    /// The roles.
    pub roles: &'static [HostedRole],
    /// `#[optional]`: whether a cluster may have no member of these roles.
    pub is_optional: bool,
    /// `#[scalable]`: whether nodes of this kind may be added to a cluster, also while it runs.
    pub is_scalable: bool,
    /// `#[removable]`: whether they may be removed from one.
    pub is_removable: bool,
}

impl KindInfo {
    /// Whether the nodes of this kind form groups around a replicated role.
    pub fn is_replicated(&self) -> bool {
        self.roles.iter().any(|role| role.is_replicated)
    }
}

/// One role of a `node` item, with its code.
#[derive(Clone, Debug)]
pub struct RoleProgram {
    /// The role.
    pub role: HostedRole,
    /// The parts of the role and of the roles that it includes, in the latest version.
    pub parts: Vec<&'static PartInfo>,
    /// Those that only instances of earlier versions run.
    pub(crate) earlier_parts: Vec<&'static PartInfo>,
    pub(crate) create: fn(&Parameters) -> Box<dyn RoleState>,
}

impl RoleProgram {
    /// Lists the parts of all versions.
    pub fn list_all_parts(&self) -> impl Iterator<Item = &'static PartInfo> {
        self.parts.iter().chain(&self.earlier_parts).copied()
    }
}

/// A `node` item, with its code.
#[derive(Clone, Debug)]
pub struct NodeKind {
    /// The name.
    pub name: &'static str,
    /// The roles. At most one is replicated.
    pub programs: Vec<RoleProgram>,
}

impl NodeKind {
    /// Creates a kind without roles.
    pub fn new(name: &'static str) -> Self {
        Self {
            name,
            programs: Vec::new(),
        }
    }

    /// Adds the role `R` with its parts in `P`.
    pub fn add_role<P: Protocol, R: Role>(mut self, is_replicated: bool) -> Self {
        let mut parts = Vec::new();
        R::register_parts::<P>(&mut parts);
        let mut seen = BTreeSet::new();
        parts.retain(|&part| seen.insert(std::ptr::from_ref(part)));
        let is_latest = |part: &&PartInfo| part.procedure.versions.contains(ClusterVersion::LATEST);
        let (parts, earlier_parts) = parts.into_iter().partition(is_latest);
        let role = HostedRole {
            info: R::INFO,
            is_replicated,
        };
        self.programs.push(RoleProgram {
            role,
            parts,
            earlier_parts,
            create: |parameters| Box::new(R::create(parameters)),
        });
        self
    }

    /// Returns the kind with the parts of `version` as its latest, for [`System::select_version`].
    #[doc(hidden)]
    pub fn select_version(mut self, version: ClusterVersion) -> Self {
        for program in &mut self.programs {
            let is_selected = |part: &&PartInfo| part.procedure.versions.contains(version);
            (program.parts, program.earlier_parts) =
                program.list_all_parts().partition(is_selected);
        }
        self
    }

    /// Returns whether a role has a durable field.
    pub fn has_durable_fields(&self) -> bool {
        let mut is_found = false;
        for program in &self.programs {
            (program.create)(&Parameters::default()).visit_fields(&mut |_, field| {
                is_found |= matches!(field, crate::Field::Durable(..))
            });
        }
        is_found
    }

    /// Returns whether an unreplicated role has a durable field or a part that can be durable. Beside
    /// a replicated role, the fields of one role are those of its log, which the other replicas can supply.
    pub fn has_unreplicated_data(&self, system: &System) -> bool {
        let (replicated, others): (Vec<_>, Vec<_>) =
            (self.programs.iter()).partition(|program| program.role.is_replicated);
        let mut role_names = BTreeSet::new();
        for program in &others {
            (program.create)(&Parameters::default()).visit_fields(&mut |name, field| {
                if matches!(field, crate::Field::Durable(..)) {
                    role_names.insert(name.rsplit_once('.').map(|(role_name, _)| role_name));
                }
            });
        }
        let mut parts = others.iter().flat_map(|program| program.list_all_parts());
        let durable_names = system.list_durable_procedures();
        role_names.len() > replicated.len()
            || parts.any(|part| durable_names.contains(&part.procedure.format_name()))
    }

    /// Lists [`ClusterVersion::INITIAL`], and each version in which the kind's storage or a procedure of
    /// `system` changes, in ascending order.
    pub fn list_distinct_versions(&self, system: &System) -> Vec<ClusterVersion> {
        let mut marks = Marks::default();
        for procedure in system.list_all_procedures() {
            marks.add_range(procedure.versions);
            marks.add_marks(procedure.schema.get_marks());
        }
        for (_, _, schema) in self.list_schemas(ClusterVersion::LATEST) {
            marks.add_marks(schema.get_marks());
        }
        marks.list_versions()
    }

    /// Lists the parts of all roles, in the latest version.
    pub fn list_parts(&self) -> impl Iterator<Item = &'static PartInfo> {
        self.programs
            .iter()
            .flat_map(|program| program.parts.iter().copied())
    }

    /// Returns the part to which a message with `id` is addressed.
    pub fn find_part(&self, id: PartId) -> Option<&'static PartInfo> {
        self.list_parts().find(|part| part.get_wire_id() == id)
    }
}

/// A protocol with its `node` items, without their code.
#[derive(Clone, Copy, Debug)]
pub struct System {
    /// The protocol that declares the node kinds.
    pub protocol: ProtocolInfo,
    /// The node kinds.
    pub kinds: &'static [KindInfo],
    /// See [`Self::with_build`].
    pub build: Option<&'static crate::BuildIdentity>,
}

impl System {
    /// Lists the protocol and those that it uses, at any depth, once each.
    pub fn list_protocols(&self) -> Vec<ProtocolInfo> {
        let mut protocols = vec![self.protocol];
        let mut index = 0;
        while let Some(&protocol) = protocols.get(index) {
            for used in protocol.uses {
                if (protocols.iter()).all(|listed| listed.declaration != used.declaration) {
                    protocols.push(*used);
                }
            }
            index += 1;
        }
        protocols
    }

    /// Returns the latest version that this build supports.
    pub fn get_version(&self) -> ClusterVersion {
        let numbers = self
            .list_protocols()
            .into_iter()
            .map(|protocol| protocol.version);
        ClusterVersion::new(numbers.fold(1, u16::max), ClusterVersion::PAVANE_NUMBER)
    }

    /// Returns the system as if `version` were its latest, which lets the checker run that version's statements.
    /// Fields keep their latest form. The result is never freed.
    #[doc(hidden)]
    pub fn select_version(self, version: ClusterVersion) -> Self {
        fn select_protocol(protocol: ProtocolInfo, version: ClusterVersion) -> ProtocolInfo {
            let variants = protocol
                .procedures
                .iter()
                .chain(protocol.earlier_procedures)
                .copied();
            let (selected, others): (Vec<_>, Vec<_>) =
                variants.partition(|procedure| procedure.versions.contains(version));
            let uses = (protocol.uses.iter()).map(|&used| select_protocol(used, version));
            ProtocolInfo {
                version: protocol.version.min(version.protocol),
                procedures: selected.leak(),
                earlier_procedures: others.leak(),
                uses: Vec::from_iter(uses).leak(),
                ..protocol
            }
        }
        Self {
            protocol: select_protocol(self.protocol, version),
            ..self
        }
    }

    /// Lists each variant of each procedure.
    pub fn list_all_procedures(&self) -> impl Iterator<Item = &'static ProcedureInfo> + use<> {
        let protocols = self.list_protocols().into_iter();
        protocols.flat_map(|protocol| {
            protocol
                .procedures
                .iter()
                .chain(protocol.earlier_procedures)
                .copied()
        })
    }

    /// Lists the procedures that are declared durable or called with a `key`, and all that they call, as
    /// `Protocol::procedure`.
    pub fn list_durable_procedures(&self) -> BTreeSet<String> {
        let procedures = Vec::from_iter(self.list_all_procedures());
        let mut names = BTreeSet::new();
        loop {
            let previous_count = names.len();
            for procedure in &procedures {
                let is_durable = procedure.is_durable || names.contains(&procedure.format_name());
                names.extend(is_durable.then(|| procedure.format_name()));
                let callees =
                    (procedure.callees.iter()).filter(|&&(_, is_keyed)| is_durable || is_keyed);
                names.extend(callees.map(|&(name, _)| name.to_owned()));
            }
            if names.len() == previous_count {
                return names;
            }
        }
    }

    /// Lists the procedures that are durable, or can start a durable instance through calls and spawns.
    pub fn list_durable_origins(&self) -> Vec<&'static crate::ProcedureInfo> {
        let mut others = Vec::from_iter(self.list_all_procedures());
        let (mut origins, mut names) = (Vec::new(), BTreeSet::new());
        while let Some(index) = others.iter().position(|procedure| {
            procedure.is_durable
                || (procedure.callees.iter())
                    .any(|&(name, is_keyed)| is_keyed || names.contains(name))
                || (procedure.spawned_procedures.iter()).any(|&name| names.contains(name))
        }) {
            names.insert(others[index].format_name());
            origins.push(others.swap_remove(index));
        }
        origins
    }

    /// Returns the kind `name`.
    ///
    /// # Errors
    /// A message that lists the kinds, if there is none of that name.
    pub fn find_kind(&self, name: &str) -> Result<&'static KindInfo, String> {
        self.kinds
            .iter()
            .find(|kind| kind.name == name)
            .ok_or_else(|| {
                let names: Vec<_> = self.kinds.iter().map(|kind| kind.name).collect();
                format!(
                    "unknown node kind `{name}`; expected one of: {}",
                    names.join(", ")
                )
            })
    }

    /// Checks that each override names a parameter and fits its type.
    ///
    /// # Errors
    /// A message that names the first override that does not.
    pub fn validate_parameters(&self, parameters: &Parameters) -> Result<(), String> {
        let hosted = self.kinds.iter().flat_map(|kind| kind.roles);
        let roles = hosted.flat_map(|role| role.info.list_roles());
        let mut declared: Vec<_> = roles
            .flat_map(|role| role.parameters.iter().map(|info| (role.name, info)))
            .collect();
        declared.extend(
            Settings::PARAMETERS
                .iter()
                .map(|info| (Settings::ROLE_NAME, info)),
        );
        for (name, &value) in &parameters.0 {
            let is_named = |role: &str, field: &str| {
                name == field || name.split_once('.') == Some((role, field))
            };
            let mut matches = declared
                .iter()
                .filter(|(role, info)| is_named(role, info.name))
                .peekable();
            if matches.peek().is_none() {
                let names = declared
                    .iter()
                    .map(|(role, info)| format!("{role}.{}", info.name));
                let names = Vec::from_iter(names.collect::<std::collections::BTreeSet<_>>());
                return Err(format!(
                    "unknown parameter `{name}`; expected one of: {}",
                    names.join(", ")
                ));
            }
            if let Some((_, info)) = matches.find(|(_, info)| !(info.accepts_value)(value)) {
                return Err(format!(
                    "parameter `{name}` must be {}",
                    info.describe_values()
                ));
            }
        }
        Ok(())
    }
}
