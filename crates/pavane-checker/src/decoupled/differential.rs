//! Expands the states of a decoupled search and compares them with those of an unreduced search.

use super::constraints::MaskTable;
use super::locals::is_free_backup;
use super::multicover::subtract_mask;
use super::run_passes;
use super::search::Search;
use super::settings::Settings;
use super::state::State;
use super::successors::Engine;
use super::witness::Ending;
use crate::machine::{GoalMask, Machine};
use crate::search::{Reductions, SearchOptions};
use crate::semantics::{Input, Semantics, SpentBudgets, StepList};
use crate::testing::differential::list_permutations;
use crate::transitions::{StateId, Transitions};
use crate::violation::{Violation, ViolationKind};
use foldhash::{HashMap, HashSet};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

/// A global state without its network: the nodes, the observer and the spent budgets.
type Projection = (Vec<StateId>, Box<[u8]>, SpentBudgets);

/// Checks that decoupled search stands for exactly the node states, monitor states and budgets that
/// an unreduced search of `machine` reaches, with the same verdict. Returns the number of their
/// combinations up to symmetry, or `None` if the unreduced search exceeds `state_limit` states.
///
/// # Errors
/// The first difference.
pub fn compare_with_reference(
    machine: Arc<dyn Machine>,
    state_limit: usize,
) -> Result<Option<usize>, String> {
    let Some(reference) = Reference::explore_machine(machine, state_limit) else {
        return Ok(None);
    };
    reference.compare_search(Settings::new(Reductions::ALL), &SearchOptions::default())?;
    Ok(Some(reference.projections.len()))
}

/// What an unreduced search reaches. It continues past failed invariants, as decoupled search does.
pub(super) struct Reference {
    transitions: Transitions,
    projections: HashSet<Projection>,
    violations: HashSet<Violation>,
    goals: GoalMask,
    /// For a state with replies in an accumulator, a state with one reply fewer. Likewise for the
    /// count of backups.
    partial_sources: HashMap<StateId, StateId>,
}

impl Reference {
    /// Returns `None` if `machine` has more than `state_limit` states.
    pub(super) fn explore_machine(machine: Arc<dyn Machine>, state_limit: usize) -> Option<Self> {
        let transitions = Transitions::with_watchdog(machine, Arc::default(), 0);
        let semantics = Semantics {
            records_coverage: true,
            ..Semantics::new(&transitions)
        };
        let mut stack = vec![semantics.create_initial_state().ok()?];
        let mut visited = HashSet::from_iter(stack.clone());
        let (mut violations, mut partial_sources, mut list) =
            (HashSet::default(), HashMap::default(), StepList::default());
        while let Some(state) = stack.pop() {
            semantics.list_steps(&state, &mut list);
            // A loss changes nothing but its budget.
            for enabled in list
                .steps
                .iter()
                .filter(|enabled| enabled.transition.is_some())
            {
                let source = state.nodes[enabled.step.node as usize];
                let is_backup = matches!(enabled.step.input, Input::Action(action)
                    if is_free_backup(&transitions.get_details(source).actions[action as usize]));
                if let Some(transition) = enabled.transition
                    && (transition.is_partial || is_backup && transition.state != source)
                {
                    partial_sources.insert(transition.state, source);
                }
                let mut next = state.clone();
                let violation = semantics.apply_step(&mut next, enabled).err();
                if violation
                    .as_ref()
                    .is_none_or(|violation| violation.kind == ViolationKind::Invariant)
                    && visited.insert(next.clone())
                {
                    stack.push(next);
                }
                violations.extend(violation);
            }
            if visited.len() > state_limit {
                return None;
            }
        }
        for permutation in list_permutations(transitions.get_layout()) {
            let rename = |state| transitions.rename_state(state, &permutation);
            partial_sources.extend(
                partial_sources
                    .clone()
                    .into_iter()
                    .map(|(state, source)| (rename(state), rename(source))),
            );
        }
        let projections = visited.into_iter().map(|state| {
            (
                state.nodes,
                transitions.get_value(state.observer.0).bytes.clone(),
                state.spent,
            )
        });
        let (projections, goals) = (projections.collect(), transitions.get_reached_goals());
        let mut reference = Self {
            transitions,
            projections: HashSet::default(),
            violations,
            goals,
            partial_sources,
        };
        reference.projections = reference.normalize_projections(projections);
        Some(reference)
    }

    /// Empties the accumulators, and picks the smallest state of each orbit.
    fn normalize_projections(&self, projections: HashSet<Projection>) -> HashSet<Projection> {
        let permutations = list_permutations(self.transitions.get_layout());
        let mut images = HashMap::<StateId, Vec<StateId>>::default();
        let emptied = projections.into_iter().map(|mut projection| {
            for node in &mut projection.0 {
                while let Some(&source) = self.partial_sources.get(node) {
                    *node = source;
                }
            }
            projection
        });
        let normalize = |(nodes, observer, spent): Projection| {
            let mut orbit = vec![nodes.clone(); permutations.len()];
            for (index, &node) in nodes.iter().enumerate() {
                let list_images = || {
                    permutations
                        .iter()
                        .map(|permutation| self.transitions.rename_state(node, permutation))
                        .collect()
                };
                for ((renamed, permutation), &image) in orbit
                    .iter_mut()
                    .zip(&permutations)
                    .zip(&*images.entry(node).or_insert_with(list_images))
                {
                    renamed[permutation[index]] = image;
                }
            }
            (
                orbit
                    .into_iter()
                    .min()
                    .expect("the identity is a permutation"),
                observer,
                spent,
            )
        };
        HashSet::from_iter(emptied)
            .into_iter()
            .map(normalize)
            .collect()
    }

    /// Runs decoupled search and describes the first difference.
    pub(super) fn compare_search(
        &self,
        settings: Settings,
        options: &SearchOptions,
    ) -> Result<(), String> {
        let (projections, has_schedules) = (Mutex::new(HashSet::default()), AtomicBool::new(true));
        let inspect: super::search::Inspector = &|search, state, path| {
            let expanded = self.expand_state(search, state);
            let is_sampled = path < 16 || path.is_power_of_two() || path % 50 == 7;
            let is_real = !is_sampled || search.replay_path(path, &Ending::Traffic).is_some();
            // A pass that is being abandoned has partial sets.
            if !search.engine.sets.model.is_stopped() {
                projections
                    .lock()
                    .expect("no thread panics")
                    .extend(expanded);
                has_schedules.fetch_and(is_real, Ordering::Relaxed);
            }
        };
        // With a checkpoint, the search stops and resumes after ever more states.
        let mut state_limit = if options.checkpoint.is_some() {
            1
        } else {
            u64::MAX
        };
        let (transitions, exploration) = loop {
            let transitions = self.transitions.create_empty_copy();
            let options = SearchOptions {
                collects_outcomes: true,
                progress: Arc::new(crate::search::Progress::with_state_limit(state_limit)),
                ..options.clone()
            };
            let exploration = run_passes(&transitions, &options, settings.clone(), inspect);
            if !options.progress.has_reached_state_limit() {
                break (transitions, exploration);
            }
            state_limit *= 2;
        };
        let has_schedules = has_schedules.into_inner();
        let projections =
            self.normalize_projections(projections.into_inner().expect("no thread panics"));
        let violations = &exploration.outcomes.violations;
        if let Some(reason) = exploration.incomplete_reason {
            Err(reason)
        } else if projections != self.projections {
            let missing_count = self.projections.difference(&projections).count();
            Err(format!(
                "{missing_count} states are missing and {} are extra",
                projections.difference(&self.projections).count()
            ))
        } else if violations.is_empty() != self.violations.is_empty()
            || !violations
                .iter()
                .all(|violation| self.violations.contains(violation))
        {
            Err(format!(
                "violations are {violations:?}, expected {:?}",
                self.violations
            ))
        } else if violations.is_empty() && transitions.get_reached_goals() != self.goals {
            Err(format!(
                "goals are {}, expected {}",
                transitions.get_reached_goals(),
                self.goals
            ))
        } else if !has_schedules {
            Err("a state has no concrete schedule".into())
        } else {
            Ok(())
        }
    }

    /// Lists the concrete states that `state` denotes.
    fn expand_state(&self, search: &Search, state: &State) -> Vec<Projection> {
        let observer = &search
            .engine
            .sets
            .model
            .transitions
            .get_value(state.center.observer.0)
            .bytes;
        let mut spent = SpentBudgets::default();
        spent[..state.center.spent.len()].copy_from_slice(&state.center.spent);
        let choices = self
            .list_node_states(&search.engine, state, None)
            .into_iter();
        choices
            .map(|nodes| (nodes.into_values().collect(), observer.clone(), spent))
            .collect()
    }

    /// Lists the choices of states by node for the members of `group`. This shares no code with the
    /// constraint solver.
    fn list_node_states(
        &self,
        engine: &Engine,
        state: &State,
        group: Option<usize>,
    ) -> Vec<BTreeMap<usize, StateId>> {
        let (model, center) = (&engine.sets.model, &state.center);
        let counts: Vec<_> = center
            .constraints
            .iter()
            .map(|constraint| constraint.count)
            .collect();
        let mut prefixes = HashSet::from_iter([(BTreeMap::new(), counts)]);
        for (member, &set) in state
            .members
            .iter()
            .enumerate()
            .filter(|pair| model.members.get_group(pair.0) == group)
        {
            let swap = model.intern_swap(
                member,
                engine
                    .symmetry
                    .get_representative(center, member)
                    .unwrap_or(member),
            );
            let table = MaskTable::new(engine.sets.get_set(set).list_items(), &center.constraints);
            let options =
                engine
                    .sets
                    .get_set(set)
                    .list_configurations()
                    .flat_map(|configuration| {
                        let choices = if let Some(groups) = &model.groups {
                            let (group, state) =
                                groups.get_state(model.locals.get_group_state(configuration.state));
                            self.list_node_states(&groups.engine, state, Some(*group))
                        } else {
                            model.visit_node_state(
                                model.rename_state(configuration.state, swap),
                                |state| {
                                    let id = self.transitions.intern_state(state.node, state.bytes);
                                    vec![BTreeMap::from([(state.node, id)])]
                                },
                            )
                        };
                        let mask = table.compute_mask(&configuration);
                        choices.into_iter().map(move |choice| (choice, mask))
                    });
            let sources = std::mem::take(&mut prefixes);
            for (choice, mask) in HashSet::from_iter(options) {
                for (mut nodes, mut counts) in sources.iter().cloned() {
                    nodes.extend(&choice);
                    for (index, count) in counts.iter_mut().enumerate() {
                        *count = subtract_mask(*count, mask, index);
                    }
                    prefixes.insert((nodes, counts));
                }
            }
        }
        let satisfied = prefixes
            .into_iter()
            .filter(|(_, counts)| counts.iter().all(|&count| count == 0));
        satisfied.map(|(nodes, _)| nodes).collect()
    }
}
