//! Hashes what two builds must agree on to exchange the messages and frames of a procedure: its
//! *layout*, which is the program points and their types, and the code that gives them a meaning.
//! Formatting, comments, line numbers and log lines are part of neither.

use super::logging::{is_empty_code, remove_log_lines};
use super::{Graph, Local, NodeKind, Projection, State};
use crate::program::{ActionId, ActionKind, Code, Effect, Procedure, RegionKind, Statement};
use crate::source_text::format_tokens;
use proc_macro2::{Delimiter, TokenStream, TokenTree};
use quote::{ToTokens, quote};
use std::borrow::Cow;
use xxhash_rust::xxh3::Xxh3;

/// The attribute by which a procedure of Pavane's library keeps its fingerprint after an edit that its stored
/// frames do not notice. Its number is the exclusive or of both fingerprints, so a further edit still counts.
pub(crate) const MASK_ATTRIBUTE: &str = "__fingerprint_mask";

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

/// Versions 0.1.0 and 0.2.0 stored this hash, so its value must not change.
pub(super) fn hash_layout(projection: &Projection) -> u64 {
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

/// Hashes `tokens` without their spacing, trailing commas and doc comments.
pub(crate) fn hash_tokens(tokens: TokenStream, hasher: &mut Xxh3) {
    let mut tokens = tokens.into_iter().peekable();
    while let Some(token) = tokens.next() {
        match (token, tokens.peek()) {
            (TokenTree::Group(group), _) => {
                hasher.update(format!("{:?}(", group.delimiter()).as_bytes());
                hash_tokens(group.stream(), hasher);
                hasher.update(b")");
            }
            (TokenTree::Punct(mark), None) if mark.as_char() == ',' => {}
            (TokenTree::Punct(mark), Some(TokenTree::Group(group)))
                if mark.as_char() == '#'
                    && group.delimiter() == Delimiter::Bracket
                    && matches!(group.stream().into_iter().next(), Some(TokenTree::Ident(name)) if name == "doc") =>
            {
                tokens.next();
            }
            (token, _) => hasher.update(format!("{token} ").as_bytes()),
        }
    }
}

/// The code of a procedure that a fingerprint covers.
#[derive(Clone, Copy)]
struct HashedCode<'a> {
    procedure: &'a Procedure,
    has_log_lines: bool,
}

impl<'a> HashedCode<'a> {
    fn select_code(self, code: &'a Code) -> Cow<'a, Code> {
        let shortened = (!self.has_log_lines).then(|| remove_log_lines(self.procedure, code));
        shortened.flatten().map_or(Cow::Borrowed(code), Cow::Owned)
    }

    /// Returns the code of `kind`, if it is a statement of local code that does more than log.
    fn select_block(self, kind: &'a ActionKind) -> Option<Cow<'a, Code>> {
        let ActionKind::Local(Effect::Run, code) = kind else {
            return None;
        };
        Some(self.select_code(code))
            .filter(|code| matches!(code, Cow::Borrowed(_)) || !is_empty_code(&code.expression))
    }

    /// Returns whether a stored frame could not tell the local code `action` from another one.
    fn can_exchange_block(self, action: ActionId) -> bool {
        let procedure = self.procedure;
        let get_shape = |action: &'a crate::program::Action| {
            Some((
                action.name,
                self.select_block(&action.kind)?.variables.clone(),
            ))
        };
        let shape = get_shape(&procedure[action]).filter(|_| procedure.can_be_durable());
        let mut equals = (procedure.actions.iter()).filter(|other| get_shape(other) == shape);
        shape.is_some() && equals.nth(1).is_some()
    }
}

/// Returns the tokens of `action` on which the meaning of a message, label or frame depends.
fn describe_meaning(hashed: HashedCode, action: ActionId, is_in_arm: bool) -> TokenStream {
    let procedure = hashed.procedure;
    let kind = &procedure[action].kind;
    let mut codes =
        Vec::from_iter((kind.list_code().into_iter()).map(|code| hashed.select_code(code)));
    // A duration changes when an arm is taken, but not what the arm means.
    codes.truncate(codes.len() - usize::from(kind.get_timeout().is_some()));
    let detail = match kind {
        ActionKind::Local(Effect::Run, _) if hashed.select_block(kind).is_none() => {
            return TokenStream::new();
        }
        ActionKind::Local(effect @ (Effect::Run | Effect::Emit), _)
            if !is_in_arm
                && !hashed.can_exchange_block(action)
                && (codes[0].variables.iter()).all(|&id| !procedure[id].is_mutable) =>
        {
            // A stored frame would skip or repeat code that moves to another step.
            let variables = codes[0].variables.iter().map(|&id| &procedure[id].ident);
            return matches!(effect, Effect::Run)
                .then(|| quote!(run #(#variables)*;))
                .into_token_stream();
        }
        ActionKind::Send {
            member,
            is_optional,
            ..
        } => quote!(#member #is_optional),
        ActionKind::Branch { patterns, .. } => {
            let guard_flags = patterns.iter().map(|arm| arm.guard.is_some());
            quote!(#(#guard_flags)*)
        }
        ActionKind::Gather { thresholds, .. } => {
            let quorums = thresholds.iter().map(|threshold| {
                format!(
                    "{:?} {}",
                    std::mem::discriminant(&threshold.quorum),
                    threshold.pattern.is_some()
                )
            });
            quote!(#(#quorums)*)
        }
        ActionKind::Spawn { path, .. } => quote!(#path),
        &ActionKind::Enter(region) => match &procedure[region].kind {
            RegionKind::Scope { condition, .. } => condition.expression.to_token_stream(),
            RegionKind::Within { .. } => TokenStream::new(),
        },
        _ => TokenStream::new(),
    };
    let (name, patterns) = (procedure[action].name.0, kind.list_patterns());
    let variable = kind.get_declared_variable().map(|id| &procedure[id].ident);
    let expressions = codes.iter().map(|code| &code.expression);
    quote!(#name #variable (#detail) #((#patterns))* #((#expressions))*;)
}

fn hash_block(hashed: HashedCode, block: &[Statement], is_in_arm: bool, hasher: &mut Xxh3) {
    for statement in block {
        let action = statement.get_action();
        if let Some(action) = action {
            hash_tokens(describe_meaning(hashed, action, is_in_arm), hasher);
        }
        for block in statement.list_blocks() {
            hasher.update(b"{");
            hash_block(hashed, block, is_in_arm || action.is_some(), hasher);
            hasher.update(b"}");
        }
    }
}

fn add_site_hashes(hashed: HashedCode, block: &[Statement], is_in_arm: bool, hashes: &mut [u16]) {
    let procedure = hashed.procedure;
    for statement in block {
        let action = statement.get_action();
        if let Some(action) = action
            && let meaning = describe_meaning(hashed, action, is_in_arm)
            && !meaning.is_empty()
        {
            let (kind, hash) = (
                &procedure[action].kind,
                &mut hashes[procedure[action].site.0],
            );
            let variable_type = kind.get_declared_variable().map(|id| &procedure[id].ty);
            let message_type = kind.get_received_message().map(|id| &procedure[id].ty);
            let text = describe_node(procedure, NodeKind::Action(action));
            let mut hasher = Xxh3::with_seed((*hash).into());
            hash_tokens(
                quote!(#meaning #variable_type #message_type #text),
                &mut hasher,
            );
            *hash = (hasher.digest() as u16).max(1);
        }
        for block in statement.list_blocks() {
            add_site_hashes(hashed, block, is_in_arm || action.is_some(), hashes);
        }
    }
}

/// Hashes each statement of `procedure` by itself, so that a deployment can name the one that has changed.
pub(super) fn hash_sites(procedure: &Procedure) -> Vec<u16> {
    let (mut hashes, has_log_lines) = (vec![0; procedure.sites.len()], false);
    let hashed = HashedCode {
        procedure,
        has_log_lines,
    };
    for (index, body) in procedure.bodies.iter().enumerate() {
        add_site_hashes(hashed, &body.statements, index > 0, &mut hashes);
    }
    hashes
}

/// Hashes the layout, the parameters, and the code that selects an arm, is inside one, or computes
/// a message, variable or argument.
pub(super) fn compute_fingerprint(projection: &Projection, has_log_lines: bool) -> u64 {
    let procedure = &projection.procedure;
    let hashed = HashedCode {
        procedure,
        has_log_lines,
    };
    let mut hasher = Xxh3::with_seed(projection.layout_hash);
    for (index, body) in procedure.bodies.iter().enumerate() {
        let parameters = body.parameters.iter().map(|&id| &procedure[id].ident);
        hash_tokens(quote!((#(#parameters)*)), &mut hasher);
        hash_block(hashed, &body.statements, index > 0, &mut hasher);
    }
    let mask = (procedure.header.attributes.iter())
        .filter(|attribute| attribute.path().is_ident(MASK_ATTRIBUTE))
        .find_map(|attribute| {
            attribute
                .parse_args::<syn::LitInt>()
                .ok()?
                .base10_parse::<u64>()
                .ok()
        });
    hasher.digest() ^ mask.unwrap_or(0)
}
