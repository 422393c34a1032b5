"""Sends `list_shards`, `move_shard` and a scan while the leader of one group fails."""

import asyncio
import signal
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from find_runner import run_find
from store_cluster import Cluster, HarnessError

# The move names the owner, and so changes nothing.
REQUESTS = {"list_shards": {}, "move_shard": {"shard": 0, "group": 0, "epoch": 0}, "scan": {"limit": 1}}


async def run_test(cluster, is_control):
    await cluster.start()
    refusal_count = 0
    for _ in range(5):
        await cluster.call_successfully("list_shards", {})
        leader = await cluster.find_leader("shard-1")
        if not is_control:
            # The pause ensures that the requests are in progress when the process dies.
            cluster.signal_nodes([leader], signal.SIGSTOP)
        start = time.monotonic()
        calls = asyncio.gather(*(cluster.call(*request) for request in REQUESTS.items()))
        await asyncio.sleep(0.05)
        cluster.kill_nodes([leader] * (not is_control))
        results = dict(zip(REQUESTS, await calls))
        print(
            f"after {time.monotonic() - start:.2f} s:",
            {name: status if status == 200 else (status, response["message"]) for name, (status, response) in results.items()},
        )
        if results["scan"][0] != 200:
            raise HarnessError("the failover took too long for the scan as well")
        refusal_count += any(status != 200 for status, _ in results.values())
        await cluster.start()
        await asyncio.sleep(1)
    return refusal_count > 0, f"list_shards or move_shard was refused in {refusal_count} of 5 rounds, and the scan in none"


run_find(lambda: Cluster(shard_count=2, gateway_count=1), run_test)
