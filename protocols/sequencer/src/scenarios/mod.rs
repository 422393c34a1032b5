//! What the checker explores. Transactions are covered by the scenarios of `two-phase-commit`.

mod driver;

pub use driver::{describe_system, nodes};

use driver::{Writer, append, list_positions};
use pavane::checker::prelude::*;

/// Returns the scenarios of this protocol.
pub fn list_scenarios() -> Vec<Scenario> {
    let restart = |name, kind| {
        create_scenario(name, 2, 2)
            .allow_restarts(kind, 1, &[Disk::Intact])
            .limit_starts("pull", 1)
    };
    vec![
        create_scenario("order", 2, 3)
            .expect_response("a third position", |_: &append::Request, position| {
                *position == 3
            }),
        restart("writer-restart", "writer"),
        restart("sequencer-restart", "sequencer"),
        create_scenario("lost-messages", 1, 2)
            .allow_losses(2)
            .require_progress(&["pull"])
            .add_progress_goal(
                "every entry gets a position",
                |node| {
                    node.get_role::<Writer>()
                        .map(|writer| *writer.count == writer.source.get_covered_count())
                },
                |views: &[bool]| views.iter().all(|&is_covered| is_covered),
            ),
        create_scenario("restarts", 2, 2)
            .set_suite(Suite::Nightly)
            .allow_restarts("writer", 1, &[Disk::Intact])
            .allow_restarts("sequencer", 1, &[Disk::Intact])
            .limit_starts("pull", 1),
    ]
}

fn create_scenario(name: &str, writer_count: usize, append_count: usize) -> Scenario {
    let get_positions = |node: &NodeView| {
        node.get_role::<Writer>()
            .map(|writer| list_positions(&writer.source))
    };
    let scenario = Scenario::new(name)
        .add_nodes(nodes::sequencer(), 1)
        .add_nodes(nodes::writer(), writer_count)
        .add_nodes(nodes::client(), 1)
        .add_node_invariant(
            "a source knows the position of each covered entry",
            move |node| get_positions(node).is_none_or(|positions| !positions.contains(&None)),
        )
        .add_node_invariant("a source has one run for each entry", |node| {
            node.get_role::<Writer>().is_none_or(|writer| {
                writer
                    .source
                    .runs
                    .iter_from(0)
                    .map(|run| run.length)
                    .sum::<u64>()
                    == writer.source.applied.count
            })
        })
        .add_pair_invariant(
            "positions are unique",
            get_positions,
            |left: &Vec<Option<u64>>, right| left.iter().all(|position| !right.contains(position)),
        )
        .require_linearizability(SequentialModel::new(0u64).add_operation(
            |count, _: &append::Request, position| {
                *count += 1;
                position.is_none_or(|position| position == count)
            },
        ));
    (0..append_count).fold(scenario, |scenario, _| {
        scenario.add_request("client", append::Request {})
    })
}
