//! Projections to the JSON that `pavane project` prints.
//!
//! ```text
//! { protocol,
//!   roles: [{ name, program }],
//!   procedures: [{ name, fingerprint, message_count, label_count, activation_count,
//!                  binding_count, outline }],
//!   choices: [{ procedure, line, text, decider,
//!               arms: [{ text, informed: [{ name, role, by: "label" | "message" | "start" }] }] }],
//!   mermaid }
//! ```

mod diagram;
mod outline;
mod part;
mod statement;

pub(crate) use outline::describe_outline;
pub(crate) use part::format_state_name;
pub(crate) use statement::format_statement;

use crate::ast::Choreography;
use crate::program::{ActionId, ActionKind, MessageKind};
use crate::project::{BranchNotification, Graph, Projection};
use serde_json::{Value, json};
use std::collections::BTreeMap;

/// Returns the description of all procedures.
pub(crate) fn describe_projections(
    choreography: &Choreography,
    projections: &[Projection],
) -> Value {
    let roles = choreography
        .roles
        .iter()
        .map(|role| (role.name.to_string(), Vec::new()));
    let mut programs = BTreeMap::from_iter(roles);
    let mut choices = Vec::new();
    for projection in projections {
        for part in &projection.parts {
            let role = projection.procedure[part.name].get_role_name().to_string();
            programs
                .entry(role)
                .or_default()
                .push(part::format_part(projection, part));
        }
        for graph in projection.graphs.values() {
            choices.extend(
                (0..graph.nodes.len()).filter_map(|node| describe_choice(projection, graph, node)),
            );
        }
    }
    let roles = programs
        .into_iter()
        .map(|(name, parts)| json!({ "name": name, "program": parts.join("\n") }));
    json!({
        "protocol": choreography.name.to_string(),
        "roles": roles.collect::<Vec<_>>(),
        "procedures": projections.iter().map(describe_procedure).collect::<Vec<_>>(),
        "choices": choices,
        "mermaid": diagram::format_diagram(projections),
    })
}

fn describe_procedure(projection: &Projection) -> Value {
    let procedure = &projection.procedure;
    let count_points = |kind| {
        projection
            .points
            .keys()
            .filter(|&&message| procedure[message].kind == kind)
            .count()
    };
    let [label_count, activation_count, binding_count] = [
        MessageKind::Label,
        MessageKind::Activation,
        MessageKind::Binding,
    ]
    .map(count_points);
    json!({
        "name": procedure.header.name.to_string(),
        "fingerprint": format!("{:016x}", projection.fingerprint),
        "message_count": projection.points.len() - label_count - activation_count - binding_count,
        "label_count": label_count,
        "activation_count": activation_count,
        "binding_count": binding_count,
        "outline": projection.outline,
    })
}

fn describe_choice(projection: &Projection, graph: &Graph, node: usize) -> Option<Value> {
    let procedure = &projection.procedure;
    let action = &procedure[graph.get_action(node)?];
    let arms: Vec<ActionId> = match (&action.kind, &graph.nodes[node].successors) {
        (ActionKind::Enter(region), _) => procedure[*region].exits.clone(),
        (_, arms) if arms.len() > 1 => arms
            .iter()
            .filter_map(|&arm| graph.get_action(arm))
            .collect(),
        _ => return None,
    };
    let describe_arm = |arm: ActionId| {
        let informed = projection
            .informed_names
            .get(&arm)
            .into_iter()
            .flatten()
            .map(|&(name, means)| {
                let by = match means {
                    BranchNotification::Label => "label",
                    BranchNotification::Message => "message",
                    BranchNotification::Start => "start",
                };
                let (name, role) = (&procedure[name].ident, procedure[name].get_role_name());
                json!({ "name": name.to_string(), "role": role.to_string(), "by": by })
            });
        json!({ "text": statement::format_arm(procedure, arm), "informed": informed.collect::<Vec<_>>() })
    };
    let site = &procedure[action.site];
    Some(json!({
        "procedure": procedure.header.name.to_string(),
        "line": site.span.start().line,
        "text": site.text,
        "decider": procedure[action.name].ident.to_string(),
        "arms": arms.into_iter().map(describe_arm).collect::<Vec<_>>(),
    }))
}
