#!/usr/bin/env python3
"""Restarts a follower whose syncs are slow, beside a busy leader. `--control` leaves its disk fast."""

import asyncio
import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from store_cluster import Cluster, HarnessError, run_find

SYNC_DELAY_MS = int(os.environ.get("SYNC_DELAY_MS", 500))
COMMIT_RATE = int(os.environ.get("COMMIT_RATE", 6000))
DOWNTIME_S = int(os.environ.get("DOWNTIME_S", 20))
PARAMETERS = os.environ.get("PARAMETERS", "")
TIMEOUT_S = int(os.environ.get("TIMEOUT_S", 50))
MAX_LAG_ENTRY_COUNT = 1500
SHIM_SOURCE = f"""
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int descriptor) {{ usleep({SYNC_DELAY_MS}000); return syscall(SYS_fdatasync, descriptor); }}
"""


async def run_test(is_control):
    with Cluster(1, 3, 1, parameters=PARAMETERS, parent_directory="/dev/shm") as cluster:
        shim_path, workload_path = (
            cluster.directory / "slow.so",
            "protocols/metastore/workloads/small.toml",
        )
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", shim_path],
            input=SHIM_SOURCE,
            text=True,
            check=True,
        )
        await cluster.start()
        bench = subprocess.Popen(
            [
                "target/release/metastore",
                "bench",
                "--data-dir",
                cluster.data_directory,
                "--workload",
                workload_path,
                "--key-count",
                "2000",
                "--rate",
                str(COMMIT_RATE),
                "--duration",
                str(DOWNTIME_S + TIMEOUT_S + 30),
            ],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        try:
            await asyncio.sleep(3)
            leader = await cluster.find_leader("shard-0")
            follower = [name for name in cluster.list_replicas("shard-0") if name != leader][-1]
            cluster.kill_nodes([follower])
            await asyncio.sleep(DOWNTIME_S)
            if not is_control:
                os.environ["LD_PRELOAD"] = str(shim_path)
            cluster.start_nodes([follower])
            os.environ.pop("LD_PRELOAD", None)
            start, samples = time.monotonic(), []
            while time.monotonic() < start + TIMEOUT_S:
                await asyncio.sleep(2)
                if bench.poll() is not None:
                    raise HarnessError(f"metastore bench exited with {bench.returncode}")
                statuses = [await cluster.get_status(name, 3) for name in (leader, follower)]
                if not all(status.get("gauges") for status in statuses):
                    continue
                samples.append(
                    statuses[0]["gauges"]["log_last_index"]
                    - statuses[1]["gauges"]["log_last_index"]
                )
                if samples[-1] < MAX_LAG_ENTRY_COUNT:
                    return (
                        False,
                        f"{follower} has caught up {time.monotonic() - start:.0f} s after its start; its lag: {samples[::3]}",
                    )
            return (
                True,
                f"{follower} has not caught up after {TIMEOUT_S} s; its lag: {samples[::3]}",
            )
        finally:
            bench.kill()
            bench.wait()


run_find(run_test)
