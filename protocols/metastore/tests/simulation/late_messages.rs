//! Messages and attempts that outlive the process or the outcome that they belong to.

use crate::cluster::{Cluster, GATEWAYS, SHARD_COUNT, STORAGE_NODES};
use crate::{create_put, find_key};
use metastore::{
    assign_leases, commit, get_holder_statistics, get_lease, read, release_assigned_leases,
};
use pavane::RefusalKind;
use pavane_core::Message;
use pavane_simulation::Simulation;
use std::time::Duration;

const GATEWAY: usize = GATEWAYS[0];
const HOLDER: usize = STORAGE_NODES[0];
const SECOND: Duration = Duration::from_secs(1);

/// Returns once [`HOLDER`] has acquired one lease.
fn assign_lease(cluster: &mut Cluster, ttl_ms: u64, handoff_interval_ms: Option<u64>) {
    let assignment = assign_leases::Request {
        names: vec!["lease".into()],
        ttl_ms,
        handoff_interval_ms,
        generation: None,
    };
    cluster.call(&assignment).unwrap();
    while cluster.get_node(HOLDER).get_status().list_gauges()["held_leases"] == 0 {
        cluster.run_tick();
    }
}

/// Runs until some messages in flight satisfy `is_selected`, and removes them.
fn wait_for_messages(
    cluster: &mut Cluster,
    is_selected: impl Fn(usize, usize) -> bool,
) -> Vec<Message> {
    let deadline = cluster.now + 60 * SECOND;
    loop {
        assert!(cluster.now < deadline, "no selected message was sent");
        cluster.run_tick();
        let messages = cluster.take_messages(&is_selected);
        if !messages.is_empty() {
            return messages;
        }
    }
}

fn count_renewals(cluster: &mut Cluster) -> u64 {
    let statistics = cluster.call(&get_holder_statistics::Request {});
    statistics.unwrap().renewal_count
}

#[test]
fn an_answer_to_an_earlier_process_of_a_gateway_confirms_no_renewal() {
    let mut cluster = Cluster::start(0, &[]);
    cluster.isolated_nodes = vec![GATEWAYS[1]];
    assign_lease(&mut cluster, 12_000, None);
    let renewals = wait_for_messages(&mut cluster, |sender, _| sender == HOLDER);
    cluster.deliver_messages(renewals);
    let mut answers = Vec::new();
    for _ in 0..600 {
        cluster.run_tick();
        answers.extend(
            cluster.take_messages(|sender, receiver| sender < SHARD_COUNT && receiver == GATEWAY),
        );
    }
    cluster.restart_node(GATEWAY);
    cluster.broken_links = Vec::from_iter((0..SHARD_COUNT).map(|shard| (GATEWAY, shard)));
    let renewals = wait_for_messages(&mut cluster, |sender, _| sender == HOLDER);
    cluster.deliver_messages([renewals, answers].concat());
    cluster.run_for(SECOND);
    assert_eq!(count_renewals(&mut cluster), 0);
}

#[test]
fn a_confirmation_for_a_released_lease_confirms_no_renewal_of_the_next() {
    let mut cluster = Cluster::start(0, &[]);
    assign_lease(&mut cluster, 12_000, None);
    let confirmations = wait_for_messages(&mut cluster, |_, receiver| receiver == HOLDER);
    let release = release_assigned_leases::Request { generation: None };
    cluster.call(&release).unwrap();
    cluster.run_for(5 * SECOND);
    assign_lease(&mut cluster, 12_000, None);
    wait_for_messages(&mut cluster, |sender, _| sender == HOLDER);
    cluster.deliver_messages(confirmations);
    assert_eq!(count_renewals(&mut cluster), 0);
}

#[test]
fn a_policy_that_returns_before_its_acknowledgement_is_kept() {
    let [_, second, third] = STORAGE_NODES;
    let mut cluster = Cluster::start(0, &[]);
    assign_lease(&mut cluster, 1000, Some(100));
    let acknowledgements = wait_for_messages(&mut cluster, |sender, receiver| {
        (sender, receiver) == (second, HOLDER)
    });
    let mut handoff = wait_for_messages(&mut cluster, |sender, receiver| {
        (sender, receiver) == (third, HOLDER)
    });
    // The grant, which is shorter than the policy, is lost.
    handoff.sort_by_key(|message| message.payload.len());
    assert_eq!(handoff.len(), 2);
    cluster.deliver_messages([handoff.split_off(1), acknowledgements].concat());
    cluster.run_for(5 * SECOND);
    let lease = cluster.call(&get_lease::Request {
        name: "lease".into(),
    });
    assert_ne!(lease.unwrap(), None);
}

#[test]
fn a_request_whose_own_attempt_has_committed_is_not_refused_as_expired() {
    let keys = [find_key("a", 0), find_key("b", 1)];
    let pairs = [(keys[0].as_str(), "1"), (keys[1].as_str(), "1")];
    for pairs in [&pairs[..1], &pairs] {
        let mut cluster = Cluster::start(0, &[("outcome_window", 8)]);
        cluster.broken_links = Vec::from_iter((0..=SHARD_COUNT).map(|sender| (sender, GATEWAY)));
        let request = create_put(1, pairs);
        let token = Simulation::send_request(&mut cluster, GATEWAY, &request);
        cluster.run_for(SECOND / 20);
        for request_id in 2..40 {
            let put = create_put(request_id, &[(&find_key("other", 0), "2")]);
            Simulation::send_request(&mut cluster, GATEWAYS[1], &put);
        }
        cluster.broken_links.clear();
        let refusal = cluster
            .wait_for_response::<commit::Request>(token)
            .unwrap_err();
        let read = read::Request {
            keys: vec![keys[0].as_str().into()],
        };
        assert_eq!(
            cluster.call(&read).unwrap().items[0].value,
            Some("1".into())
        );
        assert_eq!(refusal.kind, RefusalKind::Unknown);
        assert_eq!(
            cluster.call(&request).unwrap_err().kind,
            RefusalKind::Expired
        );
    }
}
