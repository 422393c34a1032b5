//! What a graceful stop does with the outputs that wait for a write.

use pavane::prelude::*;
use pavane_runtime::EmbeddedNode;
use pavane_runtime::config::{ClusterDirectory, Topology};
use tokio::sync::broadcast::error::RecvError;

choreography! {
    protocol Tickets;

    role Venue { is_selling: bool, durable sold_count: Cell<u64> }
    /// Commits no batch.
    role StalledLog[] {}
    role Service[] { durable sold_count: Cell<u64> }

    node venue { Venue }
    node replica { StalledLog, replicated Service }

    on request start_selling() at venue: Venue { venue.{ self.is_selling = true; } }

    on condition sell at venue: Venue when (self.is_selling) {
        venue.{ *self.sold_count += 1; }
        emit venue.(*self.sold_count);
    }

    on request count_sales() -> u64 at venue: Venue { return venue.(*self.sold_count); }

    /// Ends later than a stop waits for volatile requests.
    durable on request sell_slowly() -> bool at venue: Venue {
        sleep venue.(Duration::from_secs(2));
        venue.{ *self.sold_count += 1; }
        return venue.(true);
    }

    on request start_leading() at log: StalledLog { log.{ context.get_port_mut().start_role(1); } }

    on request read_log_state() -> bool at log: StalledLog { return log.(context.get_port().is_running()); }

    on request sell_replicated() at service: Service {
        service.{ *self.sold_count += 1; }
        emit service.(*self.sold_count);
    }
}

async fn start_node(directory: &tempfile::TempDir, name: &str) -> EmbeddedNode {
    let text = "runtime = { drain_timeout = '1h' }\ngroup = [{ kind = 'venue' }, { kind = 'replica', replicas = 1 }]";
    let directory = ClusterDirectory::new(directory.path());
    let topology = Topology::parse(text, "test.toml".as_ref()).unwrap();
    directory.apply_topology(&topology).unwrap();
    let create_kind = if name.starts_with("venue") {
        nodes::venue
    } else {
        nodes::replica
    };
    crate::fixture::start_embedded_node(describe_system, create_kind, &directory, name).await
}

/// Stops `node`, and returns the number of further events that it delivers or reports as lost.
async fn stop_and_count_events(mut node: EmbeddedNode) -> u64 {
    node.request_stop();
    let mut event_count = 0;
    loop {
        event_count += match node.receive_event().await {
            Ok(_) => 1,
            Err(RecvError::Lagged(count)) => count,
            Err(RecvError::Closed) => break,
        };
    }
    node.stop().await.unwrap();
    event_count
}

pub async fn stop_during_writes_delivers_the_event_of_each_stored_step() {
    let directory = tempfile::tempdir().unwrap();
    let mut node = start_node(&directory, "venue-0").await;
    let client = node.connect_client().await.unwrap();
    client.call(&start_selling::Request {}).await.unwrap();
    let first_count = match node.receive_event().await {
        Err(RecvError::Lagged(count)) => count,
        result => result.map(|_| 1).unwrap(),
    };
    let event_count = first_count + stop_and_count_events(node).await;

    let node = start_node(&directory, "venue-0").await;
    let client = node.connect_client().await.unwrap();
    assert_eq!(
        client.call(&count_sales::Request {}).await.unwrap(),
        event_count
    );
    node.stop().await.unwrap();
}

pub async fn stop_of_a_leader_reports_its_uncommitted_events() {
    let directory = tempfile::tempdir().unwrap();
    let node = start_node(&directory, "replica-0-0").await;
    let client = node.connect_client().await.unwrap();
    client.call(&start_leading::Request {}).await.unwrap();
    let _uncommitted = client.call(&sell_replicated::Request {});
    // Requests of one connection start in order.
    client.call(&read_log_state::Request {}).await.unwrap();
    assert_eq!(stop_and_count_events(node).await, 1);
}

pub async fn durable_request_that_ends_late_in_the_drain_gets_its_response() {
    let directory = tempfile::tempdir().unwrap();
    let node = start_node(&directory, "venue-0").await;
    let client = node.connect_client().await.unwrap();
    let call = client.call(&sell_slowly::Request {});
    client.call(&count_sales::Request {}).await.unwrap();
    node.stop().await.unwrap();
    assert!(call.await.unwrap());
}
