//! A spawned durable transfer debits the source, and never ends if the target rejects the credit.

use pavane::checker::prelude::*;
use pavane::prelude::*;

choreography! {
    protocol Transfers;

    role Source { durable debited: Cell<u64>, durable settled: Cell<u64>, is_ready: bool }
    role Target { durable credited: Cell<u64> }

    node source { Source }
    node target { Target }

    /// The planted bug: the target sends no answer to an amount above 10.
    durable procedure transfer(amount: u64) at source: Source {
        source.{ *self.debited += amount; }
        let target: Target = source.(context.get_single_member::<Target>());
        source.(amount) -> target.amount: u64;
        target.((amount <= 10).then(|| *self.credited += amount))? -> source._: ();
        source.{ *self.settled += amount; }
    }

    on request submit(amount: u64) at source: Source {
        spawn transfer(amount) at source;
    }

    /// No scenario starts this procedure, and it calls no other.
    on request await_ready() at source: Source {
        within source.(Duration::from_secs(1)) { wait source.(self.is_ready); }
    }
}

pub fn list_scenarios() -> Vec<Scenario> {
    vec![
        Scenario::new("transfer")
            .add_nodes(nodes::source(), 1)
            .add_nodes(nodes::target(), 1)
            .add_request("source", submit::Request { amount: 20 }),
    ]
}
