//! A leader of the sequencer lacks a cut that a running writer or client has seen.

use super::driver::{append, raise_sequencer_term, request_abort};
use super::terms::{check_positions, has_entry};
use crate::{Sequencer, Source};
use pavane::checker::prelude::*;
use pavane::{Recovery, RecoveryId};

pub fn list_scenarios() -> Vec<Scenario> {
    vec![
        create_old_leader(),
        create_late_report(),
        create_old_epoch(),
        create_intact_terms(),
        create_witnessed_cut(),
        create_intact_evidence(),
        create_new_session("failover-without-session", Disk::Old)
            .expect_node("the new leader stops", has_loss),
        create_new_session("failover-with-session", Disk::Intact)
            .add_node_invariant("intact disks stop no sequencer", |node| !has_loss(node)),
    ]
}

fn create_cluster(name: &str, writer_count: usize, append_count: usize) -> Scenario {
    super::create_cluster(name, writer_count, append_count).set_parameter("skips_evidence", false)
}

/// Intact disks serve again, whichever messages of the witness and the verification are lost.
fn create_intact_evidence() -> Scenario {
    super::create_scenario("evidence-of-intact-disks", 1, 1)
        .set_parameter("skips_evidence", false)
        .add_setup(Setup::request("client", append::Request {}))
        .allow_restarts("sequencer", 1, &[Disk::Intact])
        .allow_losses(1)
        .add_node_invariant("intact disks stop no sequencer", |node| !has_loss(node))
        .require_progress(&[
            "pull",
            "repeat_claim",
            "repeat_end_sessions",
            "repeat_announcement",
            "repeat_watermarks",
            "forward_cut",
        ])
}

fn has_loss(node: &NodeView) -> bool {
    (node.get_role::<Sequencer>()).is_some_and(|sequencer| sequencer.loss.is_some())
}

/// A restart that keeps the id of the recovery stands for a failover.
fn allow_failover(scenario: Scenario, disks: &[Disk]) -> Scenario {
    scenario
        .allow_restarts("sequencer", 1, disks)
        .map_recoveries("sequencer", |_, recovery| {
            let id = RecoveryId::hash_parts(&1);
            vec![Recovery { id, ..recovery }]
        })
}

/// The writer gets a second session, and there is no cut.
fn create_new_session(name: &str, disk: Disk) -> Scenario {
    allow_failover(create_cluster(name, 1, 0), &[disk]).allow_restarts("writer", 1, &[Disk::Intact])
}

fn create_one_entry(name: &str) -> Scenario {
    create_cluster(name, 1, 0).add_setup(Setup::request("client", append::Request {}))
}

/// The client can restart, so the writer may have the only evidence.
fn create_old_leader() -> Scenario {
    const KEEPS_ENTRY: &str = "a leader that creates cuts has the acknowledged entry";

    let scenario = create_one_entry("sequencer-failover-to-old-disk");
    allow_failover(scenario, &[Disk::Intact, Disk::Old])
        .allow_restarts("client", 1, &[Disk::Intact])
        // A leader does not wait for a member whose messages are lost.
        .allow_losses(0)
        .add_node_invariant(KEEPS_ENTRY, |node| {
            node.get_role::<Sequencer>().is_none_or(|sequencer| {
                !sequencer.is_serving() || !sequencer.can_create_cut() || has_entry(sequencer)
            })
        })
        .defer_invariant(KEEPS_ENTRY)
        .expect_node("the new leader stops", has_loss)
}

/// The new leader has not waited for the writer, whose report then shows the lost cut.
fn create_late_report() -> Scenario {
    allow_failover(create_one_entry("report-of-lost-cut"), &[Disk::Old])
        .limit_timeouts_in("start_sequencer", 1)
        .limit_starts("repeat_announcement", 1)
        .add_request("writer", request_abort::Request { base_cut: 0 })
        .add_node_invariant("a cut with the abort floor follows the entry", |node| {
            node.get_role::<Sequencer>().is_none_or(|sequencer| {
                let sources = &sequencer.ledger.sources;
                sources.count_values(|record| record.abort_floor > 0 && record.last_cut == 1) == 0
            })
        })
        .expect_node("the new leader stops", has_loss)
}

/// The writer and the sequencer lose the same entry, and the recovery may not wait for the client.
fn create_old_epoch() -> Scenario {
    create_one_entry("client-outlives-rollback")
        .allow_restarts("writer", 1, &[Disk::Old])
        .allow_restarts("sequencer", 1, &[Disk::Old])
        .limit_timeouts_in("start_sequencer", 1)
        .limit_starts("repeat_watermarks", 1)
        .add_request("client", append::Request {})
        .add_monitor("the client sees no position twice", check_positions)
        .allow_unexercised("the client sees no position twice")
        .expect_node("the sequencer stops", has_loss)
}

/// The writer gets the cut of one term from a grant of the next.
fn create_intact_terms() -> Scenario {
    create_cluster("slice-of-earlier-term", 2, 0)
        .add_request("sequencer", raise_sequencer_term::Request {})
        .add_request(
            Target::node("writer", 0),
            request_abort::Request { base_cut: 0 },
        )
        .add_request(
            Target::node("writer", 1),
            request_abort::Request { base_cut: 0 },
        )
        .allow_restarts("writer", 1, &[Disk::Intact])
        .add_node_invariant("intact disks stop no sequencer", |node| !has_loss(node))
        .add_pair_invariant(
            "a writer's watermark has the term of its cut",
            |node| match node.get_role::<Source>() {
                Some(source) => Some((source.get_received_cut(), source.get_sequencer_term())),
                None => {
                    (node.get_role::<Sequencer>()).map(|role| (role.ledger.cut_number, *role.term))
                }
            },
            |left: &(u64, u64), right| left.0 != right.0 || left.1 == right.1,
        )
        .add_pair_invariant(
            "the first cut keeps its term after later ones",
            |node| match node.get_role::<Source>() {
                Some(source) => {
                    (source.get_received_cut() == 1).then(|| source.get_sequencer_term())
                }
                None => (node.get_role::<Sequencer>())
                    .filter(|role| role.ledger.cut_number > 0)
                    .map(|role| role.find_term(1)),
            },
            |left: &u64, right| left == right,
        )
        .expect_node("a writer has a cut of the second term", |node| {
            (node.get_role::<Source>()).is_some_and(|source| source.terms.sequencer == 1)
        })
}

/// The client forgets its evidence, and the slice may never reach the writer.
fn create_witnessed_cut() -> Scenario {
    create_cluster("witnessed-cut", 2, 0)
        .add_client(
            Client::new()
                .send("client", append::Request {})
                .send("client", super::driver::forget_evidence::Request {})
                .send("client", append::Request {}),
        )
        .allow_restarts("sequencer", 1, &[Disk::Old])
        .allow_losses(0)
        .limit_starts("forward_cut", 1)
        .add_monitor("no position is acknowledged twice", check_positions)
        .allow_unexercised("no position is acknowledged twice")
        .expect_node("only a stored watermark shows the rollback", |node| {
            super::has_mismatch(node, "has stored the watermark")
                && (node.get_role::<Source>()).is_some_and(|source| source.applied.cut == 0)
        })
}
