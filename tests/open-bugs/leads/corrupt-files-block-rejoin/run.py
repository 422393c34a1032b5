"""Deletes a segment of one follower whose disk is sized as sizing.md says, and restarts it. It needs `unshare` and 2 GB of memory.

With --control, the follower's whole directory is emptied instead.
"""

import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from store_cluster import Cluster, run_main

KEY_COUNT, VALUE_BYTES, RETAINED_BYTES = 320, 256 << 10, 32 << 20
DISK_BYTES = int(3.5 * KEY_COUNT * VALUE_BYTES) + RETAINED_BYTES


def run_test(is_control):
    parameters = f"retained_bytes = {RETAINED_BYTES}\nmin_retained_bytes = {RETAINED_BYTES // 2}"
    with Cluster(group_count=1, gateway_count=1, parameters=parameters) as cluster:
        directories = {name: cluster.data_directory / "nodes" / name for name in cluster.list_replicas("shard-0")}
        try:
            for directory in directories.values():
                directory.mkdir(parents=True, exist_ok=True)
                subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES},mode=700", "tmpfs", directory], check=True)
            cluster.start_cluster()
            for index in range(5 * KEY_COUNT):
                cluster.commit_writes({f"key-{index % KEY_COUNT}": str(index % 10) * VALUE_BYTES})
            time.sleep(3)
            follower = next(name for name in directories if name != cluster.find_leader("shard-0"))
            print(f"{follower} uses {shutil.disk_usage(directories[follower]).used >> 20} of {DISK_BYTES >> 20} MiB")
            cluster.kill_nodes([follower])
            segments = sorted(directories[follower].glob("*.wal"))
            for path in list(directories[follower].iterdir()) if is_control else segments[-2:-1] or segments:
                path.unlink()
            cluster.start_nodes([follower])
            time.sleep(15)
            if cluster.processes[follower].poll() is not None:
                print(f"{follower} has exited, and is started again")
                del cluster.processes[follower]
                cluster.start_nodes([follower])
            time.sleep(15)
            status, response = cluster.call_procedure("commit", cluster.create_commit({"key-0": "1"}))
            is_serving = bool(cluster.get_status(follower).get("is_serving"))
            print(
                cluster.run_pavane("status", check=False), *(cluster.directory / f"{follower}.log").read_text().splitlines()[-3:], sep="\n"
            )
            usage = f"{shutil.disk_usage(directories[follower]).used >> 20} of {DISK_BYTES >> 20} MiB"
            return (
                status != 200 or not is_serving,
                f"30 s later the follower uses {usage}, is_serving={is_serving}, and a put of 1 byte returns {status} {response}",
            )
        finally:
            cluster.kill_nodes(list(cluster.processes))
            for directory in directories.values():
                subprocess.run(["umount", "--lazy", directory])


if "HAS_MOUNT_NAMESPACE" not in os.environ:
    options = ["--mount"] + ([] if os.geteuid() == 0 else ["--map-root-user"])
    os.execvpe("unshare", ["unshare", *options, sys.executable, *sys.argv], os.environ | {"HAS_MOUNT_NAMESPACE": "1"})
run_main(run_test)
