//! The names that must be unique in a system, because messages, requests and stored data carry
//! nothing else.

use crate::{KindInfo, PartId, ProtocolInfo, RoleInfo, System};
use std::any::TypeId;

/// The identity of a role or a protocol. Their names are unique only within one module.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Declaration {
    type_id: TypeId,
    module: &'static str,
}

impl Declaration {
    /// Returns the identity of `T`, which is declared where `module_path!()` is `module`.
    pub const fn of<T: 'static>(module: &'static str) -> Self {
        Self {
            type_id: TypeId::of::<T>(),
            module,
        }
    }
}

/// Returns the first two of `items` for which `is_conflict` holds.
fn find_conflict<T>(items: &[T], is_conflict: impl Fn(&T, &T) -> bool) -> Option<(&T, &T)> {
    items.iter().enumerate().find_map(|(index, first)| {
        let mut later_items = items[index + 1..].iter();
        let second = later_items.find(|second| is_conflict(first, second))?;
        Some((first, second))
    })
}

fn validate_protocols(protocols: &[ProtocolInfo]) -> Result<(), String> {
    if let Some((first, second)) = find_conflict(protocols, |a, b| a.name == b.name) {
        return Err(format!(
            "the protocols `{}::{name}` and `{}::{name}` have the same name; rename one",
            first.declaration.module,
            second.declaration.module,
            name = first.name
        ));
    }
    let procedures = protocols.iter().flat_map(|protocol| protocol.procedures);
    let procedures = Vec::from_iter(procedures.map(|procedure| {
        let name = format!("{}::{}", procedure.protocol, procedure.name);
        (PartId::new(&name, 0, 0), name)
    }));
    match find_conflict(&procedures, |a, b| a.0.has_same_procedure(b.0)) {
        None => Ok(()),
        Some(((_, first), (_, second))) => Err(format!(
            "the names of the procedures `{first}` and `{second}` have the same hash; rename one"
        )),
    }
}

/// Checks that none of `others` has the id of `hosted`, whose members and parts it would share.
fn validate_role(hosted: &RoleInfo, others: &[&RoleInfo]) -> Result<(), String> {
    let is_conflict =
        |other: &&&RoleInfo| other.id == hosted.id && other.declaration != hosted.declaration;
    if let Some(other) = others.iter().find(is_conflict) {
        return Err(format!(
            "the roles `{}::{}` and `{}::{}` have the same {}; rename one",
            hosted.declaration.module,
            hosted.name,
            other.declaration.module,
            other.name,
            if hosted.name == other.name {
                "name"
            } else {
                "hash"
            }
        ));
    }
    match find_conflict(&hosted.list_roles(), |a, b| a.declaration == b.declaration) {
        None => Ok(()),
        Some((included, _)) => Err(format!(
            "role `{}` includes `{}` twice, and both would store their fields under one name; include it once, or declare a second role",
            hosted.name, included.name
        )),
    }
}

fn validate_kind(kind: &KindInfo, protocols: &[ProtocolInfo]) -> Result<(), String> {
    for &(name, id) in protocols.iter().flat_map(|protocol| protocol.requests) {
        let mut hosts = kind.roles.iter().filter(|role| role.info.contains_role(id));
        if let (Some(first), Some(second)) = (hosts.next(), hosts.next()) {
            return Err(format!(
                "the roles `{}` and `{}` of node kind `{}` both include the role of the request `{name}`, so a client cannot address one; include it in only one, or host them in different kinds",
                first.info.name, second.info.name, kind.name
            ));
        }
    }
    for procedure in protocols.iter().flat_map(|protocol| protocol.procedures) {
        for &id in procedure.roles {
            let mut hosts = kind.roles.iter().filter(|role| role.info.contains_role(id));
            if let (Some(first), Some(second)) = (hosts.next(), hosts.next()) {
                return Err(format!(
                    "the roles `{}` and `{}` of node kind `{}` both include a role of the procedure `{}`, so a message cannot address one; include it in only one, or host them in different kinds",
                    first.info.name, second.info.name, kind.name, procedure.name
                ));
            }
        }
    }
    let is_hosted = |id| kind.roles.iter().any(|role| role.info.contains_role(id));
    let requests = Vec::from_iter(protocols.iter().flat_map(|protocol| {
        let requests = protocol.requests.iter();
        requests.filter_map(|&(name, role)| is_hosted(role).then_some((protocol.name, name)))
    }));
    match find_conflict(&requests, |a, b| a.1 == b.1) {
        None => Ok(()),
        Some(((first, name), (second, _))) => Err(format!(
            "node kind `{}` has the requests `{first}::{name}` and `{second}::{name}`, which a client cannot distinguish; rename one, or host their roles in different kinds",
            kind.name
        )),
    }
}

impl System {
    /// Checks that each name and id of a protocol, a procedure, a hosted role or a request of one
    /// node kind stands for one item.
    ///
    /// # Errors
    /// A message that names the first two items that share one.
    pub fn validate_names(&self) -> Result<(), String> {
        let protocols = self.list_protocols();
        validate_protocols(&protocols)?;
        let hosted = self.kinds.iter().flat_map(|kind| kind.roles);
        let hosted = hosted.flat_map(|role| role.info.list_roles());
        let used = protocols.iter().flat_map(|protocol| protocol.roles);
        let roles = Vec::from_iter(hosted.clone().chain(used));
        (hosted.into_iter()).try_for_each(|role| validate_role(role, &roles))?;
        (self.kinds.iter()).try_for_each(|kind| validate_kind(kind, &protocols))
    }
}
