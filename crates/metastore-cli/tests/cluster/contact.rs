//! A gateway that its clients can reach, but the other nodes cannot.

use metastore_api::read;
use metastore_client::Gateways;
use pavane::RefusalKind;
use pavane::runtime::client::{Client, ClientError, Partition};

use crate::support::Cluster;

#[tokio::test]
async fn cut_off_gateway_refuses_waiting_and_new_requests_and_does_not_serve() {
    let cluster = Cluster::start("single");
    let gateways = Gateways::load(cluster.get_directory()).unwrap();
    let client = Client::connect(&gateways.config, gateways.get_address(0))
        .await
        .unwrap();
    let others = cluster.list_nodes("name", |node| node["name"] != "gateway-0");
    let request = read::Request {
        keys: vec!["key".into()],
    };
    for (drop_from, drop_to) in [(others.clone(), Vec::new()), (Vec::new(), others)] {
        client
            .set_partition(Partition { drop_from, drop_to })
            .await
            .unwrap();
        // A loaded machine may start the first request only after the gateway has noticed.
        for kinds in [
            &[RefusalKind::Unknown, RefusalKind::Unavailable][..],
            &[RefusalKind::Unavailable],
        ] {
            let Err(ClientError::Refused(refusal)) = client.call(&request).await else {
                panic!("the read was not refused");
            };
            assert!(
                kinds.contains(&refusal.kind)
                    && refusal.to_string().contains("cannot reach the cluster"),
                "{refusal}"
            );
        }
        assert!(!client.get_status().await.unwrap().is_serving);
        client.set_partition(Partition::default()).await.unwrap();
        cluster.run_pavane(&["status", "--wait"]);
        client.call(&request).await.unwrap();
    }
}
