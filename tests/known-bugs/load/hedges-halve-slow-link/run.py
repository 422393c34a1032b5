#!/usr/bin/env python3
"""Reads 4 MB with new clients whose own link carries 1,800 kbit/s, which takes 19 s. Run it under `isolated`.

The store has 24 gateways, or 2 with `--control`.
"""

import asyncio
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from routed_cluster import RoutedCluster, add_namespace, limit_rate
from store_cluster import run_find

CALL_COUNT, KEYS = 4, ["a", "b", "c", "d"]
PYTHON_SOURCE = """
import os, pathlib, sys
sys.path.insert(0, "clients/python")
import metastore_client
try:
    metastore_client.MetastoreClient.open_directory(pathlib.Path(sys.argv[1])).read_keys(sys.argv[2:])
except TimeoutError:
    os._exit(2)
os._exit(0)
"""


async def time_command(index, command):
    """Runs `command` on a client machine of its own. Returns its exit code and its seconds."""
    add_namespace(index)
    limit_rate(index, 1800)
    await asyncio.sleep(1)
    start_time = time.monotonic()
    process = await asyncio.create_subprocess_exec(
        "nsenter", f"--net=/run/netns/m{index}", *command, stdout=asyncio.subprocess.DEVNULL
    )
    return await process.wait(), time.monotonic() - start_time


async def run_test(is_control):
    with RoutedCluster(shard_count=1, gateway_count=2 if is_control else 24) as cluster:
        await cluster.start()
        for key in KEYS:
            assert (await cluster.commit({key: "v" * 1_000_000}))[0] == 200
        commands = {
            "metastore": [
                "target/release/metastore",
                "get",
                "--data-dir",
                cluster.data_directory,
                *KEYS,
            ],
            "Python": [sys.executable, "-c", PYTHON_SOURCE, cluster.data_directory, *KEYS],
        }
        tasks = {name: [] for name in commands}
        for index, name in enumerate(list(commands) * CALL_COUNT, 10):
            tasks[name].append(asyncio.create_task(time_command(index, commands[name])))
            await asyncio.wait(tasks[name][-1:], timeout=0.5)
        summaries, has_bug = [], False
        for name in commands:
            results = await asyncio.gather(*tasks[name])
            failure_count = sum(exit_code != 0 for exit_code, _ in results)
            has_bug |= failure_count > 0
            longest_s = max(
                (seconds for exit_code, seconds in results if exit_code == 0), default=0
            )
            summaries.append(
                f"{name}: {failure_count} of {CALL_COUNT} reads timed out, and the others took up to {longest_s:.1f} s"
            )
        return has_bug, "; ".join(summaries)


run_find(run_test)
