//! Connections between nodes, and routing to leaders.

use pavane_runtime::client::{Client, Partition};
use rustix::process::Signal;

use crate::fixture::*;
use crate::protocol::{
    ask_leader, count_leader_posts, count_posts, open_gate_from_leader, pass_gate, post,
    post_to_leader, set_term,
};

async fn get_post_count(back: &Client) -> u64 {
    back.call(&count_posts::Request {}).await.unwrap()
}

async fn appoint_leader(cluster: &Cluster, name: &str, term: Option<u64>) {
    cluster
        .connect_client(name)
        .await
        .call(&set_term::Request { term })
        .await
        .unwrap();
}

pub async fn message_waits_for_a_peer_that_starts_later() {
    // With a host name, each connection attempt goes through the resolver thread.
    let machines = "[[machine]]\nname = 'a'\nhost = 'localhost'\n[[machine]]\nname = 'b'\nhost = 'localhost'\n[[machine]]\nname = 'localhost'";
    for prefix in ["", machines] {
        let mut cluster = Cluster::start(prefix, &[FRONT]).await;
        let front = cluster.connect_client(FRONT).await;
        let call = front.call(&create_put("a", "b"));
        wait_until(async || {
            cluster
                .read_metric(FRONT, "pavane_messages_sent_total")
                .await
                == 1.0
        })
        .await;
        cluster.start_node(BACK).await;
        assert!(call.await.unwrap());
    }
}

pub async fn messages_to_a_peer_that_stops_reading_are_dropped() {
    let cluster = Cluster::start("[runtime]\nmax_queue_bytes = 1048576", &[FRONT, BACK]).await;
    let (front, back) = (
        cluster.connect_client(FRONT).await,
        cluster.connect_client(BACK).await,
    );
    front.call(&create_put("a", "b")).await.unwrap();
    cluster.pause_node(BACK);
    let mut sent_count = 0;
    while cluster
        .read_metric(FRONT, "pavane_messages_dropped_total")
        .await
        == 0.0
    {
        front
            .call(&post::Request { length: 1 << 20 })
            .await
            .unwrap();
        sent_count += 1;
    }
    cluster.send_signal(BACK, Signal::CONT);
    // A put may be dropped too, while the queue drains.
    let mut calls = Vec::new();
    wait_until(async || {
        calls.push(front.call(&create_put("a", "after")));
        get_value(&back, "a").await.unwrap() == "after"
    })
    .await;
    assert!(get_post_count(&back).await < sent_count);
}

pub async fn partition_drops_messages_in_one_direction() {
    let cluster = Cluster::start("[runtime]\nallow_fault_injection = true", &[FRONT, BACK]).await;
    let (front, back) = (
        cluster.connect_client(FRONT).await,
        cluster.connect_client(BACK).await,
    );
    front
        .set_partition(Partition {
            drop_to: vec![BACK.to_owned()],
            ..Partition::default()
        })
        .await
        .unwrap();
    front.call(&post::Request { length: 1 }).await.unwrap();

    front
        .set_partition(Partition {
            drop_from: vec![BACK.to_owned()],
            ..Partition::default()
        })
        .await
        .unwrap();
    let _unanswered = front.call(&create_put("a", "b"));
    wait_until(async || get_value(&back, "a").await.is_some()).await;
    assert_eq!(get_post_count(&back).await, 0);
    assert_eq!(
        cluster
            .read_metric(FRONT, "pavane_messages_received_total")
            .await,
        0.0
    );

    front.set_partition(Partition::default()).await.unwrap();
    assert!(front.call(&create_put("c", "d")).await.unwrap());
}

pub async fn messages_follow_the_leader() {
    let mut cluster = Cluster::start("", &[FRONT, REPLICAS[0], REPLICAS[1], REPLICAS[2]]).await;
    let front = cluster.connect_client(FRONT).await;
    let ask_leader = || front.call(&ask_leader::Request {});
    // The reply timeout exceeds the test's, so only a leader change can end a lost request.
    let find_term = async || loop {
        if let Some(term) = ask_leader().await.unwrap() {
            break term;
        }
    };

    let held = ask_leader();
    wait_until(async || {
        cluster
            .read_metric(FRONT, "pavane_leader_probes_total")
            .await
            > 0.0
    })
    .await;
    appoint_leader(&cluster, REPLICAS[0], Some(1)).await;
    assert_eq!(held.await.unwrap(), Some(1));
    let status = cluster
        .connect_client(REPLICAS[0])
        .await
        .get_status()
        .await
        .unwrap();
    assert_eq!((status.is_leader, status.term), (Some(true), Some(1)));

    appoint_leader(&cluster, REPLICAS[0], None).await;
    appoint_leader(&cluster, REPLICAS[1], Some(2)).await;
    assert_eq!(find_term().await, 2);

    // A paused leader keeps its connections, and still claims to lead after it resumes.
    cluster.pause_node(REPLICAS[1]);
    let lost = ask_leader();
    appoint_leader(&cluster, REPLICAS[2], Some(3)).await;
    assert_ne!(lost.await.unwrap(), Some(2));
    cluster.send_signal(REPLICAS[1], Signal::CONT);
    assert_eq!(find_term().await, 3);

    // A restarted replica has no subscribers, so only a probe finds it.
    for name in REPLICAS {
        cluster.kill_node(name).await;
    }
    cluster.start_node(REPLICAS[0]).await;
    appoint_leader(&cluster, REPLICAS[0], Some(4)).await;
    assert_eq!(find_term().await, 4);
}

pub async fn message_to_a_former_leader_reaches_its_successor() {
    let names = [FRONT, REPLICAS[0], REPLICAS[1]];
    let cluster = Cluster::start("[runtime]\nallow_fault_injection = true", &names).await;
    let front = cluster.connect_client(FRONT).await;
    appoint_leader(&cluster, REPLICAS[0], Some(1)).await;
    assert_eq!(front.call(&ask_leader::Request {}).await.unwrap(), Some(1));

    // The announcement is lost, so `front` keeps its hint.
    let former_leader = cluster.connect_client(REPLICAS[0]).await;
    let partition = Partition {
        drop_to: vec![FRONT.to_owned()],
        ..Partition::default()
    };
    former_leader.set_partition(partition).await.unwrap();
    appoint_leader(&cluster, REPLICAS[0], None).await;
    former_leader
        .set_partition(Partition::default())
        .await
        .unwrap();
    front.call(&post_to_leader::Request {}).await.unwrap();

    appoint_leader(&cluster, REPLICAS[1], Some(2)).await;
    let successor = cluster.connect_client(REPLICAS[1]).await;
    wait_until(async || {
        successor
            .call(&count_leader_posts::Request {})
            .await
            .unwrap()
            == 1
    })
    .await;
}

pub async fn leader_announces_itself_to_a_restarted_peer() {
    let mut cluster =
        Cluster::start("[runtime]\nprobe_timeout = \"60s\"", &[FRONT, REPLICAS[0]]).await;
    appoint_leader(&cluster, REPLICAS[0], Some(1)).await;
    let front = cluster.connect_client(FRONT).await;
    assert_eq!(front.call(&ask_leader::Request {}).await.unwrap(), Some(1));

    cluster.kill_node(FRONT).await;
    cluster.start_node(FRONT).await;
    let leader = cluster.connect_client(REPLICAS[0]).await;
    leader
        .call(&open_gate_from_leader::Request {})
        .await
        .unwrap();
    let front = cluster.connect_client(FRONT).await;
    front.call(&pass_gate::Request {}).await.unwrap();
    assert_eq!(front.call(&ask_leader::Request {}).await.unwrap(), Some(1));
    assert_eq!(
        cluster
            .read_metric(FRONT, "pavane_leader_probes_total")
            .await,
        0.0
    );
}

/// The large values fill the sockets, so the threads' writes are incomplete and their reads split packets.
/// They total 17 MB, at which a node with a slow disk and the default `backlog_bytes` refuses requests.
pub async fn io_threads_keep_the_bytes_of_each_connection_in_order() {
    for has_tls in [false, true] {
        let prefix = format!(
            "tls = {has_tls}\n[runtime]\nwriter_thread_load_percent = 0\nuse_unix_sockets = {}\n\
             [parameters]\nNode.backlog_bytes = {}",
            !has_tls,
            64 << 20
        );
        let cluster = Cluster::start(&prefix, &[FRONT, BACK]).await;
        let mut puts = Vec::new();
        for client_index in 0..20 {
            let client = cluster.connect_client(FRONT).await;
            for repeat_count in [1, 100_000, 100] {
                let key = format!("{client_index}/{repeat_count}");
                let value = key.repeat(repeat_count);
                puts.push((client.call(&create_put(&key, &value)), key, value));
            }
        }
        let back = cluster.connect_client(BACK).await;
        for (call, key, value) in puts {
            assert!(call.await.unwrap());
            assert!(get_value(&back, &key).await == Some(value), "{key}");
        }
    }
}
