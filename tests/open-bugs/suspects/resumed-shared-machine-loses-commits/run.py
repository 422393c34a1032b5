"""A resumed snapshot on three machines that each host a replica of the shard and of the sequencer. Both groups lose the same commits, so they agree."""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from cluster import FAULT_INJECTION, Cluster, require, run_main, wait_until

COMMIT_COUNT = 200


def run_experiment(has_trigger):
    with Cluster(is_colocated=True, topology_suffix=FAULT_INJECTION) as cluster:
        cluster.start_cluster()
        cluster.require_commit({"counter": "0"})
        time.sleep(1)
        crashed, resumed, isolated = map(cluster.get_machine, cluster.list_leader_first("shard-0"))
        snapshot = cluster.take_snapshot(resumed)
        isolated_names = cluster.list_machine_nodes(isolated)
        cluster.set_partition(isolated_names, [name for name in cluster.nodes if name not in isolated_names])
        positions = [cluster.require_commit({"counter": str(value)})["position"] for value in range(1, COMMIT_COUNT + 1)]
        print(f"Acknowledged counter=1 to {COMMIT_COUNT} at positions {positions[0]} to {positions[-1]}")
        watermark = cluster.last_watermark
        time.sleep(3)

        cluster.kill_nodes(cluster.list_machine_nodes(crashed))
        cluster.roll_back(resumed, snapshot, memory="snapshot" if has_trigger else "reboot")
        cluster.set_partition(isolated_names, [])
        cluster.start_nodes(cluster.list_machine_nodes(resumed))
        items = wait_until(lambda: cluster.read_keys(["counter"]), 15)
        print(f"Read without the crashed machine: {items or cluster.last_response}")
        later = items and cluster.retry_commit({"later": "1"}, timeout_s=10)
        print(f"Next commit: {later}; verify_history: {items and cluster.call_store('verify_history', {'watermarks': [watermark]})}")
        if items and items["counter"][0] != str(COMMIT_COUNT):
            return f"the read returns counter={items['counter'][0]} after {COMMIT_COUNT} was acknowledged; the next commit got {later}"
        cluster.start_nodes(cluster.list_machine_nodes(crashed))
        require(has_trigger or wait_until(lambda: cluster.read_keys(["counter"]), 20), "the control does not serve")


run_main(run_experiment)
