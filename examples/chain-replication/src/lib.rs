//! Chain replication (van Renesse and Schneider). Writes enter at the head, and reads see the tail.
//! The length of the chain comes from the topology.

use pavane::checker::prelude::*;
use pavane::prelude::*;

const APPLIED: Signal = Signal::new("applied");

choreography! {
    protocol ChainReplication;

    role Link[ordered] {
        /// The number of writes that this link has applied.
        durable version: Cell<u64>,
        durable value: Cell<String>,
    }

    node link { Link }

    durable on request write(value: String) -> u64 at entry: Link {
        let head: Link = entry.(context.get_member_at::<Link>(0));
        entry.(value) -> head.value: String;
        let version: u64 = head.(*self.version + 1);
        call propagate(version, value) at head;
        head.(version) -> entry.version: u64;
        return entry.(version);
    }

    /// Applies a write here and on the rest of the chain. The network reorders, so a link waits for
    /// the write before it.
    procedure propagate(version: u64, value: String) at link: Link {
        wait link.(APPLIED.until_level(*self.version, version - 1));
        link.{
            self.version.set(version);
            self.value.set(value.clone());
            context.notify_level(APPLIED, version);
        }
        let next_index: usize = link.(context.get_index::<Link>(link) + 1);
        if link.(next_index < context.count_members::<Link>()) {
            let successor: Link = link.(context.get_member_at::<Link>(next_index));
            link.((version, value)) -> successor.update: (u64, String);
            call propagate(update.0, update.1) at successor;
            successor.(()) -> link._: ();
        }
    }

    on request read() -> String at entry: Link {
        let tail: Link = entry.(context.get_member_at::<Link>(context.count_members::<Link>() - 1));
        entry.(()) -> tail._: ();
        tail.(self.value.to_string()) -> entry.value: String;
        return entry.(value);
    }
}

/// Lists the scenarios that `pavane check` explores.
pub fn list_scenarios() -> Vec<Scenario> {
    let model = SequentialModel::new(String::new())
        .add_operation(|value, request: &write::Request, _| {
            value.clone_from(&request.value);
            true
        })
        .add_operation(|value, _: &read::Request, response| {
            response.is_none_or(|read| read == value)
        });
    let head = || Target::node("link", 0);
    let scenario = Scenario::new("two-writes")
        .add_nodes(nodes::link(), [1, 3])
        .add_request(head(), write::Request { value: "a".into() })
        .add_client(
            Client::new()
                .send(head(), write::Request { value: "b".into() })
                .send("link", read::Request {}),
        )
        .allow_restarts("link", 1, &[Disk::Intact])
        .require_linearizability(model)
        .require_progress(&[])
        .add_progress_goal(
            "all links hold one version",
            |node| node.get_role::<Link>().map(|link| *link.version),
            |versions: &[u64]| versions.iter().all(|version| *version == versions[0]),
        )
        .expect_response("a read of the other write", |_: &read::Request, value| {
            value == "a"
        });
    vec![scenario]
}
