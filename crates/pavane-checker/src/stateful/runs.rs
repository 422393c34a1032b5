//! Sequences of steps of one node, and the semantics that records what they read of other nodes.

use std::cell::RefCell;
use std::ops::{Deref, DerefMut};

use crate::machine::Readiness;
use crate::semantics::{EnabledStep, GlobalState, Semantics, Step};
use crate::transitions::{EventId, MessageId, StateId, Transition, Transitions};

/// Steps of one node from the expanded state, with their result.
#[derive(Default)]
pub(super) struct Run {
    /// Its network holds only the node's inbox and what the steps sent.
    pub state: GlobalState,
    /// The change of the global fingerprint, apart from the observer.
    pub fingerprint_change: u128,
    pub steps: Vec<Step>,
    /// The events, which the observer has not seen yet.
    pub events: Vec<EventId>,
    pub has_failed: bool,
    /// It stands for runs that take the replies of other interchangeable nodes.
    pub is_representative: bool,
    /// Whether a step since the last copy was visible.
    pub is_visible: bool,
    /// Whether a step since the last copy changed a view.
    pub has_changed_views: bool,
}

impl Run {
    /// Returns a hash that is equal for runs with the same effect.
    #[inline]
    pub fn compute_key(&self, transitions: &Transitions) -> u128 {
        let events = self.events.iter().fold(0u128, |hash, event| {
            hash.rotate_left(1)
                .wrapping_add(transitions.get_value(event.0).fingerprint)
        });
        self.fingerprint_change.wrapping_add(events)
    }
}

/// A vector of runs that keeps the allocations of removed elements.
#[derive(Default)]
pub(super) struct Pool {
    elements: Vec<Run>,
    length: usize,
}

impl Pool {
    /// Appends an element with unspecified content.
    #[inline]
    pub fn push_slot(&mut self) -> &mut Run {
        if self.length == self.elements.len() {
            self.elements.push(Run::default());
        }
        self.length += 1;
        &mut self.elements[self.length - 1]
    }

    /// Appends a copy of `source`, to be extended by further steps.
    #[inline]
    pub fn push_copy(&mut self, source: &Run) -> &mut Run {
        let run = self.push_slot();
        run.state.clone_from(&source.state);
        run.steps.clone_from(&source.steps);
        run.events.clone_from(&source.events);
        run.fingerprint_change = source.fingerprint_change;
        run.is_representative = source.is_representative;
        (run.has_failed, run.is_visible, run.has_changed_views) = (false, false, false);
        run
    }

    #[inline]
    pub fn truncate(&mut self, length: usize) {
        self.length = self.length.min(length);
    }
}

impl Deref for Pool {
    type Target = [Run];

    fn deref(&self) -> &[Run] {
        &self.elements[..self.length]
    }
}

impl DerefMut for Pool {
    fn deref_mut(&mut self) -> &mut [Run] {
        &mut self.elements[..self.length]
    }
}

/// A fact about another node on which the runs of a node depend.
#[derive(Clone, Copy)]
pub(super) struct Guard {
    pub destination: u32,
    pub message: MessageId,
    /// Whether `destination` can never receive `message`.
    pub is_dead: bool,
}

/// Applies the steps of one node. Every read of another node's state leaves a guard.
pub(super) struct NodeContext<'a> {
    pub semantics: Semantics<'a>,
    pub node: usize,
    pub defers_views: bool,
    pub guards: RefCell<Vec<Guard>>,
}

impl NodeContext<'_> {
    /// Like [`Semantics::is_dead`].
    #[inline]
    pub fn is_dead(&self, nodes: &[StateId], message: MessageId) -> bool {
        self.is_dead_after(nodes, nodes[self.node], message)
    }

    /// Like [`Self::is_dead`], with the node in `own_state`.
    #[inline]
    pub fn is_dead_after(&self, nodes: &[StateId], own_state: StateId, message: MessageId) -> bool {
        let transitions = self.semantics.transitions;
        let record = transitions.get_message(message);
        let is_dead_at = |state| transitions.classify_message(state, message) == Readiness::Never;
        if record.has_destination(self.node) && !is_dead_at(own_state) {
            return false;
        }
        let mut others = record
            .info
            .destinations
            .iter()
            .filter(|&&node| node != self.node);
        others.all(|&node| {
            let (mut guards, destination) = (self.guards.borrow_mut(), node as u32);
            let mut recorded = guards.iter();
            if let Some(guard) =
                recorded.find(|guard| (guard.message, guard.destination) == (message, destination))
            {
                return guard.is_dead;
            }
            let is_dead = is_dead_at(nodes[node]);
            guards.push(Guard {
                destination,
                message,
                is_dead,
            });
            is_dead
        })
    }

    /// Returns whether a monitor, or a property that cannot be deferred, sees `transition`.
    #[inline]
    pub fn is_observed(&self, transition: &Transition) -> bool {
        !transition.events.is_empty()
            || transition.changes_global_views
            || transition.changes_views && !self.defers_views
    }

    /// Appends `enabled` to `run`. A failing step is visible.
    #[inline]
    pub fn apply_step(&self, run: &mut Run, enabled: &EnabledStep<'_>) {
        run.steps.push(enabled.step);
        let result = self.semantics.apply_node_step(
            &mut run.state,
            enabled,
            &mut run.fingerprint_change,
            |nodes, message| self.is_dead(nodes, message),
        );
        run.has_failed |= result.is_err();
        run.is_visible |= result.unwrap_or(true);
        if let Some(transition) = enabled.transition {
            run.events.extend_from_slice(&transition.events);
            run.is_visible |= self.is_observed(transition);
            run.has_changed_views |= transition.changes_views;
        }
    }
}
