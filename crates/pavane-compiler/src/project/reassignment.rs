//! Finds the variables that local code moves in one step, and assigns again in a later one.
//!
//! A frame cannot hold such a variable in between. For every other variable an assignment counts as a
//! use, because the values that a frame holds are part of its fingerprint and of its stored form.

use super::machine::{Local, Vertex, VertexKind};
use crate::local_code::{analyze_code, list_overwritten_variables};
use crate::program::{ActionKind, Code, Effect, Procedure, VariableId};
use crate::source_text::format_tokens;
use std::collections::BTreeSet;

/// A type with one of these words is not `Copy`. Any other may be, since the compiler sees no definition of a type.
const OWNING_TYPE_WORDS: &str =
    "Vec VecDeque String Box Rc Arc BTreeMap BTreeSet Bytes ByteString MemberMap MemberSet";

fn may_have_copy_type(procedure: &Procedure, variable: VariableId) -> bool {
    let spelling = format_tokens(&procedure[variable].ty);
    let mut words =
        spelling.split(|character: char| !character.is_alphanumeric() && character != '_');
    !words.any(|word| OWNING_TYPE_WORDS.split(' ').any(|listed| listed == word))
}

fn list_codes<'a>(procedure: &'a Procedure, vertex: &Vertex) -> Vec<&'a Code> {
    match vertex.kind {
        VertexKind::Operation(action) => procedure[action].kind.list_code(),
        _ => Vec::new(),
    }
}

/// Lists the `candidates` that `vertex` assigns before it reads them.
pub(super) fn list_overwritten(
    procedure: &Procedure,
    vertex: &Vertex,
    candidates: &BTreeSet<VariableId>,
) -> Vec<VariableId> {
    let (&VertexKind::Operation(action), false) = (&vertex.kind, candidates.is_empty()) else {
        return Vec::new();
    };
    let ActionKind::Local(Effect::Run, code) = &procedure[action].kind else {
        return Vec::new();
    };
    let idents = list_overwritten_variables(&code.expression);
    let variables = code.variables.iter().copied();
    (variables.filter(|&id| idents.contains(&procedure[id].ident)))
        .map(|id| procedure.resolve_variable(id))
        .filter(|id| candidates.contains(id))
        .collect()
}

/// Lists the mutable variables that `vertex` passes by value, and does not assign.
fn list_moved(procedure: &Procedure, vertex: &Vertex) -> Vec<VariableId> {
    let is_let = matches!(vertex.kind, VertexKind::Operation(action)
        if matches!(procedure[action].kind, ActionKind::Local(Effect::Let(Some(_), _), _)));
    let mut moved = Vec::new();
    for code in list_codes(procedure, vertex) {
        let mut candidates = code.variables.clone();
        candidates.retain(|&id| procedure[id].is_mutable && !may_have_copy_type(procedure, id));
        if candidates.is_empty() {
            continue;
        }
        let analysis = analyze_code(&code.expression, None);
        let is_operand = is_let && matches!(code.expression, syn::Expr::Path(_));
        candidates.retain(|&id| {
            let ident = &procedure[id].ident;
            (is_operand || analysis.moved.contains(ident)) && !analysis.assigned.contains(ident)
        });
        moved.extend(
            candidates
                .into_iter()
                .map(|id| procedure.resolve_variable(id)),
        );
    }
    moved
}

/// Returns whether a state holds `variable` after `start`, before other code mentions it.
fn is_held_after(
    procedure: &Procedure,
    vertices: &[Vertex],
    start: &Vertex,
    variable: VariableId,
) -> bool {
    let mut pending = Vec::from_iter(start.edges.iter().map(|edge| edge.target));
    let mut visited = BTreeSet::new();
    while let Some(index) = pending.pop() {
        let vertex = &vertices[index];
        let is_mentioned = (list_codes(procedure, vertex).iter())
            .flat_map(|code| &code.variables)
            .any(|&id| procedure.resolve_variable(id) == variable);
        if is_mentioned
            || !vertex.live.contains(&Local::Variable(variable))
            || !visited.insert(index)
        {
            continue;
        }
        if matches!(vertex.kind, VertexKind::State(_)) {
            return true;
        }
        pending.extend(vertex.edges.iter().map(|edge| edge.target));
    }
    false
}

/// Lists the variables that a state holds after local code has passed them by value.
pub(super) fn list_held_after_move(
    procedure: &Procedure,
    vertices: &[Vertex],
) -> BTreeSet<VariableId> {
    let list_held = |vertex| {
        let moved = list_moved(procedure, vertex).into_iter();
        moved.filter(move |&id| is_held_after(procedure, vertices, vertex, id))
    };
    vertices.iter().flat_map(list_held).collect()
}
