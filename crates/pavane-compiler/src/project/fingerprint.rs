//! Hashes what two builds must agree on to exchange the messages and frames of a procedure: its
//! program points and their types. Local code, comments and line numbers are not part of it.

use super::{Graph, Local, NodeKind, Projection, State};
use crate::program::{ActionKind, Procedure};
use crate::source_text::format_tokens;
use xxhash_rust::xxh3::Xxh3;

/// Returns the text of a node that is a program point.
fn describe_node(procedure: &Procedure, kind: NodeKind) -> Option<String> {
    let NodeKind::Action(action) = kind else {
        return Some(format!("{:?}", std::mem::discriminant(&kind)));
    };
    let action = &procedure[action];
    let detail = match &action.kind {
        ActionKind::Local(..) | ActionKind::Spawn { .. } => return None,
        ActionKind::Send { message, .. } => format!("{:?}", procedure[*message].receiver),
        ActionKind::Call(call) => format!("{} {:?}", format_tokens(&call.path), call.participants),
        _ => String::new(),
    };
    let (kind, has_timeout) = (
        std::mem::discriminant(&action.kind),
        action.kind.get_timeout().is_some(),
    );
    Some(format!("{:?} {kind:?} {has_timeout} {detail}", action.name))
}

/// Hashes the program points of `graph`, and returns for each node the number of points before it.
fn hash_graph(
    procedure: &Procedure,
    graph: &Graph,
    add_text: &mut impl FnMut(String),
) -> Vec<usize> {
    let texts: Vec<_> = graph
        .nodes
        .iter()
        .map(|node| describe_node(procedure, node.kind))
        .collect();
    let count_point = |count: &mut usize, text: &Option<String>| {
        Some(std::mem::replace(
            count,
            *count + usize::from(text.is_some()),
        ))
    };
    let ranks: Vec<_> = texts.iter().scan(0, count_point).collect();
    let skip_local_code = |mut node: usize| {
        while texts[node].is_none() {
            node = graph.nodes[node].successors[0];
        }
        ranks[node]
    };
    for (node, text) in graph.nodes.iter().zip(&texts) {
        if let Some(text) = text {
            let successors: Vec<_> = node
                .successors
                .iter()
                .copied()
                .map(skip_local_code)
                .collect();
            add_text(format!("{text} {successors:?}"));
        }
    }
    ranks
}

pub(super) fn compute_fingerprint(projection: &Projection) -> u64 {
    let procedure = &projection.procedure;
    let mut hasher = Xxh3::new();
    let mut add_text = |text: String| hasher.update((text + "\n").as_bytes());
    add_text(format!(
        "{} {}",
        procedure.header.is_durable,
        format_tokens(&procedure.header.result)
    ));
    for (&body, graph) in &projection.graphs {
        let ranks = hash_graph(procedure, graph, &mut add_text);
        for part in projection.parts.iter().filter(|part| part.body == body) {
            add_text(procedure[part.name].get_role_name().to_string());
            for message in &part.messages {
                let (ty, kind) = (
                    format_tokens(&procedure[*message].ty),
                    procedure[*message].kind,
                );
                add_text(format!(
                    "{ty} {kind:?} {:?}",
                    projection.points[message].facts
                ));
            }
            for &index in &part.states {
                let get_rank = |action| ranks[graph.action_nodes[&action]];
                add_text(match part.get_state(index) {
                    State::Receive(alternatives) => {
                        let alternatives = alternatives
                            .iter()
                            .map(|next| (get_rank(next.action), &next.updates));
                        format!("{:?}", alternatives.collect::<Vec<_>>())
                    }
                    state => format!("{:?}", state.get_action().map(get_rank)),
                });
                let results = super::list_results(procedure, body, part.name).into_iter();
                for local in part.vertices[index]
                    .live
                    .iter()
                    .copied()
                    .chain(results.map(Local::Variable))
                {
                    add_text(match local {
                        Local::Variable(id) => format!(
                            "{} {}",
                            procedure[id].ident,
                            format_tokens(&procedure[id].ty)
                        ),
                        Local::Counts(_) => "counts".into(),
                        other => format!("{other:?}"),
                    });
                }
            }
        }
    }
    hasher.digest()
}
