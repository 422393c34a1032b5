"""Beside one dead replica, kills another at each sync of its start in turn, and starts it again. It needs `cc`.

With --control, that replica is killed only after its start.
"""

import subprocess
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from store_cluster import Cluster, HarnessError, run_main

NAME, MAX_SYNC_NUMBER = "shard-0-1", 16


def run_test(is_control):
    with Cluster(group_count=1, gateway_count=1) as cluster:
        library = cluster.directory / "kill_at_sync.so"
        subprocess.run(["cc", "-shared", "-fPIC", Path(__file__).with_name("kill_at_sync.c"), "-o", library], check=True)
        cluster.start_cluster()
        cluster.kill_nodes(["shard-0-2"])
        for sync_number in range(1, MAX_SYNC_NUMBER + 1):
            cluster.commit_writes({"key": str(sync_number)})
            cluster.kill_nodes([NAME])
            cluster.start_nodes([NAME], {"LD_PRELOAD": str(library), "KILL_AT_SYNC": "0" if is_control else str(sync_number)})
            deadline = time.monotonic() + 20
            while cluster.processes[NAME].poll() is None and not cluster.get_status(NAME).get("is_voting") and time.monotonic() < deadline:
                time.sleep(0.1)
            cluster.kill_nodes([NAME])
            cluster.start_nodes([NAME])
            try:
                cluster.wait_until_serving([NAME], timeout_s=30)
            except HarnessError:
                print(cluster.run_pavane("status", check=False))
                response = cluster.call_procedure("read", {"keys": ["key"]}, timeout_s=15)
                return (
                    response[0] != 200,
                    f"30 s after a kill at sync {sync_number} of a start, two of three replicas run with intact disks, and a read returns {response}",
                )
        return False, f"the replica voted again after each of {MAX_SYNC_NUMBER} kills"


run_main(run_test)
