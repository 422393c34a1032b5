#!/usr/bin/env python3
"""`run_unreplicated` silently omits every other role of the node kind, so their bugs pass."""

import sys
import time
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(DIRECTORY.parent / "harness"))
from protocol_cluster import Cluster, HarnessError, run_find, wait_until

TOPOLOGY = '[[group]]\nkind = "lock"\nreplicas = 3\n'


def run_experiment(is_control):
    source, topology = (DIRECTORY / "protocol.rs").read_text(), TOPOLOGY
    if is_control:
        source = source.replace(
            "replicated Lock, Janitor }", "replicated Lock }\n    node janitor { Janitor }"
        )
        source = source.replace("// CONTROL_NODES", ".add_nodes(nodes::janitor(), 1)")
    with Cluster("find-local-roles", source, topology) as cluster:
        report = cluster.check_scenario("exclusion")
        if report["exit_code"] != 0:
            return False, f"the checker exits with {report['exit_code']}: {report['violation']}"
        cluster.start_cluster()
        leader = wait_until(lambda: cluster.find_leader("lock"), 30)
        time.sleep(2)
        if not cluster.call_procedure(leader, "acquire", client=1):
            raise HarnessError("the first client did not get the lock")
        follower = next(name for name in cluster.addresses if name != leader)
        cluster.run_cluster_command("kill", follower)
        cluster.start_cluster()
        acquire = lambda: cluster.send_request(
            cluster.find_leader("lock") or leader, "acquire", client=2
        ) == (200, True)
        if not wait_until(acquire, 10):
            raise HarnessError("the cluster did not show the planted bug")
        return (
            True,
            "`pavane check` passes, and a cluster grants the lock to two clients after one restart",
        )


run_find(run_experiment)
