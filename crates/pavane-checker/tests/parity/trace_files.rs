//! Each scenario has a trace file of its own.

use pavane::checker::prelude::*;
use pavane::prelude::*;

use crate::support::create_arguments;

choreography! {
    protocol Failures;

    role Server {}

    node server { Server }

    on start fail at server: Server {
        assert server.(context.count_members::<Server>() == 0);
    }
}

#[test]
fn names_that_differ_only_in_punctuation_have_distinct_traces() {
    let scenarios =
        ["a b", "a_b", "a/b"].map(|name| Scenario::new(name).add_nodes(nodes::server(), 1));
    let directory = tempfile::tempdir().unwrap();
    let checker = Checker::new("test", describe_system(), &scenarios);
    for report in checker
        .check_scenarios(&create_arguments(&directory), |_| {})
        .unwrap()
    {
        let trace = pavane::checker::trace::Trace::load(&report.trace_path.unwrap()).unwrap();
        assert_eq!(trace.scenario, report.name);
    }
}
