//! Consumes at once a message that can never have an effect again, such as a request of an old term.
//!
//! Whether a message is *stale* depends on the future of its destination. The analysis takes that
//! future from the node transitions that earlier passes of the search have taken. A pass counts only
//! if its decisions still hold on the transitions that it has added; otherwise the search repeats.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use dashmap::DashMap;
use foldhash::fast::FixedState;

use super::parallel::run_tasks;
use super::summaries::Summaries;
use crate::machine::{ActionKind, BudgetMask, MessageKind, Readiness};
use crate::semantics::{EnabledStep, GlobalState, Input, Semantics, Step};
use crate::symmetry::Canonicalizer;
use crate::transitions::{Cause, Memo, MessageId, StateId, Transition, Transitions};

/// The number of queries that a thread confirms at a time.
const QUERY_TASK_LENGTH: usize = 64;

/// The sorted messages that a delivery can send, or `None` if it can have another effect.
type Effects = Option<Arc<[MessageId]>>;

/// A transition of one node.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
struct Edge {
    source: u32,
    target: u32,
    budgets: BudgetMask,
    is_backup: bool,
    is_restore: bool,
}

/// The transitions that a global state rules out for good.
#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
struct Exclusions {
    exhausted_budgets: BudgetMask,
    has_no_old_disk: bool,
}

/// The ids of a state and a message, and what is ruled out.
type Query = (u32, u32, Exclusions);

/// What a checkpoint holds of an [`Analysis`].
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Assumptions {
    edges: Vec<Edge>,
    used_queries: Vec<Query>,
}

impl Assumptions {
    /// Assumes that nodes take only the transitions that have been recorded so far.
    pub fn from_recorded(transitions: &Transitions) -> Self {
        let create_edge = |(source, cause, transition): (StateId, Cause, &Transition)| {
            let (budgets, is_backup, is_restore) = match cause {
                Cause::Action(index) => {
                    let action = &transitions.get_details(source).actions[index];
                    (action.budgets, action.kind == ActionKind::Backup, false)
                }
                Cause::Message(id) => (
                    0,
                    false,
                    transitions.get_message(id).info.kind == MessageKind::Restore,
                ),
            };
            Edge {
                source: source.0,
                target: transition.state.0,
                budgets,
                is_backup,
                is_restore,
            }
        };
        let edges = transitions
            .iterate_taken()
            .map(create_edge)
            .filter(|edge| edge.source != edge.target || edge.is_backup);
        Self {
            edges: Vec::from_iter(BTreeSet::from_iter(edges)),
            used_queries: Vec::new(),
        }
    }
}

/// The decisions of one pass. They depend only on the assumptions, not on the order of the queries.
pub(super) struct Analysis<'a> {
    transitions: &'a Transitions,
    canonicalizer: Option<Canonicalizer<'a>>,
    edges: Vec<Edge>,
    /// The transitions from each state up to renaming, with the key of their target.
    graph: HashMap<u128, Vec<(u128, Edge)>, FixedState>,
    backup_budgets: BTreeSet<BudgetMask>,
    local_effects: DashMap<(u128, MessageId), Effects, FixedState>,
    future_effects: DashMap<(u128, MessageId, Exclusions), Effects, FixedState>,
    /// Each result, and whether a message was consumed because of it.
    results: Memo<Query, (Effects, AtomicBool)>,
}

pub(super) fn is_without_effect(
    transitions: &Transitions,
    state: StateId,
    next: &Transition,
) -> bool {
    next.state == state
        && next.violation.is_none()
        && next.events.is_empty()
        && next.goals == transitions.get_details(state).goals
}

impl<'a> Analysis<'a> {
    pub fn new(
        transitions: &'a Transitions,
        uses_symmetry: bool,
        assumptions: Assumptions,
    ) -> Self {
        let edges = assumptions.edges;
        let mut analysis = Self {
            transitions,
            canonicalizer: uses_symmetry
                .then(|| Canonicalizer::new(transitions))
                .flatten(),
            graph: HashMap::default(),
            backup_budgets: edges
                .iter()
                .filter(|edge| edge.is_backup)
                .map(|edge| edge.budgets)
                .collect(),
            local_effects: DashMap::default(),
            future_effects: DashMap::default(),
            results: Memo::new((edges.len() + 1024).ilog2().min(18)),
            edges: Vec::new(),
        };
        let mut seen = HashSet::<_, FixedState>::default();
        for &edge in &edges {
            let [source, target] =
                [edge.source, edge.target].map(|id| analysis.get_key(StateId(id)));
            if source != target && seen.insert((source, target, edge.budgets, edge.is_restore)) {
                analysis
                    .graph
                    .entry(source)
                    .or_default()
                    .push((target, edge));
            }
        }
        analysis.edges = edges;
        for query in assumptions.used_queries {
            analysis
                .evaluate_query(query)
                .1
                .store(true, Ordering::Relaxed);
        }
        analysis
    }

    pub fn save_assumptions(&self) -> Assumptions {
        Assumptions {
            edges: self.edges.clone(),
            used_queries: self.list_used().map(|used| used.0).collect(),
        }
    }

    fn list_used(&self) -> impl Iterator<Item = (Query, &Effects)> {
        let used = self
            .results
            .iterate()
            .filter(|(_, _, result)| result.1.load(Ordering::Relaxed));
        used.map(|(_, query, result)| (*query, &result.0))
    }

    pub fn has_consumed_messages(&self) -> bool {
        self.list_used().next().is_some()
    }

    /// Returns whether every message that was consumed is also stale according to `later`.
    pub fn is_confirmed_by(&self, later: &Self, thread_count: usize) -> bool {
        let used = Vec::from_iter(self.list_used());
        let is_refuted = AtomicBool::new(self.backup_budgets != later.backup_budgets);
        let check_share = |share: &[(Query, &Effects)]| {
            for (query, assumed) in share
                .iter()
                .take_while(|_| !is_refuted.load(Ordering::Relaxed))
            {
                let actual = later
                    .evaluate_query(*query)
                    .0
                    .as_ref()
                    .zip(assumed.as_ref());
                if !actual
                    .is_some_and(|(actual, assumed)| actual.iter().all(|id| assumed.contains(id)))
                {
                    is_refuted.store(true, Ordering::Relaxed);
                }
            }
        };
        run_tasks(used.chunks(QUERY_TASK_LENGTH), thread_count, check_share);
        !is_refuted.into_inner()
    }

    /// Delivers each stale message of `state`, and passes the step to `record_step`.
    pub fn consume_stale_messages(
        &self,
        semantics: &Semantics<'_>,
        summaries: &mut Summaries<'_>,
        state: &mut GlobalState,
        mut record_step: impl FnMut(Step),
    ) {
        for index in (0..state.network.len()).rev() {
            let message = state.network[index];
            if let Some(&id) = state
                .nodes
                .get(summaries.get_message(message).destination as usize)
                && summaries.is_without_effect(id, message)
                && let Some(enabled) = self.find_stale_delivery(semantics, state, message)
            {
                let result = semantics.apply_step(state, &enabled);
                debug_assert_eq!(result, Ok(true), "a stale delivery is silent");
                record_step(enabled.step);
            }
        }
    }

    /// `message` must have no effect on the current state of its destination.
    fn find_stale_delivery(
        &self,
        semantics: &Semantics<'_>,
        state: &GlobalState,
        message: MessageId,
    ) -> Option<EnabledStep<'a>> {
        let transitions = self.transitions;
        let info = &transitions.get_message(message).info;
        let (&[node], false) = (&info.destinations[..], info.kind.is_optional()) else {
            return None;
        };
        let id = state.nodes[node];
        let transition = transitions.list_deliveries(id, message).first()?;
        let are_dead = |outputs: &[MessageId]| {
            outputs
                .iter()
                .all(|&output| semantics.is_dead(&state.nodes, output))
        };
        if !are_dead(&transition.messages) {
            return None;
        }
        let exhausted_budgets = semantics.get_exhausted_budgets(state);
        let is_old_disk = |&other: &MessageId| {
            let record = transitions.get_message(other);
            record.info.kind == MessageKind::Restore && record.has_destination(node)
        };
        let has_no_old_disk = self
            .backup_budgets
            .iter()
            .all(|budgets| budgets & exhausted_budgets != 0)
            && !state.network.iter().any(is_old_disk);
        let (effects, is_used) = self.evaluate_query((
            id.0,
            message.0,
            Exclusions {
                exhausted_budgets,
                has_no_old_disk,
            },
        ));
        effects.as_deref().filter(|outputs| are_dead(outputs))?;
        if !is_used.load(Ordering::Relaxed) {
            is_used.store(true, Ordering::Relaxed);
        }
        let step = Step {
            node: node as u32,
            input: Input::Deliver(message),
            outcome: 0,
        };
        Some(EnabledStep {
            step,
            transition: Some(transition),
            budgets: 0,
            is_mandatory: true,
        })
    }

    fn get_key(&self, state: StateId) -> u128 {
        match &self.canonicalizer {
            Some(canonicalizer) => canonicalizer.get_state_shape(state).hash,
            None => self.transitions.get_state(state).fingerprint,
        }
    }

    fn evaluate_query(&self, query: Query) -> &(Effects, AtomicBool) {
        let compute = || {
            let (state, message, exclusions) = (StateId(query.0), MessageId(query.1), query.2);
            let mut walk = Walk {
                analysis: self,
                message,
                exclusions,
                visited: HashSet::default(),
            };
            (
                walk.visit_state(self.get_key(state), state, true).0,
                AtomicBool::new(false),
            )
        };
        self.results.get_or_insert(&query, compute).1
    }

    /// Returns what `message` does in any state that is a renaming of `state`.
    fn get_local_effects(&self, key: u128, state: StateId, message: MessageId) -> Effects {
        if let Some(effects) = self.local_effects.get(&(key, message)) {
            return effects.clone();
        }
        let effects = self
            .compute_local_effects(state, message)
            .map(|outputs| Vec::from_iter(outputs).into());
        self.local_effects.insert((key, message), effects.clone());
        effects
    }

    fn compute_local_effects(
        &self,
        state: StateId,
        message: MessageId,
    ) -> Option<BTreeSet<MessageId>> {
        let Some(canonicalizer) = &self.canonicalizer else {
            return self.list_outputs(state, message);
        };
        let transitions = self.transitions;
        let destination = transitions.get_message(message).info.destinations[0];
        let alignments = canonicalizer.list_alignments(message, destination, state)?;
        let mut outputs = BTreeSet::new();
        for permutation in &alignments.permutations {
            let mut inverse = vec![0; permutation.len()];
            permutation
                .iter()
                .enumerate()
                .for_each(|(node, &image)| inverse[image] = node);
            for output in
                self.list_outputs(state, transitions.rename_message(message, permutation))?
            {
                let output = transitions.rename_message(output, &inverse);
                outputs.insert(
                    canonicalizer
                        .is_determined_by(output, alignments.fixed_nodes)
                        .then_some(output)?,
                );
            }
        }
        Some(outputs)
    }

    fn list_outputs(&self, state: StateId, message: MessageId) -> Option<BTreeSet<MessageId>> {
        let outcomes = self.transitions.list_deliveries(state, message);
        // A message that has to wait could remain in a quiescent state.
        let is_stale = self.transitions.classify_message(state, message) != Readiness::Later
            && outcomes
                .iter()
                .all(|next| is_without_effect(self.transitions, state, next));
        is_stale.then(|| {
            outcomes
                .iter()
                .flat_map(|next| &next.messages)
                .copied()
                .collect()
        })
    }
}

/// A depth-first walk over the future states of a destination.
struct Walk<'a> {
    analysis: &'a Analysis<'a>,
    message: MessageId,
    exclusions: Exclusions,
    visited: HashSet<u128, FixedState>,
}

impl Walk<'_> {
    /// Also returns whether the result is whole: on a cycle, only that of the root is.
    fn visit_state(&mut self, key: u128, state: StateId, is_root: bool) -> (Effects, bool) {
        let (analysis, exclusions) = (self.analysis, self.exclusions);
        let memo_key = (key, self.message, exclusions);
        if let Some(effects) = analysis.future_effects.get(&memo_key) {
            return (effects.clone(), true);
        }
        if !self.visited.insert(key) {
            return (Some(Arc::default()), false);
        }
        let (mut effects, mut is_whole) =
            (analysis.get_local_effects(key, state, self.message), true);
        for &(target, edge) in analysis.graph.get(&key).into_iter().flatten() {
            let Some(outputs) = &effects else { break };
            if edge.budgets & exclusions.exhausted_budgets != 0
                || edge.is_restore && exclusions.has_no_old_disk
            {
                continue;
            }
            let (later, is_later_whole) = self.visit_state(target, StateId(edge.target), false);
            is_whole &= is_later_whole;
            if later
                .as_ref()
                .is_none_or(|later| later.iter().any(|id| !outputs.contains(id)))
            {
                effects = later.map(|later| {
                    Vec::from_iter(BTreeSet::from_iter(later.iter().chain(&**outputs).copied()))
                        .into()
                });
            }
        }
        is_whole |= is_root || effects.is_none();
        if is_whole {
            analysis.future_effects.insert(memo_key, effects.clone());
        }
        (effects, is_whole)
    }
}
