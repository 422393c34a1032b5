"""After 1,025 restarts of a sequencer, a client whose history is intact fails with `HistoryLost`, and stays failed."""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from cluster import Cluster, require, run_main, wait_until

# These only shorten each restart.
SETTINGS = '[parameters]\nelection_jitter = "1ms"\nheartbeat_interval = "20ms"\n'


def run_experiment(has_trigger):
    with Cluster(replica_count=1, has_disks=False, topology_suffix=SETTINGS) as cluster:
        cluster.start_cluster()
        require(cluster.run_metastore("put", "key", "value").returncode == 0, "the put failed")
        names, start = cluster.groups[cluster.sequencer_group], time.monotonic()
        epochs = {None}

        def has_session():
            """The watermark of a read names the epoch of the shard's session."""
            cluster.read_keys(["key"], 0.5)
            epoch = cluster.last_watermark and cluster.last_watermark.split("-")[0]
            return epoch not in epochs and not epochs.add(epoch)

        require(has_session(), "the first read has no watermark")
        restart_count = 1025 if has_trigger else 50
        for index in range(restart_count):
            cluster.kill_nodes(names)
            cluster.start_nodes(names)
            require(wait_until(has_session, 20, 0.002), f"restart {index} does not serve:\n{cluster.describe_nodes()}")
        print(f"{restart_count} restarts took {time.monotonic() - start:.0f} s")
        items = require(wait_until(lambda: cluster.read_keys(["key"]), 20), "the store does not serve")
        require(items["key"][0] == "value", "the store has lost the value")
        results = [cluster.run_metastore("get", "key") for _ in range(2)]
        print(*(f"`metastore get` exits with {result.returncode}: {result.stdout}{result.stderr}" for result in results), sep="")
        if any("lost" in result.stderr for result in results):
            return "nothing is lost, but `metastore get` reports a lost history"


run_main(run_experiment)
