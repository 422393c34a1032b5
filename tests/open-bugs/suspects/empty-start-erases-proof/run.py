"""Replicas start once while their volume is not mounted, and then on its snapshot. The first start has erased the evidence."""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from cluster import Cluster, run_main, wait_until

COMMIT_COUNT = 50


def run_experiment(has_trigger):
    with Cluster(is_colocated=True) as cluster:
        cluster.start_cluster()
        cluster.require_commit({"counter": "0"})
        time.sleep(1)
        machines = list(cluster.disks)
        snapshots = {machine: cluster.take_snapshot(machine) for machine in machines}
        for value in range(1, COMMIT_COUNT + 1):
            cluster.require_commit({"counter": str(value)})
        cluster.kill_nodes(cluster.replicas)
        if has_trigger:
            for machine in machines:
                memory_directory = cluster.disks[machine][2]
                cluster.install_empty_disk(machine)
                cluster.disks[machine] = (*cluster.disks[machine][:2], memory_directory)
            cluster.start_nodes(cluster.replicas)
            time.sleep(3)
            print(cluster.describe_nodes(cluster.replicas[:1]))
        cluster.kill_nodes(cluster.replicas)
        for machine in machines:
            cluster.roll_back(machine, snapshots[machine], memory="current")
        cluster.start_nodes(cluster.replicas)
        items = wait_until(lambda: cluster.read_keys(["counter"]), 15)
        print(f"Read: {items or cluster.last_response}\n{cluster.describe_nodes()}")
        if items and items["counter"][0] != str(COMMIT_COUNT):
            return f"the read returns counter={items['counter'][0]} after {COMMIT_COUNT} was acknowledged"


run_main(run_experiment)
