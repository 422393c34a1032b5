//! Starting, stopping, crashing and damaged disks.

use pavane::RefusalKind;
use pavane_runtime::client::ClientError;
use pavane_runtime::control::{ControlClient, ControlRequest};
use rustix::process::Signal;

use crate::fixture::*;
use crate::protocol::{count_posts, pass_gate, post, put_after_post};

pub async fn acknowledged_writes_survive_a_kill_and_compaction() {
    let mut cluster = Cluster::start(
        "[parameters]\nNode.checkpoint_bytes = 65536",
        &[FRONT, BACK],
    )
    .await;
    let front = cluster.connect_client(FRONT).await;
    let create_value = |index: usize| format!("{index:>32768}");
    for index in 0..200 {
        front
            .call(&create_put(&(index % 4).to_string(), &create_value(index)))
            .await
            .unwrap();
    }
    cluster.kill_node(BACK).await;
    cluster.start_node(BACK).await;
    let back = cluster.connect_client(BACK).await;
    for index in 196..200 {
        assert!(get_value(&back, &(index % 4).to_string()).await == Some(create_value(index)));
    }
    assert!(
        !front
            .call(&create_put("0", "after the restart"))
            .await
            .unwrap()
    );
}

pub async fn sigterm_drains_durable_instances() {
    let mut cluster = Cluster::start("[runtime]\ndrain_timeout = '1h'", &[FRONT, BACK]).await;
    let (front, back) = (
        cluster.connect_client(FRONT).await,
        cluster.connect_client(BACK).await,
    );
    let call = back.call(&put_after_post::Request {
        key: "a".to_owned(),
    });
    assert_eq!(back.get_status().await.unwrap().frame_count, 1);
    cluster.send_signal(BACK, Signal::TERM);
    wait_until(async || !back.get_status().await.unwrap().is_serving).await;
    assert_refused(
        back.call(&count_posts::Request {}).await,
        RefusalKind::Unavailable,
        "stopping",
    );

    front.call(&post::Request { length: 1 }).await.unwrap();
    assert_eq!(cluster.wait_for_exit(BACK).await, Some(0));
    assert!(call.await.unwrap());
    cluster.start_node(BACK).await;
    assert!(
        get_value(&cluster.connect_client(BACK).await, "a")
            .await
            .is_some()
    );
}

pub async fn node_that_ends_after_a_drain_does_not_start_before_down() {
    let mut cluster = Cluster::start("", &[BACK]).await;
    let pause_requests = async |cluster: &Cluster, is_sealed| {
        let ttl = std::time::Duration::from_secs(3600);
        let request = ControlRequest::PauseRequests { ttl, is_sealed };
        let client = ControlClient::new(&cluster.directory, &cluster.manifest).unwrap();
        (client
            .send_request(cluster.get_address(BACK), &request)
            .await)
            .unwrap();
    };
    // The drain has failed.
    pause_requests(&cluster, true).await;
    pause_requests(&cluster, false).await;
    cluster.kill_node(BACK).await;
    cluster.start_node(BACK).await;

    for signal in [Signal::TERM, Signal::KILL] {
        pause_requests(&cluster, true).await;
        cluster.send_signal(BACK, signal);
        let exit_code = cluster.wait_for_exit(BACK).await;
        assert_eq!(exit_code, (signal == Signal::TERM).then_some(0));
        assert_contains(&cluster.expect_refusal_to_start(BACK), "is being drained");
        pavane_runtime::erase_drain_record(&cluster.directory.get_node_directory(BACK)).unwrap();
        cluster.start_node(BACK).await;
    }
}

pub async fn sigterm_refuses_requests_that_do_not_end() {
    let mut cluster = Cluster::start("[runtime]\ndrain_timeout = '10ms'", &[FRONT]).await;
    let front = cluster.connect_client(FRONT).await;
    let call = front.call(&pass_gate::Request {});
    front.get_status().await.unwrap();
    cluster.send_signal(FRONT, Signal::TERM);
    assert_refused(call.await, RefusalKind::Unknown, "stopped");
    assert_eq!(cluster.wait_for_exit(FRONT).await, Some(0));
    wait_until(async || front.is_closed()).await;
}

pub async fn failed_write_stops_the_node_without_an_acknowledgement() {
    let mut cluster = Cluster::start("", &[FRONT, BACK]).await;
    let back = cluster.connect_client(BACK).await;
    cluster
        .connect_client(FRONT)
        .await
        .call(&post::Request { length: 1 })
        .await
        .unwrap();
    let limit = rustix::process::Rlimit {
        current: Some(64 << 10),
        maximum: Some(64 << 10),
    };
    rustix::process::prlimit(
        Some(cluster.get_pid(BACK)),
        rustix::process::Resource::Fsize,
        limit,
    )
    .unwrap();
    let result = back
        .call(&put_after_post::Request {
            key: "x".repeat(1 << 20),
        })
        .await;
    assert!(
        matches!(result, Err(ClientError::Disconnected(_))),
        "{result:?}"
    );
    assert_eq!(cluster.wait_for_exit(BACK).await, Some(1));
    assert_contains(&cluster.read_log(BACK), "ERROR");
}

pub async fn corrupt_data_stops_a_plain_node_and_empties_a_replica() {
    let mut cluster = Cluster::start("", &[FRONT, BACK, REPLICAS[0]]).await;
    for name in [FRONT, BACK, REPLICAS[0]] {
        cluster.kill_node(name).await;
        for entry in std::fs::read_dir(cluster.directory.get_node_directory(name)).unwrap() {
            std::fs::write(entry.unwrap().path(), "damaged").unwrap();
        }
    }
    for _ in 0..2 {
        assert_contains(
            &cluster.expect_refusal_to_start(BACK),
            "restore its data directory",
        );
    }
    cluster.start_node(REPLICAS[0]).await;
    assert!(
        cluster
            .directory
            .get_node_directory(REPLICAS[0])
            .join("corrupt-1")
            .is_dir()
    );
    // It stores nothing.
    cluster.start_node(FRONT).await;
    let status = cluster.connect_client(FRONT).await.get_status().await;
    assert_eq!(status.unwrap().problem, None);
}

pub async fn emptied_plain_node_refuses_until_the_loss_is_accepted() {
    let mut cluster = Cluster::start("", &[FRONT, BACK]).await;
    let front = cluster.connect_client(FRONT).await;
    front.call(&create_put("a", "1")).await.unwrap();
    cluster.kill_node(BACK).await;
    std::fs::remove_dir_all(cluster.directory.get_node_directory(BACK)).unwrap();
    for _ in 0..2 {
        cluster.start_node(BACK).await;
        let back = cluster.connect_client(BACK).await;
        let status = back.get_status().await.unwrap();
        assert!(!status.is_serving);
        assert_contains(&status.problem.unwrap(), "its stored data is lost");
        assert_refused(
            back.call(&count_posts::Request {}).await,
            RefusalKind::Unavailable,
            "not started",
        );
        cluster.kill_node(BACK).await;
    }

    let node = &cluster.manifest.nodes[cluster.manifest.find_node(BACK).unwrap()];
    cluster
        .directory
        .accept_loss(&cluster.manifest, node, 1)
        .unwrap();
    cluster.start_node(BACK).await;
    assert_eq!(
        get_value(&cluster.connect_client(BACK).await, "a").await,
        None
    );
}

pub async fn node_refuses_to_start_with_the_cause() {
    let mut cluster = Cluster::start("", &[BACK]).await;
    assert_contains(
        &cluster.expect_refusal_to_start(BACK),
        "in use by another process",
    );
    assert_contains(
        &cluster.expect_refusal_to_start("back-1"),
        "has no node `back-1`",
    );

    let listener = std::net::TcpListener::bind(cluster.get_address(FRONT)).unwrap();
    assert_contains(
        &cluster.expect_refusal_to_start(FRONT),
        "stop the process that uses this port",
    );
    drop(listener);

    cluster.kill_node(BACK).await;
    std::fs::rename(
        cluster.directory.get_node_directory(BACK),
        cluster.directory.get_node_directory(REPLICAS[0]),
    )
    .unwrap();
    assert_contains(&cluster.expect_refusal_to_start(REPLICAS[0]), "belongs to");

    let misconfigured = Cluster::start("[parameters]\nmissing = 1", &[]).await;
    assert_contains(
        &misconfigured.expect_refusal_to_start(FRONT),
        "unknown parameter `missing`",
    );
}
