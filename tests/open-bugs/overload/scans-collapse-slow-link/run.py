"""100 clients repeat scans of full pages, while the replicas' links have 100 Mbit/s. --control has 8 clients. It needs root."""

import asyncio
import collections
import os
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from find_runner import run_find
from shaped_network import RUNTIME_SETTINGS, SUBNET, ShapedNetwork, describe_machines, enter_private_namespace
from store_cluster import Cluster

RATE_MBIT, GATEWAY_COUNT, SCANNER_COUNT = (
    int(os.environ.get(name, default)) for name, default in (("RATE_MBIT", 100), ("GATEWAY_COUNT", 1), ("SCANNER_COUNT", 100))
)
LOAD_SECONDS = 30
MAX_WAIT_SECONDS = 10


async def run_test(cluster, is_control):
    network = ShapedNetwork(cluster)
    await cluster.start()
    for index in range(2):
        await cluster.commit({f"item/{index}/{number}": "x" * 10_000 for number in range(100)})
    lease = await cluster.call_successfully(
        "acquire_lease", {"client_id": "holder", "request_id": 1, "name": "lease", "holder": "holder", "ttl_ms": 60_000}
    )
    network.limit_rate(RATE_MBIT, [f"{SUBNET}.{index + 1}" for index in range(3)])
    end_time, statuses, longest_waits = time.monotonic() + LOAD_SECONDS, collections.defaultdict(collections.Counter), collections.Counter()

    async def repeat_request(name, send_request):
        while (start_time := time.monotonic()) < end_time:
            statuses[name][(await send_request())[0]] += 1
            longest_waits[name] = max(longest_waits[name], round(time.monotonic() - start_time, 1))
            await asyncio.sleep(0.2)

    await asyncio.gather(
        repeat_request("put", lambda: cluster.commit({"small": "1"}, timeout_s=40)),
        repeat_request("read", lambda: cluster.call("read", {"keys": ["small"]}, timeout_s=40)),
        repeat_request("renewal", lambda: cluster.call("renew_lease", {"name": "lease", "token": lease["token"]}, timeout_s=40)),
        *(
            repeat_request("scan", lambda index=index: cluster.call("scan", {"prefix": "item/", "limit": 2048}, index % GATEWAY_COUNT, 40))
            for index in range(8 if is_control else SCANNER_COUNT)
        ),
    )
    has_bug = any(longest_waits[name] > MAX_WAIT_SECONDS or set(statuses[name]) != {200} for name in ("put", "read", "renewal"))
    return has_bug, "; ".join(
        f"{name} {dict(counts)}, up to {longest_waits[name]} s" for name, counts in sorted(statuses.items())
    ) + f"; the link can carry {RATE_MBIT * LOAD_SECONDS // 9} pages"


enter_private_namespace()
run_find(
    lambda: Cluster(
        1, 3, GATEWAY_COUNT, runtime=RUNTIME_SETTINGS, machines=describe_machines([["shard", "sequencer"]] * 3 + [["gateway"]])
    ),
    run_test,
)
