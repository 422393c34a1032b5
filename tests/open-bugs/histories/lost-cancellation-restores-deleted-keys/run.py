"""The disks of one group return to a snapshot from before the cancellation of a move to it. The shard later moves there from a third group."""

import asyncio
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from find_runner import run_find, wait_for_move
from store_cluster import Cluster, HarnessError


async def run_test(cluster, is_control):
    await cluster.start()
    tag, target = (await cluster.find_tags(3))[0], cluster.list_replicas("shard-1")
    keys = [f"{tag}/{index:04}" for index in range(4000)]
    await cluster.commit(dict.fromkeys(keys, "old"))
    await asyncio.sleep(1)

    async def move_shard(group):
        await cluster.call_successfully("move_shard", {"shard": 0, "group": group})

    # `step_weight_limit = 16` only makes the copy long enough to cancel.
    await move_shard(1)
    while (await cluster.call_successfully("list_shards", {}))[0]["running_move"]["copied_item_count"] < 100:
        await asyncio.sleep(0.005)
    snapshot = cluster.take_snapshot(target)
    await move_shard(0)
    await wait_for_move(cluster, 0, 0)
    status, response = await cluster.commit(dict.fromkeys(keys))
    if status != 200:
        raise HarnessError(f"the deletion returned {status} {response}")
    await move_shard(2)
    await wait_for_move(cluster, 0, 2)

    if is_control:
        cluster.kill_nodes(target)
        cluster.delete_proofs(target)
    else:
        cluster.return_to_snapshot(target, snapshot)
    cluster.start_nodes(target)
    try:
        await cluster.wait_until_serving(30)
    except HarnessError as error:
        if is_control:
            raise
        return False, f"the rollback was detected: {str(error)[:300]}"
    await move_shard(1)
    await wait_for_move(cluster, 0, 1)
    items = [item for item in (await cluster.call_successfully("read", {"keys": keys}))["items"] if item["value"] is not None]
    print("deletion:", response, "\nfirst key afterwards:", items[:1])
    return bool(items), f"{len(items)} of {len(keys)} keys exist after their acknowledged deletion"


run_find(lambda: Cluster(shard_count=3, gateway_count=1, parameters="step_weight_limit = 16"), run_test)
