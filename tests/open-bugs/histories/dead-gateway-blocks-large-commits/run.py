"""Kills a gateway that runs puts of 1 MiB, and times a put of 1 MiB on another key at another gateway.

With --control the gateway is killed after its puts have ended.
"""

import asyncio
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from find_runner import run_find
from store_cluster import Cluster, HarnessError

VALUE, MAX_BLOCKED_S = "x" * (1 << 20), 1.3


async def run_test(cluster, is_control):
    await cluster.start()
    await cluster.commit({"other": VALUE})
    # Syncs of 50 ms keep the puts in progress for long enough that the kill meets them.
    cluster.set_fault(cluster.list_replicas("shard-0"), "sync_delay_us", 50_000)
    puts = [asyncio.create_task(cluster.commit({f"key/{index}": VALUE}, gateway_index=1)) for index in range(40)]
    await asyncio.wait(puts, return_when=asyncio.ALL_COMPLETED if is_control else asyncio.FIRST_COMPLETED)
    await asyncio.sleep(0.2)
    cluster.kill_nodes(["gateway-1"])
    cluster.set_fault(cluster.list_replicas("shard-0"), "sync_delay_us", 0)
    start = time.monotonic()
    response = await cluster.commit({"other": VALUE})
    blocked_s, lost_count = time.monotonic() - start, sum(status != 200 for status, _ in await asyncio.gather(*puts))
    if response[0] != 200 or (lost_count < 8 and not is_control):
        raise HarnessError(f"the put returned {response}, and the gateway died with {lost_count} puts")
    return blocked_s > MAX_BLOCKED_S, f"the put took {blocked_s:.2f} s after the gateway died with {lost_count} puts in progress"


run_find(lambda: Cluster(shard_count=1, gateway_count=2, use_shim=True), run_test)
