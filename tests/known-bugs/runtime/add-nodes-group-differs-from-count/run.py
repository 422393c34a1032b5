#!/usr/bin/env python3
"""`add_nodes(kind, 3)` is one group and `count = 3` is three, so a checked lock has several holders."""

import sys
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(DIRECTORY.parent / "harness"))
from runtime_cluster import Cluster, run_find


def run_experiment(is_control):
    topology = f'[[group]]\nkind = "peer"\n{"replicas" if is_control else "count"} = 3\n'
    with Cluster("find-list-group", (DIRECTORY / "protocol.rs").read_text(), topology) as cluster:
        exit_code = cluster.run_check()
        if error := cluster.try_start_cluster("peer"):
            return False, f"the topology is refused: {error}"
        holders = [name for name in cluster.addresses if cluster.call_procedure(name, "acquire")]
        return exit_code == 0 and len(
            holders
        ) > 1, f"`pavane check` exits with {exit_code}; holders in the cluster: {holders}"


run_find(run_experiment)
