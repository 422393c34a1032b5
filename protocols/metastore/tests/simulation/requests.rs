//! Retries, paging, retention and limits.

use crate::cluster::{Cluster, GATEWAYS, SEQUENCER, SHARD_COUNT};
use crate::{add_condition, create_put, find_key};
use metastore::limits::{MAX_RESPONSE_BYTES, MAX_VALUE_BYTES};
use metastore::{CommitResponse, Key, commit, read, read_log, scan};
use pavane::RefusalKind;
use std::time::Duration;

fn create_wide_put(request_id: u64, key_count: usize) -> commit::Request {
    let keys: Vec<_> = (0..key_count)
        .map(|index| format!("key{index:04}"))
        .collect();
    create_put(
        request_id,
        &keys
            .iter()
            .map(|key| (key.as_str(), "value"))
            .collect::<Vec<_>>(),
    )
}

fn scan_all_keys(cluster: &mut Cluster, prefix: &str, limit: u32) -> Vec<Key> {
    let mut keys = Vec::new();
    loop {
        let page = cluster
            .call(&scan::Request {
                prefix: prefix.into(),
                after: keys.last().cloned(),
                limit,
            })
            .unwrap();
        assert!(page.items.len() <= limit as usize);
        keys.extend(page.items.into_iter().map(|item| item.key));
        if !page.has_more {
            return keys;
        }
    }
}

#[test]
fn retries_repeat_their_outcome_after_every_node_restarts() {
    let mut cluster = Cluster::start(0, &[]);
    let requests = [
        add_condition(create_put(1, &[("a", "1")]), "a".into(), None),
        add_condition(create_wide_put(2, 20), "key0007".into(), None),
        add_condition(create_wide_put(3, 20), "a".into(), None),
    ];
    let responses = requests
        .each_ref()
        .map(|request| cluster.call(request).unwrap());
    use CommitResponse::{Committed, Conflict};
    assert!(matches!(
        responses,
        [
            Committed { position: 1, .. },
            Committed { position: 2, .. },
            Conflict
        ]
    ));

    let mut deletion = create_put(4, &[("a", "")]);
    deletion.writes[0].value = None;
    cluster.call(&deletion).unwrap();
    (0..=SEQUENCER + 2).for_each(|node_index| cluster.restart_node(node_index));
    assert_eq!(
        requests
            .each_ref()
            .map(|request| cluster.call(request).unwrap()),
        responses
    );
}

#[test]
fn a_request_below_the_window_is_refused() {
    let mut cluster = Cluster::start(0, &[("outcome_window", 4)]);
    let responses: Vec<_> = (1..=20)
        .map(|request_id| cluster.call(&create_put(request_id, &[("a", "1")])))
        .collect();
    assert_eq!(
        cluster
            .call(&create_put(1, &[("a", "1")]))
            .unwrap_err()
            .kind,
        RefusalKind::Expired
    );
    assert_eq!(cluster.call(&create_put(17, &[("a", "1")])), responses[16]);
}

#[test]
fn forgotten_clients_stay_refused_after_every_node_restarts() {
    const START_TIME_US: u64 = 1_800_000_000_000_000;
    let parameters = [
        ("outcome_window", 4),
        ("idle_client_limit", 8),
        ("checkpoint_bytes", 4096),
    ];
    let mut cluster = Cluster::start(0, &parameters);
    let create_request = |number: u64| commit::Request {
        client_id: number.to_string().into(),
        ..create_put(START_TIME_US + number, &[("a", "1")])
    };
    let responses: Vec<_> = (0..100)
        .map(|number| cluster.call(&create_request(number)).unwrap())
        .collect();

    (0..=SEQUENCER + 2).for_each(|node_index| cluster.restart_node(node_index));
    for number in 0..80 {
        let refusal = cluster.call(&create_request(number)).unwrap_err();
        assert_eq!(refusal.kind, RefusalKind::Expired, "client {number}");
    }
    assert_eq!(cluster.call(&create_request(90)).unwrap(), responses[90]);
    assert!(matches!(
        cluster.call(&create_request(100)),
        Ok(CommitResponse::Committed { position: 101, .. })
    ));
}

#[test]
fn pipelined_requests_of_one_client_all_commit() {
    let mut cluster = Cluster::start(0, &[]);
    let tokens: Vec<_> = (1..=3000)
        .map(|request_id| cluster.send_request(&create_put(request_id, &[("a", "1")])))
        .collect();
    cluster.run_for(Duration::from_millis(50));
    let get_position = |token| match cluster.take_response::<commit::Request>(token) {
        Some(Ok(CommitResponse::Committed { position, .. })) => position,
        other => panic!("expected a position, got {other:?}"),
    };
    let mut positions: Vec<_> = tokens.into_iter().map(get_position).collect();
    positions.sort();
    assert!(positions.into_iter().eq(1..=3000));
}

#[test]
fn scans_page_through_spread_and_tagged_keys() {
    let mut cluster = Cluster::start(0, &[]);
    let mut request = create_wide_put(1, 1000);
    let spread: Vec<Key> = request
        .writes
        .iter()
        .map(|write| write.key.clone())
        .collect();
    cluster.call(&request).unwrap();
    request.request_id = 2;
    request
        .writes
        .iter_mut()
        .for_each(|write| write.key = format!("{{tag}}{}", write.key).into());
    let tagged: Vec<Key> = request
        .writes
        .iter()
        .map(|write| write.key.clone())
        .collect();
    cluster.call(&request).unwrap();

    assert_eq!(scan_all_keys(&mut cluster, "key", 7), spread);
    assert_eq!(scan_all_keys(&mut cluster, "key01", 1000), spread[100..200]);
    assert_eq!(scan_all_keys(&mut cluster, "{tag}", 300), tagged);
    assert_eq!(
        scan_all_keys(&mut cluster, "", 900),
        [spread, tagged].concat()
    );
    assert_eq!(scan_all_keys(&mut cluster, "absent", 10), []);
}

#[test]
fn a_slow_log_reader_gets_an_error_and_the_stated_size_is_retained() {
    let mut cluster = Cluster::start(0, &[("retained_bytes", 10_000)]);
    let value = "v".repeat(97);
    for request_id in 1..=300 {
        cluster
            .call(&create_put(
                request_id,
                &[(&format!("{request_id:03}"), &value)],
            ))
            .unwrap();
    }
    assert_eq!(
        cluster
            .call(&read_log::Request { from: 1, limit: 10 })
            .unwrap_err()
            .kind,
        RefusalKind::Expired
    );

    let from = cluster
        .call(&read_log::Request {
            from: 301,
            limit: 0,
        })
        .unwrap()
        .first_position;
    assert!((180..=201).contains(&from), "first_position is {from}");
    let entries = cluster
        .call(&read_log::Request { from, limit: 1000 })
        .unwrap()
        .entries;
    assert!(entries.iter().map(|entry| entry.request_id).eq(from..=300));
}

#[test]
fn large_values_end_pages_early_and_bound_reads() {
    let mut cluster = Cluster::start(0, &[]);
    let (value, key_count) = (
        "v".repeat(MAX_VALUE_BYTES),
        MAX_RESPONSE_BYTES / MAX_VALUE_BYTES + SHARD_COUNT,
    );
    let keys: Vec<Key> = (0..key_count)
        .map(|index| format!("key{index:02}").into())
        .collect();
    for (key, request_id) in keys.iter().zip(1..) {
        cluster
            .call(&create_put(request_id, &[(&key.to_string(), &value)]))
            .unwrap();
    }
    assert_eq!(
        cluster
            .call(&read::Request { keys: keys.clone() })
            .unwrap_err()
            .kind,
        RefusalKind::Invalid
    );
    assert_eq!(scan_all_keys(&mut cluster, "key", 100), keys);

    let entries = cluster
        .call(&read_log::Request {
            from: 1,
            limit: 100,
        })
        .unwrap()
        .entries;
    assert!((1..key_count).contains(&entries.len()));
    assert!(
        entries
            .iter()
            .map(|entry| &entry.writes[0].key)
            .eq(&keys[..entries.len()])
    );
}

#[test]
fn without_the_sequencer_commits_are_unknown_and_settled_keys_are_readable() {
    let mut cluster = Cluster::start(0, &[]);
    cluster.call(&create_put(1, &[("a", "1")])).unwrap();
    cluster.run_for(Duration::from_millis(10));
    cluster.kill_node(SEQUENCER);
    let request = create_put(2, &[("b", "2")]);
    assert_eq!(
        cluster.call(&request).unwrap_err().kind,
        RefusalKind::Unknown
    );

    let read_key = |cluster: &mut Cluster, key: &str| {
        cluster.call(&read::Request {
            keys: vec![key.into()],
        })
    };
    assert_eq!(
        read_key(&mut cluster, "a").unwrap().items[0].value,
        Some("1".into())
    );
    assert_eq!(
        read_key(&mut cluster, "b").unwrap_err().kind,
        RefusalKind::Unavailable
    );

    cluster.restart_node(SEQUENCER);
    assert!(matches!(
        cluster.call(&request),
        Ok(CommitResponse::Committed { position: 2, .. })
    ));
}

#[test]
fn scans_past_the_page_limit_are_refused_until_earlier_ones_end() {
    let mut cluster = Cluster::start(0, &[("page_limit", 4)]);
    cluster.isolated_nodes = vec![GATEWAYS[1]];
    let request = scan::Request {
        prefix: "".into(),
        after: None,
        limit: 1,
    };
    // The scans of the first round end in a failure, and those of the others with a result.
    for is_sequencer_down in [true, false, false] {
        if is_sequencer_down {
            cluster.kill_node(SEQUENCER);
        }
        let tokens = [(); 6].map(|()| cluster.send_request(&request));
        cluster.run_for(Duration::from_secs(if is_sequencer_down { 10 } else { 1 }));
        let refusals = tokens.map(|token| {
            let response = cluster.take_response::<scan::Request>(token).unwrap();
            response.err().map(|refusal| refusal.kind)
        });
        let admitted = is_sequencer_down.then_some(RefusalKind::Unavailable);
        assert_eq!(refusals[..4], [admitted; 4]);
        assert_eq!(refusals[4..], [Some(RefusalKind::Overloaded); 2]);
        cluster.restart_node(SEQUENCER);
    }
}

#[test]
fn overlapping_retries_of_a_transaction_do_not_abort_each_other() {
    for seed in 0..20 {
        let mut cluster = Cluster::start(seed, &[]);
        let request = create_wide_put(1, 20);
        let mut tokens = Vec::new();
        for _ in 0..20 {
            tokens.push(cluster.send_request(&request));
            cluster.run_tick();
        }
        cluster.run_for(Duration::from_secs(2));
        for token in tokens {
            let response = cluster.take_response::<commit::Request>(token);
            assert!(
                matches!(
                    response,
                    Some(Ok(CommitResponse::Committed { position: 1, .. }))
                ),
                "seed {seed}: {response:?}"
            );
        }
    }
}

#[test]
fn requests_for_a_stopped_shard_leave_capacity_for_the_others() {
    let mut cluster = Cluster::start(0, &[("request_limit", 36)]);
    let [stopped_key, served_key] = [0, 1].map(|index| find_key("key", index));
    let create_read = |key: &str| read::Request {
        keys: vec![key.into()],
    };
    cluster.kill_node(0);
    for request_id in 1..=200 {
        cluster.send_request(&create_put(request_id, &[(&stopped_key, "value")]));
        cluster.send_request(&create_read(&stopped_key));
    }
    // Repeating them shows that finished requests return their share.
    for request_id in 201..=250 {
        let put = create_put(request_id, &[(&served_key, "value")]);
        assert!(cluster.call(&put).is_ok());
        assert!(cluster.call(&create_read(&served_key)).is_ok());
    }
    let refusal = cluster.call(&create_read(&stopped_key)).unwrap_err();
    assert_eq!(refusal.kind, RefusalKind::Overloaded);
    assert!(refusal.message.contains("32 requests wait"), "{refusal}");

    cluster.restart_node(0);
    cluster.run_for(Duration::from_secs(5));
    assert!(cluster.call(&create_read(&stopped_key)).is_ok());
}

/// Runs until `tokens` are answered. Returns the responses, and the bytes that the shards sent in each tick.
fn measure_replies<C: pavane::Call>(
    cluster: &mut Cluster,
    tokens: &[u64],
) -> (Vec<Result<C::Response, pavane::Refusal>>, Vec<usize>) {
    let (mut responses, mut byte_counts) = (Vec::new(), Vec::new());
    while responses.len() < tokens.len() {
        assert!(byte_counts.len() < 10_000, "`{}` has no response", C::NAME);
        let first_number = cluster.allocate_number();
        cluster.run_tick();
        let sent = cluster.messages.iter().filter(|(key, message)| {
            key.1 > first_number && message.header.sender.get_node_index() < Some(SHARD_COUNT)
        });
        byte_counts.push(sent.map(|(_, message)| message.payload.len()).sum());
        let unanswered = tokens[responses.len()..].iter();
        responses.extend(unanswered.map_while(|&token| cluster.take_response::<C>(token)));
    }
    (responses, byte_counts)
}

fn create_scan(limit: u32) -> scan::Request {
    scan::Request {
        prefix: "".into(),
        after: None,
        limit,
    }
}

#[test]
fn concurrent_long_scans_are_spread_over_time_and_delay_no_short_one() {
    let mut cluster = Cluster::start(0, &[]);
    cluster.isolated_nodes = vec![GATEWAYS[1]];
    cluster.call(&create_wide_put(1, 9000)).unwrap();
    let tokens = [(); 100].map(|()| cluster.send_request(&create_scan(65_536)));
    let (short_token, start_time) = (cluster.send_request(&create_scan(100)), cluster.now);
    let response = cluster.wait_for_response::<scan::Request>(short_token);
    assert_eq!(response.unwrap().items.len(), 100);
    assert!(cluster.now - start_time < Duration::from_millis(20));
    let (responses, byte_counts) = measure_replies::<scan::Request>(&mut cluster, &tokens);
    for response in responses {
        let page = response.unwrap();
        assert_eq!((page.items.len(), page.has_more), (2048, true));
        assert_eq!(page.items[2047].key, "key2047".into());
    }
    assert!(byte_counts.iter().max().unwrap() * 20 < byte_counts.iter().sum());

    // Beside other requests, those that would wait for seconds are refused.
    let tokens = [(); 300].map(|()| cluster.send_request(&create_scan(65_536)));
    for _ in 0..300 {
        for _ in 0..16 {
            cluster.send_request(&read::Request {
                keys: vec!["key0000".into()],
            });
        }
        cluster.run_tick();
    }
    let responses = tokens.map(|token| cluster.take_response::<scan::Request>(token));
    let kinds = Vec::from_iter(
        responses
            .into_iter()
            .filter_map(|response| Some(response?.err()?.kind)),
    );
    assert!((100..200).contains(&kinds.len()), "{}", kinds.len());
    assert!(kinds.iter().all(|&kind| kind == RefusalKind::Overloaded));
}

#[test]
fn shards_send_little_more_than_the_response() {
    let mut cluster = Cluster::start(0, &[]);
    cluster.call(&create_wide_put(1, 1000)).unwrap();
    let token = cluster.send_request(&create_scan(100));
    let (responses, byte_counts) = measure_replies::<scan::Request>(&mut cluster, &[token]);
    let response_bytes = pavane::encode(responses[0].as_ref().unwrap()).len();
    assert!(byte_counts.iter().sum::<usize>() < 2 * response_bytes);

    let value = "v".repeat(MAX_VALUE_BYTES);
    let keys = Vec::from_iter((0..SHARD_COUNT).map(|index| crate::find_key("a", index)));
    for (key, request_id) in keys.iter().zip(2..) {
        cluster
            .call(&create_put(request_id, &[(key, &value)]))
            .unwrap();
    }
    let token = cluster.send_request(&create_scan(100));
    let (responses, byte_counts) = measure_replies::<scan::Request>(&mut cluster, &[token]);
    assert_eq!(responses[0].as_ref().unwrap().items.len(), 1);
    assert!(byte_counts.iter().sum::<usize>() < 2 * MAX_VALUE_BYTES);

    let keys = Vec::from_iter(
        keys.iter()
            .cycle()
            .take(20)
            .map(|key| Key::from(key.as_str())),
    );
    let items = cluster
        .call(&read::Request {
            keys: keys[..5].to_vec(),
        })
        .unwrap()
        .items;
    assert!(
        items
            .iter()
            .map(|item| item.value.as_ref().unwrap().len())
            .eq([MAX_VALUE_BYTES; 5])
    );
    let token = cluster.send_request(&read::Request { keys });
    let (responses, byte_counts) = measure_replies::<read::Request>(&mut cluster, &[token]);
    assert_eq!(
        responses[0].as_ref().unwrap_err().kind,
        RefusalKind::Invalid
    );
    assert!(byte_counts.iter().sum::<usize>() < 1000);
}

#[test]
fn a_cluster_cannot_skip_the_comparison_of_histories() {
    use pavane_core::{ParameterValue, Parameters};
    for name in [
        "trusts_disks",
        "Source.trusts_disks",
        "Sequencer.trusts_disks",
    ] {
        let parameters = Parameters([(name.into(), ParameterValue::Boolean(true))].into());
        let system = metastore::describe_system();
        assert_eq!(system.validate_parameters(&parameters), Ok(()));
        let error = system.validate_cluster_parameters(&parameters).unwrap_err();
        assert!(error.contains("is only for scenarios"), "{error}");
    }
}

#[test]
fn the_most_keys_of_the_greatest_length_are_read() {
    let mut cluster = Cluster::start(0, &[]);
    let keys = Vec::from_iter((0..10_000).map(|number| format!("{number:1024}").into()));
    let response = cluster.call(&read::Request { keys }).unwrap();
    assert_eq!(response.items.len(), 10_000);
}

#[test]
fn a_second_pass_runs_with_a_timeout_limit_of_1() {
    let mut cluster = Cluster::start(0, &[("timeout_limit", 1)]);
    let value = "x".repeat(500_000);
    cluster.call(&create_put(1, &[("key", &value)])).unwrap();
    let request = metastore::read::Request {
        keys: vec!["key".into(), "other".into()],
    };
    assert_eq!(
        cluster.call(&request).unwrap().items[0].value,
        Some(value.into())
    );
}
