"""Stops the sequencer's majority for 11 s at a time under 500 puts a second, and later reads that part of the global log from disk.

An outage triggers the bug about every second time, so the script causes several. --control has outages of 2 s.
"""

import asyncio
import collections
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from find_runner import run_find
from store_cluster import Cluster, HarnessError

OUTAGE_COUNT, OUTAGE_SECONDS, RECOVERY_SECONDS = 5, 2 if "--control" in sys.argv else 11, 3
WORKLOAD = f"""format_version = 1
rate = 500
duration_seconds = {OUTAGE_COUNT * (OUTAGE_SECONDS + RECOVERY_SECONDS) + 2}
clients = {{ count = 1000, connection_count = 8 }}
keys = {{ count = 1000 }}
values = {{ min_bytes = 6000, max_bytes = 6000 }}
distributions.uniform = {{ zipf_exponent = 0, ranking_interval_seconds = 30 }}
operations = [{{ name = "put", kind = "put", weight = 1, distribution = "uniform" }}]
"""
STALL_SECONDS = 20


async def get_log_bounds(cluster):
    page = await cluster.call_successfully("read_log", {"from": 2**60, "limit": 0})
    return page["first_position"], page["next_position"]


async def read_log(cluster, position, end_position, failures):
    """Returns the position at which the reader has made no progress for `STALL_SECONDS`, or at least `end_position`."""
    progress_time = time.monotonic()
    while position < end_position and time.monotonic() < progress_time + STALL_SECONDS:
        status, page = await cluster.call("read_log", {"from": position, "limit": 1000}, timeout_s=30)
        if status == 200 and page["entries"]:
            position, progress_time = position + len(page["entries"]), time.monotonic()
        else:
            failures[status] += 1
            await asyncio.sleep(0.5)
    return position


async def run_test(cluster, _):
    await cluster.start()
    bench, _ = cluster.start_bench(WORKLOAD, "--without-leases", "--reuse-keys")
    while (await get_log_bounds(cluster))[1] < 500:
        if bench.poll() is not None:
            raise HarnessError(f"metastore bench exited with {bench.returncode}")
        await asyncio.sleep(0.1)
    majority = cluster.list_replicas("sequencer-0")[:2]
    for _ in range(OUTAGE_COUNT):
        cluster.kill_nodes(majority)
        await asyncio.sleep(OUTAGE_SECONDS)
        cluster.start_nodes(majority)
        await asyncio.sleep(RECOVERY_SECONDS)
    while bench.poll() is None:
        await asyncio.sleep(0.2)
    end_position = (await get_log_bounds(cluster))[1]
    # The last 256 MiB of the log stay in memory.
    for _ in range(320):
        await cluster.commit({"filler": "x" * (1 << 20)})
    await cluster.wait_until_serving()

    failures = collections.Counter()
    position = await read_log(cluster, 1, end_position, failures)
    summary = (
        f"the retained log has the positions {await get_log_bounds(cluster)}, and a reader of the first {end_position} reached {position}"
    )
    if position < end_position:
        await asyncio.sleep(5)
        is_readable = await read_log(cluster, position, position + 1, failures) > position
        summary += f"; after 5 s without a read, that page is {'readable' if is_readable else 'still unreadable'}"
    return position < end_position, f"{summary}; failed reads by status: {dict(failures)}"


run_find(lambda: Cluster(1, 3, 1), run_test)
