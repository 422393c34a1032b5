"""Two groups exchange two shards, and the sequencer stops during both handovers.

A gateway with an old map then reads a key of a third shard, whose move has ended earlier. With --control only one shard moves.
"""

import asyncio
import signal
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from find_runner import run_find, wait_for_move
from store_cluster import Cluster


async def wait_for_release(cluster):
    """Returns once `list_shards` blocks, as it does while a change of ownership has no position."""
    async with asyncio.timeout(20):
        while (await cluster.call("list_shards", {}, timeout_s=0.2))[0] == 200:
            await asyncio.sleep(0.01)


async def move_shard(cluster, shard, group):
    await cluster.call_successfully("move_shard", {"shard": shard, "group": group})


async def run_test(cluster, is_control):
    await cluster.start()
    keys, sequencer = [f"k{index}" for index in range(32)], cluster.list_replicas("sequencer-0")
    await cluster.commit(dict.fromkeys(keys, "1"), gateway_index=1)
    for attempt in range(6):
        shards = await cluster.call_successfully("list_shards", {}, 1)
        other_groups = [1 - shard["group"] for shard in shards]
        await move_shard(cluster, 0, other_groups[0])
        await wait_for_move(cluster, 0, other_groups[0])
        # The slow syncs only lengthen the handovers.
        cluster.set_fault(sequencer, "sync_delay_us", 500_000)
        moved = [1] if is_control else [1, 2]
        # The first markers of both moves arrive during the sync of this put, so they share a cut.
        put = asyncio.create_task(cluster.commit({"other": "1"}))
        await asyncio.sleep(0.1)
        await asyncio.gather(put, *(move_shard(cluster, shard, other_groups[shard]) for shard in moved))
        await wait_for_release(cluster)
        await asyncio.sleep(0.25 * (attempt % 3))
        cluster.signal_nodes(sequencer, signal.SIGSTOP)
        statuses = []
        for gateway_index in (0, 1):
            responses = await asyncio.gather(*(cluster.call("read", {"keys": [key]}, gateway_index, 30) for key in keys))
            statuses.append([status for status, _ in responses if status != 200])
        if statuses != [[], []]:
            return True, f"of {len(keys)} reads, the failed ones have the statuses {statuses} at the two gateways"
        cluster.set_fault(sequencer, "sync_delay_us", 0)
        cluster.signal_nodes(sequencer, signal.SIGCONT)
        for shard in moved:
            await wait_for_move(cluster, shard, other_groups[shard])
        await cluster.wait_until_serving()
    return False, "every read was served"


run_find(lambda: Cluster(shard_count=2, parameters="shards_per_group = 2", use_shim=True), run_test)
