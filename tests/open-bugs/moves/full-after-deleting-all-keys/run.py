"""Fills a group until it is `full`, deletes every key in one commit, and then tries one small put each second for 150 s.

With --control, commits of 10 keys delete them, so that the leader stays at level 1.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from memory_shortage import describe_replicas, fill_group, retry_put
from store_cluster import Cluster, run_main

TIMEOUT_S = 150


def run_test(is_control):
    with Cluster(group_count=1, gateway_count=1, runtime="memory_limit_bytes = 300000000") as cluster:
        cluster.start_cluster()
        keys = fill_group(cluster)
        length = 10 if is_control else len(keys)
        for start in range(0, len(keys), length):
            cluster.commit_writes(dict.fromkeys(keys[start : start + length]))
        time.sleep(3)
        print("after the deletion:", describe_replicas(cluster))
        status, duration_s = retry_put(cluster, TIMEOUT_S)
        print("at the end:", describe_replicas(cluster))
        return status != 200, f"{duration_s:.0f} s after the deletion of all {len(keys)} keys, a put of 1 byte returned {status}"


run_main(run_test)
