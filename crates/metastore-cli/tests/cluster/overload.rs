//! A gateway that is offered more than it admits.

use std::collections::BTreeSet;

use futures_util::future::join_all;
use metastore_api::{Write, commit, scan};
use metastore_client::Gateways;
use pavane::RefusalKind;
use pavane::runtime::client::{Client, ClientError};

use crate::support::{Cluster, load_topology};

const REQUEST_LIMIT: u64 = 100;
/// One shard may take eight ninths of the limit, rounded up.
const ADMITTED_COUNT: usize = 89;

fn create_put(request_id: u64) -> commit::Request {
    commit::Request {
        client_id: "client".into(),
        request_id,
        conditions: Vec::new(),
        writes: vec![Write {
            key: format!("key{request_id}").into(),
            value: Some("value".into()),
        }],
    }
}

#[tokio::test]
async fn five_times_the_request_limit_is_served_up_to_it_and_refused_without_effect() {
    let mut topology = load_topology("single");
    let parameters = topology
        .entry("parameters")
        .or_insert(toml::Table::new().into())
        .as_table_mut()
        .unwrap();
    parameters.insert("request_limit".into(), (REQUEST_LIMIT as i64).into());
    let cluster = Cluster::start_topology(topology);
    let gateways = Gateways::load(cluster.get_directory()).unwrap();
    let connection = Client::connect(&gateways.config, gateways.get_address(0));
    let client = connection.await.unwrap();
    let sequencers = cluster.list_nodes("name", |node| node["kind"] == "sequencer");

    let mut committed_keys = BTreeSet::new();
    for round in 0..2 {
        // No commit ends while the sequencer is paused, so the whole burst is concurrent.
        cluster.apply_action("pause", &sequencers);
        let request_ids = 5 * REQUEST_LIMIT * round + 1..=5 * REQUEST_LIMIT * (round + 1);
        let requests: Vec<_> = request_ids.map(create_put).collect();
        let mut admitted: Vec<_> = requests.iter().map(|put| client.call(put)).collect();
        for result in join_all(admitted.split_off(ADMITTED_COUNT)).await {
            assert!(
                matches!(&result, Err(ClientError::Refused(refusal)) if refusal.kind == RefusalKind::Overloaded),
                "{result:?}"
            );
        }
        cluster.apply_action("resume", &sequencers);
        for (request, result) in requests.iter().zip(join_all(admitted).await) {
            result.unwrap();
            committed_keys.insert(request.writes[0].key.clone());
        }
    }
    let request = scan::Request {
        prefix: "".into(),
        after: None,
        limit: 10_000,
    };
    let items = cluster.create_client().call(&request).await.unwrap().items;
    assert!(items.iter().map(|item| &item.key).eq(&committed_keys));
}
