"""An idle group with 40 MB of values has an applied entry without an intact copy. An emptied replica does not rejoin in 60 s."""

import os
import shutil
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from cluster import Cluster, require, run_main, wait_until

VALUE_COUNT, VALUE_BYTES, TIMEOUT_S = 400, 100_000, 60


def run_experiment(has_trigger):
    with Cluster(has_disks=False) as cluster:
        cluster.start_cluster()
        for index in range(VALUE_COUNT):
            cluster.require_commit({f"key-{index}": f"marker-{index:05}" + os.urandom(VALUE_BYTES // 2).hex()})
        cluster.require_commit({"last": "damaged-marker"})
        for index in range(500):
            cluster.require_commit({"last": os.urandom(400).hex()})
        # After a restart, no replica has the payload in memory.
        for name in cluster.groups["shard-0"]:
            time.sleep(0.5)
            cluster.kill_nodes([name])
            cluster.start_nodes([name])
            require(wait_until(cluster.is_serving, 20), f"{name} does not serve after its restart")
        time.sleep(1)
        leader, follower, emptied = names = cluster.list_leader_first("shard-0")
        for name in [leader, follower] if has_trigger else [leader]:
            require(cluster.flip_bit(name, b"damaged-marker"), f"{name} lacks the entry")
        cluster.kill_nodes([emptied])
        shutil.rmtree(cluster.get_node_directory(emptied))
        cluster.start_nodes([emptied])
        start_time, start_index = time.monotonic(), cluster.get_gauge(leader, "log_last_index")
        is_voting = wait_until(lambda: cluster.get_status(emptied).get("is_voting"), TIMEOUT_S, 0.5)
        entry_count = cluster.get_gauge(leader, "log_last_index") - start_index
        print(f"The leader appended {entry_count} entries in {time.monotonic() - start_time:.0f} s\n{cluster.describe_nodes(names)}")
        if not is_voting:
            backup = cluster.run_pavane("backup", cluster.root / "backup")
            return f"{emptied} does not vote after {TIMEOUT_S} s; `backup` exits with {backup.returncode}: {backup.stderr.strip()}"


run_main(run_experiment)
