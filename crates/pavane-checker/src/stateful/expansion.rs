//! Lists the successors of one state from the memoised moves of its nodes, without building them.

use super::PlantedFault;
use super::deferral::NodeExpander;
use super::gathers::Symmetry;
use super::move_cache::MoveCache;
use super::moves::{Move, NodeMoves};
use super::runs::Guard;
use super::stale::Analysis;
use super::summaries::Summaries;
use super::table::RecentFingerprints;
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
    /// Its index among the successors of its state.
    pub ordinal: u32,
}

impl Successor<'_> {
    /// Returns whether its result exists only to reach a quiescent state, by silent steps.
    #[inline]
    pub fn is_closing(&self) -> bool {
        self.element.is_closing
    }

    /// Sets `next` to the result of the move in `state`.
    #[inline]
    pub fn apply_to(&self, state: &GlobalState, next: &mut GlobalState) {
        next.clone_from(state);
        next.observer = self.observer;
        self.source.apply_move(self.element, next);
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
    summaries: Box<Summaries<'a>>,
    pub node_expander: NodeExpander<'a>,
    /// For each node, the lowest node that is interchangeable with it in the expanded state.
    pub twins: Vec<usize>,
    twin_hash: u128,
    /// For each node, the hash of its configuration.
    configuration_keys: Vec<u128>,
    /// The moves of each node that is its own twin.
    pub node_moves: Vec<&'a NodeMoves>,
    /// The nodes whose ends are successors, as indices into `node_moves`.
    closing_nodes: std::ops::Range<usize>,
    fingerprint: u128,
    /// The sum of the view hashes of the expanded state.
    pub view_hash: u128,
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
            summaries: Summaries::new(transitions),
            node_expander: NodeExpander::new(semantics, options),
            twins: (0..transitions.get_layout().nodes.len()).collect(),
            twin_hash: 0,
            configuration_keys: vec![0; transitions.get_layout().nodes.len()],
            node_moves: Vec::new(),
            closing_nodes: 0..0,
            fingerprint: 0,
            view_hash: 0,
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

    /// Makes `state` the expanded state, and looks up the moves of its nodes.
    pub fn expand_state(&mut self, state: &GlobalState, is_closing: bool) {
        if let Some(canonicalizer) = &mut self.canonicalizer {
            canonicalizer.find_twins(state, &mut self.twins);
            let add_twin = |hash: u128, &twin: &usize| {
                (hash.rotate_left(64) ^ (twin as u128 + 1)).wrapping_mul(CLOSING_SALT)
            };
            self.twin_hash = self.twins.iter().fold(0, add_twin);
        }
        self.hash_configurations(state, is_closing);
        self.node_moves.clear();
        let (mut cutoffs, mut has_mandatory_step, mut can_close) = (0, false, true);
        for node in 0..state.nodes.len() {
            if self.twins[node] == node {
                let moves = self.get_moves(state, node, is_closing);
                cutoffs |= moves.cutoffs;
                has_mandatory_step |= moves.has_mandatory_step;
                can_close &= moves.can_close;
                self.node_moves.push(moves);
            }
        }
        (self.cutoffs, self.is_quiescent) = (cutoffs, !has_mandatory_step);
        self.closing_nodes = 0..0;
        if can_close {
            // Some node must finish first. Where none is obliged to, any may take an optional step.
            let first = self
                .node_moves
                .iter()
                .position(|moves| moves.has_obligation);
            self.closing_nodes = first.map_or(0..self.node_moves.len(), |first| first..first + 1);
        }
    }

    /// Sets `configuration_keys`, `fingerprint` and `view_hash`.
    #[inline(never)]
    fn hash_configurations(&mut self, state: &GlobalState, is_closing: bool) {
        let (summaries, keys) = (&mut *self.summaries, &mut self.configuration_keys[..]);
        let transitions = summaries.transitions;
        let budget_hash = hash_spent_budgets(&state.spent);
        let observer_hash = transitions.get_value(state.observer.0).fingerprint;
        let (mut fingerprint, mut view_hash) = (budget_hash.wrapping_add(observer_hash), 0u128);
        // With a clock, the observer decides which timers can expire.
        let shared_hash = if transitions.get_layout().has_clock {
            fingerprint
        } else {
            budget_hash
        };
        for (key, &id) in keys.iter_mut().zip(&state.nodes) {
            let summary = summaries.get_state(id);
            fingerprint = fingerprint.wrapping_add(summary.fingerprint);
            view_hash = view_hash.wrapping_add(summary.view_hash);
            *key = add_salt(shared_hash, is_closing).wrapping_add(summary.fingerprint);
        }
        for &id in &state.network {
            let summary = summaries.get_message(id);
            fingerprint = fingerprint.wrapping_add(summary.fingerprint);
            if let Some(key) = keys.get_mut(summary.destination as usize) {
                *key = key.wrapping_add(summary.fingerprint);
            } else {
                for &node in &transitions.get_message(id).info.destinations {
                    keys[node] = keys[node].wrapping_add(summary.fingerprint);
                }
            }
        }
        (self.fingerprint, self.view_hash) = (fingerprint, view_hash);
    }

    /// Returns the moves of `node` in the expanded state. The variants of one configuration form a
    /// decision tree in the cache: the first assumption that fails selects the next key.
    #[inline(always)]
    pub fn get_moves(
        &mut self,
        state: &GlobalState,
        node: usize,
        is_closing: bool,
    ) -> &'a NodeMoves {
        let (cache, mut key) = (self.cache, self.configuration_keys[node]);
        loop {
            let moves = match cache.find_moves(key) {
                Some(moves) => moves,
                None => self.insert_moves(key, state, node, is_closing),
            };
            let fails = |guard: &Guard| {
                let destination = state.nodes[guard.destination as usize];
                self.summaries.is_dead(destination, guard.message) != guard.is_dead
            };
            let branch = if moves.has_read_twins && moves.twin_hash != self.twin_hash {
                self.twin_hash
            } else if let Some(index) = moves.guards.iter().position(fails)
                && !PlantedFault::IgnoredGuards.is_planted()
            {
                index as u128 + 1
            } else {
                return moves;
            };
            key = key.wrapping_add(branch).wrapping_mul(CLOSING_SALT);
        }
    }

    #[cold]
    #[inline(never)]
    fn insert_moves(
        &mut self,
        key: u128,
        state: &GlobalState,
        node: usize,
        is_closing: bool,
    ) -> &'a NodeMoves {
        let twin_hash = self.twin_hash;
        let moves = NodeMoves::new(
            self.expand_node(state, node, is_closing),
            is_closing,
            twin_hash,
        );
        self.cache.insert_moves(key, moves)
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

    /// Calls `visit` with each successor of the expanded `state`, and whether a step of it fails or
    /// violates a monitor. Returns their number.
    #[inline(always)]
    pub fn visit_successors(
        &self,
        state: &GlobalState,
        mut visit: impl FnMut(Successor<'a>, bool),
    ) -> u32 {
        let (fingerprint, mut ordinal) = (self.fingerprint, 0);
        for (index, &source) in self.node_moves.iter().enumerate() {
            for element in source.list_moves(self.closing_nodes.contains(&index)) {
                let mut result = fingerprint.wrapping_add(element.fingerprint_change);
                let (mut observer, mut has_failed) = (state.observer, element.has_failed);
                if element.has_events {
                    match self.show_events(observer, source, element) {
                        Some((next, change)) => {
                            (observer, result) = (next, result.wrapping_add(change))
                        }
                        None => has_failed = true,
                    }
                }
                let key = add_salt(result, element.is_closing);
                visit(
                    Successor {
                        key,
                        source,
                        element,
                        observer,
                        ordinal,
                    },
                    has_failed,
                );
                ordinal += 1;
            }
        }
        ordinal
    }

    /// Returns the next observer and the change of the fingerprint, or `None` at a violation.
    #[inline(never)]
    fn show_events(
        &self,
        observer: ObserverId,
        source: &NodeMoves,
        element: &Move,
    ) -> Option<(ObserverId, u128)> {
        let next = self
            .semantics
            .observe_events(observer, source.iterate_events(element))
            .ok()?;
        let get_hash = |id: ObserverId| self.semantics.transitions.get_value(id.0).fingerprint;
        Some((next, get_hash(next).wrapping_sub(get_hash(observer))))
    }

    /// Returns whether the view properties hold in `next`, the result of `successor` in `state`,
    /// whose [`Self::view_hash`] is `view_hash`. They depend only on `next`, so a search checks only
    /// new states. `passed` caches the view hashes of the states in which they hold.
    #[inline]
    pub fn check_views(
        &mut self,
        (state, view_hash): (&GlobalState, u128),
        successor: &Successor<'_>,
        next: &GlobalState,
        passed: &mut RecentFingerprints,
    ) -> bool {
        if !successor.element.changes_views || successor.is_closing() {
            return true;
        }
        let node = successor.source.node as usize;
        let previous = state.nodes[node];
        let key = view_hash
            .wrapping_sub(self.summaries.get_state(previous).view_hash)
            .wrapping_add(self.summaries.get_state(successor.element.state).view_hash);
        passed.contains(key)
            || self
                .semantics
                .check_views(next, node, Some(previous))
                .is_ok()
                && passed.insert(key)
    }

    #[inline]
    pub fn consume_stale_messages(
        &mut self,
        state: &mut GlobalState,
        record_step: impl FnMut(Step),
    ) {
        if let Some(stale) = self.stale {
            stale.consume_stale_messages(&self.semantics, &mut self.summaries, state, record_step);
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

    /// Expands `state`, and returns its successor number `ordinal` with its steps.
    pub fn find_successor(
        &mut self,
        state: &GlobalState,
        is_closing: bool,
        ordinal: u32,
    ) -> (Successor<'a>, Vec<Step>) {
        self.expand_state(state, is_closing);
        let mut successors = Vec::new();
        self.visit_successors(state, |successor, _| successors.push(successor));
        let successor @ Successor {
            source, element, ..
        } = successors[ordinal as usize];
        let expander = self.expand_node(state, source.node as usize, is_closing);
        let run = expander.iterate_move_runs().nth(source.find_move(element));
        let run = run.filter(|run| run.fingerprint_change == element.fingerprint_change);
        (
            successor,
            run.expect("a memoised expansion equals a new one")
                .steps
                .clone(),
        )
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
