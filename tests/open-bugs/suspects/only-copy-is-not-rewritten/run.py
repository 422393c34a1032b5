"""A shard of one replica finds a flipped bit while it has the data in memory. After a clean restart, the data is lost."""

import signal
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from cluster import Cluster, require, run_main, wait_until

MARKER = "acknowledged-value"


def run_experiment(has_trigger):
    with Cluster(replica_count=1, has_disks=False) as cluster:
        cluster.start_cluster()
        [name] = cluster.groups["shard-0"]
        cluster.require_commit({"key": MARKER})
        for _ in range(40):
            cluster.require_commit({"filler": "x" * 100_000})
        if has_trigger:
            require(cluster.flip_bit(name, MARKER.encode()), "the log lacks MARKER")
            wait_until(lambda: "damage" in cluster.read_log_file(name), 100, 0.5)
            time.sleep(10)
        print(cluster.read_log_file(name)[-600:], cluster.describe_nodes([name]), sep="")
        require(cluster.read_keys(["key"])["key"][0] == MARKER, "the running node lacks the value")
        print(f"Exit code after SIGTERM: {cluster.kill_nodes([name], signal.SIGTERM)}")
        cluster.start_nodes([name])
        items = wait_until(lambda: cluster.read_keys(["key"]), 15)
        print(f"Read: {items or cluster.last_response}\n{cluster.read_log_file(name)[-900:]}{cluster.describe_nodes([name])}")
        if not items or items["key"][0] != MARKER:
            return "the node served the value until its clean stop, and does not serve after the restart"


run_main(run_experiment)
