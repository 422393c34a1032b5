//! Finds the values that each state must hold. A dead value is dropped, so that states which differ
//! only in it coincide for the checker.

use super::budget::{Budget, STORED_VALUE_STEP_COUNT};
use super::graph::Graph;
use super::knowledge::{Demand, Fact};
use super::machine::{Edge, Local, State, Update, Vertex, VertexKind, Wake};
use super::reassignment::{list_held_after_move, list_overwritten};
use super::{Part, Points};
use crate::diagnostic::Diagnostics;
use crate::program::{
    ActionId, ActionKind, BodyId, Code, LoopId, NameId, Procedure, RegionId, RegionKind,
    VariableId, list_counts, list_predicates,
};
use std::collections::BTreeSet;

/// Computes what the actions of one body read and write.
pub(super) struct Dataflow<'a> {
    pub procedure: &'a Procedure,
    pub graph: &'a Graph,
    pub body: BodyId,
    /// The parts of the `par` blocks inside the body.
    pub inner_parts: &'a [Part],
}

fn list_iterations(loops: Vec<LoopId>) -> impl Iterator<Item = Local> {
    loops.into_iter().map(|id| Local::Fact(Fact::Iteration(id)))
}

fn get_name_local(name: NameId) -> Local {
    Local::Fact(Fact::Name(name))
}

/// Lists the variables that the part of `name` in `body` returns.
pub(crate) fn list_results(procedure: &Procedure, body: BodyId, name: NameId) -> Vec<VariableId> {
    let results = procedure[body]
        .results
        .iter()
        .map(|&id| procedure.resolve_variable(id));
    results.filter(|&id| procedure[id].owner == name).collect()
}

/// Lists the variables that the part of `name` in `body` copies to its parent after each step.
pub(crate) fn list_published(procedure: &Procedure, body: BodyId, name: NameId) -> Vec<Local> {
    let variables = procedure[body].published_variables.iter();
    let own = variables.filter(|&&id| procedure[id].owner == name);
    own.map(|&id| Local::Variable(procedure.resolve_variable(id)))
        .collect()
}

/// Lists the cleanup blocks that run when a frame in `regions` leaves all of them, innermost first.
pub(crate) fn list_cleanups(procedure: &Procedure, regions: &[RegionId]) -> Vec<ActionId> {
    let cleanups = regions
        .iter()
        .rev()
        .filter_map(|&region| match procedure[region].kind {
            RegionKind::Scope { cleanup, .. } => cleanup,
            RegionKind::Within { .. } => None,
        });
    cleanups.collect()
}

impl Dataflow<'_> {
    fn list_code_uses<'a>(&self, codes: impl IntoIterator<Item = &'a Code>) -> Vec<Local> {
        let mut uses = Vec::new();
        for code in codes {
            let variables = code
                .variables
                .iter()
                .map(|&id| self.procedure.resolve_variable(id));
            uses.extend(variables.map(Local::Variable));
            uses.extend(code.names.iter().copied().map(get_name_local));
        }
        uses
    }

    /// Lists what `action` reads before it blocks, or in total if it does not.
    fn list_uses(&self, action: ActionId) -> Vec<Local> {
        let (procedure, graph) = (self.procedure, self.graph);
        let (name, kind) = (procedure[action].name, &procedure[action].kind);
        let node = graph.action_nodes[&action];
        let mut uses = match kind {
            ActionKind::Receive { timeout, .. } => self.list_code_uses(timeout),
            ActionKind::Enter(region) => self.list_code_uses([procedure[*region].kind.get_code()]),
            _ => self.list_code_uses(kind.list_code()),
        };
        match kind {
            &ActionKind::Send { message, .. } => {
                uses.push(get_name_local(procedure[message].receiver));
                uses.extend(list_iterations(
                    graph.list_message_loops(procedure, message),
                ));
            }
            &ActionKind::Gather { message, .. } => {
                uses.push(get_name_local(procedure[message].sender))
            }
            ActionKind::Arm { .. } => {
                uses.extend(list_iterations(
                    graph.list_advanced_counters(procedure, action),
                ));
                uses.extend(
                    graph
                        .list_skipped_names(procedure, action)
                        .into_iter()
                        .map(get_name_local),
                );
            }
            ActionKind::Bind { .. } => {
                uses.extend(list_iterations(graph.list_counted_loops(node, name)))
            }
            ActionKind::Call(call) => {
                uses.extend(call.participants.iter().copied().map(get_name_local));
                if call.key.is_none() {
                    uses.extend(list_iterations(
                        graph.list_frame_loops(node, &call.participants),
                    ));
                }
            }
            ActionKind::Par(bodies) => {
                for part in self
                    .inner_parts
                    .iter()
                    .filter(|part| part.name == name && bodies.contains(&part.body))
                {
                    uses.extend(&part.vertices[0].live);
                    uses.extend(list_iterations(
                        graph.list_frame_loops(node, &procedure[part.body].participants),
                    ));
                }
            }
            _ => {}
        }
        uses
    }

    /// Lists every use of a binding or a loop index in the body.
    pub fn list_demands(&self) -> Vec<Demand> {
        let mut demands = Vec::new();
        for (node, action) in (0..self.graph.nodes.len())
            .filter_map(|node| Some((node, self.graph.get_action(node)?)))
        {
            let guard_uses = match &self.procedure[action].kind {
                ActionKind::Receive { guard, .. } => self.list_code_uses(guard),
                _ => Vec::new(),
            };
            for (uses, is_after_arrival) in [(self.list_uses(action), false), (guard_uses, true)] {
                demands.extend(uses.into_iter().filter_map(|local| match local {
                    Local::Fact(fact) => Some(Demand {
                        fact,
                        node,
                        name: self.procedure[action].name,
                        is_after_arrival,
                    }),
                    _ => None,
                }));
            }
        }
        demands
    }

    /// Returns what a vertex reads, what it then defines, and what it reads after that.
    fn get_effects(&self, vertex: &Vertex, name: NameId, points: &Points) -> [Vec<Local>; 3] {
        let (procedure, graph) = (self.procedure, self.graph);
        let list_facts = |message| points[&message].facts.iter().copied().map(Local::Fact);
        let get_declared = |action: ActionId| {
            procedure[action]
                .kind
                .get_declared_variable()
                .map(Local::Variable)
        };
        let (mut uses, mut definitions, mut later_uses) = (Vec::new(), Vec::new(), Vec::new());
        match &vertex.kind {
            VertexKind::End => uses.extend(
                list_results(procedure, self.body, name)
                    .into_iter()
                    .map(Local::Variable),
            ),
            VertexKind::State(State::Receive(alternatives)) => {
                for alternative in alternatives {
                    let message = procedure[alternative.action].kind.get_received_message();
                    let mut loops = message.map_or_else(Vec::new, |message| {
                        graph.list_message_loops(procedure, message)
                    });
                    loops.retain(|&id| !alternative.updates.contains(&Update::Reset(id)));
                    uses.extend(list_iterations(loops));
                }
            }
            &VertexKind::State(State::Blocked(action)) => match &procedure[action].kind {
                ActionKind::Wait { condition, .. } => uses = self.list_code_uses([condition]),
                ActionKind::Gather {
                    message,
                    variable,
                    thresholds,
                    ..
                } => {
                    uses.push(Local::Variable(*variable));
                    uses.extend(self.list_code_uses(list_predicates(thresholds)));
                    uses.extend(list_iterations(
                        graph.list_message_loops(procedure, *message),
                    ));
                    if !points[message].is_join && list_counts(thresholds).next().is_some() {
                        uses.push(Local::Counts(action));
                    }
                }
                ActionKind::Par(bodies) => {
                    uses.extend(bodies.iter().copied().map(Local::BlockResult))
                }
                _ => {}
            },
            VertexKind::State(State::Start) => {}
            &VertexKind::Operation(action) => {
                uses = self.list_uses(action);
                match &procedure[action].kind {
                    ActionKind::Send { message, .. } => uses.extend(list_facts(*message)),
                    ActionKind::Bind { name, .. } => definitions.push(get_name_local(*name)),
                    ActionKind::Par(bodies) => {
                        definitions.extend(bodies.iter().copied().map(Local::BlockResult))
                    }
                    ActionKind::Branch { patterns, .. } => {
                        let variables = patterns.iter().flat_map(|pattern| &pattern.variables);
                        definitions.extend(variables.copied().map(Local::Variable));
                        uses.retain(|local| !definitions.contains(local));
                    }
                    &ActionKind::Gather { variable, .. } => {
                        definitions = vec![Local::Variable(variable), Local::Counts(action)];
                    }
                    ActionKind::Call(_) => {}
                    _ => definitions.extend(get_declared(action)),
                }
            }
            VertexKind::Step { wake, .. } => match wake {
                Wake::Message(alternative) => {
                    if let ActionKind::Receive { message, guard, .. } =
                        &procedure[alternative.action].kind
                    {
                        definitions
                            .extend(list_facts(*message).chain(get_declared(alternative.action)));
                        later_uses = self.list_code_uses(guard);
                    }
                }
                Wake::EarlyTimeout(timeout) => {
                    let action = timeout.target.action;
                    if let ActionKind::Gather { variable, .. } = procedure[action].kind {
                        uses = self.list_uses(action);
                        definitions = vec![Local::Variable(variable), Local::Counts(action)];
                    }
                }
                &Wake::Returned(action) => match &procedure[action].kind {
                    ActionKind::Par(bodies) => {
                        let results = bodies
                            .iter()
                            .flat_map(|&body| list_results(procedure, body, name));
                        definitions.extend(results.map(Local::Variable));
                    }
                    _ => definitions.extend(get_declared(action)),
                },
                Wake::Interrupted(_) | Wake::Abandon => {
                    let cleanups = list_cleanups(procedure, &vertex.regions).into_iter();
                    uses.extend(cleanups.flat_map(|cleanup| self.list_uses(cleanup)));
                    if let &Wake::Interrupted(region) = wake
                        && let RegionKind::Scope { condition, .. } = &procedure[region].kind
                    {
                        uses.extend(self.list_code_uses([condition]));
                    }
                }
                _ => {}
            },
        }
        if matches!(vertex.kind, VertexKind::State(_)) {
            uses.extend(list_published(procedure, self.body, name));
        }
        // A frame knows its own name.
        uses.retain(|&local| local != get_name_local(name));
        later_uses.retain(|&local| local != get_name_local(name));
        [uses, definitions, later_uses]
    }

    /// Returns what is live at the start of `edge`, and its updates of live indices.
    fn trace_edge(
        &self,
        edge: &Edge,
        vertices: &[Vertex],
        name: NameId,
    ) -> (BTreeSet<Local>, Vec<Update>) {
        let mut live = vertices[edge.target].live.clone();
        let timeout = edge
            .timeout
            .and_then(|action| self.procedure.get_duration(action));
        live.extend(self.list_code_uses(timeout));
        live.remove(&get_name_local(name));
        let mut updates = edge.updates.clone();
        updates.reverse();
        updates.retain(|&update| {
            let local = Local::Fact(Fact::Iteration(update.get_loop()));
            match update {
                Update::Reset(_) => live.remove(&local),
                Update::Increment(_) => live.contains(&local),
            }
        });
        updates.reverse();
        (live, updates)
    }

    /// Fills each [`Vertex::live`]. Returns `None` if `budget` is exhausted.
    fn propagate_uses(
        &self,
        vertices: &mut [Vertex],
        effects: &[[Vec<Local>; 3]],
        name: NameId,
        budget: &mut Budget,
    ) -> Option<()> {
        vertices.iter_mut().for_each(|vertex| vertex.live.clear());
        let mut sources = vec![Vec::new(); vertices.len()];
        for (index, vertex) in vertices.iter().enumerate() {
            vertex
                .edges
                .iter()
                .for_each(|edge| sources[edge.target].push(index));
        }
        let mut pending = BTreeSet::from_iter(0..vertices.len());
        while let Some(index) = pending.pop_last() {
            let [uses, definitions, later_uses] = &effects[index];
            let mut live = BTreeSet::from_iter(later_uses.iter().copied());
            for edge in &vertices[index].edges {
                live.append(&mut self.trace_edge(edge, vertices, name).0);
            }
            for local in definitions {
                live.remove(local);
            }
            live.extend(uses);
            budget.charge_steps(live.len())?;
            if live != vertices[index].live {
                vertices[index].live = live;
                pending.extend(&sources[index]);
            }
        }
        Some(())
    }

    /// Fills [`Vertex::live`], removes the updates of dead indices, and reports the variables that
    /// a frame cannot hold. Returns `None` if `budget` is exhausted.
    pub fn compute_liveness(
        &self,
        vertices: &mut [Vertex],
        name: NameId,
        points: &Points,
        budget: &mut Budget,
        diagnostics: &mut Diagnostics,
    ) -> Option<()> {
        let mut propagate = |vertices: &mut [Vertex], reassigned: &BTreeSet<VariableId>| {
            let get_effects = |vertex: &Vertex| {
                let mut effects = self.get_effects(vertex, name, points);
                for id in list_overwritten(self.procedure, vertex, reassigned) {
                    effects[0].retain(|&local| local != Local::Variable(id));
                    effects[1].push(Local::Variable(id));
                }
                effects
            };
            let effects = Vec::from_iter(vertices.iter().map(get_effects));
            self.propagate_uses(vertices, &effects, name, budget)?;
            Some((effects, list_held_after_move(self.procedure, vertices)))
        };
        let (mut effects, moved) = propagate(vertices, &BTreeSet::new())?;
        if !moved.is_empty() {
            // A variable that is read again after it was passed by value is `Copy`.
            let copied = propagate(vertices, &moved)?.1;
            effects = propagate(vertices, &(&moved - &copied))?.0;
        }
        for index in 0..vertices.len() {
            for edge_index in 0..vertices[index].edges.len() {
                let (live, updates) =
                    self.trace_edge(&vertices[index].edges[edge_index], vertices, name);
                vertices[index].edges[edge_index].updates = updates;
                self.check_shadowing(
                    &vertices[index],
                    edge_index,
                    &effects[index][1],
                    &live,
                    diagnostics,
                );
            }
            let held = match vertices[index].kind {
                VertexKind::State(_) | VertexKind::End => &vertices[index].live,
                _ => continue,
            };
            budget.charge_steps(STORED_VALUE_STEP_COUNT * held.len())?;
            self.check_annotations(held, diagnostics);
        }
        Some(())
    }

    /// The generated code keeps each variable under its own name, so two of one name cannot be live.
    fn check_shadowing(
        &self,
        vertex: &Vertex,
        edge_index: usize,
        definitions: &[Local],
        live: &BTreeSet<Local>,
        diagnostics: &mut Diagnostics,
    ) {
        let procedure = self.procedure;
        let mut declared: Vec<_> = list_variables(definitions).collect();
        if let VertexKind::Operation(action) = vertex.kind
            && let ActionKind::Branch { patterns, .. } = &procedure[action].kind
        {
            declared = patterns
                .get(edge_index)
                .map_or_else(Vec::new, |pattern| pattern.variables.clone());
        }
        for inner in declared {
            let ident = &procedure[inner].ident;
            if list_variables(live).any(|outer| outer != inner && procedure[outer].ident == *ident)
            {
                let owner = procedure.describe_name(procedure[inner].owner);
                let message =
                    format!("`{ident}` shadows a variable at {owner} that is used again later");
                diagnostics
                    .add_error(ident.span(), message)
                    .set_hint("rename one of them");
            }
        }
    }

    fn check_annotations(&self, held: &BTreeSet<Local>, diagnostics: &mut Diagnostics) {
        for variable in list_variables(held)
            .map(|id| &self.procedure[id])
            .filter(|variable| variable.ty.is_none())
        {
            let (ident, owner) = (&variable.ident, &self.procedure[variable.owner].ident);
            let message = format!(
                "`{ident}` is stored in the frame of `{owner}` between steps, so it needs a type"
            );
            let hint = format!(
                "write `let {ident}: Type = ...`; after a pattern, add `let {ident}: Type = {owner}.({ident});`"
            );
            diagnostics.add_error(ident.span(), message).set_hint(hint);
        }
    }
}

fn list_variables<'a>(
    locals: impl IntoIterator<Item = &'a Local>,
) -> impl Iterator<Item = VariableId> {
    locals.into_iter().filter_map(|local| match local {
        Local::Variable(id) => Some(*id),
        _ => None,
    })
}
