#!/usr/bin/env python3
"""Restarts a shard's leader while the link between its two followers is broken. `--control` keeps the link."""

import asyncio
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from store_cluster import Cluster, HarnessError, run_find

TIMEOUT_S = 20


async def run_test(is_control):
    with Cluster(
        1, 3, 1, runtime="allow_fault_injection = true", parent_directory="/dev/shm"
    ) as cluster:
        await cluster.start()
        leader = await cluster.find_leader("shard-0")
        followers = [name for name in cluster.list_replicas("shard-0") if name != leader]
        for name, peer in [] if is_control else [followers, followers[::-1]]:
            status, body, _ = await cluster.client.call(
                cluster.nodes[name]["address"],
                "/partition",
                {"drop_to": [peer], "drop_from": [peer]},
            )
            if status != 200:
                raise HarnessError(f"POST /partition returned {status} {body}")
        if (await cluster.commit({"key": "1"}))[0] != 200:
            raise HarnessError("the commit before the restart failed")
        await asyncio.sleep(0.5)
        cluster.kill_nodes([leader])
        cluster.start_nodes([leader])
        start = time.monotonic()
        while time.monotonic() < start + TIMEOUT_S:
            if (await cluster.commit({"key": "2"}, timeout_s=2))[0] == 200:
                return (
                    False,
                    f"a commit succeeded {time.monotonic() - start:.1f} s after the restart of {leader}",
                )
        problems = {
            name: (await cluster.get_status(name)).get("problem")
            for name in cluster.list_replicas("shard-0")
        }
        return True, f"no commit for {TIMEOUT_S} s after the restart of {leader}: {problems}"


run_find(run_test)
