//! The memoised steps of one member: which are local, and what the others show.

use super::accumulators::{GatherEnd, SequenceId};
use super::configuration::Item;
use super::groups::GroupMove;
use super::interner::Interner;
use super::locals::LocalId;
use super::model::{CoverageId, LOCAL_LABEL, Label, LabelId, Model};
use super::settings::has_defect;
use crate::machine::{BudgetMask, Outcome, Readiness};
use crate::semantics::{Input, Step};
use crate::transitions::{EncodedState, EventId, MessageId};
use smallvec::SmallVec;
use std::ops::Deref;

/// What a step does besides changing the state.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Effect {
    pub step: Step,
    pub label: LabelId,
    pub coverage: CoverageId,
    /// See [`crate::machine::Outcome::is_partial`].
    pub is_partial: bool,
    /// See [`crate::machine::Outcome::reads_senders`].
    pub reads_senders: bool,
    /// Whether the source can simulate the result, so that only the coverage of the step matters. The state is
    /// then that of the source.
    pub is_inert: bool,
    /// Whether the step is local, keeps the state and satisfies no further `sometimes` property.
    pub is_stutter: bool,
    /// Whether the step is a backup whose count is ignored. The state is then that of the source,
    /// and the only item is the disk, of which a configuration needs one copy.
    pub is_collected_backup: bool,
    /// The messages that stay with the member: those to itself, and held replies.
    pub items: SmallVec<[Item; 2]>,
}

/// A step of one member.
#[derive(Clone, Copy)]
pub struct Move<'m> {
    pub state: LocalId,
    effect: &'m Effect,
}

impl Deref for Move<'_> {
    type Target = Effect;

    fn deref(&self) -> &Effect {
        self.effect
    }
}

impl Move<'_> {
    /// Whether the move is local, and its result is not dominated by its source.
    pub fn is_local_change(&self) -> bool {
        self.label == LOCAL_LABEL && !self.is_inert && !(self.is_stutter && self.items.is_empty())
    }
}

/// The next state and the id of the effect of each move.
pub type MoveList = SmallVec<[(LocalId, u32); 2]>;

/// An iterator over a [`MoveList`].
#[derive(Clone)]
pub struct Moves<'m> {
    effects: &'m Interner<Effect>,
    remaining: std::slice::Iter<'m, (LocalId, u32)>,
}

impl<'m> Iterator for Moves<'m> {
    type Item = Move<'m>;

    #[inline]
    fn next(&mut self) -> Option<Move<'m>> {
        let &(state, effect) = self.remaining.next()?;
        Some(Move {
            state,
            effect: self.effects.get_value(effect),
        })
    }
}

#[derive(Default)]
pub struct MoveStore {
    effects: Interner<Effect>,
    /// The lists of one move, which are nearly all.
    single_moves: boxcar::Vec<[(LocalId, u32); 1]>,
    lists: boxcar::Vec<MoveList>,
}

/// A question about one state, whose answer is memoised.
#[derive(Clone, Copy)]
pub enum Fact {
    Delivery(MessageId),
    Duplicate(MessageId),
    /// The actions that spend nothing, or the element `index - 1` of the state's budget masks.
    Actions(usize),
    Gather(SequenceId, GatherEnd),
    Probe(MessageId),
    Renaming(u32),
}

impl Fact {
    #[inline]
    fn to_key(self) -> u32 {
        let (kind, id) = match self {
            Self::Delivery(message) => (1, message.0),
            Self::Duplicate(message) => (2, message.0),
            Self::Actions(index) => (3, index as u32),
            Self::Gather(sequence, GatherEnd::Reply) => (4, sequence),
            Self::Gather(sequence, GatherEnd::Timeout) => (5, sequence),
            Self::Probe(session) => (6, session.0),
            Self::Renaming(permutation) => (7, permutation),
        };
        assert!(id < 1 << 29, "id {id} does not fit into the key of a fact");
        id << 3 | kind
    }
}

// The values of a fact about moves. A fact only grows.
/// The message is ready, and its moves have not been computed.
const READY: u32 = 0;
const DEAD: u32 = 1;
const NO_MOVES: u32 = 2;
/// From this value on, the indices of [`MoveStore::single_moves`] and [`MoveStore::lists`] alternate.
const FIRST_LIST: u32 = 3;

/// The typical size of the facts and moves of one state.
const MOVE_BYTES_PER_STATE: usize = 900;

impl Model<'_> {
    pub fn estimate_move_bytes(&self) -> usize {
        self.locals.count_fact_tables() * MOVE_BYTES_PER_STATE
    }

    /// Drops all memoised moves, which are computed again on demand.
    pub fn clear_moves(&mut self) {
        self.locals.clear_facts();
        self.moves = MoveStore::default();
    }

    /// Returns the value of `fact`. Racing threads may both run `compute`.
    #[inline]
    pub fn get_fact(&self, state: LocalId, fact: Fact, compute: impl FnOnce() -> u32) -> u32 {
        let facts = self.locals.get_facts(state);
        facts.get_fact(fact.to_key()).unwrap_or_else(|| {
            let value = compute();
            facts.raise_fact(fact.to_key(), value);
            value
        })
    }

    /// Returns the moves that `create` computes for `fact`.
    #[inline]
    pub fn get_moves(
        &self,
        state: LocalId,
        fact: Fact,
        create: impl FnOnce() -> MoveList,
    ) -> Moves<'_> {
        self.decode_moves(self.get_fact(state, fact, || self.store_moves(create())))
    }

    fn store_moves(&self, moves: MoveList) -> u32 {
        let index = match moves[..] {
            [] => return NO_MOVES,
            [single] => 2 * self.moves.single_moves.push([single]),
            _ => 2 * self.moves.lists.push(moves) + 1,
        };
        u32::try_from(index + FIRST_LIST as usize)
            .expect("the number of move lists fits in 32 bits")
    }

    #[inline]
    fn decode_moves(&self, value: u32) -> Moves<'_> {
        self.iterate_moves(match value.checked_sub(FIRST_LIST) {
            None => &[],
            Some(index) if index % 2 == 0 => &self.moves.single_moves[index as usize / 2],
            Some(index) => &self.moves.lists[index as usize / 2],
        })
    }

    #[inline]
    pub fn iterate_moves<'m>(&'m self, moves: &'m [(LocalId, u32)]) -> Moves<'m> {
        Moves {
            effects: &self.moves.effects,
            remaining: moves.iter(),
        }
    }

    /// Lists the moves of the actions that spend exactly `budgets`.
    #[inline]
    pub fn list_action_moves(&self, state: LocalId, budgets: BudgetMask) -> Moves<'_> {
        let index = match budgets {
            0 => 0,
            _ => match self.get_info(state).budget_masks.binary_search(&budgets) {
                Ok(index) => index + 1,
                Err(_) => return self.decode_moves(NO_MOVES),
            },
        };
        self.get_moves(state, Fact::Actions(index), || match &self.groups {
            Some(groups) => {
                let moves = groups.list_moves(self.locals.get_group_state(state), None, budgets);
                self.convert_group_moves(state, Input::Action(0), moves)
            }
            None => self.visit_node_state(state, |encoded| {
                let actions = self.get_info(state).actions.iter().enumerate();
                let actions = actions.filter(|(_, action)| action.0 == budgets);
                let create = |(index, _)| {
                    self.create_node_moves(state, encoded, Input::Action(index as u32), budgets)
                };
                actions.flat_map(create).collect()
            }),
        })
    }

    /// Classifies `message` at the node of `state`, which need not be a destination.
    pub fn classify_message(&self, state: LocalId, message: MessageId) -> Readiness {
        let node = self.members.get_node(self.get_member(state));
        if !self.transitions.get_message(message).has_destination(node) {
            return Readiness::Never;
        }
        self.visit_node_state(state, |state| {
            self.transitions.classify_encoded(state, message)
        })
    }

    #[inline]
    fn get_delivery(&self, state: LocalId, message: MessageId) -> u32 {
        self.get_fact(state, Fact::Delivery(message), || match &self.groups {
            Some(groups) if groups.is_dead(self.locals.get_group_state(state), message) => DEAD,
            Some(_) => READY,
            None => match self.classify_message(state, message) {
                Readiness::Ready => READY,
                Readiness::Later if has_defect!(self, EarlyMessageDrop) => DEAD,
                Readiness::Never if self.settings.dead_messages => DEAD,
                Readiness::Later | Readiness::Never => NO_MOVES,
            },
        })
    }

    /// Whether the member can take `message` in no future of `state`.
    #[inline]
    pub fn is_dead(&self, state: LocalId, message: MessageId) -> bool {
        self.get_delivery(state, message) == DEAD
    }

    #[inline]
    pub fn list_delivery_moves(&self, state: LocalId, message: MessageId) -> Moves<'_> {
        let mut value = self.get_delivery(state, message);
        if value == READY {
            value = self.store_moves(self.create_message_moves(state, Input::Deliver(message), 0));
            let facts = self.locals.get_facts(state);
            facts.raise_fact(Fact::Delivery(message).to_key(), value);
        }
        self.decode_moves(value)
    }

    /// Lists the moves that leave a copy of `message` in flight, and spend exactly `budgets`.
    pub fn list_duplicate_moves(
        &self,
        state: LocalId,
        message: MessageId,
        budgets: BudgetMask,
    ) -> Moves<'_> {
        if self.get_route(message).duplicate_budgets != Some(budgets) {
            return self.decode_moves(NO_MOVES);
        }
        self.get_moves(state, Fact::Duplicate(message), || {
            match self.groups.is_some() || self.classify_message(state, message) == Readiness::Ready
            {
                true => self.create_message_moves(state, Input::Duplicate(message), budgets),
                false => MoveList::new(),
            }
        })
    }

    /// The message must be ready, if the member is a node.
    fn create_message_moves(&self, state: LocalId, input: Input, budgets: BudgetMask) -> MoveList {
        match &self.groups {
            Some(groups) => {
                let moves = groups.list_moves(
                    self.locals.get_group_state(state),
                    input.get_message(),
                    budgets,
                );
                self.convert_group_moves(state, input, moves)
            }
            None => self.visit_node_state(state, |encoded| {
                self.create_node_moves(state, encoded, input, budgets)
            }),
        }
    }

    /// Runs `input` in `encoded`, which is `source`, or `source` with replies in an accumulator.
    pub fn create_node_moves(
        &self,
        source: LocalId,
        encoded: EncodedState<'_>,
        input: Input,
        budgets: BudgetMask,
    ) -> MoveList {
        let cause = input.get_cause().expect("a loss is no move");
        let outcomes = self.transitions.run_encoded(encoded, cause, true);
        let moves = outcomes
            .into_iter()
            .enumerate()
            .filter_map(|(index, outcome)| {
                let step = Step {
                    node: encoded.node as u32,
                    input,
                    outcome: index as u32,
                };
                let (state, effect) = self.convert_outcome(source, encoded, step, budgets, outcome);
                let is_useless = (effect.is_stutter || effect.is_inert)
                    && effect.items.is_empty()
                    && !effect.reads_senders
                    && self.is_covered(effect.coverage);
                (!is_useless).then(|| (state, self.moves.effects.intern_value(effect)))
            });
        moves.collect()
    }

    /// Whether `input` takes a backup at a node that can restore only one. Any number of backups
    /// then allow what one does, and the configuration that has them all dominates the others.
    fn can_collect_backup(&self, source: LocalId, input: Input, outcome: &Outcome) -> bool {
        let is_backup = self.get_info(source).backup.map(Input::Action) == Some(input);
        match &outcome.messages[..] {
            [disk] if is_backup && self.settings.collected_backups => {
                let disk = self.transitions.intern_message(disk);
                let mut restores = self.list_delivery_moves(source, disk).peekable();
                restores.peek().is_some() && restores.all(|next| self.is_dead(next.state, disk))
            }
            _ => false,
        }
    }

    /// Whether `source` can simulate `outcome`, which follows `encoded` and thus any replies in its accumulator.
    fn is_inert(&self, source: LocalId, encoded: EncodedState<'_>, outcome: &Outcome) -> bool {
        let is_silent =
            outcome.violation.is_none() && outcome.messages.is_empty() && outcome.events.is_empty();
        let can_simulate = |source: EncodedState<'_>| {
            let key = source.fingerprint.rotate_left(1) ^ encoded.fingerprint;
            self.transitions.run_guarded(key, |machine| {
                machine.can_simulate(
                    source.node,
                    source.bytes,
                    &outcome.state,
                    self.settings.features,
                )
            })
        };
        self.settings.inert_steps
            && is_silent
            && !outcome.is_partial
            && outcome.state != encoded.bytes
            && self.visit_node_state(source, can_simulate) == Ok(true)
    }

    fn convert_outcome(
        &self,
        source: LocalId,
        encoded: EncodedState<'_>,
        step: Step,
        budgets: BudgetMask,
        mut outcome: Outcome,
    ) -> (LocalId, Effect) {
        let (transitions, member) = (self.transitions, self.get_member(source));
        if self.settings.separate_leaders
            && outcome.violation.is_none()
            && let Some((state, leaders)) =
                (transitions.get_machine()).split_deposed_leaders(encoded.node, &outcome.state)
        {
            outcome.state = state;
            for leader in leaders {
                (self.deposed_states).insert(self.intern_node_state(encoded.node, &leader));
            }
        }
        let is_collected_backup = self.can_collect_backup(source, step.input, &outcome);
        let is_inert = self.is_inert(source, encoded, &outcome);
        let state = match outcome.violation.is_some() || is_collected_backup || is_inert {
            true => source,
            false => self.intern_node_state(encoded.node, &outcome.state),
        };
        let info = self.get_info(state);
        let events = outcome
            .events
            .iter()
            .map(|event| EventId(transitions.intern_value(event)));
        let mut label = Label {
            budgets,
            messages: Vec::new(),
            events: events.collect(),
            is_violation: outcome.violation.is_some() || info.is_violation,
        };
        let mut items = SmallVec::new();
        for message in outcome
            .messages
            .iter()
            .map(|bytes| transitions.intern_message(bytes))
        {
            let route = self.get_route(message);
            if route.session.is_some() && !self.is_external(member, message) {
                items.push(Item::Reply(message));
            } else if route.member == Some(member) {
                items.push(Item::Message(message));
            } else {
                label.messages.push(message);
            }
        }
        if self.can_hold_message(step, &label, &items) {
            items.extend(label.messages.drain(..).map(Item::Reply));
        }
        label.messages.sort_unstable();
        let label = self.labels.intern_value(label);
        let effect = Effect {
            step,
            label,
            coverage: self.intern_coverage(outcome.sites.into(), outcome.goals | info.goals),
            is_partial: outcome.is_partial,
            reads_senders: outcome.reads_senders,
            is_inert,
            is_collected_backup,
            is_stutter: label == LOCAL_LABEL
                && (is_inert || outcome.state == encoded.bytes)
                && outcome.goals & !info.goals == 0,
            items,
        };
        (state, effect)
    }

    fn convert_group_moves(
        &self,
        source: LocalId,
        input: Input,
        moves: Vec<GroupMove>,
    ) -> MoveList {
        let member = self.get_member(source);
        let convert_move = |next: GroupMove| {
            let effect = Effect {
                step: Step {
                    node: member as u32,
                    input,
                    outcome: next.id,
                },
                label: self.labels.intern_value(next.label),
                coverage: self.intern_coverage(next.site.into_iter().collect(), 0),
                is_partial: false,
                reads_senders: false,
                is_inert: false,
                is_stutter: false,
                is_collected_backup: false,
                items: SmallVec::new(),
            };
            (
                self.locals.intern_group_state(member, next.state),
                self.moves.effects.intern_value(effect),
            )
        };
        moves.into_iter().map(convert_move).collect()
    }
}
