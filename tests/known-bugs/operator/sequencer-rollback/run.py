#!/usr/bin/env python3
"""A rollback of the sequencer within `inbox_timeout` reorders acknowledged commits. `--control` waits 200 ms before the crash."""

import os
import signal
import time
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from operator_cluster import Cluster, run_test, wait_until


def run_attempt(is_control, keys):
    with Cluster(is_split=False, shard_count=2) as cluster:
        cluster.create()
        cluster.commit_writes({"start": "1"})
        time.sleep(0.5)
        names, directory = cluster.list_node_names(prefix="sequencer"), cluster.directories["a"]
        cluster.run_on_nodes("pause", names)
        paths = [
            *directory.glob("nodes/sequencer-*/*.wal"),
            *directory.glob("markers/sequencer-*.progress/*"),
        ]
        snapshot = {path: path.read_bytes() for path in paths if not path.is_symlink()}
        cluster.run_on_nodes("resume", names)
        pids = cluster.list_node_pids()
        positions = {key: cluster.commit_writes({key: "1"})["position"] for key in keys}
        time.sleep(0.2 if is_control else 0)
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        wait_until(lambda: not cluster.list_node_pids(), 10)
        time.sleep(0.3)
        for path, contents in snapshot.items():
            with path.open("r+b") as file:
                file.write(contents)
        if not cluster.start_all("--timeout", "10", timeout_seconds=5, check=False):
            print("refused:", cluster.get_status()["problems"][0][:150])
            return None
        time.sleep(1)
        entries = cluster.require_response("read_log", {"from": positions[keys[0]], "limit": 2})[
            "entries"
        ]
        new_positions = {entry["writes"][0]["key"]: entry["position"] for entry in entries}
        return (
            new_positions != positions
            and f"commits that were acknowledged at {positions} are at {new_positions}, without a refusal"
        )


def find_bug(is_control):
    # The two keys are on different shards. Their new order depends on which shard reports first.
    return next(filter(None, (run_attempt(is_control, keys) for keys in ["ac", "ca"] * 3)), None)


run_test(find_bug)
