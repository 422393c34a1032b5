//! A response's watermark covers what it reveals, while a gateway hears from two epochs.

use crate::cluster::{Cluster, GATEWAYS, SEQUENCER};
use crate::{create_put, find_key};
use metastore::{read, read_log, scan};
use pavane::RecoveryId;
use pavane_simulation::Simulation;
use std::time::Duration;

const GATEWAY: usize = GATEWAYS[0];

fn recover_sequencer(cluster: &mut Cluster, number: u64) -> RecoveryId {
    let epoch = RecoveryId::hash_parts(&number);
    cluster.machines[SEQUENCER].recovery.id = epoch;
    cluster.restart_node(SEQUENCER);
    cluster.run_for(Duration::from_millis(50));
    epoch
}

#[test]
fn answers_of_a_shard_in_the_previous_epoch_do_not_change_the_watermarks_of_others() {
    let mut cluster = Cluster::start(0, &[]);
    let old_epoch = recover_sequencer(&mut cluster, 1);
    // Shard 1 makes its claim, and never gets the grant.
    cluster.broken_links = vec![(0, SEQUENCER)];
    let new_epoch = recover_sequencer(&mut cluster, 2);
    cluster.broken_links = vec![(SEQUENCER, 1)];
    cluster.run_for(Duration::from_secs(3));

    let keys = [0, 1, 2].map(|shard_index| find_key("key", shard_index));
    let create_read = |indices: &[usize]| read::Request {
        keys: Vec::from_iter(indices.iter().map(|&index| keys[index].as_str().into())),
    };
    let scan = scan::Request {
        prefix: "".into(),
        after: None,
        limit: 10,
    };
    let (mut old_tokens, mut new_tokens) = (Vec::new(), Vec::new());
    for request_id in (0..200).step_by(2) {
        let transaction = create_put(request_id, &[(&keys[0], "1"), (&keys[2], "1")]);
        let put = create_put(request_id + 1, &[(&find_key("put", 0), "1")]);
        let simulation: &mut Simulation = &mut cluster;
        old_tokens.push(simulation.send_request(GATEWAY, &create_read(&[1])));
        new_tokens.extend([
            simulation.send_request(GATEWAY, &transaction),
            simulation.send_request(GATEWAY, &put),
            simulation.send_request(GATEWAY, &create_read(&[0])),
            simulation.send_request(GATEWAY, &create_read(&[0, 2])),
            simulation.send_request(GATEWAY, &scan),
            simulation.send_request(GATEWAY, &read_log::Request { from: 1, limit: 10 }),
        ]);
        cluster.run_tick();
    }
    cluster.run_for(Duration::from_secs(1));
    for (tokens, epoch) in [(old_tokens, old_epoch), (new_tokens, new_epoch)] {
        for (index, token) in tokens.into_iter().enumerate() {
            assert!(cluster.responses[&token].is_ok(), "request {index}");
            assert!(cluster.watermarks[&token].epoch == epoch, "request {index}");
        }
    }
}

fn assert_first_response_has_watermark<C: pavane::Call>(request: &C) {
    let mut cluster = Cluster::start(0, &[]);
    let epoch = recover_sequencer(&mut cluster, 1);
    cluster.restart_node(GATEWAY);
    let simulation: &mut Simulation = &mut cluster;
    let token = simulation.send_request(GATEWAY, request);
    cluster.run_for(Duration::from_secs(1));
    assert!(cluster.responses[&token].is_ok());
    let watermark = cluster.watermarks.get(&token).copied().unwrap_or_default();
    assert!(watermark.epoch == epoch, "watermark is {watermark}");
}

#[test]
fn requests_for_shards_and_generations_have_watermarks() {
    assert_first_response_has_watermark(&metastore::list_shards::Request {});
    assert_first_response_has_watermark(&metastore::move_shard::Request {
        shard: 0,
        group: 0,
        epoch: None,
    });
    assert_first_response_has_watermark(&metastore::get_assignment_generation::Request {});
    assert_first_response_has_watermark(&metastore::release_assigned_leases::Request {
        generation: None,
    });
}
