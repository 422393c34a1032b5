"""One shard group returns to snapshots from before a `conflict`. Nobody detects it, and a delayed attempt of that request commits."""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from cluster import Cluster, require, run_main


def run_experiment(has_trigger):
    with Cluster() as cluster:
        cluster.start_cluster()
        cluster.require_commit({"key": "1"})
        time.sleep(1)
        machines = [cluster.get_machine(name) for name in cluster.groups["shard-0"]]
        snapshots = {machine: cluster.take_snapshot(machine) for machine in machines}

        def send_attempt():
            return cluster.commit_writes({"key": "2"}, {"key": None}, client_id="delayed", request_id=1)

        require(send_attempt() == {"status": "conflict"}, f"expected a conflict, got {cluster.last_response}")
        watermark = cluster.last_watermark
        time.sleep(3)
        for machine in machines:
            cluster.roll_back(machine, snapshots[machine]) if has_trigger else cluster.cut_power(machine)
        cluster.start_nodes(cluster.groups["shard-0"])
        if not cluster.retry_commit({"key": None}, timeout_s=15):
            require(has_trigger, "the control does not serve")
            return print(f"Refused: {cluster.last_response}")
        outcome, history = send_attempt(), cluster.call_store("verify_history", {"watermarks": [watermark]})
        print(f"The delayed attempt: {outcome}; the conflict's watermark: {history}")
        if outcome and outcome["status"] == "committed":
            return f"a request committed at position {outcome['position']} after its `conflict`, and `verify_history` says `{history['status']}`"


run_main(run_experiment)
