//! Random clients under faults, and the check of their history against the global log.

use crate::cluster::{Cluster, GATEWAYS, SEQUENCER, SHARD_COUNT};
use metastore::{
    CommitResponse, Condition, Item, Key, LogEntry, MOVE_CLIENT_ID, Write, commit, list_shards,
    move_range, move_shard, read, read_log, scan,
};
use pavane::RefusalKind;
use pavane_core::{ParameterValue, Presence};
use rand::Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use two_phase_commit::{Participant, Reassignment, Reassignments};

const CLIENT_COUNT: usize = 24;
/// Shorter than a gateway's retries, so that attempts of one request overlap.
const CLIENT_TIMEOUT: Duration = Duration::from_millis(700);

type State = BTreeMap<Key, Item>;

#[derive(Clone, Debug)]
enum Request {
    Commit(commit::Request),
    Read(read::Request),
    Scan(scan::Request),
}

#[derive(Debug)]
enum Response {
    Commit(CommitResponse),
    Items(Vec<Item>),
}

#[derive(Debug)]
struct Operation {
    request: Request,
    response: Response,
    start: Duration,
    end: Duration,
}

struct PendingRequest {
    request: Request,
    token: u64,
    start: Duration,
    last_send: Duration,
}

#[derive(Default)]
struct Workload {
    key_count: usize,
    /// The number of conditions of a commit is drawn from these.
    condition_counts: &'static [usize],
    /// The probability that a tick moves a random shard to a random group, or cancels its move.
    move_probability: f64,
    pending: BTreeMap<usize, PendingRequest>,
    operations: Vec<Operation>,
    /// The versions that reads returned, from which conditions are built.
    versions: BTreeMap<Key, Option<u64>>,
    request_count: u64,
    log: Vec<LogEntry>,
    log_request: Option<(u64, Duration)>,
}

fn draw_keys(cluster: &mut Cluster, key_count: usize, counts: &[usize]) -> Vec<Key> {
    let count = counts[cluster.random.random_range(0..counts.len())];
    (0..count)
        .map(|_| format!("key{:02}", cluster.random.random_range(0..key_count)).into())
        .collect()
}

fn send_request(cluster: &mut Cluster, request: &Request) -> u64 {
    match request {
        Request::Commit(request) => cluster.send_request(request),
        Request::Read(request) => cluster.send_request(request),
        Request::Scan(request) => cluster.send_request(request),
    }
}

/// Returns `None` until there is a response. A refused request is sent again after its timeout.
fn take_response(cluster: &mut Cluster, pending: &PendingRequest) -> Option<Response> {
    let result = match pending.request {
        Request::Commit(_) => cluster
            .take_response::<commit::Request>(pending.token)?
            .map(Response::Commit),
        Request::Read(_) => cluster
            .take_response::<read::Request>(pending.token)?
            .map(|read| Response::Items(read.items)),
        Request::Scan(_) => cluster
            .take_response::<scan::Request>(pending.token)?
            .map(|scan| Response::Items(scan.items)),
    };
    let is_retryable = |kind| matches!(kind, RefusalKind::Unknown | RefusalKind::Unavailable);
    result
        .inspect_err(|refusal| {
            assert!(
                is_retryable(refusal.kind),
                "{:?}: {refusal}",
                pending.request
            )
        })
        .ok()
}

impl Workload {
    fn draw_request(&mut self, cluster: &mut Cluster, client_index: usize) -> Request {
        match cluster.random.random_range(0..10) {
            0 => Request::Scan(scan::Request {
                prefix: "key".into(),
                after: None,
                limit: 1000,
            }),
            1..5 => Request::Read(read::Request {
                keys: draw_keys(cluster, self.key_count, &[1, 1, 4]),
            }),
            _ => {
                self.request_count += 1;
                let create_condition = |key: Key| Condition {
                    version: self.versions.get(&key).copied().flatten(),
                    key,
                };
                let conditions = draw_keys(cluster, self.key_count, self.condition_counts)
                    .into_iter()
                    .map(create_condition)
                    .collect();
                let value = self.request_count.to_string();
                let keys = draw_keys(cluster, self.key_count, &[0, 1, 1, 1, 1, 2, 3]);
                let create_write = |key| Write {
                    key,
                    value: cluster
                        .random
                        .random_bool(0.8)
                        .then(|| value.as_str().into()),
                };
                let writes = keys.into_iter().map(create_write).collect();
                let client_id = format!("client{client_index}").into();
                Request::Commit(commit::Request {
                    client_id,
                    request_id: self.request_count,
                    conditions,
                    writes,
                })
            }
        }
    }

    fn run_client(&mut self, cluster: &mut Cluster, client_index: usize, is_stopping: bool) {
        let now = cluster.now;
        let Some(mut pending) = self.pending.remove(&client_index) else {
            if !is_stopping {
                let request = self.draw_request(cluster, client_index);
                let token = send_request(cluster, &request);
                self.pending.insert(
                    client_index,
                    PendingRequest {
                        request,
                        token,
                        start: now,
                        last_send: now,
                    },
                );
            }
            return;
        };
        if let Some(response) = take_response(cluster, &pending) {
            if let Response::Items(items) = &response {
                self.versions
                    .extend(items.iter().map(|item| (item.key.clone(), item.version)));
            }
            self.operations.push(Operation {
                request: pending.request,
                response,
                start: pending.start,
                end: now,
            });
            return;
        }
        if now > pending.last_send + CLIENT_TIMEOUT {
            (pending.token, pending.last_send) = (send_request(cluster, &pending.request), now);
        }
        self.pending.insert(client_index, pending);
    }

    fn follow_log(&mut self, cluster: &mut Cluster) {
        if let Some((token, start)) = self.log_request {
            match cluster.take_response::<read_log::Request>(token) {
                Some(Ok(response)) => self.log.extend(response.entries),
                Some(Err(refusal)) => {
                    assert_eq!(refusal.kind, RefusalKind::Unavailable, "{refusal}")
                }
                None if cluster.now < start + CLIENT_TIMEOUT => return,
                None => {}
            }
        }
        let request = read_log::Request {
            from: self.log.len() as u64 + 1,
            limit: 200,
        };
        self.log_request = Some((cluster.send_request(&request), cluster.now));
    }

    fn run_tick(&mut self, cluster: &mut Cluster, is_stopping: bool) {
        (0..CLIENT_COUNT)
            .for_each(|client_index| self.run_client(cluster, client_index, is_stopping));
        self.follow_log(cluster);
        cluster.run_tick();
    }
}

/// Returns the state after each prefix of `log`.
fn replay_log(log: &[LogEntry]) -> Vec<State> {
    let mut states = vec![State::new()];
    let (mut request_ids, mut last_versions) = (BTreeSet::new(), BTreeMap::new());
    for (entry, position) in log.iter().zip(1..) {
        assert_eq!(entry.position, position);
        assert!(
            entry.client_id == MOVE_CLIENT_ID.into() || request_ids.insert(entry.request_id),
            "{entry:?} was applied twice"
        );
        let mut state = states[states.len() - 1].clone();
        for Write { key, value } in &entry.writes {
            let previous = last_versions.insert(key, (entry.version, position));
            assert!(
                previous.is_none_or(|pair| pair.0 < entry.version || pair.1 == position),
                "{entry:?} lowers a version"
            );
            match value {
                Some(_) => state.insert(
                    key.clone(),
                    Item {
                        key: key.clone(),
                        value: value.clone(),
                        version: Some(entry.version),
                    },
                ),
                None => state.remove(key),
            };
        }
        states.push(state);
    }
    states
}

fn are_conditions_met(request: &commit::Request, state: &State) -> bool {
    request.conditions.iter().all(|condition| {
        state.get(&condition.key).and_then(|item| item.version) == condition.version
    })
}

/// Returns the earliest point of the log, from `min_point` on, that explains `operation`.
fn find_point(
    operation: &Operation,
    min_point: usize,
    log: &[LogEntry],
    states: &[State],
) -> Option<usize> {
    let search = |is_match: &dyn Fn(&State) -> bool| {
        (min_point..states.len()).find(|&point| is_match(&states[point]))
    };
    match (&operation.request, &operation.response) {
        (
            Request::Commit(request),
            &Response::Commit(CommitResponse::Committed { position, version }),
        ) => {
            let (point, entry) = (position as usize, &log[position as usize - 1]);
            let is_logged = (entry.request_id, entry.version, &entry.writes)
                == (request.request_id, version, &request.writes);
            (is_logged && point > min_point && are_conditions_met(request, &states[point - 1]))
                .then_some(point)
        }
        (Request::Commit(request), _) => {
            let is_logged = log.iter().any(|entry| {
                (&entry.client_id, entry.request_id) == (&request.client_id, request.request_id)
            });
            search(&|state| !are_conditions_met(request, state)).filter(|_| !is_logged)
        }
        (Request::Read(request), Response::Items(items)) => {
            assert!(items.iter().map(|item| &item.key).eq(&request.keys));
            search(&|state| {
                items
                    .iter()
                    .all(|item| state.get(&item.key) == item.value.as_ref().map(|_| item))
            })
        }
        (_, Response::Items(items)) => search(&|state| state.values().eq(items)),
        (_, Response::Commit(_)) => None,
    }
}

/// Every operation must have a point in the log that is not before those of the operations that
/// ended before it began. `operations` is sorted by end.
fn check_history(operations: &[Operation], log: &[LogEntry]) {
    let states = replay_log(log);
    let mut highest_points = vec![0];
    for operation in operations {
        let min_point =
            highest_points[operations.partition_point(|other| other.end < operation.start)];
        let point = find_point(operation, min_point, log, &states);
        let point =
            point.unwrap_or_else(|| panic!("no point from {min_point} on explains {operation:?}"));
        highest_points.push(point.max(highest_points[highest_points.len() - 1]));
    }
}

/// Returns a workload in which half of the commits have conditions, and one whose few keys always
/// have several undecided writers.
fn list_workloads() -> [Workload; 2] {
    [(40, &[0, 0, 1, 2][..]), (6, &[0, 0, 0, 0, 0, 0, 0, 1])].map(
        |(key_count, condition_counts)| Workload {
            key_count,
            condition_counts,
            ..Workload::default()
        },
    )
}

/// Returns the group that owns each of twice [`SHARD_COUNT`] shards.
fn list_owner_indices(cluster: &mut Cluster) -> Vec<Option<usize>> {
    let shards = Reassignments::default().list_shards(SHARD_COUNT, 2);
    let find_owner = |shard: &Reassignment| {
        (0..SHARD_COUNT).find(|&index| {
            let group = cluster.get_node(index).get_role::<Participant>();
            group.is_some_and(|group| group.owned_shards.contains_interval(shard.interval))
        })
    };
    shards.iter().map(find_owner).collect()
}

fn run_workload(mut workload: Workload, seed: u64, has_faults: bool) {
    let has_moves = workload.move_probability > 0.0;
    let parameters = [
        ("retained_bytes", 200_000),
        ("checkpoint_bytes", 20_000),
        ("checkpoint_chunk_bytes", 500),
        ("outcome_window", if has_moves { 1 << 20 } else { 300 }),
        ("shards_per_group", 1 + u64::from(has_moves)),
    ];
    let mut cluster = Cluster::start(seed, &parameters);
    if has_faults {
        (cluster.loss_probability, cluster.delay_probability) = (0.0005, 0.0005);
    }
    // A cancellation raises the epoch too, so the moves are counted at the groups.
    let (mut owner_indices, mut move_count) = (list_owner_indices(&mut cluster), 0);
    while workload.operations.len() < 15_000 {
        if has_moves {
            for (known, current) in owner_indices
                .iter_mut()
                .zip(list_owner_indices(&mut cluster))
            {
                move_count += usize::from(current.is_some() && *known != current);
                *known = current.or(*known);
            }
        }
        assert!(
            cluster.now < Duration::from_secs(600),
            "only {} operations have ended",
            workload.operations.len()
        );
        if has_faults && cluster.random.random_bool(0.0005) {
            let node_index = cluster.random.random_range(0..=SEQUENCER + GATEWAYS.len());
            cluster.restart_node(node_index);
        }
        if has_moves && cluster.random.random_bool(workload.move_probability) {
            let [shard, group] =
                [2, 1].map(|factor| cluster.random.random_range(0..factor * SHARD_COUNT as u32));
            cluster.send_request(&move_shard::Request {
                shard,
                group,
                epoch: None,
            });
        }
        workload.run_tick(&mut cluster, false);
    }

    (cluster.loss_probability, cluster.delay_probability) = (0.0, 0.0);
    (0..5000).for_each(|_| workload.run_tick(&mut cluster, true));
    assert!(
        workload.pending.is_empty(),
        "requests are unanswered 5 s after the last fault"
    );
    check_history(&workload.operations, &workload.log);
    if has_moves {
        let shards = cluster.call(&list_shards::Request {}).unwrap();
        assert!(
            shards.iter().all(|shard| shard.running_move.is_none()),
            "{shards:?}"
        );
        assert!(move_count >= 20, "move_count is {move_count}");
    }

    let bounds = cluster
        .call(&read_log::Request {
            from: workload.log.len() as u64 + 1,
            limit: 1,
        })
        .unwrap();
    assert!(bounds.entries.is_empty());
    assert!(
        bounds.first_position > 1,
        "the log of {} entries was never trimmed",
        workload.log.len()
    );
}

#[test]
fn contended_history_is_linearizable() {
    for workload in list_workloads() {
        run_workload(workload, 0, false);
    }
}

/// `PAVANE_SEED_COUNT` raises the number of runs.
fn get_seed_count() -> u64 {
    std::env::var("PAVANE_SEED_COUNT").map_or(2, |text| text.parse().unwrap())
}

#[test]
fn history_with_restarts_losses_and_delays_is_linearizable() {
    for seed in 1..=get_seed_count() {
        println!("seed {seed}");
        for workload in list_workloads() {
            run_workload(workload, seed, true);
        }
    }
}

/// The store goes from 4 groups to 7 and to 2, and an operator also moves random ranges, even to the leaving groups.
fn run_resizing(mut workload: Workload, seed: u64) {
    let parameters = [
        ("retained_bytes", ParameterValue::Integer(100_000)),
        ("checkpoint_bytes", ParameterValue::Integer(20_000)),
        ("outcome_window", ParameterValue::Integer(1 << 20)),
        (
            "balance_interval",
            ParameterValue::Duration(Duration::from_millis(200)),
        ),
    ];
    let mut cluster = Cluster::start_with_values(seed, parameters, SHARD_COUNT, GATEWAYS.len());
    if seed > 0 {
        (cluster.loss_probability, cluster.delay_probability) = (0.0002, 0.0002);
    }
    let run_until = |workload: &mut Workload,
                     cluster: &mut Cluster,
                     is_done: &dyn Fn(&mut Cluster) -> bool| {
        let deadline = cluster.now + Duration::from_secs(60);
        while !is_done(cluster) {
            assert!(
                cluster.now < deadline,
                "{:#?}",
                cluster.call(&list_shards::Request {})
            );
            if seed > 0 && cluster.random.random_bool(0.0002) {
                let indices = [
                    cluster.list_nodes("shard"),
                    GATEWAYS.into(),
                    vec![SEQUENCER],
                ]
                .concat();
                let index = indices[cluster.random.random_range(0..indices.len())];
                cluster.restart_node(index);
            }
            if cluster.random.random_bool(0.002) {
                let (first, group) = (cluster.random.random(), cluster.random.random_range(0..7));
                cluster.send_request(&move_range::Request {
                    first,
                    last: first.saturating_add(1 << 59),
                    group,
                    epoch: None,
                });
            }
            if cluster.random.random_bool(0.001) {
                cluster.publish_groups();
            }
            workload.run_tick(cluster, false);
            cluster.retire_closed_groups();
        }
    };
    run_until(&mut workload, &mut cluster, &|cluster| {
        cluster.now > Duration::from_secs(1)
    });
    cluster.add_groups(3);
    run_until(&mut workload, &mut cluster, &|cluster| {
        cluster.list_nodes("shard").into_iter().all(|index| {
            let group = cluster.get_node(index).get_role::<Participant>();
            group.is_some_and(|group| !group.owned_shards.get_hashes().is_empty())
        })
    });
    let indices = cluster.list_nodes("shard");
    cluster.set_presence(&indices[2..], Presence::Leaving);
    run_until(&mut workload, &mut cluster, &|cluster| {
        cluster.list_nodes("shard").len() == 2
    });
    cluster.publish_groups();
    (cluster.loss_probability, cluster.delay_probability) = (0.0, 0.0);
    GATEWAYS
        .into_iter()
        .for_each(|index| cluster.restart_node(index));
    (0..6000).for_each(|tick| workload.run_tick(&mut cluster, tick > 1000));
    assert!(
        workload.pending.is_empty(),
        "requests are unanswered 5 s after the last one"
    );
    check_history(&workload.operations, &workload.log);
    let shards = cluster.call(&list_shards::Request {}).unwrap();
    assert!(shards.iter().all(|shard| shard.group < 2), "{shards:?}");
}

#[test]
fn history_with_added_and_removed_groups_is_linearizable() {
    for seed in 0..get_seed_count() {
        println!("seed {seed}");
        run_resizing(
            list_workloads()
                .into_iter()
                .nth(seed as usize / 2 % 2)
                .unwrap(),
            seed,
        );
    }
}

#[test]
fn history_with_moves_is_linearizable() {
    for seed in 0..=get_seed_count() {
        println!("seed {seed}");
        let workload = list_workloads().into_iter().nth(seed as usize % 2).unwrap();
        run_workload(
            Workload {
                move_probability: 0.01,
                ..workload
            },
            seed,
            seed > 0,
        );
    }
}
