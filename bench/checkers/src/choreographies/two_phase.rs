//! One transaction of two-phase commit. Any resource manager may abort instead of preparing, and the
//! transaction manager may time out at any moment.

use pavane::checker::prelude::*;
use pavane::prelude::*;

const VOTE_TIMEOUT: Duration = Duration::from_secs(1);

choreography! {
    protocol TwoPhase;

    role Coordinator {}
    role Manager[] {
        is_committed: Option<bool>,
    }

    node coordinator { Coordinator }
    node manager { Manager }

    // The scenario loses no message, so no manager misses the request before its label.
    #[allow(partial_gather)]
    on request commit() -> bool at coordinator: Coordinator {
        let managers: [Manager] = coordinator.(context.list_members::<Manager>());
        coordinator.(()) -> managers._prepare: ();
        let is_prepared: bool = choose managers.(vec![false, true]);
        managers.(self.cast_vote(is_prepared))? -> coordinator.votes: join ()
            until all or timeout (VOTE_TIMEOUT);
        if coordinator.(votes.is_met()) {
            managers.{ self.is_committed = Some(true); }
            return coordinator.(true);
        } else {
            managers.{ self.is_committed = Some(false); }
            return coordinator.(false);
        }
    }
}

impl Manager {
    fn cast_vote(&mut self, is_prepared: bool) -> Option<()> {
        self.is_committed = (!is_prepared).then_some(false);
        is_prepared.then_some(())
    }
}

/// Creates the scenario with `manager_count` resource managers.
pub fn create_scenario(manager_count: usize) -> Scenario {
    Scenario::new("two-phase")
        .limit_other_starts(0)
        .limit_other_timeouts(0)
        .add_nodes(nodes::coordinator(), 1)
        .add_nodes(nodes::manager(), manager_count)
        .add_request("coordinator", commit::Request {})
        .limit_timeouts(1)
        .allow_deadlock()
        .add_pair_invariant(
            "consistent",
            |node: &NodeView| node.get_role::<Manager>()?.is_committed,
            |left: &bool, right| left == right,
        )
        .expect_response("a commit", |_: &commit::Request, is_committed| {
            *is_committed
        })
        .expect_response("an abort", |_: &commit::Request, is_committed| {
            !*is_committed
        })
}
