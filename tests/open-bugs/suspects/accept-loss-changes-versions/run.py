"""`accept-loss` on disks that have lost nothing changes the version of an acknowledged transaction, and discards intact watermarks."""

import signal
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from cluster import FAULT_INJECTION, Cluster, require, run_main, wait_until


def run_experiment(has_trigger):
    with Cluster(shard_count=2, has_disks=False, topology_suffix=FAULT_INJECTION) as cluster:
        cluster.start_cluster()
        keys = cluster.find_group_keys()
        sequencer = cluster.list_leader_first(cluster.sequencer_group)[0]
        cluster.kill_nodes([sequencer])
        early = cluster.require_commit({"early": "1"})
        early_watermark = cluster.last_watermark
        cluster.start_nodes([sequencer])
        for value in range(20):
            cluster.require_commit({keys[value % 2]: "old"})
        time.sleep(2)
        # The cluster stops before the shards have received the slices of the last cut.
        cluster.set_partition(
            cluster.groups["shard-0"] + cluster.groups["shard-1"], cluster.groups[cluster.sequencer_group], is_one_way=True
        )
        last = cluster.require_commit({key: "new" for key in keys})
        cluster.kill_nodes(list(cluster.nodes), signal.SIGTERM)
        print(f"Acknowledged early=1: {early}, and 21 commits later {keys}=new: {last}")
        for command in ["down"] + ["accept-loss"] * has_trigger:
            result = cluster.run_pavane(command)
            require(result.returncode == 0, f"`{command}` failed: {result.stderr}")
        cluster.start_cluster()
        items = require(wait_until(lambda: cluster.read_keys(keys + ["early"]), 20), f"the read failed: {cluster.last_response}")
        status = require(cluster.call_store("verify_history", {"watermarks": [early_watermark]}), "verify_history failed")["status"]
        update = cluster.require_commit({keys[0]: "next"}, {keys[0]: last["version"]})
        print(f"Read: {items}\nWatermark of the early commit: {status}\nCommit under the acknowledged version: {update}")
        if items[keys[0]] != ("new", last["version"]) or status != "intact":
            return f"version {last['version']} became {items[keys[0]][1]}, a commit under it gets `{update['status']}`, and the watermark of position {early['position']} is `{status}`"


run_main(run_experiment)
