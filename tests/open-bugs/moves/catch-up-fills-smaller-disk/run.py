"""A follower with 400 MiB of disk for 76 MiB of keys is down during overwrites, and then catches up.

With --control it stays up. --wipe also tries a start with an empty directory. It needs root, for a private mount namespace, and 2 GB of disk.
"""

import base64
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from store_cluster import Cluster, HarnessError, run_main

FOLLOWER, DISK_MIB, COMMIT_COUNT, OVERWRITE_COUNT = "shard-0-2", 400, 40, 400


def list_keys(number):
    return [f"k{number}/{index}" for index in range(20)]


def write_keys(cluster, number):
    writes = {key: base64.b64encode(os.urandom(75_000)).decode() for key in list_keys(number)}
    return cluster.call_procedure("commit", cluster.create_commit(writes))[0]


def start_follower(cluster):
    """Returns whether it has exited with a full disk."""
    cluster.kill_nodes([FOLLOWER])
    cluster.start_nodes([FOLLOWER])
    try:
        cluster.processes[FOLLOWER].wait(12)
    except subprocess.TimeoutExpired:
        return False
    print(last_line := (cluster.directory / f"{FOLLOWER}.log").read_text().splitlines()[-1])
    if "No space left" not in last_line:
        raise HarnessError("the follower has exited for another cause")
    return True


def run_load(cluster, path, is_control):
    cluster.start_cluster()
    if any(write_keys(cluster, number) != 200 for number in range(COMMIT_COUNT)):
        raise HarnessError("the keys do not fit")
    if not is_control:
        cluster.stop_nodes([FOLLOWER])
        time.sleep(6)
    statuses = [write_keys(cluster, step % COMMIT_COUNT) for step in range(OVERWRITE_COUNT)]
    print(f"{statuses.count(200)} of {OVERWRITE_COUNT} overwrites have committed")
    if not start_follower(cluster):
        return False, "the follower runs"
    cluster.commit_writes({key: None for number in range(COMMIT_COUNT) for key in list_keys(number)})
    time.sleep(8)
    summary = f"the follower has filled its disk; after the deletion of all keys, it exits again: {start_follower(cluster)}"
    if "--wipe" in sys.argv:
        cluster.kill_nodes([FOLLOWER])
        shutil.rmtree(path, ignore_errors=True)
        summary += f"; with an empty directory too: {start_follower(cluster)}"
    return True, summary


def run_test(is_control):
    with Cluster(group_count=1, gateway_count=1, parameters="min_retained_bytes = 8000000") as cluster:
        path = cluster.data_directory / "nodes" / FOLLOWER
        path.mkdir(parents=True, exist_ok=True)
        files = {file: file.read_bytes() for file in path.iterdir()}
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_MIB}m,mode=700", "tmpfs", path], check=True)
        try:
            for file, content in files.items():
                file.write_bytes(content)
            return run_load(cluster, path, is_control)
        finally:
            cluster.kill_nodes(list(cluster.processes))
            subprocess.run(["umount", path], check=False)


if "HAS_PRIVATE_NAMESPACE" not in os.environ:
    if subprocess.run(["unshare", "-m", "true"], check=False).returncode:
        sys.exit(2)
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], os.environ | {"HAS_PRIVATE_NAMESPACE": "1"})
run_main(run_test)
