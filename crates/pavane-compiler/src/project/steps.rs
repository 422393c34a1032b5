//! The steps that the source gives one name.
//!
//! A name goes from one action to the next without blocking, unless a choice of another name decides
//! which action that is. A position on such a path is *critical* if another step could observe an
//! interruption there: the name accesses the state of its role both before and after it. A send
//! counts as an earlier access, because its receiver could react before the rest of the step has run.

use super::graph::NodeKind;
use super::next_nodes::NextNodes;
use super::repair::collect_actions;
use super::view::{END, View};
use crate::local_code::analyze_code;
use crate::program::{
    ActionId, ActionKind, Call, Effect, NameId, Procedure, RegionKind, VariableId,
};
use crate::source_text::format_tokens;
use std::collections::{BTreeMap, BTreeSet, HashMap};

/// A position in the part of one name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub(super) enum Position {
    Entry,
    Action(ActionId),
    Exit,
}

/// The accesses to state in the steps that start and end a part. A call and its return belong to
/// steps of the caller.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct OuterAccesses {
    pub has_earlier: bool,
    /// Without `has_earlier`, whether a send to the only other participant precedes the part. It is an
    /// access unless that participant sends the label or binding, for which it may need the message.
    pub has_earlier_send: bool,
    pub has_later: bool,
    /// Whether a `within` or `scope` of a caller can skip each action of the part. It implies `has_later`.
    pub is_interruptible: bool,
}

impl OuterAccesses {
    pub const BOTH: Self = Self::new(true, true);
    /// The values with an access.
    pub const CASES: [Self; 8] = [
        Self::new(true, false),
        Self::new(false, true),
        Self::BOTH,
        Self::new(false, true).with_interruption(true),
        Self::BOTH.with_interruption(true),
        Self::new(false, false).with_earlier_send(true),
        Self::new(false, true).with_earlier_send(true),
        Self::new(false, true)
            .with_earlier_send(true)
            .with_interruption(true),
    ];

    pub const fn new(has_earlier: bool, has_later: bool) -> Self {
        Self {
            has_earlier,
            has_earlier_send: false,
            has_later,
            is_interruptible: false,
        }
    }

    pub const fn with_interruption(self, is_interruptible: bool) -> Self {
        Self {
            has_later: self.has_later || is_interruptible,
            is_interruptible,
            ..self
        }
    }

    pub const fn with_earlier_send(self, has_earlier_send: bool) -> Self {
        Self {
            has_earlier_send: has_earlier_send && !self.has_earlier,
            ..self
        }
    }

    /// Counts the send of `has_earlier_send` as an access.
    pub fn count_earlier_send(self) -> Self {
        Self::new(self.has_earlier || self.has_earlier_send, self.has_later)
            .with_interruption(self.is_interruptible)
    }

    pub fn join(self, other: Self) -> Self {
        Self::new(
            self.has_earlier | other.has_earlier,
            self.has_later | other.has_later,
        )
        .with_earlier_send(self.has_earlier_send | other.has_earlier_send)
    }

    /// Returns the bit of the value in a set of [`Self::CASES`], or 0.
    pub fn get_flag(self) -> u16 {
        let index = Self::CASES.iter().position(|&case| case == self);
        index.map_or(0, |index| 1 << index)
    }
}

/// Lists the entry and the source actions of the name, each with the nodes that it continues at.
pub(super) fn list_continuations<'a>(
    view: &'a View,
) -> impl Iterator<Item = (Position, &'a [usize])> {
    view.nodes.iter().filter_map(|(&node, entry)| {
        let successors = &entry.successors[..];
        match view.get_own_action(node) {
            None => (node == 0).then_some((Position::Entry, successors)),
            Some(action) if view.procedure.is_inserted(action) => None,
            // An interruption starts a step of its own.
            Some(action) if matches!(view.procedure[action].kind, ActionKind::Enter(_)) => {
                Some((Position::Action(action), &successors[..1]))
            }
            Some(action) => Some((Position::Action(action), successors)),
        }
    })
}

/// The paths that one name takes without a label, in a graph without inserted messages.
pub(super) struct Steps<'a> {
    procedure: &'a Procedure,
    /// The positions that follow each position, unless they depend on a choice of another name.
    pub edges: BTreeMap<Position, Vec<Position>>,
    /// The actions inside a `within` or `scope` of the name.
    interruptible_actions: BTreeSet<ActionId>,
    /// The arms that follow a failed condition of a `scope`, or an interruption that may run a `cleanup`,
    /// also one of a callee or a `par` block.
    scope_failures: BTreeSet<ActionId>,
}

impl<'a> Steps<'a> {
    pub fn new(view: &View<'a>) -> Self {
        let (procedure, graph) = (view.procedure, view.graph);
        let next_nodes = NextNodes::new(view);
        let list_positions = |&successor: &usize| {
            let nodes = next_nodes.list_nodes(successor).flat_map(|node| {
                match graph.nodes.get(node).map(|entry| entry.kind) {
                    Some(NodeKind::LoopEnd(id)) => {
                        Vec::from_iter(next_nodes.list_nodes(graph.loops[&id].start))
                    }
                    _ => vec![node],
                }
            });
            nodes.filter_map(|node| match node {
                END => Some(Position::Exit),
                _ => view.get_own_action(node).map(Position::Action),
            })
        };
        let edges = list_continuations(view)
            .map(|(position, nodes)| (position, nodes.iter().flat_map(list_positions).collect()));
        let (mut interruptible_actions, mut scope_failures) = (BTreeSet::new(), BTreeSet::new());
        // The end and the interrupted arm of each region around the node.
        let mut regions = Vec::new();
        for (&node, entry) in &view.nodes {
            let Some(action) = view.get_own_action(node) else {
                continue;
            };
            regions.retain(|&(end, _)| node < end);
            interruptible_actions.extend((!regions.is_empty()).then_some(action));
            if !regions.is_empty() && may_have_inner_cleanup(procedure, action) {
                scope_failures.extend(regions.iter().map(|&(_, arm)| arm));
            }
            if let ActionKind::Enter(region) = procedure[action].kind {
                regions.push((entry.successors[1], procedure[region].exits[0]));
                let is_scope = matches!(procedure[region].kind, RegionKind::Scope { .. });
                scope_failures.extend(is_scope.then_some(procedure[region].exits[0]));
                if let RegionKind::Scope {
                    cleanup: Some(_), ..
                } = procedure[region].kind
                {
                    let enclosing = procedure[region].enclosing_regions.iter();
                    scope_failures.extend(enclosing.map(|&outer| procedure[outer].exits[0]));
                }
            }
        }
        Self {
            procedure,
            edges: edges.collect(),
            interruptible_actions,
            scope_failures,
        }
    }

    /// Lists the accesses to the role's state with the sends, except those to `exempt_receivers`. Lists
    /// them again with the actions that an interruption would skip instead.
    fn list_accesses(
        &self,
        outer: OuterAccesses,
        exempt_receivers: &BTreeSet<NameId>,
    ) -> [Vec<Position>; 2] {
        let mut accesses = self.select_actions(|action| {
            self.scope_failures.contains(&action) || accesses_state(self.procedure, action)
        });
        accesses.extend(outer.has_earlier.then_some(Position::Entry));
        let mut later_accesses = accesses.clone();
        later_accesses.extend(self.select_actions(|action| {
            (outer.is_interruptible || self.interruptible_actions.contains(&action))
                && !matches!(self.procedure[action].kind, ActionKind::Arm { .. })
        }));
        later_accesses.extend(outer.has_later.then_some(Position::Exit));
        // A `scope` tests its condition again before each later step. But its entry enables its `cleanup`.
        let is_plain_entry = |action: ActionId| {
            matches!(self.procedure[action].kind, ActionKind::Enter(_))
                && !enters_cleanup_scope(self.procedure, action)
        };
        accesses.retain(
            |&position| !matches!(position, Position::Action(action) if is_plain_entry(action)),
        );
        accesses.extend(self.select_actions(|action| {
            matches!(self.procedure[action].kind, ActionKind::Send { message, .. }
                if !exempt_receivers.contains(&self.procedure[message].receiver))
        }));
        [accesses, later_accesses]
    }

    /// Lists the positions between two accesses of one step, of which `outer` are around the part.
    /// A send to `exempt_receiver` is no access. A send, or a binding that may need one, is a later access if it
    /// `is_enclosed` by a region of any name, since the label or binding before it may never come.
    pub fn list_critical_positions(
        &self,
        outer: OuterAccesses,
        exempt_receiver: Option<NameId>,
        is_enclosed: &dyn Fn(ActionId) -> bool,
    ) -> BTreeSet<Position> {
        let [accesses, mut later_accesses] =
            self.list_accesses(outer, &BTreeSet::from_iter(exempt_receiver));
        later_accesses.extend(self.select_actions(|action| {
            is_enclosed(action)
                && matches!(
                    self.procedure[action].kind,
                    ActionKind::Send { .. } | ActionKind::Bind { .. }
                )
        }));
        self.list_positions_between(accesses, later_accesses)
    }

    /// Returns whether the step that starts the part can access the state, or send to a name outside `exempt_receivers`.
    pub fn begins_with_access(&self, exempt_receivers: &[NameId]) -> bool {
        let receivers = exempt_receivers.iter().copied().collect();
        let [accesses, _] = self.list_accesses(OuterAccesses::default(), &receivers);
        !(self.list_positions_between(vec![Position::Entry], accesses)).is_empty()
    }

    /// Returns the accesses around each call and `par`, of which `outer` are around the part.
    pub fn list_call_accesses(&self, outer: OuterAccesses) -> BTreeMap<Position, OuterAccesses> {
        let calls = self.select_actions(|action| {
            matches!(
                self.procedure[action].kind,
                ActionKind::Call(_) | ActionKind::Par(_)
            )
        });
        let mut calls_by_participants = BTreeMap::<_, Vec<_>>::new();
        for call in calls {
            let mut participants = BTreeSet::from_iter(self.list_participants(call));
            // With a third participant, the label or binding may come from another name than the receiver.
            if participants.len() > 2 {
                participants.clear();
            }
            calls_by_participants
                .entry(participants)
                .or_default()
                .push(call);
        }
        let mut result = BTreeMap::new();
        for (participants, calls) in calls_by_participants {
            // A participant may need the message before it can send a label or binding.
            let [accesses, later_accesses] = self.list_accesses(outer, &participants);
            let [accesses_with_sends, _] = self.list_accesses(outer, &BTreeSet::new());
            let [preceded, preceded_by_send] = [accesses, accesses_with_sends].map(|accesses| {
                let earlier = self.list_positions_between(accesses, calls.clone());
                BTreeSet::from_iter(earlier.iter().flat_map(|position| &self.edges[position]))
            });
            let followed = self.list_positions_between(calls.clone(), later_accesses);
            result.extend(calls.into_iter().map(|call| {
                let has_earlier = preceded.contains(&call)
                    || matches!(call, Position::Action(action) if mentions_state(&self.procedure[action].kind));
                let accesses = OuterAccesses::new(has_earlier, followed.contains(&call));
(call, accesses.with_earlier_send(preceded_by_send.contains(&call)))
            }));
        }
        result
    }

    fn list_participants(&self, call: Position) -> Vec<NameId> {
        let Position::Action(action) = call else {
            return Vec::new();
        };
        match &self.procedure[action].kind {
            ActionKind::Call(call) => call.participants.clone(),
            ActionKind::Par(bodies) => (bodies.iter())
                .flat_map(|&body| self.procedure[body].participants.iter().copied())
                .collect(),
            _ => Vec::new(),
        }
    }

    /// Lists the positions between a declaration and a use of variables that a frame cannot store.
    pub fn list_positions_with_temporaries(&self) -> BTreeSet<Position> {
        let procedure = self.procedure;
        let is_temporary = |&variable: &VariableId| {
            let ty = procedure[variable].ty.as_ref();
            ty.is_none_or(|ty| format_tokens(ty).contains(['&', '\'']))
        };
        let declarations = self.select_actions(|action| {
            let variable = procedure[action].kind.get_declared_variable();
            variable.as_ref().is_some_and(is_temporary)
        });
        let uses = self.select_actions(|action| {
            let mut codes = procedure[action].kind.list_code().into_iter();
            codes.any(|code| code.variables.iter().any(is_temporary))
        });
        self.list_positions_between(declarations, uses)
    }

    fn select_actions(&self, predicate: impl Fn(ActionId) -> bool) -> Vec<Position> {
        let mut positions = Vec::from_iter(self.edges.keys().copied());
        positions
            .retain(|position| matches!(position, Position::Action(action) if predicate(*action)));
        positions
    }

    /// Lists the positions that a step passes from one of `sources`, inclusive, to one of `targets`.
    fn list_positions_between(
        &self,
        mut sources: Vec<Position>,
        mut targets: Vec<Position>,
    ) -> BTreeSet<Position> {
        let (mut visited, mut predecessors) = (BTreeSet::new(), HashMap::<_, Vec<_>>::new());
        while let Some(position) = sources.pop() {
            if !visited.insert(position) {
                continue;
            }
            for &next in self.edges.get(&position).into_iter().flatten() {
                if !matches!(next, Position::Action(action) if ends_step(&self.procedure[action].kind))
                {
                    predecessors.entry(next).or_default().push(position);
                    sources.push(next);
                }
            }
        }
        let mut positions = BTreeSet::new();
        while let Some(position) = targets.pop() {
            let previous = predecessors.remove(&position).unwrap_or_default();
            positions.extend(&previous);
            targets.extend(previous);
        }
        positions
    }
}

/// Returns whether `action` starts a frame that may be inside a `scope` with a `cleanup`. Any callee may.
fn may_have_inner_cleanup(procedure: &Procedure, action: ActionId) -> bool {
    let ActionKind::Par(bodies) = &procedure[action].kind else {
        return matches!(
            procedure[action].kind,
            ActionKind::Call(Call { key: None, .. })
        );
    };
    let mut inner_actions = Vec::new();
    for statement in bodies.iter().flat_map(|&body| &procedure[body].statements) {
        collect_actions(statement, &mut inner_actions);
    }
    inner_actions.into_iter().any(|inner| {
        procedure[inner].name == procedure[action].name
            && (enters_cleanup_scope(procedure, inner) || may_have_inner_cleanup(procedure, inner))
    })
}

fn enters_cleanup_scope(procedure: &Procedure, action: ActionId) -> bool {
    matches!(procedure[action].kind, ActionKind::Enter(region)
        if matches!(procedure[region].kind, RegionKind::Scope { cleanup: Some(_), .. }))
}

/// Returns whether the action ends a step even if the name could continue at once.
pub(super) fn ends_step(kind: &ActionKind) -> bool {
    matches!(
        kind,
        ActionKind::Receive { .. } | ActionKind::Sleep(_) | ActionKind::Yield
    )
}

/// Returns whether `action` can read or change something that other frames can observe or change.
pub(super) fn accesses_state(procedure: &Procedure, action: ActionId) -> bool {
    match &procedure[action].kind {
        ActionKind::Local(Effect::Run | Effect::Emit | Effect::Defer, _)
        | ActionKind::Wait { .. }
        | ActionKind::Call(_)
        | ActionKind::Spawn { .. }
        | ActionKind::Par(_) => true,
        &ActionKind::Enter(region) => matches!(procedure[region].kind, RegionKind::Scope { .. }),
        kind => mentions_state(kind),
    }
}

/// Returns whether the expressions of an action, such as the arguments of a call, can access the state.
fn mentions_state(kind: &ActionKind) -> bool {
    let receivers: &[&str] = match kind {
        // A binding reads the topology from `context`.
        ActionKind::Bind { .. } => &["self"],
        _ => &["self", "context"],
    };
    let mut codes = kind.list_code();
    // A duration is only a lower bound.
    codes.truncate(codes.len() - usize::from(kind.get_timeout().is_some()));
    codes.into_iter().any(|code| {
        let identifiers = analyze_code(&code.expression, None).identifiers;
        (identifiers.iter()).any(|(ident, _)| receivers.iter().any(|receiver| ident == receiver))
    })
}
