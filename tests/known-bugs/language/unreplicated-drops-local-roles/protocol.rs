//! Each node of a replicated lock hosts a janitor, which frees the lock when its node starts.

use pavane::checker::prelude::*;
use pavane::prelude::*;

choreography! {
    protocol Locking;
    use protocol replicated_log::ReplicatedLog;
    use role replicated_log::Leader;
    use role replicated_log::Replica;

    role Lock { durable holder: Cell<Option<u64>> }
    role Janitor[] {}

    node lock { Leader, Replica, replicated Lock, Janitor }

    on request acquire(client: u64) -> bool at lock: Lock {
        if lock.(self.holder.is_some()) { return lock.(false); }
        lock.{ *self.holder = Some(client); }
        return lock.(true);
    }

    /// The planted bug: it frees the lock of a live holder.
    on start free_lock at janitor: Janitor {
        let lock: Lock = janitor.(context.get_single_member::<Lock>());
        janitor.(()) -> lock._: ();
        lock.{ *self.holder = None; }
    }
}

pub fn list_scenarios() -> Vec<Scenario> {
    let model = SequentialModel::new(false).add_operation(|is_held, _: &acquire::Request, response| {
        let is_granted = !std::mem::replace(is_held, true);
        response.is_none_or(|&response| response == is_granted)
    });
    vec![
        Scenario::new("exclusion")
            .add_nodes(nodes::lock(), 1)
            .run_unreplicated("lock")
            // CONTROL_NODES
            .add_request("lock", acquire::Request { client: 1 })
            .add_request("lock", acquire::Request { client: 2 })
            .require_linearizability(model),
    ]
}
