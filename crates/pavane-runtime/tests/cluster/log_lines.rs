//! A sender's text in a node's log.

use pavane_runtime::Resolution;
use pavane_runtime::control::{ControlClient, ControlRequest};

use crate::fixture::*;

pub async fn text_of_a_control_request_stays_in_one_short_line() {
    let cluster = Cluster::start("", &[FRONT]).await;
    let client = ControlClient::new(&cluster.directory, &cluster.manifest).unwrap();
    let text = "\nERROR forged".repeat(100_000);
    let mut manifest = cluster.manifest.clone();
    (manifest.nodes[1].generation, manifest.nodes[1].address) = (1, text.clone());
    let placement = manifest.get_placement();
    for request in [
        ControlRequest::ResolveInstance(text, Resolution::Retry),
        ControlRequest::UpdatePlacement {
            placement,
            base: None,
        },
    ] {
        let count_rejections = || {
            cluster
                .read_log(FRONT)
                .matches("rejected a connection")
                .count()
        };
        let previous_count = count_rejections();
        let result = client
            .send_request(cluster.get_address(FRONT), &request)
            .await;
        assert!(result.is_err());
        wait_until(async || count_rejections() > previous_count).await;
        let log = cluster.read_log(FRONT);
        assert!(
            log.len() < 8 << 10 && !log.contains("\nERROR forged"),
            "the log has {} bytes",
            log.len()
        );
    }
}
