//! Verifies that no receive which the projection inserted follows a critical position of a step.
//!
//! Whether a position near the start or the end of a `procedure` is critical depends on its callers.
//! Those of its own choreography count here. For the others, which a macro cannot see, it exports
//! the [`OuterAccesses`] that it would split as flags, and each such call asserts that its flag is clear.
//! A region of such a caller also concerns the callees, to which the procedure relays a flag.

use super::graph::{Graph, Insertions};
use super::interruptible_parts::InterruptibleParts;
use super::merge::{MergeOptions, Moves, merge_identical_statements};
use super::steps::{OuterAccesses, Position, Steps, list_continuations};
use super::view::View;
use crate::ast::Trigger;
use crate::program::{ActionId, ActionKind, BodyId, Call, MessageId, NameId, Procedure};
use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::rc::Rc;

/// The flag of a call inside a region of any name, beside those of [`OuterAccesses`]. It concerns all names
/// of the callee, whose first participant exports it.
pub(crate) const ENCLOSED_FLAG: u16 = 1 << OuterAccesses::CASES.len();

/// If `participant` has a caller with `caller_flag`, the callee of `action` has one with `callee_flag`.
pub(crate) struct RelayedFlag {
    pub participant: NameId,
    pub caller_flag: u16,
    pub action: ActionId,
    pub callee_flag: u16,
}

/// An inserted receive that directly follows a critical position.
pub(super) struct Split {
    pub body: BodyId,
    pub name: NameId,
    pub position: Position,
    pub message: MessageId,
    /// Whether the only earlier accesses are sends to the sender of `message`, which may need them to
    /// send it. No projection could then keep the step whole, so the split is no error.
    pub is_round_trip: bool,
    /// All critical positions of the name.
    pub critical_positions: Rc<BTreeSet<Position>>,
}

/// The result of [`Verifier::verify_body`].
#[derive(Default)]
pub(super) struct Verification {
    pub splits: Vec<Split>,
    /// The flags of the callers' accesses that the part of each participant would split.
    pub split_flags: BTreeMap<NameId, u16>,
}

/// Finds the splits in the projections of one procedure.
pub(super) struct Verifier<'a> {
    /// All procedures of the choreography.
    procedures: &'a [Procedure],
    source: &'a Procedure,
    /// `source` with every identical statement merged. A name does not wait for a choice that its
    /// next action does not depend on, so the steps of this form must be atomic too.
    merged: OnceCell<(Procedure, Moves)>,
    /// The graphs of both forms of each body.
    graphs: Vec<OnceCell<[Graph; 2]>>,
    /// The accesses around the calls of `source`, by the index of the participant.
    caller_accesses: OnceCell<BTreeMap<usize, OuterAccesses>>,
    /// The accesses around the part of each name in each `par` block.
    block_accesses: OnceCell<BTreeMap<(BodyId, NameId), Vec<OuterAccesses>>>,
    interruptible_parts: OnceCell<InterruptibleParts>,
}

impl<'a> Verifier<'a> {
    pub fn new(procedures: &'a [Procedure], source: &'a Procedure) -> Self {
        Self {
            procedures,
            source,
            merged: OnceCell::new(),
            graphs: source.bodies.iter().map(|_| OnceCell::new()).collect(),
            caller_accesses: OnceCell::new(),
            block_accesses: OnceCell::new(),
            interruptible_parts: OnceCell::new(),
        }
    }

    /// Verifies `graph`, the graph of `body` after `moves` and with the inserted messages.
    pub fn verify_body(
        &self,
        procedure: &Procedure,
        moves: &Moves,
        body: BodyId,
        graph: &Graph,
    ) -> Verification {
        let inserted_receives = (graph.receive_nodes.values().flatten())
            .filter_map(|&node| graph.get_action(node))
            .filter(|&action| procedure.is_inserted(action));
        let names = BTreeSet::from_iter(inserted_receives.map(|action| procedure[action].name));
        let mut verification = Verification::default();
        for name in names {
            let receives = list_inserted_receives(&View::new(procedure, graph, name));
            if receives.is_empty() {
                continue;
            }
            let forms = self.list_steps(body, name);
            let list_exact_splits = |outer, is_enclosed: &dyn Fn(ActionId) -> bool| {
                let list_positions = |exempt_receiver| {
                    self.list_critical_positions(moves, &forms, outer, exempt_receiver, is_enclosed)
                };
                let (positions, mut positions_by_sender) =
                    (Rc::new(list_positions(None)), BTreeMap::new());
                let splitting =
                    (receives.iter()).filter(|(position, _)| positions.contains(position));
                Vec::from_iter(splitting.map(|&(position, message)| {
                    let sender = procedure[message].sender;
                    let other_positions = (positions_by_sender.entry(sender))
                        .or_insert_with(|| list_positions(Some(sender)));
                    Split {
                        body,
                        name,
                        position,
                        message,
                        is_round_trip: !other_positions.contains(&position),
                        critical_positions: positions.clone(),
                    }
                }))
            };
            let list_enclosed_splits =
                |outer: OuterAccesses, is_enclosed: &dyn Fn(ActionId) -> bool| {
                    let mut splits = list_exact_splits(outer, is_enclosed);
                    if outer.has_earlier_send {
                        let is_from_participant = |split: &Split| {
                            (procedure[body].participants)
                                .contains(&procedure[split.message].sender)
                        };
                        splits.retain(is_from_participant);
                        let others = list_exact_splits(outer.count_earlier_send(), is_enclosed);
                        splits.extend(
                            others
                                .into_iter()
                                .filter(|split| !is_from_participant(split)),
                        );
                    }
                    splits
                };
            let list_splits = |outer| list_enclosed_splits(outer, &|_| false);
            // The callers are analyzed only if they make a difference.
            let possible = self.get_possible_accesses(body, name);
            let possible = possible.with_interruption(self.has_caller(body, name));
            if list_enclosed_splits(possible, &|_| true).is_empty() {
                continue;
            }
            let enclosed_actions = &self.get_interruptible_parts().enclosed_actions;
            let outer_cases = self.list_outer_accesses(body, name);
            let is_enclosed = |action| enclosed_actions.contains(&action);
            let splits =
                (outer_cases.iter()).flat_map(|&outer| list_enclosed_splits(outer, &is_enclosed));
            // A receive is reported once, as an error if any case makes it one.
            let mut splits = Vec::from_iter(splits);
            if outer_cases.len() > 1 {
                splits.sort_by_key(|split| (split.position, split.message, split.is_round_trip));
                splits.dedup_by_key(|split| (split.position, split.message));
            }
            verification.splits.extend(splits);
            let has_error = |splits: Vec<Split>| splits.iter().any(|split| !split.is_round_trip);
            let mut flags = 0;
            if body == Procedure::ROOT_BODY {
                let cases = OuterAccesses::CASES.into_iter();
                let cases = cases.filter(|&case| has_error(list_splits(case)));
                flags = cases.map(OuterAccesses::get_flag).sum();
            } else if self.has_caller(Procedure::ROOT_BODY, name) {
                // A region of a caller in another choreography cancels the block too.
                if (outer_cases.iter())
                    .any(|outer| has_error(list_splits(outer.with_interruption(true))))
                {
                    let cases = OuterAccesses::CASES
                        .into_iter()
                        .filter(|case| case.is_interruptible);
                    flags = cases.map(OuterAccesses::get_flag).sum();
                }
            }
            *verification.split_flags.entry(name).or_default() |= flags;
            // The call of a participant has the flag of an interruption too.
            if has_error(list_enclosed_splits(OuterAccesses::default(), &|_| true)) {
                *(verification.split_flags.entry(Procedure::INITIATOR)).or_default() |=
                    ENCLOSED_FLAG;
            }
        }
        verification
    }

    /// Returns the calls of other choreographies, each with a flag that its callee must not have.
    pub fn list_external_calls(&self) -> Vec<(ActionId, u16)> {
        let is_external =
            |call: &Call| !(self.procedures.iter()).any(|callee| is_call_of(call, callee));
        let calls = self
            .list_call_accesses(|kind| matches!(kind, ActionKind::Call(call) if is_external(call)));
        let mut flags = Vec::new();
        for (action, accesses) in calls {
            let kind = &self.source[action].kind;
            let is_enclosed = get_unkeyed_call(kind).is_some()
                && (self.get_interruptible_parts().enclosed_actions).contains(&action);
            let flag = accesses.with_interruption(is_enclosed).get_flag();
            flags.extend((flag != 0).then_some((action, flag)));
            if is_enclosed && is_first_call_action(kind) {
                flags.push((action, ENCLOSED_FLAG));
            }
        }
        flags
    }

    /// Lists what a region of a caller in another choreography means for each callee.
    pub fn list_relayed_flags(&self) -> Vec<RelayedFlag> {
        let (source, mut flags) = (self.source, Vec::new());
        if !self.has_caller(Procedure::ROOT_BODY, Procedure::INITIATOR) {
            return flags;
        }
        for outer in (OuterAccesses::CASES.into_iter()).filter(|case| case.is_interruptible) {
            let calls = self.list_call_accesses_with(
                |kind| get_unkeyed_call(kind).is_some(),
                |body, name| match body {
                    Procedure::ROOT_BODY if self.has_caller(body, name) => {
                        outer.count_earlier_send()
                    }
                    _ => self.get_possible_accesses(body, name),
                },
            );
            for (action, accesses) in calls {
                let enclosure = (outer == OuterAccesses::default().with_interruption(true))
                    .then_some((Procedure::INITIATOR, ENCLOSED_FLAG));
                let callers = [(source[action].name, outer.get_flag())]
                    .into_iter()
                    .chain(enclosure);
                flags.extend(callers.map(|(participant, caller_flag)| RelayedFlag {
                    participant,
                    caller_flag,
                    action,
                    callee_flag: accesses.with_interruption(true).get_flag(),
                }));
            }
        }
        let actions = (0..source.actions.len()).map(ActionId);
        let calls = actions.filter(|&action| is_first_call_action(&source[action].kind));
        flags.extend(calls.map(|action| RelayedFlag {
            participant: Procedure::INITIATOR,
            caller_flag: ENCLOSED_FLAG,
            action,
            callee_flag: ENCLOSED_FLAG,
        }));
        flags
    }

    fn get_interruptible_parts(&self) -> &InterruptibleParts {
        (self.interruptible_parts)
            .get_or_init(|| InterruptibleParts::new(self.procedures, self.source))
    }

    fn get_merged(&self) -> &(Procedure, Moves) {
        self.merged.get_or_init(|| {
            let mut procedure = self.source.clone();
            let options = MergeOptions {
                can_move_results: true,
                ..MergeOptions::default()
            };
            let moves = merge_identical_statements(&mut procedure, &options);
            (procedure, moves)
        })
    }

    fn get_graphs(&self, body: BodyId) -> &[Graph; 2] {
        self.graphs[body.0].get_or_init(|| {
            [self.source, &self.get_merged().0]
                .map(|procedure| Graph::build(procedure, body, &Insertions::new()))
        })
    }

    /// Returns the steps of `name` in the source, and in its merged form unless that has replaced the name.
    fn list_steps(&self, body: BodyId, name: NameId) -> (Steps<'_>, Option<Steps<'_>>) {
        let [source_graph, merged_graph] = self.get_graphs(body);
        let merged_steps = (merged_graph.scopes.contains_key(&name))
            .then(|| Steps::new(&View::new(&self.get_merged().0, merged_graph, name)));
        (
            Steps::new(&View::new(self.source, source_graph, name)),
            merged_steps,
        )
    }

    fn has_caller(&self, body: BodyId, name: NameId) -> bool {
        (body != Procedure::ROOT_BODY || matches!(self.source.header.trigger, Trigger::Call))
            && self.source[body].participants.contains(&name)
    }

    /// Returns the accesses around the part of `name` in `body`, for any caller that does not interrupt it.
    fn get_possible_accesses(&self, body: BodyId, name: NameId) -> OuterAccesses {
        if self.has_caller(body, name) {
            return OuterAccesses::BOTH;
        }
        let header = &self.source.header;
        let has_condition = header.guard.is_some()
            || matches!(header.trigger, Trigger::Start | Trigger::Timer { .. });
        OuterAccesses::new(has_condition, false)
    }

    /// Like [`Self::get_possible_accesses`], for the callers in this choreography.
    fn list_outer_accesses(&self, body: BodyId, name: NameId) -> Vec<OuterAccesses> {
        if !self.has_caller(body, name) {
            return vec![self.get_possible_accesses(body, name)];
        }
        let mut cases = if body == Procedure::ROOT_BODY {
            let mut participants = self.source[body].participants.iter();
            let index = participants.position(|&participant| participant == name);
            let accesses = (self.caller_accesses).get_or_init(|| self.list_caller_accesses());
            vec![
                index
                    .and_then(|index| accesses.get(&index).copied())
                    .unwrap_or_default(),
            ]
        } else {
            let accesses = (self.block_accesses).get_or_init(|| self.list_block_accesses());
            accesses
                .get(&(body, name))
                .cloned()
                .unwrap_or(vec![OuterAccesses::default()])
        };
        let is_interruptible = self.get_interruptible_parts().bodies.contains(&body);
        cases
            .iter_mut()
            .for_each(|case| *case = case.with_interruption(is_interruptible));
        cases
    }

    fn list_caller_accesses(&self) -> BTreeMap<usize, OuterAccesses> {
        let mut accesses_by_index = BTreeMap::<_, OuterAccesses>::new();
        for caller in self.procedures {
            let calls = Verifier::new(self.procedures, caller).list_call_accesses(
                |kind| matches!(kind, ActionKind::Call(call) if is_call_of(call, self.source)),
            );
            for (action, accesses) in calls {
                if let ActionKind::Call(call) = &caller[action].kind {
                    let entry = accesses_by_index.entry(call.index).or_default();
                    *entry = entry.join(accesses);
                }
            }
        }
        accesses_by_index
    }

    fn list_block_accesses(&self) -> BTreeMap<(BodyId, NameId), Vec<OuterAccesses>> {
        let (source, mut accesses_by_part) = (self.source, BTreeMap::new());
        for (action, accesses) in self.list_call_accesses(|kind| matches!(kind, ActionKind::Par(_)))
        {
            let (name, ActionKind::Par(bodies)) = (source[action].name, &source[action].kind)
            else {
                continue;
            };
            let mut bodies = bodies.clone();
            bodies.retain(|&body| source[body].participants.contains(&name));
            for (index, &body) in bodies.iter().enumerate() {
                // A block starts in the step in which the previous one blocks or ends.
                let siblings = OuterAccesses::new(index > 0, index + 1 < bodies.len());
                let mut cases = vec![accesses.join(siblings)];
                // So the later blocks overtake a first one that waits for a label or binding.
                if index == 0
                    && let Some(earlier) = self.find_overtaking_accesses(name, body, &bodies[1..])
                {
                    // A send is exempt only for the accesses after the `par`, which it precedes in the source.
                    cases.extend([accesses.join(earlier), earlier.count_earlier_send()]);
                }
                accesses_by_part.insert((body, name), cases);
            }
        }
        accesses_by_part
    }

    /// Returns the first steps of `name` in `later_blocks` as accesses before `first_block`, if they have any.
    fn find_overtaking_accesses(
        &self,
        name: NameId,
        first_block: BodyId,
        later_blocks: &[BodyId],
    ) -> Option<OuterAccesses> {
        let has_access = |exempt_receivers: &[NameId]| {
            (later_blocks.iter())
                .any(|&later| (self.list_steps(later, name).0).begins_with_access(exempt_receivers))
        };
        has_access(&[]).then(|| {
            // With a third participant, the label or binding may come from another name than the receiver.
            let participants = &self.source[first_block].participants;
            OuterAccesses::new(participants.len() > 2 || has_access(participants), false)
                .with_earlier_send(true)
        })
    }

    /// Returns the accesses around each call or `par` of `source` whose kind `is_selected`.
    fn list_call_accesses(
        &self,
        is_selected: impl Fn(&ActionKind) -> bool,
    ) -> BTreeMap<ActionId, OuterAccesses> {
        self.list_call_accesses_with(is_selected, |body, name| {
            self.get_possible_accesses(body, name)
        })
    }

    /// Like [`Self::list_call_accesses`], with the accesses of `get_outer` around each part.
    fn list_call_accesses_with(
        &self,
        is_selected: impl Fn(&ActionKind) -> bool,
        get_outer: impl Fn(BodyId, NameId) -> OuterAccesses,
    ) -> BTreeMap<ActionId, OuterAccesses> {
        let (source, mut result) = (self.source, BTreeMap::new());
        if !source
            .actions
            .iter()
            .any(|action| is_selected(&action.kind))
        {
            return result;
        }
        for body in (0..source.bodies.len()).map(BodyId) {
            let mut actions_by_name = BTreeMap::<_, Vec<_>>::new();
            for &action in self.get_graphs(body)[0].action_nodes.keys() {
                if is_selected(&source[action].kind) {
                    actions_by_name
                        .entry(source[action].name)
                        .or_default()
                        .push(action);
                }
            }
            for (name, actions) in actions_by_name {
                let (source_steps, merged_steps) = self.list_steps(body, name);
                let [source_calls, merged_calls] =
                    [Some(source_steps), merged_steps].map(|steps| {
                        let outer = get_outer(body, name);
                        steps
                            .map(|steps| steps.list_call_accesses(outer))
                            .unwrap_or_default()
                    });
                for action in actions {
                    let position = Position::Action(action);
                    let merged_position = resolve_position(&self.get_merged().1, position);
                    let both = (source_calls.get(&position).into_iter())
                        .chain(merged_calls.get(&merged_position));
                    result.insert(
                        action,
                        both.copied()
                            .fold(OuterAccesses::default(), OuterAccesses::join),
                    );
                }
            }
        }
        result
    }

    /// Returns the critical positions of both forms, by the ids that their actions have after `moves`.
    fn list_critical_positions(
        &self,
        moves: &Moves,
        (source_steps, merged_steps): &(Steps, Option<Steps>),
        outer: OuterAccesses,
        exempt_receiver: Option<NameId>,
        is_enclosed: &dyn Fn(ActionId) -> bool,
    ) -> BTreeSet<Position> {
        let mut positions =
            source_steps.list_critical_positions(outer, exempt_receiver, is_enclosed);
        let mut holders = source_steps.list_positions_with_temporaries();
        holders.retain(
            |position| matches!(position, Position::Action(action) if moves.has_moved(*action)),
        );
        positions.extend(holders);
        if let Some(merged_steps) = merged_steps {
            let merged_positions =
                merged_steps.list_critical_positions(outer, exempt_receiver, is_enclosed);
            positions.extend(source_steps.edges.keys().filter(|&&position| {
                merged_positions.contains(&resolve_position(&self.get_merged().1, position))
            }));
        }
        // `blocks_after_result` handles a result that has moved.
        positions.retain(
            |position| !matches!(position, Position::Action(action) if self.source[*action].kind.sets_result()),
        );
        let positions = positions.into_iter();
        BTreeSet::from_iter(positions.map(|position| resolve_position(moves, position)))
    }
}

/// Returns the call of `kind`, unless it starts a keyed instance, which outlives its callers.
fn get_unkeyed_call(kind: &ActionKind) -> Option<&Call> {
    match kind {
        ActionKind::Call(call) if call.key.is_none() => Some(call),
        _ => None,
    }
}

/// Returns whether `kind` is the one action that stands for its call in the search for [`ENCLOSED_FLAG`].
fn is_first_call_action(kind: &ActionKind) -> bool {
    get_unkeyed_call(kind).is_some_and(|call| call.index == 0)
}

pub(super) fn is_call_of(call: &Call, callee: &Procedure) -> bool {
    call.path.is_ident(&callee.header.name)
}

fn resolve_position(moves: &Moves, position: Position) -> Position {
    match position {
        Position::Action(action) => Position::Action(moves.resolve_action(action)),
        _ => position,
    }
}

/// Lists the positions after which the name can reach an inserted receive before its next source action.
fn list_inserted_receives(view: &View) -> Vec<(Position, MessageId)> {
    let procedure = view.procedure;
    let mut receives = HashMap::new();
    let find_receive = |receives: &HashMap<usize, MessageId>, nodes: &[usize]| {
        nodes.iter().find_map(|node| receives.get(node).copied())
    };
    // The end of a loop is visited before its start.
    loop {
        let previous_count = receives.len();
        for (&node, entry) in view.nodes.iter().rev() {
            let receive = match view.get_own_action(node) {
                Some(action) if !procedure.is_inserted(action) => None,
                Some(action) if procedure[action].kind.can_block() => {
                    procedure[action].kind.get_received_message()
                }
                _ => find_receive(&receives, &entry.successors),
            };
            receives.extend(receive.map(|receive| (node, receive)));
        }
        if receives.len() == previous_count {
            let pairs = list_continuations(view)
                .filter_map(|(position, nodes)| Some((position, find_receive(&receives, nodes)?)));
            return pairs.collect();
        }
    }
}
