#!/usr/bin/env python3
"""One broken link between two of three machines stops all commits for as long as it lasts.

`--control` cuts the shard leader's machine off from every node instead, which the store tolerates.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from cluster import Cluster, require, run_main, send_request, wait_until

OBSERVATION_S = 45


def run_experiment(has_trigger):
    with Cluster(topology_suffix="[runtime]\nallow_fault_injection = true") as cluster:
        cluster.start_cluster()
        require(
            wait_until(lambda: cluster.commit_writes({"key": "first"}), 20),
            "the first commit failed",
        )
        shard_machine, sequencer_machine = (
            cluster.nodes[cluster.find_leader(group)]["machine"]
            for group in ["shard-0", "sequencer-0"]
        )
        require(shard_machine != sequencer_machine, "one machine leads both groups")
        near_nodes = cluster.list_machine_nodes(shard_machine)
        far_nodes = (
            cluster.list_machine_nodes(sequencer_machine)
            if has_trigger
            else [name for name in cluster.nodes if name not in near_nodes]
        )
        for name in near_nodes:
            status, body = send_request(
                cluster.nodes[name]["address"],
                "/partition",
                {"drop_to": far_nodes, "drop_from": far_nodes},
            )
            require(status == 200, f"POST /partition failed: {body}")
        print(f"{near_nodes} cannot reach {far_nodes}")
        start_time = time.monotonic()
        commit = wait_until(lambda: cluster.commit_writes({"key": "second"}, 16), OBSERVATION_S)
        print(f"after {time.monotonic() - start_time:.1f} s: {cluster.last_response}")
        print(f"read: {send_request(cluster.gateways[0], '/v1/read', {'keys': ['key']}, 16)}")
        print(cluster.describe_nodes())
        print(f"every node reports is_serving: {cluster.is_serving()}")
        return (
            None
            if commit
            else f"no commit for {OBSERVATION_S} s, although each group has a connected majority that reaches the other's"
        )


run_main(run_experiment)
