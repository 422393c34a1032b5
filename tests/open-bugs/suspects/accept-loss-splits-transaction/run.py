"""Only the sequencer's disks are lost. After `accept-loss`, one shard aborts its intact part of a transaction that the other has applied."""

import shutil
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
        cluster.require_commit({key: "old" for key in keys})
        time.sleep(1)
        sequencers = cluster.groups[cluster.sequencer_group]
        # The sequencer fails after its slice has reached shard-0, and before it reaches shard-1.
        cluster.set_partition(cluster.groups["shard-1"], sequencers * has_trigger, is_one_way=True)
        print(f"Acknowledged {keys}=new: {cluster.require_commit({key: 'new' for key in keys})}")
        time.sleep(0.3)
        cluster.kill_nodes(sequencers)
        cluster.kill_nodes(list(cluster.nodes), signal.SIGTERM)
        for name in sequencers:
            shutil.rmtree(cluster.get_node_directory(name))
        for command in ("down", "accept-loss"):
            result = cluster.run_pavane(command)
            require(result.returncode == 0, f"`{command}` failed: {result.stderr}")
        cluster.start_cluster()
        items = require(wait_until(lambda: cluster.read_keys(keys), 20), f"the read failed: {cluster.last_response}")
        print(f"Read: {items}")
        if [value for value, _ in items.values()] != ["new", "new"]:
            return f"an acknowledged transaction whose parts were both on disk is half applied: {items}"


run_main(run_experiment)
