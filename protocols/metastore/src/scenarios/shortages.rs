//! Commits while any step of a shard may find its group short of memory or disk.

use super::{create_commit, create_deletion, create_plain_store, create_read};
use crate::commit;
use pavane::RefusalKind;
use pavane::checker::prelude::*;
use two_phase_commit::Participant;

pub fn list_scenarios() -> Vec<Scenario> {
    let create_client = |request| {
        Client::new()
            .send("gateway", request)
            .send("gateway", create_read(&[0, 1]))
    };
    vec![
        // A refused transaction has no effect at the shard that has prepared it.
        create_short_store("transaction-at-full-shard").add_client(create_client(create_commit(
            1,
            &[],
            &[0, 1],
        ))),
        // The retry may be refused, and the delayed first attempt then commit.
        create_short_store("retry-at-full-shard")
            .add_client(create_client(create_commit(1, &[], &[0])))
            .limit_timeouts(1),
        create_short_store("deletion-at-full-shard")
            .add_request("gateway", create_commit(1, &[], &[0]))
            .add_client(create_client(create_deletion(2, 0))),
        // The home has the outcome, and the other shard may be full.
        keep_outcome(create_short_store("answered-transaction-at-full-shard")).add_client(
            Client::new()
                .send("gateway", create_commit(1, &[], &[1]))
                .send("gateway", create_commit(2, &[1], &[0, 1]))
                .send("gateway", create_commit(2, &[1], &[0, 1])),
        ),
    ]
}

fn keep_outcome(scenario: Scenario) -> Scenario {
    scenario.add_monitor(
        "the retry of an answered commit is not refused as full",
        |answered_ids: &mut Vec<u64>, observation: &Observation| {
            if let Some((request, _)) = observation.get_response::<commit::Request>() {
                answered_ids.push(request.request_id);
            }
            match observation.get_refusal::<commit::Request>() {
                Some((request, refusal))
                    if refusal.kind == RefusalKind::Full
                        && answered_ids.contains(&request.request_id) =>
                {
                    Err(refusal.message.to_string())
                }
                _ => Ok(()),
            }
        },
    )
}

fn create_short_store(name: &str) -> Scenario {
    create_plain_store(name, 1, 2)
        .set_parameter("reports_shortages", true)
        .expect_node("a shard limits its growth", |node| {
            (node.get_role::<Participant>()).is_some_and(|shard| shard.max_table_bytes.is_some())
        })
        .add_monitor(
            "a deletion is not refused as full",
            |(): &mut (), observation: &Observation| match observation
                .get_refusal::<commit::Request>()
            {
                Some((request, refusal))
                    if refusal.kind == RefusalKind::Full && request.writes[0].value.is_none() =>
                {
                    Err(refusal.message.to_string())
                }
                _ => Ok(()),
            },
        )
}
