//! Computes the successors of one state.

use std::ops::{Deref, DerefMut};

use super::deferral::Buffers;
use super::stale::Analysis;
use crate::machine::BudgetMask;
use crate::search::SearchOptions;
use crate::semantics::{EnabledStep, GlobalState, Semantics, Step, StepList};
use crate::symmetry::Canonicalizer;
use crate::transitions::Transitions;
use crate::violation::Violation;

/// Separates the fingerprint of a closing state from that of the same ordinary state.
const CLOSING_SALT: u128 = 0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835;

/// A state with the steps that lead to it from the expanded one.
#[derive(Default)]
pub(super) struct Successor {
    pub state: GlobalState,
    /// The fingerprint of `state` without symmetry.
    pub fingerprint: u128,
    pub steps: Vec<Step>,
    pub violation: Option<Box<Violation>>,
    /// The state exists only to reach a quiescent one, by silent steps.
    pub is_closing: bool,
}

impl Successor {
    #[inline]
    pub fn copy_from(&mut self, source: &Self) {
        self.state.clone_from(&source.state);
        self.fingerprint = source.fingerprint;
        self.steps.clone_from(&source.steps);
        (self.violation, self.is_closing) = (None, false);
    }

    #[inline]
    pub fn reset_to(&mut self, state: &GlobalState, fingerprint: u128) {
        self.fingerprint = fingerprint;
        self.state.clone_from(state);
        self.steps.clear();
        (self.violation, self.is_closing) = (None, false);
    }

    /// Returns whether the step is silent. A violation is not.
    #[inline]
    pub fn apply_step(&mut self, semantics: &Semantics<'_>, enabled: &EnabledStep<'_>) -> bool {
        self.steps.push(enabled.step);
        semantics
            .apply_hashed_step(&mut self.state, enabled, &mut self.fingerprint)
            .unwrap_or_else(|violation| {
                self.violation = Some(Box::new(violation));
                false
            })
    }
}

/// A vector of successors that keeps the allocations of removed elements.
#[derive(Default)]
pub(super) struct Pool {
    elements: Vec<Successor>,
    length: usize,
}

impl Pool {
    /// Appends an element with unspecified content.
    #[inline]
    pub fn push_slot(&mut self) -> &mut Successor {
        if self.length == self.elements.len() {
            self.elements.push(Successor::default());
        }
        self.length += 1;
        &mut self.elements[self.length - 1]
    }

    #[inline]
    pub fn truncate(&mut self, length: usize) {
        self.length = self.length.min(length);
    }
}

impl Deref for Pool {
    type Target = [Successor];

    fn deref(&self) -> &[Successor] {
        &self.elements[..self.length]
    }
}

impl DerefMut for Pool {
    fn deref_mut(&mut self) -> &mut [Successor] {
        &mut self.elements[..self.length]
    }
}

/// Expands states. The successors and their order depend only on the ids in the state.
pub(super) struct Expander<'a> {
    pub semantics: Semantics<'a>,
    pub canonicalizer: Option<Canonicalizer<'a>>,
    /// For each node, the lowest node that is interchangeable with it in the expanded state.
    pub twins: Vec<usize>,
    stale: Option<&'a Analysis<'a>>,
    pub defers_steps: bool,
    /// Whether the search must reach every quiescent state.
    pub needs_quiescence: bool,
    pub list: StepList<'a>,
    pub deferral: Buffers<'a>,
    pub successors: Pool,
    pub cutoffs: BudgetMask,
    pub is_quiescent: bool,
}

impl<'a> Expander<'a> {
    pub fn new(
        transitions: &'a Transitions,
        options: &SearchOptions,
        stale: Option<&'a Analysis<'a>>,
    ) -> Self {
        let (reductions, layout) = (options.reductions, transitions.get_layout());
        Self {
            semantics: Semantics {
                drops_dead_messages: reductions.dead_messages,
                records_coverage: true,
                ..Semantics::new(transitions)
            },
            canonicalizer: reductions
                .symmetry
                .then(|| Canonicalizer::new(transitions))
                .flatten(),
            twins: (0..layout.nodes.len()).collect(),
            stale,
            defers_steps: reductions.deferral,
            needs_quiescence: layout.checks_quiescence || options.collects_outcomes,
            list: StepList::default(),
            deferral: Buffers::new(options.silent_run_limit),
            successors: Pool::default(),
            cutoffs: 0,
            is_quiescent: false,
        }
    }

    pub fn list_reductions(&self) -> Vec<&'static str> {
        let switches = [
            ("hashing", true),
            ("symmetry", self.canonicalizer.is_some()),
            ("dead-messages", self.semantics.drops_dead_messages),
            ("deferral", self.defers_steps),
            ("stale-messages", self.stale.is_some()),
        ];
        switches
            .iter()
            .filter(|switch| switch.1)
            .map(|switch| switch.0)
            .collect()
    }

    /// Sets `successors`, `cutoffs` and `is_quiescent`.
    pub fn expand_state(&mut self, state: &GlobalState, is_closing: bool) {
        self.successors.truncate(0);
        if let Some(canonicalizer) = &mut self.canonicalizer {
            canonicalizer.find_twins(state, &mut self.twins);
        }
        let twins = &self.twins;
        self.semantics
            .list_steps_where(state, |node| twins[node] == node, &mut self.list);
        self.cutoffs = self.list.cutoffs;
        self.is_quiescent = !self.list.steps.iter().any(|enabled| enabled.is_mandatory);
        let fingerprint = self.semantics.compute_fingerprint(state);
        if self.defers_steps {
            self.expand_deferred(state, fingerprint, is_closing);
        } else {
            for enabled in &self.list.steps {
                let successor = self.successors.push_slot();
                successor.reset_to(state, fingerprint);
                successor.apply_step(&self.semantics, enabled);
            }
        }
        if let Some(stale) = self.stale {
            for successor in self
                .successors
                .iter_mut()
                .filter(|next| next.violation.is_none())
            {
                stale.consume_stale_messages(&self.semantics, successor);
            }
        }
    }

    /// Returns the key of `state` in the table of visited states.
    pub fn compute_fingerprint(&mut self, state: &GlobalState) -> u128 {
        match &mut self.canonicalizer {
            Some(canonicalizer) => canonicalizer.compute_fingerprint(state),
            None => self.semantics.compute_fingerprint(state),
        }
    }

    /// Replaces `fingerprints` by the keys of the successors.
    #[inline]
    pub fn list_fingerprints(&mut self, fingerprints: &mut Vec<u128>) {
        fingerprints.clear();
        fingerprints.extend(self.successors.iter().map(|next| {
            let fingerprint = match &mut self.canonicalizer {
                Some(canonicalizer) => canonicalizer.compute_fingerprint(&next.state),
                None => next.fingerprint,
            };
            if next.is_closing {
                fingerprint ^ CLOSING_SALT
            } else {
                fingerprint
            }
        }));
    }
}
