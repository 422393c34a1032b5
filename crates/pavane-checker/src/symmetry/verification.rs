//! Verifies during a search that user code commutes with permutations of interchangeable nodes.
//!
//! `Member` has no order, but its encoding, its text and the folds of a `MemberMap` have one. A call
//! that *exposes* members in such a way is repeated under every assignment of other ids to them, and must
//! give the renamed result. Any other call is symmetric by its types, and a sample of those is repeated
//! as a test of the node. At a difference, or past [`ASSIGNMENT_LIMIT`], the search stops and starts
//! again without symmetry (journal/verified-symmetry.md).

use std::collections::BTreeSet;
use std::hash::{BuildHasher, Hash};
use std::sync::atomic::{AtomicU8, Ordering};
use std::sync::{Arc, Mutex, OnceLock};

use foldhash::quality::FixedState;
use pavane_core::exposure::{get_exposed_ids, track_exposure};
use pavane_core::{Member, find_members, rename_members};
use rand::SeedableRng;
use rand::seq::SliceRandom;

use super::{Classes, NodeMask};
use crate::machine::{
    GoalMask, Item, Layout, Machine, NodeInput, ObserverOutcome, Outcome, Readiness, StateInfo,
};
use crate::search::{Engine, Progress, SearchOptions};
use crate::transitions::{EncodedState, Transitions};

/// The most assignments under which one call is repeated: all of 6 nodes, or of 2 nodes among 27.
const ASSIGNMENT_LIMIT: usize = 720;
/// Random permutations fill the list up to this length, which covers all of four nodes.
const PERMUTATION_COUNT: usize = 23;
const SHUFFLE_COUNT: usize = 1_000;
/// The number of calls with one path through the code that are verified under every permutation.
const FULL_VERIFICATION_COUNT: u8 = 32;
const PATH_COUNTER_COUNT: usize = 1 << 16;
/// Decoupled search calls user code far more often than the other engines, which memoise each call.
const DECOUPLED_SYMMETRY_SAMPLE_INTERVAL: u64 = 64;

thread_local! {
    static OMITS_SAMPLES: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

/// Runs `run`, of whose calls only those that expose members are verified.
pub(crate) fn omit_symmetry_samples<R>(run: impl FnOnce() -> R) -> R {
    let previous = OMITS_SAMPLES.replace(true);
    let result = run();
    OMITS_SAMPLES.set(previous);
    result
}

/// The arguments and the result of a method of a [`Machine`].
pub(crate) enum CompletedCall<'a> {
    Inspection(EncodedState<'a>, &'a StateInfo),
    Classification(EncodedState<'a>, &'a [u8], Readiness),
    Step(EncodedState<'a>, NodeInput<'a>, &'a [Outcome]),
    Observation(&'a [u8], &'a [u8], &'a ObserverOutcome),
    Predicate(usize, &'a [&'a [u8]], bool),
}

/// Why a search cannot rely on the symmetry of a call.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Asymmetry {
    Refuted,
    TooManyAssignments,
}

/// Repeats calls under permutations, and stops the search at the first difference.
pub(crate) struct SymmetryVerifier {
    /// The first one reverses each class, which changes the order of every pair of nodes. The second
    /// one rotates each class, and so has no fixed point.
    permutations: Vec<Vec<usize>>,
    /// The interchangeable nodes, in the form of [`track_exposure`].
    pub symmetric_ids: u128,
    /// Each interchangeable node, with its class.
    members: Vec<(usize, usize)>,
    /// The number of calls so far, by the hash of their path.
    path_counts: Box<[AtomicU8]>,
    /// One in this many of the remaining calls is verified under the reversal, and under the
    /// rotation if the reversal fixes one of its nodes: the middle one of a class of odd size.
    sample_interval: u64,
    progress: Arc<Progress>,
    asymmetry: OnceLock<String>,
    /// The interchangeable nodes of `ordered` families, and those of them that a call has exposed.
    unpinned_nodes: NodeMask,
    indexed_nodes: Mutex<NodeMask>,
}

/// Lists the reversal and the rotations of the classes, then random permutations.
fn list_permutations(classes: &Classes) -> Vec<Vec<usize>> {
    let identity = Vec::from_iter(0..classes.count_nodes());
    let create_permutation = |reorder: &mut dyn FnMut(&mut [usize])| {
        let mut permutation = identity.clone();
        for class in classes.members.chunk_by(|left, right| left.1 == right.1) {
            let mut images = Vec::from_iter(class.iter().map(|member| member.0));
            reorder(&mut images);
            for (member, image) in class.iter().zip(images) {
                permutation[member.0] = image;
            }
        }
        permutation
    };
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(0);
    let (mut permutations, rotation_count) = (Vec::new(), classes.members.len());
    for index in 0..rotation_count + SHUFFLE_COUNT {
        if index >= rotation_count && permutations.len() >= PERMUTATION_COUNT {
            break;
        }
        let permutation = create_permutation(&mut |images| match index {
            0 => images.reverse(),
            _ if index < rotation_count => images.rotate_left(index % images.len()),
            _ => images.shuffle(&mut random),
        });
        if permutation != identity && !permutations.contains(&permutation) {
            permutations.push(permutation);
        }
    }
    permutations
}

fn hash_value(value: impl Hash) -> u64 {
    FixedState::default().hash_one(value)
}

fn collect_sorted<T: Ord>(items: impl IntoIterator<Item = T>) -> Vec<T> {
    let mut items = Vec::from_iter(items);
    items.sort_unstable();
    items
}

impl Transitions {
    /// Makes the following search of `engine` stop at the first call that refutes symmetry.
    pub fn enable_symmetry_verification(&self, engine: Engine, options: &SearchOptions) {
        let sample_interval = match engine {
            Engine::Stateful | Engine::Dpor => Some(1),
            Engine::Decoupled => Some(DECOUPLED_SYMMETRY_SAMPLE_INTERVAL),
            Engine::Oracle | Engine::Random => None,
        };
        if let Some(interval) = sample_interval.filter(|_| options.reductions.symmetry)
            && let Some(verifier) =
                SymmetryVerifier::new(self.get_layout(), interval, options.progress.clone())
        {
            let verifier = self.symmetry_verifier.get_or_init(|| verifier);
            if let Some(description) = crate::instrumentation::get_id_access() {
                verifier.stop_search(description.to_owned());
            }
        }
    }

    /// Returns the nodes of `ordered` families that the next search must pin.
    pub(crate) fn get_indexed_nodes(&self) -> NodeMask {
        let verifier = self.symmetry_verifier.get();
        verifier.map_or(0, |verifier| {
            *verifier.indexed_nodes.lock().expect("no holder panics")
        })
    }

    /// Describes the call that refuted symmetry, if one did.
    pub fn get_asymmetry(&self) -> Option<&String> {
        self.symmetry_verifier.get()?.get_asymmetry()
    }
}

impl SymmetryVerifier {
    /// Creates a verifier, or `None` if no two nodes are interchangeable.
    pub fn new(layout: &Layout, sample_interval: u64, progress: Arc<Progress>) -> Option<Self> {
        let classes = Classes::new(layout);
        // Decoupled search permutes more nodes than `classes` holds.
        let nodes = layout.nodes.iter().enumerate();
        let members =
            Vec::from_iter(nodes.filter_map(|(index, node)| Some((index, node.symmetry_class?))));
        let has_peer = |member: &&(usize, usize)| {
            members
                .iter()
                .any(|other| other.1 == member.1 && other.0 != member.0)
        };
        let members = Vec::from_iter(members.iter().filter(has_peer).copied());
        (classes.members.len() > 1).then(|| Self {
            permutations: list_permutations(&classes),
            symmetric_ids: members
                .iter()
                .fold(0, |mask, member| mask | 1 << (member.0 % 128)),
            members,
            path_counts: (0..PATH_COUNTER_COUNT).map(|_| 0.into()).collect(),
            sample_interval,
            progress,
            asymmetry: OnceLock::new(),
            unpinned_nodes: layout.get_unpinned_nodes(),
            indexed_nodes: Mutex::new(0),
        })
    }

    /// Describes the first call that depended on the ids of interchangeable nodes.
    pub fn get_asymmetry(&self) -> Option<&String> {
        self.asymmetry.get()
    }

    /// Stops the search if the last call of this thread has exposed a node of an `ordered` family.
    pub fn check_indexed_nodes(&self) {
        let exposed_ids = get_exposed_ids();
        if exposed_ids & self.unpinned_nodes != 0 {
            *self.indexed_nodes.lock().expect("no holder panics") |=
                exposed_ids & self.unpinned_nodes;
            let cause = || "a step reads the index of a member".to_owned();
            self.progress
                .request_stop(self.asymmetry.get_or_init(cause));
        }
    }

    /// Repeats `call`, which is the last one of this thread, and returns whether it is symmetric.
    /// Returns `None` for a call outside the sample, or without interchangeable nodes.
    pub fn test_call(
        &self,
        transitions: &Transitions,
        key: u128,
        call: &CompletedCall<'_>,
    ) -> Option<Result<(), Asymmetry>> {
        let exposed_ids = track_exposure(0);
        if self.asymmetry.get().is_some() {
            return None;
        }
        let test_permutation = |permutation: &[usize]| {
            let commutes = |machine: &dyn Machine| {
                Renaming {
                    machine,
                    permutation,
                }
                .commutes_with(call)
            };
            let is_symmetric = transitions.run_guarded(key.rotate_left(64), commutes) == Ok(true);
            is_symmetric.then_some(()).ok_or(Asymmetry::Refuted)
        };
        if exposed_ids != 0 {
            return Some(self.test_assignments(exposed_ids, test_permutation));
        }
        if OMITS_SAMPLES.get() {
            return None;
        }
        let count = &self.path_counts[call.hash_path() as usize % PATH_COUNTER_COUNT];
        let increment = |count| (count < FULL_VERIFICATION_COUNT).then(|| count + 1);
        let is_full = count
            .fetch_update(Ordering::Relaxed, Ordering::Relaxed, increment)
            .is_ok();
        if !is_full && !(key as u64).is_multiple_of(self.sample_interval) {
            return None;
        }
        let nodes = call.list_nodes();
        let permutations = match &self.permutations[..] {
            [reversal, rotation, ..] if !is_full => {
                let is_middle = |&node: &usize| reversal[node] == node && rotation[node] != node;
                &self.permutations[..1 + usize::from(nodes.iter().any(is_middle))]
            }
            permutations => permutations,
        };
        // Permutations that agree on the nodes of the call are the same test.
        let mut images = BTreeSet::from([Vec::from_iter(nodes.iter().copied())]);
        let permutations = Vec::from_iter(permutations.iter().filter(|permutation| {
            images.insert(nodes.iter().map(|&node| permutation[node]).collect())
        }));
        (!permutations.is_empty()).then(|| {
            permutations
                .into_iter()
                .try_for_each(|permutation| test_permutation(permutation))
        })
    }

    /// Lists one permutation for each assignment of distinct nodes of their classes to `exposed_ids`.
    fn list_assignments(&self, exposed_ids: u128) -> Result<Vec<Vec<usize>>, Asymmetry> {
        let mut permutations = vec![Vec::from_iter(0..self.permutations[0].len())];
        let mut unassigned = self.members.clone();
        let is_exposed = |member: &(usize, usize)| exposed_ids >> (member.0 % 128) & 1 == 1;
        while let Some(position) = unassigned.iter().position(is_exposed) {
            let (node, class) = unassigned.remove(position);
            for index in 0..permutations.len() {
                for &(other, _) in unassigned.iter().filter(|other| other.1 == class) {
                    let mut permutation = permutations[index].clone();
                    permutation.swap(node, other);
                    permutations.push(permutation);
                }
                if permutations.len() > ASSIGNMENT_LIMIT {
                    return Err(Asymmetry::TooManyAssignments);
                }
            }
        }
        Ok(permutations)
    }

    /// Tests every assignment of `exposed_ids`, and of the further nodes that a renamed call exposes.
    fn test_assignments(
        &self,
        exposed_ids: u128,
        test_permutation: impl Fn(&[usize]) -> Result<(), Asymmetry>,
    ) -> Result<(), Asymmetry> {
        let mut all_ids = exposed_ids;
        for permutation in &self.list_assignments(exposed_ids)?[1..] {
            test_permutation(permutation)?;
            let renamed_ids = track_exposure(0);
            for &(node, _) in &self.members {
                all_ids |= (renamed_ids >> (permutation[node] % 128) & 1) << (node % 128);
            }
        }
        match all_ids == exposed_ids {
            true => Ok(()),
            false => self.test_assignments(all_ids, test_permutation),
        }
    }

    /// Stops the search, because `call` may not be symmetric.
    pub fn report_asymmetry(
        &self,
        machine: &dyn Machine,
        call: &CompletedCall<'_>,
        asymmetry: Asymmetry,
    ) {
        let subject = call.describe_code(machine);
        let cause = match asymmetry {
            Asymmetry::Refuted => format!("{subject} depends on the ids or the order of members"),
            Asymmetry::TooManyAssignments => format!(
                "{subject} reads the ids or the order of members, which have over {ASSIGNMENT_LIMIT} renamings"
            ),
        };
        self.stop_search(cause);
    }

    fn stop_search(&self, cause: String) {
        self.progress
            .request_stop(self.asymmetry.get_or_init(|| cause));
    }
}

impl CompletedCall<'_> {
    /// Lists the nodes that occur in the arguments or the result.
    fn list_nodes(&self) -> BTreeSet<usize> {
        let (state, values): (_, Vec<&[u8]>) = match *self {
            Self::Inspection(state, info) => (
                Some(state),
                info.views.iter().flatten().map(Vec::as_slice).collect(),
            ),
            Self::Classification(state, message, _) => (Some(state), vec![message]),
            Self::Step(state, input, outcomes) => {
                let results = outcomes.iter().flat_map(|outcome| {
                    outcome
                        .messages
                        .iter()
                        .chain(&outcome.events)
                        .chain([&outcome.state])
                });
                let message = match input {
                    NodeInput::Message(message) => Some(message),
                    NodeInput::Action(_) => None,
                };
                (
                    Some(state),
                    results.map(Vec::as_slice).chain(message).collect(),
                )
            }
            Self::Observation(observer, event, outcome) => {
                (None, vec![observer, event, &outcome.observer])
            }
            Self::Predicate(_, views, _) => (None, views.to_vec()),
        };
        let values = values.into_iter().chain(state.map(|state| state.bytes));
        let nodes = values
            .flat_map(find_members)
            .filter_map(|(_, member)| member.get_node_index());
        nodes.chain(state.map(|state| state.node)).collect()
    }

    /// Hashes what the checker knows of the path that the call took through the code.
    fn hash_path(&self) -> u64 {
        let path = match self {
            Self::Inspection(_, info) => {
                hash_value((info.actions.len(), info.frames.len(), info.goals))
            }
            Self::Classification(_, message, readiness) => {
                hash_value((message.len(), *readiness as u8))
            }
            Self::Step(_, _, outcomes) => outcomes
                .iter()
                .fold(0, |hash, outcome| hash_value((hash, &outcome.sites))),
            Self::Observation(_, event, _) => event.len() as u64,
            Self::Predicate(property, _, holds) => hash_value((property, holds)),
        };
        hash_value((std::mem::discriminant(self), path))
    }

    fn describe_code(&self, machine: &dyn Machine) -> String {
        let layout = machine.get_layout();
        match self {
            Self::Inspection(state, _) | Self::Classification(state, ..) => {
                format!("a condition or a view at {}", layout.nodes[state.node].name)
            }
            Self::Step(state, _, outcomes) => {
                let first_id = outcomes.iter().find_map(|outcome| outcome.sites.first());
                let site = machine
                    .list_sites()
                    .into_iter()
                    .find(|site| Some(&site.id) == first_id);
                let location =
                    site.map_or_else(String::new, |site| format!(" from {}", site.location));
                format!("the step of {}{location}", layout.nodes[state.node].name)
            }
            Self::Observation(..) => "a monitor".to_owned(),
            Self::Predicate(property, ..) => format!(
                "the property \"{}\"",
                layout.view_properties[*property].name
            ),
        }
    }
}

/// The state, the sorted messages, the goals and the events of an [`Outcome`].
type OutcomeKey = (Vec<u8>, Vec<Vec<u8>>, GoalMask, Vec<Vec<u8>>);

/// One permutation, applied to the values of one machine.
struct Renaming<'a> {
    machine: &'a dyn Machine,
    permutation: &'a [usize],
}

impl Renaming<'_> {
    fn rename_item(&self, item: Item<'_>) -> Vec<u8> {
        self.machine.rename_item(item, self.permutation)
    }

    fn rename_state(&self, state: EncodedState<'_>) -> (usize, Vec<u8>) {
        (
            self.permutation[state.node],
            self.rename_item(Item::State(state.node, state.bytes)),
        )
    }

    /// Renames the ids in `bytes`, whose sets and maps stay unsorted.
    fn rename_ids(&self, bytes: &[u8]) -> Vec<u8> {
        let mut bytes = bytes.to_vec();
        rename_members(&mut bytes, |member| {
            member
                .get_node_index()
                .map_or(member, |node| Member::from_node(self.permutation[node]))
        });
        bytes
    }

    fn rename_event(&self, event: &[u8]) -> Vec<u8> {
        self.machine.canonicalize_event(self.rename_ids(event))
    }

    fn rename_view(&self, property: usize, view: &[u8]) -> Vec<u8> {
        self.machine
            .canonicalize_view(property, self.rename_ids(view))
    }

    /// Returns the key that the image of `outcome` must have.
    fn rename_outcome(&self, node: usize, outcome: &Outcome) -> OutcomeKey {
        let messages = outcome.messages.iter();
        (
            self.rename_item(Item::State(node, &outcome.state)),
            collect_sorted(messages.map(|message| self.rename_item(Item::Message(message)))),
            outcome.goals,
            (outcome.events.iter())
                .map(|event| self.rename_event(event))
                .collect(),
        )
    }

    fn commutes_with_step(
        &self,
        state: EncodedState<'_>,
        input: NodeInput<'_>,
        outcomes: &[Outcome],
    ) -> bool {
        let (node, bytes) = self.rename_state(state);
        let rename_outcome = |outcome| self.rename_outcome(state.node, outcome);
        // Choices can have equal outcomes, whose numbers need not correspond.
        let expected = BTreeSet::from_iter(outcomes.iter().map(rename_outcome));
        let create_key = |image: Outcome| {
            (
                image.state,
                collect_sorted(image.messages),
                image.goals,
                image.events,
            )
        };
        let has_same_outcomes = |input: NodeInput<'_>| {
            let images = self.machine.run_input(node, &bytes, input);
            images.len() == outcomes.len()
                && images.iter().all(|image| image.violation.is_none())
                && BTreeSet::from_iter(images.into_iter().map(create_key)) == expected
        };
        match input {
            NodeInput::Message(message) => has_same_outcomes(NodeInput::Message(
                &self.rename_item(Item::Message(message)),
            )),
            // The order of actions depends on the ids in their frames.
            NodeInput::Action(_) => {
                let count_actions = || self.machine.inspect_state(node, &bytes).actions.len();
                has_same_outcomes(input)
                    || (0..count_actions())
                        .map(NodeInput::Action)
                        .any(has_same_outcomes)
            }
        }
    }

    fn commutes_with(&self, call: &CompletedCall<'_>) -> bool {
        let machine = self.machine;
        match *call {
            CompletedCall::Inspection(state, info) => {
                let (node, bytes) = self.rename_state(state);
                let image = machine.inspect_state(node, &bytes);
                let summarize_info = |info: &StateInfo| {
                    let actions = info
                        .actions
                        .iter()
                        .map(|action| hash_value((action.kind, action.budgets)));
                    (
                        collect_sorted(actions),
                        info.goals,
                        info.violation.is_some(),
                    )
                };
                summarize_info(info) == summarize_info(&image)
                    && info.views.iter().zip(&image.views).enumerate().all(
                        |(property, (view, image))| {
                            view.as_ref().map(|view| self.rename_view(property, view)) == *image
                        },
                    )
            }
            CompletedCall::Classification(state, message, readiness) => {
                let (node, bytes) = self.rename_state(state);
                machine.classify_message(node, &bytes, &self.rename_item(Item::Message(message)))
                    == readiness
            }
            CompletedCall::Step(state, input, outcomes) => {
                self.commutes_with_step(state, input, outcomes)
            }
            CompletedCall::Observation(observer, event, outcome) => {
                let observer = self.rename_item(Item::Observer(observer));
                let image = machine.observe_event(&observer, &self.rename_event(event));
                outcome.violation.is_some()
                    || image.violation.is_none()
                        && self.rename_item(Item::Observer(&outcome.observer)) == image.observer
            }
            CompletedCall::Predicate(property, views, holds) => {
                let mut views =
                    Vec::from_iter(views.iter().map(|view| self.rename_view(property, view)));
                if !machine.get_layout().view_properties[property]
                    .kind
                    .is_pairwise()
                {
                    views.sort_unstable();
                }
                machine.evaluate_views(property, &Vec::from_iter(views.iter().map(Vec::as_slice)))
                    == holds
            }
        }
    }
}
