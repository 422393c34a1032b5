"""Writes 10 MB of commits, a third of a group's `retained_bytes`, moves a shard of 100 MB, and reads those commits from the log.

With --control, the shard does not move.
"""

import base64
import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from store_cluster import Cluster, HarnessError, find_tag, run_main


def write_values(cluster, prefix, commit_count):
    """Each commit has 500 KB. Returns the position of the first."""
    writes = (
        {f"{prefix}{number}/{index}": base64.b64encode(os.urandom(7500)).decode() for index in range(50)} for number in range(commit_count)
    )
    return [cluster.commit_writes(write)["position"] for write in writes][0]


def run_test(is_control):
    with Cluster(group_count=2, gateway_count=1, parameters="retained_bytes = 30000000\nmin_retained_bytes = 1000000") as cluster:
        cluster.start_cluster()
        write_values(cluster, find_tag(0, 2), 200)
        time.sleep(2)
        start, position = time.monotonic(), write_values(cluster, find_tag(1, 2), 20)
        time.sleep(3)
        if cluster.call_procedure("read_log", {"from": position, "limit": 1})[0] != 200:
            raise HarnessError(f"position {position} is not retained before the move")
        if not is_control:
            cluster.move_shard(0, 1)
        time.sleep(4)
        status, response = cluster.call_procedure("read_log", {"from": position, "limit": 1})
        if status not in (200, 410):
            raise HarnessError(f"read_log returned {status} {response}")
        return (
            status == 410,
            f"read_log of a commit that is {time.monotonic() - start:.0f} s old returned {status} {response.get('message', '')}",
        )


run_main(run_test)
