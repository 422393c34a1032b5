"""Writes keys to a store in a container whose memory limit is set on a parent cgroup (version 1), and used up.

The files of the cgroup are a mock in a private mount namespace. A container sees only its own directory.
"""

import time
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
import common

MIB = 1 << 20
UNLIMITED_BYTES = 9223372036854771712


def reproduce_bug(directory, cleanup, is_control):
    limit_bytes, used_bytes = 1024 * MIB, 1014 * MIB
    statistics = {
        "rss": used_bytes,
        "inactive_file": 0,
        "active_file": 0,
        "hierarchical_memory_limit": limit_bytes,
        "total_rss": used_bytes,
        "total_inactive_file": 0,
        "total_active_file": 0,
    }
    common.mount_mock_cgroup(
        {
            "memory/memory.limit_in_bytes": limit_bytes if is_control else UNLIMITED_BYTES,
            "memory/memory.usage_in_bytes": used_bytes,
            "memory/memory.stat": "\n".join(f"{name} {value}" for name, value in statistics.items()),
        }
    )
    data = directory / "data"
    common.initialize_store(data, cleanup, common.STORE_GROUPS % {"replica_count": 1})
    common.run_cluster(data, "up")
    for index in range(5):
        result = common.print_result("metastore put", common.run_metastore(data, "put", f"key-{index}", "1", check=False))
        if result.returncode != 0:
            common.require_condition("memory" in result.stdout, "the put failed for another cause")
            return False, "a put was refused as `full`"
        time.sleep(1.1)
    return True, "5 new keys were committed with 10 MiB free under a `hierarchical_memory_limit` of 1,024 MiB"


if __name__ == "__main__":
    common.run_test(reproduce_bug, uses_namespaces=True)
