//! A node that hosts an unreplicated role with durable fields beside a replicated role and its log.

use std::path::Path;

use pavane::prelude::*;
use pavane_runtime::config::{Manifest, Topology};

use crate::fixture::*;

const NAME: &str = "mixed-0-0";

choreography! {
    protocol Mixed;

    /// Stands in for a replicated log.
    role Log[] { durable term: Cell<u64> }
    role Index { durable key_count: Cell<u64> }
    role Blobs[] { durable blob_count: Cell<u64> }

    node mixed { Log, replicated Index, Blobs }
    node plain { Log, replicated Index }

    on request add_blob() -> u64 at blobs: Blobs {
        blobs.{ self.blob_count.set(*self.blob_count + 1); }
        return blobs.(*self.blob_count);
    }
}

pub async fn replica_with_the_only_copy_of_some_data_never_starts_empty() {
    assert!(nodes::mixed().has_unreplicated_data(&describe_system()));
    assert!(!nodes::plain().has_unreplicated_data(&describe_system()));

    let mut cluster = Cluster::start("", &[]).await;
    let topology = Topology::parse(
        "[[group]]\nkind = 'mixed'\nreplicas = 3",
        Path::new("test.toml"),
    );
    cluster.manifest = Manifest {
        cluster_id: cluster.manifest.cluster_id,
        ..Manifest::resolve_topology(&topology.unwrap(), None).unwrap()
    };
    cluster.directory.save_manifest(&cluster.manifest).unwrap();
    cluster
        .directory
        .issue_permit(cluster.manifest.cluster_id, NAME, 0)
        .unwrap();
    cluster.start_node(NAME).await;
    let client = cluster.connect_client(NAME).await;
    assert_eq!(client.call(&add_blob::Request {}).await.unwrap(), 1);
    cluster.kill_node(NAME).await;

    let path = cluster.directory.get_node_directory(NAME);
    std::fs::remove_dir_all(&path).unwrap();
    cluster.start_node(NAME).await;
    let client = cluster.connect_client(NAME).await;
    let result = client.call(&add_blob::Request {}).await;
    assert_refused(result, pavane::RefusalKind::Unavailable, "not started");
    let status = client.get_status().await.unwrap();
    assert_eq!(status.is_voting, Some(false));
    assert_contains(&status.problem.unwrap(), "its stored data is lost");
    cluster.kill_node(NAME).await;

    std::fs::write(path.join("manifest"), "damaged").unwrap();
    assert_contains(
        &cluster.expect_refusal_to_start(NAME),
        "restore its data directory",
    );
}
