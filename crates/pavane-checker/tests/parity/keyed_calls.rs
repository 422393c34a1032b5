//! A call with `key` makes its callee durable, although no procedure is marked so.

use pavane::checker::prelude::*;
use pavane::checker::run::Verdict;
use pavane::prelude::*;

use crate::support::check_with;

choreography! {
    protocol Cache;

    role Front {}
    role Back {}

    node front { Front }
    node back { Back }

    procedure fetch() at front: Front {
        let back: Back = front.(context.get_single_member::<Back>());
        back.(()) -> front._: ();
    }

    on request get() at front: Front {
        call fetch() at front key (0u8);
    }
}

#[test]
fn a_keyed_callee_gets_the_budgets_of_durable_messages() {
    let scenario = Scenario::new("cache")
        .add_nodes(nodes::front(), 1)
        .add_nodes(nodes::back(), 1)
        .add_request("front", get::Request {})
        .allow_duplicates(1)
        .set_engine(Engine::Stateful);
    let (report, _) = check_with(describe_system(), scenario, |arguments| {
        arguments.time_limit = Some(Duration::from_secs(20))
    });
    assert_eq!(report.result, Verdict::Passed, "{report}");
    for bound in ["duplicates <= 1", "collections <= 0"] {
        assert!(format!("{report:#}").contains(bound), "{report}");
    }
}
