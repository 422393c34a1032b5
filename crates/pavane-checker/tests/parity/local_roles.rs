//! `run_unreplicated` may omit only the roles of a log.

use pavane::checker::prelude::*;
use pavane::checker::system::SystemMachine;
use pavane::prelude::*;

use crate::support::assert_passes;

choreography! {
    protocol Locking;

    role Lock { durable is_held: Cell<bool> }
    role Leader[] {}
    role Replica[] {}
    role Cleaner[] {}
    role Auditor[] {}

    node plain { Leader, Replica, replicated Lock }
    node cleaned { Leader, Replica, replicated Lock, Cleaner }
    node without_log { replicated Lock, Cleaner }
    node audited { Leader, Replica, replicated Lock, Auditor }

    on start announce at leader: Leader {
        let replicas: [Replica] = leader.(context.list_group());
        leader.(()) -> replicas._: ();
    }

    on start free_lock at cleaner: Cleaner {
        let lock: Lock = cleaner.(context.get_single_member::<Lock>());
        lock.{ *self.is_held = false; }
    }

    on start audit at auditor: Auditor {
        auditor.{ assert!(context.count_members::<Lock>() == 0); }
    }
}

#[test]
fn a_kind_with_a_role_beside_its_log_is_refused() {
    for (kind, role_name) in [
        (nodes::cleaned(), "`Cleaner`"),
        (nodes::without_log(), "`Cleaner`"),
        (nodes::audited(), "`Auditor`"),
    ] {
        let scenario = Scenario::new("lock")
            .run_unreplicated(kind.name)
            .add_nodes(kind, 1);
        let error = SystemMachine::new(&describe_system(), &scenario, &[]).err();
        let error = error.unwrap_or_else(|| panic!("the scenario omits {role_name}"));
        assert!(error.contains(role_name), "{error}");
    }
}

#[test]
fn the_contract_names_the_omitted_roles() {
    let scenario = Scenario::new("lock").run_unreplicated("plain");
    let report = assert_passes(describe_system(), scenario.add_nodes(nodes::plain(), 1));
    assert!(
        report.contracts.concat().contains("`Leader`, `Replica`"),
        "{report}"
    );
}
