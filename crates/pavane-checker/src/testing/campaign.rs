//! Runs every supported combination of reductions against the oracle on random protocols.

use std::sync::Arc;

use super::differential::{Behaviour, Explore, record_normalized_behaviour};
use super::{quorum_machine, random_machine};
use crate::machine::Machine;
use crate::search::{Exploration, Reductions, SearchOptions};
use crate::transitions::Transitions;
use crate::{dpor, oracle, stateful};

/// The most states of a protocol that the oracle explores.
const ORACLE_STATE_LIMIT: u64 = 4_000;
/// The most states of a reduced search. Without a cache it can need more than the oracle.
const ENGINE_STATE_LIMIT: u64 = 40_000;

/// One engine with one set of switches.
pub struct Configuration {
    /// The engine and the switches that are on.
    pub name: String,
    /// The engine.
    pub explore: fn(&Transitions, &SearchOptions) -> Exploration,
    /// The switches.
    pub options: SearchOptions,
}

/// Lists every combination of the switches of the stateful and the DPOR engine, each engine
/// with a cache that is far too small, and each with threads.
pub fn list_configurations() -> Vec<Configuration> {
    let mut configurations = Vec::new();
    let mut add = |name: &str, explore, reductions: Reductions, cache_bytes| {
        let options = SearchOptions {
            reductions,
            cache_bytes,
            depth_limit: 200,
            ..SearchOptions::default()
        };
        configurations.push(Configuration {
            name: format!("{name} with {cache_bytes} bytes and {reductions:?}"),
            explore,
            options,
        });
    };
    for bits in 0..32 {
        let [symmetry, dead_messages, third, fourth, hashing] =
            [0, 1, 2, 3, 4].map(|bit| bits >> bit & 1 == 1);
        let common = Reductions {
            symmetry,
            dead_messages,
            ..Reductions::NONE
        };
        // For the stateful engine, the fifth bit is the switch of deferred views.
        if (third || !hashing) && (dead_messages || !fourth) {
            add(
                "stateful",
                stateful::explore as fn(&_, &_) -> _,
                Reductions {
                    deferral: third,
                    deferred_views: hashing,
                    stale_messages: fourth,
                    hashing: true,
                    ..common
                },
                1 << 30,
            );
        }
        if hashing || !symmetry {
            add(
                "dpor",
                dpor::explore,
                Reductions {
                    source_sets: third,
                    sleep_sets: fourth,
                    hashing,
                    ..common
                },
                1 << 30,
            );
        }
    }
    add("stateful", stateful::explore, Reductions::ALL, 1);
    add("dpor", dpor::explore, Reductions::ALL, 4 << 10);
    let defaults = SearchOptions {
        depth_limit: 200,
        ..SearchOptions::default()
    };
    for hashing in [false, true] {
        configurations.push(Configuration {
            name: format!("dpor on three threads, with hashing set to {hashing}"),
            explore: dpor::explore,
            options: SearchOptions {
                thread_count: 3,
                reductions: Reductions {
                    hashing,
                    ..Reductions::ALL
                },
                ..defaults.clone()
            },
        });
    }
    configurations.push(Configuration {
        name: "stateful on three threads, with two silent runs".to_owned(),
        explore: stateful::explore,
        options: SearchOptions {
            thread_count: 3,
            silent_run_limit: 2,
            ..defaults
        },
    });
    configurations
}

/// Empties the open gathers of an encoded node state.
type NormalizeState = fn(&[u8]) -> Vec<u8>;

/// Runs `explore` on `machine`. Returns `None` if it needs more than `state_limit` states.
fn record_run(
    (machine, normalize_state): &(Arc<dyn Machine>, NormalizeState),
    explore: Explore<'_>,
    options: &SearchOptions,
    state_limit: u64,
) -> Option<(Behaviour, Exploration)> {
    let options = SearchOptions {
        progress: Arc::new(crate::search::Progress::with_state_limit(state_limit)),
        ..options.clone()
    };
    record_normalized_behaviour(machine.clone(), explore, &options, *normalize_state)
}

/// A random protocol that the oracle has explored.
pub struct Subject {
    protocol: (Arc<dyn Machine>, NormalizeState),
    /// What the oracle saw.
    pub expected: Behaviour,
}

impl Subject {
    /// Explores the protocol of `seed`, a quorum protocol for two seeds in seven. Returns `None` if
    /// it is too large or has almost no step.
    pub fn new(seed: u64) -> Option<Self> {
        if seed % 7 < 5 {
            return Self::from_machine(Arc::new(random_machine::create_random_machine(seed)));
        }
        let machine = Arc::new(quorum_machine::create_quorum_machine(seed));
        Self::from_protocol((machine, quorum_machine::remove_stored_replies))
    }

    /// Like [`Self::new`], for a machine with the states of a general random protocol.
    pub fn from_machine(machine: Arc<dyn Machine>) -> Option<Self> {
        Self::from_protocol((machine, random_machine::remove_stored_replies))
    }

    fn from_protocol(protocol: (Arc<dyn Machine>, NormalizeState)) -> Option<Self> {
        let options = SearchOptions::default();
        let (expected, _) = record_run(&protocol, &oracle::explore, &options, ORACLE_STATE_LIMIT)?;
        (expected.node_states.len() > 2).then_some(Self { protocol, expected })
    }

    /// Returns whether the engine finished, or how its result differs from the oracle's.
    pub fn compare_engine(
        &self,
        explore: Explore<'_>,
        options: &SearchOptions,
    ) -> Result<bool, String> {
        let Some((actual, exploration)) =
            record_run(&self.protocol, explore, options, ENGINE_STATE_LIMIT)
        else {
            return Ok(false);
        };
        let describe = |seen: &Behaviour| {
            let counts = (seen.node_states.len(), seen.quiescent_states.len());
            format!(
                "{} node states, {} quiescent states, goals {:#b}, violations {:?}",
                counts.0, counts.1, seen.goals, seen.violations
            )
        };
        match actual.agrees_with(&self.expected, &exploration) {
            true => Ok(true),
            false => Err(format!(
                "{}; expected {}",
                describe(&actual),
                describe(&self.expected)
            )),
        }
    }
}

/// The totals of a campaign.
#[derive(Clone, Debug, Default)]
pub struct CampaignResult {
    /// The number of protocols that the oracle finished.
    pub protocol_count: usize,
    /// How many of them have a violation.
    pub violating_count: usize,
    /// The number of reduced searches that finished and agreed.
    pub agreement_count: usize,
    /// The number of reduced searches that hit their state limit.
    pub unfinished_count: usize,
    /// The disagreements.
    pub failures: Vec<String>,
}

/// Compares all configurations on the first `protocol_count` usable protocols among `seeds`.
pub fn run_campaign(seeds: impl Iterator<Item = u64>, protocol_count: usize) -> CampaignResult {
    let (configurations, mut result) = (list_configurations(), CampaignResult::default());
    for (seed, subject) in seeds
        .filter_map(|seed| Some((seed, Subject::new(seed)?)))
        .take(protocol_count)
    {
        result.protocol_count += 1;
        result.violating_count += usize::from(!subject.expected.violations.is_empty());
        for configuration in &configurations {
            match subject.compare_engine(&configuration.explore, &configuration.options) {
                Ok(true) => result.agreement_count += 1,
                Ok(false) => result.unfinished_count += 1,
                Err(cause) => result
                    .failures
                    .push(format!("seed {seed}, {}: {cause}", configuration.name)),
            }
        }
    }
    result
}
