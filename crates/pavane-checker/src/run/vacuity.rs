//! Finds the properties and requests that a complete search never exercised.

use std::collections::BTreeSet;

use pavane_core::{RefusalKind, decode};

use crate::lookups::{LookupKind, Lookups, collect_lookups};
use crate::machine::{InitialState, ViewPropertyKind};
use crate::scenario::{Occurrence, Scenario, SetupStep};
use crate::search::Engine;
use crate::system::compute_setup_refusal_site;
use crate::transitions::{Transitions, catch_panic, compute_request_site};
use crate::violation::{Violation, ViolationKind};

/// The most pairs of a monitor state and an event that are observed again to record their lookups.
const OBSERVATION_LIMIT: usize = 10_000;

/// The name that `allow_unexercised` takes, and what never happened.
type Omission<'a> = (&'a str, String);

/// Fails if a property or request of `scenario` had no effect on the search that filled `transitions`.
pub(super) fn check_vacuity(
    transitions: &Transitions,
    scenario: &Scenario,
    engine: Engine,
    initial: &InitialState,
) -> Result<(), Violation> {
    let requests = list_requests(transitions, scenario);
    let mut omissions = list_unaccepted_requests(transitions, &requests);
    omissions.extend(list_refused_setup_requests(&requests, initial));
    omissions.extend(list_unexercised_monitors(transitions, scenario, initial));
    omissions.extend(list_unexercised_invariants(
        transitions,
        scenario,
        engine,
        initial,
    ));
    omissions.retain(|(name, _)| {
        let mut requests = requests.iter().flatten();
        let qualified_name = requests.find(|request| request.short_name == *name);
        let qualified_name = qualified_name.map(|request| &request.qualified_name);
        !(scenario.unexercised_names.iter())
            .any(|allowed| allowed == name || Some(allowed) == qualified_name)
    });
    let Some((first_name, _)) = omissions.first() else {
        return Ok(());
    };
    let causes = Vec::from_iter(omissions.iter().map(|omission| omission.1.as_str())).join("; ");
    let message =
        format!("{causes}; if that is intended, call `allow_unexercised({first_name:?})`");
    Err(Violation::new(ViolationKind::Vacuous, message))
}

/// The names of a request.
struct RequestNames {
    /// `Protocol.procedure`.
    qualified_name: String,
    /// The same without the protocol, unless the scenario has a request of that name from another one.
    short_name: String,
}

/// Lists the requests of each client, and then those of the setup.
fn list_requests(transitions: &Transitions, scenario: &Scenario) -> Vec<Vec<RequestNames>> {
    let setup = scenario.setup.iter().filter_map(|step| match step {
        SetupStep::Request(request) => Some(request),
        _ => None,
    });
    let clients = (scenario.clients.iter()).map(|client| Vec::from_iter(&client.requests));
    let clients = clients.chain([setup.collect()]).enumerate();
    let procedures = Vec::from_iter(clients.map(|(client_index, requests)| {
        Vec::from_iter(requests.iter().enumerate().map(|(index, request)| {
            let protocol = (transitions.get_machine()).find_request_protocol(client_index, index);
            (protocol.unwrap_or_default(), request.name)
        }))
    }));
    let create_names = |&(protocol, name): &(&str, &str)| {
        let mut others = procedures.iter().flatten();
        let qualified_name = format!("{protocol}.{name}");
        RequestNames {
            short_name: match others.any(|other| other.1 == name && other.0 != protocol) {
                true => qualified_name.clone(),
                false => name.to_owned(),
            },
            qualified_name,
        }
    };
    (procedures.iter())
        .map(|client| client.iter().map(create_names).collect())
        .collect()
}

fn list_unaccepted_requests<'a>(
    transitions: &Transitions,
    requests: &'a [Vec<RequestNames>],
) -> Vec<Omission<'a>> {
    let sites = transitions.list_reached_sites();
    let clients = requests[..requests.len() - 1].iter().zip(0..);
    let omissions = clients.filter_map(|(requests, client_index)| {
        let (request, index) = (requests.iter().zip(0..))
            .find(|&(_, index)| !sites.contains(&compute_request_site((client_index, index))))?;
        let name = request.short_name.as_str();
        Some((
            name,
            format!("no execution accepts request {index} (`{name}`) of client {client_index}"),
        ))
    });
    omissions.collect()
}

fn list_refused_setup_requests<'a>(
    requests: &'a [Vec<RequestNames>],
    initial: &InitialState,
) -> Vec<Omission<'a>> {
    let names = requests.last().into_iter().flatten();
    let refused = (names.map(|request| request.short_name.as_str()))
        .zip(0..)
        .filter(|&(_, index)| initial.sites.contains(&compute_setup_refusal_site(index)));
    refused
        .map(|(name, index)| {
            (
                name,
                format!("request {index} (`{name}`) of the setup is refused"),
            )
        })
        .collect()
}

/// Names the types of `kind` in `lookups` if none of them ever matched.
fn describe_unmatched(lookups: &Lookups, kind: LookupKind) -> Option<String> {
    let lookups = lookups.iter().filter(|(key, _)| key.0 == kind);
    let names: Option<Vec<_>> = lookups
        .map(|(key, has_matched)| (!has_matched).then_some(key.1))
        .collect();
    Some(format!(
        "`{}`",
        names.filter(|names| !names.is_empty())?.join("` or `")
    ))
}

/// Describes what a monitor with `lookups` reads in vain. Scenarios share monitors, so one of several
/// declared types may be absent. An absent built-in type is a mismatch, such as `u64` for `u32`.
fn describe_missing_subject(lookups: &Lookups) -> Option<String> {
    let is_built_in = |name: &str| {
        let mut paths = name.split(['<', '>', '(', ')', '[', ',', ' ']);
        paths.all(|path| {
            path.split_once("::")
                .is_none_or(|(root, _)| ["core", "alloc", "std"].contains(&root))
        })
    };
    let built_in = lookups.iter().find_map(|(&(kind, name), has_matched)| {
        (kind == LookupKind::Event && !has_matched && is_built_in(name))
            .then(|| format!("`{name}`"))
    });
    let events = built_in.or_else(|| describe_unmatched(lookups, LookupKind::Event));
    let requests = || {
        Some(format!(
            "request of {}",
            describe_unmatched(lookups, LookupKind::Request)?
        ))
    };
    events
        .map(|names| format!("event of type {names}"))
        .or_else(requests)
        .or_else(|| {
            let names = describe_unmatched(lookups, LookupKind::Outcome)?;
            Some(format!("response to {names} within the budgets"))
        })
}

/// Whether a request ends with a result, or with a refusal that a client would not retry.
fn is_final_answer(seen: &Occurrence) -> bool {
    let Occurrence::Request {
        result: Some(result),
        ..
    } = seen
    else {
        return false;
    };
    let kind = result.as_ref().err().map(|refusal| refusal.kind);
    matches!(
        kind,
        None | Some(RefusalKind::Invalid | RefusalKind::Expired)
    )
}

fn list_unexercised_monitors<'a>(
    transitions: &Transitions,
    scenario: &'a Scenario,
    initial: &InitialState,
) -> Vec<Omission<'a>> {
    let get_bytes = |id: u32| &*transitions.get_value(id).bytes;
    // A resumed search has restored its transitions, but not its observations.
    let taken = transitions
        .iterate_taken()
        .flat_map(|(_, _, transition)| transition.events.iter().copied());
    let ids =
        BTreeSet::from_iter(taken.chain(transitions.iterate_observations().map(|pair| pair.1)));
    let events = ids
        .iter()
        .map(|id| get_bytes(id.0))
        .chain(initial.events.iter().map(Vec::as_slice));
    let occurrences: Vec<Occurrence> = events
        .clone()
        .map(|bytes| decode(bytes).expect("the checker encoded the event"))
        .collect();
    let pairs = transitions.iterate_observations().take(OBSERVATION_LIMIT);
    let pairs = pairs.map(|(observer, event)| (get_bytes(observer.0), get_bytes(event.0)));
    let lookups = collect_lookups(|| {
        for (observer, event) in pairs.chain(events.map(|event| (&*initial.observer, event))) {
            // The search has judged the pairs that occur. Any other may fail.
            _ = catch_panic(|| transitions.get_machine().observe_event(observer, event));
        }
    });
    let omissions = scenario.monitors.iter().filter_map(|monitor| {
        let is_result = |seen: &Occurrence| is_final_answer(seen) && (monitor.is_interested)(seen);
        let subject = match occurrences.iter().any(|seen| (monitor.is_interested)(seen)) {
            true if monitor.is_linearizability && !occurrences.iter().any(is_result) => {
                format!("result of a {} within the budgets", monitor.subject)
            }
            true => describe_missing_subject(lookups.get(&monitor.name)?)?,
            false => monitor.subject.clone(),
        };
        let name = monitor.name.as_str();
        Some((name, format!("the monitor \"{name}\" sees no {subject}")))
    });
    omissions.collect()
}

fn list_unexercised_invariants<'a>(
    transitions: &Transitions,
    scenario: &'a Scenario,
    engine: Engine,
    initial: &InitialState,
) -> Vec<Omission<'a>> {
    let initial_states = initial.nodes.iter().enumerate();
    let lookups = collect_lookups(|| {
        for (node, bytes) in initial_states.clone() {
            transitions.get_machine().inspect_state(node, bytes);
        }
    });
    let node_invariants = scenario.node_invariants.iter().filter_map(|invariant| {
        let name = invariant.name.as_str();
        let roles = describe_unmatched(lookups.get(name)?, LookupKind::Role)?;
        Some((
            name,
            format!("the invariant \"{name}\" finds no node with the role {roles}"),
        ))
    });
    let layout = transitions.get_layout();
    let kind_names = Vec::from_iter(
        layout
            .nodes
            .iter()
            .map(|node| node.name.rsplit_once('#').map(|parts| parts.0)),
    );
    // Any node of a kind may get a view that one of them has had, so a kind counts with all its nodes.
    let has_nodes_with_view = |property: usize, node_count: usize| {
        let initial_ids = initial_states
            .clone()
            .map(|(node, bytes)| transitions.intern_state(node, bytes));
        let mut ids = initial_ids.chain(
            transitions
                .iterate_taken()
                .map(|(_, _, transition)| transition.state),
        );
        let mut kinds = BTreeSet::new();
        ids.any(|id| {
            transitions.get_details(id).views[property].is_some()
                && kinds.insert(kind_names[transitions.get_state(id).node])
                && kind_names
                    .iter()
                    .filter(|name| kinds.contains(*name))
                    .count()
                    >= node_count
        })
    };
    let view_checks = scenario
        .view_checks
        .iter()
        .enumerate()
        .filter_map(|(property, check)| {
            let has_view = match check.kind {
                ViewPropertyKind::Goal(_) => true,
                // Neither a continuation nor decoupled search records its transitions.
                kind if kind == ViewPropertyKind::Progress || engine == Engine::Decoupled => {
                    transitions.has_view(property)
                }
                _ => has_nodes_with_view(property, 1),
            };
            let name = check.name.as_str();
            // Scenarios of several sizes share invariants, and the smallest may have one node.
            let needs_pair =
                check.kind.is_pairwise() && !check.is_shared && engine != Engine::Decoupled;
            if has_view && needs_pair && !has_nodes_with_view(property, 2) {
                return Some((
                    name,
                    format!(
                        "the invariant \"{name}\" has no pair, because only one node has its view"
                    ),
                ));
            }
            (!has_view).then(|| {
                (
                    name,
                    format!("the view of \"{name}\" is `None` on every node in every state"),
                )
            })
        });
    node_invariants.chain(view_checks).collect()
}
