//! No backlog or amount of data makes one step of a shard long enough to delay its heartbeats.

use crate::cluster::{Cluster, GATEWAYS, SEQUENCER, STORAGE_NODES};
use crate::{add_condition, create_put, find_key};
use metastore::{
    CommitResponse, acquire_lease, assign_leases, commit, get_holder_statistics, read, read_log,
    scan,
};
use pavane_simulation::Simulation;
use std::time::Duration;

const TRANSACTION_COUNT: u64 = 500;
/// A part with one small write has the weight 2, so a step ends 10 parts.
const STEP_LIMIT: (&str, u64) = ("step_weight_limit", 20);

fn count_parts(cluster: &mut Cluster) -> u64 {
    cluster.get_node(0).get_status().list_gauges()["prepared_transactions"]
}

fn list_keys(request_id: u64) -> [String; 2] {
    [0, 1].map(|shard_index| find_key(&format!("key{request_id}/"), shard_index))
}

/// Sends transactions on the shards 0 and 1, and returns their tokens.
fn send_transactions(cluster: &mut Cluster) -> Vec<u64> {
    let send_transaction = |request_id| {
        let keys = list_keys(request_id);
        let request = create_put(request_id, &[(&keys[0], "1"), (&keys[1], "1")]);
        Simulation::send_request(cluster, GATEWAYS[0], &request)
    };
    (1..=TRANSACTION_COUNT).map(send_transaction).collect()
}

/// Runs until shard 0 has at most `target_count` parts, and asserts that no tick ends more than 20.
fn drain_parts(cluster: &mut Cluster, target_count: u64) {
    let deadline = cluster.now + Duration::from_secs(5);
    while let count = count_parts(cluster)
        && count > target_count
    {
        assert!(cluster.now < deadline, "{count} parts remain");
        cluster.run_tick();
        let ended_count = count.saturating_sub(count_parts(cluster));
        assert!(ended_count <= 20, "one tick ended {ended_count} parts");
    }
}

fn assert_all_commit(cluster: &mut Cluster, tokens: Vec<u64>) {
    for token in tokens {
        let response = cluster.wait_for_response::<commit::Request>(token);
        assert!(
            matches!(response, Ok(CommitResponse::Committed { .. })),
            "the response is {response:?}"
        );
    }
}

fn assert_log_is_complete(cluster: &mut Cluster) {
    let request = read_log::Request {
        from: 1,
        limit: 10_000,
    };
    let entries = cluster.call(&request).unwrap().entries;
    assert_eq!(entries.len() as u64, TRANSACTION_COUNT);
    assert!(entries.iter().all(|entry| entry.writes.len() == 2));
}

#[test]
fn parts_beyond_the_limit_wait_until_an_outage_of_the_sequencer_ends() {
    let mut cluster = Cluster::start(0, &[("prepared_weight_limit", 100)]);
    cluster.isolated_nodes = vec![SEQUENCER];
    let tokens = send_transactions(&mut cluster);
    cluster.run_for(Duration::from_secs(3));
    assert_eq!(count_parts(&mut cluster), 50);
    cluster.isolated_nodes.clear();
    assert_all_commit(&mut cluster, tokens);
    assert_log_is_complete(&mut cluster);
}

#[test]
fn undecided_parts_are_aborted_in_bounded_steps_across_a_restart() {
    let mut cluster = Cluster::start(0, &[STEP_LIMIT]);
    cluster.isolated_nodes = vec![SEQUENCER];
    send_transactions(&mut cluster);
    cluster.run_for(Duration::from_millis(50));
    cluster.kill_node(GATEWAYS[0]);
    cluster.run_for(Duration::from_secs(1));
    assert_eq!(count_parts(&mut cluster), TRANSACTION_COUNT);
    cluster.isolated_nodes.clear();
    drain_parts(&mut cluster, TRANSACTION_COUNT / 2);
    cluster.restart_node(0);
    drain_parts(&mut cluster, 0);
}

#[test]
fn a_large_slice_is_applied_in_bounded_steps_across_a_restart() {
    let mut cluster = Cluster::start(0, &[STEP_LIMIT]);
    cluster.broken_links = vec![(SEQUENCER, 0)];
    let tokens = send_transactions(&mut cluster);
    assert_all_commit(&mut cluster, tokens);
    assert_eq!(count_parts(&mut cluster), TRANSACTION_COUNT);
    cluster.broken_links.clear();
    drain_parts(&mut cluster, TRANSACTION_COUNT * 9 / 10);
    cluster.restart_node(0);

    // These reads arrive before the shard has rebuilt its locks.
    let tokens = Vec::from_iter((1..=TRANSACTION_COUNT).map(|request_id| {
        let keys = vec![list_keys(request_id)[0].as_str().into()];
        cluster.send_request(&read::Request { keys })
    }));
    drain_parts(&mut cluster, 0);
    for token in tokens {
        let response = cluster.wait_for_response::<read::Request>(token).unwrap();
        assert_eq!(response.items[0].value, Some("1".into()));
    }
    assert_log_is_complete(&mut cluster);
}

#[test]
fn a_restarted_shard_starts_the_timers_of_its_leases_in_bounded_steps() {
    let mut cluster = Cluster::start(0, &[STEP_LIMIT]);
    for request_id in 1..=2000 {
        cluster.send_request(&acquire_lease::Request {
            client_id: "client".into(),
            request_id,
            name: format!("lease{request_id}").into(),
            holder: "holder".into(),
            ttl_ms: 1000,
        });
    }
    cluster.run_for(Duration::from_millis(100));
    let get_gauge =
        |cluster: &mut Cluster, name| cluster.get_node(0).get_status().list_gauges()[name];
    let lease_count = get_gauge(&mut cluster, "keys");
    assert!(lease_count > 400);
    cluster.restart_node(0);
    let mut timer_count = 0;
    for _ in 0..100 {
        let previous_count = timer_count;
        timer_count = get_gauge(&mut cluster, "granted_leases");
        assert!(timer_count <= previous_count + STEP_LIMIT.1);
        cluster.run_tick();
    }
    assert_eq!(timer_count, lease_count);
    cluster.run_for(Duration::from_millis(1100));
    assert_eq!(get_gauge(&mut cluster, "keys"), 0);
}

#[test]
fn large_values_and_pages_leave_a_shard_at_a_bounded_rate() {
    const VALUE_BYTES: usize = 100 << 10;
    const READER_COUNT: usize = 100;
    // Each interval of 50 ms allows ten replies.
    let mut cluster = Cluster::start(0, &[("reply_bytes_per_second", 200 * VALUE_BYTES as u64)]);
    let (large_key, small_key) = (find_key("large", 0), find_key("small", 0));
    let put = create_put(1, &[(&large_key, &"x".repeat(VALUE_BYTES))]);
    cluster.call(&put).unwrap();
    let create_read = |key: &str| read::Request {
        keys: vec![key.into()],
    };
    for reads_log in [false, true] {
        let tokens = [(); READER_COUNT].map(|()| match reads_log {
            false => cluster.send_request(&create_read(&large_key)),
            true => cluster.send_request(&read_log::Request { from: 1, limit: 1 }),
        });
        cluster.run_for(Duration::from_millis(100));
        cluster.call(&create_read(&small_key)).unwrap();
        let early_count = tokens
            .iter()
            .filter(|token| cluster.responses.contains_key(token))
            .count();
        assert!(
            early_count <= 40,
            "{early_count} readers were answered at once"
        );
        cluster.run_for(Duration::from_secs(2));
        assert!(tokens.iter().all(|token| cluster.responses[token].is_ok()));
    }
}

#[test]
fn a_page_of_the_log_has_the_entries_of_slices_that_were_not_yet_applied() {
    const ENTRY_COUNT: usize = 10;
    let mut cluster = Cluster::start(0, &[("step_weight_limit", 1)]);
    cluster.broken_links = vec![(SEQUENCER, 0)];
    for request_id in 0..ENTRY_COUNT as u64 {
        let put = create_put(request_id, &[(&find_key("key", 0), "1")]);
        cluster.call(&put).unwrap();
    }
    let token = cluster.send_request(&read_log::Request {
        from: 1,
        limit: 100,
    });
    cluster.run_for(Duration::from_millis(100));
    cluster.broken_links.clear();
    let page = cluster.wait_for_response::<read_log::Request>(token);
    assert_eq!(page.unwrap().entries.len(), ENTRY_COUNT);
}

#[test]
fn a_turn_takes_few_commits_with_many_keys() {
    const KEY_COUNT: u64 = 300;
    let mut cluster = Cluster::start(0, &[("step_weight_limit", KEY_COUNT)]);
    let tag = format!("{{{}}}", find_key("tag", 0));
    let tokens = Vec::from_iter((0..20).map(|request_id| {
        let keys = Vec::from_iter((0..KEY_COUNT).map(|index| format!("{tag}{request_id}/{index}")));
        let pairs = Vec::from_iter(keys.iter().map(|key| (key.as_str(), "1")));
        cluster.send_request(&create_put(request_id, &pairs))
    }));
    let mut key_count = 0;
    for _ in 0..100 {
        cluster.run_tick();
        let previous_count = key_count;
        key_count = cluster.get_node(0).get_status().list_gauges()["keys"];
        assert!(key_count <= previous_count + 2 * KEY_COUNT);
    }
    assert_all_commit(&mut cluster, tokens);
}

#[test]
fn a_shard_holds_a_bounded_number_of_bytes_for_the_commits_that_wait_for_a_lock() {
    // Otherwise they would wait at their gateway.
    let mut cluster = Cluster::start(0, &[("large_commit_bytes", 1 << 30)]);
    let tag = format!("{{{}}}", find_key("tag", 0));
    cluster.isolated_nodes = vec![SEQUENCER, GATEWAYS[1]];
    let put = create_put(0, &[(&find_key("key", 1), "1")]);
    cluster.send_request(&add_condition(put, tag.as_str().into(), None));
    let value = "x".repeat(1 << 20);
    for request_id in 1..=100 {
        cluster.run_for(Duration::from_millis(2));
        let pairs = [(tag.as_str(), ""), (&format!("{tag}{request_id}"), &value)];
        cluster.send_request(&create_put(request_id, &pairs));
    }
    cluster.send_request(&create_put(
        101,
        &[(&tag, ""), (&format!("{tag}small"), "")],
    ));
    cluster.run_for(Duration::from_millis(20));

    // Only the commits that the shard holds can take effect now.
    cluster.restart_node(GATEWAYS[0]);
    cluster.isolated_nodes.clear();
    cluster.run_for(Duration::from_secs(1));
    let item_bytes = cluster.get_node(0).get_status().list_gauges()["item_bytes"];
    assert!(
        (50..=64).contains(&(item_bytes >> 20)),
        "{item_bytes} bytes waited"
    );
    let keys = vec![format!("{tag}small").into()];
    assert!(
        cluster.call(&read::Request { keys }).unwrap().items[0]
            .value
            .is_some()
    );
}

#[test]
fn a_turn_takes_few_queries_whose_cuts_precede_many_writes() {
    let mut cluster = Cluster::start(0, &[]);
    let tag = format!("{{{}}}", find_key("tag", 0));
    let write_keys = |cluster: &mut Cluster, request_id: u64, key_count| {
        let keys = Vec::from_iter((0..key_count).map(|index| format!("{tag}{index}")));
        let value = request_id.to_string();
        let pairs = Vec::from_iter(keys.iter().map(|key| (key.as_str(), value.as_str())));
        cluster.call(&create_put(request_id, &pairs)).unwrap();
    };
    write_keys(&mut cluster, 1, 5);
    let read = read::Request {
        keys: vec![format!("{tag}4").into(), format!("{tag}5").into()],
    };
    let scan = scan::Request {
        prefix: tag.as_str().into(),
        after: None,
        limit: 3,
    };
    let expected = (cluster.call(&read), cluster.call(&scan));
    let tokens = [(); 20].map(|()| (cluster.send_request(&read), cluster.send_request(&scan)));
    let mut queries = Vec::new();
    for _ in 0..30 {
        cluster.run_tick();
        queries.extend(
            cluster.take_messages(|sender, receiver| GATEWAYS.contains(&sender) && receiver == 0),
        );
    }
    (2..6).for_each(|request_id| write_keys(&mut cluster, request_id, 10_000));

    cluster.deliver_messages(queries);
    cluster.run_tick();
    let answers = cluster.take_messages(|sender, _| sender == 0);
    assert!(
        answers.len() < 10,
        "one turn gave {} answers",
        answers.len()
    );
    cluster.deliver_messages(answers);
    for (read_token, scan_token) in tokens {
        assert_eq!(
            cluster.wait_for_response::<read::Request>(read_token),
            expected.0
        );
        assert_eq!(
            cluster.wait_for_response::<scan::Request>(scan_token),
            expected.1
        );
    }
}

#[test]
fn the_renewals_of_one_message_are_confirmed_in_several_steps() {
    let mut cluster = Cluster::start(0, &[STEP_LIMIT]);
    let assignment = assign_leases::Request {
        names: Vec::from_iter((0..1000).map(|number| number.to_string().into())),
        ttl_ms: 1000,
        handoff_interval_ms: None,
        generation: None,
    };
    cluster.call(&assignment).unwrap();
    for expected_loss_count in [0, 1000] {
        cluster.run_for(Duration::from_secs(2));
        let statistics = cluster.call(&get_holder_statistics::Request {}).unwrap();
        assert_eq!(
            (statistics.held_count, statistics.loss_count),
            (1000, expected_loss_count)
        );
        cluster.isolated_nodes = STORAGE_NODES.to_vec();
        cluster.run_for(Duration::from_secs(2));
        cluster.isolated_nodes.clear();
    }
}

#[test]
fn a_burst_of_large_puts_waits_at_the_gateways_and_is_not_shed() {
    let mut cluster = Cluster::start(0, &[]);
    cluster.machines[0].sync_latency = Duration::from_millis(50);
    let (key, value) = (find_key("key", 0), "x".repeat(1 << 20));
    let send_put = |request_id| {
        cluster.run_tick();
        cluster.send_request(&create_put(request_id, &[(&key, &value)]))
    };
    let tokens = Vec::from_iter((0..100).map(send_put));
    assert_all_commit(&mut cluster, tokens);
}

#[test]
fn a_turn_takes_few_wide_reads_whose_cuts_precede_some_thousand_writes() {
    const READ_COUNT: usize = 100;
    let mut cluster = Cluster::start(0, &[]);
    let tag = format!("{{{}}}", find_key("tag", 0));
    let keys = Vec::from_iter((0..8000).map(|index| format!("{tag}{index}")));
    let pairs = Vec::from_iter(keys.iter().map(|key| (key.as_str(), "value")));
    cluster.call(&create_put(1, &pairs[..5])).unwrap();
    let read = read::Request {
        keys: keys[..40].iter().map(|key| key.as_str().into()).collect(),
    };
    let expected = cluster.call(&read);
    let tokens = [(); READ_COUNT].map(|()| cluster.send_request(&read));
    let mut queries = Vec::new();
    for _ in 0..30 {
        cluster.run_tick();
        queries.extend(
            cluster.take_messages(|sender, receiver| GATEWAYS.contains(&sender) && receiver == 0),
        );
    }
    cluster.call(&create_put(2, &pairs)).unwrap();

    cluster.deliver_messages(queries);
    cluster.run_tick();
    let answers = cluster.take_messages(|sender, _| sender == 0);
    assert!(
        answers.len() < READ_COUNT / 2,
        "one turn gave {} answers",
        answers.len()
    );
    cluster.deliver_messages(answers);
    for token in tokens {
        assert_eq!(cluster.wait_for_response::<read::Request>(token), expected);
    }
}

/// An open bug: a shard notices a congested link only in its next interval. A link of 100 Mbit/s takes 4 MiB in a third of a second.
#[test]
#[should_panic(expected = "a small reply would wait behind")]
fn a_burst_of_large_reads_leaves_a_slow_link_to_small_replies() {
    let mut cluster = Cluster::start(0, &[]);
    let (key, value) = (find_key("key", 0), "x".repeat(500 << 10));
    cluster.call(&create_put(1, &[(&key, &value)])).unwrap();
    cluster.run_for(Duration::from_millis(100));
    cluster.isolated_nodes = vec![crate::cluster::GATEWAYS[1]];
    for _ in 0..40 {
        cluster.send_request(&metastore::read::Request {
            keys: vec![key.as_str().into()],
        });
    }
    let mut byte_count = 0;
    for _ in 0..40 {
        cluster.run_tick();
        let replies = cluster.take_messages(|sender, _| sender == 0);
        byte_count += replies
            .iter()
            .map(|reply| reply.payload.len())
            .sum::<usize>();
        cluster.deliver_messages(replies);
    }
    assert!(
        byte_count <= 4 << 20,
        "a small reply would wait behind {byte_count} bytes"
    );
}
