"""Fills the group `shard-0` of a cluster that has `memory_limit_bytes`."""

import time
from pathlib import Path

from store_cluster import HarnessError

VALUE_BYTES = 100_000


def describe_replicas(cluster):
    descriptions = []
    for name in cluster.list_replicas("shard-0"):
        gauges = cluster.get_status(name).get("gauges", {})
        lines = Path(f"/proc/{cluster.processes[name].pid}/status").read_text().splitlines()
        resident_mib = next(int(line.split()[1]) >> 10 for line in lines if line.startswith("RssAnon"))
        descriptions.append(f"{name}: {gauges.get('keys')} keys, level {gauges.get('memory_shortage', 0)}, {resident_mib} MiB")
    return "; ".join(descriptions)


def fill_group(cluster):
    """Adds keys until a commit is refused as `full`, and returns them."""
    keys = []
    for number in range(1000):
        writes = {f"k{number}/{index}": "x" * VALUE_BYTES for index in range(5)}
        status, _ = cluster.call_procedure("commit", cluster.create_commit(writes))
        if status == 507:
            print("full:", describe_replicas(cluster))
            return keys
        keys += writes
        time.sleep(0.02)
    raise HarnessError("the group has not become full")


def retry_put(cluster, timeout_s):
    """Adds a new key each second until that succeeds. Returns the last status and the duration."""
    start = time.monotonic()
    while True:
        status, _ = cluster.call_procedure("commit", cluster.create_commit({f"new{time.time_ns()}": "1"}))
        if status == 200 or time.monotonic() > start + timeout_s:
            return status, time.monotonic() - start
        time.sleep(1)
