//! The transition layer, seen by member: which steps are local, and what the others show.

use super::accumulators::Accumulators;
use super::configuration::Item;
use super::groups::{GroupMove, Groups};
use super::interner::Interner;
use super::members::Members;
use super::renaming::Renamings;
use super::sets::Selection;
use super::settings::{Fallback, Settings, has_defect};
use crate::machine::{ActionInfo, BudgetMask, GoalMask, Readiness};
use crate::search::Progress;
use crate::semantics::{Input, Step};
use crate::transitions::{EventId, Memo, MessageId, StateId, Transitions};
use smallvec::SmallVec;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

/// An interned state of one member.
pub type LocalId = u32;
pub type LabelId = u32;
/// An interned pair of coverage sites and `sometimes` properties.
pub type CoverageId = u32;
/// A gather, represented by the first reply to it that was seen.
pub type SessionId = MessageId;

/// The frame of a gather, its receive and the iteration of that.
type GatherKey = (u64, u64, u64);

/// The label of the steps that the rest of the system cannot notice.
pub const LOCAL_LABEL: LabelId = 0;
/// A closure beyond this size is taken for an unbounded one.
const CLOSURE_SIZE_LIMIT: usize = 4_000_000;

/// What the rest of the system sees of a step.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Label {
    pub budgets: BudgetMask,
    /// The messages to other members, except held replies; sorted.
    pub messages: Vec<MessageId>,
    pub events: Vec<EventId>,
    pub is_violation: bool,
}

/// A step of one member.
pub struct Move {
    pub step: Step,
    /// The state that takes `step`. In a gather it has stored the earlier replies.
    source: StateId,
    pub state: LocalId,
    pub label: LabelId,
    pub coverage: CoverageId,
    /// See [`crate::machine::Outcome::is_partial`].
    pub is_partial: bool,
    /// Whether the step is local, keeps the state and satisfies no further `sometimes` property.
    pub is_stutter: bool,
    /// The messages that stay with the member: those to itself, and held replies.
    pub items: SmallVec<[Item; 2]>,
}

impl Move {
    /// Whether the move is local, and its result is not dominated by its source.
    pub fn is_local_change(&self) -> bool {
        self.label == LOCAL_LABEL && !(self.is_stutter && self.items.is_empty())
    }
}

pub type Moves = Box<[Move]>;

/// The moves of the actions that spend the same budgets.
type ActionMoves = (BudgetMask, OnceLock<Moves>);

struct LocalRecord {
    member: usize,
    /// The state of a node, or of a merged group.
    state: StateId,
    /// The first entry spends no budget.
    actions: OnceLock<Box<[ActionMoves]>>,
}

struct Delivery {
    is_dead: bool,
    moves: OnceLock<Moves>,
}

struct Coverage {
    last_site: Option<u64>,
    is_reached: AtomicBool,
}

/// Where a message goes.
pub struct Route {
    /// The only member that can take it.
    pub member: Option<usize>,
    /// The gather for which the sender holds it.
    pub session: Option<SessionId>,
    /// The budgets of a second delivery, if they allow one.
    pub duplicate_budgets: Option<BudgetMask>,
    /// See [`Item::Answered`].
    pub is_kept_after_answer: bool,
    join_value: OnceLock<Option<MessageId>>,
}

pub struct Model<'a> {
    pub transitions: &'a Transitions,
    pub settings: Settings,
    pub members: Members,
    /// The inner search, if the members are merged groups.
    pub groups: Option<Box<Groups<'a>>>,
    pub labels: Interner<Label>,
    pub selections: Interner<Selection>,
    pub renamings: Renamings,
    pub accumulators: Accumulators,
    max_set_size: AtomicUsize,
    pub progress: &'a Progress,
    fallback: OnceLock<Fallback>,
    locals: Memo<StateId, LocalRecord>,
    deliveries: Memo<(LocalId, MessageId), Delivery>,
    duplicates: Memo<(LocalId, MessageId), Moves>,
    routes: Memo<MessageId, Route>,
    sessions: Memo<(usize, GatherKey), SessionId>,
    coverage: Memo<(Box<[u64]>, GoalMask), Coverage>,
}

impl<'a> Model<'a> {
    /// Creates a model whose members are nodes.
    pub fn new(transitions: &'a Transitions, settings: Settings, progress: &'a Progress) -> Self {
        let members = Members::from_nodes(transitions, &settings);
        let labels = Interner::default();
        assert_eq!(labels.intern_value(Label::default()), LOCAL_LABEL);
        Self {
            transitions,
            settings,
            members,
            groups: None,
            labels,
            selections: Interner::default(),
            renamings: Renamings::new(),
            accumulators: Accumulators::new(),
            max_set_size: AtomicUsize::new(0),
            progress,
            fallback: OnceLock::new(),
            locals: Memo::new(12),
            deliveries: Memo::new(if transitions.get_layout().nodes.len() > 5 {
                22
            } else {
                16
            }),
            duplicates: Memo::new(0),
            routes: Memo::new(14),
            sessions: Memo::new(0),
            coverage: Memo::new(10),
        }
    }

    /// Creates a model whose `members` are the groups of an inner search.
    pub fn from_groups(groups: Groups<'a>, members: Members) -> Self {
        let Model {
            transitions,
            progress,
            ref settings,
            ..
        } = *groups.engine.sets.model;
        let mut settings = settings.clone();
        settings.held_replies = false;
        Self {
            members,
            groups: Some(Box::new(groups)),
            ..Self::new(transitions, settings, progress)
        }
    }

    /// Ends the pass, because one of its assumptions is false.
    pub fn request_fallback(&self, fallback: Fallback) {
        self.fallback.get_or_init(|| fallback);
    }

    pub fn get_fallback(&self) -> Option<Fallback> {
        match &self.groups {
            Some(groups) => groups.engine.sets.model.get_fallback(),
            None => self.fallback.get().copied(),
        }
    }

    /// Whether the pass must end without a verdict. Later results may then be partial.
    pub fn is_stopped(&self) -> bool {
        self.get_fallback().is_some() || self.progress.get_stop_reason().is_some()
    }

    /// Returns whether a closure that has expanded `size` configurations may continue.
    pub fn check_closure_size(&self, size: usize, state: LocalId) -> bool {
        if size >= CLOSURE_SIZE_LIMIT {
            let node = self.members.get_node(self.get_member(state));
            let name = &self.transitions.get_layout().nodes[node].name;
            self.progress.request_stop(format!(
                "{name} has more than {CLOSURE_SIZE_LIMIT} configurations without a global step; give its loops and triggers a budget"
            ));
        }
        size % 1024 != 1023 || !self.is_stopped()
    }

    pub fn record_set_size(&self, size: usize) {
        if size > self.get_max_set_size() {
            self.max_set_size.fetch_max(size, Ordering::Relaxed);
        }
    }

    pub fn get_max_set_size(&self) -> usize {
        self.max_set_size.load(Ordering::Relaxed)
    }

    pub fn intern_local(&self, state: StateId) -> LocalId {
        let get_member = || match &self.groups {
            Some(groups) => groups.get_state(state).0,
            None => self
                .members
                .get_member(self.transitions.get_state(state).node),
        };
        self.locals
            .get_or_insert(&state, || LocalRecord {
                member: get_member(),
                state,
                actions: OnceLock::new(),
            })
            .0
    }

    pub fn count_locals(&self) -> usize {
        self.locals.count_entries()
    }

    pub fn get_member(&self, state: LocalId) -> usize {
        self.locals.get(state).member
    }

    pub fn get_node_state(&self, state: LocalId) -> StateId {
        self.locals.get(state).state
    }

    pub fn get_route(&self, message: MessageId) -> &Route {
        self.routes
            .get_or_insert(&message, || self.compute_route(message))
            .1
    }

    fn compute_route(&self, message: MessageId) -> Route {
        let record = self.transitions.get_message(message);
        let (info, (point, iteration)) = (
            &record.info,
            self.transitions
                .get_machine()
                .identify_receive(&record.bytes),
        );
        let mut members = info
            .destinations
            .iter()
            .map(|&node| self.members.get_member(node));
        let member = members
            .next()
            .filter(|&first| members.all(|other| other == first));
        let key = member
            .zip(info.gather.map(|gather| (gather, point, iteration)))
            // The replies to a single node come from other groups.
            .filter(|&(member, _)| self.settings.held_replies && !self.members.is_single(member));
        let budgets = self.transitions.get_layout().budgets.iter().enumerate();
        let empty_budgets: BudgetMask = budgets
            .map(|(index, budget)| BudgetMask::from(budget.limit == 0) << index)
            .sum();
        let duplicate_budgets = info
            .duplicate_budgets
            .filter(|budgets| budgets & empty_budgets == 0);
        if key.is_some() && duplicate_budgets.is_some() {
            self.request_fallback(Fallback::SentReplies);
        }
        let session = key.map(|key| *self.sessions.get_or_insert(&key, || message).1);
        Route {
            member,
            session,
            duplicate_budgets,
            is_kept_after_answer: self.settings.answered_messages
                && duplicate_budgets.is_none()
                && !self.settings.consumed_points.contains(&point),
            join_value: OnceLock::new(),
        }
    }

    pub fn get_point(&self, message: MessageId) -> u64 {
        self.transitions
            .get_machine()
            .identify_receive(&self.transitions.get_message(message).bytes)
            .0
    }

    /// Returns the gather of a held reply.
    pub fn get_session(&self, reply: MessageId) -> SessionId {
        self.get_route(reply)
            .session
            .expect("a held reply has a session")
    }

    /// Returns `reply` without its sender, if its gather is a join.
    pub fn get_join_value(&self, reply: MessageId) -> Option<MessageId> {
        *self.get_route(reply).join_value.get_or_init(|| {
            let value = self
                .transitions
                .get_machine()
                .remove_sender(&self.transitions.get_message(reply).bytes)?;
            Some(self.transitions.intern_message(&value))
        })
    }

    fn get_actions(&self, state: LocalId) -> &[ActionMoves] {
        let record = self.locals.get(state);
        record.actions.get_or_init(|| {
            let mut masks = vec![0];
            match &self.groups {
                Some(groups) => masks.extend(groups.list_budget_masks(record.state)),
                None => masks.extend(
                    self.transitions
                        .get_details(record.state)
                        .actions
                        .iter()
                        .map(|action| action.budgets),
                ),
            }
            masks.sort_unstable();
            masks.dedup();
            masks
                .into_iter()
                .map(|budgets| (budgets, OnceLock::new()))
                .collect()
        })
    }

    /// Lists the distinct budgets of the actions that spend some.
    pub fn list_budget_masks(&self, state: LocalId) -> impl Iterator<Item = BudgetMask> {
        self.get_actions(state)[1..].iter().map(|entry| entry.0)
    }

    /// Lists the moves of the actions that spend exactly `budgets`.
    pub fn list_action_moves(&self, state: LocalId, budgets: BudgetMask) -> &[Move] {
        let Some((_, moves)) = self
            .get_actions(state)
            .iter()
            .find(|entry| entry.0 == budgets)
        else {
            return &[];
        };
        moves.get_or_init(|| match &self.groups {
            Some(groups) => self.convert_group_moves(
                state,
                Input::Action(0),
                groups.list_moves(self.get_node_state(state), None, budgets),
            ),
            None => self.create_action_moves(state, |action| action.budgets == budgets),
        })
    }

    pub fn create_action_moves(
        &self,
        state: LocalId,
        is_selected: impl Fn(&ActionInfo) -> bool,
    ) -> Moves {
        let actions = self
            .transitions
            .get_details(self.get_node_state(state))
            .actions
            .iter()
            .enumerate();
        let selected = actions.filter(|(_, action)| is_selected(action));
        selected
            .flat_map(|(index, action)| {
                self.create_node_moves(state, Input::Action(index as u32), action.budgets)
            })
            .collect()
    }

    /// Classifies `message` at the node of `state`, which need not be a destination.
    pub fn classify_message(&self, state: LocalId, message: MessageId) -> Readiness {
        let (transitions, state) = (self.transitions, self.get_node_state(state));
        match transitions
            .get_message(message)
            .info
            .destinations
            .contains(&transitions.get_state(state).node)
        {
            true => transitions.compute_readiness(state, message),
            false => Readiness::Never,
        }
    }

    fn get_delivery(&self, state: LocalId, message: MessageId) -> &Delivery {
        let is_dead = || match &self.groups {
            Some(groups) => groups.is_dead(self.get_node_state(state), message),
            None => match self.classify_message(state, message) {
                Readiness::Ready => false,
                Readiness::Later => has_defect!(self, EarlyMessageDrop),
                Readiness::Never => self.settings.dead_messages,
            },
        };
        self.deliveries
            .get_or_insert(&(state, message), || Delivery {
                is_dead: is_dead(),
                moves: OnceLock::new(),
            })
            .1
    }

    /// Whether the member can take `message` in no future of `state`.
    pub fn is_dead(&self, state: LocalId, message: MessageId) -> bool {
        self.get_delivery(state, message).is_dead
    }

    pub fn list_delivery_moves(&self, state: LocalId, message: MessageId) -> &[Move] {
        self.get_delivery(state, message)
            .moves
            .get_or_init(|| self.create_message_moves(state, Input::Deliver(message), 0))
    }

    /// Lists the moves that leave a copy of `message` in flight, and spend exactly `budgets`.
    pub fn list_duplicate_moves(
        &self,
        state: LocalId,
        message: MessageId,
        budgets: BudgetMask,
    ) -> &[Move] {
        if self.get_route(message).duplicate_budgets != Some(budgets) {
            return &[];
        }
        let create_moves = || self.create_message_moves(state, Input::Duplicate(message), budgets);
        self.duplicates
            .get_or_insert(&(state, message), create_moves)
            .1
    }

    pub fn create_message_moves(&self, state: LocalId, input: Input, budgets: BudgetMask) -> Moves {
        let message = input.get_message().expect("the input is a delivery");
        match &self.groups {
            Some(groups) => self.convert_group_moves(
                state,
                input,
                groups.list_moves(self.get_node_state(state), Some(message), budgets),
            ),
            None if self.classify_message(state, message) == Readiness::Ready => {
                self.create_node_moves(state, input, budgets).collect()
            }
            None => Moves::default(),
        }
    }

    fn intern_coverage(&self, sites: Box<[u64]>, goals: GoalMask) -> CoverageId {
        let last_site = sites.last().copied();
        // The inner search records the coverage of a merged group.
        let is_reached = AtomicBool::new(self.groups.is_some());
        self.coverage
            .get_or_insert(&(sites, goals), || Coverage {
                last_site,
                is_reached,
            })
            .0
    }

    /// The transition layer stores none of these steps: a move is a third of the size.
    fn create_node_moves(
        &self,
        source: LocalId,
        input: Input,
        budgets: BudgetMask,
    ) -> impl Iterator<Item = Move> {
        let &LocalRecord { member, state, .. } = self.locals.get(source);
        let outcomes = self
            .transitions
            .compute_transitions(state, input.get_cause().expect("a loss is no move"));
        outcomes
            .into_iter()
            .enumerate()
            .map(move |(outcome, transition)| {
                let mut label = Label {
                    budgets,
                    messages: Vec::new(),
                    events: transition.events.to_vec(),
                    is_violation: transition.violation.is_some(),
                };
                let mut items = SmallVec::new();
                for &message in &transition.messages {
                    let route = self.get_route(message);
                    if route.session.is_some() && !self.is_external(member, message) {
                        items.push(Item::Reply(message));
                    } else if route.member == Some(member) {
                        items.push(Item::Message(message));
                    } else {
                        label.messages.push(message);
                    }
                }
                label.messages.sort_unstable();
                Move {
                    step: Step {
                        node: self.members.get_node(member) as u32,
                        input,
                        outcome: outcome as u32,
                    },
                    source: state,
                    is_partial: transition.is_partial,
                    state: self.intern_local(transition.state),
                    coverage: self.intern_coverage(transition.sites, transition.goals),
                    is_stutter: transition.state == state
                        && label == Label::default()
                        && transition.goals == self.transitions.get_details(state).goals,
                    label: self.labels.intern_value(label),
                    items,
                }
            })
            .filter(|next| {
                !(next.is_stutter && next.items.is_empty() && self.is_covered(next.coverage))
            })
    }

    fn convert_group_moves(&self, source: LocalId, input: Input, moves: Vec<GroupMove>) -> Moves {
        let convert_move = |GroupMove {
                                id,
                                state,
                                label,
                                site,
                            }| Move {
            step: Step {
                node: self.get_member(source) as u32,
                input,
                outcome: id,
            },
            source: self.get_node_state(source),
            is_partial: false,
            state: self.intern_local(state),
            coverage: self.intern_coverage(site.into_iter().collect(), 0),
            is_stutter: false,
            label: self.labels.intern_value(label),
            items: SmallVec::new(),
        };
        moves.into_iter().map(convert_move).collect()
    }

    /// Returns the last statement that `next` runs.
    pub fn get_site(&self, next: &Move) -> Option<u64> {
        self.coverage.get(next.coverage).last_site
    }

    /// Whether a reachable state is known to take a move with this coverage.
    pub fn is_covered(&self, coverage: CoverageId) -> bool {
        self.coverage
            .get(coverage)
            .is_reached
            .load(Ordering::Relaxed)
    }

    /// Records that a reachable state takes `next`.
    pub fn record_move(&self, next: &Move) {
        let cause = next.step.input.get_cause().expect("a loss is no move");
        let outcomes = self.transitions.list_transitions(next.source, cause);
        outcomes
            .get(next.step.outcome as usize)
            .inspect(|transition| self.transitions.record_transition(transition));
        self.coverage
            .get(next.coverage)
            .is_reached
            .store(true, Ordering::Relaxed);
    }
}
