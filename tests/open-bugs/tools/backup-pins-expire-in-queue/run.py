"""`backup` of an idle cluster fails if a group waits 30 s for its first chunk. `--control` has a faster link."""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from machines import OPERATOR, HarnessError, run_test


def find_bug(cluster, is_control):
    cluster.create_machines("a")
    cluster.start_cluster("a", cluster.write_topology("a", shard_count=40, replica_count=1, gateway_count=1))
    addresses = cluster.list_gateway_addresses()
    for index in range(400):
        if not cluster.commit_writes(addresses, {f"key-{index}": os.urandom(30_000).hex()}):
            raise HarnessError("a commit has failed")
    cluster.run_script("a", f"tc qdisc add dev eth0 root tbf rate {30 if is_control else 3}mbit burst 32k latency 100ms")
    result = cluster.run_command(OPERATOR, "backup", cluster.root / "backup", check=False)
    return result.returncode != 0, result.stdout.strip()


run_test(find_bug)
