"""Runs `down` on a store with a replica of over 128 MiB, and then unmounts its file system."""

import os
import time
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
import common

sys.path.insert(0, str(common.CHECKOUT / "clients/python"))


def reproduce_bug(directory, cleanup, is_control):
    from metastore_client import MetastoreClient

    disk = directory / "disk"
    disk.mkdir()
    common.run_command("mount", "-t", "tmpfs", "-o", "size=8g", "none", disk)
    cleanup.callback(common.run_command, "umount", "--lazy", disk, check=False)
    data = disk / "data"
    common.initialize_store(data, cleanup, common.STORE_GROUPS % {"replica_count": 1})
    common.run_cluster(data, "up")
    client = MetastoreClient.open_directory(data)
    for index in range(10 if is_control else 1000):
        client.commit_writes({f"key-{index}": os.urandom(500_000).hex()})
    client.close()
    print(f"3 nodes have {len(common.list_node_pids(data))} processes")

    script = '"$0" cluster down --data-dir "$1/data" && umount "$1"'
    result = common.run_command("sh", "-c", script, common.PAVANE, disk, check=False)
    start_time = time.monotonic()
    if common.print_result("down && umount", result).returncode == 0:
        return False, "the file system was unmounted directly after `down`"
    common.require_condition(result.returncode == 32, "`down` failed")
    common.wait_until(lambda: common.run_command("umount", disk, check=False).returncode == 0, "unmount")
    return True, f"the file system was busy for {time.monotonic() - start_time:.2f} s after `down` had succeeded"


if __name__ == "__main__":
    common.run_test(reproduce_bug, uses_namespaces=True)
