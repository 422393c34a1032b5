//! A replica that starts after the seal of a drain starts no durable instance, even as the leader.

use pavane::prelude::*;
use pavane_runtime::EmbeddedNode;
use pavane_runtime::config::{ClusterDirectory, Topology};
use pavane_runtime::control::{ControlClient, ControlRequest};

use crate::fixture::start_embedded_node;

const PERIOD: Duration = Duration::from_millis(10);

choreography! {
    protocol Jobs;

    /// The first replica elects the second, whose batches commit at once.
    role Log[ordered] { commit_count: u64 }
    role Service[] { job_count: u64 }

    node replica { Log, replicated Service }

    on timer vote at voter: Log every (PERIOD) when (voter == get_replica(context, 0)) {
        let candidate: Log = voter.(get_replica(context, 1));
        voter.(()) -> candidate._: ();
        candidate.{
            if !context.get_port().is_running() {
                context.get_port_mut().start_role(1);
            }
        }
    }

    on condition commit at log: Log when (context.get_port().has_batch()) {
        log.{
            let port = context.get_port_mut();
            self.commit_count += u64::from(!port.take_batch().is_empty());
            port.commit_batch(self.commit_count);
        }
    }

    durable on condition run_job at service: Service when (true) {
        service.{ self.job_count += 1; }
        wait service.(false);
    }

    on timer report at service: Service every (PERIOD) { emit service.(self.job_count); }
}

fn get_replica(context: &Context, index: usize) -> Member {
    context.get_member_at::<Log>(index)
}

async fn receive_job_count(node: &mut EmbeddedNode) -> u64 {
    loop {
        if let Ok(event) = node.receive_event().await {
            return event.decode_as().unwrap();
        }
    }
}

pub async fn replica_that_starts_after_the_seal_starts_no_instance_until_the_seal_ends() {
    let temporary = tempfile::tempdir().unwrap();
    let directory = ClusterDirectory::new(temporary.path());
    let text = "runtime = { drain_timeout = '10ms' }\ngroup = [{ kind = 'replica', replicas = 3 }]";
    let topology = Topology::parse(text, "test.toml".as_ref()).unwrap();
    let manifest = directory.apply_topology(&topology).unwrap();
    let start_node = async |index: usize| {
        let name = &manifest.nodes[index].name;
        start_embedded_node(describe_system, nodes::replica, &directory, name).await
    };
    let client = ControlClient::new(&directory, &manifest).unwrap();
    let pause_requests = async |ttl, is_sealed| {
        let request = ControlRequest::PauseRequests { ttl, is_sealed };
        let address = &manifest.nodes[0].address;
        client.send_request(address, &request).await.unwrap();
    };

    let voter = start_node(0).await;
    pause_requests(Duration::from_secs(3600), true).await;
    let mut leader = start_node(1).await;
    for _ in 0..5 {
        assert_eq!(receive_job_count(&mut leader).await, 0);
    }
    pause_requests(Duration::ZERO, false).await;
    while receive_job_count(&mut leader).await == 0 {}
    voter.stop().await.unwrap();
    leader.stop().await.unwrap();
}
