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

mod redelivery {
    use super::*;

    choreography! {
        protocol Redelivery;

        role Primary {}
        role Backup[] { has_update: bool }

        node primary { Primary }
        node backup { Backup }

        on request write() at primary: Primary {
            let backups: [Backup] = primary.(context.list_members::<Backup>());
            primary.(()) -> backups._: ();
            if backups.(self.has_update) {
                backups.{ assert!(self.has_update); }
            }
            backups.{ self.has_update = true; }
            backups.(()) -> primary._: join () until all;
        }
    }

    /// Decoupled search delivers an answered message again, to test that this has no effect.
    #[test]
    fn a_branch_that_only_a_second_delivery_takes_is_unreached() {
        for engine in [Engine::Stateful, Engine::Decoupled] {
            let scenario = Scenario::new("redelivery")
                .add_nodes(nodes::primary(), 1)
                .add_nodes(nodes::backup(), 2)
                .add_request("primary", write::Request {})
                .set_engine(engine);
            let report = assert_passes(describe_system(), scenario);
            let unreached = &report.coverage["branch"].unreached;
            assert_eq!(unreached.len(), 1, "{engine:?}: {unreached:?}");
        }
    }
}
