#!/usr/bin/env python3
"""Reads a key and renews a lease, both long ordered, after a shard failover while the sequencer has no majority.

With --control the shard's leader is not killed.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from store_harness import Cluster, create_acquisition, create_commit, run_main


def run_test(is_control):
    with Cluster(shard_count=1) as cluster:
        cluster.require_success("commit", create_commit({"present": "1"}))
        token = cluster.require_success("acquire_lease", create_acquisition("volume", 600_000))[
            "token"
        ]
        time.sleep(0.3)
        for name in cluster.list_replicas("sequencer-0")[:2]:
            cluster.signal_node(name, signal.SIGKILL)
        time.sleep(1)
        cluster.call_procedure("commit", create_commit({"unrelated": "1"}), timeout_s=1)
        if not is_control:
            cluster.signal_node(cluster.find_leader("shard-0"), signal.SIGKILL)
        time.sleep(2)
        results = [
            cluster.call_procedure("read", {"keys": ["present"]}),
            cluster.call_procedure("renew_lease", {"name": "volume", "token": token}),
        ]
        print(*results, sep="\n")
        refused_count = sum(status != 200 for status, _ in results)
        return (
            refused_count > 0,
            f"{refused_count} of 2 requests on keys without an unordered write were refused",
        )


run_main(run_test)
