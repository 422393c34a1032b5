#!/usr/bin/env python3
"""Commits 1.7 MB with `metastore commit` at one gateway, on an uplink of 800 kbit/s with a queue of 1 s. Run it under `isolated`.

`--control` sends the same commit as one HTTP request.
"""

import asyncio
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
HARNESS_DIRECTORY = str(Path(__file__).resolve().parent.parent / "harness")
sys.path.insert(0, HARNESS_DIRECTORY)
from routed_cluster import RoutedCluster, add_namespace, run_command
from store_cluster import run_find

CALL_COUNT, KEY_COUNT, VALUE_BYTES = 8, 34, 50_000
HTTP_SOURCE = f"""
import asyncio, os, sys
sys.path.insert(0, {HARNESS_DIRECTORY!r})
from store_cluster import HttpClient, create_tls_context
body = dict(client_id=str(os.getpid()), request_id=1, conditions=[], writes=[dict(key=str(index), value="v" * {VALUE_BYTES}) for index in range({KEY_COUNT})])
os._exit(asyncio.run(HttpClient(create_tls_context(sys.argv[1])).call(sys.argv[2], "/v1/commit", body, 30))[0] != 200)
"""


async def time_command(index, command):
    """Runs `command` on a client machine of its own. Returns its seconds, or None if it fails."""
    add_namespace(index)
    run_command(
        f"tc -n m{index} qdisc add dev eth0 root tbf rate 800kbit burst 16kb latency 1000ms"
    )
    await asyncio.sleep(1)
    start_time = time.monotonic()
    process = await asyncio.create_subprocess_exec(
        "nsenter", f"--net=/run/netns/m{index}", *command, stdout=asyncio.subprocess.DEVNULL
    )
    return None if await process.wait() else round(time.monotonic() - start_time)


async def run_test(is_control):
    with RoutedCluster(shard_count=1, gateway_count=1) as cluster:
        await cluster.start()
        writes = [f"--put={index}={'v' * VALUE_BYTES}" for index in range(KEY_COUNT)]
        commands = (
            {
                "HTTP": [
                    sys.executable,
                    "-c",
                    HTTP_SOURCE,
                    cluster.data_directory,
                    cluster.gateways[0],
                ]
            }
            if is_control
            else {
                "metastore": [
                    "target/release/metastore",
                    "commit",
                    "--data-dir",
                    cluster.data_directory,
                    *writes,
                ],
            }
        )
        names = sorted(list(commands) * CALL_COUNT)
        results = await asyncio.gather(
            *(time_command(index, commands[name]) for index, name in enumerate(names, 10))
        )
        return None in results, ", ".join(
            f"{name} " + ("timed out" if seconds is None else f"{seconds} s")
            for name, seconds in zip(names, results)
        )


run_find(run_test)
