//! Checks roles, node kinds and procedure headers.

use crate::ast::{Binding, Choreography, Declaration, FieldKind, Procedure, Role, Trigger};
use crate::diagnostic::Diagnostics;
use crate::program::get_last_ident;
use std::collections::{BTreeMap, HashSet};
use syn::ext::IdentExt;
use syn::spanned::Spanned;
use syn::{Ident, Path, Type};

/// The tables that the runtime stores beside the fields of each role, as if of a role `Node`.
const NODE_TABLES: [&str; 3] = ["frames", "unacknowledged", "delivered"];

/// The roles that a choreography can name, with their Rust paths.
pub(crate) struct Roles(BTreeMap<Ident, Path>);

impl Roles {
    /// Returns the path of a role. A path with several segments needs no declaration.
    pub fn get_path(&self, role: &Path) -> Path {
        let known = role.get_ident().and_then(|ident| self.0.get(ident));
        known
            .filter(|path| path.segments.len() > 1)
            .unwrap_or(role)
            .clone()
    }

    pub(super) fn resolve_role(&self, role: &Path, diagnostics: &mut Diagnostics) -> Path {
        if let Some(ident) = role.get_ident().filter(|ident| !self.0.contains_key(ident)) {
            diagnostics
                .add_error(ident.span(), format!("cannot find the role `{ident}`"))
                .set_hint(format!(
                    "declare it with `role {ident} {{}}`, or name it with `use role path::{ident};`"
                ));
        }
        self.get_path(role)
    }

    /// Returns the binding if the type of `declaration` is a role or `[Role]`.
    pub(super) fn find_binding(&self, declaration: &Declaration) -> Option<Binding> {
        let (ty, is_group) = match declaration.ty.as_ref()? {
            Type::Slice(slice) => (&*slice.elem, true),
            ty => (ty, false),
        };
        let role = get_type_path(ty)?;
        let known_path = self.0.get(get_last_ident(role));
        let is_role = known_path.is_some_and(|known| role.get_ident().is_some() || known == role);
        (is_group || is_role).then_some(Binding {
            name: declaration.name.clone()?,
            role: role.clone(),
            is_group,
        })
    }
}

fn get_type_path(ty: &Type) -> Option<&Path> {
    match ty {
        Type::Path(path) if path.qself.is_none() => Some(&path.path),
        Type::Group(group) => get_type_path(&group.elem),
        _ => None,
    }
}

fn check_unique<'a>(
    kind: &str,
    idents: impl IntoIterator<Item = &'a Ident>,
    diagnostics: &mut Diagnostics,
) {
    let mut seen = HashSet::new();
    for ident in idents.into_iter().filter(|ident| !seen.insert(*ident)) {
        diagnostics.add_error(
            ident.span(),
            format!("the {kind} `{ident}` is declared twice"),
        );
    }
}

/// Checks everything except the bodies of procedures.
pub(crate) fn check_items(choreography: &Choreography, diagnostics: &mut Diagnostics) -> Roles {
    let fields = choreography.roles.iter().flat_map(|role| &role.fields);
    let included = fields.filter(|field| field.kind == FieldKind::Include);
    let included = included.filter_map(|field| get_type_path(&field.ty));
    let declared = choreography.roles.iter().map(|role| &role.name);
    let paths = included
        .chain(&choreography.used_roles)
        .cloned()
        .chain(declared.clone().map(|name| name.clone().into()));
    let roles = Roles(
        paths
            .map(|path| (get_last_ident(&path).clone(), path))
            .collect(),
    );

    let used = choreography.used_roles.iter().map(get_last_ident);
    check_unique("role", used.chain(declared), diagnostics);
    let procedures = choreography.procedures.iter();
    check_unique(
        "procedure",
        procedures.map(|procedure| &procedure.name),
        diagnostics,
    );
    check_unique(
        "node kind",
        choreography.nodes.iter().map(|node| &node.name),
        diagnostics,
    );
    for role in &choreography.roles {
        check_role(role, diagnostics);
    }
    for node in &choreography.nodes {
        let hosted = node.roles.iter().map(|hosted| get_last_ident(&hosted.role));
        check_unique("hosted role", hosted, diagnostics);
        for hosted in &node.roles {
            roles.resolve_role(&hosted.role, diagnostics);
        }
        if let Some(second) = node
            .roles
            .iter()
            .filter(|hosted| hosted.is_replicated)
            .nth(1)
        {
            let message = format!("the node kind `{}` has two replicated roles", node.name);
            diagnostics
                .add_error(second.role.span(), message)
                .set_hint("a group has one log; `include` one role in the other");
        }
    }
    for procedure in &choreography.procedures {
        check_header(procedure, diagnostics);
    }
    roles
}

fn check_role(role: &Role, diagnostics: &mut Diagnostics) {
    check_unique(
        "field",
        role.fields.iter().map(|field| &field.name),
        diagnostics,
    );
    for field in &role.fields {
        let name = &field.name;
        let message = match (field.kind, &field.initializer) {
            (FieldKind::Parameter, None) => {
                format!("the parameter `{name}` needs a default: `parameter {name}: Type = value`")
            }
            (FieldKind::Durable, Some(_)) => {
                format!("the durable field `{name}` starts as its type's default, and takes no `=`")
            }
            (FieldKind::Durable, None)
                if role.name == "Node" && NODE_TABLES.iter().any(|table| name.unraw() == table) =>
            {
                format!(
                    "the runtime stores a table of its own as `Node.{name}`; rename the field, with `#[pavane(renamed_from = \"{name}\")]` if it has stored data"
                )
            }
            (FieldKind::Include, Some(_)) => format!("the included role `{name}` takes no `=`"),
            _ => continue,
        };
        diagnostics.add_error(name.span(), message);
    }
}

fn check_header(procedure: &Procedure, diagnostics: &mut Diagnostics) {
    let initiator = &procedure.participants[0];
    let trigger = &procedure.trigger;
    for participant in &procedure.participants {
        let parameters = participant.parameters.iter();
        let names = parameters.filter_map(|parameter| parameter.variable.name.as_ref());
        check_unique("parameter", names, diagnostics);
    }
    let mut reject = |span, message: &str| {
        diagnostics.add_error(span, message);
    };
    if initiator.binding.is_group {
        reject(
            initiator.binding.name.span(),
            "the initiator is one member, not a group",
        );
    }
    let max_parameter_count = match trigger {
        Trigger::Request | Trigger::Call => usize::MAX,
        Trigger::Timer { .. } => 1,
        _ => 0,
    };
    if initiator.parameters.len() > max_parameter_count {
        let message =
            "only `on request` and `procedure` take parameters, and `on timer ... from` its key";
        reject(procedure.name.span(), message);
    }
    if let Some(result) = &procedure.result
        && !matches!(trigger, Trigger::Request | Trigger::Call)
    {
        reject(
            result.span(),
            "only `on request` and `procedure` have a result",
        );
    }
    if let Some(second) = procedure.participants.get(1)
        && !matches!(trigger, Trigger::Call)
    {
        let message = "only a `procedure` takes `with`; bind other names with `let`";
        reject(second.binding.name.span(), message);
    }
    if matches!(trigger, Trigger::Call | Trigger::Start) {
        for clause in procedure.guard.iter().chain(&procedure.limit) {
            reject(
                clause.span(),
                "`procedure`, `on start` and `on upgrade` take no `when` or `limit`",
            );
        }
    }
    if procedure.is_upgrade && procedure.versions.first == crate::versions::INITIAL_VERSION {
        let message =
            "`on upgrade` needs `#[since(N)]`, with the version whose finalization starts it";
        reject(procedure.name.span(), message);
    }
    if matches!(trigger, Trigger::Condition { .. }) && procedure.guard.is_none() {
        reject(procedure.name.span(), "`on condition` needs `when (guard)`");
    }
}
