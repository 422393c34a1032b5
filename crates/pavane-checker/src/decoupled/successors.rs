//! The global steps of a state.

use super::checkpoint::{read_list, write_list};
use super::configuration::Cause;
use super::constraints::{ConstraintSolver, simplify_constraints};
use super::model::{LOCAL_LABEL, LabelId, Model, Route, SessionId};
use super::optional_ends::EndSummaries;
use super::pools::PooledRepliers;
use super::properties::ViewChecker;
use super::sets::{Change, SetId, SetStore};
use super::settings::Fallback;
use super::state::{CandidateState, Center, Origins, State};
use super::symmetry::{PendingStep, Symmetry};
use super::transforms::{SelectionId, Transform};
use crate::machine::BudgetMask;
use crate::symmetry::iterate_bits;
use crate::transitions::MessageId;
use smallvec::SmallVec;
use std::sync::Arc;

/// The tables that all threads of one pass share.
pub struct Engine<'a> {
    pub sets: SetStore<'a>,
    pub symmetry: Symmetry,
    pub solver: ConstraintSolver,
    pub views: ViewChecker,
    pub ends: EndSummaries,
}

/// The members whose held replies a step takes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub enum Repliers {
    /// Each member with its reply, in the order of delivery. Empty unless the step ends a gather.
    Listed(Vec<(usize, MessageId)>),
    /// Any `count` members that fit the selection.
    Counted { selection: SelectionId, count: u8 },
    /// Some named members, and any anonymous ones that fit the pools.
    Pooled(Box<PooledRepliers>),
}

/// A global step, in the member indices of the draft that it was applied to.
#[derive(Clone, PartialEq, Eq, Hash, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct Transition {
    /// The origins of that draft.
    #[borsh(serialize_with = "write_list", deserialize_with = "read_list")]
    pub origins: Origins,
    pub actor: usize,
    pub cause: Cause,
    pub repliers: Repliers,
    pub label: LabelId,
    /// The last statement that the step runs.
    pub site: Option<u64>,
}

pub struct Successor {
    pub transition: Transition,
    /// `None` if the step violates a property.
    pub draft: Option<CandidateState>,
}

/// The steps of one merged group that form the moves for one input of the outer search.
#[derive(Clone, Copy)]
pub struct Scope {
    pub group: usize,
    /// The message from outside the group that the steps take.
    pub message: Option<MessageId>,
    /// The budgets that the steps spend.
    pub budgets: BudgetMask,
}

/// The result of expanding one state.
#[derive(Default)]
pub struct Expansion {
    pub successors: Vec<Successor>,
    /// The exhausted budgets that disabled a step.
    pub cutoffs: BudgetMask,
    /// Whether the state already includes the silent step of the next cause.
    pub skips_silent_step: bool,
    exhausted: BudgetMask,
    scope: Option<Scope>,
}

impl Expansion {
    /// Returns whether none of `budgets` is exhausted, and records a cutoff otherwise.
    pub fn check_budgets(&mut self, budgets: BudgetMask) -> bool {
        self.cutoffs |= budgets & self.exhausted;
        budgets & self.exhausted == 0
    }
}

impl<'a> Engine<'a> {
    pub fn new(model: Arc<Model<'a>>) -> Self {
        let symmetry = Symmetry::new(model.members.list_families().to_vec());
        Self {
            sets: SetStore::new(model),
            symmetry,
            solver: ConstraintSolver::new(),
            views: ViewChecker::new(),
            ends: EndSummaries::new(16),
        }
    }

    /// Lists the successors of `state`, or only those in `scope`.
    pub fn expand_scope(&self, state: &State, scope: Option<Scope>) -> Expansion {
        let (sets, model) = (&self.sets, &self.sets.model);
        let budgets = model.transitions.get_layout().budgets.iter().enumerate();
        let get_spent = |index| state.center.spent.get(index).copied().unwrap_or(0);
        let exhausted = budgets
            .map(|(index, budget)| BudgetMask::from(get_spent(index) >= budget.limit) << index)
            .sum();
        let mut expansion = Expansion {
            exhausted: scope.map_or(exhausted, |scope| !scope.budgets),
            scope,
            ..Expansion::default()
        };
        let mut source = CandidateState::new(state.clone());
        if self.has_asymmetric_reply(state) {
            self.symmetry.name_all_members(sets, &mut source);
        }
        let State {
            center, members, ..
        } = &source.state;
        let sessions = self.list_sessions(&source.state);
        for (member, &set) in members.iter().enumerate() {
            let actor = self
                .symmetry
                .get_representative(center, member)
                .unwrap_or(member);
            if actor != member && members[member + 1] == set
                || model.members.get_group(member) != scope.map(|scope| scope.group)
            {
                continue;
            }
            let mut draft = source.clone();
            draft.swap_members(member, actor);
            if let Some(Scope {
                message: Some(message),
                budgets,
                ..
            }) = scope
            {
                let cause = if budgets == 0 {
                    Cause::SharedMessage(message)
                } else {
                    Cause::SharedDuplicate(message, budgets)
                };
                self.add_steps(
                    &mut expansion,
                    &draft,
                    actor,
                    cause,
                    &Repliers::Listed(Vec::new()),
                );
                continue;
            }
            let mut causes = vec![Cause::FREE];
            let budget_masks = sets.get_summary(set).budget_masks.iter().copied();
            causes.extend(
                budget_masks
                    .filter(|&budgets| expansion.check_budgets(budgets))
                    .map(Cause::Budgets),
            );
            for copies in center.shared_messages.chunk_by(MessageId::eq) {
                causes.push(Cause::SharedMessage(copies[0]));
                let budgets = model
                    .get_route(copies[0])
                    .duplicate_budgets
                    .filter(|&budgets| expansion.check_budgets(budgets));
                causes.extend(budgets.map(|budgets| Cause::SharedDuplicate(copies[0], budgets)));
            }
            for cause in causes {
                self.add_steps(
                    &mut expansion,
                    &draft,
                    actor,
                    cause,
                    &Repliers::Listed(Vec::new()),
                );
            }
            for &session in sessions
                .iter()
                .filter(|&&session| model.get_route(session).member == Some(actor))
            {
                match model.is_held_message(session) {
                    true => self.add_held_steps(&mut expansion, &draft, actor, session),
                    false => self.add_gather_steps(&mut expansion, &draft, actor, session),
                }
            }
        }
        expansion
    }

    /// Lists the gathers to which some member holds a reply.
    pub fn list_sessions(&self, state: &State) -> SmallVec<[SessionId; 16]> {
        let sets = state.members.chunk_by(SetId::eq);
        let sessions = sets.flat_map(|twins| &self.sets.get_summary(twins[0]).sessions);
        let mut sessions: SmallVec<[_; 16]> = sessions.copied().collect();
        sessions.sort_unstable();
        sessions.dedup();
        sessions
    }

    /// Whether a held reply concerns an anonymous member other than its sender.
    fn has_asymmetric_reply(&self, state: &State) -> bool {
        let State {
            center, members, ..
        } = state;
        members.iter().enumerate().any(|(member, &set)| {
            let holder = self.symmetry.get_representative(center, member);
            self.sets.list_replies(set).any(|reply| {
                let initiator = self.sets.model.get_route(reply).member;
                initiator != holder
                    && initiator.is_some_and(|initiator| {
                        self.symmetry
                            .get_representative(center, initiator)
                            .is_some()
                    })
                    || !self
                        .symmetry
                        .is_message_symmetric(&self.sets, center, reply, holder)
            })
        })
    }

    /// Adds one successor for each label that `cause` enables at `actor`.
    pub fn add_steps(
        &self,
        expansion: &mut Expansion,
        source: &CandidateState,
        actor: usize,
        cause: Cause,
        repliers: &Repliers,
    ) {
        let skips_silent_step = std::mem::take(&mut expansion.skips_silent_step);
        let steps = self.sets.list_steps(source.state.members[actor], cause);
        if steps
            .new_coverage
            .iter()
            .any(|&coverage| !self.sets.model.is_covered(coverage))
        {
            self.record_coverage(&source.state, actor, cause, expansion.exhausted);
        }
        for step in &steps.global_steps {
            let budgets = self.sets.model.labels.get_value(step.label).budgets;
            if !expansion.check_budgets(budgets)
                || skips_silent_step && step.label == LOCAL_LABEL
                || expansion
                    .scope
                    .is_some_and(|scope| scope.budgets != budgets)
            {
                continue;
            }
            let mut draft = source.clone();
            draft.state.members[actor] = step.images;
            if !self.solver.is_satisfiable(&self.sets, &draft.state) {
                continue;
            }
            let consumed = match cause {
                Cause::SharedMessage(message) | Cause::SharedDuplicate(message, _) => Some(message),
                Cause::Budgets(_) | Cause::HeldMessage(_) | Cause::Gather(..) => None,
            };
            let has_asymmetric_images =
                matches!(repliers, Repliers::Listed(repliers) if !repliers.is_empty());
            let mut pending = PendingStep {
                actor,
                label: step.label,
                consumed,
                images: step.images,
                has_asymmetric_images,
            };
            self.symmetry
                .name_members(&self.sets, &mut draft, &mut pending);
            self.symmetry
                .sort_named_members(&self.sets, &mut draft, &mut pending);
            pending.consumed = pending.consumed.filter(|_| {
                matches!(cause, Cause::SharedMessage(_))
                    && expansion.scope.is_none_or(|scope| scope.message.is_none())
            });
            let (origins, repliers) = (source.origins.clone(), repliers.clone());
            let transition = Transition {
                origins,
                actor,
                cause,
                repliers,
                label: step.label,
                site: step.site,
            };
            expansion.successors.push(Successor {
                transition,
                draft: self.apply_step(draft, pending),
            });
        }
    }

    /// Records the moves for `cause` that some concrete state of `state` can take.
    fn record_coverage(&self, state: &State, actor: usize, cause: Cause, exhausted: BudgetMask) {
        let model = &self.sets.model;
        let set = self.sets.get_set(state.members[actor]);
        let mut dictionary = set.create_dictionary();
        for source in set.list_configurations() {
            let mut is_possible = None;
            dictionary.visit_moves(model, &source, cause, &source.items, |_, next, _| {
                let check_source = || self.solver.is_possible(&self.sets, state, actor, &source);
                if !model.is_covered(next.coverage)
                    && model.labels.get_value(next.label).budgets & exhausted == 0
                    && *is_possible.get_or_insert_with(check_source)
                {
                    model.record_coverage(next.coverage);
                }
            });
        }
    }

    /// Applies a symmetric, satisfiable step. Returns `None` if it violates a property.
    fn apply_step(&self, mut draft: CandidateState, step: PendingStep) -> Option<CandidateState> {
        let model = &self.sets.model;
        let label = model.labels.get_value(step.label);
        if label.is_violation {
            return None;
        }
        let state = &mut draft.state;
        // The outer search observes the events and spends the budgets of a merged group.
        let is_outermost = model.members.get_group(step.actor).is_none();
        for &event in label.events.iter().filter(|_| is_outermost) {
            let observed = model
                .transitions
                .observe_event(state.center.observer, event);
            if observed.violation.is_some() {
                return None;
            }
            state.center.observer = observed.observer;
        }
        iterate_bits(label.budgets)
            .filter(|_| is_outermost)
            .for_each(|index| state.center.spent[index] += 1);
        if let Some(message) = step.consumed {
            let index = state.center.shared_messages.binary_search(&message);
            state
                .center
                .shared_messages
                .remove(index.expect("a consumed message is in flight"));
        }
        state.members[step.actor] = step.images;
        simplify_constraints(&self.sets, state).expect("the constraints are satisfiable");
        state.members[step.actor] = self.close_member(state, step.actor, Change::None);
        self.drop_dead_replies(state);
        let messages = label
            .messages
            .iter()
            .copied()
            .filter(|&message| !model.is_external(step.actor, message));
        self.send_messages(state, &SmallVec::<[_; 16]>::from_iter(messages));
        self.add_optional_ends(&mut draft);
        self.symmetry.sort_members(&mut draft);
        Some(draft)
    }

    /// Returns the closure of the set of `member`, after `change`.
    pub fn close_member(&self, state: &State, member: usize, change: Change) -> SetId {
        self.sets
            .close_set(state.members[member], change, |session| {
                self.is_session_open(state, session)
            })
    }

    pub fn is_session_open(&self, state: &State, session: SessionId) -> bool {
        let initiator = self.get_initiator(session);
        self.symmetry
            .get_representative(&state.center, initiator)
            .is_some()
            || self.sets.can_receive(state.members[initiator], session)
    }

    fn drop_dead_replies(&self, state: &mut State) {
        for member in 0..state.members.len() {
            for &session in &self.sets.get_summary(state.members[member]).sessions {
                if !self.is_session_open(state, session) {
                    state.members[member] = self.sets.apply_total_transform(
                        state.members[member],
                        Transform::DropReplies(session),
                    );
                }
            }
        }
    }

    /// Gives `messages`, which together are symmetric, to their destinations.
    pub fn send_messages(&self, state: &mut State, messages: &[MessageId]) {
        let model = &self.sets.model;
        let mut addressed = SmallVec::<[(usize, MessageId); 16]>::new();
        for &message in messages {
            match *model.get_route(message) {
                Route {
                    session: Some(_), ..
                } => model.request_fallback(Fallback::SentReplies),
                Route {
                    member: Some(member),
                    ..
                } => addressed.push((member, message)),
                Route { member: None, .. } => state.center.shared_messages.push(message),
            }
        }
        let Center {
            shared_messages, ..
        } = &mut state.center;
        shared_messages.sort_unstable();
        let mut previous = None;
        for member in (0..state.members.len()).filter(|_| !addressed.is_empty()) {
            let set = state.members[member];
            let address = self
                .symmetry
                .get_representative(&state.center, member)
                .unwrap_or(member);
            let inbox: SmallVec<[_; 2]> = addressed
                .iter()
                .filter(|pair| pair.0 == address)
                .map(|pair| pair.1)
                .collect();
            state.members[member] = match previous {
                Some((source, result)) if source == set => result,
                _ if inbox.is_empty() => set,
                _ => self.close_member(state, member, Change::Messages(inbox)),
            };
            previous = Some((set, state.members[member]));
        }
    }
}
