#!/usr/bin/env python3
"""Reads a key that nobody ever wrote, and a free lease, while the sequencer has no majority.

The trigger is the expiry of an unrelated lease on the same shard. With --control that lease does not expire.
"""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from store_harness import Cluster, HarnessError, create_acquisition, create_commit, run_main


def run_test(is_control):
    with Cluster(shard_count=1) as cluster:
        cluster.require_success("commit", create_commit({"present": "1"}))
        cluster.require_success(
            "acquire_lease", create_acquisition("unrelated", 600_000 if is_control else 2000)
        )
        time.sleep(0.3)
        for name in cluster.list_replicas("sequencer-0")[:2]:
            cluster.signal_node(name, signal.SIGKILL)
        time.sleep(3)
        requests = [
            ("read", {"keys": ["present"]}),
            ("read", {"keys": ["never-written"]}),
            ("get_lease", {"name": "never-acquired"}),
        ]
        results = list(
            ThreadPoolExecutor().map(lambda request: cluster.call_procedure(*request), requests)
        )
        for request, result in zip(requests, results):
            print(request, result)
        if results[0][0] != 200:
            raise HarnessError(f"the read of the present key returned {results[0]}")
        if all(status == 200 for status, _ in results):
            return False, "keys without an unordered write were served"
        return True, "a key and a lease that were never written are refused without the sequencer"


run_main(run_test)
