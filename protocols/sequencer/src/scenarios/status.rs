//! What a subscriber concludes from its pings and probes.

use super::create_cluster;
use super::driver::ping_cluster;
use crate::Subscriber;
use pavane::checker::prelude::*;

fn find_subscriber(predicate: fn(&Subscriber) -> bool) -> impl Fn(&NodeView) -> bool {
    move |node| node.get_role().is_some_and(predicate)
}

fn has_stalled_member(subscriber: &Subscriber, problem_prefix: &str) -> bool {
    !subscriber.contact.stalled_members.is_empty()
        && (subscriber.probe_problem.as_ref()).is_some_and(|text| text.starts_with(problem_prefix))
}

/// Whether the third ping has begun, and neither the source nor the sequencer has answered any.
fn lacks_all_answers(subscriber: &Subscriber) -> bool {
    (
        subscriber.contact.ping_count,
        subscriber.contact.answered_count,
    ) == (3, 0)
}

/// The only subscriber is a majority of all, once it has answered its own ping.
fn create_unanswered_pings() -> Scenario {
    let client = (0..3).fold(Client::new(), |client, _| {
        client.send("client", ping_cluster::Request {})
    });
    create_cluster("unanswered-pings", 1, 0)
        .set_parameter("contact_limit", 2)
        .add_client(client)
        .add_node_invariant("contact is lost only after two unanswered pings", |node| {
            node.get_role::<Subscriber>()
                .is_none_or(|subscriber| !subscriber.may_refuse() || lacks_all_answers(subscriber))
        })
        .expect_node("contact is lost", find_subscriber(Subscriber::may_refuse))
        .expect_node(
            "a majority of subscribers waits for elections",
            find_subscriber(|subscriber| lacks_all_answers(subscriber) && !subscriber.may_refuse()),
        )
}

pub fn list_scenarios() -> Vec<Scenario> {
    vec![
        create_unanswered_pings(),
        create_cluster("first-probe", 1, 0)
            .limit_starts("probe", 1)
            .limit_timeouts(2)
            .add_node_invariant(
                "a subscriber has a problem until all have answered",
                |node| {
                    node.get_role::<Subscriber>().is_none_or(|subscriber| {
                        subscriber.is_healthy == subscriber.probe_problem.is_none()
                    })
                },
            )
            .add_node_invariant("one lost probe stalls no member", |node| {
                node.get_role::<Subscriber>()
                    .is_none_or(|subscriber| subscriber.contact.stalled_members.is_empty())
            })
            .expect_node(
                "a probe without answers starts the pings",
                find_subscriber(Subscriber::is_contact_due),
            ),
        create_cluster("silent-writer", 1, 0)
            .limit_starts("probe", 2)
            .limit_timeouts(2)
            .expect_node(
                "a silent writer counts as stalled",
                find_subscriber(|subscriber| {
                    has_stalled_member(subscriber, "no answer from writer")
                }),
            ),
        create_cluster("slow-writer", 1, 0)
            .limit_starts("probe", 2)
            .limit_timeouts(2)
            .require_progress(&[])
            .add_progress_goal(
                "no member that answers holds back transactions",
                |node| {
                    let subscriber = node.get_role::<Subscriber>()?;
                    Some(
                        subscriber
                            .are_responsive(&subscriber.contact.stalled_members)
                            .is_ready(),
                    )
                },
                |views: &[bool]| !views.contains(&false),
            )
            .expect_node(
                "a stalled writer that answers late gets transactions",
                find_subscriber(|subscriber| {
                    let stalled = &subscriber.contact.stalled_members;
                    has_stalled_member(subscriber, "no answer from writer")
                        && subscriber.are_responsive(stalled).is_ready()
                }),
            ),
        create_cluster("recovering-writer", 1, 0)
            .allow_restarts("writer", 1, &[Disk::Intact])
            .limit_starts("probe", 2)
            .expect_node(
                "a writer without a session counts as stalled",
                find_subscriber(|subscriber| has_stalled_member(subscriber, "waiting for writer")),
            ),
    ]
}
