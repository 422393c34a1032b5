"""One replica is dead. Another restarts with one unreadable sector that holds no data; in the control it holds an entry."""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from cluster import Cluster, require, run_main, wait_until
from disk_faults import DiskFaults

MARKER = "stored-value-" * 8


def run_experiment(has_trigger):
    with Cluster() as cluster:
        disks, names = DiskFaults(cluster), cluster.groups["shard-0"]
        cluster.start_cluster()
        _, restarted, dead = names
        cluster.kill_nodes([dead])
        for value in [MARKER, "1", "2", "3"]:
            require(wait_until(lambda: cluster.commit_writes({"key": value}), 20), f"a commit failed: {cluster.last_response}")
        time.sleep(0.5)
        cluster.kill_nodes([restarted])

        path = min(cluster.get_node_directory(restarted).glob("*.wal"))
        content = path.read_bytes()
        offset = len(content) - 512 if has_trigger else content.index(MARKER.encode())
        require(not has_trigger or not any(content[-8192:]), "the end of the segment is in use")
        disks.set_fault([restarted], "bad_inode", path.stat().st_ino)
        disks.set_fault([restarted], "bad_offset", offset)
        cluster.start_nodes([restarted])

        if wait_until(lambda: cluster.commit_writes({"key": "4"}) and cluster.get_status(restarted).get("is_serving"), 30):
            return None
        print(cluster.describe_nodes(names), cluster.read_log_file(restarted).splitlines()[-1], sep="\n")
        return f"the group commits nothing for 30 s; {restarted}, whose records are all intact, has exit code {cluster.processes[restarted].poll()}"


run_main(run_experiment)
