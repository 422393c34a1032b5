"""Measures a replica's memory for each further key of 400 random characters. --control puts those characters into the value."""

import asyncio
import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from find_runner import run_find
from store_cluster import Cluster, HarnessError

ITEM_BYTES = int(os.environ.get("ITEM_BYTES", 400))
KEYS_PER_COMMIT = 2000
ATTEMPT_COUNT = 10
DOCUMENTED_OVERHEAD_BYTES = 75


async def run_test(cluster, is_control):
    await cluster.start()
    key_bytes = 16 if is_control else ITEM_BYTES

    async def add_keys(count):
        for _ in range(count // KEYS_PER_COMMIT):
            items = [os.urandom(ITEM_BYTES // 2).hex() for _ in range(KEYS_PER_COMMIT)]
            # A repetition writes the same keys, so it does not change their number.
            for _ in range(ATTEMPT_COUNT):
                status, response = await cluster.commit({item[:key_bytes]: item[key_bytes:] for item in items})
                if status == 200:
                    break
            else:
                raise HarnessError(f"commit returned {status} {response}")
        await asyncio.sleep(3)
        return cluster.get_memory_mib("shard-0-0")

    # The first keys also fill the buffers and the global log, which the difference excludes.
    first_mib, key_count = await add_keys(200_000), 1_000_000
    bytes_per_key = ((await add_keys(key_count) - first_mib) << 20) // key_count
    expected_bytes = ITEM_BYTES + DOCUMENTED_OVERHEAD_BYTES
    return (
        bytes_per_key > 1.3 * expected_bytes,
        f"a key of {key_bytes} bytes with a value of {ITEM_BYTES - key_bytes} takes {bytes_per_key} bytes of memory; sizing.md gives {expected_bytes}",
    )


run_find(lambda: Cluster(1, 1, 1, parameters='log_retention = "5s"\nmin_retained_bytes = 8_000_000'), run_test)
