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
use std::hash::Hash;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

/// A global state without its network: the nodes, the observer and the spent budgets.
type Projection = (Vec<StateId>, Box<[u8]>, SpentBudgets);

/// Under the reductions that omit states: the encoded views of each node, the observer and the spent budgets.
type ViewProjection = (Vec<Vec<Option<Box<[u8]>>>>, Box<[u8]>, SpentBudgets);

/// Checks that decoupled search stands for exactly the node states, monitor states and budgets that
/// an unreduced search of `machine` reaches, with the same verdict. With inert steps omitted, only the
/// views of the nodes must agree. Returns the number of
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
    for inert_steps in [false, true] {
        let settings = Settings::new(Reductions {
            inert_steps,
            separate_leaders: inert_steps,
            ..Reductions::ALL
        });
        reference.compare_search(settings, &SearchOptions::default())?;
    }
    Ok(Some(reference.projections.len()))
}

/// Removes each element of `projections` that another one with fewer spent budgets dominates.
fn retain_least_budgets<A: Clone + Eq + Hash, B: Clone + Eq + Hash>(
    projections: &mut HashSet<(A, B, SpentBudgets)>,
) {
    let mut budgets = HashMap::<_, Vec<_>>::default();
    for (nodes, observer, spent) in projections.iter().cloned() {
        budgets.entry((nodes, observer)).or_default().push(spent);
    }
    projections.retain(|(nodes, observer, spent)| {
        let mut others = budgets[&(nodes.clone(), observer.clone())].iter();
        !others
            .any(|other| other != spent && other.iter().zip(spent).all(|(other, own)| other <= own))
    });
}

fn compare_sets<T: Eq + Hash>(actual: &HashSet<T>, expected: &HashSet<T>) -> Result<(), String> {
    let (missing_count, extra_count) = (
        expected.difference(actual).count(),
        actual.difference(expected).count(),
    );
    match (missing_count, extra_count) {
        (0, 0) => Ok(()),
        _ => Err(format!(
            "{missing_count} states are missing and {extra_count} are extra"
        )),
    }
}

/// What an unreduced search reaches. It continues past failed invariants, as decoupled search does.
pub(super) struct Reference {
    machine: Arc<dyn Machine>,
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
        let transitions = Transitions::with_watchdog(machine.clone(), Arc::default(), 0);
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
            machine,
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

    /// Returns the views of every renaming of `projections`, with the least budgets that reach them.
    fn project_views(&self, projections: &HashSet<Projection>) -> HashSet<ViewProjection> {
        let (transitions, mut result) = (&self.transitions, HashSet::default());
        for permutation in list_permutations(transitions.get_layout()) {
            let mut views_by_state = HashMap::default();
            let list_views = |state| {
                let views = transitions
                    .get_details(transitions.rename_state(state, &permutation))
                    .views
                    .iter();
                Vec::from_iter(
                    views.map(|view| Some(transitions.get_value(view.as_ref()?.0).bytes.clone())),
                )
            };
            for (nodes, observer, spent) in projections {
                let mut views = vec![Vec::new(); nodes.len()];
                for (&state, &image) in nodes.iter().zip(&permutation) {
                    views[image].clone_from(
                        views_by_state
                            .entry(state)
                            .or_insert_with(|| list_views(state)),
                    );
                }
                result.insert((views, observer.clone(), *spent));
            }
        }
        retain_least_budgets(&mut result);
        result
    }

    /// Compares what `other`, whose machine has other ids of instances, reaches.
    #[cfg(test)]
    pub(super) fn compare_views(&self, other: &Self) -> Result<(), String> {
        compare_sets(
            &other.project_views(&other.projections),
            &self.project_views(&self.projections),
        )?;
        match (&other.violations, other.goals) == (&self.violations, self.goals) {
            true => Ok(()),
            false => Err(format!(
                "violations are {:?}, expected {:?}",
                other.violations, self.violations
            )),
        }
    }

    fn compare_projections(
        &self,
        mut actual: HashSet<Projection>,
        settings: &Settings,
    ) -> Result<(), String> {
        if settings.inert_steps || settings.separate_leaders {
            // No state may be extra, even if it has the views of a reachable one.
            compare_sets(&(&actual | &self.projections), &self.projections)?;
            return compare_sets(
                &self.project_views(&actual),
                &self.project_views(&self.projections),
            );
        }
        let mut expected = self.projections.clone();
        if settings.subsumption && settings.spent_budgets {
            compare_sets(&(&actual | &expected), &expected)?;
            retain_least_budgets(&mut actual);
            retain_least_budgets(&mut expected);
        }
        compare_sets(&actual, &expected)
    }

    /// Runs decoupled search and describes the first difference.
    pub(super) fn compare_search(
        &self,
        settings: Settings,
        options: &SearchOptions,
    ) -> Result<(), String> {
        self.compare_machine(self.machine.clone(), settings, options)
    }

    /// Like [`Self::compare_search`], on an equal `machine`.
    pub(super) fn compare_machine(
        &self,
        machine: Arc<dyn Machine>,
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
            let transitions = Transitions::with_watchdog(machine.clone(), Arc::default(), 0);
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
        } else if let Err(difference) = self.compare_projections(projections, &settings) {
            Err(difference)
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
