//! Long sequences of requests from one client: pages, limits, retries, retention and leases.
//!
//! The other scenarios explore the orderings of a few small requests, and accept any refusal. A script
//! runs as a setup, in one ordering, and each of its responses and refusals is prescribed.

use super::script_model::{ScriptModel, compare_values};
use super::{INTACT, add_plain_nodes, create_scenario, find_key};
use crate::limits::{
    MAX_CLIENT_ID_BYTES, MAX_KEY_BYTES, MAX_KEY_COUNT, MAX_TTL_MS, MAX_VALUE_BYTES,
};
use crate::{
    Condition, Key, Write, acquire_lease, commit, get_lease, hand_off_lease, read, read_log,
    release_lease, renew_lease, scan,
};
use pavane::checker::prelude::*;
use pavane::{Call, RefusalKind};
use std::collections::BTreeMap;

struct Script {
    scenario: Scenario,
    /// The expected refusal of each request, if any.
    refusals: Vec<Option<RefusalKind>>,
    /// The leases that expire, by the index of the next request.
    expiries: BTreeMap<usize, Key>,
}

pub fn get_refusal_kind(observation: &Observation) -> Option<RefusalKind> {
    fn get_kind<C: Call>(observation: &Observation) -> Option<RefusalKind> {
        Some(observation.get_refusal::<C>()?.1.kind)
    }
    let getters = [
        get_kind::<commit::Request>,
        get_kind::<read::Request>,
        get_kind::<scan::Request>,
        get_kind::<read_log::Request>,
        get_kind::<acquire_lease::Request>,
        get_kind::<hand_off_lease::Request>,
        get_kind::<release_lease::Request>,
        get_kind::<renew_lease::Request>,
        get_kind::<get_lease::Request>,
    ];
    getters.iter().find_map(|get_kind| get_kind(observation))
}

impl Script {
    fn new(name: &str) -> Self {
        Self {
            // A query may need a second pass. A request that stays counted soon exceeds the limit.
            scenario: add_plain_nodes(create_scenario(name, 3), 1)
                .set_parameter("request_limit", 1),
            refusals: Vec::new(),
            expiries: BTreeMap::new(),
        }
    }

    fn add_requests<C: Call>(
        mut self,
        requests: impl IntoIterator<Item = C>,
        refusal: Option<RefusalKind>,
    ) -> Self {
        if refusal.is_some() {
            self.scenario = self.scenario.allow_unexercised(C::NAME);
        }
        for request in requests {
            self.scenario = self.scenario.add_setup(Setup::request("gateway", request));
            self.refusals.push(refusal);
        }
        self
    }

    fn expect_responses<C: Call>(self, requests: impl IntoIterator<Item = C>) -> Self {
        self.add_requests(requests, None)
    }

    fn expect_invalid<C: Call>(self, requests: impl IntoIterator<Item = C>) -> Self {
        self.add_requests(requests, Some(RefusalKind::Invalid))
    }

    fn expect_expired<C: Call>(self, requests: impl IntoIterator<Item = C>) -> Self {
        self.add_requests(requests, Some(RefusalKind::Expired))
    }

    fn start_timer(mut self, procedure: &str, start_count: usize) -> Self {
        for _ in 0..start_count {
            self.scenario = self.scenario.add_setup(Setup::start(procedure, "shard"));
        }
        self
    }

    fn expire_lease(mut self, name: Key) -> Self {
        self.expiries.insert(self.refusals.len(), name);
        self.start_timer("expire", 1)
    }

    /// Further requests may be refused, so they must be reads or retries.
    fn into_scenario(self) -> Scenario {
        let Self {
            scenario,
            refusals,
            expiries,
        } = self;
        let check_observation = move |(model, index): &mut (ScriptModel, usize),
                                      observation: &Observation| {
            let refusal = get_refusal_kind(observation);
            if model.check_response(observation).transpose()?.is_none() && refusal.is_none() {
                return Ok(());
            }
            let expected = refusals.get(*index).copied().unwrap_or(refusal);
            compare_values(
                &format!("the refusal of the request at index {index}"),
                refusal,
                expected,
            )?;
            *index += 1;
            expiries.get(index).inspect(|name| model.expire_lease(name));
            Ok(())
        };
        scenario.add_monitor(
            "each response is that of one sequential store",
            check_observation,
        )
    }
}

/// Returns `name` with the tag `{0}` or `{1}` replaced by one of the shard at that index.
fn create_key(name: &str) -> Key {
    let replace_tag = |name: String, index| {
        name.replace(&format!("{{{index}}}"), &format!("{{{}}}", find_key(index)))
    };
    (0..2).fold(name.to_owned(), replace_tag).into()
}

/// Returns `count` names that start with `prefix`.
fn list_names(prefix: &str, count: usize) -> String {
    String::from_iter((0..count).map(|index| format!("{prefix}{index} ")))
}

/// Writes about `byte_count` bytes to each key in `names`, and deletes each that follows a `-`.
fn create_sized_commit(request_id: u64, names: &str, byte_count: usize) -> commit::Request {
    let create_write = |(index, name): (usize, &str)| Write {
        key: create_key(name.trim_start_matches('-')),
        value: (!name.starts_with('-')).then(|| {
            let mut value = format!("{request_id}.{index}").into_bytes();
            value.resize(byte_count.max(value.len()), b'v');
            value.into()
        }),
    };
    commit::Request {
        client_id: "client".into(),
        request_id,
        conditions: Vec::new(),
        writes: names
            .split_whitespace()
            .enumerate()
            .map(create_write)
            .collect(),
    }
}

fn create_commit(request_id: u64, names: &str) -> commit::Request {
    create_sized_commit(request_id, names, 0)
}

fn add_condition(
    mut request: commit::Request,
    name: &str,
    version: Option<u64>,
) -> commit::Request {
    request.conditions.push(Condition {
        key: create_key(name),
        version,
    });
    request
}

fn set_client(request: commit::Request, client_id: &str) -> commit::Request {
    commit::Request {
        client_id: client_id.into(),
        ..request
    }
}

fn create_read(names: &str) -> read::Request {
    read::Request {
        keys: names.split_whitespace().map(create_key).collect(),
    }
}

fn create_scan(prefix: &str, after: Option<&str>, limit: u32) -> scan::Request {
    scan::Request {
        prefix: create_key(prefix),
        after: after.map(create_key),
        limit,
    }
}

fn create_log_read((from, limit): (u64, u32)) -> read_log::Request {
    read_log::Request { from, limit }
}

fn create_acquisition(
    request_id: u64,
    name: &str,
    holder: &str,
    ttl_ms: u64,
) -> acquire_lease::Request {
    acquire_lease::Request {
        client_id: "client".into(),
        request_id,
        name: create_key(name),
        holder: holder.into(),
        ttl_ms,
    }
}

fn create_page_script() -> Script {
    Script::new("pages")
        .expect_responses([create_scan("", None, 5)])
        .expect_responses([create_log_read((1, 5))])
        .expect_responses([
            create_commit(1, &list_names("b", 40)),
            create_commit(2, &list_names("c{0}", 40)),
            create_commit(3, "z{1} a{0} a{1} a{0} b"),
            create_commit(4, "-b1 -b2 -b30 -b39 b4"),
            create_commit(5, "-c{0}1 c{0}2 c{0}2"),
            create_commit(6, "a{1}"),
            create_commit(7, "b1"),
        ])
        .expect_responses([
            create_scan("", None, 1000),
            create_scan("", None, 0),
            create_scan("", Some("a{0}"), 1),
            create_scan("b", Some("a"), 3),
            create_scan("b", Some("b1"), 20),
            create_scan("b", Some("b7"), 2),
            create_scan("b", Some("b9"), 2),
            create_scan("c", None, 36),
            create_scan("c{0}", Some("c{0}0"), 5),
            create_scan("d", None, 5),
        ])
        .expect_responses(["b2 a{1} b1 a{0} b1 c{0}2 d", "b2", "a{0}", ""].map(create_read))
        .expect_responses(
            [
                (1, 100),
                (1, 0),
                (2, 1),
                (3, 2),
                (5, 2),
                (6, 1),
                (7, 1),
                (8, 1),
                (20, 1),
            ]
            .map(create_log_read),
        )
}

/// The tables of a shard grow and shrink, and its records have long integers and long keys.
fn create_many_key_script() -> Script {
    let long_names = ["a", "b"]
        .map(|letter| format!("k{} ", letter.repeat(300)))
        .concat();
    let names = list_names("k", 1000) + &long_names;
    let first_id = 1_800_000_000_000_000;
    let commits = [
        create_commit(first_id, &names),
        create_sized_commit(first_id + 200, &list_names("k", 20), 200),
        create_commit(first_id + 20_000, &list_names("-k", 900)),
        create_sized_commit(u64::MAX, &list_names("k", 50), 30),
    ];
    let add_commit = |script: Script, commit| {
        script.expect_responses([commit]).expect_responses([
            create_scan("k", Some("k1"), 2000),
            create_scan("k95", None, 20),
        ])
    };
    (commits
        .into_iter()
        .fold(Script::new("many-keys"), add_commit))
    .expect_responses([create_read(&names)])
    .expect_responses([create_log_read((2, 3))])
}

/// The values exceed what a shard returns in the first pass of a query.
fn create_large_value_script() -> Script {
    Script::new("large-values")
        .expect_responses([
            create_sized_commit(1, "a{0}", 17_000),
            create_sized_commit(2, "b{0} c{1}", 17_000),
            create_commit(3, "d{1}"),
            create_sized_commit(4, "e{1}", 33_000),
            create_commit(5, "f{0}"),
        ])
        .expect_responses(["a{0} d{1} b{0}", "f{0} e{1}", "e{1}"].map(create_read))
        .expect_responses([
            create_scan("", None, 6),
            create_scan("", Some("d{1}"), 2),
            create_scan("e", None, 1),
        ])
        .expect_responses([(1, 5), (3, 3), (4, 1)].map(create_log_read))
}

/// No page holds two of the large values, so the shards end their pages at different keys.
fn create_full_page_script() -> Script {
    Script::new("full-pages")
        .expect_responses([
            create_sized_commit(1, "b{0} c{0} e{1} f{1}", 530_000),
            create_commit(2, "a{0} d{1}"),
        ])
        .expect_responses(
            [None, Some("a{0}"), Some("b{0}")].map(|after| create_scan("", after, 1000)),
        )
}

fn create_limit_script() -> Script {
    let [longest_key, long_key] = [0, 1].map(|excess| "k".repeat(MAX_KEY_BYTES + excess));
    let [longest_id, long_id] = [0, 1].map(|excess| "c".repeat(MAX_CLIENT_ID_BYTES + excess));
    let many_names = "k ".repeat(MAX_KEY_COUNT + 1);
    let many_conditions = (0..=MAX_KEY_COUNT).fold(create_commit(1, "k"), |request, _| {
        add_condition(request, "k", None)
    });
    Script::new("limits")
        .expect_invalid(["", "!client", &long_id].map(|id| set_client(create_commit(1, "k"), id)))
        .expect_invalid(
            [&long_key, &many_names, "!lease/disk"].map(|names| create_commit(1, names)),
        )
        .expect_invalid([
            many_conditions,
            create_sized_commit(1, "k", MAX_VALUE_BYTES + 1),
            create_sized_commit(1, "a b c d", MAX_VALUE_BYTES),
        ])
        .expect_invalid([create_read(&long_key), create_read(&many_names)])
        .expect_invalid([
            create_scan(&long_key, None, 1),
            create_scan("", Some(&long_key), 1),
        ])
        .expect_invalid([create_log_read((0, 1))])
        .expect_invalid([
            create_acquisition(1, &long_key, "holder", 1),
            create_acquisition(1, "disk", &long_key, 1),
            create_acquisition(1, "disk", "holder", 0),
            create_acquisition(1, "disk", "holder", MAX_TTL_MS + 1),
            acquire_lease::Request {
                client_id: "!client".into(),
                ..create_acquisition(1, "disk", "holder", 1)
            },
        ])
        .expect_responses([create_acquisition(1, "disk", &longest_key, MAX_TTL_MS)])
        .expect_responses([set_client(create_commit(2, &longest_key), &longest_id)])
        .expect_responses([create_log_read((1, 5))])
}

/// Each commit is retried after its condition has changed, and then its ids are reused.
fn create_retry_script(name: &str) -> Script {
    let commits = [
        add_condition(create_commit(1, "a{0}"), "a{0}", None),
        add_condition(create_commit(2, "b{0} b{1}"), "a{0}", Some(1)),
        add_condition(create_commit(3, "b{0}"), "a{0}", None),
        add_condition(create_commit(4, "b{1}"), "a{0}", None),
        add_condition(create_commit(5, "b{0} c{1}"), "a{0}", None),
        set_client(create_commit(1, "c{1}"), "other"),
    ];
    Script::new(name)
        .expect_responses(commits.clone())
        .expect_responses([create_commit(9, "-a{0}"), create_commit(7, "d{0}")])
        .expect_responses(commits)
        .expect_invalid([
            create_commit(1, "a{0}"),
            add_condition(create_commit(1, "a{0}"), "a{0}", Some(1)),
            add_condition(create_commit(1, "a{0}"), "z{0}", None),
            add_condition(create_commit(1, "z{0}"), "a{0}", None),
            add_condition(create_commit(1, "-a{0}"), "a{0}", None),
            add_condition(create_sized_commit(1, "a{0}", 9), "a{0}", None),
            create_commit(2, "b{0} b{1}"),
            create_commit(3, "b{0}"),
        ])
        .expect_responses([
            create_reordered_commit(false),
            create_reordered_commit(true),
        ])
        .expect_responses([create_log_read((1, 20))])
}

fn create_reordered_commit(is_reversed: bool) -> commit::Request {
    let mut request = add_condition(
        add_condition(create_commit(10, "x{0} y{0}"), "x{0}", None),
        "y{0}",
        None,
    );
    if is_reversed {
        request.conditions.reverse();
        request.writes.reverse();
    }
    request
}

fn create_outcome_scenarios() -> [Scenario; 2] {
    let create_commits =
        |ids: std::ops::RangeInclusive<u64>| ids.map(|id| create_commit(id, "a{0}"));
    let create_client_commits = |request_id| {
        ["first", "second", "third"].map(|id| set_client(create_commit(request_id, "a{0}"), id))
    };
    let [.., last_commit] = create_client_commits(5);
    let full_window = Script::new("full-outcome-window")
        .expect_responses(create_client_commits(5))
        .expect_responses(create_commits(1..=2))
        .expect_responses([last_commit])
        .expect_responses(create_commits(3..=6))
        .expect_expired(create_client_commits(5))
        .expect_expired(create_commits(1..=3))
        .expect_responses(create_commits(4..=6))
        .expect_responses(create_client_commits(6))
        .expect_expired(create_client_commits(5))
        .expect_responses([set_client(create_commit(1, "a{0}"), "new")]);
    // An outcome is kept for 16 whole periods of `age_outcomes`.
    let aged_outcomes = Script::new("aged-outcomes")
        .expect_responses(create_commits(1..=3))
        .start_timer("age_outcomes", 16)
        .expect_responses(create_commits(4..=4).chain(create_commits(1..=4)))
        .start_timer("age_outcomes", 1)
        .expect_responses(create_commits(5..=5).chain(create_commits(3..=5)))
        .expect_expired(create_commits(1..=2));
    [
        full_window
            .into_scenario()
            .set_parameter("outcome_window", 2)
            .set_parameter("idle_client_limit", 1),
        aged_outcomes
            .into_scenario()
            .set_parameter("outcome_window", 8)
            .set_parameter("min_outcome_count", 0),
    ]
}

fn create_lease_script() -> Script {
    // A shard without transactions numbers its commits from 1.
    let name = create_key("{0}");
    let create_renewal = |token| renew_lease::Request {
        name: name.clone(),
        token,
    };
    let create_handoff = |(request_id, token)| hand_off_lease::Request {
        client_id: "client".into(),
        request_id,
        name: name.clone(),
        token,
        holder: "second holder".into(),
        ttl_ms: 2000,
    };
    let create_release = |(request_id, token)| release_lease::Request {
        client_id: "client".into(),
        request_id,
        name: name.clone(),
        token,
    };
    let create_fenced_write = |(request_id, token)| {
        add_condition(create_commit(request_id, "a{0}"), "!lease/{0}", Some(token))
    };
    let lookup = [get_lease::Request { name: name.clone() }];
    Script::new("lease-lifecycle")
        .expect_responses([1, 2, 1].map(|id| create_acquisition(id, "{0}", "first holder", 1000)))
        .expect_responses(lookup.clone())
        .expect_responses([1, 2].map(create_renewal))
        .expect_responses([(3, 1), (4, 1), (3, 1)].map(create_handoff))
        .expect_responses([1, 2].map(create_renewal))
        .expect_responses(lookup.clone())
        .expect_responses([(5, 1), (6, 2)].map(create_fenced_write))
        .expect_responses([(7, 1), (8, 2), (8, 2)].map(create_release))
        .expect_responses([create_renewal(2)])
        .expect_responses([create_acquisition(9, "{0}", "third holder", 1000)])
        .expect_responses([create_renewal(5)])
        .expire_lease(name.clone())
        .expect_responses([create_renewal(5)])
        .expect_responses([create_fenced_write((10, 5))])
        .expect_responses(lookup)
}

pub fn list_scenarios() -> Vec<Scenario> {
    let scripts = [
        create_page_script(),
        create_large_value_script(),
        create_full_page_script(),
        create_many_key_script(),
        create_limit_script(),
        create_lease_script(),
    ];
    let mut scenarios = Vec::from(scripts.map(Script::into_scenario));
    scenarios.extend(create_outcome_scenarios());
    scenarios.extend([
        create_retry_script("retries-and-failover")
            .into_scenario()
            .set_parameter("timeout_limit", 1)
            .allow_restarts("shard", 1, INTACT)
            .add_request("gateway", create_log_read((1, 20))),
        Script::new("trimmed-log")
            .expect_responses((1..=6).map(|id| {
                create_sized_commit(id, ["a{0} a{1}", "a{0}", "a{1}"][id as usize % 3], 100)
            }))
            .expect_responses([create_sized_commit(1, "a{0}", 100)])
            .expect_expired([create_log_read((1, 9))])
            .expect_responses([(4, 9), (5, 9), (6, 9)].map(create_log_read))
            .into_scenario()
            .set_parameter("retained_bytes", 400),
    ]);
    scenarios
}
