"""The shard's replica of rank 0 is down. The sequencer stops, and that replica then returns. With --control it stays down."""

import asyncio
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from find_runner import run_find
from store_cluster import Cluster, HarnessError


async def run_test(cluster, is_control):
    await cluster.start()
    await cluster.commit({"key": "1"})
    acquisition = {"client_id": "a", "request_id": 1, "name": "lease", "holder": "a", "ttl_ms": 600_000}
    renewal = {"name": "lease", "token": (await cluster.call_successfully("acquire_lease", acquisition))["token"]}
    first_leader = await cluster.find_leader("shard-0")
    cluster.kill_nodes([first_leader])
    await asyncio.sleep(2)
    await cluster.call_successfully("renew_lease", renewal)

    cluster.kill_nodes(cluster.list_replicas("sequencer-0"))
    await asyncio.sleep(2)
    await cluster.call_successfully("read", {"keys": ["key"]})
    if not is_control:
        cluster.start_nodes([first_leader])
    start_time = time.monotonic()
    while time.monotonic() < start_time + 45:
        if (await cluster.call("read", {"keys": ["key"]}, timeout_s=3))[0] != 200:
            break
        await asyncio.sleep(0.2)
    elapsed_s = time.monotonic() - start_time
    responses = await asyncio.gather(cluster.call("read", {"keys": ["key"]}), cluster.call("renew_lease", renewal))
    transfers = [
        line.split(" own=")[0]
        for name in cluster.list_replicas("shard-0")
        for line in (cluster.directory / f"{name}.log").read_text().splitlines()
        if "transferring leadership" in line
    ]
    has_failed = any(status != 200 for status, _ in responses)
    if has_failed and not transfers:
        raise HarnessError("the shard has stopped without a transfer of its leadership")
    return has_failed, f"after {elapsed_s:.0f} s, a read and a renewal get {responses}; the shard's logs have {transfers}"


run_find(lambda: Cluster(shard_count=1, gateway_count=1), run_test)
