//! The traits that the compiler implements for each `role` and `protocol` item.

use crate::{
    Declaration, Durable, ParameterInfo, Parameters, PartInfo, ProcedureInfo, RoleId, RoleSchema,
    Value,
};
use std::any::Any;
use xxhash_rust::const_xxh3::xxh3_64;

/// The number and kind of a role's members.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Family {
    /// `role R`: exactly one member.
    Single,
    /// `role R[]`: any number, with opaque ids.
    Unordered,
    /// `role R[ordered]`: any number, with indices.
    Ordered,
}

/// The description of a role. It references no protocol code.
#[derive(Clone, Copy, Debug)]
pub struct RoleInfo {
    /// The name.
    pub name: &'static str,
    /// `RoleId::new(name)`.
    pub id: RoleId,
    /// Distinguishes roles of one name.
    pub declaration: Declaration,
    /// The number and kind of members.
    pub family: Family,
    /// The `include` fields.
    pub includes: &'static [RoleInfo],
    /// The `parameter` fields.
    pub parameters: &'static [ParameterInfo],
}

impl RoleInfo {
    /// Returns whether this role is the role `id` or includes it, at any depth.
    pub const fn contains_role(&self, id: RoleId) -> bool {
        let mut index = 0;
        while index < self.includes.len() && !self.includes[index].contains_role(id) {
            index += 1;
        }
        self.id.0 == id.0 || index < self.includes.len()
    }

    /// Lists this role and those that it includes, at any depth.
    pub fn list_roles(&self) -> Vec<&RoleInfo> {
        let included = self.includes.iter().flat_map(Self::list_roles);
        std::iter::once(self).chain(included).collect()
    }
}

/// A field of a role, other than a parameter.
pub enum Field<'a> {
    /// A field that is reset at each start.
    Volatile(&'a mut dyn Value),
    /// A field that survives a restart.
    Durable(&'a mut dyn Durable),
}

impl<'a> Field<'a> {
    pub(crate) fn into_value(self) -> &'a mut dyn Value {
        match self {
            Self::Volatile(value) => value,
            Self::Durable(value) => value,
        }
    }
}

/// The object-safe half of [`Role`]. Its methods cover included roles.
pub trait RoleState: Any {
    /// Returns this role or the included role with this `id`.
    fn find_role(&mut self, id: RoleId) -> Option<&mut dyn Any>;

    /// Appends this role and each included role.
    fn list_roles<'a>(&'a self, roles: &mut Vec<&'a dyn Any>);

    /// Visits the fields in a fixed order, under names of the form `Role.field`.
    fn visit_fields(&mut self, visit: &mut dyn FnMut(&'static str, Field));

    /// Visits the name and the [bits](crate::Parameter::get_bits) of each parameter, in a fixed order.
    fn visit_parameters(&self, _visit: &mut dyn FnMut(&'static str, u128)) {}

    /// Like [`Self::visit_fields`], but it may omit the volatile fields.
    fn visit_durable_fields(&mut self, visit: &mut dyn FnMut(&'static str, Field)) {
        self.visit_fields(visit);
    }

    /// Passes the fields of [`Self::visit_durable_fields`] to `scan`.
    #[doc(hidden)]
    fn scan_durable_fields(&mut self, scan: &mut crate::FieldScan) {
        self.visit_durable_fields(&mut |_, field| scan.add_field(field));
    }

    /// Adds the types of the durable fields, and the migrations of earlier ones.
    fn describe_fields(&self, _schema: &mut RoleSchema) {}

    /// Appends the [`Gauges`] of the roles that have any.
    fn collect_gauges(&self, _gauges: &mut Vec<Gauge>) {}
}

/// The name of a metric, in snake case, and its value.
pub type Gauge = (&'static str, u64);

/// Implement it for a role to publish numbers in the node's status and metrics. Only such a request
/// calls it, so it costs the role's steps nothing. The checker calls it in every state.
pub trait Gauges {
    /// Returns the current values. If roles of one node use the same name, their values are added.
    fn list_gauges(&self) -> Vec<Gauge>;
}

/// Generated code calls `self.list_gauges()` with this trait in scope. Method resolution tries
/// [`Gauges`] first, because this implementation needs a further reference.
#[doc(hidden)]
pub trait DefaultGauges {
    fn list_gauges(&self) -> Vec<Gauge> {
        Vec::new()
    }
}

impl<R: RoleState> DefaultGauges for &R {}

/// A role of a choreography.
pub trait Role: RoleState + Sized {
    /// The description.
    const INFO: RoleInfo;

    /// Creates the state of a member with an empty disk.
    fn create(parameters: &Parameters) -> Self;

    /// Calls `P::register_parts::<Self>`, and this function of each included role.
    fn register_parts<P: Protocol>(parts: &mut Vec<&'static PartInfo>);
}

/// A role declared as `R[ordered]`.
pub trait Ordered: Role {}

/// The description of a protocol. It references no protocol code.
#[derive(Clone, Copy, Debug)]
pub struct ProtocolInfo {
    /// The name.
    pub name: &'static str,
    /// Distinguishes protocols of one name.
    pub declaration: Declaration,
    /// The roles that it declares, imports or binds names to.
    pub roles: &'static [RoleInfo],
    /// The name and the role of each `on request` procedure.
    pub requests: &'static [(&'static str, RoleId)],
    /// The `use protocol` items.
    pub uses: &'static [ProtocolInfo],
    /// The argument of `#[version(N)]`, or 1.
    pub version: u16,
    /// The procedures, as they are in the latest version.
    pub procedures: &'static [&'static ProcedureInfo],
    /// The variants that only instances of earlier versions run.
    pub earlier_procedures: &'static [&'static ProcedureInfo],
    /// The projection as JSON, in the format of `pavane-compiler`.
    pub projection_json: &'static str,
}

impl ProtocolInfo {
    /// Returns whether this protocol is the protocol `name` or uses it, at any depth.
    pub const fn contains_protocol(&self, name: &str) -> bool {
        let mut index = 0;
        while index < self.uses.len() && !self.uses[index].contains_protocol(name) {
            index += 1;
        }
        // Strings cannot be compared in a constant, but their hashes can.
        xxh3_64(self.name.as_bytes()) == xxh3_64(name.as_bytes()) || index < self.uses.len()
    }
}

/// A choreography.
pub trait Protocol {
    /// The description.
    const INFO: ProtocolInfo;

    /// Adds the parts of this and of each used protocol whose role is exactly `R`; duplicates are
    /// harmless. The role is compared at compile time, so an executable links only its own parts.
    fn register_parts<R: Role>(parts: &mut Vec<&'static PartInfo>);
}
