#!/usr/bin/env python3
"""Pauses the sequencer directly after acquisitions are acknowledged, and then renews and reads those leases.

With --control the pause begins one second later.
"""

import asyncio
import collections
import signal
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from store_cluster import Cluster, run_find


async def run_test(is_control):
    with Cluster(shard_count=4, gateway_count=1, parent_directory="/dev/shm") as cluster:
        await cluster.start()
        results = collections.Counter()
        for name in map(str, range(30 if is_control else 200)):
            token = (
                await cluster.call_successfully(
                    "acquire_lease",
                    dict(client_id=name, request_id=1, name=name, holder="h", ttl_ms=60_000),
                )
            )["token"]
            if is_control:
                await asyncio.sleep(1)
            cluster.signal_nodes(cluster.list_replicas("sequencer-0"), signal.SIGSTOP)
            renewal, read = await asyncio.gather(
                cluster.call("renew_lease", dict(name=name, token=token)),
                cluster.call("get_lease", dict(name=name)),
            )
            results[renewal[0], read[0]] += 1
            cluster.signal_nodes(cluster.list_replicas("sequencer-0"), signal.SIGCONT)
            if renewal[0] != 200:
                break
            await cluster.wait_until_serving()
        return set(results) != {
            (200, 200)
        }, f"statuses of (renew_lease, get_lease): {dict(results)}"


run_find(run_test)
