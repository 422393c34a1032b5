//! Moves a statement that its names perform first in every arm of a branch before that branch, so
//! that they need not learn the arm to perform it. Each name keeps its program order.

use super::signature::Signature;
use crate::program::{
    ActionId, ActionKind, Effect, Jump, LoopId, MessageId, NameId, Procedure, Statement,
};
use std::collections::{BTreeSet, HashMap, VecDeque};

/// Which statements must stay in their arms.
#[derive(Default)]
pub(super) struct MergeOptions {
    /// Whether a `return` with a value and a `refuse` can move.
    pub can_move_results: bool,
    /// Each branch, with an action of its first arm whose statement does not move before it.
    pub pinned_actions: BTreeSet<(ActionId, ActionId)>,
}

/// What [`merge_identical_statements`] has moved.
#[derive(Default)]
pub(super) struct Moves {
    /// The action of a first arm that replaces each action of another arm.
    replacements: HashMap<ActionId, ActionId>,
    /// The actions that moved before each branch, in order.
    actions_by_branch: HashMap<ActionId, Vec<ActionId>>,
    /// The last branch that each action moved before, with its index in `actions_by_branch`.
    last_moves: HashMap<ActionId, (ActionId, usize)>,
}

impl Moves {
    /// Returns the action that stands for `action` after merging.
    pub fn resolve_action(&self, mut action: ActionId) -> ActionId {
        while let Some(&replacement) = self.replacements.get(&action) {
            action = replacement;
        }
        action
    }

    pub fn has_moved(&self, action: ActionId) -> bool {
        self.last_moves.contains_key(&self.resolve_action(action))
    }

    /// Returns the last branch that `action` moved before, and the actions that did so up to `action`.
    pub fn list_actions_up_to(&self, action: ActionId) -> Option<(ActionId, &[ActionId])> {
        let &(branch, index) = self.last_moves.get(&action)?;
        Some((branch, &self.actions_by_branch[&branch][..=index]))
    }

    fn add_move(&mut self, branch: ActionId, action: ActionId) {
        let actions = self.actions_by_branch.entry(branch).or_default();
        self.last_moves.insert(action, (branch, actions.len()));
        actions.push(action);
    }
}

/// Merges the identical statements of all bodies.
pub(super) fn merge_identical_statements(
    procedure: &mut Procedure,
    options: &MergeOptions,
) -> Moves {
    let mut peers = HashMap::<_, Vec<_>>::new();
    for (index, action) in procedure.actions.iter().enumerate() {
        if let Some(address) = get_address(&action.kind) {
            peers.entry(address).or_default().push(ActionId(index));
        }
    }
    let mut merger = Merger {
        procedure,
        peers,
        options,
        moves: Moves::default(),
        started_names: BTreeSet::new(),
    };
    for index in 0..merger.procedure.bodies.len() {
        let mut statements = std::mem::take(&mut merger.procedure.bodies[index].statements);
        merger.started_names = merger.procedure.bodies[index]
            .participants
            .iter()
            .copied()
            .collect();
        merger.merge_block(&mut statements);
        merger.procedure.bodies[index].statements = statements;
    }
    merger.moves
}

/// What the actions of several names must agree on.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Address {
    Message(MessageId),
    Call(u32),
}

fn get_address(kind: &ActionKind) -> Option<Address> {
    match kind {
        ActionKind::Send { message, .. } => Some(Address::Message(*message)),
        ActionKind::Call(call) => Some(Address::Call(call.ordinal)),
        _ => kind.get_received_message().map(Address::Message),
    }
}

fn set_address(kind: &mut ActionKind, address: Address) {
    match (kind, address) {
        (ActionKind::Call(call), Address::Call(ordinal)) => call.ordinal = ordinal,
        (
            ActionKind::Send { message, .. }
            | ActionKind::Receive { message, .. }
            | ActionKind::Gather { message, .. },
            Address::Message(id),
        ) => *message = id,
        _ => unreachable!("an action keeps the kind of its address"),
    }
}

/// For each name, the indices of its statements in one arm that are certain to be reached.
type Queues = HashMap<NameId, VecDeque<usize>>;

/// Statements at one index of each arm, and the actions of each.
type Copies = Vec<(usize, Vec<ActionId>)>;

struct Merger<'a> {
    procedure: &'a mut Procedure,
    /// The actions that have each address.
    peers: HashMap<Address, Vec<ActionId>>,
    options: &'a MergeOptions,
    moves: Moves,
    /// Names that have acted on every path to the current statement.
    started_names: BTreeSet<NameId>,
}

impl Merger<'_> {
    fn merge_block(&mut self, statements: &mut Vec<Statement>) {
        let outer_names = self.started_names.clone();
        for mut statement in std::mem::take(statements) {
            self.merge_statement(&mut statement, statements);
            self.mark_started(&statement);
            statements.push(statement);
        }
        self.started_names = outer_names;
    }

    fn mark_started(&mut self, statement: &Statement) {
        let name = statement
            .get_action()
            .map(|action| self.procedure[action].name);
        self.started_names.extend(name);
    }

    /// Appends the statements that move out of `statement` to `moved`.
    fn merge_statement(&mut self, statement: &mut Statement, moved: &mut Vec<Statement>) {
        let outer_names = self.started_names.clone();
        self.mark_started(statement);
        match statement {
            Statement::Choice { action, arms } => {
                arms.iter_mut().for_each(|arm| self.merge_block(arm));
                // What moves out of the arms precedes the decider's activation.
                self.started_names = outer_names;
                if matches!(self.procedure[*action].kind, ActionKind::Branch { .. }) {
                    self.merge_arms(*action, arms, moved);
                }
            }
            Statement::Region {
                body, interruption, ..
            } => {
                self.merge_block(body);
                self.merge_block(interruption);
            }
            Statement::Loop { body, .. } => self.merge_block(body),
            Statement::PerMember { statement, .. } => self.merge_statement(statement, moved),
            Statement::Action(_) | Statement::Jump(_) => {}
        }
    }

    fn merge_arms(
        &mut self,
        branch: ActionId,
        arms: &mut [Vec<Statement>],
        moved: &mut Vec<Statement>,
    ) {
        let decider = self.procedure[branch].name;
        let mut queues: Vec<_> = arms
            .iter()
            .map(|arm| self.list_leading_statements(arm))
            .collect();
        let mut merged_indices = BTreeSet::new();
        for index in 0..arms[0].len() {
            let Some(copies) = self.find_copies(decider, index, arms, &queues) else {
                continue;
            };
            let is_pinned = |&action| self.options.pinned_actions.contains(&(branch, action));
            if copies[0].1.iter().any(is_pinned) {
                continue;
            }
            self.mark_started(&arms[0][index]);
            for (arm_index, (index, actions)) in copies.iter().enumerate() {
                merged_indices.insert((arm_index, *index));
                for (&other, &first) in actions.iter().zip(&copies[0].1) {
                    let queue = queues[arm_index]
                        .entry(self.procedure[other].name)
                        .or_default();
                    queue.pop_front_if(|front| front == index);
                    if other == first {
                        self.moves.add_move(branch, first);
                    } else {
                        self.merge_action(other, first);
                    }
                }
            }
        }
        for (arm_index, arm) in arms.iter_mut().enumerate() {
            let mut indices = 0..;
            let is_merged = |_: &mut _| {
                indices
                    .next()
                    .is_some_and(|index| merged_indices.contains(&(arm_index, index)))
            };
            moved.extend(arm.extract_if(.., is_merged).filter(|_| arm_index == 0));
        }
    }

    /// Finds the statement at `index` of the first arm in every arm, as the next of all its names.
    fn find_copies(
        &self,
        decider: NameId,
        index: usize,
        arms: &[Vec<Statement>],
        queues: &[Queues],
    ) -> Option<Copies> {
        let procedure = &*self.procedure;
        let get_front = |queues: &Queues, name| queues.get(&name)?.front().copied();
        let first_action = find_first_action(&arms[0][index])?;
        let first_name = procedure[first_action].name;
        if first_name == decider || get_front(&queues[0], first_name) != Some(index) {
            return None;
        }
        let mut first_parts = None;
        let find_copy = |(arm, queues): (&Vec<Statement>, &Queues)| {
            let (index, mut signature) =
                (get_front(queues, first_name)?, Signature::new(procedure));
            self.can_move(decider, arm, index, queues).then_some(())?;
            signature.add_statement(&arm[index])?;
            let names = signature
                .actions
                .iter()
                .map(|&action| procedure[action].name);
            let is_next = names
                .filter(|name| !signature.is_declared(name))
                .all(|name| get_front(queues, name) == Some(index));
            let is_identical =
                *first_parts.get_or_insert_with(|| signature.parts.clone()) == signature.parts;
            (is_next && is_identical).then_some((index, signature.actions))
        };
        arms.iter().zip(queues).map(find_copy).collect()
    }

    fn can_move(&self, decider: NameId, arm: &[Statement], index: usize, queues: &Queues) -> bool {
        // A name that blocks earlier than in the source could be the one that must activate another.
        let is_started = |name: &NameId| self.started_names.contains(name);
        let mut earlier = queues
            .iter()
            .filter(|(_, queue)| queue.front().is_some_and(|&front| front < index));
        let can_block = is_started(&decider) && earlier.all(|(name, _)| is_started(name));
        let Statement::Action(action) = arm[index] else {
            return can_block;
        };
        match &self.procedure[action].kind {
            // These belong to the name or the region exit of one arm.
            ActionKind::Bind { .. } | ActionKind::Leave(_) | ActionKind::Arm { .. } => false,
            kind if kind.sets_result() && !self.options.can_move_results => false,
            // Nothing may follow these but the projection's own messages.
            ActionKind::Local(Effect::Return | Effect::Refuse | Effect::Defer, _) => {
                matches!(arm.get(index + 1), Some(Statement::Jump(_)))
            }
            ActionKind::Local(..) | ActionKind::Send { .. } | ActionKind::Spawn { .. } => true,
            ActionKind::Call(call) => can_block && call.participants.iter().all(is_started),
            _ => can_block,
        }
    }

    fn merge_action(&mut self, other: ActionId, first: ActionId) {
        self.moves.replacements.insert(other, first);
        let procedure = &mut *self.procedure;
        let mut sites = std::mem::take(&mut procedure[other].merged_sites);
        sites.push(procedure[other].site);
        procedure[first].merged_sites.extend(sites);
        if let Some(variable) = procedure[other].kind.get_declared_variable() {
            procedure[variable].merged_into = procedure[first].kind.get_declared_variable();
        }
        // The actions of the other names stay in their arms, and must now agree with `first`.
        if let Some((old, new)) =
            get_address(&procedure[other].kind).zip(get_address(&procedure[first].kind))
            && old != new
        {
            for peer in self.peers.remove(&old).unwrap_or_default() {
                set_address(&mut procedure[peer].kind, new);
                self.peers.entry(new).or_default().push(peer);
            }
        }
    }

    fn list_leading_statements(&self, arm: &[Statement]) -> Queues {
        let mut queues = Queues::new();
        for (index, statement) in arm.iter().enumerate() {
            let mut names = BTreeSet::new();
            if !self.collect_names(statement, &mut Vec::new(), &mut names) {
                break;
            }
            for name in names {
                queues.entry(name).or_default().push_back(index);
            }
            if contains_endless_loop(statement) {
                break;
            }
        }
        queues
    }

    /// Adds the acting names to `names`, and returns whether no jump leaves the statement.
    fn collect_names(
        &self,
        statement: &Statement,
        loops: &mut Vec<LoopId>,
        names: &mut BTreeSet<NameId>,
    ) -> bool {
        match statement {
            Statement::Jump(Jump::Return) => return false,
            Statement::Jump(Jump::Break(id) | Jump::Continue(id)) => return loops.contains(id),
            Statement::Loop { id, .. } => loops.push(*id),
            _ => names.extend(
                statement
                    .get_action()
                    .map(|action| self.procedure[action].name),
            ),
        }
        let mut statements = statement.list_blocks().into_iter().flatten();
        statements.all(|statement| self.collect_names(statement, loops, names))
    }
}

/// Lists the jumps in `statement` that leave it.
pub(super) fn list_exits(statement: &Statement) -> Vec<Jump> {
    let mut jumps = Vec::from_iter(
        statement
            .list_blocks()
            .into_iter()
            .flatten()
            .flat_map(list_exits),
    );
    match *statement {
        Statement::Jump(jump) => jumps.push(jump),
        Statement::Loop { id, .. } => {
            jumps.retain(|jump| ![Jump::Break(id), Jump::Continue(id)].contains(jump))
        }
        _ => {}
    }
    jumps
}

/// Returns whether `statement` has a loop that no jump leaves, so that some path never completes it.
pub(super) fn contains_endless_loop(statement: &Statement) -> bool {
    matches!(statement, Statement::Loop { id, body } if body.iter().flat_map(list_exits).all(|jump| jump == Jump::Continue(*id)))
        || statement
            .list_blocks()
            .into_iter()
            .flatten()
            .any(contains_endless_loop)
}

fn find_first_action(statement: &Statement) -> Option<ActionId> {
    let mut inner = statement.list_blocks().into_iter().flatten();
    statement
        .get_action()
        .or_else(|| inner.find_map(find_first_action))
}
