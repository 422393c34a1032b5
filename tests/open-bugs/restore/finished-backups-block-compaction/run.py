"""Backups that are less than 30 s apart stop the compaction of the logs for ever, although each takes a second."""

import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from store_cluster import Cluster, Workspace, create_topology, run_test

ROUND_COUNT = 6
ROUND_SECONDS = 12
VALUE_BYTES = 100_000
ROUND_COMMIT_COUNT = 250
MAX_RETAINED_BYTES = 80e6


def count_bytes(directory):
    return sum(path.stat().st_size for path in directory.iterdir() if path.is_file())


def find_bug(is_control):
    with Workspace() as workspace:
        topology = create_topology(shard_count=1, parameters="retained_bytes = 1000000")
        cluster = Cluster(workspace, "data").create(topology)
        backup_path = workspace.root / "backup"
        for round_index in range(ROUND_COUNT):
            start_time, backup_bytes = time.monotonic(), 0
            if not is_control:
                cluster.run_command("backup", backup_path)
                backup_bytes = count_bytes(backup_path / "data")
                shutil.rmtree(backup_path)
            # The state stays at 10 keys, or 1 MB.
            for index in range(ROUND_COMMIT_COUNT):
                cluster.commit_writes({f"key-{index % 10}": "x" * VALUE_BYTES})
            time.sleep(max(0, start_time + ROUND_SECONDS - time.monotonic()))
            sizes = [count_bytes(cluster.directory / "nodes" / name) for name in cluster.list_node_names("shard")]
            print(
                f"round {round_index}: the backup has {backup_bytes / 1e6:.0f} MB, "
                f"and the replicas have {[round(size / 1e6) for size in sizes]} MB"
            )
        if max(sizes) > MAX_RETAINED_BYTES:
            return f"with 1 MB of state and 1 MB of retained log, a replica has {max(sizes) / 1e6:.0f} MB, and keeps growing"


run_test(find_bug)
