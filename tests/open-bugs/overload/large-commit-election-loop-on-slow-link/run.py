"""One commit of 4 MiB on links of 100 Mbit/s. --control writes the same bytes in 64 commits. It needs root."""

import asyncio
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from find_runner import run_find
from shaped_network import RUNTIME_SETTINGS, ShapedNetwork, describe_machines, enter_private_namespace
from store_cluster import Cluster

RATE_MBIT = 100
RETRY_SECONDS = 30


async def run_test(cluster, is_control):
    network = ShapedNetwork(cluster)
    await cluster.start()
    network.limit_rate(RATE_MBIT)
    await asyncio.sleep(2)
    writes = [{"key": f"large/{index}", "value": "x" * 65_000} for index in range(64)]
    first_count, start_time, statuses = cluster.count_elections("shard-0"), time.monotonic(), []
    for request_id, part in enumerate([[write] for write in writes] if is_control else [writes]):
        while time.monotonic() < start_time + RETRY_SECONDS:
            statuses.append(
                (await cluster.call("commit", {"client_id": "large", "request_id": request_id + 1, "writes": part}, timeout_s=40))[0]
            )
            if statuses[-1] in (200, 400, 413):
                break
            await asyncio.sleep(0.5)
    duration_s, election_count = time.monotonic() - start_time, cluster.count_elections("shard-0") - first_count
    await asyncio.sleep(2)
    is_stored = (await cluster.call_successfully("read", {"keys": ["large/63"]}))["items"][0]["version"] is not None
    failures = [status for status in statuses if status != 200]
    return (
        statuses[-1] not in (200, 400, 413) or election_count > 2,
        f"{len(statuses)} requests in {duration_s:.1f} s, failures {failures}, {election_count} elections; the keys are {'stored' if is_stored else 'absent'}",
    )


enter_private_namespace()
run_find(
    lambda: Cluster(1, 3, 1, runtime=RUNTIME_SETTINGS, machines=describe_machines([["shard", "sequencer"]] * 3 + [["gateway"]])), run_test
)
