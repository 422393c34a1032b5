#!/usr/bin/env python3
"""A keyed call does not join the instance that the same call started before an upgrade.

Without options, e480ed5 stores the instance and this checkout resumes it, with the same source.
With `--attribute`, both builds use this checkout, and `#[key(u32)]` becomes `#[key(u64)]`."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from protocol_cluster import CHECKOUT, PREVIOUS_RELEASE, Cluster, HarnessError, run_find

SOURCE = """use pavane::prelude::*;
choreography! {
    protocol Billing;
    role Server { durable is_settled: Cell<bool>, durable charge_count: Cell<u64> }
    node server { Server }
    ATTRIBUTE
    durable procedure charge() at server: Server {
        server.{ *self.charge_count += 1; }
        wait server.(*self.is_settled);
    }
    durable procedure charge_default() at server: Server { call charge() at server key (LITERAL); }
    OTHER_CALLER
    on request begin() at server: Server { spawn charge_default() at server; }
    on request get_count() -> u64 at server: Server { return server.(*self.charge_count); }
}
pub fn list_scenarios() -> Vec<pavane::checker::prelude::Scenario> { Vec::new() }
"""
OTHER_CALLER = (
    "on request charge_account(id: u64) at server: Server { call charge() at server key (id); }"
)


def create_source(attribute="", literal="0", other_caller=""):
    return (
        SOURCE.replace("ATTRIBUTE", attribute)
        .replace("LITERAL", literal)
        .replace("OTHER_CALLER", other_caller)
    )


def run_experiment(is_control):
    if "--attribute" in sys.argv:
        first_checkout = CHECKOUT
        sources = [
            create_source("#[key(u32)]"),
            create_source("#[key(u32)]" if is_control else "#[key(u64)]"),
        ]
    else:
        first_checkout = PREVIOUS_RELEASE
        sources = [
            create_source(literal="0u64" if is_control else "0", other_caller=OTHER_CALLER)
        ] * 2
    with Cluster("find-stored-key", sources[0], '[[group]]\nkind = "server"\n') as cluster:
        cluster.select_checkout(first_checkout)
        cluster.start_cluster()
        for _ in range(2):
            cluster.call_procedure("server-0", "begin")
        if (count := cluster.call_procedure("server-0", "get_count")) != 1:
            raise HarnessError(f"the first build started {count} instances")
        cluster.run_cluster_command("kill", "server-0")
        cluster.select_checkout(CHECKOUT)
        cluster.write_source(sources[1])
        if refusal := cluster.try_start_cluster("charge"):
            return False, refusal
        cluster.call_procedure("server-0", "begin")
        count = cluster.call_procedure("server-0", "get_count")
        return (
            count != 1,
            f"`charge` has started {count} times for one key, and no instance has ended",
        )


run_find(run_experiment)
