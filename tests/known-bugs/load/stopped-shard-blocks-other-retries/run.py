#!/usr/bin/env python3
"""Reads large values of a healthy shard while transactions on it and on a stopped shard fill `instance_limit`.

With --control there are 100 transactions instead of 400, which is below their share.
"""

import asyncio
import collections
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from store_cluster import Cluster, run_find


async def run_test(is_control):
    with Cluster(
        shard_count=2,
        gateway_count=1,
        parameters="instance_limit = 300",
        parent_directory="/dev/shm",
    ) as cluster:
        await cluster.start()
        tags = await cluster.find_tags(2)
        await cluster.commit({f"{tags[0]}large": "v" * 600_000})

        async def time_read():
            start_time = time.monotonic()
            return (await cluster.call("read", dict(keys=[f"{tags[0]}large"]), timeout_s=30))[
                0
            ], round(time.monotonic() - start_time)

        cluster.kill_nodes(cluster.list_replicas("shard-1"))
        tasks = [
            asyncio.create_task(cluster.commit({f"{tag}{index}": "v" for tag in tags}))
            for index in range(100 if is_control else 400)
        ]
        await asyncio.sleep(4)
        results = collections.Counter(await asyncio.gather(*(time_read() for _ in range(20))))
        await asyncio.gather(*tasks)
        return any(
            status != 200 or seconds > 5 for status, seconds in results
        ), f"(status, seconds) of 20 reads of the healthy shard: {dict(results)}"


run_find(run_test)
