"""Adds keys until the group's disk is at level 1, overwrites them until that is refused too, deletes all, and tries small puts.

With --control, nothing is overwritten. --long waits beyond `log_retention`, and then restarts each replica. It needs about 2.3 GB of disk.
"""

import base64
import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from memory_shortage import retry_put
from store_cluster import Cluster, HarnessError, run_main

LIMIT_BYTES, VALUE_BYTES, KEYS_PER_COMMIT = 700_000_000, 200_000, 5


def describe_replicas(cluster):
    descriptions = []
    for name in cluster.list_replicas("shard-0"):
        gauges = cluster.get_status(name).get("gauges", {})
        byte_count = sum(path.stat().st_size for path in (cluster.data_directory / "nodes" / name).rglob("*") if path.is_file())
        descriptions.append(f"{name}: {gauges.get('keys')} keys, level {gauges.get('disk_shortage', 0)}, {byte_count >> 20} MiB")
    return "; ".join(descriptions)


def run_test(is_control):
    values = [base64.b64encode(os.urandom(VALUE_BYTES * 3 // 4)).decode() for _ in range(23)]
    with Cluster(group_count=1, gateway_count=1, runtime=f"disk_limit_bytes = {LIMIT_BYTES}") as cluster:

        def list_keys(number):
            return [f"k{number}/{index}" for index in range(KEYS_PER_COMMIT)]

        def is_refused(number, step):
            writes = {key: values[(step + index) % len(values)] for index, key in enumerate(list_keys(number))}
            return cluster.call_procedure("commit", cluster.create_commit(writes))[0] == 507

        cluster.start_cluster()
        commit_count = next((number for number in range(1000) if is_refused(number, number)), None)
        if not commit_count:
            raise HarnessError("the group has not become full")
        print("a new key is refused:", describe_replicas(cluster))
        deadline, step, refusal_count = time.monotonic() + 60, 0, 0
        while not is_control and refusal_count < 5 and step < 2000 and time.monotonic() < deadline:
            step += 1
            refusal_count = refusal_count + 1 if is_refused(step % commit_count, step) else 0
            time.sleep(0.3 * refusal_count)
        print(f"after {step} overwrites:", describe_replicas(cluster))
        for number in range(commit_count):
            cluster.commit_writes(dict.fromkeys(list_keys(number)))
        status, duration_s = retry_put(cluster, 400 if "--long" in sys.argv else 80)
        print("at the end:", describe_replicas(cluster))
        if status != 200 and "--long" in sys.argv:
            for name in cluster.list_replicas("shard-0"):
                cluster.stop_nodes([name])
                cluster.start_nodes([name])
                cluster.wait_until_serving()
                time.sleep(5)
            print("after a rolling restart:", [retry_put(cluster, 20)[0] for _ in range(3)], describe_replicas(cluster))
        return (
            status != 200,
            f"{duration_s:.0f} s after the deletion of all {commit_count * KEYS_PER_COMMIT} keys, a put of 1 byte returned {status}",
        )


run_main(run_test)
