//! The transition layer, seen by member: routes, labels and coverage.

use super::accumulators::Accumulators;
use super::counted_replies::ReplyCounts;
use super::groups::Groups;
use super::interner::Interner;
use super::locals::{LocalId, LocalInfo, Locals};
use super::members::Members;
use super::moves::MoveStore;
use super::renaming::Renamings;
use super::settings::{Fallback, Settings};
use super::transforms::Selection;
use crate::machine::{BudgetMask, GoalMask, MessageKind};
use crate::search::Progress;
use crate::transitions::{EncodedState, EventId, Memo, MessageId, Transitions};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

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
#[derive(
    Clone, Debug, Default, PartialEq, Eq, Hash, borsh::BorshSerialize, borsh::BorshDeserialize,
)]
pub struct Label {
    pub budgets: BudgetMask,
    /// The messages to other members, except held replies; sorted.
    pub messages: Vec<MessageId>,
    pub events: Vec<EventId>,
    pub is_violation: bool,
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
    /// The site of its receive.
    point: u64,
    join_value: OnceLock<Option<MessageId>>,
    map_value: OnceLock<Option<MessageId>>,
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
    pub reply_counts: ReplyCounts,
    /// The states in which the search has removed a deposed leader.
    pub deposed_states: dashmap::DashSet<LocalId>,
    max_set_size: AtomicUsize,
    pub progress: &'a Progress,
    fallback: OnceLock<Fallback>,
    has_seen_stop: AtomicBool,
    pub locals: Locals,
    pub moves: MoveStore,
    routes: Memo<MessageId, Route>,
    pub sessions: Memo<(usize, GatherKey), SessionId>,
    coverage: Memo<(Box<[u64]>, GoalMask), AtomicBool>,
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
            reply_counts: ReplyCounts::new(),
            deposed_states: Default::default(),
            max_set_size: AtomicUsize::new(0),
            progress,
            fallback: OnceLock::new(),
            has_seen_stop: AtomicBool::new(false),
            locals: Locals::default(),
            moves: MoveStore::default(),
            routes: Memo::new(18),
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

    /// Returns the model whose members are nodes: this one, or that of the inner search.
    pub fn get_node_model(&self) -> &Self {
        (self.groups.as_ref()).map_or(self, |groups| &groups.engine.sets.model)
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
        let is_stopped = self.get_fallback().is_some() || self.progress.get_stop_reason().is_some();
        if is_stopped {
            self.get_node_model()
                .has_seen_stop
                .store(true, Ordering::Relaxed);
        }
        is_stopped
    }

    /// Whether [`Self::is_stopped`] has returned true.
    pub fn has_partial_results(&self) -> bool {
        self.get_node_model().has_seen_stop.load(Ordering::Relaxed)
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

    pub fn intern_node_state(&self, node: usize, bytes: &[u8]) -> LocalId {
        self.locals.intern_node_state(
            self.members.get_member(node),
            EncodedState::new(node, bytes),
        )
    }

    #[inline]
    pub fn get_member(&self, state: LocalId) -> usize {
        self.locals.get_local(state).member as usize
    }

    /// Lends the encoding of `state`, which belongs to a node, to `visit`.
    pub fn visit_node_state<R>(
        &self,
        state: LocalId,
        visit: impl FnOnce(EncodedState<'_>) -> R,
    ) -> R {
        let node = self.members.get_node(self.get_member(state));
        visit(EncodedState::new(node, &self.locals.get_bytes(state)))
    }

    #[inline]
    pub fn get_info(&self, state: LocalId) -> &LocalInfo {
        self.locals.get_info(state, || match &self.groups {
            Some(groups) => LocalInfo {
                budget_masks: groups
                    .list_budget_masks(self.locals.get_group_state(state))
                    .collect(),
                ..LocalInfo::default()
            },
            None => self.visit_node_state(state, |state| {
                LocalInfo::from_node_state(self.transitions, state)
            }),
        })
    }

    /// Whether `message` counts as in flight.
    pub fn is_traffic(&self, message: MessageId) -> bool {
        self.transitions.get_message(message).info.kind == MessageKind::Network
    }

    /// Whether the member of `state` is the initiator of the gather of `reply`.
    pub fn is_own_reply(&self, state: LocalId, reply: MessageId) -> bool {
        self.get_route(reply).member == Some(self.get_member(state))
    }

    #[inline]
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
            point,
            join_value: OnceLock::new(),
            map_value: OnceLock::new(),
        }
    }

    pub fn get_point(&self, message: MessageId) -> u64 {
        self.get_route(message).point
    }

    /// Returns the gather of a held reply. A held message is a session by itself.
    pub fn get_session(&self, reply: MessageId) -> SessionId {
        self.get_route(reply).session.unwrap_or(reply)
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

    /// Returns `reply` without its sender, if its gather has no join.
    pub fn get_map_value(&self, reply: MessageId) -> Option<MessageId> {
        *(self.get_route(reply).map_value).get_or_init(|| self.replace_sender(reply, None))
    }

    /// Returns `reply` without its sender, for either kind of gather.
    pub fn get_reply_value(&self, reply: MessageId) -> Option<MessageId> {
        self.get_join_value(reply)
            .or_else(|| self.get_map_value(reply))
    }

    /// See [`Machine::replace_sender`](crate::machine::Machine::replace_sender).
    pub fn replace_sender(&self, reply: MessageId, sender: Option<usize>) -> Option<MessageId> {
        let bytes = &self.transitions.get_message(reply).bytes;
        let bytes = self
            .transitions
            .get_machine()
            .replace_sender(bytes, sender)?;
        Some(self.transitions.intern_message(&bytes))
    }

    /// Ends the pass if a step has observed what the omitted steps have assumed to be unobservable.
    pub fn verify_features(&self) {
        let (assumed, machine) = (self.settings.features, self.transitions.get_machine());
        if self.settings.inert_steps && assumed.unite(machine.get_observed_features()) != assumed {
            self.get_node_model()
                .request_fallback(Fallback::ObservedEnds);
        }
    }

    pub fn intern_coverage(&self, sites: Box<[u64]>, goals: GoalMask) -> CoverageId {
        // The inner search records the coverage of a merged group.
        let is_reached = || AtomicBool::new(self.groups.is_some());
        self.coverage.get_or_insert(&(sites, goals), is_reached).0
    }

    pub fn get_goals(&self, coverage: CoverageId) -> GoalMask {
        self.coverage.get_key(coverage).1
    }

    /// Returns the last statement of a move with this coverage.
    pub fn get_site(&self, coverage: CoverageId) -> Option<u64> {
        self.coverage.get_key(coverage).0.last().copied()
    }

    /// Whether a reachable state is known to take a move with this coverage.
    #[inline]
    pub fn is_covered(&self, coverage: CoverageId) -> bool {
        self.coverage.get(coverage).load(Ordering::Relaxed)
    }

    /// Records that a reachable state takes a move with this coverage.
    pub fn record_coverage(&self, coverage: CoverageId) {
        let (sites, goals) = self.coverage.get_key(coverage);
        self.transitions.record_goals(*goals);
        self.transitions.record_sites(sites.iter().copied());
        self.coverage.get(coverage).store(true, Ordering::Relaxed);
    }
}
