//! Transactions that contend for keys, on shards with slow rounds.

use crate::cluster::{Cluster, GATEWAYS, SEQUENCER, SHARD_COUNT};
use crate::{create_put, find_key};
use metastore::{CommitResponse, Condition, commit, read};
use pavane::Call;
use pavane_core::Message;
use std::time::Duration;

const ROUND: Duration = Duration::from_millis(20);
const SLOW_ROUND: Duration = Duration::from_millis(150);

fn start_cluster(seed: u64, round: Duration, sync_latency: Duration) -> Cluster {
    let mut cluster = Cluster::start(seed, &[]);
    cluster.set_shard_rounds(round, sync_latency);
    cluster
}

type CommitFactory = fn(u64, &[String]) -> commit::Request;

const COMMIT_FACTORIES: [CommitFactory; 2] = [create_unconditional_commit, create_exclusive_commit];

fn create_unconditional_commit(request_id: u64, keys: &[String]) -> commit::Request {
    let pairs = Vec::from_iter(keys.iter().map(|key| (key.as_str(), "value")));
    create_put(request_id, &pairs)
}

/// Deletes `keys` if they are absent. It excludes all other writers of them, and never has a conflict.
fn create_exclusive_commit(request_id: u64, keys: &[String]) -> commit::Request {
    let mut request = create_unconditional_commit(request_id, keys);
    for write in &mut request.writes {
        write.value = None;
        request.conditions.push(Condition {
            key: write.key.clone(),
            version: None,
        });
    }
    request
}

/// Returns the hot key on the first shard, and a key of the request's own on the second.
fn list_keys(request_id: u64) -> [String; 2] {
    [find_key("hot", 0), find_key(&format!("{request_id}/"), 1)]
}

fn create_transaction(request_id: u64) -> commit::Request {
    create_exclusive_commit(request_id, &list_keys(request_id))
}

/// Sends `request`, and removes the gateway's messages to the first shard from the network.
fn withhold_prepare(cluster: &mut Cluster, request: &commit::Request) -> (u64, Vec<Message>) {
    let token = cluster.send_request(request);
    cluster.run_tick();
    let messages = cluster.messages.extract_if(.., |_, message| {
        let [sender, receiver] = [message.header.sender, message.header.receiver]
            .map(|member| member.get_node_index().unwrap());
        GATEWAYS.contains(&sender) && receiver == 0
    });
    let messages = Vec::from_iter(messages.map(|entry| entry.1));
    assert_eq!(messages.len(), 1);
    (token, messages)
}

fn wait_for_position(cluster: &mut Cluster, token: u64) -> u64 {
    match cluster.wait_for_response::<commit::Request>(token) {
        Ok(CommitResponse::Committed { position, .. }) => position,
        response => panic!("the commit has the response {response:?}"),
    }
}

#[test]
fn a_released_key_goes_to_the_oldest_transaction() {
    let mut cluster = start_cluster(0, ROUND, Duration::ZERO);
    let [oldest, older] = [1, 2].map(|request_id| {
        let withheld = withhold_prepare(&mut cluster, &create_transaction(request_id));
        // A cut makes the next transaction younger.
        let put = create_put(10 + request_id, &[(&find_key("other", 2), "value")]);
        cluster.call(&put).unwrap();
        cluster.run_for(ROUND);
        withheld
    });
    cluster.machines[SEQUENCER].is_paused = true;
    let holder = cluster.send_request(&create_transaction(3));
    cluster.run_for(ROUND * 2);
    cluster.machines[0].inbox.extend(older.1);
    cluster.machines[0].inbox.extend(oldest.1);
    cluster.run_tick();
    cluster.machines[SEQUENCER].is_paused = false;

    // The newest prepare reaches the shard in the same turn as the holder's decision.
    cluster.machines[0].is_paused = true;
    let first_position = wait_for_position(&mut cluster, holder);
    let newest = cluster.send_request(&create_transaction(4));
    cluster.run_for(ROUND * 2);
    cluster.machines[0].is_paused = false;
    let positions = [oldest.0, older.0, newest].map(|token| wait_for_position(&mut cluster, token));
    assert_eq!(positions[0], first_position + 1, "{positions:?}");
}

#[test]
fn retries_at_one_gateway_share_one_transaction() {
    COMMIT_FACTORIES
        .into_iter()
        .for_each(check_shared_transaction);
}

fn check_shared_transaction(create_commit: CommitFactory) {
    let [single_count, repeated_count] = [1, 10].map(|request_count| {
        let mut cluster = start_cluster(0, SLOW_ROUND, SLOW_ROUND);
        cluster.isolated_nodes = vec![GATEWAYS[1]];
        let tokens = Vec::from_iter((0..request_count).map(|_| {
            cluster.run_for(ROUND);
            cluster.send_request(&create_commit(1, &list_keys(1)))
        }));
        for token in tokens {
            assert_eq!(wait_for_position(&mut cluster, token), 1);
        }
        cluster.run_for(SLOW_ROUND * 10);
        cluster.machines[1].write_count
    });
    assert_eq!(repeated_count, single_count);
}

#[test]
fn a_part_on_a_slow_disk_outlasts_prepare_timeout() {
    COMMIT_FACTORIES
        .into_iter()
        .for_each(check_part_on_slow_disk);
}

fn check_part_on_slow_disk(create_commit: CommitFactory) {
    let mut cluster = start_cluster(0, Duration::from_millis(1), SLOW_ROUND);
    let (token, messages) = withhold_prepare(&mut cluster, &create_commit(1, &list_keys(1)));
    cluster.run_for(SLOW_ROUND * 6);
    cluster.machines[0].inbox.extend(messages);
    let start_time = cluster.now;
    wait_for_position(&mut cluster, token);
    let latency = cluster.now - start_time;
    assert!(
        latency < SLOW_ROUND * 3,
        "a second attempt took {latency:?}"
    );
}

/// Repeats its commit at a random gateway after each timeout, and then sends the next one.
struct Client {
    request: commit::Request,
    start_time: Duration,
    token: u64,
    retry_time: Duration,
}

#[test]
fn clients_that_time_out_in_every_round_all_commit() {
    COMMIT_FACTORIES
        .into_iter()
        .for_each(check_clients_with_timeouts);
}

fn check_clients_with_timeouts(create_commit: CommitFactory) {
    const CLIENT_COUNT: u32 = 4;
    const TIMEOUT: Duration = Duration::from_millis(200);
    // A transaction holds its keys for two rounds, so strict turns would take a fifth of this.
    let max_latency = SLOW_ROUND * 10 * CLIENT_COUNT;
    let keys = Vec::from_iter((0..SHARD_COUNT).map(|shard_index| find_key("hot", shard_index)));
    for seed in 0..3 {
        let mut cluster = start_cluster(seed, SLOW_ROUND, SLOW_ROUND);
        let mut clients = Vec::from_iter((0..CLIENT_COUNT).map(|index| Client {
            request: commit::Request {
                client_id: index.to_string().into(),
                ..create_commit(1, &keys)
            },
            start_time: Duration::ZERO,
            token: 0,
            retry_time: Duration::ZERO,
        }));
        while cluster.now < max_latency * 2 {
            for client in &mut clients {
                if let Some(response) = cluster.take_response::<commit::Request>(client.token) {
                    response.unwrap();
                    client.request.request_id += 1;
                    (client.start_time, client.retry_time) = (cluster.now, cluster.now);
                }
                if cluster.now >= client.retry_time {
                    client.token = cluster.send_request(&client.request);
                    client.retry_time =
                        cluster.now + TIMEOUT + (cluster.now - client.start_time) / 5;
                }
                assert!(cluster.now - client.start_time < max_latency, "seed {seed}");
            }
            cluster.run_tick();
        }
    }
}

fn count_rounds<C: Call>(cluster: &mut Cluster, request: &C) -> u32 {
    let start_time = cluster.now;
    assert!(cluster.call(request).is_ok(), "{request:?} was refused");
    (cluster.now - start_time).div_duration_f64(ROUND).ceil() as u32
}

#[test]
fn puts_and_reads_overtake_a_backlog_of_transactions() {
    let mut cluster = start_cluster(0, ROUND, ROUND / 3);
    let key = find_key("hot", 0);
    for request_id in 1..=100 {
        cluster.send_request(&create_transaction(request_id));
    }
    cluster.run_for(ROUND);
    for request_id in 101..=105 {
        let keys = vec![key.as_str().into()];
        let deletion = commit::Request {
            conditions: Vec::new(),
            ..create_exclusive_commit(request_id, std::slice::from_ref(&key))
        };
        let round_counts = [
            count_rounds(&mut cluster, &deletion),
            count_rounds(&mut cluster, &read::Request { keys }),
        ];
        assert!(
            round_counts.iter().all(|&count| count <= 5),
            "{round_counts:?}"
        );
    }
    assert!(cluster.responses.len() < 50, "the backlog ended early");
}

/// Returns the ticks after which each of `loser_count` concurrent commits on one key has its conflict.
fn measure_conflict_ticks(loser_count: u64) -> Vec<usize> {
    let mut cluster = Cluster::start(0, &[]);
    let keys = [find_key("hot", 0)];
    cluster
        .call(&create_unconditional_commit(1, &keys))
        .unwrap();
    cluster.run_for(SLOW_ROUND);
    let requests =
        (2..2 + loser_count).map(|request_id| create_exclusive_commit(request_id, &keys));
    let mut tokens = Vec::from_iter(requests.map(|request| cluster.send_request(&request)));
    let mut tick_counts = Vec::new();
    for tick_count in 0..2000 {
        cluster.run_tick();
        tokens.retain(|&token| {
            let response = cluster.take_response::<commit::Request>(token);
            tick_counts.extend(response.is_some().then_some(tick_count));
            response
                .inspect(|response| assert_eq!(*response, Ok(CommitResponse::Conflict)))
                .is_none()
        });
    }
    assert!(tokens.is_empty());
    tick_counts
}

#[test]
fn losers_of_a_contended_key_are_answered_a_few_at_a_time_within_a_second() {
    let tick_counts = measure_conflict_ticks(7);
    assert!(tick_counts[6] < 30, "{tick_counts:?}");
    for (loser_count, max_burst_count) in [(200, 4), (2000, 10)] {
        let tick_counts = measure_conflict_ticks(loser_count);
        let bursts = tick_counts.chunk_by(PartialEq::eq).map(<[_]>::len);
        // Each gateway answers the first seven at once.
        let late_bursts = bursts.skip(4);
        assert!(
            late_bursts.max() <= Some(max_burst_count),
            "{tick_counts:?}"
        );
        assert!(tick_counts.last() < Some(&1000));
    }
}
