//! How a node with a new address becomes known.

use std::net::TcpListener;

use crate::fixture::*;

pub async fn idle_node_repeats_a_lost_announcement_of_its_address() {
    let mut cluster = Cluster::start("", &[]).await;
    let stale_manifest = cluster.manifest.clone();
    let index = cluster.manifest.find_node(BACK).unwrap();
    cluster.manifest.move_node(index, None).unwrap();
    cluster.directory.save_manifest(&cluster.manifest).unwrap();
    let listener = TcpListener::bind(cluster.get_address(FRONT)).unwrap();
    listener.set_nonblocking(true).unwrap();
    cluster.start_node(BACK).await;
    // Each connection is lost, for longer than a node pings a silent peer after a packet.
    let back = cluster.connect_client(BACK).await;
    wait_until(async || {
        drop(listener.accept());
        back.get_status().await.unwrap().uptime_seconds > 6.5
    })
    .await;
    drop(listener);

    cluster.directory.save_manifest(&stale_manifest).unwrap();
    cluster.start_node(FRONT).await;
    let get_hash = async |name| {
        let client = cluster.connect_client(name).await;
        client.get_status().await.unwrap().placement_hash
    };
    wait_until(async || get_hash(FRONT).await == get_hash(BACK).await).await;
}
