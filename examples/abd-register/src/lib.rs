//! The multi-writer register of Attiya, Bar-Noy and Dolev. It needs no leader: each operation reads a
//! majority and then writes one.

use pavane::checker::prelude::*;
use pavane::prelude::*;

/// A value, ordered by a timestamp that no other write has.
#[pavane::data]
#[derive(Default, PartialOrd, Ord)]
pub struct Stamped {
    counter: u64,
    writer_index: usize,
    value: u64,
}

choreography! {
    protocol AbdRegister;

    role Proxy[ordered] {
        /// The highest counter that this proxy has used.
        durable counter: Cell<u64>,
    }
    role Replica[] {
        durable stored: Cell<Stamped>,
    }

    node proxy { Proxy }
    node replica { Replica }

    on request write(value: u64) -> () at proxy: Proxy {
        let latest: Stamped = call query_majority() at proxy;
        proxy.{ *self.counter = latest.counter.max(*self.counter) + 1; }
        let writer_index = proxy.(context.get_index::<Proxy>(proxy));
        call update_majority(Stamped { counter: *self.counter, writer_index, value }) at proxy;
        return proxy.(());
    }

    /// Writes back what it read, so that no later read returns an older value.
    on request read() -> u64 at proxy: Proxy {
        let latest: Stamped = call query_majority() at proxy;
        call update_majority(latest.clone()) at proxy;
        return proxy.(latest.value);
    }

    procedure query_majority() -> Stamped at proxy: Proxy {
        let replicas: [Replica] = proxy.(context.list_members::<Replica>());
        proxy.(()) -> replicas._: ();
        replicas.(Max((*self.stored).clone())) -> proxy.replies: join Max<Stamped> until majority;
        return proxy.(replies.into_value().map(|latest| latest.0).unwrap_or_default());
    }

    procedure update_majority(update: Stamped) at proxy: Proxy {
        let replicas: [Replica] = proxy.(context.list_members::<Replica>());
        proxy.(update) -> replicas.update: Stamped;
        replicas.(self.stored.set(update.max((*self.stored).clone()))) -> proxy._: join () until majority;
    }
}

/// Lists the scenarios that `pavane check` explores.
pub fn list_scenarios() -> Vec<Scenario> {
    let model = SequentialModel::new(0u64)
        .add_operation(|value, request: &write::Request, _| {
            *value = request.value;
            true
        })
        .add_operation(|value, _: &read::Request, response| {
            response.is_none_or(|read| read == value)
        });
    let reader = || Target::node("proxy", 1);
    let scenario = Scenario::new("write-and-two-reads")
        .add_nodes(nodes::proxy(), 2)
        .add_nodes(nodes::replica(), 3)
        .add_request(Target::node("proxy", 0), write::Request { value: 1 })
        .add_client(
            Client::new()
                .send(reader(), read::Request {})
                .send(reader(), read::Request {}),
        )
        .allow_restarts("replica", 1, &[Disk::Intact])
        .require_linearizability(model)
        .expect_response("a read of the write", |_: &read::Request, value| {
            *value == 1
        });
    vec![scenario]
}
