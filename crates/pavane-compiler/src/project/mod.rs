//! [`program`](crate::program) to one state machine for each name.
//!
//! | Module | Pass |
//! |---|---|
//! | `merge`, `signature` | Moves statements that are identical in all arms before their branch |
//! | `graph`, `view` | The control-flow graph, and how one name sees it |
//! | `choice`, `label` | Which name needs a label in which arm; adds the projection's own messages |
//! | `steps`, `atomicity`, `repair` | Verifies that those messages split no step, and changes the projection if they do |
//! | `sparse_loop` | Which names count only the parts of a loop in which they act |
//! | `knowledge` | Which bindings and loop indices travel with which messages |
//! | `machine`, `liveness` | Each name's states and steps, and the values that they hold |
//! | `early_timeout`, `inner_timeout`, `external_timeout` | Which timeouts also bound the wait for a label |
//! | `timeout_paths` | Whether such a timeout is allowed on every path |
//! | `flow` | The structured code of each step |
//! | `budget` | The limit on the work of these passes |

mod atomicity;
mod budget;
mod choice;
mod early_timeout;
mod external_timeout;
mod fingerprint;
mod flow;
mod graph;
mod inner_timeout;
mod interruptible_parts;
mod knowledge;
mod label;
mod lint;
mod liveness;
mod logging;
mod machine;
mod merge;
mod next_nodes;
mod reassignment;
mod repair;
mod signature;
mod sparse_loop;
mod steps;
mod timeout_paths;
mod view;

pub(crate) use atomicity::ENCLOSED_FLAG;
pub use budget::MAX_PROJECTION_STEP_COUNT;
pub(crate) use choice::BranchNotification;
pub(crate) use early_timeout::{can_hold_removed_timeout, describe_conflict};
pub(crate) use external_timeout::{describe_first_timeout, find_external_callees};
pub(crate) use fingerprint::MASK_ATTRIBUTE;
pub(crate) use flow::{Flow, Instruction};
pub(crate) use graph::{Graph, NodeKind};
pub(crate) use inner_timeout::find_inner_timeouts;
pub(crate) use knowledge::Fact;
pub(crate) use liveness::{list_cleanups, list_published, list_results};
pub(crate) use machine::{Alternative, Local, State, Update, Vertex, VertexKind, Wake};

use crate::diagnostic::{Diagnostic, Diagnostics};
use crate::program::{ActionId, BodyId, MAX_PART_COUNT, MessageId, MessageKind, NameId, Procedure};
use atomicity::{RelayedFlag, Verification, Verifier};
use budget::Budget;
use knowledge::Holders;
use liveness::Dataflow;
use repair::Repairs;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use view::View;

/// The greatest number of messages that one name receives, and of its states: both are `u16`.
const MAX_POINT_COUNT: usize = u16::MAX as usize;

/// A procedure with the state machines of its names.
pub(crate) struct Projection {
    pub procedure: Procedure,
    /// The graph of each body.
    pub graphs: BTreeMap<BodyId, Graph>,
    /// The participants of the procedure come first, in order.
    pub parts: Vec<Part>,
    pub points: Points,
    /// The names that learn of each arm.
    pub informed_names: HashMap<ActionId, Vec<(NameId, BranchNotification)>>,
    pub layout_hash: u64,
    pub fingerprint: u64,
    /// The fingerprint that releases 0.3.0 to 0.7.0 stored, which also covers log lines.
    pub previous_fingerprint: u64,
    /// For each site, a hash of what the fingerprint covers of it, or 0.
    pub site_hashes: Vec<u16>,
    /// The procedure before any pass changed it, for `pavane check --conformance`.
    pub outline: serde_json::Value,
    /// For each participant, the flags of the accesses around a call that its part would split.
    pub split_flags: BTreeMap<NameId, u16>,
    /// The calls of other choreographies, each with a flag that its callee must not have.
    pub external_calls: Vec<(ActionId, u16)>,
    pub relayed_flags: Vec<RelayedFlag>,
}

/// The projection of one body to one name.
pub(crate) struct Part {
    pub body: BodyId,
    pub name: NameId,
    /// The first is the initial state.
    pub vertices: Vec<Vertex>,
    /// The states in program order. A stored frame holds an index into this list.
    pub states: Vec<usize>,
    /// The code of each step and join.
    pub flows: BTreeMap<usize, Flow>,
    /// The messages that the part receives, by point index.
    pub messages: Vec<MessageId>,
    pub uncovered_calls: UncoveredCalls,
}

/// The calls and `par` statements behind an unbounded wait for a label, each with the
/// [`crate::program::timeout_flags`] that its external callees must not have.
pub(crate) type UncoveredCalls = BTreeMap<ActionId, u8>;

pub(crate) type Points = HashMap<MessageId, Point>;

/// The address and payload of one message.
pub(crate) struct Point {
    pub body: BodyId,
    pub index: u16,
    /// The facts that follow the value in the payload.
    pub facts: Vec<Fact>,
    pub is_join: bool,
    /// Whether the send causally follows the start of the receiving frame.
    pub follows_start: bool,
}

impl Projection {
    /// Returns the index of the part of `name` in `body`.
    pub fn get_part_index(&self, body: BodyId, name: NameId) -> usize {
        let mut parts = self.parts.iter();
        parts
            .position(|part| (part.body, part.name) == (body, name))
            .expect("a name that acts has a part")
    }
}

impl Part {
    /// Returns the state at the vertex `index`.
    pub fn get_state(&self, index: usize) -> &State {
        match &self.vertices[index].kind {
            VertexKind::State(state) => state,
            other => unreachable!("vertex {index} is {other:?}, not a state"),
        }
    }
}

impl State {
    /// Returns the action that the state blocks at, or the first of them.
    pub fn get_action(&self) -> Option<ActionId> {
        match self {
            Self::Start => None,
            Self::Receive(alternatives) => Some(alternatives[0].action),
            Self::Blocked(action) => Some(*action),
        }
    }

    /// Lists the actions that the state blocks at.
    pub fn list_actions(&self) -> Vec<ActionId> {
        match self {
            Self::Receive(alternatives) => (alternatives.iter())
                .map(|alternative| alternative.action)
                .collect(),
            _ => Vec::from_iter(self.get_action()),
        }
    }
}

/// Projects one of `procedures`, which were checked without errors. Returns `None` after reporting any.
pub(crate) fn project_procedure(
    procedures: &[Procedure],
    procedure: &Procedure,
    diagnostics: &mut Diagnostics,
) -> Option<Projection> {
    check_size(procedure, diagnostics)?;
    let earlier_diagnostics = diagnostics.clone();
    let projection = project_with_repairs(procedures, procedure, true, diagnostics)?;
    if !blocks_after_result(&projection) {
        return Some(projection);
    }
    // The initiator must learn the arm after all, to send a message that the projection added.
    *diagnostics = earlier_diagnostics;
    project_with_repairs(procedures, procedure, false, diagnostics)
}

/// Returns whether a step can set the result and then block, because the result moved before a branch.
fn blocks_after_result(projection: &Projection) -> bool {
    let index = projection.get_part_index(Procedure::ROOT_BODY, Procedure::INITIATOR);
    let vertices = &projection.parts[index].vertices;
    let mut pending = Vec::from_iter((0..vertices.len()).filter(|&index| {
        matches!(vertices[index].kind, VertexKind::Operation(action)
            if projection.procedure[action].kind.sets_result())
    }));
    let mut visited = BTreeSet::new();
    while let Some(index) = pending.pop() {
        if matches!(vertices[index].kind, VertexKind::State(_)) {
            return true;
        }
        let targets = vertices[index].edges.iter().map(|edge| edge.target);
        pending.extend(targets.filter(|&target| visited.insert(target)));
    }
    false
}

/// Returns `None` after reporting that `procedure` has too many parts or actions.
fn check_size(procedure: &Procedure, diagnostics: &mut Diagnostics) -> Option<()> {
    let inner_part_count: usize = procedure.bodies[1..]
        .iter()
        .map(|body| body.participants.len())
        .sum();
    if procedure.names.len() + inner_part_count > MAX_PART_COUNT
        || procedure.actions.len() > MAX_POINT_COUNT / 2
    {
        let message = format!(
            "`{}` has more than {MAX_PART_COUNT} names, counting them again in each `par` block, or more than {} actions",
            procedure.header.name,
            MAX_POINT_COUNT / 2,
        );
        let error = diagnostics.add_error(procedure.header.name.span(), message);
        error.set_hint("split it into several procedures");
        return None;
    }
    Some(())
}

/// Why [`run_passes`] has no result.
enum Failure {
    /// It has reported errors.
    Reported,
    /// Inserted receives split steps. It has added repairs for them if `has_new_repairs`.
    Split {
        errors: Vec<Diagnostic>,
        has_new_repairs: bool,
    },
}

/// Projects `source` again after each repair, until no inserted receive splits a step.
fn project_with_repairs(
    procedures: &[Procedure],
    source: &Procedure,
    can_move_results: bool,
    diagnostics: &mut Diagnostics,
) -> Option<Projection> {
    let verifier = Verifier::new(procedures, source);
    let (mut repairs, mut budget) = (Repairs::default(), Budget::default());
    repairs.merge_options.can_move_results = can_move_results;
    let mut split_errors = Vec::new();
    loop {
        let mut new_diagnostics = diagnostics.clone();
        match run_passes(
            source,
            &verifier,
            &mut repairs,
            &mut budget,
            &mut new_diagnostics,
        ) {
            Err(
                Failure::Reported
                | Failure::Split {
                    has_new_repairs: false,
                    ..
                },
            ) if repairs.has_hoisted_round_trip => {
                (repairs, budget) = Default::default();
                repairs.merge_options.can_move_results = can_move_results;
                repairs.keeps_round_trips = true;
            }
            Err(Failure::Split {
                errors,
                has_new_repairs,
            }) => {
                if !errors.is_empty() {
                    split_errors = errors;
                }
                if !has_new_repairs {
                    break;
                }
            }
            // The delegate may have no way to learn the binding. The cause of that error is the split.
            Err(Failure::Reported)
                if !repairs.delegating_names.is_empty() && !budget.is_exhausted() =>
            {
                break;
            }
            result => {
                *diagnostics = new_diagnostics;
                return result.ok();
            }
        }
    }
    for error in split_errors {
        diagnostics.add_error(error.span, error.message).hint = error.hint;
    }
    None
}

fn run_passes(
    source: &Procedure,
    verifier: &Verifier,
    repairs: &mut Repairs,
    budget: &mut Budget,
    diagnostics: &mut Diagnostics,
) -> Result<Projection, Failure> {
    let outline = crate::describe::describe_outline(source);
    let mut procedure = source.clone();
    let moves = merge::merge_identical_statements(&mut procedure, &repairs.merge_options);
    repairs.hoist_statements(&mut procedure);
    let error_count = diagnostics.get_error_count();
    let mut projection = Projection {
        procedure,
        graphs: BTreeMap::new(),
        parts: Vec::new(),
        points: Points::new(),
        informed_names: HashMap::new(),
        layout_hash: 0,
        fingerprint: 0,
        previous_fingerprint: 0,
        site_hashes: fingerprint::hash_sites(source),
        outline,
        split_flags: BTreeMap::new(),
        external_calls: Vec::new(),
        relayed_flags: Vec::new(),
    };
    // A `par` needs the values that are live at the entry of its blocks, which have greater ids.
    for body in (0..projection.procedure.bodies.len()).rev().map(BodyId) {
        if let Some(graph) = label::insert_messages(
            &mut projection.procedure,
            body,
            &projection.parts,
            &repairs.delegating_names,
            budget,
            diagnostics,
        ) {
            let procedure = &projection.procedure;
            let Verification {
                splits,
                split_flags,
            } = verifier.verify_body(procedure, &moves, body, &graph);
            let has_new_repairs = repairs.add_repairs(procedure, &moves, &splits);
            let refused_splits = splits.iter().filter(|split| !split.is_round_trip);
            let errors = Vec::from_iter(
                refused_splits.map(|split| repair::describe_split(procedure, split)),
            );
            if has_new_repairs || !errors.is_empty() {
                return Err(Failure::Split {
                    errors,
                    has_new_repairs,
                });
            }
            for (name, flags) in split_flags {
                *projection.split_flags.entry(name).or_default() |= flags;
            }
            project_body(&mut projection, body, &graph, budget, diagnostics);
            projection.graphs.insert(body, graph);
        }
        if budget.is_exhausted() {
            let name = &projection.procedure.header.name;
            let message = format!(
                "`{name}` is too large: its projection takes more than {MAX_PROJECTION_STEP_COUNT} steps"
            );
            diagnostics.add_error(name.span(), message).set_hint(
                "split it into several procedures; each statement takes steps for every name in scope, live variable and enclosing loop or region",
            );
            return Err(Failure::Reported);
        }
        // After an error, a block may need a loop index of its own at its entry, which no `par` has.
        if diagnostics.get_error_count() > error_count {
            return Err(Failure::Reported);
        }
    }
    projection.parts.sort_by_key(|part| (part.body, part.name));
    projection.external_calls = verifier.list_external_calls();
    projection.relayed_flags = verifier.list_relayed_flags();
    projection.layout_hash = fingerprint::hash_layout(&projection);
    projection.fingerprint = fingerprint::compute_fingerprint(&projection, false);
    projection.previous_fingerprint = fingerprint::compute_fingerprint(&projection, true);
    Ok(projection)
}

/// Returns `None` if `budget` is exhausted.
fn project_body(
    projection: &mut Projection,
    body: BodyId,
    graph: &Graph,
    budget: &mut Budget,
    diagnostics: &mut Diagnostics,
) -> Option<()> {
    let procedure = &projection.procedure;
    budget.charge_steps(label::count_round_steps(graph))?;
    lint::check_partial_gathers(procedure, graph, diagnostics);
    let dataflow = Dataflow {
        procedure,
        graph,
        body,
        inner_parts: &projection.parts,
    };
    let mut facts = knowledge::route_facts(procedure, graph, dataflow.list_demands(), diagnostics);
    let mut messages_by_name = BTreeMap::<_, Vec<_>>::new();
    for &message in graph.receive_nodes.keys() {
        messages_by_name
            .entry(procedure[message].receiver)
            .or_default()
            .push(message);
    }
    for messages in messages_by_name.values_mut() {
        messages.sort_by_key(|message| graph.send_nodes[message]);
        for (&message, index) in messages.iter().zip(0..=u16::MAX) {
            let point = Point {
                body,
                index,
                facts: Vec::from_iter(facts.remove(&message).unwrap_or_default()),
                is_join: procedure[message].kind == MessageKind::Reply { is_join: true },
                follows_start: false,
            };
            projection.points.insert(message, point);
        }
    }
    let (mut parts, mut skipped_messages) = (Vec::new(), BTreeSet::new());
    for (&name, scope) in &graph.scopes {
        let messages = messages_by_name.remove(&name).unwrap_or_default();
        if scope.binder.is_some() && messages.is_empty() {
            continue;
        }
        let view = View::new(procedure, graph, name);
        let inference = choice::infer_labels(&view);
        for (&node, &means) in &inference.informed_arms {
            if let Some(arm) = graph.get_action(node) {
                projection
                    .informed_names
                    .entry(arm)
                    .or_default()
                    .push((name, means));
            }
        }
        let (mut vertices, uncovered_calls) =
            machine::build_machine(&view, &inference, budget, diagnostics)?;
        dataflow.compute_liveness(&mut vertices, name, &projection.points, budget, diagnostics)?;
        early_timeout::check_skipped_facts(procedure, &vertices, &projection.points, diagnostics);
        for (_, timeout) in early_timeout::list_early_timeouts(&vertices) {
            skipped_messages.extend(&timeout.skipped_messages);
            let list = projection.outline["early_timeouts"].as_array_mut();
            let sites = early_timeout::describe_traced_sites(procedure, graph, timeout);
            list.expect("the outline has the list").extend(sites);
        }
        let mut part = Part {
            body,
            name,
            flows: flow::structure_machine(procedure, graph, &vertices),
            states: (0..vertices.len())
                .filter(|&index| matches!(vertices[index].kind, VertexKind::State(_)))
                .collect(),
            vertices,
            messages,
            uncovered_calls,
        };
        let mut states = std::mem::take(&mut part.states);
        states.sort_by_key(|&index| {
            (
                index > 0,
                part.get_state(index)
                    .get_action()
                    .map(|action| graph.action_nodes[&action]),
            )
        });
        parts.push(Part { states, ..part });
    }
    for part in parts.iter().filter(|part| !part.messages.is_empty()) {
        let fact = Fact::Started(part.name);
        let holders = Holders::compute_without(procedure, graph, fact, skipped_messages.clone());
        for &message in &part.messages {
            let (node, sender) = (graph.send_nodes[&message], procedure[message].sender);
            let point = projection.points.entry(message);
            point.and_modify(|point| point.follows_start = holders.is_known_before(node, sender));
        }
    }
    projection.parts.extend(parts);
    Some(())
}
