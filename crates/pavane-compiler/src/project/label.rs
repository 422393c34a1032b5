//! Adds the messages that the projection needs beyond those of the program: activations, labels
//! and bindings.

use super::Part;
use super::budget::{Budget, VERTEX_STEP_COUNT};
use super::choice::{can_start_part, infer_labels};
use super::early_timeout::allows_early_timeouts;
use super::graph::{Anchor, Graph, Insertions, NodeKind};
use super::knowledge::{Fact, Holders, list_unknown_names, route_facts};
use super::liveness::Dataflow;
use super::sparse_loop::find_sparse_loops;
use super::view::{END, View};
use crate::diagnostic::Diagnostics;
use crate::program::{Action, ActionKind, BodyId, Message, MessageKind, NameId, Procedure, SiteId};
use std::collections::{BTreeSet, HashSet};

/// The rounds that add one binding each, which keeps their number minimal. Later rounds add all
/// that are missing, because a round analyses the whole body.
const MINIMAL_ROUND_COUNT: usize = 64;

/// The greatest number of rounds for one body.
const MAX_ROUND_COUNT: usize = 128;

/// A message to add.
struct Insertion {
    anchor: Anchor,
    sender: NameId,
    receiver: NameId,
    kind: MessageKind,
    site: SiteId,
}

/// Returns the graph of `body` in which every name is started, can follow every choice that concerns
/// it, and knows the names that it uses. Returns `None` after an error, or if `budget` is exhausted.
pub(super) fn insert_messages(
    procedure: &mut Procedure,
    body: BodyId,
    inner_parts: &[Part],
    delegating_names: &BTreeSet<NameId>,
    budget: &mut Budget,
    diagnostics: &mut Diagnostics,
) -> Option<Graph> {
    // A name may need the number of a section that no message brings it. It then counts iterations.
    let (action_count, message_count) = (procedure.actions.len(), procedure.messages.len());
    let mut errors = Diagnostics::default();
    if let Some(graph) = run_rounds(
        procedure,
        body,
        inner_parts,
        delegating_names,
        true,
        budget,
        &mut errors,
    ) {
        if !graph.sparse_loops.is_empty() {
            let dataflow = Dataflow {
                procedure,
                graph: &graph,
                body,
                inner_parts,
            };
            route_facts(procedure, &graph, dataflow.list_demands(), &mut errors);
        }
        if errors.get_error_count() == 0 {
            return Some(graph);
        }
    }
    procedure.actions.truncate(action_count);
    procedure.messages.truncate(message_count);
    run_rounds(
        procedure,
        body,
        inner_parts,
        delegating_names,
        false,
        budget,
        diagnostics,
    )
}

fn run_rounds(
    procedure: &mut Procedure,
    body: BodyId,
    inner_parts: &[Part],
    delegating_names: &BTreeSet<NameId>,
    allows_sparse_loops: bool,
    budget: &mut Budget,
    diagnostics: &mut Diagnostics,
) -> Option<Graph> {
    let mut insertions = Insertions::new();
    let mut inserted = HashSet::new();
    // A new message is an action of its sender and its receiver, so it can make others necessary.
    for round in 0..MAX_ROUND_COUNT {
        let mut graph = Graph::build(procedure, body, &insertions);
        budget.charge_steps(count_round_steps(&graph))?;
        if allows_sparse_loops {
            find_sparse_loops(procedure, &mut graph);
        }
        let names = graph.scopes.keys().copied();
        let mut additions = Vec::from_iter(
            names
                .clone()
                .flat_map(|name| list_activations(procedure, &graph, name, delegating_names)),
        );
        additions.retain(|activation| inserted.insert((activation.anchor, activation.receiver)));
        let error_count = diagnostics.get_error_count();
        for name in Vec::from_iter(names.filter(|_| additions.is_empty())) {
            for node in infer_labels(&View::new(procedure, &graph, name)).new_labels {
                budget.charge_steps(VERTEX_STEP_COUNT)?;
                match create_label(procedure, &graph, node, name) {
                    Some(label) if inserted.insert((label.anchor, name)) => additions.push(label),
                    _ => report_unreachable_name(procedure, &graph, node, name, diagnostics),
                }
            }
        }
        if diagnostics.get_error_count() > error_count {
            return None;
        }
        if additions.is_empty() {
            let dataflow = Dataflow {
                procedure,
                graph: &graph,
                body,
                inner_parts,
            };
            let unknown_names = list_unknown_names(procedure, &graph, dataflow.list_demands());
            // Meeting one demand can meet others, so those of the earliest binding come first.
            let bindings = unknown_names
                .into_iter()
                .filter_map(|(name, user)| create_binding(procedure, &graph, name, user))
                .filter(|binding| inserted.insert((binding.anchor, binding.receiver)));
            let limit = if round < MINIMAL_ROUND_COUNT {
                1
            } else {
                usize::MAX
            };
            additions.extend(bindings.take(limit));
        }
        if additions.is_empty() {
            return Some(graph);
        }
        for addition in additions {
            add_message(procedure, addition, &mut insertions);
        }
    }
    let name = &procedure.header.name;
    let message = format!(
        "the labels and bindings of `{name}` need each other in a chain longer than {MAX_ROUND_COUNT}"
    );
    let error = diagnostics.add_error(name.span(), message);
    error.set_hint("split it into several procedures");
    None
}

/// Returns the number of nodes that one round visits, for all names and loops.
pub(super) fn count_round_steps(graph: &Graph) -> usize {
    let scopes = graph.scopes.values().map(|scope| scope.nodes.len());
    let loops = graph.loops.values().map(|entry| entry.end - entry.start);
    scopes.chain(loops).sum()
}

/// Returns a message that brings the binding of `name` closer to `user`.
fn create_binding(
    procedure: &Procedure,
    graph: &Graph,
    name: NameId,
    mut user: NameId,
) -> Option<Insertion> {
    let holders = Holders::compute(procedure, graph, Fact::Name(name));
    let mut binding = graph.scopes.get(&name).map_or(0, |scope| scope.nodes.start);
    // A name that is bound later hears of `name` through its binder.
    while let scope = &graph.scopes[&user]
        && scope.nodes.start > binding
    {
        match scope.binder? {
            binder if holders.is_known_before(scope.nodes.start, binder) => {
                binding = scope.nodes.start
            }
            binder => user = binder,
        }
    }
    let action = graph.get_action(binding)?;
    procedure.get_fanout(procedure[action].name, user)?;
    Some(Insertion {
        anchor: Anchor::AfterAction(action),
        sender: procedure[action].name,
        receiver: user,
        kind: MessageKind::Binding,
        site: procedure[action].site,
    })
}

fn create_label(
    procedure: &Procedure,
    graph: &Graph,
    node: usize,
    receiver: NameId,
) -> Option<Insertion> {
    let arm = graph.get_action(node)?;
    let Action {
        name, site, kind, ..
    } = &procedure[arm];
    procedure.get_fanout(*name, receiver)?;
    matches!(kind, ActionKind::Arm { .. }).then_some(Insertion {
        anchor: Anchor::AfterAction(arm),
        sender: *name,
        receiver,
        kind: MessageKind::Label,
        site: *site,
    })
}

fn report_unreachable_name(
    procedure: &Procedure,
    graph: &Graph,
    node: usize,
    name: NameId,
    diagnostics: &mut Diagnostics,
) {
    let description = procedure.describe_name(name);
    let action = graph.nodes.get(node).and_then(|_| graph.get_action(node));
    let (span, message) = match action.map(|action| &procedure[action]) {
        Some(action) => {
            let decider = procedure.describe_name(action.name);
            let message =
                format!("{description} depends on this choice, but {decider} cannot address it");
            (procedure[action.site].span, message)
        }
        None => {
            let message = format!("{description} depends on a choice that no name can tell it");
            (procedure[name].ident.span(), message)
        }
    };
    let hint = format!(
        "bind `{}` after the choice, or inside its arms",
        procedure[name].ident
    );
    diagnostics.add_error(span, message).set_hint(hint);
}

/// Lists a message before each first action of `name` that cannot start its part by itself.
fn list_activations(
    procedure: &Procedure,
    graph: &Graph,
    name: NameId,
    delegating_names: &BTreeSet<NameId>,
) -> Vec<Insertion> {
    let Some(binder) = graph.scopes[&name].binder else {
        return Vec::new();
    };
    let view = View::new(procedure, graph, name);
    let get_site = |node| graph.get_action(node).map(|action| procedure[action].site);
    let mut actions = view
        .nodes
        .keys()
        .filter_map(|&node| view.get_own_action(node));
    let can_time_out = allows_early_timeouts(procedure)
        && actions.any(|action| procedure.get_timed_sender(action).is_some());
    let mut holders = None;
    let mut activations = Vec::new();
    for (&node, _) in view
        .nodes
        .iter()
        .filter(|(_, node)| !node.is_started_on_entry)
    {
        let (anchor, first) = match graph.nodes[node].kind {
            NodeKind::LoopStart(id) if graph.is_participant(name, id) => {
                (Anchor::BeforeLoop(id), node)
            }
            NodeKind::Action(action)
                if procedure[action].name == name && !can_start_part(&view, node) =>
            {
                // The other names of a statement may block in it, so the message precedes them all.
                let is_same_statement = |&other: &usize| match graph.nodes[other].kind {
                    NodeKind::PerMember { .. } => true,
                    _ => get_site(other) == get_site(node),
                };
                let statement = (view.get_start()..=node)
                    .rev()
                    .take_while(is_same_statement);
                let actions = statement.filter_map(|other| Some((graph.get_action(other)?, other)));
                let (action, first) = actions.last().unwrap_or((action, node));
                (Anchor::BeforeAction(action), first)
            }
            _ => continue,
        };
        let (anchor, first) = find_member_statement(&view, first).unwrap_or((anchor, first));
        // A name that acts in the statement, or just before it, already knows that it is reached.
        let holders =
            holders.get_or_insert_with(|| Holders::compute(procedure, graph, Fact::Name(name)));
        let statement = (first..)
            .take_while(|&other| get_site(other).is_some() && get_site(other) == get_site(node));
        let earlier = std::iter::successors(Some(first), |&other| {
            match graph.nodes[other].predecessors[..] {
                [previous] if previous >= view.get_start() => Some(previous),
                _ => None,
            }
        });
        let get_sender = |other| {
            let actor = procedure[graph.get_action(other)?].name;
            let can_send = actor != name
                && graph.scopes[&actor].nodes.contains(&first)
                && procedure.get_fanout(actor, name).is_some();
            can_send.then_some(actor)
        };
        let mut earlier_senders = earlier.skip(1).filter_map(get_sender);
        let mut senders = statement
            .filter_map(get_sender)
            .chain(earlier_senders.clone());
        let mut sender = senders.find(|&actor| holders.is_known_before(first, actor));
        if delegating_names.contains(&sender.unwrap_or(binder)) {
            // A later round brings the binding to the name that acted last.
            sender = earlier_senders.next().or(sender);
        }
        // A timeout must start even if the names that it is written for have failed.
        let has_timeout = can_time_out && has_initial_timeout(&view, node);
        let activation = Insertion {
            anchor,
            sender: sender.filter(|_| !has_timeout).unwrap_or(binder),
            receiver: name,
            kind: MessageKind::Activation,
            site: (node..)
                .find_map(get_site)
                .expect("the name acts at or after the node"),
        };
        if has_timeout && let Some(anchor) = find_foreign_choice(&view, binder, first) {
            // It can make the other activations unnecessary, so the next round lists them again.
            return vec![Insertion {
                anchor,
                ..activation
            }];
        }
        activations.push(activation);
    }
    activations
}

/// Returns the position before the first statement from the node `start` on, and its node.
fn find_next_anchor(graph: &Graph, start: usize) -> Option<(Anchor, usize)> {
    (start..graph.nodes.len()).find_map(|node| match graph.nodes[node].kind {
        NodeKind::LoopStart(id) => Some((Anchor::BeforeLoop(id), node)),
        NodeKind::Action(action) => Some((Anchor::BeforeAction(action), node)),
        _ => None,
    })
}

/// Like [`find_next_anchor`], for the outermost statement around `node` that each member of the name
/// decides for itself. Every name that could start the members skips that statement.
fn find_member_statement(view: &View, node: usize) -> Option<(Anchor, usize)> {
    let is_enclosing = |&start: &usize| matches!(view.graph.nodes[start].kind, NodeKind::PerMember { owner, end } if owner == view.name && node < end);
    view.procedure[view.name].is_group.then_some(())?;
    find_next_anchor(view.graph, (view.get_start()..node).find(is_enclosing)?)
}

/// Returns whether the first action from `node` at which the name blocks is a receive or a gather
/// with a timeout.
fn has_initial_timeout(view: &View, node: usize) -> bool {
    let mut actions = view
        .nodes
        .range(node..)
        .filter_map(|(&node, _)| view.get_own_action(node));
    let first = actions.find(|&action| view.procedure[action].kind.can_block());
    first.is_some_and(|action| view.procedure.get_timed_sender(action).is_some())
}

/// Returns the position before the first statement in which a name other than `binder` decides
/// whether `node` is reached.
fn find_foreign_choice(view: &View, binder: NameId, node: usize) -> Option<Anchor> {
    let graph = view.graph;
    let (mut ancestors, mut choice) = (HashSet::from([node]), None);
    for (&index, entry) in view.nodes.range(..node).rev() {
        let arms = || entry.successors.iter().copied();
        if arms().any(|arm| ancestors.contains(&arm)) {
            ancestors.insert(index);
            let is_foreign = |arm| {
                graph
                    .get_action(arm)
                    .is_some_and(|arm| view.procedure[arm].name != binder)
            };
            if arms().any(|arm| arm != END && !ancestors.contains(&arm) && is_foreign(arm)) {
                choice = Some(index);
            }
        }
    }
    let (choice, mut start) = (choice?, view.get_start());
    loop {
        let entry = &graph.nodes[start];
        let end = match entry.kind {
            NodeKind::LoopStart(id) => graph.loops[&id].end + 1,
            NodeKind::PerMember { end, .. } => end + 1,
            _ => entry.end,
        };
        if end <= choice {
            start = end;
        } else if start < choice && node < end && graph.get_action(start).is_some() {
            start = *entry.successors.iter().rfind(|&&arm| arm <= choice)?;
        } else {
            return Some(find_next_anchor(graph, start)?.0);
        }
    }
}

fn add_message(procedure: &mut Procedure, insertion: Insertion, insertions: &mut Insertions) {
    let Insertion {
        sender,
        receiver,
        kind,
        site,
        ..
    } = insertion;
    let name = match kind {
        MessageKind::Label => format!("label: {}", procedure[site].text),
        MessageKind::Binding => "binding".into(),
        _ => "start".into(),
    };
    let message = procedure.add_message(Message {
        sender,
        receiver,
        kind,
        ty: syn::parse_quote!(()),
        name,
        site,
    });
    let send = ActionKind::Send {
        message,
        value: None,
        member: None,
        is_optional: false,
    };
    let receive = ActionKind::Receive {
        message,
        variable: None,
        guard: None,
        timeout: None,
    };
    for (name, kind) in [(sender, send), (receiver, receive)] {
        let action = procedure.add_action(Action {
            name,
            site,
            kind,
            merged_sites: Vec::new(),
        });
        insertions.entry(insertion.anchor).or_default().push(action);
    }
}
