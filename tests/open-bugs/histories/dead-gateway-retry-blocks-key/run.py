"""Kills a gateway during the attempt of a transaction that follows an expired one, and times a read of the locked key.

With --control the gateway dies one attempt earlier, under the same disk fault.
"""

import asyncio
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from find_runner import run_find
from store_cluster import Cluster, HarnessError

SYNC_DELAY_US, MAX_BLOCKED_S = 700_000, 1.3


async def wait_for_prepared_count(cluster, leader, expected_count):
    async with asyncio.timeout(10):
        while (await cluster.get_status(leader))["gauges"]["prepared_transactions"] != expected_count:
            await asyncio.sleep(0.002)


async def run_test(cluster, is_control):
    await cluster.start()
    healthy_key, slow_key = await cluster.find_tags(2)
    leader = await cluster.find_leader("shard-0")
    cluster.set_fault(cluster.list_replicas("shard-1"), "sync_delay_us", SYNC_DELAY_US)
    await cluster.commit({slow_key: "0"})
    transaction = asyncio.create_task(cluster.commit({healthy_key: "1", slow_key: "1"}, gateway_index=1))
    # The first attempt expires at shard-0 before shard-1 has stored its vote.
    await wait_for_prepared_count(cluster, leader, 1)
    if not is_control:
        await wait_for_prepared_count(cluster, leader, 0)
        await wait_for_prepared_count(cluster, leader, 1)
    cluster.kill_nodes(["gateway-1"])
    start = time.monotonic()
    cluster.set_fault(cluster.list_replicas("shard-1"), "sync_delay_us", 0)
    if (await transaction)[0] == 200:
        raise HarnessError("the transaction has ended before the gateway was killed")
    item = (await cluster.call_successfully("read", {"keys": [healthy_key]}))["items"][0]
    blocked_s = time.monotonic() - start
    return (
        blocked_s > MAX_BLOCKED_S,
        f"the key on the healthy group was blocked for {blocked_s:.2f} s after the gateway died; value {item['value']}",
    )


run_find(lambda: Cluster(shard_count=2, gateway_count=2, use_shim=True), run_test)
