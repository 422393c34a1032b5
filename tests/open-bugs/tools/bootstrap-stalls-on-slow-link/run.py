"""`bootstrap` stores no byte of a restore if each node's share of the link is below 40 kB/s. `--control` has a faster link."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from machines import OPERATOR, HarnessError, run_shell, run_test, wait_until


def find_bug(cluster, is_control):
    cluster.create_machines("a")
    cluster.start_cluster("a", cluster.write_topology("a", shard_count=12, replica_count=1, gateway_count=1))
    addresses = cluster.list_gateway_addresses()
    for index in range(480):
        if not cluster.commit_writes(addresses, {f"key-{index}": os.urandom(25_000).hex()}):
            raise HarnessError("a commit has failed")
    cluster.run_command(OPERATOR, "backup", cluster.root / "backup")
    cluster.run_command("a", "down")
    shutil.rmtree(cluster.get_directory("a"))
    cluster.run_command(OPERATOR, "restore", cluster.root / "backup")
    cluster.provision_machine("a")
    cluster.run_up("a", "--machine", "a")
    run_shell(f"tc qdisc add dev toa root tbf rate {15000 if is_control else 1000}kbit burst 32k latency 100ms")
    cluster.services.append(subprocess.Popen(cluster.create_command(OPERATOR, ["bootstrap"])))

    def has_stored_data():
        return any(path.stat().st_size > 0 for path in cluster.get_directory("a").glob("nodes/shard-*/restore.image*"))

    has_progress = wait_until(has_stored_data, 60, 0.05)
    return not has_progress, f"in 60 s, in which the link carries at least 7 MB, a shard has stored a byte: {has_progress}"


run_test(find_bug)
