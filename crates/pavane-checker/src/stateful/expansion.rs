//! Lists the successors of one state from the memoised moves of its nodes, without building them.

use super::deferral::NodeExpander;
use super::gathers::Symmetry;
use super::move_cache::MoveCache;
use super::moves::{Move, NodeMoves};
use super::stale::Analysis;
use crate::machine::BudgetMask;
use crate::search::SearchOptions;
use crate::semantics::{GlobalState, Semantics, Step, hash_spent_budgets};
use crate::symmetry::Canonicalizer;
use crate::transitions::{ObserverId, Transitions};
use crate::violation::Violation;

/// Separates the keys of a closing state from those of the same ordinary state. It is odd, so that
/// multiplying by it is a bijection.
const CLOSING_SALT: u128 = 0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835;

/// One move from the expanded state.
#[derive(Clone, Copy)]
pub(super) struct Successor<'a> {
    /// The key of its result without symmetry, before stale messages are consumed.
    pub key: u128,
    source: &'a NodeMoves,
    element: &'a Move,
    observer: ObserverId,
    /// Whether a step fails or violates a monitor.
    pub has_failed: bool,
}

impl Successor<'_> {
    /// Returns whether its result exists only to reach a quiescent state, by silent steps.
    #[inline]
    pub fn is_closing(&self) -> bool {
        self.element.is_closing
    }
}

#[inline]
fn add_salt(fingerprint: u128, is_closing: bool) -> u128 {
    fingerprint ^ if is_closing { CLOSING_SALT } else { 0 }
}

/// Expands states. The successors and their order depend only on the ids in the state.
pub(super) struct Expander<'a> {
    pub semantics: Semantics<'a>,
    canonicalizer: Option<Canonicalizer<'a>>,
    stale: Option<&'a Analysis<'a>>,
    cache: &'a MoveCache,
    pub node_expander: NodeExpander<'a>,
    /// For each node, the lowest node that is interchangeable with it in the expanded state.
    pub twins: Vec<usize>,
    twin_hash: u128,
    /// For each node, the hash of its configuration.
    configuration_keys: Vec<u128>,
    /// The moves of each node that is its own twin.
    pub node_moves: Vec<&'a NodeMoves>,
    pub successors: Vec<Successor<'a>>,
    pub cutoffs: BudgetMask,
    pub is_quiescent: bool,
}

impl<'a> Expander<'a> {
    pub fn new(
        transitions: &'a Transitions,
        options: &SearchOptions,
        stale: Option<&'a Analysis<'a>>,
        cache: &'a MoveCache,
    ) -> Self {
        let semantics = Semantics {
            drops_dead_messages: options.reductions.dead_messages,
            records_coverage: true,
            ..Semantics::new(transitions)
        };
        Self {
            semantics,
            canonicalizer: Canonicalizer::new(transitions).filter(|_| options.reductions.symmetry),
            stale,
            cache,
            node_expander: NodeExpander::new(semantics, options),
            twins: (0..transitions.get_layout().nodes.len()).collect(),
            twin_hash: 0,
            configuration_keys: Vec::new(),
            node_moves: Vec::new(),
            successors: Vec::new(),
            cutoffs: 0,
            is_quiescent: false,
        }
    }

    pub fn list_reductions(&self) -> Vec<&'static str> {
        let switches = [
            ("hashing", true),
            ("symmetry", self.canonicalizer.is_some()),
            ("dead-messages", self.semantics.drops_dead_messages),
            ("deferral", self.node_expander.defers_steps),
            ("deferred-views", self.node_expander.context.defers_views),
            ("stale-messages", self.stale.is_some()),
        ];
        let enabled = switches.into_iter().filter(|switch| switch.1);
        enabled.map(|switch| switch.0).collect()
    }

    /// Returns whether [`Successor::key`] is also the result of [`Self::compute_key`].
    pub fn has_direct_keys(&self) -> bool {
        self.canonicalizer.is_none() && self.stale.is_none()
    }

    /// Sets `twins`, `node_moves`, `successors`, `cutoffs` and `is_quiescent`.
    #[inline]
    pub fn expand_state(&mut self, state: &GlobalState, is_closing: bool) {
        if let Some(canonicalizer) = &mut self.canonicalizer {
            canonicalizer.find_twins(state, &mut self.twins);
            let add_twin = |hash: u128, &twin: &usize| {
                (hash.rotate_left(64) ^ (twin as u128 + 1)).wrapping_mul(CLOSING_SALT)
            };
            self.twin_hash = self.twins.iter().fold(0, add_twin);
        }
        let fingerprint = self.hash_configurations(state, is_closing);
        self.node_moves.clear();
        self.successors.clear();
        let (mut cutoffs, mut has_mandatory_step, mut can_close) = (0, false, true);
        for node in 0..state.nodes.len() {
            if self.twins[node] == node {
                let moves = self.get_moves(state, node, is_closing);
                cutoffs |= moves.cutoffs;
                has_mandatory_step |= moves.has_mandatory_step;
                can_close &= moves.can_close;
                self.node_moves.push(moves);
                self.add_successors(state, fingerprint, moves, moves.split_moves().0);
            }
        }
        (self.cutoffs, self.is_quiescent) = (cutoffs, !has_mandatory_step);
        if can_close {
            // Some node must finish first. Where none is obliged to, any may take an optional step.
            let first = self
                .node_moves
                .iter()
                .position(|moves| moves.has_obligation);
            for index in first.map_or(0..self.node_moves.len(), |first| first..first + 1) {
                let moves = self.node_moves[index];
                self.add_successors(state, fingerprint, moves, moves.split_moves().1);
            }
        }
    }

    /// Sets `configuration_keys`, and returns the fingerprint of `state`.
    #[inline]
    fn hash_configurations(&mut self, state: &GlobalState, is_closing: bool) -> u128 {
        let (transitions, keys) = (self.semantics.transitions, &mut self.configuration_keys);
        let budget_hash = hash_spent_budgets(&state.spent);
        let mut fingerprint =
            budget_hash.wrapping_add(transitions.get_value(state.observer.0).fingerprint);
        keys.clear();
        keys.extend(state.nodes.iter().map(|&id| {
            let hash = transitions.get_state(id).fingerprint;
            fingerprint = fingerprint.wrapping_add(hash);
            add_salt(budget_hash, is_closing).wrapping_add(hash)
        }));
        for &id in &state.network {
            let record = transitions.get_message(id);
            fingerprint = fingerprint.wrapping_add(record.fingerprint);
            for &node in &record.info.destinations {
                keys[node] = keys[node].wrapping_add(record.fingerprint);
            }
        }
        fingerprint
    }

    /// Returns the moves of `node` in the expanded state. The variants of one configuration form a
    /// decision tree in the cache: the first assumption that fails selects the next key.
    #[inline]
    pub fn get_moves(
        &mut self,
        state: &GlobalState,
        node: usize,
        is_closing: bool,
    ) -> &'a NodeMoves {
        let (cache, transitions) = (self.cache, self.semantics.transitions);
        let (mut key, twin_hash) = (self.configuration_keys[node], self.twin_hash);
        loop {
            let moves = cache.get_or_insert(key, || {
                NodeMoves::new(
                    self.expand_node(state, node, is_closing),
                    is_closing,
                    twin_hash,
                )
            });
            let mut guards = moves.guards.iter();
            let branch = if moves.twin_hash.is_some_and(|hash| hash != twin_hash) {
                twin_hash
            } else if let Some(index) =
                guards.position(|guard| !guard.is_satisfied(transitions, &state.nodes, node))
            {
                index as u128 + 1
            } else {
                return moves;
            };
            key = key.wrapping_add(branch).wrapping_mul(CLOSING_SALT);
        }
    }

    /// Expands `node` of the expanded state without the cache, which keeps no steps.
    pub fn expand_node(
        &mut self,
        state: &GlobalState,
        node: usize,
        is_closing: bool,
    ) -> &NodeExpander<'a> {
        let symmetry = self.canonicalizer.as_ref().map(|canonicalizer| Symmetry {
            canonicalizer,
            twins: &self.twins,
        });
        self.node_expander
            .expand_node(state, node, is_closing, symmetry);
        &self.node_expander
    }

    #[inline]
    fn add_successors(
        &mut self,
        state: &GlobalState,
        fingerprint: u128,
        source: &'a NodeMoves,
        elements: &'a [Move],
    ) {
        let semantics = &self.semantics;
        self.successors.extend(elements.iter().map(|element| {
            let mut successor = Successor {
                key: fingerprint.wrapping_add(element.fingerprint_change),
                source,
                element,
                observer: state.observer,
                has_failed: element.has_failed,
            };
            if element.has_events {
                show_events(semantics, &mut successor);
            }
            successor.key = add_salt(successor.key, element.is_closing);
            successor
        }));
    }

    /// Sets `next` to the result of `successor`, a successor of `state`.
    #[inline]
    pub fn apply_successor(
        &self,
        state: &GlobalState,
        successor: &Successor<'_>,
        next: &mut GlobalState,
    ) {
        next.clone_from(state);
        next.observer = successor.observer;
        successor.source.apply_move(successor.element, next);
    }

    /// Checks the view properties in `next`, the result of `successor` in `state`. They depend only
    /// on `next`, so a search checks only new states.
    #[inline]
    pub fn check_views(
        &self,
        state: &GlobalState,
        successor: &Successor<'_>,
        next: &GlobalState,
    ) -> Result<(), Violation> {
        let node = successor.source.node as usize;
        if successor.element.changes_views && !successor.is_closing() {
            self.semantics
                .check_views(next, node, Some(state.nodes[node]))?;
        }
        Ok(())
    }

    #[inline]
    pub fn consume_stale_messages(&self, state: &mut GlobalState, record_step: impl FnMut(Step)) {
        if let Some(stale) = self.stale {
            stale.consume_stale_messages(&self.semantics, state, record_step);
        }
    }

    /// Returns the key of `state` in the table of visited states.
    pub fn compute_key(&mut self, state: &GlobalState, is_closing: bool) -> u128 {
        let fingerprint = match &mut self.canonicalizer {
            Some(canonicalizer) => canonicalizer.compute_fingerprint(state),
            None => self.semantics.compute_fingerprint(state),
        };
        add_salt(fingerprint, is_closing)
    }

    /// Expands `state`, and returns the steps of its successor number `ordinal`.
    pub fn list_steps(
        &mut self,
        state: &GlobalState,
        is_closing: bool,
        ordinal: usize,
    ) -> Vec<Step> {
        self.expand_state(state, is_closing);
        let Successor {
            source, element, ..
        } = self.successors[ordinal];
        let expander = self.expand_node(state, source.node as usize, is_closing);
        let run = expander.iterate_move_runs().nth(source.find_move(element));
        let run = run.filter(|run| run.fingerprint_change == element.fingerprint_change);
        run.expect("a memoised expansion equals a new one")
            .steps
            .clone()
    }

    /// Runs `steps` from `state` on the concrete semantics. Returns the first violation with the
    /// steps up to it, or `None` if there is none or an earlier step is not enabled.
    pub fn confirm_violation(
        &self,
        state: &GlobalState,
        steps: &[Step],
    ) -> Option<(Violation, Vec<Step>)> {
        let mut state = state.clone();
        for (index, &step) in steps.iter().enumerate() {
            let enabled = self.semantics.find_step(&state, step)?;
            if let Err(violation) = self.semantics.apply_step(&mut state, &enabled) {
                return Some((violation, steps[..=index].to_vec()));
            }
        }
        None
    }
}

/// Updates the observer, the key and the failure flag of `successor`.
fn show_events(semantics: &Semantics<'_>, successor: &mut Successor<'_>) {
    let events = successor.source.iterate_events(successor.element);
    let Ok(observer) = semantics.observe_events(successor.observer, events) else {
        return successor.has_failed = true;
    };
    let [old, new] =
        [successor.observer, observer].map(|id| semantics.transitions.get_value(id.0).fingerprint);
    successor.key = successor.key.wrapping_sub(old).wrapping_add(new);
    successor.observer = observer;
}
