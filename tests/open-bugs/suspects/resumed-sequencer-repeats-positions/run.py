"""One machine of the sequencer returns to a snapshot with memory while its leader is down. The new leader reassigns positions."""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from cluster import FAULT_INJECTION, Cluster, require, run_main

COMMIT_COUNT = 50


def run_experiment(has_trigger):
    with Cluster(shard_count=2, topology_suffix=FAULT_INJECTION) as cluster:
        cluster.start_cluster()
        first_key, second_key = cluster.find_group_keys()
        time.sleep(1)
        leader, resumed, isolated = names = cluster.list_leader_first(cluster.sequencer_group)
        snapshot = cluster.take_snapshot(cluster.get_machine(resumed))
        cluster.set_partition([isolated], [name for name in cluster.nodes if name != isolated])
        positions = [cluster.require_commit({first_key: str(value)})["position"] for value in range(1, COMMIT_COUNT + 1)]
        print(f"Acknowledged positions {positions[0]} to {positions[-1]}")
        time.sleep(2)

        cluster.kill_nodes([leader])
        cluster.roll_back(cluster.get_machine(resumed), snapshot, memory="snapshot" if has_trigger else "reboot")
        cluster.set_partition([isolated], [])
        cluster.start_nodes([resumed])
        if not has_trigger:
            cluster.start_nodes([leader])
        later = cluster.retry_commit({second_key: "later"}, timeout_s=20)
        print(f"Next commit: {later or cluster.last_response}")
        page = cluster.call_store("read_log", {"from": positions[0], "limit": 2})
        print(f"Log from {positions[0]}: {page or cluster.last_response}")
        both = cluster.retry_commit({first_key: "both", second_key: "both"}, timeout_s=5)
        print(f"Transaction: {both or cluster.last_response}; read: {cluster.read_keys([first_key, second_key]) or cluster.last_response}")
        print(cluster.describe_nodes(names + cluster.gateway_names))
        if later and later["position"] <= positions[-1]:
            return f"a commit is acknowledged at position {later['position']} after another at {positions[-1]}"
        require(has_trigger or later, "the control does not serve")


run_main(run_experiment)
