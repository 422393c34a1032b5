//! The coverage of a scenario includes the code of the node kinds that it lacks.

use pavane::checker::prelude::*;
use pavane::prelude::*;

use crate::support::assert_passes;

choreography! {
    protocol Archives;

    role Counter { count: u64 }
    role Archive { count: u64 }
    role Unhosted { count: u64 }

    node counter { Counter }
    #[optional]
    node archive { Archive }

    on request increment() at counter: Counter {
        counter.{ self.count += 1; }
    }

    on request store() at archive: Archive {
        archive.{ self.count -= 1; }
    }

    on request discard() at unhosted: Unhosted {
        unhosted.{ self.count -= 1; }
    }
}

#[test]
fn the_procedures_of_an_absent_node_kind_are_unreached() {
    let scenario = Scenario::new("coverage")
        .add_nodes(nodes::counter(), 1)
        .add_request("counter", increment::Request {});
    let report = assert_passes(describe_system(), scenario);
    let unreached = &report.coverage["statement"].unreached;
    assert!(
        !unreached.is_empty() && unreached.iter().all(|site| site.contains(" store: ")),
        "{unreached:?}"
    );
}
