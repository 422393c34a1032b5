"""Deletes 10,000 keys with values of 40 KiB in one commit of 60 KB, with default settings, beside a client that writes another key.

The commit is retried with the same ids for 30 s, as the shipped clients do. With --control, 100 commits delete the same keys.
It needs about 5 GB of memory and 1.5 GB of disk.
"""

import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from store_cluster import Cluster, run_main

KEY_COUNT, VALUE_BYTES, TIMEOUT_S = 10_000, 40 << 10, 30


def read_memory_mib(process, name):
    return next(
        int(line.split()[1]) >> 10 for line in Path(f"/proc/{process.pid}/status").read_text().splitlines() if line.startswith(name)
    )


def run_test(is_control):
    with Cluster(group_count=1, gateway_count=1) as cluster:
        cluster.start_cluster()
        keys, replicas = [f"k{index}" for index in range(KEY_COUNT)], cluster.list_replicas("shard-0")
        for start in range(0, KEY_COUNT, 50):
            cluster.commit_writes(dict.fromkeys(keys[start : start + 50], "x" * VALUE_BYTES))
        time.sleep(3)
        first_term = cluster.get_status(cluster.find_leader("shard-0"), 10).get("term", 0)
        first_peaks = [read_memory_mib(cluster.processes[name], "VmHWM") for name in replicas]
        stop_event, puts = threading.Event(), []

        def write_other_key():
            while not stop_event.wait(0.02):
                start = time.monotonic()
                puts.append((cluster.call_procedure("commit", cluster.create_commit({"other": "1"}))[0], time.monotonic() - start))

        writer = threading.Thread(target=write_other_key, daemon=True)
        writer.start()
        length, statuses, start_time = 100 if is_control else KEY_COUNT, [], time.monotonic()
        for start in range(0, KEY_COUNT, length):
            request = cluster.create_commit(dict.fromkeys(keys[start : start + length]))
            statuses.append(cluster.call_procedure("commit", request)[0])
            while statuses[-1] in (0, 429, 503, 504) and time.monotonic() < start_time + TIMEOUT_S:
                statuses.append(cluster.call_procedure("commit", request)[0])
        duration_s = time.monotonic() - start_time
        stop_event.set()
        writer.join()
        time.sleep(3)
        election_count = cluster.get_status(cluster.find_leader("shard-0"), 10).get("term", 0) - first_term
        peaks = [read_memory_mib(cluster.processes[name], "VmHWM") for name in replicas]
        growth_mib, deleted_mib = max(peak - first for peak, first in zip(peaks, first_peaks)), KEY_COUNT * VALUE_BYTES >> 20
        print(
            f"statuses of the deletion: {statuses if len(set(statuses)) > 1 else set(statuses)} in {duration_s:.1f} s; peak memory in MiB: {first_peaks} -> {peaks}"
        )
        print(
            f"puts of the other client: {len(puts)}, failed {sum(put[0] != 200 for put in puts)}, slowest {max((put[1] for put in puts), default=0):.1f} s"
        )
        has_bug = election_count >= 2 or 504 in statuses or growth_mib > 1.5 * deleted_mib
        return (
            has_bug,
            f"deleting {deleted_mib} MiB ended with status {statuses[-1]}, after {election_count} elections, and raised a replica's peak memory by {growth_mib} MiB",
        )


run_main(run_test)
