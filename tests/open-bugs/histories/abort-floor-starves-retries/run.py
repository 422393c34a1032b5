"""Sends four transactions a second, each on keys of its own, to a healthy group and one whose syncs take 600 ms.

With --control the same disks get one transaction at a time. With --one-slow-replica, one replica of the group is stopped
and only one follower is slow. PARAMETERS in the environment adds lines to the topology's parameters.
"""

import asyncio
import os
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from find_runner import run_find
from store_cluster import Cluster, HarnessError

SYNC_DELAY_US, INTERVAL_S, DURATION_S = 600_000, 0.25, int(os.environ.get("DURATION_S", 15))


async def run_test(cluster, is_control):
    await cluster.start()
    healthy_tag, slow_tag = await cluster.find_tags(2)
    slow_names = cluster.list_replicas("shard-1")
    if "--one-slow-replica" in sys.argv:
        slow_names.remove(await cluster.find_leader("shard-1"))
        cluster.kill_nodes([slow_names.pop()])
    cluster.set_fault(slow_names, "sync_delay_us", SYNC_DELAY_US)
    await cluster.commit({slow_tag: "0"})
    transactions, puts, deadline = [], [], time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        index = len(puts)
        puts.append(asyncio.create_task(cluster.commit({f"{slow_tag}/put/{index}": "1"}, timeout_s=300)))
        if not (is_control and transactions and not transactions[-1].done()):
            transactions.append(
                asyncio.create_task(cluster.commit({f"{healthy_tag}/{index}": "1", f"{slow_tag}/{index}": "1"}, timeout_s=300))
            )
        await asyncio.sleep(INTERVAL_S)
    statuses, put_statuses = ([task.result()[0] for task in tasks if task.done()] for tasks in (transactions, puts))
    if put_statuses.count(200) < len(puts) / 2:
        raise HarnessError(f"the slow group has committed only {put_statuses.count(200)} of {len(puts)} puts")
    return statuses.count(200) < len(transactions) / 3, (
        f"in {DURATION_S} s, {statuses.count(200)} of {len(transactions)} transactions committed and {len(statuses) - statuses.count(200)} failed; "
        f"{put_statuses.count(200)} of {len(puts)} puts on the slow group committed"
    )


run_find(lambda: Cluster(shard_count=2, gateway_count=1, use_shim=True, parameters=os.environ.get("PARAMETERS", "")), run_test)
