"""A group returns to a disk from before a shard's move, with one commit in flight. After `accept-loss` the log and the keys disagree.

With --control, the shard is not moved.
"""

import shutil
import signal
import sys
import threading
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from store_cluster import Cluster, find_tag, run_main


def run_test(is_control):
    with Cluster(gateway_count=1) as cluster:
        cluster.start_cluster()
        key, replicas, sequencers = find_tag(0, 2), cluster.list_replicas("shard-0"), cluster.list_replicas("sequencer-0")
        node_directory, copy_directory = cluster.data_directory / "nodes", cluster.directory / "copy"
        cluster.commit_writes({key: "first"})

        # The copy is taken while a commit awaits its position, as one always does under load.
        cluster.signal_nodes(sequencers, signal.SIGSTOP)
        thread = threading.Thread(target=cluster.commit_writes, args=({key: "second"},))
        thread.start()
        time.sleep(0.5)
        for name in replicas:
            shutil.copytree(node_directory / name, copy_directory / name)
        cluster.signal_nodes(sequencers, signal.SIGCONT)
        thread.join()
        if not is_control:
            cluster.move_shard(0, 1)
        print("the last commit:", cluster.commit_writes({key: "third"}))
        time.sleep(1)

        cluster.stop_nodes(list(cluster.nodes))
        for name in replicas:
            shutil.rmtree(node_directory / name)
            shutil.copytree(copy_directory / name, node_directory / name)
        cluster.run_pavane("accept-loss")
        cluster.start_cluster()
        time.sleep(2)
        first_position = cluster.call_with_retries("read_log", {"from": 1 << 40, "limit": 0})["first_position"]
        page = cluster.call_with_retries("read_log", {"from": first_position, "limit": 100})
        item = cluster.call_with_retries("read", {"keys": [key]})["items"][0]
        print("the log:", page)
        writes = [
            (entry["position"], entry["version"], write["value"])
            for entry in page["entries"]
            for write in entry["writes"]
            if write["key"] == key
        ]
        has_bug = bool(writes) and writes[-1][1:] != (item["version"], item["value"])
        return has_bug, f"the log's writes of the key are {writes} (position, version, value), and a read returns {item}"


run_main(run_test)
