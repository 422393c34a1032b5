"""Moves shards to a group that gets no commits, and counts the outcomes that it keeps.

With --control, each shard is moved before its commits.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from store_cluster import Cluster, find_tag, run_main

SHARDS_PER_GROUP, OUTCOME_WINDOW = 8, 128
PARAMETERS = f'shards_per_group = {SHARDS_PER_GROUP}\noutcome_window = {OUTCOME_WINDOW}\nmin_outcome_count = 16\noutcome_retention = "3s"'


def run_test(is_control):
    with Cluster(gateway_count=1, parameters=PARAMETERS) as cluster, ThreadPoolExecutor(16) as executor:
        cluster.start_cluster()
        requests = []
        for shard_index in range(SHARDS_PER_GROUP - 1):
            tag = find_tag(shard_index, 2 * SHARDS_PER_GROUP)
            requests += [cluster.create_commit({f"{tag}{index % 50}": "1"}) for index in range(1000)]
            if is_control:
                cluster.move_shard(shard_index, 1)
            for request in requests[-1000:]:
                cluster.call_with_retries("commit", request)
            if not is_control:
                cluster.move_shard(shard_index, 1)
        time.sleep(10)
        kept_count = sum(executor.map(lambda request: cluster.call_procedure("commit", request)[0] == 200, requests))
        limit = (2 * SHARDS_PER_GROUP - 1) * OUTCOME_WINDOW
        return (
            kept_count > limit + 256,
            f"the group's `outcome_window` is {limit} in all; 10 s after its last commit it has {kept_count} of {len(requests)} outcomes",
        )


run_main(run_test)
