"""A paused gateway delays a cancellation with the shard's epoch until a later move of that shard has begun."""

import asyncio
import signal
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from find_runner import run_find, wait_for_move
from store_cluster import Cluster, HarnessError


async def run_test(cluster, is_control):
    await cluster.start()
    # With `step_weight_limit = 16`, the copy of these keys takes several seconds, as that of a large shard does by default.
    for batch in range(6):
        await cluster.commit({f"key/{batch}/{index}": "value" for index in range(5000)})

    async def create_request(group):
        return {"shard": 0, "group": group, "epoch": (await cluster.call_successfully("list_shards", {}))[0]["epoch"]}

    await cluster.call_successfully("move_shard", await create_request(1))
    cancellation = await create_request(0)
    cluster.signal_nodes(["gateway-1"], signal.SIGSTOP)
    first_attempt = None if is_control else asyncio.create_task(cluster.call("move_shard", cancellation, 1, 60))
    await asyncio.sleep(0.05)
    await cluster.call_successfully("move_shard", cancellation)
    await wait_for_move(cluster, 0, 0)
    await cluster.call_successfully("move_shard", await create_request(2))
    shard = (await cluster.call_successfully("list_shards", {}))[0]
    print("the later move has begun:", shard)
    if (shard["running_move"] or {}).get("phase") != "copying":
        raise HarnessError("the later move has ended before the gateway resumed")
    cluster.signal_nodes(["gateway-1"], signal.SIGCONT)
    if first_attempt:
        print("response to the delayed cancellation:", await first_attempt)
    async with asyncio.timeout(150):
        while shard["running_move"]:
            await asyncio.sleep(0.2)
            status, shards = await cluster.call("list_shards", {})
            shard = shards[0] if status == 200 else shard
    return shard["group"] != 2, f"after the acknowledged move to group 2, the shard is {shard}"


run_find(lambda: Cluster(shard_count=3, gateway_count=2, parameters="step_weight_limit = 16"), run_test)
