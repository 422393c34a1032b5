//! Tunnels around a broken link.

use pavane_runtime::client::{Client, Partition};
use rustix::process::Signal;

use crate::fixture::*;
use crate::protocol::{count_posts, post};

const SETTINGS: &str = "[runtime]\nallow_fault_injection = true";

async fn set_partition(client: &Client, drop_to: &[&str], drop_from: &[&str]) {
    let [drop_to, drop_from] =
        [drop_to, drop_from].map(|names| names.iter().map(|&name| name.to_owned()).collect());
    let partition = Partition { drop_to, drop_from };
    client.set_partition(partition).await.unwrap();
}

async fn find_relay(client: &Client, peer: &str) -> Option<String> {
    let links = client.get_status().await.unwrap().broken_links;
    links.into_iter().find(|link| link.peer == peer)?.relay
}

/// Repeats a request that needs a message in each direction between `front` and `back`, until it succeeds.
async fn wait_for_round_trip(front: &Client) {
    let mut calls = Vec::new();
    wait_until(async || {
        calls.push(tokio::spawn(front.call(&create_put("a", "b"))));
        calls.iter().any(|call| call.is_finished())
    })
    .await;
    let call = calls.into_iter().find(|call| call.is_finished());
    call.unwrap().await.unwrap().unwrap();
}

async fn get_post_count(back: &Client) -> u64 {
    back.call(&count_posts::Request {}).await.unwrap()
}

pub async fn third_node_relays_around_a_link_that_is_broken_in_any_direction() {
    let host_names = "[[machine]]\nname = 'a'\nhost = 'localhost'\n[[machine]]\nname = 'b'\nhost = 'localhost'\n[[machine]]\nname = 'localhost'";
    for (prefix, drop_to, drop_from) in [
        ("", &[BACK][..], &[][..]),
        (host_names, &[], &[BACK]),
        ("tls = true", &[BACK], &[BACK]),
    ] {
        let topology = format!("{prefix}\n{SETTINGS}\nuse_unix_sockets = false");
        let cluster = Cluster::start(&topology, &[FRONT, BACK, REPLICAS[0]]).await;
        let front = cluster.connect_client(FRONT).await;
        set_partition(&front, drop_to, drop_from).await;
        wait_for_round_trip(&front).await;
        assert_eq!(find_relay(&front, BACK).await.unwrap(), REPLICAS[0]);
    }
}

pub async fn return_to_the_repaired_link_neither_loses_nor_repeats_a_message() {
    let cluster = Cluster::start(SETTINGS, &[FRONT, BACK, REPLICAS[0]]).await;
    let front = cluster.connect_client(FRONT).await;
    let back = cluster.connect_client(BACK).await;
    set_partition(&front, &[BACK], &[BACK]).await;
    wait_for_round_trip(&front).await;

    // The tunnel still holds messages when it ends.
    cluster.pause_node(REPLICAS[0]);
    set_partition(&front, &[], &[]).await;
    let mut sent_count = 0;
    wait_until(async || {
        front.call(&post::Request { length: 1000 }).await.unwrap();
        sent_count += 1;
        front.get_status().await.unwrap().broken_links.is_empty()
    })
    .await;
    wait_for_round_trip(&front).await;
    assert!(get_post_count(&back).await < sent_count);
    cluster.send_signal(REPLICAS[0], Signal::CONT);
    wait_until(async || back.get_status().await.unwrap().broken_links.is_empty()).await;
    wait_until(async || get_post_count(&back).await >= sent_count).await;
    assert_eq!(get_post_count(&back).await, sent_count);
}

pub async fn another_node_replaces_a_killed_or_paused_relay() {
    let names = [FRONT, BACK, REPLICAS[0], REPLICAS[1], REPLICAS[2]];
    let mut cluster = Cluster::start(SETTINGS, &names).await;
    let front = cluster.connect_client(FRONT).await;
    set_partition(&front, &[BACK], &[BACK]).await;
    wait_for_round_trip(&front).await;
    let relay = find_relay(&front, BACK).await.unwrap();
    cluster.kill_node(&relay).await;
    wait_for_round_trip(&front).await;
    cluster.pause_node(&find_relay(&front, BACK).await.unwrap());
    wait_for_round_trip(&front).await;
}

pub async fn relay_does_not_buffer_for_a_paused_destination() {
    // `back` may resume during a sync of the puts of `wait_for_round_trip`, and then sheds the posts beyond
    // `backlog_bytes`. This value exceeds all posts, so only the transport can lose one.
    let topology = format!(
        "{SETTINGS}\n[parameters]\nNode.backlog_bytes = {}",
        256 << 20
    );
    let cluster = Cluster::start(&topology, &[FRONT, BACK, REPLICAS[0]]).await;
    let front = cluster.connect_client(FRONT).await;
    let back = cluster.connect_client(BACK).await;
    set_partition(&front, &[BACK], &[BACK]).await;
    wait_for_round_trip(&front).await;
    let read_peak_kibibytes = || {
        let pid = cluster.get_pid(REPLICAS[0]).as_raw_nonzero();
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
        let mut fields = status.split_once("VmHWM:").unwrap().1.split_whitespace();
        fields.next().unwrap().parse::<u64>().unwrap()
    };
    let initial_kibibytes = read_peak_kibibytes();

    // The sender drops a message once it has queued 64 MiB.
    cluster.pause_node(BACK);
    let mut sent_count = 0;
    let metric = "pavane_messages_dropped_total";
    while cluster.read_metric(FRONT, metric).await == 0.0 {
        let request = post::Request { length: 4 << 20 };
        front.call(&request).await.unwrap();
        sent_count += 1;
        assert!(sent_count < 32, "the relay reads without a limit");
    }
    cluster.send_signal(BACK, Signal::CONT);
    wait_until(async || get_post_count(&back).await == sent_count - 1).await;
    assert!(read_peak_kibibytes() < initial_kibibytes + (32 << 10));
}

pub async fn idle_replicas_report_their_broken_link_and_only_the_link() {
    let cluster = Cluster::start(SETTINGS, &REPLICAS).await;
    let first = cluster.connect_client(REPLICAS[0]).await;
    let second = cluster.connect_client(REPLICAS[1]).await;
    set_partition(&first, &[REPLICAS[1]], &[]).await;
    for (client, peer) in [(&first, REPLICAS[1]), (&second, REPLICAS[0])] {
        wait_until(async || {
            let links = client.get_status().await.unwrap().broken_links;
            matches!(&links[..], [link] if link.peer == peer && link.relay.as_deref() == Some(REPLICAS[2]))
        })
        .await;
    }
}

pub async fn moved_replica_is_reached_through_a_tunnel_to_its_address() {
    let mut cluster = Cluster::start(SETTINGS, &[]).await;
    let index = cluster.manifest.find_node(REPLICAS[1]).unwrap();
    cluster.manifest.move_node(index, None).unwrap();
    cluster.directory.save_manifest(&cluster.manifest).unwrap();
    for name in [REPLICAS[1], REPLICAS[2], FRONT, BACK] {
        cluster.start_node(name).await;
    }
    let moved = cluster.connect_client(REPLICAS[1]).await;
    cluster.start_node(REPLICAS[0]).await;
    let first = cluster.connect_client(REPLICAS[0]).await;
    set_partition(&first, &[REPLICAS[1]], &[REPLICAS[1]]).await;
    let mut failed_names = Vec::new();
    for _ in 0..3 {
        wait_until(async || {
            let relay = find_relay(&first, REPLICAS[1]).await;
            let Some(name) = relay.filter(|name| !failed_names.contains(name)) else {
                return false;
            };
            // Only the moved replica notices this failure of the relay.
            failed_names.push(name);
            let names = Vec::from_iter(failed_names.iter().map(String::as_str));
            set_partition(&moved, &[], &names).await;
            true
        })
        .await;
    }
}
