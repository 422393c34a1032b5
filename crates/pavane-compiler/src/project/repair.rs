//! Changes the projection of a procedure so that an inserted receive no longer splits a step.
//!
//! | Repair | Effect |
//! |---|---|
//! | Hoisting | The rest of the step runs before the statements of other names that need the receive |
//! | Delegation | The name needs no label, because the name that knows the arm sends the activation |
//! | Pinning | An identical statement stays in its arms, behind the label |

use super::atomicity::Split;
use super::graph::{Graph, Insertions};
use super::merge::{MergeOptions, Moves, contains_endless_loop, list_exits};
use super::steps::{Position, Steps};
use super::view::View;
use crate::diagnostic::Diagnostic;
use crate::program::{ActionId, ActionKind, Effect, MessageKind, NameId, Procedure, Statement};
use std::collections::{BTreeMap, BTreeSet, HashMap};

/// The repairs that the earlier projections of a procedure have shown to be necessary.
#[derive(Default)]
pub(super) struct Repairs {
    pub merge_options: MergeOptions,
    /// The first actions of the statements that are hoisted.
    hoisted_actions: BTreeSet<ActionId>,
    /// The names that send an activation only if no other name has acted since they did.
    pub delegating_names: BTreeSet<NameId>,
    /// Whether a round trip is left as it is. Hoisting only a part of its step can cause a split.
    pub keeps_round_trips: bool,
    pub has_hoisted_round_trip: bool,
}

impl Repairs {
    /// Adds a repair for each of `splits` that has one left. Returns whether there was any.
    pub fn add_repairs(&mut self, procedure: &Procedure, moves: &Moves, splits: &[Split]) -> bool {
        let Some(body) = splits.first().map(|split| split.body) else {
            return false;
        };
        let graph = Graph::build(procedure, body, &Insertions::new());
        let mut splits_by_name = BTreeMap::<_, Vec<_>>::new();
        for split in splits {
            splits_by_name.entry(split.name).or_default().push(split);
        }
        let mut has_changed = false;
        for (name, splits) in splits_by_name {
            let steps = Steps::new(&View::new(procedure, &graph, name));
            let sends_activation = (procedure.messages.iter())
                .any(|message| message.sender == name && message.kind == MessageKind::Activation);
            // A repair is tried only after those before it have had no effect.
            let mut has_hoisted = false;
            for split in &splits {
                if !(split.is_round_trip && self.keeps_round_trips)
                    && self.hoist_step(&steps, split)
                {
                    has_hoisted = true;
                    self.has_hoisted_round_trip |= split.is_round_trip;
                }
            }
            // Delegation can fail, so it is tried only instead of an error.
            let needs_delegation =
                |split: &&Split| !split.is_round_trip && !steps.edges[&split.position].is_empty();
            if has_hoisted
                || sends_activation
                    && splits.iter().any(needs_delegation)
                    && self.delegating_names.insert(name)
            {
                has_changed = true;
                continue;
            }
            for split in splits {
                has_changed |= self.pin_step(procedure, moves, split);
            }
        }
        has_changed
    }

    /// Marks the actions from `split` to the end of its step for hoisting. Returns whether any is new.
    fn hoist_step(&mut self, steps: &Steps, split: &Split) -> bool {
        let (previous_count, mut pending) = (self.hoisted_actions.len(), vec![split.position]);
        while let Some(position) = pending.pop() {
            for &next in &steps.edges[&position] {
                if let Position::Action(action) = next
                    && self.hoisted_actions.insert(action)
                    && split.critical_positions.contains(&next)
                {
                    pending.push(next);
                }
            }
        }
        self.hoisted_actions.len() > previous_count
    }

    /// Keeps the action before `split`, and the critical ones that moved before it, in the arms that
    /// they left last. Returns whether it had moved.
    fn pin_step(&mut self, procedure: &Procedure, moves: &Moves, split: &Split) -> bool {
        let Position::Action(last_action) = split.position else {
            return false;
        };
        let Some((branch, actions)) = moves.list_actions_up_to(last_action) else {
            return false;
        };
        let actions = (actions.iter().rev())
            .filter(|&&action| procedure[action].name == split.name)
            .take_while(|&&action| split.critical_positions.contains(&Position::Action(action)));
        let pinned_actions = &mut self.merge_options.pinned_actions;
        let previous_count = pinned_actions.len();
        pinned_actions.extend(actions.map(|&action| (branch, action)));
        pinned_actions.len() > previous_count
    }

    /// Moves each marked statement up in its block, to the last statement that it must follow.
    pub fn hoist_statements(&self, procedure: &mut Procedure) {
        if self.hoisted_actions.is_empty() {
            return;
        }
        for index in 0..procedure.bodies.len() {
            let mut statements = std::mem::take(&mut procedure.bodies[index].statements);
            self.hoist_in_block(procedure, &mut statements);
            procedure.bodies[index].statements = statements;
        }
    }

    fn hoist_in_block(&self, procedure: &Procedure, block: &mut Vec<Statement>) {
        // Statements with equal ranks keep their order. No statement passes the rank `barrier`.
        let (mut ranks, mut last_ranks, mut barrier) = (Vec::new(), HashMap::new(), 0);
        for (index, statement) in block.iter_mut().enumerate() {
            self.hoist_in_statement(procedure, statement);
            let mut actions = Vec::new();
            collect_actions(statement, &mut actions);
            let is_barrier = !list_exits(statement).is_empty() || contains_endless_loop(statement);
            let is_hoisted = !is_barrier
                && (actions.first()).is_some_and(|first| self.hoisted_actions.contains(first))
                && !matches!(statement, &mut Statement::Action(action) if matches!(procedure[action].kind, ActionKind::Arm { .. }))
                && (actions.iter()).all(|&action| can_hoist(&procedure[action].kind));
            let rank = if is_hoisted {
                let dependencies =
                    (actions.iter()).flat_map(|&id| list_dependencies(procedure, id));
                let earlier_ranks = dependencies.filter_map(|key| last_ranks.get(&key).copied());
                earlier_ranks.fold(barrier, usize::max)
            } else {
                index + 1
            };
            for action in actions.iter().map(|&action| &procedure[action]) {
                last_ranks.insert(Dependency::Action(action.name), rank);
                match action.kind {
                    ActionKind::Bind { name, .. } => {
                        last_ranks.insert(Dependency::Binding(name), rank);
                    }
                    // The messages that the projection inserts at an arm must stay at its start.
                    ActionKind::Arm { .. } if index == 0 && actions.len() == 1 => barrier = rank,
                    ActionKind::Leave(_) => barrier = barrier.max(rank),
                    _ => {}
                }
            }
            barrier = if is_barrier { rank } else { barrier };
            ranks.push(rank);
        }
        let mut statements = Vec::from_iter(ranks.into_iter().zip(std::mem::take(block)));
        statements.sort_by_key(|(rank, _)| *rank);
        block.extend(statements.into_iter().map(|(_, statement)| statement));
    }

    fn hoist_in_statement(&self, procedure: &Procedure, statement: &mut Statement) {
        match statement {
            Statement::Choice { arms, .. } => {
                (arms.iter_mut()).for_each(|arm| self.hoist_in_block(procedure, arm));
            }
            Statement::Region {
                body, interruption, ..
            } => {
                self.hoist_in_block(procedure, body);
                self.hoist_in_block(procedure, interruption);
            }
            Statement::Loop { body, .. } => self.hoist_in_block(procedure, body),
            Statement::PerMember { statement, .. } => self.hoist_in_statement(procedure, statement),
            Statement::Action(_) | Statement::Jump(_) => {}
        }
    }
}

/// An earlier statement that a hoisted statement must not pass.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Dependency {
    /// One in which the name acts.
    Action(NameId),
    /// The one that binds the name.
    Binding(NameId),
}

fn list_dependencies(procedure: &Procedure, action: ActionId) -> Vec<Dependency> {
    let (name, kind) = (procedure[action].name, &procedure[action].kind);
    let mut names = vec![name];
    names.extend(kind.list_code().into_iter().flat_map(|code| &code.names));
    if let &ActionKind::Send { message, .. } = kind {
        names.push(procedure[message].receiver);
    }
    let bindings = names.into_iter().map(Dependency::Binding);
    bindings.chain([Dependency::Action(name)]).collect()
}

/// An action that can block would delay the inserted messages that it passes, perhaps for ever.
fn can_hoist(kind: &ActionKind) -> bool {
    !kind.can_block()
        && !kind.sets_result()
        && !matches!(
            kind,
            ActionKind::Enter(_) | ActionKind::Leave(_) | ActionKind::Local(Effect::Defer, _)
        )
}

pub(super) fn collect_actions(statement: &Statement, actions: &mut Vec<ActionId>) {
    actions.extend(statement.get_action());
    for inner in statement.list_blocks().into_iter().flatten() {
        collect_actions(inner, actions);
    }
}

/// Returns the error for a split that no repair removes.
pub(super) fn describe_split(procedure: &Procedure, split: &Split) -> Diagnostic {
    let message = &procedure[split.message];
    let (name, ident) = (
        procedure.describe_name(split.name),
        &procedure[split.name].ident,
    );
    let sender = procedure.describe_name(message.sender);
    let kind = match message.kind {
        MessageKind::Label => "a label",
        _ => "a binding",
    };
    let start = match split.position {
        Position::Action(action) => format!("`{}`", procedure[procedure[action].site].text),
        _ => "the statements or the guard that start its part".into(),
    };
    let text = format!(
        "{name} must wait here for {kind} from {sender}, which would split the atomic step that continues after {start}"
    );
    let mut error = Diagnostic::new(procedure[message.site].span, text);
    error.set_hint(format!(
        "move this statement before or after that step; or write `yield {ident};` before it, if other steps may run in between"
    ));
    error
}
