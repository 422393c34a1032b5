//! Requests that wait at a limit of a shard, or for a shard that does not answer.

use super::outages::create_nodes;
use super::{apply_commit, create_commit, create_plain_store, create_read, create_scan};
use crate::admission::STALLED_PAGES;
use crate::{commit, read_log, scan};
use pavane::RefusalKind;
use pavane::checker::prelude::*;
use two_phase_commit::Participant;
use two_phase_commit::scenarios::Model;

/// The size from which a value counts toward `reply_bytes_per_second`.
const LARGE_VALUE_BYTES: usize = 4 << 10;
/// The writes from which an attempt counts toward `step_weight_limit`.
const HEAVY_WRITE_COUNT: usize = 256;
/// A page of this many spans fills the queue of those that a shard loads.
const SPAN_COUNT: u64 = 200;

pub fn list_scenarios() -> Vec<Scenario> {
    let mut scenarios = vec![
        create_limited_replies("limited-reads").add_request("gateway", create_read(&[0])),
        create_congested_link(),
    ];
    let nightly_scenarios = [
        create_limited_replies("limited-scan").add_request("gateway", create_scan(100)),
        create_plain_store("heavy-commits", 1, 1)
            .set_parameter("step_weight_limit", 1)
            .add_request("gateway", create_heavy_transaction(1))
            .add_request("gateway", create_heavy_transaction(2))
            .limit_timeouts_in("admit_attempt", 1)
            .add_node_invariant("a turn takes one heavy attempt", |node| {
                node.get_role::<Participant>()
                    .is_none_or(|shard| shard.heavy_weight < 2 * HEAVY_WRITE_COUNT)
            }),
        create_full_archive_queue(),
        create_plain_store("paused-query", 1, 4)
            .add_request("gateway", create_commit(1, &[], &[0]))
            .add_request("gateway", create_read(&[0, 1]))
            .limit_timeouts_in("query_shards", 2),
        create_stalled_store("scans-at-stalled-shard", 1)
            .set_parameter("page_limit", 2)
            .add_request("gateway", create_scan(10))
            .add_request("gateway", create_scan(10))
            .add_node_invariant("one scan at most waits for a stalled shard", |node| {
                node.get_load(STALLED_PAGES).count <= 1
            }),
        create_stalled_store("retry-at-stalled-shard", 2)
            .add_request("gateway", create_commit(1, &[], &[0, 1]))
            .limit_timeouts_in("commit_across_shards", 2),
    ];
    scenarios.extend(nightly_scenarios.map(|scenario| scenario.set_suite(Suite::Nightly)));
    scenarios
}

/// The read may have congested the link to the gateway. No other limit delays the scan.
fn create_congested_link() -> Scenario {
    create_plain_store("scan-on-congested-link", 1, 2)
        .set_parameter("reports_shortages", true)
        .add_client(
            Client::new()
                .send("gateway", create_large_commit())
                .send("gateway", create_read(&[0]))
                .send("gateway", create_scan(100)),
        )
        .limit_starts("renew_reply_limit", 2)
        .add_node_invariant("a congested link gets no large reply", |node| {
            node.get_role::<Participant>()
                .is_none_or(|shard| shard.congested_readers.is_empty() || shard.reply_bytes == 0)
        })
        .limit_timeouts(1)
        .expect_refusal(
            "the scan is refused as overloaded",
            |_: &scan::Request, refusal| refusal.kind == RefusalKind::Overloaded,
        )
}

fn create_large_commit() -> commit::Request {
    let mut commit = create_commit(1, &[], &[0]);
    commit.writes[0].value = Some(vec![b'v'; LARGE_VALUE_BYTES].into());
    commit
}

/// The read of the setup has used up the reply limit of shard 0, and a put replaces its value.
fn create_limited_replies(name: &str) -> Scenario {
    create_plain_store(name, 1, 2)
        .set_parameter("reply_bytes_per_second", 1)
        .add_setup(Setup::request("gateway", create_large_commit()))
        .add_setup(Setup::request("gateway", create_read(&[0])))
        .add_request("gateway", create_commit(2, &[], &[0]))
        .limit_starts("renew_reply_limit", 1)
        .limit_timeouts(1)
        .add_node_invariant("an interval has one large reply", |node| {
            node.get_role::<Participant>()
                .is_none_or(|shard| shard.reply_bytes < 2 * LARGE_VALUE_BYTES)
        })
}

fn create_heavy_transaction(request_id: u64) -> commit::Request {
    create_commit(
        request_id,
        &[],
        &[&[0; HEAVY_WRITE_COUNT][..], &[1]].concat(),
    )
}

/// One log read fills the queue of spans, and another starts behind them. The disk supplies one batch.
fn create_full_archive_queue() -> Scenario {
    let create_read = |from, limit| read_log::Request { from, limit };
    // A timeout at the shard shortens the page.
    let model = SequentialModel::new(Model::default())
        .add_operation(apply_commit)
        .add_operation(|model, request: &read_log::Request, response| {
            response.is_none_or(|page| {
                !page.entries.is_empty()
                    && model.has_log_page(request.from, &page.entries, page.next_position)
            })
        });
    let scenario = create_nodes("full-archive-queue", 1)
        .require_linearizability(model)
        .allow_archived_entries()
        .set_parameter("min_retained_bytes", 1)
        .add_request("gateway", create_read(1, 1000))
        .add_request("gateway", create_read(SPAN_COUNT - 2, 10))
        .limit_starts("load_entries", 1)
        .limit_timeouts_in("query_shards", 1);
    (1..=SPAN_COUNT).fold(scenario, |scenario, request_id| {
        scenario
            .add_setup(Setup::request(
                "gateway",
                create_commit(request_id, &[], &[0]),
            ))
            .add_setup(Setup::start("age_archive", Target::group("shard", 0)))
    })
}

/// A shard is stalled once it has missed two probes.
fn create_stalled_store(name: &str, timeout_limit: u64) -> Scenario {
    create_plain_store(name, 1, timeout_limit)
        .limit_starts("probe", 2)
        .limit_timeouts_in("probe", 2)
}
