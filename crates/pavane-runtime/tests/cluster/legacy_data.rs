//! A directory of version 0.1.0 or 0.2.0, whose data has no schema.

use pavane_runtime::EmbeddedNode;

use crate::fixture::*;
use crate::protocol::{describe_system, nodes};

pub async fn embedded_node_refuses_data_that_no_command_has_compared() {
    let cluster = Cluster::start("", &[]).await;
    let path = cluster.directory.get_manifest_path();
    let mut manifest: serde_json::Value =
        serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    manifest["version"] = 1.into();
    std::fs::write(path, manifest.to_string()).unwrap();

    let result =
        EmbeddedNode::start(describe_system(), nodes::back(), &cluster.directory, BACK).await;
    let error = result.err().expect("the node must refuse the directory");
    assert_contains(&error.to_string(), "first run `pavane cluster init`");
    assert!(cluster.directory.has_legacy_manifest());
}
