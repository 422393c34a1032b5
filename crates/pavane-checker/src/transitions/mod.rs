//! The memoised transition layer that all engines share.
//!
//! It interns states, messages and events as 32-bit ids and runs each (state, input) of a
//! [`Machine`] once. Every method takes `&self` and may be called from many threads.

mod guard;
mod memo;
mod records;
mod timers;

use std::collections::HashSet;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, OnceLock};

use pavane_core::exposure::track_exposure;
use smallvec::SmallVec;

pub(crate) use self::guard::format_location;
pub use self::guard::{Watchdog, catch_panic};
pub(crate) use self::memo::Memo;
pub use self::records::*;
use crate::instrumentation::has_shared_statics;
use crate::machine::{
    GoalMask, Item, Layout, Machine, NodeInput, ObserverOutcome, Outcome, Readiness, StateInfo,
    ViewPropertyKind,
};
use crate::symmetry::{CompletedCall, NodeMask, SymmetryVerifier};
use crate::violation::Violation;

/// Hash tags that separate the kinds of values. A state's tag is its node's index.
const MESSAGE_TAG: u64 = u64::MAX;
const VALUE_TAG: u64 = u64::MAX - 1;

type ViewKey = (u32, SmallVec<[ViewId; 4]>);

/// Returns the coverage site of the steps that accept the request with these indices; see
/// [`Machine::identify_request`]. [`Machine::list_sites`] does not list it.
pub(crate) fn compute_request_site((client_index, request_index): (u32, u32)) -> u64 {
    hash_with_tag(&client_index.to_le_bytes(), request_index.into()) as u64
}

/// The interned states and transitions of one machine.
pub struct Transitions {
    machine: Arc<dyn Machine>,
    layout: Layout,
    watchdog: Arc<Watchdog>,
    repeat_count: usize,
    states: Memo<u128, StateRecord>,
    messages: Memo<u128, MessageRecord>,
    values: Memo<u128, ValueRecord>,
    deliveries: Memo<(StateId, MessageId), Delivery>,
    observations: Memo<(ObserverId, EventId), ObserverTransition>,
    view_results: Memo<ViewKey, Result<bool, Violation>>,
    pair_results: Memo<(u32, ViewId, ViewId), bool>,
    timer_tables: timers::TimerTables,
    reached_goals: AtomicU64,
    /// The sites that other layers over the same machine reached.
    imported_sites: Mutex<HashSet<u64>>,
    state_bytes: AtomicUsize,
    /// For each view property, whether an inspected state has a view.
    has_view: Box<[AtomicBool]>,
    /// Serializes the calls of user code if it has mutable statics, so that only one thread of a search
    /// waits for the slower lock that all searches share.
    call_lock: Option<Mutex<()>>,
    pub(crate) symmetry_verifier: OnceLock<SymmetryVerifier>,
}

impl Transitions {
    /// Creates an empty layer that runs each step twice to detect nondeterminism.
    pub fn new(machine: Arc<dyn Machine>) -> Self {
        Self::with_watchdog(machine, Arc::default(), 1)
    }

    /// Creates an empty layer that runs each step `repeat_count` more times and compares.
    pub fn with_watchdog(
        machine: Arc<dyn Machine>,
        watchdog: Arc<Watchdog>,
        repeat_count: usize,
    ) -> Self {
        // Without repeats the layer serves a replay or a test, for which a large cache only costs time.
        let cache_bits = if repeat_count == 0 { 12 } else { 20 };
        Self {
            layout: machine.get_layout().clone(),
            has_view: machine
                .get_layout()
                .view_properties
                .iter()
                .map(|_| false.into())
                .collect(),
            machine,
            watchdog,
            repeat_count,
            states: Memo::new(0),
            messages: Memo::new(0),
            values: Memo::new(0),
            deliveries: Memo::new(cache_bits),
            observations: Memo::new(cache_bits - 2),
            view_results: Memo::new(cache_bits - 2),
            pair_results: Memo::new(cache_bits - 2),
            timer_tables: timers::TimerTables::new(),
            reached_goals: AtomicU64::new(0),
            imported_sites: Mutex::default(),
            state_bytes: AtomicUsize::new(0),
            call_lock: has_shared_statics().then(Mutex::default),
            symmetry_verifier: OnceLock::new(),
        }
    }

    /// Creates an empty layer over the same machine.
    pub fn create_empty_copy(&self) -> Self {
        Self::with_watchdog(
            self.machine.clone(),
            self.watchdog.clone(),
            self.repeat_count,
        )
    }

    /// See [`Layout::assume_indexed_symmetry`]. The search must verify its symmetry.
    pub(crate) fn assume_indexed_symmetry(&mut self, pinned_nodes: NodeMask) {
        self.layout.assume_indexed_symmetry(pinned_nodes);
    }

    /// Returns the machine.
    pub fn get_machine(&self) -> &dyn Machine {
        &*self.machine
    }

    /// Returns the machine's constants.
    #[inline]
    pub fn get_layout(&self) -> &Layout {
        &self.layout
    }

    /// Runs user code under the watchdog. `key` identifies the call across processes.
    pub(crate) fn run_guarded<R>(
        &self,
        key: u128,
        call: impl FnOnce(&dyn Machine) -> R,
    ) -> Result<R, Violation> {
        let _guard = self.call_lock.as_ref().map(|lock| lock.lock());
        let verifier = self.symmetry_verifier.get();
        track_exposure(verifier.map_or(0, |verifier| verifier.symmetric_ids));
        let result = self.watchdog.run_call(key, || call(&*self.machine));
        verifier.inspect(|verifier| verifier.check_indexed_nodes());
        result
    }

    /// Verifies that the call which this thread has just made commutes with renaming, if the search
    /// relies on that. `key` is that of the call.
    fn verify_symmetry(&self, key: u128, call: CompletedCall<'_>) {
        if let Some(verifier) = self.symmetry_verifier.get()
            && let Some(Err(asymmetry)) = verifier.test_call(self, key, &call)
        {
            verifier.report_asymmetry(&*self.machine, &call, asymmetry);
        }
    }

    /// Returns whether some inspected state has a view for `property`.
    pub(crate) fn has_view(&self, property: usize) -> bool {
        self.has_view[property].load(Ordering::Relaxed)
    }

    /// Records that some state has a view for `property`.
    pub(crate) fn record_view(&self, property: usize) {
        self.has_view[property].store(true, Ordering::Relaxed);
    }

    /// Interns a state of `node`.
    pub fn intern_state(&self, node: usize, bytes: &[u8]) -> StateId {
        let fingerprint = EncodedState::new(node, bytes).fingerprint;
        let create_record = || {
            self.state_bytes.fetch_add(bytes.len(), Ordering::Relaxed);
            StateRecord {
                node,
                fingerprint,
                bytes: bytes.into(),
                details: OnceLock::new(),
                shape: OnceLock::new(),
            }
        };
        StateId(self.states.get_or_insert(&fingerprint, create_record).0)
    }

    /// Interns a message.
    pub fn intern_message(&self, bytes: &[u8]) -> MessageId {
        let fingerprint = hash_with_tag(bytes, MESSAGE_TAG);
        let create_record = || {
            let info = self.machine.inspect_message(bytes);
            MessageRecord {
                fingerprint,
                bytes: bytes.into(),
                destination_bits: info
                    .destinations
                    .iter()
                    .fold(0, |bits, node| bits | 1 << (node % 64)),
                info,
                shape: OnceLock::new(),
            }
        };
        MessageId(self.messages.get_or_insert(&fingerprint, create_record).0)
    }

    /// Interns an event, a view or a state of the observer, and returns the number of its id.
    pub fn intern_value(&self, bytes: &[u8]) -> u32 {
        let fingerprint = hash_with_tag(bytes, VALUE_TAG);
        let create_record = || ValueRecord {
            fingerprint,
            bytes: bytes.into(),
            shape: OnceLock::new(),
        };
        self.values.get_or_insert(&fingerprint, create_record).0
    }

    /// Returns an interned state.
    #[inline]
    pub fn get_state(&self, state: StateId) -> &StateRecord {
        self.states.get(state.0)
    }

    /// Returns an interned message.
    #[inline]
    pub fn get_message(&self, message: MessageId) -> &MessageRecord {
        self.messages.get(message.0)
    }

    /// Returns an interned event, view or state of the observer by the number of its id.
    #[inline]
    pub fn get_value(&self, id: u32) -> &ValueRecord {
        self.values.get(id)
    }

    /// Returns the actions, views and properties of `state`.
    #[inline]
    pub fn get_details(&self, state: StateId) -> &StateDetails {
        let record = self.get_state(state);
        record.details.get_or_init(|| self.inspect_state(record))
    }

    /// Describes a state that need not be interned.
    pub(crate) fn inspect_encoded(&self, state: EncodedState<'_>) -> StateInfo {
        let inspect = |machine: &dyn Machine| machine.inspect_state(state.node, state.bytes);
        let result = self.run_guarded(state.fingerprint, inspect);
        if let Ok(info) = &result {
            self.verify_symmetry(state.fingerprint, CompletedCall::Inspection(state, info));
            for (view, has_view) in info.views.iter().zip(&self.has_view) {
                if view.is_some() && !has_view.load(Ordering::Relaxed) {
                    has_view.store(true, Ordering::Relaxed);
                }
            }
        }
        result.unwrap_or_else(|violation| StateInfo {
            views: vec![None; self.layout.view_properties.len()],
            violation: Some(violation),
            ..StateInfo::default()
        })
    }

    fn inspect_state(&self, record: &StateRecord) -> StateDetails {
        let info = self.inspect_encoded(record.into());
        let intern_view = |view: &Option<Vec<u8>>| Some(ViewId(self.intern_value(view.as_ref()?)));
        let group = self.layout.nodes[record.node].group;
        let views = borsh::to_vec(&info.views).expect("writing to a vector succeeds");
        StateDetails {
            view_hash: hash_with_tag(&views, group as u64),
            action_transitions: info.actions.iter().map(|_| OnceLock::new()).collect(),
            actions: info.actions.into(),
            views: info.views.iter().map(intern_view).collect(),
            goals: info.goals,
            violation: info.violation.map(Box::new),
            pending_request_count: info.pending_request_count,
            frames: info.frames.into(),
        }
    }

    /// Like [`Self::classify_message`], without storing the result.
    pub(crate) fn compute_readiness(&self, state: StateId, message: MessageId) -> Readiness {
        self.classify_encoded(self.get_state(state).into(), message)
    }

    /// Classifies `message` in a state that need not be interned.
    pub(crate) fn classify_encoded(
        &self,
        state: EncodedState<'_>,
        message: MessageId,
    ) -> Readiness {
        let MessageRecord {
            fingerprint, bytes, ..
        } = self.get_message(message);
        let classify =
            |machine: &dyn Machine| machine.classify_message(state.node, state.bytes, bytes);
        // The delivery has the same key, so it repeats a failure and reports it with a trace.
        let key = state.fingerprint.wrapping_add(*fingerprint);
        let Ok(readiness) = self.run_guarded(key, classify) else {
            return Readiness::Ready;
        };
        self.verify_symmetry(key, CompletedCall::Classification(state, bytes, readiness));
        readiness
    }

    #[inline]
    fn get_delivery(&self, state: StateId, message: MessageId) -> &Delivery {
        let classify = || Delivery {
            readiness: self.compute_readiness(state, message),
            transitions: OnceLock::new(),
        };
        self.deliveries.get_or_insert(&(state, message), classify).1
    }

    /// Returns whether the node of `state`, a destination of `message`, can receive it.
    #[inline]
    pub fn classify_message(&self, state: StateId, message: MessageId) -> Readiness {
        self.get_delivery(state, message).readiness
    }

    /// Returns the outcomes, at least one, of an action or of a message that is ready.
    #[inline]
    pub fn list_transitions(&self, state: StateId, cause: Cause) -> &[Transition] {
        let cell = match cause {
            Cause::Action(action) => &self.get_details(state).action_transitions[action],
            Cause::Message(message) => &self.get_delivery(state, message).transitions,
        };
        cell.get_or_init(|| self.compute_transitions(state, cause))
    }

    /// Returns the outcomes of `message`, or none if it is not ready.
    #[inline]
    pub fn list_deliveries(&self, state: StateId, message: MessageId) -> &[Transition] {
        let delivery = self.get_delivery(state, message);
        if delivery.readiness != Readiness::Ready {
            return &[];
        }
        delivery
            .transitions
            .get_or_init(|| self.compute_transitions(state, Cause::Message(message)))
    }

    /// Like [`Self::list_transitions`], without storing the result.
    pub(crate) fn compute_transitions(&self, state: StateId, cause: Cause) -> Box<[Transition]> {
        let outcomes = self.run_encoded(self.get_state(state).into(), cause, true);
        let intern = |outcome| self.intern_outcome(state, outcome);
        outcomes.into_iter().map(intern).collect()
    }

    fn convert_cause(&self, cause: Cause) -> NodeInput<'_> {
        match cause {
            Cause::Action(index) => NodeInput::Action(index),
            Cause::Message(id) => NodeInput::Message(&self.get_message(id).bytes),
        }
    }

    fn hash_cause(&self, cause: Cause) -> u128 {
        match cause {
            Cause::Action(index) => index as u128 + 1,
            Cause::Message(id) => self.get_message(id).fingerprint,
        }
    }

    /// Runs a step of a state that need not be interned. With `is_repeated`, it tests that the
    /// step is deterministic.
    pub(crate) fn run_encoded(
        &self,
        record: EncodedState<'_>,
        cause: Cause,
        is_repeated: bool,
    ) -> Vec<Outcome> {
        let (input, input_key) = (self.convert_cause(cause), self.hash_cause(cause));
        let run = |machine: &dyn Machine| machine.run_input(record.node, record.bytes, input);
        let key = record.fingerprint.wrapping_add(input_key);
        let result = self.run_guarded(key, run).and_then(|mut outcomes| {
            let differs = |_| self.run_guarded(key, run).as_ref() != Ok(&outcomes);
            let call = CompletedCall::Step(record, input, &outcomes);
            let has_passed = outcomes.iter().all(|outcome| outcome.violation.is_none());
            let verifier = self.symmetry_verifier.get().filter(|_| has_passed);
            let symmetry = verifier.and_then(|verifier| verifier.test_call(self, key, &call));
            // An equal result on renamed members counts as one repetition.
            let first_repetition = usize::from(symmetry == Some(Ok(())));
            if is_repeated && (first_repetition..self.repeat_count).any(differs) {
                return Err(Violation::report_different_runs());
            }
            if let (Some(verifier), Some(Err(asymmetry))) = (verifier, symmetry) {
                verifier.report_asymmetry(&*self.machine, &call, asymmetry);
            }
            // The engines delay a reply only if storing it is all that its delivery can do.
            if outcomes.len() > 1 {
                (outcomes.iter_mut()).for_each(|outcome| outcome.is_partial = false);
            }
            // A request that no procedure has started was not accepted.
            if let Cause::Message(message) = cause
                && outcomes.iter().any(|outcome| !outcome.sites.is_empty())
                && let Some(site) = self.find_request_site(message)
            {
                outcomes
                    .iter_mut()
                    .for_each(|outcome| outcome.sites.push(site));
            }
            Ok(outcomes)
        });
        result.unwrap_or_else(|violation| {
            let violation = Some(violation);
            vec![Outcome {
                violation,
                ..Outcome::default()
            }]
        })
    }

    /// Returns the coverage site of the acceptance of `message`, if that is a request.
    pub(crate) fn find_request_site(&self, message: MessageId) -> Option<u64> {
        let message =
            Some(self.get_message(message)).filter(|message| message.info.kind.is_request())?;
        self.machine
            .identify_request(&message.bytes)
            .map(compute_request_site)
    }

    fn intern_outcome(&self, source: StateId, outcome: Outcome) -> Transition {
        let state = match outcome.violation {
            Some(_) => source,
            None => self.intern_state(self.get_state(source).node, &outcome.state),
        };
        let (before, after) = (self.get_details(source), self.get_details(state));
        let properties = self.layout.view_properties.iter().enumerate();
        let mut changed_kinds = properties
            .filter(|(index, _)| before.views[*index] != after.views[*index])
            .map(|(_, property)| property.kind)
            .filter(|&kind| kind != ViewPropertyKind::Progress);
        let intern_event = |event: &Vec<u8>| EventId(self.intern_value(event));
        Transition {
            state,
            messages: outcome
                .messages
                .iter()
                .map(|bytes| self.intern_message(bytes))
                .collect(),
            events: outcome.events.iter().map(intern_event).collect(),
            goals: outcome.goals | after.goals,
            violation: outcome
                .violation
                .map(Box::new)
                .or_else(|| after.violation.clone()),
            is_partial: outcome.is_partial,
            excluded_placements: outcome.excluded_placements,
            changes_views: changed_kinds.clone().next().is_some(),
            changes_global_views: changed_kinds.any(|kind| !kind.is_pairwise()),
            sites: outcome.sites.into(),
            fingerprint_change: self
                .get_state(state)
                .fingerprint
                .wrapping_sub(self.get_state(source).fingerprint),
            is_taken: AtomicBool::new(false),
        }
    }

    /// Shows `event` to the observer.
    pub fn observe_event(&self, observer: ObserverId, event: EventId) -> &ObserverTransition {
        let observe = || {
            let (state, event) = (self.get_value(observer.0), self.get_value(event.0));
            let key = state.fingerprint.rotate_left(1) ^ event.fingerprint;
            let result = self.run_guarded(key, |m| m.observe_event(&state.bytes, &event.bytes));
            if let Ok(outcome) = &result {
                self.verify_symmetry(
                    key,
                    CompletedCall::Observation(&state.bytes, &event.bytes, outcome),
                );
            }
            let outcome = result.unwrap_or_else(|violation| ObserverOutcome {
                observer: state.bytes.to_vec(),
                violation: Some(violation),
            });
            ObserverTransition {
                observer: ObserverId(self.intern_value(&outcome.observer)),
                violation: outcome.violation,
            }
        };
        self.observations
            .get_or_insert(&(observer, event), observe)
            .1
    }

    /// Iterates over the arguments of all calls of [`Self::observe_event`].
    pub(crate) fn iterate_observations(&self) -> impl Iterator<Item = (ObserverId, EventId)> {
        self.observations.iterate().map(|(_, &key, _)| key)
    }

    /// Evaluates a view property on an ordered pair, or on all views in any order.
    pub fn evaluate_views(&self, property: usize, views: &[ViewId]) -> Result<bool, Violation> {
        let is_ordered = self.layout.view_properties[property].kind.is_pairwise();
        let mut key: ViewKey = (property as u32, SmallVec::from_slice(views));
        if !is_ordered {
            key.1.sort_unstable();
        }
        let evaluate = || {
            let mut views: Vec<&[u8]> = views
                .iter()
                .map(|id| &*self.get_value(id.0).bytes)
                .collect();
            if !is_ordered {
                views.sort_unstable();
            }
            let key = !hash_with_tag(&views.concat(), property as u64);
            let holds =
                self.run_guarded(key, |machine| machine.evaluate_views(property, &views))?;
            self.verify_symmetry(key, CompletedCall::Predicate(property, &views, holds));
            Ok(holds)
        };
        self.view_results.get_or_insert(&key, evaluate).1.clone()
    }

    /// Evaluates a pair invariant in both orders.
    #[inline]
    pub fn evaluate_pair(
        &self,
        property: usize,
        left: ViewId,
        right: ViewId,
    ) -> Result<bool, Violation> {
        let evaluate = || {
            Ok(self.evaluate_views(property, &[left, right])?
                && self.evaluate_views(property, &[right, left])?)
        };
        match self
            .pair_results
            .get_or_insert(&(property as u32, left, right), || evaluate() == Ok(true))
            .1
        {
            true => Ok(true),
            false => evaluate(),
        }
    }

    /// Renames a state, which moves it to the node `permutation[node]`. Not memoised.
    pub fn rename_state(&self, state: StateId, permutation: &[usize]) -> StateId {
        let record = self.get_state(state);
        let bytes = self
            .machine
            .rename_item(Item::State(record.node, &record.bytes), permutation);
        self.intern_state(permutation[record.node], &bytes)
    }

    /// Renames a message. Not memoised.
    pub fn rename_message(&self, message: MessageId, permutation: &[usize]) -> MessageId {
        let item = Item::Message(&self.get_message(message).bytes);
        self.intern_message(&self.machine.rename_item(item, permutation))
    }

    /// Renames a state of the observer. Not memoised.
    pub fn rename_observer(&self, observer: ObserverId, permutation: &[usize]) -> ObserverId {
        let item = Item::Observer(&self.get_value(observer.0).bytes);
        ObserverId(self.intern_value(&self.machine.rename_item(item, permutation)))
    }

    /// Records that `transition` is taken in a reachable state, for coverage and `sometimes`.
    #[inline]
    pub fn record_transition(&self, transition: &Transition) {
        if !transition.is_taken() {
            self.record_goals(transition.goals);
            transition.is_taken.store(true, Ordering::Relaxed);
        }
    }

    /// Records that a reachable state satisfies `goals`.
    pub fn record_goals(&self, goals: GoalMask) {
        if goals & !self.get_reached_goals() != 0 {
            self.reached_goals.fetch_or(goals, Ordering::Relaxed);
        }
    }

    /// Returns the `sometimes` properties that were reached.
    pub fn get_reached_goals(&self) -> GoalMask {
        self.reached_goals.load(Ordering::Relaxed)
    }

    /// Iterates over the recorded transitions with their source and cause.
    pub fn iterate_taken(&self) -> impl Iterator<Item = (StateId, Cause, &Transition)> {
        let inspected = self.states.iterate();
        let inspected = inspected.filter_map(|(id, _, record)| Some((id, record.details.get()?)));
        let actions = inspected.flat_map(|(id, details)| {
            let cells = details.action_transitions.iter().enumerate();
            cells.map(move |(action, cell)| (StateId(id), Cause::Action(action), cell))
        });
        let deliveries = self
            .deliveries
            .iterate()
            .map(|(_, &(state, message), delivery)| {
                (state, Cause::Message(message), &delivery.transitions)
            });
        actions.chain(deliveries).flat_map(|(state, cause, cell)| {
            let taken = cell
                .get()
                .into_iter()
                .flatten()
                .filter(|next| next.is_taken());
            taken.map(move |transition| (state, cause, transition))
        })
    }

    /// Returns the coverage sites of the recorded transitions.
    pub fn list_reached_sites(&self) -> HashSet<u64> {
        let mut sites = self
            .imported_sites
            .lock()
            .expect("no thread panics under this lock")
            .clone();
        sites.extend(
            self.iterate_taken()
                .flat_map(|(_, _, transition)| &transition.sites),
        );
        sites
    }

    /// Adds the reached sites and `sometimes` properties of another layer over the same machine.
    pub fn import_coverage(&self, other: &Self) {
        self.record_goals(other.get_reached_goals());
        self.record_sites(other.list_reached_sites());
    }

    /// Records that a reachable state takes a step that runs `sites`.
    pub(crate) fn record_sites(&self, sites: impl IntoIterator<Item = u64>) {
        self.imported_sites
            .lock()
            .expect("no thread panics under this lock")
            .extend(sites);
    }

    /// Returns the total length of the interned states.
    pub fn count_state_bytes(&self) -> usize {
        self.state_bytes.load(Ordering::Relaxed)
    }

    /// Returns the numbers of interned states, messages and values. Ids are dense from zero.
    pub fn count_interned(&self) -> [usize; 3] {
        [
            self.states.count_entries(),
            self.messages.count_entries(),
            self.values.count_entries(),
        ]
    }
}
