//! Clients learn the gateways from any one of them.

use metastore_client::{Gateways, StoreClient};
use pavane::runtime::client::{Client, Partition};

use crate::support::*;

/// Reads through `client` until it knows the current address of the gateway `name`.
async fn wait_for_discovery(cluster: &Cluster, client: &StoreClient, name: &str) {
    let address = cluster.run_pavane(&["address", name]).trim().to_owned();
    let discovery = async {
        while !client.list_gateways().contains(&address) {
            client.read_keys(vec!["key".into()]).await.unwrap();
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, discovery).await.unwrap();
}

#[tokio::test]
async fn client_of_one_gateway_follows_added_and_moved_ones() {
    let cluster = Cluster::start("single");
    let mut gateways = Gateways::load(cluster.get_directory()).unwrap();
    gateways.addresses.truncate(1);
    let client = StoreClient::new(gateways.clone()).with_timeout(TIMEOUT);
    let fixed_client = StoreClient::new(gateways.clone())
        .with_timeout(TIMEOUT)
        .with_discovery(false);
    fixed_client.read_keys(vec!["key".into()]).await.unwrap();
    wait_for_discovery(&cluster, &client, "gateway-1").await;

    let mut topology = load_topology("single");
    topology["group"][2]["count"] = 3.into();
    cluster.apply_topology(topology);
    cluster.run_pavane(&["kill", "gateway-0"]);
    wait_for_discovery(&cluster, &client, "gateway-2").await;

    cluster.run_pavane(&["move", "gateway-1"]);
    wait_for_discovery(&cluster, &client, "gateway-1").await;
    cluster.run_pavane(&["kill", "gateway-2"]);
    client.read_keys(vec!["key".into()]).await.unwrap();
    assert_eq!(client.list_gateways(), cluster.list_gateways());
    assert_eq!(fixed_client.list_gateways(), gateways.addresses);
}

#[tokio::test]
async fn command_leaves_its_only_endpoint_when_that_is_cut_off() {
    let cluster = Cluster::start("single");
    let Gateways { addresses, config } = Gateways::load(cluster.get_directory()).unwrap();
    let others = cluster.list_nodes("name", |node| node["name"] != "gateway-0");
    let partition = Partition {
        drop_to: others.clone(),
        drop_from: others,
    };
    let gateway = Client::connect(&config, &addresses[0]).await.unwrap();
    gateway.set_partition(partition).await.unwrap();
    let arguments = [
        "put",
        "key",
        "value",
        "--timeout",
        "120",
        "--endpoints",
        &addresses[0],
    ];
    expect_success(
        cluster
            .create_metastore_command(&arguments)
            .output()
            .unwrap(),
    );
}
